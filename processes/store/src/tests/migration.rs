//! A store of format 1 becomes one of format 2, whenever the power fails and whatever has rotted.

use std::collections::BTreeSet;
use std::fs;

use onecopy_server_rules::disk::{Disk, DiskRepair};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, checksum, crc32c};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::bursts::assert_waits_for_reads;
use super::crash::{Allowed, cuts};
use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Model, SHARDS, bytes, shards};
use super::sample::{self, KILLED_CHANGES, TIERS_CHANGES};
use super::tier_rig::Rig;
use crate::device::{FILE_NAME, Slot};
use crate::format::{
    HEAD_MAGIC, Head, PAGE_MAGIC, RING, WHOLE_SLOT_FORMAT, claimed_format, is_head_slot,
};
use crate::migrate::ACCEPT_DAMAGE;
use crate::{DISK_DIR, StoreError, StoreOptions, Target, TierOptions, Tiers};

fn unconfirmed(disk: &dyn Disk) -> u64 {
    shards().map(|shard| disk.damage(shard).unconfirmed).sum()
}

fn with_bytes(model: &Model) -> impl Iterator<Item = (BlockAddr, u64)> {
    model.blocks.iter().filter_map(|(&addr, &(_, seed))| Some((addr, seed?)))
}

/// The slot of a block of the sample's last commit.
fn written_last(image: &Image) -> Slot {
    let model = sample::model(KILLED_CHANGES);
    let (addr, _) = with_bytes(&model).max_by_key(|&(_, seed)| seed).unwrap();
    image.slots_of(Target::Block(addr))[0]
}

/// As release 0.2.0 decides it, and the builds that read no format after 2.
fn is_refused_as_newer(image: &Image) -> bool {
    [0, 1]
        .iter()
        .any(|slot| claimed_format(&image.durable[slot], HEAD_MAGIC) == Some(WHOLE_SLOT_FORMAT))
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_nor_does_another_during_the_next_attempt() {
    let (image, mut rng) = (sample::killed(), SmallRng::seed_from_u64(1));
    let allowed = Allowed { durable: sample::model(KILLED_CHANGES), in_doubt: Vec::new() };
    let steps_of = |image| {
        let medium = Medium::of(image);
        medium.take_steps();
        assert_eq!(medium.open().unwrap().bookkeeping_repairs(), 0, "the disk is sound");
        assert!(is_refused_as_newer(&medium.image()));
        medium.take_steps()
    };
    let steps = steps_of(image);
    assert!(steps.len() >= 12);
    for cut in steps.iter().flat_map(|step| cuts(step, &mut rng)).collect::<Vec<_>>() {
        let again = steps_of(cut);
        allowed.check(&again[rng.random_range(0..again.len())], &mut rng);
        allowed.check(again.last().unwrap(), &mut rng);
    }
}

#[test]
fn only_a_copy_of_the_newer_head_is_written_before_the_older_is_gone() {
    let medium = Medium::of(sample::killed());
    medium.take_steps();
    medium.open().unwrap();
    let steps = medium.take_steps();
    let gone = steps.iter().position(|it| it.durable[&0].0 == it.durable[&1].0).unwrap();
    let mut writes = steps[..=gone].iter().flat_map(|it| &it.unsynced);
    let newer = &steps[gone].durable[&0].0;
    assert!(writes.all(|(_, bytes)| bytes.0 == *newer));
    let slots = steps[..=gone].iter().flat_map(|it| &it.unsynced).map(|write| write.0);
    assert_eq!(BTreeSet::from_iter(slots.filter(|&slot| slot > 1)).len(), 1);
    // That slot may be one that the older head needs, so this must never be used again.
    let mut rotten = steps[gone - 1].clone();
    rotten.unsynced.clear();
    assert_eq!(rotten.durable.values().filter(|it| it.0 == *newer).count(), 2);
    let slot = [0, 1].into_iter().find(|slot| rotten.durable[slot].0 == *newer).unwrap();
    rotten.bytes(slot).0.fill(0);
    assert_refused_unchanged(rotten);
}

#[test]
fn rot_stays_rot_even_in_a_block_that_has_to_move() {
    let (mut image, model) = (sample::killed(), sample::model(KILLED_CHANGES));
    let (mut rotten, mut moved) = (Vec::new(), 0);
    let older = sample::model(KILLED_CHANGES - 4);
    let settled =
        with_bytes(&model).filter(|it| older.blocks.get(&it.0) == model.blocks.get(&it.0));
    let slots =
        Vec::from_iter(settled.map(|(addr, _)| (addr, image.slots_of(Target::Block(addr))[0])));
    for (addr, slot) in slots.into_iter().filter(|(_, slot)| slot % 2 == 0) {
        match slot % 4 {
            0 => image.bytes(slot).0[100] ^= 1,
            _ => _ = image.unreadable.insert(slot),
        }
        rotten.push(addr);
        moved += usize::from(is_head_slot(slot));
    }
    assert!(moved >= 4);
    // One that cannot be read may be intact, so its slot is not taken. It reads again, or an
    // operator makes a copy with zeros for it.
    let refusing = Medium::of(image);
    assert!(matches!(refusing.open(), Err(crate::StoreError::Unsteady { .. })));
    let mut image = refusing.image();
    let stuck = Vec::from_iter(image.unreadable.extract_if(.., |&slot| is_head_slot(slot)));
    assert!(!stuck.is_empty());
    let mut healed = rotten.clone();
    healed.retain(|&it| !stuck.contains(&image.slots_of(Target::Block(it))[0]));
    let mut zeroed = image.clone();
    stuck.iter().for_each(|&slot| zeroed.bytes(slot).0.fill(0));
    for (medium, damaged) in [(Medium::of(image), healed), (Medium::of(zeroed), rotten)] {
        assert!(matches!(medium.open(), Err(StoreError::DamageInTheWay { .. })));
        for accepts_damage in [true, false] {
            let options = StoreOptions { accepts_damage, ..StoreOptions::default() };
            let mut driver = Driver::new(medium.open_with(options).unwrap(), model.clone());
            assert_eq!(driver.damaged_blocks(), damaged);
        }
    }
}

#[test]
fn blocks_are_unconfirmed_until_they_are_confirmed_or_written() {
    let (medium, model) = (Medium::of(sample::killed()), sample::model(KILLED_CHANGES));
    let mut driver = Driver::restarted(1 << 50, medium.open().unwrap(), model.clone());
    let blocks = Vec::from_iter(with_bytes(&model));
    driver.assert_contents();
    assert_eq!(unconfirmed(&driver.store), blocks.len() as u64);
    driver.set(blocks[0].0, true);
    for &(addr, seed) in &blocks[1..100] {
        assert!(driver.store.condition(addr.shard(SHARDS), addr).is_unconfirmed);
        driver.store.confirm(addr.shard(SHARDS), addr, checksum(&bytes(seed)));
    }
    driver.store.close().unwrap();

    // Other bytes with the same CRC no longer pass: these five add a multiple of its polynomial.
    let (mut image, addr) = (medium.image(), blocks[1].0);
    let stored = image.bytes(image.slots_of(Target::Block(addr))[0]);
    stored.0.iter_mut().zip([0xf1, 0x76, 0xec, 0x05, 0x01]).for_each(|(byte, bits)| *byte ^= bits);
    assert_eq!(crc32c(&stored.0), crc32c(&bytes(blocks[1].1)));
    let mut driver = Driver::new(Medium::of(image).open().unwrap(), driver.model);
    assert_eq!(unconfirmed(&driver.store), blocks.len() as u64 - 100);
    assert_eq!(driver.damaged_blocks(), [addr]);
}

#[test]
fn a_last_commit_that_does_not_read_back_leaves_the_file_as_it_is() {
    let [mut rotten, mut unreadable] = [sample::killed(), sample::killed()];
    let slot = written_last(&rotten);
    rotten.bytes(slot).0[0] ^= 1;
    unreadable.unreadable.insert(slot);
    assert_refused_unchanged(rotten);
    assert_waits_for_reads(unreadable);
}

fn assert_refused_unchanged(image: Image) {
    let medium = Medium::of(image);
    assert!(matches!(medium.open(), Err(StoreError::BadLastCommit { .. })), "it was not refused");
    assert_eq!(medium.state.lock().calls, 0);
}

#[test]
fn so_does_an_old_head_that_is_gone() {
    for slot in [0, 1] {
        let [mut zeroed, mut unreadable] = [sample::killed(), sample::killed()];
        zeroed.bytes(slot).0.fill(0);
        unreadable.unreadable.insert(slot);
        assert_refused_unchanged(zeroed);
        assert_waits_for_reads(unreadable);
    }
}

/// Puts the head of a lap before in the newest one's slots.
pub fn without_newest_head(mut image: Image) -> Image {
    let Head { store, commit, start, .. } = image.newest_head();
    let lapped = Head { commit: commit - RING as u64, ..Head::empty(store, start) };
    for slot in lapped.slots() {
        image.bytes(slot).0.fill(0);
        lapped.encode(image.bytes(slot));
    }
    image
}

/// Killed before the seal of a commit that wrote block 0.
fn killed_in_format_2() -> (Image, Model) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    for blocks in [0..4, 0..1] {
        driver.write(blocks);
        driver.wait();
    }
    let mut image = without_newest_head(medium.image());
    for slot in (0..image.slots).filter(|&slot| is_head_slot(slot)) {
        let (body, trailer) = image.bytes(slot).0.split_last_chunk_mut().unwrap();
        body[12] = 2;
        *trailer = checksum(body).0.to_le_bytes();
    }
    (image, driver.model)
}

// A known issue: a kill just before that write leaves the same file.
#[test]
#[should_panic(expected = "it was not refused")]
fn so_does_a_last_commit_whose_head_the_disk_never_wrote() {
    assert_refused_unchanged(without_newest_head(killed_in_format_2().0));
}

#[test]
fn so_does_a_last_commit_of_format_2_whose_block_or_head_has_rotted() {
    let (image, _) = killed_in_format_2();
    for slots in [image.slots_of(Target::Block(block(0))), image.newest_head().slots().into()] {
        let mut image = image.clone();
        slots.into_iter().for_each(|slot| image.bytes(slot).0[100] ^= 1);
        assert_refused_unchanged(image);
    }
}

#[test]
fn a_power_cut_in_the_first_start_on_format_2_is_not_taken_for_that() {
    let ((image, durable), mut rng) = (killed_in_format_2(), SmallRng::seed_from_u64(1));
    let (medium, allowed) = (Medium::of(image), Allowed { durable, in_doubt: Vec::new() });
    medium.take_steps();
    medium.open().unwrap();
    for mut step in medium.take_steps() {
        allowed.check(&step, &mut rng);
        std::mem::take(&mut step.unsynced).iter().for_each(|it| step.bytes(it.0).0.fill(1));
        allowed.check(&step, &mut rng);
    }
}

#[test]
fn one_flipped_bit_in_any_old_head_or_page_costs_nothing() {
    let (image, mut rng) = (sample::killed(), SmallRng::seed_from_u64(1));
    let is_page = |slot: &Slot| claimed_format(&image.durable[slot], PAGE_MAGIC).is_some();
    let pages = Vec::from_iter(image.durable.keys().copied().filter(is_page));
    assert!(!pages.is_empty());
    for (slot, range) in
        [0, 1].into_iter().chain(pages).flat_map(|it| [(it, 0..16), (it, 16..8192)])
    {
        let mut image = image.clone();
        image.bytes(slot).0[rng.random_range(range)] ^= 1 << rng.random_range(0..8);
        Driver::new(Medium::of(image).open().unwrap(), sample::model(KILLED_CHANGES))
            .assert_contents();
    }
}

#[test]
fn worse_damage_to_the_old_journal_leaves_the_file_as_it_is() {
    let mut image = sample::killed();
    image.durable.retain(|_, bytes| claimed_format(bytes, PAGE_MAGIC).is_none());
    let medium = Medium::of(image);
    assert!(matches!(medium.open(), Err(StoreError::Damaged { .. })));
    assert_eq!(medium.state.lock().calls, 0);
}

#[test]
fn it_needs_only_a_few_free_slots_and_without_them_leaves_format_1() {
    let (sample, model) = (sample::killed(), sample::model(KILLED_CHANGES));
    let written = sample.durable.keys().last().unwrap() + 1;
    // Format 1 kept 128 slots from blocks, however full the disk was.
    for (free, fits) in [(128, true), (32, true), (0, false)] {
        let mut image = sample.clone();
        image.slots = written + free;
        if !fits {
            let live = Vec::from_iter(
                with_bytes(&model).flat_map(|it| sample.slots_of(Target::Block(it.0))),
            );
            let is_block =
                |slot: &Slot| claimed_format(&sample.durable[slot], PAGE_MAGIC).is_none();
            let unused =
                (256..written).filter(|it| !live.contains(it) && sample.durable.contains_key(it));
            image.holes.extend(unused.filter(is_block));
        }
        let medium = Medium::of(image.clone());
        medium.state.lock().max_slots = Some(image.slots - image.holes.len() as Slot);
        if !fits {
            let refusal = medium.open().err().unwrap().to_string();
            assert!(refusal.contains("free 17 MiB") && !is_refused_as_newer(&medium.image()));
            medium.state.lock().max_slots = None;
        }
        let mut driver = Driver::restarted(1 << 50, medium.open().unwrap(), model.clone());
        driver.assert_contents();
        with_bytes(&model).for_each(|(addr, _)| driver.set(addr, false));
        driver.wait();
    }
}

#[test]
fn tiers_stay_paired_and_their_blocks_stay_unconfirmed_as_they_move() {
    let (dir, model) = (sample::tiers(), sample::model(TIERS_CHANGES));
    let blocks = Vec::from_iter(with_bytes(&model));
    for confirmed in [0, 0, blocks.len() / 2, blocks.len()] {
        let mut rig = Rig::open(dir.path(), model.clone(), 1 << 20);
        for &(addr, seed) in &blocks[..confirmed] {
            rig.tiers.confirm(addr.shard(SHARDS), addr, checksum(&bytes(seed)));
        }
        (0..3).for_each(|_| rig.assert_contents());
        assert_eq!(unconfirmed(&rig.tiers), (blocks.len() - confirmed) as u64);
        rig.tiers.close().unwrap();
    }
}

#[test]
fn flash_is_not_converted_while_the_disk_behind_it_is_refused() {
    let dir = sample::tiers();
    let paths = [dir.path().join(FILE_NAME), dir.path().join(DISK_DIR).join(FILE_NAME)];
    let mut disk = sample::killed();
    disk.bytes(written_last(&disk)).0[0] ^= 1;
    fs::write(&paths[1], Vec::from_iter((0..disk.slots).flat_map(|it| disk.bytes(it).0))).unwrap();
    let contents = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let before = contents();
    let refusal = Tiers::open(dir.path(), TierOptions::default()).err().unwrap();
    assert!(matches!(refusal, StoreError::BadLastCommit { .. }), "{refusal}");
    assert!(contents() == before);
}

#[test]
fn rot_in_the_way_of_either_tiers_heads_changes_neither_until_the_operator_accepts_it() {
    for tier in ["", DISK_DIR] {
        let dir = sample::tiers();
        let paths = ["", DISK_DIR].map(|it| dir.path().join(it).join(FILE_NAME));
        let (path, word) =
            (&paths[usize::from(!tier.is_empty())], dir.path().join(tier).join(ACCEPT_DAMAGE));
        let mut bytes = fs::read(path).unwrap();
        let slots = (0..).zip(bytes.chunks_mut(BLOCK_SIZE)).skip(2);
        let in_the_way = slots.filter(|(slot, _)| is_head_slot(*slot));
        // The old journal corrects one flipped bit in a page of its own.
        in_the_way.for_each(|(_, bytes)| bytes[100] ^= 1);
        fs::write(path, bytes).unwrap();
        let contents = || paths.each_ref().map(|path| fs::read(path).unwrap());
        let before = contents();
        let refusal = Tiers::open(dir.path(), TierOptions::default()).err().unwrap().to_string();
        assert!(refusal.contains(&format!("`touch {}`", word.display())), "{refusal}");
        assert!(contents() == before);
        fs::write(&word, []).unwrap();
        Tiers::open(dir.path(), TierOptions::default()).unwrap();
        assert!(!word.exists());
    }
}
