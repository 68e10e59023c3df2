//! Which frame a node evicts.
//!
//! A new frame waits on probation, a short queue, and leaves from there unless it is hit. So a scan
//! or a long loop passes through a small part of the cache. The rest is a CLOCK.

use crate::rotation::Rotation;

/// Probation has one frame in so many, once the rest are taken.
const PROBATION_PART: usize = 16;
/// After so many evictions one looks at the main queue first, and so does the next for as long as
/// that finds unused frames. So they leave even while no frame passes probation.
const MAIN_TURN: u32 = 15;
/// The most frames that one eviction passes over. Without a limit, a cache in which every frame was
/// hit would stall its node for a whole lap.
const SECOND_CHANCES: usize = 128;

/// The order in which a node's frames are evicted.
pub struct FramePolicy {
    probation: Rotation,
    main: Rotation,
    is_in_main: Vec<bool>,
    until_mains_turn: u32,
    /// Evictions since a frame was last put on probation.
    stalled: usize,
}

impl FramePolicy {
    /// The most hits that a frame saves up against eviction.
    pub const MAX_CREDIT: u8 = 3;

    /// A policy for frames that are numbered below `frames`.
    pub fn new(frames: u32) -> Self {
        Self {
            probation: Rotation::new(frames),
            main: Rotation::new(frames),
            is_in_main: vec![false; frames as usize],
            until_mains_turn: MAIN_TURN,
            stalled: 0,
        }
    }

    /// Adds a frame. One whose grant calls it proven skips probation.
    pub fn insert(&mut self, frame: u32, is_proven: bool) {
        if !is_proven {
            self.stalled = 0;
        }
        self.is_in_main[frame as usize] = is_proven;
        self.queue_of(frame).push_newest(frame);
    }

    /// Removes a frame that was added.
    pub fn remove(&mut self, frame: u32) {
        self.queue_of(frame).remove(frame);
    }

    /// The frame to evict, of at least one. `spend` takes one hit from a frame's credit, and says
    /// whether it had any.
    pub fn victim(&mut self, mut spend: impl FnMut(u32) -> bool) -> u32 {
        let is_mains_turn = self.until_mains_turn == 0;
        self.until_mains_turn = self.until_mains_turn.checked_sub(1).unwrap_or(MAIN_TURN);
        let part = self.is_in_main.len() / PROBATION_PART;
        self.stalled += 1;
        // While all new frames are proven, nothing would push out the last ones on probation.
        let is_overdue = self.stalled > part.max(1) && self.probation.len() > 0;
        let mut passed = 0;
        loop {
            let is_short = self.probation.len() <= part;
            let prefers_main =
                if passed == 0 { (is_short || is_mains_turn) && !is_overdue } else { is_short };
            let from_main = self.main.len() > 0 && prefers_main;
            let frame = if from_main { self.main.oldest() } else { self.probation.oldest() };
            if passed == SECOND_CHANCES || !spend(frame) {
                if is_mains_turn && from_main && passed == 0 {
                    self.until_mains_turn = 0;
                }
                return frame;
            }
            self.remove(frame);
            self.insert(frame, true);
            passed += 1;
        }
    }

    fn queue_of(&mut self, frame: u32) -> &mut Rotation {
        if self.is_in_main[frame as usize] { &mut self.main } else { &mut self.probation }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unused_frame_leaves_the_main_queue_of_even_a_tiny_cache() {
        let mut policy = FramePolicy::new(2);
        policy.insert(0, true);
        policy.insert(1, false);
        let mut victims = (0..=MAIN_TURN).map(|_| {
            let victim = policy.victim(|_| false);
            policy.remove(victim);
            policy.insert(victim, false);
            victim
        });
        assert!(victims.any(|victim| victim == 0));
    }
}
