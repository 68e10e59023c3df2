//! Turns a store of format 1 into one of format 2.
//!
//! Only the journal is written anew. Blocks keep their slots and their CRCs, so none is read, and no
//! rot gets a fresh checksum. The file is format 1 until the first new head is durable.

use onecopy_os::random;

use super::Recovered;
use super::rewrite::Rewrite;
use crate::catalog::Catalog;
use crate::device::{Buffer, Device, read_any};
use crate::error::Unusable;
use crate::format::{Body, Location, Place, RING, is_head_slot};
use crate::format1::{Contents, HEADS, Heads};
use crate::slot_set::Used;

pub fn migrate(device: &dyn Device, heads: Heads) -> Result<Recovered, Unusable> {
    heads.check_last_commit(device)?;
    let Contents { head: (slot, old_head), pages, mut catalog } = heads.contents(device)?;
    let (size, mut used) = (device.slots()?, Used::heads());
    for slot in catalog.index.slots().chain(pages).filter(|&slot| !is_head_slot(slot)) {
        if slot >= size {
            return Err(Unusable::Damaged("the file is cut short"));
        }
        if !used.insert(slot) {
            return Err(Unusable::Damaged("its journal gives one slot two uses"));
        }
    }
    tracing::info!("migrating the store to format 2");
    // The other head may refer to slots that are about to be written, so it goes first.
    device.sync()?;
    device.write(&[(slot ^ 1, old_head.into())])?;
    device.sync()?;

    let mut rewrite = Rewrite::begin(device, &catalog, used)?;
    make_way_for_heads(device, &mut catalog, &mut rewrite);
    let (mut head, pages) = rewrite.finish(&catalog, random::number(), 0)?;
    // The ring's other slots hold blocks and pages of format 1, until no old head is left.
    for slot in HEADS {
        let mut bytes = Buffer::ZERO;
        (head.commit, head.in_flight) = (slot.into(), RING as u8 - 1);
        head.encode(&mut bytes);
        device.write(&[(slot, bytes.into())])?;
        device.sync()?;
    }
    let next_commit = head.commit + 1;
    Ok(Recovered { next_commit, head, pages, catalog, has_lost: false, damaged_heads: 0 })
}

/// Copies the blocks that lie in the ring's slots elsewhere.
fn make_way_for_heads(device: &dyn Device, catalog: &mut Catalog, rewrite: &mut Rewrite<'_>) {
    let blocks = catalog.index.blocks();
    let in_the_way = blocks.filter(|(_, _, place)| place.slot().is_some_and(is_head_slot));
    for (shard, addr, place) in Vec::from_iter(in_the_way) {
        let old = place.location().expect("it has a slot");
        let moved = read_any(device, &[old.slot], Some).map(|bytes| {
            let slot = rewrite.space.take();
            rewrite.group.add(slot, bytes.into());
            Place { body: Body::At(Location { slot, ..old }), ..place }
        });
        catalog.index.replace(shard, addr, moved.unwrap_or(Place::missing(place.version, None)));
    }
}
