//! Stamps the tablespaces' directories at each checkpoint. Their files give the relations' sizes, so
//! an empty, foreign or older directory would cut tables short.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use onecopy_postgres_channel::directory::{self, CONTENTS, LINKS, STAMP, link};

use crate::directories::Directories;

/// The patch knows these two names too.
const MARKER: &str = "use_onecopy";
const HOMES: &str = "onecopy_tablespaces";

/// By tablespace: its directory has one of these stamps. The last is the newest.
pub type Stamps = BTreeMap<u32, Vec<String>>;

/// The directory is the right one, but cannot be written.
#[derive(Debug, thiserror::Error)]
#[error("cannot stamp the directory of tablespace {0}")]
pub struct Unstamped(u32);

/// Where a tablespace's link leads, for messages.
pub fn location(tablespace: u32) -> PathBuf {
    fs::read_link(link(tablespace)).unwrap_or_else(|_| link(tablespace))
}

/// Whether the data directory has it on the volume. DROP TABLESPACE ends that first, and then
/// removes the contents.
pub fn is_recorded(tablespace: u32) -> Result<bool> {
    has_home(tablespace, "volume")
}

fn has_home(tablespace: u32, home: &str) -> Result<bool> {
    Path::new(HOMES).join(format!("{tablespace}.{home}")).try_exists().context(HOMES)
}

/// The data directory decides, as the tablespace's own may be away. Only where that knows nothing
/// does the marker count.
fn is_on_volume(tablespace: u32, known: &Stamps) -> Result<bool> {
    if is_recorded(tablespace)? {
        return Ok(true);
    }
    let link = link(tablespace);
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
pub fn unless_dropped<T>(
    tablespace: u32,
    known: &Stamps,
    step: impl FnOnce() -> Result<T>,
) -> Result<Option<T>> {
    match step() {
        Err(_) if !is_on_volume(tablespace, known)? => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The stamp in a tablespace's directory, unless it is the wrong one.
pub fn checked_stamp(tablespace: u32, expected: &Stamps) -> Result<String> {
    let directory = location(tablespace);
    ensure!(
        link(tablespace).join(CONTENTS).exists() || !is_recorded(tablespace)?,
        "tablespace {tablespace} is on a onecopy volume, but its directory {directory:?} is \
         missing or empty; mount or restore it"
    );
    let found = directory::stamp(tablespace)
        .with_context(|| format!("cannot read {STAMP} in {directory:?}"))?;
    ensure!(
        expected.get(&tablespace).is_none_or(|stamps| stamps.contains(&found)),
        "{directory:?}, the directory of tablespace {tablespace}, is not from this data \
         directory's last checkpoint; use the copy that was made with the data directory, and \
         check the link in {LINKS}"
    );
    Ok(found)
}

/// Fails unless each directory has its stamp.
pub fn check_all(expected: &Stamps) -> Result<()> {
    on_volume(expected)?.into_iter().try_for_each(|tablespace| {
        unless_dropped(tablespace, expected, || checked_stamp(tablespace, expected)).map(drop)
    })
}

/// Checks every directory. Returns the stamp that each has, and one from `stamp` that is its alone.
pub fn plan(directories: &Directories, stamp: &str) -> Result<Stamps> {
    let expected = &directories.stamps();
    let (mut planned, mut owners) = (Stamps::new(), BTreeMap::new());
    for tablespace in on_volume(expected)? {
        unless_dropped(tablespace, expected, || {
            let found = directories.checked_stamp(tablespace, expected)?;
            let directory = File::open(link(tablespace))?;
            // The stamp before it is about to be forgotten, so no power cut may bring that back.
            directory.sync_all()?;
            // Redo brings back a dropped tablespace's link to a directory that another now has.
            let identity = directory::identity(&directory.metadata()?);
            let owner = owners.entry(identity).or_insert(tablespace);
            planned.insert(tablespace, vec![found, format!("{stamp} {owner}")]);
            Ok(())
        })?;
    }
    Ok(planned)
}

/// Gives each directory its newest stamp, and returns only those.
pub fn stamp_all(directories: &Directories) -> Result<Stamps> {
    let planned = &directories.stamps();
    let mut stamped = Stamps::new();
    for (&tablespace, stamps) in planned {
        let newest = stamps.last().expect("a plan has two");
        unless_dropped(tablespace, planned, || {
            onecopy_cluster::replace_file(&link(tablespace).join(STAMP), newest.as_bytes())
                .with_context(|| Unstamped(tablespace))?;
            stamped.insert(tablespace, vec![newest.clone()]);
            Ok(())
        })?;
    }
    // A disk that went away meanwhile has left its stamp to the mount point.
    for &tablespace in stamped.keys() {
        unless_dropped(tablespace, &stamped, || directories.checked_stamp(tablespace, &stamped))?;
    }
    Ok(stamped)
}
