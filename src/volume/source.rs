//! The file, pipe or device that a backup or a raw image is read from.

use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, Chain, Cursor, IsTerminal, Read};
use std::iter;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use onecopy_wire::rewrite::Base;
use roaring::RoaringTreemap;
use rustix::fs::{major, minor};

use super::backup::{self, Ending, Header, MAGIC};
use super::destination::link_to;

/// More than any export writes at once.
const LONGEST_RECORD: usize = 8 << 20;

type Input = Chain<Cursor<Vec<u8>>, BufReader<File>>;
pub type Backups = backup::Chain<Input>;

/// The backup that an increment follows.
pub struct Earlier {
    pub name: String,
    opened: Metadata,
    pub id: String,
    pub header: Header,
    pub moment: Base,
    pub lost_blocks: RoaringTreemap,
}

impl Earlier {
    /// Whether writing to `out` would destroy it, or the backup that it follows.
    pub fn is_harmed_by(&self, out: &File) -> io::Result<bool> {
        let (own, target) = (&self.opened, out.metadata()?);
        if !target.file_type().is_block_device() {
            let is_same_tape = target.file_type().is_char_device() && own.rdev() == target.rdev();
            return Ok(is_same_tape || (own.dev(), own.ino()) == (target.dev(), target.ino()));
        }
        // Only the contents tell if it was read through a pipe, or by another device's number.
        let there = Source::open(&link_to(out)).and_then(Source::into_backup).map(|it| it.id());
        let is_needed = |id| id == self.id || Some(id) == self.header.base;
        let device = if own.file_type().is_block_device() { own.rdev() } else { own.dev() };
        Ok(do_overlap(device, target.rdev()) || there.is_ok_and(is_needed))
    }
}

/// Whether two block devices are the same, or a disk and its partition.
fn do_overlap(one: u64, other: u64) -> bool {
    let place = |it| fs::canonicalize(format!("/sys/dev/block/{}:{}", major(it), minor(it))).ok();
    let places = place(one).zip(place(other));
    one == other || places.is_some_and(|(a, b)| a.starts_with(&b) || b.starts_with(&a))
}

pub struct Source {
    /// It buffers nothing of a regular file, whose holes are skipped by seeking.
    pub input: BufReader<File>,
    /// The first bytes, which have been taken from `input` to tell the format.
    pub peeked: Vec<u8>,
    pub opened: Metadata,
    pub is_named: bool,
    /// What messages call it.
    pub name: String,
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
        let name = if is_named { format!("{path:?}") } else { "standard input".into() };
        Ok(Self { input, peeked, opened, is_named, name })
    }

    pub fn begins_as_backup(&self) -> bool {
        self.peeked == MAGIC
    }

    pub fn is_block_device(&self) -> bool {
        self.opened.file_type().is_block_device()
    }

    /// It and the `increments` that follow it.
    pub fn into_backups(self, increments: &[PathBuf]) -> Result<Backups> {
        let stdins = increments.iter().filter(|it| *it == Path::new("-")).count();
        ensure!(stdins <= self.is_named.into(), "standard input can hold only one of them");
        let sources = iter::once(Ok(self)).chain(increments.iter().map(|it| Self::open(it)));
        let named =
            |source: Result<Self>| source.and_then(|it| Ok((it.name.clone(), it.into_backup()?)));
        backup::Chain::new(sources.map(named).collect::<Result<_>>()?)
    }

    /// What an increment of it needs. Of a file that `is_trusted`, it reads only the two ends.
    pub fn into_earlier(self, is_trusted: bool) -> Result<Earlier> {
        let (may_skip, opened) =
            (is_trusted && self.is_named && self.opened.is_file(), self.opened.clone());
        let (name, file) = (self.name.clone(), self.input.get_ref().try_clone()?);
        let mut backup = self.into_backup()?;
        if may_skip {
            backup.skip_data(&file)?;
        }
        while backup.next_batch().with_context(|| format!("in {name}"))?.is_some() {}
        let (id, header) = (backup.id(), backup.header().clone());
        let Ending { lost_blocks, moment, .. } = backup.into_ending();
        let moment = moment.with_context(|| {
            format!("{name} was not made from a sound snapshot, so nothing can follow it; make a full backup")
        })?;
        Ok(Earlier { name, opened, id, header, moment, lost_blocks })
    }

    fn into_backup(self) -> Result<backup::Reader<Input>> {
        let name = self.name.clone();
        ensure!(
            self.begins_as_backup(),
            "{name} is no backup, or its header is damaged; a raw image has nothing to verify it by"
        );
        let is_device = self.is_block_device() || self.opened.file_type().is_char_device();
        backup::Reader::new(Cursor::new(self.peeked).chain(self.input), is_device)
            .with_context(|| format!("in {name}"))
    }
}
