//! Reads a commit's blocks back, and writes those that the device has spoiled again.
//!
//! One that stays spoiled is only reported. If it failed the commit, it would stop the shards that
//! have a mirror too, and every read.

use std::io;

use onecopy_server_rules::disk::{REWRITES, ReadBack};
use onecopy_wire::{ShardId, Version};

use crate::device::{Buffer, Device, Write, load};

/// How many are read together, which bounds the memory.
const BATCH: usize = 256;

/// A block that a lane wants read back.
pub struct NewBlock {
    pub lane: usize,
    pub shard: ShardId,
    pub version: Version,
    pub write: Write,
    pub found: ReadBack,
}

/// Blocks. Call it once they are flushed.
pub fn read_back(device: &dyn Device, blocks: &mut [NewBlock]) -> io::Result<()> {
    let mut spoiled = read(device, blocks.iter_mut().collect(), ReadBack::Intact);
    for _ in 0..REWRITES {
        if !spoiled.is_empty() {
            device.commit(&Vec::from_iter(spoiled.iter().map(|it| it.write.clone())), &[])?;
            spoiled = read(device, spoiled, ReadBack::Rewritten);
        }
    }
    Ok(())
}

/// Notes the good ones as `if_good`, and returns the others.
fn read<'a>(
    device: &dyn Device,
    mut blocks: Vec<&'a mut NewBlock>,
    if_good: ReadBack,
) -> Vec<&'a mut NewBlock> {
    for batch in blocks.chunks_mut(BATCH) {
        let slots = Vec::from_iter(batch.iter().map(|it| it.write.0));
        let mut buffers = vec![Buffer::ZERO; slots.len()];
        let has_all = device.read_all(&slots, &mut buffers).is_ok();
        for (block, got) in batch.iter_mut().zip(&buffers) {
            let (slot, given) = &block.write;
            // An error does not say whose it is.
            let is_good = match has_all {
                true => got.0 == given.0,
                false => load(device, *slot).is_ok_and(|got| got.0 == given.0),
            };
            block.found = if is_good { if_good } else { ReadBack::Spoiled };
        }
    }
    blocks.retain(|it| it.found == ReadBack::Spoiled);
    blocks
}
