//! Damage on purpose, for tests of what happens next.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;
use std::{io, thread};

use onecopy_wire::{BLOCK_SIZE, BlockAddr};

use crate::device::{Buffer, Device, FILE_NAME, FileDevice};
use crate::error::{StoreError, Unusable};
use crate::format::{HEAD_MAGIC, PAGE_MAGIC};
use crate::index::Cursor;
use crate::recovery::Recovered;
use crate::store::SEAL_DELAY;

/// For tests: flips bits in the stored bytes of a block. Says whether the block has any.
/// The store may be open in another process.
pub fn damage_block(dir: &Path, addr: BlockAddr) -> Result<bool, StoreError> {
    let path = dir.join(FILE_NAME);
    damage(&path, addr).map_err(|why| why.at(&path))
}

fn damage(path: &Path, addr: BlockAddr) -> Result<bool, Unusable> {
    let device = FileDevice::open(path, Duration::ZERO)?;
    let is_stopped = device.lock().is_ok();
    let mut found = Recovered::read(&device)?;
    // Another commit must follow the block's, or the damage would pass for a torn write.
    if is_stopped {
        found.settle(&device)?;
    } else {
        thread::sleep(5 * SEAL_DELAY);
    }
    let index = &found.catalog.index;
    let stripe = index.stripes(Cursor::default()).find(|(at, _)| at.addr.stripe() == addr.stripe());
    let Some(slot) = stripe.and_then(|(at, _)| index.get(at.shard, addr).slot()) else {
        return Ok(false);
    };
    let mut buffer = [Buffer::ZERO];
    device.read(slot, &mut buffer[0])?;
    buffer[0].0[..64].iter_mut().for_each(|byte| *byte = byte.wrapping_add(1));
    device.write(&[slot], &buffer)?;
    device.sync()?;
    Ok(true)
}

/// For tests: flips a bit in one of every `gap` blocks of a stopped store. Returns how many blocks
/// it may hold, as a freed slot looks like one.
pub fn damage_one_in(gap: u64, dir: &Path) -> io::Result<u64> {
    let file = File::options().read(true).write(true).open(dir.join(FILE_NAME))?;
    let (mut slot, mut stored) = ([0; BLOCK_SIZE], 0);
    for offset in (0..file.metadata()?.len()).step_by(BLOCK_SIZE) {
        file.read_exact_at(&mut slot, offset)?;
        let is_journal = [HEAD_MAGIC, PAGE_MAGIC].iter().any(|it| slot[4..].starts_with(it));
        if !is_journal && slot != Buffer::ZERO.0 {
            if stored % gap == 0 {
                file.write_all_at(&[slot[0] ^ 1], offset)?;
            }
            stored += 1;
        }
    }
    Ok(stored)
}
