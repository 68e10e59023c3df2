//! A write's note leaves once the in-sync disks have flushed it, and so travels while they seal it.

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Progress, Saved};
use onecopy_sim::Wear::{LoseWrites, RotUnsealed, SpoilUnsealed};
use onecopy_sim::{Config, Done, Fault, Host, Op, Promise, Sim, Verdict, ensure, ms};
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::Failure;
use onecopy_wire::session::Placement::Uncached;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Version};

use crate::guards::needs;
use crate::script::*;
use crate::witnesses::NODES_DIE;

const SEAL_MS: u64 = 300;
const WRITE: Op = Op::Write(Uncached);
/// Its write comes last in a commit, and so is the one that rots.
const OTHER: BlockAddr = block(1);
const ALONE: &[Fault] = &[Crash(S1)];

/// A cluster with slow seals and one saved write, after `faults` have had their effect.
fn saved(config: Config, faults: &[Fault]) -> Verdict<(Sim, Version)> {
    let mut sim = Sim::healthy(Config { seal_delay: ms(SEAL_MS), ..with_near_witness(config) })?;
    sim.excuse(&[&OUTAGE[..], &[Failure::Corrupt, Failure::DiskBehind]].concat());
    sim.inject(faults)?;
    sim.run_for(ms(3000))?;
    sim.write(0, BLOCK, Uncached).map(|version| (sim, version))
}

/// Leaves a write time for its flush and its note, and none for its seal.
fn begin_write(sim: &mut Sim, addr: BlockAddr) -> Verdict<OpId> {
    let call = sim.call(0, addr, WRITE)?;
    sim.run_for(ms(SEAL_MS / 2)).map(|()| call)
}

fn ensure_read(sim: &mut Sim, broken: Promise) -> Verdict {
    let done = sim.perform(1, BLOCK, Op::Read)?;
    ensure(matches!(done, Done::Read(..)), broken, || format!("the read gives {done:?}"))
}

/// Ends the nodes, whose retries would mend much, and starts everything again after `faults`.
fn read_after(mut sim: Sim, faults: &[Fault], broken: Promise) -> Verdict {
    sim.inject(&[&NODES_DIE, faults].concat())?;
    sim.repair()?;
    sim.run_for(ms(10_000))?;
    ensure_read(&mut sim, broken)?;
    sim.finish()
}

#[test]
fn a_write_is_witnessed_while_it_is_sealed_and_acknowledged_after_both() -> Verdict {
    for faults in [&[], ALONE] {
        for_each_timing(10, |config| {
            let (mut sim, version) = saved(config, faults)?;
            let write = begin_write(&mut sim, BLOCK)?;
            assert_eq!((sim.floor(BLOCK), sim.result(write)), (version.next(), None));
            assert_eq!(sim.wait(write)?, Done::Written(version.next()));
            sim.finish()
        })?;
    }
    Ok(())
}

/// The power fails when only the other disk has sealed, and the slow one drops its last commit.
fn lose_the_slower_seal(config: Config, slow: usize) -> Verdict {
    let config = Config { checks_seals_of_pairs: false, ..config };
    let (mut sim, version) = saved(config, &[SlowSyncs(slow, SEAL_MS / 3)])?;
    let write = sim.call(0, BLOCK, WRITE)?;
    sim.run_for(ms(SEAL_MS * 3 / 2))?;
    assert_eq!(sim.floor(BLOCK), version.next());
    let is_acknowledged = sim.result(write).is_some();
    sim.inject(&[Wear(slow, SpoilUnsealed), Start(Host::Server(slow))])?;
    let is_kept = sim.status(slow).expect("it runs").shards[0].position > Some(version);
    ensure(is_kept || !is_acknowledged, Saved, || "a disk has dropped a saved write".into())?;
    read_after(sim, &[PowerCut(Host::Server(1 - slow))], Saved)
}

#[test]
fn a_mirror_reports_its_seal_apart_from_its_flush() {
    needs(Guard::MirrorReportsSealApart, Saved, || {
        for_each_timing(10, |config| lose_the_slower_seal(config, 1))
    });
}

#[test]
fn a_witnessed_write_still_waits_for_every_seal() {
    for slow in [0, 1] {
        needs(Guard::CommitAfterEverySeal, Saved, || {
            for_each_timing(10, |config| lose_the_slower_seal(config, slow))
        });
    }
}

/// Otherwise the floor would lock out the disk that has every acknowledged write.
#[test]
fn no_note_leaves_before_the_last_disk_has_flushed() {
    for late in [0, 1] {
        needs(Guard::NoteAfterEveryFlush, Progress, || {
            for_each_timing(10, |config| {
                let (mut sim, _) = saved(config, &[])?;
                sim.inject(&[StallSyncs(late)])?;
                begin_write(&mut sim, BLOCK)?;
                read_after(sim, &[PowerCut(Host::Server(late)), EmptyDisk(1 - late)], Progress)
            })
        });
    }
}

#[test]
fn a_start_keeps_a_last_commit_that_looks_torn_if_the_floor_covers_it() {
    let cases: [(&[Fault], &[Fault]); 4] = [
        (ALONE, &[Wear(0, RotUnsealed)]),
        (&[], &[Wear(0, RotUnsealed), Wear(1, RotUnsealed)]),
        (&[], &[Wear(0, RotUnsealed), EmptyDisk(1)]),
        (&[], &[Wear(1, RotUnsealed), EmptyDisk(0)]),
    ];
    for (before, after) in cases {
        needs(Guard::StartKeepsWitnessedCommit, Progress, || {
            for_each_timing(10, |config| {
                let (mut sim, version) = saved(config, before)?;
                begin_write(&mut sim, OTHER)?;
                assert_eq!(sim.floor(BLOCK), version.next());
                read_after(sim, after, Progress)
            })
        });
    }
}

/// Both disks may tear the same block in one power cut, and neither could then undo it.
#[test]
fn and_leaves_it_out_otherwise() {
    needs(Guard::StartDropsUnwitnessedCommit, Saved, || {
        for_each_timing(10, |config| {
            let (mut sim, version) = saved(config, &[])?;
            sim.inject(&[Cut(S0, Host::Coordinators), Cut(S1, Host::Coordinators)])?;
            begin_write(&mut sim, BLOCK)?;
            assert_eq!(sim.floor(BLOCK), version);
            read_after(sim, &[Wear(0, RotUnsealed), Wear(1, RotUnsealed)], Saved)
        })
    });
}

/// Release 0.5.0 may yet be started on these disks, and it asks no floor.
#[test]
fn no_note_leaves_early_before_the_upgrade_is_finalized() {
    for before in [&[], ALONE] {
        needs(Guard::EarlyNoteAwaitsVersion, Progress, || {
            for_each_timing(10, |config| {
                let (mut sim, _) = saved(Config { version: ClusterVersion(6), ..config }, before)?;
                begin_write(&mut sim, OTHER)?;
                read_after(sim, &[Wear(0, SpoilUnsealed), Wear(1, SpoilUnsealed)], Progress)
            })
        });
    }
}

#[test]
fn notes_leave_early_from_the_finalize_on() -> Verdict {
    let (mut sim, version) = saved(Config { version: ClusterVersion(6), ..config() }, &[Finalize])?;
    begin_write(&mut sim, BLOCK)?;
    assert_eq!(sim.floor(BLOCK), version.next());
    sim.finish()
}

/// Under the floor, no restart could undo it.
#[test]
fn a_lone_write_that_stays_spoiled_gets_no_note() {
    needs(Guard::NoteAfterReadBack, Saved, || {
        for_each_timing(10, |config| {
            let (mut sim, _) = saved(config, ALONE)?;
            sim.inject(&[Wear(0, LoseWrites(100))])?;
            begin_write(&mut sim, BLOCK)?;
            read_after(sim, &[PowerCut(S0)], Saved)
        })
    });
}

/// The disk that is left has lost a write that the floor covers, and the other never seals it.
fn lose_partner_after_the_note(config: Config, left: usize) -> Verdict<(Sim, OpId)> {
    let (mut sim, version) = saved(config, &[])?;
    sim.inject(&[Wear(left, LoseWrites(100))])?;
    let write = begin_write(&mut sim, BLOCK)?;
    assert_eq!(sim.floor(BLOCK), version.next());
    sim.inject(&[Wear(left, LoseWrites(0)), Crash(Host::Server(1 - left))])?;
    Ok((sim, write))
}

#[test]
fn a_write_whose_other_disk_goes_after_its_note_is_mended_before_it_is_acknowledged() {
    for (left, guard) in [(0, Guard::WritesUnderWayAreReadBack), (1, Guard::InheritedIsReadBack)] {
        needs(guard, Saved, || {
            for_each_timing(10, |config| {
                let (mut sim, write) = lose_partner_after_the_note(config, left)?;
                assert!(matches!(sim.wait(write)?, Done::Written(_)));
                let is_kept = sim.good_holders(BLOCK).contains(&left);
                ensure(is_kept, Saved, || "it is acknowledged, and spoiled".into())?;
                read_after(sim, &[PowerCut(Host::Server(left)), EmptyDisk(1 - left)], Saved)
            })
        });
    }
}

#[test]
fn if_the_power_fails_before_that_the_other_disk_supplies_it() -> Verdict {
    for left in [0, 1] {
        for_each_timing(60, |config| {
            let steps = config.seed * 3;
            let (mut sim, _) = lose_partner_after_the_note(config, left)?;
            sim.run_steps(steps)?;
            read_after(sim, &[PowerCut(Host::Server(left))], Saved)
        })?;
    }
    Ok(())
}

/// Its start would find it outside the map, and drop a commit that looks torn.
#[test]
fn a_newcomer_that_commits_wait_for_must_seal_before_a_note_leaves() -> Verdict {
    for_each_timing(10, |config| {
        let (mut sim, version) = saved(config, ALONE)?;
        sim.inject(&[Start(S1)])?;
        sim.run_to(|sim| sim.duty(1) == Duty::CatchingUp)?;
        sim.inject(&[Detour(S0, 2 * SEAL_MS)])?;
        sim.run_to(|sim| sim.is_proposing(0))?;
        sim.inject(&[Detour(S0, 0)])?;
        let write = begin_write(&mut sim, BLOCK)?;
        assert_eq!((sim.in_sync(), sim.floor(BLOCK)), (vec![S0], version));
        assert_eq!(sim.wait(write)?, Done::Written(version.next()));
        sim.finish()
    })
}
