//! The three races that show only under load, each forced, and each fatal without its guard.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::{Fence, Population, Sharing};
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Fault, Host, Op, Promise, Sim, Verdict, ms};
use onecopy_wire::session::{Placement, Source};

use crate::guards::{needs, needs_beside_majority};
use crate::script::*;

#[test]
fn a_notice_that_waited_behind_a_newer_write_brings_nothing_back() {
    needs(Guard::LoadStillCurrent, Promise::Fresh, || {
        let mut sim = Sim::healthy(config_with(Sharing::Move, Population::Reload))?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[StallReads(0)])?;
        sim.evict(0, BLOCK)?;
        sim.run_to(|sim| sim.counters(0).reloads == 1)?;
        let newer = sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[ResumeDisk(0)])?;
        sim.run_for(ms(20))?;
        assert_eq!(sim.counters(0).dropped_overtaken, 1);
        assert_eq!(sim.read(2, BLOCK)?, (newer, Source::Flash));
        sim.finish()
    });
}

#[test]
fn a_notice_with_old_bytes_that_arrives_after_a_newer_write_is_ignored() {
    needs(Guard::NoticeNamesGrant, Promise::OneCopy, || {
        let mut sim = Sim::healthy(config_with(Sharing::Move, Population::Ship))?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.evict(0, BLOCK)?;
        let newer = sim.write(1, BLOCK, Placement::Keep)?;
        sim.inject(&[RepeatNotice(0)])?;
        sim.run_for(ms(20))?;
        assert_eq!(sim.read(2, BLOCK)?.0, newer);
        sim.finish()
    });
}

#[test]
fn a_read_back_that_overtakes_the_population_leaves_one_copy() {
    needs(Guard::LoadStillAbsent, Promise::OneCopy, || {
        for_each_timing(8, |Config { seed, .. }| {
            let mut sim =
                Sim::healthy(Config { seed, ..config_with(Sharing::Move, Population::Reload) })?;
            sim.write(0, BLOCK, Placement::Keep)?;
            // The scan leaves a read of flash under way, which the read-back joins.
            sim.inject(&[StallReads(0)])?;
            sim.perform(1, BLOCK, Op::Scan)?;
            sim.evict(0, BLOCK)?;
            sim.call(0, BLOCK, Op::Read)?;
            sim.run_for(ms(20))?;
            assert_eq!(sim.counters(0).reloads, 1);
            sim.inject(&[ResumeDisk(0)])?;
            sim.run_for(ms(20))?;
            assert_eq!(sim.holders(BLOCK)?, [Host::Node(0)]);
            sim.finish()
        })
    });
}

#[test]
fn an_eviction_that_crosses_a_recall_is_counted_once() {
    needs(Guard::NoticeNamesGrant, Promise::Counted, || {
        let mut sim = Sim::healthy(config_with(Sharing::Move, Population::Ship))?;
        sim.write(0, BLOCK, Placement::Keep)?;
        // Node 0 gives its grant back twice, and node 1 gets the block in between.
        sim.inject(&[StallReads(0), Cut(Host::Node(0), S0)])?;
        sim.evict(0, BLOCK)?;
        let read = sim.call(1, BLOCK, Op::Read)?;
        sim.run_for(ms(20))?;
        sim.inject(&[Rejoin(S0)])?;
        sim.wait(read)?;
        sim.inject(&[ResumeDisk(0)])?;
        sim.run_for(ms(20))?;
        assert_eq!(sim.holders(BLOCK)?, [Host::Node(1)]);
        sim.await_clean_audit()
    });
}

/// The primary is away for a minute with a block in its RAM, which is rewritten meanwhile.
fn stale_primary(away: Fault, fence: Fence) -> Verdict {
    let mut config = Config { inspections: 0.0, ..config() };
    config.server.fence = fence;
    let mut sim = Sim::healthy(config)?;
    sim.write(0, BLOCK, Placement::Evict)?;
    assert_eq!(sim.holders(BLOCK)?, [S0]);
    sim.inject(&[away])?;
    sim.run_for(ms(30_000))?;
    sim.write(1, BLOCK, Placement::Uncached)?;
    let newer = sim.write(1, BLOCK, Placement::Evict)?;
    assert_eq!(sim.holders(BLOCK)?, [S1]);
    sim.run_for(ms(30_000))?;
    sim.repair()?;
    sim.await_health()?;
    assert_eq!(sim.read(0, BLOCK)?.0, newer);
    sim.finish()
}

#[test]
fn a_primary_that_is_cut_off_stops_answering_from_its_ram() {
    needs_beside_majority(Guard::PrimaryNeedsLease, Promise::Fresh, || {
        stale_primary(Isolate(S0), Fence::Timed)
    });
    needs_beside_majority(Guard::PrimaryNeedsLease, Promise::OneCopy, || {
        stale_primary(Isolate(S0), Fence::Fast)
    });
}

#[test]
fn a_primary_that_was_paused_for_a_minute_returns_with_empty_ram() {
    for fence in [Fence::Timed, Fence::Fast] {
        needs(Guard::DeposedEmptiesRam, Promise::Fresh, || stale_primary(Freeze(S0), fence));
    }
}

#[test]
fn a_block_is_listed_as_stored_until_its_discard_commits() -> Verdict {
    use onecopy_wire::inspect::{Answer, Query};
    let mut sim = Sim::healthy(config())?;
    sim.run_for(ms(2000))?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    let shard = sim.map().locate(BLOCK).shard;
    let query = Query::Stored { shard, volume: BLOCK.volume(), blocks: 0..64, after: None };
    let listed = |sim: &mut Sim| match sim.ask(0, &query) {
        Some(Answer::Blocks { rows, .. }) => rows.len(),
        other => panic!("{other:?}"),
    };
    sim.inject(&[StallSyncs(1)])?;
    let discard = sim.call(0, BLOCK, Op::Discard)?;
    sim.run_for(ms(100))?;
    assert_eq!(listed(&mut sim), 1);
    sim.inject(&[ResumeDisk(1)])?;
    sim.wait(discard)?;
    assert_eq!(listed(&mut sim), 0);
    sim.finish()
}
