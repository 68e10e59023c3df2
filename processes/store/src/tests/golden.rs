//! The format does not change by accident, for instance with a type of another crate. The samples of
//! format 1 are in `sample.rs`.

use onecopy_server_rules::disk::{Cause, DiskRepair, Flaw, ShardState};
use onecopy_wire::nominees::Nominees;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{NodeId, ServerId, ShardId, Term, Version, VolumeId, checksum};

use super::driver::{Driver, block};
use super::medium::Medium;
use super::model::{Change, SHARDS, bytes};
use crate::device::Buffer;
use crate::format::{
    Body, EARLIER, Entry, Head, Lead, PageRef, Place, Position, Stamp, StampKind, Sum,
};
use crate::store::Filling;

/// The checksum of a file with every kind of entry and of place, and several pages.
fn known_history(is_version_6: bool) -> u64 {
    let medium = std::sync::Arc::new(Medium { is_version_6, ..Medium::default() });
    let mut driver = Driver::on(&medium);
    driver.write(0..1);
    driver.change(Change::Drop(VolumeId(1)));
    (0..400).for_each(|number| driver.write([number % 3]));
    driver.set(block(1), false);
    driver.change(Change::State(ShardId(2), Version(5), true));
    let (mut store, shard) = (driver.store, block(0).shard(SHARDS));
    store.set_flaw(shard, block(0), Some(Flaw { cause: Cause::Disputed, is_lost: true }));
    store.set_flaw(shard, block(2), Some(Flaw { cause: Cause::Unreadable, is_lost: false }));
    store.stage_missing(shard, block(2), Version(u64::MAX));
    store.flash.put(shard, (block(3), Version::ZERO), Filling::Erased);
    store.flash.put(shard, (block(3), Version::ZERO), Filling::Nothing);
    let old = Buffer(bytes(1)).into();
    store.flash.put(shard, (block(4), Version(7)), Filling::Bytes(old, Sum::Crc(0x4867_4bc7)));
    store.flash.set_stamp(StampKind::Round, Stamp { rounds: 3, salt: 4, has_ended: true });
    store.close().unwrap();
    let image: Vec<u8> = medium.image().durable.values().flat_map(|buffer| buffer.0).collect();
    checksum(&image).0
}

#[test]
fn a_known_history_gives_known_bytes() {
    let hint = "if older files no longer open, raise FORMAT_VERSION and update docs/disk-format.md";
    assert_eq!(known_history(true), 0x6e12eb9cc954f66e, "{hint}");
    assert_eq!(known_history(false), 0x673d530a79ad1e30, "{hint}");
    assert_eq!(postcard::to_stdvec(&Entry::Padding(vec![0; 2])).unwrap(), [17, 2, 0, 0]);
    assert_eq!(postcard::to_stdvec(&Entry::Salvaged(true)).unwrap(), [5, 1]);
    assert_eq!(postcard::to_stdvec(&Entry::Rereading(true)).unwrap(), [7, 1]);
    assert_eq!(postcard::to_stdvec(&Entry::Barriers).unwrap(), [10]);
    let held = [StampKind::ReachedFor(5), StampKind::RoundFor(6)];
    assert_eq!(postcard::to_stdvec(&held).unwrap(), [2, 5, 3, 6]);
    let (shard, place) = (ShardId(2).into(), Place::sound(Version(5), Body::Empty));
    let committed = Entry::Committed { shard, from: 3, to: 4 };
    assert_eq!(postcard::to_stdvec(&committed).unwrap(), [8, 2, 0, 3, 4]);
    let replaced = Entry::Replaced { shard, addr: 3, place, until: Some(6) };
    assert_eq!(postcard::to_stdvec(&replaced).unwrap(), [9, 2, 0, 3, 2, 5, 1, 6]);
    let mut state = ShardState::default();
    state.note(&Record::State {
        position: Version(9),
        term: Term(1),
        complete: true,
        receipts: None,
    });
    state.receipts.gaps.lost = Version(4);
    let with_gaps = postcard::to_stdvec(&Entry::state(ShardId(2), &state)).unwrap();
    assert_eq!(with_gaps, [11, 2, 0, 1, 9, 1, 0, 0, 0, 1, 0, 9, 4]);
    let id = |node| WriteId {
        node: NodeId(node),
        number: 0,
        confirmed_below: 0,
        fingerprint: Default::default(),
    };
    state.receipts.record(id(6), Version(1));
    let mut earlier = state.receipts.clone();
    earlier.record(id(7), Version(2));
    let mark = postcard::to_stdvec(&Entry::of_state(ShardId(2), &state, Some(&earlier))).unwrap();
    assert_eq!(mark, [12, 2, 0, 1, 9, 1, 0, 0, 0, 1, 0, 9, 4, 1, 7]);
    state.receipts.nominees = Nominees { revision: 5, epoch: 8, servers: vec![ServerId(3)] };
    let mark = postcard::to_stdvec(&Entry::of_state(ShardId(2), &state, Some(&earlier))).unwrap();
    assert_eq!(mark, [13, 2, 0, 1, 9, 1, 0, 0, 0, 1, 0, 9, 4, 1, 1, 7, 5, 8, 1, 3]);
    let write =
        Entry::Block { shard, addr: 3, place: Place::ERASED, write: None, replaced: Some(place) };
    assert_eq!(postcard::to_stdvec(&write).unwrap(), [0, 2, 0, 3, 1, 0, 1, 2, 5]);
}

#[test]
fn the_longest_head_fits() {
    let end = Position { offset: u64::MAX, slots: [u32::MAX; 2] };
    let earlier = EARLIER.map(|_| Some(PageRef { slots: end.slots, checksum: 0 }));
    let lead = Lead { first_entry: u16::MAX, earlier };
    let mut bytes = Buffer::ZERO;
    Head { commit: u64::MAX, lead, ..Head::empty(0, end) }.encode(&mut bytes);
    assert!(crate::format::verified_checksum(&bytes).is_some());
}
