//! Evicts a whole cache before its node closes, so that storage RAM has the blocks for the next.

use super::{Frames, Io, Node};

/// How many frames one step evicts, and how many slots it looks at.
const STEP_FRAMES: usize = 32;
const STEP_SLOTS: usize = 4096;

/// How far one lane has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Emptying {
    slot: usize,
    /// This pass has left a frame whose link was full.
    has_skipped: bool,
    /// Nothing more is left to evict.
    pub is_done: bool,
}

impl<F: Frames + ?Sized> Node<F> {
    /// Evicts a few more frames, on links that have room for their bytes. Says how many.
    pub fn empty_some(&mut self, io: &mut Io<'_, F>, at: &mut Emptying) -> usize {
        let (end, mut evicted) = (self.frames.slots().min(at.slot + STEP_SLOTS), 0);
        while at.slot < end && evicted < STEP_FRAMES && !at.is_done {
            let frame = self.frames.frame_at(at.slot).filter(|&it| !self.is_hidden(it));
            at.slot += 1;
            let Some(frame) = frame else { continue };
            let session = self.shard(frame.lease.shard).session;
            if self.frames.get(frame.addr).is_some_and(|(_, page)| page.is_none()) {
                // An engine's bytes are its own.
                at.is_done = true;
            } else if session.is_some_and(|it| io.net.is_backed_up(it.server)) {
                at.has_skipped = true;
            } else {
                self.evict(io, frame.addr);
                evicted += 1;
            }
        }
        if at.slot >= self.frames.slots() || self.frames.occupied() == 0 {
            *at = Emptying { is_done: at.is_done || !at.has_skipped, ..Emptying::default() };
        }
        evicted
    }
}
