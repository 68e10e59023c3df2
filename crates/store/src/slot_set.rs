//! A set of slots, which takes little memory whether it is dense or sparse.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use crate::device::Slot;

pub const WORD: Slot = u64::BITS;

/// The words of a bitmap that are not zero.
#[derive(Default)]
pub struct SlotSet {
    words: BTreeMap<Slot, u64>,
    len: Slot,
}

impl SlotSet {
    pub fn of(bitmap: Vec<u64>) -> Self {
        let len = bitmap.iter().map(|word| word.count_ones()).sum();
        Self { words: (0..).zip(bitmap).filter(|&(_, word)| word != 0).collect(), len }
    }

    pub fn len(&self) -> Slot {
        self.len
    }

    pub fn insert(&mut self, slot: Slot) {
        self.add(slot / WORD, 1 << (slot % WORD));
    }

    pub fn pop_first(&mut self) -> Option<Slot> {
        let (&at, word) = self.words.first_key_value()?;
        let bit = word.trailing_zeros();
        self.take(at, 1 << bit);
        Some(at * WORD + bit)
    }

    /// Moves those of `slots` that it has.
    pub fn move_to(&mut self, other: &mut Self, slots: Range<Slot>) {
        for at in slots.start / WORD..slots.end.div_ceil(WORD) {
            let below = slots.start.saturating_sub(at * WORD);
            let above = WORD.saturating_sub(slots.end - at * WORD);
            let bits = self.take(at, (u64::MAX << below) & (u64::MAX >> above));
            if bits != 0 {
                other.add(at, bits);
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
