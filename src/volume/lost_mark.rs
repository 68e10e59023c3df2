//! What a raw image has in place of a lost block. Zeros would pass for a block that was never written.

use onecopy_wire::{BLOCK_SIZE, Block};

const START: &str = "onecopy: lost block ";

/// Lines of text. They name the block, so that an image that is stored in a volume stays data.
pub fn of(block: u64) -> Block {
    let line = format!("{START}{block}\n").into_bytes();
    std::array::from_fn::<_, BLOCK_SIZE, _>(|at| line[at % line.len()])
}

pub fn is_at(block: u64, bytes: &[u8]) -> bool {
    bytes.starts_with(START.as_bytes()) && bytes == of(block)
}
