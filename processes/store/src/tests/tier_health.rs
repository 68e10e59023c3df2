//! What the tiers tell of their devices, and how they get on with a flash that has no room.

use std::fs;
use std::time::Duration;

use onecopy_server_rules::disk::{DiskBlocks, DiskHealth, DiskRepair, OwnFailures};
use onecopy_wire::Version;

use super::directories;
use super::driver::block;
use super::model::{Change, Model, SHARDS};
use super::tier_rig::{DISK, FLASH_BLOCKS, Rig, options};
use crate::{DISK_DIR, StoreOptions, TierOptions, Tiers};

const STEP: Duration = Duration::from_millis(1);

fn on_flash(rig: &Rig) -> usize {
    rig.tiers.flash.index().blocks().count()
}

fn stage_writes(rig: &mut Rig, numbers: std::ops::Range<u64>) {
    for number in numbers {
        rig.counter += 1;
        rig.stage(Change::Write(block(number), (Version(rig.counter), Some(rig.counter))));
        rig.publish_oldest();
    }
}

fn reopened(dir: &std::path::Path, flash_blocks: Option<usize>) -> Rig {
    let Rig { tiers, model, counter, .. } = Rig::filled(dir, 200);
    tiers.close().unwrap();
    Rig::of(Tiers::open(dir, TierOptions { flash_blocks, ..options() }).unwrap(), model, counter)
}

#[test]
#[cfg(debug_assertions)]
fn a_disk_that_gives_nothing_back_does_no_good_work_and_its_failures_are_counted() {
    let [_, dir] = directories();
    let mut rig = Rig::filled(dir.path(), 100);
    assert_eq!(rig.tiers.take_own_failures(), OwnFailures::default());
    let before = rig.tiers.queueing().service[1];
    fs::write(dir.path().join(DISK_DIR).join("fault"), "fail-reads 100").unwrap();
    stage_writes(&mut rig, 100..200);
    (0..2000).for_each(|_| rig.poll(STEP));
    let (after, failures) = (rig.tiers.queueing(), rig.tiers.take_own_failures());
    assert!(after.holds_back && failures.blocks + failures.bookkeeping >= 8, "{failures:?}");
    assert!(after.service[1].reads == before.reads && after.service[1].failed > 0, "{after:?}");
}

#[test]
#[cfg(debug_assertions)]
fn the_scrub_of_the_bookkeeping_counts_its_failed_reads() {
    let [_, dir] = directories();
    let flash = StoreOptions { scrub_period: STEP, ..StoreOptions::default() };
    let tiers = Tiers::open(dir.path(), TierOptions { flash, ..TierOptions::default() }).unwrap();
    let mut rig = Rig::of(tiers, Model::default(), 0);
    fs::write(dir.path().join("fault"), "fail-reads 100").unwrap();
    let has_counted = (0..60_000).any(|_| {
        std::thread::sleep(STEP);
        rig.poll(STEP);
        rig.tiers.take_own_failures().bookkeeping > 0
    });
    assert!(has_counted);
}

/// The disk's good reads in a second of its busy time, while work queues for it. It takes
/// `latency` for 4 reads.
fn rate_behind(latency: u64, work: fn(&mut Rig)) -> u64 {
    let [_, dir] = directories();
    let read_latency = Duration::from_millis(latency);
    let disk = StoreOptions { read_latency, queue_depth: 4, ..Default::default() };
    let options = TierOptions { disk, flash_blocks: Some(1024), ..options() };
    let mut rig = Rig::of(Tiers::open(dir.path(), options).unwrap(), Model::default(), 0);
    rig.fill(4096);
    let before = rig.tiers.queueing().service[1];
    work(&mut rig);
    (0..5000).for_each(|_| rig.poll(STEP));
    let after = rig.tiers.queueing().service[1];
    assert!(after.has_queue && !after.is_open, "a queue is no hang");
    ((after.reads - before.reads) as f64 / (after.busy - before.busy).as_secs_f64()).round() as u64
}

#[test]
fn reads_that_queue_for_a_disk_are_its_lag_only_if_it_does_few() {
    let burst = |rig: &mut Rig| (0..3000).for_each(|number| rig.read(block(number)));
    assert_eq!([10, 100].map(|latency| rate_behind(latency, burst)), [400, 40]);
}

#[test]
fn writes_that_queue_for_room_on_flash_are_lag_only_if_the_disk_does_little() {
    let burst = |rig: &mut Rig| stage_writes(rig, 4096..8192);
    assert_eq!([10, 100].map(|latency| rate_behind(latency, burst)), [400, 40]);
}

#[test]
fn without_a_limit_no_read_leaves_a_copy_on_flash() {
    let [_, dir] = directories();
    let mut rig = reopened(dir.path(), None);
    rig.assert_contents();
    assert!(on_flash(&rig) <= FLASH_BLOCKS);
}

#[test]
fn a_read_that_only_checks_a_block_leaves_no_copy_on_flash() {
    let [_, dir] = directories();
    let mut rig = reopened(dir.path(), Some(1000));
    for addr in (0..200).map(block) {
        rig.tiers.read_to_check(addr.shard(SHARDS), addr, 0);
        rig.tiers.poll(rig.now).unwrap();
        rig.now = rig.now + DISK;
        assert!(rig.tiers.next_read(rig.now).unwrap().loaded().content().flatten().is_some());
    }
    assert!(on_flash(&rig) <= FLASH_BLOCKS && rig.tiers.take_favoured().is_empty());
}

#[test]
#[cfg(debug_assertions)]
fn a_flash_that_is_full_below_its_limit_makes_room() {
    for limit in [None, Some(1000)] {
        let [_, dir] = directories();
        let mut rig = reopened(dir.path(), limit);
        rig.write(0..200);
        assert_eq!(on_flash(&rig), 200);
        fs::write(dir.path().join("fault"), "full").unwrap();
        (0..100).for_each(|_| rig.poll(STEP));
        assert!(on_flash(&rig) < 200);
        fs::write(dir.path().join("fault"), "").unwrap();
        rig.assert_contents();
    }
}
