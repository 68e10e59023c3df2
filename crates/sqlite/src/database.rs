//! The database and its journal as two files of bytes, on one volume's blocks.
//!
//! Every write names the version that it replaces, learnt while the lock was surely held. Whoever
//! breaks the lock rolls the journal back, which gives each page that matters a new version. So a
//! write that a frozen process sends later finds a conflict.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use onecopy_client::{
    BLOCK_SIZE, Block, Client, ClusterFile, Page, Placement, Request, Version, Volume, WriteOptions,
};
use rustc_hash::FxHashMap;

use crate::control::{File, Level};
use crate::error::{Error, Result};
use crate::lock::Lock;
use crate::lookout::Lookout;
use crate::originals::Originals;
use crate::vacancy;

const BLOCK: u64 = BLOCK_SIZE as u64;
/// Writes are sent when this many blocks wait, if no sync comes first.
const BATCH: usize = 256;
const MAX_VERSIONS: usize = 4096;
/// Where a database's header says which kind of journal it has.
pub const FORMATS: Range<usize> = 18..20;
const ROLLBACK_FORMATS: [u8; 2] = [1, 1];
pub const WAL_FORMATS: [u8; 2] = [2, 2];

/// Writes that have not been sent. Those to the other file are sent first, which keeps their order.
struct Unsent {
    file: File,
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
}

pub struct Database {
    pub lock: Lock,
    volume: Volume,
    unsent: Option<Unsent>,
    /// Guesses at blocks' versions. A wrong one costs a round trip.
    versions: FxHashMap<u64, Version>,
    /// The block last copied from in this transaction, as SQLite reads some in small pieces.
    last_read: Option<(u64, Page)>,
    stage: Stage,
    /// Set in a transaction that found a journal which it cannot roll back. It only reads.
    originals: Option<Originals>,
    _client: Arc<Client>,
}

impl Database {
    pub fn open(file: &ClusterFile, client: Arc<Client>, name: &str) -> Result<Self> {
        let volume = client.volume(name)?;
        vacancy::check(file, &volume)?;
        let (unsent, versions, last_read) = Default::default();
        Ok(Self {
            lock: Lock::new(volume.clone())?,
            volume,
            unsent,
            versions,
            last_read,
            stage: Stage::Unchanged,
            originals: None,
            _client: client,
        })
    }

    pub fn is_changed(&self) -> bool {
        self.stage == Stage::Changed
    }

    pub fn acquire(&mut self, level: Level) -> Result<()> {
        if self.originals.is_some() {
            return self.lock.lock_entry().require_entry().and(Err(Error::NoRoom));
        }
        self.lock.acquire(level)?;
        if matches!(self.lock.lock_entry().lookout, Some(Lookout::Control(_))) {
            return self.find_originals().inspect_err(|_| self.unlock(false));
        }
        Ok(())
    }

    fn find_originals(&mut self) -> Result<()> {
        (self.unsent, self.last_read, self.stage) = (None, None, Stage::Unchanged);
        self.originals = Some(Originals::find(|at, into| self.read(File::Journal, at, into))?);
        Ok(())
    }

    /// Makes a `change`. If that is part of a recovery and finds no room, it and the rest of the
    /// recovery are left out, and the transaction reads what they would have written.
    pub fn change(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.originals.is_some() {
            return Ok(());
        }
        match change(self) {
            Err(error) if error.is_disk_full() && self.lock.lock_entry().is_recovering() => {
                self.find_originals()
            }
            result => result,
        }
    }

    /// Whether SQLite is to see one.
    pub fn has_journal(&self) -> bool {
        self.originals.is_none() && self.length(File::Journal) > 0
    }

    pub fn length(&self, file: File) -> u64 {
        if let (File::Database, Some(originals)) = (file, &self.originals) {
            return originals.length;
        }
        self.unsent(file)
            .map_or_else(|| self.lock.lock_entry().length(file), |unsent| unsent.length)
    }

    /// Fills `into`, with zeros past the end. Says whether the file had all of it.
    pub fn read(&mut self, file: File, offset: u64, into: &mut [u8]) -> Result<bool> {
        let Some(originals) = self.originals.as_ref().filter(|_| file == File::Database) else {
            return self.read_stored(file, offset, into);
        };
        let rest_of_page = originals.page_size - offset % originals.page_size;
        let (first, rest) = into.split_at_mut(into.len().min(rest_of_page as usize));
        let is_whole = match originals.in_journal(offset).filter(|_| offset < originals.length) {
            Some(at) => self.read_stored(File::Journal, at, first)?,
            None => self.read_stored(file, offset, first)?,
        };
        Ok((rest.is_empty() || self.read(file, offset + rest_of_page, rest)?) && is_whole)
    }

    fn read_stored(&mut self, file: File, offset: u64, into: &mut [u8]) -> Result<bool> {
        let present = self.length(file).saturating_sub(offset).min(into.len() as u64) as usize;
        for (index, in_block, in_buffer) in pieces(offset, present) {
            match self.unsent(file).and_then(|unsent| unsent.blocks.get(&index)) {
                Some(bytes) => into[in_buffer].copy_from_slice(&bytes[in_block]),
                None => into[in_buffer].copy_from_slice(&self.load(file, index)?[in_block]),
            }
        }
        // The length may be that of a later transaction, if the lock was broken.
        if present < into.len() && self.lock.is_held() {
            self.lock.lock_entry().confirm()?;
        }
        into[present..].fill(0);
        Ok(present == into.len())
    }

    /// The block that has a page of the database, unless the page is being written.
    pub fn pin(&self, offset: u64, size: usize) -> Result<Option<Page>> {
        let (file, index) = (File::Database, offset / BLOCK);
        if self.originals.is_some()
            || offset % BLOCK + size as u64 > BLOCK
            || offset + size as u64 > self.length(file)
            || self.unsent(file).is_some_and(|unsent| unsent.blocks.contains_key(&index))
        {
            return Ok(None);
        }
        let page = self.volume.read(file.block(index))?;
        self.lock.lock_entry().confirm()?;
        Ok(Some(page))
    }

    /// Takes care of the writes by which other journal modes would escape the fence.
    pub fn write(&mut self, file: File, offset: u64, bytes: &[u8]) -> Result<()> {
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
                self.lock.lock_entry().confirm().and(Err(Error::NoJournal))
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
        self.stage = Stage::Changed;
        if self.unsent.as_ref().is_some_and(|it| it.file != file || it.blocks.len() >= BATCH) {
            self.sync()?;
        }
        let length = self.length(file);
        for (index, in_block, in_buffer) in pieces(offset, bytes.len()) {
            let is_new = self.unsent(file).is_none_or(|it| !it.blocks.contains_key(&index));
            let keeps_some = is_new && in_block.len() < BLOCK_SIZE && index * BLOCK < length;
            let stored = keeps_some.then(|| self.load(file, index)).transpose()?;
            let unsent =
                self.unsent.get_or_insert(Unsent { file, length, blocks: BTreeMap::new() });
            let block = unsent.blocks.entry(index);
            let block = block.or_insert_with(|| Box::new(stored.map_or([0; BLOCK_SIZE], |it| *it)));
            unsent.length = unsent.length.max(index * BLOCK + in_block.end as u64);
            block[in_block].copy_from_slice(&bytes[in_buffer]);
        }
        Ok(())
    }

    /// Makes the unsent writes durable, and then the file's length. So an append is all or nothing.
    pub fn sync(&mut self) -> Result<()> {
        let Some(Unsent { file, length, blocks }) = &mut self.unsent else { return Ok(()) };
        self.last_read = None;
        let placement = if *file == File::Journal { Placement::Uncached } else { Placement::Keep };
        while !blocks.is_empty() {
            self.lock.lock_entry().confirm()?;
            let results = self.volume.batch(blocks.iter().map(|(&index, bytes)| {
                let block = file.block(index);
                let if_version = Some(self.versions.get(&block).copied().unwrap_or_default());
                Request::Write(block, &bytes[..], WriteOptions { placement, if_version })
            }));
            for (index, result) in
                blocks.keys().copied().collect::<Vec<_>>().into_iter().zip(results)
            {
                let version = match result {
                    Err(onecopy_client::Error::Conflict { current }) => current,
                    written => written.inspect(|_| drop(blocks.remove(&index)))?.version(),
                };
                self.versions.insert(file.block(index), version);
            }
        }
        let (file, length) = (*file, *length);
        self.set_length(file, length)?;
        self.unsent = None;
        self.forget_old_versions();
        Ok(())
    }

    /// Emptying the journal is what commits a transaction.
    pub fn truncate(&mut self, file: File, length: u64) -> Result<()> {
        if let Some(unsent) = self.unsent.as_mut().filter(|unsent| unsent.file == file) {
            unsent.blocks.split_off(&length.div_ceil(BLOCK));
            unsent.length = length;
        }
        self.sync()?;
        let result = self.set_length(file, length);
        // SQLite shrinks both files after the commit. The database's header has the size that counts.
        if self.stage == Stage::Ended {
            return Ok(());
        }
        result?;
        if (file, length) == (File::Journal, 0) && self.is_changed() {
            self.stage = Stage::Ended;
        }
        Ok(())
    }

    /// Ends a transaction. Whatever is still unsent was given up.
    pub fn unlock(&mut self, keep_shared: bool) {
        (self.unsent, self.last_read, self.stage) = (None, None, Stage::Unchanged);
        self.originals.take_if(|_| !keep_shared);
        // SQLite would report an error as a failed commit, even one to another database. An entry
        // that stays is lowered by the next change of the lock, or broken in time.
        drop(self.lock.release(keep_shared));
    }

    fn unsent(&self, file: File) -> Option<&Unsent> {
        self.unsent.as_ref().filter(|unsent| unsent.file == file)
    }

    fn set_length(&self, file: File, length: u64) -> Result<()> {
        let mut lock_entry = self.lock.lock_entry();
        if lock_entry.length(file) == length {
            lock_entry.confirm()
        } else {
            lock_entry.renew(Some((file, length)))
        }
    }

    fn load(&mut self, file: File, index: u64) -> Result<Page> {
        let block = file.block(index);
        let page = match (self.last_read.take().filter(|it| it.0 == block), file) {
            (Some((_, page)), _) => page,
            (None, File::Database) => self.volume.read(block)?,
            (None, File::Journal) => self.volume.scan(block)?,
        };
        // SQLite peeks at the header before it takes any lock.
        if self.lock.is_held() {
            self.lock.lock_entry().confirm()?;
            self.last_read = Some((block, page.clone()));
        }
        self.forget_old_versions();
        self.versions.insert(block, page.version());
        Ok(page)
    }

    fn forget_old_versions(&mut self) {
        if self.versions.len() > MAX_VERSIONS {
            self.versions.clear();
        }
    }
}

/// Cuts a run of bytes into each block's index, its part of the block, and its part of the run.
fn pieces(offset: u64, size: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % BLOCK) as usize;
        let count = (BLOCK_SIZE - start).min(size - done);
        done += count;
        (count > 0).then(|| (at / BLOCK, start..start + count, done - count..done))
    })
}
