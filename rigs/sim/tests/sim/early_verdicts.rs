//! Verdicts that do not wait for a link to fail: on a sudden silence, and on a delay in the network.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::PUNCTUAL;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Progress;
use onecopy_sim::{Config, Host, Load, Sim, Verdict, ensure, ms};
use onecopy_wire::ServerId;
use onecopy_wire::block::mix;
use onecopy_wire::health::Evidence;

use crate::guards::needs;
use crate::script::*;

const TIMINGS: u64 = 6;

/// Three servers that each lead a shard and mirror another, and whose links have long been punctual.
fn ring(config: Config) -> Verdict<Sim> {
    let homes = [[0, 1], [1, 2], [2, 0]].map(|home| home.map(ServerId)).to_vec();
    let phase = ms(17 * config.seed);
    let config = Config { servers: 3, homes, inspections: 0.02, saturation: 0.0, ..config };
    let mut sim = Sim::healthy(with_near_witness(config))?;
    sim.run_for(PUNCTUAL + phase)?;
    sim.set_load(Some(Load::default()));
    sim.run_for(ms(500)).map(|()| sim)
}

fn is_in_sync(sim: &Sim, server: Host) -> bool {
    sim.map().shards.iter().flat_map(|it| it.in_sync()).any(|it| Host::from(it.server) == server)
}

fn is_out_within(sim: &mut Sim, server: Host, limit: Duration) -> Verdict {
    let is_out = sim.run_until(limit, |sim| !is_in_sync(sim, server))?;
    ensure(is_out, Progress, || format!("{server:?} is still in the map"))
}

fn outlast_pause(sim: &mut Sim, millis: u64) -> Verdict {
    sim.inject(&[Freeze(S0)])?;
    sim.run_without_failover(ms(millis))?;
    sim.inject(&[Thaw(S0)])
}

#[test]
fn a_server_that_nobody_hears_any_more_is_out_in_half_the_time() {
    let scenario = |config: Config| {
        let fault = [Freeze, Isolate, PowerCut][config.seed as usize % 3];
        let mut sim = ring(config)?;
        sim.inject(&[fault(S0)])?;
        is_out_within(&mut sim, S0, ms(450))?;
        sim.run_for(ms(2000))?;
        let longest = sim.totals().longest_wait;
        ensure(longest < ms(500), Progress, || format!("a call took {longest:?}"))?;
        sim.finish()
    };
    needs(Guard::PlainSilenceIsEnough, Progress, || for_each_timing(TIMINGS, scenario));
}

#[test]
fn a_server_that_wakes_at_any_moment_of_an_early_verdict_breaks_no_promise() -> Verdict {
    for_each_timing(30, |config| {
        let pause = ms(250 + 10 * config.seed);
        let mut sim = ring(config)?;
        sim.inject(&[Freeze(S0)])?;
        sim.run_for(pause)?;
        sim.inject(&[Thaw(S0)])?;
        sim.run_for(ms(1500))?;
        sim.finish()
    })
}

#[test]
fn a_pause_of_200_ms_costs_no_shard() -> Verdict {
    for_each_timing(2 * TIMINGS, |config| {
        let mut sim = ring(config)?;
        outlast_pause(&mut sim, 200)?;
        sim.run_without_failover(ms(1000))
    })
}

#[test]
fn a_server_whose_lanes_are_held_up_keeps_its_shards_while_its_process_answers() {
    let scenario = |config| {
        let mut sim = ring(config)?;
        sim.inject(&Vec::from_iter((0..4).map(|lane| PauseLane(0, lane))))?;
        sim.run_without_failover(ms(550))?;
        sim.inject(&[ResumeLanes(0)])?;
        sim.run_without_failover(ms(1000))
    };
    needs(Guard::AnsweredProbeAcquits, Progress, || for_each_timing(TIMINGS, scenario));
}

#[test]
fn a_server_that_often_waits_for_a_core_gets_the_whole_time() {
    let scenario = |config| {
        let mut sim = ring(config)?;
        [220, 550, 550].into_iter().try_for_each(|millis| {
            outlast_pause(&mut sim, millis)?;
            sim.run_without_failover(ms(2000))
        })
    };
    needs(Guard::OnlySuddenSilenceIsPlain, Progress, || for_each_timing(TIMINGS, scenario));
}

#[test]
fn a_server_that_one_partner_still_hears_gets_the_whole_time() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = ring(config)?;
        sim.inject(&[Cut(S0, S1), Cut(S0, Host::Coordinators)])?;
        sim.run_without_failover(ms(550))
    })
}

#[test]
fn a_partner_that_has_itself_just_stood_still_has_no_evidence() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = ring(config)?;
        sim.inject(&[Freeze(S0), Freeze(S1)])?;
        sim.run_without_failover(ms(150))?;
        sim.inject(&[Thaw(S1)])?;
        sim.run_without_failover(ms(400))
    })
}

#[test]
fn a_server_that_turns_distant_is_out_though_its_lease_survives_and_stays_out_until_it_is_near() {
    let scenario = |config: Config| {
        let each_way = [280, 350, 420][config.seed as usize % 3];
        let is_punctual = config.seed % 2 == 1;
        let mut sim = ring(config)?;
        // On a punctual link, the delay begins with a sudden silence.
        if !is_punctual {
            outlast_pause(&mut sim, 220)?;
            sim.run_for(ms(1000))?;
        }
        sim.inject(&[Delay(S0, each_way)])?;
        is_out_within(&mut sim, S0, ms(2000))?;
        let is_back = sim.run_until(ms(20_000), |sim| is_in_sync(sim, S0))?;
        let longest = sim.totals().longest_wait;
        ensure(!is_back && longest < ms(2500), Progress, || format!("{is_back}, {longest:?}"))?;
        sim.inject(&[Widen(S0)])?;
        sim.finish()
    };
    needs(Guard::DelayedLinkIsJudged, Progress, || for_each_timing(TIMINGS, scenario));
}

/// As under heavy loss: its partners' links stall again and again, never for long, and its nodes' for longer.
#[test]
fn a_server_whose_connections_keep_stalling_is_out() {
    let scenario = |config| {
        let mut sim = ring(config)?;
        for _ in 0..4 {
            sim.inject(&[S1, S2, Host::Node(0), Host::Node(1)].map(|it| Cut(it, S0)))?;
            sim.run_for(ms(300))?;
            sim.inject(&[Rejoin(S1), Rejoin(S2)])?;
            sim.run_for(ms(100))?;
        }
        is_out_within(&mut sim, S0, ms(100))?;
        sim.finish()
    };
    needs(Guard::DelayedLinkIsJudged, Progress, || for_each_timing(TIMINGS, scenario));
}

#[test]
fn a_pause_is_not_held_against_a_link_that_has_just_been_delayed() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = ring(config)?;
        for _ in 0..2 {
            sim.inject(&[Cut(S1, S0)])?;
            sim.run_without_failover(ms(300))?;
            sim.inject(&[Rejoin(S0)])?;
            sim.run_without_failover(ms(400))?;
        }
        outlast_pause(&mut sim, 500)?;
        sim.run_without_failover(ms(2000))
    })
}

#[test]
fn a_new_leader_names_the_server_that_is_out_until_that_is_back() -> Verdict {
    let mut sim = ring(config())?;
    sim.inject(&[DropLarge(S0)])?;
    is_out_within(&mut sim, S0, ms(3000))?;
    sim.inject(&[LoseLeader])?;
    sim.inject(&[Start(Host::Coordinators)])?;
    assert_eq!(sim.findings(), []);
    sim.run_for(ms(2000))?;
    let named = Vec::from_iter(sim.findings().iter().map(|it| (it.server, it.evidence)));
    assert!(matches!(named[..], [(ServerId(0), Evidence::Lags(..))]), "{named:?}");
    sim.inject(&[Widen(S0)])?;
    sim.finish()?;
    assert_eq!(sim.findings(), []);
    Ok(())
}

/// Each timing has another mix of a fault, its length, lanes and a server whose detectors lie.
#[test]
fn early_verdicts_break_no_promise_while_the_detectors_lie() -> Verdict {
    for_each_timing(36, |config| {
        let (seed, most_lanes) = (config.seed, 1 + config.seed as usize % 2);
        let mut sim = ring(Config { most_lanes, ..config })?;
        sim.excuse(&OUTAGE);
        let (fault, mend) = [
            (Freeze(S0), Thaw(S0)),
            (Isolate(S0), Rejoin(S0)),
            (Delay(S0, 150), Widen(S0)),
            (Delay(S0, 400), Widen(S0)),
        ][seed as usize / 2 % 4];
        sim.inject(&[Lie(seed as usize % 3, 30, 100), fault])?;
        sim.run_for(ms(260 + 40 * seed))?;
        sim.inject(&[mend])?;
        sim.run_for(ms(1000))?;
        sim.finish()
    })
}

const APART: [Host; 3] = [S0, Host::Node(0), Host::Node(1)];

/// Cuts these hosts, which are some of [`APART`], from all that are not.
fn cut_apart(sim: &mut Sim, hosts: &[Host]) -> Verdict {
    let rest = [S1, S2, Host::Node(2), Host::Coordinators];
    let pairs = hosts.iter().flat_map(|&one| rest.map(|other| [Cut(one, other), Cut(other, one)]));
    sim.inject(&Vec::from_iter(pairs.flatten()))
}

/// Two of the three nodes were on the first server's side, so they have lagged to every other.
fn after_partition(config: Config, length: Duration) -> Verdict<Sim> {
    let mut sim = ring(config)?;
    cut_apart(&mut sim, &APART)?;
    sim.run_for(length)?;
    sim.inject(&APART.map(Rejoin)).map(|()| sim)
}

fn accuses_no_other(mut sim: Sim) -> Verdict {
    let accuses = |sim: &mut Sim| sim.findings().iter().any(|it| it.server != ServerId(0));
    let has_accused = sim.run_until(ms(4000), accuses)?;
    ensure(!has_accused, Progress, || format!("a sound server is out: {:?}", sim.findings()))?;
    sim.finish()
}

#[test]
fn nodes_that_missed_sound_servers_during_a_partition_put_none_out_as_it_heals() -> Verdict {
    // The server must be back in sync before its next tick, which few timings bring about.
    for_each_timing(16 * TIMINGS, |config| {
        let length = ms(2600 + 3 * config.seed);
        accuses_no_other(after_partition(config, length)?)
    })
}

/// Each connection comes back at its own next retransmission.
#[test]
fn nor_do_the_reports_that_it_held_up() -> Verdict {
    for_each_timing(2 * TIMINGS, |config| {
        let length = ms(2200 + 100 * config.seed);
        let mut sim = after_partition(Config { holds_reports: true, ..config }, length)?;
        cut_apart(&mut sim, &APART[1..])?;
        sim.inject(&[Cut(S0, Host::Coordinators)])?;
        sim.inject_after(ms(400), Rejoin(S0));
        APART[1..].iter().for_each(|&node| sim.inject_after(ms(900), Rejoin(node)));
        accuses_no_other(sim)
    })
}

#[test]
fn a_server_whose_connections_keep_stalling_is_out_though_its_cluster_spaces_reports() -> Verdict {
    for_each_timing(2 * TIMINGS, |config| {
        let mut sim = ring(Config { unseen_servers: 750, ..config })?;
        for began in (0..6).map(|turn| ms(400 * turn)) {
            let cut = [S1, S2, Host::Node(0), Host::Node(1)];
            cut.into_iter().for_each(|it| sim.inject_after(began, Cut(it, S0)));
            [S1, S2].into_iter().for_each(|it| sim.inject_after(began + ms(300), Rejoin(it)));
        }
        is_out_within(&mut sim, S0, ms(2400))?;
        sim.finish()
    })
}

/// The pauses last up to 600 ms, and so do the times in which a server runs.
#[test]
#[should_panic(expected = "a healthy server was thrown out")]
fn servers_whose_hosts_withhold_half_of_their_time_keep_their_shards() {
    let mut sim = ring(config()).unwrap();
    for server in 0..3 {
        let mut at = Duration::ZERO;
        for (turn, fault) in (200 * server..).zip([Freeze, Thaw].repeat(100)) {
            at += ms(1 + mix(turn as u64) % 600);
            sim.inject_after(at, fault(Host::Server(server)));
        }
    }
    sim.run_without_failover(ms(50_000)).unwrap();
}
