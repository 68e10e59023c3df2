//! A write that is undone, after it has replaced the only good copy of the version before.

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_sim::Fault::*;
use onecopy_sim::Wear::{self, *};
use onecopy_sim::{Config, Done, Host, Load, Op, Promise, Sim, Verdict, ensure, ms};
use onecopy_wire::Version;
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

const WRITER: Host = Host::Node(0);
const WRITE: Op = Op::Write(Placement::Uncached);

/// Waits until the mirror has heard of the commit, or it would mend the block from memory as it takes over.
fn save(sim: &mut Sim) -> Verdict<Version> {
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.run_for(2 * HEARTBEAT).map(|()| version)
}

/// The mirror takes over without the block's later writes. Their writers can reach nobody.
pub fn after_a_takeover(config: Config) -> Verdict<(Sim, Version, OpId)> {
    let mut sim = Sim::healthy(config)?;
    let version = save(&mut sim)?;
    sim.inject(&[Cut(S0, S1)])?;
    let write = sim.call(0, BLOCK, WRITE)?;
    sim.run_for(ms(20))?;
    sim.inject(&[Isolate(WRITER), PowerCut(S0)])?;
    // Until it learns that it leads, it would still take the write.
    sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) != Duty::Mirroring)?;
    Ok((sim, version, write))
}

/// Starts the old primary, and waits until it is in sync.
pub fn resync(sim: &mut Sim) -> Verdict {
    sim.inject(&[Rejoin(S0), Cut(WRITER, S0), Start(S0)])?;
    sim.run_to(|sim| sim.in_sync().len() == 2)
}

/// Both disks end with the version, and a caller reads it.
pub fn finish_at(mut sim: Sim, version: Version) -> Verdict {
    sim.finish()?;
    assert_eq!(sim.good_holders(BLOCK), [0, 1]);
    assert_eq!(sim.read(1, BLOCK)?.0, version);
    Ok(())
}

#[test]
fn a_write_that_a_failover_undoes_counts_as_no_repair() -> Verdict {
    let (mut sim, version, _) = after_a_takeover(config())?;
    sim.inject(&[Crash(WRITER)])?;
    resync(&mut sim)?;
    assert_eq!([sim.counters(1).resync_copies, sim.counters(0).repairs], [1, 0]);
    finish_at(sim, version)
}

#[test]
fn the_old_primary_supplies_the_version_that_its_write_replaced() {
    for wear in [Rot(100), BadSectors(100)] {
        needs(Guard::ReplacedIsSupplied, Promise::Progress, || {
            let mut sim = Sim::healthy(config())?;
            let version = save(&mut sim)?;
            sim.inject(&[Wear(1, wear), Cut(S0, S1)])?;
            sim.call(0, BLOCK, WRITE)?;
            sim.run_for(ms(20))?;
            sim.inject(&[Crash(WRITER), PowerCut(S0)])?;
            sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) != Duty::Mirroring)?;
            finish_at(sim, version)
        });
    }
}

#[test]
fn the_mirror_supplies_the_version_that_a_write_replaced_which_the_primary_never_stored() {
    // The power cut takes the primary's write in some timings only.
    needs(Guard::ReplacedIsSupplied, Promise::Progress, || {
        for_each_timing(20, |config| {
            let mut sim = Sim::healthy(config)?;
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[Wear(0, Rot(100)), StallSyncs(0)])?;
            sim.call(0, BLOCK, WRITE)?;
            sim.run_for(ms(20))?;
            sim.inject(&[Crash(WRITER), Crash(S1)])?;
            sim.run_to(|sim| sim.in_sync() == [S0])?;
            sim.inject(&[PowerCut(S0)])?;
            sim.finish()?;
            assert_eq!(sim.good_holders(BLOCK), [0, 1]);
            Ok(())
        })
    });
}

#[test]
fn of_several_undone_writes_the_version_before_the_first_comes_back() -> Verdict {
    let mut sim = Sim::healthy(Config { nodes: 4, ..config() })?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    let version = save(&mut sim)?;
    sim.inject(&[Wear(1, Rot(100)), Cut(S0, S1)])?;
    for node in [0, 2, 3] {
        sim.call(node, BLOCK, WRITE)?;
        sim.run_for(ms(20))?;
    }
    sim.inject(&[0, 2, 3].map(|node| Crash(Host::Node(node))))?;
    sim.inject(&[PowerCut(S0)])?;
    // Until it learns that it leads, it would still take the writes.
    sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) != Duty::Mirroring)?;
    finish_at(sim, version)
}

#[test]
fn a_block_that_was_read_after_the_takeover_and_then_rots_comes_back() -> Verdict {
    let (mut sim, version, _) = after_a_takeover(config())?;
    sim.inject(&[Crash(WRITER)])?;
    sim.perform(1, block(1), Op::Settle)?;
    assert!(matches!(sim.perform(1, BLOCK, Op::Scan)?, Done::Read(..)));
    sim.inject(&[Wear(1, Rot(100))])?;
    resync(&mut sim)?;
    assert!(matches!(sim.perform(1, BLOCK, Op::Scan)?, Done::Read(read, _) if read == version));
    finish_at(sim, version)
}

#[test]
fn the_version_outlasts_restarts_of_both_servers_at_any_step_of_the_resync() -> Verdict {
    for_each_timing(150, |config| {
        let steps = config.seed;
        let (mut sim, version, _) = after_a_takeover(config)?;
        sim.inject(&[Crash(WRITER), Wear(1, Rot(100)), Rejoin(S0), Start(S0)])?;
        sim.run_to(|sim| sim.status(1).is_some_and(|it| it.shards[0].resync.is_some()))?;
        sim.run_steps(steps)?;
        sim.inject(&[PowerCut(S0), PowerCut(S1)])?;
        finish_at(sim, version)
    })
}

#[test]
fn a_newcomer_keeps_the_version_while_later_writes_commit() {
    needs(Guard::NewcomerKeepsReplaced, Promise::Saved, || {
        let (mut sim, version, _) = after_a_takeover(config())?;
        sim.inject(&[Crash(WRITER), Wear(1, Rot(100))])?;
        sim.write(1, block(1), Placement::Uncached)?;
        resync(&mut sim)?;
        finish_at(sim, version)
    });
}

#[test]
fn the_version_stays_under_a_missing_version_while_its_disk_fails_reads() -> Verdict {
    let (mut sim, version, _) = after_a_takeover(config())?;
    sim.inject(&[Crash(WRITER), Wear(1, Rot(100)), Wear(0, FailReads(100))])?;
    resync(&mut sim)?;
    sim.write(1, block(1), Placement::Uncached)?;
    sim.run_for(ms(1000))?;
    sim.inject(&[PowerCut(S0)])?;
    finish_at(sim, version)
}

#[test]
fn the_only_copy_is_not_moved_within_a_disk_that_loses_writes() {
    let scenario = |config| {
        let (mut sim, version, _) = after_a_takeover(config)?;
        sim.inject(&[Crash(WRITER), Wear(1, Rot(100)), Wear(0, FailReads(100))])?;
        resync(&mut sim)?;
        sim.run_for(ms(1000))?;
        sim.inject(&[Wear(0, LoseWrites(100)), Wear(0, FailReads(0))])?;
        sim.run_for(ms(15_000))?;
        ensure(sim.good_holders(BLOCK).contains(&1), Promise::Saved, || "it is lost".into())?;
        assert_eq!(sim.read(1, BLOCK)?.0, version);
        sim.finish()
    };
    // Either check is enough.
    let timings = || for_each_timing(20, scenario);
    timings().unwrap();
    Guard::MissingFilledFromElsewhere
        .without(|| needs(Guard::RepairIsReadBack, Promise::Saved, timings));
}

#[test]
fn a_version_that_becomes_readable_again_during_the_resync_is_read() -> Verdict {
    let (mut sim, version, _) = after_a_takeover(config())?;
    sim.inject(&[Crash(WRITER)])?;
    sim.perform(1, block(1), Op::Settle)?;
    sim.run_for(ms(2000))?;
    sim.inject(&[Wear(1, FailReads(100)), StallSyncs(1), Rejoin(S0), Start(S0)])?;
    sim.run_for(ms(1000))?;
    sim.inject(&[Wear(1, FailReads(0))])?;
    let scan = sim.call(1, BLOCK, Op::Scan)?;
    sim.run_for(ms(50))?;
    sim.inject(&[ResumeDisk(1)])?;
    sim.wait(scan)?;
    finish_at(sim, version)
}

#[test]
fn a_retry_of_the_undone_write_applies_once() -> Verdict {
    let mut config = config();
    config.node.timeout = ms(20_000);
    let (mut sim, version, write) = after_a_takeover(config)?;
    sim.inject(&[Wear(1, Rot(100))])?;
    resync(&mut sim)?;
    assert_eq!(sim.read(1, BLOCK)?.0, version);
    sim.inject(&[Rejoin(WRITER)])?;
    let Done::Written(retried) = sim.wait(write)? else { panic!("the retry failed") };
    finish_at(sim, retried)
}

#[test]
fn no_reader_goes_back_when_reads_fail_only_at_times_under_load() -> Verdict {
    for_each_timing(200, |config| {
        let mut sim = busy(config, Load::default())?;
        sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown, Failure::Corrupt]);
        sim.inject(&[Cut(S0, S1)])?;
        sim.run_for(ms(20))?;
        sim.inject(&[Crash(WRITER), PowerCut(S0), Wear(1, FailReads(90))])?;
        sim.inject(&[Rejoin(S0), Start(S0)])?;
        sim.run_for(ms(3000))?;
        sim.finish()
    })
}

/// Only the primary has two more writes of the block, in one commit, when both lose their power.
fn tear_two_writes(wear: Wear) -> Verdict<(Sim, Version, [OpId; 2])> {
    let mut sim = Sim::healthy(config())?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.perform(2, BLOCK, Op::Scan)?;
    sim.inject(&[Cut(S0, S1), StallSyncs(0)])?;
    let first = sim.call(0, BLOCK, WRITE)?;
    sim.run_for(ms(20))?;
    let second = sim.call(2, BLOCK, WRITE)?;
    sim.run_for(ms(20))?;
    sim.inject(&[Wear(0, wear), PowerCut(S1)])?;
    Ok((sim, version, [first, second]))
}

#[test]
fn torn_writes_of_one_block_are_undone_as_far_as_its_last_sound_version() {
    for (wear, sound) in [(Tear, 1), (TearAll, 0)] {
        needs(Guard::TornWriteUndone, Promise::Progress, || {
            let (mut sim, version, _) = tear_two_writes(wear)?;
            sim.inject(&[Crash(WRITER), Crash(Host::Node(2))])?;
            sim.repair()?;
            sim.await_health()?;
            assert_eq!(sim.read(1, BLOCK)?.0, Version(version.0 + sound));
            finish_at(sim, Version(version.0 + sound))
        });
    }
}

#[test]
fn the_retries_of_torn_writes_of_one_block_apply_once() -> Verdict {
    for wear in [Tear, TearAll] {
        let (mut sim, _, writes) = tear_two_writes(wear)?;
        sim.repair()?;
        let mut last = Version::ZERO;
        for write in writes {
            let Done::Written(version) = sim.wait(write)? else { panic!("the retry failed") };
            last = last.max(version);
        }
        finish_at(sim, last)?;
    }
    Ok(())
}
