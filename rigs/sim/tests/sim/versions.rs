//! Versions rise and are never reused, however terms end and however few versions are left.

use onecopy_map_rules::NOBODY;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions::{LAST, LEAST_STEP};
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::*;
use onecopy_sim::{Config, Done, Host, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::Version;
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

/// A cluster with so few versions left that each term starts the least step past the last.
fn with_versions_left(left: u64) -> Verdict<Sim> {
    Sim::healthy(Config { first_version: Version(LAST.0 - left), ..config() })
}

fn write(sim: &mut Sim, count: u64) -> Verdict<Version> {
    (0..count).try_fold(Version::ZERO, |_, _| sim.write(0, BLOCK, Placement::Uncached))
}

fn expect_rise(before: Version, after: Version) -> Verdict {
    ensure(after > before, Fresh, || format!("{after:?} follows {before:?}"))
}

#[test]
fn a_term_starts_past_a_lost_disks_versions() {
    needs(Guard::TermStartsPastEarlier, Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[BackUp(0), Crash(S1), Crash(S0), Start(S0), Start(S1)])?;
        sim.await_health()?;
        sim.inject(&[Crash(S1)])?;
        write(&mut sim, 1)?;
        sim.run_for(ms(2000))?;
        let floor = sim.map().shards[0].floor;
        sim.inject(&[OldDisk(0), AcceptDiskLoss(0), Start(S0)])?;
        sim.run_to(|sim| sim.map().shards[0].primary.is_some_and(|it| it.incarnation != NOBODY))?;
        expect_rise(floor, sim.map().shards[0].start)?;
        sim.finish()
    });
}

#[test]
fn a_term_starts_past_the_writes_that_its_primary_took_after_proposing() {
    let scenario = || {
        let mut sim = with_versions_left(1 << 30)?;
        // The mirror wins, but hears of it no sooner than the old primary and its node do.
        let deaf = [S0, S1, Host::Node(0)];
        sim.inject(&[Cut(S0, Host::Coordinators), Cut(S0, S1)])?;
        sim.run_to(|sim| sim.is_proposing(1))?;
        sim.inject(&[Rejoin(S0), Cut(S0, Host::Coordinators)])?;
        sim.inject(&deaf.map(|host| Cut(Host::Coordinators, host)))?;
        sim.run_to(|sim| sim.in_sync() == [S1])?;
        sim.inject(&[Crash(Host::Node(1)), Crash(Host::Node(2))])?;
        let last = write(&mut sim, 2 * LEAST_STEP)?;
        assert!(last > sim.map().shards[0].start);
        sim.repair()?;
        sim.run_for(ms(100))?;
        expect_rise(last, sim.write(0, block(1), Placement::Uncached)?)?;
        sim.finish()
    };
    // Otherwise those writes wait for a witness and a lease.
    Guard::CommitIsWitnessed.without(|| {
        Guard::PrimaryNeedsMajority.without(|| needs(Guard::TermStartsPastDisk, Progress, scenario))
    });
}

#[test]
fn a_shard_writes_far_past_the_next_terms_step() {
    let mut sim = with_versions_left(1 << 30).unwrap();
    let last = write(&mut sim, 3 * LEAST_STEP).unwrap();
    sim.inject(&[Crash(S0)]).unwrap();
    assert!(write(&mut sim, 1).unwrap() > last);
    sim.finish().unwrap();
}

#[test]
fn a_shard_with_no_version_left_refuses_writes_and_still_fails_over() {
    let mut sim = with_versions_left(LEAST_STEP + 5).unwrap();
    assert_eq!(write(&mut sim, 5).unwrap(), LAST);
    sim.excuse(&[Failure::OutOfVersions]);
    let refused = sim.perform(0, BLOCK, Op::Write(Placement::Keep)).unwrap();
    assert_eq!(refused, Done::Failed(Failure::OutOfVersions));
    sim.inject(&[Crash(S0)]).unwrap();
    assert_eq!(sim.read(1, BLOCK).unwrap().0, LAST);
    sim.finish().unwrap();
}
