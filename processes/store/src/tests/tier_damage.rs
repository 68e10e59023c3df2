//! Damage in one tier never replaces a good copy in the other, and never goes unnoticed there.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use onecopy_server_rules::disk::{Cause, DiskBlocks, DiskHealth, DiskRepair};
use onecopy_wire::{Time, Version};

use super::directories;
use super::driver::block;
use super::model::{Change, Model, SHARDS, bytes, shards};
use super::tier_rig::{Rig, options};
use crate::format::PAGE_BYTES;
use crate::{
    DISK_DIR, FinishedRead, Store, Target, Tiers, damage, damage_block, find_damage, offsets_of,
};

#[test]
fn a_block_that_flash_cannot_give_stays_there_and_is_damaged() {
    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 100);
    rig.write([0]);
    let (addr, shard) = (block(0), block(0).shard(SHARDS));
    let offset = offsets_of(dir.path(), Target::Block(addr)).unwrap()[0];
    let flip = || {
        let file = std::fs::File::options().read(true).write(true).open(dir.path().join("blocks"));
        let (file, mut byte) = (file.unwrap(), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    };
    flip();
    (0..3).for_each(|_| rig.write(1..100));
    assert_eq!(rig.tiers.condition(shard, addr).flaw.map(|it| it.cause), Some(Cause::Unreadable));
    assert_eq!(rig.tiers.take_own_failures().blocks, 1, "it is counted, and only once");
    assert_eq!(rig.tiers.queueing().service[0].failed, 1);
    assert_eq!(find_damage(&dir.path().join(DISK_DIR)).unwrap(), Default::default());

    flip();
    rig.tiers.set_flaw(shard, addr, None);
    (0..3).for_each(|_| rig.write(1..100));
    assert!(offsets_of(dir.path(), Target::Block(addr)).unwrap().is_empty(), "it has moved on");
    rig.assert_contents();
}

#[test]
fn an_operator_gets_the_bytes_under_a_missing_version_from_either_tier_and_none_that_were_discarded()
 {
    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 200);
    let (on_disk, on_flash, rotten, discarded) = (0, 1, 2, 3);
    let older = rig.model.blocks.clone();
    rig.write([on_flash, rotten]);
    rig.stage(Change::Write(block(discarded), (Version(1000), None)));
    rig.publish_oldest();
    for addr in [on_disk, on_flash].map(block) {
        let record_id = rig.tiers.stage_missing(addr.shard(SHARDS), addr, Version(1001));
        rig.tiers.publish(record_id);
    }
    rig.settle();
    assert!(damage_block(dir.path(), block(rotten)).unwrap());

    let [under_disk, under_flash, behind_rot] =
        [older[&block(on_disk)], rig.model.blocks[&block(on_flash)], older[&block(rotten)]]
            .map(|(version, seed)| (version, bytes(seed.unwrap()).to_vec()));
    let mut kept = |number| {
        rig.tiers.read_kept(block(number).shard(SHARDS), block(number), Version::ZERO, 0);
        next_read(&mut rig.tiers).kept().map(|it| (it.version, it.bytes))
    };
    assert!(kept(on_disk).is_some_and(|(_, bytes)| bytes == under_disk.1));
    assert!(kept(on_flash) == Some((None, under_flash.1)));
    assert!(kept(rotten) == Some((Some(behind_rot.0), behind_rot.1)));
    assert!(kept(discarded).is_none());
}

/// The simulator's seeds 35185 and 1000009010 leave a block of format 1 with no other good copy.
#[test]
fn an_operator_gets_the_version_that_an_undone_write_replaced() {
    let [_, dir] = directories();
    let keeping = Model::kinds().into_iter().find(|it| it.keeping.is_some()).unwrap();
    let mut rig = Rig::open(dir.path(), keeping, 0);
    rig.fill(1);
    let (addr, shard) = (block(0), block(0).shard(SHARDS));
    let (version, seed) = rig.model.blocks[&addr];
    rig.stage(Change::Write(addr, (Version(1000), Some(1000))));
    rig.publish_oldest();
    let record_id = rig.tiers.stage_missing(shard, addr, version);
    rig.tiers.publish(record_id);
    rig.settle();
    assert!(rig.tiers.replaced(shard, addr, version).is_some());

    for (wanted, seed) in [(version, seed.unwrap()), (Version::ZERO, 1000)] {
        rig.tiers.read_kept(shard, addr, wanted, 0);
        let offered = next_read(&mut rig.tiers).kept().map(|it| it.bytes);
        assert!(offered == Some(bytes(seed).to_vec()), "{wanted:?} is not offered");
    }
}

#[test]
fn and_the_newest_version_under_a_write_without_knowing_its_number() {
    for flash_blocks in [0, 32] {
        let [_, dir] = directories();
        let keeping = Model::kinds().into_iter().find(|it| it.keeping.is_some()).unwrap();
        let mut rig = Rig::open(dir.path(), keeping, flash_blocks);
        rig.fill(1);
        let (addr, (version, seed)) = (block(0), rig.model.blocks[&block(0)]);
        rig.stage(Change::Write(addr, (Version(1000), Some(1000))));
        rig.publish_oldest();
        rig.tiers.read_kept(addr.shard(SHARDS), addr, Version(u64::MAX), 0);
        let offered = next_read(&mut rig.tiers).kept().unwrap();
        assert!(offered.version == Some(version) && offered.bytes == bytes(seed.unwrap()));
    }
}

#[test]
#[cfg(debug_assertions)]
fn a_probe_fails_only_while_the_disk_reads_nothing() {
    use onecopy_server_rules::disk::Loaded;

    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 100);
    for (fault, fails) in [("", false), ("fail-reads 100", true), ("", false)] {
        std::fs::write(dir.path().join(DISK_DIR).join("fault"), fault).unwrap();
        rig.tiers.probe(7);
        let read = next_read(&mut rig.tiers);
        assert_eq!((read.tag, matches!(read.loaded(), Loaded::Unreadable)), (7, fails));
    }
}

fn next_read(tiers: &mut Tiers) -> FinishedRead {
    loop {
        let now = tiers.deadline().expect("a read is under way").max(Time(1 << 50));
        tiers.poll(now).unwrap();
        if let Some(read) = tiers.next_read(now) {
            return read;
        }
    }
}

#[test]
fn a_bad_copy_on_flash_is_read_from_the_disk_and_replaced() {
    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 200);
    rig.timed_read(0);
    rig.settle();
    assert!(damage_block(dir.path(), block(0)).unwrap());
    rig.timed_read(0);
    rig.settle();
    assert_eq!(find_damage(dir.path()).unwrap(), Default::default());
}

#[test]
fn a_copy_on_the_disk_that_rots_behind_a_hot_block_does_not_outlive_it() {
    const PERIOD: Duration = Duration::from_secs(1000);
    let ([_, dir], mut options) = (directories(), options());
    let Rig { tiers, model, counter, .. } = Rig::filled(dir.path(), 200);
    tiers.close().unwrap();
    options.disk.scrub_period = PERIOD;
    let mut rig = Rig::of(Tiers::open(dir.path(), options).unwrap(), model, counter);
    rig.timed_read(0);
    let disk = dir.path().join(DISK_DIR);
    assert!(damage_block(&disk, block(0)).unwrap());
    rig.poll(PERIOD);
    for number in 1..200 {
        rig.timed_read(number);
    }
    assert!(offsets_of(dir.path(), Target::Block(block(0))).unwrap().is_empty(), "it has moved on");
    assert_eq!(find_damage(&disk).unwrap(), Default::default());
}

#[test]
fn a_tier_that_lost_a_page_leaves_no_shard_complete_even_after_a_crash_at_its_start() {
    for (tier, is_opened_alone) in [("", false), ("", true), (DISK_DIR, false), (DISK_DIR, true)] {
        let [_, dir] = directories();
        let mut rig = Rig::filled(dir.path(), 600);
        rig.write(0..600);
        rig.tiers.close().unwrap();
        let path = dir.path().join(tier);
        assert_eq!(damage(&path, Target::Page(2), 2).unwrap(), 2);
        if is_opened_alone {
            drop(Store::open(&path, Default::default()).unwrap());
        }
        for _restart in 0..2 {
            let tiers = Tiers::open(dir.path(), options()).unwrap();
            assert!(shards().all(|shard| !tiers.state(shard).complete));
            let version = |number| tiers.version(block(number).shard(SHARDS), block(number));
            let current = (0..600).filter(|&it| version(it) == rig.model.blocks[&block(it)].0);
            // Flash's page names only blocks that have since moved on. A copy's entry has 20 bytes.
            let (current, lost) =
                (current.count(), if tier.is_empty() { 0 } else { PAGE_BYTES / 20 });
            assert!(current >= 600 - lost, "{current} are current after a loss in {tier:?}");
        }
        assert_stays_complete_once_resynced(dir.path());
    }
}

#[test]
fn what_flash_forgot_to_drop_does_not_hide_the_disks_copy() {
    for page in 0..3 {
        let [_, dir] = directories();
        let mut rig = Rig::filled(dir.path(), 0);
        (0..1000).for_each(|number| rig.write([number]));
        rig.tiers.close().unwrap();
        assert_eq!(damage(dir.path(), Target::Page(page), 2).unwrap(), 2);
        let mut rig = Rig::open(dir.path(), rig.model, rig.counter);
        (0..1000).for_each(|number| rig.read(block(number)));
        rig.settle();
    }
}

fn assert_stays_complete_once_resynced(dir: &Path) {
    let mut rig = Rig::open(dir, Default::default(), 1 << 20);
    shards().for_each(|shard| rig.stage(Change::State(shard, Version(1), true)));
    rig.write(0..100);
    drop(rig);
    let tiers = Tiers::open(dir, options()).unwrap();
    assert!(shards().all(|shard| tiers.state(shard).complete));
}

#[test]
fn a_block_that_came_up_leaves_flash_only_once_the_disk_gives_it_again() {
    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 200);
    rig.timed_read(0);
    assert!(damage_block(&dir.path().join(DISK_DIR), block(0)).unwrap());
    (0..3).for_each(|_| rig.write(1..200));
    assert!(offsets_of(dir.path(), Target::Block(block(0))).unwrap().is_empty(), "it has moved on");
    rig.assert_contents();
}

#[test]
fn a_salvaged_flash_keeps_its_copy_of_a_block_that_is_rotten_on_the_disk() {
    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 600);
    rig.timed_read(0);
    rig.settle();
    rig.tiers.close().unwrap();
    assert!(damage_block(&dir.path().join(DISK_DIR), block(0)).unwrap());
    assert_eq!(damage(dir.path(), Target::Page(2), 2).unwrap(), 2);
    let mut rig = Rig::open(dir.path(), rig.model, rig.counter);
    assert!(shards().all(|shard| !rig.tiers.state(shard).complete));
    rig.timed_read(0);
    (0..3).for_each(|_| rig.write(1..200));
    rig.timed_read(0);
}

#[test]
fn a_bad_copy_on_flash_gives_way_to_the_same_bytes_on_the_disk() {
    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 200);
    rig.timed_read(0);
    rig.settle();
    rig.tiers.close().unwrap();
    assert!(damage_block(dir.path(), block(0)).unwrap());
    let mut rig = Rig::open(dir.path(), rig.model, rig.counter);
    (0..3).for_each(|_| rig.write(1..200));
    assert_eq!(rig.tiers.condition(block(0).shard(SHARDS), block(0)).flaw, None);
    rig.assert_contents();
}
