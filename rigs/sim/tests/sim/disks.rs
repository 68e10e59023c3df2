//! Disks that fill, hang, fail, rot or go back in time.

use onecopy_protocol::timing::LEASE;
use onecopy_sim::Fault::*;
use onecopy_sim::{Done, Host, Load, Op, Sim, Verdict, ms};
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::{Failure, Placement};

use crate::script::*;

const WRITE: Op = Op::Write(Placement::Uncached);

#[test]
fn full_disks_fail_writes_clearly_and_reads_go_on() -> Verdict {
    for first in [0, 1] {
        let mut sim = Sim::healthy(config())?;
        sim.excuse(&[Failure::DiskFull]);
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        for server in [first, 1 - first] {
            sim.inject(&[DiskFull(server, true)])?;
            sim.run_without_failover(ms(500))?;
            assert_eq!(sim.perform(0, BLOCK, WRITE)?, Done::Failed(Failure::DiskFull));
            assert_eq!(sim.read(1, BLOCK)?.0, version);
        }
        sim.repair()?;
        sim.run_for(ms(500))?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn bursts_beyond_a_disks_reserve_only_wait() -> Verdict {
    for_each_timing(20, |config| {
        let server = config.seed as usize % 2;
        let mut sim = busy(config, Load::default())?;
        sim.inject(&[SmallReserve(server), StallSyncs(server)])?;
        sim.run_without_failover(ms(200))?;
        sim.inject(&[ResumeDisk(server)])?;
        sim.run_without_failover(ms(1000))?;
        sim.finish()
    })
}

#[test]
fn a_mirror_that_has_no_space_for_a_write_on_its_way_leaves() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[SmallReserve(1), StallSyncs(1), DiskFull(1, true)])?;
    let writes = [sim.call(0, block(0), WRITE)?, sim.call(0, block(1), WRITE)?];
    sim.run_for(ms(500))?;
    assert!(writes.iter().all(|&write| matches!(sim.result(write), Some(Done::Written(_)))));
    assert_eq!(sim.in_sync(), [S0]);
    sim.finish()
}

#[test]
fn a_full_disk_that_is_out_of_sync_holds_up_no_write_and_joins_only_once_it_has_space() -> Verdict {
    for_each_timing(10, |config| {
        let mut sim = busy(config, Load::default())?;
        sim.inject(&[Crash(S1), DiskFull(1, true)])?;
        sim.run_for(ms(500))?;
        sim.inject(&[Start(S1)])?;
        sim.run_to(|sim| sim.duty(1) == Duty::CatchingUp)?;
        sim.run_for(ms(3000))?;
        assert_eq!(sim.in_sync(), [S0]);
        sim.finish()
    })
}

/// `recover` and the finalize wait for no server that is declared lost.
#[test]
fn a_server_that_returns_with_a_full_disk_is_no_longer_declared_lost() -> Verdict {
    let is_lost = |sim: &Sim| sim.map().servers.is_declared_lost(onecopy_wire::ServerId(1));
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[Crash(S1), DiskFull(1, true), DeclareLost(1)])?;
    sim.run_to(|sim| is_lost(sim))?;
    sim.inject(&[Start(S1)])?;
    sim.run_to(|sim| !is_lost(sim))?;
    sim.finish()
}

#[test]
fn a_mirror_whose_sync_fails_acknowledges_nothing_and_leaves_service() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[StallSyncs(1)])?;
    let write = sim.call(0, BLOCK, WRITE)?;
    sim.run_for(ms(500))?;
    assert_eq!(sim.result(write), None);
    sim.inject(&[Crash(S1)])?;
    assert!(matches!(sim.wait(write)?, Done::Written(_)));
    assert_eq!(sim.in_sync(), [S0]);
    sim.finish()
}

#[test]
fn a_hung_disk_fails_over_within_five_seconds() -> Verdict {
    for (hung, left) in [(0, S1), (1, S0)] {
        let mut sim = busy(config(), Load::default())?;
        sim.inject(&[StallReads(hung), StallSyncs(hung)])?;
        sim.run_for(ms(8000))?;
        let in_sync = sim.in_sync();
        sim.finish()?;
        assert_eq!(in_sync, [left]);
    }
    Ok(())
}

#[test]
fn a_disk_that_is_slow_leaves_service_and_delays_no_call_for_five_seconds() -> Verdict {
    for (slow, left) in [(0, S1), (1, S0)] {
        let mut sim = busy(config(), Load::default())?;
        sim.inject(&[SlowDisk(slow)])?;
        sim.run_for(ms(4000))?;
        let in_sync = sim.in_sync();
        sim.run_for(ms(60_000))?;
        sim.finish()?;
        assert_eq!(in_sync, [left]);
    }
    Ok(())
}

#[test]
fn two_disks_that_are_both_slow_throw_nobody_out() -> Verdict {
    let mut sim = busy(config(), Load::default())?;
    sim.inject(&[SlowDisk(0), SlowDisk(1)])?;
    sim.run_for(ms(4000))?;
    assert_eq!(sim.in_sync().len(), 2);
    Ok(())
}

#[test]
fn a_damaged_block_is_repaired_from_the_mirror() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Damage(0, BLOCK)])?;
    assert_eq!(sim.read(1, BLOCK)?.0, version);
    sim.run_for(ms(100))?;
    sim.inject(&[Crash(S1), Crash(Host::Node(1))])?;
    assert_eq!(sim.read(2, BLOCK)?.0, version);
    sim.finish()
}

#[test]
fn a_block_damaged_on_both_disks_fails_clearly_until_it_is_written() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&[Failure::Corrupt]);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Damage(0, BLOCK), Damage(1, BLOCK)])?;
    assert_eq!(sim.perform(1, BLOCK, Op::Read)?, Done::Failed(Failure::Corrupt));
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    assert_eq!(sim.read(1, BLOCK)?.0, version);
    sim.finish()
}

/// Node 0 writes, the disks in `set_back` lose that, and node 1 must be refused.
fn refuses(sim: &mut Sim, set_back: &[usize], wait_ms: u64, forgetful: bool) -> Verdict {
    sim.excuse(&[Failure::DiskBehind]);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[BackUp(0), BackUp(1)])?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.run_for(ms(wait_ms))?;
    set_back.iter().try_for_each(|&server| sim.inject(&[OldDisk(server)]))?;
    if forgetful {
        sim.inject(&[Crash(Host::Node(0))])?;
    }
    sim.repair()?;
    assert_eq!(sim.perform(1, BLOCK, Op::Read)?, Done::Failed(Failure::DiskBehind));
    assert!([sim.duty(0), sim.duty(1)].contains(&Duty::Behind));
    sim.run_for(LEASE)?;
    sim.inject(&[DeclareLost(1), AcceptDiskLoss(0)])?;
    sim.finish()
}

fn without_mirror() -> Verdict<Sim> {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[Crash(S1)]).map(|()| sim)
}

#[test]
fn a_lone_disk_that_is_behind_the_floor_refuses_to_serve() -> Verdict {
    refuses(&mut without_mirror()?, &[0], 1500, true)
}

#[test]
fn a_lone_disk_that_is_behind_a_nodes_memory_refuses_to_serve() -> Verdict {
    refuses(&mut without_mirror()?, &[0], 0, false)
}

#[test]
fn two_disks_that_are_both_set_back_refuse_to_serve() -> Verdict {
    refuses(&mut Sim::healthy(config())?, &[0, 1], 0, false)?;
    refuses(&mut Sim::healthy(config())?, &[0, 1], 6000, true)
}

#[test]
fn a_disk_that_was_slow_gets_its_shards_back_only_once_it_stays_prompt() -> Verdict {
    let mut sim = busy(config(), Load::default())?;
    sim.inject(&[SlowDisk(0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1])?;
    for _ in 0..20 {
        sim.inject(&[ResumeDisk(0)])?;
        sim.run_for(ms(300))?;
        sim.inject(&[StallSyncs(0)])?;
        sim.run_for(ms(900))?;
    }
    assert_eq!(sim.in_sync(), [S1, S0]);
    sim.inject(&[ResumeDisk(0)])?;
    sim.run_to(|sim| sim.in_sync() == [S0, S1])?;
    sim.finish()
}

#[test]
fn the_shard_of_a_disk_that_is_always_slow_is_mirrored_elsewhere() -> Verdict {
    let mut config = config_with_spare();
    config.server.remirror_after = ms(60_000);
    let mut sim = busy(config, Load::default())?;
    sim.inject(&[SlowDisk(1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    assert!(sim.run_until(ms(75_000), |sim| sim.in_sync() == [S0, S2])?);
    Ok(())
}

#[test]
fn the_shard_of_a_disk_that_is_too_slow_to_catch_up_is_mirrored_elsewhere() -> Verdict {
    let mut config = config_with_spare();
    config.server.remirror_after = ms(60_000);
    let mut sim = busy(config, Load::default())?;
    sim.inject(&[SlowDisk(1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    // It ends its backlog while it is out, so it is invited again and again.
    for _ in 0..660 {
        let is_left_alone = sim.status(0).unwrap().shards[0].resync.is_none();
        sim.inject(&[if is_left_alone { ResumeDisk(1) } else { SlowDisk(1) }])?;
        if sim.run_until(ms(100), |sim| sim.in_sync() == [S0, S2])? {
            return Ok(());
        }
    }
    panic!("the shard still has one copy")
}
