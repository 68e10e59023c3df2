//! A lane's memory in block-sized frames: which are free, and what each of the others is for.

use onecopy_policy::Rotation;

use super::memory::Memory;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Usage {
    Free,
    /// The block of this slot.
    Plain(u32),
    /// The same, while it waits to be compressed.
    Queued(u32),
    /// The `nth` frame of a size class.
    Class {
        class: u8,
        nth: u32,
    },
}

pub(super) struct Frames {
    pub memory: Memory,
    /// How many may be used.
    capacity: usize,
    /// Of those that were ever used.
    usages: Vec<Usage>,
    free: Vec<u32>,
    queue: Rotation,
}

impl Frames {
    pub fn new(memory: Memory) -> Self {
        let capacity = memory.frames();
        let (usages, free) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self { memory, capacity, usages, free, queue: Rotation::new(capacity as u32) }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    pub fn used(&self) -> usize {
        self.usages.len() - self.free.len()
    }

    pub fn vacant(&self) -> usize {
        self.capacity - self.used()
    }

    pub fn usage(&self, frame: u32) -> Usage {
        self.usages[frame as usize]
    }

    /// The frame that was freed last, which may still be in the processor's cache.
    pub fn take(&mut self, usage: Usage) -> u32 {
        let frame = self.free.pop().unwrap_or_else(|| {
            assert!(self.usages.len() < self.capacity, "a frame is vacant");
            self.usages.push(Usage::Free);
            self.usages.len() as u32 - 1
        });
        self.assign(frame, usage);
        frame
    }

    /// Its bytes stay until it is taken again.
    pub fn release(&mut self, frame: u32) {
        self.assign(frame, Usage::Free);
        self.free.push(frame);
    }

    /// A frame that is queued anew goes to the back.
    pub fn assign(&mut self, frame: u32, usage: Usage) {
        // With nothing queued, a hit need not wait for the old value.
        if !self.queue.is_empty() && matches!(self.usage(frame), Usage::Queued(_)) {
            self.queue.remove(frame);
        }
        if let Usage::Queued(_) = usage {
            self.queue.push_newest(frame);
        }
        self.usages[frame as usize] = usage;
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// The frame that has been queued for longest, and its slot.
    pub fn first_queued(&self) -> (u32, u32) {
        let frame = self.queue.oldest();
        let Usage::Queued(slot) = self.usage(frame) else { unreachable!("it is in the queue") };
        (frame, slot)
    }

    pub fn grow(&mut self, capacity: usize) {
        self.capacity = capacity;
        self.usages.reserve(capacity - self.usages.len());
        self.free.reserve(capacity - self.free.len());
        self.queue.reserve(capacity as u32);
    }

    /// The least capacity, down to `target`, that leaves no more than `most` frames to be moved.
    pub fn step_towards(&self, target: usize, most: usize) -> usize {
        let tail = (target..self.usages.len()).rev();
        let stays = tail.filter(|&it| self.usages[it] != Usage::Free).nth(most);
        stays.map_or(target, |frame| frame + 1)
    }

    /// Moves the frames from `capacity` on to free ones below. Gives each one's use and new number.
    pub fn shrink(&mut self, capacity: usize) -> Vec<(Usage, u32)> {
        self.free.retain(|&frame| (frame as usize) < capacity);
        let mut moves = Vec::new();
        for from in capacity as u32..self.usages.len() as u32 {
            let usage = self.usage(from);
            if usage != Usage::Free {
                let to = self.free.pop().expect("the frames in use fit");
                self.assign(from, Usage::Free);
                self.assign(to, usage);
                *self.memory.block_mut(to) = *self.memory.block(from);
                moves.push((usage, to));
            }
        }
        self.usages.truncate(capacity);
        self.capacity = capacity;
        moves
    }
}
