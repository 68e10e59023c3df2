//! A pair acknowledges a write before its seal. A server that is alone, or may be, does not.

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

/// A pair whose last write is acknowledged, and sealed on neither disk.
fn unsealed() -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { seal_delay: ms(SEAL_MS), ..config() })?;
    sim.write(0, BLOCK, Uncached)?;
    let began = sim.now();
    sim.write(0, BLOCK, Uncached)?;
    assert!(sim.now() - began < ms(SEAL_MS), "the write waited for its seal");
    Ok(sim)
}

/// Once it is alone, `survivor` drops its unsealed commit. It must still have every write.
fn drops_its_last_commit(mut sim: Sim, survivor: usize) -> Verdict {
    sim.run_to(|sim| sim.in_sync() == [Host::Server(survivor)])?;
    sim.inject(&[Wear(survivor, SpoilUnsealed)])?;
    sim.finish()
}

#[test]
fn a_server_that_is_alone_acknowledges_only_what_is_sealed() {
    needs(Guard::LoneServerSeals, Saved, || {
        let mut sim = unsealed()?;
        sim.inject(&[Crash(S1)])?;
        sim.run_for(ms(2000))?;
        sim.write(0, BLOCK, Uncached)?;
        drops_its_last_commit(sim, 0)
    });
}

#[test]
fn either_of_a_pair_seals_before_it_proposes_to_be_alone() {
    for survivor in [0, 1] {
        needs(Guard::SealsBeforeParting, Saved, || {
            let mut sim = unsealed()?;
            sim.inject(&[Crash(Host::Server(1 - survivor))])?;
            drops_its_last_commit(sim, survivor)
        });
    }
}

#[test]
fn and_then_waits_for_each_seal_though_its_partner_is_back() {
    let guards = [Guard::PartingPrimaryNotesSealed, Guard::PartingMirrorReportsSealed];
    for (survivor, guard) in guards.into_iter().enumerate() {
        needs(guard, Saved, || {
            let (mut sim, [alone, other]) =
                (unsealed()?, [survivor, 1 - survivor].map(Host::Server));
            sim.run_for(ms(2 * SEAL_MS))?;
            sim.inject(&[StallSyncs(survivor)])?;
            sim.call(0, BLOCK, Op::Write(Uncached))?;
            sim.run_for(ms(10))?;
            sim.inject(&[Detour(alone, SEAL_MS * 3 / 4), Freeze(other)])?;
            sim.run_to(|sim| sim.is_proposing(survivor))?;
            sim.inject(&[Detour(alone, 0), Thaw(other), ResumeDisk(survivor)])?;
            drops_its_last_commit(sim, survivor)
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
