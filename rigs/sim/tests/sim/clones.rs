//! A copy of a server or a node runs beside the original.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::*;
use onecopy_sim::{Done, Host, Load, Op, Sim, ms};
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

#[test]
fn only_one_process_of_a_server_proposes() {
    let scenario = |load: &Load| {
        // The clone of the mirror's machine has lost its link, and takes the primary for dead.
        let (twin, mut sim) = (busy(config(), load.clone())?, busy(config(), load.clone())?);
        sim.clone_memory(twin, 1)?;
        sim.run_without_failover(ms(5000))?;
        sim.finish()
    };
    scenario(&Load::default()).unwrap();
    // With writes, the floor would keep the clone out too.
    let reads = Load { mix: [10, 2, 0, 0, 0, 4], ..Load::default() };
    scenario(&reads).unwrap();
    // So would its lack of anybody who answers it.
    Guard::ResetNeedsAnswer.without(|| needs(Guard::OneRunProposes, Progress, || scenario(&reads)));
}

#[test]
fn a_partner_keeps_the_link_of_an_original_that_the_coordinators_cannot_hear() {
    needs(Guard::LivePartnerStays, Progress, || {
        let mut sim = busy(config(), Load::default())?;
        sim.inject(&[Cut(S0, Host::Coordinators), CloneDisk(0, true)])?;
        sim.run_without_failover(ms(5000))?;
        assert!(sim.is_running(Host::Clone));
        sim.inject(&[Rejoin(S0)])?;
        sim.run_without_failover(ms(1000))?;
        assert!(!sim.is_running(Host::Clone));
        sim.finish()
    });
}

#[test]
fn a_clone_that_no_node_can_reach_is_handed_no_shard() {
    let mut sim = busy(config(), Load::default()).unwrap();
    sim.inject(&[Crash(S0), CloneDisk(0, false)]).unwrap();
    sim.run_to(|sim| sim.in_sync() == [S1, S0]).unwrap();
    sim.run_without_failover(ms(10_000)).unwrap();
    sim.inject(&[Start(S0)]).unwrap();
    assert!(sim.is_running(S0) && !sim.is_running(Host::Clone));
    sim.finish().unwrap();
}

#[test]
fn a_clone_with_the_last_copy_of_a_shard_stays_until_that_has_a_mirror() {
    let mut sim = Sim::healthy(config()).unwrap();
    sim.inject(&[Crash(S0), CloneDisk(0, false)]).unwrap();
    sim.run_to(|sim| sim.in_sync() == [S1, S0]).unwrap();
    let written = sim.write(0, BLOCK, Placement::Uncached).unwrap();
    sim.inject(&[Crash(S1)]).unwrap();
    sim.run_to(|sim| sim.in_sync() == [S0]).unwrap();
    sim.inject(&[Start(S0)]).unwrap();
    assert!(!sim.is_running(S0) && sim.is_running(Host::Clone));
    sim.repair().unwrap();
    assert_eq!(sim.read(1, BLOCK).unwrap().0, written);
    sim.finish().unwrap();
}

#[test]
fn a_lone_primary_that_is_set_back_with_its_memory_refuses() {
    let alone = || {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[Crash(S1)])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(ms(2000)).map(|()| sim)
    };
    // A node that saw the lost write tells. With none left, the floor does at the next write.
    for (op, is_seen) in [(Op::Scan, true), (Op::Write(Placement::Uncached), false)] {
        needs(Guard::SetBackPrimaryRefuses, Fresh, || {
            let (twin, mut sim) = (alone()?, alone()?);
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.write(0, BLOCK, Placement::Uncached)?;
            if !is_seen {
                sim.inject(&[Crash(Host::Node(0))])?;
            }
            sim.restore_memory(twin, 0)?;
            sim.run_for(ms(500))?;
            sim.excuse(&[Failure::DiskBehind, Failure::OutcomeUnknown]);
            assert!(matches!(sim.perform(1, BLOCK, op)?, Done::Failed(_)));
            Ok(())
        });
    }
}

#[test]
fn a_copy_of_a_node_ends_none_of_the_originals_sessions() {
    needs(Guard::LiveNodeStays, Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[Isolate(Host::Node(0)), CloneNode(0, 1)])?;
        sim.run_for(ms(600))?;
        sim.write(2, BLOCK, Placement::Uncached)?;
        // The copy has got in by now, so it is the original that is refused.
        sim.run_for(ms(2000))?;
        sim.inject(&[Rejoin(Host::Node(0))])?;
        sim.call(0, BLOCK, Op::Read)?;
        sim.run_to(|sim| !sim.is_running(Host::Node(0)))?;
        sim.finish()
    });
}

#[test]
fn of_two_copies_that_start_at_once_exactly_one_stays() {
    for_each_timing(200, |config| {
        let mut sim = Sim::healthy(config)?;
        let [one, other] = [1, 2].map(Host::Node);
        sim.inject(&[CloneNode(0, 1), CloneNode(0, 2), Crash(Host::Node(0))])?;
        // Each gets to another server first.
        sim.inject(&[Cut(one, S1), Cut(other, S0)])?;
        sim.run_for(ms(200))?;
        sim.inject(&[Rejoin(one), Rejoin(other)])?;
        sim.run_for(ms(3000))?;
        assert!(sim.is_running(one) && !sim.is_running(other));
        sim.finish()
    })
    .unwrap();
}
