//! A large cluster on the production placement, to count what each process sends.

use std::time::Duration;

use onecopy_map_rules::initial_map;
use onecopy_wire::ServerId;

use crate::check::Verdict;
use crate::dice::ms;
use crate::{Config, Fault, Host, Load, Sim, Totals};

/// The calls that each node makes in a second.
pub const CALLS_PER_NODE: usize = 400;

/// The traffic in one part of the run.
#[derive(Clone, Debug)]
pub struct Phase {
    /// What went on.
    pub name: &'static str,
    /// For how long.
    pub time: Duration,
    /// Messages a second from the average node.
    pub per_node: f64,
    /// Messages a second from the average server.
    pub per_server: f64,
    /// Calls that the coordinators got.
    pub map_calls: u64,
    /// Updates that the coordinators sent.
    pub map_updates: u64,
}

/// Forms a cluster of at least two servers, loads it, and kills and freezes a server.
pub fn run(nodes: usize, servers: usize, lanes: usize) -> Verdict<(Vec<Phase>, Totals)> {
    let domains: Vec<_> = (0..servers as u32).map(|id| (ServerId(id), id)).collect();
    let map = initial_map(&domains).expect("there are two servers");
    let homes = map.shards.iter().map(|entry| entry.home).collect();
    let config =
        Config { nodes, servers, homes, cache_blocks: 256, inspections: 1e-4, ..<_>::default() };
    let load = Load {
        blocks: nodes * 400,
        burst: nodes * CALLS_PER_NODE / 100,
        burst_time: ms(10),
        burst_gap: ms(10),
        mix: [10, 1, 1, 0, 0, 1],
        callers: 64,
        ..Load::default()
    };
    let fail =
        |fault| move |sim: &mut Sim| sim.inject(&[fault]).and_then(|()| sim.run_for(ms(3000)));
    let sim = &mut Sim::boot(Config { ram_blocks: 256, ..config })?;
    for host in (0..servers).filter(|_| lanes > 1) {
        let restart = [Fault::Crash(Host::Server(host)), Fault::Start(Host::Server(host))];
        sim.inject(&[&[Fault::SetLanes(host, lanes)], &restart[..]].concat())?;
    }
    let mut phases = vec![measure(sim, "forming", Sim::await_health)?];
    sim.set_load(Some(load));
    phases.push(measure(sim, "nodes connecting", |sim| sim.run_without_failover(ms(5000)))?);
    phases.push(measure(sim, "under load", |sim| sim.run_without_failover(ms(5000)))?);
    phases.push(measure(sim, "a server killed", fail(Fault::Crash(Host::Server(0))))?);
    phases.push(measure(sim, "its return", |sim| sim.repair().and_then(|()| sim.await_health()))?);
    phases.push(measure(sim, "a server frozen", fail(Fault::Freeze(Host::Server(1))))?);
    sim.finish()?;
    phases.push(measure(sim, "idle", |sim| sim.run_without_failover(ms(2000)))?);
    Ok((phases, sim.totals()))
}

fn measure(sim: &mut Sim, name: &'static str, run: impl Fn(&mut Sim) -> Verdict) -> Verdict<Phase> {
    for host in sim.hosts().chain([Host::Coordinators]) {
        sim.world.machine_mut(host).sent = 0;
    }
    let (began, calls) = (sim.now(), sim.world.coordinators.calls);
    run(sim)?;
    let time = sim.now() - began;
    let rate = |host: fn(usize) -> Host, count: usize| {
        let sent: u64 = (0..count).map(|index| sim.world.machine(host(index)).sent).sum();
        sent as f64 / count as f64 / time.as_secs_f64()
    };
    Ok(Phase {
        name,
        time,
        per_node: rate(Host::Node, sim.nodes.len()),
        per_server: rate(Host::Server, sim.servers.len()),
        map_calls: sim.world.coordinators.calls - calls,
        map_updates: sim.world.machine(Host::Coordinators).sent,
    })
}
