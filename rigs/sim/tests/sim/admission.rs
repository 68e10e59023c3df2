//! More work than the servers can do, from many nodes and beside a quiet volume.

use std::time::Duration;

use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Done, Host, Op, Sim, Verdict, ms};
use onecopy_wire::credit::Direction;
use onecopy_wire::session::{Placement, Source};
use onecopy_wire::{BlockAddr, ServerId, VolumeId};

use crate::script::*;

const WRITE: Op = Op::Write(Placement::Uncached);

/// One who keeps some writes in flight.
#[derive(Clone, Copy)]
struct Writer {
    node: usize,
    volume: u32,
    depth: usize,
}

/// The waits of each writer's calls that ended in the last `span`, after as long to settle.
fn keep_writing(sim: &mut Sim, writers: &[Writer], span: Duration) -> Verdict<Vec<Vec<Duration>>> {
    sim.excuse(&OUTAGE);
    let (from, mut number) = (sim.now() + span, 0);
    let mut open = vec![Vec::new(); writers.len()];
    let mut waits = vec![Vec::new(); writers.len()];
    while sim.now() < from + span {
        for ((writer, open), waits) in writers.iter().zip(&mut open).zip(&mut waits) {
            for (call, began) in open.extract_if(.., |(call, _)| sim.result(*call).is_some()) {
                assert!(matches!(sim.result(call), Some(Done::Written(_))));
                waits.extend((sim.now() >= from).then(|| sim.now() - began));
            }
            while open.len() < writer.depth {
                number += 17;
                let addr = BlockAddr::new(VolumeId(writer.volume), number % (1 << 16));
                open.push((sim.call(writer.node, addr, WRITE)?, sim.now()));
            }
        }
        sim.run_without_failover(ms(5))?;
    }
    Ok(waits)
}

/// A pair whose disks store 1,000 writes a second at most.
fn slow_pair(nodes: usize, lanes: usize) -> Verdict<Sim> {
    let (homes, volumes) = (vec![[ServerId(0), ServerId(1)]; 5], vec![true; 2]);
    let (sync_delay, record_delay, inspections) = (ms(4), ms(1), 0.0);
    let config =
        Config { nodes, homes, volumes, sync_delay, record_delay, inspections, ..config() };
    let mut sim = Sim::boot(config)?;
    for at in 0..2 {
        sim.inject(&[SetLanes(at, lanes), Crash(Host::Server(at)), Start(Host::Server(at))])?;
    }
    sim.await_health().map(|()| sim)
}

fn crowd(nodes: usize, depth: usize) -> Vec<Writer> {
    (1..=nodes).map(|node| Writer { node, volume: 2, depth }).collect()
}

fn mean(waits: &[Duration]) -> Duration {
    waits.iter().sum::<Duration>() / waits.len() as u32
}

const QUIET: Writer = Writer { node: 0, volume: 1, depth: 1 };

/// The quiet writer's mean wait alone and beside a crowd, and how many writes the crowd ends in a second.
fn beside(quiet: Writer, crowd: &[Writer], lanes: usize) -> Verdict<([Duration; 2], usize)> {
    let mut sim = slow_pair(1 + crowd.len(), lanes)?;
    let alone = keep_writing(&mut sim, &[quiet], ms(500))?;
    let waits = keep_writing(&mut sim, &[&[quiet], crowd].concat(), ms(4000))?;
    assert!(waits.iter().all(|it| !it.is_empty()), "a node was starved");
    let refused = sim.counters(0).busy as usize;
    let standing = lanes * usize::from(Direction::Out.standing_credit());
    let first_burst = crowd.iter().map(|it| it.depth.min(standing)).sum();
    assert!(refused < first_burst, "{refused} writes were sent in vain");
    Ok(([mean(&alone[0]), mean(&waits[0])], waits[1..].concat().len() / 4))
}

/// Nodes, their depth, and the servers' lanes.
const CROWDS: [(usize, usize, usize); 5] =
    [(1, 2000, 1), (1, 2000, 4), (20, 200, 1), (250, 16, 1), (250, 32, 4)];

#[test]
fn a_disk_keeps_its_rate_and_a_short_queue_however_many_write() -> Verdict {
    for (nodes, depth, lanes) in CROWDS {
        let ([_, wait], rate) = beside(Writer { volume: 2, ..QUIET }, &crowd(nodes, depth), lanes)?;
        assert!(wait < ms(300) && rate > 850, "{nodes} nodes: {wait:?} at {rate} a second");
    }
    Ok(())
}

#[test]
fn a_quiet_volume_waits_little_for_a_bulk_load_which_keeps_about_half_of_the_disk() -> Verdict {
    for (nodes, depth, lanes) in CROWDS {
        let ([alone, wait], rate) = beside(QUIET, &crowd(nodes, depth), lanes)?;
        assert!(wait < 5 * alone && rate > 400, "{nodes} nodes: {wait:?} at {rate} a second");
    }
    Ok(())
}

/// Each disk has the writes of two primaries, whose clocks differ. The flood outlasts three drains.
#[test]
fn a_quiet_volumes_wait_does_not_creep_up_beside_a_flood_of_three_servers() -> Verdict {
    let homes = Vec::from_iter((0..12).map(|it| [it % 3, (it + 1) % 3].map(ServerId)));
    let (volumes, sync_delay, record_delay) = (vec![true; 2], ms(12), ms(4));
    let config =
        Config { nodes: 3, homes, volumes, sync_delay, record_delay, ..config_with_spare() };
    let config = Config { seal_delay: sync_delay, inspections: 0.0, ..config };
    let mut sim = Sim::boot(with_near_witness(config))?;
    for at in 0..3 {
        sim.inject(&[SetLanes(at, 2), Crash(Host::Server(at)), Start(Host::Server(at))])?;
    }
    sim.await_health()?;
    let [alone, beside] = [(&[][..], 2000), (&crowd(2, 300), 40_000)].map(|(crowd, span)| {
        keep_writing(&mut sim, &[&[QUIET], crowd].concat(), ms(span)).map(|it| mean(&it[0]))
    });
    let (alone, beside) = (alone?, beside?);
    assert!(beside < 7 * alone, "{alone:?} alone, and {beside:?} beside the flood");
    Ok(())
}

#[test]
fn a_quiet_node_passes_a_bulk_load_only_if_that_is_of_another_volume() -> Verdict {
    for (volume, light) in [(1, 1), (2, 0)] {
        let (mut sim, quiet) = (slow_pair(2, 1)?, Writer { volume, ..QUIET });
        keep_writing(&mut sim, &[quiet, crowd(1, 200)[0]], ms(500))?;
        assert_eq!(sim.light_callers(0), light);
        keep_writing(&mut sim, &[quiet], ms(1500))?;
        assert_eq!(sim.light_callers(0), 0);
    }
    Ok(())
}

#[test]
fn a_bulk_load_whose_calls_might_time_out_gets_the_whole_disk() -> Verdict {
    let writers = [&[QUIET], &crowd(4, 3000)[..]].concat();
    let mut sim = slow_pair(5, 1)?;
    let waits = keep_writing(&mut sim, &writers, ms(11_000))?;
    assert_eq!(sim.light_callers(0), 0);
    let rate = waits[1..].concat().len() / 11;
    assert!(rate > 850 && mean(&waits[0]) < ms(300), "{rate} a second");
    Ok(())
}

#[test]
fn disks_whose_syncs_are_slow_get_enough_writes_for_each() -> Verdict {
    let config = Config {
        volumes: vec![true; 2],
        sync_delay: ms(60),
        map_delay: ms(40),
        inspections: 0.0,
        ..config()
    };
    let rate_at = |depth| -> Verdict<usize> {
        let waits = keep_writing(&mut Sim::healthy(config.clone())?, &crowd(2, depth), ms(10_000))?;
        Ok(waits.concat().len())
    };
    let (shallow, deep) = (rate_at(16)?, rate_at(1000)?);
    assert!(deep > 8 * shallow, "{shallow} and {deep}");
    Ok(())
}

#[test]
fn a_ram_hit_passes_the_reads_of_another_volume_that_wait_in_its_node() -> Verdict {
    let mut sim = Sim::healthy(Config { volumes: vec![true; 2], inspections: 0.0, ..config() })?;
    let version = sim.write(0, BLOCK, Placement::Evict)?;
    sim.inject(&[StallReads(0)])?;
    for number in 0..3000 {
        sim.call(0, BlockAddr::new(VolumeId(2), number), Op::Scan)?;
    }
    sim.run_for(ms(300))?;
    let read = sim.call(0, BLOCK, Op::Read)?;
    sim.run_for(ms(5))?;
    assert_eq!(sim.result(read), Some(Done::Read(version, Source::Ram)));
    sim.finish()
}

#[test]
fn writes_that_wait_for_a_frozen_mirror_take_no_credit_from_other_shards() -> Verdict {
    let homes = [1, 1, 1, 2].map(|mirror| [ServerId(0), ServerId(mirror)]).to_vec();
    let config = Config { nodes: 8, homes, inspections: 0.0, ..config_with_spare() };
    let (mut sim, mut open) = (Sim::healthy(config)?, Vec::new());
    for millis in 0..1700 {
        if millis == 1000 {
            sim.inject(&[Freeze(S1)])?;
        }
        let addr = block(17 * millis);
        let call = sim.call(millis as usize % 8, addr, WRITE)?;
        open.extend((addr.shard(4).0 == 3).then_some((call, millis)));
        sim.run_for(ms(1))?;
        open.retain(|&(call, _)| sim.result(call).is_none());
        assert!(open.iter().all(|&(_, began)| millis - began < 100), "a write waited");
    }
    sim.finish()
}

/// A crowd makes `op` on blocks of volume 2 whose holder is frozen, and so has as many open as the
/// lane takes. Meanwhile a quiet node writes other blocks, of `volume`.
fn a_write_passes_a_lane_full_of(op: Op, volume: u32) -> Verdict {
    const CROWD: usize = 250;
    const HELD: u64 = 2000;
    let (homes, volumes) = (vec![[ServerId(0), ServerId(1)]; 8], vec![true; 2]);
    let (nodes, cache_blocks, inspections, most_lanes) = (2 + CROWD, HELD as usize, 0.0, 1);
    let config =
        Config { nodes, homes, volumes, cache_blocks, inspections, most_lanes, ..config() };
    let mut sim = Sim::healthy(with_near_witness(config))?;
    let block = |volume, number: u64| BlockAddr::new(VolumeId(volume), 17 * number);
    for number in 0..HELD {
        sim.write(1, block(2, number), Placement::Keep)?;
    }
    sim.inject(&[Freeze(Host::Node(1))])?;
    for number in 0..HELD {
        sim.call(2 + number as usize % CROWD, block(2, number), op)?;
    }
    let (end, mut number) = (sim.now() + ms(1000), HELD);
    while sim.now() < end {
        let began = sim.now();
        sim.write(0, block(volume, number), Placement::Uncached)?;
        assert!(sim.now() - began < ms(100), "a write took {:?}", sim.now() - began);
        number += 1;
    }
    sim.finish()
}

#[test]
fn open_discards_take_no_places_from_writes() -> Verdict {
    a_write_passes_a_lane_full_of(Op::Discard, 2)
}

#[test]
fn one_volumes_open_writes_leave_places_for_a_quiet_volume() -> Verdict {
    a_write_passes_a_lane_full_of(WRITE, 1)
}

#[test]
fn a_witness_that_turns_slow_is_not_taken_for_a_queue() -> Verdict {
    let mut sim = Sim::healthy(Config { volumes: vec![true; 2], inspections: 0.0, ..config() })?;
    keep_writing(&mut sim, &crowd(1, 1), ms(500))?;
    sim.inject(&[Detour(S0, 300), Detour(S1, 300)])?;
    let waits = keep_writing(&mut sim, &crowd(1, 64), ms(4000))?.concat();
    assert!(waits.len() > 200 && mean(&waits) > ms(250), "{} in {:?}", waits.len(), mean(&waits));
    Ok(())
}

#[test]
fn writes_that_fail_unsent_are_reported_as_timeouts() -> Verdict {
    let mut config = Config { record_delay: ms(10), inspections: 0.0, ..config() };
    config.node.timeout = ms(6000);
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&OUTAGE);
    let calls = Vec::from_iter((0..2000).map(|it| sim.call(0, block(it), WRITE).unwrap()));
    sim.run_for(ms(7000))?;
    assert!(calls.iter().any(|&it| matches!(sim.result(it), Some(Done::Failed(_)))));
    assert!(sim.status(0).unwrap().has_timeouts.0);
    Ok(())
}

/// How long 85 writes of a block take, `after` so many milliseconds in which the mirrors have been
/// 200 ms apart. Other `callers` write a block at a time, one of them to another volume.
fn burst_after_a_delay(callers: usize, after: usize) -> Verdict<usize> {
    let mut sim = Sim::healthy(Config { nodes: 5, volumes: vec![true; 2], ..config() })?;
    [S0, S1].into_iter().for_each(|it| sim.inject_after(ms(2000), Delay(it, 52)));
    let (mut load, mut burst, mut millis) = (vec![None; callers], Vec::new(), 0);
    while millis <= 2000 + after || burst.iter().any(|&it| sim.result(it).is_none()) {
        for (k, call) in load.iter_mut().enumerate() {
            if millis % 200 == k * 5 && call.is_none_or(|it| sim.result(it).is_some()) {
                let addr = BlockAddr::new(VolumeId(1 + u32::from(k == 0)), k as u64 + 1);
                *call = Some(sim.call(k % 5, addr, WRITE)?);
            }
        }
        if millis == 2000 + after {
            burst = (0..85).map(|_| sim.call(0, BLOCK, WRITE)).collect::<Verdict<_>>()?;
        }
        millis += 1;
        sim.run_for(ms(1))?;
    }
    Ok(millis - 2000 - after)
}

#[test]
fn credit_does_not_stay_at_its_least_once_every_write_has_become_slow() -> Verdict {
    for (callers, after) in [(12, 1000), (20, 4000), (40, 25_000)] {
        let took = burst_after_a_delay(callers, after)?;
        assert!(took < 5000, "it took {took} ms beside {callers} callers");
    }
    Ok(())
}

/// The longest wait of callers who each write a block and pause for 500 ms, again and again, as all
/// syncs come to take 600 ms.
fn longest_wait_as_syncs_turn_slow(callers: u64) -> Verdict<Duration> {
    let mut sim = Sim::healthy(Config { seal_delay: ms(1), inspections: 0.0, ..config() })?;
    sim.excuse(&OUTAGE);
    (0..2).for_each(|at| sim.inject_after(ms(2000), SlowSyncs(at, 600)));
    let (end, mut longest) = (sim.now() + ms(27_000), Duration::ZERO);
    let mut calls = Vec::from_iter((0..callers).map(|it| (None, sim.now() + ms(5 * it))));
    while sim.now() < end {
        for (addr, (call, since)) in (0..).map(|it| block(17 * it)).zip(&mut calls) {
            match *call {
                Some(it) if sim.result(it).is_none() => longest = longest.max(sim.now() - *since),
                Some(_) => (*call, *since) = (None, sim.now() + ms(500)),
                None if sim.now() >= *since => *call = Some(sim.call(0, addr, WRITE)?),
                None => {}
            }
        }
        sim.run_for(ms(5))?;
    }
    Ok(longest)
}

#[test]
fn many_writers_are_not_held_back_as_all_syncs_turn_slow() {
    let [few, many] = [12, 100].map(|it| longest_wait_as_syncs_turn_slow(it).unwrap());
    assert!(few < ms(5000), "the syncs alone take {few:?}");
    assert!(many < ms(5000), "a write waited for credit, and took {many:?}");
}

// A known issue: a lane lets only 128 in until it has seen that the wait is no queue.
#[test]
#[should_panic(expected = "a write waited for credit")]
fn hundreds_of_writers_to_one_lane_are_not_held_back_as_all_syncs_turn_slow() {
    let longest = longest_wait_as_syncs_turn_slow(1000).unwrap();
    assert!(longest < ms(5000), "a write waited for credit, and took {longest:?}");
}

/// The longest wait of 40 callers on all nodes, and of bursts of 85 writes of a block, once the
/// mirrors have come to be 240 ms apart.
fn longest_wait_after_a_delay(config: Config) -> Verdict<Duration> {
    let nodes = config.nodes;
    let mut sim = Sim::healthy(Config { seal_delay: ms(1), inspections: 0.0, ..config })?;
    sim.excuse(&OUTAGE);
    [S0, S1].into_iter().for_each(|it| sim.inject_after(ms(2000), Delay(it, 60)));
    let (mut calls, mut longest) = ([None; 41], Duration::ZERO);
    for step in 0..6000 {
        for (k, call) in calls.iter_mut().enumerate() {
            if let Some((_, began)) = call.filter(|&(it, _)| sim.result(it).is_none()) {
                longest = longest.max(sim.now() - began);
            } else if step % 40 == k {
                let addr = block(17 * k as u64 + 1);
                *call = Some((sim.call(k % nodes, addr, WRITE)?, sim.now()));
            } else if k == 40 && step % 800 == 600 {
                for _ in 0..85 {
                    *call = Some((sim.call(0, BLOCK, WRITE)?, sim.now()));
                }
            }
        }
        sim.run_for(ms(5))?;
    }
    Ok(longest)
}

#[test]
fn nor_does_credit_stay_at_one_write_for_each_of_many_nodes() -> Verdict {
    for (nodes, most_lanes) in [(4, 1), (8, 1), (20, 1), (8, 4)] {
        let homes = vec![[ServerId(0), ServerId(1)]; most_lanes];
        let config = Config { seed: 2, nodes, most_lanes, homes, ..config() };
        let longest = longest_wait_after_a_delay(config)?;
        assert!(longest < ms(5000), "{longest:?} with {nodes} nodes and {most_lanes} lanes");
    }
    Ok(())
}
