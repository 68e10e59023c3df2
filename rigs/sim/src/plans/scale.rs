//! A large cluster on the production placement, to count what each process sends.

use std::time::Duration;

use onecopy_map_rules::initial_map;
use onecopy_wire::ServerId;

use crate::check::{Promise, Verdict, ensure};
use crate::dice::ms;
pub use crate::model::workload::Workload;
use crate::{Config, Fault, Host, Load, Sim, Totals};

/// The calls that each node makes in a second.
pub const CALLS_PER_NODE: usize = 400;
/// The servers take turns in so many failure domains.
const DOMAINS: usize = 20;
/// Longer than any call may wait.
const OUTAGE: Duration = ms(6000);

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
    /// The leading coordinator's work.
    pub leader: Workload,
    /// How many entries of the map changed.
    pub map_changes: u64,
    /// The longest that a call took.
    pub longest_wait: Duration,
}

/// Forms a cluster of at least two servers, and loads it. One server is killed, and then a whole
/// domain is frozen. No call may fail or take over 5 s, and no other server may be thrown out.
pub fn run(nodes: usize, servers: usize, lanes: usize) -> Verdict<(Vec<Phase>, Totals)> {
    let mut phases = Vec::new();
    watch(nodes, servers, lanes, |phase| phases.push(phase)).map(|totals| (phases, totals))
}

/// The same, with a `report` of each phase as it ends.
pub fn watch(
    nodes: usize,
    servers: usize,
    lanes: usize,
    mut report: impl FnMut(Phase),
) -> Verdict<Totals> {
    let load = Load {
        blocks: nodes * 400,
        burst: nodes * CALLS_PER_NODE / 100,
        burst_time: ms(10),
        burst_gap: ms(10),
        mix: [10, 1, 1, 0, 0, 1],
        callers: 64,
        ..Load::default()
    };
    let sim = &mut boot(nodes, servers, lanes)?;
    let calm = |span| move |sim: &mut Sim| sim.run_without_failover(span);
    let mend = |sim: &mut Sim| sim.repair().and_then(|()| sim.await_health());
    let domain = Vec::from_iter((1..servers).step_by(DOMAINS));
    report(measure(sim, "forming", Sim::await_health)?);
    sim.set_load(Some(load));
    report(measure(sim, "nodes connecting", calm(ms(5000)))?);
    report(measure(sim, "under load", calm(ms(5000)))?);
    report(measure(sim, "a server killed", |sim| lose(sim, &[0], Fault::Crash))?);
    report(measure(sim, "its return", mend)?);
    report(measure(sim, "a domain frozen", |sim| lose(sim, &domain, Fault::Freeze))?);
    report(measure(sim, "its return", mend)?);
    sim.finish()?;
    report(measure(sim, "idle", calm(ms(2000)))?);
    Ok(sim.totals())
}

fn boot(nodes: usize, servers: usize, lanes: usize) -> Verdict<Sim> {
    let domains = Vec::from_iter((0..servers).map(|id| (ServerId(id as u32), id % DOMAINS)));
    let map = initial_map(&domains).expect("there are two servers");
    let mut sim = Sim::boot(Config {
        nodes,
        servers,
        homes: map.shards.iter().map(|entry| entry.home).collect(),
        cache_blocks: 256,
        ram_blocks: 256,
        inspections: 1e-4,
        busy_coordinators: true,
        ..Config::default()
    })?;
    for host in (0..servers).filter(|_| lanes > 1) {
        let restart = [Fault::Crash(Host::Server(host)), Fault::Start(Host::Server(host))];
        sim.inject(&[&[Fault::SetLanes(host, lanes)], &restart[..]].concat())?;
    }
    Ok(sim)
}

fn lose(sim: &mut Sim, lost: &[usize], fault: fn(Host) -> Fault) -> Verdict {
    let before = sim.map().shards.clone();
    sim.inject(&Vec::from_iter(lost.iter().map(|&id| fault(Host::Server(id)))))?;
    sim.run_for(OUTAGE)?;
    before.iter().zip(&sim.map().shards).try_for_each(|(old, new)| {
        let is_hit = old.home.iter().any(|id| lost.contains(&(id.0 as usize)));
        ensure(is_hit == (old.revision != new.revision), Promise::Progress, || {
            format!("{old:?} became {new:?} when {lost:?} failed")
        })
    })
}

fn measure(sim: &mut Sim, name: &'static str, run: impl Fn(&mut Sim) -> Verdict) -> Verdict<Phase> {
    for host in sim.hosts() {
        sim.world.machine_mut(host).sent = 0;
    }
    sim.world.take_workload();
    let (began, applied) = (sim.now(), sim.world.coordinators.applied);
    let longest_before = std::mem::take(&mut sim.callers.longest_wait);
    run(sim)?;
    let (time, longest_wait) = (sim.now() - began, sim.callers.longest_wait);
    sim.callers.longest_wait = longest_wait.max(longest_before);
    let workload = sim.world.take_workload();
    let rate = |host: fn(usize) -> Host, count: usize| {
        let sent: u64 = (0..count).map(|index| sim.world.machine(host(index)).sent).sum();
        sent as f64 / count as f64 / time.as_secs_f64()
    };
    Ok(Phase {
        name,
        time,
        per_node: rate(Host::Node, sim.nodes.len()),
        per_server: rate(Host::Server, sim.servers.len()),
        leader: workload,
        map_changes: sim.world.coordinators.applied - applied,
        longest_wait,
    })
}
