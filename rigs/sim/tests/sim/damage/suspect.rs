//! A disk that has failed eight reads is not trusted again until an operator says so.

use super::*;

fn wear_and_meet(sim: &mut Sim, wear: onecopy_sim::Wear) -> Verdict {
    sim.inject(&[Wear(0, wear)])?;
    blocks().take(30).try_for_each(|addr| scan(sim, addr).map(drop))
}

fn counts_as_sound(sim: &mut Sim, server: usize) -> bool {
    let status = sim.status(server).expect("it runs");
    !status.is_suspect && !status.is_rereading && damage(sim, server).damaged == 0
}

fn await_pass(sim: &mut Sim) -> Verdict {
    sim.run_to(|sim| !sim.status(0).unwrap().is_rereading && damage(sim, 0).damaged == 0)
}

/// Server 0 gets more damage at every stage of its pass, and after it.
fn with_damage_behind_a_pass(config: &Config, then: impl Fn(Sim) -> Verdict) -> Verdict {
    let usual = (0..50).step_by(5).map(|wait| (config.server.resync_blocks_per_s, wait));
    for (rate, wait) in usual.chain([(100, 500), (100, 1500)]) {
        for wear in [Rot(60), BadSectors(60)] {
            let mut config = config.clone();
            config.server.resync_blocks_per_s = rate;
            let mut sim = filled(config)?;
            wear_and_meet(&mut sim, wear)?;
            sim.run_for(ms(wait))?;
            sim.inject(&[Wear(0, wear)])?;
            then(sim)?;
        }
    }
    Ok(())
}

#[test]
fn damage_behind_a_pass_costs_no_block_if_there_is_a_server_to_move_to() {
    needs(Guard::SuspectDiskIsDrained, Promise::Progress, || {
        with_damage_behind_a_pass(&config_with_spare(), |mut sim| {
            sim.run_for(ms(6000))?;
            sim.inject(&[Wear(1, Rot(100))])?;
            blocks().try_for_each(|addr| sim.read(1, addr).map(drop))?;
            sim.finish()
        })
    });
}

#[test]
fn without_one_the_disk_counts_as_sound_only_once_it_is_cleared_and_whole() -> Verdict {
    with_damage_behind_a_pass(&config(), |mut sim| {
        assert!(!sim.run_until(ms(6000), |sim| counts_as_sound(sim, 0))?);
        // The pass after the first finds enough to make it suspect again.
        for _ in 0..2 {
            sim.inject(&[Wear(0, Cleared)])?;
            await_pass(&mut sim)?;
            sim.run_for(ms(100))?;
            assert_all_good_on(&sim, [0, 1]);
        }
        assert!(counts_as_sound(&mut sim, 0));
        sim.finish()
    })
}

#[test]
fn a_former_holder_keeps_its_copy_for_as_long_as_a_holder_is_suspect() {
    for (stayer, leaver) in [(0, 1), (1, 0)] {
        for suspect in [stayer, 2] {
            needs(Guard::SuspectDiskFreesNoCopy, Promise::Saved, || {
                let mut config = config_with_spare();
                config.server.resync_blocks_per_s = 200;
                let mut sim = filled(config)?;
                sim.inject(&[Drain(leaver)])?;
                sim.run_to(|sim| sim.map().shards[0].home[1] == ServerId(2))?;
                sim.inject(&[Wear(suspect, Rot(60))])?;
                sim.run_for(ms(20_000))?;
                let is_kept = blocks().all(|addr| sim.good_holders(addr) == [0, 1, 2]);
                ensure(is_kept, Promise::Saved, || "a sound copy was freed".into())?;
                sim.inject(&[Wear(suspect, Cleared)])?;
                sim.finish()?;
                assert_all_good_on(&sim, [stayer, 2]);
                Ok(())
            });
        }
    }
}

#[test]
fn it_keeps_it_when_that_holder_is_put_out_or_a_sound_one_is_after_a_drain() {
    for (holder, is_suspect) in [(0, true), (2, true), (0, false), (2, false)] {
        needs(Guard::AbsentHolderFreesNoCopy, Promise::Saved, || {
            let mut config = config_with_spare();
            config.server.resync_blocks_per_s = 200;
            let mut sim = filled(config)?;
            sim.inject(&[Drain(1)])?;
            sim.run_to(|sim| sim.map().shards[0].home[1] == ServerId(2))?;
            if is_suspect {
                sim.inject(&[Wear(holder, Rot(60))])?;
                sim.run_for(ms(20_000))?;
            }
            sim.inject(&[Freeze(Host::Server(holder))])?;
            sim.run_for(ms(10_000))?;
            assert_eq!(sim.in_sync(), [Host::Server(2 - holder)]);
            let is_kept = blocks().all(|addr| sim.good_holders(addr).contains(&1));
            ensure(is_kept, Promise::Saved, || "a sound copy was freed".into())?;
            sim.inject(&[Thaw(Host::Server(holder)), Wear(holder, Cleared)])?;
            sim.finish()?;
            assert_all_good_on(&sim, [0, 2]);
            Ok(())
        });
    }
}

/// The holder is back in the middle of the lone pass, or once the map has the shard as checked.
fn miss_the_check(holder: usize, is_checked: bool) -> Verdict {
    let (out, other) = (Host::Server(holder), 2 - holder);
    let mut config = config_with_spare();
    config.server.resync_blocks_per_s = 20;
    let mut sim = filled(config)?;
    sim.inject(&[Drain(1)])?;
    sim.run_to(|sim| sim.map().shards[0].home[1] == ServerId(2))?;
    sim.inject(&[Isolate(out)])?;
    sim.run_to(|sim| sim.in_sync() == [Host::Server(other)])?;
    let read = sim.counters(other).scrubbed;
    sim.run_to(|sim| sim.counters(other).scrubbed >= read + BLOCKS / 2)?;
    sim.run_to(|sim| sim.map().shards[0].former.is_checked == is_checked)?;
    let passed = blocks().min_by_key(|addr| addr.region()).unwrap();
    sim.inject(&[Damage(holder, passed), Rejoin(out)])?;
    sim.run_to(|sim| sim.map().shards[0].former.is_empty())?;
    let is_whole = sim.good_holders(passed).contains(&holder);
    ensure(is_whole, Promise::Saved, || "a copy was freed beside a damaged one".into())?;
    sim.finish()
}

#[test]
fn a_holder_that_missed_the_check_reads_the_shard_before_a_drain_frees_it() {
    for (holder, is_checked) in [(2, false), (2, true), (0, true)] {
        let scenario = || miss_the_check(holder, is_checked);
        needs(Guard::ReturnedMirrorReadsFirst, Promise::Saved, scenario);
    }
}

#[test]
fn clearing_a_disk_frees_no_copy_before_it_has_been_read() {
    needs(Guard::SuspectDiskFreesNoCopy, Promise::Progress, || {
        let mut config = config_with_spare();
        config.server.resync_blocks_per_s = 200;
        let mut sim = filled(config)?;
        sim.inject(&[Wear(0, Rot(60)), Drain(1)])?;
        sim.run_for(ms(20_000))?;
        for addr in blocks().step_by(25) {
            sim.inject(&[Damage(0, addr), Damage(2, addr)])?;
        }
        sim.inject(&[Wear(0, Cleared)])?;
        sim.run_for(ms(5000))?;
        blocks().try_for_each(|addr| sim.read(1, addr).map(drop))
    });
}

#[test]
fn two_suspect_disks_that_each_have_half_of_a_shard_lose_none_of_it() -> Verdict {
    for_each_timing(20, |config| {
        let mut sim = filled(Config { servers: 4, ..config })?;
        for (at, addr) in blocks().enumerate() {
            sim.inject(&[Damage(at % 2, addr)])?;
        }
        blocks().take(30).try_for_each(|addr| scan(&mut sim, addr).map(drop))?;
        sim.run_to(|sim| blocks().all(|addr| sim.good_holders(addr) == [2, 3]))?;
        sim.finish()
    })
}

#[test]
fn a_power_cut_that_tears_many_writes_leaves_no_disk_suspect() {
    needs(Guard::TornWriteIsNoWear, Promise::Progress, || {
        let mut sim = filled(config())?;
        sim.inject(&[StallSyncs(0), StallSyncs(1)])?;
        for addr in blocks().take(16) {
            sim.call(0, addr, Op::Write(Placement::Uncached))?;
        }
        sim.run_for(ms(20))?;
        sim.excuse(&OUTAGE);
        sim.inject(&[Crash(Host::Node(0)), PowerCut(S1), Wear(0, TearAll)])?;
        sim.finish()?;
        ensure(!sim.status(0).unwrap().is_suspect, Promise::Progress, || "it is suspect".into())
    });
}

#[test]
fn lost_blocks_that_are_overwritten_under_their_readers_count_once() -> Verdict {
    let (mut sim, lost) = (filled(config())?, Vec::from_iter(blocks().take(7)));
    sim.excuse(&[Failure::Corrupt]);
    for &addr in &lost {
        sim.inject(&[Damage(0, addr), Damage(1, addr)])?;
        scan(&mut sim, addr)?;
    }
    sim.inject(&[StallReads(0)])?;
    lost.iter().try_for_each(|&addr| sim.call(1, addr, Op::Scan).map(drop))?;
    sim.run_for(ms(20))?;
    lost.iter().try_for_each(|&addr| sim.write(0, addr, Placement::Uncached).map(drop))?;
    sim.inject(&[ResumeDisk(0)])?;
    sim.run_for(ms(500))?;
    assert!(!sim.status(0).unwrap().is_suspect);
    sim.finish()
}

#[test]
fn a_suspect_disk_that_loses_some_of_its_writes_loses_none_that_it_took_alone() {
    for chance in [10, 50] {
        let scenario = || {
            let mut sim = filled(config())?;
            wear_and_meet(&mut sim, Rot(60))?;
            await_pass(&mut sim)?;
            sim.inject(&[Crash(S1)])?;
            sim.run_to(|sim| sim.in_sync() == [S0])?;
            sim.inject(&[Wear(0, onecopy_sim::Wear::LoseWrites(chance))])?;
            for addr in blocks() {
                sim.write(0, addr, Placement::Uncached)?;
                let is_kept = sim.good_holders(addr) == [0];
                ensure(is_kept, Promise::Saved, || format!("{addr:?} is lost"))?;
            }
            sim.inject(&[Wear(0, onecopy_sim::Wear::LoseWrites(0))])?;
            sim.finish()
        };
        scenario().unwrap();
        let needs_guard = || needs(Guard::LoneWriteIsReadBack, Promise::Saved, scenario);
        Guard::SuspectDiskReadsBack.without(needs_guard);
    }
}
