//! The writers that were ousted before the one that the control block names.
//!
//! A committer whose answer was lost learns the outcome from them. Each is a count and a
//! [record](crate::control::Files::record_of), in a ring of blocks. One is put there before the control block drops it.

use std::ops::Range;

use onecopy_client::{BLOCK_SIZE, Placement, Volume, WriteOptions};

use crate::control::Ousted;
use crate::error::Result;

const RING: Range<u64> = 2..16;
const ENTRY: usize = 16;
const PER_BLOCK: u64 = (BLOCK_SIZE / ENTRY) as u64;

/// The block of the writer with this count, and its bytes there.
fn place(count: u64) -> (u64, Range<usize>) {
    let start = (count % PER_BLOCK) as usize * ENTRY;
    (RING.start + count / PER_BLOCK % (RING.end - RING.start), start..start + ENTRY)
}

fn decode(entry: &[u8]) -> Ousted {
    let word = |index: usize| u64::from_le_bytes(entry.as_chunks().0[index]);
    Ousted { count: word(0), last: word(1) }
}

/// What follows `known` once `writer` is ousted.
pub fn add(volume: &Volume, known: Ousted, writer: u64) -> Result<Ousted> {
    let (block, entry) = place(known.count);
    loop {
        let page = volume.scan(block)?;
        if decode(&page[entry.clone()]).count >= known.count {
            return Ok(Ousted { count: known.count + 1, last: writer });
        }
        let mut bytes = *page;
        let words = [known.count, known.last].map(u64::to_le_bytes);
        bytes[entry.clone()].copy_from_slice(words.as_flattened());
        let options =
            WriteOptions { placement: Placement::Uncached, if_version: Some(page.version()) };
        match volume.write_with(block, &bytes, options) {
            Ok(_) | Err(onecopy_client::Error::Conflict { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// Whether `writer` was ousted between `before` and `now`. `None` if the ring has come round since.
pub fn includes(volume: &Volume, writer: u64, before: Ousted, now: Ousted) -> Result<Option<bool>> {
    if now.count > before.count && now.last == writer {
        return Ok(Some(true));
    }
    let mut is_whole = true;
    for count in before.count + 1..now.count {
        let (block, entry) = place(count);
        let found = decode(&volume.scan(block)?[entry]);
        if found.last == writer {
            return Ok(Some(true));
        }
        is_whole &= found.count == count;
    }
    Ok(is_whole.then_some(false))
}
