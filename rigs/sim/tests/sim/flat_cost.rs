//! What idle nodes send and keep, and what many shards cost a lane and a failover.

use std::time::Duration;

use onecopy_sim::Fault::{Crash, Deafen, Freeze, PowerCut};
use onecopy_sim::{Config, Host, Op, Sim, Verdict, ms};
use onecopy_wire::inspect::{Answer, Query, Scope};
use onecopy_wire::session::{Placement, Source};
use onecopy_wire::{NodeId, ServerId};

use crate::script::*;

const N0: Host = Host::Node(0);

/// Node 0 caches a block, and its link has come to rest.
fn at_rest(mut config: Config) -> Verdict<Sim> {
    config.node.resting.above_links = 0;
    let mut sim = Sim::healthy(config)?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.run_for(ms(5000)).map(|()| sim)
}

#[test]
fn an_idle_node_sends_nothing_and_keeps_its_cache() {
    let mut sim = at_rest(config()).unwrap();
    let sent = sim.messages_of(N0);
    sim.run_for(ms(20_000)).unwrap();
    assert_eq!(sim.messages_of(N0), sent);
    let began = sim.now();
    assert_eq!(sim.read(0, BLOCK).unwrap().1, Source::Local);
    assert!(sim.now() - began < ms(10), "it waits for one round trip");
    sim.finish().unwrap();
}

#[test]
fn hits_alone_keep_a_link_from_resting() {
    let mut sim = at_rest(config()).unwrap();
    sim.read(0, BLOCK).unwrap();
    for _ in 0..10 {
        sim.run_for(ms(2000)).unwrap();
        let began = sim.now();
        assert_eq!((sim.read(0, BLOCK).unwrap().1, sim.now()), (Source::Local, began));
    }
}

#[test]
fn a_resting_node_holds_up_no_write_and_misses_none() {
    for faults in [&[][..], &[Freeze(N0)]] {
        let mut sim = at_rest(with_near_witness(config())).unwrap();
        sim.inject(faults).unwrap();
        let began = sim.now();
        let written = sim.write(1, BLOCK, Placement::Uncached).unwrap();
        assert!(sim.now() - began < ms(100));
        sim.repair().unwrap();
        assert_eq!(sim.read(0, BLOCK).unwrap().0, written);
        sim.finish().unwrap();
    }
}

/// The nodes that hold a block, by the primary's directory.
fn listed_nodes(sim: &mut Sim) -> Vec<NodeId> {
    match sim.ask(0, &Query::Directory(Scope::Blocks(vec![BLOCK]))) {
        Some(Answer::Directory { rows, .. }) => rows.iter().filter_map(|it| it.holder).collect(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_resting_node_that_loses_its_power_is_unlisted_by_a_recall_or_by_the_keepalive() {
    for is_wanted in [true, false] {
        let mut sim = at_rest(config()).unwrap();
        let dead = listed_nodes(&mut sim)[0];
        sim.inject(&[PowerCut(N0)]).unwrap();
        if is_wanted {
            let began = sim.now();
            sim.read(1, BLOCK).unwrap();
            assert!(sim.now() - began < ms(100));
        }
        sim.run_for(ms(5000)).unwrap();
        assert_eq!(listed_nodes(&mut sim).contains(&dead), !is_wanted, "before any keepalive");
        sim.run_for(ms(5000)).unwrap();
        assert!(!listed_nodes(&mut sim).contains(&dead));
        sim.await_clean_audit().unwrap();
    }
}

#[test]
fn a_resting_node_that_misses_the_end_of_its_session_drops_its_frames() {
    let mut sim = at_rest(config()).unwrap();
    sim.inject(&[Deafen(N0)]).unwrap();
    sim.write(1, BLOCK, Placement::Uncached).unwrap();
    assert_eq!(sim.frames_of(N0).unwrap().len(), 1, "the recall was lost");
    sim.await_clean_audit().unwrap();
    assert!(sim.frames_of(N0).unwrap().is_empty());
}

#[test]
fn a_write_leaves_with_the_renewal_that_wakes_its_link() {
    let mut sim = at_rest(config()).unwrap();
    let sent = sim.messages_of(N0);
    sim.call(0, BLOCK, Op::Write(Placement::Keep)).unwrap();
    assert_eq!(sim.messages_of(N0), sent + 2);
    sim.finish().unwrap();
}

/// A quiescent shard is otherwise visited only once a second.
#[test]
fn quiescent_shards_all_fail_over_as_soon_as_one_would() {
    let time = |shards, fault| {
        let homes = vec![[ServerId(0), ServerId(1)]; shards];
        let mut sim = Sim::healthy(Config { homes, ..config() }).unwrap();
        sim.run_for(ms(2000)).unwrap();
        let began = sim.now();
        sim.inject(&[fault]).unwrap();
        sim.run_to(|sim| sim.map().shards.iter().all(|it| !it.has_in_sync(ServerId(0)))).unwrap();
        sim.now() - began
    };
    for fault in [Crash(S0), Freeze(S0)] {
        let (one, many) = (time(1, fault), time(128, fault));
        assert!(many < one + ms(200), "{fault:?}: {one:?} and {many:?}");
    }
}

/// Each tick and each heartbeat would otherwise review them all: over 40 times a second.
#[test]
fn shards_that_only_serve_reads_are_reviewed_once_a_second() {
    const SHARDS: u64 = 32;
    let homes = vec![[ServerId(0), ServerId(1)]; SHARDS as usize];
    let mut config = Config { homes, volume_blocks: 1 << 16, ..config() };
    config.server.scrub_period = Duration::ZERO;
    let mut sim = Sim::healthy(config).unwrap();
    sim.run_for(ms(3000)).unwrap();
    let (before, began) = (sim.states_read(0), sim.now());
    while sim.now() - began < ms(1000) {
        for stripe in 0..2 * SHARDS {
            sim.perform(0, block(16 * stripe), Op::Scan).unwrap();
        }
    }
    let for_each = (sim.states_read(0) - before) / SHARDS;
    assert!(for_each <= 10, "{for_each} look-ups for each shard");
    sim.finish().unwrap();
}
