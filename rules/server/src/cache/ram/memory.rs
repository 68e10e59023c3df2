//! The bytes behind a lane's frames: a base that stays, and pieces that come and go at the end.

use onecopy_wire::{BLOCK_SIZE, Block};

use crate::Arena;

pub(super) struct Memory {
    base: Arena,
    base_frames: usize,
    pieces: Vec<Arena>,
    /// Every piece has two to this power of frames.
    piece_bits: u32,
}

impl Memory {
    pub fn new(base: Arena) -> Self {
        Self { base_frames: base.len() / BLOCK_SIZE, base, pieces: Vec::new(), piece_bits: 0 }
    }

    /// How many frames it would have with so many pieces.
    pub fn frames_with(&self, pieces: usize) -> usize {
        self.base_frames + (pieces << self.piece_bits)
    }

    pub fn frames(&self) -> usize {
        self.frames_with(self.pieces.len())
    }

    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    pub fn push(&mut self, piece: Arena) {
        let frames = piece.len() / BLOCK_SIZE;
        assert!(self.pieces.is_empty() || frames == 1 << self.piece_bits, "pieces are of one size");
        self.piece_bits = frames.ilog2();
        self.pieces.push(piece);
    }

    /// The last piece, if the first `frames` do without it.
    pub fn pop_beyond(&mut self, frames: usize) -> Option<Arena> {
        let fewer = self.pieces.len().checked_sub(1)?;
        (self.frames_with(fewer) >= frames).then(|| self.pieces.pop())?
    }

    pub fn block(&self, frame: u32) -> &Block {
        match self.locate(frame) {
            None => &self.base.as_chunks().0[frame as usize],
            Some((piece, at)) => &self.pieces[piece].as_chunks().0[at],
        }
    }

    pub fn block_mut(&mut self, frame: u32) -> &mut Block {
        match self.locate(frame) {
            None => &mut self.base.as_chunks_mut().0[frame as usize],
            Some((piece, at)) => &mut self.pieces[piece].as_chunks_mut().0[at],
        }
    }

    fn locate(&self, frame: u32) -> Option<(usize, usize)> {
        let beyond = (frame as usize).checked_sub(self.base_frames)?;
        Some((beyond >> self.piece_bits, beyond & ((1 << self.piece_bits) - 1)))
    }
}
