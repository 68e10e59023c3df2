//! Links that fail by halves. With no failure excused, no call may fail or wait for over 5 s.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Progress;
use onecopy_sim::{Config, Fault, Host, Load, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

const N0: Host = Host::Node(0);
const TIMINGS: u64 = 8;

/// Two servers that each lead a shard, and the one of them that is to fail.
fn pair(config: Config) -> (Config, Host) {
    let homes = [[0, 1], [1, 0]].map(|home| home.map(ServerId)).to_vec();
    let bad = [S0, S1][config.seed as usize % 2];
    (Config { homes, inspections: 0.02, ..config }, bad)
}

/// Far more than a narrow link carries.
fn heavy() -> Load {
    Load { blocks: 200, skew: 1, mix: [4, 0, 4, 0, 0, 0], callers: 32, ..Load::default() }
}

fn cuts_to(sim: &Sim, deaf: Host) -> Vec<Fault> {
    sim.hosts().filter(|&other| other != deaf).map(|other| Cut(other, deaf)).collect()
}

fn cuts_from(sim: &Sim, mute: Host) -> Vec<Fault> {
    sim.hosts().filter(|&other| other != mute).map(|other| Cut(mute, other)).collect()
}

fn has_last_copy(sim: &Sim, server: Host) -> bool {
    let mut shards = sim.map().shards.iter();
    shards.any(|entry| entry.in_sync().all(|member| Host::from(member.server) == server))
}

/// Any excuse lifts the limit of 5 s, and no simulated call is refused for its credential.
fn allow_waits_but_no_failure(sim: &mut Sim) {
    sim.excuse(&[Failure::Forbidden]);
}

/// The faults last for longer than a server is on probation, and the bad one never wins a shard.
fn outlast(mut sim: Sim, bad: Host, faults: &[Fault]) -> Verdict {
    sim.inject(faults)?;
    let has_won = sim.run_until(ms(12_000), |sim| has_last_copy(sim, bad))?;
    ensure(!has_won, Progress, || format!("{bad:?} has thrown its partner out"))?;
    sim.finish()
}

/// Both servers' proposals have to wait for the next leader. They are repeated every 200 ms, so which
/// comes first depends on when it is elected.
fn outlast_with_election(config: Config, faults: impl Fn(&Sim, Host) -> Vec<Fault>) -> Verdict {
    let (config, bad) = pair(config);
    let election = ms(1700 + config.seed / TIMINGS * 50);
    let mut sim = busy(config, Load::default())?;
    sim.inject(&[LoseLeader])?;
    sim.inject_after(election, Start(Host::Coordinators));
    let faults = faults(&sim, bad);
    outlast(sim, bad, &faults)
}

#[test]
fn a_deaf_server_does_not_win_after_an_election() -> Verdict {
    for_each_timing(4 * TIMINGS, |config| outlast_with_election(config, cuts_to))
}

#[test]
fn a_mute_server_does_not_win_after_an_election() -> Verdict {
    for_each_timing(4 * TIMINGS, |config| outlast_with_election(config, cuts_from))
}

#[test]
fn a_server_that_drops_large_packets_does_not_win_after_an_election() {
    needs(Guard::NodesVote, Progress, || {
        for_each_timing(4 * TIMINGS, |it| outlast_with_election(it, |_, bad| vec![DropLarge(bad)]))
    });
}

#[test]
fn of_two_partners_that_lose_each_other_the_one_that_a_node_has_lost_too_leaves() {
    let scenario = |config| {
        let (config, bad) = pair(Config { nodes: 6, ..config });
        let sim = busy(config, Load::default())?;
        outlast(sim, bad, &[Cut(S0, S1), Cut(S1, S0), Cut(Host::Node(5), bad)])
    };
    needs(Guard::NodesVote, Progress, || for_each_timing(2 * TIMINGS, scenario));
}

#[test]
fn of_two_partners_that_lose_each_other_the_one_that_a_speaking_node_does_not_hear_leaves()
-> Verdict {
    for_each_timing(4 * TIMINGS, |config| {
        let (config, bad) = pair(Config { nodes: 6, ..config });
        let sim = busy(config, Load::default())?;
        outlast(sim, bad, &[Cut(S0, S1), Cut(S1, S0), Cut(bad, Host::Node(5))])
    })
}

#[test]
fn neither_a_deaf_nor_a_mute_server_of_two_wins_while_no_node_runs() {
    let scenario = |config: Config| {
        let is_deaf = config.seed % 4 < 2;
        let (config, bad) = pair(Config { nodes: 1, ..config });
        let mut sim = Sim::healthy(config)?;
        let cuts = if is_deaf { cuts_to(&sim, bad) } else { cuts_from(&sim, bad) };
        sim.inject(&[Close(0)])?;
        sim.run_for(ms(1000))?;
        sim.inject(&cuts)?;
        let has_won = sim.run_until(ms(8000), |sim| has_last_copy(sim, bad))?;
        ensure(!has_won, Progress, || format!("{bad:?} has thrown its partner out"))?;
        // No connection with a mute server can be made, though this network lets a hello through.
        sim.inject(&[Cut(N0, bad), Start(N0)])?;
        sim.set_load(Some(Load::default()));
        outlast(sim, bad, &[])
    };
    needs(Guard::OnlyPromptServerJudges, Progress, || for_each_timing(TIMINGS, scenario));
}

#[test]
fn a_dead_server_of_two_leaves_the_map_while_no_node_runs() {
    let scenario = |config: Config| {
        let fault = [PowerCut, Freeze][config.seed as usize / 2 % 2];
        let (config, dead) = pair(Config { nodes: 1, ..config });
        let survivor = if dead == S0 { S1 } else { S0 };
        let mut sim = Sim::healthy(config)?;
        sim.inject(&[Close(0)])?;
        sim.run_for(ms(1000))?;
        sim.inject(&[fault(dead)])?;
        sim.run_for(ms(5000))?;
        ensure(has_last_copy(&sim, survivor), Progress, || format!("{dead:?} is in the map"))?;
        sim.inject(&[Crash(survivor), Start(survivor), Start(N0)])?;
        sim.set_load(Some(Load::default()));
        sim.run_for(ms(6000))
    };
    needs(Guard::LeaderVotes, Progress, || for_each_timing(TIMINGS, scenario));
}

#[test]
fn a_node_that_is_cut_from_the_coordinators_hears_of_a_takeover_from_the_new_primary() {
    needs(Guard::PartnerTellsWhoLeads, Progress, || {
        let mut sim = busy(config(), Load::default())?;
        outlast_cut(&mut sim, &[Cut(Host::Coordinators, N0), PowerCut(S0)])?;
        sim.finish()
    });
}

fn outlast_cut(sim: &mut Sim, faults: &[Fault]) -> Verdict {
    sim.inject(faults)?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.run_for(ms(12_000))
}

#[test]
fn a_node_that_is_cut_from_the_primary_of_a_moving_shard_is_served_and_the_move_ends_later()
-> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = busy(Config { servers: 3, ..config }, Load::default())?;
        // The move lasts for as long as its newcomer is stopped.
        sim.inject(&[Freeze(S2), Drain(1)])?;
        sim.run_to(|sim| sim.map().shards[0].newcomer.is_some())?;
        outlast_cut(&mut sim, &[Cut(N0, S0), Cut(S0, N0)])?;
        assert_eq!(sim.in_sync(), [S0, S1]);
        sim.finish()?;
        assert_eq!(sim.in_sync(), [S0, S2]);
        Ok(())
    })
}

/// Server 1 is drained while a node is cut from its partner.
fn draining_beside_a_cut(config: Config) -> Verdict<Sim> {
    let mut sim = busy(Config { servers: 3, ..config }, Load::default())?;
    sim.inject(&[Cut(N0, S0), Cut(S0, N0)])?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.run_for(ms(4000))?;
    sim.inject(&[Drain(1)]).map(|()| sim)
}

#[test]
fn a_shard_moves_while_a_node_is_cut_from_the_server_that_keeps_it() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = draining_beside_a_cut(config)?;
        sim.keep_mirrors_for(ms(10_000))?;
        assert_eq!(sim.in_sync(), [S0, S2], "the move waits");
        assert!(sim.status(1).unwrap().shards.is_empty());
        sim.finish()
    })
}

#[test]
fn a_crash_of_any_of_the_three_during_a_move_beside_a_cut_converges() -> Verdict {
    for_each_timing(90, |config| {
        let (victim, steps) = (config.seed as usize % 3, config.seed / 3);
        let mut sim = draining_beside_a_cut(config)?;
        sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
        sim.run_steps(steps * steps)?;
        sim.inject(&[PowerCut(Host::Server(victim))])?;
        sim.run_for(ms(2000))?;
        sim.finish()?;
        assert!(!sim.in_sync().contains(&S1));
        Ok(())
    })
}

#[test]
fn a_drain_ends_though_the_node_is_cut_from_both_servers_that_get_the_shard() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = Sim::healthy(Config { servers: 3, nodes: 1, ..config })?;
        sim.inject(&[Cut(N0, S0), Cut(S0, N0), Cut(N0, S2), Cut(S2, N0)])?;
        sim.set_load(Some(Load::default()));
        sim.run_for(ms(4000))?;
        sim.inject(&[Drain(1)])?;
        sim.run_for(ms(15_000))?;
        assert_eq!(sim.in_sync(), [S0, S2]);
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.finish()
    })
}

#[test]
fn a_drain_ends_though_the_server_that_stays_had_dropped_an_idle_connection_unseen() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = Sim::healthy(Config { servers: 3, nodes: 1, ..config })?;
        sim.set_load(Some(Load::default()));
        sim.run_for(ms(4000))?;
        sim.inject(&[HangUp(N0, S1)])?;
        sim.run_for(ms(4000))?;
        sim.inject(&[Drain(0)])?;
        sim.run_for(ms(15_000))?;
        assert_eq!(sim.in_sync(), [S1, S2]);
        sim.finish()
    })
}

#[test]
fn a_shard_moves_within_a_domain_while_a_node_is_cut_from_the_server_that_keeps_it() {
    let mut sim = draining_beside_a_cut(Config { same_domain: vec![1, 2], ..config() }).unwrap();
    let has_moved = sim.run_until(ms(30_000), |sim| sim.in_sync().contains(&S2)).unwrap();
    assert!(has_moved, "the move waits");
}

#[test]
fn nodes_whose_own_links_drop_large_packets_change_nothing_in_the_map() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let sick = [1, config.nodes][config.seed as usize % 2];
        let mut sim = busy(config, Load::default())?;
        // No server can serve them.
        sim.excuse(&OUTAGE);
        sim.inject(&Vec::from_iter((0..sick).map(|it| DropLarge(Host::Node(it)))))?;
        sim.run_without_failover(ms(15_000))?;
        sim.finish()
    })
}

#[test]
fn a_node_whose_link_comes_and_goes_does_not_move_the_lead() -> Verdict {
    let mut sim = busy(config(), Load::default())?;
    sim.run_for(ms(3000))?;
    let before = sim.totals().map_changes;
    for _ in 0..5 {
        sim.inject(&[Cut(N0, S0)])?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.run_for(ms(1500))?;
        sim.inject(&[Rejoin(N0)])?;
        sim.run_for(ms(1500))?;
    }
    let changes = sim.totals().map_changes - before;
    assert_eq!(changes, 0);
    sim.finish()
}

/// A delay is also judged before it costs the lease, which would hide the loss of this guard.
fn needs_lateness_to_fail(scenario: impl Fn() -> Verdict) {
    scenario().unwrap();
    Guard::DelayedLinkIsJudged.without(|| needs(Guard::LatePartnerFails, Progress, scenario));
}

#[test]
fn one_of_two_servers_whose_link_is_narrow_or_delayed_is_the_one_that_leaves() {
    for fault in [|bad| Narrow(bad, Some(125_000)), |bad| Delay(bad, 600)] {
        needs_lateness_to_fail(|| {
            for_each_timing(TIMINGS, |config| {
                let (config, bad) = pair(config);
                outlast(busy(config, heavy())?, bad, &[fault(bad)])
            })
        });
    }
}

#[test]
fn writes_do_not_wait_for_a_server_that_is_refilled_through_a_narrow_link() {
    needs_lateness_to_fail(|| {
        for_each_timing(TIMINGS, |config| {
            let mut sim = busy(Config { inspections: 0.02, ..config }, heavy())?;
            sim.inject(&[EmptyDisk(1)])?;
            sim.run_for(ms(3000))?;
            outlast(sim, S1, &[Narrow(S1, Some(60_000)), Start(S1)])
        })
    });
}

#[test]
fn two_servers_whose_links_are_equally_slow_throw_nobody_out() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let mut sim = busy(pair(config).0, Load::default())?;
        allow_waits_but_no_failure(&mut sim);
        // By degrees, as a sudden delay is a silence.
        for millis in [100, 200, 300] {
            sim.inject(&[Delay(S0, millis), Delay(S1, millis)])?;
            sim.run_without_failover(ms(4000))?;
        }
        sim.finish()
    })
}

/// Panics with a known issue's words only if time is all that was lost.
pub fn expect_no_wait(verdict: Verdict) {
    if let Err(broken) = verdict {
        assert_eq!(broken.promise, Progress, "{broken}");
        assert!(broken.detail.contains(" ends with "), "{broken}");
        panic!("a call waited: {broken}");
    }
}

#[test]
fn calls_do_not_queue_at_a_link_that_is_too_narrow_for_them_but_not_for_a_lease() {
    let scenario = |config| {
        let mut sim = Sim::healthy(config)?;
        sim.inject(&[Narrow(S0, Some(2_000_000))])?;
        let writes = (0..2000).map(|_| sim.call(0, BLOCK, Op::Write(Placement::Uncached)).unwrap());
        let last = writes.last().unwrap();
        sim.wait(last).map(drop)
    };
    needs(Guard::NarrowLinkFails, Progress, || for_each_timing(TIMINGS, scenario));
}

/// One server leads all, so only its link is full.
#[test]
fn a_full_link_that_is_no_narrower_than_its_partners_stays() -> Verdict {
    for_each_timing(3 * TIMINGS, |config| {
        let rate = [2_000_000, 5_000_000, 12_000_000][config.seed as usize % 3];
        let load = Load { callers: 32, mix: [0, 4, 0, 0, 0, 0], ..heavy() };
        let mut sim = busy(Config { inspections: 0.0, ..config }, heavy())?;
        allow_waits_but_no_failure(&mut sim);
        sim.inject(&[S0, S1].map(|server| Narrow(server, Some(rate))))?;
        sim.set_load(Some(load));
        sim.run_without_failover(ms(8000))?;
        sim.finish()
    })
}

fn stays_behind_delay(slow_nodes: &[usize], millis: u64) -> Verdict<bool> {
    let mut sim = busy(pair(Config { nodes: 5, ..config() }).0, Load::default())?;
    // With no server at fault, nodes this far away wait longer for the blocks that they contend for.
    if millis >= 300 {
        allow_waits_but_no_failure(&mut sim);
    }
    sim.inject(&Vec::from_iter(slow_nodes.iter().map(|&it| Delay(Host::Node(it), millis))))?;
    // By degrees, as a sudden delay is a silence.
    for millis in [150, 300, 450, 600] {
        sim.inject(&[Delay(S1, millis)])?;
        sim.run_for(ms(500))?;
    }
    let has_left = sim.run_until(ms(5000), |sim| has_last_copy(sim, S0))?;
    if has_left {
        outlast(sim, S1, &[])?;
    }
    Ok(!has_left)
}

#[test]
fn a_slow_server_leaves_although_most_nodes_are_slow_too() {
    assert!(!stays_behind_delay(&[], 0).unwrap());
    assert!(!stays_behind_delay(&[1, 2, 3, 4], 300).unwrap(), "the slow server stays");
}

#[test]
fn a_slow_server_leaves_although_the_nodes_are_30_ms_away() {
    assert!(!stays_behind_delay(&[0, 1, 2, 3, 4], 5).unwrap());
    assert!(!stays_behind_delay(&[0, 1, 2, 3, 4], 15).unwrap(), "the slow server stays");
}

#[test]
fn a_server_with_a_narrow_link_leaves_although_the_nodes_are_30_ms_away() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let (config, bad) = pair(config);
        let nodes = Vec::from_iter((0..config.nodes).map(|it| Delay(Host::Node(it), 15)));
        let mut sim = Sim::boot(config)?;
        sim.inject(&nodes)?;
        sim.await_health()?;
        sim.set_load(Some(heavy()));
        sim.run_for(ms(1000))?;
        outlast(sim, bad, &[Narrow(bad, Some(60_000))])
    })
}

/// Nor is either thrown out for silence, when a queue holds the heartbeats up as long as a cut would.
#[test]
fn two_servers_whose_links_are_equally_narrow_blame_nobody_for_lateness() -> Verdict {
    use rayon::prelude::*;

    (0..1000).into_par_iter().try_for_each(|seed| {
        let (config, callers) = (Config { seed, ..config() }, [32, 128][seed as usize % 2]);
        let mut sim = busy(pair(config).0, Load { callers, ..heavy() })?;
        allow_waits_but_no_failure(&mut sim);
        sim.inject(&[S0, S1].map(|server| Narrow(server, Some(250_000))))?;
        sim.run_without_failover(ms(15_000))?;
        sim.finish()
    })
}

/// A known issue: both copies of each write, and the echoes, go over links that are full already.
#[test]
#[should_panic(expected = "a call waited")]
fn calls_do_not_queue_when_every_servers_link_is_narrow() {
    let mut sim = busy(pair(config()).0, heavy()).unwrap();
    let faults = [S0, S1].map(|server| Narrow(server, Some(125_000)));
    sim.inject(&faults).unwrap();
    expect_no_wait(sim.run_for(ms(35_000)));
}

#[test]
fn a_distant_node_can_dial_again() {
    let mut sim = Sim::healthy(config()).unwrap();
    sim.excuse(&OUTAGE);
    sim.inject(&[Delay(N0, 1100), HangUp(S0, N0), HangUp(S1, N0)]).unwrap();
    sim.read(0, BLOCK).unwrap();
}

#[test]
fn a_server_that_is_taken_back_with_nothing_to_copy_holds_no_write_up() {
    needs(Guard::ProbesCarryBlocks, Progress, || {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[Crash(S1), Start(S1), DropLarge(S1)])?;
        sim.run_for(ms(3000))?;
        let began = sim.now();
        sim.write(0, BLOCK, Placement::Uncached)?;
        ensure(sim.now() - began < ms(500), Progress, || "it held the write up".into())
    });
}
