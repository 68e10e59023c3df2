//! Gives forks their [units](unit) of the volume, and takes them back.
//!
//! - Every block past the end of a fork reads as zeros before the fork grows over it.
//! - A fork grows in memory, from spare units. The table on the volume follows, in batches.
//! - A unit's pages are discarded only once the table has it as garbage.
//! - Pages never move. Once forks are so many that an extent each would take a sixteenth of the
//!   volume, a new one has its first MiB in cells.

pub mod keeper;
mod list;
mod placement;
mod table;
mod unit;

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use onecopy_client::{BLOCK_SIZE, EngineRequest, EngineVolume};
use onecopy_postgres_channel::{Counter, Counters, Fork, PageId};
use onecopy_wire::version::ClusterVersion;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

pub use self::placement::{Placement, is_own};
use self::table::Table;
pub use self::table::Writes;
use self::unit::EXTENT;
pub use self::unit::{Grain, Unit};
use crate::attachment::STORAGE_TIMEOUT;
use crate::instance::Outside;

/// So many units of each grain are kept spare, and the stock is filled up when half are gone.
const SPARES: [usize; 2] = [32, 256];
/// So many blocks are discarded at once.
const SWEEP: u64 = 8 * EXTENT;
/// Earlier versions may go back to a release that knows no cells.
const FIRST_WITH_CELLS: ClusterVersion = ClusterVersion(7);

#[derive(Debug, thiserror::Error)]
#[error("the volume is full; grow it with `onecopy volume resize`")]
pub struct Full;

/// Clones share it. All but [`Self::placement`] may wait for the volume, and after any error but
/// [`Full`] the agent must end.
#[derive(Clone)]
pub struct Space {
    volume: EngineVolume,
    /// Held across calls on the volume, and taken before the other.
    table: Arc<Mutex<Table>>,
    placement: Arc<Mutex<Placement>>,
    version: ClusterVersion,
}

impl Space {
    /// Each fork is as long as its units, until it is told otherwise.
    pub fn open(volume: &EngineVolume, outside: &Outside, version: ClusterVersion) -> Result<Self> {
        let (table, mut placement) = (Table::load(volume, outside)?, Placement::default());
        placement.in_use = table.garbage().map(|it| it.0.grain().blocks()).sum();
        let mut owned = Vec::from_iter(table.of_forks());
        owned.sort_unstable_by_key(|&(.., start)| start);
        for (unit, fork, start) in owned {
            ensure!(placement.restore(unit, fork, start), "its table has a gap in {fork:?}");
        }
        let (table, placement) = (Arc::new(table.into()), Arc::new(placement.into()));
        let this = Self { volume: volume.clone(), table, placement, version };
        this.note_size();
        Ok(this)
    }

    /// Call it now and then, as the volume may grow.
    fn note_size(&self) {
        let most = (self.volume.blocks() / 16 / EXTENT) as usize;
        self.placement().most_whole_forks = (self.version >= FIRST_WITH_CELLS).then_some(most);
    }

    /// Fails unless the table is whole, with so many lists at least.
    pub fn require_lists(&self, lists: usize) -> Result<()> {
        let mut table = self.table.lock();
        table.require_lists(lists as u64)?;
        self.list(&mut table)
    }

    /// Fails unless the table is as new as it was when [`Placement::list_writes`] was this.
    pub fn require_writes(&self, writes: &Writes) -> Result<()> {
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
        let forks = self.placement().in_order(|fork| !is_own(fork));
        for fork in forks {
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

    /// Discards the garbage. Unlike a sweep it writes nothing, so it works while the disks are full.
    pub fn discard_garbage(&self) -> Result<()> {
        self.discard(self.table.lock().garbage().map(garbage_blocks))
    }

    /// The same for these blocks of a fork, which keeps them.
    pub fn discard_pages(&self, fork: Fork, blocks: impl Iterator<Item = u32>) -> Result<()> {
        self.discard_each(blocks.map(|block| PageId { fork, block }))
    }

    /// The same for the pages that [`Self::reset`] would cut off.
    pub fn discard_beyond(&self, lengths: &FxHashMap<Fork, u32>) -> Result<()> {
        let forks = self.placement().in_order(|fork| !is_own(fork));
        let pages = forks.into_iter().flat_map(|fork| {
            let kept = lengths.get(&fork).copied().unwrap_or(0);
            (kept..self.length(fork)).map(move |block| PageId { fork, block })
        });
        self.discard_each(pages)
    }

    fn discard_each(&self, pages: impl Iterator<Item = PageId>) -> Result<()> {
        let places = pages.filter_map(|page| self.placement().locate(page));
        self.discard(places.map(|run| run.start..run.start + 1))
    }

    /// Does a little of what nobody waits for, and tells whether there was any.
    fn tidy(&self) -> Result<bool> {
        let mut table = self.table.lock();
        self.note_size();
        for grain in Grain::BOTH {
            if self.placement().is_short_of(grain) {
                self.stock(&mut table, grain, SPARES[grain as usize], self.reserve())?;
            }
        }
        let has_swept = self.sweep(&mut table);
        MutexGuard::unlock_fair(table);
        has_swept
    }

    fn grow(&self, table: &mut Table, fork: Fork, length: u64) -> Result<()> {
        while !self.placement().grow(fork, length) {
            let tail = self.placement().stale_tail(fork);
            self.discard([tail])?;
            self.placement().note_tail_discarded(fork);
            let [extents, cells] = self.placement().lack(fork, length);
            let reserve = match length {
                _ if is_own(fork) => 0,
                // TRUNCATE and VACUUM make small forks before they free anything.
                ..=EXTENT => self.reserve() / 2,
                _ => self.reserve(),
            };
            // A whole stock, or each small fork of a conversion would cost a write.
            let cells_to_stock = if cells > 0 { SPARES[Grain::Cell as usize] } else { 0 };
            let has_enough = self.stock(table, Grain::Extent, extents, reserve)? >= extents
                && (self.stock(table, Grain::Cell, cells_to_stock, self.reserve())? >= cells
                    || self.stock(table, Grain::Cell, cells, reserve)? >= cells);
            ensure!(has_enough || self.sweep(table)?, Full);
        }
        Ok(())
    }

    /// The blocks at the volume's end that relations leave to the WAL, so that they can be dropped.
    fn reserve(&self) -> u64 {
        self.volume.blocks() / 16
    }

    /// Makes free units spare until there are so many. Tells how many it has come to.
    fn stock(&self, table: &mut Table, grain: Grain, wanted: usize, reserve: u64) -> Result<usize> {
        let had = self.placement().spares[grain as usize].len();
        if had >= wanted {
            return Ok(had);
        }
        self.note_changes(table)?;
        let added = table.take_spares(grain, wanted - had, reserve)?;
        self.placement().spares[grain as usize].extend(&added);
        Ok(had + added.len())
    }

    /// Frees some garbage, and tells whether there was any.
    fn sweep(&self, table: &mut Table) -> Result<bool> {
        self.note_changes(table)?;
        let mut blocks = 0;
        let garbage = Vec::from_iter(table.garbage().take_while(|(unit, _)| {
            let has_room = blocks < SWEEP;
            blocks += u64::from(has_room) * unit.grain().blocks();
            has_room
        }));
        if garbage.is_empty() {
            return Ok(false);
        }
        // A crash must not find a unit with its fork again once its pages are gone.
        table.save()?;
        self.discard(garbage.iter().copied().map(garbage_blocks))?;
        table.free(garbage.iter().map(|it| it.0))?;
        self.placement().in_use -= blocks;
        Ok(true)
    }

    fn discard(&self, runs: impl IntoIterator<Item = Range<u64>>) -> Result<()> {
        let mut queue = self.volume.queue(SWEEP as usize)?;
        let mut blocks = runs.into_iter().flatten();
        loop {
            for block in blocks.by_ref().take(SWEEP as usize - queue.in_flight()) {
                queue.submit(block, EngineRequest::Discard(block))?;
            }
            if queue.in_flight() == 0 {
                return Ok(());
            }
            queue.wait(STORAGE_TIMEOUT).context("no answer")?.result?;
        }
    }

    fn list(&self, table: &mut Table) -> Result<()> {
        self.note_changes(table)?;
        table.save()?;
        let writes = table.writes();
        self.placement().list_writes = writes;
        Ok(())
    }

    fn note_changes(&self, table: &mut Table) -> Result<()> {
        let unlisted = self.placement().take_unlisted();
        unlisted.into_iter().try_for_each(|(unit, to)| table.set(unit, to))
    }
}

fn garbage_blocks((unit, count): (Unit, u64)) -> Range<u64> {
    unit.first()..unit.first() + count
}

impl Placement {
    pub fn wants_spares(&self) -> bool {
        Grain::BOTH.into_iter().any(|grain| self.is_short_of(grain))
    }

    fn is_short_of(&self, grain: Grain) -> bool {
        2 * self.spares[grain as usize].len() < SPARES[grain as usize]
            && (grain == Grain::Extent || self.is_crowded())
    }

    pub fn report(&self, counters: &Counters) {
        for (counter, blocks) in [(Counter::UsedBytes, self.in_use), (Counter::WalBytes, self.own)]
        {
            counters.set(counter, blocks * BLOCK_SIZE as u64);
        }
    }
}
