//! The file, pipe or device that a backup or a raw image is read from.

use std::fs::{File, Metadata};
use std::io::{self, BufReader, Chain, Cursor, IsTerminal, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::backup::{self, MAGIC};

/// More than any export writes at once.
const LONGEST_RECORD: usize = 8 << 20;

pub type Backup = backup::Reader<Chain<Cursor<Vec<u8>>, BufReader<File>>>;

pub struct Source {
    /// It buffers nothing of a regular file, whose holes are skipped by seeking.
    pub input: BufReader<File>,
    /// The first bytes, which have been taken from `input` to tell the format.
    pub peeked: Vec<u8>,
    pub opened: Metadata,
    pub is_named: bool,
}

impl Source {
    /// `-` is standard input.
    pub fn open(path: &Path) -> Result<Self> {
        let source = Self::peek(path).with_context(|| format!("cannot read {path:?}"))?;
        ensure!(!source.peeked.is_empty(), "{path:?} is empty");
        Ok(source)
    }

    fn peek(path: &Path) -> Result<Self> {
        let is_named = path != Path::new("-");
        ensure!(
            is_named || !io::stdin().is_terminal(),
            "it is a terminal; name a file, or use a pipe"
        );
        let input = match is_named {
            true => File::open(path)?,
            false => io::stdin().as_fd().try_clone_to_owned()?.into(),
        };
        let (opened, mut peeked) = (input.metadata()?, Vec::new());
        // A tape gives a record only to a read that has room for all of it.
        let mut input =
            BufReader::with_capacity(if opened.is_file() { 0 } else { LONGEST_RECORD }, input);
        (&mut input).take(MAGIC.len() as u64).read_to_end(&mut peeked)?;
        Ok(Self { input, peeked, opened, is_named })
    }

    pub fn begins_as_backup(&self) -> bool {
        self.peeked == MAGIC
    }

    pub fn is_block_device(&self) -> bool {
        self.opened.file_type().is_block_device()
    }

    pub fn into_backup(self) -> Result<Backup> {
        let is_device = self.is_block_device() || self.opened.file_type().is_char_device();
        backup::Reader::new(Cursor::new(self.peeked).chain(self.input), is_device)
    }
}
