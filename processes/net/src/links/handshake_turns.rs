//! The order in which handshakes get their turns, when more wait than a thread can serve.
//!
//! Each kind has a queue of its own, with a share of every round. So a crowd of nodes keeps no
//! server or operator out, and no work is spent on beginning what cannot be finished.

use std::collections::VecDeque;
use std::iter;

use super::LinkId;

#[derive(Clone, Copy)]
pub(super) enum Queue {
    Begun,
    /// Its first bytes say that it is no database node. That is unproven, and gains only this share.
    Urgent,
    Fresh,
}

/// Each queue's turns in a round. One takes about 0.1 ms, for which the open links wait.
const SHARES: [usize; 3] = [8, 4, 4];

#[derive(Default)]
pub(super) struct HandshakeTurns([VecDeque<LinkId>; 3]);

impl HandshakeTurns {
    pub fn push(&mut self, queue: Queue, id: LinkId) {
        self.0[queue as usize].push_back(id);
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    /// Adds those of one round to `turns`.
    pub fn deal(&mut self, turns: &mut VecDeque<LinkId>, mut is_live: impl FnMut(LinkId) -> bool) {
        for (queue, share) in self.0.iter_mut().zip(SHARES) {
            turns.extend(iter::from_fn(|| queue.pop_front()).filter(|&id| is_live(id)).take(share));
        }
    }
}
