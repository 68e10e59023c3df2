//! A copy of a server runs beside the original.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::*;
use onecopy_sim::{Host, Load, Sim, ms};
use onecopy_wire::session::Placement;

use crate::guards::needs;
use crate::script::*;

#[test]
fn only_one_process_of_a_server_proposes() {
    needs(Guard::OneRunProposes, Progress, || {
        // The clone of the mirror's machine has lost its link, and takes the primary for dead.
        let (twin, mut sim) = (busy(config(), Load::default())?, busy(config(), Load::default())?);
        sim.clone_memory(twin, 1)?;
        sim.run_without_failover(ms(5000))?;
        sim.finish()
    });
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
