//! A device that loses heads and pages costs nothing that the store still had elsewhere.

use std::sync::Arc;
use std::time::Duration;

use onecopy_server_rules::disk::Disk;
use onecopy_wire::Version;

use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Change, Model, shards};
use super::read_back::{open, tiers};
use super::tier_rig::{DISK, FLASH_BLOCKS, Rig};
use crate::device::{Buffer, Slot};
use crate::format::{Page, is_head_slot};

fn is_page(_: Slot, bytes: &Buffer) -> bool {
    Page::decode(bytes).is_some()
}

/// Starts on what a power cut would leave now, which must be all that was acknowledged.
fn assert_survives_cut(rig: &Rig, media: &[Arc<Medium>; 2]) {
    let cut = |medium: &Arc<Medium>| {
        let mut image = medium.image();
        image.unsynced.clear();
        Medium::of(image)
    };
    let (tiers, mut model) = (open(&media.each_ref().map(cut)), rig.durable.clone());
    let mut in_doubt = rig.in_doubt.iter();
    while !model.resembles(&tiers) {
        model.apply(in_doubt.next().expect("it holds a prefix, in complete shards").1);
    }
    Rig::of(tiers, model, rig.counter).assert_contents();
}

#[test]
fn a_disk_tier_that_loses_writes_for_a_while_starts_with_every_block_at_any_moment() {
    let kinds: [fn(Slot, &Buffer) -> bool; 4] = [
        |_, _| true,
        |slot, _| is_head_slot(slot),
        is_page,
        |slot, bytes| !is_head_slot(slot) && !is_page(slot, bytes),
    ];
    for kind in kinds {
        let (mut rig, media) = tiers();
        for step in 0..60 {
            media[1].state.lock().loses = (5..45).contains(&step).then(|| Box::new(kind) as _);
            for _ in 0..16 {
                rig.counter += 1;
                let value = (Version(rig.counter), Some(rig.counter));
                rig.stage(Change::Write(block(rig.counter % 400), value));
                rig.publish_oldest();
            }
            (0..10).for_each(|_| rig.poll(DISK));
            assert_survives_cut(&rig, &media);
        }
        rig.settle();
        assert!(rig.tiers.flash.index().block_count() <= FLASH_BLOCKS);
        assert_survives_cut(&rig, &media);
    }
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
    shards().for_each(|shard| driver.change(Change::Mark(shard, Version(1), true)));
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
    let mut slots = Vec::new();
    medium.state.lock().loses = Some(Box::new(move |slot, bytes| {
        slots.extend((slots.len() < 2 && is_page(slot, bytes)).then_some(slot));
        slots.contains(&slot) && is_page(slot, bytes)
    }));
    (0..20).for_each(|_| write_some(&mut driver));
    driver.poll_until(Duration::from_millis(50), |store| store.deadline().is_none());
    let store = Medium::of(medium.image()).open().unwrap();
    assert!(shards().all(|shard| store.state(shard).complete));
    Driver::new(store, driver.model).assert_contents();
}
