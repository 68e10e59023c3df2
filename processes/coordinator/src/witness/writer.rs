//! The thread that flushes the positions, and copies them to the host's notes.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use onecopy_cluster::{DataDir, HostNotes};
use onecopy_os::durable;
use onecopy_wire::crc32c;
use tokio::runtime::Builder;

use super::Witness;
use super::file::{Cursor, NAME, Write};
use crate::log_file::{as_io_error, until_there_is_room};

/// The kind of the host's copy of the file. It is not synced, so it holds until a reboot.
/// Each directory has its own, as a copy of the cluster on this host has positions of the same history.
pub fn host_note(dir: &DataDir) -> String {
    let path = PathBuf::from_iter(dir.path().components());
    format!("{:08x}.witnessed", crc32c(path.as_os_str().as_encoded_bytes()))
}

/// After a failure it stops: a sync cannot be tried again.
pub fn start_writer(
    witness: Arc<Witness>,
    mut cursor: Cursor,
    dir: Arc<DataDir>,
    notes: HostNotes,
) -> io::Result<()> {
    let runtime = Builder::new_current_thread().build()?;
    let mut hosts = HostCopy { notes, kind: host_note(&dir), file: None, has_failed: false };
    let mut writer = Writer { dir, file: None };
    thread::Builder::new().name("positions".into()).spawn(move || {
        let cause = loop {
            let flush = runtime.block_on(witness.next_flush(&mut cursor));
            if let Err(cause) = writer.flush(&flush.write) {
                break cause;
            }
            hosts.follow(&flush.write);
            witness.finish(flush);
        };
        let failure = format!("{}: {cause}", writer.dir.path().join(NAME).display());
        witness.disk.send_modify(|disk| disk.failure = Some(failure));
    })?;
    Ok(())
}

struct Writer {
    dir: Arc<DataDir>,
    /// With its length.
    file: Option<(File, usize)>,
}

impl Writer {
    fn flush(&mut self, write: &Write) -> io::Result<()> {
        if self.file.is_none() {
            self.open()?;
        }
        match self.file.as_ref().filter(|(_, length)| *length == write.file_length) {
            Some((file, _)) => {
                // Only a file system that copies on write needs room for this.
                let overwrite = || file.write_all_at(&write.bytes, write.offset as u64);
                until_there_is_room(NAME, || self.dir.with_reserve(overwrite))?;
                file.sync_data()?;
            }
            None => {
                let replace = || self.dir.replace(NAME, &write.as_file()).map_err(as_io_error);
                until_there_is_room(NAME, replace)?;
                self.open()?;
            }
        }
        // A write to a file that no start would find is not durable.
        self.dir.check().map_err(io::Error::other)
    }

    fn open(&mut self) -> io::Result<()> {
        let file = match durable::open(&self.dir.path().join(NAME), File::options().write(true)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        // A killed process may have left its last turn unsynced, and the one before is about to go.
        file.sync_data()?;
        let length = file.metadata()?.len();
        self.dir.hold(NAME).map_err(as_io_error)?;
        self.dir.expect_length(NAME, length);
        self.file = Some((file, length as usize));
        Ok(())
    }
}

struct HostCopy {
    notes: HostNotes,
    kind: String,
    /// With its length.
    file: Option<(File, usize)>,
    has_failed: bool,
}

impl HostCopy {
    fn follow(&mut self, write: &Write) {
        if !self.has_failed
            && let Err(cause) = self.write(write)
        {
            tracing::warn!("cannot keep this host's note of the positions: {cause}");
            // One that stayed would pass for complete.
            self.notes.read(&self.kind).map(|(path, _)| fs::remove_file(path));
            self.has_failed = true;
        }
    }

    fn write(&mut self, write: &Write) -> io::Result<()> {
        if let Some((file, _)) = self.file.as_ref().filter(|it| it.1 == write.file_length) {
            return file.write_all_at(&write.bytes, write.offset as u64);
        }
        let path = self.notes.write(&self.kind, &write.as_file())?;
        self.file = Some((durable::open(&path, File::options().write(true))?, write.file_length));
        Ok(())
    }
}
