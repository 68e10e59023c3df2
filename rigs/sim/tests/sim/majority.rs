//! A primary, alone or with its mirror, is out of reach of the coordinators.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Fresh, Progress};
use onecopy_sim::{Config, Done, Fault, Host, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::ServerId;
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::{Placement, Source};
use onecopy_wire::version::ClusterVersion;

use crate::guards::needs;
use crate::script::*;

const N0: Host = Host::Node(0);
const OUTSIDE: [Host; 3] = [Host::Node(1), Host::Node(2), Host::Coordinators];

fn apart(near: &[Host], far: &[Host]) -> Vec<Fault> {
    let pairs = near.iter().flat_map(|&near| far.iter().map(move |&far| (near, far)));
    pairs.flat_map(|(near, far)| [Cut(near, far), Cut(far, near)]).collect()
}

/// Server 0 leads alone, and nothing that it holds is missing on server 1.
fn alone() -> Verdict<Sim> {
    alone_in(config())
}

fn alone_in(config: Config) -> Verdict<Sim> {
    lose_mirror(unawaited(config))
}

/// As before version 6, where the coordinators' wait does not hide what the servers do themselves.
fn unawaited(config: Config) -> Config {
    Config { awaits_heirs: false, ..config }
}

/// Runs it as the default is, and where only the servers wait.
fn with_and_without_the_wait(config: Config, scenario: impl Fn(Config) -> Verdict) -> Verdict {
    scenario(config.clone()).and_then(|()| scenario(unawaited(config)))
}

fn lose_mirror(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&OUTAGE);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    sim.run_for(ms(2000))?;
    Ok(sim)
}

/// The other side writes the block, and the cut-off node asks for it.
fn expect_no_answer(sim: &mut Sim) -> Verdict {
    sim.write(1, BLOCK, Placement::Uncached)?;
    let read = sim.call(0, BLOCK, Op::Scan)?;
    sim.run_for(ms(2000))?;
    assert_eq!(sim.result(read), None);
    Ok(())
}

#[test]
fn it_answers_nothing_once_its_heir_leads() {
    needs(Guard::PrimaryNeedsMajority, Fresh, || {
        let mut sim = alone()?;
        sim.inject(&apart(&[S0, N0], &[&OUTSIDE[..], &[S1]].concat()))?;
        sim.inject(&[Start(S1), WriteOffUnseen(0)])?;
        expect_no_answer(&mut sim)?;
        sim.finish()
    });
}

#[test]
fn a_lease_from_a_server_that_it_has_resynced_does_not_count() {
    needs(Guard::PrimaryNeedsMajority, Fresh, || {
        let mut sim = alone()?;
        // The proposal that would put server 1 in the map never arrives.
        sim.inject(&[Start(S1)])?;
        sim.inject(&apart(&[S0, S1, N0], &OUTSIDE))?;
        sim.run_for(ms(3000))?;
        assert_eq!((sim.in_sync(), sim.duty(1)), (vec![S0], Duty::CatchingUp));
        // A second process of server 1 could now be the heir, so this one's lease must not help.
        let read = sim.call(0, BLOCK, Op::Scan)?;
        sim.run_for(ms(2000))?;
        let is_silent = sim.result(read).is_none();
        ensure(is_silent, Fresh, || "it answers under that server's lease".into())?;
        sim.finish()
    });
}

#[test]
fn it_waits_while_the_coordinators_are_down_and_then_goes_on() -> Verdict {
    let mut sim = alone()?;
    sim.inject(&[Crash(Host::Coordinators)])?;
    sim.run_for(ms(2000))?;
    let read = sim.call(0, BLOCK, Op::Read)?;
    sim.run_for(ms(2000))?;
    assert_eq!(sim.result(read), None);
    sim.inject(&[Start(Host::Coordinators)])?;
    sim.run_for(ms(500))?;
    assert!(sim.result(read).is_some());
    sim.finish()
}

#[test]
fn a_pause_with_the_clock_standing_still_ends_its_lease() {
    needs(Guard::JumpEndsLeases, Fresh, || {
        let mut sim = alone()?;
        sim.inject(&[Freeze(S0), Cut(Host::Coordinators, S0), Cut(S1, S0), Cut(S0, S1)])?;
        sim.inject(&[Cut(Host::Coordinators, N0), Cut(S1, N0), Cut(N0, S1)])?;
        sim.inject(&[Cut(Host::Node(1), S0), Cut(Host::Node(2), S0)])?;
        sim.inject(&[Start(S1), WriteOffUnseen(0)])?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[ThawBehind(S0)])?;
        let read = sim.call(0, BLOCK, Op::Scan)?;
        sim.run_for(ms(2000))?;
        assert_eq!(sim.result(read), None);
        sim.finish()
    });
}

/// One server pauses, and the other's proposal to go on alone commits unheard behind a cut.
#[test]
fn a_pair_answers_nothing_while_a_copy_of_one_of_them_may_lead_alone() {
    for survivor in [0, 1] {
        needs(Guard::PrimaryNeedsMajority, Fresh, || {
            let [alone, other] = [survivor, 1 - survivor].map(Host::Server);
            let mut sim = Sim::healthy(config())?;
            sim.excuse(&OUTAGE);
            sim.write(0, BLOCK, Placement::Uncached)?;
            let before = sim.totals().proposals;
            sim.inject(&[Freeze(other)])?;
            sim.run_to(|sim| sim.totals().proposals > before)?;
            sim.inject(&[S0, S1, N0].map(|host| Cut(Host::Coordinators, host)))?;
            sim.run_to(|sim| sim.in_sync() == [alone])?;
            sim.inject(&apart(&[S0, S1, N0], &OUTSIDE))?;
            sim.inject(&[Thaw(other)])?;
            // A copy of the survivor would have waited out its fence by then.
            sim.run_for(ms(3000))?;
            let read = sim.call(0, BLOCK, Op::Scan)?;
            sim.run_for(ms(2000))?;
            let is_silent = sim.result(read).is_none();
            ensure(is_silent, Fresh, || "it answers under the pair's lease".into())?;
            sim.finish()
        });
    }
}

#[test]
fn a_pair_that_is_cut_off_with_its_node_answers_nothing_once_both_are_declared_lost() {
    needs(Guard::PrimaryNeedsMajority, Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.excuse(&OUTAGE);
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&apart(&[S0, S1, N0], &OUTSIDE))?;
        sim.inject(&[WriteOffUnseen(0), WriteOffUnseen(1)])?;
        sim.run_for(ms(2000))?;
        let write = Op::Write(Placement::Uncached);
        let calls = [sim.call(0, BLOCK, Op::Read)?, sim.call(0, block(1), write)?];
        sim.run_for(ms(5000))?;
        let is_answered = |&it| matches!(sim.result(it), Some(Done::Read(..) | Done::Written(_)));
        ensure(!calls.iter().any(is_answered), Fresh, || "a lost pair answers".into())
    });
}

#[test]
fn a_primary_that_is_cut_from_the_coordinators_alone_keeps_its_lease_without_a_gap() {
    let scenario = |version| {
        let mut sim = Sim::healthy(Config { version: ClusterVersion(version), ..config() })?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&apart(&[S0], &[Host::Coordinators]))?;
        let has_lapsed = sim.run_until(ms(5000), |sim| sim.duty(0) != Duty::Serving)?;
        ensure(!has_lapsed, Progress, || "its lease lapsed".into())?;
        sim.write(1, BLOCK, Placement::Keep)?;
        sim.finish()
    };
    needs(Guard::PartnerPassesLease, Progress, || scenario(6));
    needs(Guard::PartnerGathers, Progress, || scenario(7));
}

#[test]
fn no_lease_lapses_in_an_election() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[LoseLeader])?;
    assert!(!sim.run_until(ms(3000), |sim| sim.duty(0) != Duty::Serving)?);
    sim.finish()
}

/// Those that the partner hears could be a copy of the cluster.
#[test]
fn a_partner_passes_on_no_lease_of_another_epoch() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&apart(&[S0], &[Host::Coordinators]))?;
    sim.inject(&[PowerCut(Host::Coordinators), Start(Host::Coordinators)])?;
    sim.run_for(ms(1300))?;
    assert!(!sim.run_until(ms(5000), |sim| sim.duty(0) == Duty::Serving)?);
    sim.finish()
}

#[test]
fn the_caches_are_warm_and_right_after_an_outage() -> Verdict {
    for stop in [Crash, PowerCut] {
        let mut sim = Sim::healthy(config())?;
        let kept = sim.write(2, block(1), Placement::Keep)?;
        let evicted = sim.write(2, block(2), Placement::Evict)?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[stop(Host::Coordinators)])?;
        sim.outlast_outage(BLOCK)?;
        sim.run_for(ms(1000))?;
        assert_eq!(sim.read(2, block(1))?, (kept, Source::Local));
        assert_eq!(sim.read(1, block(2))?, (evicted, Source::Ram));
        sim.read(0, BLOCK)?;
        sim.finish()?;
    }
    Ok(())
}

/// `writer` has led alone, unknown to `stale`, and stops with its nodes as the coordinators go back.
fn expect_it_to_wait(sim: &mut Sim, writer: Host, stale: Host) -> Verdict {
    expect_it_to_wait_despite(sim, writer, stale, &[])
}

/// The same, with `faults` before the cut ends.
fn expect_it_to_wait_despite(
    sim: &mut Sim,
    writer: Host,
    stale: Host,
    faults: &[Fault],
) -> Verdict {
    let version = sim.write(1, BLOCK, Placement::Uncached)?;
    sim.inject(&[writer, Host::Node(1), Host::Node(2)].map(PowerCut))?;
    sim.inject(&[OldMap, Start(Host::Coordinators)])?;
    sim.inject(faults)?;
    // The heartbeats that the cut has held back would tell it.
    sim.inject(&[Deafen(stale), Thaw(stale), Rejoin(stale), Rejoin(N0)])?;
    sim.run_for(ms(5000))?;
    let done = sim.perform(0, BLOCK, Op::Scan)?;
    ensure(matches!(done, Done::Failed(_)), Fresh, || format!("{done:?} after {version:?}"))
}

#[test]
fn no_server_goes_on_alone_under_coordinators_from_a_backup() {
    let scenario = |config: Config| {
        let (stale, writer) = [(S0, S1), (S1, S0)][config.seed as usize % 2];
        let pause = (config.seed % 4 >= 2).then_some(Freeze(stale));
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&OUTAGE);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[&[BackUpMap, Isolate(stale), Isolate(N0)], pause.as_slice()].concat())?;
        expect_it_to_wait(&mut sim, writer, stale)
    };
    for seed in 0..8 {
        scenario(Config { seed, ..config() }).unwrap();
        let config = || unawaited(Config { seed, ..config() });
        needs(Guard::DroppedPartnerKnewEpoch, Fresh, || scenario(config()));
    }
}

/// Server 0 is cut off just as it has proposed server 1, and the backup is from before that.
fn unaware_of_its_mirror(config: Config) -> Verdict<Sim> {
    let mut sim = alone_in(config)?;
    sim.inject(&[BackUpMap, Isolate(N0), Detour(S0, 100), Start(S1)])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[Isolate(S0)])?;
    Ok(sim)
}

#[test]
fn nor_does_one_that_never_heard_that_its_partner_was_in_sync_again() {
    needs(Guard::DroppedPartnerKnewEpoch, Fresh, || {
        expect_it_to_wait(&mut unaware_of_its_mirror(config())?, S1, S0)
    });
}

#[test]
fn a_server_that_dies_as_the_coordinators_restart_is_awaited_until_it_is_back_or_lost() -> Verdict {
    for_each_timing(8, |config| {
        let dead = config.seed as usize % 2;
        let end = [Start(Host::Server(dead)), DeclareLost(dead)][config.seed as usize / 2 % 2];
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&OUTAGE);
        sim.write(0, BLOCK, Placement::Uncached)?;
        let outage = [PowerCut(Host::Coordinators), Crash(Host::Server(dead))];
        sim.inject(&[&outage[..], &[Start(Host::Coordinators)]].concat())?;
        sim.run_for(ms(10_000))?;
        assert_eq!(sim.in_sync(), [S0, S1]);
        let began = sim.now();
        sim.inject(&[end])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        assert!(sim.now() - began < ms(5000));
        sim.finish()
    })
}

#[test]
fn so_is_a_newcomer_that_has_been_proposed() -> Verdict {
    with_and_without_the_wait(config_with_spare(), loses_a_proposed_newcomer)
}

fn loses_a_proposed_newcomer(config: Config) -> Verdict {
    let mut sim = Sim::healthy(config)?;
    sim.inject(&[Detour(S0, 50), Drain(1)])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[PowerCut(Host::Coordinators), Crash(S2)])?;
    sim.run_for(ms(1000))?;
    sim.inject(&[Start(Host::Coordinators)])?;
    sim.run_for(ms(5000))?;
    assert_eq!(sim.duty(0), Duty::Starting);
    sim.inject(&[DeclareLost(2)])?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.finish()
}

#[test]
fn one_that_dies_a_heartbeat_later_is_not() -> Verdict {
    for dead in [S0, S1] {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[PowerCut(Host::Coordinators), Start(Host::Coordinators)])?;
        sim.run_for(ms(100))?;
        sim.inject(&[Crash(dead)])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_restarted_server_that_a_backup_shows_alone_serves_nothing_old() {
    needs(Guard::DroppedPartnerKnewEpoch, Fresh, || {
        let mut sim = unaware_of_its_mirror(config())?;
        sim.inject(&[PowerCut(S0), Start(S0)])?;
        expect_it_to_wait(&mut sim, S1, S0)
    });
}

#[test]
fn nor_does_one_whose_disk_was_slow_to_note_its_nominee() {
    needs(Guard::NomineeIsDurable, Fresh, || {
        let mut sim = alone()?;
        sim.inject(&[BackUpMap, Isolate(N0), Detour(S0, 100), StallSyncs(0), Start(S1)])?;
        if !sim.run_until(ms(1500), |sim| sim.is_proposing(0))? {
            sim.inject(&[ResumeDisk(0)])?;
            sim.run_to(|sim| sim.is_proposing(0))?;
        }
        sim.inject(&[Isolate(S0), BackUp(0), OldDisk(0), ResumeDisk(0), Start(S0)])?;
        expect_it_to_wait(&mut sim, S1, S0)
    });
}

/// Both servers lose their power as server 0 proposes server 1, and the coordinators never get that.
fn with_a_lost_nomination(outage: Fault) -> Verdict<Sim> {
    let mut sim = alone()?;
    sim.inject(&[Detour(S0, 100), Start(S1)])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[outage, PowerCut(S0), PowerCut(S1), Detour(S0, 0)])?;
    sim.run_for(ms(1000))?;
    sim.inject(&[Start(Host::Coordinators), Start(S0)])?;
    sim.run_for(ms(5000))?;
    assert_eq!(sim.in_sync(), [S0]);
    Ok(sim)
}

#[test]
fn a_nominee_is_awaited_after_a_power_cut_until_it_is_back_or_lost() -> Verdict {
    for end in [Start(S1), DeclareLost(1)] {
        let mut sim = with_a_lost_nomination(PowerCut(Host::Coordinators))?;
        assert_ne!(sim.duty(0), Duty::Serving);
        let began = sim.now();
        sim.inject(&[end])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        assert!(sim.now() - began < ms(5000));
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn it_is_not_awaited_if_the_coordinators_have_run_on() -> Verdict {
    let mut sim = with_a_lost_nomination(Crash(Host::Coordinators))?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.finish()
}

/// All that knew of the operator's order is down or set back.
#[test]
fn a_server_that_was_given_up_serves_nothing_under_a_backup_from_before_that() {
    needs(Guard::ColdStartAwaitsHeirs, Fresh, || {
        let mut sim = lose_mirror(config())?;
        sim.inject(&[BackUpMap, Isolate(N0), Isolate(S0), Start(S1)])?;
        sim.run_for(ms(1000))?;
        sim.inject(&[WriteOffUnseen(0)])?;
        expect_it_to_wait(&mut sim, S1, S0)
    });
}

#[test]
fn nor_does_one_whose_partner_wrote_on_and_is_back_on_an_empty_disk() {
    needs(Guard::ColdStartAwaitsHeirs, Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.excuse(&OUTAGE);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[BackUpMap, Isolate(S0), Isolate(N0)])?;
        expect_it_to_wait_despite(&mut sim, S1, S0, &[EmptyDisk(1), Start(S1)])
    });
}

#[test]
fn a_pair_that_a_power_cut_has_cost_a_disk_heals_once_that_is_declared_lost() -> Verdict {
    for_each_timing(8, |config| {
        let lost = config.seed as usize % 2;
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&OUTAGE);
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        let all = [Host::Coordinators, S0, S1];
        sim.inject(&[&all.map(PowerCut)[..], &[EmptyDisk(lost)], &all.map(Start)].concat())?;
        sim.run_for(ms(10_000))?;
        assert_eq!(sim.in_sync(), [S0, S1]);
        let began = sim.now();
        sim.inject(&[DeclareLost(lost)])?;
        assert_eq!(sim.read(0, BLOCK)?.0, version);
        assert!(sim.now() - began < ms(5000));
        sim.finish()
    })
}

#[test]
fn after_a_power_cut_a_lone_server_waits_until_its_partner_is_back_or_lost() -> Verdict {
    for end in [Start(S1), DeclareLost(1)] {
        let mut sim = lose_mirror(config())?;
        sim.inject(&[PowerCut(Host::Coordinators), Start(Host::Coordinators)])?;
        sim.run_for(ms(5000))?;
        assert_ne!(sim.duty(0), Duty::Serving);
        let began = sim.now();
        sim.inject(&[end])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        assert!(sim.now() - began < ms(5000));
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_nominee_is_still_awaited_after_a_drain_under_a_backup() -> Verdict {
    for seed in 0..8 {
        let mut sim = unaware_of_its_mirror(Config { seed, ..config_with_spare() })?;
        if seed % 2 == 1 {
            sim.inject(&[PowerCut(S0), Start(S0)])?;
        }
        expect_it_to_wait_despite(&mut sim, S1, S0, &[Drain(1)])?;
    }
    Ok(())
}

// With no operator: server 2 leads another shard alone, and reports the nominee absent.
#[test]
fn a_nominee_is_still_awaited_after_a_long_absence_under_a_backup() -> Verdict {
    let mut config = config_with_spare();
    config.homes.push([2, 1].map(ServerId));
    config.server.remirror_after = ms(60_000);
    let mut sim = alone_in(config)?;
    sim.inject(&[PowerCut(S2), BackUpMap, Isolate(N0), Detour(S0, 100), Start(S1)])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[Isolate(S0), PowerCut(S0), Start(S0)])?;
    expect_it_to_wait(&mut sim, S1, S0)?;
    sim.inject(&[Start(S2)])?;
    sim.run_for(ms(80_000))?;
    assert_eq!(sim.map().shards[0].newcomer, Some(ServerId(2)));
    assert!(matches!(sim.perform(0, BLOCK, Op::Scan)?, Done::Failed(_)));
    Ok(())
}

#[test]
fn a_drained_nominee_is_awaited_until_it_is_back_or_lost() -> Verdict {
    for end in [Start(S1), DeclareLost(1)] {
        let mut sim = alone_in(config_with_spare())?;
        sim.inject(&[Detour(S0, 100), Start(S1)])?;
        expect_a_wait_that_ends(sim, S1, &[Drain(1)], end)?;
    }
    Ok(())
}

#[test]
fn so_is_a_newcomer_whose_move_is_called_off() -> Verdict {
    with_and_without_the_wait(Config { servers: 4, ..config_with_spare() }, calls_a_move_off)
}

fn calls_a_move_off(config: Config) -> Verdict {
    let newcomer = Host::Server(3);
    for end in [Start(newcomer), DeclareLost(3)] {
        for faults in
            [&[Drain(3)][..], &[PowerCut(S0), PowerCut(S1), Drain(3), Start(S0), Start(S1)]]
        {
            let mut sim = Sim::healthy(config.clone())?;
            sim.inject(&[Detour(S0, 50), Drain(1)])?;
            assert_eq!(sim.map().shards[0].newcomer, Some(ServerId(3)));
            expect_a_wait_that_ends(sim, newcomer, faults, end)?;
        }
    }
    Ok(())
}

/// The coordinators and `nominee` lose their power as server 0 proposes it. `faults` come after that.
fn expect_a_wait_that_ends(mut sim: Sim, nominee: Host, faults: &[Fault], end: Fault) -> Verdict {
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[Host::Coordinators, nominee].map(PowerCut))?;
    sim.run_for(ms(1000))?;
    let revision = sim.map().shards[0].revision;
    sim.inject(&[&[Detour(S0, 0), Start(Host::Coordinators)], faults].concat())?;
    sim.run_for(ms(5000))?;
    assert!(sim.map().shards[0].revision > revision);
    assert_ne!(sim.duty(0), Duty::Serving);
    let began = sim.now();
    sim.inject(&[end])?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    assert!(sim.now() - began < ms(5000));
    sim.finish()
}

#[test]
fn a_nominee_is_still_awaited_after_another_server_is_declared_lost() -> Verdict {
    let mut sim = unaware_of_its_mirror(config_with_spare())?;
    expect_it_to_wait_despite(&mut sim, S1, S0, &[Drain(1)])?;
    sim.inject(&[PowerCut(S2), DeclareLost(2)])?;
    sim.run_for(ms(5000))?;
    assert!(matches!(sim.perform(0, BLOCK, Op::Scan)?, Done::Failed(_)));
    Ok(())
}

#[test]
fn a_nominee_is_awaited_though_the_backup_calls_it_lost() -> Verdict {
    let mut sim = alone()?;
    sim.inject(&[DeclareLost(1)])?;
    sim.run_for(ms(1000))?;
    sim.inject(&[BackUpMap, Isolate(N0), Detour(S0, 100), Start(S1)])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[Isolate(S0), PowerCut(S0), Start(S0)])?;
    expect_it_to_wait(&mut sim, S1, S0)
}

/// Server 2 replaces server 1, unknown to that and to server 0, which has lost its power.
fn replaced_unawares(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&OUTAGE);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Isolate(N0), Detour(S0, 50), Drain(1), BackUpMap])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[Isolate(S0), Isolate(S1), PowerCut(S0)]).map(|()| sim)
}

#[test]
fn a_mirror_that_was_replaced_unawares_serves_nothing_under_a_backup() {
    let scenario = |config| {
        expect_it_to_wait_despite(&mut replaced_unawares(config)?, S2, S1, &[Rejoin(S0), Start(S0)])
    };
    scenario(config_with_spare()).unwrap();
    needs(Guard::DoubtReachesMirror, Fresh, || scenario(unawaited(config_with_spare())));
}

#[test]
fn nor_does_its_primary_once_that_mirror_is_declared_lost() -> Verdict {
    with_and_without_the_wait(config_with_spare(), |config| {
        let faults = [DeclareLost(1), Start(S0)];
        expect_it_to_wait_despite(&mut replaced_unawares(config)?, S2, S0, &faults)
    })
}

#[test]
fn a_primary_hears_its_nominee_though_the_move_has_been_turned_round() -> Verdict {
    let mut sim = Sim::healthy(config_with_spare())?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Detour(S0, 50), Drain(1)])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[S0, S1, Host::Coordinators].map(PowerCut))?;
    sim.run_for(ms(500))?;
    sim.inject(&[Start(Host::Coordinators)])?;
    sim.run_for(ms(500))?;
    sim.inject(&[Add(1), Drain(0)])?;
    let entry = sim.map().shards[0];
    assert_eq!((entry.home[1], entry.newcomer), (ServerId(0), Some(ServerId(2))));
    sim.finish()
}

#[test]
fn a_nominee_that_later_moves_push_out_of_the_entry_is_still_awaited() -> Verdict {
    with_and_without_the_wait(Config { servers: 10, ..config_with_spare() }, pushes_a_nominee_out)
}

fn pushes_a_nominee_out(config: Config) -> Verdict {
    for restart in [&[][..], &[PowerCut(S0), Start(S0)]] {
        let servers = config.servers;
        let mut sim = Sim::healthy(config.clone())?;
        sim.excuse(&OUTAGE);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&Vec::from_iter((2..servers).map(|id| PowerCut(Host::Server(id)))))?;
        let newcomer = |sim: &Sim| sim.map().shards[0].newcomer.unwrap().0 as usize;
        sim.inject(&[Drain(1)])?;
        for _ in 0..3 {
            sim.inject(&[Drain(newcomer(&sim))])?;
        }
        let nominee = newcomer(&sim);
        sim.inject(&[Isolate(N0), Detour(S0, 50), BackUpMap, Start(Host::Server(nominee))])?;
        sim.run_to(|sim| sim.is_proposing(0))?;
        sim.inject(&[&[Isolate(S0), PowerCut(S1)], restart].concat())?;
        let orders = [DeclareLost(1), Drain(nominee)];
        expect_it_to_wait_despite(&mut sim, Host::Server(nominee), S0, &orders)?;
        sim.inject(&[Drain(newcomer(&sim))])?;
        assert!(!sim.map().shards[0].names(ServerId(nominee as u32)));
        sim.run_for(ms(5000))?;
        assert!(matches!(sim.perform(0, BLOCK, Op::Scan)?, Done::Failed(_)));
    }
    Ok(())
}
