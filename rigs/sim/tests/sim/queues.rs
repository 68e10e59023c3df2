//! More calls than a link's window takes, which wait at their node.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Done, Host, Op, Sim, Verdict, ms};
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::{BlockAddr, ServerId, checksum};

use crate::script::*;

const DEPTH: u64 = 2000;
const WRITE: Op = Op::Write(Placement::Uncached);

/// Calls `ops` on one block amid a deep queue of writes. Tells how many later writes ended first.
fn overtaken_by(ops: &[Op]) -> Verdict<u64> {
    let mut sim = Sim::healthy(Config { inspections: 0.0, ..config() })?;
    sim.inject(&[Narrow(Host::Node(0), Some(10_000_000))])?;
    let writes = (1..=DEPTH).map(|number| sim.call(0, block(number), WRITE));
    let mut writes = writes.collect::<Verdict<VecDeque<_>>>()?;
    let calls = ops.iter().map(|&op| sim.call(0, BLOCK, op)).collect::<Verdict<Vec<_>>>()?;
    let mut ended = 0;
    while calls.iter().any(|&call| sim.result(call).is_none()) {
        sim.wait(writes.pop_front().expect("each is replaced"))?;
        writes.push_back(sim.call(0, block(1 + ended % DEPTH), WRITE)?);
        ended += 1;
    }
    sim.finish().map(|()| ended.saturating_sub(DEPTH))
}

#[test]
fn the_writes_of_one_block_go_through_a_deep_queue_together() {
    let later = overtaken_by(&[WRITE; 50]).unwrap();
    assert!(later < DEPTH / 4, "{later} later writes ended first");
}

#[test]
fn a_call_keeps_its_place_in_a_deep_queue_while_it_waits_for_its_blocks_earlier_calls() {
    let later = overtaken_by(&[WRITE, Op::Read].repeat(4)).unwrap();
    assert!(later < DEPTH / 2, "{later} later writes ended first");
}

/// Keeps `depth` random writes of `blocks` in flight for `span`. Tells how each ended, in order.
fn keep_writing(
    sim: &mut Sim,
    blocks: &[BlockAddr],
    (depth, span): (usize, Duration),
) -> Verdict<Vec<Done>> {
    sim.excuse(&OUTAGE);
    let (end, mut open, mut ends) = (sim.now() + span, Vec::new(), Vec::new());
    let mut picks = (0u64..).map(|it| checksum(&it.to_le_bytes()).0 as usize % blocks.len());
    while sim.now() < end {
        for pick in picks.by_ref().take(depth - open.len()) {
            open.push(sim.call(0, blocks[pick], WRITE)?);
        }
        sim.run_for(ms(10))?;
        open.retain(|&call| sim.result(call).inspect(|&done| ends.push(done)).is_none());
    }
    Ok(ends)
}

fn with_timeout(timeout: Duration) -> Config {
    let mut config = Config { inspections: 0.0, ..config() };
    config.node.timeout = timeout;
    config
}

#[test]
fn writes_of_few_blocks_that_a_link_cannot_carry_in_time_fail_without_effect() -> Verdict {
    for count in [8, 32, 256] {
        let mut sim = Sim::healthy(with_timeout(ms(3000)))?;
        sim.inject(&[Narrow(Host::Node(0), Some(2_500_000))])?;
        let ends =
            keep_writing(&mut sim, &Vec::from_iter((0..count).map(block)), (2048, ms(15_000)))?;
        let written = ends.iter().filter(|it| matches!(it, Done::Written(_))).count();
        let unknown =
            ends.iter().filter(|&&it| it == Done::Failed(Failure::OutcomeUnknown)).count();
        // The link carries 4,550 in that time.
        assert!(
            unknown == 0 && written > 4000,
            "{count} blocks: {written} written, {unknown} unknown"
        );
    }
    Ok(())
}

/// How many writes fail of a queue that the link carries in 2 s, with twice that time for each.
fn timeouts_with_lanes(lanes: usize) -> Verdict<usize> {
    let homes = vec![[ServerId(0), ServerId(1)]; 5];
    let mut sim = Sim::boot(Config { homes, ..with_timeout(ms(4000)) })?;
    for at in 0..2 {
        sim.inject(&[SetLanes(at, lanes), Crash(Host::Server(at)), Start(Host::Server(at))])?;
    }
    sim.await_health()?;
    sim.inject(&[Narrow(Host::Node(0), Some(2_500_000))])?;
    let ends = keep_writing(&mut sim, &Vec::from_iter((0..4000).map(block)), (600, ms(20_000)))?;
    Ok(ends.iter().filter(|it| matches!(it, Done::Failed(_))).count())
}

#[test]
fn no_write_times_out_of_a_queue_that_its_server_takes_in_half_the_timeout() {
    assert_eq!(timeouts_with_lanes(1).unwrap(), 0);
}

#[test]
fn nor_does_one_if_the_server_has_several_lanes() {
    assert_eq!(timeouts_with_lanes(4).unwrap(), 0, "writes time out");
}

#[test]
fn one_pause_fails_no_queued_write_that_still_has_time() -> Verdict {
    let mut sim = Sim::healthy(with_timeout(ms(2000)))?;
    sim.excuse(&OUTAGE);
    let calls = (0..1000).map(|number| sim.call(0, block(number), WRITE));
    let calls = calls.collect::<Verdict<Vec<_>>>()?;
    sim.run_for(ms(1))?;
    sim.inject(&[Freeze(Host::Node(0))])?;
    sim.run_for(ms(1200))?;
    sim.inject(&[Thaw(Host::Node(0))])?;
    for call in calls {
        assert!(matches!(sim.wait(call)?, Done::Written(_)));
    }
    Ok(())
}

/// The longest wait among 1,000 scans a second, while the node's round trip is each of these in turn.
fn longest_wait_through(
    round_trips: impl IntoIterator<Item = (u64, Duration)>,
) -> Verdict<Duration> {
    let mut sim = Sim::healthy(Config { inspections: 0.0, ..config() })?;
    // The caller judges the waits, and no call fails for this.
    sim.excuse(&[Failure::Forbidden]);
    let (mut open, mut longest, mut calls) = (VecDeque::new(), Duration::ZERO, 0);
    for (millis, span) in [(2, ms(1000))].into_iter().chain(round_trips) {
        sim.inject(&[Delay(Host::Node(0), millis / 2)])?;
        let end = sim.now() + span;
        while sim.now() < end {
            calls += 1;
            open.push_back((sim.call(0, block(calls % 8192), Op::Scan)?, sim.now()));
            sim.run_for(ms(1))?;
            while open.pop_front_if(|it| sim.result(it.0).is_some()).is_some() {}
            longest = longest.max(open.front().map_or(Duration::ZERO, |it| sim.now() - it.1));
        }
    }
    Ok(longest)
}

/// A round trip that gains 10 ms after each `gap`, up to `last`, and then stays.
fn growing((last, gap): (u64, u64)) -> Vec<(u64, Duration)> {
    (1..=last / 10).map(|it| (10 * it, ms(gap))).chain([(last, ms(8000))]).collect()
}

#[test]
fn calls_do_not_pile_up_when_the_route_grows_suddenly_or_by_degrees() -> Verdict {
    let sudden = [40, 70, 90, 110, 130, 170, 250].map(|it| vec![(it, ms(15_000))]);
    let twice = vec![(100, ms(3000)), (220, ms(12_000))];
    let gradual = [(300, 1000), (150, 200), (150, 400)].map(growing);
    for route in sudden.into_iter().chain([twice]).chain(gradual) {
        let longest = longest_wait_through(route.clone())?;
        assert!(longest < ms(5000), "{longest:?} with {route:?}");
    }
    Ok(())
}

#[test]
fn nor_do_they_on_a_longer_route_that_varies() -> Verdict {
    for (least, most) in [(80, 140), (140, 200), (150, 180)] {
        let draw = |it: u64| least + checksum(&it.to_le_bytes()).0 % (most - least + 1);
        let longest = longest_wait_through((0..150).map(|it| (draw(it), ms(100))))?;
        assert!(longest < ms(5000), "{longest:?} with {least} to {most} ms");
    }
    Ok(())
}

/// A known issue: while it grows that fast, each trial of a larger window seems to make a queue.
#[test]
#[should_panic(expected = "a call waited")]
fn nor_do_they_while_it_grows_by_50_ms_a_second() {
    let longest = longest_wait_through(growing((300, 200))).unwrap();
    assert!(longest < ms(5000), "a call waited {longest:?}");
}
