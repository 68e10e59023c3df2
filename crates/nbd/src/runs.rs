//! Keeps a long sequential run out of the gateway's cache.
//!
//! Once a run is longer than the cache, each block that it brings only pushes another out to
//! storage RAM, so every block would cross the network once more for nothing.

use std::ops::Range;

use onecopy_client::{Placement, Request, Source};

use crate::message::Command;

/// One connection's latest reads and writes.
pub struct Runs {
    cache_bytes: u64,
    read: Range<u64>,
    written: Range<u64>,
}

/// How the blocks of such a run are read and written.
#[derive(Default)]
pub struct Bypass {
    /// Blocks from flash still go through the cache, as that is their way into storage RAM.
    reads_from_ram: bool,
}

impl Runs {
    pub fn new(cache_bytes: u64) -> Self {
        Self { cache_bytes, read: 0..0, written: 0..0 }
    }

    /// Notes a request, and tells whether it continues a run that has outgrown the cache.
    pub fn extend(&mut self, command: Command, bytes: &Range<u64>) -> bool {
        let run = match command {
            Command::Read => &mut self.read,
            Command::Write => &mut self.written,
            _ => return false,
        };
        *run = if run.end == bytes.start { run.start..bytes.end } else { bytes.clone() };
        bytes.start - run.start > self.cache_bytes
    }
}

impl Bypass {
    pub fn note_source(&mut self, source: Source) {
        if matches!(source, Source::Ram | Source::Flash) {
            self.reads_from_ram = source == Source::Ram;
        }
    }

    pub fn read(&self, block: u64, is_in_long_run: bool) -> Request<'static> {
        match is_in_long_run && self.reads_from_ram {
            true => Request::Scan(block),
            false => Request::Read(block),
        }
    }

    pub fn placement(is_in_long_run: bool) -> Placement {
        if is_in_long_run { Placement::Evict } else { Placement::Keep }
    }
}
