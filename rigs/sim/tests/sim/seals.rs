//! A write is acknowledged only once it is sealed. In release 0.4.0, a pair did not wait for that.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Progress, Saved};
use onecopy_sim::Wear::{SpoilUnsealed, Tear};
use onecopy_sim::{Config, Done, Host, Op, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::Failure;
use onecopy_wire::session::Placement::Uncached;

use crate::guards::needs;
use crate::script::*;
use crate::witnesses::NODES_DIE;

const SEAL_MS: u64 = 200;

/// A pair as 0.4.0 left it: its last write is acknowledged, and sealed on neither disk.
fn unsealed() -> Verdict<Sim> {
    let mut sim =
        Sim::healthy(Config { seal_delay: ms(SEAL_MS), checks_seals_of_pairs: false, ..config() })?;
    sim.write(0, BLOCK, Uncached)?;
    let began = sim.now();
    Guard::RecordsAwaitSeal.without(|| sim.write(0, BLOCK, Uncached))?;
    assert!(sim.now() - began < ms(SEAL_MS), "the write waited for its seal");
    Ok(sim)
}

#[test]
fn no_acknowledged_write_is_in_a_commit_that_a_start_may_drop() {
    for down in [&[][..], &[Crash(S0)], &[Crash(S1)]] {
        needs(Guard::RecordsAwaitSeal, Saved, || {
            let mut sim = Sim::healthy(Config { seal_delay: ms(SEAL_MS), ..config() })?;
            sim.inject(down)?;
            sim.run_for(ms(2000))?;
            sim.write(0, BLOCK, Uncached)?;
            sim.inject(&NODES_DIE)?;
            sim.inject(&[Wear(0, SpoilUnsealed), Wear(1, SpoilUnsealed)])?;
            sim.finish()
        });
    }
}

#[test]
fn an_acknowledged_write_outlasts_a_power_cut_that_spoils_one_unsealed_copy() -> Verdict {
    for (at, wear) in [(0, SpoilUnsealed), (1, SpoilUnsealed), (0, Tear), (1, Tear)] {
        let mut sim = unsealed()?;
        sim.inject(&NODES_DIE)?;
        sim.inject(&[Wear(at, wear), PowerCut(Host::Server(1 - at))])?;
        sim.repair()?;
        sim.await_health()?;
        sim.read(1, BLOCK)?;
        assert_eq!(sim.lost_blocks(), []);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_whose_disks_both_drop_an_acknowledged_commit_is_refused() -> Verdict {
    let mut sim = unsealed()?;
    sim.excuse(&[Failure::DiskBehind]);
    sim.inject(&NODES_DIE)?;
    sim.inject(&[Wear(0, SpoilUnsealed), Wear(1, SpoilUnsealed)])?;
    sim.repair()?;
    assert_eq!(sim.perform(1, BLOCK, Op::Read)?, Done::Failed(Failure::DiskBehind));
    Ok(())
}

#[test]
fn an_acknowledged_write_is_not_undone_as_torn_though_the_other_disk_has_dropped_it() -> Verdict {
    let mut sim = unsealed()?;
    sim.excuse(&[Failure::Corrupt]);
    sim.inject(&NODES_DIE)?;
    sim.inject(&[Wear(0, Tear), Wear(1, SpoilUnsealed)])?;
    sim.repair()?;
    sim.run_for(ms(10_000))?;
    assert_eq!(sim.perform(1, BLOCK, Op::Read)?, Done::Failed(Failure::Corrupt));
    Ok(())
}

#[test]
fn a_later_write_that_is_torn_gives_way_to_one_that_the_other_disk_has_dropped() {
    let scenario = |torn: usize| {
        let mut sim = unsealed()?;
        sim.inject(&[StallSyncs(0), StallSyncs(1)])?;
        sim.call(0, BLOCK, Op::Write(Uncached))?;
        sim.run_for(ms(10))?;
        sim.inject(&NODES_DIE)?;
        sim.inject(&[Wear(torn, Tear), Wear(1 - torn, SpoilUnsealed)])?;
        sim.repair()?;
        sim.run_for(ms(10_000))?;
        sim.read(1, BLOCK)?;
        assert_eq!(sim.lost_blocks(), []);
        sim.finish()
    };
    for torn in [0, 1] {
        needs(Guard::LeftOutCommitCounts, Progress, || scenario(torn));
    }
}

/// It would take its disk for well again, and throw its partner out of the other shards.
#[test]
fn a_seal_that_is_reported_late_does_not_hide_a_hung_disk() -> Verdict {
    for_each_timing(20, |config| {
        let homes = vec![[ServerId(0), ServerId(1)]; 4];
        let mut sim = Sim::healthy(Config { homes, most_lanes: 4, ..config })?;
        let blocks = || (0..16).map(|stripe| block(16 * stripe));
        blocks().try_for_each(|addr| sim.write(0, addr, Uncached).map(drop))?;
        sim.run_for(ms(100))?;
        sim.inject(&[StallSyncs(0)])?;
        let began = sim.now();
        blocks().try_for_each(|addr| sim.write(0, addr, Uncached).map(drop))?;
        assert!(sim.now() - began < ms(5000));
        sim.finish()
    })
}
