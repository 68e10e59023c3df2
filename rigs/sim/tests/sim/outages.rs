//! Servers, nodes and coordinators that stop, pause or are cut off.

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::LEASE;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Done, Fault, Host, Load, Op, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::inspect::Duty;
use onecopy_wire::receipts::Receipts;
use onecopy_wire::session::{Failure, Placement, Source};

use crate::script::*;

const N0: Host = Host::Node(0);

#[test]
fn a_primary_cut_off_with_one_node_gives_it_nothing_old() -> Verdict {
    let rest = [S1, Host::Node(1), Host::Node(2), Host::Coordinators];
    let apart = [S0, N0].map(|near| rest.map(|far| [Cut(near, far), Cut(far, near)]));
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&OUTAGE);
    sim.write(0, block(0), Placement::Keep)?;
    sim.write(0, block(1), Placement::Evict)?;
    sim.inject(apart.as_flattened().as_flattened())?;
    for addr in [block(0), block(1)] {
        sim.write(1, addr, Placement::Uncached)?;
        let read = sim.call(0, addr, Op::Read)?;
        sim.run_for(ms(500))?;
        assert_eq!(sim.result(read), None);
    }
    sim.finish()
}

#[test]
fn a_primary_frozen_with_one_node_gives_it_nothing_old() -> Verdict {
    for_each_timing(10, |config| {
        let mut sim = Sim::healthy(config)?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[Freeze(S0), Freeze(N0)])?;
        let version = sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[Thaw(S0), Thaw(N0)])?;
        assert_eq!(sim.read(0, BLOCK)?.0, version);
        sim.finish()
    })
}

#[test]
fn service_resumes_unaided_after_renewals_are_lost() -> Verdict {
    for_each_timing(20, |config| {
        let host = [N0, S1][config.seed as usize % 2];
        let mut sim = busy(config, Load::default())?;
        sim.inject(&[Silence(host)])?;
        sim.run_for(ms(6000))?;
        sim.finish()
    })
}

#[test]
fn a_server_that_vanishes_without_a_reset_leaves_the_map() -> Verdict {
    for (gone, left) in [(S0, S1), (S1, S0)] {
        let mut sim = busy(config(), Load::default())?;
        sim.inject(&[PowerCut(gone)])?;
        sim.run_for(ms(5000))?;
        assert_eq!(sim.in_sync(), [left]);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_dead_or_frozen_node_delays_others_by_one_lease() -> Verdict {
    for fault in [Crash(N0), PowerCut(N0), Freeze(N0), Isolate(N0)] {
        let mut sim = Sim::healthy(config())?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[fault])?;
        let began = sim.now();
        sim.write(1, BLOCK, Placement::Keep)?;
        assert!(sim.now() - began < LEASE + ms(100), "{fault:?}");
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn database_caches_stay_warm_through_a_failover_and_the_hand_back() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    let version = sim.write(0, BLOCK, Placement::Keep)?;
    sim.inject(&[Crash(S0)])?;
    sim.run_for(ms(4000))?;
    assert_eq!(sim.read(0, BLOCK)?, (version, Source::Local));
    sim.write(1, block(1), Placement::Evict)?;
    sim.repair()?;
    sim.await_health()?;
    sim.run_for(ms(1000))?;
    assert_eq!(sim.read(0, BLOCK)?, (version, Source::Local));
    assert_eq!(sim.read(2, block(1))?.1, Source::Ram);
    sim.finish()
}

#[test]
fn a_busy_cluster_waits_while_every_coordinator_is_down_and_then_goes_on() -> Verdict {
    for_each_timing(10, |config| {
        let stop = [Crash, PowerCut][config.seed as usize % 2];
        let mut sim = busy(config, Load::default())?;
        sim.excuse(&OUTAGE);
        sim.inject(&[stop(Host::Coordinators)])?;
        sim.run_for(ms(20_000))?;
        sim.outlast_outage(BLOCK)?;
        assert_eq!([sim.duty(0), sim.duty(1)], [Duty::Serving, Duty::Mirroring]);
        sim.finish()
    })
}

#[test]
fn a_crash_between_the_two_mirror_writes_never_flips_the_value() -> Verdict {
    for_each_timing(40, |config| {
        let (slow, dead) = (config.seed as usize % 2, [S0, S1][config.seed as usize / 2 % 2]);
        let mut sim = Sim::healthy(config)?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[StallSyncs(slow)])?;
        sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
        sim.run_for(ms(20))?;
        sim.inject(&[Crash(N0), PowerCut(dead), ResumeDisk(slow)])?;
        sim.run_for(ms(3000))?;
        let (version, _) = sim.read(1, BLOCK)?;
        sim.finish()?;
        assert_eq!(sim.read(2, BLOCK)?.0, version);
        Ok(())
    })
}

#[test]
fn a_power_cut_at_any_step_of_a_write_leaves_the_old_or_the_new_value() -> Verdict {
    for_each_timing(60, |config| {
        let steps = config.seed % 15;
        let mut sim = Sim::healthy(Config { nodes: 2, ..config })?;
        sim.write(1, BLOCK, Placement::Keep)?;
        sim.call(0, BLOCK, Op::Write(Placement::Keep))?;
        sim.run_steps(steps)?;
        let everything: Vec<_> = sim.hosts().chain([Host::Coordinators]).map(PowerCut).collect();
        sim.inject(&everything)?;
        sim.finish()
    })
}

#[test]
fn a_deaf_or_mute_server_is_the_one_that_leaves_even_while_nodes_are_idle() -> Verdict {
    for_each_timing(40, |config| {
        let (bad, good) = [(S0, S1), (S1, S0)][config.seed as usize % 2];
        let cut = |other| if config.seed / 2 % 2 == 0 { Cut(other, bad) } else { Cut(bad, other) };
        let cuts: Vec<_> = (0..config.nodes).map(Host::Node).chain([good]).map(cut).collect();
        let mut sim = Sim::healthy(config)?;
        // The nodes are left with dead connections to the good server.
        sim.inject(&[PowerCut(good)])?;
        sim.run_for(ms(2000))?;
        sim.finish()?;
        sim.inject(&cuts)?;
        sim.run_for(ms(3000))?;
        assert_eq!(sim.in_sync(), [good]);
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.finish()
    })
}

#[test]
fn a_server_that_hears_only_the_coordinators_takes_nothing_over_while_no_node_runs() -> Verdict {
    for_each_timing(20, |config| {
        let homes = [[0, 1], [1, 0], [0, 2], [2, 0]].map(|home| home.map(ServerId)).to_vec();
        let mut sim = Sim::healthy(Config { servers: 3, nodes: 1, homes, ..config })?;
        sim.inject(&[Close(0), Cut(S1, S0), Cut(S2, S0), Cut(N0, S0)])?;
        sim.run_for(ms(4000))?;
        assert!(sim.map().shards.iter().all(|entry| !entry.has_in_sync(ServerId(0))));
        sim.inject(&[Start(N0)])?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.finish()
    })
}

#[test]
fn a_node_that_got_through_and_went_quiet_deposes_nobody() -> Verdict {
    for_each_timing(40, |config| {
        let away = ms(1500 + 10 * config.seed);
        let mut sim = Sim::healthy(Config { nodes: 1, ..config })?;
        sim.call(0, BLOCK, Op::Scan)?;
        sim.inject(&[PowerCut(S0)])?;
        sim.run_for(ms(2000))?;
        // The server is back well before the node can reach it.
        sim.inject(&[Cut(N0, S0), Start(S0)])?;
        sim.run_for(away)?;
        sim.inject(&[Rejoin(N0)])?;
        sim.await_health()?;
        sim.run_without_failover(ms(3000))
    })
}

#[test]
fn a_retry_whose_receipt_was_forgotten_is_not_applied_again() -> Verdict {
    let mut sim = Sim::healthy(Config { inspections: 0.0, ..config() })?;
    sim.excuse(&[Failure::OutcomeUnknown]);
    sim.inject(&[Cut(S0, N0)])?;
    let write = sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(20))?;
    sim.inject(&[Freeze(N0), Crash(S0)])?;
    // Each start is a new writer, and a shard remembers only so many.
    for _ in 0..Receipts::MAX_WRITERS + 76 {
        sim.inject(&[Close(1), Start(Host::Node(1))])?;
        sim.write(1, block(1), Placement::Uncached)?;
    }
    sim.inject(&[Thaw(N0)])?;
    assert_eq!(sim.wait(write)?, Done::Failed(Failure::OutcomeUnknown));
    sim.finish()
}

#[test]
fn a_node_that_closes_with_a_grant_on_its_way_delays_nobody() {
    let is_prompt = |seed| -> Verdict<bool> {
        let mut sim = Sim::healthy(Config { seed, ..config() })?;
        sim.excuse(&OUTAGE);
        sim.write(0, BLOCK, Placement::Evict)?;
        sim.call(0, BLOCK, Op::Read)?;
        sim.run_to(|sim| sim.holders(BLOCK).unwrap().is_empty())?;
        sim.inject(&[Close(0)])?;
        let write = sim.call(1, BLOCK, Op::Write(Placement::Uncached))?;
        sim.run_for(LEASE / 4)?;
        let is_written = matches!(sim.result(write), Some(Done::Written(_)));
        sim.finish().map(|()| is_written)
    };
    // A simulated node does not linger, so its last messages may be lost.
    let prompt = (0..20).filter(|&seed| is_prompt(seed).unwrap()).count();
    assert!(prompt >= 5, "only {prompt} writes did not wait for the lease");
}

/// Tells whether every write succeeded.
fn fail_over_behind_a_slow_write() -> Verdict<bool> {
    let mut sim = Sim::healthy(config())?;
    // The first write waits for the lease of a node that is cut off.
    sim.write(1, BLOCK, Placement::Keep)?;
    sim.inject(&[Isolate(Host::Node(1))])?;
    let mut calls = vec![sim.call(0, BLOCK, Op::Write(Placement::Uncached))?];
    for number in 0..1500 {
        calls.push(sim.call(0, block(1 + number % 15), Op::Write(Placement::Uncached))?);
    }
    sim.run_for(ms(900))?;
    sim.inject(&[Crash(S0)])?;
    let mut are_written = true;
    for call in calls {
        are_written &= matches!(sim.wait(call)?, Done::Written(_));
    }
    sim.finish().map(|()| are_written)
}

#[test]
fn a_slow_write_keeps_its_receipt_however_many_follow_it() {
    assert_eq!(fail_over_behind_a_slow_write().map_err(|it| it.to_string()), Ok(true));
    let unguarded = Guard::WritesFitReceipts.without(fail_over_behind_a_slow_write);
    assert!(!unguarded.unwrap_or(false), "no write failed without the guard");
}

#[test]
fn slow_writes_keep_their_receipts_however_many_nodes_have_one() {
    const WRITERS: usize = 32;
    let scenario = || -> Verdict<Vec<Done>> {
        let mut sim = Sim::healthy(Config { nodes: WRITERS + 1, inspections: 0.0, ..config() })?;
        sim.excuse(&[Failure::OutcomeUnknown]);
        // Each first write waits for the lease of a node that is cut off.
        sim.write(WRITERS, BLOCK, Placement::Keep)?;
        sim.inject(&[Isolate(Host::Node(WRITERS))])?;
        let (write, mut slow) = (Op::Write(Placement::Uncached), Vec::new());
        for node in 0..WRITERS {
            slow.push(sim.call(node, BLOCK, write)?);
            for number in 0..1023 {
                sim.call(node, block(1 + node as u64 * 32 + number % 32), write)?;
            }
        }
        sim.run_for(ms(900))?;
        sim.inject(&[Crash(S0)])?;
        slow.into_iter().map(|call| sim.wait(call)).collect()
    };
    let unknown = Done::Failed(Failure::OutcomeUnknown);
    assert!(!scenario().unwrap().contains(&unknown), "a failover showed");
}

/// This node has not yet heard of the new floor.
#[test]
fn an_idle_nodes_write_survives_a_failover_just_after_a_burst_of_writers() {
    const WRITERS: usize = 1100;
    let scenario = || -> Verdict<Done> {
        let mut sim = Sim::healthy(Config { nodes: WRITERS + 1, inspections: 0.0, ..config() })?;
        sim.excuse(&[Failure::OutcomeUnknown]);
        sim.write(0, BLOCK, Placement::Uncached)?;
        for node in 1..=WRITERS {
            sim.call(node, block(node as u64), Op::Write(Placement::Uncached))?;
        }
        sim.run_for(ms(300))?;
        sim.inject(&[Cut(N0, S0)])?;
        let write = sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
        sim.inject(&[Crash(S0)])?;
        sim.wait(write)
    };
    assert_ne!(scenario().unwrap(), Done::Failed(Failure::OutcomeUnknown), "a failover showed");
}

/// The crowd leaves so many receipts that the shard forgets some, long after this node last wrote.
#[test]
fn an_idle_nodes_write_survives_a_failover_after_its_shard_has_forgotten_receipts() {
    const WRITERS: usize = 33;
    let scenario = || -> Verdict<Done> {
        let mut sim = Sim::healthy(Config { nodes: WRITERS + 2, inspections: 0.0, ..config() })?;
        sim.excuse(&OUTAGE);
        let (idle, write) = (WRITERS + 1, Op::Write(Placement::Uncached));
        sim.write(idle, BLOCK, Placement::Uncached)?;
        for node in 1..=WRITERS {
            leave_receipts(&mut sim, node)?;
            sim.inject(&[Crash(Host::Node(node)), Thaw(N0)])?;
        }
        sim.inject(&[Cut(Host::Node(idle), S0), Cut(Host::Node(idle), Host::Coordinators)])?;
        let write = sim.call(idle, BLOCK, write)?;
        sim.inject(&[Crash(S0)])?;
        sim.wait(write)
    };
    assert!(matches!(scenario().unwrap(), Done::Written(_)), "a failover showed");
    let unguarded = Guard::PrimaryTellsFloor.without(scenario);
    assert_eq!(unguarded.unwrap(), Done::Failed(Failure::OutcomeUnknown));
}

fn queue_writes(sim: &mut Sim, node: usize, count: u64) -> Verdict<Vec<OpId>> {
    let write = Op::Write(Placement::Uncached);
    (0..count).map(|number| sim.call(node, block(number % 16), write)).collect()
}

/// Its first write waits for the lease of node 0, which is frozen, so it confirms none of the later ones.
fn leave_receipts(sim: &mut Sim, node: usize) -> Verdict {
    sim.write(0, block(16), Placement::Keep)?;
    sim.inject(&[Freeze(N0)])?;
    let slow = sim.call(node, block(16), Op::Write(Placement::Uncached))?;
    queue_writes(sim, node, 1000)?;
    sim.wait(slow).map(drop)
}

/// How many tenths of a second 4,096 writes take, after `gone` nodes have left receipts and `then` has happened.
fn deep_writers_wait(gone: usize, then: impl Fn(&mut Sim) -> Verdict) -> Verdict<u32> {
    let mut sim = Sim::healthy(Config { nodes: GONE + 1, inspections: 0.0, ..config() })?;
    sim.excuse(&OUTAGE);
    for node in 1..=gone {
        leave_receipts(&mut sim, node)?;
        sim.inject(&[Close(node), Thaw(N0)])?;
    }
    then(&mut sim)?;
    let calls = queue_writes(&mut sim, 0, 4096)?;
    tenths_until_done(&mut sim, &calls)
}

fn tenths_until_done(sim: &mut Sim, calls: &[OpId]) -> Verdict<u32> {
    let mut tenths = 0;
    while calls.iter().any(|&call| sim.result(call).is_none()) {
        sim.run_for(ms(100))?;
        tenths += 1;
    }
    Ok(tenths)
}

const GONE: usize = 20;

#[test]
fn nodes_that_closed_long_ago_do_not_hold_a_deep_writer_after_a_failover() {
    let fail_over = |sim: &mut Sim| {
        sim.run_for(ms(12_000))?;
        sim.inject(&[Crash(S0)])
    };
    assert!(deep_writers_wait(0, fail_over).unwrap() < 50);
    let tenths = deep_writers_wait(GONE, fail_over).unwrap();
    assert!(tenths < 50, "old receipts held it for {tenths} tenths of a second");
}

#[test]
fn nor_after_a_hand_back_to_a_server_that_has_restarted() {
    let hand_back = |sim: &mut Sim| {
        sim.run_for(ms(12_000))?;
        sim.inject(&[Crash(S0)])?;
        sim.run_for(ms(2000))?;
        sim.inject(&[Start(S0)])?;
        sim.await_health()
    };
    let tenths = deep_writers_wait(GONE, hand_back).unwrap();
    assert!(tenths < 30, "old receipts held it for {tenths} tenths of a second");
}

#[test]
fn nodes_that_have_just_closed_do_not_hold_a_deep_writer() {
    deep_writer_ends_in_time_after(Close);
}

#[test]
fn nodes_that_were_just_killed_do_not_slow_a_deep_writer() {
    deep_writer_ends_in_time_after(|node| Crash(Host::Node(node)));
}

#[test]
fn killed_nodes_do_not_slow_a_deep_writer_whose_syncs_take_ten_milliseconds() {
    let ends: [fn(usize) -> Fault; 2] = [Close, |node| Crash(Host::Node(node))];
    let [closed, killed] = ends.map(|end| {
        let (mut sim, calls) = deep_writer_after(end);
        sim.inject(&[SlowSyncs(0, 10), SlowSyncs(1, 10)]).unwrap();
        tenths_until_done(&mut sim, &calls).unwrap()
    });
    assert!(closed < 50, "the syncs alone take {closed} tenths of a second");
    assert!(killed < 50, "their receipts held it for {killed} tenths of a second");
}

#[test]
fn nodes_that_were_just_killed_never_stop_a_deep_writer() -> Verdict {
    let (mut sim, calls) = deep_writer_after(|node| Crash(Host::Node(node)));
    let open = |sim: &Sim| calls.iter().filter(|&&call| sim.result(call).is_none()).count();
    while let before @ 1.. = open(&sim) {
        sim.run_for(ms(1000))?;
        assert!(open(&sim) < before, "no write has ended for a second");
    }
    Ok(())
}

#[test]
fn no_caller_starves_behind_its_nodes_discards_in_a_crowded_shard() -> Verdict {
    let (mut sim, first) = deep_writer_after(|node| Crash(Host::Node(node)));
    tenths_until_done(&mut sim, &first)?;
    sim.inject(&[SlowSyncs(0, 30), SlowSyncs(1, 30)])?;
    let mut calls = [(first[0], sim.now()); 10];
    for _ in 0..40_000 {
        for (addr, (call, began)) in (1..).map(block).zip(&mut calls) {
            if sim.result(*call).is_some() {
                (*call, *began) = (sim.call(0, addr, Op::Discard)?, sim.now());
            }
            assert!(sim.now() - *began < ms(1000), "the caller of {addr:?} starves");
        }
        sim.run_for(ms(1) / 10)?;
    }
    Ok(())
}

fn deep_writer_after(end: fn(usize) -> Fault) -> (Sim, Vec<OpId>) {
    let mut sim = Sim::healthy(Config { nodes: GONE + 2, inspections: 0.0, ..config() }).unwrap();
    sim.excuse(&OUTAGE);
    let write = Op::Write(Placement::Uncached);
    sim.write(GONE + 1, BLOCK, Placement::Keep).unwrap();
    sim.inject(&[Isolate(Host::Node(GONE + 1))]).unwrap();
    for node in 1..=GONE {
        sim.call(node, BLOCK, write).unwrap();
        let own = |number: u64| block(1 + node as u64 * 32 + number % 32);
        (0..1000).for_each(|number| _ = sim.call(node, own(number), write).unwrap());
    }
    sim.run_for(ms(900)).unwrap();
    sim.inject(&Vec::from_iter((1..=GONE).map(end))).unwrap();
    let calls = (0..4096).map(|number| sim.call(0, block(1 + number % 16), write).unwrap());
    let calls = Vec::from_iter(calls);
    (sim, calls)
}

fn deep_writer_ends_in_time_after(end: fn(usize) -> Fault) {
    let (mut sim, calls) = deep_writer_after(end);
    let tenths = tenths_until_done(&mut sim, &calls).unwrap();
    assert!(tenths < 50, "their receipts held it for {tenths} tenths of a second");
}

#[test]
fn a_shard_goes_back_though_a_nodes_idle_connection_to_its_first_server_has_died() -> Verdict {
    let mut sim = Sim::healthy(Config { nodes: 1, ..config() })?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.inject(&[Crash(S0), Start(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1, S0])?;
    sim.inject(&[Cut(S0, Host::Coordinators)])?;
    sim.run_for(ms(400))?;
    sim.inject(&[HangUp(Host::Node(0), S0)])?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.run_for(ms(3000))?;
    sim.inject(&[Rejoin(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S0, S1])?;
    sim.finish()
}
