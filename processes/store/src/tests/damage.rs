//! Bytes that changed on the device never give an old version or a panic.

use std::sync::Arc;

use onecopy_server_rules::disk::{DiskBlocks, DiskRepair, Torn};
use onecopy_wire::peer::Record;
use onecopy_wire::{Content, Version};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Model, SHARDS, bytes};
use crate::Target;
use crate::device::{Buffer, Slot};
use crate::format::{RING, head_slots};

/// A store with overwritten blocks and several journal pages, which crashed after a quiet moment.
pub fn used_store() -> (Image, Model) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    (0..1500).for_each(|number| driver.write([number % 100 * 16]));
    driver.idle();
    (medium.image(), driver.model)
}

/// How many blocks read as damaged, after checking that all others are current.
fn damaged_blocks(image: Image, model: &Model) -> usize {
    Driver::new(Medium::of(image).open().unwrap(), model.clone()).damaged_blocks().len()
}

/// The ways in which a slot goes bad.
pub const SPOILS: [fn(&mut Image, Slot, &mut SmallRng); 5] = [
    |image, slot, rng| {
        let bytes = image.bytes(slot);
        bytes.0[rng.random_range(16..crate::format::length_of(bytes))] ^= 1;
    },
    |image, slot, rng| image.bytes(slot).0[rng.random_range(0..16)] ^= 1 << rng.random_range(0..8),
    |image, slot, rng| rng.fill_bytes(&mut image.bytes(slot).0),
    |image, slot, _| image.bytes(slot).0.fill(0),
    |image, slot, _| _ = image.unreadable.insert(slot),
];

#[test]
pub fn damage_to_any_one_slot_costs_at_most_the_block_in_it() {
    let (image, model) = used_store();
    assert!(image.pages().len() >= 2);
    let mut rng = SmallRng::seed_from_u64(1);
    for spoil in SPOILS {
        let mut damaged = 0;
        for &slot in image.durable.keys() {
            let mut image = image.clone();
            spoil(&mut image, slot, &mut rng);
            damaged += damaged_blocks(image, &model);
        }
        assert_eq!(damaged, model.blocks.len());
    }
}

#[test]
pub fn one_bad_copy_of_the_last_commits_head_or_page_does_not_undo_it() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let mut driver = Driver::on(&medium);
    driver.write(0..200);
    let image = medium.image().unsealed();
    let slots = [image.slots_of(Target::Head(0)), image.pages().concat()].concat();
    assert_eq!(slots.len(), 4);
    for (slot, spoil) in slots.into_iter().flat_map(|slot| SPOILS.map(|spoil| (slot, spoil))) {
        let mut image = image.clone();
        spoil(&mut image, slot, &mut rng);
        assert_eq!(damaged_blocks(image, &driver.model), 0);
    }
}

#[test]
pub fn a_bad_stretch_of_a_quarter_megabyte_costs_only_its_blocks() {
    let (image, model) = used_store();
    let blocks: Vec<_> =
        model.blocks.keys().map(|&it| image.slots_of(Target::Block(it))[0]).collect();
    for first in 0..=*image.durable.keys().last().unwrap() {
        let mut image = image.clone();
        image.unreadable.extend(first..first + 32);
        let inside = blocks.iter().filter(|slot| image.unreadable.contains(slot)).count();
        assert_eq!(damaged_blocks(image, &model), inside);
    }
}

#[test]
pub fn a_misdirected_write_costs_at_most_the_block_that_it_lands_on() {
    let (image, model) = used_store();
    let slots: Vec<_> = image.durable.keys().copied().collect();
    let mut rng = SmallRng::seed_from_u64(2);
    let mut noticed = 0;
    for &to in &slots {
        let mut image = image.clone();
        let from = slots[rng.random_range(0..slots.len())];
        image.durable.insert(to, image.durable[&from].clone());
        noticed += damaged_blocks(image, &model);
    }
    assert!((model.blocks.len() - 5..=model.blocks.len()).contains(&noticed), "{noticed}");
}

#[test]
fn a_head_that_was_meant_for_another_store_does_not_count() {
    let (image, model) = used_store();
    for slot in (0..RING as u64).flat_map(head_slots) {
        let (mut image, mut head) = (image.clone(), image.newest_head());
        (head.store, head.commit) = (head.store + 1, 80_000 + u64::from(slot));
        head.lead.earlier = Default::default();
        *image.bytes(slot) = Buffer::ZERO;
        head.encode(image.bytes(slot));
        assert_eq!(damaged_blocks(image, &model), 0);
    }
}

/// Each write in turn, be it of a block, a page or a head. Freed slots hold blocks with the same CRC.
#[test]
pub fn a_disk_that_loses_or_misdirects_a_write_never_gives_other_bytes() {
    let (mut rng, mut damaged) = (SmallRng::seed_from_u64(1), 0);
    for (nth, is_lost) in (0..330).flat_map(|nth| [(nth, true), (nth, false)]) {
        let medium = Medium::of(Image::default());
        let mut driver = Driver::on(&medium);
        (0..5).for_each(|_| driver.write(0..20));
        medium.state.lock().lie = Some((nth, (!is_lost).then(|| rng.random_range(0..130))));
        (0..15).for_each(|round| driver.write(round * 5..round * 5 + 20));
        driver.idle();
        assert!(medium.state.lock().lie.is_none());
        let running = driver.damaged_blocks().len();
        assert!(running <= 2 - usize::from(is_lost));
        assert_eq!(damaged_blocks(medium.image(), &driver.model), running);
        damaged += running;
    }
    assert!(damaged > 150, "{damaged}");
}

/// The power fails in the very turn that reports them.
#[test]
pub fn damage_to_a_write_that_was_reported_durable_is_never_taken_for_a_tear() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let (mut driver, addr) = (Driver::on(&medium), block(1));
    (0..2).for_each(|_| driver.write(0..2));
    for spoil in SPOILS {
        let mut image = medium.image();
        let slot = image.slots_of(Target::Block(addr))[0];
        spoil(&mut image, slot, &mut rng);
        let store = Medium::of(image).open().unwrap();
        assert_eq!(store.torn(addr.shard(SHARDS)), []);
        assert_eq!(Driver::new(store, driver.model.clone()).damaged_blocks(), [addr]);
    }
}

#[test]
fn a_start_tells_of_the_damaged_bookkeeping_that_it_has_met() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    (0..3).for_each(|_| driver.write(0..150));
    driver.store.close().unwrap();
    let (image, mut rng) = (medium.image(), SmallRng::seed_from_u64(1));
    assert!(!Medium::of(image.clone()).open().unwrap().has_found_damage());
    let (head, page) = (image.slots_of(Target::Head(3)), image.pages().remove(0));
    for slots in [&head[..1], &page[..1], &page] {
        let mut image = image.clone();
        slots.iter().for_each(|&slot| SPOILS[0](&mut image, slot, &mut rng));
        assert!(Medium::of(image).open().unwrap().has_found_damage(), "{slots:?}");
    }
}

/// As release 0.4.0 left one that it had acknowledged.
#[test]
pub fn a_wrong_block_costs_no_other_of_an_unsealed_commit_that_is_known_to_be_flushed() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let (mut driver, addr) = (Driver::on(&medium), block(1));
    (0..2).for_each(|_| driver.write(0..20));
    let in_doubt = |image: &Image| {
        let medium = Medium::of(image.clone());
        let heads = crate::recovery::read_heads(&*medium).unwrap();
        let commits = crate::recovery::commits_in_doubt(&*medium, heads).unwrap();
        Vec::from_iter(commits.into_iter().flat_map(|it| it.first_writes))
    };
    assert_eq!(in_doubt(&medium.image().unsealed()), []);
    for spoil in SPOILS {
        let mut image = medium.image().unsealed();
        let slot = image.slots_of(Target::Block(addr))[0];
        spoil(&mut image, slot, &mut rng);
        let first = (block(0).shard(SHARDS), driver.model.blocks[&block(0)].0);
        assert!(image.unreadable.contains(&slot) || in_doubt(&image).contains(&first));
        let flushed_commit = image.newest_head().commit;
        let options = crate::StoreOptions { flushed_commit, ..Default::default() };
        let store = Medium::of(image).open_with(options).unwrap();
        assert_eq!(Driver::new(store, driver.model.clone()).damaged_blocks(), [addr]);
    }
}

#[test]
fn an_unreadable_write_of_the_last_commit_is_reported_as_torn_until_it_is_sealed() {
    for is_sealed in [false, true] {
        let medium = Medium::of(Image::default());
        let mut driver = Driver::on(&medium);
        driver.write(0..2);
        let replaced = driver.model.blocks[&block(1)].0;
        driver.write(0..2);
        let mut image = if is_sealed { medium.image() } else { medium.image().unsealed() };
        let addr = block(1);
        image.unreadable.extend(image.slots_of(Target::Block(addr)));
        let torn = Torn { addr, version: driver.model.blocks[&addr].0, replaced };
        let store = Medium::of(image).open().unwrap();
        assert_eq!(store.torn(addr.shard(SHARDS)), Vec::from_iter((!is_sealed).then_some(torn)));
        assert_eq!(Driver::new(store, driver.model).damaged_blocks(), [addr]);
    }
}

#[test]
fn a_commit_that_is_left_out_shows_how_far_it_reached_until_the_shard_moves() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let (mut driver, addr) = (Driver::on(&medium), block(1));
    driver.write(0..2);
    let before = driver.model.clone();
    driver.write(0..2);
    let (shard, mut image) = (addr.shard(SHARDS), medium.image().unsealed());
    assert_eq!(Medium::of(image.clone()).open().unwrap().left_out(shard), None);
    let slot = image.slots_of(Target::Block(addr))[0];
    SPOILS[0](&mut image, slot, &mut rng);
    let (medium, reached) = (Medium::of(image), driver.model.blocks[&addr].0);
    for is_closed in [false, false, true, true] {
        let store = medium.open().unwrap();
        assert_eq!(store.state(shard).position, before.blocks[&addr].0);
        assert_eq!(store.left_out(shard), Some(reached));
        if is_closed {
            store.close().unwrap();
        }
    }
    Driver::new(medium.open().unwrap(), before).write(0..1);
    assert_eq!(medium.open().unwrap().left_out(shard), None);
}

#[test]
fn a_torn_write_names_the_version_that_it_replaced_even_if_its_commit_ends_a_compaction() {
    let medium = Medium::of(Image::default());
    let (mut driver, addr) = (Driver::on(&medium), block(0));
    let ends_compaction = |_| {
        let before = medium.image().newest_head().start;
        // The others fill a commit, so that a seal is not the one that follows the last step.
        driver.write((1..=256).chain([0]));
        let image = medium.image().unsealed();
        let starts = [image.clone().unsealed(), image.clone()].map(|it| it.newest_head().start);
        (starts[0] == before && starts[1] != before).then_some(image)
    };
    let mut image = (0..100).find_map(ends_compaction).expect("some write ends a compaction");
    let version = driver.model.blocks[&addr].0;
    image.unreadable.extend(image.slots_of(Target::Block(addr)));
    let torn = Medium::of(image).open().unwrap().torn(addr.shard(SHARDS));
    assert_eq!(torn, [Torn { addr, version, replaced: Version(version.0 - 257) }]);
}

/// A torn commit leaves a page that follows the one before it, in the slots of the page that later does.
#[test]
fn the_page_of_a_torn_commit_does_not_pass_for_one_whose_write_was_lost() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    (0..300).for_each(|number| driver.set(block(number), false));
    driver.wait();
    let (torn, slots) = (medium.image(), medium.image().pages().remove(0));

    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    // Entries of the same lengths, so that they decode as well.
    (0..300).for_each(|number| driver.set(block(number ^ 1), false));
    driver.idle();
    let mut image = medium.image();
    assert_eq!(image.pages()[0], slots);
    *image.bytes(slots[0]) = (*torn.durable[&slots[0]]).clone();
    assert_eq!(damaged_blocks(image, &driver.model), 0);
}

#[test]
pub fn damage_is_no_torn_tail_once_another_commit_or_a_quiet_moment_has_followed() {
    let sequels: [fn(&mut Driver); 2] = [|driver| driver.write([1]), Driver::idle];
    for (sequel, writes) in sequels.into_iter().flat_map(|sequel| [(sequel, 1), (sequel, 2)]) {
        let medium = Medium::of(Image::default());
        let mut driver = Driver::on(&medium);
        (0..writes).for_each(|_| driver.write([0]));
        sequel(&mut driver);
        let mut image = medium.image();
        let seed = driver.model.blocks[&block(0)].1.unwrap();
        let stored = image.durable.values_mut().find(|buffer| buffer.0 == bytes(seed)).unwrap();
        Arc::make_mut(stored).0[0] ^= 1;
        assert_eq!(damaged_blocks(image, &driver.model), 1);
    }
}

#[test]
fn garbage_under_a_valid_checksum_does_not_panic() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    let mut rng = SmallRng::seed_from_u64(3);
    (0..300).for_each(|_| driver.random_step(&mut rng, 20));
    driver.idle();
    let (image, mut refusals) = (medium.image(), 0);
    for _ in 0..2000 {
        let mut head = image.newest_head();
        let at = rng.random_range(0..head.tail.len());
        match rng.random_range(0..20) {
            0 => head.commit = u64::MAX,
            1 => head.start.offset = rng.random::<u64>() >> rng.random_range(0..64),
            2 => head.end.offset = rng.random::<u64>() >> rng.random_range(0..64),
            3 => (head.start.slots, head.end.slots) = ([u32::MAX; 2], [u32::MAX; 2]),
            4 => head.durable = rng.random_range(0..=head.end.offset),
            5 => (head.lead.first_entry, head.in_flight) = (at as u16, rng.random()),
            _ => head.tail[at] = rng.random(),
        }
        let (mut image, mut buffer) = (image.clone(), Buffer::ZERO);
        head.encode(&mut buffer);
        image.durable.extend(head.slots().map(|slot| (slot, Arc::new(buffer.clone()))));
        refusals += usize::from(Medium::of(image).open().is_err());
    }
    assert!(refusals > 0);
}

#[test]
fn bytes_staged_with_a_wrong_checksum_do_not_take_their_commit_with_them() {
    let medium = Medium::of(Image::default());
    let mut store = medium.open().unwrap();
    let bytes = bytes(1);
    for (addr, checksum) in
        [(block(0), onecopy_wire::Checksum(7)), (block(1), Content::of(&bytes).checksum)]
    {
        let content = Some(Content { checksum, ..Content::of(&bytes) });
        store.stage(addr.shard(SHARDS), &Record::Copy { addr, version: Version(1), content });
    }
    store.poll(Default::default()).unwrap();
    let mut model = Model::default();
    model.blocks.extend([0, 1].map(|number| (block(number), (Version(1), Some(1)))));
    assert_eq!(damaged_blocks(medium.image().unsealed(), &model), 1);
}
