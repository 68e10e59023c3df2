//! Servers with several lanes, of which one hangs, or whose number changes.

mod crowds;
mod hot_block;
mod process;

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, LEASE};
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Progress;
use onecopy_sim::{Config, Fault, Host, Load, Op, Sim, Verdict, ms, scale};
use onecopy_wire::session::{Placement, Source};
use onecopy_wire::{BlockAddr, ServerId};

use crate::guards::needs;
use crate::script::*;

const N0: Host = Host::Node(0);

/// A healthy cluster with these shards, whose servers have so many lanes. Its nodes know them all.
fn in_lanes(config: Config, homes: &[[u32; 2]], lanes: &[usize]) -> Verdict<Sim> {
    let homes = homes.iter().map(|home| home.map(ServerId)).collect();
    let mut sim = Sim::boot(Config { servers: lanes.len(), homes, ..config })?;
    for (at, &count) in lanes.iter().enumerate() {
        sim.inject(&[SetLanes(at, count), Crash(Host::Server(at)), Start(Host::Server(at))])?;
    }
    sim.await_health()?;
    sim.run_for(LEASE * 2).map(|()| sim)
}

/// Server 0 leads two shards, each in the lane of that number.
fn pair(config: Config) -> Verdict<Sim> {
    in_lanes(config, &[[0, 1]; 2], &[2, 2])
}

fn blocks_of(sim: &Sim, shard: u32, count: usize) -> Vec<BlockAddr> {
    (0..).map(block).filter(|&addr| sim.map().locate(addr).shard.0 == shard).take(count).collect()
}

fn block_of(sim: &Sim, shard: u32) -> BlockAddr {
    blocks_of(sim, shard, 1)[0]
}

fn in_sync(sim: &Sim, shard: usize) -> Vec<Host> {
    sim.map().shards[shard].in_sync().map(|member| member.server.into()).collect()
}

fn time_write(sim: &mut Sim, node: usize, addr: BlockAddr) -> Verdict<Duration> {
    let began = sim.now();
    sim.write(node, addr, Placement::Uncached).map(|_| sim.now() - began)
}

#[test]
fn a_lane_that_hangs_fails_over_as_soon_as_a_server_does_and_takes_no_other_with_it() -> Verdict {
    for_each_timing(16, |config| {
        let (server, lane) = (config.seed as usize % 2, config.seed as usize / 2 % 2);
        let wait_after = |fault: Fault| {
            let mut sim = pair(config.clone())?;
            let addr = block_of(&sim, lane as u32);
            sim.inject(&[fault])?;
            time_write(&mut sim, 0, addr).map(|wait| (sim, wait))
        };
        let (_, for_server) = wait_after(Freeze(Host::Server(server)))?;
        let (mut sim, for_lane) = wait_after(PauseLane(server, lane))?;
        assert!(for_lane <= for_server + HEARTBEAT, "{for_lane:?} against {for_server:?}");
        sim.run_for(ms(5000))?;
        assert_eq!(in_sync(&sim, lane), [Host::Server(1 - server)]);
        assert_eq!(in_sync(&sim, 1 - lane), [S0, S1]);
        sim.finish()
    })
}

/// A known issue: one that waits for a processor looks like one that hangs.
#[test]
#[should_panic(expected = "a healthy server was thrown out")]
fn a_lane_that_is_starved_for_over_a_second_keeps_its_shards() {
    let mut sim = pair(config()).unwrap();
    sim.inject(&[PauseLane(0, 1)]).unwrap();
    sim.call(0, block_of(&sim, 1), Op::Read).unwrap();
    sim.run_without_failover(ms(1500)).unwrap();
}

#[test]
fn a_lane_that_wakes_answers_nothing_stale() -> Verdict {
    for_each_timing(10, |config| {
        let mut sim = pair(config)?;
        let addr = block_of(&sim, 1);
        sim.write(0, addr, Placement::Evict)?;
        // The node never hears of the failover, so it asks the lane that still has the old bytes.
        sim.inject(&[PauseLane(0, 1), Cut(Host::Coordinators, N0), Cut(S1, N0), Cut(N0, S1)])?;
        let version = sim.write(1, addr, Placement::Uncached)?;
        let read = sim.call(0, addr, Op::Read)?;
        sim.run_for(ms(10))?;
        sim.inject(&[Cut(Host::Coordinators, S0), Cut(S1, S0), ResumeLanes(0)])?;
        sim.run_for(ms(500))?;
        assert_eq!(sim.result(read), None);
        sim.repair()?;
        assert!(matches!(sim.wait(read)?, onecopy_sim::Done::Read(it, _) if it == version));
        sim.finish()
    })
}

#[test]
fn a_new_node_reaches_a_lane_while_the_first_one_hangs() -> Verdict {
    let mut sim = pair(config())?;
    let addr = block_of(&sim, 1);
    sim.inject(&[PauseLane(0, 0), Close(0), Start(N0)])?;
    assert!(time_write(&mut sim, 0, addr)? < HEARTBEAT);
    sim.finish()
}

#[test]
fn a_caller_who_goes_by_another_table_is_told_the_servers_own() {
    needs(Guard::CallerKnowsLanes, Progress, || pair(config())?.finish());
}

#[test]
fn the_number_of_lanes_changes_at_each_restart_and_database_caches_stay_warm() -> Verdict {
    let homes = [[0, 1], [1, 0], [0, 1], [1, 0], [0, 1], [1, 0]];
    let mut sim = in_lanes(config(), &homes, &[1, 3])?;
    let addrs = Vec::from_iter((0..4).map(|shard| block_of(&sim, shard)));
    for (at, lanes) in [(0, 4), (1, 1), (0, 2), (1, 7), (0, 1), (1, 2)] {
        let written = addrs.iter().map(|&addr| sim.write(0, addr, Placement::Keep));
        let versions = written.collect::<Verdict<Vec<_>>>()?;
        sim.inject(&[SetLanes(at, lanes), Leave(at), Start(Host::Server(at))])?;
        sim.await_health()?;
        sim.run_for(ms(1000))?;
        assert_eq!(sim.status(at).expect("it runs").lanes.len(), lanes);
        for (&addr, version) in addrs.iter().zip(versions) {
            assert_eq!(sim.read(0, addr)?, (version, Source::Local));
        }
    }
    sim.finish()
}

#[test]
fn the_fast_fence_is_fast_between_servers_with_other_lanes() -> Verdict {
    for_each_timing(12, |config| {
        let lanes = [1 + config.seed as usize % 4, 1 + config.seed as usize / 4];
        let mut sim = in_lanes(config, &[[0, 1]; 4], &lanes)?;
        let addrs = Vec::from_iter((0..4).map(|shard| block_of(&sim, shard)));
        addrs.iter().try_for_each(|&addr| sim.write(0, addr, Placement::Keep).map(drop))?;
        let began = sim.now();
        sim.inject(&[Crash(S0)])?;
        addrs.iter().try_for_each(|&addr| sim.write(1, addr, Placement::Keep).map(drop))?;
        assert!(sim.now() - began < LEASE / 4, "{:?}", sim.now() - began);
        sim.finish()
    })
}

#[test]
fn a_link_that_resets_costs_no_other_lane_its_mirror() -> Verdict {
    let dropped = std::cell::Cell::new(0);
    for_each_timing(30, |config| {
        let mut sim = pair(Config { nodes: 1, ..config })?;
        let revisions = |sim: &Sim| [0, 1].map(|shard| sim.map().shards[shard].revision);
        let before = revisions(&sim);
        sim.set_load(Some(Load::default()));
        sim.inject(&[Reset(S0)])?;
        sim.run_for(ms(3000))?;
        let changed = (0..2).filter(|&shard| revisions(&sim)[shard] != before[shard]).count();
        assert!(changed < 2);
        dropped.set(dropped.get() + changed);
        sim.finish()
    })?;
    assert!(dropped.get() > 0, "no partner's link was reset");
    Ok(())
}

#[test]
fn lanes_that_hear_nothing_of_each_other_serve_on_and_fail_over() -> Verdict {
    let mut sim = pair(config())?;
    sim.set_load(Some(Load::default()));
    sim.inject(&[MuteLanes(0), MuteLanes(1)])?;
    sim.run_without_failover(ms(4000))?;
    sim.inject(&[PowerCut(S0)])?;
    sim.run_for(ms(6000))?;
    assert_eq!([in_sync(&sim, 0), in_sync(&sim, 1)], [[S1], [S1]]);
    sim.finish()
}

#[test]
fn an_idle_server_with_a_lane_for_each_partner_sends_little_more_than_with_one() {
    let idle = |lanes| scale::run(2, 12, lanes).unwrap().0.last().unwrap().per_server;
    let (one, eight) = (idle(1), idle(8));
    assert!(eight < one * 1.5, "{one} and {eight} messages a second");
}

/// Otherwise a crowd's dials queue for longer than they are waited for, and never get fewer.
#[test]
fn a_node_backs_off_from_a_server_that_welcomes_nobody() {
    let mut sim = pair(config()).unwrap();
    sim.read(0, BLOCK).unwrap();
    sim.inject(&[Crash(S0), Start(S0), Freeze(S0)]).unwrap();
    sim.run_to(|sim| sim.open_dials(0) > 0).unwrap();
    let mut dialled = sim.now();
    let has_paused = sim.run_until(ms(30_000), |sim| {
        if sim.open_dials(0) > 0 {
            dialled = sim.now();
        }
        sim.now() - dialled > ms(1000)
    });
    assert!(has_paused.unwrap(), "it never pauses");
}
