//! A resync lists only what the newcomer says that it missed, and never takes its word for that.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Fault, Load, Promise, Sim, Verdict, Wear, ms};
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

const BLOCKS: u64 = 320;

fn write_every(sim: &mut Sim, step: usize, first: u64) -> Verdict {
    let mut blocks = (first..BLOCKS).step_by(step);
    blocks.try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))
}

fn filled(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { inspections: 0.0, ..config })?;
    write_every(&mut sim, 1, 0)?;
    sim.run_for(ms(300)).map(|()| sim)
}

/// The mirror misses one write in each stripe, and then starts again.
fn miss_writes(sim: &mut Sim, loss: &[Fault]) -> Verdict {
    sim.inject(loss)?;
    write_every(sim, 16, 0)?;
    sim.inject(&[Start(S1)])
}

#[test]
fn only_the_missed_writes_are_listed_even_after_an_attempt_has_failed() -> Verdict {
    let mut sim = filled(config())?;
    miss_writes(&mut sim, &[Crash(S1)])?;
    sim.run_to(|sim| sim.status(1).is_some() && sim.duty(1) == Duty::CatchingUp)?;
    sim.inject(&[HangUp(S1, S0)])?;
    sim.finish()?;
    assert_eq!((sim.counters(0).resync_listed, sim.counters(0).resync_copies), (20, 20));
    Ok(())
}

#[test]
fn writes_on_their_way_do_not_have_a_region_listed_whole() -> Verdict {
    for_each_timing(10, |config| {
        let mut sim = filled(config)?;
        miss_writes(&mut sim, &[Crash(S1)])?;
        while !sim.is_healthy() {
            write_every(&mut sim, 16, 0)?;
        }
        let listed = sim.counters(0).resync_listed;
        assert!((20..=40).contains(&listed), "{listed} were listed");
        sim.finish()
    })
}

#[test]
fn a_disk_that_was_set_back_or_has_rotted_gets_every_block_under_load() -> Verdict {
    let losses = [
        &[OldDisk(1)][..],
        &[Fault::Wear(1, Wear::LoseIndex(20))],
        &[Fault::Wear(1, Wear::SpoilUnsealed)],
        &[Fault::Wear(1, Wear::TearAll)],
        &[OldDisk(1), Fault::Wear(1, Wear::Rot(20))],
    ];
    for_each_timing(15, |config| {
        let loss = losses[config.seed as usize % losses.len()];
        let mut sim = filled(config)?;
        sim.set_load(Some(Load::default()));
        sim.inject(&[BackUp(1)])?;
        write_every(&mut sim, 7, 3)?;
        miss_writes(&mut sim, loss)?;
        sim.finish()
    })
}

#[test]
fn a_disk_that_lacks_more_than_it_knows_gets_that_too() {
    needs(Guard::HintIsVerified, Promise::Saved, || {
        let mut sim = filled(config())?;
        miss_writes(&mut sim, &[Crash(S1), Fault::Wear(1, Wear::LoseIndexUnnoticed(20))])?;
        sim.finish()
    });
}

/// The copy has seen those writes commit, so they lie before its hint.
#[test]
fn a_copy_from_before_an_accepted_loss_gives_up_the_writes_that_were_lost() {
    needs(Guard::HintIsVerified, Promise::Saved, || {
        let mut sim = filled(config())?;
        sim.excuse(&[OUTAGE[0], OUTAGE[1], Failure::DiskBehind]);
        sim.inject(&[BackUp(0)])?;
        write_every(&mut sim, 7, 3)?;
        sim.run_for(ms(300))?;
        sim.inject(&[BackUp(1), EmptyDisk(1)])?;
        sim.run_to(|sim| sim.in_sync() == [S0])?;
        sim.inject(&[OldDisk(0), Start(S0), Start(S1)])?;
        sim.run_for(ms(3000))?;
        sim.inject(&[AcceptDiskLoss(0)])?;
        sim.await_health()?;
        miss_writes(&mut sim, &[OldDisk(1)])?;
        sim.finish()
    });
}
