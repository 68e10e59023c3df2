//! Which slots are free, and whether the file must grow.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::device::Slot;
use crate::error::Unusable;
use crate::format::{HEADS, PAGES_AHEAD};

/// Free slots that the file keeps for writes on their way.
pub const RESERVE: u64 = 2048;
/// And one more for this many in use, so that the journal can always be rewritten.
const USED_PER_RESERVED: u64 = 128;
const GROWTH: Slot = 256;
/// Leaves numbers for slots that are taken before the file has them.
const MAX_SLOTS: Slot = Slot::MAX - (1 << 24);
/// How many slots are filled with zeros at a time.
const PREPARED_AHEAD: Slot = 32;
/// Bounds the work of one turn.
const RELEASES_PER_TURN: usize = 1024;
const WORD: Slot = u64::BITS;

/// A slot is in use, then retired, then free.
pub struct Space {
    /// The file's size.
    capacity: Slot,
    /// Every slot from here on is free. It may be beyond the capacity.
    frontier: Slot,
    /// Slots below this have been written before, which makes writing them cheaper.
    prepared: Slot,
    /// The free slots below the frontier: the words of a bitmap that are not zero.
    free: BTreeMap<Slot, u64>,
    free_count: Slot,
    /// With the commit from which on the journal has no use for each.
    retired: VecDeque<(u64, Slot)>,
    /// Counts the unfinished reads of a slot.
    pins: FxHashMap<Slot, u32>,
}

impl Space {
    /// The slot that is taken for the journal's next page may lie a little past the file's end.
    pub fn new(capacity: Slot, used: impl Iterator<Item = Slot>) -> Result<Self, Unusable> {
        let mut bitmap = Vec::new();
        let mut frontier = 0;
        for slot in (0..HEADS).chain(used) {
            if slot > capacity.min(MAX_SLOTS) + PAGES_AHEAD as Slot {
                return Err(Unusable::CUT_SHORT);
            }
            frontier = frontier.max(slot + 1);
            bitmap.resize(frontier.div_ceil(WORD) as usize, u64::MAX);
            let (word, bit) = (&mut bitmap[(slot / WORD) as usize], 1 << (slot % WORD));
            if *word & bit == 0 {
                return Err(Unusable::Damaged("its journal gives one slot two uses"));
            }
            *word ^= bit;
        }
        if let (Some(last), 1..) = (bitmap.last_mut(), frontier % WORD) {
            *last &= (1 << (frontier % WORD)) - 1;
        }
        Ok(Self {
            capacity,
            frontier,
            prepared: frontier,
            free_count: bitmap.iter().map(|word| word.count_ones()).sum(),
            free: (0..).zip(bitmap).filter(|&(_, word)| word != 0).collect(),
            retired: VecDeque::new(),
            pins: FxHashMap::default(),
        })
    }

    /// The lowest free slot, which keeps the file small and reuses prepared space.
    pub fn take(&mut self) -> Slot {
        let Some(mut word) = self.free.first_entry() else {
            self.frontier += 1;
            return self.frontier - 1;
        };
        let slot = word.key() * WORD + word.get().trailing_zeros();
        *word.get_mut() &= word.get() - 1;
        if *word.get() == 0 {
            word.remove();
        }
        self.free_count -= 1;
        slot
    }

    /// If slots that were never written have been taken, the next ones to fill with zeros.
    pub fn prepare(&mut self) -> Range<Slot> {
        if self.frontier <= self.prepared {
            return 0..0;
        }
        self.prepared = (self.frontier + PREPARED_AHEAD).min(self.capacity);
        self.frontier..self.prepared
    }

    /// Notes that the journal has no use for `slot` from `commit` on.
    pub fn retire(&mut self, slot: Slot, commit: u64) {
        self.retired.push_back((commit, slot));
    }

    pub fn retired_count(&self) -> usize {
        self.retired.len()
    }

    /// Whether a retired slot is out of reach of both heads, given the last durable commit.
    pub fn can_release(&self, durable: u64) -> bool {
        self.retired.front().is_some_and(|&(commit, _)| commit < durable)
    }

    /// Frees some of those slots. One that is being read waits for another commit.
    pub fn release(&mut self, durable: u64) {
        for _ in 0..RELEASES_PER_TURN {
            match self.retired.pop_front_if(|&mut (commit, _)| commit < durable) {
                None => return,
                Some((_, slot)) if self.pins.contains_key(&slot) => self.retire(slot, durable),
                Some((_, slot)) => {
                    let (word, bit) = (self.free.entry(slot / WORD).or_default(), slot % WORD);
                    assert!(*word >> bit & 1 == 0, "slot {slot} was freed twice");
                    *word |= 1 << bit;
                    self.free_count += 1;
                }
            }
        }
    }

    /// Keeps a slot from being reused until it is unpinned.
    pub fn pin(&mut self, slot: Slot) {
        *self.pins.entry(slot).or_default() += 1;
    }

    pub fn unpin(&mut self, slot: Slot) {
        if let Some(pins @ 2..) = self.pins.remove(&slot) {
            self.pins.insert(slot, pins - 1);
        }
    }

    pub fn capacity(&self) -> Slot {
        self.capacity
    }

    /// Whether the reserve has been eaten into.
    pub fn is_short(&self) -> bool {
        let used = u64::from(self.frontier - self.free_count);
        self.frontier > self.capacity
            || used + RESERVE + used / USED_PER_RESERVED > u64::from(self.capacity)
    }

    /// The file's next size, unless it is as large as it can be.
    pub fn next_capacity(&self) -> Option<Slot> {
        self.capacity.checked_add(GROWTH).filter(|&slots| slots <= MAX_SLOTS)
    }

    pub fn grown(&mut self, capacity: Slot) {
        self.capacity = capacity;
    }
}
