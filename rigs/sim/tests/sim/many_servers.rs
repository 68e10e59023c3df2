//! One node that has trouble with a great many servers at once.

use onecopy_map_rules::initial_map;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Host, Load, Sim, Verdict, ms};
use onecopy_wire::ServerId;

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
