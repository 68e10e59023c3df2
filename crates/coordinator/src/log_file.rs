//! The one file that holds a coordinator's vote, snapshot and log.
//!
//! ```text
//! file   = "onecopyC" format:u32 crc32c(both):u32 record*
//! record = length:u32 postcard[length] crc32c(length, postcard):u32
//! ```
//!
//! The first record is an [`Image`], and the rest are [`Edit`]s to it. Each snapshot replaces the
//! file, which bounds it. Any run of whole records from the start is a state that the coordinator
//! once had, so a torn or corrupt record only makes the disk old, which recovery allows for.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread;

use onecopy_cluster::{DataDir, replace_file};
use onecopy_wire::crc32c;
use onecopy_wire::frame::{self, PREFIX};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::consensus::{Entry, LogId, Vote};
use crate::ledger::Ledger;
use crate::{Error, format1};

pub const NAME: &str = "map.log";
const MAGIC: &[u8; 8] = b"onecopyC";
const FORMAT: u32 = 2;
const HEADER: usize = 16;
/// Format 1's has no checksum.
const OLD_HEADER: usize = 12;
/// When this many writes wait for a hung disk, Raft stalls, and another coordinator leads.
pub const QUEUE: usize = 256;

/// All that a coordinator stores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    pub vote: Vote,
    pub snapshot: Ledger,
    /// By index. The first few may be in the snapshot too.
    pub entries: BTreeMap<u64, Entry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Edit {
    Vote(Vote),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
}

impl Image {
    pub fn blank(voters: BTreeSet<u32>) -> Self {
        Self::of(Vote::new(0, 0), Ledger::blank(voters))
    }

    pub fn of(vote: Vote, snapshot: Ledger) -> Self {
        Self { vote, snapshot, entries: BTreeMap::new() }
    }

    /// How far it has got.
    pub fn last(&self) -> LogId {
        let last = self.entries.values().next_back().map(|entry| entry.log_id);
        last.filter(|id| id.index > self.snapshot.position()).unwrap_or(self.snapshot.applied)
    }

    pub fn edit(&mut self, edit: Edit) {
        match edit {
            Edit::Vote(vote) => self.vote = vote,
            Edit::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)));
            }
            Edit::Truncate(from) => drop(self.entries.split_off(&from)),
        }
    }

    /// Drops the entries up to and with `index`.
    pub fn purge(&mut self, index: u64) {
        self.entries = self.entries.split_off(&(index + 1));
    }
}

/// What a directory holds.
pub enum Found {
    Nothing,
    /// A file, but not even its snapshot can be read.
    Damaged,
    Image(Box<Image>),
}

pub fn read(path: &Path) -> Result<Found, Error> {
    match fs::read(path) {
        Ok(bytes) => parse(&bytes, path),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Found::Nothing),
        Err(cause) => Err(Error::Disk { path: path.into(), cause }),
    }
}

/// Only a header that passes its checksum names another release. Under any other, the records'
/// own checksums decide.
pub fn parse(bytes: &[u8], path: &Path) -> Result<Found, Error> {
    let Some((start, mut rest)) = bytes.split_at_checked(HEADER) else { return Ok(Found::Damaged) };
    let found = u32::from_le_bytes(start[MAGIC.len()..OLD_HEADER].try_into().expect("4 bytes"));
    if found != FORMAT && start == header(found) {
        return Err(Error::Format { path: path.into(), found });
    }
    let image = take_image(&mut rest).or_else(|| {
        rest = &bytes[OLD_HEADER..];
        format1::take_image(&mut rest)
    });
    let Some(image) = image else { return Ok(Found::Damaged) };
    if !rest.is_empty() {
        tracing::warn!("ignoring {} torn or corrupt bytes at the end of {path:?}", rest.len());
    }
    Ok(Found::Image(image.into()))
}

fn header(format: u32) -> Vec<u8> {
    let mut bytes = [MAGIC, &format.to_le_bytes()[..]].concat();
    bytes.extend(crc32c(&bytes).to_le_bytes());
    bytes
}

fn take_image(bytes: &mut &[u8]) -> Option<Image> {
    let mut image: Image = take_record(bytes)?;
    while let Some(edit) = take_record(bytes) {
        image.edit(edit);
    }
    Some(image)
}

pub fn take_record<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let body = frame::body(bytes, usize::MAX).ok()??;
    let (framed, rest) = bytes.split_at(PREFIX + body.len());
    let (stored, rest) = rest.split_first_chunk()?;
    let whole = u32::from_le_bytes(*stored) == crc32c(framed);
    let record = whole.then(|| frame::decode(body))?.ok()?;
    *bytes = rest;
    Some(record)
}

fn record(content: &impl Serialize) -> Vec<u8> {
    let mut bytes = frame::framed(content);
    bytes.extend(crc32c(&bytes).to_le_bytes());
    bytes
}

/// A change to the file.
pub enum Change {
    Add(Vec<u8>),
    Replace(Vec<u8>),
}

impl Change {
    pub fn add(edit: &Edit) -> Self {
        Self::Add(record(edit))
    }

    pub fn replace(image: &Image) -> Self {
        let mut trimmed = Image::of(image.vote, image.snapshot.clone());
        let after_snapshot = image.entries.range(image.snapshot.position() + 1..);
        trimmed.entries.extend(after_snapshot.map(|(index, entry)| (*index, entry.clone())));
        Self::Replace([header(FORMAT), record(&trimmed)].concat())
    }
}

/// Told when a change is durable.
pub type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Starts the thread that makes changes in order, with one sync for all that are waiting. The first
/// must be a [`Change::Replace`]. After a failure it stops: a sync cannot be tried again.
pub fn start_writer(dir: DataDir) -> io::Result<mpsc::Sender<(Change, Done)>> {
    let (sender, mut queue) = mpsc::channel::<(Change, Done)>(QUEUE);
    thread::Builder::new().name("map-log".into()).spawn(move || {
        let mut writer = Writer { path: dir.path().join(NAME), file: None };
        let mut batch = Vec::new();
        while queue.blocking_recv_many(&mut batch, QUEUE) > 0 {
            let result = writer.write(batch.iter().map(|(change, _)| change));
            let report = |cause| io::Error::other(format!("{}: {cause}", writer.path.display()));
            for (_, done) in batch.drain(..) {
                done(result.as_ref().copied().map_err(report));
            }
            if result.is_err() {
                break;
            }
        }
        drop(dir);
    })?;
    Ok(sender)
}

struct Writer {
    path: PathBuf,
    file: Option<File>,
}

impl Writer {
    fn write<'a>(&mut self, changes: impl Iterator<Item = &'a Change>) -> io::Result<()> {
        let mut added = Vec::new();
        for change in changes {
            match change {
                Change::Add(bytes) => added.extend_from_slice(bytes),
                Change::Replace(bytes) => {
                    // The new image holds whatever came before it.
                    added.clear();
                    replace_file(&self.path, bytes)?;
                    self.file = Some(File::options().append(true).open(&self.path)?);
                }
            }
        }
        if added.is_empty() {
            return Ok(());
        }
        let file = self.file.as_mut().expect("recovery replaced the file first");
        file.write_all(&added)?;
        file.sync_data()
    }
}
