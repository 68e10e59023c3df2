//! One node that has trouble with a great many servers at once.

use onecopy_map_rules::initial_map;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Host, Load, Op, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::Placement;

use crate::script::*;

const N0: Host = Host::Node(0);
const SERVERS: usize = 200;

fn one_node_that_uses_all() -> Verdict<Sim> {
    let domains = Vec::from_iter((0..SERVERS).map(|id| (ServerId(id as u32), id % 20)));
    let homes = initial_map(&domains).unwrap().shards.iter().map(|entry| entry.home).collect();
    let (burst_time, burst_gap, mix) = (ms(10), ms(10), [10, 1, 1, 0, 0, 1]);
    let load = Load {
        blocks: 2000,
        burst: 10,
        burst_time,
        burst_gap,
        mix,
        callers: 1000,
        ..Load::default()
    };
    let mut sim =
        busy(Config { nodes: 1, servers: SERVERS, homes, inspections: 1e-4, ..config() }, load)?;
    sim.run_for(ms(2000)).map(|()| sim)
}

#[test]
fn a_node_that_lags_behind_every_server_makes_few_handshakes_at_once_and_catches_up() -> Verdict {
    let mut sim = one_node_that_uses_all()?;
    let mut most = 0;
    sim.excuse(&OUTAGE);
    sim.inject(&[Delay(N0, 3000)])?;
    for _ in 0..50 {
        sim.run_without_failover(ms(100))?;
        most = most.max(sim.open_dials(0) + sim.open_probes(0));
    }
    assert!((64..=130).contains(&most), "{most} at once");
    sim.inject(&[Delay(N0, 0)])?;
    sim.run_without_failover(ms(4000))?;
    sim.finish()
}

/// The most handshakes that it has at once, from when it has seen that 12 servers are slow to welcome.
fn handshakes_with_a_swamped_cluster() -> Verdict<usize> {
    let homes = (0..12).map(|id| [id, (id + 1) % 12].map(ServerId)).collect();
    let mut sim = Sim::healthy(Config { nodes: 1, servers: 12, homes, ..config() })?;
    sim.excuse(&OUTAGE);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.run_for(ms(1000))?;
    for server in (0..12).map(Host::Server) {
        sim.inject(&[Crash(server), Start(server), Freeze(server)])?;
    }
    sim.call(0, BLOCK, Op::Read)?;
    sim.run_for(ms(8000))?;
    let mut most = 0;
    sim.run_until(ms(10_000), |sim| {
        most = most.max(sim.open_dials(0) + sim.open_probes(0));
        false
    })?;
    (0..12).try_for_each(|id| sim.inject(&[Thaw(Host::Server(id))]))?;
    sim.finish().map(|()| most)
}

/// A crowd's idle links would otherwise keep every call from a welcome.
#[test]
fn a_node_dials_one_idle_link_at_a_time_while_all_servers_are_slow_to_welcome() {
    // Its call waits for the primary, and asks the mirror.
    assert!((1..=3).contains(&handshakes_with_a_swamped_cluster().unwrap()));
    assert!(Guard::CrowdTakesTurns.without(handshakes_with_a_swamped_cluster).unwrap() > 8);
}

#[test]
fn a_node_that_is_cut_from_half_the_servers_is_served_in_time_through_the_rest() -> Verdict {
    let mut sim = one_node_that_uses_all()?;
    for server in (0..SERVERS).step_by(2).map(Host::Server) {
        sim.inject(&[Cut(N0, server), Cut(server, N0)])?;
    }
    sim.run_without_failover(ms(6000))?;
    println!("{:?}", sim.totals().longest_wait);
    assert!(sim.totals().longest_wait < ms(5000));
    sim.finish()
}
