//! The bytes behind a lane's slots: a base that stays, and pieces that come and go at the end.

use onecopy_wire::{BLOCK_SIZE, Block};

use crate::Arena;

pub(super) struct Memory {
    base: Arena,
    base_slots: usize,
    pieces: Vec<Arena>,
    /// Every piece has two to this power of slots.
    piece_bits: u32,
}

impl Memory {
    pub fn new(base: Arena) -> Self {
        Self { base_slots: base.len() / BLOCK_SIZE, base, pieces: Vec::new(), piece_bits: 0 }
    }

    /// How many slots it would have with so many pieces.
    pub fn slots_with(&self, pieces: usize) -> usize {
        self.base_slots + (pieces << self.piece_bits)
    }

    pub fn slots(&self) -> usize {
        self.slots_with(self.pieces.len())
    }

    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    pub fn push(&mut self, piece: Arena) {
        let slots = piece.len() / BLOCK_SIZE;
        assert!(self.pieces.is_empty() || slots == 1 << self.piece_bits, "pieces are of one size");
        self.piece_bits = slots.ilog2();
        self.pieces.push(piece);
    }

    /// The last piece, if the first `slots` do without it.
    pub fn pop_beyond(&mut self, slots: usize) -> Option<Arena> {
        let fewer = self.pieces.len().checked_sub(1)?;
        (self.slots_with(fewer) >= slots).then(|| self.pieces.pop())?
    }

    pub fn block(&self, slot: u32) -> &Block {
        match self.locate(slot) {
            None => &self.base.as_chunks().0[slot as usize],
            Some((piece, at)) => &self.pieces[piece].as_chunks().0[at],
        }
    }

    pub fn block_mut(&mut self, slot: u32) -> &mut Block {
        match self.locate(slot) {
            None => &mut self.base.as_chunks_mut().0[slot as usize],
            Some((piece, at)) => &mut self.pieces[piece].as_chunks_mut().0[at],
        }
    }

    fn locate(&self, slot: u32) -> Option<(usize, usize)> {
        let beyond = (slot as usize).checked_sub(self.base_slots)?;
        Some((beyond >> self.piece_bits, beyond & ((1 << self.piece_bits) - 1)))
    }
}
