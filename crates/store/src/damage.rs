//! Damage on purpose, for tests of what happens next.

use std::path::Path;
use std::thread;
use std::time::Duration;

use onecopy_wire::BlockAddr;

use crate::device::{Buffer, Device, FILE_NAME, FileDevice};
use crate::error::{StoreError, Unusable};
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
