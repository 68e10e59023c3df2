//! A commit reads blocks back on request, and writes again those that the device has lost.

use std::sync::Arc;

use onecopy_server_rules::disk::{DiskBlocks, Given, REWRITES, ReadBack, RecordId};
use onecopy_wire::peer::Record;
use onecopy_wire::{Content, ShardId, Version};

use super::directories;
use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::bytes;
use crate::StoreOptions;

const SHARD: ShardId = ShardId(0);

/// Its bytes are those of its version.
fn stage(
    driver: &mut Driver,
    (number, version): (u64, u64),
    reads_back: bool,
) -> (RecordId, Given) {
    let (addr, bytes, version) = (block(number), bytes(version), Version(version));
    let content = Content::of(&bytes);
    let record = Record::Copy { addr, version, content: Some(content) };
    let given = ((addr, version), driver.store.take_in(content).unwrap());
    match reads_back {
        true => (driver.store.stage_and_read_back(SHARD, &record), given),
        false => (driver.store.stage(SHARD, &record), given),
    }
}

/// The results that are there as soon as the record id is flushed.
fn flush(driver: &mut Driver, record_id: RecordId) -> Vec<ReadBack> {
    while driver.store.synced().flushed < record_id {
        driver.store.poll(driver.now).unwrap();
    }
    driver.store.take_read_backs().into_iter().map(|(.., found)| found).collect()
}

fn keeping(medium: &Arc<Medium>) -> Driver {
    let mut driver = Driver::on(medium);
    driver.store.note_committed(SHARD, Version::ZERO..=Version::ZERO);
    driver
}

fn lose(medium: &Medium, version: u64, mut times: usize) {
    medium.state.lock().loses = Some(Box::new(move |_, written| {
        let is_lost = written.0 == bytes(version) && times > 0;
        times -= usize::from(is_lost);
        is_lost
    }));
}

fn holds(medium: &Medium, version: u64) -> bool {
    medium.image().durable.values().any(|it| it.0 == bytes(version))
}

#[test]
fn a_lost_block_is_written_again_before_its_record_counts_as_flushed() {
    for (times, found) in [
        (0, ReadBack::Intact),
        (1, ReadBack::Rewritten),
        (REWRITES, ReadBack::Rewritten),
        (REWRITES + 1, ReadBack::Spoiled),
    ] {
        let medium = Medium::of(Image::default());
        let mut driver = keeping(&medium);
        lose(&medium, 2, times);
        let [.., (last, _)] = [1, 2, 3].map(|it| stage(&mut driver, (it, it), true));
        assert_eq!(flush(&mut driver, last), [ReadBack::Intact, found, ReadBack::Intact]);
        assert_eq!(holds(&medium, 2), found != ReadBack::Spoiled);
    }
}

#[test]
fn a_later_commit_mends_a_version_that_is_staged_published_or_replaced() {
    for published in 0..=2 {
        for lost in [1, 2] {
            let medium = Medium::of(Image::default());
            let mut driver = keeping(&medium);
            lose(&medium, lost, 1);
            let staged = [1, 2].map(|version| stage(&mut driver, (0, version), false));
            assert_eq!((flush(&mut driver, staged[1].0), holds(&medium, lost)), (vec![], false));
            staged[..published].iter().for_each(|it| driver.store.publish(it.0));
            let record_id = driver.store.read_back(SHARD, &staged.map(|it| it.1));
            assert_eq!(flush(&mut driver, record_id)[lost as usize - 1], ReadBack::Rewritten);
            assert!(holds(&medium, 1) && holds(&medium, 2));
        }
    }
}

#[test]
fn a_block_that_is_not_asked_for_is_not_read() {
    let medium = Medium::of(Image::default());
    let mut driver = keeping(&medium);
    let reads = [false, true].map(|reads_back| {
        let before = medium.state.lock().reads;
        let (record_id, _) = stage(&mut driver, (0, 1 + u64::from(reads_back)), reads_back);
        flush(&mut driver, record_id);
        medium.state.lock().reads - before
    });
    assert_eq!(reads, [0, 1]);
}

#[test]
fn on_real_files_an_error_counts_only_against_its_own_block() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        let staged = Vec::from_iter((1..600).map(|it| stage(&mut driver, (it, it), true)));
        assert_eq!(flush(&mut driver, staged[598].0), [ReadBack::Intact; 599]);
        staged.iter().for_each(|it| driver.store.publish(it.0));
        let slot = driver.store.flash.place(SHARD, block(300)).slot().unwrap();
        std::fs::write(dir.path().join("fault"), format!("bad-slot {slot}")).unwrap();
        let scattered = Vec::from_iter(staged.into_iter().rev().map(|it| it.1));
        let record_id = driver.store.read_back(SHARD, &scattered);
        let found = flush(&mut driver, record_id).into_iter().enumerate();
        let failed = Vec::from_iter(found.filter(|it| it.1 != ReadBack::Intact));
        assert_eq!(failed, [(299, ReadBack::Spoiled)]);
    }
}
