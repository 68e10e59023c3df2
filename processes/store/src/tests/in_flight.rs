//! Several commits at the device, whose writes land and whose flushes end in any order.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_server_rules::disk::{DiskBlocks, Intact, ReadBack};
use onecopy_wire::Content;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::crash::{Allowed, cuts};
use super::driver::{Driver, block};
use super::flight_rig::Rig;
use super::medium::{Image, Medium};
use super::model::{Model, SHARDS, bytes};
use crate::device::{Buffer, Slot};
use crate::format::{Head, MOST_IN_FLIGHT, Page, RING, head_slots, is_head_slot};
use crate::recovery::{commits_in_doubt, read_heads};
use crate::{StoreOptions, Target};

const NOW: Duration = Duration::ZERO;

/// With its space prepared, and a last head that allows the most.
fn crowded() -> Rig {
    let mut rig = Rig::new();
    for _ in 0..2 {
        (0..20).for_each(|number| rig.driver.set(block(number), true));
        rig.finish();
    }
    (0..2).for_each(|number| write(&mut rig, number));
    rig.end(0);
    rig.end(0);
    rig
}

fn write(rig: &mut Rig, number: u64) {
    rig.driver.set(block(number), true);
    rig.poll(NOW);
}

/// A power cut keeps what is flushed. With a spoiled slot as well, it keeps what is sealed.
fn check(rig: &Rig, recent: &[Slot], rng: &mut SmallRng) {
    let step = if rng.random() { rig.medium.image() } else { rig.with_all_landed() };
    rig.flushed().check(&step, rng);
    for mut image in cuts(&step, rng) {
        let slot = recent[recent.len() - 1 - rng.random_range(0..recent.len().min(24))];
        image.bytes(slot).0[100] ^= 1;
        let store = Medium::of(image).open().unwrap();
        assert!(!store.flash.is_salvaged(), "slot {slot}");
        Allowed::of(&rig.driver).held_by(&store);
    }
}

/// Returns the most commits that were in flight, how many overtook another, and the journal's start.
fn crash_again_and_again(empty: Model, seed: u64, lives: usize, steps: usize) -> [u64; 3] {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut allowed = Allowed { durable: empty, in_doubt: Vec::new() };
    let (mut image, mut counter, mut most, mut overtaken) = (Image::default(), 0, 0, 0);
    for life in 0..lives {
        let (mut rig, mut recent) = (Rig::on(image, &allowed, counter), vec![0]);
        let mut dice = SmallRng::seed_from_u64(rng.random());
        rig.prepare = Box::new(move |copy| {
            let is_refused = life % 2 == 1 && dice.random_ratio(1, 30);
            copy.state.lock().room_for_writes = is_refused.then(|| dice.random_range(0..3));
        });
        for step in 0..steps {
            rig.driver.random_step(&mut rng, 8);
            rig.poll(NOW);
            most = most.max(rig.flights.len() as u64);
            if rig.flights.is_empty() {
                continue;
            }
            let at = rng.random_range(0..rig.flights.len());
            rig.land_one(at, &mut rng);
            if rng.random_ratio(1, 3) {
                recent.extend(rig.flights[at].writes.iter().map(|it| it.0));
                overtaken += u64::from(at > 0);
                rig.end(at);
            }
            if step % (steps / 12) == 0 {
                check(&rig, &recent, &mut rng);
            }
        }
        (allowed, counter) = (rig.flushed(), rig.driver.fresh_number());
        image = rig.with_all_landed();
        if rng.random() {
            image = image.cut(&mut rng, |_| 0.99);
        } else {
            // A killed process leaves what it had sent in the device's cache.
            image.unsynced.retain(|_| rng.random_bool(0.8));
        }
    }
    [most, overtaken, image.newest_head().start.offset]
}

#[test]
fn a_power_cut_leaves_a_prefix_however_commits_overtake_each_other() {
    for (seed, empty) in (0..).zip(Model::kinds()) {
        let [most, overtaken, _] = crash_again_and_again(empty, seed, 6, 300);
        assert!(most == MOST_IN_FLIGHT as u64 && overtaken > 50, "{most}, {overtaken}");
    }
}

#[test]
fn it_does_so_through_compactions() {
    for empty in Model::kinds() {
        let [.., start] = crash_again_and_again(empty, 1, 2, 25_000);
        assert!(start > 0, "no compaction finished");
    }
}

#[test]
fn a_record_is_flushed_with_all_before_it_and_sealed_by_a_commit_that_began_after_that() {
    let mut rig = crowded();
    rig.finish();
    (0..2).for_each(|number| write(&mut rig, number));
    let before = rig.driver.store.synced();
    let reached = |rig: &Rig| {
        let now = rig.driver.store.synced();
        [now.flushed.0 - before.flushed.0, now.durable.0 - before.durable.0]
    };
    rig.end(1);
    assert_eq!((reached(&rig), rig.flights.len()), ([0, 0], 1));
    rig.end(0);
    assert_eq!((reached(&rig), rig.flights.len()), ([2, 0], 1));
    rig.end(0);
    assert_eq!((reached(&rig), rig.flights.len()), ([2, 2], 0));
}

#[test]
fn a_seal_waits_for_a_change_or_for_an_idle_device() {
    let mut rig = crowded();
    rig.finish();
    (0..2).for_each(|number| write(&mut rig, number));
    let before = rig.driver.store.durable().0;
    rig.end(0);
    assert_eq!(rig.flights.len(), 1);
    write(&mut rig, 2);
    (0..2).for_each(|_| rig.end(0));
    assert_eq!((rig.driver.store.durable().0 - before, rig.flights.len()), (1, 1));
    rig.end(0);
    assert_eq!((rig.driver.store.durable().0 - before, rig.flights.len()), (3, 0));
}

#[test]
fn a_power_cut_that_tears_every_head_in_flight_needs_no_salvage_even_with_a_spoiled_block() {
    let (mut rig, mut rng) = (crowded(), SmallRng::seed_from_u64(1));
    (100..104).for_each(|number| write(&mut rig, number));
    for newest in 104..120 {
        write(&mut rig, newest);
        let mut image = rig.with_all_landed().cut(&mut rng, |_| 0.0);
        let slots = rig.flights.iter().flat_map(|it| &it.writes).map(|it| it.0);
        slots.for_each(|slot| image.bytes(slot).0[100] ^= 1);
        rig.flushed().held_by(&Medium::of(image.clone()).open().unwrap());
        for addr in (100..newest).rev().take(10).map(block) {
            let mut image = image.clone();
            image.slots_of(Target::Block(addr)).iter().for_each(|&it| image.bytes(it).0[0] ^= 1);
            let store = Medium::of(image).open().unwrap();
            assert!(!store.flash.is_salvaged());
            Allowed::of(&rig.driver).held_by(&store);
        }
        rig.end(0);
    }
}

#[test]
fn a_start_keeps_the_commits_that_are_known_to_be_flushed_and_no_later_one() {
    let mut rig = crowded();
    (0..3).for_each(|number| write(&mut rig, 100 + number));
    let mut image = rig.with_all_landed().cut(&mut SmallRng::seed_from_u64(1), |_| 1.0);
    let spoiled = [100, 102].map(|it| image.slots_of(Target::Block(block(it)))[0]);
    spoiled.into_iter().for_each(|slot| image.bytes(slot).0[0] ^= 1);
    let medium = Medium::of(image.clone());
    let in_doubt = commits_in_doubt(&*medium, read_heads(&*medium).unwrap()).unwrap();
    let own = |it| vec![(block(it).shard(SHARDS), rig.driver.model.blocks[&block(it)].0)];
    assert_eq!(
        Vec::from_iter(in_doubt.iter().map(|it| it.first_writes.clone())),
        [100, 101, 102].map(own)
    );
    let damaged = |flushed_commit| {
        let options = StoreOptions { flushed_commit, ..StoreOptions::default() };
        let store = Medium::of(image.clone()).open_with(options).unwrap();
        let model = rig.flushed().held_by(&store);
        (model.blocks.len() - 20, Driver::new(store, model).damaged_blocks())
    };
    assert_eq!(damaged(0), (0, vec![]));
    assert_eq!(damaged(in_doubt[0].number), (2, vec![block(100)]));
    assert_eq!(damaged(in_doubt[2].number), (3, vec![block(100), block(102)]));
}

#[test]
fn a_store_at_rest_notices_the_loss_of_any_heads_that_costs_a_write() {
    let mut rig = crowded();
    (0..3).for_each(|number| write(&mut rig, 100 + number));
    for _ in 0..2 * RING {
        rig.finish();
        rig.poll(Duration::from_millis(10));
    }
    let mut image = rig.medium.image();
    let newest = image.newest_head().commit;
    for lost in 0..RING as u64 - 1 {
        head_slots(newest - lost).into_iter().for_each(|slot| *image.bytes(slot) = Buffer::ZERO);
        let store = Medium::of(image.clone()).open().unwrap();
        assert!(store.flash.is_salvaged() || rig.driver.model.resembles(&store), "{lost}");
    }
}

#[test]
fn a_slot_that_its_own_commit_gave_up_is_kept_until_that_is_sealed() {
    let (mut rig, mut rng) = (crowded(), SmallRng::seed_from_u64(1));
    rig.driver.set(block(100), true);
    (100..102).for_each(|number| write(&mut rig, number));
    (0..3).for_each(|_| rig.end(0));
    (200..260).for_each(|number| rig.driver.set(block(number), true));
    rig.poll(NOW);
    let step = rig.with_all_landed();
    let image = step.cut(&mut rng, |at| f64::from(!is_head_slot(step.unsynced[at].0)));
    rig.flushed().check(&image, &mut rng);
}

#[test]
fn no_commit_overtakes_the_zeros_for_fresh_space() {
    let mut rig = crowded();
    for number in 0..600 {
        write(&mut rig, number);
        if number % 3 == 2 {
            rig.end(rig.flights.len() - 1);
        }
        if number % 12 == 11 {
            rig.finish();
        }
    }
    rig.finish();
    assert!(!rig.driver.store.flash.shared.with(|it| it.space.prepared_slots()).is_empty());
    Allowed::of(&rig.driver).check(&rig.medium.image(), &mut SmallRng::seed_from_u64(1));
}

#[test]
fn a_block_is_not_read_back_before_its_own_commit_has_ended() {
    let (mut rig, addr) = (crowded(), block(100));
    write(&mut rig, 100);
    let ((version, seed), shard) = (rig.driver.model.blocks[&addr], addr.shard(SHARDS));
    let given = Intact::copy_of(Content::of(&bytes(seed.unwrap())), Buffer::ZERO.into()).unwrap();
    rig.driver.store.read_back(shard, &[((addr, version), given)]);
    rig.finish();
    assert_eq!(rig.driver.store.take_read_backs(), [(shard, version, ReadBack::Intact)]);
}

#[test]
fn a_page_that_is_lost_beside_other_commits_is_written_again() {
    let mut rig = crowded();
    rig.prepare = Box::new(|copy| {
        copy.state.lock().loses = Some(Box::new(|_, bytes| Page::decode(bytes).is_some()));
    });
    (0..250).for_each(|number| rig.driver.set(block(number), false));
    rig.poll(NOW);
    rig.prepare = Box::new(|_| ());
    (0..2).for_each(|number| write(&mut rig, number));
    assert_eq!(rig.flights.len(), MOST_IN_FLIGHT);
    rig.end(0);
    rig.end(0);
    assert!(rig.driver.store.flash.loses_writes());
    rig.finish();
    assert!(!rig.driver.store.flash.loses_writes());
    Allowed::of(&rig.driver).check(&rig.medium.image(), &mut SmallRng::seed_from_u64(1));
}

/// How many of 2,000 steps have several commits in flight, and what their heads allow.
fn overlap_of(mut rig: Rig) -> (usize, BTreeSet<u8>) {
    let (mut steps, mut allowed) = (0, BTreeSet::new());
    for step in 0..2000 {
        write(&mut rig, step % 50);
        let writes = rig.flights.iter().flat_map(|it| &it.writes);
        allowed.extend(writes.filter_map(|it| Head::decode(&it.1)).map(|it| it.in_flight));
        steps += usize::from(rig.flights.len() > 1);
        if step % 2 == 1 {
            rig.end(0);
        }
    }
    (steps, allowed)
}

#[test]
fn commits_take_turns_on_a_device_that_is_slower_with_several() {
    assert!(overlap_of(Rig::new()).0 > 1800);
    assert!(overlap_of(Rig { slowdown: 2, ..Rig::new() }).0 < 200);
}

#[test]
fn commits_take_turns_before_version_7() {
    let rig = Rig::new();
    rig.driver.store.flash.shared.with(|state| state.journal.is_version_7 = false);
    assert_eq!(overlap_of(rig), (0, [1].into()));
}
