//! A lone primary loses its disk. Its shards must refuse until an operator accepts the loss.

use onecopy_protocol::timing::LEASE;
use onecopy_wire::session::Failure;

use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::{Fault, Host, Load, Sim};

pub fn run(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    let [server, partner] = sim.map().shards[0].home.map(|id| id.0 as usize);
    let (server, partner) = dice.pick(&[(server, partner), (partner, server)]);
    sim.await_health()?;
    run_load(sim, dice, load)?;
    sim.inject(&[Fault::BackUp(server), Fault::Crash(Host::Server(partner))])?;
    run_load(sim, dice, load)?;
    sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
    if dice.chance(0.5) {
        let nodes = (0..sim.nodes.len()).map(|node| Fault::Crash(Host::Node(node)));
        sim.inject(&nodes.collect::<Vec<_>>())?;
    }
    let acceptance = if dice.chance(0.3) {
        // The partner may be left with part of a resync.
        sim.inject(&[Fault::Start(Host::Server(partner))])?;
        sim.await_tender_moment(dice, ms(200))?;
        sim.inject(&[Fault::PowerCut(Host::Server(server))])?;
        Fault::WriteOff(server)
    } else {
        sim.inject(&[dice.pick(&[Fault::OldDisk(server), Fault::EmptyDisk(server)])])?;
        sim.repair()?;
        Fault::AcceptDiskLoss(server)
    };
    run_load(sim, dice, load)?;
    // Until their leases end, nodes rightly answer with the writes that are about to be given up.
    sim.run_for(LEASE)?;
    sim.inject(&[acceptance])?;
    sim.set_load(Some(load.clone()));
    Ok(())
}

fn run_load(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    sim.set_load(Some(load.clone()));
    sim.run_for(dice.any_scale(ms(100)..=ms(4000)))?;
    sim.set_load(None);
    sim.await_idle()
}
