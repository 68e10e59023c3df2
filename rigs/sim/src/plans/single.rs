//! One server fails at a time, and callers see only a wait.

use std::time::Duration;

use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::{Fault, Host, Load, Sim};

/// The longest that the coordinators take to replace a leader that fails at the same moment.
const ELECTION: Duration = ms(2000);

pub fn run(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    sim.await_health()?;
    sim.set_load(Some(load.clone()));
    for _ in 0..2 {
        let server = dice.below(sim.servers.len());
        sim.inject(&[Fault::BackUp(server)])?;
        sim.await_tender_moment(dice, ms(1500))?;
        let faults = failure(sim, dice, server);
        sim.inject(&faults)?;
        if may_lose_leader(&faults) && dice.chance(0.5) {
            sim.inject(&[dice.pick(&[Fault::LoseLeader, Fault::Crash(Host::Coordinators)])])?;
            sim.inject_after(dice.up_to(ELECTION), Fault::Start(Host::Coordinators));
        }
        let short = dice.any_scale(ms(10)..=ms(3000));
        sim.run_for(dice.pick(&[short, ms(7000)]))?;
        if matches!(faults[..], [Fault::Narrow(..) | Fault::Delay(..)]) {
            sim.inject(&[Fault::Widen(Host::Server(server))])?;
        }
        sim.repair()?;
        sim.run_for(ms(1500))?;
        sim.await_health()?;
    }
    sim.run_without_failover(ms(2000))
}

/// An election can put off the write that shows a disk to hang or a link to drop it, and the waits add up.
fn may_lose_leader(faults: &[Fault]) -> bool {
    !matches!(faults, [Fault::DeclareLost(_) | Fault::StallSyncs(_) | Fault::DropLarge(_), ..])
}

fn failure(sim: &Sim, dice: &mut Dice, server: usize) -> Vec<Fault> {
    let host = Host::Server(server);
    let nodes = (0..sim.nodes.len()).map(Host::Node);
    let others = (0..sim.servers.len()).map(Host::Server).filter(|&other| other != host);
    if sim.world.config.most_lanes > 1 && dice.chance(0.2) {
        return vec![Fault::PauseLane(server, dice.below(4))];
    }
    match dice.below(15) {
        0 => vec![Fault::Crash(host)],
        1 => vec![Fault::PowerCut(host)],
        2 => vec![Fault::Freeze(host)],
        3 => vec![Fault::Isolate(host)],
        4 => vec![Fault::StallSyncs(server), Fault::StallReads(server)],
        5 => vec![Fault::StallSyncs(server)],
        6 => vec![Fault::OldDisk(server)],
        7 => vec![Fault::EmptyDisk(server)],
        8 => vec![Fault::DeclareLost(server)],
        9 => nodes.flat_map(|node| [Fault::Cut(node, host), Fault::Cut(host, node)]).collect(),
        10 => nodes.chain(others).map(|other| Fault::Cut(other, host)).collect(),
        11 => vec![Fault::Narrow(host, Some(8_000))],
        12 => vec![Fault::Delay(host, 600)],
        13 => vec![Fault::DropLarge(host)],
        _ => nodes.chain(others).map(|other| Fault::Cut(host, other)).collect(),
    }
}
