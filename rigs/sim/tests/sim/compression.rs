//! A compressed block is the one cached copy, like any other, and damage to it is a miss.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::{Fence, Population, Sharing};
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Done, Host, Op, Promise, Sim, Verdict, ms};
use onecopy_wire::session::{Failure, Placement, Source};

use crate::guards::needs;
use crate::script::*;

/// RAM is short from the first block on, and there is always time.
fn eager(population: Population) -> Config {
    Config { ram_blocks: 2, spare_time: 1.0, ..config_with(Sharing::Move, population) }
}

/// A cluster whose primary has [`BLOCK`] and another in RAM, both compressed.
fn with_compressed_block(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config)?;
    for _ in 0..20 {
        let before = sim.counters(0).compressions;
        sim.write(0, block(1), Placement::Evict)?;
        sim.write(0, BLOCK, Placement::Evict)?;
        if sim.counters(0).compressions == before + 2 {
            assert_eq!(sim.holders(BLOCK)?, [S0]);
            return Ok(sim);
        }
    }
    panic!("the blocks are never compressed")
}

#[test]
fn a_hit_moves_it_and_a_write_ends_it() -> Verdict {
    let mut sim = with_compressed_block(eager(Population::Ship))?;
    assert_eq!(sim.read(1, BLOCK)?.1, Source::Ram);
    assert_eq!((sim.counters(0).expansions, sim.holders(BLOCK)?), (1, vec![Host::Node(1)]));
    let newer = sim.write(2, block(1), Placement::Uncached)?;
    assert_eq!(sim.holders(block(1))?, []);
    assert_eq!(sim.read(1, block(1))?, (newer, Source::Flash));
    sim.finish()
}

#[test]
fn ram_holds_more_blocks_than_its_size_and_a_hand_over_lists_them_all() -> Verdict {
    let mut sim = Sim::healthy(Config { ram_blocks: 64, ..eager(Population::ByLoad) })?;
    for number in 0..80 {
        sim.write(0, block(number), Placement::Evict)?;
    }
    assert_eq!(sim.frames_of(S0)?.len(), 80);
    sim.await_clean_audit()?;
    sim.inject(&[Leave(0)])?;
    sim.run_to(|sim| sim.counters(1).populations == 80)?;
    for number in 0..80 {
        assert_eq!(sim.read(1, block(number))?.1, Source::Ram);
    }
    sim.finish()
}

#[test]
fn a_damaged_block_is_a_miss() {
    let outcomes = || {
        let run = |seed| -> Verdict<(Done, u64)> {
            let config = Config { seed, ram_damage: 1.0, ..eager(Population::Ship) };
            let mut sim = with_compressed_block(config)?;
            let done = sim.perform(1, BLOCK, Op::Read)?;
            let damaged = sim.counters(0).damaged_in_ram;
            sim.finish().map(|()| (done, damaged))
        };
        Vec::from_iter((0..40).map(run))
    };
    let mut misses = 0;
    for outcome in outcomes() {
        match outcome.unwrap() {
            (Done::Read(_, Source::Flash), 1) => misses += 1,
            // The bit was another block's, or made no difference.
            (Done::Read(_, Source::Ram), 0) => {}
            other => panic!("{other:?}"),
        }
    }
    assert!(misses >= 10, "{misses}");
    // The node checks the bytes too, so without the server's check a good block cannot be read.
    let is_failure = |outcome: &Verdict<(Done, u64)>| match outcome {
        Ok((done, _)) => *done == Done::Failed(Failure::DamagedInTransit),
        Err(violation) => violation.to_string().contains("DamagedInTransit"),
    };
    assert!(Guard::ExpandedBytesChecked.without(outcomes).iter().any(is_failure));
}

#[test]
fn a_late_population_brings_no_older_block_back_to_be_compressed() {
    needs(Guard::LoadStillCurrent, Promise::Fresh, || {
        let mut sim = with_compressed_block(eager(Population::Reload))?;
        sim.read(0, BLOCK)?;
        sim.inject(&[StallReads(0)])?;
        sim.evict(0, BLOCK)?;
        sim.run_to(|sim| sim.counters(0).reloads == 1)?;
        let newer = sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[ResumeDisk(0)])?;
        sim.run_for(ms(20))?;
        assert_eq!(sim.read(2, BLOCK)?, (newer, Source::Flash));
        sim.finish()
    });
}

#[test]
fn a_read_back_that_races_the_eviction_leaves_one_copy() {
    needs(Guard::BreakBeforeMake, Promise::OneCopy, || {
        for_each_timing(20, |Config { seed, .. }| {
            let mut sim = with_compressed_block(Config { seed, ..eager(Population::Ship) })?;
            for _ in 0..4 {
                sim.read(0, BLOCK)?;
                sim.evict(0, BLOCK)?;
            }
            sim.read(0, BLOCK)?;
            assert_eq!(sim.holders(BLOCK)?, [Host::Node(0)]);
            assert!(sim.counters(0).expansions > 0);
            sim.finish()
        })
    });
}

#[test]
fn a_primary_that_was_paused_for_a_minute_returns_without_it() {
    for fence in [Fence::Timed, Fence::Fast] {
        needs(Guard::DeposedEmptiesRam, Promise::Fresh, || {
            let mut config = Config { inspections: 0.0, ..eager(Population::Ship) };
            config.server.fence = fence;
            let mut sim = with_compressed_block(config)?;
            sim.inject(&[Freeze(S0)])?;
            sim.run_for(ms(30_000))?;
            let newer = sim.write(1, BLOCK, Placement::Uncached)?;
            sim.run_for(ms(30_000))?;
            sim.repair()?;
            sim.await_health()?;
            assert_eq!(sim.read(0, BLOCK)?.0, newer);
            sim.finish()
        });
    }
}
