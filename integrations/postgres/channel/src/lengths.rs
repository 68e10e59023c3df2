//! The lengths that forks are known to have on the volume. A file's size counts only if it is here,
//! so a file that was cut or set back hides no page.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::Fork;

const PLACES: usize = 1 << 18;

/// A cache of hashes. Forks that share a place only cost each other a request to the agent.
#[repr(C)]
pub struct Lengths([AtomicU64; PLACES]);

impl Lengths {
    /// Call it once the agent has resized the fork.
    pub fn note(&self, fork: Fork, length: u32) {
        self.place(fork).store(hash((fork, length)), SeqCst);
    }

    /// The fork's length: its file's if that is known to be right, or else what the agent says.
    pub fn confirm(&self, fork: Fork, of_file: u32, ask: impl FnOnce() -> u32) -> u32 {
        let place = self.place(fork);
        let known = place.load(SeqCst);
        if known == hash((fork, of_file)) {
            return of_file;
        }
        let length = ask();
        // It fails if a resize has noted a later length meanwhile.
        let _ = place.compare_exchange(known, hash((fork, length)), SeqCst, SeqCst);
        length
    }

    fn place(&self, fork: Fork) -> &AtomicU64 {
        &self.0[hash(fork) as usize % PLACES]
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}
