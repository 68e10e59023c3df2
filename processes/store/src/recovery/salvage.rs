//! Makes a sound store of what is left of one that has lost pages, heads or the end of its file.
//!
//! Every entry that is left was once true, so a block has a version that it really had, and either
//! that version's bytes or none. But it may be an old one, so no shard counts as complete.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::BlockAddr;

use super::Recovered;
use super::rewrite::Rewrite;
use crate::device::{Device, Slot};
use crate::error::Unusable;
use crate::format::{Entry, Head, Place, decode};
use crate::index::addresses;
use crate::journal::Reader;
use crate::slot_set::Used;
use crate::space::runs;

pub fn salvage(device: &dyn Device, found: &mut Recovered) -> Result<(), Unusable> {
    let (size, mut used) = (device.slots()?, Used::heads());
    let page_slots = found.pages.iter().flat_map(|page| page.slots).filter(|&slot| slot < size);
    page_slots.for_each(|slot| _ = used.insert(slot));
    // A lost entry moved one block out of a slot, and a later one put something else there.
    let (mut reused, mut shared) = (BTreeSet::new(), BTreeSet::new());
    let block_slots = || found.catalog.index.slots().filter(|&slot| slot < size);
    reused.extend(block_slots().filter(|&slot| used.contains(slot)));
    shared.extend(block_slots().filter(|&slot| !used.insert(slot)));
    found.has_lost |= !shared.is_empty();

    let tenants = last_tenants(device, found, &(&shared - &reused))?;
    let is_gone =
        |addr, slot| slot >= size || shared.contains(&slot) && tenants.get(&slot) != Some(&addr);
    let index = &mut found.catalog.index;
    let gone =
        index.blocks().filter(|(_, addr, it)| it.slot().is_some_and(|it| is_gone(*addr, it)));
    for (shard, addr, place) in Vec::from_iter(gone) {
        index.replace(shard, addr, Place::missing(place.version, None));
    }
    // Its slot may have had another tenant since, whom only a checksum tells from it.
    found.catalog.replaced.retain(|place| {
        !place.condition().is_unconfirmed
            && place.slot().is_none_or(|slot| slot < size && used.insert(slot))
    });
    for key @ (_, slot) in Vec::from_iter(found.catalog.only_aside()) {
        if slot >= size || !used.insert(slot) {
            found.catalog.aside.0.remove(&key);
        }
    }
    found.catalog.replaced.end_missing(&found.catalog.index);
    if found.has_lost {
        mark_incomplete(found);
    }
    refill(device, &used)?;

    let rewrite = Rewrite::begin(device, &found.catalog, used)?;
    let (head, pages) =
        rewrite.finish(&found.catalog, found.head.store, found.head.end.page() + 1)?;
    found.head = Head { commit: found.head.commit, ..head };
    found.pages = pages;
    Ok(())
}

/// The block that the journal last put in each of `slots`.
fn last_tenants(
    device: &dyn Device,
    found: &Recovered,
    slots: &BTreeSet<Slot>,
) -> Result<BTreeMap<Slot, BlockAddr>, Unusable> {
    let mut tenants = BTreeMap::new();
    let mut note = |first, places: &[Place]| {
        for (addr, place) in addresses(BlockAddr(first)).zip(places) {
            tenants.extend(place.slot().filter(|slot| slots.contains(slot)).zip(Some(addr)));
        }
    };
    if !slots.is_empty() {
        let reader = Reader { device, head: &found.head };
        reader.read_surviving(found.head.start.offset, &mut |bytes| {
            decode(bytes, &mut |entry| match entry {
                Entry::Block { addr, place, .. } => note(addr, &[place]),
                Entry::Stripe { first, places, .. } => note(first, &places),
                _ => {}
            })
        })?;
    }
    Ok(tenants)
}

fn mark_incomplete(Recovered { catalog, .. }: &mut Recovered) {
    for (at, places) in catalog.index.stripes(Default::default()) {
        let state = catalog.states.entry(at.shard).or_default();
        state.position = places.iter().map(|place| place.version).fold(state.position, Ord::max);
    }
    catalog.states.values_mut().for_each(|state| state.complete = false);
    catalog.torn.clear();
    catalog.facts.is_salvaged = true;
}

/// An old version may lie in space that was given back, which must not pass for set aside later.
fn refill(device: &dyn Device, used: &Used) -> Result<(), Unusable> {
    let hollow =
        Vec::from_iter(device.holes()?.into_iter().flatten().filter(|&it| used.contains(it)));
    Ok(runs(&hollow).try_for_each(|run| device.set_aside(run))?)
}
