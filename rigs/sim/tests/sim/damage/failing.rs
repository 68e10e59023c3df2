//! No verdict leaves a disk that fails its reads with the only copy of a write.

use onecopy_wire::Version;

use super::*;

const WRITE: Op = Op::Write(Placement::Uncached);

fn await_failing(sim: &mut Sim, dead: usize) -> Verdict {
    sim.excuse(&OUTAGE);
    sim.inject(&[Wear(dead, FailReads(100))])?;
    sim.run_to(|sim| sim.status(dead).unwrap().fails_reads)
}

fn ensure_in_sync(sim: &Sim, server: usize) -> Verdict {
    let is_in_sync = sim.in_sync().contains(&Host::Server(server));
    ensure(is_in_sync, Promise::Saved, || "the sound disk is out".into())
}

#[test]
fn a_dead_disk_that_no_caller_reads_becomes_suspect() -> Verdict {
    let mut sim = filled(config())?;
    await_failing(&mut sim, 1)?;
    assert!(sim.status(1).unwrap().is_suspect);
    Ok(())
}

#[test]
fn a_dead_disk_does_not_put_out_a_partner_that_has_become_slow() {
    needs(Guard::WorseDiskAccusesNobody, Promise::Saved, || {
        let mut sim = filled(config())?;
        blocks().try_for_each(|addr| scan(&mut sim, addr).map(drop))?;
        sim.inject(&[SerialReads(0, 30), SerialReads(1, 30)])?;
        await_failing(&mut sim, 1)?;
        for addr in blocks().chain(blocks()).chain(blocks()) {
            sim.call(1, addr, Op::Scan)?;
            sim.run_for(ms(25))?;
            ensure_in_sync(&sim, 0)?;
        }
        Ok(())
    });
}

#[test]
fn a_dead_disk_waits_for_a_partner_that_is_away() {
    for dead in [0, 1] {
        let sound = Host::Server(1 - dead);
        for fault in [Freeze(sound), Crash(sound), PowerCut(sound)] {
            needs(Guard::WorseDiskAccusesNobody, Promise::Saved, || {
                let mut sim = filled(config())?;
                await_failing(&mut sim, dead)?;
                sim.inject(&[fault])?;
                sim.call(0, BLOCK, WRITE)?;
                sim.run_for(ms(8000))?;
                ensure_in_sync(&sim, 1 - dead)?;
                sim.finish()
            });
        }
    }
}

#[test]
fn of_two_partners_that_are_cut_apart_the_suspect_one_is_dropped() -> Verdict {
    for suspect in [0, 1] {
        let mut sim = filled(config())?;
        await_failing(&mut sim, suspect)?;
        sim.inject(&[Wear(suspect, FailReads(0))])?;
        sim.run_to(|sim| !sim.status(suspect).unwrap().fails_reads && sim.in_sync() == [S0, S1])?;
        sim.set_load(Some(Load::default()));
        sim.run_for(ms(2000))?;
        sim.inject(&[Cut(S0, S1), Cut(S1, S0)])?;
        sim.run_for(ms(4000))?;
        assert_eq!(sim.in_sync(), [Host::Server(1 - suspect)]);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_disk_that_dies_while_it_is_alone_acknowledges_no_more_writes() {
    needs_beside_read_back(Guard::FailingDiskNeedsMirror, Promise::Saved, || {
        let mut sim = filled(config())?;
        sim.inject(&[Crash(S1)])?;
        sim.run_to(|sim| sim.in_sync() == [S0])?;
        await_failing(&mut sim, 0)?;
        let write = sim.call(0, BLOCK, WRITE)?;
        sim.run_for(ms(2000))?;
        ensure(sim.result(write).is_none(), Promise::Saved, || "it was acknowledged".into())?;
        sim.inject(&[Start(S1)])?;
        assert!(matches!(sim.wait(write)?, Done::Written(version) if version > Version::ZERO));
        assert!(sim.good_holders(BLOCK).contains(&1));
        sim.finish()
    });
}

#[test]
fn reads_of_unwritten_blocks_hide_no_hung_disk() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[SerialReads(0, 60_000)])?;
    let read = sim.call(1, BLOCK, Op::Scan)?;
    for at in 0..90 {
        sim.call(2, block(at * STRIPE_BLOCKS + 1), Op::Scan)?;
        sim.run_for(ms(50))?;
    }
    assert!(matches!(sim.result(read), Some(Done::Read(..))));
    assert!(sim.status(0).unwrap().disk_hung);
    Ok(())
}

#[test]
fn a_write_that_is_under_way_as_the_sound_disk_restarts_is_not_left_on_the_dead_one() -> Verdict {
    for dead in [0, 1] {
        let (mut sim, sound) = (filled(config())?, Host::Server(1 - dead));
        await_failing(&mut sim, dead)?;
        sim.run_for(ms(2000))?;
        sim.inject(&[StallSyncs(1 - dead)])?;
        let write = sim.call(0, BLOCK, WRITE)?;
        sim.run_for(ms(50))?;
        sim.inject(&[PowerCut(sound), ResumeDisk(1 - dead), Start(sound)])?;
        assert!(matches!(sim.wait(write)?, Done::Written(_)));
        assert!(sim.good_holders(BLOCK).contains(&(1 - dead)));
        sim.finish()?;
    }
    Ok(())
}

fn await_failure_of(sim: &mut Sim, at: usize, wear: onecopy_sim::Wear) -> Verdict {
    sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown, Failure::Corrupt]);
    sim.inject(&[Wear(at, wear)])?;
    for addr in blocks() {
        sim.call(1, addr, Op::Scan)?;
    }
    sim.run_to(|sim| sim.status(at).unwrap().fails_reads)
}

/// For long enough to have tried every block.
fn ensure_no_write_is_acknowledged(sim: &mut Sim) -> Verdict {
    for _ in 0..4 {
        sim.run_for(ms(3000))?;
        let write = sim.call(0, BLOCK, WRITE)?;
        sim.run_for(ms(2000))?;
        let is_acknowledged = matches!(sim.result(write), Some(Done::Written(_)));
        ensure(!is_acknowledged, Promise::Saved, || "it was acknowledged".into())?;
    }
    Ok(())
}

#[test]
fn good_bookkeeping_does_not_clear_a_disk_that_fails_its_blocks() {
    for lanes in [1, 3] {
        needs_beside_read_back(Guard::ReadsClearOwnKind, Promise::Saved, || {
            let mut sim = filled(config())?;
            sim.inject(&[SetLanes(0, lanes), Crash(S0), Start(S0)])?;
            sim.await_health()?;
            await_failure_of(&mut sim, 0, FailBlocks(100))?;
            sim.inject(&[Crash(S1)])?;
            ensure_no_write_is_acknowledged(&mut sim)?;
            sim.finish()
        });
    }
}

#[test]
fn a_restart_does_not_clear_a_lone_disk_that_fails_its_blocks() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    await_failure_of(&mut sim, 0, FailBlocks(100))?;
    ensure_no_write_is_acknowledged(&mut sim)?;
    sim.inject(&[Crash(S0), Start(S0)])?;
    ensure_no_write_is_acknowledged(&mut sim)?;
    sim.finish()
}

#[test]
fn good_old_blocks_do_not_clear_a_disk_that_fails_its_new_ones() {
    needs_beside_read_back(Guard::ReadsClearOwnKind, Promise::Saved, || {
        let mut sim = filled(config())?;
        sim.excuse(&OUTAGE);
        sim.inject(&[Wear(0, FailNewBlocks(100))])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        scan(&mut sim, BLOCK)?;
        sim.run_for(ms(2000))?;
        sim.inject(&[Crash(S1)])?;
        ensure_no_write_is_acknowledged(&mut sim)?;
        sim.finish()
    });
}

#[test]
fn a_restart_does_not_clear_a_disk_that_fails_its_new_blocks() -> Verdict {
    for (is_alone_first, rest) in [(true, 0), (true, 10_000), (false, 10_000)] {
        let mut sim = filled(config())?;
        sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown, Failure::Corrupt]);
        await_failure_of(&mut sim, 0, FailBlocks(100))?;
        sim.inject(&[Wear(0, FailBlocks(0))])?;
        sim.run_for(ms(10_000))?;
        if is_alone_first {
            sim.inject(&[Crash(S1)])?;
            sim.run_to(|sim| sim.in_sync() == [S0])?;
        }
        sim.inject(&[Wear(0, FailNewBlocks(100)), Crash(S0), Start(S0)])?;
        sim.run_for(ms(rest))?;
        sim.inject(&[Crash(S1)])?;
        let write = sim.call(0, BLOCK, WRITE)?;
        ensure_no_write_is_acknowledged(&mut sim)?;
        assert!(!matches!(sim.result(write), Some(Done::Written(_))));
        sim.inject(&[Wear(0, FailNewBlocks(0))])?;
        sim.run_for(ms(5000))?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn one_error_shows_that_a_lone_disk_fails_its_new_blocks() -> Verdict {
    let mut sim = filled(config())?;
    sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown, Failure::Corrupt]);
    sim.inject(&[Wear(0, FailNewBlocks(100))])?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    scan(&mut sim, BLOCK)?;
    ensure_no_write_is_acknowledged(&mut sim)?;
    sim.finish()
}

#[test]
fn a_lone_disk_of_bad_sectors_takes_writes_once_it_gives_one_back() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    await_failure_of(&mut sim, 0, BadSectors(100))?;
    sim.run_for(ms(5000))?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    assert!(matches!(scan(&mut sim, BLOCK)?, Done::Read(..)));
    sim.finish()
}

#[test]
fn a_failing_disk_leaves_the_lead_to_a_partner_that_is_back_from_a_long_stop() -> Verdict {
    for dead in [0, 1] {
        let (mut sim, sound) = (filled(config())?, Host::Server(1 - dead));
        await_failing(&mut sim, dead)?;
        sim.run_for(ms(2000))?;
        sim.inject(&[Crash(sound)])?;
        sim.run_for(ms(2000))?;
        // Its first words come well after its hello.
        sim.inject(&[Delay(sound, 40), Start(sound)])?;
        for _ in 0..300 {
            sim.run_for(ms(10))?;
            ensure_in_sync(&sim, 1 - dead)?;
        }
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_suspect_disk_puts_a_crawling_partner_out_only_if_its_errors_have_ended() -> Verdict {
    for (wear, is_put_out) in [(ErrorBurst(20), true), (FailBlocks(15), false)] {
        let mut sim = filled(config())?;
        sim.inject(&[SerialReads(0, 1), SerialReads(1, 1), Wear(1, wear)])?;
        sim.inject(&[Crash(S1), Start(S1)])?;
        sim.run_to(|sim| sim.status(1).is_some_and(|it| it.is_suspect))?;
        sim.run_for(ms(10_000))?;
        blocks().try_for_each(|addr| scan(&mut sim, addr).map(drop))?;
        sim.excuse(&OUTAGE);
        sim.inject(&[SerialReads(0, 100)])?;
        let mut was_out = false;
        for addr in blocks().chain(blocks()).chain(blocks()) {
            sim.call(1, addr, Op::Scan)?;
            sim.run_for(ms(25))?;
            was_out |= sim.in_sync() == [S1];
        }
        assert_eq!(was_out, is_put_out, "{wear:?}");
    }
    Ok(())
}

/// A disk that reads 66 blocks a second is asked for 100, out of so many `distinct` ones.
/// Tells whether it is put out, and whether every call has ended within 5 s.
fn overload_beside(partners_read: u64, distinct: u64) -> Verdict<[bool; 2]> {
    let (mut sim, mut calls, mut is_timely) = (Sim::healthy(config())?, Vec::new(), true);
    (0..distinct).try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))?;
    sim.excuse(&OUTAGE);
    sim.inject(&[SerialReads(0, 15), SerialReads(1, partners_read)])?;
    for at in 0..2000 {
        calls.push(sim.call(1, block(at % distinct), Op::Scan)?);
        sim.run_for(ms(10))?;
        is_timely &= calls.iter().nth_back(499).is_none_or(|&it| sim.result(it).is_some());
    }
    Ok([sim.counters(1).failovers > 0, is_timely])
}

/// Credit keeps the disk's own queue short, so no work is overdue there.
#[test]
fn a_disk_that_is_too_slow_for_calls_that_wait_in_nodes_gives_way_to_a_quicker_one() -> Verdict {
    assert_eq!(overload_beside(5, 2000)?, [true, true]);
    Ok(())
}

#[test]
fn but_not_to_one_that_is_less_than_twice_as_quick_or_if_calls_share_their_reads() -> Verdict {
    assert_eq!([overload_beside(15, 2000)?, overload_beside(9, 2000)?], [[false, false]; 2]);
    assert_eq!(overload_beside(5, BLOCKS)?, [false, true]);
    Ok(())
}

#[test]
fn repairs_that_are_asked_for_again_do_not_bury_a_slow_supplier() -> Verdict {
    let homes = vec![[ServerId(0), ServerId(1)]; 16];
    let mut sim = filled(Config { homes, ..config() })?;
    sim.inject(&[SetLanes(0, 4), Crash(S0), Start(S0)])?;
    sim.await_health()?;
    sim.inject(&[SerialReads(1, 30)])?;
    await_failure_of(&mut sim, 0, FailBlocks(100))?;
    sim.run_for(ms(20_000))?;
    let read = sim.call(2, BLOCK, Op::Scan)?;
    sim.run_for(ms(5000))?;
    assert!(matches!(sim.result(read), Some(Done::Read(..))));
    sim.finish()
}

#[test]
fn a_failing_disk_takes_no_write_while_it_drops_a_mirror_that_leaves() -> Verdict {
    let mut sim = filled(config())?;
    sim.excuse(&[Failure::Corrupt, Failure::Unavailable, Failure::OutcomeUnknown]);
    sim.inject(&[Wear(0, FailReads(100)), Wear(1, FailReads(100))])?;
    blocks().try_for_each(|addr| scan(&mut sim, addr).map(drop))?;
    sim.set_load(Some(Load::default()));
    sim.run_for(ms(3000))?;
    let [primary, Host::Server(mirror)] = sim.in_sync()[..] else { panic!("it has no mirror") };
    sim.inject(&[Cut(Host::Coordinators, primary), Leave(mirror)])?;
    sim.run_to(|sim| sim.in_sync() == [primary])?;
    sim.call(0, block(1), Op::Write(Placement::Uncached))?;
    sim.run_for(ms(500))
}
