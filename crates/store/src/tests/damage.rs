//! Bytes that changed on the device never give an old version or a panic.

use std::sync::Arc;

use onecopy_protocol::disk::Disk;
use onecopy_wire::peer::Record;
use onecopy_wire::{Content, Version};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Model, SHARDS, bytes};
use crate::StoreError;
use crate::device::Buffer;
use crate::format::Head;

/// A store with overwritten blocks and several journal pages, which crashed after a quiet moment.
fn used_store() -> (Image, Model) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    (0..1500).for_each(|number| driver.write([number % 100 * 16]));
    driver.idle();
    (medium.image(), driver.model)
}

/// How many blocks read as damaged, after checking that all others are current.
fn damaged_blocks(image: Image, model: &Model) -> Result<usize, StoreError> {
    let mut driver = Driver::new(Medium::of(image).open()?, model.clone());
    assert!(model.resembles(&driver.store), "a version changed");
    let (damaged, intact): (Vec<_>, _) = model.blocks.keys().partition(|&&a| driver.is_damaged(a));
    intact.into_iter().for_each(|&addr| driver.read(addr));
    driver.wait();
    Ok(damaged.len())
}

#[test]
fn damage_to_any_one_slot_is_harmless_or_reported() {
    let (image, model) = used_store();
    let mut rng = SmallRng::seed_from_u64(1);
    let ways: [fn(&mut Buffer, &mut SmallRng); 3] = [
        |buffer, rng| buffer.0[rng.random_range(16..8192)] ^= 1,
        |buffer, rng| rng.fill_bytes(&mut buffer.0),
        |buffer, _| buffer.0.fill(0),
    ];
    for spoil in ways {
        let (mut refusals, mut damaged) = (0, 0);
        for slot in image.durable.keys() {
            let mut image = image.clone();
            spoil(Arc::make_mut(image.durable.get_mut(slot).unwrap()), &mut rng);
            match damaged_blocks(image, &model) {
                Ok(count) => damaged += count,
                Err(StoreError::Damaged { .. }) => refusals += 1,
                Err(other) => panic!("{other}"),
            }
        }
        assert_eq!(damaged, model.blocks.len());
        assert!(refusals >= 2, "the journal had {refusals} pages");
    }
}

#[test]
fn a_misdirected_write_is_harmless_or_reported() {
    let (image, model) = used_store();
    let slots: Vec<_> = image.durable.keys().copied().collect();
    let mut rng = SmallRng::seed_from_u64(2);
    let mut noticed = 0;
    for &to in &slots {
        let mut image = image.clone();
        let from = slots[rng.random_range(0..slots.len())];
        image.durable.insert(to, image.durable[&from].clone());
        noticed += damaged_blocks(image, &model).unwrap_or(1);
    }
    assert!(noticed > model.blocks.len() / 2);
}

#[test]
fn damage_is_no_torn_tail_once_another_commit_or_a_quiet_moment_has_followed() {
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
        assert_eq!(damaged_blocks(image, &driver.model).unwrap(), 1);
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
        let mut head = Head::decode(&image.durable[&0]).unwrap();
        let at = rng.random_range(0..head.tail.len());
        match rng.random_range(0..20) {
            0 => head.commit = u64::MAX,
            1 => head.start.offset = rng.random::<u64>() >> rng.random_range(0..64),
            2 => head.end.offset = rng.random::<u64>() >> rng.random_range(0..64),
            3 => (head.start.slot, head.end.slot) = (u32::MAX, u32::MAX),
            _ => head.tail[at] = rng.random(),
        }
        let (mut image, mut buffer) = (image.clone(), Buffer::ZERO);
        head.encode(&mut buffer);
        image.durable.extend([(0, Arc::new(buffer)), (1, Arc::new(Buffer::ZERO))]);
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
    assert_eq!(damaged_blocks(medium.image(), &model).unwrap(), 1);
}
