//! Power cuts after every write and sync, recovery's own included.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use onecopy_server_rules::disk::DiskBlocks;
use onecopy_wire::{BlockAddr, Version, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::crash::Allowed;
use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Change, Model, SHARDS, shards};
use crate::device::Buffer;
use crate::format::{Head, RING, head_slots};

/// Runs a store for at least `steps`, and returns the device in the middle of a commit.
fn live(
    driver: &mut Driver,
    medium: &Medium,
    rng: &mut SmallRng,
    blocks: u64,
    steps: usize,
) -> (Image, Allowed) {
    let mut step = 0;
    loop {
        let before = Allowed::of(driver);
        driver.random_step(rng, blocks);
        let passed = medium.take_steps();
        step += 1;
        if let Some(first) = passed.first() {
            if step >= steps {
                return (first.clone(), before);
            }
            before.check(first, rng);
            Allowed::of(driver).check(&medium.image(), rng);
        }
    }
}

fn crash_again_and_again(seed: u64, blocks: u64, lives: usize, steps: usize) {
    thread::scope(|scope| {
        for kind in Model::kinds() {
            scope.spawn(move || crash_from(kind, seed, blocks, lives, steps));
        }
    });
}

fn crash_from(empty: Model, seed: u64, blocks: u64, lives: usize, steps: usize) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut allowed = Allowed { durable: empty, in_doubt: Vec::new() };
    let (mut image, mut counter) = (Image::default(), 0);
    for life in 0..lives {
        // The upgrade is finalized in the middle.
        let medium = Arc::new(Medium { is_version_6: life < lives / 2, ..Medium::default() });
        medium.state.lock().image = image;
        medium.take_steps();
        let store = medium.open().unwrap();
        medium.take_steps().iter().for_each(|step| allowed.check(step, &mut rng));
        // What a restart finds counts as durable from then on.
        let model = allowed.held_by(&store);
        let mut driver = Driver::restarted(counter, store, model);
        Allowed::of(&driver).check(&medium.image(), &mut rng);
        (image, allowed) = live(&mut driver, &medium, &mut rng, blocks, steps);
        counter = driver.fresh_number();
        if rng.random() {
            image = image.cut(&mut rng, |_| 0.995);
        } else {
            // A killed process leaves what it had sent in the device's cache.
            image.unsynced.retain(|_| rng.random_bool(0.9));
        }
    }
}

#[test]
fn a_power_cut_leaves_a_prefix_however_soon_the_next_follows() {
    for seed in 0..8 {
        crash_again_and_again(seed, 6, 30, 15);
    }
}

#[test]
fn a_power_cut_leaves_a_prefix_in_a_long_life() {
    crash_again_and_again(1, 50, 6, 2500);
}

/// Has a catalog that takes a compaction several commits, and a journal that is `short_by` writes from one.
fn about_to_compact(empty: &Model, short_by: Option<u64>) -> (Arc<Medium>, Driver, u64) {
    let limit = short_by.map_or(u64::MAX, |short_by| about_to_compact(empty, None).2 - short_by);
    let medium = Medium::of(Image::default());
    let mut driver = Driver::restarted(1 << 56, medium.open().unwrap(), empty.clone());
    (0..6000).for_each(|number| driver.set(BlockAddr::new(VolumeId(4), number), number % 200 == 0));
    let mut end = 0;
    for count in (0..limit).step_by(10) {
        (0..10).for_each(|number| driver.set(block(number), false));
        driver.wait();
        driver.commit();
        let before = std::mem::replace(&mut end, medium.image().newest_head().end.offset);
        if count > 0 && end - before > 8192 {
            return (medium, driver, count);
        }
    }
    (medium, driver, limit)
}

#[test]
pub fn a_power_cut_leaves_a_prefix_while_the_journal_is_compacted() {
    for (seed, empty) in (0..4).flat_map(|seed| Model::kinds().map(|it| (seed, it))) {
        let (medium, mut driver, _) = about_to_compact(&empty, Some(30));
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut head, mut steps, mut commits_after) = (medium.image().newest_head(), 0, 0);
        medium.take_steps();
        // Goes on until the slots of the pages that the compaction dropped are in use again.
        while commits_after < 5 {
            let (image, allowed) = live(&mut driver, &medium, &mut rng, 50, 1);
            allowed.check(&image, &mut rng);
            Allowed::of(&driver).check(&medium.image(), &mut rng);
            let before = std::mem::replace(&mut head, medium.image().newest_head());
            steps += usize::from(head.end.offset - before.end.offset > 8192);
            commits_after += usize::from(head.start.offset > 0);
        }
        assert!(steps >= 3, "the compaction took only {steps} steps");
    }
}

#[test]
fn a_block_that_is_never_published_outlives_a_compaction() {
    let (medium, mut driver, _) = about_to_compact(&Model::default(), Some(30));
    driver.change(Change::Copy(block(999), (Version(1), Some(0))));
    (0..100).for_each(|_| driver.write([0]));
    let image = medium.image();
    assert!(image.newest_head().start.offset > 0, "no compaction finished");
    Driver::new(Medium::of(image).open().unwrap(), driver.durable).assert_contents();
}

#[test]
fn a_slot_that_its_own_commit_gave_up_is_kept_until_the_next_is_durable() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let mut driver = Driver::on(&medium);
    driver.write([0, 0]);
    driver.poll(Duration::ZERO);
    driver.set(block(1), true);
    let allowed = Allowed::of(&driver);
    medium.take_steps();
    driver.wait();
    let step = medium.take_steps().remove(0);
    let image = step.cut(&mut rng, |at| if at == 0 { 1.0 } else { 0.0 });
    allowed.check(&image, &mut rng);
}

#[test]
fn a_head_without_its_block_does_not_show_the_slots_last_tenant() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    (0..10).for_each(|_| driver.write([0]));
    medium.take_steps();
    driver.write([1]);
    let step = medium.take_steps().remove(0);
    assert!(step.durable.contains_key(&step.unsynced[0].0), "the slot had no tenant");
    let image = step.cut(&mut SmallRng::seed_from_u64(1), |at| if at == 0 { 0.0 } else { 1.0 });
    let store = Medium::of(image).open().unwrap();
    assert_eq!(store.version(block(1).shard(SHARDS), block(1)), Version::ZERO);
}

/// More than a store has in flight. It sends the writes of six together, and has their heads say so.
#[test]
fn a_power_cut_leaves_a_prefix_of_several_commits_in_flight() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let mut driver = Driver::on(&medium);
    driver.write(0..10);
    let (mut step, mut allowed) = (medium.image(), Allowed::of(&driver));
    let durable = step.newest_head();
    medium.take_steps();
    for commit in 0..6 {
        (0..100).for_each(|at| driver.set(block(100 + commit * 100 + at), at % 50 == 0));
        allowed.in_doubt.extend(Allowed::of(&driver).in_doubt);
        driver.wait();
        step.unsynced.extend(medium.take_steps().remove(0).unsynced);
    }
    let last_head = durable.slots().map(|slot| (slot, step.durable[&slot].clone()));
    for (slot, bytes) in last_head.into_iter().chain(std::mem::take(&mut step.unsynced)) {
        let Some(head) = Head::decode(&bytes) else {
            step.unsynced.push((slot, bytes));
            continue;
        };
        let mut bytes = Buffer::ZERO;
        Head { in_flight: 6, durable: durable.end.offset, ..head }.encode(&mut bytes);
        match head.commit == durable.commit {
            true => *step.bytes(slot) = bytes,
            false => step.unsynced.push((slot, Arc::new(bytes))),
        }
    }
    let mut lengths = BTreeSet::new();
    for _ in 0..100 {
        allowed.check(&step, &mut rng);
        let kept = Vec::from_iter(step.unsynced.iter().map(|_| f64::from(rng.random_bool(0.85))));
        let store = Medium::of(step.cut(&mut rng, |at| kept[at])).open().unwrap();
        lengths.insert(allowed.held_by(&store).blocks.len());
    }
    assert_eq!(Vec::from_iter(lengths), [10, 110, 210, 310, 410, 510, 610]);
}

#[test]
pub fn a_power_cut_while_space_is_given_back_or_taken_again_loses_nothing() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let mut driver = Driver::on(&medium);
    let doomed = |number| BlockAddr::new(VolumeId(2), number);
    for number in 0..9000 {
        driver.set(if number % 90 == 0 { block(number) } else { doomed(number) }, true);
        if number % 500 == 499 {
            driver.wait();
        }
    }
    driver.change(Change::Drop(VolumeId(2)));
    driver.wait();
    medium.take_steps();
    for _ in 0..20 {
        driver.set(block(0), true);
        let allowed = Allowed::of(&driver);
        driver.wait();
        driver.poll(Duration::from_millis(10));
        medium.take_steps().iter().for_each(|step| allowed.check(step, &mut rng));
    }
    driver.idle();
    let image = medium.image();
    assert!(image.holes.len() > 2000, "only {} slots were given back", image.holes.len());

    // The medium refuses a write to a hole, and the file has no cause to grow.
    let medium = Medium::of(image.cut(&mut rng, |_| 1.0));
    let counter = driver.fresh_number();
    let mut driver = Driver::restarted(counter, medium.open().unwrap(), driver.model);
    (0..16).for_each(|round| driver.write(round * 500..round * 500 + 500));
    driver.assert_contents();
    assert!(medium.image().slots <= image.slots && medium.image().holes.len() < 2000);
}

/// A cleanly stopped store whose shards are complete, which a salvage would end.
fn stopped_store() -> (Image, Model) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    shards().for_each(|shard| driver.change(Change::State(shard, Version(1), true)));
    driver.write(0..3);
    driver.store.close().unwrap();
    (medium.image(), driver.model)
}

/// Starts on `image`, which must hold `model`, and returns the device in each write of that start.
fn writes_of_start(image: Image, model: &Model) -> Vec<Image> {
    let medium = Medium::of(image);
    medium.take_steps();
    assert!(model.resembles(&medium.open().unwrap()), "it was salvaged");
    medium.take_steps().into_iter().filter(|step| !step.unsynced.is_empty()).collect()
}

#[test]
pub fn power_cuts_in_one_start_after_another_need_no_salvage() {
    let ((mut image, model), mut rng) = (stopped_store(), SmallRng::seed_from_u64(1));
    for _ in 0..1500 {
        let steps = writes_of_start(image, &model);
        let step = &steps[rng.random_range(0..steps.len())];
        let heads = [(); RING].map(|()| [0.0, 0.5, 0.5, 0.5, 1.0][rng.random_range(0..5)]);
        image = step.cut(&mut rng, |at| heads[at / 2]);
    }
}

#[test]
pub fn a_start_does_not_tear_the_one_head_that_shows_the_newest_to_be_the_last() {
    let ((mut image, model), mut rng) = (stopped_store(), SmallRng::seed_from_u64(1));
    let newest = image.newest_head().commit;
    (2..RING as u64)
        .flat_map(|it| head_slots(newest + it))
        .for_each(|it| image.bytes(it).0.fill(0));
    for step in writes_of_start(image, &model) {
        (0..50).for_each(|_| _ = writes_of_start(step.cut(&mut rng, |_| 0.5), &model));
    }
}
