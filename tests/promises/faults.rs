//! The faults. Each leaves every shard a current disk.

use std::thread::sleep;
use std::time::Duration;

use onecopy_client::{Error, Failure, Options, Placement};
use rustix::process::Signal;

use crate::callers::{BLOCK, open_with};
use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{self, Coordinator, Doomed, Far, Gateway, Heir, Library, Server};
use crate::rig::{GATEWAYS, Rig};
use crate::switch::Harm;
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
    /// Its connections end at any byte, again and again.
    Snaps,
    /// A flood into another volume fills its disk.
    FullDisk,
}

impl Fault {
    #[rustfmt::skip]
    pub const ALL: [Self; 24] = [
        Kill, Freeze, Cut, OldDisk, KillWithLeader, Deaf, EmptyDisk, FreezeWithLeader, Mute, Flap,
        CutWithNode, OldLeaderDisk, KillGateway, Stall, CutFromServers, EmptyLeaderDisk,
        FreezeGateway, CutFromNodes, Restart, CutWithLeader, FreezeCoordinators, CutNode, Snaps,
        FullDisk,
    ];

    /// Injects the fault, aimed at server or gateway `id`, and undoes it.
    pub fn inject(self, rig: &mut Rig, id: usize) -> Outage {
        let (server, gateway) = (Server(id), Gateway(id % GATEWAYS));
        let victims = match self {
            KillWithLeader | FreezeWithLeader | CutWithLeader => vec![server, rig.leader()],
            OldLeaderDisk | EmptyLeaderDisk => vec![rig.leader()],
            KillGateway | FreezeGateway => vec![gateway],
            FreezeCoordinators => (0..3).map(Coordinator).collect(),
            CutWithNode => vec![server, Library],
            CutNode => vec![Library],
            _ => vec![server],
        };
        let is_node = |it| matches!(it, Gateway(_) | Library | Far | Doomed | Heir);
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
                rig.settle().unwrap();
                sleep(Duration::from_secs(1));
                kill(rig, &victims, Duration::ZERO, Rig::set_disk_back);
            }
            Flap => (1..8).for_each(|turn| {
                kill(rig, &victims, Duration::from_millis(300), |_, _| ());
                sleep(Duration::from_millis(150 * turn));
            }),
            Freeze | FreezeWithLeader | FreezeGateway => freeze(rig, &victims, HOLD),
            FreezeCoordinators => {
                freeze(rig, &victims, HOLD);
                return Outage { name, start, end: now(), excused: Excused::Everyone };
            }
            Stall => freeze(rig, &victims, Duration::from_millis(rand::random_range(600..1600))),
            Cut | CutWithNode | CutWithLeader | CutNode => {
                cut(rig, move |from, to| victims.contains(&from) != victims.contains(&to));
            }
            CutFromServers => cut(rig, between(server, |it| matches!(it, Server(_)))),
            CutFromNodes => cut(rig, between(server, is_node)),
            Deaf => cut(rig, move |_, to| to == server),
            Mute => cut(rig, move |from, _| from == server),
            Snaps => harm(rig, Harm::Snap, HOLD, between(server, |_| true)),
            FullDisk => {
                fill_disk(rig, server);
                return Outage { name, start, end: now(), excused: Excused::Writers };
            }
            Restart => {
                rig.restart_cluster();
                return Outage::of_everyone(start, now());
            }
        }
        Outage { name, start, end: now(), excused }
    }
}

fn fill_disk(rig: &Rig, server: Process) {
    rig.cli.ok("volume create flood --size 1TiB --compression");
    let size = rig.path(server, "data").join("blocks").metadata().unwrap().len();
    rig.limit_files(server, Some(size));
    let (volume, bytes) = (open_with(&rig.cli.file, "flood", Options::default()), [1; BLOCK]);
    let burst = |turn: u64| (turn << 10..(turn + 1) << 10).map(|number| (number, &bytes[..]));
    let error = (0..100).find_map(|turn| volume.write_many(burst(turn), Placement::Uncached).err());
    assert!(matches!(error, Some(Error::Failed { cause: Failure::DiskFull, .. })), "{error:?}");
    sleep(Duration::from_secs(1));
    rig.cli.ok("volume delete flood --yes");
    rig.limit_files(server, None);
}

pub fn kill(rig: &mut Rig, victims: &[Process], hold: Duration, change_disk: fn(&Rig, Process)) {
    rig.kill(victims);
    sleep(hold);
    for &victim in victims {
        change_disk(rig, victim);
        rig.spawn(victim);
    }
}

pub fn freeze(rig: &Rig, victims: &[Process], hold: Duration) {
    victims.iter().for_each(|&victim| rig.signal(victim, Signal::STOP));
    sleep(hold);
    victims.iter().for_each(|&victim| rig.signal(victim, Signal::CONT));
}

pub fn cut(rig: &Rig, cut: impl Fn(Process, Process) -> bool + Send + 'static) {
    harm(rig, Harm::Cut, HOLD, cut);
}

pub fn harm(
    rig: &Rig,
    harm: Harm,
    hold: Duration,
    routes: impl Fn(Process, Process) -> bool + Send + 'static,
) {
    rig.switch.harm(harm, routes);
    sleep(hold);
    rig.switch.heal();
}

pub fn between(one: Process, others: fn(Process) -> bool) -> impl Fn(Process, Process) -> bool {
    move |from, to| (from == one && others(to)) || (to == one && others(from))
}
