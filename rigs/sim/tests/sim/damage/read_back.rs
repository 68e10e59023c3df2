//! A disk loses the very write that was to replace its good copy.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Wear::*;
use onecopy_sim::{Host, Op, Promise, Sim, Verdict, ms};
use onecopy_wire::BlockAddr;
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::{Failure, Placement};

use super::needs_beside_read_back;
use super::replaced::{after_a_takeover, finish_at, resync};
use crate::guards::needs;
use crate::script::*;

#[test]
fn a_lost_repair_does_not_cost_the_copy_behind_a_passing_error() {
    needs(Guard::RepairIsReadBack, Promise::Saved, || {
        for_each_timing(20, |config| {
            let mut sim = onecopy_sim::Sim::healthy(config)?;
            let version = sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[Wear(0, FailReads(100)), Wear(0, LoseWrites(100))])?;
            sim.perform(1, BLOCK, Op::Scan)?;
            sim.run_for(ms(200))?;
            sim.inject(&[Wear(1, Rot(100)), Wear(0, FailReads(0)), Wear(0, LoseWrites(0))])?;
            assert_eq!(sim.read(1, BLOCK)?.0, version);
            sim.finish()
        })
    });
}

#[test]
fn a_block_stays_damaged_until_its_disk_holds_the_repair() -> onecopy_sim::Verdict {
    let mut sim = onecopy_sim::Sim::healthy(config())?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Wear(0, Rot(100)), Wear(0, LoseWrites(100))])?;
    sim.perform(1, BLOCK, Op::Scan)?;
    sim.run_for(ms(2000))?;
    assert_eq!(sim.counters(0).repairs, 0);
    sim.inject(&[Wear(0, LoseWrites(0))])?;
    sim.run_to(|sim| sim.good_holders(BLOCK) == [0, 1])?;
    finish_at(sim, version)
}

#[test]
fn a_lost_copy_of_a_resync_does_not_cost_the_version_that_the_newcomer_has_kept() {
    for guard in [Guard::ResyncSparesOwnCopy, Guard::RepairIsReadBack] {
        needs(guard, Promise::Saved, || {
            for_each_timing(10, |config| {
                let (mut sim, version, _) = after_a_takeover(config)?;
                sim.inject(&[Crash(Host::Node(0)), Wear(0, LoseWrites(100))])?;
                resync(&mut sim)?;
                sim.run_for(ms(200))?;
                sim.inject(&[Wear(1, Rot(100)), Wear(0, LoseWrites(0))])?;
                assert_eq!(sim.read(1, BLOCK)?.0, version);
                finish_at(sim, version)
            })
        });
    }
}

#[test]
fn a_newcomer_that_loses_power_while_a_write_is_undone_is_whole_when_it_rejoins() -> Verdict {
    for_each_timing(200, |config| {
        let steps = config.seed % 10;
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&OUTAGE);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Cut(S0, S1)])?;
        sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
        sim.run_for(ms(20))?;
        sim.inject(&[PowerCut(Host::Node(0)), PowerCut(S0)])?;
        sim.read(1, BLOCK)?;
        sim.inject(&[Reset(S1), Rejoin(S1), Start(S0)])?;
        sim.run_to(|sim| sim.counters(1).resync_copies > 0)?;
        sim.run_steps(steps)?;
        sim.inject(&[PowerCut(S0), Start(S0)])?;
        sim.finish()
    })
}

/// The resync comes to the block after the write, when neither disk can read it.
#[test]
fn a_resync_that_cannot_read_a_block_spares_the_write_that_its_newcomer_has() {
    needs_beside_read_back(Guard::ResyncSparesOwnCopy, Promise::Saved, || {
        for_each_timing(10, |mut config| {
            config.server.resync_blocks_per_s = 4;
            let mut sim = Sim::healthy(config)?;
            sim.excuse(&[Failure::Corrupt]);
            sim.inject(&[Crash(S1)])?;
            let stripe = Vec::from_iter((0..16).map(|at| BlockAddr(BLOCK.0 / 16 * 16 + at)));
            for &addr in &stripe {
                sim.write(0, addr, Placement::Uncached)?;
            }
            sim.inject(&[Start(S1)])?;
            sim.run_to(|sim| sim.good_holders(stripe[0]) == [0, 1])?;
            sim.inject(&[Wear(0, LoseWrites(100)), Wear(1, FailReads(100))])?;
            let version = sim.write(0, stripe[15], Placement::Uncached)?;
            assert_eq!(sim.duty(1), Duty::CatchingUp);
            sim.run_for(ms(6000))?;
            sim.inject(&[Wear(0, LoseWrites(0)), Wear(1, FailReads(0))])?;
            let is_mended =
                sim.run_until(ms(30_000), |sim| sim.good_holders(stripe[15]) == [0, 1])?;
            onecopy_sim::ensure(is_mended, Promise::Saved, || {
                "the write is not on both disks".into()
            })?;
            assert_eq!(sim.read(1, stripe[15])?.0, version);
            sim.finish()
        })
    });
}
