//! A primary with no mirror is cut off with a node, and its shard goes on without it.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Fresh;
use onecopy_sim::{Done, Fault, Host, Op, Sim, Verdict, ms};
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::Placement;

use crate::guards::needs;
use crate::script::*;

const N0: Host = Host::Node(0);
const OUTSIDE: [Host; 3] = [Host::Node(1), Host::Node(2), Host::Coordinators];

fn apart(near: &[Host], far: &[Host]) -> Vec<Fault> {
    let pairs = near.iter().flat_map(|&near| far.iter().map(move |&far| (near, far)));
    pairs.flat_map(|(near, far)| [Cut(near, far), Cut(far, near)]).collect()
}

/// Server 0 leads alone, and nothing that it holds is missing on server 1.
fn alone() -> Verdict<Sim> {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&OUTAGE);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    sim.run_for(ms(2000))?;
    Ok(sim)
}

/// The other side writes the block, and the cut-off node asks for it.
fn expect_no_answer(sim: &mut Sim) -> Verdict {
    sim.write(1, BLOCK, Placement::Uncached)?;
    let read = sim.call(0, BLOCK, Op::Scan)?;
    sim.run_for(ms(2000))?;
    assert_eq!(sim.result(read), None);
    Ok(())
}

#[test]
fn it_answers_nothing_once_its_heir_leads() {
    needs(Guard::LonePrimaryNeedsLease, Fresh, || {
        let mut sim = alone()?;
        sim.inject(&apart(&[S0, N0], &[&OUTSIDE[..], &[S1]].concat()))?;
        sim.inject(&[Start(S1), WriteOffUnseen(0)])?;
        expect_no_answer(&mut sim)?;
        sim.finish()
    });
}

#[test]
fn a_lease_from_a_server_that_it_has_resynced_does_not_count() {
    needs(Guard::LonePrimaryNeedsLease, Fresh, || {
        let mut sim = alone()?;
        // The proposal that would put server 1 in the map never arrives.
        sim.inject(&[Start(S1)])?;
        sim.inject(&apart(&[S0, S1, N0], &OUTSIDE))?;
        sim.run_for(ms(3000))?;
        assert_eq!((sim.in_sync(), sim.duty(1)), (vec![S0], Duty::CatchingUp));
        // A second process of server 1 could now be the heir, so this one's lease must not help.
        let read = sim.call(0, BLOCK, Op::Scan)?;
        sim.run_for(ms(2000))?;
        let is_silent = sim.result(read).is_none();
        onecopy_sim::ensure(is_silent, Fresh, || "it answers under that server's lease".into())?;
        sim.finish()
    });
}

#[test]
fn it_waits_while_the_coordinators_are_down_and_then_goes_on() -> Verdict {
    let mut sim = alone()?;
    sim.inject(&[Crash(Host::Coordinators)])?;
    sim.run_for(ms(2000))?;
    let read = sim.call(0, BLOCK, Op::Read)?;
    sim.run_for(ms(2000))?;
    assert_eq!(sim.result(read), None);
    sim.inject(&[Start(Host::Coordinators)])?;
    sim.run_for(ms(500))?;
    assert!(sim.result(read).is_some());
    sim.finish()
}

#[test]
fn a_pause_with_the_clock_standing_still_ends_its_lease() {
    needs(Guard::JumpEndsLeases, Fresh, || {
        let mut sim = alone()?;
        sim.inject(&[Freeze(S0), Cut(Host::Coordinators, S0), Cut(S1, S0), Cut(S0, S1)])?;
        sim.inject(&[Cut(Host::Coordinators, N0), Cut(S1, N0), Cut(N0, S1)])?;
        sim.inject(&[Cut(Host::Node(1), S0), Cut(Host::Node(2), S0)])?;
        sim.inject(&[Start(S1), WriteOffUnseen(0)])?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[ThawBehind(S0)])?;
        let read = sim.call(0, BLOCK, Op::Scan)?;
        sim.run_for(ms(2000))?;
        assert_eq!(sim.result(read), None);
        sim.finish()
    });
}

/// One server pauses, and the other's proposal to go on alone commits unheard behind a cut.
#[test]
fn a_pair_answers_nothing_while_a_copy_of_one_of_them_may_lead_alone() {
    for survivor in [0, 1] {
        needs(Guard::PartingIsWitnessed, Fresh, || {
            let [alone, other] = [survivor, 1 - survivor].map(Host::Server);
            let mut sim = Sim::healthy(config())?;
            sim.excuse(&OUTAGE);
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[S0, S1, N0].map(|host| Cut(Host::Coordinators, host)))?;
            sim.inject(&[Freeze(other)])?;
            sim.run_to(|sim| sim.in_sync() == [alone])?;
            sim.inject(&apart(&[S0, S1, N0], &OUTSIDE))?;
            sim.inject(&[Thaw(other)])?;
            // A copy of the survivor would have waited out its fence by then.
            sim.run_for(ms(3000))?;
            let read = sim.call(0, BLOCK, Op::Scan)?;
            sim.run_for(ms(2000))?;
            let is_silent = sim.result(read).is_none();
            onecopy_sim::ensure(is_silent, Fresh, || "it answers under the pair's lease".into())?;
            sim.finish()
        });
    }
}

// A known issue: a whole pair needs no coordinator, so nothing tells it of its end.
#[test]
#[should_panic(expected = "a pair that was declared lost acknowledges a write")]
fn a_pair_that_is_cut_off_with_its_node_answers_nothing_once_both_are_declared_lost() {
    let mut sim = Sim::healthy(config()).unwrap();
    sim.excuse(&OUTAGE);
    sim.write(0, BLOCK, Placement::Uncached).unwrap();
    sim.inject(&apart(&[S0, S1, N0], &OUTSIDE)).unwrap();
    sim.inject(&[WriteOffUnseen(0), WriteOffUnseen(1)]).unwrap();
    sim.run_for(ms(2000)).unwrap();
    let write = sim.call(0, BLOCK, Op::Write(Placement::Uncached)).unwrap();
    sim.run_for(ms(5000)).unwrap();
    let is_saved = matches!(sim.result(write), Some(Done::Written(_)));
    assert!(!is_saved, "a pair that was declared lost acknowledges a write");
}
