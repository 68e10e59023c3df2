//! The order in which frames come up for eviction.
//!
//! It is CLOCK's circle as a linked list. Recalls free frames anywhere, and in an array the block
//! that refills one could lie just ahead of the hand, and be evicted at once.

#[derive(Clone, Copy)]
struct Neighbours {
    older: u32,
    newer: u32,
}

/// A queue of frame indexes, from which any can be removed.
pub(super) struct Rotation {
    /// One for each frame, and a last one that closes the circle.
    links: Vec<Neighbours>,
    end: u32,
    len: usize,
}

impl Rotation {
    /// An empty queue for indexes below `frames`.
    pub fn new(frames: u32) -> Self {
        let links = vec![Neighbours { older: frames, newer: frames }; frames as usize + 1];
        Self { links, end: frames, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The head of the queue, which must not be empty.
    pub fn oldest(&self) -> u32 {
        self.links[self.end as usize].newer
    }

    /// Adds an index that is not in the queue.
    pub fn push_newest(&mut self, frame: u32) {
        let older = self.links[self.end as usize].older;
        self.join(older, frame);
        self.join(frame, self.end);
        self.len += 1;
    }

    /// Removes an index that is in the queue.
    pub fn remove(&mut self, frame: u32) {
        let Neighbours { older, newer } = self.links[frame as usize];
        self.join(older, newer);
        self.len -= 1;
    }

    fn join(&mut self, older: u32, newer: u32) {
        self.links[older as usize].newer = newer;
        self.links[newer as usize].older = older;
    }
}
