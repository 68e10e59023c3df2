//! The paths that PostgreSQL has removed lately. Any other file that goes missing was lost.

use std::hash::{DefaultHasher, Hasher};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

const PLACES: usize = 1 << 16;
/// A note comes before its removal, so it has to outlast the scans that still see the file.
const SCANS_KEPT: u32 = 8;

/// A table of hashes, so noting never waits. It may take a lost file for a removed one, but hardly
/// each of the many that go with a directory.
#[repr(C)]
pub struct Removals {
    scans: AtomicU32,
    /// The count of scans at which each note lapses.
    lapses: [AtomicU32; PLACES],
}

impl Removals {
    /// Call it before a path, which starts at the data directory, is removed or renamed.
    pub fn note(&self, path: &[u8]) {
        self.place(path).store(self.scans.load(SeqCst) + SCANS_KEPT, SeqCst);
    }

    /// Whether the path, or a directory that it was in, was noted.
    pub fn covers(&self, path: &str) -> bool {
        let mut ends = path.match_indices('/').map(|it| it.0).chain([path.len()]);
        ends.any(|end| self.place(&path.as_bytes()[..end]).load(SeqCst) > self.scans.load(SeqCst))
    }

    /// Call it after each scan of the whole directory.
    pub fn age(&self) {
        self.scans.fetch_add(1, SeqCst);
    }

    fn place(&self, path: &[u8]) -> &AtomicU32 {
        let mut hasher = DefaultHasher::new();
        hasher.write(path);
        &self.lapses[hasher.finish() as usize % PLACES]
    }
}
