//! Damage that no reader meets.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Host, Sim, Verdict, ms};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::session::Placement;

use crate::script::*;

#[test]
fn the_scrub_mends_either_copy_before_the_other_is_lost() -> Verdict {
    for damaged in [0, 1] {
        let mut config = config();
        config.server.scrub_period = ms(5000);
        let mut sim = Sim::healthy(config)?;
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Damage(damaged, BLOCK)])?;
        sim.run_for(ms(5200))?;
        assert_eq!(sim.counters(damaged).repairs, 1);
        sim.inject(&[Crash(Host::Server(1 - damaged))])?;
        assert_eq!(sim.read(1, BLOCK)?.0, version);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn the_scrub_reads_each_block_once_a_period() -> Verdict {
    let mut config = config();
    config.server.scrub_period = ms(20_000);
    let mut sim = Sim::healthy(config)?;
    (0..100).try_for_each(|at| sim.write(0, block(at * 5), Placement::Uncached).map(drop))?;
    let before = [0, 1].map(|server| sim.counters(server).scrubbed);
    sim.run_for(ms(40_000))?;
    for (server, before) in before.into_iter().enumerate() {
        let scrubbed = sim.counters(server).scrubbed - before;
        assert!((190..=210).contains(&scrubbed), "{scrubbed}");
    }
    Ok(())
}

/// Seven rotten blocks a disk are too few to have it reread.
#[test]
fn every_copy_is_read_in_a_period_of_running_time_whoever_restarts_or_leads() -> Verdict {
    let scenario = |mut config: Config| {
        let restarted = [&[0][..], &[1], &[0, 1]][config.seed as usize % 3];
        config.server.scrub_period = ms(40_000);
        let mut sim = Sim::healthy(config)?;
        let blocks = Vec::from_iter((0..14).map(|at| block(at * STRIPE_BLOCKS)));
        for &addr in &blocks {
            sim.write(0, addr, Placement::Uncached)?;
        }
        sim.run_for(ms(1000))?;
        (0..14).try_for_each(|at| sim.inject(&[Damage(at % 2, blocks[at])]))?;
        for _ in 0..4 {
            restarted.iter().try_for_each(|&at| sim.inject(&[Crash(Host::Server(at))]))?;
            sim.run_for(ms(10_000))?;
            restarted.iter().try_for_each(|&at| sim.inject(&[Start(Host::Server(at))]))?;
            sim.run_for(ms(10_200))?;
        }
        blocks.iter().for_each(|&addr| assert_eq!(sim.good_holders(addr), [0, 1], "{addr:?}"));
        sim.finish()
    };
    // As after orderly stops, which begin no pass of their own.
    Guard::OldDiskIsReread.without(|| for_each_timing(6, scenario))
}

#[test]
fn a_read_that_a_repair_overtakes_does_not_have_the_block_repaired_again() -> Verdict {
    for_each_timing(100, |mut config| {
        let steps = config.seed % 10;
        config.server.scrub_period = ms(1000);
        let mut sim = Sim::healthy(config)?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Damage(0, BLOCK)])?;
        sim.run_to(|sim| sim.counters(0).failed_reads > 0)?;
        sim.run_steps(steps)?;
        sim.read(1, BLOCK)?;
        sim.run_for(ms(500))?;
        assert_eq!(sim.counters(0).repairs, 1);
        sim.finish()
    })
}
