//! Every blocking call, from one node.

use onecopy_client::{
    BLOCK_SIZE, Driver, Error, Options, Placement, Request, Source, Version, WriteOptions,
};
use onecopy_inspect::Tier;

use crate::common::{eventually, pattern};
use crate::{BLOCKS, Setup, assert_holds, cache};

const ZEROS: &[u8] = &[0; BLOCK_SIZE];

#[test]
fn a_block_moves_from_flash_to_the_cache_to_storage_ram_and_back() {
    let setup = Setup::new();
    let volume = setup.node(16);
    let version = volume.write_with(5, &pattern(5, 1), Placement::Uncached).unwrap();
    setup.expect_copies(&volume, 5, &[]);
    let read_from = |source| {
        let page = volume.read(5).unwrap();
        assert_holds(&page, &pattern(5, 1));
        assert_eq!((page.source(), page.version()), (source, version));
    };
    read_from(Source::Flash);
    cache(&volume, 5);
    setup.expect_copies(&volume, 5, &[Tier::Database]);

    volume.evict(5);
    setup.expect_copies(&volume, 5, &[Tier::Ram]);
    assert_eq!(volume.scan(5).unwrap().source(), Source::Ram);
    assert!(volume.cached(5).is_none(), "a scan caches nothing");
    read_from(Source::Ram);
    setup.expect_copies(&volume, 5, &[Tier::Database]);

    let counters = volume.client().counters();
    assert_eq!((counters.writes, counters.ram_hits, counters.evictions), (1, 2, 1));
    assert!(counters.local_hits >= 1 && counters.flash_reads >= 1);
    assert_eq!(volume.client().cached_blocks(), 1);
}

#[test]
fn a_write_leaves_its_copy_where_it_was_told_and_a_pinned_page_never_changes() {
    let setup = Setup::new();
    let volume = setup.node(16);
    let unwritten = volume.read(0).unwrap();
    let placements: [(_, &[_]); 3] = [
        (Placement::Keep, &[Tier::Database]),
        (Placement::Evict, &[Tier::Ram]),
        (Placement::Uncached, &[]),
    ];
    for (round, (placement, tiers)) in (1..).zip(placements) {
        volume.write_with(0, &pattern(0, round), placement).unwrap();
        setup.expect_copies(&volume, 0, tiers);
        assert_holds(&volume.read(0).unwrap(), &pattern(0, round));
    }
    drop(volume);
    assert_holds(&unwritten, ZEROS);
    assert_eq!(unwritten.version(), Version::ZERO);
}

#[test]
fn a_conditional_write_applies_only_at_its_version() {
    let setup = Setup::new();
    let volume = setup.node(16);
    let first = volume.write_if(1, &pattern(1, 1), Version::ZERO).unwrap();
    let refused = volume.write_if(1, &pattern(1, 2), Version::ZERO);
    assert!(matches!(refused, Err(Error::Conflict { current }) if current == first));
    assert_holds(&volume.read(1).unwrap(), &pattern(1, 1));
    assert!(volume.write_if(1, &pattern(1, 3), first).unwrap() > first);
    assert_holds(&volume.read(1).unwrap(), &pattern(1, 3));
}

#[test]
fn batches_larger_than_the_cache_and_the_limit_in_flight_come_back_in_order() {
    let setup = Setup::new();
    for (round, driver, frames) in [(1, Driver::Caller, 0), (2, Driver::Background, 8)] {
        let cache = frames * BLOCK_SIZE as u64;
        let options = Options { cache, driver, max_in_flight: 32, ..Options::default() };
        let volume = setup.node_with(options);
        let blocks = Vec::from_iter((0..300).map(|block| pattern(block, round)));
        let writes = (0..).zip(blocks.iter().map(Vec::as_slice));
        let versions = volume.write_many(writes, Placement::Keep).unwrap();
        let pages = volume.read_many(0..300).unwrap();
        assert!(pages.iter().map(|page| page.version()).eq(versions));
        pages.iter().zip(&blocks).for_each(|(page, bytes)| assert_holds(page, bytes));
        eventually("the cache is exactly full", || {
            volume.client().cached_blocks() == frames as usize
        });
    }
    setup.cluster.assert_audit_is_clean();
}

#[test]
fn a_mixed_batch_gives_each_request_its_own_result_and_keeps_writes_in_order() {
    let setup = Setup::new();
    let volume = setup.node(16);
    let (first, second) = (pattern(3, 1), pattern(3, 2));
    let results = volume.batch([
        Request::Write(3, &first, WriteOptions::default()),
        Request::Read(BLOCKS),
        Request::Write(3, &second, WriteOptions::default()),
        Request::Scan(4),
        Request::Discard(5),
    ]);
    assert!(results.iter().map(Result::is_ok).eq([true, false, true, true, true]));
    assert_holds(&volume.read(3).unwrap(), &second);
    assert!(volume.batch([]).is_empty());
}

#[test]
fn discarded_blocks_read_as_zeros_everywhere() {
    let setup = Setup::new();
    let (volume, other) = (setup.node(16), setup.node(16));
    for block in [0, 1, 1199, 1200] {
        other.write(block, &pattern(block, 1)).unwrap();
    }
    volume.discard(0).unwrap();
    volume.discard_range(1..1200).unwrap();
    other.read_many([0, 1, 1199]).unwrap().iter().for_each(|page| assert_holds(page, ZEROS));
    assert_holds(&other.read(1200).unwrap(), &pattern(1200, 1));
}

#[test]
fn prefetched_blocks_arrive_while_the_caller_does_nothing() {
    let setup = Setup::new();
    let volume = setup.node_with(Options { max_in_flight: 40, ..Options::default() });
    assert!((40..BLOCKS as usize).contains(&volume.prefetch(0..BLOCKS)));
    eventually("they are cached", || (0..40).all(|block| volume.cached(block).is_some()));
}

#[test]
fn volumes_that_are_made_resized_or_deleted_later_are_noticed() {
    let setup = Setup::new();
    let client = setup.cluster.client(1 << 20);
    let created = setup.control.create_volume("late", 4).unwrap();
    let late = client.volume("late").unwrap();
    for blocks in 5..25 {
        setup.control.resize_volume(&created, blocks).unwrap();
        late.write(blocks - 1, &pattern(0, 1)).unwrap();
    }
    eventually("it hears of the size", || late.blocks() == 24);

    setup.control.delete_volume(&created).unwrap();
    eventually("it hears of the end", || late.read(23).is_err() && late.blocks() == 0);
    setup.control.create_volume("late", 30).unwrap();
    assert_holds(&client.volume("late").unwrap().read(23).unwrap(), ZEROS);
    assert!(late.read(23).unwrap_err().to_string().contains("does not exist"));
}

#[test]
fn closing_evicts_every_block_and_fails_later_calls_on_every_clone() {
    let setup = Setup::new();
    let (closed, dropped) = (setup.node(16), setup.node(16));
    closed.write(0, &pattern(0, 1)).unwrap();
    dropped.write(1, &pattern(1, 1)).unwrap();
    closed.client().clone().close();
    drop(dropped);
    assert!(matches!(closed.read(0), Err(Error::Closed)));
    assert!(matches!(closed.write(0, ZEROS), Err(Error::Closed)));
    assert!(matches!(closed.client().volume(crate::NAME), Err(Error::Closed)));
    closed.client().close();
    setup.expect_copies(&closed, 0, &[Tier::Ram]);
    setup.expect_copies(&closed, 1, &[Tier::Ram]);
    setup.cluster.assert_audit_is_clean();
}
