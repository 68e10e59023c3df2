//! Damage that takes both copies of something costs what it touches, and the rest never serves alone.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_server_rules::disk::{DiskBlocks, DiskRepair, Loaded};
use onecopy_wire::{BlockAddr, Time, Version};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::bursts::assert_waits_for_reads;
use super::crash::cuts;
use super::damage::{SPOILS, used_store};
use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Change, Model, SHARDS, bytes, shards};
use crate::damage::findings;
use crate::format::{RING, head_slots};
use crate::{StoreError, Target, Tiers};

const BLOCKS: u64 = 1500;
/// The most blocks that one page of this journal names.
const IN_A_PAGE: usize = 200;

/// A store of complete shards, in which slots have changed hands, and the writes that it took.
fn history() -> (Image, Model, BTreeSet<(BlockAddr, Version)>) {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let (mut driver, mut written) = (Driver::on(&medium), BTreeSet::new());
    shards().for_each(|shard| driver.change(Change::State(shard, Version(1), true)));
    for round in 0..300 {
        let numbers =
            Vec::from_iter((round * 5..round * 5 + 5).chain([rng.random_range(0..BLOCKS)]));
        for number in numbers {
            driver.set(block(number), true);
            written.insert((block(number), driver.model.blocks[&block(number)].0));
        }
        driver.wait();
    }
    driver.idle();
    (medium.image(), driver.model, written)
}

/// The versions of the blocks that can be read. Each must have the bytes of its version.
fn readable(store: &mut Tiers) -> BTreeMap<BlockAddr, Version> {
    let mut found = BTreeMap::new();
    for addr in (0..BLOCKS).map(block) {
        let version = store.version(addr.shard(SHARDS), addr);
        store.read(addr.shard(SHARDS), addr, 0);
        store.poll(Time::ZERO).unwrap();
        if let Loaded::Data(content) = store.next_read(Time::ZERO).unwrap().loaded() {
            assert!(*content.bytes.0 == bytes(version.0));
            found.insert(addr, version);
        }
    }
    found
}

/// A copy with zeros for what cannot be read, as an operator makes one of a store that is refused.
fn rescued(mut image: Image) -> Image {
    if !image.unreadable.is_empty() {
        assert_waits_for_reads(image.clone());
    }
    std::mem::take(&mut image.unreadable).into_iter().for_each(|it| image.bytes(it).0.fill(0));
    image
}

fn is_any_complete(store: &Tiers) -> bool {
    shards().any(|shard| store.state(shard).complete)
}

#[test]
fn lost_pages_cost_the_blocks_that_they_name_and_leave_no_shard_complete() {
    let ((image, model, written), mut rng) = (history(), SmallRng::seed_from_u64(1));
    let pages = image.pages();
    assert!(pages.len() >= 8);
    let singles = (0..pages.len()).map(|at| vec![at]);
    for lost in singles.chain([vec![1, 2, 3], vec![0, 2, 5, pages.len() - 1]]) {
        let mut image = image.clone();
        for &slot in lost.iter().flat_map(|&at| &pages[at]) {
            SPOILS[rng.random_range(0..SPOILS.len())](&mut image, slot, &mut rng);
        }
        let medium = Medium::of(rescued(image));
        let mut store = medium.open().unwrap();
        let found = readable(&mut store);
        assert!(!is_any_complete(&store) && found.iter().all(|(&a, &v)| written.contains(&(a, v))));
        let missing = model.blocks.iter().filter(|(addr, it)| found.get(addr) != Some(&it.0));
        let missing = Vec::from_iter(missing.map(|(&addr, &value)| Change::Copy(addr, value)));
        assert!((1..=lost.len() * IN_A_PAGE).contains(&missing.len()), "{}", missing.len());

        // A resync makes it whole, for good.
        let mut driver = Driver::new(store, model.clone());
        for change in missing {
            let record_id = change.with_record(|shard, record| driver.store.stage(shard, record));
            driver.store.publish(record_id.unwrap());
        }
        for shard in shards() {
            Change::State(shard, Version(1), true)
                .with_record(|_, it| driver.store.stage(shard, it));
        }
        driver.store.close().unwrap();
        assert_eq!(findings(&*medium).unwrap(), Default::default());
        let mut store = medium.open().unwrap();
        assert!(shards().all(|shard| store.state(shard).complete));
        assert_eq!(readable(&mut store).len(), model.blocks.len());
    }
}

#[test]
fn a_power_cut_during_a_salvage_costs_no_more_and_never_hides_the_loss() {
    let ((mut image, ..), mut rng) = (history(), SmallRng::seed_from_u64(1));
    image.pages()[4].iter().for_each(|&slot| image.bytes(slot).0[500] ^= 1);
    let medium = Medium::of(image);
    medium.take_steps();
    let mut store = medium.open().unwrap();
    let (steps, found) = (medium.take_steps(), readable(&mut store));
    for image in steps.iter().flat_map(|step| cuts(step, &mut rng)) {
        let mut store = Medium::of(image).open().unwrap();
        assert!(!is_any_complete(&store) && readable(&mut store) == found);
    }
}

#[test]
fn a_store_that_keeps_only_an_old_head_does_not_pass_for_current() {
    let (image, model, _) = history();
    for age in 0..RING {
        let (mut image, kept) = (image.clone(), image.slots_of(Target::Head(age))[1]);
        image.unreadable.extend((0..RING as u64).flat_map(head_slots).filter(|&it| it != kept));
        let mut store = Medium::of(rescued(image)).open().unwrap();
        assert!(!is_any_complete(&store));
        assert!(readable(&mut store).len() >= model.blocks.len() - 6 * age);
    }
}

#[test]
fn a_file_that_is_cut_short_keeps_what_is_before_the_cut() {
    let (image, model, _) = history();
    for size in [100, 1200, *image.durable.keys().last().unwrap()] {
        let mut image = image.clone();
        image.durable.split_off(&size);
        image.slots = size;
        let has_journal = image.pages().len() == history().0.pages().len();
        let mut store = Medium::of(image).open().unwrap();
        let found = readable(&mut store).len();
        assert!(found > 0 && found < model.blocks.len() && found + 400 > size as usize);
        assert_eq!(is_any_complete(&store), has_journal);
        if has_journal {
            let damaged: u64 = shards().map(|shard| store.damage(shard).damaged).sum();
            assert!(model.resembles(&store) && found + damaged as usize == model.blocks.len());
        }
    }
}

#[test]
fn reads_that_fail_for_a_while_cost_nothing() {
    let (image, model) = used_store();
    let mut refusals = 0;
    for (seed, share) in (0..20).flat_map(|seed| [0.1, 0.4, 0.7, 0.9, 1.0].map(|it| (seed, it))) {
        let medium = Medium::of(image.clone());
        medium.state.lock().flaky = Some((share, SmallRng::seed_from_u64(seed)));
        if let Err(error) = medium.open() {
            assert!(share > 0.1 && matches!(error, StoreError::Unsteady { .. }), "{error}");
            assert_eq!(medium.state.lock().calls, 0);
            refusals += 1;
        }
        medium.state.lock().flaky = None;
        Driver::new(medium.open().unwrap(), model.clone()).assert_contents();
    }
    assert!(refusals >= 40);
}
