//! A server's return, and what can go wrong during it.

use std::time::Duration;

use onecopy_protocol::timing::SUSPECT;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Done, Fault, Host, Load, Op, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::inspect::{Duty, PAGE};
use onecopy_wire::session::{Failure, Placement};

use crate::script::*;

const BLOCKS: u64 = 200;

fn write_blocks(sim: &mut Sim, count: u64) -> Verdict {
    (0..count)
        .try_for_each(|at| sim.write(0, block(at * STRIPE_BLOCKS), Placement::Uncached).map(drop))
}

/// A cluster in which the mirror has just started again after `loss`, and missed `missed` writes.
fn returning(config: Config, loss: Fault, missed: u64) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { inspections: 0.01, ..config })?;
    write_blocks(&mut sim, BLOCKS)?;
    sim.inject(&[loss])?;
    write_blocks(&mut sim, missed)?;
    sim.inject(&[Start(S1)]).map(|()| sim)
}

fn throttled(mut config: Config) -> Config {
    config.server.resync_blocks_per_s = 200;
    config
}

fn writes() -> Load {
    let mix = [1, 0, 10, 1, 1, 0];
    Load { blocks: BLOCKS as usize, skew: 1, mix, burst_gap: ms(10), ..Load::default() }
}

#[test]
fn a_resync_moves_only_what_changed() -> Verdict {
    for (loss, copies) in [(Crash(S1), 7), (EmptyDisk(1), BLOCKS)] {
        let mut sim = returning(config(), loss, 7)?;
        sim.finish()?;
        assert_eq!(sim.counters(0).resync_copies, copies);
    }
    Ok(())
}

/// All at once, their receipts and digests would hold up the heartbeats.
#[test]
fn a_link_begins_the_resyncs_of_many_shards_a_part_at_a_time() -> Verdict {
    const SHARDS: usize = 1100;
    let homes = vec![[ServerId(0), ServerId(1)]; SHARDS];
    let mut sim = Sim::healthy(Config { homes, most_lanes: 1, inspections: 0.0, ..config() })?;
    sim.inject(&[Crash(S1)])?;
    sim.run_for(ms(3000))?;
    sim.inject(&[Start(S1)])?;
    let begun = loop {
        sim.run_for(ms(5))?;
        let shards = sim.status(1).map_or(Vec::new(), |it| it.shards);
        match shards.iter().filter(|it| it.duty != Duty::Waiting).count() {
            0 => assert!(sim.now().0 < 60_000_000_000, "none begins"),
            begun => break begun,
        }
    };
    assert!(begun < SHARDS / 2, "{begun} have begun at once");
    sim.await_health()
}

#[test]
fn writes_aimed_at_a_resync_leave_the_mirrors_equal() -> Verdict {
    for_each_timing(10, |config| {
        let mut sim = returning(Config { read_delay: ms(5), ..config }, EmptyDisk(1), 1)?;
        sim.set_load(Some(writes()));
        sim.await_health()?;
        sim.finish()
    })
}

#[test]
#[cfg(debug_assertions)]
fn a_newcomer_that_had_no_room_for_a_write_does_not_join_without_its_block() {
    use onecopy_protocol::guard::Guard;
    use onecopy_sim::Promise;

    let scenario = |config| {
        let mut sim = returning(Config { sync_delay: ms(20), ..config }, Crash(S1), 1)?;
        sim.inject(&[StallReads(0), SmallReserve(1), StallSyncs(1)])?;
        sim.run_to(|sim| sim.duty(1) == Duty::CatchingUp)?;
        sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
        for server in [0, 1] {
            sim.run_for(ms(100))?;
            sim.inject(&[ResumeDisk(server)])?;
        }
        sim.run_for(ms(1000))?;
        sim.finish()
    };
    let scenario = || for_each_timing(30, scenario);
    crate::guards::needs(Guard::NewcomerCatchesUpFirst, Promise::Saved, scenario);
}

#[test]
fn writes_do_not_wait_for_a_server_that_is_only_catching_up() -> Verdict {
    let mut sim = returning(throttled(config()), EmptyDisk(1), 1)?;
    sim.run_to(|sim| sim.counters(0).resync_copies > 50)?;
    sim.inject(&[StallSyncs(1)])?;
    let began = sim.now();
    write_blocks(&mut sim, 20)?;
    assert!(sim.now() - began < ms(500), "they took {:?}", sim.now() - began);
    assert_eq!(sim.duty(1), Duty::CatchingUp);
    sim.finish()
}

#[test]
#[cfg(debug_assertions)]
fn a_newcomer_joins_with_every_write_that_committed_without_it() {
    use onecopy_protocol::guard::Guard;

    let scenario = |config| {
        let mut sim = returning(config, Crash(S1), 3)?;
        sim.inject(&[Delay(S1, 20)])?;
        sim.set_load(Some(writes()));
        sim.run_to(|sim| sim.in_sync().len() == 2)?;
        sim.inject(&[PowerCut(S0)])?;
        sim.run_for(ms(3000))?;
        sim.finish()
    };
    for_each_timing(30, scenario).unwrap();
    // At some timings the lost writes only stop the shard.
    let loses = |seed| {
        let outcome = scenario(Config { seed, ..config() });
        outcome.is_err_and(|it| it.promise == onecopy_sim::Promise::Saved)
    };
    assert!(Guard::NewcomerCatchesUpFirst.without(|| (0..30).any(loses)));
}

#[test]
fn a_crash_of_either_side_at_the_end_of_a_resync_converges() -> Verdict {
    for_each_timing(60, |config| {
        let (victim, steps) = ([S0, S1][config.seed as usize % 2], config.seed / 2);
        let mut sim = returning(config, Crash(S1), 3)?;
        sim.run_to(|sim| sim.counters(0).resync_copies == 3)?;
        sim.run_steps(steps)?;
        sim.inject(&[PowerCut(victim)])?;
        sim.finish()
    })
}

#[test]
fn a_partial_mirror_refuses_to_serve_when_the_survivor_dies() -> Verdict {
    let mut sim = returning(throttled(config()), Crash(S1), BLOCKS)?;
    sim.run_to(|sim| sim.counters(0).resync_copies > 50)?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Crash(S0)])?;
    assert_eq!(sim.perform(1, BLOCK, Op::Read)?, Done::Failed(Failure::Unavailable));
    assert_eq!((sim.in_sync(), sim.duty(1)), (vec![S0], Duty::Waiting));
    sim.finish()
}

#[test]
fn a_kill_with_unsynced_data_then_a_resync_then_a_power_cut_loses_nothing() -> Verdict {
    for_each_timing(10, |config| {
        let mut sim = busy(config, writes())?;
        sim.excuse(&OUTAGE);
        sim.inject(&[StallSyncs(1)])?;
        sim.run_for(ms(50))?;
        sim.inject(&[Crash(S1), ResumeDisk(1), Start(S1)])?;
        sim.run_to(|sim| sim.is_healthy())?;
        sim.inject(&[PowerCut(S1), EmptyDisk(0)])?;
        sim.excuse(&[Failure::DiskBehind]);
        sim.finish()
    })
}

#[test]
fn a_resync_over_a_narrow_link_throws_nobody_out() -> Verdict {
    let mut sim = returning(config(), EmptyDisk(1), 1)?;
    let mut admitted = sim.map().shards[0];
    admitted.begin_membership();
    sim.inject(&[Narrow(S1, Some(500_000))])?;
    sim.set_load(Some(Load::default()));
    sim.await_health()?;
    sim.run_without_failover(ms(5000))?;
    assert_eq!(sim.map().shards[0].revision, admitted.revision);
    sim.finish()
}

#[test]
fn a_region_of_many_pages_is_compared_to_its_end() -> Verdict {
    let in_region = (0..).map(block).filter(|addr| addr.region() == 0);
    let blocks: Vec<_> = in_region.take(3 * PAGE).collect();
    let mut sim = Sim::healthy(Config { inspections: 0.0, ..config() })?;
    for (step, fault) in [(2, Crash(S1)), (3, Start(S1))] {
        for &addr in blocks.iter().step_by(step) {
            sim.write(0, addr, Placement::Uncached)?;
        }
        sim.inject(&[fault])?;
    }
    sim.finish()?;
    assert_eq!(sim.counters(0).resync_copies, PAGE as u64);
    Ok(())
}

#[test]
fn a_newcomer_that_missed_a_deletion_never_serves_the_volumes_old_blocks() -> Verdict {
    let mut sim = returning(config(), Crash(S1), 1)?;
    sim.excuse(&[Failure::UnknownVolume]);
    let uninformed = [S1, Host::Node(1)].map(|host| Cut(Host::Coordinators, host));
    sim.inject(&uninformed)?;
    sim.inject(&[DeleteVolume(1), Cut(S1, S0)])?;
    sim.run_for(ms(100))?;
    sim.inject(&[Rejoin(S0)])?;
    sim.await_health()?;
    assert_eq!(sim.counters(0).resync_copies, 0);
    // The new entry reaches both through the old primary, which tells nodes nothing of volumes.
    sim.inject(&[Cut(S0, Host::Coordinators), HangUp(S0, S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S1])?;
    sim.run_for(ms(100))?;
    sim.inject(&[Rejoin(S0)])?;
    assert_eq!(sim.perform(1, BLOCK, Op::Read)?, Done::Failed(Failure::UnknownVolume));
    sim.finish()
}

#[test]
fn a_copy_that_is_damaged_on_its_way_fails_the_resync() -> Verdict {
    let mut sim = returning(config(), Crash(S1), 3)?;
    sim.inject(&[Garble(S0, 100)])?;
    sim.run_for(ms(2000))?;
    assert_eq!(sim.in_sync(), [S0]);
    sim.finish()
}

#[test]
fn a_server_that_many_partners_resync_through_a_narrow_link_blames_none_of_them() -> Verdict {
    let pairs = (1..=8).flat_map(|partner| [[0, partner], [partner, 0]].map(|it| it.map(ServerId)));
    let config = Config { servers: 9, homes: pairs.collect(), inspections: 0.0, ..config() };
    let mut sim = Sim::healthy(config)?;
    write_blocks(&mut sim, 2000)?;
    sim.inject(&[EmptyDisk(0)])?;
    sim.run_for(ms(3000))?;
    sim.set_load(Some(Load::default()));
    let before = sim.totals().map_changes;
    sim.inject(&[Narrow(S0, Some(2_000_000)), Start(S0)])?;
    let mut slowest = Duration::ZERO;
    while !sim.is_healthy() {
        let began = sim.now();
        sim.write(0, block(7 * STRIPE_BLOCKS), Placement::Keep)?;
        slowest = slowest.max(sim.now() - began);
        sim.run_for(ms(100))?;
        assert!(sim.totals().time < ms(60_000), "the resync never ends");
    }
    assert_eq!(sim.totals().map_changes - before, 16 + 8, "joins and hand-backs only");
    assert!(slowest < SUSPECT, "the link's queue reached {slowest:?}");
    sim.finish()
}

#[test]
fn a_server_that_was_dropped_for_its_narrow_link_holds_up_no_more_writes() {
    let mix = [4, 0, 4, 0, 0, 0];
    let load = Load { blocks: 50, skew: 1, mix, callers: 256, ..Load::default() };
    let mut sim = busy(config(), load).unwrap();
    sim.excuse(&OUTAGE);
    sim.inject(&[Narrow(S1, Some(1_000_000))]).unwrap();
    sim.run_to(|sim| sim.in_sync().len() == 1).unwrap();
    sim.run_for(ms(3000)).unwrap();
    let dropped = sim.now();
    while sim.now() - dropped < ms(12_000) {
        let began = sim.now();
        sim.write(0, BLOCK, Placement::Uncached).unwrap();
        assert!(sim.now() - began < ms(300), "a write waited again");
    }
}

#[test]
fn a_server_that_was_out_returns_though_its_link_hiccups() -> Verdict {
    let mut sim = busy(config(), Load::default())?;
    sim.inject(&[Delay(S1, 600)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    for _ in 0..10 {
        sim.inject(&[Delay(S1, 50)])?;
        sim.run_for(ms(200))?;
        sim.inject(&[Delay(S1, 0)])?;
        sim.run_for(ms(1000))?;
    }
    assert_eq!(sim.in_sync(), [S0, S1]);
    sim.finish()
}
