//! The order in which frames come up for eviction.
//!
//! It is CLOCK's circle as a linked list. Recalls free frames anywhere, and in an array the block
//! that refills one could lie just ahead of the hand, and be evicted at once.

/// The place that closes the circle. A frame's is its index plus one.
const END: u32 = 0;

#[derive(Clone, Copy, Default)]
struct Neighbours {
    older: u32,
    newer: u32,
}

/// A queue of frame indexes, from which any can be removed.
pub struct Rotation {
    /// By place.
    links: Vec<Neighbours>,
    len: usize,
}

impl Rotation {
    /// An empty queue, with memory for the indexes below `frames`.
    pub fn new(frames: u32) -> Self {
        let mut links = Vec::with_capacity(frames as usize + 1);
        links.push(Neighbours::default());
        Self { links, len: 0 }
    }

    /// Gets memory for the indexes below `frames`.
    pub fn reserve(&mut self, frames: u32) {
        self.links.reserve((frames as usize + 1).saturating_sub(self.links.len()));
    }

    /// How many are in the queue.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The head of the queue, which must not be empty.
    pub fn oldest(&self) -> u32 {
        self.links[END as usize].newer - 1
    }

    /// Adds an index that is not in the queue.
    pub fn push_newest(&mut self, frame: u32) {
        let place = frame + 1;
        if self.links.len() <= place as usize {
            self.links.resize(place as usize + 1, Neighbours::default());
        }
        self.join(self.links[END as usize].older, place);
        self.join(place, END);
        self.len += 1;
    }

    /// Removes an index that is in the queue.
    pub fn remove(&mut self, frame: u32) {
        let Neighbours { older, newer } = self.links[frame as usize + 1];
        self.join(older, newer);
        self.len -= 1;
    }

    fn join(&mut self, older: u32, newer: u32) {
        self.links[older as usize].newer = newer;
        self.links[newer as usize].older = older;
    }
}
