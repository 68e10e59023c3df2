//! A device that loses heads and pages costs nothing that the store still had elsewhere.

use std::sync::Arc;
use std::time::Duration;

use onecopy_server_rules::disk::DiskBlocks;
use onecopy_wire::{BlockAddr, Version};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::driver::{Driver, block};
use super::medium::{Chooser, Image, Medium};
use super::model::{Change, Model, SHARDS, shards};
use super::read_back::{open, tiers};
use super::tier_rig::{DISK, FLASH_BLOCKS, Rig};
use crate::device::{Buffer, Slot};
use crate::format::{Page, is_head_slot};
use crate::shared::RETRY_PAUSE;

fn is_page(_: Slot, bytes: &Buffer) -> bool {
    Page::decode(bytes).is_some()
}

/// Which writes a disk may lose.
const LOSSES: [fn(Slot, &Buffer) -> bool; 4] = [
    |_, _| true,
    |slot, _| is_head_slot(slot),
    is_page,
    |slot, bytes| !is_head_slot(slot) && !is_page(slot, bytes),
];

/// Starts on what a power cut would leave now.
fn assert_survives_cut(rig: &Rig, media: &[Arc<Medium>; 2]) {
    let synced = |medium: &Arc<Medium>| {
        let mut image = medium.image();
        image.unsynced.clear();
        image
    };
    assert_starts_whole(rig, media.each_ref().map(synced));
}

/// The images must hold all that was acknowledged.
fn assert_starts_whole(rig: &Rig, images: [Image; 2]) {
    let (tiers, mut model) = (open(&images.map(Medium::of)), rig.durable.clone());
    let mut in_doubt = rig.in_doubt.iter();
    while !model.resembles(&tiers) {
        model.apply(in_doubt.next().expect("it holds a prefix, in complete shards").1);
    }
    Rig::of(tiers, model, rig.counter).assert_contents();
}

fn stage_writes(rig: &mut Rig, count: usize) {
    for _ in 0..count {
        rig.counter += 1;
        let value = (Version(rig.counter), Some(rig.counter));
        rig.stage(Change::Write(block(rig.counter % 400), value));
        rig.publish_oldest();
    }
}

#[test]
fn a_disk_tier_that_loses_writes_for_a_while_starts_with_every_block_at_any_moment() {
    for kind in LOSSES {
        let (mut rig, media) = tiers();
        for step in 0..60 {
            media[1].state.lock().loses = (5..45).contains(&step).then(|| Box::new(kind) as _);
            stage_writes(&mut rig, 16);
            (0..10).for_each(|_| rig.poll(DISK));
            assert_survives_cut(&rig, &media);
        }
        rig.settle();
        assert!(rig.tiers.flash.index().block_count() <= FLASH_BLOCKS);
        assert_survives_cut(&rig, &media);
    }
}

#[test]
fn a_power_cut_just_as_a_disk_tier_takes_writes_again_needs_no_salvage() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (kind, ends_at) in LOSSES.into_iter().flat_map(|kind| (1..8).map(move |it| (kind, it))) {
        let (mut rig, [flash, disk]) = tiers();
        disk.state.lock().loses = Some(Box::new(kind));
        stage_writes(&mut rig, 40);
        (0..ends_at).for_each(|_| rig.poll(DISK));
        disk.state.lock().loses = None;
        disk.take_steps();
        for _ in 0..3 {
            rig.poll(RETRY_PAUSE);
            for step in disk.take_steps().iter().filter(|it| !it.unsynced.is_empty()) {
                let head_alone = |at: usize| f64::from(is_head_slot(step.unsynced[at].0));
                assert_starts_whole(&rig, [flash.image(), step.cut(&mut rng, head_alone)]);
            }
        }
    }
}

/// The first page that it is given can never be written.
fn dead_page() -> Chooser {
    let mut slots = Vec::new();
    Box::new(move |slot, bytes| {
        slots.extend((slots.len() < 2 && is_page(slot, bytes)).then_some(slot));
        slots.contains(&slot) && is_page(slot, bytes)
    })
}

#[test]
fn a_disk_tier_with_a_page_that_it_never_takes_needs_no_salvage_at_any_moment() {
    let (mut rig, media) = tiers();
    media[1].state.lock().loses = Some(dead_page());
    stage_writes(&mut rig, 400);
    while let Some(deadline) = rig.tiers.deadline() {
        let calls = media[1].state.lock().calls;
        rig.poll_at(deadline);
        if media[1].state.lock().calls > calls {
            assert_survives_cut(&rig, &media);
        }
    }
    assert!(media[1].image().newest_head().start.offset > 0, "a compaction has replaced it");
    assert!(rig.tiers.flash.index().block_count() <= FLASH_BLOCKS);
}

#[test]
fn a_disk_tier_whose_reads_and_writes_fail_at_random_starts_with_every_block() {
    for seed in 0..2 {
        let ((mut rig, [flash, disk]), mut rng) = (tiers(), SmallRng::seed_from_u64(seed));
        for _ in 0..40 {
            let kind = LOSSES.get(rng.random_range(0..8));
            let share = [0.0, 0.3, 0.9, 1.0][rng.random_range(0..4)];
            disk.state.lock().loses = kind.map(|&kind| Box::new(kind) as _);
            disk.state.lock().flaky = Some((share, SmallRng::from_rng(&mut rng)));
            stage_writes(&mut rig, rng.random_range(0..60));
            let pause = [DISK, RETRY_PAUSE][rng.random_range(0..2)];
            (0..rng.random_range(0..40)).for_each(|_| rig.poll(pause));
            disk.take_steps();
            rig.poll(pause);
            for step in disk.take_steps() {
                let kept = Vec::from_iter(step.unsynced.iter().map(|_| rng.random_bool(0.6)));
                let cut = step.cut(&mut rng, |at| if kept[at] { 1.0 } else { 0.5 });
                assert_starts_whole(&rig, [flash.image(), cut]);
            }
        }
        disk.state.lock().loses = None;
        disk.state.lock().flaky = None;
        rig.settle();
        assert!(rig.tiers.flash.index().block_count() <= FLASH_BLOCKS);
        assert_survives_cut(&rig, &[flash, disk]);
    }
}

#[test]
fn a_disk_tier_that_loses_its_cache_after_the_read_back_starts_with_what_it_still_has() {
    let (mut rig, [flash, disk]) = tiers();
    let (older, on_the_platter) = (rig.model.clone(), disk.image());
    rig.write(0..50);
    let media = [flash.image(), on_the_platter].map(Medium::of);
    for _restart in 0..2 {
        let tiers = open(&media);
        assert!(shards().all(|shard| !tiers.state(shard).complete));
        let version = |addr: BlockAddr| tiers.version(addr.shard(SHARDS), addr);
        let is_current = |&addr: &BlockAddr| version(addr) == rig.model.blocks[&addr].0;
        let (current, behind): (Vec<_>, Vec<_>) = (0..100).map(block).partition(is_current);
        // Flash has the one, and the disk had the other before.
        assert!(current.contains(&block(49)) && current.contains(&block(50)) && !behind.is_empty());
        assert!(behind.into_iter().all(|addr| version(addr) <= older.blocks[&addr].0));
        let mut restarted = Rig::of(tiers, rig.model.clone(), rig.counter);
        current.into_iter().for_each(|addr| restarted.read(addr));
        restarted.settle();
    }
}

/// It looks like one that has lost its cache. Flash has the only copies of the last writes.
#[test]
fn an_older_disk_that_is_mounted_by_mistake_costs_only_the_shards_that_were_resynced_on_it() {
    let (mut rig, [flash, disk]) = tiers();
    let older = Medium::of(disk.image());
    rig.write(0..100);
    let [flash, right] = [flash.image(), disk.image()].map(Medium::of);
    let resynced = block(99).shard(SHARDS);
    let is_resynced = |addr: &BlockAddr| addr.shard(SHARDS) == resynced;
    let mut counter = rig.counter;
    // Enough rounds that the older disk's stamp overtakes the right one's.
    for blocks in [0, 300, 3000] {
        let tiers = open(&[flash.clone(), older.clone()]);
        assert!(shards().all(|shard| !tiers.state(shard).complete));
        let mut astray = Rig::of(tiers, Model::default(), counter);
        astray.stage(Change::State(resynced, Version(1), false));
        astray.write((1000..1000 + blocks).filter(|&number| is_resynced(&block(number))));
        counter = astray.counter;
        astray.tiers.close().unwrap();

        let media = [flash.image(), right.image()].map(Medium::of);
        for _restart in 0..2 {
            let tiers = open(&media);
            assert!(shards().all(|shard| tiers.state(shard).complete == (shard != resynced)));
            let mut back = Rig::of(tiers, rig.model.clone(), counter);
            (0..100).map(block).filter(|it| !is_resynced(it)).for_each(|addr| back.read(addr));
            back.settle();
            back.tiers.close().unwrap();
        }
    }
}

#[test]
fn a_loss_that_is_noted_on_an_older_disk_is_no_resync() {
    let (mut rig, [flash, disk]) = tiers();
    let older = Medium::of(disk.image());
    rig.write(0..100);
    let [flash, right] = [flash.image(), disk.image()].map(Medium::of);
    let mut astray = open(&[flash.clone(), older]);
    let lost = Version(u64::from(u32::MAX));
    for shard in shards() {
        let mut receipts = astray.state(shard).receipts.clone();
        receipts.gaps.lost = lost;
        let mark = astray.state(shard).record_with(receipts);
        astray.stage(shard, &mark);
    }
    astray.close().unwrap();

    let tiers = open(&[flash.image(), right.image()].map(Medium::of));
    assert!(shards().all(|shard| tiers.state(shard).complete), "the right disk is of no use");
    assert!(shards().all(|shard| tiers.state(shard).receipts.gaps.lost == lost));
    let mut back = Rig::of(tiers, rig.model.clone(), rig.counter);
    (0..100).map(block).for_each(|addr| back.read(addr));
    back.settle();
}

#[test]
fn a_shard_that_was_held_back_leaves_flash_again_once_it_is_resynced() {
    let (mut rig, [flash, disk]) = tiers();
    let older = disk.image();
    rig.write(0..100);
    let tiers = open(&[flash.image(), older].map(Medium::of));
    let mut rig = Rig::of(tiers, Model::default(), rig.counter);
    shards().for_each(|shard| rig.stage(Change::State(shard, Version(1), false)));
    rig.write(1000..1100);
    assert!(rig.tiers.flash.index().block_count() <= FLASH_BLOCKS);
}

#[test]
fn writes_go_on_slowly_while_a_round_waits_for_a_disk_that_is_at_work() {
    let (mut rig, media) = tiers();
    media[1].state.lock().loses = Some(Box::new(|slot, _| is_head_slot(slot)));
    for number in 1000..1100 {
        rig.stage(Change::Write(block(number), (Version(number), Some(number))));
        rig.publish_oldest();
    }
    for _ in 0..4 {
        let waiting = rig.in_doubt.len();
        (0..100).for_each(|_| rig.poll(DISK));
        assert!((1..waiting).contains(&rig.in_doubt.len()));
    }
}

/// Has complete shards, and blocks that only the journal's first pages name.
fn old_store() -> (Arc<Medium>, Driver) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::restarted(1 << 56, medium.open().unwrap(), Model::default());
    shards().for_each(|shard| driver.change(Change::State(shard, Version(1), true)));
    (100..3000).for_each(|number| driver.set(block(number), number % 100 == 0));
    driver.wait();
    (medium, driver)
}

fn write_some(driver: &mut Driver) {
    (0..20).for_each(|number| driver.set(block(number), false));
    driver.wait();
}

#[test]
fn a_compaction_whose_pages_are_lost_keeps_the_old_ones_until_they_are_written_again() {
    let (medium, mut driver) = old_store();
    let start = || medium.image().newest_head().start.offset;
    let mut commits = 0;
    while start() == 0 {
        write_some(&mut driver);
        commits += 1;
    }
    for lost_from in commits - 6..commits {
        let (medium, mut driver) = old_store();
        (0..lost_from).for_each(|_| write_some(&mut driver));
        medium.state.lock().loses = Some(Box::new(is_page));
        (0..8).for_each(|_| write_some(&mut driver));
        medium.state.lock().loses = None;
        driver.poll_until(Duration::from_millis(50), |store| store.deadline().is_none());
        assert!(medium.image().newest_head().start.offset > 0);
        Driver::new(Medium::of(medium.image()).open().unwrap(), driver.model).assert_contents();
    }
}

#[test]
fn a_page_whose_slots_take_no_write_is_replaced_by_a_compaction() {
    let (medium, mut driver) = old_store();
    medium.state.lock().loses = Some(dead_page());
    (0..20).for_each(|_| write_some(&mut driver));
    driver.poll_until(Duration::from_millis(50), |store| store.deadline().is_none());
    let store = Medium::of(medium.image()).open().unwrap();
    assert!(shards().all(|shard| store.state(shard).complete));
    Driver::new(store, driver.model).assert_contents();
}
