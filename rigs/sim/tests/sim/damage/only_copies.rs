//! A write that no other disk has is acknowledged only once this one has given it back.

use onecopy_wire::VolumeId;

use super::*;

const WRITE: Op = Op::Write(Placement::Uncached);

fn alone(config: Config) -> Verdict<Sim> {
    let mut sim = filled(config)?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0]).map(|()| sim)
}

fn ensure_kept(sim: &Sim, addr: BlockAddr, server: usize) -> Verdict {
    ensure(sim.good_holders(addr).contains(&server), Promise::Saved, || format!("{addr:?} is lost"))
}

fn ensure_reads(sim: &mut Sim, addr: BlockAddr) -> Verdict {
    let done = scan(sim, addr)?;
    ensure(matches!(done, Done::Read(..)), Promise::Saved, || format!("the read gives {done:?}"))
}

#[test]
fn a_lone_disk_that_has_never_failed_keeps_every_write_though_it_loses_some() {
    needs(Guard::LoneWriteIsReadBack, Promise::Saved, || {
        let mut sim = alone(config())?;
        sim.inject(&[Wear(0, LoseWrites(40))])?;
        for addr in blocks() {
            sim.write(0, addr, Placement::Uncached)?;
            ensure_kept(&sim, addr, 0)?;
        }
        sim.inject(&[Wear(0, LoseWrites(0))])?;
        sim.finish()
    });
}

/// The disk that is left loses several writes, two of them to one block, which the other never stores.
fn with_writes_under_way(config: Config, left: usize, is_lasting: bool) -> Verdict<Sim> {
    let mut sim = filled(config)?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Wear(left, LoseWrites(100)), StallSyncs(1 - left)])?;
    let mut calls = Vec::new();
    for (node, addr) in [(0, BLOCK), (0, block(1)), (1, BLOCK)] {
        calls.push(sim.call(node, addr, WRITE)?);
        sim.run_for(ms(20))?;
    }
    let chance = if is_lasting { 100 } else { 0 };
    sim.inject(&[Wear(left, LoseWrites(chance)), PowerCut(Host::Server(1 - left))])?;
    calls.into_iter().try_for_each(|call| sim.wait(call).map(drop))?;
    Ok(sim)
}

#[test]
fn the_writes_under_way_when_a_partner_dies_are_mended_from_memory() {
    for (left, guard) in [(0, Guard::WritesUnderWayAreReadBack), (1, Guard::InheritedIsReadBack)] {
        needs(guard, Promise::Saved, || {
            for_each_timing(20, |config| {
                let mut sim = with_writes_under_way(config, left, false)?;
                [BLOCK, block(1)].into_iter().try_for_each(|it| ensure_kept(&sim, it, left))?;
                sim.finish()
            })
        });
    }
}

#[test]
fn those_that_cannot_be_mended_bury_no_saved_write_even_after_a_power_cut() {
    for (left, guard) in [(0, Guard::WritesUnderWayAreReadBack), (1, Guard::InheritedIsReadBack)] {
        needs(guard, Promise::Saved, || {
            for_each_timing(20, |config| {
                let (mut sim, host) =
                    (with_writes_under_way(config, left, true)?, Host::Server(left));
                sim.inject(&[PowerCut(host), Start(host)])?;
                sim.run_for(ms(5000))?;
                // So that a read which fails is judged below, as a loss.
                sim.excuse(&[&OUTAGE[..], &[Failure::Corrupt]].concat());
                [BLOCK, block(1), block(2)]
                    .into_iter()
                    .try_for_each(|it| ensure_reads(&mut sim, it))?;
                sim.excuse(&OUTAGE);
                sim.inject(&[Wear(left, LoseWrites(0))])?;
                sim.finish()
            })
        });
    }
}

#[test]
fn a_lasting_fault_holds_writes_and_no_reads_until_it_ends_or_the_mirror_returns() -> Verdict {
    for way_on in [Wear(0, LoseWrites(0)), Start(S1)] {
        for_each_timing(20, |config| {
            let mut sim = alone(config)?;
            sim.inject(&[Wear(0, LoseWrites(100))])?;
            let write = sim.call(0, BLOCK, WRITE)?;
            sim.run_for(ms(2000))?;
            blocks().filter(|&it| it != BLOCK).try_for_each(|it| ensure_reads(&mut sim, it))?;
            assert!(sim.result(write).is_none());
            assert!(sim.status(0).unwrap().fails_reads);
            sim.inject(&[way_on])?;
            assert!(matches!(sim.wait(write)?, Done::Written(_)));
            ensure_reads(&mut sim, BLOCK)?;
            sim.inject(&[Wear(0, LoseWrites(0))])?;
            sim.finish()
        })?;
    }
    Ok(())
}

#[test]
fn a_sound_pair_reads_nothing_back() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Wear(0, FailNewBlocks(100)), Wear(1, FailNewBlocks(100))])?;
    blocks().try_for_each(|addr| sim.write(0, addr, Placement::Uncached).map(drop))?;
    assert_eq!([0, 1].map(|at| sim.counters(at).failed_reads), [0, 0]);
    Ok(())
}

#[test]
fn a_suspect_disk_in_a_pair_writes_again_what_it_loses() {
    for suspect in [0, 1] {
        needs(Guard::SuspectDiskReadsBack, Promise::Saved, || {
            let mut sim = filled(config())?;
            sim.inject(&[Wear(suspect, FailReads(100))])?;
            sim.run_to(|sim| sim.status(suspect).unwrap().is_suspect)?;
            sim.inject(&[Wear(suspect, FailReads(0))])?;
            sim.run_for(ms(10_000))?;
            sim.inject(&[Wear(suspect, LoseWrites(10))])?;
            for addr in blocks() {
                sim.write(0, addr, Placement::Uncached)?;
                ensure_kept(&sim, addr, suspect)?;
            }
            Ok(())
        });
    }
}

#[test]
fn a_spoiled_write_is_undone_though_a_deleted_volumes_writes_followed_it() {
    needs(Guard::UndoPassesGaps, Promise::Saved, || {
        for_each_timing(20, |config| {
            let mut sim = alone(Config { volumes: vec![true; 2], ..config })?;
            sim.excuse(&[Failure::UnknownVolume, Failure::Corrupt]);
            sim.inject(&[Wear(0, LoseWrites(100))])?;
            let others = [0, 1, 2].map(|at| BlockAddr::new(VolumeId(2), at));
            sim.call(0, BLOCK, WRITE)?;
            others.into_iter().try_for_each(|addr| sim.call(0, addr, WRITE).map(drop))?;
            sim.run_for(ms(20))?;
            sim.inject(&[DeleteVolume(2)])?;
            sim.run_for(ms(200))?;
            sim.inject(&[PowerCut(S0), Wear(0, LoseWrites(0)), Start(S0)])?;
            sim.run_for(ms(10_000))?;
            ensure_reads(&mut sim, BLOCK)
        })
    });
}
