//! Trouble ends when its cause does.

use onecopy_sim::Fault::*;
use onecopy_sim::Host::Coordinators;
use onecopy_sim::{Config, Host, Op, Promise, Sim, Verdict, Wear as Worn, ensure, ms};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::{BlockAddr, ServerId};

use crate::script::*;

fn stripes(count: u64) -> impl Iterator<Item = BlockAddr> {
    (0..count).map(|it| block(it * STRIPE_BLOCKS))
}

fn fill(sim: &mut Sim, count: u64) -> Verdict {
    stripes(count).try_for_each(|addr| sim.write(0, addr, Placement::Uncached).map(drop))
}

fn with_four_lanes(config: Config) -> Verdict<Sim> {
    let homes = [[0, 1], [1, 0]].map(|it| it.map(ServerId)).repeat(4);
    let mut sim = Sim::boot(Config { homes, ..config })?;
    sim.inject(&[SetLanes(0, 4), SetLanes(1, 4), Crash(S0), Crash(S1), Start(S0), Start(S1)])?;
    sim.await_health().map(|()| sim)
}

/// Each reads at depth to be a measure for the other, which gives both a queue.
#[test]
fn two_slow_disks_fall_idle_once_their_callers_do() -> Verdict {
    for_each_timing(3, |config| {
        let mut sim = with_four_lanes(config)?;
        fill(&mut sim, 400)?;
        sim.inject(&[SerialReads(0, 7), SerialReads(1, 7)])?;
        stripes(400).try_for_each(|addr| sim.call(1, addr, Op::Scan).map(drop))?;
        sim.await_idle()?;
        sim.run_for(ms(5000))?;
        let began = sim.now();
        stripes(10).try_for_each(|addr| sim.perform(1, addr, Op::Scan).map(drop))?;
        let took = sim.now() - began;
        ensure(took < ms(150), Promise::Progress, || format!("ten reads of 7 ms took {took:?}"))
    })
}

#[test]
fn a_scrub_does_not_prolong_a_short_queue_until_a_quicker_partner_puts_the_disk_out() -> Verdict {
    for_each_timing(3, |mut config| {
        (config.read_delay, config.server.scrub_period) = (ms(8), ms(100));
        let mut sim = with_four_lanes(config)?;
        fill(&mut sim, 100)?;
        sim.inject(&[SerialReads(1, 0), StallReads(0)])?;
        sim.run_for(ms(600))?;
        sim.inject(&[ResumeDisk(0)])?;
        sim.run_without_failover(ms(4000))
    })
}

#[test]
fn nor_does_it_bury_a_disk_that_slows_down() -> Verdict {
    for_each_timing(5, |mut config| {
        config.server.scrub_period = ms(100);
        let moment = ms(3000 + 200 * config.seed);
        let mut sim = Sim::healthy(config)?;
        fill(&mut sim, 40)?;
        sim.run_for(moment)?;
        sim.inject(&[SerialReads(0, 30), SerialReads(1, 30)])?;
        sim.run_for(ms(2000))?;
        sim.read(1, BLOCK).map(drop)
    })
}

/// It may only be misreading them, and `recover` spares a suspect disk's copies.
#[test]
fn a_disk_whose_blocks_are_all_lost_leads_again_with_no_write_and_stays_suspect() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    fill(&mut sim, 40)?;
    sim.excuse(&[Failure::Corrupt]);
    sim.inject(&[Wear(0, Worn::Rot(100)), Wear(0, Worn::Migrate), Wear(1, Worn::Migrate)])?;
    sim.repair()?;
    sim.run_to(|sim| sim.status(0).is_some_and(|it| it.fails_reads))?;
    sim.run_for(ms(10_000))?;
    sim.await_health()?;
    assert!(sim.status(0).is_some_and(|it| it.is_suspect));
    Ok(())
}

#[test]
fn a_server_that_a_clone_had_displaced_is_not_awaited_for_good_after_a_cold_start() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[Freeze(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1])?;
    sim.inject(&[CloneDisk(0, false), PowerCut(Coordinators), Start(Coordinators)])?;
    sim.inject(&[Crash(Host::Clone), Thaw(S0)])?;
    sim.await_health()
}
