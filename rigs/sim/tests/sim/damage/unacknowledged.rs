//! One disk spoils a write that the other never stored, and then leads.

use super::*;

const WRITER: Host = Host::Node(0);
const WRITE: Op = Op::Write(Placement::Uncached);

fn is_readable(sim: &mut Sim) -> Verdict {
    let done = scan(sim, BLOCK)?;
    ensure(matches!(done, Done::Read(..)), Promise::Saved, || format!("the read gives {done:?}"))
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
    needs(Guard::InheritedIsKept, Promise::Saved, || {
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

#[test]
fn a_block_outlasts_the_rot_of_a_write_that_only_the_primary_had() {
    needs(Guard::UnmirroredIsRead, Promise::Saved, || {
        for_each_timing(20, |config| {
            let mut sim = Sim::healthy(config)?;
            sim.excuse(&[Failure::Corrupt]);
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[Cut(S0, S1)])?;
            sim.call(0, BLOCK, WRITE)?;
            sim.run_for(ms(50))?;
            sim.inject(&[Crash(WRITER), PowerCut(S0), PowerCut(S1), Damage(0, BLOCK)])?;
            sim.repair()?;
            sim.run_for(ms(20_000))?;
            is_readable(&mut sim)
        })
    });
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
    sim.inject(&[BackUp(1)])?;
    sim.inject(faults)?;
    (1..count).try_for_each(|other| sim.write(0, block(other), Placement::Uncached).map(drop))?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Wear(0, Tear), OldDisk(1), Start(S0), Start(S1)])?;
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

#[test]
fn nor_is_one_of_a_pair_that_has_been_going_on_without_coordinators() {
    needs(Guard::UndoSparesAcknowledged, Promise::Saved, || {
        for_each_timing(20, |it| spoil_an_acknowledged_write(it, 2, &[Crash(Host::Coordinators)]))
    });
}

/// Both disks have lost it, and nothing on either shows that the pair had no witness.
#[test]
#[should_panic(expected = "Saved")]
fn nor_is_the_first_write_of_a_pair_without_coordinators() {
    spoil_an_acknowledged_write(config(), 1, &[Crash(Host::Coordinators)]).unwrap();
}
