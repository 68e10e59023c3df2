//! The cache tiers on a healthy cluster, and under overload.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::{Population, Sharing};
use onecopy_protocol::timing::LEASE;
use onecopy_sim::{Config, Done, Fault, Host, Load, Op, Verdict, ms, us};
use onecopy_sim::{Promise, Sim, ensure};
use onecopy_wire::session::{Placement, Source};

use crate::guards::needs;
use crate::script::*;

const SHARINGS: [Sharing; 5] =
    [Sharing::Adaptive, Sharing::Move, Sharing::Borrow, Sharing::Flash, Sharing::Ram];
const POPULATIONS: [Population; 3] = [Population::ByLoad, Population::Ship, Population::Reload];

fn churn() -> Load {
    Load { blocks: 64, skew: 1, mix: [10, 1, 1, 0, 0, 2], burst: 40, ..Load::default() }
}

#[test]
fn an_evicted_block_lands_in_ram_and_leaves_it_when_read_back() -> Verdict {
    for population in POPULATIONS {
        let mut sim = Sim::healthy(config_with(Sharing::Adaptive, population))?;
        let version = sim.write(0, BLOCK, Placement::Keep)?;
        assert_eq!(sim.read(0, BLOCK)?, (version, Source::Local));
        sim.evict(0, BLOCK)?;
        sim.run_for(ms(20))?;
        assert_eq!(sim.holders(BLOCK)?, [S0]);
        assert_eq!(sim.read(0, BLOCK)?, (version, Source::Ram));
        assert_eq!(sim.holders(BLOCK)?, [Host::Node(0)]);
    }
    Ok(())
}

/// Flash is the faster here, so it answers whenever it is asked. One message in a hundred takes long
/// enough to make even a running holder late.
#[test]
fn flash_is_asked_for_a_held_block_only_once_its_holder_is_late() -> Verdict {
    let config = Config { network_delay: us(10), read_delay: us(1), ..config() };
    let mut sim = Sim::healthy(Config { has_long_rounds: false, ..config.clone() })?;
    let version = sim.write(0, BLOCK, Placement::Keep)?;
    assert_eq!(sim.read(1, BLOCK)?, (version, Source::Peer));
    let mut from_peer = 0;
    for seed in 0..20 {
        let mut sim = Sim::healthy(Config { seed, ..config.clone() })?;
        let version = sim.write(0, BLOCK, Placement::Keep)?;
        let asked = sim.now();
        let is_from_peer = sim.read(1, BLOCK)? == (version, Source::Peer);
        assert!(is_from_peer || sim.now() - asked > us(110));
        from_peer += u32::from(is_from_peer);
        sim.inject(&[Fault::Freeze(Host::Node(0))])?;
        let asked = sim.now();
        assert_eq!(sim.read(1, BLOCK)?, (version, Source::Flash));
        assert!(sim.now() - asked < us(500));
        sim.finish()?;
    }
    assert!(from_peer >= 16, "{from_peer}");
    Ok(())
}

#[test]
fn a_reader_who_asks_behind_a_loan_needs_no_second_round_trip() -> Verdict {
    let (mut sim, node) = (Sim::healthy(config())?, Host::Node(0));
    let version = sim.write(0, BLOCK, Placement::Evict)?;
    let calls = [sim.call(0, BLOCK, Op::Scan)?, sim.call(0, BLOCK, Op::Scan)?];
    sim.inject(&[Fault::Freeze(node)])?;
    sim.run_to(|sim| sim.counters(0).ram_hits == 2)?;
    sim.inject(&[Fault::Freeze(S0), Fault::Thaw(node)])?;
    for call in calls {
        assert_eq!(sim.wait(call)?, Done::Read(version, Source::Ram));
    }
    sim.finish()
}

#[test]
fn counters_equal_a_scan_while_a_few_blocks_are_hammered() -> Verdict {
    let load = Load { blocks: 3, repeated_notices: 0.3, burst_gap: ms(3), ..Load::default() };
    for (sharing, population) in SHARINGS.iter().flat_map(|&it| POPULATIONS.map(|of| (it, of))) {
        let config = Config { cache_blocks: 2, ram_blocks: 2, ..config_with(sharing, population) };
        let mut sim = busy(config, load.clone())?;
        assert!(sim.counters(0).late_notices > 0);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn writes_still_invalidate_when_every_population_is_dropped() -> Verdict {
    let config = Config { backed_up_bytes: 0, ..config_with(Sharing::Move, Population::Ship) };
    let mut sim = busy(config, churn())?;
    sim.run_for(ms(1000))?;
    assert!(sim.counters(0).dropped_populations() > 100);
    sim.finish()
}

#[test]
fn the_audit_holds_while_the_reload_queue_is_full() -> Verdict {
    let config = Config { cache_blocks: 2000, ..config_with(Sharing::Move, Population::Reload) };
    let mut sim = Sim::healthy(Config { inspections: 0.01, ..config })?;
    (0..2000).try_for_each(|number| sim.write(0, block(number), Placement::Keep).map(drop))?;
    sim.inject(&[Fault::StallReads(0)])?;
    (0..2000).try_for_each(|number| sim.evict(0, block(number)))?;
    sim.run_for(ms(100))?;
    assert!(sim.counters(0).dropped_overload > 0);
    sim.await_clean_audit()?;
    sim.finish()
}

#[test]
fn a_narrow_link_sheds_populations_and_throws_nobody_out() -> Verdict {
    let config =
        Config { backed_up_bytes: 1 << 14, ..config_with(Sharing::Move, Population::Ship) };
    let mut sim = busy(config, churn())?;
    sim.inject(&[Fault::Narrow(S0, Some(1_000_000))])?;
    sim.run_without_failover(ms(10_000))?;
    assert!(sim.counters(0).dropped_overload > 0);
    sim.finish()
}

/// How many evictions are reloaded from flash, once hits have become slow.
fn reloads_behind_slow_hits(config: Config) -> Verdict<u64> {
    let mut sim = Sim::healthy(Config { ram_blocks: 256, inspections: 0.0, ..config })?;
    (0..128).try_for_each(|number| sim.write(0, block(number), Placement::Evict).map(drop))?;
    sim.read(0, BLOCK)?;
    sim.inject(&[Fault::Delay(S0, 3)])?;
    for round in 0..100 {
        let calls = (0..32).map(|number| sim.call(0, block(round % 4 * 32 + number), Op::Read));
        for call in calls.collect::<Verdict<Vec<_>>>()? {
            sim.wait(call)?;
        }
    }
    Ok(sim.counters(0).reloads)
}

#[test]
fn evictions_are_shed_for_a_slow_link_and_never_for_a_saturated_lane() -> Verdict {
    assert!(reloads_behind_slow_hits(config())? > 0);
    for_each_timing(5, |config| {
        assert_eq!(reloads_behind_slow_hits(Config { saturation: 0.9, ..config })?, 0);
        Ok(())
    })
}

#[test]
fn writers_are_pushed_back_while_the_log_is_full_and_none_fails() -> Verdict {
    // Credit keeps a few nodes from that.
    const NODES: usize = 48;
    let mut sim = Sim::healthy(Config { nodes: NODES, inspections: 0.01, ..config() })?;
    sim.inject(&[Fault::StallSyncs(1)])?;
    for number in 0..1500 {
        sim.call(number as usize % NODES, block(number), Op::Write(Placement::Keep))?;
    }
    sim.run_for(ms(200))?;
    assert!(sim.counters(0).busy > 0);
    sim.finish()
}

#[test]
fn a_slow_read_of_a_volume_deleted_meanwhile_caches_nothing_old() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[Fault::StallReads(0), Fault::Cut(Host::Coordinators, Host::Node(0))])?;
    let read = sim.call(0, BLOCK, Op::Read)?;
    sim.run_for(ms(20))?;
    sim.write(1, BLOCK, Placement::Uncached)?;
    sim.inject(&[Fault::DeleteVolume(1)])?;
    sim.run_for(ms(200))?;
    sim.inject(&[Fault::ResumeDisk(0)])?;
    sim.wait(read)?;
    assert_eq!(sim.holders(BLOCK)?, []);
    sim.finish()
}

#[test]
fn a_node_cut_from_the_coordinators_keeps_a_deleted_volumes_frames_for_one_lease_at_most() {
    needs(Guard::DeletionPrecedesLease, Promise::Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[Fault::Cut(Host::Coordinators, Host::Node(0)), Fault::DeleteVolume(1)])?;
        sim.run_for(LEASE)?;
        let holders = sim.holders(BLOCK)?;
        ensure(holders.is_empty(), Promise::Fresh, || format!("{holders:?} can still read it"))?;
        sim.finish()
    });
}

#[test]
fn readers_are_pushed_back_while_the_disk_is_swamped_and_none_fails() -> Verdict {
    // One node's window holds too few reads for that.
    const NODES: usize = 72;
    let mut sim = Sim::healthy(Config { nodes: NODES, inspections: 0.0, ..config() })?;
    sim.inject(&[Fault::StallReads(0)])?;
    for number in 0..9000 {
        sim.call(number as usize % NODES, block(number), Op::Scan)?;
    }
    sim.run_for(ms(100))?;
    assert!(sim.counters(0).busy > 0);
    sim.finish()
}

#[test]
fn so_are_readers_that_wait_for_the_same_few_blocks() -> Verdict {
    for (nodes, is_pushed_back) in [(64, false), (72, true)] {
        let mut sim = Sim::healthy(Config { nodes, inspections: 0.0, ..config() })?;
        sim.inject(&[Fault::StallReads(0)])?;
        for number in 0..125 * nodes {
            sim.call(number % nodes, block((number / nodes) as u64), Op::Scan)?;
        }
        sim.run_for(ms(100))?;
        assert_eq!(sim.counters(0).busy > 0, is_pushed_back, "{nodes} nodes");
        sim.finish()?;
    }
    Ok(())
}
