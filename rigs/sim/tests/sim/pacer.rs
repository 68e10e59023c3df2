//! Background work takes what is idle, keeps a floor, and says how far it has come.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Load, Promise, Sim, Verdict, ensure, ms};
use onecopy_wire::BlockAddr;
use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS};
use onecopy_wire::inspect::{Progress, Task};
use onecopy_wire::session::Placement;

use crate::guards::needs;
use crate::script::*;

/// With its blocks, in the order of their regions.
fn filled(config: Config, count: u64) -> Verdict<(Sim, Vec<BlockAddr>)> {
    let mut sim = Sim::healthy(Config { inspections: 0.0, ..config })?;
    let mut blocks = Vec::from_iter((0..count).map(|at| block(at * STRIPE_BLOCKS)));
    blocks.iter().try_for_each(|&addr| sim.write(0, addr, Placement::Uncached).map(drop))?;
    blocks.sort_by_key(|addr| addr.region());
    Ok((sim, blocks))
}

fn progress(sim: &mut Sim, server: usize, task: Task) -> Progress {
    sim.status(server).map(|it| it.background[task as usize]).unwrap_or_default()
}

/// Server 1 is half through a pass of four seconds.
fn half_reread() -> Verdict<(Sim, Vec<BlockAddr>)> {
    let mut config = config();
    config.server.resync_blocks_per_s = 100;
    let (mut sim, blocks) = filled(config, 400)?;
    sim.inject(&[Crash(S1), Start(S1)])?;
    sim.run_to(|sim| progress(sim, 1, Task::Reread).done > REGIONS as u64 / 2)?;
    Ok((sim, blocks))
}

#[test]
fn a_pass_ends_when_it_said_that_it_would() -> Verdict {
    let (mut sim, _) = half_reread()?;
    let (said, began) = (progress(&mut sim, 1, Task::Reread).seconds_left.unwrap(), sim.now());
    sim.run_to(|sim| !sim.status(1).unwrap().is_rereading)?;
    assert!(((sim.now() - began).as_secs_f64() - said as f64).abs() <= 1.0 && said >= 2, "{said}");
    sim.finish()
}

#[test]
fn after_a_second_crash_a_pass_goes_on_from_its_place_and_all_the_way_round() {
    needs(Guard::NewPassReadsAll, Promise::Saved, || {
        let (mut sim, blocks) = half_reread()?;
        let (behind, ahead) = (blocks[100], blocks[300]);
        sim.inject(&[Crash(S1), Damage(1, behind), Damage(1, ahead), Start(S1)])?;
        sim.run_to(|sim| sim.good_holders(ahead) == [0, 1])?;
        assert_eq!(sim.good_holders(behind), [0]);
        sim.run_to(|sim| !sim.status(1).unwrap().is_rereading)?;
        let is_mended = sim.good_holders(behind) == [0, 1];
        ensure(is_mended, Promise::Saved, || "a disk with damage counts as sound".into())?;
        sim.finish()
    });
}

/// The copies alone take four seconds.
#[test]
fn asking_for_lost_blocks_holds_up_no_resync() -> Verdict {
    let mut config = config();
    config.server.resync_blocks_per_s = 100;
    let (mut sim, blocks) = filled(config, 400)?;
    sim.inject(&[EmptyDisk(1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    blocks.iter().step_by(2).try_for_each(|&addr| sim.inject(&[Damage(0, addr)]))?;
    sim.inject(&[Start(S1)])?;
    let began = sim.now();
    sim.run_to(|sim| sim.in_sync() == [S0, S1])?;
    assert!(sim.now() - began < ms(6000), "{:?}", sim.now() - began);
    sim.finish()
}

/// At the floor, each of these would take over 10 s. The window follows the disk's random waits, so
/// about one run in 25 takes over 5 s.
#[test]
fn a_disk_with_long_waits_and_room_to_spare_is_reread_and_copied_at_depth() -> Verdict {
    const TIMINGS: u32 = 6;
    let mut times = [Vec::new(), Vec::new()];
    for seed in 0..TIMINGS.into() {
        let (mut sim, _) = filled(Config { seed, read_delay: ms(10), ..config() }, 2000)?;
        for (loss, took) in [Crash(S1), EmptyDisk(1)].into_iter().zip(&mut times) {
            sim.inject(&[loss])?;
            sim.run_to(|sim| sim.in_sync() == [S0])?;
            sim.inject(&[Start(S1)])?;
            let began = sim.now();
            sim.run_to(|sim| sim.is_healthy() && !sim.status(1).unwrap().is_rereading)?;
            took.push(sim.now() - began);
        }
        sim.finish()?;
    }
    for took in times {
        let mean = took.iter().sum::<Duration>() / TIMINGS;
        let over = |limit| took.iter().filter(|&&it| it >= ms(limit)).count();
        assert!(mean < ms(4500) && over(5000) <= 1 && over(6500) == 0, "{took:?}");
    }
    Ok(())
}

#[test]
fn a_refill_beside_writes_that_saturate_the_disks_ends_and_makes_nobody_sick() -> Verdict {
    let (mut sim, _) = filled(Config { record_delay: ms(2), ..config() }, 500)?;
    sim.inject(&[EmptyDisk(1)])?;
    let mix = [1, 0, 10, 0, 0, 0];
    sim.set_load(Some(Load { blocks: 400, skew: 1, mix, callers: 64, ..Load::default() }));
    sim.run_for(ms(2000))?;
    let before = sim.totals().map_changes;
    sim.inject(&[Start(S1)])?;
    sim.run_to(|sim| sim.is_healthy())?;
    sim.run_without_failover(ms(3000))?;
    assert_eq!(sim.totals().map_changes - before, 1);
    sim.finish()
}
