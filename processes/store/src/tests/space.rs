//! Space is reused, and running out of it is survivable.

use std::sync::Arc;
use std::time::Duration;

use onecopy_server_rules::disk::{DiskBlocks, DiskRepair, RecordId};
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Receipts, WriteId};
use onecopy_wire::{BlockAddr, NodeId, ShardId, Term, Version, VolumeId};

use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Change, SHARDS};
use super::read_back::open;
use super::tier_rig::{DISK, FLASH_BLOCKS, Rig};
use crate::format::PAGES_AHEAD;
use crate::space::RESERVE;

#[test]
fn overwritten_discarded_and_dropped_blocks_leave_no_space_behind() {
    leave_no_space_behind(true, 36);
    // Padding takes up to half of each page.
    leave_no_space_behind(false, 72);
}

fn leave_no_space_behind(is_version_6: bool, pages: usize) {
    let medium = std::sync::Arc::new(Medium { is_version_6, ..Medium::default() });
    let mut driver = Driver::on(&medium);
    for volume in (1..=30).map(VolumeId) {
        for number in 0..1200 {
            driver.set(BlockAddr::new(volume, number % 200), number < 1100);
            if number % 10 == 0 {
                driver.wait();
            }
        }
        driver.change(Change::Drop(volume));
        driver.idle();
        let head = medium.image().newest_head();
        let length = head.end.offset - head.start.offset;
        let padding = driver.store.flash.shared.with(|state| state.journal.padding_bytes);
        assert!(length - padding < 264 << 10, "the journal follows the data");
    }
    let image = medium.image();
    // Two copies each of the pages, of 32 that are planned, and of 8 heads.
    assert!(
        image.durable.len() < 250 + 2 * (pages + 32 + 8),
        "{} slots for 200 blocks",
        image.durable.len()
    );
    assert!(image.newest_head().start.offset > 768 << 10, "too little was written to tell");
}

#[test]
fn a_commit_that_finds_no_space_waits_for_some_while_reads_go_on() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.write(0..20);
    medium.state.lock().room_for_writes = Some(3);
    (10..20).for_each(|number| driver.set(block(number), true));
    let durable = driver.store.durable();
    (0..20).for_each(|_| driver.poll(Duration::from_millis(60)));
    assert!(driver.store.is_full() && driver.store.queueing().awaits_space);
    assert_eq!(driver.store.durable(), durable);
    assert!((0..10).all(|number| !driver.is_damaged(block(number))));
    let killed = Medium::of(medium.image()).open().unwrap();
    Driver::new(killed, driver.durable.clone()).assert_contents();

    medium.state.lock().room_for_writes = None;
    driver.poll_until(Duration::from_millis(60), |store| !store.is_full());
    driver.wait();
    Driver::new(Medium::of(medium.image()).open().unwrap(), driver.model).assert_contents();
}

/// Writes until the store is full. Returns how many blocks that took.
fn full_store() -> (Arc<Medium>, Driver, u64) {
    let medium = Medium::of(Image::default());
    medium.state.lock().max_slots = Some(5000);
    let mut driver = Driver::on(&medium);
    let mut count = 0;
    while !driver.store.is_full() {
        driver.write([count]);
        count += 1;
    }
    assert!(count > 5000 - RESERVE - 400);
    (medium, driver, count)
}

const SHARD: ShardId = ShardId(0);

/// As programs leave them that end with a queue of writes.
fn receipts_of(nodes: std::ops::Range<u64>) -> Receipts {
    let mut receipts = Receipts::default();
    for (node, number) in nodes.flat_map(|node| (0..100).map(move |number| (node, number))) {
        let fingerprint = Default::default();
        let id = WriteId { node: NodeId(node), number, confirmed_below: 0, fingerprint };
        receipts.record(id, Version(node * 100 + number));
    }
    receipts
}

/// It is not compared with the model, which knows only its own receipts.
fn filled_beside(receipts: Receipts) -> (Arc<Medium>, Driver) {
    let medium = Medium::of(Image::default());
    medium.state.lock().max_slots = Some(5000);
    let mut driver = Driver::on(&medium);
    let mark = driver.store.state(SHARD).record_with(receipts);
    driver.store.stage(SHARD, &mark);
    for number in 0.. {
        let copy = Change::Copy(block(number), (Version(number + 1), Some(number)));
        let record_id = copy.with_record(|shard, it| driver.store.stage(shard, it)).unwrap();
        driver.poll_until(Duration::from_millis(5), |store| store.durable() >= record_id);
        driver.store.publish(record_id);
        if driver.store.is_full() && !driver.store.has_room() {
            break;
        }
    }
    (medium, driver)
}

fn assert_stored(driver: &mut Driver, record_id: RecordId) {
    (0..50).for_each(|_| driver.poll(Duration::from_millis(5)));
    assert!(driver.store.durable() >= record_id, "the journal has run out of space");
}

fn mark(driver: &mut Driver, step: u64, receipts: Option<Receipts>) -> RecordId {
    let (position, term) = (Version((1 << 20) + 2 * step), Term(step / 8));
    driver.store.stage(SHARD, &Record::State { position, term, complete: true, receipts })
}

#[test]
fn a_full_store_takes_marks_however_many_receipts_their_shard_has() {
    let (medium, mut driver) = filled_beside(receipts_of(0..300));
    // Barriers, new terms, and resyncs that bring some writers and drop others.
    let resync = |step: u64| step.is_multiple_of(4).then(|| receipts_of(step..step + 300));
    let last = (1..=30).map(|step| mark(&mut driver, step, resync(step))).last().unwrap();
    assert_stored(&mut driver, last);
    let state = driver.store.state(SHARD).clone();
    driver.store.close().unwrap();
    assert!(*medium.open().unwrap().state(SHARD) == state);
}

#[test]
fn a_compaction_repeats_the_states_of_many_shards_over_many_commits() {
    const STATES: u32 = 40;
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    let mut set = |step: u64| {
        let (shard, before) = (ShardId(step as u32 % STATES), medium.image().newest_head());
        let record = driver.store.state(shard).record_with(receipts_of(step * 20..step * 20 + 20));
        let record_id = driver.store.stage(shard, &record);
        driver.poll_until(Duration::ZERO, |store| store.durable() >= record_id);
        let after = medium.image().newest_head();
        (after.end.offset - before.end.offset, after.start.offset > before.start.offset)
    };
    let steps = Vec::from_iter((0..6 * u64::from(STATES)).map(&mut set));
    assert!(steps.iter().filter(|it| it.1).count() >= 2, "too few compactions have ended");
    let (one, most) = (steps[0].0, steps.iter().map(|it| it.0).max().unwrap());
    assert!(most < u64::from(STATES) * one / 2, "{most} bytes at once, where a state has {one}");
    let states = Vec::from_iter((0..STATES).map(|it| driver.store.state(ShardId(it)).clone()));
    driver.store.close().unwrap();
    let opened = medium.open().unwrap();
    assert!((0..STATES).all(|it| *opened.state(ShardId(it)) == states[it as usize]));
}

#[test]
fn a_store_calls_itself_nearly_full_before_resyncs_bring_more_receipts_than_it_can_take() {
    let medium = Medium::of(Image::default());
    medium.state.lock().max_slots = Some(3000);
    let mut driver = Driver::on(&medium);
    driver.store.surveyor()().unwrap();
    let mut last = None;
    for step in 1..=100 {
        let receipts =
            (!driver.store.is_nearly_full()).then(|| receipts_of(step * 300..step * 300 + 300));
        assert!(step > 1 || receipts.is_some());
        last = Some(mark(&mut driver, step, Some(receipts.unwrap_or_default())));
    }
    assert!(driver.store.is_nearly_full());
    assert_stored(&mut driver, last.unwrap());
}

#[test]
fn a_full_store_takes_resyncs_whose_many_new_receipts_are_forgotten() {
    for held in [Receipts::default(), receipts_of(0..300)] {
        let (_, mut driver) = filled_beside(held);
        let resync = |step| {
            let mut receipts = receipts_of(step * 300..step * 300 + 300);
            if driver.store.is_nearly_full() {
                receipts = receipts.forgotten_up_to(Version(1 << 20));
            }
            mark(&mut driver, step, Some(receipts))
        };
        let last = (1..=8).map(resync).last().unwrap();
        assert_stored(&mut driver, last);
    }
}

fn overrun(driver: &mut Driver) -> RecordId {
    let others = |step| Some(receipts_of(step * 300..step * 300 + 300));
    (1..=8).map(|step| mark(driver, step, others(step))).last().unwrap()
}

#[test]
fn the_file_grows_for_a_commit_past_its_end_though_slots_have_come_free_since() {
    for polls in 0..6 {
        let (medium, mut driver) = filled_beside(Receipts::default());
        driver.store.drop_volumes(&|_| true);
        (0..polls).for_each(|_| driver.poll(Duration::from_millis(5)));
        let last = overrun(&mut driver);
        (0..50).for_each(|_| driver.poll(Duration::from_millis(5)));
        medium.state.lock().max_slots = None;
        assert_stored(&mut driver, last);
    }
}

#[test]
fn a_compaction_waits_for_room_for_the_receipts_that_came_once_the_disk_was_full() {
    let (medium, mut driver, count) = full_store();
    let mut versions = (1 << 50..).map(Version);
    let mut discard = |driver: &mut Driver, node, blocks: Vec<(ShardId, BlockAddr)>| {
        let mut record_ids = Vec::new();
        for ((shard, addr), version) in blocks.into_iter().zip(&mut versions) {
            let fingerprint = Default::default();
            let id = WriteId { node, number: version.0, confirmed_below: 0, fingerprint };
            if driver.store.has_room_to_discard(shard, addr) {
                let record = Record::Write { addr, version, id, content: None };
                record_ids.push(driver.store.stage(shard, &record));
            }
        }
        record_ids.last().inspect(|&&last| assert_stored(driver, last));
        record_ids.into_iter().for_each(|record_id| driver.store.publish(record_id));
        (0..16).for_each(|it| {
            driver.store.note_committed(ShardId(it), Version::ZERO..=Version(u64::MAX))
        });
    };
    let with_shard = |number, shards| (block(number).shard(shards), block(number));
    for node in (0..500).map(NodeId) {
        discard(&mut driver, node, (10_000..11_000).map(|it| with_shard(it, 16)).collect());
    }
    driver.store.close().unwrap();
    let mut driver = Driver::restarted(0, medium.open().unwrap(), Default::default());
    for first in (0..count).step_by(200) {
        discard(
            &mut driver,
            NodeId(0),
            (first..first + 200).map(|it| with_shard(it, SHARDS)).collect(),
        );
    }
    assert!(!(0..count).any(|it| {
        driver.store.flash.index().get(with_shard(it, SHARDS).0, block(it)).slot().is_some()
    }));
}

#[test]
fn a_long_journal_is_read_ahead_even_where_restarts_spoiled_the_guesses() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    for life in 0..5 {
        (0..12_000).for_each(|number| driver.set(block((life * 12_000 + number) * 16), number < 9));
        let counter = driver.fresh_number();
        driver.store.close().unwrap();
        driver = Driver::restarted(counter, medium.open().unwrap(), driver.model);
        driver.assert_contents();
    }
    let head = medium.image().newest_head();
    assert!(head.end.page() - head.start.page() > 7 * PAGES_AHEAD as u64);
}

#[test]
fn a_full_store_takes_the_writes_on_their_way_and_serves_reads() {
    let (medium, mut driver, count) = full_store();
    driver.write(count..count + RESERVE - 64);
    assert!(driver.store.is_full());
    driver.assert_contents();
    driver.store.close().unwrap();
    let mut driver = Driver::new(medium.open().unwrap(), driver.model);
    assert!(driver.store.is_full());
    driver.assert_contents();
}

#[test]
fn freeing_space_in_any_way_ends_it() {
    let ways: [fn(&Medium, &mut Driver); 3] = [
        |medium, _| medium.state.lock().max_slots = None,
        |_, driver| (0..100).for_each(|number| driver.set(block(number), false)),
        |_, driver| driver.change(Change::Drop(VolumeId(1))),
    ];
    for free in ways {
        let (medium, mut driver, _) = full_store();
        free(&medium, &mut driver);
        driver.poll_until(Duration::from_millis(5), |store| !store.is_full());
        driver.write(0..50);
        driver.assert_contents();
    }
}

#[test]
fn a_store_that_was_once_full_grows_later_without_calling_itself_full() {
    let (medium, mut driver, count) = full_store();
    (0..100).for_each(|number| driver.set(block(number), false));
    driver.poll_until(Duration::from_millis(5), |store| !store.is_full());
    medium.state.lock().max_slots = None;
    driver.poll(Duration::from_secs(1));
    for number in count..count + 300 {
        driver.set(block(number), true);
        assert!(!driver.store.is_full(), "an old refusal counts at block {number}");
        driver.wait();
    }
    driver.assert_contents();
}

#[test]
fn a_burst_that_takes_all_the_room_commits_and_can_be_discarded() {
    let (_, mut driver, mut count) = full_store();
    while driver.store.has_room() {
        driver.set(block(count), true);
        count += 1;
    }
    driver.wait();
    (0..count).for_each(|number| driver.set(block(number), false));
    driver.poll_until(Duration::from_millis(5), |store| !store.is_full());
    driver.assert_contents();
}

#[test]
fn a_full_store_finds_what_is_left_of_its_reserve_after_a_restart() {
    let (medium, mut driver, count) = full_store();
    driver.write(count..count + RESERVE - 256);
    let counter = driver.fresh_number();
    driver.store.close().unwrap();
    let mut driver = Driver::restarted(counter, medium.open().unwrap(), driver.model);
    assert!(driver.store.is_full() && driver.store.has_room());
    (0..count).for_each(|number| driver.set(block(number), false));
    driver.poll_until(Duration::from_millis(5), |store| !store.is_full());
    driver.assert_contents();
}

#[test]
fn writes_beyond_the_reserve_wait_for_space() {
    let (medium, mut driver, count) = full_store();
    (count..count + 2 * RESERVE).for_each(|number| driver.set(block(number), true));
    (0..count + 2 * RESERVE).for_each(|number| driver.read(block(number)));
    (0..200).for_each(|_| driver.poll(Duration::from_millis(5)));
    assert!(driver.unfinished_reads() == 0 && driver.store.flash.is_busy());
    medium.state.lock().max_slots = None;
    driver.assert_contents();
}

const TOMBSTONES: u64 = 60_000;

fn discard_all(driver: &mut Driver) {
    for number in 0..TOMBSTONES {
        driver.set(block(number), false);
        if number % 200 == 199 {
            (0..4).for_each(|_| driver.poll(Duration::from_millis(5)));
            assert!(driver.in_doubt.is_empty(), "the journal has run out of space");
        }
    }
}

fn with_tombstones() -> (Arc<Medium>, Driver) {
    let medium = Medium::of(Image::default());
    medium.state.lock().max_slots = Some(5000);
    let mut driver = Driver::restarted(1 << 56, medium.open().unwrap(), Default::default());
    discard_all(&mut driver);
    (medium, driver)
}

#[test]
fn a_full_store_with_many_tombstones_takes_discards_that_free_nothing_without_end() {
    let (medium, mut driver) = with_tombstones();
    let mut numbers = TOMBSTONES..;
    while driver.store.has_room() {
        driver.write(numbers.next());
    }
    (0..4).for_each(|_| discard_all(&mut driver));
    driver.store.close().unwrap();
    Driver::new(medium.open().unwrap(), driver.model).assert_contents();
}

#[test]
fn a_full_store_that_is_closed_remembers_that_it_needs_rereading() {
    let (medium, driver) = with_tombstones();
    driver.store.close().unwrap();
    let mut image = medium.image();
    image.slots = image.durable.keys().max().unwrap() + 1;
    let (slots, medium) = (image.slots, Medium::of(image));
    medium.state.lock().max_slots = Some(slots);
    let mut store = medium.open().unwrap();
    store.set_needs_rereading(true);
    store.close().unwrap();
    assert!(medium.open().unwrap().needs_rereading());
}

#[test]
fn a_store_that_an_earlier_release_filled_has_room_for_the_discards_that_free_some() {
    let (medium, mut driver) = with_tombstones();
    let written = TOMBSTONES..TOMBSTONES + 2000;
    driver.write(written.clone());
    let counter = driver.fresh_number();
    driver.store.close().unwrap();
    // As earlier releases leave a full store, with less room than its tombstones take.
    let mut image = medium.image();
    image.slots = image.durable.keys().max().unwrap() + 32;
    let (slots, medium) = (image.slots, Medium::of(image));
    medium.state.lock().max_slots = Some(slots);
    let mut driver = Driver::restarted(counter, medium.open().unwrap(), driver.model);
    let mut refused = Vec::new();
    for number in 0..written.end {
        match driver.store.has_room_to_discard(block(number).shard(SHARDS), block(number)) {
            true => driver.set(block(number), false),
            false => refused.push(number),
        }
        if number % 200 == 199 {
            (0..4).for_each(|_| driver.poll(Duration::from_millis(5)));
            assert!(driver.in_doubt.is_empty(), "the journal has run out of space at {number}");
        }
    }
    assert!(refused.last().is_some_and(|&last| last < written.start));
    // What they have freed is enough for a compaction.
    discard_all(&mut driver);
    driver.assert_contents();
}

#[test]
fn a_disk_tier_with_no_room_takes_the_discards_that_free_some_before_any_other() {
    const NEW: u64 = 1 << 20;
    let (disk, mut driver, mut count) = full_store();
    while driver.store.has_room() {
        driver.set(block(count), true);
        count += 1;
    }
    // A start frees the slots that were taken for the journal's next pages.
    driver.write(count..count + 80);
    driver.store.close().unwrap();
    let tiers = open(&[Medium::of(Image::default()), disk]);
    let mut rig = Rig::of(tiers, Default::default(), 0);
    let mut discard = |numbers: std::ops::Range<u64>| {
        for number in numbers {
            rig.stage(Change::Write(block(number), (Version(NEW + number), None)));
            rig.publish_oldest();
        }
        (0..1000).for_each(|_| rig.poll(DISK));
        rig.tiers.flash.index().block_count()
    };
    assert_eq!(discard(NEW..NEW + 500), 500);
    assert!(discard(0..1000) <= FLASH_BLOCKS);
}
