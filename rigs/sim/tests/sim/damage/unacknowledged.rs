//! One disk spoils a write that the other never stored, and then leads.

use super::*;

const WRITER: Host = Host::Node(0);
const WRITE: Op = Op::Write(Placement::Uncached);

fn is_readable(sim: &mut Sim) -> Verdict {
    let done = scan(sim, BLOCK)?;
    ensure(matches!(done, Done::Read(..)), Promise::Saved, || format!("the read gives {done:?}"))
}

/// Leaves a stopped server and the map as release 0.3.0 did after writes without the coordinators.
fn as_if_unwitnessed(server: usize) -> [Fault; 2] {
    [Wear(server, Barriers(2)), OldMap]
}

/// The mirror takes over with a write that its disk has lost, and that the primary may lack.
fn after_a_takeover(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&[Failure::Corrupt]);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Wear(1, LoseWrites(100)), StallSyncs(0)])?;
    sim.call(0, BLOCK, WRITE)?;
    sim.run_for(ms(20))?;
    sim.inject(&[Crash(WRITER), Wear(1, LoseWrites(0)), PowerCut(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1]).map(|()| sim)
}

#[test]
fn a_block_outlasts_a_lost_write_on_the_mirror_and_a_crash_of_the_primary() {
    needs(Guard::InheritedIsReadBack, Promise::Saved, || {
        for_each_timing(20, |config| {
            let mut sim = after_a_takeover(config)?;
            sim.repair()?;
            sim.run_for(ms(20_000))?;
            is_readable(&mut sim)
        })
    });
}

#[test]
fn a_mirror_that_takes_over_repairs_such_a_write_before_anybody_asks() -> Verdict {
    for_each_timing(20, |config| {
        let mut sim = after_a_takeover(config)?;
        sim.run_for(ms(500))?;
        sim.inject(&[PowerCut(S1), Start(S1)])?;
        is_readable(&mut sim)
    })
}

/// The newcomer stores the write over nothing, or over an old version, and would undo it to that.
#[test]
fn a_write_that_took_the_place_of_a_resyncs_copy_is_not_undone_past_a_saved_one() {
    for loss in [EmptyDisk(1), Crash(S1)] {
        needs(Guard::OvertakingWriteCommitsFirst, Promise::Saved, || {
            for_each_timing(100, |config| {
                let mut sim = Sim::healthy(Config { read_delay: ms(20), ..config })?;
                sim.write(0, BLOCK, Placement::Uncached)?;
                sim.inject(&[loss])?;
                sim.write(0, BLOCK, Placement::Uncached)?;
                sim.inject(&[Start(S1)])?;
                sim.run_to(|sim| sim.duty(1) == Duty::CatchingUp)?;
                sim.inject(&[StallSyncs(0)])?;
                sim.call(0, BLOCK, WRITE)?;
                sim.run_for(ms(500))?;
                // The map may get the new mirror, and miss the write's floor.
                sim.inject(&[MapMishaps(50), ResumeDisk(0)])?;
                sim.run_to(|sim| sim.in_sync() == [S0, S1])?;
                sim.inject(&[Crash(WRITER), PowerCut(S0), MapMishaps(0)])?;
                sim.run_to(|sim| sim.in_sync() == [S1])?;
                sim.inject(&[PowerCut(S1), Damage(1, BLOCK)])?;
                sim.repair()?;
                sim.run_for(ms(20_000))?;
                is_readable(&mut sim)?;
                sim.finish()
            })
        });
    }
}

fn rot_an_unmirrored_write(config: Config, after: &[Fault]) -> Verdict {
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&[Failure::Corrupt]);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Cut(S0, S1)])?;
    sim.call(0, BLOCK, WRITE)?;
    sim.run_for(ms(50))?;
    sim.inject(&[Crash(WRITER), PowerCut(S0), PowerCut(S1), Damage(0, BLOCK)])?;
    sim.inject(after)?;
    sim.repair()?;
    sim.run_for(ms(20_000))?;
    is_readable(&mut sim)
}

#[test]
fn a_block_outlasts_the_rot_of_a_write_that_only_the_primary_had() {
    needs(Guard::UnmirroredIsRead, Promise::Saved, || {
        for_each_timing(20, |config| rot_an_unmirrored_write(config, &[]))
    });
}

#[test]
fn a_block_outlasts_such_rot_though_the_mirror_is_declared_lost() {
    needs(Guard::UnmirroredIsRead, Promise::Saved, || {
        for_each_timing(20, |config| rot_an_unmirrored_write(config, &[DeclareLost(1)]))
    });
}

#[test]
fn a_server_that_goes_on_alone_undoes_no_acknowledged_write() -> Verdict {
    for_each_timing(40, |config| {
        let (lost, is_witnessed) = (config.seed as usize % 2, config.seed % 4 < 2);
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&[Failure::Corrupt]);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[BackUpMap])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Crash(WRITER), Wear(1 - lost, Tear), EmptyDisk(lost)])?;
        sim.inject(&[Damage(1 - lost, BLOCK)])?;
        if !is_witnessed {
            sim.inject(&as_if_unwitnessed(1 - lost))?;
        }
        sim.inject(&[Start(Host::Coordinators), DeclareLost(lost)])?;
        sim.repair()?;
        sim.run_for(ms(10_000))?;
        assert_eq!(scan(&mut sim, BLOCK)?, Done::Failed(Failure::Corrupt));
        Ok(())
    })
}

#[test]
fn nor_one_that_the_maps_floor_does_not_cover_yet() {
    let scenario = || {
        let mut sim = Sim::healthy(config())?;
        sim.excuse(&[Failure::Corrupt]);
        sim.inject(&[Crash(S1)])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(ms(2000))?;
        sim.inject(&[crate::notes::LEADER_IS_DEAF])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Crash(WRITER), Wear(0, Tear), Damage(0, BLOCK), Start(S0)])?;
        sim.run_for(ms(10_000))?;
        scan(&mut sim, BLOCK)
    };
    assert_eq!(scenario().unwrap(), Done::Failed(Failure::Corrupt));
    let undone = Guard::NewPrimaryAsksMajority.without(scenario).unwrap_err();
    assert!([Promise::Saved, Promise::Fresh].contains(&undone.promise), "{undone:?}");
}

#[test]
fn no_block_is_lost_when_one_disk_loses_writes_under_load_and_the_power_fails() -> Verdict {
    for_each_timing(40, |config| {
        let faulty = config.seed as usize % 2;
        let mut sim = busy(config, Load::default())?;
        sim.excuse(&OUTAGE);
        sim.inject(&[Wear(faulty, LoseWrites(50)), StallSyncs(1 - faulty)])?;
        sim.run_for(ms(50))?;
        sim.inject(&[PowerCut(S0), PowerCut(S1), Wear(faulty, LoseWrites(0))])?;
        sim.set_load(None);
        sim.inject(&[0, 1, 2].map(|node| Crash(Host::Node(node))))?;
        sim.repair()?;
        sim.await_health()?;
        assert_eq!(sim.lost_blocks(), []);
        sim.finish()
    })
}

/// The mirror is set back past the last `count` writes, and the primary cannot read the last. The
/// writer lives, has no frame, and has not noticed the power cut.
fn spoil_an_acknowledged_write(config: Config, count: u64, faults: &[Fault]) -> Verdict {
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&[Failure::Corrupt, Failure::DiskBehind, Failure::Unavailable]);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.run_for(ms(200))?;
    sim.inject(&[BackUp(1), BackUpMap])?;
    (1..count).try_for_each(|other| sim.write(0, block(other), Placement::Uncached).map(drop))?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[&[Wear(0, Tear), OldDisk(1)], faults, &[Start(S0), Start(S1)]].concat())?;
    sim.repair()?;
    sim.run_for(ms(10_000))?;
    let done = scan(&mut sim, BLOCK)?;
    let is_old = matches!(done, Done::Read(read, _) if read < version);
    ensure(!is_old, Promise::Fresh, || format!("{version:?} was acknowledged: {done:?}"))
}

#[test]
fn an_acknowledged_write_is_not_undone_though_its_writer_is_idle() -> Verdict {
    for_each_timing(20, |config| spoil_an_acknowledged_write(config, 1, &[]))
}

/// The floor is then just below the write, and only the mirror's position casts doubt on it.
#[test]
fn nor_is_one_that_the_coordinators_backup_and_an_older_mirror_lack() {
    let scenario = |config| {
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&[Failure::Corrupt, Failure::DiskBehind, Failure::Unavailable]);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(ms(200))?;
        sim.inject(&[BackUp(1)])?;
        sim.write(0, block(1), Placement::Uncached)?;
        sim.run_for(ms(2000))?;
        sim.inject(&[BackUpMap])?;
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(ms(50))?;
        sim.inject(&crate::witnesses::NODES_DIE)?;
        sim.inject(&[Wear(0, Tear), OldDisk(1), OldMap])?;
        sim.repair()?;
        sim.run_for(ms(10_000))?;
        let done = scan(&mut sim, BLOCK)?;
        let is_refused = done == Done::Failed(Failure::Corrupt);
        ensure(is_refused, Promise::Saved, || format!("{version:?} was acknowledged: {done:?}"))
    };
    needs(Guard::UndoSparesAcknowledged, Promise::Saved, || for_each_timing(20, scenario));
}

#[test]
fn nor_is_one_that_an_earlier_release_covered_with_barriers() {
    needs(Guard::UndoSparesAcknowledged, Promise::Saved, || {
        for_each_timing(20, |it| spoil_an_acknowledged_write(it, 2, &as_if_unwitnessed(0)))
    });
}

#[test]
fn nor_is_the_first_that_it_covered() {
    needs(Guard::UndoSparesAcknowledged, Promise::Saved, || {
        for_each_timing(20, |it| spoil_an_acknowledged_write(it, 1, &as_if_unwitnessed(0)))
    });
}

#[test]
fn neither_disk_undoes_an_acknowledged_write_while_the_coordinators_are_away() -> Verdict {
    for_each_timing(40, |config| {
        let (old, is_witnessed) = (config.seed as usize % 2, config.seed % 4 < 2);
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&[Failure::Corrupt, Failure::DiskBehind, Failure::Unavailable]);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(ms(200))?;
        sim.inject(&[BackUp(old)])?;
        sim.inject(&[BackUpMap])?;
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Crash(WRITER), Crash(Host::Coordinators)])?;
        sim.inject(&[Wear(1 - old, Tear), OldDisk(old)])?;
        if !is_witnessed {
            sim.inject(&as_if_unwitnessed(1 - old))?;
        }
        sim.inject(&[Start(S0), Start(S1)])?;
        sim.run_for(ms(10_000))?;
        sim.repair()?;
        sim.run_for(ms(10_000))?;
        let done = scan(&mut sim, BLOCK)?;
        let is_old = matches!(done, Done::Read(read, _) if read < version);
        ensure(!is_old, Promise::Fresh, || format!("{version:?} was acknowledged: {done:?}"))
    })
}

/// The barrier is for an earlier write.
#[test]
fn a_write_that_only_the_primary_had_is_undone_though_a_barrier_follows_it() {
    needs(Guard::UnmirroredIsRead, Promise::Saved, || {
        for_each_timing(20, |config| rot_an_unmirrored_write(config, &[Wear(0, Barriers(1))]))
    });
}

/// An unacknowledged write leaves the same disk and the same map, so neither is undone.
#[test]
fn a_server_that_goes_on_alone_undoes_no_write_that_an_earlier_release_acknowledged() {
    let scenario = |faults: &[Fault]| {
        let mut sim = Sim::healthy(config())?;
        sim.excuse(&[Failure::Corrupt]);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(ms(1000))?;
        sim.inject(&[Crash(Host::Coordinators)])?;
        Guard::CommitIsWitnessed.without(|| sim.write(0, BLOCK, Placement::Uncached))?;
        sim.inject(&[Crash(WRITER), Wear(0, Tear), EmptyDisk(1)])?;
        sim.inject(faults)?;
        sim.inject(&[Start(Host::Coordinators), DeclareLost(1)])?;
        sim.repair()?;
        sim.run_for(ms(20_000))?;
        scan(&mut sim, BLOCK)
    };
    assert_eq!(scenario(&[Wear(0, LackBarriers)]).unwrap(), Done::Failed(Failure::Corrupt));
    let undone = scenario(&[]).unwrap_err();
    assert!([Promise::Saved, Promise::Fresh].contains(&undone.promise), "{undone:?}");
}

/// The primary stops at once and cannot read the write, and the mirror is set back to before it.
fn spoil_what_an_earlier_release_acknowledged(faults: &[Fault]) -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&[Failure::Corrupt]);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.run_for(ms(1000))?;
    sim.inject(&[BackUp(1), Crash(Host::Coordinators)])?;
    Guard::CommitIsWitnessed.without(|| sim.write(0, BLOCK, Placement::Uncached))?;
    sim.inject(&[Crash(WRITER), Wear(0, Tear), OldDisk(1), Wear(0, LackBarriers)])?;
    sim.inject(faults)?;
    sim.repair()?;
    sim.run_for(ms(20_000))?;
    let done = scan(&mut sim, BLOCK)?;
    ensure(done == Done::Failed(Failure::Corrupt), Promise::Saved, || format!("it reads {done:?}"))
}

#[test]
fn a_pair_undoes_no_sealed_write_that_an_earlier_release_acknowledged() {
    needs(Guard::UndoSparesAcknowledged, Promise::Saved, || {
        spoil_what_an_earlier_release_acknowledged(&[])
    });
}

#[test]
fn nor_one_that_it_acknowledged_before_any_seal() {
    needs(Guard::UndoSparesAcknowledged, Promise::Saved, || {
        spoil_what_an_earlier_release_acknowledged(&[Wear(0, LackSeal)])
    });
}

/// An undo is several records, and those that have landed leave a gap in the versions.
#[test]
fn an_undo_outlasts_a_power_cut() {
    let scenario = |config| {
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&[Failure::Corrupt]);
        let addrs = [BLOCK, block(1), block(2)];
        addrs.iter().try_for_each(|&addr| sim.write(0, addr, Placement::Uncached).map(drop))?;
        sim.inject(&[Cut(S0, S1)])?;
        addrs.iter().try_for_each(|&addr| sim.call(0, addr, WRITE).map(drop))?;
        sim.run_for(ms(50))?;
        sim.inject(&[Crash(WRITER), PowerCut(S0), PowerCut(S1)])?;
        sim.inject(&addrs.map(|addr| Damage(0, addr)))?;
        sim.repair()?;
        sim.run_for(ms(1000))?;
        sim.inject(&[StallSyncs(0)])?;
        sim.run_for(ms(3000))?;
        sim.inject(&[PowerCut(S0)])?;
        sim.repair()?;
        sim.run_for(ms(20_000))?;
        is_readable(&mut sim)
    };
    for_each_timing(40, scenario).unwrap();
}

/// The undo stores no bytes, so the write before it can commit from the version that was kept.
#[test]
fn a_block_outlasts_an_undo_on_a_disk_that_loses_writes() -> Verdict {
    for_each_timing(20, |config| {
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&[Failure::Corrupt]);
        let saved = sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Cut(S0, S1)])?;
        for node in [0, 1] {
            sim.call(node, BLOCK, WRITE)?;
            sim.run_for(ms(50))?;
        }
        sim.inject(&[Crash(WRITER), Crash(Host::Node(1)), PowerCut(S0), PowerCut(S1)])?;
        sim.inject(&[Damage(0, BLOCK), Rejoin(S0), Wear(0, LoseWrites(100))])?;
        sim.inject(&[Start(S0), Start(S1)])?;
        sim.run_for(ms(5000))?;
        sim.repair()?;
        sim.run_for(ms(20_000))?;
        assert_eq!(sim.read(1, BLOCK)?.0, saved.next());
        sim.finish()
    })
}
