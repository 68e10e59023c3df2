//! A link that is reset: its partner may have ended, or the fault may be at this end.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Progress;
use onecopy_sim::{Config, Host, Load, Sim, Verdict, ensure, ms};
use onecopy_wire::ServerId;

use crate::guards::needs;
use crate::script::*;

const TIMINGS: u64 = 8;

/// Two or three servers, each of which leads a shard and mirrors another.
fn ring(config: Config, servers: u32) -> Config {
    let homes = Vec::from_iter((0..servers).map(|at| [at, (at + 1) % servers].map(ServerId)));
    with_near_witness(Config { servers: servers as usize, homes, inspections: 0.0, ..config })
}

fn is_last_copy(sim: &Sim, server: Host) -> bool {
    let mut alone = sim.map().shards.iter().filter(|it| it.mirror.is_none());
    alone.any(|it| it.primary.is_some_and(|it| Host::from(it.server) == server))
}

fn drops_nobody(sim: &mut Sim, server: Host, millis: u64) -> Verdict {
    let has_dropped = sim.run_until(ms(millis), |sim| is_last_copy(sim, server))?;
    ensure(!has_dropped, Progress, || format!("{server:?} has dropped a sound partner"))
}

#[test]
fn a_server_behind_a_firewall_that_resets_its_links_drops_nobody() {
    for servers in [2, 3] {
        needs(Guard::ResetNeedsAnswer, Progress, || {
            for_each_timing(TIMINGS, |config| {
                let mut sim = busy(ring(config, servers), Load::default())?;
                let others = sim.hosts().filter(|&it| it != S0 && it != Host::Coordinators);
                for other in Vec::from_iter(others) {
                    sim.inject(&[Refuse(S0, other)])?;
                }
                drops_nobody(&mut sim, S0, 4000)?;
                sim.finish()
            })
        });
    }
}

#[test]
fn a_server_that_wakes_after_its_partner_has_hung_up_drops_nobody() {
    needs(Guard::PauseExplainsReset, Progress, || {
        for_each_timing(TIMINGS, |config| {
            let mut sim = Sim::healthy(ring(config, 2))?;
            sim.inject(&[0, 1, 2].map(|node| Crash(Host::Node(node))))?;
            sim.run_for(ms(1000))?;
            sim.inject(&[Freeze(S0)])?;
            sim.run_for(ms(2400))?;
            sim.inject(&[Thaw(S0)])?;
            drops_nobody(&mut sim, S0, 1000)?;
            sim.finish()
        })
    });
}

#[test]
fn a_crash_still_needs_no_verdict() -> Verdict {
    for_each_timing(TIMINGS, |config| {
        let servers = 2 + config.seed as u32 % 2;
        let mut sim = busy(ring(config, servers), Load::default())?;
        sim.inject(&[Crash(S0)])?;
        sim.run_to(|sim| sim.map().shards.iter().all(|it| !it.has_in_sync(ServerId(0))))?;
        assert!(sim.findings().is_empty());
        sim.finish()
    })
}
