//! A majority of the coordinators witnesses each write, whatever becomes of any one, or their leader.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Fresh, Progress, Saved};
use onecopy_sim::{Ailment, Config, Done, Fault, Host, Load, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::ServerId;
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::Failure;
use onecopy_wire::session::Placement::Uncached;

use crate::guards::needs;
use crate::script::*;
use crate::witnesses::NODES_DIE;

/// The map's floor then stands still.
pub const LEADER_IS_DEAF: Fault = Afflict(0, Ailment::Deafness);

/// Server 0 is alone, and its disk loses the write that it took `during` these faults.
fn without_last_write(during: &[Fault], afterwards: &[Fault]) -> Verdict<Sim> {
    // A wait for server 1 would hide whether the coordinators have kept the position.
    let mut sim = Sim::healthy(Config { awaits_heirs: false, ..config() })?;
    sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
    sim.inject(&[Crash(S1)])?;
    sim.write(0, BLOCK, Uncached)?;
    sim.inject(&[&[BackUp(0)], during].concat())?;
    sim.perform(0, BLOCK, Op::Write(Uncached))?;
    let start = [Start(Host::Coordinators), Start(S0), Start(Host::Node(1))];
    sim.inject(&[&NODES_DIE, &[OldDisk(0)][..], afterwards, &start].concat())?;
    Ok(sim)
}

fn refuses(sim: &mut Sim) -> Verdict {
    assert_eq!(sim.perform(1, BLOCK, Op::Read)?, Done::Failed(Failure::DiskBehind));
    Ok(())
}

#[test]
fn no_write_waits_for_any_one_coordinator_or_for_an_election() -> Verdict {
    let ailments = Ailment::ALL.into_iter().flat_map(|it| [Afflict(0, it), Afflict(2, it)]);
    ailments.chain([LoseLeader]).try_for_each(|fault| {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[fault])?;
        for _ in 0..500 {
            let began = sim.now();
            sim.write(0, BLOCK, Uncached)?;
            assert!(sim.now() - began < ms(100), "{fault:?}: {:?}", sim.now() - began);
        }
        sim.finish()
    })
}

#[test]
fn reads_go_on_while_the_only_majority_has_yet_to_flush_the_last_write() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[Afflict(1, Ailment::SlowDisk)])?;
    sim.write(0, BLOCK, Uncached)?;
    sim.inject(&[Afflict(2, Ailment::PowerCut)])?;
    for _ in 0..40 {
        let began = sim.now();
        sim.read(1, BLOCK)?;
        assert!(sim.now() - began < ms(100), "{:?}", sim.now() - began);
        sim.run_for(ms(100))?;
    }
    sim.finish()
}

/// Every note has a new position, and is answered too late to count.
#[test]
fn a_busy_shard_commits_though_each_flush_of_the_coordinators_outlasts_a_lease() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[0, 1, 2].map(|at| Afflict(at, Ailment::SlowDisk)))?;
    let first = sim.call(0, BLOCK, Op::Write(Uncached))?;
    for _ in 0..200 {
        sim.run_for(ms(20))?;
        sim.call(0, BLOCK, Op::Write(Uncached))?;
    }
    assert!(matches!(sim.result(first), Some(Done::Written(_))));
    sim.finish()
}

#[test]
fn a_write_whose_note_is_lost_commits_by_the_requests_for_a_lease() {
    needs(Guard::LostNoteIsFlushed, Progress, || {
        let mut sim = Sim::healthy(config())?;
        // A partner would pass the note on, for as long as it takes.
        sim.inject(&[Crash(S1)])?;
        sim.write(0, BLOCK, Uncached)?;
        sim.inject(&[0, 1, 2].map(|at| Afflict(at, Ailment::Deafness)))?;
        let write = sim.call(0, BLOCK, Op::Write(Uncached))?;
        sim.run_for(ms(800))?;
        sim.inject(&[0, 1, 2].map(Cure))?;
        sim.run_for(ms(500))?;
        ensure(matches!(sim.result(write), Some(Done::Written(_))), Progress, || {
            "it waits".into()
        })?;
        sim.finish()
    });
}

/// Ten requests for a lease a second from each server, with their answers, would overfill the links.
#[test]
fn full_links_at_the_coordinators_slow_writes_down_and_fail_no_call() {
    const SERVERS: u32 = 12;
    needs(Guard::QueueHoldsNotes, Progress, || {
        for_each_timing(3, |config| {
            let homes = (0..SERVERS).map(|id| [id, (id + 1) % SERVERS].map(ServerId)).collect();
            let config = Config { servers: SERVERS as usize, homes, inspections: 1e-3, ..config };
            let load = Load {
                blocks: 500,
                skew: 1,
                mix: [3, 0, 1, 0, 0, 0],
                callers: 100,
                ..Load::default()
            };
            let mut sim = busy(config, load)?;
            sim.inject(&[LimitPackets(Host::Coordinators, SERVERS * 18)])?;
            sim.run_without_failover(ms(20_000))?;
            sim.finish()
        })
    });
}

#[test]
fn a_write_that_one_coordinator_has_heard_of_is_not_acknowledged() {
    needs(Guard::WitnessIsMajority, Fresh, || {
        let during = [LEADER_IS_DEAF, Afflict(1, Ailment::Deafness)];
        let afterwards = [Cure(0), Cure(1), Afflict(2, Ailment::EmptyDisk)];
        without_last_write(&during, &afterwards)?.perform(1, BLOCK, Op::Read).map(drop)
    });
}

#[test]
fn a_position_outlasts_a_power_cut_of_all_the_coordinators() {
    needs(Guard::AnswerFollowsFlush, Fresh, || {
        let slow = [1, 2].map(|at| Afflict(at, Ailment::SlowDisk));
        let during = [&slow[..], &[LEADER_IS_DEAF]].concat();
        refuses(&mut without_last_write(&during, &[PowerCut(Host::Coordinators)])?)
    });
}

#[test]
fn and_the_loss_of_each_ones_disk_in_turn() -> Verdict {
    [Ailment::OldDisk, Ailment::EmptyDisk].into_iter().try_for_each(|loss| {
        let in_turn = [Cure(0), Afflict(1, loss), Cure(1), Afflict(2, loss), Cure(2)];
        refuses(&mut without_last_write(&[LEADER_IS_DEAF], &in_turn)?)
    })
}

#[test]
fn a_disk_that_is_behind_wins_no_term_though_the_leader_cannot_tell() {
    needs(Guard::CandidateAsksMajority, Saved, || {
        let mut sim = without_last_write(&[LEADER_IS_DEAF], &[])?;
        let term = sim.map().shards[0].term;
        refuses(&mut sim)?;
        ensure(sim.map().shards[0].term == term, Saved, || "the old disk has won".into())
    });
}

#[test]
fn a_mirror_that_is_set_back_serves_nothing_old_though_the_leader_cannot_tell() {
    needs(Guard::NewPrimaryAsksMajority, Fresh, || {
        let (twin, mut sim) = (Sim::healthy(config())?, Sim::healthy(config())?);
        sim.excuse(&[Failure::DiskBehind]);
        sim.inject(&[LEADER_IS_DEAF])?;
        sim.write(0, BLOCK, Uncached)?;
        sim.inject(&[&NODES_DIE[..], &[Crash(S0)]].concat())?;
        sim.restore_memory(twin, 1)?;
        sim.inject(&[Start(Host::Node(1))])?;
        refuses(&mut sim)
    });
}

#[test]
fn the_positions_from_before_an_accepted_loss_bar_no_heir() {
    needs(Guard::LossVoidsPositions, Progress, || {
        let mut sim = without_last_write(&[], &[])?;
        refuses(&mut sim)?;
        sim.inject(&[AcceptDiskLoss(0)])?;
        let serves = sim.run_until(ms(5000), |sim| sim.duty(0) == Duty::Serving)?;
        ensure(serves, Progress, || "the heir refuses".into())?;
        sim.finish()
    });
}

/// Its partner has stored the epoch, and would pass its notes on.
#[test]
fn no_write_is_acknowledged_in_an_epoch_that_the_primarys_disk_does_not_show() {
    needs(Guard::NoteFollowsStoredEpoch, Saved, || {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[StallBookmark(0), PowerCut(Host::Coordinators), Start(Host::Coordinators)])?;
        let write = sim.call(0, BLOCK, Op::Write(Uncached))?;
        sim.run_for(ms(2000))?;
        ensure(sim.result(write).is_none(), Saved, || "a restore could pass it over".into())?;
        sim.inject(&[ResumeDisk(0)])?;
        assert!(matches!(sim.wait(write)?, Done::Written(_)));
        sim.finish()
    });
}
