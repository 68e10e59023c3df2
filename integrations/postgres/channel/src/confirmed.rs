//! What the agent has confirmed of local files: a fork's length, or the checksum of a file's part.
//! PostgreSQL believes a file only if it agrees, so one that was cut or set back hides nothing.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

const PLACES: usize = 1 << 18;

/// A cache of hashes. Keys that share a place only cost each other a request to the agent.
#[repr(C)]
pub struct Confirmed([AtomicU64; PLACES]);

impl Confirmed {
    /// Call it once the agent has been told of the new value.
    pub fn note(&self, key: impl Hash + Copy, value: impl Hash) {
        self.place(key).store(hash((key, value)), SeqCst);
    }

    /// The right value: the file's if that is known to be right, or else what the agent says.
    pub fn get<V: Hash + Copy>(
        &self,
        key: impl Hash + Copy,
        of_file: V,
        ask: impl FnOnce() -> V,
    ) -> V {
        let place = self.place(key);
        let known = place.load(SeqCst);
        if known == hash((key, of_file)) {
            return of_file;
        }
        let value = ask();
        // It fails if a later value has been noted meanwhile.
        let _ = place.compare_exchange(known, hash((key, value)), SeqCst, SeqCst);
        value
    }

    fn place(&self, key: impl Hash) -> &AtomicU64 {
        &self.0[hash(key) as usize % PLACES]
    }
}

pub(crate) fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}
