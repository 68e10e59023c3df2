//! The fast fence, in every order of a few steps before a takeover that the old primary never hears of.

use itertools::Itertools;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::{Host, Op, Promise, Sim, Verdict, ms};
use onecopy_wire::session::Placement;
use rayon::prelude::*;

use crate::script::*;

const DEPTH: usize = 4;
/// Connected from the start, and started late. Node 1 writes in the end.
const READERS: [usize; 2] = [0, 2];

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The node starts, unless it runs, and asks for the block.
    Read(usize),
    /// It will not hear of the takeover.
    Deafen(usize),
    /// The primary sees its connection end, and the node does not.
    Break(usize),
    Restart(usize),
    Evict(usize),
    /// Rosters no longer reach the mirror.
    CutBeats,
    /// Leases no longer reach the primary.
    CutLeases,
    Wait,
}

/// How long the mirror has been in sync.
#[derive(Clone, Copy, Debug)]
enum Pairing {
    Old,
    /// The primary still holds the lease that it gave itself, and the mirror has no roster.
    New,
}

fn orders() -> impl Iterator<Item = (Pairing, Vec<Step>)> {
    use Step::*;
    let steps = [Read(0), Read(2), Deafen(0), Deafen(2), Break(0), Restart(0), Evict(0)];
    let steps = Vec::from_iter(steps.into_iter().chain([CutBeats, CutLeases, Wait]));
    let orders = (0..=DEPTH).flat_map(move |length| steps.clone().into_iter().permutations(length));
    orders.flat_map(|order| [(Pairing::Old, order.clone()), (Pairing::New, order)])
}

fn paired(pairing: Pairing) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Close(2)])?;
    if let Pairing::New = pairing {
        sim.inject(&[Crash(S1)])?;
    }
    sim.run_for(ms(1500))?;
    if let Pairing::New = pairing {
        sim.inject(&[Start(S1)])?;
        sim.run_to(|sim| sim.in_sync().len() == 2)?;
        sim.inject(&[Cut(S0, S1)])?;
    }
    Ok(sim)
}

fn take(sim: &mut Sim, step: Step) -> Verdict {
    let node = Host::Node;
    match step {
        Step::Read(at) => {
            sim.inject(&[Start(node(at))])?;
            read_if_running(sim, at)?;
        }
        Step::Deafen(at) => sim.inject(&[Cut(Host::Coordinators, node(at)), Cut(S1, node(at))])?,
        Step::Break(at) => sim.inject(&[HangUp(node(at), S0)])?,
        Step::Restart(at) => sim.inject(&[PowerCut(node(at)), Start(node(at))])?,
        Step::Evict(at) if sim.is_running(node(at)) => sim.evict(at, BLOCK)?,
        Step::Evict(_) => {}
        Step::CutBeats => sim.inject(&[Cut(S0, S1)])?,
        Step::CutLeases => sim.inject(&[Cut(S1, S0)])?,
        Step::Wait => sim.run_for(ms(300))?,
    }
    sim.run_for(ms(10))
}

fn read_if_running(sim: &mut Sim, node: usize) -> Verdict {
    if sim.is_running(Host::Node(node)) {
        sim.call(node, BLOCK, Op::Read)?;
    }
    Ok(())
}

/// A mirror that has lost a node would put the takeover off until the old leases have nearly run out.
fn run(order: &(Pairing, Vec<Step>)) -> Verdict {
    take_over(order)
}

fn take_over((pairing, steps): &(Pairing, Vec<Step>)) -> Verdict {
    let mut sim = paired(*pairing)?;
    sim.inject(&[Cut(Host::Coordinators, S0), Cut(S0, Host::Coordinators)])?;
    steps.iter().try_for_each(|&step| take(&mut sim, step))?;
    // The mirror takes over at once, while the old leases are at their longest.
    sim.inject(&[HangUp(S0, S1), Cut(S0, S1), Cut(S1, S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1])?;
    sim.write(1, BLOCK, Placement::Keep)?;
    READERS.iter().try_for_each(|&node| read_if_running(&mut sim, node))?;
    sim.run_for(ms(100))
}

#[test]
fn the_fast_fence_is_safe_in_every_order() {
    orders().par_bridge().for_each(|order| {
        let verdict = take_over(&order).and_then(|()| run(&order));
        verdict.unwrap_or_else(|violation| panic!("{order:?}: {violation}"));
    });
}

#[test]
fn each_of_its_rules_is_needed() {
    use Guard::*;
    let guards = [
        FastFenceHearsAll,
        ServesOnlyRoster,
        RosterKeepsSessions,
        FastFenceAwaitsSelfLease,
        CachesAfterTimedFence,
    ];
    guards.into_par_iter().for_each(|guard| {
        let broken = guard.without(|| orders().find_map(|order| run(&order).err()));
        let broken = broken.unwrap_or_else(|| panic!("{guard:?} is never missed"));
        assert!(
            [Promise::Fresh, Promise::OneCopy].contains(&broken.promise),
            "{guard:?}: {broken}"
        );
    });
}
