//! Memory that the node processes of one host share. The only `unsafe` of this crate is here.
//!
//! It has a cache line for each of the nodes' threads, then a ledger entry for each page. It has no name in any
//! directory, so it goes when the last process does.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};

const WORDS_PER_LINE: usize = 8;
const WORDS_PER_ENTRY: usize = 2;

/// Keeps the memory there for nodes to map.
pub(crate) struct SharedFile(File);

impl SharedFile {
    pub fn new(nodes: u32, pages: u32) -> io::Result<Self> {
        let file = File::from(memfd_create("onecopy-bench", MemfdFlags::CLOEXEC)?);
        let words = nodes as usize * WORDS_PER_LINE + pages as usize * WORDS_PER_ENTRY;
        file.set_len((words * size_of::<AtomicU64>()) as u64)?;
        Ok(Self(file))
    }

    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }
}

/// One node's view of the memory.
pub(crate) struct Shared {
    map: MmapRaw,
    ledger_start: usize,
}

impl Shared {
    pub fn open(path: &Path, nodes: u32) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        // Populated now, so that no page fault falls into a measured wait.
        let map = MmapOptions::new().populate().map_raw(&file)?;
        Ok(Self { map, ledger_start: nodes as usize * WORDS_PER_LINE })
    }

    /// For each node, the position in the trace of its next access.
    pub fn positions(&self) -> impl Iterator<Item = &AtomicU64> {
        self.words()[..self.ledger_start].iter().step_by(WORDS_PER_LINE)
    }

    /// The lowest of a node's write numbers that has not been acknowledged.
    pub fn oldest_open_write(&self, node: usize) -> Option<&AtomicU64> {
        self.words()[..self.ledger_start].get(node * WORDS_PER_LINE + 1)
    }

    /// The time at which a node's next access is due.
    pub fn arrival(&self, node: u32) -> &AtomicU64 {
        &self.words()[node as usize * WORDS_PER_LINE + 2]
    }

    pub fn ledger(&self) -> &[[AtomicU64; WORDS_PER_ENTRY]] {
        self.words()[self.ledger_start..].as_chunks().0
    }

    fn words(&self) -> &[AtomicU64] {
        let words = self.map.len() / size_of::<AtomicU64>();
        // SAFETY: the mapping is page-aligned and lives as long as `self`, its file never shrinks,
        // and every process touches it only as these atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), words) }
    }
}
