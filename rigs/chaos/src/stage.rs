//! The processes of a local run, and the moves that faults are made of.

use std::path::Path;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result};
use onecopy_check::record::{Entry, Recorder, Subject};
use onecopy_cluster::{Control, Role};
use onecopy_copy_log as copy_log;
use onecopy_launch::{LocalCluster, Spec, freeze};
use onecopy_os::clock;
use onecopy_wire::BLOCK_SIZE;
use rustix::process::{Pid, Signal};

use crate::damage::Damage;
use crate::kind::Kind;
use crate::load::Load;
use crate::network::{Network, Party};
use crate::node::Task;
use crate::node_process::NodeProcess;
use crate::options::LocalOptions;
use crate::upkeep::hastened;

const VOLUME: &str = "chaos";
const FLASH_LATENCY: Duration = Duration::from_micros(250);
pub const SETTLE_PATIENCE: Duration = Duration::from_secs(90);

/// A cluster under load.
pub struct Stage {
    pub nodes: Vec<NodeProcess>,
    pub cluster: LocalCluster,
    pub network: Network,
    pub recorder: Recorder,
    /// The coordinators' leader, when the cluster last settled.
    pub leader: Role,
    /// For a node that reaches the cluster directly.
    pub direct: Task,
    /// In a run that has kinds which damage files.
    pub damage: Option<Damage>,
    /// No server or coordinator has had a higher one.
    pub highest_id: u32,
    /// Whether the members have changed since some process started.
    pub has_old_files: bool,
}

impl Stage {
    pub fn start(dir: &Path, options: &LocalOptions, kinds: &[Kind]) -> Result<Self> {
        let proxied = kinds.iter().any(|kind| kind.needs_proxies());
        let ram = Some(options.size()? / 4 / u64::from(options.servers));
        let spec = Spec {
            servers: Some(options.servers),
            ram,
            threads: Some(onecopy_launch::Threads::Unequal),
            flash_latency: Some(FLASH_LATENCY),
            ..Spec::default()
        };
        let mut cluster = LocalCluster::prepare(&env::current_exe()?, &dir.join("cluster"), &spec)?;
        cluster.set_env(copy_log::ENV_VAR, dir);
        let file = options.apply_settings(&hastened(cluster.file(), kinds))?;
        cluster.set_file(file.clone())?;
        let mut network = Network::new(dir.join("cluster"), proxied)?;
        for role in cluster.processes() {
            cluster.set_cluster_file(role, network.save_view(&file, role.into())?);
        }
        cluster.start_all()?;
        let leader = settle(&mut cluster)?;
        let direct = create_volume(&cluster, dir, options)?;
        let at_rest = options.size()? / 2 / BLOCK_SIZE as u64;
        let damages = kinds.iter().any(|kind| kind.damages());
        let damage = damages.then(|| Damage::prepare(cluster.file(), at_rest)).transpose()?;
        let node = |party: Party| {
            let (name, cluster_file) = (party.to_string(), network.save_view(&file, party)?);
            NodeProcess::start(Task { name, cluster_file, ..direct.clone() })
        };
        let nodes = (0..options.nodes.into()).map(Party::Node).map(node).collect::<Result<_>>()?;
        let highest_id = file.roles().count() as u32;
        let recorder = Recorder::create(dir, "faults", None)?;
        Ok(Self {
            nodes,
            cluster,
            network,
            recorder,
            leader,
            direct,
            damage,
            highest_id,
            has_old_files: false,
        })
    }

    pub fn servers(&self) -> Vec<Party> {
        let servers = self.cluster.file().servers.iter();
        servers.map(|entry| Party::Cluster(Role::Server(entry.id))).collect()
    }

    pub fn coordinators(&self) -> Vec<Party> {
        let coordinators = self.cluster.file().coordinators.iter();
        coordinators.map(|entry| Party::Cluster(Role::Coordinator(entry.id))).collect()
    }

    /// Also the coordinators that are being added.
    pub fn everyone(&self) -> Vec<Party> {
        self.cluster.processes().into_iter().map(Party::from).chain(self.database_nodes()).collect()
    }

    pub fn database_nodes(&self) -> Vec<Party> {
        (0..self.nodes.len()).map(Party::Node).collect()
    }

    /// Kills all of `parties` at one moment: none gets to act on another's death.
    pub fn kill(&mut self, parties: &[Party]) -> Result<()> {
        let at = clock::now();
        self.freeze(parties)?;
        for &party in parties {
            let pid = match party {
                Party::Cluster(role) => self.cluster.pid(role).inspect(|_| self.cluster.kill(role)),
                Party::Node(index) => {
                    self.nodes[index].signal(Signal::KILL)?;
                    Some(self.nodes[index].pid())
                }
            };
            pid.map(|pid| self.recorder.append(&Entry::Killed { pid, at })).transpose()?;
        }
        for &party in parties {
            if let Party::Node(index) = party {
                let pid = self.nodes[index].reap()?;
                self.recorder.append(&Entry::Reaped { pid, at: clock::now() })?;
            }
        }
        Ok(())
    }

    /// Starts killed processes again.
    pub fn revive(&mut self, parties: &[Party]) -> Result<()> {
        for &party in parties {
            match party {
                Party::Cluster(role) => self.cluster.restart(role)?,
                Party::Node(index) => {
                    self.nodes[index] = NodeProcess::start(self.nodes[index].task.clone())?;
                }
            }
        }
        Ok(())
    }

    pub fn freeze(&self, parties: &[Party]) -> Result<()> {
        let pids = parties.iter().filter_map(|&party| match party {
            Party::Cluster(role) => self.cluster.pid(role),
            Party::Node(index) => Some(self.nodes[index].pid()),
        });
        Ok(freeze(&Vec::from_iter(pids.filter_map(|pid| Pid::from_raw(pid as i32))))?)
    }

    pub fn thaw(&self, parties: &[Party]) -> Result<()> {
        parties.iter().try_for_each(|&party| match party {
            Party::Cluster(role) => Ok(self.cluster.thaw(role)?),
            Party::Node(index) => Ok(self.nodes[index].signal(Signal::CONT)?),
        })
    }

    /// Waits until every node but those among `excused` has read and written every shard.
    pub fn await_service(&self, excused: &[Party]) -> Result<()> {
        let nodes = self.nodes.iter().enumerate();
        let served = nodes.filter(|(index, _)| !excused.contains(&Party::Node(*index)));
        NodeProcess::await_service(&Vec::from_iter(served.map(|(_, node)| node)))
    }

    /// Waits until the cluster can take another fault, and every node is served.
    pub fn settle(&mut self) -> Result<()> {
        self.leader = settle(&mut self.cluster)?;
        self.await_service(&[])
    }

    /// Stops everything, and frees the space of the data. Logs and records stay.
    pub fn clear(mut self) -> Result<()> {
        self.cluster.stop();
        let mut roles = self.cluster.processes().into_iter();
        Ok(roles.try_for_each(|role| fs::remove_dir_all(self.cluster.data_dir(role)))?)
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

fn create_volume(cluster: &LocalCluster, dir: &Path, options: &LocalOptions) -> Result<Task> {
    let control = Control::new(cluster.file());
    let volume = control.create_volume(VOLUME, options.size()? / BLOCK_SIZE as u64)?;
    control.set_compression(&volume, true)?;
    let subject = Subject { volume: volume.id, shards: control.map()?.shards.len() as u32 };
    Load::new(subject, volume.blocks)?;
    Ok(Task {
        name: "the final pass".into(),
        cluster_file: cluster.file_path().into(),
        subject,
        records: dir.into(),
        load: Some(options.load),
    })
}
