//! The paths that PostgreSQL is changing now, which may differ from what the agent has been told.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use crate::confirmed::hash;
use crate::layout::parents;

const PLACES: usize = 1 << 12;

/// Counts by hash. Paths that share a place only delay the finding of damage.
#[repr(C)]
pub struct Changes([AtomicU32; PLACES]);

impl Changes {
    /// Call it before the change. A [`crate::Request::Changed`] must follow.
    pub fn begin(&self, path: &str) {
        self.place(path).fetch_add(1, SeqCst);
    }

    /// For the agent, once it has taken that letter in.
    pub fn end(&self, path: &str) {
        assert_ne!(self.place(path).fetch_sub(1, SeqCst), 0, "no change of {path} has begun");
    }

    /// Whether a change of the path, or of a directory that it is in, is under way.
    pub fn cover(&self, path: &str) -> bool {
        parents(path).chain([path]).any(|it| self.place(it).load(SeqCst) > 0)
    }

    fn place(&self, path: &str) -> &AtomicU32 {
        &self.0[hash(path) as usize % PLACES]
    }
}
