//! A flash cache in front of a disk: against a plain map, through crashes, and with a tier set back.

use std::fs;
use std::path::PathBuf;

use onecopy_server_rules::disk::{DiskBlocks, DiskRepair};
use onecopy_wire::{BlockAddr, Version, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::directories;
use super::driver::block;
use super::model::{Change, Model, SHARDS, shards};
use super::tier_rig::{DISK, FLASH, FLASH_BLOCKS, Rig, options};
use crate::device::FILE_NAME;
use crate::{DISK_DIR, StoreError, StoreOptions, TierOptions, Tiers};

/// On tmpfs, where no thread goes on writing after a drop.
fn directory() -> TempDir {
    let [_, in_memory] = directories();
    in_memory
}

fn flash_file(dir: &TempDir) -> PathBuf {
    dir.path().join(FILE_NAME)
}

fn disk_file(dir: &TempDir) -> PathBuf {
    dir.path().join(DISK_DIR).join(FILE_NAME)
}

#[test]
fn a_crash_at_any_step_leaves_a_prefix_with_all_that_was_acknowledged() {
    Model::kinds().into_iter().for_each(crash_at_any_step);
}

fn crash_at_any_step(empty: Model) {
    let (dir, mut rng) = (directory(), SmallRng::seed_from_u64(1));
    let mut rig = Rig::open(dir.path(), empty, 0);
    rig.fill(100);
    for _ in 0..300 {
        (0..rng.random_range(1..400)).for_each(|_| rig.random_step(&mut rng));
        assert!(rig.model.resembles(&rig.tiers), "the digests differ");
        let Rig { tiers, durable: mut model, in_doubt, counter, .. } = rig;
        drop(tiers);
        rig = Rig::open(dir.path(), model.clone(), counter);
        let mut in_doubt = in_doubt.into_iter();
        while !model.resembles(&rig.tiers) {
            model.apply(in_doubt.next().expect("it holds a prefix").1);
        }
        (rig.model, rig.durable) = (model.clone(), model);
        rig.assert_contents();
    }
}

#[test]
fn a_read_falls_through_to_the_disk_once_and_then_finds_flash() {
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 200);
    assert_eq!([199, 0, 0].map(|number| rig.timed_read(number)), [FLASH, DISK, FLASH]);
    assert_eq!((rig.tiers.disk_reads(), rig.tiers.take_favoured()), (1, vec![block(0)]));

    rig.tiers.favour(block(1).shard(SHARDS), block(1));
    rig.settle();
    assert_eq!(rig.timed_read(1), FLASH);
}

#[test]
fn a_hint_is_followed_even_if_flash_fills_while_its_block_is_read() {
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 200);
    rig.tiers.favour(block(1).shard(SHARDS), block(1));
    rig.poll(FLASH);
    for number in 1000..1000 + FLASH_BLOCKS as u64 {
        rig.stage(Change::Write(block(number), (Version(number), Some(number))));
        rig.publish_oldest();
    }
    rig.poll(DISK);
    rig.settle();
    assert_eq!(rig.timed_read(1), FLASH);
}

#[test]
fn flash_keeps_to_its_limit_and_keeps_the_blocks_in_use() {
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 1);
    for number in 1..500 {
        rig.write([number]);
        assert_eq!(rig.timed_read(0), FLASH);
    }
    rig.tiers.close().unwrap();
    let flash = crate::Store::open(dir.path(), StoreOptions::default()).unwrap();
    assert!(flash.index().blocks().count() <= FLASH_BLOCKS);
}

#[test]
fn a_burst_that_is_larger_than_flash_does_not_wait_for_room_that_only_it_can_make() {
    const BURST: u64 = 8 * FLASH_BLOCKS as u64;
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 0);
    for burst in 0..8 {
        // As on a primary, which publishes a write only once it is durable.
        for number in burst * BURST..(burst + 1) * BURST {
            rig.stage(Change::Write(block(number), (Version(2 + number), Some(number))));
        }
        let mut turns = 0;
        while !rig.in_doubt.is_empty() {
            rig.poll(FLASH);
            turns += 1;
        }
        assert!(turns < BURST / 4, "{turns} turns for {BURST} writes");
        (0..BURST).for_each(|_| rig.publish_oldest());
    }
    rig.settle();
    rig.tiers.close().unwrap();
    let flash = crate::Store::open(dir.path(), StoreOptions::default()).unwrap();
    assert!(flash.index().blocks().count() <= FLASH_BLOCKS);
}

#[test]
fn a_flash_device_that_is_lost_or_set_back_leaves_no_shard_complete() {
    for is_lost in [true, false] {
        let dir = directory();
        let mut rig = Rig::filled(dir.path(), 100);
        let old_flash = fs::read(flash_file(&dir)).unwrap();
        rig.write(0..100);
        rig.tiers.close().unwrap();
        match is_lost {
            true => fs::remove_file(flash_file(&dir)).unwrap(),
            false => fs::write(flash_file(&dir), old_flash).unwrap(),
        }
        for _restart in 0..2 {
            let tiers = Tiers::open(dir.path(), options()).unwrap();
            assert!(shards().all(|shard| !tiers.state(shard).complete));
            tiers.close().unwrap();
        }
    }
}

#[test]
fn a_disk_that_is_missing_or_set_back_serves_nothing_and_can_be_put_back() {
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 100);
    let old_disk = fs::read(disk_file(&dir)).unwrap();
    rig.write(0..100);
    rig.tiers.close().unwrap();
    let current_disk = fs::read(disk_file(&dir)).unwrap();
    let is_refused = |options| {
        matches!(Tiers::open(dir.path(), options), Err(StoreError::DiskBehindFlash { .. }))
    };

    fs::write(disk_file(&dir), old_disk).unwrap();
    let mut astray = Rig::open(dir.path(), Default::default(), rig.counter);
    assert!(shards().all(|shard| !astray.tiers.state(shard).complete));
    astray.settle();
    astray.tiers.close().unwrap();
    fs::remove_file(disk_file(&dir)).unwrap();
    assert!(is_refused(options()) && is_refused(TierOptions::default()));
    fs::write(disk_file(&dir), current_disk).unwrap();
    Rig::open(dir.path(), rig.model, rig.counter).assert_contents();
}

#[test]
#[cfg(debug_assertions)]
fn discards_are_acknowledged_and_reach_a_disk_that_is_full() {
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 200);
    fs::write(dir.path().join(DISK_DIR).join("fault"), "full").unwrap();
    while !rig.tiers.is_full() {
        rig.poll(DISK);
    }
    for number in 0..100 {
        rig.stage(Change::Write(block(number), (Version(1000 + number), None)));
        rig.poll(super::tier_rig::STEP);
        rig.publish_oldest();
    }
    rig.settle();
    rig.assert_contents();
    rig.tiers.close().unwrap();
    let disk = crate::Store::open(&dir.path().join(DISK_DIR), StoreOptions::default()).unwrap();
    let version = |number| disk.place(block(number).shard(SHARDS), block(number)).version;
    assert!((0..100).all(|number| version(number) == Version(1000 + number)));
}

#[test]
#[cfg(debug_assertions)]
fn discards_of_blocks_on_flash_reach_a_full_disk_past_the_blocks_that_cannot() {
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 200);
    rig.write(0..16);
    fs::write(dir.path().join(DISK_DIR).join("fault"), "full").unwrap();
    while !rig.tiers.is_full() {
        rig.poll(DISK);
    }
    let discarded = [3, 4, 5, 100];
    // The last is overwritten by a write that was on its way.
    for (number, seed) in
        discarded.map(|it| (it, None)).into_iter().chain([(101, None), (101, Some(1))])
    {
        rig.counter += 1;
        rig.stage(Change::Write(block(number), (Version(rig.counter), seed)));
        rig.publish_oldest();
    }
    rig.settle();
    rig.assert_contents();
    rig.tiers.close().unwrap();
    let disk = crate::Store::open(&dir.path().join(DISK_DIR), StoreOptions::default()).unwrap();
    let takes_space =
        |number| disk.place(block(number).shard(SHARDS), block(number)).slot().is_some();
    assert_eq!(discarded.map(takes_space), [false; 4]);
}

#[test]
fn a_deleted_volume_leaves_both_tiers_even_in_the_middle_of_a_round() {
    for polls in 0..12 {
        let dir = directory();
        let mut rig = Rig::filled(dir.path(), 100);
        (200..240).for_each(|it| rig.stage(Change::Write(block(it), (Version(it), Some(it)))));
        (0..30).for_each(|_| rig.publish_oldest());
        (0..polls).for_each(|_| rig.poll(FLASH / 2));
        rig.tiers.drop_volumes(&|_| true);
        (0..10).for_each(|_| rig.publish_oldest());
        rig.model.blocks.clear();
        rig.settle();
        rig.assert_contents();
    }
}

#[test]
fn a_deleted_volume_gives_its_room_on_flash_back() {
    let dir = directory();
    let mut rig = Rig::filled(dir.path(), 0);
    let other = |number| BlockAddr::new(VolumeId(99), number);
    rig.write(0..10);
    (0..16).for_each(|it| rig.stage(Change::Write(other(it), (Version(100 + it), Some(it)))));
    (0..16).for_each(|_| rig.publish_oldest());
    rig.settle();
    rig.tiers.drop_volumes(&|volume| volume == VolumeId(99));
    rig.settle();
    rig.write(10..26);
    assert!((0..26).all(|number| rig.timed_read(number) < DISK));
}

#[test]
fn a_store_has_barriers_from_its_first_start_with_no_write_in_doubt() {
    let dir = directory();
    let (addr, shard) = (block(0), block(0).shard(SHARDS));
    // As an earlier release leaves one that was killed.
    let mut old = Tiers::of(crate::Store::open(dir.path(), StoreOptions::default()).unwrap());
    let write = |tiers: &mut Tiers, version| {
        let change = Change::Write(addr, (Version(version), Some(version)));
        let record_id = change.with_record(|shard, record| tiers.stage(shard, record)).unwrap();
        tiers.publish(record_id);
    };
    write(&mut old, 1);
    old.close().unwrap();
    for (has_barriers, commits) in [(false, false), (false, true), (true, false), (true, false)] {
        let mut tiers = Tiers::open(dir.path(), TierOptions::default()).unwrap();
        assert_eq!(tiers.has_barriers(), has_barriers);
        if commits {
            tiers.note_committed(shard, Version::ZERO..=Version(1));
        } else if has_barriers {
            let version = tiers.version(shard, addr).next();
            write(&mut tiers, version.0);
        }
        tiers.close().unwrap();
    }
}
