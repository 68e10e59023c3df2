//! The WAL's local files.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

use super::page;
use crate::instance::layout::WAL;

/// Segments of this many bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Segments(pub u64);

impl Segments {
    pub fn offset(self, position: u64) -> u64 {
        position % self.0
    }

    pub fn path(self, timeline: u32, position: u64) -> String {
        let (high, low) = (position >> 32, (position & 0xffff_ffff) / self.0);
        format!("{WAL}/{timeline:08X}{high:08X}{low:08X}")
    }

    /// The LSN at which the segment with this path starts.
    pub fn start(self, path: &str) -> u64 {
        let number = u64::from_str_radix(&path[path.len() - 16..], 16).expect("a segment's path");
        (number >> 32 << 32).wrapping_add((number & 0xffff_ffff) * self.0)
    }

    pub fn timeline(path: &str) -> u32 {
        u32::from_str_radix(&path[path.len() - 24..][..8], 16).expect("a segment's path")
    }

    /// Gives none for a file that is only there to be filled later.
    pub fn open_used(self, path: &str) -> io::Result<Option<File>> {
        let (file, mut address) = (File::open(path)?, [0; 8]);
        file.read_at(&mut address, page::ADDRESS)?;
        Ok((u64::from_ne_bytes(address) == self.start(path)).then_some(file))
    }
}

/// The file that says that the segment with this path is due for the archive.
pub fn ready_status(path: &str) -> String {
    format!("{WAL}/archive_status{}.ready", &path[WAL.len()..])
}

/// The one that says that it has been archived.
pub fn done_status(path: &str) -> String {
    format!("{WAL}/archive_status{}.done", &path[WAL.len()..])
}
