//! Disks lose their very last write, and no node is left that saw it.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Fresh, Progress, Saved};
use onecopy_sim::{Config, Done, Fault, Host, Load, Op, Sim, Verdict, ensure, ms, us};
use onecopy_wire::gaps::Gaps;
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::Failure;
use onecopy_wire::session::Placement::Uncached;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, ServerId};

use crate::guards::needs;
use crate::script::*;

pub const NODES_DIE: [Fault; 3] =
    [Crash(Host::Node(0)), Crash(Host::Node(1)), Crash(Host::Node(2))];

/// Server 2 is server 0's partner in another shard.
fn three_servers() -> Config {
    let home = |second| [ServerId(0), ServerId(second)];
    Config { homes: vec![home(1), home(2)], ..config_with_spare() }
}

/// After `faults`, server 0 leads the shard of the block that this returns.
fn written(config: Config, faults: &[Fault]) -> Verdict<(Sim, BlockAddr)> {
    let mut sim = Sim::healthy(config)?;
    let addr = (0..).map(block).find(|&addr| sim.map().locate(addr).shard.0 == 0).unwrap();
    sim.excuse(&[Failure::DiskBehind]);
    sim.inject(faults)?;
    sim.write(0, addr, Uncached)?;
    sim.write(0, addr, Uncached)?;
    sim.inject(&[BackUp(0), BackUp(1), BackUpMap])?;
    Ok((sim, addr))
}

fn loses_its_last_write(config: Config, before: &[Fault], after: &[Fault]) -> Verdict {
    let (mut sim, addr) = written(config, before)?;
    sim.write(0, addr, Uncached)?;
    sim.inject(
        &[&NODES_DIE, &[OldDisk(0)][..], after, &[Start(S0), Start(Host::Node(1))]].concat(),
    )?;
    assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));
    Ok(())
}

#[test]
fn a_lone_disk_is_exposed_though_everything_has_restarted() {
    let restarts =
        [PowerCut(S2), PowerCut(Host::Coordinators), Start(Host::Coordinators), Start(S2)];
    needs(Guard::CommitIsWitnessed, Fresh, || {
        // A wait for server 1 would hide the old disk.
        let config = Config { awaits_heirs: false, ..three_servers() };
        loses_its_last_write(config, &[Crash(S1)], &restarts)
    });
}

#[test]
fn the_coordinators_expose_it_where_there_is_no_third_server() {
    needs(Guard::CommitIsWitnessed, Fresh, || loses_its_last_write(config(), &[Crash(S1)], &[]));
}

#[test]
fn the_coordinators_expose_it_when_the_third_server_falls_silent() {
    needs(Guard::CommitIsWitnessed, Fresh, || {
        loses_its_last_write(three_servers(), &[Crash(S1), Cut(S0, S2)], &[])
    });
}

#[test]
fn a_lone_primary_acknowledges_nothing_while_no_witness_is_in_reach() {
    let scenario = |config, cut: &[Host]| {
        let (mut sim, addr) = written(config, &[Crash(S1)])?;
        sim.excuse(&OUTAGE);
        sim.inject(&Vec::from_iter(cut.iter().map(|&it| Cut(it, Host::Coordinators))))?;
        sim.perform(0, addr, Op::Write(Uncached))?;
        sim.inject(&NODES_DIE)?;
        sim.inject(&[OldDisk(0), Rejoin(Host::Coordinators), Start(S0), Start(Host::Node(1))])?;
        sim.read(1, addr)?;
        sim.finish()
    };
    needs(Guard::CommitIsWitnessed, Fresh, || scenario(config(), &[S0]));
    let before_gatherers = || Config { version: ClusterVersion(6), ..three_servers() };
    needs(Guard::CommitIsWitnessed, Fresh, || scenario(before_gatherers(), &[S0]));
    // Server 2 takes the note, and cannot pass it on.
    needs(Guard::CommitIsWitnessed, Fresh, || scenario(three_servers(), &[S0, S2]));
}

#[test]
fn a_lone_primarys_write_goes_through_once_the_witness_is_back() -> Verdict {
    let (mut sim, addr) = written(config(), &[Crash(S1)])?;
    let began = sim.now();
    sim.inject(&[Crash(Host::Coordinators)])?;
    sim.inject_after(ms(4000), Start(Host::Coordinators));
    sim.write(0, addr, Uncached)?;
    assert!((ms(4000)..ms(4500)).contains(&(sim.now() - began)), "{:?}", sim.now() - began);
    sim.finish()
}

#[test]
fn a_pair_whose_disks_both_go_back_is_exposed() {
    needs(Guard::CommitIsWitnessed, Fresh, || {
        loses_its_last_write(config(), &[], &[OldDisk(1), Start(S1)])
    });
}

#[test]
fn a_disk_that_goes_back_as_its_partner_is_lost_is_exposed() {
    needs(Guard::CommitIsWitnessed, Saved, || {
        loses_its_last_write(config(), &[], &[DeclareLost(1)])
    });
}

#[test]
fn a_busy_pair_that_goes_back_by_a_moment_serves_nothing_old_until_the_loss_is_accepted() {
    let scenario = |config: Config| {
        let moment = us(700) * (config.seed % 40) as u32;
        let mut sim = busy(config, Load { burst_gap: ms(2), ..Load::default() })?;
        sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
        sim.inject(&[BackUp(0), BackUp(1)])?;
        sim.run_for(moment)?;
        sim.inject(&NODES_DIE)?;
        sim.inject(&[OldDisk(0), OldDisk(1)])?;
        sim.repair()?;
        sim.run_for(ms(4000))?;
        if sim.duty(0) == Duty::Behind || sim.duty(1) == Duty::Behind {
            sim.inject(&[DeclareLost(1), Start(S1)])?;
            sim.run_for(ms(2000))?;
            sim.inject(&[AcceptDiskLoss(0)])?;
        }
        sim.finish()
    };
    for_each_timing(40, scenario).unwrap();
    // In these, one backup has every write that was answered, so no operator is needed.
    for seed in [221, 688] {
        scenario(Config { seed, ..config() }).unwrap();
    }
    // Whether the loss shows first as an old read depends on the timing.
    let unguarded = Guard::CommitIsWitnessed.without(|| for_each_timing(40, scenario));
    let violation = unguarded.expect_err("no check missed the guard");
    assert!([Fresh, Saved].contains(&violation.promise), "{violation}");
}

#[test]
fn a_pair_has_its_witness_while_only_the_mirror_reaches_it() {
    for (guard, version) in [(Guard::PartnerRelaysNote, 6), (Guard::PartnerGathers, 7)] {
        needs(guard, Progress, || {
            let cut = [Cut(S0, Host::Coordinators), Cut(Host::Coordinators, S0)];
            let config = Config { version: ClusterVersion(version), ..config() };
            loses_its_last_write(config, &cut, &[OldDisk(1), Rejoin(S0), Start(S1)])
        });
    }
}

#[test]
fn a_primary_that_is_cut_from_the_witness_does_not_wait_for_each_write() -> Verdict {
    let cut = [Cut(S0, Host::Coordinators), Cut(Host::Coordinators, S0)];
    let (mut sim, addr) = written(config(), &cut)?;
    let began = sim.now();
    for _ in 0..500 {
        let version = sim.write(0, addr, Uncached)?;
        assert_eq!(sim.floor(addr), version);
    }
    assert!(sim.now() - began < ms(5000), "{:?}", sim.now() - began);
    sim.finish()
}

#[test]
fn a_pair_waits_out_an_election_for_its_witness() {
    needs(Guard::CommitIsWitnessed, Fresh, || {
        let (mut sim, addr) = written(config(), &[])?;
        sim.inject(&[Crash(Host::Coordinators)])?;
        sim.inject_after(ms(1500), Start(Host::Coordinators));
        sim.write(0, addr, Uncached)?;
        sim.inject(&NODES_DIE)?;
        sim.inject(&[OldDisk(0), OldDisk(1)])?;
        sim.repair()?;
        assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));
        Ok(())
    });
}

#[test]
fn a_primary_that_keeps_raising_the_floor_does_not_keep_its_mirror_from_taking_over() {
    needs(Guard::TakeoverOutrunsFloor, Progress, || {
        let mut sim = busy(config(), Load { burst_gap: ms(2), ..Load::default() })?;
        sim.inject(&[Detour(S1, 400), Distrust(1)])?;
        let has_taken_over = sim.run_until(ms(4500), |sim| sim.in_sync()[0] == S1)?;
        ensure(has_taken_over, Progress, || "the mirror is still overtaken".into())?;
        sim.finish()
    });
}

/// The old copy is from when the mirror claimed a head start, and the shard has gone on since.
#[test]
fn a_mirror_that_is_set_back_with_its_claim_to_a_head_start_serves_nothing_old() {
    let claiming = || {
        let mut sim = busy(config(), Load { burst_gap: ms(2), ..Load::default() })?;
        sim.inject(&[Cut(S1, Host::Coordinators), Distrust(1)])?;
        sim.run_to(|sim| sim.claimed().0 > sim.floor(BLOCK).0 + 100_000).map(|()| sim)
    };
    let scenario = || {
        let (twin, mut sim) = (claiming()?, claiming()?);
        sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
        sim.inject(&[Lie(1, 0, 1)])?;
        sim.run_for(ms(3000))?;
        sim.inject(&[&NODES_DIE[..], &[Crash(S0), Rejoin(S1)]].concat())?;
        sim.restore_memory(twin, 1)?;
        sim.inject(&[Start(Host::Node(1))])?;
        sim.run_for(ms(4000))?;
        assert_eq!((sim.in_sync(), sim.duty(1)), (vec![S1], Duty::Behind));
        Ok(())
    };
    needs(Guard::BehindDiskRefuses, Fresh, scenario);
}

/// Each proposal takes 8 s, as in a leader's log with no majority. One server stalls, so the other
/// proposes to go on alone. That one's disk goes back, and then the proposal commits.
fn parts_late(config: Config, survivor: usize, writes_first: bool) -> Verdict {
    let (mut sim, addr) = written(config, &[])?;
    let [alone, other] = [survivor, 1 - survivor].map(Host::Server);
    sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
    if writes_first {
        sim.inject(&[Crash(Host::Coordinators)])?;
        sim.call(0, addr, Op::Write(Uncached))?;
        sim.run_for(ms(3000))?;
        sim.inject(&[Crash(other)])?;
        sim.run_for(ms(3000))?;
        sim.inject(&[Start(Host::Coordinators)])?;
    } else {
        sim.inject(&[Detour(S0, 8000), Detour(S1, 8000), Freeze(other)])?;
        sim.run_for(ms(1500))?;
        sim.inject(&[Thaw(other)])?;
        sim.call(0, addr, Op::Write(Uncached))?;
        sim.run_for(ms(5000))?;
    }
    sim.run_to(|sim| sim.in_sync() == [alone])?;
    sim.inject(&[&NODES_DIE[..], &[OldDisk(survivor)]].concat())?;
    sim.repair()?;
    sim.run_for(ms(10_000))?;
    sim.perform(1, addr, Op::Read).map(drop)
}

#[test]
fn one_of_a_pair_that_parts_around_an_outage_is_exposed_when_its_disk_goes_back() {
    for (survivor, writes_first) in [(0, false), (0, true), (1, false), (1, true)] {
        needs(Guard::CommitIsWitnessed, Fresh, || {
            for_each_timing(10, |config| parts_late(config, survivor, writes_first))
        });
    }
}

/// A hand-over commits late, behind a write that waits for its witness, and the old primary dies at once.
#[test]
fn a_primary_that_was_just_handed_the_shard_has_a_witness_for_what_it_inherits() -> Verdict {
    for_each_timing(5, |config| {
        let mut sim = Sim::healthy(config)?;
        sim.inject(&[Crash(S0)])?;
        sim.write(0, BLOCK, Uncached)?;
        sim.inject(&[Start(S0)])?;
        sim.run_to(|sim| sim.in_sync() == [S1, S0])?;
        sim.inject(&[Detour(S0, 6000)])?;
        sim.run_to(|sim| sim.duty(1) != Duty::Serving)?;
        sim.run_for(ms(300))?;
        sim.inject(&[S0, S1].map(|host| Cut(host, Host::Coordinators)))?;
        sim.excuse(&OUTAGE);
        let write = sim.call(0, BLOCK, Op::Write(Uncached))?;
        sim.run_to(|sim| sim.in_sync() == [S0, S1])?;
        assert_eq!(sim.result(write), None);
        sim.inject(&[Crash(S1), Detour(S0, 0), Rejoin(S0)])?;
        let Done::Written(version) = sim.wait(write)? else { panic!("the write failed") };
        let floor = sim.floor(BLOCK);
        ensure(floor >= version, Fresh, || format!("it is alone with {floor:?} for {version:?}"))
    })
}

#[test]
fn a_lost_proposal_to_part_holds_no_write_up() -> Verdict {
    for_each_timing(8, |config| {
        let (proposer, returns) = (config.seed as usize % 2, config.seed % 4 < 2);
        let [proposer, other] = [proposer, 1 - proposer].map(Host::Server);
        let (mut sim, addr) = written(config, &[])?;
        sim.inject(&[Cut(proposer, Host::Coordinators), Freeze(other)])?;
        sim.run_for(ms(1500))?;
        sim.inject(&[Thaw(other)])?;
        sim.run_for(ms(500))?;
        if returns {
            sim.inject(&[Rejoin(proposer)])?;
        }
        sim.run_for(ms(3000))?;
        sim.write(0, addr, Uncached)?;
        assert_eq!(sim.in_sync(), [S0, S1]);
        sim.finish()
    })
}

#[test]
fn a_pair_goes_on_after_an_outage_in_which_one_of_them_paused() -> Verdict {
    for_each_timing(4, |config| {
        let paused = Host::Server(config.seed as usize % 2);
        let (mut sim, addr) = written(config, &[])?;
        sim.inject(&[Crash(Host::Coordinators), Freeze(paused)])?;
        sim.run_for(ms(1500))?;
        sim.inject(&[Thaw(paused)])?;
        sim.outlast_outage(addr)?;
        sim.finish()
    })
}

/// Slow coordinators wait a moment before a commit, and it must find both floors there by then.
#[test]
fn a_write_just_behind_a_slow_report_is_reported_soon_after() -> Verdict {
    let (mut sim, addr) = written(config(), &[])?;
    sim.inject(&[Detour(S0, 700), Detour(S1, 700)])?;
    sim.call(0, addr, Op::Write(Uncached))?;
    sim.run_for(ms(10))?;
    let second = sim.call(1, addr, Op::Write(Uncached))?;
    sim.run_for(ms(850))?;
    assert!(sim.result(second).is_some(), "its report waited for the usual repeat");
    sim.finish()
}

/// Both disks and the coordinators lose a write, and the pair forms again while its writer is frozen.
fn unaware(config: Config) -> Verdict<(Sim, BlockAddr)> {
    let (mut sim, addr) = written(config, &[])?;
    sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
    sim.write(0, addr, Uncached)?;
    sim.inject(&[Freeze(Host::Node(0)), Crash(Host::Node(1)), Crash(Host::Node(2))])?;
    let start = [Start(Host::Coordinators), Start(S0), Start(S1)];
    sim.inject(&[[OldDisk(0), OldDisk(1), OldMap], start].concat())?;
    sim.run_for(ms(8000))?;
    assert_eq!((sim.in_sync(), sim.duty(0)), (vec![S0, S1], Duty::Serving));
    Ok((sim, addr))
}

fn refusing_late(config: Config) -> Verdict<(Sim, BlockAddr)> {
    let (mut sim, addr) = unaware(config)?;
    sim.inject(&[Thaw(Host::Node(0))])?;
    sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
    sim.run_for(ms(500))?;
    sim.inject(&[Crash(Host::Node(0)), Start(Host::Node(1))])?;
    Ok((sim, addr))
}

fn learns_late_of_a_loss(config: Config, faults: &[Fault]) -> Verdict {
    let (mut sim, addr) = refusing_late(config)?;
    for &fault in faults {
        sim.inject(&[fault])?;
        sim.run_for(ms(3000))?;
        assert!(matches!(sim.perform(1, addr, Op::Read)?, Done::Failed(_)));
    }

    sim.inject(&[Crash(S1), DeclareLost(1), Start(S0), Start(S1)])?;
    sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
    let floor = sim.map().locate(addr).floor;
    sim.inject(&[AcceptDiskLoss(0)])?;
    sim.run_to(|sim| sim.duty(0) == Duty::Serving)?;
    assert!(sim.write(1, addr, Uncached)? > floor);
    sim.finish()
}

#[test]
fn a_loss_that_shows_late_is_refused_through_restarts_until_it_is_accepted() -> Verdict {
    for_each_timing(3, |config| learns_late_of_a_loss(config, &[Crash(S0), Start(S0)]))?;
    for_each_timing(3, |config| learns_late_of_a_loss(config, &[Crash(S1), Crash(S0), Start(S0)]))?;
    for_each_timing(3, |config| {
        learns_late_of_a_loss(config, &[Crash(S0), Crash(S1), Start(S1), Start(S0)])
    })
}

#[test]
fn nor_does_it_end_when_the_primary_is_declared_lost() -> Verdict {
    let (mut sim, addr) = refusing_late(config())?;
    sim.inject(&[Crash(S0), DeclareLost(0)])?;
    sim.run_for(ms(3000))?;
    assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));
    sim.inject(&[Start(S0), AcceptDiskLoss(1)])?;
    sim.finish()
}

/// The writer wakes and reads its block. Then it is gone, and another node does.
fn is_exposed_by_its_writer(mut sim: Sim, addr: BlockAddr) -> Verdict {
    sim.inject(&[Thaw(Host::Node(0)), Start(Host::Node(1))])?;
    assert_eq!(sim.perform(0, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));
    sim.inject(&[Crash(Host::Node(0))])?;
    assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));
    Ok(())
}

#[test]
fn a_node_exposes_a_loss_after_further_changes_of_primary() {
    let changes: [&[&[Fault]]; 4] = [
        &[&[Crash(S0)]],
        &[&[Leave(0)], &[Start(S0)]],
        &[&[PowerCut(S0), PowerCut(S1), Start(S0), Start(S1)]],
        &[&[EmptyDisk(0), Start(S0)], &[EmptyDisk(1), Start(S1)], &[Crash(S0)]],
    ];
    for steps in changes {
        needs(Guard::SkippedVersionRefuses, Fresh, || {
            for_each_timing(3, |config| {
                let (mut sim, addr) = unaware(config)?;
                for faults in steps {
                    sim.inject(faults)?;
                    sim.run_for(ms(8000))?;
                }
                is_exposed_by_its_writer(sim, addr)
            })
        });
    }
}

#[test]
fn a_node_exposes_a_loss_after_any_number_of_changes_of_primary() {
    needs(Guard::RestartSkipsMore, Fresh, || {
        let (mut sim, addr) = unaware(config())?;
        for _ in 0..Gaps::MAX {
            sim.inject(&[Crash(S0)])?;
            sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) == Duty::Serving)?;
            sim.inject(&[Start(S0)])?;
            sim.run_to(|sim| sim.in_sync() == [S0, S1] && sim.duty(0) == Duty::Serving)?;
        }
        is_exposed_by_its_writer(sim, addr)
    });
}

// A known issue: a disk keeps the gaps of only so many restarts.
#[test]
#[should_panic(expected = "promise: Fresh")]
fn a_node_exposes_a_loss_after_any_number_of_restarts_of_both_servers() {
    let (mut sim, addr) = unaware(config()).unwrap();
    for _ in 0..Gaps::MAX {
        sim.inject(&[Crash(S0), Crash(S1), Start(S0), Start(S1)]).unwrap();
        sim.await_health().unwrap();
    }
    is_exposed_by_its_writer(sim, addr).unwrap();
}

// The same known issue: a node's report is only in memory until a disk has synced it.
#[test]
#[should_panic(expected = "promise: Fresh")]
fn a_node_exposes_a_loss_though_it_dies_with_its_primary_before_its_report_is_synced() {
    let scenario = |config| {
        let (mut sim, addr) = unaware(config)?;
        sim.inject(&[Crash(Host::Coordinators), StallSyncs(0), StallSyncs(1)])?;
        sim.inject(&[Thaw(Host::Node(0))])?;
        sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
        sim.inject(&[Crash(Host::Node(0)), PowerCut(S0), PowerCut(S1)])?;
        sim.run_for(ms(1000))?;
        sim.repair()?;
        sim.perform(1, addr, Op::Read).map(drop)
    };
    for_each_timing(8, scenario).unwrap();
}

#[test]
fn and_after_another_node_has_reported_a_later_version() {
    needs(Guard::SkippedVersionRefuses, Fresh, || {
        let (mut sim, addr) = unaware(config())?;
        let other = (1..).map(block).find(|&it| it != addr).unwrap();
        sim.inject(&[Start(Host::Node(2))])?;
        sim.write(2, other, Uncached)?;
        sim.inject(&[HangUp(S0, Host::Node(2))])?;
        sim.write(2, other, Uncached)?;
        is_exposed_by_its_writer(sim, addr)
    });
}

#[test]
fn a_refusal_outlasts_its_primary_and_its_node_though_no_coordinator_has_heard_of_it() -> Verdict {
    let ends: [&[Fault]; 4] = [
        &[Crash(S0)],
        &[PowerCut(S0), PowerCut(S1), Start(S0), Start(S1)],
        &[EmptyDisk(0), PowerCut(S1), Start(S0), Start(S1)],
        &[EmptyDisk(1), PowerCut(S0), Start(S0), Start(S1)],
    ];
    ends.into_iter().try_for_each(|faults| {
        let (mut sim, addr) = unaware(config())?;
        sim.inject(&[Crash(Host::Coordinators), Thaw(Host::Node(0))])?;
        sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
        sim.run_for(ms(100))?;
        sim.inject(&[&[Crash(Host::Node(0))], faults].concat())?;
        sim.run_for(ms(1000))?;
        sim.inject(&[Start(Host::Coordinators), Start(Host::Node(1))])?;
        sim.run_for(ms(5000))?;
        assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));

        sim.inject(&[Start(S0), AcceptDiskLoss(usize::from(sim.in_sync() == [S1]))])?;
        sim.run_for(ms(8000))?;
        sim.write(1, addr, Uncached)?;
        sim.finish()
    })
}

#[test]
fn a_pair_goes_on_after_an_outage_that_began_with_its_proposal_to_part_on_its_way() -> Verdict {
    let (mut sim, addr) = written(config(), &[])?;
    sim.inject(&[Detour(S0, 1000), Freeze(S1)])?;
    sim.run_for(ms(1500))?;
    sim.inject(&[Crash(Host::Coordinators), Thaw(S1)])?;
    sim.outlast_outage(addr)?;
    sim.finish()
}

#[test]
fn nothing_is_lost_when_both_hosts_go_back_to_before_an_outage() {
    let scenario = |config, afterwards: &[Fault]| {
        let (mut sim, addr) = written(config, &[])?;
        sim.excuse(&OUTAGE);
        sim.inject(&[Crash(Host::Coordinators)])?;
        sim.perform(0, addr, Op::Write(Uncached))?;
        sim.inject(&[&NODES_DIE, &[OldDisk(0), OldDisk(1)][..], afterwards].concat())?;
        sim.repair()?;
        sim.read(1, addr)?;
        sim.finish()
    };
    for afterwards in [&[][..], &[Start(Host::Coordinators), DeclareLost(0)]] {
        needs(Guard::CommitIsWitnessed, Fresh, || {
            for_each_timing(8, |config| scenario(config, afterwards))
        });
    }
}

#[test]
fn a_primary_whose_writes_find_no_witness_says_that_it_does_not_serve() -> Verdict {
    let mut sim = busy(config(), onecopy_sim::Load::default())?;
    sim.excuse(&OUTAGE);
    sim.inject(&[0, 1, 2].map(|it| Afflict(it, onecopy_sim::Ailment::SlowDisk)))?;
    sim.run_to(|sim| sim.duty(0) == Duty::Starting)?;
    assert_eq!(sim.in_sync(), [S0, S1]);
    sim.finish()
}
