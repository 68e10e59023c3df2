//! The file, pipe or device that a backup or a raw image is read from.

use std::fs::{File, Metadata};
use std::io::{self, Chain, Cursor, IsTerminal, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::backup::{self, MAGIC};

pub type Backup = backup::Reader<Chain<Cursor<Vec<u8>>, File>>;

pub struct Source {
    pub input: File,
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
        (&input).take(MAGIC.len() as u64).read_to_end(&mut peeked)?;
        Ok(Self { input, peeked, opened, is_named })
    }

    pub fn begins_as_backup(&self) -> bool {
        self.peeked == MAGIC
    }

    pub fn is_block_device(&self) -> bool {
        self.opened.file_type().is_block_device()
    }

    /// Whether its end may be that of the program that feeds it, and not that of the image.
    pub fn is_stream(&self) -> bool {
        !self.opened.is_file() && !self.is_block_device()
    }

    pub fn into_backup(self) -> Result<Backup> {
        let is_device = self.is_block_device() || self.opened.file_type().is_char_device();
        backup::Reader::new(Cursor::new(self.peeked).chain(self.input), is_device)
    }
}
