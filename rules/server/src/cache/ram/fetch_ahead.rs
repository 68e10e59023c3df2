//! Fetches a batch's blocks from memory ahead of their answers, a few lines at each use of the RAM.
//!
//! A core waits for only so many lines at once, so a whole block's prefetch stalls it for as long as
//! the copy would. Small parts arrive while the rules run. See journal/a-lanes-cpu.md.

use std::cell::Cell;

use onecopy_policy::prefetch::prefetch_far;
use onecopy_wire::BLOCK_SIZE;

use super::memory::Memory;

const LINE: usize = 64;
/// Half or twice as much gains nothing.
const PART: usize = 1024;

/// Only a hint, so its frames may have been freed since.
#[derive(Default)]
pub(super) struct FetchAhead {
    frames: Vec<u32>,
    /// How many of their bytes need no fetch any more.
    done: Cell<usize>,
}

impl FetchAhead {
    /// The first block is wanted at once, so a lone read pays nothing.
    pub fn begin_batch(&mut self) {
        self.frames.clear();
        self.done.set(BLOCK_SIZE);
    }

    pub fn push(&mut self, frame: u32) {
        self.frames.push(frame);
    }

    #[inline]
    pub fn advance(&self, memory: &Memory) {
        if let Some((frame, from)) = self.next_part(memory.frames()) {
            let part = &memory.block(frame)[from..from + PART];
            (0..PART).step_by(LINE).for_each(|at| prefetch_far(&part[at]));
        }
    }

    /// That frame is being read, so the rest of it needs no fetch.
    pub fn pass(&self, frame: u32) {
        let at = self.done.get() / BLOCK_SIZE;
        if self.frames.get(at) == Some(&frame) {
            self.done.set((at + 1) * BLOCK_SIZE);
        }
    }

    /// A frame, and where in it the part begins.
    #[inline]
    fn next_part(&self, frame_count: usize) -> Option<(u32, usize)> {
        let done = self.done.get();
        let frame = *self.frames.get(done / BLOCK_SIZE)?;
        self.done.set(done + PART);
        ((frame as usize) < frame_count).then_some((frame, done % BLOCK_SIZE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_passes_over_the_first_block_one_that_is_being_read_and_a_frame_that_has_gone() {
        let mut ahead = FetchAhead::default();
        ahead.begin_batch();
        [5, 6, 7, 99].into_iter().for_each(|frame| ahead.push(frame));
        assert_eq!(ahead.next_part(10), Some((6, 0)));
        ahead.pass(6);
        let rest = Vec::from_iter((0..100).filter_map(|_| ahead.next_part(10)));
        assert_eq!(rest, Vec::from_iter((0..BLOCK_SIZE).step_by(PART).map(|from| (7, from))));
    }
}
