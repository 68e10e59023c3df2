//! Which slots are free, and whether the file needs more space or can give some back.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

pub use onecopy_os::file_system::is_no_space;
use onecopy_wire::{BLOCK_SIZE, space};

use crate::device::{Bounds, Device, Slot, byte_offset};
use crate::format::{Copies, PAGE_BYTES};
use crate::journal::Group;
use crate::slot_set::{SlotSet, Used};

/// Free slots that the file keeps for writes on their way.
pub const RESERVE: u64 = 2048;
/// The part of it that no block takes, so that the journal can record what frees space.
const JOURNAL_RESERVE: i64 = 128;
/// Slots for this many pages are taken at once, which keeps a page's copies as many slots apart.
const PAGES_AT_ONCE: i64 = 32;
/// Beyond the reserve, at least one slot for this many in use is kept for rewriting the journal.
const USED_PER_RESERVED: i64 = 128;
/// One part in so many of the capacity is left to callers by every resync.
const HEADROOM: u64 = 100;
const GROWTH: Slot = 256;
/// On tmpfs the caller's thread grows the file, at a few microseconds a slot.
const GROWTH_IN_MEMORY: Slot = 16;
/// Leaves numbers for slots that are taken before the file has them.
const MAX_SLOTS: Slot = Slot::MAX - (1 << 24);
/// How many slots are filled with zeros at a time.
const PREPARED_AHEAD: Slot = 32;
/// Bounds the work of one turn.
const RELEASES_PER_TURN: usize = 1024;
/// Free slots beyond the reserve that are kept, so that a burst of overwrites gives nothing back.
const SLACK: u64 = 2 * RESERVE;
/// The most that a start on a full disk gives to the files beside the store.
const GIVEN_UP: i64 = 128;
/// Each run of slots that is given back is one call, which commits wait behind.
const RUNS_AT_ONCE: usize = 16;

/// A change to the space that the file takes.
pub enum Resize {
    /// Sets space aside at its end.
    Extend(Range<Slot>),
    /// Sets space aside for these holes, in rising order.
    Refill(Vec<Slot>),
    /// Makes holes of these free slots, in rising order.
    GiveBack(Vec<Slot>),
}

/// A slot is in use, then retired, then free, and a hole while its space is given back.
pub struct Space {
    /// Space is set aside for every slot below this, except the holes.
    capacity: Slot,
    /// Every slot from here on is free. It may be beyond the capacity.
    frontier: Slot,
    /// Slots below this have been written before, which makes writing them cheaper.
    prepared: Slot,
    /// The free slots below the frontier.
    free: SlotSet,
    holes: SlotSet,
    /// Slots in use whose space is a copy's too, or that a sparse copy left without. Freeing one
    /// leaves a hole.
    unbacked: SlotSet,
    /// With the commit from which on the journal has no use for each.
    retired: VecDeque<(u64, Slot)>,
    /// The most that a compaction takes. Discarded blocks have entries, though they have no slots.
    for_compaction: i64,
    /// As the file system last gave them.
    pub bounds: Bounds,
}

impl Space {
    /// The slots that are taken for the journal's next page may lie a little past the file's end.
    pub fn of(device: &dyn Device, used: Used) -> io::Result<Self> {
        let (size, mut holes) = (device.slots()?, device.holes()?);
        let capacity = holes.pop_if(|last| last.end == size).map_or(size, |last| last.start);
        let frontier = capacity.min(MAX_SLOTS).max(used.end());
        let mut space = Self {
            capacity,
            frontier,
            prepared: frontier,
            free: used.others_below(frontier),
            holes: SlotSet::default(),
            unbacked: SlotSet::default(),
            retired: VecDeque::new(),
            for_compaction: 0,
            bounds: Bounds::WIDEST,
        };
        holes.into_iter().chain(device.shared(0..size)?).for_each(|run| space.note_unbacked(run));
        Ok(space)
    }

    /// These slots have no space of their own, so each is a hole now or once it is freed.
    pub fn note_unbacked(&mut self, slots: Range<Slot>) {
        let slots = slots.start..slots.end.min(self.capacity).min(self.frontier);
        if !slots.is_empty() {
            self.free.move_to(&mut self.holes, slots.clone());
            self.unbacked.insert_all_but(&self.holes, slots);
        }
    }

    /// The slots that have been written, and never taken.
    pub fn prepared_slots(&self) -> Range<Slot> {
        self.frontier..self.prepared
    }

    /// Blocks to give a store that has next to no free slots those that its journal needs. A sparse
    /// copy has none, and could then neither begin a term nor record what frees space.
    pub fn secure_journal(&mut self, device: &dyn Device) -> io::Result<()> {
        if self.has_room_for_upkeep() {
            return Ok(());
        }
        let holes = Vec::from_iter(self.holes.iter().take(JOURNAL_RESERVE as usize));
        let end = self.frontier.max(self.capacity) + JOURNAL_RESERVE as Slot - holes.len() as Slot;
        let growth = Some(self.capacity..end).filter(|it| !it.is_empty() && end <= MAX_SLOTS);
        for resize in growth.map(Resize::Extend).into_iter().chain([Resize::Refill(holes)]) {
            match resize.apply_by(device, |run| device.set_aside_urgently(run)) {
                Ok(()) => self.resized(resize),
                Err(cause) if is_no_space(&cause) => {}
                Err(cause) => return Err(cause),
            }
        }
        Ok(())
    }

    /// The lowest free slot, which keeps the file small and reuses prepared space.
    pub fn take(&mut self) -> Slot {
        self.free.pop_first().unwrap_or_else(|| {
            self.frontier += 1;
            self.frontier - 1
        })
    }

    /// The slots for one or more pages. Fewer are held back when space is about to run out.
    pub fn take_for_pages(&mut self) -> Vec<Copies> {
        let count = (self.unused() / 8).clamp(1, PAGES_AT_ONCE) as usize;
        let slots = Vec::from_iter(std::iter::repeat_with(|| self.take()).take(2 * count));
        (0..count).map(|page| [slots[page], slots[count + page]]).collect()
    }

    /// Two slots that are as far apart as a page's copies.
    pub fn take_apart(&mut self) -> Copies {
        let slots: [Slot; PAGES_AT_ONCE as usize + 1] = std::array::from_fn(|_| self.take());
        let [first, between @ .., last] = slots;
        between.into_iter().for_each(|slot| self.free.insert(slot));
        [first, last]
    }

    /// If slots that were never written have been taken, the next ones to fill with zeros.
    pub fn prepare(&mut self) -> Range<Slot> {
        if self.frontier <= self.prepared {
            return 0..0;
        }
        self.prepared = (self.frontier + PREPARED_AHEAD).min(self.capacity);
        self.frontier..self.prepared
    }

    /// Notes that the journal has no use for `slot` from `commit` on. No read of it is under way.
    pub fn retire(&mut self, slot: Slot, commit: u64) {
        self.retired.push_back((commit, slot));
    }

    pub fn retired_count(&self) -> usize {
        self.retired.len()
    }

    /// Whether a retired slot is out of a restart's reach, given the last durable commit.
    pub fn can_release(&self, durable: u64) -> bool {
        self.retired.front().is_some_and(|&(commit, _)| commit < durable)
    }

    /// Frees some of those slots.
    pub fn release(&mut self, durable: u64) {
        let next = || self.retired.pop_front_if(|&mut (commit, _)| commit < durable);
        for (_, slot) in std::iter::from_fn(next).take(RELEASES_PER_TURN) {
            if self.unbacked.remove(slot) { &mut self.holes } else { &mut self.free }.insert(slot);
        }
    }

    pub fn capacity(&self) -> Slot {
        self.capacity
    }

    /// Keeps room for both copies of that many bytes of entries.
    pub fn keep_for_compaction(&mut self, bytes: u64) {
        self.for_compaction = slots_for_entries(bytes);
    }

    /// The free slots that the file has.
    fn unused(&self) -> i64 {
        i64::from(self.capacity) - i64::from(self.frontier) + i64::from(self.free.len())
    }

    /// Those, less the ones kept for rewriting the journal.
    fn spare(&self) -> i64 {
        let used = i64::from(self.frontier - self.free.len() - self.holes.len());
        self.unused() - self.for_compaction.max(used / USED_PER_RESERVED)
    }

    /// A store is full once it cannot keep its reserve, so that counts as neither capacity nor use.
    pub fn figures(&self) -> space::Space {
        let used = i64::from(self.capacity - self.holes.len()) - self.spare();
        let usable = |bound: u64| {
            bound.min(byte_offset(MAX_SLOTS)).saturating_sub(RESERVE * BLOCK_SIZE as u64)
        };
        let [size, capacity] = [self.bounds.alone, self.bounds.now].map(usable);
        space::Space { size, capacity, used: used as u64 * BLOCK_SIZE as u64 }
    }

    pub fn is_nearly_full(&self) -> bool {
        let figures = self.figures();
        figures.free() < figures.capacity / HEADROOM
    }

    pub fn is_short(&self) -> bool {
        self.spare() < RESERVE as i64
    }

    /// A commit may wait for slots past the file's end, however many others have come free since.
    pub fn wants_growth(&self) -> bool {
        self.is_short() || self.frontier > self.capacity
    }

    /// Whether a block may take a slot once that many others have.
    pub fn has_room_after(&self, others: usize) -> bool {
        self.spare() > JOURNAL_RESERVE + others as i64
    }

    /// Whether the journal may take entries that could wait.
    pub fn has_room_for_upkeep(&self) -> bool {
        self.has_room_for_upkeep_after(0)
    }

    /// The same, once it has taken that many bytes of entries.
    pub fn has_room_for_upkeep_after(&self, bytes: u64) -> bool {
        self.unused() - slots_for_entries(bytes) > JOURNAL_RESERVE / 4
    }

    pub fn can_give_back(&self) -> bool {
        self.free.len() > 0 && self.spare() > (RESERVE + SLACK) as i64
    }

    /// All that the reserve lacks, or a step towards it, unless the file is as large as it can be.
    pub fn next_growth(&self, in_steps: bool, is_memory: bool) -> Option<Resize> {
        let step = if is_memory { GROWTH_IN_MEMORY } else { GROWTH };
        let wanted = if in_steps { 1 } else { (RESERVE as i64 - self.spare()).max(1) as Slot };
        if self.holes.len() > 0 && self.frontier <= self.capacity {
            let count = wanted.next_multiple_of(step) as usize;
            return Some(Resize::Refill(self.holes.iter().take(count).collect()));
        }
        // Always to the same ends, since after a restart it asks again for the unwritten space.
        let end = (self.capacity + wanted).next_multiple_of(step);
        (end <= MAX_SLOTS).then_some(Resize::Extend(self.capacity..end))
    }

    /// Blocks to restore the reserve, as far as the file system allows.
    pub fn grow_now(&mut self, device: &dyn Device) -> io::Result<()> {
        while self.is_short()
            && let Some(resize) = self.next_growth(true, device.is_memory())
        {
            match resize.apply(device) {
                Ok(()) => self.resized(resize),
                Err(cause) if is_no_space(&cause) => break,
                Err(cause) => return Err(cause),
            }
        }
        Ok(())
    }

    /// The highest free slots, which count as holes from now on, whatever becomes of the job.
    pub fn give_back(&mut self) -> Resize {
        let highest = Vec::from_iter(self.free.iter().rev().take(GROWTH as usize));
        let chosen = highest.chunk_by(|above, below| below + 1 == *above).take(RUNS_AT_ONCE);
        let slots = Vec::from_iter(Vec::from_iter(chosen).concat().into_iter().rev());
        runs(&slots).for_each(|run| self.free.move_to(&mut self.holes, run));
        Resize::GiveBack(slots)
    }

    /// As [`Self::give_back`], out of the reserve. Most of that stays.
    pub fn give_up_some(&mut self) -> Resize {
        let count = ((self.unused() - JOURNAL_RESERVE / 2) / 4).clamp(0, GIVEN_UP);
        let slots = Vec::from_iter((0..count).map(|_| self.take()));
        slots.iter().for_each(|&slot| self.holes.insert(slot));
        Resize::GiveBack(slots)
    }

    pub fn resized(&mut self, resize: Resize) {
        match resize {
            Resize::Extend(slots) => {
                assert_eq!(slots.start, self.capacity, "the file grows from its end");
                self.capacity = slots.end;
            }
            Resize::Refill(slots) => {
                runs(&slots).for_each(|run| self.holes.move_to(&mut self.free, run))
            }
            Resize::GiveBack(_) => {}
        }
    }
}

impl Resize {
    /// Blocks. Refilled slots are written once, as new ones are, which makes their next write cheaper
    /// and tells them from holes on any file system.
    pub fn apply(&self, device: &dyn Device) -> io::Result<()> {
        self.apply_by(device, |run| device.set_aside(run))
    }

    fn apply_by(
        &self,
        device: &dyn Device,
        set_aside: impl Fn(Range<Slot>) -> io::Result<()>,
    ) -> io::Result<()> {
        match self {
            Self::Extend(slots) => set_aside(slots.clone()),
            Self::GiveBack(slots) => runs(slots).try_for_each(|run| device.give_back(run)),
            Self::Refill(slots) => {
                runs(slots).try_for_each(set_aside)?;
                let mut zeros = Group::default();
                zeros.add_zeros(slots.iter().copied());
                device.write(&zeros.writes)
            }
        }
    }
}

fn slots_for_entries(bytes: u64) -> i64 {
    2 * (bytes / PAGE_BYTES as u64) as i64
}

/// The runs of neighbours among slots in rising order.
pub fn runs(slots: &[Slot]) -> impl Iterator<Item = Range<Slot>> {
    slots.chunk_by(|below, above| below + 1 == *above).map(|run| run[0]..run[run.len() - 1] + 1)
}
