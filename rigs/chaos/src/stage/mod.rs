//! The processes of a local run, and the moves that faults are made of.

mod files;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;
use std::{fs, mem};

use anyhow::{Context, Result, bail, ensure};
use onecopy_check::record::{Entry, Recorder};
use onecopy_cluster::{ClusterFile, Role};
use onecopy_copy_log as copy_log;
use onecopy_launch::{LaunchError, LocalCluster, Port, Spec, Threads, freeze};
use onecopy_os::clock;
use rustix::process::{Pid, Signal, kill_process};

use crate::cli::{Cli, within_a_minute};
use crate::damage::Damage;
use crate::mixed::Caller;
use crate::mixed::gateways::Gateways;
use crate::network::Network;
use crate::node::Task;
use crate::node_process::NodeProcess;
use crate::party::Party;

pub const SETTLE_PATIENCE: Duration = Duration::from_secs(90);
/// The settings that are numbers.
const COUNTS: [&str; 4] = ["threads", "shards", "gather_above", "gather_group"];

/// The cluster to start.
pub struct Setup {
    pub(crate) release: PathBuf,
    pub(crate) next_release: PathBuf,
    pub(crate) spec: Spec,
    /// Each is `KEY=VALUE`, for the cluster file.
    pub settings: Vec<String>,
    pub(crate) is_proxied: bool,
    pub(crate) is_mixed: bool,
}

impl Setup {
    /// For the mixed load, or for nodes of the caller's own. It has as many shards as `init` gives.
    pub fn new(release: PathBuf, servers: u32) -> Self {
        let (servers, ram, threads) = (Some(servers), Some(2 << 20), Some(Threads::Unequal));
        let spec = Spec { servers, ram, threads, ..Spec::default() };
        let (next_release, settings) = (release.clone(), Vec::new());
        Self { release, next_release, spec, settings, is_proxied: true, is_mixed: true }
    }

    fn apply(&self, file: &ClusterFile) -> Result<ClusterFile> {
        let mut table = toml::Table::try_from(file)?;
        // The other load probes the shards in turn, which with so many would outlast a failover.
        if self.is_mixed {
            table.insert("shards".into(), file.shards_for_growth().into());
        }
        for setting in &self.settings {
            let (key, value) = setting.split_once('=').context("write --set like sharing=move")?;
            let (key, value) = (key.trim(), value.trim());
            let count = value.parse::<u32>().ok().filter(|_| COUNTS.contains(&key));
            table.insert(key.into(), count.map_or(value.into(), Into::into));
        }
        let mut file: ClusterFile =
            table.try_into().context("a --set is no setting of the cluster file")?;
        if file.threads.is_some() {
            file.servers.iter_mut().for_each(|server| server.threads = None);
        }
        Ok(file)
    }
}

/// A cluster, the nodes that load it, and the network between them.
pub struct Stage {
    pub(crate) nodes: Vec<NodeProcess>,
    gateways: Gateways,
    pub(crate) cluster: LocalCluster,
    /// Another cluster, which no fault hits.
    second_site: Option<LocalCluster>,
    /// Every party's cluster file leads through it.
    pub network: Network,
    /// These tools reach the cluster directly.
    pub cli: Cli,
    pub(crate) recorder: Recorder,
    /// The calls that faults make themselves.
    pub(crate) caller: Caller,
    /// The coordinators' leader, when it was last looked for.
    pub(crate) leader: Party,
    /// In a run that has kinds which damage files.
    pub(crate) damage: Option<Damage>,
    /// Whether the cluster takes an operator to settle.
    pub(crate) has_bad_disks: bool,
    /// No server or coordinator has had a higher one.
    pub(crate) highest_id: u32,
    /// Those of members that a command has added.
    pub(crate) ports: Vec<Port>,
    /// Whether the members have changed since some process started.
    pub(crate) has_old_files: bool,
    /// Those that start as the next release.
    pub(crate) upgraded: HashSet<Party>,
    next_release: PathBuf,
    pub(crate) is_mixed: bool,
    /// Those that have ended by themselves, and that nobody has asked about.
    ended: HashMap<Party, Option<ExitStatus>>,
}

impl Stage {
    /// Starts the servers and the coordinators in `dir`, and waits until they have settled.
    pub fn start(dir: &Path, setup: &Setup) -> Result<Self> {
        let mut cluster = LocalCluster::prepare(&setup.release, &dir.join("cluster"), &setup.spec)?;
        let file = setup.apply(cluster.file())?;
        cluster.set_file(file.clone())?;
        let network = Network::new(dir.join("cluster"), setup.is_proxied);
        for role in cluster.processes() {
            cluster.set_cluster_file(role, network.save_view(&file, role.into())?);
        }
        match setup.is_mixed {
            true => {
                Party::mixed_nodes().try_for_each(|it| network.save_view(&file, it).map(drop))?
            }
            false => cluster.set_env(copy_log::ENV_VAR, dir),
        }
        cluster.start_all()?;
        let mut stage = Self {
            nodes: Vec::new(),
            gateways: Gateways::new(network.clone()),
            cli: Cli { binary: setup.release.clone(), file: cluster.file_path().into() },
            cluster,
            second_site: None,
            network,
            recorder: Recorder::create(dir, "faults", None)?,
            caller: Caller::new(Party::Heir),
            leader: Party::Coordinator(0),
            damage: None,
            has_bad_disks: false,
            highest_id: file.roles().count() as u32,
            ports: Vec::new(),
            has_old_files: false,
            upgraded: HashSet::new(),
            next_release: setup.next_release.clone(),
            is_mixed: setup.is_mixed,
            ended: HashMap::new(),
        };
        stage.settle()?;
        Ok(stage)
    }

    /// Starts `count` database nodes, which each do `task` through proxies of their own.
    pub(crate) fn start_nodes(&mut self, count: usize, task: &Task) -> Result<()> {
        for party in (0..count).map(Party::Node) {
            let cluster_file = self.network.save_view(self.cluster.file(), party)?;
            let name = party.to_string();
            self.nodes.push(NodeProcess::start(Task { name, cluster_file, ..task.clone() })?);
        }
        Ok(())
    }

    /// Gives its tools.
    pub(crate) fn start_second_site(&mut self) -> Result<Cli> {
        let dir = self.cli.file.with_file_name("second-site");
        let (ram, threads) = (Some(2 << 20), Some(Threads::Each(1)));
        let spec = Spec { servers: Some(2), ram, threads, ..Spec::default() };
        let site = self.second_site.insert(LocalCluster::start(&self.cli.binary, &dir, &spec)?);
        Ok(Cli { binary: self.cli.binary.clone(), file: site.file_path().into() })
    }

    /// Gives its socket.
    pub(crate) fn start_gateway(&mut self, id: u32) -> Result<PathBuf> {
        self.gateways.start(id, &self.release_of(Party::Gateway(id)))
    }

    pub(crate) fn servers(&self) -> Vec<Party> {
        self.cluster.file().servers.iter().map(|entry| Party::Server(entry.id.0)).collect()
    }

    pub(crate) fn coordinators(&self) -> Vec<Party> {
        self.cluster.file().coordinators.iter().map(|entry| Party::Coordinator(entry.id)).collect()
    }

    /// Also the coordinators that are being added.
    pub(crate) fn everyone(&self) -> Vec<Party> {
        self.cluster.processes().into_iter().map(Party::from).chain(self.database_nodes()).collect()
    }

    pub(crate) fn database_nodes(&self) -> Vec<Party> {
        match self.is_mixed {
            true => Party::mixed_nodes().collect(),
            false => (0..self.nodes.len()).map(Party::Node).collect(),
        }
    }

    /// Waits out any election, and gives the coordinators' leader.
    pub fn find_leader(&self) -> Result<Party> {
        let mut leader = None;
        within_a_minute(|| {
            leader = self.cli.leader();
            leader.is_some()
        });
        leader.map(Party::Coordinator).context("there is no leader")
    }

    /// `None` unless it has a process of its own, which is not known to have ended.
    pub(crate) fn pid(&self, party: Party) -> Option<Pid> {
        match party {
            Party::Node(index) => Pid::from_raw(self.nodes[index].pid() as i32),
            Party::Gateway(id) => self.gateways.pid(id),
            _ => Pid::from_raw(self.cluster.pid(party.role()?)? as i32),
        }
    }

    pub(crate) fn signal(&self, parties: &[Party], signal: Signal) -> Result<()> {
        let mut pids = parties.iter().filter_map(|&party| self.pid(party));
        Ok(pids.try_for_each(|pid| kill_process(pid, signal))?)
    }

    /// Returns once none of them runs, or touches its files.
    pub fn freeze(&self, parties: &[Party]) -> Result<()> {
        Ok(freeze(&Vec::from_iter(parties.iter().filter_map(|&party| self.pid(party))))?)
    }

    /// Lets frozen processes go on.
    pub fn thaw(&self, parties: &[Party]) -> Result<()> {
        self.signal(parties, Signal::CONT)
    }

    /// Kills all of `parties` at one moment: none gets to act on another's death.
    pub fn kill(&mut self, parties: &[Party]) -> Result<()> {
        // Some kinds of the other load make a process end, and see to that themselves.
        if self.is_mixed {
            self.reap();
            if let Some(party) = parties.iter().find(|it| self.ended.contains_key(it)) {
                bail!("{party} had stopped by itself");
            }
        }
        let at = clock::now();
        self.freeze(parties)?;
        for &party in parties {
            let Some(pid) = self.pid(party) else { continue };
            match party {
                Party::Node(_) => kill_process(pid, Signal::KILL)?,
                Party::Gateway(id) => self.gateways.kill(id),
                _ => self.cluster.kill(party.member()),
            }
            self.recorder.append(&Entry::Killed { pid: pid.as_raw_pid() as u32, at })?;
        }
        for &party in parties {
            if let Party::Node(index) = party {
                let pid = self.nodes[index].reap()?;
                self.recorder.append(&Entry::Reaped { pid, at: clock::now() })?;
            }
        }
        Ok(())
    }

    /// Asks servers or coordinators to stop at one moment, and sees them do so in good order.
    pub fn stop(&mut self, parties: &[Party]) -> Result<()> {
        self.signal(parties, Signal::TERM)?;
        for party in parties {
            within_a_minute(|| {
                self.reap();
                self.ended.contains_key(party)
            });
            let status = self.ended.remove(party).flatten();
            let status = status.with_context(|| format!("{party} runs on"))?;
            ensure!(status.success(), "{party} ended with {status}");
        }
        Ok(())
    }

    /// Starts ended processes again.
    pub fn revive(&mut self, parties: &[Party]) -> Result<()> {
        for &party in parties {
            let release = self.release_of(party);
            match party {
                Party::Node(index) => {
                    self.nodes[index] = NodeProcess::start(self.nodes[index].task.clone())?;
                }
                Party::Gateway(id) => self.gateways.spawn(id, &release)?,
                _ => {
                    self.cluster.set_binary(release);
                    self.cluster.restart(party.member())?;
                }
            }
        }
        Ok(())
    }

    /// Kills every server and coordinator at once, starts them again, and waits until all is settled.
    pub fn restart_cluster(&mut self) -> Result<()> {
        let members = [self.coordinators(), self.servers()].concat();
        self.kill(&members)?;
        self.revive(&members)?;
        self.settle()
    }

    /// Those that have ended by themselves since the last call.
    pub fn take_ended(&mut self) -> Vec<Party> {
        self.reap();
        mem::take(&mut self.ended).into_keys().collect()
    }

    /// Waits until every node's process but those among `excused` has read and written every shard.
    pub(crate) fn await_service(&self, excused: &[Party]) -> Result<()> {
        let nodes = self.nodes.iter().enumerate();
        let served = nodes.filter(|(index, _)| !excused.contains(&Party::Node(*index)));
        NodeProcess::await_service(&Vec::from_iter(served.map(|(_, node)| node)))
    }

    /// Waits until the cluster can take another fault, and every node's process is served.
    pub(crate) fn settle(&mut self) -> Result<()> {
        if self.is_mixed {
            // The cluster's own tools judge it, as it may be of another release.
            return self.cli.settle_with(|| !self.has_bad_disks || self.cli.clear_suspects());
        }
        self.leader = settle(&mut self.cluster)?.into();
        self.await_service(&[])
    }

    /// Stops everything, and frees the space of the data. Logs and records stay.
    pub(crate) fn clear(self) -> Result<()> {
        for mut cluster in [self.cluster].into_iter().chain(self.second_site) {
            cluster.stop();
            let mut roles = cluster.processes().into_iter();
            roles.try_for_each(|role| fs::remove_dir_all(cluster.data_dir(role)))?;
        }
        Ok(())
    }

    fn release_of(&self, party: Party) -> PathBuf {
        if self.upgraded.contains(&party) { &self.next_release } else { &self.cli.binary }.clone()
    }

    fn reap(&mut self) {
        for end in self.cluster.reap() {
            if let LaunchError::Exited { role, status, .. } = end {
                self.ended.insert(role.into(), Some(status));
            }
        }
        self.ended.extend(self.gateways.reap().into_iter().map(|party| (party, None)));
    }
}

/// Returns the coordinators' leader, once every server and coordinator is back in its place.
fn settle(cluster: &mut LocalCluster) -> Result<Role> {
    use onecopy_cluster::CoordinatorState::{Follower, Leader};
    let status = cluster.clear_disks_until(SETTLE_PATIENCE, |status| {
        let all_vote = status.coordinators.iter().all(|it| matches!(it.state, Leader | Follower));
        let is_trusted =
            status.damage.suspect_disks.is_empty() && status.damage.rereading.is_empty();
        status.settled && status.has_leader() && all_vote && is_trusted
    })?;
    let leader = status.coordinators.iter().find(|it| it.leader).context("there is no leader")?;
    Ok(Role::Coordinator(leader.id))
}
