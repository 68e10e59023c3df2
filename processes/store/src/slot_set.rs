//! Sets of slots.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use crate::device::Slot;
use crate::format::{RING, head_slots};

const WORD: Slot = u64::BITS;

/// The slots that a start finds in use, as a plain bitmap. The heads' always are.
pub struct Used(Vec<u64>);

impl Used {
    pub fn heads() -> Self {
        let mut used = Self(Vec::new());
        (0..RING as u64).flat_map(head_slots).for_each(|slot| _ = used.insert(slot));
        used
    }

    /// Says whether it is the slot's first use.
    pub fn insert(&mut self, slot: Slot) -> bool {
        let (at, bit) = ((slot / WORD) as usize, 1 << (slot % WORD));
        if at >= self.0.len() {
            self.0.resize(at + 1, 0);
        }
        let is_first = self.0[at] & bit == 0;
        self.0[at] |= bit;
        is_first
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.0.get((slot / WORD) as usize).is_some_and(|word| word >> (slot % WORD) & 1 == 1)
    }

    /// The slot after the highest.
    pub fn end(&self) -> Slot {
        let last = self.0.last().expect("the heads are in use");
        (self.0.len() as Slot - 1) * WORD + (WORD - last.leading_zeros())
    }

    /// The slots that are not in use, below an `end` that is not before its own.
    pub fn others_below(mut self, end: Slot) -> SlotSet {
        self.0.resize(end.div_ceil(WORD) as usize, 0);
        if let (Some(last), 1..) = (self.0.last_mut(), end % WORD) {
            *last |= u64::MAX << (end % WORD);
        }
        let words = (0..).zip(self.0.iter().map(|word| !word)).filter(|&(_, word)| word != 0);
        SlotSet { words: words.collect(), len: self.0.iter().map(|word| word.count_zeros()).sum() }
    }
}

/// The words of a bitmap that are not zero, which take little memory if it is dense or sparse.
#[derive(Default)]
pub struct SlotSet {
    words: BTreeMap<Slot, u64>,
    len: Slot,
}

impl SlotSet {
    pub fn len(&self) -> Slot {
        self.len
    }

    pub fn insert(&mut self, slot: Slot) {
        self.add(slot / WORD, 1 << (slot % WORD));
    }

    /// Says whether it had the slot.
    pub fn remove(&mut self, slot: Slot) -> bool {
        self.take(slot / WORD, 1 << (slot % WORD)) != 0
    }

    pub fn pop_first(&mut self) -> Option<Slot> {
        let (&at, word) = self.words.first_key_value()?;
        let bit = word.trailing_zeros();
        self.take(at, 1 << bit);
        Some(at * WORD + bit)
    }

    /// Moves those of `slots` that it has.
    pub fn move_to(&mut self, other: &mut Self, slots: Range<Slot>) {
        for (at, bits) in words_of(slots) {
            let bits = self.take(at, bits);
            if bits != 0 {
                other.add(at, bits);
            }
        }
    }

    /// Adds those of `slots` that `others` lacks. It may have some already.
    pub fn insert_all_but(&mut self, others: &Self, slots: Range<Slot>) {
        for (at, bits) in words_of(slots) {
            let word_of = |set: &Self| set.words.get(&at).copied().unwrap_or(0);
            let bits = bits & !word_of(self) & !word_of(others);
            if bits != 0 {
                self.add(at, bits);
            }
        }
    }

    fn add(&mut self, at: Slot, bits: u64) {
        let word = self.words.entry(at).or_default();
        assert!(*word & bits == 0, "a slot of word {at} was freed twice");
        *word |= bits;
        self.len += bits.count_ones();
    }

    /// Clears `bits` in one word, and returns those that were set.
    fn take(&mut self, at: Slot, bits: u64) -> u64 {
        let Entry::Occupied(mut word) = self.words.entry(at) else { return 0 };
        let taken = word.get() & bits;
        *word.get_mut() ^= taken;
        if *word.get() == 0 {
            word.remove();
        }
        self.len -= taken.count_ones();
        taken
    }

    /// In rising order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Slot> {
        self.words.iter().flat_map(|(&at, &word)| {
            (0..WORD).filter(move |bit| word >> bit & 1 == 1).map(move |bit| at * WORD + bit)
        })
    }
}

/// Each word that `slots` touch, with their bits in it.
fn words_of(slots: Range<Slot>) -> impl Iterator<Item = (Slot, u64)> {
    (slots.start / WORD..slots.end.div_ceil(WORD)).map(move |at| {
        let below = slots.start.saturating_sub(at * WORD);
        let above = WORD.saturating_sub(slots.end - at * WORD);
        (at, (u64::MAX << below) & (u64::MAX >> above))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_moves_exactly_the_slots_in_it() {
        let all = || (0..200).filter(|slot| slot % 7 != 0);
        for range in (0..210).flat_map(|start| (0..210).map(move |end| start..end)) {
            let (mut from, mut to) = (SlotSet::default(), SlotSet::default());
            all().for_each(|slot| from.insert(slot));
            from.move_to(&mut to, range.clone());
            assert!(to.iter().eq(all().filter(|slot| range.contains(slot))));
            assert!(from.iter().eq(all().filter(|slot| !range.contains(slot))));
            assert_eq!(to.len() as usize, to.iter().count());
        }
    }
}
