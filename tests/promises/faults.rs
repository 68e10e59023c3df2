//! The faults. Each leaves every shard a current disk.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{self, Coordinator, Gateway, Library, Server};
use crate::rig::{GATEWAYS, Rig};
use Fault::*;

/// Longer than a failover may take, so that the fault's end cannot be what resumes service.
pub const HOLD: Duration = Duration::from_millis(5500);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Kill,
    KillWithLeader,
    KillGateway,
    /// Killed again and again as it catches up.
    Flap,
    OldDisk,
    EmptyDisk,
    OldLeaderDisk,
    EmptyLeaderDisk,
    Freeze,
    FreezeWithLeader,
    FreezeGateway,
    FreezeCoordinators,
    /// Frozen for about a lease.
    Stall,
    Cut,
    CutWithNode,
    CutWithLeader,
    CutNode,
    CutFromServers,
    CutFromNodes,
    Deaf,
    Mute,
    Restart,
}

impl Fault {
    pub const FEW: [Self; 6] =
        [CutWithNode, EmptyDisk, FreezeWithLeader, OldDisk, KillGateway, Restart];
    #[rustfmt::skip]
    pub const ALL: [Self; 22] = [
        Kill, Freeze, Cut, OldDisk, KillWithLeader, Deaf, EmptyDisk, FreezeWithLeader, Mute, Flap,
        CutWithNode, OldLeaderDisk, KillGateway, Stall, CutFromServers, EmptyLeaderDisk,
        FreezeGateway, CutFromNodes, Restart, CutWithLeader, FreezeCoordinators, CutNode,
    ];

    /// Injects the fault, aimed at server or gateway `id`, and undoes it.
    pub fn inject(self, rig: &mut Rig, id: usize) -> Outage {
        let (server, gateway) = (Server(id), Gateway(id % GATEWAYS));
        let victims = match self {
            KillWithLeader | FreezeWithLeader | CutWithLeader => vec![server, leader(rig)],
            OldLeaderDisk | EmptyLeaderDisk => vec![leader(rig)],
            KillGateway | FreezeGateway => vec![gateway],
            FreezeCoordinators => (0..3).map(Coordinator).collect(),
            CutWithNode => vec![server, Library],
            CutNode => vec![Library],
            _ => vec![server],
        };
        let is_node = |it| matches!(it, Gateway(_) | Library);
        let node = victims.iter().copied().find(|&it| is_node(it));
        let excused = node.map_or(Excused::Nobody, Excused::Node);
        let name = format!("{self:?} {victims:?}");
        sleep(Duration::from_millis(500));

        let start = now();
        match self {
            Kill | KillWithLeader | KillGateway => kill(rig, &victims, HOLD, |_, _| ()),
            EmptyDisk | EmptyLeaderDisk => kill(rig, &victims, HOLD, Rig::empty_disk),
            OldDisk | OldLeaderDisk => {
                kill(rig, &victims, Duration::ZERO, Rig::save_disk);
                rig.cli.settle().unwrap();
                sleep(Duration::from_secs(1));
                kill(rig, &victims, Duration::ZERO, Rig::set_disk_back);
            }
            Flap => (1..8).for_each(|turn| {
                kill(rig, &victims, Duration::from_millis(300), |_, _| ());
                sleep(Duration::from_millis(150 * turn));
            }),
            Freeze | FreezeWithLeader | FreezeGateway | FreezeCoordinators => {
                freeze(rig, &victims, HOLD);
            }
            Stall => freeze(rig, &victims, Duration::from_millis(rand::random_range(600..1600))),
            Cut | CutWithNode | CutWithLeader | CutNode => {
                cut(rig, move |from, to| victims.contains(&from) != victims.contains(&to));
            }
            CutFromServers => cut(rig, between(server, |it| matches!(it, Server(_)))),
            CutFromNodes => cut(rig, between(server, is_node)),
            Deaf => cut(rig, move |_, to| to == server),
            Mute => cut(rig, move |from, _| from == server),
            Restart => {
                rig.restart_cluster();
                return Outage::of_everyone(start, now());
            }
        }
        Outage { name, start, end: now(), excused }
    }
}

fn leader(rig: &Rig) -> Process {
    let status = rig.cli.json("status");
    let leader = status["coordinators"].as_array().unwrap().iter().find(|it| it["leader"] == true);
    Coordinator(leader.expect("a settled cluster has a leader")["id"].as_u64().unwrap() as usize)
}

fn kill(rig: &mut Rig, victims: &[Process], hold: Duration, change_disk: fn(&Rig, Process)) {
    rig.kill(victims);
    sleep(hold);
    for &victim in victims {
        change_disk(rig, victim);
        rig.spawn(victim);
    }
}

fn freeze(rig: &Rig, victims: &[Process], hold: Duration) {
    victims.iter().for_each(|&victim| rig.signal(victim, Signal::STOP));
    sleep(hold);
    victims.iter().for_each(|&victim| rig.signal(victim, Signal::CONT));
}

fn cut(rig: &Rig, cut: impl Fn(Process, Process) -> bool + Send + 'static) {
    rig.switch.cut(cut);
    sleep(HOLD);
    rig.switch.heal();
}

fn between(one: Process, others: fn(Process) -> bool) -> impl Fn(Process, Process) -> bool {
    move |from, to| (from == one && others(to)) || (to == one && others(from))
}
