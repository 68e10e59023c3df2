//! Compresses and expands one block.

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};
use onecopy_wire::{BLOCK_SIZE, Block};

/// A block that does not lose an eighth stays plain.
pub(super) const MAX_LEN: usize = BLOCK_SIZE - BLOCK_SIZE / 8;
/// Among 128 random bytes, about 100 values occur.
const RANDOM_VALUES: u8 = 88;

/// Room for whatever a block compresses to.
pub(super) type Buffer = [u8; get_maximum_output_size(BLOCK_SIZE)];

/// Tells encrypted or compressed bytes from a few samples, in a fiftieth of the time of trying.
pub(super) fn looks_random(block: &Block) -> bool {
    let mut seen = [0u8; 256];
    for part in block.as_chunks::<{ BLOCK_SIZE / 8 }>().0 {
        part[528..544].iter().for_each(|&byte| seen[usize::from(byte)] = 1);
    }
    seen.iter().fold(0u8, |sum, &it| sum.wrapping_add(it)) >= RANDOM_VALUES
}

/// `None` if that would save too little.
pub(super) fn compress<'a>(block: &Block, buffer: &'a mut Buffer) -> Option<&'a [u8]> {
    let len = compress_into(block, buffer).expect("the buffer fits any result");
    (len <= MAX_LEN).then(|| &buffer[..len])
}

/// Says whether the bytes made a whole block. They may be damaged even so.
pub(super) fn expand(compressed: &[u8], block: &mut Block) -> bool {
    decompress_into(compressed, block).is_ok_and(|len| len == BLOCK_SIZE)
}
