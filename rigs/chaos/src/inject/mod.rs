//! How each kind of fault is made and undone.

mod accidents;
mod changes;
mod damage;

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use onecopy_check::record::Entry;
use onecopy_check::{Excused, Fault};
use onecopy_cluster::{Control, Role, replace_file};
use onecopy_os::clock;
use onecopy_wire::{ServerId, Time};
use rand::Rng;
use rand::rngs::StdRng;

use crate::kind::Kind;
use crate::network::{Party, Route};
use crate::options::LocalOptions;
use crate::stage::Stage;

/// The file in a data directory through which a debug build's disk is told to fail.
const DISK_SWITCH: &str = "fault";
/// Longer than a lease, so that every lease which depends on the victim runs out.
const PAST_A_LEASE: Duration = Duration::from_millis(1600);

/// One fault, from its injection until it is undone.
pub struct Injection<'a> {
    stage: &'a mut Stage,
    kind: Kind,
    options: &'a LocalOptions,
    server: Role,
    node: Party,
    /// Drawn at random below one, to vary the timing.
    chance: f64,
    start: Time,
    victims: Vec<Party>,
}

impl<'a> Injection<'a> {
    /// Draws the targets. Every kind draws alike, so a seed gives the same ones in any run.
    pub fn plan(
        stage: &'a mut Stage,
        kind: Kind,
        options: &'a LocalOptions,
        rng: &mut StdRng,
    ) -> Self {
        let servers = &stage.cluster.file().servers;
        let server = Role::Server(servers[rng.random_range(0..servers.len() as u32) as usize].id);
        let (node, chance) = (Party::Node(rng.random_range(0..stage.nodes.len())), rng.random());
        Self { stage, kind, options, server, node, chance, start: Time::ZERO, victims: Vec::new() }
    }

    /// Injects the fault and undoes it. It is recorded even if the cluster fails to cope.
    pub fn perform(mut self) -> Result<Fault> {
        self.start = clock::now();
        let result = self.act();
        let fault = self.record(self.kind)?;
        result.map(|()| fault)
    }

    fn act(&mut self) -> Result<()> {
        let (server, node) = (Party::Cluster(self.server), self.node);
        let leader = Party::Cluster(self.stage.leader);
        let (servers, coordinators) = (self.stage.servers(), self.stage.coordinators());
        let nodes = self.stage.database_nodes();
        let everyone = self.stage.everyone();
        match self.kind {
            Kind::Kill => self.kill(&[server], || Ok(())),
            Kind::KillWithLeader => self.kill(&[server, leader], || Ok(())),
            Kind::KillNode => self.kill(&[node], || Ok(())),
            Kind::KillLeader => self.kill(&[leader], || Ok(())),
            Kind::Restart => self.kill(&[servers, coordinators].concat(), || Ok(())),
            Kind::Flap => self.kill_in_resync(&[server]),
            Kind::KillSurvivors => self.kill_in_resync(&without(&servers, &[server])),
            Kind::Freeze | Kind::Stall => self.freeze(&[server]),
            Kind::FreezeWithLeader => self.freeze(&[server, leader]),
            Kind::FreezeNode => self.freeze(&[node]),
            Kind::FreezeCoordinators => self.freeze(&coordinators),
            Kind::Cut => self.cut(&[server], between(&[server], &everyone)),
            Kind::CutOutbound => self.cut(&[server], routes(&[server], &everyone)),
            Kind::CutInbound => self.cut(&[server], routes(&everyone, &[server])),
            Kind::CutWithNode => self.cut(&[server, node], between(&[server, node], &everyone)),
            Kind::CutFromServers => self.cut(&[server], between(&[server], &servers)),
            Kind::CutFromNodes => self.cut(&[server], between(&[server], &nodes)),
            Kind::CutNode => self.cut(&[node], between(&[node], &everyone)),
            Kind::LateWrites => self.kill_and_deliver(routes(&[node], &servers)),
            Kind::OldDisk => self.old_disk(self.server, Kind::Kill),
            Kind::OldLeaderDisk => self.old_disk(self.stage.leader, Kind::KillLeader),
            Kind::EmptyDisk => self.empty_disk(self.server),
            Kind::EmptyLeaderDisk => self.empty_disk(self.stage.leader),
            Kind::DeleteDirectory => self.delete_directory(self.server),
            Kind::DeleteLeaderDirectory => self.delete_directory(self.stage.leader),
            Kind::ReplaceDirectory => self.replace_directory(self.server),
            Kind::ReplaceLeaderDirectory => self.replace_directory(self.stage.leader),
            Kind::UnmountedHost => self.unmounted_host(),
            Kind::UnmountedCluster => self.unmounted_cluster(),
            Kind::CloneServer => self.clone_server(),
            Kind::RollingRestart => self.stage.restart_in_turn(),
            Kind::Drain => self.drain(&[]),
            Kind::KillInMove => {
                self.drain(&[servers[(self.chance * 1e6) as usize % servers.len()]])
            }
            Kind::StayAway => self.stay_away(),
            Kind::AddServer => self.add_server(),
            Kind::ReplaceServer => self.replace_server(),
            Kind::AddCoordinators => self.add_coordinators(),
            Kind::ReplaceLeader => self.replace_leader(|it| it.endure(&[leader])),
            Kind::KillInChange => self.replace_leader(|it| it.kill(&[server, leader], || Ok(()))),
            Kind::CutInChange => self.replace_leader(|it| {
                it.cut(&[server, leader], between(&[server, leader], &it.stage.everyone()))
            }),
            Kind::EmptyDiskInChange => {
                self.replace_leader(|it| it.empty_member(without(&coordinators, &[leader])[0]))
            }
            Kind::Rot => self.stage.rot(self.id()),
            Kind::Damage => self.damage_during(|_| Ok(())),
            Kind::DamageInDrain => self.damage_during(|it| {
                let Party::Cluster(other) = without(&servers, &[server])[0] else { unreachable!() };
                it.server = other;
                it.drain(&[])
            }),
            Kind::DamageInOwnDrain => self.damage_during(|it| it.drain(&[])),
            Kind::DamageInGrowth => self.damage_during(Self::add_server),
            Kind::DiskHang => self.break_disk("hang"),
            Kind::DiskFailSync => self.break_disk("fail-sync"),
            Kind::DiskFull => self.break_disk("full"),
        }
    }

    /// Lets the fault last until service has resumed, where that is promised.
    fn endure(&mut self, victims: &[Party]) -> Result<()> {
        self.victims = victims.into();
        let least = match self.kind {
            Kind::Stall | Kind::Restart => PAST_A_LEASE.mul_f64(self.chance),
            Kind::FreezeCoordinators | Kind::DiskFull | Kind::FreezeNode | Kind::CutNode => {
                PAST_A_LEASE
            }
            _ => Duration::ZERO,
        };
        if self.kind != Kind::Stall && !self.kind.stops_service() {
            self.stage.await_service(victims)?;
            // The victim must miss some writes, or it has nothing to catch up on.
            sleep(self.options.calm);
        }
        sleep(self.start + least.max(self.options.hold) - clock::now());
        Ok(())
    }

    fn kill(&mut self, victims: &[Party], while_dead: impl FnOnce() -> Result<()>) -> Result<()> {
        self.stage.kill(victims)?;
        self.endure(victims).and(while_dead()).and(self.stage.revive(victims))
    }

    /// Kills the server and starts it again, then kills `second` while it may be catching up.
    fn kill_in_resync(&mut self, second: &[Party]) -> Result<()> {
        self.kill(&[Party::Cluster(self.server)], || Ok(()))?;
        sleep(Duration::from_millis(400).mul_f64(self.chance));
        self.stage.kill(second)?;
        self.stage.revive(second)
    }

    fn id(&self) -> ServerId {
        let Role::Server(id) = self.server else { unreachable!("it was drawn from the servers") };
        id
    }

    /// Empties the server while `killed` fail, and gives it its share again.
    fn drain(&mut self, killed: &[Party]) -> Result<()> {
        let id = self.id();
        let control = Control::new(self.stage.cluster.file());
        control.change_servers(None, &[id])?;
        if !killed.is_empty() {
            sleep(Duration::from_millis(200).mul_f64(self.chance));
            self.kill(killed, || Ok(()))?;
        }
        self.victims = [&[Party::Cluster(self.server)], killed].concat();
        self.stage.await_status(|status| status.settled && status.draining.is_empty())?;
        Ok(control.change_servers(Some(self.stage.cluster.file().server(id)?), &[]).map(drop)?)
    }

    fn stay_away(&mut self) -> Result<()> {
        let (id, victim) = (self.id(), [Party::Cluster(self.server)]);
        self.stage.kill(&victim)?;
        self.endure(&victim)?;
        self.stage.await_status(|status| status.settled)?;
        self.stage.revive(&victim)?;
        self.stage.await_status(|it| it.servers.iter().any(|it| it.id == id && it.leads > 0))
    }

    fn freeze(&mut self, victims: &[Party]) -> Result<()> {
        self.stage.freeze(victims)?;
        self.endure(victims).and(self.stage.thaw(victims))
    }

    fn cut(&mut self, victims: &[Party], routes: Vec<Route>) -> Result<()> {
        self.stage.network.cut(routes);
        let endured = self.endure(victims);
        self.stage.network.cut(Vec::new());
        endured
    }

    /// The node's last writes arrive after the others have written and read their blocks.
    fn kill_and_deliver(&mut self, routes: Vec<Route>) -> Result<()> {
        let victim = [self.node];
        self.stage.network.cut(routes);
        sleep(Duration::from_millis(50));
        let killed = self.stage.kill(&victim);
        sleep(PAST_A_LEASE.mul_f64(2.0 * self.chance));
        self.stage.network.cut(Vec::new());
        killed?;
        self.endure(&victim).and(self.stage.revive(&victim))
    }

    fn empty_disk(&mut self, role: Role) -> Result<()> {
        let disk = self.stage.cluster.data_dir(role).to_owned();
        self.kill(&[Party::Cluster(role)], || Ok(fs::remove_dir_all(disk)?))
    }

    /// The disk is copied during a first kill, which is recorded as a fault of kind `first`.
    fn old_disk(&mut self, role: Role, first: Kind) -> Result<()> {
        let disk = self.stage.cluster.data_dir(role).to_owned();
        let (copy, victim) = (disk.with_extension("old"), [Party::Cluster(role)]);
        self.kill(&victim, || accidents::copy_directory(&disk, &copy))?;
        self.record(first)?;
        self.stage.settle()?;
        self.start = clock::now();
        self.kill(&victim, || Ok(fs::remove_dir_all(&disk).and_then(|()| fs::rename(copy, &disk))?))
    }

    fn break_disk(&mut self, how: &str) -> Result<()> {
        let switch = self.stage.cluster.data_dir(self.server).join(DISK_SWITCH);
        let victim = [Party::Cluster(self.server)];
        replace_file(&switch, how.as_bytes())?;
        let endured = self.endure(&victim);
        fs::remove_file(switch)?;
        // A failed fsync ends a disk's service until an operator steps in.
        if self.kind == Kind::DiskFailSync {
            self.stage.kill(&victim)?;
            self.stage.revive(&victim)?;
        }
        endured
    }

    fn record(&mut self, kind: Kind) -> Result<Fault> {
        let names = |parties: &[Party]| Vec::from_iter(parties.iter().map(Party::to_string));
        let hit_node = self.victims.contains(&self.node);
        let excused = match kind {
            Kind::KillSurvivors | Kind::UnmountedCluster => Excused::Everybody,
            _ if kind.stops_service() => Excused::Everybody,
            Kind::DiskFull => Excused::Writes,
            _ if hit_node => Excused::Nodes(names(&[self.node])),
            _ => Excused::Nobody,
        };
        let target = match kind {
            Kind::Restart | Kind::RollingRestart | Kind::UnmountedCluster => "all".into(),
            Kind::Rot => self.server.to_string(),
            _ => names(&self.victims).join(", "),
        };
        let (start, end) = (self.start, clock::now());
        let fault = Fault { kind: kind.to_string(), target, start, end, excused };
        self.stage.recorder.append(&Entry::Fault(fault.clone()))?;
        Ok(fault)
    }
}

fn without(parties: &[Party], others: &[Party]) -> Vec<Party> {
    parties.iter().copied().filter(|party| !others.contains(party)).collect()
}

fn routes(senders: &[Party], receivers: &[Party]) -> Vec<Route> {
    senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))).collect()
}

/// Both directions between `side` and those of `others` that are not on it.
fn between(side: &[Party], others: &[Party]) -> Vec<Route> {
    let others = without(others, side);
    [routes(side, &others), routes(&others, side)].concat()
}
