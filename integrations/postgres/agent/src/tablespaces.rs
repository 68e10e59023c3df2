//! Stamps the tablespaces' directories at each checkpoint. Their files give the relations' sizes, so
//! an empty, foreign or older directory would cut tables short.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::ErrorKind::NotFound;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use crossbeam_channel::Receiver;
use onecopy_postgres_channel::{Reply, Slot};
use parking_lot::Mutex;

const LINKS: &str = "pg_tblspc";
/// The patch knows these two names too.
const MARKER: &str = "use_onecopy";
const HOMES: &str = "onecopy_tablespaces";
const FILE: &str = "onecopy_checkpoint";
/// How the name of PostgreSQL's own subdirectory starts.
const CONTENTS: &str = "PG_17_";

/// By tablespace: its directory has one of these stamps. The last is the newest.
pub type Stamps = BTreeMap<u32, Vec<String>>;
/// The record's, for another thread.
pub type SharedStamps = Arc<Mutex<Stamps>>;

/// The directory is the right one, but cannot be written.
#[derive(Debug, thiserror::Error)]
#[error("cannot stamp the directory of tablespace {0}")]
pub struct Unstamped(u32);

fn directory(tablespace: u32) -> PathBuf {
    [LINKS, &tablespace.to_string()].iter().collect()
}

fn has_home(tablespace: u32, home: &str) -> Result<bool> {
    Path::new(HOMES).join(format!("{tablespace}.{home}")).try_exists().context(HOMES)
}

/// The data directory decides, as the tablespace's own may be away. Only where that knows nothing
/// does the marker count.
fn is_on_volume(tablespace: u32, known: &Stamps) -> Result<bool> {
    if has_home(tablespace, "volume")? {
        return Ok(true);
    }
    let link = directory(tablespace);
    let has_stamp = known.contains_key(&tablespace) && link.is_symlink();
    Ok(!has_home(tablespace, "files")? && (has_stamp || link.join(MARKER).exists()))
}

/// The OIDs of the working directory's tablespaces that are on the volume.
pub fn on_volume(known: &Stamps) -> Result<BTreeSet<u32>> {
    let mut found = BTreeSet::new();
    for list in [LINKS, HOMES] {
        let entries = match fs::read_dir(list) {
            Err(cause) if cause.kind() == NotFound => continue,
            entries => entries.context(list)?,
        };
        for entry in entries {
            let path = entry.context(list)?.path();
            if let Some(tablespace) = path.file_stem().and_then(|it| it.to_str()?.parse().ok())
                && is_on_volume(tablespace, known)?
            {
                found.insert(tablespace);
            }
        }
    }
    Ok(found)
}

/// Does `step` for a tablespace. It may fail only if that was dropped meanwhile.
fn unless_dropped<T>(
    tablespace: u32,
    known: &Stamps,
    step: impl FnOnce() -> Result<T>,
) -> Result<Option<T>> {
    match step() {
        Err(_) if !is_on_volume(tablespace, known)? => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The stamp in a tablespace's directory, unless that is the wrong one.
fn checked_stamp(tablespace: u32, expected: &Stamps) -> Result<String> {
    let link = directory(tablespace);
    let directory = fs::read_link(&link).unwrap_or_else(|_| link.clone());
    let mut entries = fs::read_dir(&link).into_iter().flatten().flatten();
    let has_contents = entries.any(|it| it.file_name().to_string_lossy().starts_with(CONTENTS));
    // DROP TABLESPACE removes its home first, and then its contents.
    ensure!(
        has_contents || !has_home(tablespace, "volume")?,
        "tablespace {tablespace} is on a onecopy volume, but its directory {directory:?} is \
         missing or empty; mount or restore it"
    );
    let found = match fs::read_to_string(link.join(FILE)) {
        Err(cause) if cause.kind() == NotFound => String::new(),
        found => found.with_context(|| format!("cannot read {FILE} in {directory:?}"))?,
    };
    ensure!(
        expected.get(&tablespace).is_none_or(|stamps| stamps.contains(&found)),
        "{directory:?}, the directory of tablespace {tablespace}, is not from this data \
         directory's last checkpoint; use the copy that was made with the data directory, and \
         check the link in {LINKS}"
    );
    Ok(found)
}

/// Fails unless the tablespace has its own, current directory, or was dropped.
pub fn check(tablespace: u32, expected: &Stamps) -> Result<()> {
    unless_dropped(tablespace, expected, || checked_stamp(tablespace, expected)).map(drop)
}

/// Checks directories for backends. It has a thread of its own, as the others may wait for the volume.
pub fn serve(asked: &Receiver<(u32, Slot<'static>)>, stamps: &SharedStamps) -> Result<Infallible> {
    loop {
        let (tablespace, slot) = asked.recv()?;
        let outcome = check(tablespace, &stamps.lock());
        slot.reply(outcome.map(|()| Reply::Done).map_err(|cause| format!("{cause:#}")));
    }
}

pub fn check_all(expected: &Stamps) -> Result<()> {
    on_volume(expected)?.into_iter().try_for_each(|tablespace| check(tablespace, expected))
}

/// Checks every directory. Returns the stamp that each has, and one from `stamp` that is its alone.
pub fn plan(expected: &Stamps, stamp: &str) -> Result<Stamps> {
    let (mut planned, mut owners) = (Stamps::new(), BTreeMap::new());
    for tablespace in on_volume(expected)? {
        unless_dropped(tablespace, expected, || {
            let found = checked_stamp(tablespace, expected)?;
            let directory = File::open(directory(tablespace))?;
            // The stamp before it is about to be forgotten, so no power cut may bring that back.
            directory.sync_all()?;
            // Redo brings back a dropped tablespace's link to a directory that another now has.
            let about = directory.metadata()?;
            let owner = owners.entry((about.dev(), about.ino())).or_insert(tablespace);
            planned.insert(tablespace, vec![found, format!("{stamp} {owner}")]);
            Ok(())
        })?;
    }
    Ok(planned)
}

/// Gives each directory its newest stamp, and returns only those.
pub fn stamp_all(planned: &Stamps) -> Result<Stamps> {
    let mut stamped = Stamps::new();
    for (&tablespace, stamps) in planned {
        let newest = stamps.last().expect("a plan has two");
        unless_dropped(tablespace, planned, || {
            onecopy_cluster::replace_file(&directory(tablespace).join(FILE), newest.as_bytes())
                .with_context(|| Unstamped(tablespace))?;
            stamped.insert(tablespace, vec![newest.clone()]);
            Ok(())
        })?;
    }
    // A disk that went away meanwhile has left its stamp to the mount point.
    stamped.keys().try_for_each(|&tablespace| check(tablespace, &stamped))?;
    Ok(stamped)
}
