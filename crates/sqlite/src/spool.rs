//! Private copies of blocks: the first in memory, and the rest in a temporary file.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use onecopy_client::{BLOCK_SIZE, Block};
use rustc_hash::FxHashMap;

use crate::blocks::BLOCK;

const IN_MEMORY: usize = (16 << 20) / BLOCK_SIZE;

#[derive(Default)]
pub struct Spool {
    in_memory: FxHashMap<u64, Box<Block>>,
    /// By a block's index, where the file has it.
    offsets: FxHashMap<u64, u64>,
    file: Option<File>,
}

impl Spool {
    /// These are too few to need a file.
    pub fn of<'a>(blocks: impl Iterator<Item = (u64, &'a Block)>) -> Self {
        let in_memory = blocks.map(|(index, block)| (index, Box::new(*block))).collect();
        Self { in_memory, ..Self::default() }
    }

    pub fn count(&self) -> u64 {
        (self.in_memory.len() + self.offsets.len()) as u64
    }

    pub fn has(&self, index: u64) -> bool {
        self.in_memory.contains_key(&index) || self.offsets.contains_key(&index)
    }

    pub fn put(&mut self, index: u64, block: &Block) -> io::Result<()> {
        if self.in_memory.len() < IN_MEMORY || self.in_memory.contains_key(&index) {
            self.in_memory.insert(index, Box::new(*block));
            return Ok(());
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(above_standard_streams(tempfile::tempfile()?)?),
        };
        let offset = self.offsets.get(&index).copied().unwrap_or(self.offsets.len() as u64 * BLOCK);
        file.write_all_at(block, offset)?;
        self.offsets.insert(index, offset);
        Ok(())
    }

    pub fn get(&self, index: u64) -> io::Result<Option<Box<Block>>> {
        let Some((file, &offset)) = self.file.as_ref().zip(self.offsets.get(&index)) else {
            return Ok(self.in_memory.get(&index).cloned());
        };
        let mut block = Box::new([0; BLOCK_SIZE]);
        file.read_exact_at(&mut *block, offset).map(|()| Some(block))
    }
}

/// A program that has closed one of those may still write to its number, as this library does.
pub fn above_standard_streams(file: impl AsFd) -> io::Result<File> {
    Ok(rustix::io::fcntl_dupfd_cloexec(file, libc::STDERR_FILENO + 1)?.into())
}
