//! The raw image that an import reads, from its start to its end.

use std::fs::{File, Metadata};
use std::io::{self, IsTerminal, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Result, ensure};
use onecopy_wire::BLOCK_SIZE;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::BATCH;
use super::stream::is_cut_short;

const BLOCK: u64 = BLOCK_SIZE as u64;

pub struct Source {
    input: File,
    /// As it was when opened, if it is a regular file.
    opened: Option<Metadata>,
    /// Whether it is a named regular file. Anything else is read as a stream.
    skips_holes: bool,
    /// How many bytes have been read or skipped.
    pub position: u64,
}

/// Blocks that follow each other, and may hold data.
pub struct Batch {
    pub first_block: u64,
    pub bytes: Vec<u8>,
}

impl Source {
    /// `-` is standard input.
    pub fn open(path: &Path) -> Result<Self> {
        let is_named = path != Path::new("-");
        ensure!(
            is_named || !io::stdin().is_terminal(),
            "it is a terminal; name a file, or use a pipe"
        );
        let input = match is_named {
            true => File::open(path)?,
            false => io::stdin().as_fd().try_clone_to_owned()?.into(),
        };
        let opened = Some(input.metadata()?).filter(Metadata::is_file);
        Ok(Self { input, skips_holes: is_named && opened.is_some(), opened, position: 0 })
    }

    /// In bytes, if it is known before the end.
    pub fn length(&self) -> Option<u64> {
        self.opened.as_ref().filter(|_| self.skips_holes).map(Metadata::len)
    }

    /// Whether its end may be that of the program that feeds it, and not that of the image.
    pub fn is_stream(&self) -> io::Result<bool> {
        let kind = self.input.metadata()?.file_type();
        Ok(kind.is_fifo() || kind.is_socket() || kind.is_char_device())
    }

    /// `None` at the end. Zeros fill up the last block.
    pub fn next_batch(&mut self) -> io::Result<Option<Batch>> {
        if !self.position.is_multiple_of(BLOCK) {
            return Ok(None);
        }
        if let Some(length) = self.length() {
            self.position = match seek(&self.input, SeekFrom::Data(self.position)) {
                Err(Errno::NXIO) => length.max(self.position),
                data => data? / BLOCK * BLOCK,
            };
            seek(&self.input, SeekFrom::Start(self.position))?;
        }
        let (first_block, mut bytes) =
            (self.position / BLOCK, Vec::with_capacity(BATCH * BLOCK_SIZE));
        self.position += (&self.input).take(BATCH as u64 * BLOCK).read_to_end(&mut bytes)? as u64;
        bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        Ok((!bytes.is_empty()).then_some(Batch { first_block, bytes }))
    }

    /// At the end: fails if what was read may not be the whole image, which has `expected` bytes.
    pub fn check_whole(&self, expected: Option<u64>) -> Result<()> {
        if let Some(then) = &self.opened {
            let now = self.input.metadata()?;
            ensure!(
                (now.len(), now.modified().ok()) == (then.len(), then.modified().ok()),
                "the image changed while it was read; import it once nothing writes to it"
            );
        }
        check_length(self.position, expected)
    }
}

pub fn check_length(bytes: u64, expected: Option<u64>) -> Result<()> {
    match expected {
        Some(expected) => ensure!(
            bytes == expected,
            "the image has {bytes} bytes, and --size says {expected}; check what feeds it"
        ),
        None => ensure!(
            !is_cut_short(bytes),
            "the image has the length of an export that failed or was interrupted; export it \
             again, or if it is whole, add --size {bytes}"
        ),
    }
    Ok(())
}
