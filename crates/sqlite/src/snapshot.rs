//! The database as one commit left it, for a reader that has no lock.
//!
//! No writer knows of such a reader, so none can spare its part of the [`crate::ring`]. Instead the
//! reader follows the ring, and takes a private copy of each block as it is first overwritten. That
//! needs the database's size at most, however much is written.

use std::ops::Deref;
use std::sync::Arc;

use onecopy_client::{BLOCK_SIZE, Block, Page, Version, Volume};
use onecopy_wire::crc32c;
use rustc_hash::FxHashMap;

use crate::blocks::{self, BLOCK};
use crate::control::{Control, File, Files, Level};
use crate::error::{Error, Result};
use crate::originals::Originals;
use crate::redo::Redo;
use crate::ring::{self, List, Ring};
use crate::spool::Spool;

/// How many blocks are read at once.
const BATCH: u64 = 256;

/// A block as a transaction sees it.
pub enum Stored {
    Current(Page),
    /// From the connection's last commit.
    Unplaced(Arc<Block>),
    Copied(Box<Block>),
}

impl Deref for Stored {
    type Target = Block;

    fn deref(&self) -> &Block {
        match self {
            Self::Current(page) => page,
            Self::Unplaced(block) => block,
            Self::Copied(block) => block,
        }
    }
}

pub struct Snapshot {
    volume: Volume,
    /// Of the database, in bytes.
    length: u64,
    /// [`Files::journals`] when it began.
    journals: u64,
    /// It has a copy of each block that was saved in the ring before this.
    position: u64,
    /// The version of the journal's first block, from before a look that found no writer. Each
    /// writer changes that block before the database, and unlike the control block it can be cached.
    quiet: Option<Version>,
    copies: Spool,
}

impl Snapshot {
    /// From a moment at which the database held no uncommitted change.
    pub fn at(volume: &Volume, files: Files, redo: Option<&Redo>) -> Self {
        assert_eq!(redo.is_some(), files.redo.is_some(), "a snapshot lacks the last commit");
        let unplaced = redo.into_iter().flat_map(|it| &it.blocks);
        Self {
            volume: volume.clone(),
            length: files.length(File::Database),
            journals: files.journals,
            position: files.ring.head,
            quiet: None,
            copies: Spool::of(unplaced.map(|(&index, block)| (index, &**block))),
        }
    }

    /// Of the latest commit. It waits for no writer, dead or alive.
    pub fn latest(volume: &Volume) -> Result<Self> {
        loop {
            let (mut files, quiet) = look(volume, journal_version(volume)?)?;
            let mut redo = files.redo.map(|it| Redo::read(volume, files.ring, it));
            // Then each of its blocks is in place, or a later group has saved it.
            if redo.is_some() && Control::read(volume)?.files.redo != files.redo {
                (files.redo, redo) = (None, None);
            }
            let redo = redo.transpose()?;
            let mut snapshot = Self { quiet, ..Self::at(volume, files, redo.as_ref()) };
            if files.length(File::Journal) == 0 {
                return Ok(snapshot);
            }
            let undone = snapshot.undo(Originals::open(volume, files.length(File::Journal)));
            // Otherwise the next journal may have overwritten the one that was read.
            if Control::read(volume)?.files.journals == files.journals {
                return undone.map(|()| snapshot);
            }
        }
    }

    fn undo(&mut self, originals: Result<Originals>) -> Result<()> {
        let mut originals = originals?;
        self.length = originals.database_length;
        while let Some((offset, page)) = originals.next_page()? {
            for (index, in_block, in_page) in blocks::pieces(offset, page.len()) {
                let is_whole = in_block.len() == BLOCK_SIZE;
                let mut block = if is_whole { [0; BLOCK_SIZE] } else { *self.read(index)? };
                block[in_block].copy_from_slice(&page[in_page]);
                self.keep(index, &block)?;
            }
        }
        Ok(())
    }

    /// For a writer's view of its own transaction: these blocks were written, which left `files`.
    pub fn advance<'a>(
        &mut self,
        files: Files,
        written: impl IntoIterator<Item = (u64, &'a Block)>,
    ) -> Result<()> {
        (self.length, self.position) = (files.length(File::Database), files.ring.head);
        written.into_iter().try_for_each(|(index, block)| self.keep(index, block))
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    /// Whether the stored database is still just this.
    pub fn is_current(&self, files: Files) -> bool {
        files.journals == self.journals && files.length(File::Journal) == 0
 // A file shrinks after its commit.
 && files.length(File::Database) == self.length
    }

    /// Whether it has a copy of every block, and so needs the volume no more.
    pub fn is_complete(&self) -> bool {
        self.copies.count() == self.length.div_ceil(BLOCK)
    }

    pub fn complete(&mut self) -> Result<()> {
        for first in (0..self.length.div_ceil(BLOCK)).step_by(BATCH as usize) {
            let indexes = Vec::from_iter((first..first + BATCH).filter(|&it| self.lacks(it)));
            let pages =
                blocks::scan(&self.volume, indexes.iter().map(|&it| File::Database.block(it)))?;
            self.follow()?;
            for (index, page) in indexes.into_iter().zip(pages) {
                if self.lacks(index) {
                    self.keep(index, &page)?;
                }
            }
        }
        Ok(())
    }

    pub fn read(&mut self, index: u64) -> Result<Stored> {
        if let Some(copy) = self.copy_of(index)? {
            return Ok(copy);
        }
        let page = self.volume.read(File::Database.block(index))?;
        // If it had been overwritten, its old bytes were in the ring by then.
        self.follow()?;
        Ok(self.copy_of(index)?.unwrap_or(Stored::Current(page)))
    }

    /// Copies what it needs of all that has been saved up to now.
    pub fn follow(&mut self) -> Result<()> {
        if self.is_complete() {
            return Ok(());
        }
        let version = journal_version(&self.volume)?;
        if self.quiet != Some(version) {
            let (Files { ring, .. }, quiet) = look(&self.volume, version)?;
            while self.position < ring.head {
                self.copy_groups(ring)?;
            }
            self.quiet = quiet;
        }
        Ok(())
    }

    fn copy_groups(&mut self, ring: Ring) -> Result<()> {
        self.require_in(ring)?;
        let (mut next, mut saved) = (self.position, FxHashMap::default());
        while next < ring.head.min(self.position + BATCH) {
            let list = ring::decode_list(&*self.volume.scan(ring.block(next))?);
            let List { indexes, checksums } = list.ok_or(Error::SnapshotLost)?;
            for (at, &index) in indexes.iter().enumerate().filter(|it| self.lacks(*it.1)) {
                let place = ring.block(next + 1 + at as u64);
                saved.entry(index).or_insert((place, checksums.get(at).copied()));
            }
            next += 1 + indexes.len() as u64;
        }
        let pages = blocks::scan(&self.volume, saved.values().map(|it| it.0))?;
        // A shrink may have cut the ring off, and a growth have left zeros there.
        if saved.values().zip(&pages).any(|(it, page)| it.1.is_some_and(|it| it != crc32c(&**page)))
        {
            return Err(Error::SnapshotLost);
        }
        self.require_in(Control::read(&self.volume)?.files.ring)?;
        saved.keys().zip(pages).try_for_each(|(&index, page)| self.keep(index, &page))?;
        self.position = next;
        Ok(())
    }

    fn require_in(&self, ring: Ring) -> Result<()> {
        if self.position < ring.tail { Err(Error::SnapshotLost) } else { Ok(()) }
    }

    fn lacks(&self, index: u64) -> bool {
        index < self.length.div_ceil(BLOCK) && !self.copies.has(index)
    }

    fn keep(&mut self, index: u64, block: &Block) -> Result<()> {
        if index >= self.length.div_ceil(BLOCK) {
            return Ok(());
        }
        self.copies.put(index, block).map_err(Error::Copy)
    }

    fn copy_of(&self, index: u64) -> Result<Option<Stored>> {
        Ok(self.copies.get(index).map_err(Error::Copy)?.map(Stored::Copied))
    }
}

fn journal_version(volume: &Volume) -> Result<Version> {
    Ok(volume.read(File::Journal.block(0))?.version())
}

/// The files as they are now, and [`Snapshot::quiet`] given the version that was just read.
fn look(volume: &Volume, version: Version) -> Result<(Files, Option<Version>)> {
    let Control { files, holders, .. } = Control::read(volume)?;
    Ok((files, holders.iter().all(|it| it.level == Level::Shared).then_some(version)))
}
