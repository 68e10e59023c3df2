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
    needs(Guard::FailingDiskNeedsMirror, Promise::Saved, || {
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

/// Known issue 448. Credit keeps the disk's own queue short, so its work is never overdue.
#[test]
#[should_panic(expected = "it stays")]
fn a_disk_that_is_too_slow_for_calls_that_wait_in_nodes_gives_way_to_a_quicker_one() {
    let mut sim = filled(config()).unwrap();
    sim.excuse(&OUTAGE);
    sim.inject(&[SerialReads(0, 15), SerialReads(1, 5)]).unwrap();
    for addr in (0..20).flat_map(|_| blocks()) {
        sim.call(1, addr, Op::Scan).unwrap();
        sim.run_for(ms(10)).unwrap();
    }
    assert!(sim.counters(1).failovers > 0, "it stays");
}
