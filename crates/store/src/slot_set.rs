//! A set of slots, which takes little memory whether it is dense or sparse.

use std::collections::BTreeMap;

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
        let (word, bit) = (self.words.entry(slot / WORD).or_default(), 1 << (slot % WORD));
        assert!(*word & bit == 0, "slot {slot} was freed twice");
        *word |= bit;
        self.len += 1;
    }

    /// Says whether it was there.
    pub fn remove(&mut self, slot: Slot) -> bool {
        let (at, bit) = (slot / WORD, 1 << (slot % WORD));
        let Some(word) = self.words.get_mut(&at).filter(|word| **word & bit != 0) else {
            return false;
        };
        *word ^= bit;
        if *word == 0 {
            self.words.remove(&at);
        }
        self.len -= 1;
        true
    }

    pub fn pop_first(&mut self) -> Option<Slot> {
        let (at, word) = self.words.first_key_value()?;
        let slot = at * WORD + word.trailing_zeros();
        self.remove(slot).then_some(slot)
    }

    /// In rising order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Slot> {
        self.words.iter().flat_map(|(&at, &word)| {
            (0..WORD).filter(move |bit| word >> bit & 1 == 1).map(move |bit| at * WORD + bit)
        })
    }
}
