//! The cluster's health, from what its processes say of themselves.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{io, thread};

use onecopy_cluster::{
    Address, ClusterFile, Control, CoordinatorState, CoordinatorStatus, ServerEntry,
};
use onecopy_net::NetError;
use onecopy_wire::inspect::{Counters, Duty, ServerStatus};
use onecopy_wire::map::{ClusterMap, Volume};
use onecopy_wire::{ServerId, ShardId};
use serde::Serialize;

use crate::census::{Census, Silence};
use crate::warnings::{Warning, warnings};

/// Longer than partners wait for each other, so a server that misses it has failed.
const PATIENCE: Duration = Duration::from_secs(1);

/// The cluster at a glance. The field names are those of `status --json`.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The state of the worst shard.
    pub verdict: Verdict,
    /// Every shard has both copies in sync, on servers that answered.
    pub healthy: bool,
    /// It is healthy, every shard is in full service at its usual primary, and the coordinators
    /// have a leader and none that is catching up.
    pub settled: bool,
    /// All that needs attention, the worst first.
    pub warnings: Vec<Warning>,
    /// The shards, in sum.
    pub shards: Shards,
    /// The resyncs under way.
    pub resyncs: Vec<Resync>,
    /// Every server of the cluster file.
    pub servers: Vec<ServerReport>,
    /// Every coordinator of the cluster file.
    pub coordinators: Vec<CoordinatorStatus>,
    /// How many database nodes the servers know.
    pub database_nodes: usize,
    /// The volumes, if the coordinators have a leader.
    pub volumes: Option<Vec<Volume>>,
}

/// The state of the worst shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// It has both copies in sync.
    Healthy,
    /// It serves from one copy.
    Degraded,
    /// It lacks a copy and does not serve.
    Unavailable,
}

/// The shards, in sum.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Shards {
    /// How many the cluster has.
    pub total: usize,
    /// Those that lack two copies in sync on servers that answered.
    pub unprotected: Vec<ShardId>,
    /// When the first of them lost its mirror, in Unix seconds, if the map has recorded that.
    pub unprotected_since: Option<u64>,
    /// Those that have no primary in full service.
    pub not_serving: Vec<ShardId>,
    /// How many are led by their second server, until the first takes them back.
    pub displaced: usize,
}

/// One server's catching up, summed over the shards that are being copied to it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Resync {
    /// Who catches up.
    pub server: ServerId,
    /// How many shards.
    pub shards: usize,
    /// Regions that differed.
    pub regions: u64,
    /// How many of them are done.
    pub regions_done: u64,
    /// Blocks sent so far.
    pub blocks_copied: u64,
}

/// One server. Its figures are zero if it did not answer.
#[derive(Clone, Debug, Serialize)]
pub struct ServerReport {
    /// Its id.
    pub id: ServerId,
    /// Its process, if it answered.
    pub pid: Option<u32>,
    /// Where it was dialled.
    pub address: Address,
    /// What it is doing.
    pub state: ServerState,
    /// Why it did not answer.
    pub problem: Option<String>,
    /// How many shards it serves as primary.
    pub leads: usize,
    /// Slots in its RAM.
    pub ram_capacity: u64,
    /// Slots in use.
    pub ram_blocks: u64,
    /// Totals since it started.
    #[serde(flatten)]
    pub counters: Counters,
    /// The CPU time that its process has used.
    pub cpu_seconds: f64,
    /// What its data is on.
    pub device: Option<String>,
}

/// What a server is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ServerState {
    /// It is in sync for all its shards.
    Up,
    /// It is being resynced.
    Resyncing,
    /// It waits for a partner or for the coordinators.
    Waiting,
    /// Its disk has lost acknowledged writes that no other server has.
    Behind,
    /// Its disk has no room.
    DiskFull,
    /// Its disk has stopped answering.
    DiskHung,
    /// Nothing listens at its address.
    Down,
    /// It is frozen, overloaded or cut off.
    Silent,
    /// Something else answers at its address.
    Mismatch,
}

/// Asks every server and coordinator at once. Takes a second or two if some are silent.
pub fn status(file: &ClusterFile) -> Status {
    thread::scope(|scope| {
        let census = scope.spawn(|| Census::take(file, PATIENCE));
        let control = Control::new(file).with_timeout(PATIENCE);
        let coordinators = control.coordinators();
        let map = coordinators.iter().any(|it| it.leader).then(|| control.map().ok()).flatten();
        Status::of(file, census.join().expect("the census panicked"), coordinators, map)
    })
}

impl Status {
    pub(crate) fn of(
        file: &ClusterFile,
        mut census: Census,
        coordinators: Vec<CoordinatorStatus>,
        map: Option<ClusterMap>,
    ) -> Self {
        census.learn(map.iter().flat_map(|map| map.shards.iter().copied()));
        let shards = Shards::of(&census);
        let healthy = shards.unprotected.is_empty();
        let stopped = |shard| shards.not_serving.binary_search(shard).is_ok();
        let verdict = match (healthy, shards.unprotected.iter().any(stopped)) {
            (true, _) => Verdict::Healthy,
            (false, false) => Verdict::Degraded,
            (false, true) => Verdict::Unavailable,
        };
        let report = |entry: &ServerEntry| ServerReport::of(entry, &census.servers[&entry.id]);
        let any = |state| coordinators.iter().any(|coordinator| coordinator.state == state);
        let coordinated = any(CoordinatorState::Leader) && !any(CoordinatorState::Recovering);
        let mut status = Self {
            verdict,
            healthy,
            settled: healthy
                && coordinated
                && shards.not_serving.is_empty()
                && shards.displaced == 0,
            warnings: Vec::new(),
            shards,
            resyncs: resyncs(&census),
            servers: file.servers.iter().map(report).collect(),
            coordinators,
            database_nodes: census.nodes.len(),
            volumes: map.map(|map| map.volumes.by_id.into_values().collect()),
        };
        status.warnings = warnings(&status);
        status
    }

    /// Whether a majority of the coordinators follows a leader.
    pub fn has_leader(&self) -> bool {
        self.coordinators.iter().any(|coordinator| coordinator.leader)
    }

    /// The cause of every warning, on one line.
    pub fn summary(&self) -> String {
        let causes = Vec::from_iter(self.warnings.iter().map(|warning| warning.cause.as_str()));
        match self.shards.displaced {
            _ if !causes.is_empty() => causes.join("; "),
            0 => "all is well".into(),
            displaced => format!("{displaced} shards have yet to return to their usual primary"),
        }
    }
}

impl Shards {
    fn of(census: &Census) -> Self {
        let mut shards = Self { total: census.map.shards.len(), ..Self::default() };
        for entry in &census.map.shards {
            if census.pair(entry).is_none() {
                shards.unprotected.push(entry.shard);
            }
            let primary = census.account(entry.primary, entry.shard);
            if primary.is_none_or(|account| account.duty != Duty::Serving) {
                shards.not_serving.push(entry.shard);
            }
            let displaced = entry.primary.is_some_and(|primary| primary.server != entry.home[0]);
            shards.displaced += usize::from(displaced);
        }
        shards.unprotected_since =
            census.map.shards.iter().filter_map(|entry| entry.unprotected_since).min();
        shards
    }
}

fn resyncs(census: &Census) -> Vec<Resync> {
    let mut by_server = BTreeMap::new();
    for status in census.present() {
        for shard in &status.shards {
            let Some(progress) = shard.resync else { continue };
            let server = shard.entry.partner_of(status.member.server);
            let idle = Resync { server, shards: 0, regions: 0, regions_done: 0, blocks_copied: 0 };
            let resync = by_server.entry(server).or_insert(idle);
            resync.shards += 1;
            resync.regions += u64::from(progress.regions);
            resync.regions_done += u64::from(progress.regions_done);
            resync.blocks_copied += progress.blocks_copied;
        }
    }
    by_server.into_values().collect()
}

impl ServerReport {
    fn of(entry: &ServerEntry, answer: &Result<ServerStatus, Silence>) -> Self {
        let status = answer.as_ref().ok();
        let shards = status.iter().flat_map(|status| &status.shards);
        Self {
            id: entry.id,
            pid: status.map(|status| status.pid),
            address: entry.address.clone(),
            state: answer.as_ref().map_or_else(ServerState::of_silent, ServerState::of),
            problem: answer.as_ref().err().map(Silence::to_string),
            leads: shards.filter(|shard| shard.duty == Duty::Serving).count(),
            ram_capacity: status.map_or(0, |status| status.ram_capacity),
            ram_blocks: status.map_or(0, |status| status.ram_blocks),
            counters: status.map(|status| status.counters).unwrap_or_default(),
            cpu_seconds: status.map_or(0.0, |status| status.cpu_micros as f64 / 1e6),
            device: status.map(|status| status.device.clone()),
        }
    }
}

impl ServerState {
    fn of(status: &ServerStatus) -> Self {
        let has = |duty| status.shards.iter().any(|shard| shard.duty == duty);
        let states = [
            (status.disk_hung, Self::DiskHung),
            (has(Duty::Behind), Self::Behind),
            (status.disk_full, Self::DiskFull),
            (has(Duty::CatchingUp), Self::Resyncing),
            (has(Duty::Waiting), Self::Waiting),
        ];
        states.into_iter().find_map(|(holds, state)| holds.then_some(state)).unwrap_or(Self::Up)
    }

    fn of_silent(silence: &Silence) -> Self {
        match silence {
            Silence::Declined(_) => Self::Waiting,
            Silence::Net(error) if error.is_mismatch() => Self::Mismatch,
            Silence::Net(NetError::Io(error))
                if error.kind() == io::ErrorKind::ConnectionRefused =>
            {
                Self::Down
            }
            Silence::Net(_) => Self::Silent,
        }
    }
}
