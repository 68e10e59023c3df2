//! The host's note of how far each pair has got while no coordinator answered.
//!
//! It lies outside the data directory, so it exposes a disk that is put back. It is written only
//! after both disks, and never synced: a power cut may leave it behind them, and never ahead.

use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use onecopy_wire::history::HistoryId;
use onecopy_wire::{ShardId, Version, crc32c};

use crate::directories::Directories;
use crate::record;

const KIND: &str = "unwitnessed";
/// The bytes for each shard's record.
const SLOT: usize = 64;

/// The history, and a checksum of the data directory's path. A copy of the cluster may share the host.
type Owner = (HistoryId, u32);

pub struct Unwitnessed {
    owner: Owner,
    /// As it was at the start.
    found: Vec<u8>,
    file: Option<File>,
    has_warned: AtomicBool,
}

impl Unwitnessed {
    /// A server runs without the note if that cannot be kept.
    pub fn open(directories: &Directories, history: HistoryId) -> io::Result<Self> {
        let path = directories.data.path().canonicalize()?;
        let owner = (history, crc32c(path.as_os_str().as_bytes()));
        let (path, found) = match directories.notes.read(KIND) {
            Some((path, found)) => (Ok(path), found),
            None => (directories.notes.write(KIND, &[]), Vec::new()),
        };
        let file = path.and_then(|it| File::options().write(true).open(it)).inspect_err(warn).ok();
        Ok(Self { owner, found, file, has_warned: false.into() })
    }

    pub fn found(&self, shard: ShardId) -> Version {
        let slot = self.found.chunks(SLOT).nth(shard.0 as usize);
        let noted = slot.and_then(record::parse::<(Owner, Version)>);
        noted.filter(|it| it.0 == self.owner).map_or(Version::ZERO, |it| it.1)
    }

    pub fn note(&self, shard: ShardId, position: Version) {
        let record = record::encode(&(self.owner, position));
        assert!(record.len() <= SLOT, "a record fits its slot");
        if let Some(file) = &self.file
            && let Err(cause) = file.write_all_at(&record, u64::from(shard.0) * SLOT as u64)
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            warn(&cause);
        }
    }
}

fn warn(cause: &io::Error) {
    tracing::warn!("cannot keep this host's note of the writes that have no witness: {cause}");
}
