//! Notes that travel through gatherers, which fail.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::Gathering;
use onecopy_sim::Fault::*;
use onecopy_sim::Host::{Coordinators, Server};
use onecopy_sim::Promise::Progress;
use onecopy_sim::{Ailment, Config, Fault, Host, Load, Path, Sim, Verdict, ensure, ms};
use onecopy_wire::ServerId;
use onecopy_wire::inspect::Duty;
use onecopy_wire::version::ClusterVersion;

use crate::guards::needs;
use crate::script::*;

const SERVERS: u32 = 12;
/// The first group is of the servers 0 to 5.
const GATHERER: Host = Server(0);
const SECOND: Host = Server(5);

/// Each server's partners are its neighbours.
fn two_groups(config: Config) -> Config {
    let homes = (0..SERVERS).map(|id| [id, (id + 1) % SERVERS].map(ServerId)).collect();
    let gathering = Gathering { above: 0, group: 6 };
    Config { servers: SERVERS as usize, homes, gathering, inspections: 1e-3, ..config }
}

fn loaded(config: Config) -> Verdict<Sim> {
    let mix = [3, 0, 1, 0, 0, 0];
    busy(config, Load { blocks: 500, skew: 1, mix, callers: 100, ..Load::default() })
}

fn gathered(sim: &Sim) -> u64 {
    sim.totals().coverage.count(Path::GatheredNote)
}

fn serves(sim: &mut Sim, server: usize) -> bool {
    sim.status(server).expect("it runs").shards.iter().any(|it| it.duty == Duty::Serving)
}

fn waits_at_most(sim: &Sim, limit: Duration) -> Verdict {
    let longest = sim.totals().longest_wait;
    ensure(longest < limit, Progress, || format!("a call took {longest:?}"))
}

/// Only the lost servers' own shards change, and no other's lease lapses.
fn loses(lost: &[Host], fault: fn(Host) -> Fault) -> Verdict {
    for_each_timing(5, |config| {
        let mut sim = loaded(two_groups(config))?;
        let before = sim.map().shards.clone();
        sim.inject(&Vec::from_iter(lost.iter().copied().map(fault)))?;
        let has_lapsed = sim.run_until(ms(4000), |sim| !serves(sim, 2))?;
        ensure(!has_lapsed, Progress, || "a member's lease lapsed".into())?;
        for (old, new) in before.iter().zip(&sim.map().shards) {
            let is_hit = old.home.iter().any(|&id| lost.contains(&id.into()));
            ensure(is_hit || old.revision == new.revision, Progress, || format!("{new:?}"))?;
        }
        waits_at_most(&sim, ms(2000))?;
        sim.finish()
    })
}

#[test]
fn the_loss_of_a_gatherer_holds_no_call_for_two_seconds() {
    needs(Guard::SilentWayIsPassed, Progress, || {
        [Crash, Freeze, PowerCut].into_iter().try_for_each(|it| loses(&[GATHERER], it))
    });
}

#[test]
fn nor_does_that_of_its_second_or_of_both() -> Verdict {
    [Crash, Freeze].into_iter().try_for_each(|fault| {
        loses(&[SECOND], fault)?;
        loses(&[GATHERER, SECOND], fault)
    })
}

#[test]
fn a_gatherer_that_is_cut_from_the_coordinators_costs_nobody_a_shard() -> Verdict {
    for_each_timing(5, |config| {
        let mut sim = loaded(two_groups(config))?;
        sim.inject(&[Cut(GATHERER, Coordinators), Cut(Coordinators, GATHERER)])?;
        sim.run_without_failover(ms(4000))?;
        waits_at_most(&sim, ms(600))?;
        sim.finish()
    })
}

#[test]
fn a_gatherer_that_grows_distant_costs_no_member_its_lease() -> Verdict {
    for_each_timing(5, |config| {
        let mut sim = loaded(two_groups(config))?;
        for step in 1..=200 {
            sim.inject(&[Delay(GATHERER, (step * 2).min(210))])?;
            let has_lapsed = sim.run_until(ms(100), |sim| !serves(sim, 2))?;
            ensure(!has_lapsed, Progress, || format!("a member's lease lapsed at step {step}"))?;
        }
        sim.inject(&[Widen(GATHERER)])?;
        sim.finish()
    })
}

#[test]
fn a_coordinators_slow_disk_hides_no_cut_from_another() -> Verdict {
    for_each_timing(6, |config| {
        let mut sim = loaded(if config.seed % 2 == 0 { two_groups(config) } else { config })?;
        sim.inject(&[Afflict(1, Ailment::SlowDisk), Afflict(2, Ailment::CutFrom(ServerId(0)))])?;
        sim.run_without_failover(ms(8000))?;
        waits_at_most(&sim, ms(1500))?;
        sim.finish()
    })
}

/// Without gatherers these links cannot carry even the slowest leases.
#[test]
fn narrow_links_at_the_coordinators_carry_the_same_load_in_bundles() -> Verdict {
    let on_narrow_links = |above| {
        let config = two_groups(config());
        let mut sim = loaded(Config { gathering: Gathering { above, group: 12 }, ..config })?;
        sim.inject(&[LimitPackets(Coordinators, SERVERS * 5)])?;
        sim.run_without_failover(ms(20_000))?;
        waits_at_most(&sim, ms(1000))?;
        sim.finish()
    };
    assert_eq!(on_narrow_links(48).expect_err("they suffice").promise, Progress);
    on_narrow_links(0)
}

#[test]
fn servers_stay_direct_until_the_upgrade_is_final() -> Verdict {
    let mut sim = loaded(Config { version: ClusterVersion(6), ..two_groups(config()) })?;
    sim.run_without_failover(ms(2000))?;
    assert_eq!(gathered(&sim), 0);
    sim.inject(&[Finalize])?;
    sim.run_without_failover(ms(2000))?;
    assert!(gathered(&sim) > 0);
    waits_at_most(&sim, ms(300))?;
    sim.finish()
}

#[test]
fn a_small_cluster_has_a_gatherer_only_for_the_length_of_a_cut() -> Verdict {
    let mut sim = loaded(config())?;
    sim.run_without_failover(ms(2000))?;
    assert_eq!(gathered(&sim), 0);
    sim.inject(&[Cut(S0, Coordinators)])?;
    sim.run_without_failover(ms(2000))?;
    sim.repair()?;
    sim.run_without_failover(ms(500))?;
    let during = gathered(&sim);
    sim.run_without_failover(ms(2000))?;
    assert!(during > 0 && gathered(&sim) == during);
    sim.finish()
}
