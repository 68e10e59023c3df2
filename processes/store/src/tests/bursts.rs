//! Read errors or misreads at any point of a start, for any time, cost nothing that the device holds.

use std::ops::Range;

use onecopy_server_rules::disk::DiskRepair;
use onecopy_wire::Version;

use super::driver::Driver;
use super::medium::{Image, Medium, State};
use super::migration::without_newest_head;
use super::model::{Change, Model, shards};
use super::sample::{self, KILLED_CHANGES};
use crate::damage::findings;
use crate::device::Slot;
use crate::format::{RING, head_slots};
use crate::{StoreError, Target};

pub fn assert_waits_for_reads(image: Image) {
    let medium = Medium::of(image);
    assert!(matches!(medium.open(), Err(StoreError::Unsteady { .. })), "it was not refused");
    assert_eq!(medium.state.lock().calls, 0);
}

/// Complete shards, whose last commit has filled a page.
fn killed() -> (Image, Model) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    shards().for_each(|shard| driver.change(Change::State(shard, Version(1), true)));
    (0..3).for_each(|_| driver.write(0..150));
    assert!(medium.image().pages().len() >= 2);
    (medium.image(), driver.model)
}

/// Starts once with `fault`, and then without. Returns how many reads the first start made.
fn assert_costs_nothing(image: &Image, model: &Model, fault: impl FnOnce(&mut State)) -> usize {
    let medium = Medium::of(image.clone());
    fault(&mut medium.state.lock());
    if let Err(error) = medium.open() {
        assert!(matches!(error, StoreError::Unsteady { .. }), "{error}");
    }
    let mut healed = medium.image();
    healed.unreadable.clear();
    let store = Medium::of(healed).open().unwrap();
    assert!(!store.flash.is_salvaged() && shards().all(|it| store.left_out(it).is_none()));
    Driver::new(store, model.clone()).assert_contents();
    medium.state.lock().reads
}

fn assert_no_burst_costs_anything(image: &Image, model: &Model) {
    for first in 0..assert_costs_nothing(image, model, |_| {}) {
        for length in [1, 17, 40, 100, 210, 1 << 30] {
            assert_costs_nothing(image, model, |it| it.burst = first..first + length);
        }
    }
}

#[test]
fn no_burst_costs_a_sealed_commit() {
    let (image, model) = killed();
    assert_no_burst_costs_anything(&image, &model);
}

/// Release 0.4.0 acknowledged those.
#[test]
fn nor_an_unsealed_one() {
    let (image, model) = killed();
    assert_no_burst_costs_anything(&image.unsealed(), &model);
}

#[test]
fn nor_a_block_of_a_store_that_is_being_migrated() {
    assert_no_burst_costs_anything(&sample::killed(), &sample::model(KILLED_CHANGES));
}

#[test]
fn nor_do_errors_that_keep_to_some_slots_while_the_others_read() {
    let (image, model) = killed();
    let heads = (0..RING as u64).map(|turn| Vec::from(head_slots(turn)));
    let last_two = [0, 1].map(|age| image.slots_of(Target::Head(age))).concat();
    let past_the_heads = Vec::from_iter(256..image.slots);
    for slots in heads.chain(image.pages()).chain([last_two, past_the_heads]) {
        for image in [image.clone(), image.clone().unsealed()] {
            assert_costs_nothing(&image, &model, |it| it.image.unreadable.extend(&slots));
        }
    }
}

/// Starts with a burst of misreads from each read on, and then without.
fn assert_no_misread_costs_anything(image: &Image, model: &Model, slots: Range<Slot>) {
    for first in 0..assert_costs_nothing(image, model, |_| {}) {
        for length in [1, 4, 12, 60, 110, 1 << 30] {
            let medium = Medium::of(image.clone());
            medium.state.lock().misread = (first..first + length, slots.clone());
            drop(medium.open());
            let store = Medium::of(medium.image()).open().unwrap();
            assert!(!store.flash.is_salvaged(), "{length} reads from {first} on");
            Driver::new(store, model.clone()).assert_contents();
        }
    }
}

#[test]
fn no_burst_of_wrong_bytes_costs_a_sealed_commit_though_it_keeps_to_some_slots() {
    let (image, model) = killed();
    let [first, second] = image.pages().pop().unwrap()[..] else { panic!("it has two copies") };
    for slots in [0..Slot::MAX, first.min(second)..first.max(second) + 1] {
        assert_no_misread_costs_anything(&image, &model, slots);
    }
}

#[test]
fn nor_do_wrong_bytes_cost_a_block_of_a_store_that_is_being_migrated() {
    let (image, model) = (sample::killed(), sample::model(KILLED_CHANGES));
    assert_no_misread_costs_anything(&image, &model, 0..Slot::MAX);
}

#[test]
fn nor_does_a_bit_that_is_stuck_at_either_value() {
    let (image, model) = killed();
    for stuck_bit in (1000..1016).flat_map(|at| [(at, false), (at, true)]) {
        let medium = Medium::of(image.clone());
        medium.state.lock().stuck_bit = Some(stuck_bit);
        drop(medium.open());
        Driver::new(Medium::of(medium.image()).open().unwrap(), model.clone()).assert_contents();
    }
}

#[test]
fn a_migration_overwrites_no_block_that_is_always_misread() {
    let (medium, [_, first]) = (Medium::of(sample::killed()), head_slots(0));
    medium.state.lock().misread = (0..usize::MAX, first..first + RING as Slot);
    let refusal = medium.open().err();
    let healed = Medium::of(medium.image());
    drop(healed.open().unwrap());
    assert_eq!(findings(&*healed).unwrap().blocks.len(), 0, "a sound block is lost");
    assert!(matches!(refusal, Some(StoreError::DamageInTheWay { .. })));
    assert_eq!(medium.state.lock().calls, 0);
}

/// A power cut can leave the sector that was being written unreadable.
#[test]
fn a_page_that_was_never_written_shows_a_tear_though_its_other_copy_gives_errors() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.write(0..2);
    let before = driver.model.clone();
    driver.write(0..200);
    let mut image = medium.image();
    let slots = image.pages().remove(0);
    image.unreadable.insert(slots[0]);
    image.bytes(slots[1]).0.fill(0);
    assert_waits_for_reads(image.clone());
    Driver::new(Medium::of(without_newest_head(image)).open().unwrap(), before).assert_contents();
}
