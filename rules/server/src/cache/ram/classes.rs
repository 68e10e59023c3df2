//! Where compressed blocks lie. Those of about one size make a class, and lie end to end in its
//! frames. The last fills each hole at once, so frames come free whole, whatever the data turns into.

use std::num::NonZeroU16;
use std::ops::Range;

use onecopy_wire::{BLOCK_SIZE, copy};

use super::codec::MAX_LEN;
use super::frames::{Frames, Usage};

/// The most blocks for each frame. This bounds the directory, and what a volume of zeros can take.
pub(super) const MAX_RATIO: usize = 4;
const MIN_SIZE: usize = BLOCK_SIZE / MAX_RATIO;
/// From one class's size to the next.
const STEP: usize = 128;
const CLASSES: usize = (MAX_LEN - MIN_SIZE) / STEP + 1;

/// A compressed block's length, and its position in the class for that length.
#[derive(Clone, Copy)]
pub(super) struct Cell {
    /// Never zero, so that a slot needs no more bytes to say whether it has a cell.
    len: NonZeroU16,
    pub index: u32,
}

impl Cell {
    pub fn new(len: usize, index: u32) -> Self {
        Self { len: NonZeroU16::new(len as u16).expect("no block compresses to nothing"), index }
    }

    fn len(self) -> usize {
        self.len.get().into()
    }

    /// The bytes that it takes up.
    pub fn size(self) -> usize {
        MIN_SIZE + self.class() * STEP
    }

    fn class(self) -> usize {
        self.len().saturating_sub(MIN_SIZE).div_ceil(STEP)
    }
}

#[derive(Default)]
struct Class {
    frames: Vec<u32>,
    /// For each cell.
    slots: Vec<u32>,
}

pub(super) struct Classes {
    classes: Vec<Class>,
    blocks: usize,
}

impl Classes {
    pub fn new() -> Self {
        Self { classes: (0..CLASSES).map(|_| Class::default()).collect(), blocks: 0 }
    }

    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// Takes a frame at most.
    pub fn insert(&mut self, frames: &mut Frames, slot: u32, bytes: &[u8]) -> Cell {
        let mut cell = Cell::new(bytes.len(), 0);
        let class = &mut self.classes[cell.class()];
        cell.index = class.slots.len() as u32;
        class.slots.push(slot);
        if class.slots.len() * cell.size() > class.frames.len() * BLOCK_SIZE {
            let (id, nth) = (cell.class() as u8, class.frames.len() as u32);
            class.frames.push(frames.take(Usage::Class { class: id, nth }));
        }
        self.blocks += 1;
        self.write(frames, cell, bytes);
        cell
    }

    /// Gives the slot whose block has moved into the cell, if any has.
    pub fn remove(&mut self, frames: &mut Frames, cell: Cell) -> Option<u32> {
        let last = self.classes[cell.class()].slots.len() as u32 - 1;
        if cell.index != last {
            let whole = Cell::new(cell.size(), last);
            let buffer = &mut [0; MAX_LEN];
            let bytes = self.read(frames, whole, buffer);
            self.write(frames, cell, bytes);
        }
        let class = &mut self.classes[cell.class()];
        class.slots.swap_remove(cell.index as usize);
        if (class.slots.len() * cell.size()).div_ceil(BLOCK_SIZE) < class.frames.len() {
            frames.release(class.frames.pop().expect("it has more than it needs"));
        }
        self.blocks -= 1;
        class.slots.get(cell.index as usize).copied()
    }

    pub fn read<'a>(&self, frames: &Frames, cell: Cell, buffer: &'a mut [u8]) -> &'a [u8] {
        for (frame, there, here) in self.stretches(cell, cell.len()) {
            copy::fill(&mut buffer[here], &frames.memory.block(frame)[there]);
        }
        &buffer[..cell.len()]
    }

    pub fn write(&self, frames: &mut Frames, cell: Cell, bytes: &[u8]) {
        for (frame, there, here) in self.stretches(cell, bytes.len()) {
            copy::fill(&mut frames.memory.block_mut(frame)[there], &bytes[here]);
        }
    }

    /// The frame and offset at which each of a cell's stretches starts.
    pub fn starts(&self, cell: Cell) -> impl Iterator<Item = (u32, usize)> {
        self.stretches(cell, cell.len()).map(|(frame, there, _)| (frame, there.start))
    }

    pub fn set_slot(&mut self, cell: Cell, slot: u32) {
        self.classes[cell.class()].slots[cell.index as usize] = slot;
    }

    pub fn set_frame(&mut self, class: u8, nth: u32, frame: u32) {
        self.classes[usize::from(class)].frames[nth as usize] = frame;
    }

    /// Gives back the memory of classes that were once much larger.
    pub fn trim(&mut self) {
        for list in self.classes.iter_mut().flat_map(|it| [&mut it.frames, &mut it.slots]) {
            if list.capacity() > 4 * list.len().max(16) {
                list.shrink_to(2 * list.len());
            }
        }
    }

    /// A cell's first `len` bytes, which may run on into a second frame: each frame, the range in
    /// it, and the range of the bytes.
    fn stretches(
        &self,
        cell: Cell,
        len: usize,
    ) -> impl Iterator<Item = (u32, Range<usize>, Range<usize>)> {
        let (frames, start) =
            (&self.classes[cell.class()].frames, cell.index as usize * cell.size());
        let (nth, at) = (start / BLOCK_SIZE, start % BLOCK_SIZE);
        let head = len.min(BLOCK_SIZE - at);
        let tail = (head < len).then(|| (frames[nth + 1], 0..len - head, head..len));
        std::iter::once((frames[nth], at..at + head, 0..head)).chain(tail)
    }
}
