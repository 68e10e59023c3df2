//! The one file that holds a coordinator's vote, snapshot and log.
//!
//! ```text
//! file   = "onecopyC" format:u32 crc32c(both):u32 record* zero*
//! record = length:u32 postcard[length] crc32c(length, postcard):u32
//! ```
//!
//! The first record is an [`Image`], and the rest are edits to it. Each snapshot replaces the
//! file, which bounds it. Any run of whole records from the start is a state that the coordinator
//! once had, so a torn or corrupt record only makes the disk old, which recovery allows for.

mod earlier;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use onecopy_cluster::{DataDir, DataDirError};
use onecopy_os::durable;
use onecopy_wire::crc32c;
use onecopy_wire::frame::{self, PREFIX};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use crate::image::Image;
use crate::{Error, format1};

pub const NAME: &str = "map.log";
const MAGIC: &[u8; 8] = b"onecopyC";
/// Format 2 has the same layout, with fewer kinds of entry, and other rules for some.
const FORMAT: u32 = 3;
const HEADER: usize = 16;
/// Format 1's has no checksum.
const OLD_HEADER: usize = 12;
/// On a full disk the log lives in two spare files by turns, each twice its size and at least this.
const LEAST_SPARE_BYTES: u64 = 512 << 10;
/// When this many writes wait for a hung disk, Raft stalls, and another coordinator leads.
pub const QUEUE: usize = 256;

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
/// own checksums decide, unless the map depends on a format that the header no longer tells.
pub fn parse(bytes: &[u8], path: &Path) -> Result<Found, Error> {
    let Some((start, mut rest)) = bytes.split_at_checked(HEADER) else { return Ok(Found::Damaged) };
    let found = u32::from_le_bytes(start[MAGIC.len()..OLD_HEADER].try_into().expect("4 bytes"));
    if !(2..=FORMAT).contains(&found) && start == header(found) {
        return Err(Error::Format { path: path.into(), found });
    }
    let image = take_image(&mut rest);
    if image.is_some() && take_body(&mut &*rest).is_some() {
        return Err(Error::UnknownRecord { path: path.into() });
    }
    // Where one half of the header is damaged, the other tells the format.
    let has_checksum_of = |format| start[OLD_HEADER..] == header(format)[OLD_HEADER..];
    let is_earlier =
        image.is_none() || has_checksum_of(2) || found == 2 && !has_checksum_of(FORMAT);
    let is_known = is_earlier || found == FORMAT || has_checksum_of(FORMAT);
    let image = image.or_else(|| {
        rest = &bytes[OLD_HEADER..];
        format1::take_image(&mut rest)
    });
    let Some(mut image) = image else { return Ok(Found::Damaged) };
    if is_earlier {
        earlier::convert(&mut image);
    } else if !is_known && !earlier::replays_alike(&image) {
        return Ok(Found::Damaged);
    }
    if rest.iter().any(|&byte| byte != 0) {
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
    let mut rest = *bytes;
    let record = frame::decode(take_body(&mut rest)?).ok()?;
    *bytes = rest;
    Some(record)
}

/// That of a record which passes its checksum.
fn take_body<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let body = frame::body(bytes, usize::MAX).ok()??;
    let (framed, rest) = bytes.split_at(PREFIX + body.len());
    let (stored, rest) = rest.split_first_chunk()?;
    let whole = u32::from_le_bytes(*stored) == crc32c(framed);
    *bytes = rest;
    whole.then_some(body)
}

pub fn record(content: &impl Serialize) -> Vec<u8> {
    let mut bytes = frame::framed(content);
    bytes.extend(crc32c(&bytes).to_le_bytes());
    bytes
}

/// A whole file.
pub fn encode(image: &Image) -> Vec<u8> {
    let mut trimmed = Image::of(image.vote, image.snapshot.clone());
    let after_snapshot = image.entries.range(image.snapshot.position() + 1..);
    trimmed.entries.extend(after_snapshot.map(|(index, entry)| (*index, entry.clone())));
    trimmed.committed = image.committed;
    [header(FORMAT), record(&trimmed)].concat()
}

/// A change to the file.
pub enum Change {
    Add(Vec<u8>),
    /// Adds a record that nobody waits for, and that the next sync takes along.
    Note(Vec<u8>),
    Replace(Vec<u8>),
}

impl Change {
    pub fn replace(image: &Image) -> Self {
        Self::Replace(encode(image))
    }
}

/// Told when a change is durable.
pub type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Starts the thread that makes changes in order, with one sync for all that are waiting. The first
/// must be a [`Change::Replace`]. After a failure it stops: a sync cannot be tried again.
pub fn start_writer(dir: Arc<DataDir>) -> io::Result<mpsc::Sender<(Change, Done)>> {
    let (sender, mut queue) = mpsc::channel::<(Change, Done)>(QUEUE);
    thread::Builder::new().name("map-log".into()).spawn(move || {
        let (path, mut writer) =
            (dir.path().join(NAME), Writer { dir, file: None, contents: Vec::new(), length: 0 });
        let mut batch = Vec::new();
        while queue.blocking_recv_many(&mut batch, QUEUE) > 0 {
            let result = writer.write(batch.iter().map(|(change, _)| change));
            let report = |cause| io::Error::other(format!("{}: {cause}", path.display()));
            for (_, done) in batch.drain(..) {
                done(result.as_ref().copied().map_err(report));
            }
            if let Err(cause) = &result {
                tracing::warn!("{}", report(cause));
                break;
            }
        }
    })?;
    Ok(sender)
}

/// Repeats a `write` that finds the disk full, and that leaves the file as it was then. Meanwhile the
/// coordinator is like one whose disk hangs, and the others go on without it.
fn until_there_is_room(mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let mut has_warned = false;
    loop {
        match write() {
            Err(cause) if is_full(&cause) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("{NAME} waits for room on its disk; free some space ({cause})");
                }
                thread::sleep(Duration::from_millis(100));
            }
            outcome => return outcome,
        }
    }
}

fn is_full(cause: &io::Error) -> bool {
    matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn spare_bytes(log_bytes: u64) -> u64 {
    (2 * log_bytes).next_power_of_two().max(LEAST_SPARE_BYTES)
}

struct Writer {
    dir: Arc<DataDir>,
    file: Option<File>,
    /// The file's header and records.
    contents: Vec<u8>,
    /// With the zeros that follow those in a spare.
    length: u64,
}

impl Writer {
    fn write<'a>(&mut self, changes: impl Iterator<Item = &'a Change>) -> io::Result<()> {
        let (mut added, mut is_awaited) = (Vec::new(), false);
        for change in changes {
            match change {
                Change::Add(bytes) | Change::Note(bytes) => added.extend_from_slice(bytes),
                Change::Replace(bytes) => {
                    // The new image holds whatever came before it.
                    added.clear();
                    until_there_is_room(|| self.replace(bytes))?;
                }
            }
            is_awaited |= matches!(change, Change::Add(_));
        }
        until_there_is_room(|| self.append(&added))?;
        if is_awaited {
            self.file().sync_data()?;
            // A write to a file that no start would find is not durable.
            self.dir.check().map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn file(&self) -> &File {
        self.file.as_ref().expect("recovery replaced the file first")
    }

    fn replace(&mut self, contents: &[u8]) -> io::Result<()> {
        // Closed, the old file's space goes back to the reserve.
        self.file = None;
        let longest = self.contents.len().max(contents.len()) as u64;
        let mut ways = [DataDir::replace, DataDir::replace_with_spare];
        if !self.dir.fill_spares(NAME, spare_bytes(longest)) {
            // The old file may be a spare, whose space would not come back once it was free.
            ways.reverse();
        }
        let replaced = match ways[0](&self.dir, NAME, contents) {
            Err(error) if error.is_full() => ways[1](&self.dir, NAME, contents),
            outcome => outcome,
        };
        self.take_up(replaced, contents.to_vec())
    }

    /// Goes on in the file that now has `contents`, if it was `replaced`.
    fn take_up(&mut self, replaced: Result<(), DataDirError>, contents: Vec<u8>) -> io::Result<()> {
        replaced.map_err(|error| {
            let kind = if error.is_full() { ErrorKind::StorageFull } else { ErrorKind::Other };
            io::Error::new(kind, error)
        })?;
        let path = self.dir.path().join(NAME);
        let file = durable::open(&path, File::options().read(true).write(true))?;
        self.dir.check().map_err(io::Error::other)?;
        self.length = file.metadata()?.len().max(contents.len() as u64);
        (self.file, self.contents) = (Some(file), contents);
        self.dir.expect_length(NAME, self.length);
        Ok(())
    }

    fn append(&mut self, added: &[u8]) -> io::Result<()> {
        // Records must not follow those of a backup that was copied over it, shorter or longer.
        if !self.ends_as_written()? {
            self.dir.expect_length(NAME, u64::MAX);
            return Err(io::Error::other("it was overwritten"));
        }
        let (file, end) = (self.file(), self.contents.len() as u64);
        let mut write = || {
            file.write_all_at(added, end).or_else(|cause| {
                file.set_len(self.length)?;
                file.write_all_at(&vec![0; added.len().min((self.length - end) as usize)], end)?;
                Err(cause)
            })
        };
        match self.dir.with_reserve(&mut write) {
            Err(cause) if is_full(&cause) => {
                let contents = [&self.contents, added].concat();
                return self.take_up(self.dir.replace_with_spare(NAME, &contents), contents);
            }
            outcome => outcome?,
        }
        self.contents.extend_from_slice(added);
        self.length = self.length.max(self.contents.len() as u64);
        self.dir.expect_length(NAME, self.length);
        // The log may have outgrown them, or the disk may have been full at the last try.
        self.dir.fill_spares(NAME, spare_bytes(self.contents.len() as u64));
        Ok(())
    }

    /// A spare's length says nothing, so the bytes on both sides of its records' end are compared.
    fn ends_as_written(&self) -> io::Result<bool> {
        const SIDE: usize = 64;
        if self.file().metadata()?.len() != self.length {
            return Ok(false);
        }
        let (from, end) = (self.contents.len().saturating_sub(SIDE), self.contents.len());
        let zeros = (self.length as usize - end).min(SIDE);
        if zeros == 0 {
            return Ok(true);
        }
        let written = [&self.contents[from..], &[0; SIDE][..zeros]].concat();
        let mut found = vec![0; written.len()];
        self.file().read_exact_at(&mut found, from as u64)?;
        Ok(found == written)
    }
}

#[cfg(test)]
mod tests {
    use onecopy_cluster::Role;
    use onecopy_wire::ClusterId;

    use super::*;
    use crate::image::Edit;

    fn file() -> Vec<u8> {
        encode(&Image::blank([0, 1, 2].into()))
    }

    #[test]
    fn format_2_is_read_and_never_written() {
        let (new, path) = (file(), Path::new(NAME));
        let old = [&header(2), &new[HEADER..]].concat();
        assert_ne!(new, old, "a release that reads format 2 would drop the newer entries");
        assert!(matches!(parse(&old, path), Ok(Found::Image(_))));
    }

    #[test]
    fn a_spare_takes_records_unless_a_backup_of_its_length_was_copied_over_it() {
        let dir = tempfile::tempdir().unwrap();
        let data = DataDir::open(dir.path(), ClusterId(1), Role::Coordinator(0)).unwrap();
        let mut writer = Writer { dir: data.into(), file: None, contents: Vec::new(), length: 0 };
        let (path, vote) = (dir.path().join(NAME), record(&Edit::Committed(0)));
        writer.replace(&file()).unwrap();
        writer.take_up(writer.dir.replace_with_spare(NAME, &file()), file()).unwrap();
        let backup = fs::read(&path).unwrap();
        writer.append(&vote).unwrap();
        let bytes = fs::read(&path).unwrap();
        assert!(bytes.len() == backup.len() && bytes.starts_with(&[file(), vote.clone()].concat()));
        assert!(matches!(parse(&bytes, &path), Ok(Found::Image(_))));
        fs::write(&path, backup).unwrap();
        assert_eq!(writer.append(&vote).unwrap_err().to_string(), "it was overwritten");
    }

    #[test]
    fn the_spares_grow_with_the_log() {
        let dir = tempfile::tempdir().unwrap();
        let data = DataDir::open(dir.path(), ClusterId(1), Role::Coordinator(0)).unwrap();
        let mut writer = Writer { dir: data.into(), file: None, contents: Vec::new(), length: 0 };
        writer.replace(&file()).unwrap();
        (0..20).for_each(|_| writer.append(&vec![1; 64 << 10]).unwrap());
        writer.dir.replace_with_spare(NAME, &writer.contents.repeat(2)).expect("it has room");
    }

    #[test]
    fn spares_that_a_full_disk_left_short_grow_with_the_next_record() {
        let dir = tempfile::tempdir().unwrap();
        let data = DataDir::open(dir.path(), ClusterId(1), Role::Coordinator(0)).unwrap();
        let mut writer = Writer { dir: data.into(), file: None, contents: Vec::new(), length: 0 };
        writer.replace(&file()).unwrap();
        let spares = ["map.spare0", "map.spare1"].map(|name| dir.path().join(name));
        spares.iter().for_each(|spare| fs::write(spare, [0]).unwrap());
        writer.append(&record(&Edit::Committed(0))).unwrap();
        assert_eq!(spares.map(|it| it.metadata().unwrap().len()), [LEAST_SPARE_BYTES; 2]);
    }

    #[test]
    fn a_whole_record_of_an_unknown_kind_is_no_torn_end() {
        let bytes = [file(), record(&99_u8)].concat();
        assert!(matches!(parse(&bytes, Path::new(NAME)), Err(Error::UnknownRecord { .. })));
        assert!(matches!(parse(&bytes[..bytes.len() - 1], Path::new(NAME)), Ok(Found::Image(_))));
    }
}
