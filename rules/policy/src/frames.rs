//! Which frame a node evicts.
//!
//! A new frame waits on probation, a short queue, and leaves from there unless it is hit. So a scan
//! or a long loop passes through a small part of the cache. The rest is a CLOCK.
//!
//! A node's lanes each have a part of both queues. A search for a victim goes by the queues' whole
//! lengths, and stops where another lane has the head.

use crate::rotation::Rotation;

/// Probation has one frame in so many, once the rest are taken.
const PROBATION_PART: usize = 16;
/// After so many evictions one looks at the main queue first, and so does the next for as long as
/// that finds unused frames. So they leave even while no frame passes probation.
const MAIN_TURN: u32 = 15;

/// One of the two queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameQueue {
    /// Of new frames.
    Probation,
    /// Of those that were hit, or came proven.
    Main,
}

/// Where a search for a victim looks next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// At a queue's head.
    At(FrameQueue),
    /// At the main queue's, although probation may be long.
    MainsTurn,
}

impl Look {
    /// The queue.
    pub fn queue(self) -> FrameQueue {
        match self {
            Self::At(queue) => queue,
            Self::MainsTurn => FrameQueue::Main,
        }
    }
}

/// The whole cache, as one lane's search sees it.
pub trait Cache {
    /// The lengths of probation and the main queue, given this lane's.
    fn lengths(&self, own: [usize; 2]) -> [usize; 2] {
        own
    }

    /// Whether another lane has the queue's head. `own` is the first of this lane's part.
    fn is_elsewhere(&mut self, _queue: FrameQueue, _own: Option<u32>) -> bool {
        false
    }

    /// Takes one hit from a frame's credit, and says whether it had any.
    fn spend(&mut self, frame: u32) -> bool;
}

/// A cache of one lane.
impl<F: FnMut(u32) -> bool> Cache for F {
    fn spend(&mut self, frame: u32) -> bool {
        self(frame)
    }
}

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

    /// The most frames that one eviction passes over. Without a limit, a cache in which every frame
    /// was hit would stall its node for a whole lap.
    pub const SECOND_CHANCES: usize = 128;

    /// A policy that needs no more memory while the frames are numbered below `frames`.
    pub fn new(frames: u32) -> Self {
        Self {
            probation: Rotation::new(frames),
            main: Rotation::new(frames),
            is_in_main: Vec::with_capacity(frames as usize),
            until_mains_turn: MAIN_TURN,
            stalled: 0,
        }
    }

    /// Adds a frame. One whose grant calls it proven skips probation.
    pub fn insert(&mut self, frame: u32, is_proven: bool) {
        if !is_proven {
            self.stalled = 0;
        }
        if self.is_in_main.len() <= frame as usize {
            self.is_in_main.resize(frame as usize + 1, false);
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
        let look = self.first_look(&spend);
        self.search(look, &mut spend).expect("there is no other lane")
    }

    /// Begins an eviction.
    pub fn first_look(&mut self, cache: &impl Cache) -> Look {
        let is_mains_turn = self.until_mains_turn == 0;
        self.until_mains_turn = self.until_mains_turn.checked_sub(1).unwrap_or(MAIN_TURN);
        self.stalled += 1;
        let [probation, main] = cache.lengths(self.lengths());
        // While all new frames are proven, nothing would push out the last ones on probation.
        if self.stalled > ((probation + main) / PROBATION_PART).max(1) && probation > 0 {
            Look::At(FrameQueue::Probation)
        } else if is_mains_turn && main > 0 {
            Look::MainsTurn
        } else {
            self.usual_look(cache)
        }
    }

    /// Finds the frame to evict, or else tells where another lane must go on.
    pub fn search(&mut self, mut look: Look, cache: &mut impl Cache) -> Result<u32, Look> {
        let mut passed = 0;
        loop {
            let own = self.head(look.queue());
            if cache.is_elsewhere(look.queue(), own) {
                return Err(look);
            }
            let any = || self.head(FrameQueue::Probation).or(self.head(FrameQueue::Main));
            let frame = own.or_else(any).ok_or(look)?;
            if passed == Self::SECOND_CHANCES || !cache.spend(frame) {
                if look == Look::MainsTurn {
                    self.begin_mains_turn();
                }
                return Ok(frame);
            }
            self.remove(frame);
            self.insert(frame, true);
            (look, passed) = (self.usual_look(cache), passed + 1);
        }
    }

    /// Has the next eviction look at the main queue first.
    pub fn begin_mains_turn(&mut self) {
        self.until_mains_turn = 0;
    }

    /// Whether it will, which it then no longer does.
    pub fn take_mains_turn(&mut self) -> bool {
        let is_due = self.until_mains_turn == 0;
        if is_due {
            self.until_mains_turn = MAIN_TURN;
        }
        is_due
    }

    /// The first frame of a queue.
    pub fn head(&self, queue: FrameQueue) -> Option<u32> {
        let queue = [&self.probation, &self.main][queue as usize];
        (!queue.is_empty()).then(|| queue.oldest())
    }

    /// Those of probation and the main queue.
    pub fn lengths(&self) -> [usize; 2] {
        [self.probation.len(), self.main.len()]
    }

    fn usual_look(&self, cache: &impl Cache) -> Look {
        let [probation, main] = cache.lengths(self.lengths());
        let is_short = probation <= (probation + main) / PROBATION_PART;
        Look::At(if is_short && main > 0 { FrameQueue::Main } else { FrameQueue::Probation })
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
