//! Nodes are cut from servers, and their relays fail.

use super::storm;
use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::{Fault, Host, Load, Sim};

pub fn run(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    sim.await_health()?;
    sim.set_load(Some(load.clone()));
    // While each node has some way to each server, no call may fail or wait for over 5 s.
    for _ in 0..2 {
        cut_nodes(sim, dice)?;
        sim.run_without_failover(dice.any_scale(ms(300)..=ms(7000)))?;
        if sim.servers.len() > 2 {
            let relay = Host::Server(dice.below(sim.servers.len()));
            sim.inject(&[dice.pick(&[Fault::Crash, Fault::PowerCut, Fault::Freeze])(relay)])?;
            sim.run_for(dice.any_scale(ms(300)..=ms(7000)))?;
        }
        sim.repair()?;
        sim.run_for(ms(1500))?;
        sim.await_health()?;
    }
    cut_nodes(sim, dice)?;
    storm::run(sim, dice, load, &[])
}

/// Cuts each node from one server.
fn cut_nodes(sim: &mut Sim, dice: &mut Dice) -> Verdict {
    for node in (0..sim.nodes.len()).map(Host::Node) {
        let server = Host::Server(dice.below(sim.servers.len()));
        let cut = dice.pick(&[Fault::Cut, Fault::CutLarge, Fault::Refuse]);
        let both = [cut(node, server), cut(server, node)];
        sim.inject(dice.pick(&[&both[..], &both[..1], &both[1..]]))?;
    }
    Ok(())
}
