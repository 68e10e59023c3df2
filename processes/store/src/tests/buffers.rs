//! A written block has one buffer, from its check to the device.

use std::ptr;

use onecopy_server_rules::disk::{DiskBlocks, Intact, Loaded};
use onecopy_wire::peer::Record;
use onecopy_wire::{Block, Checksum, Content, ShardId, Time, Version};

use super::driver::block;
use super::medium::{Image, Medium};
use super::model::{bytes, commit_all};
use crate::Tiers;

const SHARD: ShardId = ShardId(0);

fn write(store: &mut Tiers, version: u64, content: Content<'_>) {
    let (addr, version) = (block(0), Version(version));
    let record_id = store.stage(SHARD, &Record::Copy { addr, version, content: Some(content) });
    store.publish(record_id);
}

/// Where the block's bytes are, and what. Its last write must not have been polled for.
fn read(store: &mut Tiers) -> Option<(*const Block, Block)> {
    store.read(SHARD, block(0), 0);
    store.poll(Time::ZERO).unwrap();
    let read = store.next_read(Time::ZERO).unwrap();
    let Loaded::Data(found) = read.loaded() else { return None };
    let found = (ptr::from_ref(found.bytes.0), *found.bytes.0);
    store.recycle(read);
    Some(found)
}

#[test]
fn a_block_that_was_taken_in_is_not_copied_again_and_its_buffer_is_reused_only_once_it_is_free() {
    let mut store = Medium::of(Image::default()).open().unwrap();
    commit_all(&mut store);
    let mut pending: Vec<Intact> = Vec::new();
    let mut addresses = Vec::new();
    for version in 1..100 {
        let intact = store.take_in(Content::of(&bytes(version))).unwrap();
        write(&mut store, version, intact.content());
        let address = ptr::from_ref(intact.content().bytes.0);
        assert!(read(&mut store) == Some((address, bytes(version))));
        addresses.push(address);
        pending.push(intact);
        assert!(pending.iter().all(|it| it.content().is_intact()));
        pending.drain(..pending.len().saturating_sub(if version < 50 { 3 } else { 0 }));
    }
    addresses.sort();
    addresses.dedup();
    assert!(addresses.len() < 60, "{} buffers", addresses.len());
}

#[test]
fn only_the_very_content_that_was_taken_in_is_spared_its_check() {
    let mut store = Medium::of(Image::default()).open().unwrap();
    let (good, other) = (bytes(1), bytes(2));
    assert!(store.take_in(Content { checksum: Checksum(7), ..Content::of(&good) }).is_none());

    let intact = store.take_in(Content::of(&good)).unwrap();
    write(&mut store, 1, Content { checksum: Checksum(7), ..intact.content() });
    assert!(read(&mut store).is_none());

    let intact = store.take_in(Content::of(&good)).unwrap();
    write(&mut store, 2, Content { checksum: intact.content().checksum, ..Content::of(&other) });
    assert!(read(&mut store).is_none());

    store.take_in(Content::of(&good)).unwrap();
    write(&mut store, 3, Content::of(&other));
    assert!(read(&mut store).is_some_and(|(_, found)| found == other));
}
