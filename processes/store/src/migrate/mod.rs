//! Turns a store of format 1 into one of format 2.
//!
//! Only the journal is written anew. Blocks keep their slots and their CRCs, so none is read, and no
//! rot gets a fresh checksum. The file is format 1 until the first new head is durable.
//!
//! A power cut may tear an old head as it is replaced, and that must not look like the rot of a
//! later commit's. So a copy of the newest goes to a free slot first, and vouches for it.

pub mod format1;

use std::{iter, mem};

use onecopy_os::random;

use self::format1::{Contents, HEADS, Heads};
use crate::catalog::Catalog;
use crate::device::{Buffer, Device, Slot, read_any};
use crate::error::Unusable;
use crate::format::{Body, Location, Place, RING, is_head_slot};
use crate::recovery::Recovered;
use crate::recovery::misreads::{check_always, try_patterns};
use crate::recovery::rewrite::Rewrite;
use crate::slot_set::Used;

/// A store of format 1 that has its last commit.
struct Old {
    contents: Contents,
    /// All that another attempt would read.
    used: Used,
    has_head_copy: bool,
}

/// Fails if the last commit does not read back. Only reads.
pub fn check(device: &dyn Device, heads: Heads) -> Result<(), Unusable> {
    match heads.lacks_one() {
        true => read_old(device, heads).map(drop),
        false => heads.check_last_commit(device).map(drop),
    }
}

fn read_old(device: &dyn Device, heads: Heads) -> Result<Old, Unusable> {
    let (needs_head_copy, written_last) = (heads.lacks_one(), heads.check_last_commit(device)?);
    let contents = heads.contents(device)?;
    let mut used = used_slots(device, &contents)?;
    written_last.into_iter().for_each(|slot| _ = used.insert(slot));
    if needs_head_copy {
        let copy = find_in_free_slots(device, &used, &contents.head.1)?;
        used.insert(copy.ok_or(Unusable::BadLastCommit)?);
    }
    Ok(Old { contents, used, has_head_copy: needs_head_copy })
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
            return Err(Unusable::Damaged("the file is cut short"));
        }
        if !used.insert(slot) {
            return Err(Unusable::Damaged("its journal gives one slot two uses"));
        }
    }
    Ok(used)
}

pub fn migrate(device: &dyn Device, heads: Heads) -> Result<Recovered, Unusable> {
    let Old { contents, used, has_head_copy } = read_old(device, heads)?;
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

    make_way_for_heads(device, &old_head, &mut catalog, &mut rewrite)?;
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

/// Copies the blocks that lie in the ring's slots elsewhere.
fn make_way_for_heads(
    device: &dyn Device,
    old_head: &Buffer,
    catalog: &mut Catalog,
    rewrite: &mut Rewrite<'_>,
) -> Result<(), Unusable> {
    let blocks = catalog.index.blocks();
    let in_the_way = blocks.filter(|(_, _, place)| place.slot().is_some_and(is_head_slot));
    for (shard, addr, place) in Vec::from_iter(in_the_way) {
        let old = place.location().expect("it has a slot");
        let bytes = read_any(device, &[old.slot], Some)?;
        if let Some(wrong) = bytes.as_ref().filter(|it| !old.sum.matches(&it.0)) {
            // Its neighbours have just been written, so they show whether the device misreads.
            check_always(device, &HEADS, |it| it.0 == old_head.0)?;
            check_always(device, &[old.slot], |it| it.0 == wrong.0)?;
            // A head would take the slot anyway, and a refusal saves the blocks after it.
            try_patterns(device, old.slot, || Ok(()))?;
        }
        let moved = bytes.map(|bytes| {
            let slot = rewrite.space.take();
            rewrite.group.add(slot, bytes.into());
            Place { body: Body::At(Location { slot, ..old }), ..place }
        });
        catalog.index.replace(shard, addr, moved.unwrap_or(Place::missing(place.version, None)));
    }
    Ok(())
}
