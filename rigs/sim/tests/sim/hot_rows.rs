//! Pipelined writes, updates and turns.

use std::time::Duration;

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{self, *};
use onecopy_sim::{Config, Done, Ending, Function, Host, Load, Op, Sim, Verdict, ms, run_seed};
use onecopy_wire::Version;
use onecopy_wire::sequence::{LONGEST_TURN, TURN};
use onecopy_wire::session::Placement::{self, Keep};

use crate::guards::needs;
use crate::script::*;

const QUICK: Op = update(Duration::from_micros(5), Ending::Write);
/// A turn, and the tick that ends it.
const LOST_TURN: Duration = TURN.saturating_add(ms(40));

const fn update(time: Duration, ending: Ending) -> Op {
    Op::Update(Function { time, ending })
}

/// A cluster whose nodes are all connected, and have heard that of each other.
fn calm(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config)?;
    sim.run_for(ms(2000)).map(|()| sim)
}

/// Makes the calls at once, and tells how long it takes until all have written.
fn time_writes(sim: &mut Sim, calls: impl IntoIterator<Item = (usize, Op)>) -> Verdict<Duration> {
    let began = sim.now();
    let calls = calls.into_iter().map(|(node, op)| sim.call(node, BLOCK, op));
    for call in calls.collect::<Verdict<Vec<_>>>()? {
        assert!(matches!(sim.wait(call)?, Done::Written(_)));
    }
    Ok(sim.now() - began)
}

fn seeds_need(guard: Guard, promise: Promise) {
    let breaks = |&seed: &u64| run_seed(seed, false).is_err_and(|it| it.promise == promise);
    let seed = guard.without(|| (0..3000).find(breaks)).expect("no check missed the guard");
    run_seed(seed, false).unwrap();
}

#[test]
fn a_nodes_writes_and_updates_of_a_block_share_commits() {
    let slow_disks = Config { sync_delay: ms(10), ..config() };
    for op in [Op::Write(Keep), QUICK] {
        let mut sim = calm(slow_disks.clone()).unwrap();
        let one_by_one: Duration = (0..32).map(|_| time_writes(&mut sim, [(0, op)]).unwrap()).sum();
        assert!(time_writes(&mut sim, [(0, op); 32]).unwrap() < one_by_one / 5);
        sim.finish().unwrap();
    }
}

#[test]
fn updates_from_several_nodes_each_run_once() {
    for_each_timing(20, |config| {
        let mut sim = calm(config)?;
        time_writes(&mut sim, (0..30).map(|call| (call % 3, QUICK)))?;
        assert_eq!(sim.function_runs(), 30);
        sim.finish()
    })
    .unwrap();
}

#[test]
fn a_batch_keeps_its_turn_while_a_narrow_link_takes_one_write_at_a_time() {
    let mut sim = calm(Config { backed_up_bytes: 0, sync_delay: ms(10), ..config() }).unwrap();
    time_writes(&mut sim, (0..60).map(|call| (call % 2, QUICK))).unwrap();
    assert_eq!(sim.function_runs(), 60);
}

#[test]
fn a_write_never_passes_one_that_was_turned_away() {
    seeds_need(Guard::WriteAwaitsPredecessor, InOrder);
}

#[test]
fn a_grant_that_crosses_a_later_write_is_given_back() {
    seeds_need(Guard::CrossedGrantIsReleased, Fresh);
}

#[test]
fn an_update_that_has_lost_its_turn_overwrites_nothing() {
    needs(Guard::UpdateFollowsWhatItRead, Fresh, || {
        let mut sim = calm(config())?;
        let slow = sim.call(0, BLOCK, update(ms(300), Ending::Write))?;
        sim.run_to(|sim| sim.function_runs() == 1)?;
        time_writes(&mut sim, [(1, QUICK)])?;
        sim.wait(slow)?;
        assert_eq!(sim.function_runs(), 3);
        sim.finish()
    });
}

#[test]
fn a_retried_update_applies_once_however_it_names_what_it_read() {
    needs(Guard::UpdateReceiptHasNoCondition, Once, || {
        for_each_timing(20, |config| {
            let mut sim = calm(config)?;
            let first = sim.call(0, BLOCK, QUICK)?;
            let second = sim.call(0, BLOCK, update(Duration::from_micros(200), Ending::Write))?;
            sim.wait(first)?;
            sim.inject(&[Isolate(Host::Node(0))])?;
            sim.run_for(ms(50))?;
            sim.read(1, BLOCK)?;
            sim.inject(&[Reset(Host::Node(0)), Rejoin(Host::Node(0))])?;
            sim.wait(second).map(drop)
        })
    });
}

#[test]
fn an_update_whose_predecessor_timed_out_asks_before_it_runs_again() {
    needs(Guard::UpdateAsksBeforeNewTry, Once, || {
        let mut config = Config { sync_delay: ms(10), ..config() };
        config.node.timeout = ms(6000);
        let mut sim = calm(config)?;
        sim.excuse(&OUTAGE);
        // The first has used much of its time when the two are sent.
        sim.inject(&[Isolate(Host::Node(0))])?;
        let first = sim.call(0, BLOCK, QUICK)?;
        sim.run_for(ms(1900))?;
        let second = sim.call(0, BLOCK, QUICK)?;
        sim.inject(&[Rejoin(Host::Node(0))])?;
        sim.run_to(|sim| sim.function_runs() == 2)?;
        sim.run_for(ms(1))?;
        sim.inject(&[Isolate(Host::Node(0))])?;
        assert!(matches!(sim.wait(first)?, Done::Failed(_)));
        sim.read(1, BLOCK)?;
        sim.inject(&[Rejoin(Host::Node(0))])?;
        assert!(matches!(sim.wait(second)?, Done::Written(_)));
        sim.finish()
    });
}

#[test]
fn an_update_that_declines_has_read_a_current_version() {
    seeds_need(Guard::DeclinedUpdateIsConfirmed, Fresh);
}

#[test]
fn a_stuck_function_costs_writers_one_turn_and_readers_nothing() {
    let faults = [None, Some(Freeze(Host::Node(0))), Some(Crash(Host::Node(0)))];
    for (seed, fault) in (0..60).zip(faults.into_iter().cycle()) {
        let mut sim = calm(Config { seed, ..config() }).unwrap();
        sim.call(0, BLOCK, update(ms(900), Ending::Write)).unwrap();
        sim.run_to(|sim| sim.function_runs() == 1).unwrap();
        sim.inject(fault.as_slice()).unwrap();
        let (began, nodes) = (sim.now(), if fault.is_some() { 1..3 } else { 0..3 });
        let waiting = Vec::from_iter(nodes.clone().map(|it| sim.call(it, BLOCK, QUICK).unwrap()));
        for node in nodes {
            sim.perform(node, BLOCK, Op::Scan).unwrap();
        }
        assert!(sim.now() - began < ms(10));
        time_writes(&mut sim, [(2, Op::Write(Keep))]).unwrap();
        assert!(waiting.into_iter().all(|call| matches!(sim.wait(call), Ok(Done::Written(_)))));
        assert!(sim.now() - began < LOST_TURN);
    }
}

#[test]
fn a_function_that_panics_holds_up_nobody() -> Verdict {
    let time_after = |ending, config| {
        let mut sim = calm(config)?;
        sim.call(0, BLOCK, update(ms(1), ending))?;
        time_writes(&mut sim, [(0, QUICK), (1, QUICK)])
    };
    for_each_timing(60, |config| {
        assert!(time_after(Ending::Panic, with_near_witness(config.clone()))? < ms(20));
        // The usual witness may take longer than that by itself, as a function that declines shows.
        let limit = ms(20).max(time_after(Ending::Decline, config.clone())?).min(TURN / 2);
        assert!(time_after(Ending::Panic, config)? <= limit);
        Ok(())
    })
}

/// Each of `nodes` has a caller who writes the block in a loop. Gives each one's successes, and the
/// calls that all made. No turn may run out meanwhile.
fn contend(sim: &mut Sim, nodes: &[usize], updaters: usize) -> Verdict<(Vec<u32>, u64)> {
    let first = |caller| if caller < updaters { QUICK } else { Op::Read };
    let calls = nodes.iter().enumerate().map(|(at, &node)| sim.call(node, BLOCK, first(at)));
    let mut calls: Vec<OpId> = calls.collect::<Verdict<_>>()?;
    let (mut wins, mut losses) = (vec![0; nodes.len()], 0);
    while wins.iter().sum::<u32>() < 100 * nodes.len() as u32 {
        let began = sim.now();
        sim.run_to(|sim| calls.iter().any(|&call| sim.result(call).is_some()))?;
        assert!(sim.now() - began < TURN * 9 / 10, "a turn has run out: {:?}", sim.now() - began);
        for (caller, call) in calls.iter_mut().enumerate() {
            let Some(done) = sim.result(*call) else { continue };
            wins[caller] += u32::from(matches!(done, Done::Written(_)));
            losses += u64::from(matches!(done, Done::Conflict(_)));
            let op = if let Done::Read(at, _) = done { Op::WriteIf(at) } else { first(caller) };
            *call = sim.call(nodes[caller], BLOCK, op)?;
        }
    }
    Ok((wins, losses))
}

#[test]
fn contenders_get_their_share_with_few_conflicts() {
    let (alone, apart, both) = ([0; 8], [0, 1, 2, 3, 4, 5], [0, 1, 2, 0, 1, 2, 0, 1, 2]);
    for nodes in [&alone[..], &apart, &both] {
        for updaters in [0, nodes.len()] {
            let mut sim = calm(Config { nodes: 6, ..config() }).unwrap();
            let (wins, losses) = contend(&mut sim, nodes, updaters).unwrap();
            assert!(wins.iter().all(|&wins| wins > 80), "{nodes:?} won {wins:?}");
            assert!(losses < 300 * nodes.len() as u64, "{nodes:?} lost {losses} times");
        }
    }
}

#[test]
fn updates_and_conditional_writes_starve_each_other_nowhere() {
    for nodes in [&[0; 6], &[0, 1, 2, 3, 4, 5], &[0, 1, 2, 0, 1, 2]] {
        let mut sim = calm(with_near_witness(Config { nodes: 6, ..config() })).unwrap();
        let began = sim.now();
        let (wins, _) = contend(&mut sim, nodes, 3).unwrap();
        assert!(wins.iter().all(|&wins| wins > 15), "{nodes:?} won {wins:?}");
        assert!(sim.now() - began < ms(2000), "turns have run out: {:?}", sim.now() - began);

        let mut sim = calm(Config { nodes: 6, ..config() }).unwrap();
        let (wins, _) = contend(&mut sim, nodes, 3).unwrap();
        assert!(wins.iter().all(|&wins| wins > 15), "{nodes:?} won {wins:?} with a far witness");
    }
}

/// The node asks for its next turn before it hears that the slow update has lost.
#[test]
fn a_slow_update_gets_a_longer_turn_though_quick_ones_keep_asking_first() -> Verdict {
    let mut sim = calm(with_near_witness(config()))?;
    let slow = sim.call(0, BLOCK, update(TURN + ms(50), Ending::Write))?;
    let quick = sim.call(0, BLOCK, QUICK)?;
    for _ in 0..80 {
        sim.call(0, BLOCK, QUICK)?;
        sim.call(1, BLOCK, update(ms(60), Ending::Write))?;
        sim.run_for(ms(100))?;
    }
    assert!(matches!([sim.wait(slow)?, sim.wait(quick)?], [Done::Written(_), Done::Written(_)]));
    Ok(())
}

/// Node 0 queues these calls while two other nodes keep the block busy with slow updates.
fn queue_behind_updates(ops: &[Op]) -> Verdict {
    for_each_timing(8, |config| {
        let mut sim = calm(config)?;
        let slow = update(ms(80), Ending::Write);
        let mut updates =
            Vec::from_iter([1, 2].map(|node| (node, sim.call(node, BLOCK, slow).unwrap())));
        sim.run_for(ms(10)).unwrap();
        let began = sim.now();
        let calls = Vec::from_iter(ops.iter().map(|&op| sim.call(0, BLOCK, op).unwrap()));
        while sim.now() - began < ms(4500) {
            for (node, call) in &mut updates {
                sim.wait(*call).unwrap();
                *call = sim.call(*node, BLOCK, slow).unwrap();
            }
        }
        assert!(calls.iter().all(|&call| sim.result(call).is_some()), "a write waited");
        Ok(())
    })
}

#[test]
fn a_nodes_queued_writes_of_a_contended_block_do_not_each_wait_for_a_turn() -> Verdict {
    queue_behind_updates(&[Op::Write(Keep); 100])
}

#[test]
fn nor_do_they_with_reads_between_them() -> Verdict {
    queue_behind_updates(&[Op::Write(Keep), Op::Read].repeat(50))
}

/// Each of `writers` queues `ops` while one more node updates the block in a loop. Gives the time
/// until all have ended, and the longest that an update took.
fn crowd(writers: usize, ops: &[Op], update: Op) -> Verdict<(Duration, Duration)> {
    let config = Config { nodes: writers + 1, sync_delay: ms(10), ..config() };
    let mut sim = calm(with_near_witness(config))?;
    let mut updating = sim.call(writers, BLOCK, update)?;
    sim.run_to(|sim| sim.function_runs() == 1)?;
    let calls = (0..writers).flat_map(|node| ops.iter().map(move |&op| (node, op)));
    let calls = calls.map(|(node, op)| sim.call(node, BLOCK, op)).collect::<Verdict<Vec<_>>>()?;
    let (began, mut longest) = (sim.now(), Duration::ZERO);
    while calls.iter().any(|&call| sim.result(call).is_none()) {
        let called = sim.now();
        assert!(matches!(sim.wait(updating)?, Done::Written(_)));
        longest = longest.max(sim.now() - called);
        updating = sim.call(writers, BLOCK, update)?;
    }
    Ok((sim.now() - began, longest))
}

#[test]
fn the_batches_of_many_nodes_do_not_each_take_a_whole_turn() -> Verdict {
    for update in [QUICK, update(ms(80), Ending::Write)] {
        let (all, longest_update) = crowd(24, &[Op::Write(Keep), Op::Scan].repeat(16), update)?;
        assert!(longest_update < ms(500) && all < ms(5000), "{longest_update:?}, {all:?}");
    }
    Ok(())
}

#[test]
fn the_queued_writes_of_many_nodes_do_not_each_wait_for_a_turn() {
    let (all, _) = crowd(8, &[Op::Write(Keep); 100], update(ms(80), Ending::Write)).unwrap();
    assert!(all < ms(5000));
}

#[test]
fn a_nodes_writes_of_a_block_share_commits_with_reads_between_them() {
    let mut sim = calm(Config { sync_delay: ms(100), ..config() }).unwrap();
    let began = sim.now();
    let ops = [Op::Write(Keep), Op::Read].repeat(80);
    for call in Vec::from_iter(ops.into_iter().map(|op| sim.call(0, BLOCK, op).unwrap())) {
        assert!(matches!(sim.wait(call).unwrap(), Done::Written(_) | Done::Read(..)));
    }
    assert!(sim.now() - began < ms(5000));
}

#[test]
fn so_do_its_updates() -> Verdict {
    let mut sim = calm(Config { sync_delay: ms(100), ..config() })?;
    let updates = Vec::from_iter((0..80).map(|_| sim.call(0, BLOCK, update(ms(1), Ending::Write))));
    for _ in 0..200 {
        sim.call(0, BLOCK, Op::Scan)?;
        sim.run_for(ms(1))?;
    }
    for update in updates {
        assert!(matches!(sim.wait(update?)?, Done::Written(_)));
    }
    sim.finish()
}

#[test]
fn a_contender_gives_the_turn_back_though_its_race_ends_while_it_waits() -> Verdict {
    for_each_timing(60, race_ends_in_line)
}

fn race_ends_in_line(config: Config) -> Verdict {
    let mut sim = calm(with_near_witness(Config { sync_delay: ms(10), ..config }))?;
    let old = Op::WriteIf(sim.write(1, BLOCK, Keep)?);
    sim.write(1, BLOCK, Keep)?;
    for _ in 0..3 {
        assert!(matches!(sim.perform(0, BLOCK, old)?, Done::Conflict(_)));
    }
    sim.run_for(ms(950))?;
    sim.inject(&[StallSyncs(0)])?;
    sim.call(1, BLOCK, Op::Write(Keep))?;
    sim.run_for(ms(10))?;
    let contender = sim.call(0, BLOCK, old)?;
    sim.run_for(ms(100))?;
    sim.inject(&[ResumeDisk(0)])?;
    assert!(matches!(sim.wait(contender)?, Done::Conflict(_)));
    // Only the line is timed, as a commit alone may meet a slow flush that outlasts a turn.
    sim.call(1, BLOCK, QUICK)?;
    assert!(sim.run_until(TURN / 4, |sim| sim.function_runs() == 1)?);
    sim.finish()
}

/// How long another node's update waits after a loser has been given the turn.
fn wait_after_a_loss(concedes: bool) -> Verdict<Duration> {
    let mut sim = calm(config())?;
    let old = Op::WriteIf(sim.write(1, BLOCK, Keep)?);
    sim.write(1, BLOCK, Keep)?;
    for _ in 0..4 {
        sim.perform(0, BLOCK, old)?;
    }
    if concedes {
        sim.concede(0, BLOCK)?;
    }
    let began = sim.now();
    sim.call(2, BLOCK, QUICK)?;
    sim.run_to(|sim| sim.function_runs() == 1)?;
    let wait = sim.now() - began;
    sim.finish().map(|()| wait)
}

#[test]
fn a_loser_that_concedes_is_not_waited_for() -> Verdict {
    let (conceded, silent) = (wait_after_a_loss(true)?, wait_after_a_loss(false)?);
    assert!(conceded + ms(1) < silent, "{conceded:?} against {silent:?}");
    Ok(())
}

#[test]
fn a_loser_whose_primary_is_gone_waits_for_no_new_turn() -> Verdict {
    let mut sim = calm(config())?;
    let old = Op::WriteIf(sim.write(1, BLOCK, Keep)?);
    sim.write(1, BLOCK, Keep)?;
    for _ in 0..3 {
        sim.perform(0, BLOCK, old)?;
    }
    sim.call(2, BLOCK, update(ms(90), Ending::Write))?;
    sim.run_to(|sim| sim.function_runs() == 1)?;
    let loser = sim.call(0, BLOCK, old)?;
    sim.run_for(ms(30))?;
    assert_eq!(sim.result(loser), None);
    sim.inject(&[LoseLeader, Crash(S0)])?;
    sim.run_for(ms(1000))?;
    assert!(matches!(sim.result(loser), Some(Done::Conflict(_))));
    sim.finish()
}

/// A cluster whose nodes are all `round_trip` milliseconds from the servers.
fn distant(config: Config, round_trip: u64) -> Verdict<Sim> {
    let nodes = 0..config.nodes;
    let mut sim = calm(config)?;
    // By degrees, as a sudden delay is a silence.
    for millis in [round_trip / 4, round_trip / 2] {
        sim.inject(&Vec::from_iter(nodes.clone().map(|it| Delay(Host::Node(it), millis))))?;
        sim.run_for(ms(1000))?;
    }
    Ok(sim)
}

/// Each node repeats its calls for 12 s, and follows a read with a write on that condition.
/// Tells how often each wrote. The simulator holds every call to 5 s.
fn repeat_calls(sim: &mut Sim, scripts: &[&[Op]]) -> Verdict<Vec<u32>> {
    let (mut calls, mut wins) = (vec![None; scripts.len()], vec![0; scripts.len()]);
    for _ in 0..1200 {
        for (node, call) in calls.iter_mut().enumerate() {
            match call.map(|it| sim.result(it)) {
                Some(None) => {}
                Some(Some(Done::Read(at, _))) => {
                    *call = Some(sim.call(node, BLOCK, Op::WriteIf(at))?);
                }
                done => {
                    wins[node] += u32::from(matches!(done, Some(Some(Done::Written(_)))));
                    for &op in scripts[node] {
                        *call = Some(sim.call(node, BLOCK, op)?);
                    }
                }
            }
        }
        sim.run_for(ms(10))?;
    }
    Ok(wins)
}

#[test]
fn writes_from_further_away_than_a_turn_lasts_get_past_updates() -> Verdict {
    let write = Op::Write(Keep);
    for round_trip in [130, 200, 400] {
        for (writers, script) in [(1, &[write][..]), (5, &[write]), (3, &[write; 8])] {
            let mut sim = distant(Config { nodes: writers + 1, ..config() }, round_trip)?;
            let scripts = [vec![&[QUICK][..]], vec![script; writers]].concat();
            let wins = repeat_calls(&mut sim, &scripts)?;
            assert!(wins.iter().all(|&wins| wins >= 2), "{wins:?} at {round_trip} ms");
            sim.finish()?;
        }
    }
    Ok(())
}

#[test]
fn distant_loops_of_conditional_writes_all_win() {
    for seed in 0..10 {
        let mut sim = distant(Config { seed, nodes: 5, ..config() }, 200).unwrap();
        let wins = repeat_calls(&mut sim, &[&[Op::Read][..]; 5]).unwrap();
        assert!(wins.iter().all(|&wins| wins > 0), "a loop starved: {wins:?}");
    }
}

#[test]
fn a_distant_loop_of_conditional_writes_wins_beside_updates() {
    for seed in 0..10 {
        let mut sim = distant(Config { seed, ..config() }, 200).unwrap();
        let wins = repeat_calls(&mut sim, &[&[QUICK], &[QUICK], &[Op::Read]]).unwrap();
        assert!(wins[2] > 0, "the loop starved: {wins:?}");
    }
}

#[test]
fn many_distant_writers_and_a_near_update_all_end_in_time() {
    for seed in 0..40 {
        let mut sim = distant(Config { seed, nodes: 17, ..config() }, 380).unwrap();
        sim.inject(&[Delay(Host::Node(0), 0)]).unwrap();
        let scripts = [vec![&[QUICK][..]], vec![&[Op::Write(Keep)][..]; 16]].concat();
        repeat_calls(&mut sim, &scripts).expect("a call waited");
    }
}

#[test]
fn many_slow_updates_of_one_block_all_end_in_time() {
    let config = Config { nodes: 4, sync_delay: ms(20), network_delay: ms(10), ..config() };
    let calls = (0..160).map(|call| (call % 4, update(ms(6), Ending::Write)));
    time_writes(&mut calm(config).unwrap(), calls).expect("a call waited");
}

#[test]
fn a_distant_writer_that_freezes_in_its_longer_turn_costs_a_second_at_most() -> Verdict {
    for (seed, frozen_after) in (0..300).map(|it| (it / 10, it % 10 * 200)) {
        let mut sim = calm(Config { seed, ..config() })?;
        sim.inject(&[Delay(Host::Node(0), 200)])?;
        sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
        let began = sim.now();
        let slow = update(ms(60), Ending::Write);
        while sim.now() - began < ms(frozen_after) {
            time_writes(&mut sim, [(1, slow), (2, slow)])?;
        }
        sim.inject(&[Freeze(Host::Node(0))])?;
        for _ in 0..4 {
            let wait = time_writes(&mut sim, [(1, QUICK), (2, QUICK)])?;
            assert!(wait < LONGEST_TURN + ms(100), "{wait:?} in timing {seed}");
        }
    }
    Ok(())
}

#[test]
fn nodes_that_freeze_together_in_line_do_not_each_get_a_turn() -> Verdict {
    const FROZEN: usize = 40;
    for last in [QUICK, Op::Write(Keep)] {
        let mut sim = calm(Config { nodes: FROZEN + 2, ..config() })?;
        sim.excuse(&OUTAGE);
        sim.call(1, BLOCK, update(ms(80), Ending::Write))?;
        sim.run_to(|sim| sim.function_runs() == 1)?;
        for node in 2..FROZEN + 2 {
            sim.call(node, BLOCK, QUICK)?;
        }
        sim.run_for(ms(20))?;
        sim.inject(&Vec::from_iter((2..FROZEN + 2).map(|it| Freeze(Host::Node(it)))))?;
        let wait = time_writes(&mut sim, [(0, last)])?;
        assert!(wait < LONGEST_TURN, "{wait:?}");
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_write_that_is_given_up_in_line_never_lands_on_a_later_one() {
    needs(Guard::ChallengeAfterLine, NotLate, || {
        let mut sim = calm(config())?;
        sim.excuse(&OUTAGE);
        let slow = sim.call(1, BLOCK, update(ms(50), Ending::Write))?;
        sim.run_to(|sim| sim.function_runs() == 1)?;
        sim.call(0, BLOCK, Op::Write(Keep))?;
        sim.run_for(ms(10))?;
        sim.inject(&[PowerCut(Host::Node(0))])?;
        sim.wait(slow)?;
        sim.run_for(ms(3000))?;
        sim.read(2, BLOCK)?;
        sim.finish()
    });
}

#[test]
fn near_and_distant_callers_are_served_in_the_order_that_they_came() -> Verdict {
    for_each_timing(20, |config| {
        let mut sim = distant(Config { nodes: 5, ..config }, 200)?;
        sim.inject(&[0, 2, 4].map(|node| Delay(Host::Node(node), 0)))?;
        // So that it knows its distance.
        sim.read(1, block(1))?;
        sim.run_for(ms(1000))?;
        let slow = update(ms(60), Ending::Write);
        let mut calls = Vec::new();
        for (node, op) in [(0, slow); 8].into_iter().chain([
            (1, QUICK),
            (2, QUICK),
            (3, Op::Write(Keep)),
            (4, QUICK),
        ]) {
            calls.push(sim.call(node, BLOCK, op)?);
            sim.run_for(ms([0, 120, 0, 120, 0][node]))?;
        }
        let versions = calls.into_iter().map(|call| match sim.wait(call) {
            Ok(Done::Written(version)) => version,
            other => panic!("{other:?}"),
        });
        assert!(Vec::from_iter(versions).is_sorted());
        assert_eq!(sim.function_runs(), 11);
        Ok(())
    })
}

/// Each of four nodes has 16 callers who update the block in a loop, one who writes it and four who
/// read it. Gives the longest wait, if `paused` stands still for half a second meanwhile.
fn longest_wait_across_pause(config: Config, paused: Host) -> Verdict<Duration> {
    let pause = 1000 + config.seed * 7;
    let mut sim = calm(Config { nodes: 4, sync_delay: ms(20), network_delay: ms(10), ..config })?;
    let op = |caller| match caller / 4 {
        0 => Op::Write(Keep),
        1..=4 => Op::Scan,
        _ => update(ms(6), Ending::Write),
    };
    let mut calls = [None; 84];
    let mut longest = Duration::ZERO;
    for millis in 0..4500 {
        for (caller, call) in calls.iter_mut().enumerate() {
            match *call {
                Some((id, began)) if sim.result(id).is_none() => {
                    longest = longest.max(sim.now() - began)
                }
                _ => *call = Some((sim.call(caller % 4, BLOCK, op(caller))?, sim.now())),
            }
        }
        sim.inject((millis == pause).then_some(Freeze(paused)).as_slice())?;
        sim.inject((millis == pause + 500).then_some(Thaw(paused)).as_slice())?;
        sim.run_for(ms(1))?;
    }
    Ok(longest)
}

#[test]
fn a_pause_costs_the_callers_of_a_slow_host_at_most_one_more_round() -> Verdict {
    for paused in [Host::Node(0), S0, S1] {
        for_each_timing(3, |config| {
            let longest = longest_wait_across_pause(config, paused)?;
            assert!(longest < ms(3000), "{longest:?} with {paused:?} paused");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_loop_whose_rivals_have_gone_waits_only_for_its_writes() -> Verdict {
    let mut sim = calm(config())?;
    contend(&mut sim, &[0, 0, 1, 2], 0)?;
    sim.run_for(ms(200))?;
    for round in 0..200 {
        let began = sim.now();
        let (version, _) = sim.read(0, BLOCK)?;
        // At first the block is still shared, and so stays in storage RAM.
        assert!(round < 100 || sim.now() == began);
        let (writes, call) = (sim.counters(0).writes, sim.call(0, BLOCK, Op::WriteIf(version))?);
        sim.run_to(|sim| sim.counters(0).writes > writes)?;
        let committed = sim.now();
        assert!(matches!(sim.wait(call)?, Done::Written(_)));
        assert!(sim.now() - committed < ms(2));
    }
    sim.finish()
}

/// Each of five distant nodes has an updater, two loops of conditional writes, and a caller who
/// queues `script` again and again. Tells how often each of those three kinds wrote.
fn mixed_callers(script: &[Op]) -> Verdict<[u32; 3]> {
    mixed_callers_paced(config(), script, None)
}

/// With a `period` in milliseconds, the script is queued that often, and nobody waits for it.
fn mixed_callers_paced(config: Config, script: &[Op], period: Option<u32>) -> Verdict<[u32; 3]> {
    let scripts = [&[QUICK][..], &[Op::Read], script];
    let kinds = (0..5).flat_map(|node| [0, 1, 1, 2].map(|kind| (node, kind, None)));
    let (mut callers, mut wins) = (Vec::from_iter(kinds), [0; 3]);
    let mut sim = distant(Config { nodes: 5, ..config }, 60)?;
    for millis in 0..20_000 {
        for (node, kind, call) in &mut callers {
            let done = call.map(|it| sim.result(it));
            wins[*kind] += u32::from(matches!(done, Some(Some(Done::Written(_)))));
            let next = match done {
                _ if *kind == 2 && period.is_some_and(|it| millis % it == 0) => script,
                _ if *kind == 2 && period.is_some() => &[],
                Some(None) => &[],
                Some(Some(Done::Read(at, _))) => &[Op::WriteIf(at)][..],
                _ => scripts[*kind],
            };
            for &op in next {
                let id = sim.call(*node, BLOCK, op)?;
                *call = (*kind != 2 || period.is_none()).then_some(id);
            }
        }
        sim.run_for(ms(1))?;
    }
    sim.finish().map(|()| wins)
}

#[test]
fn a_nodes_later_writes_do_not_keep_passing_its_update_while_its_other_callers_race() {
    let script = [Op::Scan, Op::Discard, Op::WriteIf(Version(1)), Op::Write(Keep)].repeat(5);
    needs(Guard::WritesPassUpdateOnce, Progress, || {
        for_each_timing(8, |config| mixed_callers_paced(config, &script, Some(200)).map(drop))
    });
}

#[test]
fn and_those_callers_still_win() {
    let wins = mixed_callers(&[Op::Write(Keep); 10]).unwrap();
    assert!(wins.iter().all(|&wins| wins >= 20), "{wins:?}");
}

#[test]
fn they_win_though_a_caller_on_their_own_node_writes_again_at_once() {
    let mix = [Op::Scan, Op::Discard, Op::WriteIf(Version(1)), Op::Write(Keep)].repeat(5);
    for script in [&[Op::Write(Keep)][..], &mix] {
        let wins = mixed_callers(script).unwrap();
        assert!(wins.iter().all(|&wins| wins >= 20), "{wins:?}");
    }
}

#[test]
fn no_caller_waits_long_behind_its_nodes_settles_and_writes_of_a_hot_block() {
    mixed_callers(&[Op::Settle, Op::Write(Keep)].repeat(8)).unwrap();
}

/// Five nodes race for one block through a failover that takes most of the time which a call has.
#[test]
fn the_result_of_a_write_that_has_waited_through_a_failover_is_not_held_back() -> Verdict {
    for_each_timing(100, |config| {
        let mut sim = calm(Config { nodes: 5, network_delay: ms(4), inspections: 0.0, ..config })?;
        let load = Load { blocks: 1, callers: 4, burst: 2, ..Load::default() };
        sim.set_load(Some(Load { mix: [5, 1, 11, 10, 1, 3], retries: 0.8, ..load }));
        sim.run_for(ms(3000))?;
        sim.inject(&[LoseLeader, Crash(S0)])?;
        sim.inject_after(ms(4300), Start(Host::Coordinators));
        sim.run_for(ms(8000))
    })
}
