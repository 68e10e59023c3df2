//! The thread that writes the file, also on a full disk.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{DataDir, DataDirError};
use onecopy_os::file_system::is_no_space;
use onecopy_os::{durable, flush};
use tokio::sync::mpsc;

use super::{NAME, encode};
use crate::image::Image;
use crate::sync_times::SyncTimes;

/// On a full disk the log lives in two spare files by turns, each twice its size and at least this.
const LEAST_SPARE_BYTES: u64 = 512 << 10;
/// When this many writes wait for a hung disk, Raft stalls, and another coordinator leads.
pub const QUEUE: usize = 256;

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
pub fn start_writer(
    dir: Arc<DataDir>,
    times: Arc<SyncTimes>,
) -> io::Result<mpsc::Sender<(Change, Done)>> {
    let (sender, mut queue) = mpsc::channel::<(Change, Done)>(QUEUE);
    thread::Builder::new().name("map-log".into()).spawn(move || {
        let (path, mut writer) = (dir.path().join(NAME), Writer::new(dir, times));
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
pub fn until_there_is_room(
    name: &str,
    mut write: impl FnMut() -> io::Result<()>,
) -> io::Result<()> {
    let mut has_warned = false;
    loop {
        match write() {
            Err(cause) if is_no_space(&cause) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("{name} waits for room on its disk; free some space ({cause})");
                }
                thread::sleep(Duration::from_millis(100));
            }
            outcome => return outcome,
        }
    }
}

pub fn as_io_error(error: DataDirError) -> io::Error {
    let kind = if error.is_full() { ErrorKind::StorageFull } else { ErrorKind::Other };
    io::Error::new(kind, error)
}

fn spare_bytes(log_bytes: u64) -> u64 {
    (2 * log_bytes).next_power_of_two().max(LEAST_SPARE_BYTES)
}

struct Writer {
    dir: Arc<DataDir>,
    times: Arc<SyncTimes>,
    file: Option<File>,
    /// The file's header and records.
    contents: Vec<u8>,
    /// With the zeros that follow those in a spare.
    length: u64,
}

impl Writer {
    fn new(dir: Arc<DataDir>, times: Arc<SyncTimes>) -> Self {
        Self { dir, times, file: None, contents: Vec::new(), length: 0 }
    }

    fn write<'a>(&mut self, changes: impl Iterator<Item = &'a Change>) -> io::Result<()> {
        let (mut added, mut is_awaited) = (Vec::new(), false);
        for change in changes {
            match change {
                Change::Add(bytes) | Change::Note(bytes) => added.extend_from_slice(bytes),
                Change::Replace(bytes) => {
                    // The new image holds whatever came before it.
                    added.clear();
                    until_there_is_room(NAME, || self.replace(bytes))?;
                }
            }
            is_awaited |= matches!(change, Change::Add(_));
        }
        until_there_is_room(NAME, || self.append(&added))?;
        if is_awaited {
            let began = Instant::now();
            flush::data(self.file())?;
            self.times.note(began.elapsed());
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
        replaced.map_err(as_io_error)?;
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
        self.check_end(0)?;
        let (file, end) = (self.file(), self.contents.len() as u64);
        let mut write = || {
            file.write_all_at(added, end).or_else(|cause| {
                file.set_len(self.length)?;
                file.write_all_at(&vec![0; added.len().min((self.length - end) as usize)], end)?;
                Err(cause)
            })
        };
        match self.dir.with_reserve(&mut write) {
            Err(cause) if is_no_space(&cause) => {
                let contents = [&self.contents, added].concat();
                return self.take_up(self.dir.replace_with_spare(NAME, &contents), contents);
            }
            outcome => outcome?,
        }
        self.contents.extend_from_slice(added);
        self.length = self.length.max(self.contents.len() as u64);
        // A copy that came since the first check has left a hole, in a file of the right length.
        self.check_end(added.len())?;
        self.dir.expect_length(NAME, self.length);
        // The log may have outgrown them, or the disk may have been full at the last try.
        self.dir.fill_spares(NAME, spare_bytes(self.contents.len() as u64));
        Ok(())
    }

    /// Fails unless the file ends as it was written, from a little before its `last` bytes on.
    fn check_end(&self, last: usize) -> io::Result<()> {
        if self.ends_as_written(last)? {
            return Ok(());
        }
        self.dir.expect_length(NAME, u64::MAX);
        Err(io::Error::other("it was overwritten"))
    }

    /// A spare's length says nothing, so the bytes on both sides of its records' end are compared.
    fn ends_as_written(&self, last: usize) -> io::Result<bool> {
        const SIDE: usize = 64;
        if self.file().metadata()?.len() != self.length {
            return Ok(false);
        }
        let end = self.contents.len();
        let (from, zeros) =
            (end.saturating_sub(last + SIDE), (self.length as usize - end).min(SIDE));
        let written = [&self.contents[from..], &[0; SIDE][..zeros]].concat();
        let mut found = vec![0; written.len()];
        Ok(self.file().read_at(&mut found, from as u64)? == found.len() && found == written)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use onecopy_cluster::Role;
    use onecopy_wire::ClusterId;

    use super::*;
    use crate::image::Edit;
    use crate::log_file::{Found, encode_edit, parse};

    fn file() -> Vec<u8> {
        encode(&Image::blank([0, 1, 2].into()))
    }

    #[test]
    fn a_spare_takes_records_unless_a_backup_of_its_length_was_copied_over_it() {
        let dir = tempfile::tempdir().unwrap();
        let data = DataDir::open(dir.path(), ClusterId(1), Role::Coordinator(0)).unwrap();
        let mut writer = Writer::new(data.into(), Arc::default());
        let (path, vote) = (dir.path().join(NAME), encode_edit(&Edit::Committed(0)));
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
        let mut writer = Writer::new(data.into(), Arc::default());
        writer.replace(&file()).unwrap();
        (0..20).for_each(|_| writer.append(&vec![1; 64 << 10]).unwrap());
        writer.dir.replace_with_spare(NAME, &writer.contents.repeat(2)).expect("it has room");
    }

    #[test]
    fn spares_that_a_full_disk_left_short_grow_with_the_next_record() {
        let dir = tempfile::tempdir().unwrap();
        let data = DataDir::open(dir.path(), ClusterId(1), Role::Coordinator(0)).unwrap();
        let mut writer = Writer::new(data.into(), Arc::default());
        writer.replace(&file()).unwrap();
        let spares = ["map.spare0", "map.spare1"].map(|name| dir.path().join(name));
        spares.iter().for_each(|spare| fs::write(spare, [0]).unwrap());
        writer.append(&encode_edit(&Edit::Committed(0))).unwrap();
        assert_eq!(spares.map(|it| it.metadata().unwrap().len()), [LEAST_SPARE_BYTES; 2]);
    }
}
