//! Gives forks their extents, and takes them back.
//!
//! - Every block past the end of a fork reads as zeros before the fork grows over it.
//! - A fork grows in memory, from spare extents. The table on the volume follows, in batches.
//! - An extent's pages are discarded only once the table has it as garbage.

mod extents;
pub mod keeper;
mod placement;

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use onecopy_client::{BLOCK_SIZE, EngineRequest, EngineVolume};
use onecopy_postgres_channel::{Counter, Counters, Fork};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use self::extents::{EXTENT, Extents, Use, first_block};
pub use self::placement::{Placement, is_own};
use crate::attachment::STORAGE_TIMEOUT;

/// So many extents are kept spare, and the stock is filled up when half are gone.
pub const SPARES: usize = 32;
/// So many extents of garbage are discarded at once.
const SWEEP: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("the volume is full; grow it with `onecopy volume resize`")]
pub struct Full;

/// Clones share it. All but [`Self::placement`] may wait for the volume, and after any error but
/// [`Full`] the agent must end.
#[derive(Clone)]
pub struct Space {
    volume: EngineVolume,
    /// Held across calls on the volume, and taken before the other.
    table: Arc<Mutex<Extents>>,
    placement: Arc<Mutex<Placement>>,
}

impl Space {
    /// Each fork is as long as its extents, until it is told otherwise.
    pub fn open(volume: &EngineVolume) -> Result<Self> {
        let (table, mut placement) = (Extents::load(volume)?, Placement::default());
        placement.in_use = table.garbage().count() as u64;
        let mut owned = Vec::from_iter(table.of_forks());
        owned.sort_unstable_by_key(|&(.., index)| index);
        for (extent, fork, index) in owned {
            ensure!(placement.restore(extent, fork, index), "its table has a gap in {fork:?}");
        }
        let (table, placement) = (Arc::new(table.into()), Arc::new(placement.into()));
        Ok(Self { volume: volume.clone(), table, placement })
    }

    /// Fails unless the table is whole, with so many lists at least.
    pub fn require_lists(&self, lists: usize) -> Result<()> {
        let mut table = self.table.lock();
        table.require_lists(lists as u64)?;
        self.list(&mut table)
    }

    /// Fails unless the table is as new as it was when [`Placement::list_writes`] was this.
    pub fn require_writes(&self, writes: &[u64]) -> Result<()> {
        self.table.lock().require_writes(writes)
    }

    /// The relay takes it for every page, so never hold it across a call on the volume.
    pub fn placement(&self) -> MutexGuard<'_, Placement> {
        self.placement.lock()
    }

    pub fn length(&self, fork: Fork) -> u32 {
        self.placement().length(fork) as u32
    }

    /// Keeps a fork's first `keep` blocks at most, and follows them with zeros up to `length`.
    pub fn resize(&self, fork: Fork, keep: u32, length: u32) -> Result<()> {
        let mut table = self.table.lock();
        self.placement().cut(fork, keep.into());
        self.grow(&mut table, fork, length.into())?;
        self.list(&mut table)
    }

    /// Gives the forks these lengths, and frees all others of PostgreSQL's.
    pub fn reset(&self, lengths: &FxHashMap<Fork, u32>) -> Result<()> {
        let mut table = self.table.lock();
        let forks = Vec::from_iter(self.placement().lengths());
        for (fork, _) in forks.into_iter().filter(|(fork, _)| !is_own(*fork)) {
            self.placement().cut(fork, lengths.get(&fork).map_or(0, |&it| it.into()));
        }
        for (&fork, &length) in lengths {
            self.grow(&mut table, fork, length.into())?;
        }
        self.list(&mut table)
    }

    /// Makes every change so far durable.
    pub fn save(&self) -> Result<()> {
        self.list(&mut self.table.lock())
    }

    /// Does a little of what nobody waits for, and tells whether there was any.
    fn tidy(&self) -> Result<bool> {
        let mut table = self.table.lock();
        if self.placement().wants_spares() {
            self.stock(&mut table, SPARES, self.reserve())?;
        }
        let has_swept = self.sweep(&mut table);
        MutexGuard::unlock_fair(table);
        has_swept
    }

    fn grow(&self, table: &mut Extents, fork: Fork, length: u64) -> Result<()> {
        while !self.placement().grow(fork, length) {
            let tail = self.placement().stale_tail(fork);
            self.discard([tail])?;
            self.placement().note_tail_discarded(fork);
            let lack = self.placement().lack(fork, length);
            let reserve = match length {
                _ if is_own(fork) => 0,
                // TRUNCATE and VACUUM make small forks before they free anything.
                ..=EXTENT => self.reserve() / 2,
                _ => self.reserve(),
            };
            ensure!(self.stock(table, lack, reserve)? || self.sweep(table)?, Full);
        }
        Ok(())
    }

    /// The blocks at the volume's end that relations leave to the WAL, so that they can be dropped.
    fn reserve(&self) -> u64 {
        self.volume.blocks() / 16
    }

    /// Makes free extents spare until there are so many. Tells whether there were enough.
    fn stock(&self, table: &mut Extents, wanted: usize, reserve: u64) -> Result<bool> {
        let (lack, mut added) = (wanted.saturating_sub(self.placement().spares.len()), Vec::new());
        self.note_changes(table)?;
        while added.len() < lack
            && let Some(extent) = table.find_free(reserve)
        {
            table.set(extent, Use::Spare)?;
            added.push(extent);
        }
        table.save()?;
        self.placement().spares.extend(&added);
        Ok(added.len() == lack)
    }

    /// Frees some garbage, and tells whether there was any.
    fn sweep(&self, table: &mut Extents) -> Result<bool> {
        self.note_changes(table)?;
        let garbage = Vec::from_iter(table.garbage().take(SWEEP));
        if garbage.is_empty() {
            return Ok(false);
        }
        // A crash must not find an extent with its fork again once its pages are gone.
        table.save()?;
        self.discard(garbage.iter().map(|&(extent, blocks)| {
            first_block(extent)..first_block(extent) + u64::from(blocks)
        }))?;
        garbage.iter().try_for_each(|&(extent, _)| table.set(extent, Use::Free))?;
        self.placement().in_use -= garbage.len() as u64;
        Ok(true)
    }

    fn discard(&self, runs: impl IntoIterator<Item = Range<u64>>) -> Result<()> {
        let mut queue = self.volume.queue(first_block(SWEEP as u64) as usize)?;
        for block in runs.into_iter().flatten() {
            queue.submit(block, EngineRequest::Discard(block))?;
        }
        while queue.in_flight() > 0 {
            queue.wait(STORAGE_TIMEOUT).context("no answer")?.result?;
        }
        Ok(())
    }

    fn list(&self, table: &mut Extents) -> Result<()> {
        self.note_changes(table)?;
        table.save()?;
        let writes = table.writes();
        self.placement().list_writes = writes;
        Ok(())
    }

    fn note_changes(&self, table: &mut Extents) -> Result<()> {
        let unlisted = mem::take(&mut self.placement().unlisted);
        unlisted.into_iter().try_for_each(|(extent, to)| table.set(extent, to))
    }
}

impl Placement {
    pub fn wants_spares(&self) -> bool {
        2 * self.spares.len() + 1 < SPARES + 1
    }

    pub fn report(&self, counters: &Counters) {
        for (counter, extents) in [(Counter::UsedBytes, self.in_use), (Counter::WalBytes, self.own)]
        {
            counters.set(counter, first_block(extents) * BLOCK_SIZE as u64);
        }
    }
}
