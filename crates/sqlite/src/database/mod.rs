//! The database and its journal as two files of bytes, on one volume's blocks.

mod redo;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use onecopy_client::{BLOCK_SIZE, Block, Client, ClusterFile, Failure, Placement, Volume};

use crate::blocks::{self, BLOCK, Versions, Write, pieces};
use crate::control::{File, Files};
use crate::error::{Error, Result};
use crate::lock::{Lock, Renewals};
use crate::ring::{self, Ring};
use crate::snapshot::{Snapshot, Stored};
use crate::{originals, vacancy};

/// Where a database's header says which kind of journal it has.
const FORMATS: Range<usize> = 18..20;
const ROLLBACK_FORMATS: [u8; 2] = [1, 1];
const WAL_FORMATS: [u8; 2] = [2, 2];
/// Where it says how many pages it has.
const PAGE_COUNT: usize = 28;

/// A file's writes that have not been sent.
struct Unsent {
    length: u64,
    blocks: BTreeMap<u64, Box<Block>>,
}

/// How far the transaction has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unchanged,
    Changed,
    /// The journal has been emptied. SQLite would report any error from here on as a failed commit.
    Ended,
    /// A recovery has found no room. The rest of it is left out, and a snapshot shows its result.
    Skipped,
}

pub struct Database {
    pub lock: Lock,
    volume: Volume,
    /// By [`File`].
    unsent: [Option<Unsent>; 2],
    /// Those writes, if only their commit is left.
    prepared: Option<redo::Prepared>,
    versions: Versions,
    /// The block last copied from in this transaction, as SQLite reads some in small pieces.
    last_read: Option<(u64, Stored)>,
    stage: Stage,
    /// The database's length by the header that this transaction has written.
    declared_length: Option<u64>,
    /// The blocks of the database that this transaction has sent.
    spilt: BTreeSet<u64>,
    /// What a writer would go on reading without its lock. See [`Self::prepare_view`].
    view: Option<Snapshot>,
    _client: Arc<Client>,
}

impl Database {
    pub fn open(file: &ClusterFile, client: Arc<Client>, name: &str) -> Result<Self> {
        let volume = client.volume(name)?.interleaved(File::COUNT);
        vacancy::check(file, &volume)?;
        let (unsent, versions, last_read, declared_length) = Default::default();
        let renewals = Renewals::of(&client, volume.id());
        let (lock, stage) = (Lock::new(volume.clone(), renewals)?, Stage::Unchanged);
        Ok(Self {
            lock,
            volume,
            unsent,
            prepared: None,
            versions,
            last_read,
            stage,
            declared_length,
            spilt: BTreeSet::new(),
            view: None,
            _client: client,
        })
    }

    /// Every write, sync and truncation is made through this.
    pub fn change(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.stage == Stage::Skipped {
            return Ok(());
        }
        match change(self) {
            Err(error) if error.is_disk_full() && self.lock.lock_entry().is_recovering() => {
                self.unlock(false);
                self.lock.begin_without_room()?;
                self.stage = Stage::Skipped;
                Ok(())
            }
            result => result,
        }
    }

    pub fn length(&self, file: File) -> u64 {
        self.unsent(file).map_or_else(|| self.lock.length(file), |unsent| unsent.length)
    }

    /// The length for SQLite, which would undo nothing if it were given a later writer's empty journal.
    pub fn measure(&self, file: File) -> Result<u64> {
        let length = self.length(file);
        if self.stage == Stage::Changed {
            self.lock.confirm()?;
        }
        Ok(length)
    }

    /// Fills `into`, with zeros past the end. Says whether the file had all of it.
    pub fn read(&mut self, file: File, offset: u64, into: &mut [u8]) -> Result<bool> {
        let present = self.length(file).saturating_sub(offset).min(into.len() as u64) as usize;
        for (index, in_block, in_buffer) in pieces(offset, present) {
            match self.unsent(file).and_then(|unsent| unsent.blocks.get(&index)) {
                Some(bytes) => into[in_buffer].copy_from_slice(&bytes[in_block]),
                None => into[in_buffer].copy_from_slice(&self.load(file, index)?[in_block]),
            }
        }
        if (file, offset) == (File::Journal, 0) && present > 0 && self.unsent(file).is_none() {
            self.check_hot_journal()?;
        }
        // The length may be that of a later transaction, if the lock was broken.
        if present < into.len() {
            self.lock.confirm_lengths()?;
        }
        into[present..].fill(0);
        Ok(present == into.len())
    }

    /// SQLite reads a journal's start to see whether it is hot, and again as it begins to roll it back.
    fn check_hot_journal(&self) -> Result<()> {
        if !self.lock.lock_entry().has_hot_journal() {
            return Ok(());
        }
        let is_recovering = self.lock.lock_entry().is_recovering();
        let checked =
            originals::require_whole(&self.volume, self.length(File::Journal), is_recovering);
        // Otherwise blocks that a successor has overwritten would pass for missing.
        checked.or_else(|error| self.lock.confirm().and(Err(error)))
    }

    /// The block that has a page of the database, unless the page is being written or is an old one.
    pub fn pin(&self, offset: u64, size: usize) -> Result<Option<Stored>> {
        let (file, index) = (File::Database, offset / BLOCK);
        if offset % BLOCK + size as u64 > BLOCK
            || offset + size as u64 > self.length(file)
            || self.unsent(file).is_some_and(|unsent| unsent.blocks.contains_key(&index))
        {
            return Ok(None);
        }
        Ok(Some(self.lock.read(file, index)?).filter(|it| !matches!(it, Stored::Copied(_))))
    }

    /// Takes care of the writes by which other journal modes would escape the fence.
    pub fn write(&mut self, file: File, offset: u64, bytes: &[u8]) -> Result<()> {
        if (file, offset) == (File::Database, 0) {
            self.declared_length = declared_length(bytes);
        }
        match file {
            // That is how `PERSIST` commits.
            File::Journal if offset == 0 && bytes.iter().all(|&byte| byte == 0) => {
                self.truncate(file, 0)
            }
            // Under an open cursor it may keep the journal open, and miss that a dead writer left one.
            File::Journal if offset == 0 && self.stage == Stage::Unchanged => {
                self.truncate(file, 0)?;
                self.buffer(file, offset, bytes)
            }
            // SQLite pads a file that it finds short after its commit, as a later one has shrunk it.
            File::Database if self.stage == Stage::Ended && bytes.iter().all(|&it| it == 0) => {
                Ok(())
            }
            File::Database if self.length(File::Journal) == 0 => {
                self.lock.confirm().and(Err(Error::NoJournal))
            }
            // A restore copies this mark, and SQLite could then never open the database.
            File::Database if offset == 0 && bytes.get(FORMATS) == Some(&WAL_FORMATS) => {
                self.buffer(file, 0, bytes)?;
                self.buffer(file, FORMATS.start as u64, &ROLLBACK_FORMATS)
            }
            _ => self.buffer(file, offset, bytes),
        }
    }

    fn buffer(&mut self, file: File, offset: u64, bytes: &[u8]) -> Result<()> {
        self.lock.lock_entry().refuse_reader()?;
        (self.stage, self.prepared) = (Stage::Changed, None);
        // Half, so that a page of several blocks still fits the group.
        let batch = self.ring().largest_group() as usize / 2;
        if self.unsent(file).is_some_and(|it| it.blocks.len() > batch) {
            self.sync()?;
        }
        let length = self.length(file);
        // The length may be a later transaction's. Otherwise a lost lock can wait for the commit,
        // which comes once virtual tables have closed the handles that would keep SQLite locked.
        if self.unsent(file).is_none() {
            self.lock.confirm()?;
        }
        for (index, in_block, in_buffer) in pieces(offset, bytes.len()) {
            let is_new = self.unsent(file).is_none_or(|it| !it.blocks.contains_key(&index));
            let keeps_some = is_new && in_block.len() < BLOCK_SIZE && index * BLOCK < length;
            let stored = keeps_some.then(|| self.load(file, index).map(|&it| Box::new(it)));
            let stored = stored.transpose()?;
            let unsent = &mut self.unsent[file as usize];
            let unsent = unsent.get_or_insert(Unsent { length, blocks: BTreeMap::new() });
            let block = unsent.blocks.entry(index);
            let block = block.or_insert_with(|| stored.unwrap_or_else(|| [0; BLOCK_SIZE].into()));
            unsent.length = unsent.length.max(index * BLOCK + in_block.end as u64);
            block[in_block].copy_from_slice(&bytes[in_buffer]);
        }
        Ok(())
    }

    /// Makes the unsent writes durable: first the journal's, along with the blocks that the
    /// database's replace. A file's length follows its blocks, so an append is all or nothing.
    pub fn sync(&mut self) -> Result<()> {
        if self.unsent.iter().all(Option::is_none) {
            return Ok(());
        }
        (self.last_read, self.prepared) = (None, None);
        self.lock.lock_entry().free_journal()?;
        let (ring, group) = self.prepare_group()?;
        let saves = ring.writes(group.iter().flatten());
        // A reader that has begun since the first gap lacks the journal's new pages.
        let ring = group.as_ref().map_or(ring.with_gap(), |it| ring.appended(it.len()));
        self.send(File::Journal, saves.collect(), ring)?;
        self.send(File::Database, Vec::new(), ring)
    }

    /// Gives the ring, which is clear of the unsent journal, and what to append, unless it has left a gap.
    fn prepare_group(&mut self) -> Result<(Ring, Option<Vec<Block>>)> {
        self.lock.confirm()?;
        let files = self.lock.lock_entry().files();
        // It only puts back what readers have from the ring or the journal already.
        if self.lock.lock_entry().is_recovering() {
            return Ok((files.ring, Some(Vec::new())));
        }
        let (ring, indexes) = (self.ring(), self.overwritten(files));
        let has_room = ring.has_room(indexes.len(), self.length(File::Journal));
        let (ring, group) = match has_room.then(|| self.read_group(&indexes)) {
            Some(Ok(group)) => (ring, Some(group)),
            Some(Err(error)) if error.failure() != Some(Failure::Corrupt) => return Err(error),
            // Readers without a lock stop no write, not even one that replaces a damaged block.
            _ => (ring.with_gap(), None),
        };
        self.lock.lock_entry().publish(|files| files.ring = ring)?;
        Ok((ring, group))
    }

    fn read_group(&mut self, indexes: &[u64]) -> Result<Vec<Block>> {
        let saved = self.read_committed(indexes)?;
        let list = (!indexes.is_empty()).then(|| ring::encode_list(indexes, &saved));
        Ok(list.into_iter().chain(saved).collect())
    }

    /// The indexes of the unsent blocks that some snapshot may have.
    fn overwritten(&self, files: Files) -> Vec<u64> {
        let unsent = self.unsent(File::Database).into_iter().flat_map(|it| it.blocks.keys());
        unsent.copied().filter(|it| it * BLOCK < files.longest).collect()
    }

    /// What those blocks replace.
    fn read_committed(&mut self, indexes: &[u64]) -> Result<Vec<Block>> {
        let last = self.lock.lock_entry().unplaced().cloned();
        let unplaced = |index: &u64| last.as_ref()?.blocks.get(index).map(|it| **it);
        let placed = indexes.iter().filter(|it| unplaced(it).is_none());
        let blocks = placed.map(|&it| File::Database.block(it));
        let pages = blocks::scan(&self.volume, blocks.clone())?;
        blocks.zip(&pages).for_each(|(block, page)| self.versions.learn(block, page.version()));
        let mut pages = pages.iter().map(|page| **page);
        Ok(indexes.iter().filter_map(|it| unplaced(it).or_else(|| pages.next())).collect())
    }

    /// Writes a file's unsent blocks and `saves`, and then publishes its length and the `ring`.
    fn send(&mut self, file: File, saves: Vec<Write>, ring: Ring) -> Result<()> {
        let length = self.length(file);
        let unsent = self.unsent[file as usize].iter().flat_map(|it| &it.blocks);
        let placement = if file == File::Journal { Placement::Uncached } else { Placement::Keep };
        let writes = unsent.map(|(&index, bytes)| (file.block(index), &**bytes, placement));
        self.versions.write(&self.volume, writes.chain(saves).collect(), || self.lock.confirm())?;
        self.lock.lock_entry().publish(|files| {
            files.set_length(file, length);
            files.ring = ring;
        })?;
        if let (Some(sent), File::Database) = (self.unsent[file as usize].take(), file) {
            self.spilt.extend(sent.blocks.keys());
            // The lock's own record of the files may be a later writer's by now.
            let mut files = Files::default();
            files.ring = ring;
            files.set_length(file, length);
            let blocks = sent.blocks.iter().map(|(&index, bytes)| (index, &**bytes));
            self.view.take_if(|it| it.advance(files, blocks).is_err());
        }
        Ok(())
    }

    /// Lets a transaction read all that it sees now, even if it then loses its lock. A writer copies
    /// what it has spilt, since the rollback would save that nowhere.
    pub fn prepare_view(&mut self) -> Result<()> {
        match self.copy_the_spilt() {
            // A mere count of the pages must not need room.
            Ok(()) | Err(Error::Copy(_)) => self.lock.require_readable(),
            Err(error) => Err(error),
        }
    }

    /// The same, such that no later read needs the volume.
    pub fn prepare_whole_view(&mut self) -> Result<()> {
        self.copy_the_spilt()?;
        self.lock.require_readable()?;
        match &mut self.view {
            Some(view) => view.complete().and_then(|()| self.lock.confirm()),
            None => self.lock.copy_the_rest(),
        }
    }

    fn copy_the_spilt(&mut self) -> Result<()> {
        let lock_entry = self.lock.lock_entry();
        if self.view.is_none() && lock_entry.owns_journal() {
            let files = lock_entry.files();
            let mut view = lock_entry.snapshot_at(files);
            drop(lock_entry);
            let copy =
                |&index| view.advance(files, [(index, &*self.lock.read(File::Database, index)?)]);
            self.spilt.iter().try_for_each(copy)?;
            self.lock.confirm()?;
            self.view = Some(view);
        }
        Ok(())
    }

    /// Gives up the lock if the transaction can go on reading without it.
    pub fn keep_only_view(&mut self) {
        match self.view.take() {
            Some(view) => self.lock.exchange_for(view),
            None => drop(self.lock.copy_the_rest()),
        }
    }

    /// Emptying the journal is what commits a transaction.
    pub fn truncate(&mut self, file: File, length: u64) -> Result<()> {
        if (file, length) == (File::Journal, 0) && self.commit_prepared()? {
            return Ok(());
        }
        if file == File::Journal && self.unsent(File::Database).is_some() {
            self.sync()?;
        }
        if let Some(unsent) = &mut self.unsent[file as usize] {
            unsent.blocks.split_off(&length.div_ceil(BLOCK));
            unsent.length = length;
        }
        self.sync()?;
        if (file, length) == (File::Journal, 0) && self.stage == Stage::Changed {
            return self.commit();
        }
        let result = self.lock.lock_entry().publish(|files| files.set_length(file, length));
        // SQLite shrinks both files after the commit. The database's header has the size that counts.
        if self.stage == Stage::Ended { Ok(()) } else { result }
    }

    /// A database that has yet to shrink keeps its lock. A newcomer would remember the old length,
    /// and not extend the file over pages that it adds and frees again.
    fn commit(&mut self) -> Result<()> {
        if self.declared_length == Some(self.length(File::Database)) {
            self.lock.lock_entry().end_transaction()?;
        } else {
            self.lock.lock_entry().publish(|files| files.set_length(File::Journal, 0))?;
        }
        self.stage = Stage::Ended;
        Ok(())
    }

    /// Ends a transaction. Whatever is still unsent was given up.
    pub fn unlock(&mut self, keep_shared: bool) {
        (self.unsent, self.last_read, self.stage) = ([None, None], None, Stage::Unchanged);
        (self.declared_length, self.spilt, self.view, self.prepared) = Default::default();
        // SQLite would report an error as a failed commit. An entry that stays is lowered by the
        // next change of the lock, or broken in time.
        drop(self.lock.release(keep_shared));
    }

    fn unsent(&self, file: File) -> Option<&Unsent> {
        self.unsent[file as usize].as_ref()
    }

    fn ring(&self) -> Ring {
        self.lock.lock_entry().files().ring.placed(self.volume.blocks())
    }

    fn load(&mut self, file: File, index: u64) -> Result<&Block> {
        let block = file.block(index);
        let stored = match self.last_read.take().filter(|it| it.0 == block) {
            Some((_, stored)) => stored,
            None => self.lock.read(file, index)?,
        };
        Ok(&self.last_read.insert((block, stored)).1)
    }

    /// For SQLite's look at the header before it takes any lock, which is only a hint.
    pub fn peek(&self, into: &mut [u8]) -> Result<()> {
        if self.length(File::Database) > 0 {
            into.copy_from_slice(&self.volume.read(File::Database.block(0))?[..into.len()]);
        }
        Ok(())
    }
}

fn declared_length(first_page: &[u8]) -> Option<u64> {
    let count = u32::from_be_bytes(*first_page.get(PAGE_COUNT..)?.first_chunk()?);
    Some(u64::from(count) * first_page.len() as u64)
}
