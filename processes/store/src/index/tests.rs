use onecopy_server_rules::disk::{Cause, Flaw};
use onecopy_wire::snapshot::Snapshot;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::format::{Body, Location, Sum};

const BLOCKS: u64 = 16_000;

/// Writes blocks that lie `step` apart, discards them, and moves on. Gives the bytes that each
/// leaves behind, once the first round has made room for the live ones.
fn cost_of_a_discard(step: u64) -> f64 {
    let (mut index, shard, mut version) = (Index::default(), ShardId(0), Version(1 << 44));
    let written = Body::At(Location { slot: 9, sum: Sum::Checksum(9) });
    let mut round = |round: u64| {
        for body in [written, Body::Empty] {
            for number in round * BLOCKS..(round + 1) * BLOCKS {
                let addr = BlockAddr::new(VolumeId(1), number * step);
                version = version.next();
                index.replace(shard, addr, Place::sound(version, body));
                assert_eq!(index.get(shard, addr), Place::sound(version, body));
            }
        }
        assert_eq!(index.blocks().count() as u64, (round + 1) * BLOCKS);
        assert_eq!(index.block_count() as u64, (round + 1) * BLOCKS);
        index.shards[&shard].memory()
    };
    let memory = [0, 1, 2, 3, 4].map(&mut round);
    (memory[4] - memory[0]) as f64 / (4 * BLOCKS) as f64
}

#[test]
fn a_stripe_of_discards_takes_little_memory() {
    let (alone, together) = (cost_of_a_discard(STRIPE_BLOCKS), cost_of_a_discard(1));
    assert!(alone < 32.0 && together < 4.0, "{alone} and {together} bytes");
}

#[test]
fn the_totals_follow_every_change_of_the_shards() {
    let check = |index: &Index| {
        let counts = || index.shards.values().map(Counts::of);
        assert_eq!(index.stripe_count(), counts().map(|it| it.stripes).sum::<usize>());
        assert_eq!(index.block_count(), counts().map(|it| it.blocks).sum::<usize>());
    };
    let mut index = Index::default();
    for number in 0..200 {
        let addr = BlockAddr::new(VolumeId(1 + number % 2), u64::from(number % 90) * 5);
        let place = Place::sound(Version(u64::from(number) + 1), Body::Empty);
        index.replace(ShardId(number % 3), addr, place);
    }
    let part = index.extract(|shard| shard == ShardId(1));
    [&index, &part].into_iter().for_each(check);
    index.absorb(part);
    assert_eq!(index.block_count(), 90);
    index.drop_volume(VolumeId(1));
    while index.reap().is_some() {
        check(&index);
    }
    assert_eq!(index.block_count(), 45);
}

// A known issue: a discard's version must outlast any disk that may come back.
#[test]
#[should_panic(expected = "a discard takes memory")]
fn discarded_blocks_take_no_memory() {
    assert!(cost_of_a_discard(STRIPE_BLOCKS) < 1.0, "a discard takes memory");
}

/// The bytes that each of these blocks costs.
fn cost_of(body: Body, blocks: impl Iterator<Item = BlockAddr>) -> f64 {
    let (mut index, shard) = (Index::default(), ShardId(0));
    for (addr, version) in blocks.zip(1 << 60..) {
        index.replace(shard, addr, Place::sound(Version(version), body));
    }
    index.shards[&shard].memory() as f64 / index.block_count() as f64
}

const WRITTEN: Body = Body::At(Location { slot: 9, sum: Sum::Checksum(9) });

#[test]
fn a_scattered_block_takes_under_64_bytes_however_many_ids_and_neighbours_there_are() {
    for of_each_id in [1, 3, 255, 256, 30_000] {
        for of_each_stripe in 1..=STRIPE_BLOCKS {
            let block = |at: u64| at / of_each_stripe * STRIPE_BLOCKS + at % of_each_stripe;
            let addr = |at: u64| {
                BlockAddr::new(VolumeId(1 + (at / of_each_id) as u32), block(at % of_each_id))
            };
            let cost = cost_of(WRITTEN, (0..30_000).map(addr));
            assert!(cost < 64.0, "{cost} with {of_each_id} an id and {of_each_stripe} a stripe");
        }
    }
}

#[test]
fn a_marker_takes_under_64_bytes() {
    for count in [65, 1025, 4096] {
        let markers = (1..=count).map(|id| Snapshot::marker(VolumeId(id), ShardId(0)));
        let cost = cost_of(Body::Empty, markers);
        assert!(cost < 64.0, "{cost} bytes with {count}");
    }
}

#[test]
fn a_block_of_a_full_stripe_takes_22_bytes_in_whatever_order_it_was_filled() {
    const COUNT: u64 = 1 << 18;
    for step in [1, 0x9e37_79b9, STRIPE_BLOCKS + 1] {
        let cost = cost_of(WRITTEN, (0..COUNT).map(|at| BlockAddr(at * step % COUNT)));
        assert!(cost <= 22.0, "{cost} bytes with a step of {step}");
    }
}

#[test]
fn a_marker_is_sought_in_few_regions_and_an_id_that_the_shard_lacks_in_none() {
    let (mut index, shard, id) = (Index::default(), ShardId(0), VolumeId(1));
    index.replace(shard, Snapshot::marker(id, shard), Place::sound(Version(1), Body::Empty));
    index.replace(ShardId(1), BlockAddr::new(VolumeId(2), 0), Place::sound(Version(1), WRITTEN));
    assert_eq!([id, VolumeId(2)].map(|it| index.regions_of(shard, it).iter().count()), [8, 0]);
    index.drop_volume(id);
    assert_eq!(index.unreaped, [shard].into());
}

#[test]
fn one_keep_is_found_among_thousands_of_snapshots_that_have_its_neighbours() {
    let (mut index, shard) = (Index::default(), ShardId(0));
    let kept = BlockAddr::new(VolumeId(3999), 5);
    for addr in (1..4000).map(|id| BlockAddr::new(VolumeId(id), 4)).chain([kept]) {
        index.replace(shard, addr, Place::sound(Version(1), WRITTEN));
    }
    assert_eq!(Vec::from_iter(index.ids_with(shard, kept.within(VolumeId(1)))), [kept.volume()]);
}

fn check_against(index: &Index, shard: ShardId, model: &BTreeMap<Order, Place>) {
    let blocks = || model.iter().map(|(&(_, addr), &place)| (addr, place));
    assert!(index.blocks().map(|(_, addr, place)| (addr, place)).eq(blocks()));
    let damaged = blocks().filter(|it| it.1.flaw.is_some()).map(|it| it.0);
    assert!(index.damaged(shard, None).eq(damaged));
    let (mut digests, mut tally, mut counts) =
        (vec![0; REGIONS], Tally::default(), BTreeMap::new());
    for (addr, place) in blocks() {
        digests[addr.region()] ^= addr.digest(place.version);
        tally += Tally::of(place);
        place.slot().inspect(|_| *counts.entry(addr.volume()).or_default() += 1);
        assert_eq!(index.get(shard, addr), place);
        assert!(index.regions_of(shard, addr.volume()).has(addr.region()));
        assert!(index.ids_with(shard, addr.within(VolumeId(0))).any(|id| id == addr.volume()));
    }
    assert!(index.digests(shard) == digests && index.tally(shard) == tally);
    assert_eq!(BTreeMap::from_iter(index.blocks_by_volume(shard)), counts);
}

#[test]
fn it_equals_a_plain_map_through_writes_drops_and_late_writes_and_frees_each_slot_once() {
    let (mut index, shard, mut rng) = (Index::default(), ShardId(0), SmallRng::seed_from_u64(7));
    let (mut model, mut slots) = (BTreeMap::new(), BTreeSet::new());
    for step in 2..60_000 {
        let id = rng.random_range(1..5);
        let addr = BlockAddr::new(VolumeId(id), rng.random_range(0..8 << (2 * id + 1)));
        let written = Body::At(Location { slot: step, sum: Sum::Crc(step) });
        let sound = |body| Place::sound(Version(step.into()), body);
        let flaw = Some(Flaw { cause: Cause::Unreadable, is_lost: rng.random() });
        let place = match rng.random_range(0..20) {
            0..5 => Place::default(),
            5..10 => sound(Body::Empty),
            10 => Place { flaw, ..sound(written) },
            11 => Place::sound(Version::ZERO, Body::Erased),
            _ => sound(written),
        };
        let old = model.remove(&order(addr)).unwrap_or_default();
        assert_eq!(index.get(shard, addr), old);
        assert_eq!(index.replace(shard, addr, place), old);
        model.extend((!place.is_unwritten()).then_some((order(addr), place)));
        old.slot().inspect(|it| assert!(slots.remove(it)));
        slots.extend(place.slot());
        if rng.random_ratio(1, 700) {
            index.drop_volume(addr.volume());
            model.retain(|key, _| key.1.volume() != addr.volume());
            check_against(&index, shard, &model);
        } else if rng.random_ratio(1, 500) {
            check_against(&index, shard, &model);
            assert_eq!(BTreeSet::from_iter(index.slots()), slots);
        }
        let reaps = if step == 59_999 { usize::MAX } else { rng.random_ratio(1, 3).into() };
        let reaped = std::iter::from_fn(|| index.reap()).take(reaps).flatten();
        reaped.filter_map(Place::slot).for_each(|it| assert!(slots.remove(&it)));
    }
    assert_eq!(slots, model.values().filter_map(|it| it.slot()).collect());
    assert_eq!(index.block_count(), model.len());
    assert_eq!(index.stripe_count(), index.stripes(Cursor::default()).count());
}
