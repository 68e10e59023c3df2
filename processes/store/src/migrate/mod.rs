//! Turns a store of format 1 into one of format 2.
//!
//! Only the journal is written anew. Blocks keep their slots and their CRCs, so none is read, and no
//! rot gets a fresh checksum. The file is format 1 until the first new head is durable.
//!
//! A power cut may tear an old head as it is replaced, and that must not look like the rot of a
//! later commit's. So a copy of the newest goes to a free slot first, and vouches for it.

pub mod format1;
mod in_the_way;
mod repeats;

use std::{iter, mem};

use onecopy_os::random;

use self::format1::{Contents, HEADS, Heads};
pub use self::in_the_way::ACCEPT_DAMAGE;
use self::in_the_way::InTheWay;
pub use self::repeats::do_crcs_repeat;
use crate::device::{Buffer, Device, Slot, read_any};
use crate::error::Unusable;
use crate::format::{RING, is_head_slot};
use crate::recovery::Recovered;
use crate::recovery::rewrite::Rewrite;
use crate::slot_set::Used;

/// A store of format 1 that has its last commit.
struct Old {
    contents: Contents,
    /// All that another attempt would read.
    used: Used,
    has_head_copy: bool,
    in_the_way: InTheWay,
}

/// Fails if [`migrate`] would refuse the store. Only reads.
pub fn check(device: &dyn Device, heads: Heads, accepts_damage: bool) -> Result<(), Unusable> {
    read_old(device, heads, accepts_damage).map(drop)
}

fn read_old(device: &dyn Device, heads: Heads, accepts_damage: bool) -> Result<Old, Unusable> {
    let (needs_head_copy, written_last) = (heads.lacks_one(), heads.check_last_commit(device)?);
    let contents = heads.contents(device)?;
    let mut used = used_slots(device, &contents)?;
    written_last.into_iter().for_each(|slot| _ = used.insert(slot));
    if needs_head_copy {
        let copy = find_in_free_slots(device, &used, &contents.head.1)?;
        used.insert(copy.ok_or(Unusable::BadLastCommit)?);
    }
    let in_the_way = InTheWay::read(device, &contents.catalog, accepts_damage)?;
    Ok(Old { contents, used, has_head_copy: needs_head_copy, in_the_way })
}

fn find_in_free_slots(
    device: &dyn Device,
    used: &Used,
    bytes: &Buffer,
) -> Result<Option<Slot>, Unusable> {
    let (size, mut next) = (device.slots()?, 0);
    let holes = device.holes()?.into_iter().chain(iter::once(size..size));
    let written = holes.flat_map(|hole| mem::replace(&mut next, hole.end)..hole.start);
    let mut outcome = Ok(None);
    for slot in written.filter(|&slot| !used.contains(slot)) {
        match read_any(device, &[slot], |it| (it.0 == bytes.0).then_some(slot)) {
            Ok(None) => {}
            Ok(found) => return Ok(found),
            failure => outcome = failure,
        }
    }
    outcome
}

fn used_slots(device: &dyn Device, contents: &Contents) -> Result<Used, Unusable> {
    let (catalog, pages) = (&contents.catalog, contents.pages.iter().copied());
    let (size, mut used) = (device.slots()?, Used::heads());
    for slot in catalog.index.slots().chain(pages).filter(|&slot| !is_head_slot(slot)) {
        if slot >= size {
            return Err(Unusable::CUT_SHORT);
        }
        if !used.insert(slot) {
            return Err(Unusable::Damaged("its journal gives one slot two uses"));
        }
    }
    Ok(used)
}

pub fn migrate(
    device: &dyn Device,
    heads: Heads,
    accepts_damage: bool,
) -> Result<Recovered, Unusable> {
    let Old { contents, used, has_head_copy, in_the_way } =
        read_old(device, heads, accepts_damage)?;
    let Contents { head: (slot, old_head), mut catalog, .. } = contents;
    tracing::info!("migrating the store to format 2");
    device.sync()?;
    let mut rewrite = Rewrite::begin(device, &catalog, used)?;
    if !has_head_copy {
        rewrite.put_aside(&old_head)?;
    }
    // The other head must not be the only one left, so it goes first.
    device.write(&[(slot ^ 1, Buffer(old_head.0).into())])?;
    device.sync()?;

    in_the_way.move_away(&mut catalog, &mut rewrite);
    let (mut head, pages) = rewrite.finish(&catalog, random::number(), 0)?;
    // The ring's other slots hold blocks and pages of format 1, until no old head is left.
    for slot in HEADS {
        let mut bytes = Buffer::ZERO;
        (head.commit, head.in_flight) = (slot.into(), RING as u8 - 1);
        head.encode(&mut bytes);
        device.write(&[(slot, bytes.into())])?;
        device.sync()?;
    }
    Ok(Recovered::rewritten(head, pages, catalog))
}
