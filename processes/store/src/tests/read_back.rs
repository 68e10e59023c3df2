//! Bytes are freed for a copy's sake only once the device has given that copy back.

use std::sync::Arc;
use std::time::Duration;

use onecopy_server_rules::disk::{DiskBlocks, DiskRepair, Loaded};
use onecopy_wire::peer::Record;
use onecopy_wire::{Content, Time, Version};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::crash::Allowed;
use super::driver::{Driver, block};
use super::medium::{Image, Medium, State};
use super::model::{Model, SHARDS, bytes};
use super::tier_rig::{DISK, FLASH_BLOCKS, Rig, options};
use crate::{Target, Tiers};

/// Repairs block 0 as a server would. Says whether its bytes came back.
fn repair(driver: &mut Driver) -> bool {
    let (addr, shard) = (block(0), block(0).shard(SHARDS));
    let (version, seed) = driver.model.blocks[&addr];
    let bytes = bytes(seed.unwrap());
    driver.store.write_and_read_back(shard, addr, Content::of(&bytes), 0);
    let mut is_back = None;
    while let Some(deadline) = driver.store.deadline() {
        driver.now = deadline.max(driver.now);
        driver.store.poll(driver.now).unwrap();
        let Some(read) = driver.store.next_read(driver.now) else { continue };
        is_back = Some(matches!(read.loaded(), Loaded::Data(_)));
        if let Some(content) = read.loaded().content() {
            let record_id = driver.store.stage(shard, &Record::Copy { addr, version, content });
            driver.store.publish(record_id);
        }
        driver.store.recycle(read);
    }
    is_back.expect("the deadlines lead to a result")
}

fn with_one_block() -> (Arc<Medium>, Driver) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.write([0]);
    driver.idle();
    (medium, driver)
}

#[test]
fn a_repair_that_the_device_loses_changes_nothing_and_keeps_no_space() {
    let (medium, mut driver) = with_one_block();
    let size = medium.image().slots;
    for _ in 0..3000 {
        medium.state.lock().lie = Some((0, None));
        assert!(!repair(&mut driver));
    }
    assert!(medium.image().slots < size + 300, "more than the journal has grown");
    driver.assert_contents();
    Driver::new(Medium::of(medium.image()).open().unwrap(), driver.model).assert_contents();
}

#[test]
fn a_repair_takes_the_slot_that_was_read_back_and_a_power_cut_at_any_step_loses_nothing() {
    let ((medium, mut driver), mut rng) = (with_one_block(), SmallRng::seed_from_u64(1));
    let (allowed, old) = (Allowed::of(&driver), medium.image().slots_of(Target::Block(block(0))));
    medium.take_steps();
    assert!(repair(&mut driver));
    let (steps, bytes) = (medium.take_steps(), bytes(driver.model.blocks[&block(0)].1.unwrap()));
    let writes = steps.iter().flat_map(|step| &step.unsynced).filter(|it| it.1.0 == bytes);
    let written = Vec::from_iter(writes.map(|it| it.0));
    assert!(written != old && written == medium.image().slots_of(Target::Block(block(0))));
    steps.iter().for_each(|step| allowed.check(step, &mut rng));
}

/// Flash has moved some blocks down already. Returns its device, and the disk's.
pub fn tiers() -> (Rig, [Arc<Medium>; 2]) {
    let media = [(); 2].map(|()| Medium::of(Image::default()));
    let mut rig = Rig::of(open(&media), Model::default(), 0);
    rig.fill(100);
    (rig, media)
}

pub fn open([flash, disk]: &[Arc<Medium>; 2]) -> Tiers {
    let [flash, disk] = [(flash, options().flash), (disk, options().disk)]
        .map(|(medium, options)| medium.open_with(options).unwrap().flash);
    Tiers::pair(flash, disk, options()).expect("the disk belongs with flash")
}

/// How many of ten lost writes to the disk cost a block.
fn blocks_lost_on_the_way_down() -> usize {
    let loses_a_block = |&writes_before: &usize| {
        let (mut rig, media) = tiers();
        media[1].state.lock().lie = Some((writes_before, None));
        rig.write(100..200);
        assert!(media[1].state.lock().lie.is_none(), "no write was lost");
        rig.tiers.close().unwrap();
        let mut tiers = open(&media);
        (0..200).for_each(|it| tiers.read(block(it).shard(SHARDS), block(it), it));
        let (mut now, mut good) = (Time::ZERO, 0);
        while let Some(deadline) = tiers.deadline() {
            now = deadline.max(now);
            tiers.poll(now).unwrap();
            let reads = std::iter::from_fn(|| tiers.next_read(now));
            good += reads.filter(|it| matches!(it.loaded(), Loaded::Data(_))).count();
        }
        good < 200
    };
    (0..10).filter(loses_a_block).count()
}

#[test]
fn a_block_stays_on_flash_if_the_disk_loses_its_copy() {
    assert_eq!(blocks_lost_on_the_way_down(), 0);
    #[cfg(debug_assertions)]
    assert!(
        onecopy_protocol::guard::Guard::DemotionIsReadBack.without(blocks_lost_on_the_way_down) > 0
    );
}

/// Overfills flash while the disk has a fault, and says how many rounds and calls a second takes.
fn overfill_during(fault: impl FnOnce(&Rig, &mut State)) -> (u64, usize) {
    let (mut rig, media) = tiers();
    let on_flash = |rig: &Rig| rig.tiers.flash.index().block_count();
    let rounds = |rig: &Rig| rig.tiers.flash.stamp(crate::format::StampKind::Round).rounds;
    let calls = || media[1].state.lock().calls;
    let (before, rounds_before, calls_before) = (on_flash(&rig), rounds(&rig), calls());
    for number in 1000..1020 {
        rig.stage(super::model::Change::Write(block(number), (Version(number), Some(number))));
        rig.publish_oldest();
    }
    fault(&rig, &mut media[1].state.lock());
    (0..Duration::from_secs(1).div_duration_f64(DISK / 50) as u32)
        .for_each(|_| rig.poll(DISK / 50));
    assert_eq!(on_flash(&rig), before + 20);
    let taken = (rounds(&rig) - rounds_before, calls() - calls_before);
    media[1].state.lock().unreadable = false;
    media[1].state.lock().loses = None;
    rig.settle();
    assert!(on_flash(&rig) <= FLASH_BLOCKS);
    rig.assert_contents();
    taken
}

#[test]
fn nothing_leaves_flash_while_the_disk_reads_nothing_and_rounds_then_pause() {
    let (rounds, calls) = overfill_during(|_, disk| disk.unreadable = true);
    assert!((1..=11).contains(&rounds) && calls < 100, "{rounds} rounds, {calls} calls");
}

/// Its bookkeeping works, so each round gets as far as its blocks.
#[test]
fn rounds_pause_while_the_disk_loses_every_block() {
    let (rounds, _) = overfill_during(|rig, disk| {
        let blocks = Vec::from_iter(rig.model.blocks.values().filter_map(|it| it.1).map(bytes));
        disk.loses = Some(Box::new(move |_, buffer| blocks.contains(&buffer.0)));
    });
    assert!((2..=11).contains(&rounds), "{rounds} rounds");
}
