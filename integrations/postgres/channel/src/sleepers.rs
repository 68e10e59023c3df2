//! The processes that have their pages and have yet to be woken.
//!
//! Waking an idle core is the agent's largest cost for a page. So it wakes two processes of a batch,
//! and each process wakes others when it wakes up or is about to sleep. Whoever adds a sleeper, and
//! whoever is woken, sees to it that one more is woken, so none is left over.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// A bit for each of so many words of slots.
#[repr(C, align(64))]
pub struct Sleepers<const WORDS: usize>([AtomicU64; WORDS]);

impl<const WORDS: usize> Sleepers<WORDS> {
    pub fn add(&self, slot: usize) {
        self.0[slot / 64].fetch_or(1 << (slot % 64), SeqCst);
    }

    /// Takes one out. Each process looks from its own slot on, so that no slot is always last.
    pub fn take(&self, from: usize) -> Option<usize> {
        (0..WORDS).map(|at| (from / 64 + at) % WORDS).find_map(|word| {
            let next =
                |bits: u64| (bits.rotate_right(from as u32).trailing_zeros() as usize + from) % 64;
            let without_next = |bits| (bits != 0).then(|| bits & !(1 << next(bits)));
            let bits = self.0[word].fetch_update(SeqCst, SeqCst, without_next).ok()?;
            Some(word * 64 + next(bits))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_is_taken_once_from_wherever_one_looks() {
        let sleepers = Sleepers::<3>(Default::default());
        [0, 63, 65, 100, 191].into_iter().for_each(|slot| sleepers.add(slot));
        assert!(std::iter::from_fn(|| sleepers.take(70)).eq([100, 65, 191, 63, 0]));
    }
}
