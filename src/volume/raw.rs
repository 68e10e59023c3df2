//! Reads a raw image. Nothing vouches for one but its length, so the user must state that.

use std::fs::{File, Metadata};
use std::io::{self, BufReader, Read};
use std::mem;

use anyhow::{Context, Result, bail, ensure};
use onecopy_wire::BLOCK_SIZE;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::backup::find_record;
use super::source::Source;
use super::{BATCH, Batch};

const BLOCK: u64 = BLOCK_SIZE as u64;

pub struct Reader {
    input: BufReader<File>,
    /// The first bytes, until a batch has taken them.
    peeked: Vec<u8>,
    opened: Metadata,
    /// Whether it is a named regular file. Anything else is read as a stream.
    skips_holes: bool,
    /// How many bytes have been handed out or skipped.
    position: u64,
    stated_size: u64,
    /// Whether the user says that it is raw. If not, it may be a backup that has lost its header.
    is_declared: bool,
}

impl Reader {
    pub fn new(source: Source, stated_size: Option<u64>, is_declared: bool) -> Result<Self> {
        ensure!(
            is_declared || !source.is_block_device(),
            "the device holds no backup, or one with a damaged header; for a raw image, add --raw"
        );
        let stated_size = stated_size.context(
            "a raw image that is cut short looks whole, and a backup with a damaged header looks \
             raw; if this is raw, give the image's size with --size, as its source had it",
        )?;
        let Source { input, peeked, opened, is_named, .. } = source;
        let skips_holes = is_named && opened.is_file();
        let reader =
            Self { input, peeked, opened, skips_holes, position: 0, stated_size, is_declared };
        if skips_holes {
            reader.check_length(reader.opened.len())?;
        }
        Ok(reader)
    }

    /// The volume's size.
    pub fn blocks(&self) -> u64 {
        self.stated_size.div_ceil(BLOCK)
    }

    /// `None` at the end. Zeros fill up the last block.
    pub fn next_batch(&mut self) -> Result<Option<Batch>> {
        if !self.position.is_multiple_of(BLOCK) {
            return Ok(None);
        }
        let mut bytes = self.read().context("cannot read the image")?;
        let start = self.position;
        self.position += bytes.len() as u64;
        bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        if let Some(offset) = find_record(&bytes, start).filter(|_| !self.is_declared) {
            bail!(
                "this is a backup with a damaged header, as its record at byte {offset} shows; \
                 use another copy"
            );
        }
        let blocks = Vec::from_iter((start / BLOCK..).take(bytes.len() / BLOCK_SIZE));
        Ok((!bytes.is_empty()).then_some(Batch { blocks, bytes }))
    }

    /// At the end: the volume's size in blocks, unless what was read may not be the whole image.
    pub fn finish(self) -> Result<u64> {
        let stamp = |file: &Metadata| (file.len(), file.modified().ok());
        ensure!(
            !self.opened.is_file()
                || stamp(&self.input.get_ref().metadata()?) == stamp(&self.opened),
            "the image changed while it was read; import it once nothing writes to it"
        );
        self.check_length(self.position)?;
        Ok(self.position.div_ceil(BLOCK))
    }

    /// Moves the position past any hole, and gives the bytes there.
    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = mem::take(&mut self.peeked);
        if self.skips_holes {
            self.position = match seek(self.input.get_ref(), SeekFrom::Data(self.position)) {
                Err(Errno::NXIO) => self.opened.len().max(self.position),
                data => data? / BLOCK * BLOCK,
            };
            seek(self.input.get_ref(), SeekFrom::Start(self.position))?;
            bytes.clear();
        }
        let wanted = BATCH * BLOCK_SIZE - bytes.len();
        bytes.reserve_exact(wanted);
        (&mut self.input).take(wanted as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn check_length(&self, bytes: u64) -> Result<()> {
        let stated = self.stated_size;
        ensure!(
            bytes == stated,
            "the image has {bytes} bytes, and --size says {stated}; it is a raw image of another \
             size, an export or copy that was interrupted, or a backup with a damaged header"
        );
        Ok(())
    }
}
