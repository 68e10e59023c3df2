//! Nodes that are cut from a server. With no failure excused, no call may fail or wait for over 5 s.

use onecopy_node_rules::{AttachmentState, Resting};
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Fresh, NotLate, Progress};
use onecopy_sim::{Config, Fault, Host, Load, NodeLanes, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::Placement::{Keep, Uncached};

use crate::guards::needs;
use crate::script::*;

const N0: Host = Host::Node(0);
const N1: Host = Host::Node(1);
const TIMINGS: u64 = 8;
const SILENT: [Fault; 2] = [Cut(N0, S0), Cut(S0, N0)];
const CUTS: [&[Fault]; 7] = [
    &SILENT,
    &[Cut(N0, S0)],
    &[Cut(S0, N0)],
    &[CutLarge(N0, S0)],
    &[CutLarge(S0, N0)],
    &[Refuse(N0, S0)],
    &[Refuse(S0, N0)],
];

/// The relays through which nodes come to a server.
fn relays_to(sim: &mut Sim, server: usize) -> Vec<Host> {
    sim.status(server).unwrap().nodes.iter().filter_map(|it| it.relay.map(Host::from)).collect()
}

/// Node 0 holds the block, and has it from server 0 through server 2, which stores nothing.
fn relayed(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { servers: 3, ..config })?;
    sim.run_for(ms(2000))?;
    sim.inject(&[Cut(N0, S0), Cut(S0, N0), Cut(N0, S1), Cut(S1, N0)])?;
    sim.write(0, BLOCK, Keep)?;
    assert_eq!(relays_to(&mut sim, 0), [S2]);
    Ok(sim)
}

/// The server has a silent connection of each of them, and lets none in before all are closed.
#[test]
fn a_node_of_many_lanes_gets_through_a_relay_nearly_as_soon_as_any_other() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let (homes, node_lanes) = (vec![[0, 1].map(ServerId); 8], NodeLanes::ByShard);
        let mut sim = Sim::healthy(Config { homes, node_lanes, ..config })?;
        sim.run_for(ms(2000))?;
        sim.inject(&SILENT)?;
        sim.write(0, BLOCK, Keep)?;
        let longest = sim.totals().longest_wait;
        ensure(longest < ms(2500), Progress, || format!("it waited for {longest:?}"))?;
        sim.finish()
    })
}

#[test]
fn any_cut_from_a_primary_costs_any_node_under_two_seconds_and_moves_no_shard() {
    for cut in CUTS {
        let scenario = |config: Config| {
            let limited_nodes = config.seed as usize % 2;
            let mut sim = busy(Config { limited_nodes, ..config }, Load::default())?;
            sim.inject(cut)?;
            sim.run_without_failover(ms(12_000))?;
            let (relays, longest) = (relays_to(&mut sim, 0), sim.totals().longest_wait);
            println!("{cut:?} {longest:?}");
            let is_served = relays == [S1] && longest < ms(2000);
            ensure(is_served, Progress, || format!("{cut:?}: {longest:?} through {relays:?}"))?;
            sim.finish()
        };
        needs(Guard::CutNodeIsRelayed, Progress, || for_each_timing(TIMINGS, scenario));
    }
}

#[test]
fn a_resting_node_that_dies_with_its_relay_is_unlisted() -> Verdict {
    let mut config = config();
    config.node.resting = Resting { above_links: 0, after: ms(0) };
    let mut sim = relayed(config)?;
    sim.run_for(ms(3000))?;
    assert_eq!(sim.frames_of(N0)?.iter().filter(|it| !it.readable).count(), 1, "it rests");
    sim.inject(&[PowerCut(S2), Crash(N0)])?;
    sim.finish()
}

#[test]
fn a_node_returns_to_the_direct_way_once_it_carries_blocks_and_waits_out_no_lease() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = relayed(config)?;
        sim.inject(&[Rejoin(N0), CutLarge(S0, N0)])?;
        assert!(!sim.run_until(ms(10_000), |sim| relays_to(sim, 0).is_empty())?);
        sim.inject(&[Rejoin(N0)])?;
        let mended = sim.now();
        while sim.now() - mended < ms(2500) {
            let began = sim.now();
            sim.write(0, BLOCK, Keep)?;
            assert!(sim.now() - began < ms(250), "a write took {:?}", sim.now() - began);
        }
        assert_eq!(relays_to(&mut sim, 0), []);
        sim.finish()
    })
}

#[test]
fn two_nodes_that_are_each_cut_from_another_server_of_a_pair_are_both_served() -> Verdict {
    let mut sim = busy(config(), Load::default())?;
    sim.inject(&[Cut(N0, S0), Cut(N1, S1)])?;
    sim.run_without_failover(ms(35_000))?;
    sim.finish()
}

/// The partners have lost each other, and this one has gone on alone.
fn alone(config: Config) -> Verdict<(Sim, Host)> {
    let mut sim = busy(config, Load::default())?;
    sim.inject(&[Cut(S0, S1), Cut(S1, S0)])?;
    sim.run_to(|sim| sim.in_sync().len() == 1)?;
    let winner = sim.in_sync()[0];
    Ok((sim, winner))
}

#[test]
fn a_node_is_served_when_its_connections_stall_after_those_between_the_partners() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let (mut sim, winner) = alone(Config { servers: 3, ..config })?;
        sim.inject(&[Cut(N0, winner)])?;
        sim.inject_after(ms(5500), Rejoin(winner));
        sim.run_for(ms(10_000))?;
        sim.finish()
    })
}

/// A known issue: the only server that could relay has lost the winner too.
#[test]
#[should_panic(expected = "a call waited")]
fn so_it_is_with_no_third_server() {
    let (mut sim, winner) = alone(config()).unwrap();
    sim.inject(&[Cut(N0, winner)]).unwrap();
    sim.inject_after(ms(5500), Rejoin(winner));
    crate::bad_links::expect_no_wait(sim.run_for(ms(10_000)));
}

#[test]
fn a_connection_that_stalls_by_itself_is_replaced_though_no_server_can_relay() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let (mut sim, _) = alone(config)?;
        sim.set_load(None);
        sim.run_for(ms(3000))?;
        sim.inject(&[Detain(N0)])?;
        let began = sim.now();
        sim.write(0, BLOCK, Uncached)?;
        assert!(sim.now() - began < ms(1500), "it took {:?}", sim.now() - began);
        sim.finish()
    })
}

#[test]
fn a_node_finds_another_relay_when_its_own_fails() -> Verdict {
    for_each_timing(3 * TIMINGS, |config| {
        let failure = [Crash, PowerCut, Freeze][config.seed as usize % 3];
        let mut sim = busy(Config { servers: 3, ..config }, Load::default())?;
        sim.inject(&SILENT)?;
        sim.run_for(ms(4000))?;
        assert_eq!(relays_to(&mut sim, 0), [S1]);
        sim.inject(&[failure(S1)])?;
        sim.run_for(ms(8000))?;
        assert_eq!(relays_to(&mut sim, 0), [S2]);
        sim.finish()
    })
}

#[test]
fn a_relay_that_hangs_up_does_not_let_a_copy_end_a_living_nodes_sessions() {
    needs(Guard::RelayedCloseIsSilence, Fresh, || {
        let mut sim = relayed(config())?;
        sim.inject(&[HangUp(S2, S0), Isolate(N0), CloneNode(0, 1)])?;
        sim.run_for(ms(200))?;
        sim.write(2, BLOCK, Uncached)?;
        sim.inject(&[Crash(N0)])?;
        sim.finish()
    });
}

#[test]
fn nor_does_it_make_an_engines_volume_look_vacant() {
    needs(Guard::RelayedCloseIsSilence, Progress, || {
        let has_started =
            |sim: &mut Sim| matches!(sim.attachment_state(0), Some(AttachmentState::Started(_)));
        let mut sim = Sim::healthy(Config { engines: 2, ..config() })?;
        sim.inject(&SILENT)?;
        sim.attach(0)?;
        sim.run_to(has_started)?;
        sim.inject(&[Crash(S1)])?;
        sim.run_for(ms(200))?;
        sim.look(1);
        sim.run_to(|sim| sim.attachment_state(1) != Some(AttachmentState::Looking))?;
        let is_refused = sim.attachment_state(1) == Some(AttachmentState::Occupied);
        ensure(is_refused, Progress, || "a living engine is taken for gone".into())?;
        sim.run_for(ms(3000))?;
        assert_eq!(relays_to(&mut sim, 0), [], "silence ends it all the same");
        Ok(())
    });
}

#[test]
fn a_write_that_a_frozen_relay_has_held_never_lands_on_a_later_one() {
    for end in [Crash(N0), PowerCut(N0), Abandon(0)] {
        let scenario = |config| {
            let mut sim = relayed(config)?;
            sim.excuse(&OUTAGE);
            sim.write(0, BLOCK, Uncached)?;
            sim.inject(&[Freeze(S2)])?;
            sim.call(0, BLOCK, Op::Write(Uncached))?;
            sim.run_for(ms(1))?;
            sim.inject(&[end])?;
            sim.write(1, BLOCK, Keep)?;
            sim.inject(&[Thaw(S2)])?;
            sim.run_for(ms(3000))?;
            sim.read(1, BLOCK)?;
            sim.finish()
        };
        needs(Guard::ChallengeAfterWrite, NotLate, || for_each_timing(TIMINGS, scenario));
    }
}

#[test]
fn a_pause_of_a_lane_that_has_a_last_copy_sends_no_node_to_a_relay() -> Verdict {
    let mut sim = busy(config_with_spare(), Load::default())?;
    sim.inject(&[Crash(S1)])?;
    sim.run_for(ms(2000))?;
    sim.inject(&[PauseLane(0, 0)])?;
    sim.inject_after(ms(1500), ResumeLanes(0));
    assert!(!sim.run_until(ms(4000), |sim| !relays_to(sim, 0).is_empty())?);
    sim.finish()
}

#[test]
fn a_server_whose_old_links_work_and_that_takes_no_new_connection_is_left() {
    let scenario = |config| {
        let mut sim = busy(config, Load::default())?;
        sim.inject(&[CloseGate(S0), HangUp(N0, S0), HangUp(N1, S0), HangUp(Host::Node(2), S0)])?;
        sim.run_for(ms(30_000))?;
        sim.finish()
    };
    needs(Guard::UnreachedServerIsOut, Progress, || for_each_timing(TIMINGS, scenario));
}

/// It does not get the lead back either, however many nodes it hears.
#[test]
fn so_it_is_though_only_one_node_needs_a_new_connection() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = busy(config, Load::default())?;
        sim.inject(&[CloseGate(S0), HangUp(N0, S0)])?;
        sim.run_for(ms(6000))?;
        let leads = sim.run_until(ms(30_000), |sim| sim.in_sync()[0] == S0)?;
        ensure(!leads, Progress, || "it leads behind a closed gate".into())?;
        sim.finish()
    })
}
