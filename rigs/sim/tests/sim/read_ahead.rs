//! Read-ahead: where its blocks are, what ends them, and for each guard a check that needs it.

use onecopy_node_rules::AttachmentState;
use onecopy_protocol::ahead::Hint;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::ReadAhead::{self, Fetch, Stage};
use onecopy_protocol::settings::{Population, Sharing};
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Counted, Fresh, OneCopy};
use onecopy_sim::{Config, Done, Fault, Host, Op, Sim, Verdict, ms};
use onecopy_wire::BlockAddr;
use onecopy_wire::session::{Placement, Source};

use crate::guards::needs;
use crate::script::*;

const N0: Host = Host::Node(0);
const N1: Host = Host::Node(1);

fn only(addr: BlockAddr) -> Hint {
    Hint { first: addr, blocks: Hint::bit(addr), is_scan: false }
}

/// Node 0 gives a hint, which has time to take effect.
fn hint(sim: &mut Sim, hint: Hint, method: ReadAhead) -> Verdict {
    sim.hint(0, hint, method)?;
    sim.run_for(ms(20))
}

/// A healthy cluster in which node 0 has written the block, and nobody caches it.
fn written(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config)?;
    sim.write(0, BLOCK, Placement::Uncached).map(|_| sim)
}

fn read_ahead(config: Config, method: ReadAhead) -> Verdict<Sim> {
    let mut sim = written(config)?;
    hint(&mut sim, only(BLOCK), method)?;
    assert_eq!(sim.holders(BLOCK)?, [if method == Fetch { N0 } else { S0 }]);
    Ok(sim)
}

fn used_and_wasted(sim: &mut Sim) -> Verdict<[u64; 2]> {
    sim.run_for(ms(20))?;
    let counters = sim.counters(0);
    Ok([counters.reads_ahead_used, counters.reads_ahead_wasted])
}

#[test]
fn a_sharer_has_its_blocks_staged() -> Verdict {
    let mut sim = written(config())?;
    sim.share(0);
    hint(&mut sim, only(BLOCK), Stage)?;
    assert_eq!(sim.read(0, BLOCK)?.1, Source::Ahead);
    sim.finish()
}

#[test]
fn a_block_read_ahead_is_the_one_copy_and_its_reader_keeps_it() -> Verdict {
    for method in [Fetch, Stage] {
        let mut sim = read_ahead(config(), method)?;
        sim.await_clean_audit()?;
        assert_eq!(sim.read(0, BLOCK)?.1, Source::Ahead);
        assert_eq!(sim.read(0, BLOCK)?.1, Source::Local);
        assert_eq!((used_and_wasted(&mut sim)?, sim.counters(0).flash_reads), ([1, 0], 1));
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_scan_uses_it_once_and_displaces_nothing() -> Verdict {
    for method in [Fetch, Stage] {
        let mut sim = written(Config { cache_blocks: 1, ram_blocks: 1, ..config() })?;
        sim.write(0, block(1), Placement::Keep)?;
        sim.write(0, block(2), Placement::Evict)?;
        hint(&mut sim, Hint { blocks: 0b111, is_scan: true, ..only(BLOCK) }, method)?;
        assert!(matches!(sim.perform(0, BLOCK, Op::Scan)?, Done::Read(_, Source::Ahead)));
        assert_eq!(used_and_wasted(&mut sim)?, [1, 0]);
        assert_eq!(sim.holders(BLOCK)?, []);
        assert_eq!([sim.holders(block(1))?, sim.holders(block(2))?], [[N0], [S0]]);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_reader_who_still_waits_for_flash_is_told_so() -> Verdict {
    for method in [Fetch, Stage] {
        let mut sim = written(config())?;
        sim.inject(&[StallReads(0)])?;
        hint(&mut sim, only(BLOCK), method)?;
        let read = sim.call(0, BLOCK, Op::Read)?;
        sim.run_for(ms(20))?;
        sim.inject(&[ResumeDisk(0)])?;
        assert!(matches!(sim.wait(read)?, Done::Read(_, Source::Flash)));
        assert_eq!((used_and_wasted(&mut sim)?, sim.counters(0).flash_reads), ([1, 0], 1));
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn it_takes_nothing_from_another_node_nor_from_the_shared_blocks() -> Verdict {
    for method in [Fetch, Stage] {
        let mut sim = written(config_with(Sharing::Ram, Population::Ship))?;
        sim.write(1, block(1), Placement::Keep)?;
        sim.read(1, BLOCK)?;
        sim.read(2, BLOCK)?;
        sim.run_for(ms(20))?;
        let before = sim.counters(0);
        hint(&mut sim, Hint { blocks: 0b11, ..only(BLOCK) }, method)?;
        assert_eq!([sim.holders(BLOCK)?, sim.holders(block(1))?], [[S0], [N1]]);
        assert_eq!((sim.counters(0).recalls, sim.counters(0).reads_ahead), (before.recalls, 0));
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn another_nodes_read_gets_it_at_once() -> Verdict {
    for method in [Fetch, Stage] {
        let mut sim = read_ahead(config(), method)?;
        sim.inject(&[StallReads(0)])?;
        sim.read(1, BLOCK)?;
        assert_eq!(sim.holders(BLOCK)?, [N1]);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn an_unread_block_returns_to_the_ram_that_it_came_from() -> Verdict {
    let mut sim = Sim::healthy(Config { cache_blocks: 1, ..config() })?;
    sim.write(0, BLOCK, Placement::Evict)?;
    hint(&mut sim, only(BLOCK), Fetch)?;
    assert_eq!(sim.holders(BLOCK)?, [N0]);
    sim.run_for(ms(100))?;
    hint(&mut sim, only(block(1)), Fetch)?;
    assert_eq!((used_and_wasted(&mut sim)?, sim.holders(BLOCK)?), ([0, 1], vec![S0]));
    sim.finish()
}

#[test]
fn a_disk_that_is_behind_reads_nothing_ahead() -> Verdict {
    for method in [Fetch, Stage] {
        let mut sim = written(config())?;
        sim.inject(&[StallReads(0)])?;
        sim.call(1, block(1), Op::Read)?;
        sim.run_for(ms(200))?;
        hint(&mut sim, only(BLOCK), method)?;
        assert_eq!((sim.counters(0).reads_ahead, sim.counters(0).reads_ahead_dropped), (0, 1));
        sim.finish()?;
    }
    Ok(())
}

fn is_overwritten(method: ReadAhead, writer: usize) -> Verdict {
    let mut sim = read_ahead(config(), method)?;
    let newer = sim.write(writer, BLOCK, Placement::Uncached)?;
    assert_eq!(sim.read(0, BLOCK)?, (newer, Source::Flash));
    assert_eq!(used_and_wasted(&mut sim)?, [0, 1]);
    sim.finish()
}

#[test]
fn a_write_ends_it() {
    needs(Guard::RecallDropsFetched, Fresh, || is_overwritten(Fetch, 1));
    needs(Guard::RequestDropsFetched, Fresh, || is_overwritten(Fetch, 0));
    needs(Guard::CommitEndsStaged, Fresh, || is_overwritten(Stage, 1));
}

#[test]
fn a_load_that_waited_behind_a_newer_write_brings_nothing_back() {
    let scenario = |method| {
        let mut sim = written(config())?;
        sim.inject(&[StallReads(0)])?;
        hint(&mut sim, only(BLOCK), method)?;
        let newer = sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[ResumeDisk(0)])?;
        sim.run_for(ms(20))?;
        assert_eq!(sim.read(0, BLOCK)?, (newer, Source::Flash));
        sim.finish()
    };
    needs(Guard::LoadStillCurrent, Fresh, || scenario(Fetch));
    needs(Guard::LoadStillCurrent, Fresh, || Guard::CommitEndsStaged.without(|| scenario(Stage)));
}

#[test]
fn a_hint_that_races_an_eviction_and_a_read_back_leaves_one_copy() -> Verdict {
    for method in [Fetch, Stage] {
        for_each_timing(40, |config| {
            let (seed, mut sim) = (config.seed, written(config)?);
            sim.read(1, BLOCK)?;
            sim.evict(1, BLOCK)?;
            sim.run_steps(seed % 4)?;
            sim.hint(0, only(BLOCK), method)?;
            sim.run_steps(seed / 4 % 5)?;
            sim.read(1, BLOCK)?;
            sim.run_for(ms(20))?;
            assert_eq!(sim.holders(BLOCK)?.len(), 1);
            sim.finish()
        })?;
    }
    Ok(())
}

#[test]
fn a_hint_leaves_a_grant_standing() {
    needs(Guard::HintFreesNoGrant, Counted, || {
        let mut sim = written(config())?;
        sim.read(0, BLOCK)?;
        hint(&mut sim, Hint { blocks: 0b11, ..only(BLOCK) }, Stage)?;
        sim.await_clean_audit()
    });
}

/// The primary is away for a minute, and the block that was read ahead is rewritten meanwhile.
fn stale_primary(method: ReadAhead, away: Fault) -> Verdict {
    let mut sim = read_ahead(Config { inspections: 0.0, ..config() }, method)?;
    sim.inject(&[away])?;
    sim.run_for(ms(30_000))?;
    let newer = sim.write(1, BLOCK, Placement::Uncached)?;
    sim.run_for(ms(30_000))?;
    sim.repair()?;
    sim.await_health()?;
    // Gives the node a live lease on the shard again.
    sim.read(0, block(1))?;
    assert_eq!(sim.read(0, BLOCK)?.0, newer);
    sim.finish()
}

#[test]
fn a_failover_voids_it() {
    for away in [Freeze(S0), Isolate(S0)] {
        needs(Guard::SessionEndsFetched, Fresh, || stale_primary(Fetch, away));
        needs(Guard::TermEndsStaged, Fresh, || stale_primary(Stage, away));
    }
}

#[test]
fn a_node_that_is_cut_off_stops_using_what_it_fetched() {
    needs(Guard::FetchedNeedsLease, Fresh, || {
        let mut sim = read_ahead(config(), Fetch)?;
        sim.excuse(&OUTAGE);
        sim.inject(&[Freeze(N0), Isolate(N0)])?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[Thaw(N0)])?;
        sim.call(0, BLOCK, Op::Read)?;
        sim.finish()
    });
}

fn attached() -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { engines: 1, ..config() })?;
    sim.attach(0)?;
    sim.run_to(|sim| matches!(sim.attachment_state(0), Some(AttachmentState::Started(_))))?;
    sim.write(0, BLOCK, Placement::Uncached).map(|_| sim)
}

#[test]
fn a_staged_block_gives_way_to_a_claim() {
    needs(Guard::StagedGivesWay, OneCopy, || {
        let mut sim = attached()?;
        hint(&mut sim, only(BLOCK), Stage)?;
        assert_eq!(sim.holders(BLOCK)?, [S0]);
        sim.perform(0, BLOCK, Op::Claim)?;
        sim.dismiss_engines()?;
        sim.finish()
    });
}

#[test]
fn an_engine_has_nothing_staged_that_it_holds_without_a_grant() {
    needs(Guard::HintSkipsOwnBuffers, OneCopy, || {
        let mut sim = attached()?;
        sim.read(0, BLOCK)?;
        // That ends the grant, and the engine keeps its buffer.
        sim.perform(0, BLOCK, Op::Scan)?;
        hint(&mut sim, only(BLOCK), Stage)?;
        sim.dismiss_engines()?;
        sim.finish()
    });
}
