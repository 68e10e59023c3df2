//! Missing blocks and flaws, with one tier and with two, against a plain map.

use std::collections::BTreeMap;

use onecopy_server_rules::disk::{Cause, DiskBlocks, DiskRepair, Flaw, Loaded};
use onecopy_wire::inspect::Damage;
use onecopy_wire::{BlockAddr, Time, Version, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::directories;
use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Change, SHARDS, bytes, commit_all, shards};
use super::tier_rig::{DISK, options};
use crate::{Target, TierOptions, Tiers};

const MISSING: Flaw = Flaw { cause: Cause::Missing, is_lost: false };

type Blocks = BTreeMap<BlockAddr, (Version, Option<Flaw>)>;

fn assert_holds(tiers: &mut Tiers, now: &mut Time, blocks: &Blocks) {
    for shard in shards() {
        let flawed =
            blocks.iter().filter(|(addr, it)| addr.shard(SHARDS) == shard && it.1.is_some());
        let lost = flawed.clone().filter(|(_, it)| it.1.is_some_and(|flaw| flaw.is_lost)).count();
        let mut listed = Vec::new();
        while let page @ [_, ..] = &tiers.damaged(shard, listed.last().copied(), 3)[..] {
            listed.extend(page);
        }
        listed.sort();
        assert!(listed.iter().eq(flawed.map(|(addr, _)| addr)));
        let damage = Damage { damaged: listed.len() as u64, lost: lost as u64, unconfirmed: 0 };
        assert_eq!(tiers.damage(shard), damage);
    }
    for (&addr, &(version, flaw)) in blocks {
        let shard = addr.shard(SHARDS);
        assert_eq!(
            (tiers.version(shard, addr), tiers.condition(shard, addr).flaw),
            (version, flaw)
        );
        tiers.read(shard, addr, 0);
        let mut poll = || {
            *now = *now + DISK;
            tiers.poll(*now).unwrap();
            tiers.next_read(*now)
        };
        let read = std::iter::repeat_with(&mut poll).flatten().next().unwrap();
        match (read.loaded(), flaw.map(|flaw| flaw.cause)) {
            (Loaded::Data(it), None | Some(Cause::Unreadable)) => {
                assert!(*it.bytes.0 == bytes(version.0))
            }
            (Loaded::Damaged, Some(Cause::Disputed | Cause::Missing)) => {}
            other => panic!("{other:?}"),
        }
    }
}

fn change_one(tiers: &mut Tiers, blocks: &mut Blocks, version: Version, rng: &mut SmallRng) {
    let addr = BlockAddr::new(VolumeId(rng.random_range(1..3)), rng.random_range(0..60) * 3);
    let shard = addr.shard(SHARDS);
    let cause = [Cause::Unreadable, Cause::Disputed, Cause::Missing][rng.random_range(0..3)];
    let flaw = rng.random_bool(0.6).then_some(Flaw { cause, is_lost: rng.random() });
    match (rng.random_range(0..500), blocks.get_mut(&addr)) {
        (0, _) => {
            tiers.drop_volumes(&|volume| volume == addr.volume());
            blocks.retain(|other, _| other.volume() != addr.volume());
        }
        (..50, _) => {
            let record_id = tiers.stage_missing(shard, addr, version);
            tiers.publish(record_id);
            blocks.insert(addr, (version, Some(MISSING)));
        }
        (..200, Some((_, old))) => {
            tiers.set_flaw(shard, addr, flaw);
            let is_missing = |flaw: Option<Flaw>| flaw.is_some_and(|it| it.cause == Cause::Missing);
            if !is_missing(*old) || is_missing(flaw) {
                *old = flaw;
            }
        }
        _ => {
            let write = Change::Write(addr, (version, Some(version.0)));
            let record_id = write.with_record(|shard, record| tiers.stage(shard, record));
            tiers.publish(record_id.unwrap());
            blocks.insert(addr, (version, None));
        }
    }
}

#[test]
fn flaws_are_listed_and_counted_and_outlast_moves_and_restarts() {
    for options in [TierOptions::default(), options()] {
        let ([_, dir], mut rng) = (directories(), SmallRng::seed_from_u64(1));
        let (mut blocks, mut now) = (Blocks::new(), Time::ZERO);
        for life in 0..30 {
            let mut tiers = Tiers::open(dir.path(), options).unwrap();
            assert_holds(&mut tiers, &mut now, &blocks);
            for step in 1..500 {
                change_one(&mut tiers, &mut blocks, Version(life * 500 + step), &mut rng);
                now = now + DISK / 20;
                tiers.poll(now).unwrap();
                assert!(tiers.next_read(now).is_none());
            }
            assert_holds(&mut tiers, &mut now, &blocks);
            tiers.close().unwrap();
        }
    }
}

#[test]
fn a_missing_version_keeps_the_bytes_under_it_until_a_block_replaces_it() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.write([0]);
    let slots = medium.image().slots_of(Target::Block(block(0)));
    let is_kept = || medium.image().durable[&slots[0]].0 == bytes(1);
    let mut store = driver.store;
    let churn = |store: &mut Tiers, number| {
        for version in 100..120 {
            let write = Change::Write(block(number), (Version(version), Some(version)));
            let record_id = write.with_record(|shard, record| store.stage(shard, record));
            store.publish(record_id.unwrap());
            store.poll(Time::ZERO).unwrap();
        }
    };
    let missing =
        [50, 51].map(|it| store.stage_missing(block(0).shard(SHARDS), block(0), Version(it)));
    missing.into_iter().for_each(|record_id| store.publish(record_id));
    churn(&mut store, 1);
    store.close().unwrap();
    let mut store = medium.open().unwrap();
    commit_all(&mut store);
    churn(&mut store, 1);
    assert!(is_kept());
    churn(&mut store, 0);
    assert!(!is_kept());
}
