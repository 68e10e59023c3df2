//! How each kind of fault is made and undone.

mod accidents;
mod changes;
mod damage;
mod hosts;
mod lanes;
mod operator;
mod spoiling;
mod upgrade;

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use onecopy_check::record::Entry;
use onecopy_check::{Excused, Fault};
use onecopy_client::{Error, Failure, Options, Placement};
use onecopy_cluster::{Control, replace_file};
use onecopy_os::clock;
use onecopy_wire::{BLOCK_SIZE, ServerId, Time};
use rand::Rng;
use rand::rngs::StdRng;
use rustix::process::{Resource, Rlimit, prlimit};

use crate::kind::Kind;
use crate::mixed::{Crowd, open_with};
use crate::network::{Harm, Route};
use crate::options::LocalOptions;
use crate::party::{GATEWAYS, Party};
use crate::stage::Stage;

/// The file in a data directory through which a debug build's disk is told to fail.
const DISK_SWITCH: &str = "fault";
/// Longer than a lease, so that every lease which depends on the victim runs out.
const PAST_A_LEASE: Duration = Duration::from_millis(1600);
/// How long a fault lasts under the mixed load, which has no probes to ask. It is longer than a
/// failover may take, so that the fault's end cannot be what resumes service.
const HOLD: Duration = Duration::from_millis(5500);

/// One fault, from its injection until it is undone.
pub struct Injection<'a> {
    stage: &'a mut Stage,
    kind: Kind,
    options: &'a LocalOptions,
    server: Party,
    node: Party,
    /// Drawn at random below one, to vary the timing.
    chance: f64,
    start: Time,
    victims: Vec<Party>,
    /// The faults that are over. One kind may make several.
    recorded: Vec<Fault>,
}

impl<'a> Injection<'a> {
    /// Draws the targets. Every kind draws alike, so a seed gives the same ones in any run.
    pub fn plan(
        stage: &'a mut Stage,
        kind: Kind,
        options: &'a LocalOptions,
        rng: &mut StdRng,
    ) -> Self {
        let servers = stage.servers();
        let server = servers[rng.random_range(0..servers.len() as u32) as usize];
        let (node, chance) = match stage.is_mixed {
            true => (Party::Library, rand::random()),
            false => (Party::Node(rng.random_range(0..stage.nodes.len())), rng.random()),
        };
        let (start, victims, recorded) = (Time::ZERO, Vec::new(), Vec::new());
        Self { stage, kind, options, server, node, chance, start, victims, recorded }
    }

    /// Moves the crowd to a block of the server that will be hit.
    pub fn gather(&self, crowd: &Crowd) {
        crowd.move_to(&self.stage.cli, self.id().0);
    }

    /// Injects the fault and undoes it. It is added to `faults` even if the cluster fails to cope.
    pub fn perform(mut self, faults: &mut Vec<Fault>) -> Result<Fault> {
        let result = if self.kind.spoils() { self.spoil_and_mend() } else { self.timed(Self::act) };
        faults.append(&mut self.recorded);
        result.map(|()| faults.last().expect("it was recorded").clone())
    }

    fn timed(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.stage.is_mixed {
            self.stage.leader = self.stage.find_leader()?;
        }
        self.start = clock::now();
        let result = work(self);
        self.record(self.kind).and(result)
    }

    fn act(&mut self) -> Result<()> {
        if self.stage.is_mixed && matches!(self.kind, Kind::KillNode | Kind::FreezeNode) {
            self.node = Party::Gateway(self.id().0 % GATEWAYS);
        }
        let (server, node, leader) = (self.server, self.node, self.stage.leader);
        let (servers, coordinators) = (self.stage.servers(), self.stage.coordinators());
        let nodes = self.stage.database_nodes();
        let everyone = self.stage.everyone();
        match self.kind {
            Kind::Kill => self.kill(&[server], |_| Ok(())),
            Kind::KillWithLeader => self.kill(&[server, leader], |_| Ok(())),
            Kind::KillNode => self.kill(&[node], |_| Ok(())),
            Kind::KillLeader => self.kill(&[leader], |_| Ok(())),
            Kind::Restart if self.stage.is_mixed => self.stage.restart_cluster(),
            Kind::Restart => self.kill(&[servers, coordinators].concat(), |_| Ok(())),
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
            Kind::OldDisk => self.old_disk(server, Kind::Kill),
            Kind::OldLeaderDisk => self.old_disk(leader, Kind::KillLeader),
            Kind::EmptyDisk => self.empty_disks(&[server]),
            Kind::EmptyLeaderDisk => self.empty_disks(&[leader]),
            Kind::DeleteDirectory => self.delete_directory(server),
            Kind::DeleteLeaderDirectory => self.delete_directory(leader),
            Kind::ReplaceDirectory => self.replace_directory(server),
            Kind::ReplaceLeaderDirectory => self.replace_directory(leader),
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
            Kind::KillInChange => self.replace_leader(|it| it.kill(&[server, leader], |_| Ok(()))),
            Kind::CutInChange => self.replace_leader(|it| {
                it.cut(&[server, leader], between(&[server, leader], &it.stage.everyone()))
            }),
            Kind::EmptyDiskInChange => {
                self.replace_leader(|it| it.empty_member(without(&coordinators, &[leader])[0]))
            }
            Kind::Rot => self.stage.rot(self.id()),
            Kind::Damage => self.damage_during(|_| Ok(())),
            Kind::DamageInDrain => self.damage_during(|it| {
                it.server = without(&servers, &[server])[0];
                it.drain(&[])
            }),
            Kind::DamageInOwnDrain => self.damage_during(|it| it.drain(&[])),
            Kind::DamageInGrowth => self.damage_during(Self::add_server),
            Kind::DiskHang => self.break_disk("hang"),
            Kind::DiskFailSync => self.break_disk("fail-sync"),
            Kind::DiskFull => self.break_disk("full"),
            Kind::CutWithLeader => {
                self.cut(&[server, leader], between(&[server, leader], &everyone))
            }
            Kind::FlapOften => self.flap_often(),
            Kind::Snaps => self.harm_server(Harm::Snap, HOLD),
            Kind::Flood => self.flood(),
            kind if (Kind::KillHost..=Kind::CutOtherHostInbound).contains(&kind) => {
                self.fail_host()
            }
            kind if (Kind::FreezeLane..=Kind::RecutAll).contains(&kind) => self.fail_lanes(),
            kind if (Kind::CheckedRestart..=Kind::BadCable).contains(&kind) => self.operate(),
            _ => self.upgrade(),
        }
    }

    /// Lets the fault last until service has resumed, where that is promised.
    fn endure(&mut self, victims: &[Party]) -> Result<()> {
        self.victims = victims.into();
        if self.stage.is_mixed {
            sleep(match self.kind {
                Kind::Stall => PAST_A_LEASE - Duration::from_secs(1).mul_f64(self.chance),
                Kind::OldDisk | Kind::OldLeaderDisk | Kind::RecutAtOnce => Duration::ZERO,
                _ => HOLD,
            });
            return Ok(());
        }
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

    fn kill(
        &mut self,
        victims: &[Party],
        while_dead: impl FnOnce(&mut Stage) -> Result<()>,
    ) -> Result<()> {
        self.stage.kill(victims)?;
        self.endure(victims).and(while_dead(self.stage)).and(self.stage.revive(victims))
    }

    /// Kills the server and starts it again, then kills `second` while it may be catching up.
    fn kill_in_resync(&mut self, second: &[Party]) -> Result<()> {
        self.kill(&[self.server], |_| Ok(()))?;
        sleep(Duration::from_millis(400).mul_f64(self.chance));
        self.stage.kill(second)?;
        self.stage.revive(second)
    }

    fn flap_often(&mut self) -> Result<()> {
        (1..8).try_for_each(|turn| {
            self.stage.kill(&[self.server])?;
            sleep(Duration::from_millis(300));
            self.stage.revive(&[self.server])?;
            sleep(Duration::from_millis(150 * turn));
            Ok(())
        })
    }

    fn id(&self) -> ServerId {
        let Party::Server(id) = self.server else { unreachable!("it was drawn from the servers") };
        ServerId(id)
    }

    /// Empties the server while `killed` fail, and gives it its share again.
    fn drain(&mut self, killed: &[Party]) -> Result<()> {
        let id = self.id();
        let control = Control::new(self.stage.cluster.file());
        control.change_servers(None, &[id])?;
        if !killed.is_empty() {
            sleep(Duration::from_millis(200).mul_f64(self.chance));
            self.kill(killed, |_| Ok(()))?;
        }
        self.victims = [&[self.server], killed].concat();
        self.stage.await_status(|status| status.settled && status.draining.is_empty())?;
        Ok(control.change_servers(Some(self.stage.cluster.file().server(id)?), &[]).map(drop)?)
    }

    fn stay_away(&mut self) -> Result<()> {
        let (id, victim) = (self.id(), [self.server]);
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
        self.stage.network.heal();
        endured
    }

    /// Harms all that the server sends and is sent.
    fn harm_server(&mut self, harm: Harm, hold: Duration) -> Result<()> {
        let server = self.server;
        self.stage.network.harm(harm, move |from, to| [from, to].contains(&server));
        sleep(hold);
        self.stage.network.heal();
        Ok(())
    }

    /// The node's last writes arrive after the others have written and read their blocks.
    fn kill_and_deliver(&mut self, routes: Vec<Route>) -> Result<()> {
        let victim = [self.node];
        self.stage.network.cut(routes);
        sleep(Duration::from_millis(50));
        let killed = self.stage.kill(&victim);
        sleep(PAST_A_LEASE.mul_f64(2.0 * self.chance));
        self.stage.network.heal();
        killed?;
        self.endure(&victim).and(self.stage.revive(&victim))
    }

    fn empty_disks(&mut self, victims: &[Party]) -> Result<()> {
        self.kill(victims, |stage| victims.iter().try_for_each(|&it| stage.empty_disk(it)))
    }

    /// The disk is copied during a first kill, which is recorded as a fault of kind `first`.
    fn old_disk(&mut self, victim: Party, first: Kind) -> Result<()> {
        self.kill(&[victim], |stage| stage.save_disk(victim))?;
        self.record(first)?;
        self.stage.settle()?;
        if self.stage.is_mixed {
            // So that the copy lacks writes, which no probe has waited for.
            sleep(Duration::from_secs(1));
        }
        self.start = clock::now();
        self.kill(&[victim], |stage| stage.set_disk_back(victim))
    }

    /// No file of the server may grow, and another volume is written until that fails.
    fn flood(&mut self) -> Result<()> {
        let (cli, pid) = (&self.stage.cli, self.stage.pid(self.server));
        ensure!(pid.is_some(), "{} has stopped", self.server);
        let limit_files =
            |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None });
        cli.ok("volume create flood --size 1TiB --compression")?;
        limit_files(Some(self.stage.disk(self.server).join("blocks").metadata()?.len()))?;
        let (volume, bytes) = (open_with(&cli.file, "flood", Options::default())?, [1; BLOCK_SIZE]);
        let burst = |turn: u64| (turn << 10..(turn + 1) << 10).map(|number| (number, &bytes[..]));
        let error =
            (0..100).find_map(|turn| volume.write_many(burst(turn), Placement::Uncached).err());
        let is_full = matches!(error, Some(Error::Failed { cause: Failure::DiskFull, .. }));
        ensure!(is_full, "the flood ended with {error:?}");
        sleep(Duration::from_secs(1));
        cli.ok("volume delete flood --yes")?;
        Ok(limit_files(None).map(drop)?)
    }

    fn break_disk(&mut self, how: &str) -> Result<()> {
        let switch = self.stage.disk(self.server).join(DISK_SWITCH);
        let victim = [self.server];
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

    fn record(&mut self, kind: Kind) -> Result<()> {
        let names = |parties: &[Party]| Vec::from_iter(parties.iter().map(Party::to_string));
        let hit_node = self.victims.contains(&self.node);
        let excused = match kind {
            Kind::KillSurvivors | Kind::UnmountedCluster | Kind::RecutAll => Excused::Everybody,
            _ if kind.stops_service() => Excused::Everybody,
            Kind::DiskFull | Kind::Flood => Excused::Writes,
            _ if hit_node => Excused::Nodes(names(&[self.node])),
            _ => Excused::Nobody,
        };
        let target = match kind {
            Kind::Restart
            | Kind::RollingRestart
            | Kind::UnmountedCluster
            | Kind::RecutAll
            | Kind::CheckedRestart
            | Kind::Stalls
            | Kind::Finalize => "all".into(),
            _ if self.victims.is_empty() => self.server.to_string(),
            _ => names(&self.victims).join(", "),
        };
        let (start, end) = (self.start, clock::now());
        let fault = Fault { kind: kind.to_string(), target, start, end, excused };
        self.stage.recorder.append(&Entry::Fault(fault.clone()))?;
        self.recorded.push(fault);
        Ok(())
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
