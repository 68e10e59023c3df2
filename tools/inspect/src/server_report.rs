//! One server's line in the status.

use std::io;

use onecopy_cluster::{Address, ClusterFile, ServerEntry};
use onecopy_net::NetError;
use onecopy_wire::ServerId;
use onecopy_wire::activity::Activity;
use onecopy_wire::inspect::{Counters, Duty, LaneStatus, ServerStatus};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::space::Space;
use serde::Serialize;

use crate::census::{Census, Silence};
use crate::damage::damaged_copies;
use crate::status::ANSWER_TIMEOUT;

/// A copy that its service manager keeps starting is refused more often than this.
const COPY_SECONDS: u64 = 600;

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
    /// Why it did not answer, or which of its files has gone.
    pub problem: Option<String>,
    /// Where a copy of it was refused, if that was in the last ten minutes.
    pub refused_copy: Option<String>,
    /// It has not heard the coordinators' leader for seconds.
    pub misses_coordinators: bool,
    /// Calls have waited for seconds for its link or its disk.
    #[serde(skip)]
    pub has_long_queue: bool,
    /// A node has said in the last seconds that calls to it ran out of time.
    pub has_timeouts: bool,
    /// Its running partners that some node has lately been unable to reach.
    #[serde(skip)]
    pub unreached_partners: Vec<ServerId>,
    /// How many shards it serves as primary.
    pub leads: usize,
    /// Blocks that it should have and cannot read.
    pub damaged_copies: u64,
    /// Blocks stored by release 0.2.0 or earlier that it has yet to compare with their other copy.
    pub unconfirmed_blocks: u64,
    /// Its disk's size and use.
    pub space: Space,
    /// The size of its RAM, in blocks.
    pub ram_capacity: u64,
    /// How much of that is in use.
    pub ram_used: u64,
    /// The blocks that it holds, which with compression are more.
    pub ram_blocks: u64,
    /// Totals since it started.
    #[serde(flatten)]
    pub counters: Counters,
    /// Its waits.
    #[serde(skip)]
    pub activity: Activity,
    /// Each of its lanes.
    pub lanes: Vec<LaneReport>,
    /// The CPU time that its process has used.
    pub cpu_seconds: f64,
    /// The time that its loops have spent in turns that did work, so without idle polling.
    pub work_seconds: f64,
    /// What its data is on.
    pub device: Option<String>,
}

/// One of a server's lanes.
#[derive(Clone, Debug, Serialize)]
pub struct LaneReport {
    /// Its thread has stopped running.
    pub hung: bool,
    /// How many shards it stores.
    pub shards: usize,
    /// How many it serves as primary.
    pub leads: usize,
    /// The slots of the server's RAM that it has now.
    pub ram_capacity: u64,
    /// Those in use.
    pub ram_blocks: u64,
    /// The reads that it has answered.
    pub reads: u64,
    /// Its busiest blocks.
    #[serde(skip)]
    pub activity: Activity,
}

impl From<LaneStatus> for LaneReport {
    fn from(status: LaneStatus) -> Self {
        let LaneStatus { is_hung, shards, leads, ram_capacity, ram_blocks, reads, activity } =
            status;
        Self { hung: is_hung, shards, leads, ram_capacity, ram_blocks, reads, activity }
    }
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
    /// Its disk fails most reads.
    DiskFailing,
    /// Its files were deleted, replaced or unmounted. It runs on until its partners have its shards.
    FilesGone,
    /// The coordinators' map does not descend from one that it has seen.
    OtherHistory,
    /// Its disk has no room.
    DiskFull,
    /// Its disk has stopped answering.
    DiskHung,
    /// One of its threads has stopped running.
    LaneHung,
    /// Nothing listens at its address.
    Down,
    /// It is frozen, overloaded or cut off.
    Silent,
    /// Something else answers at its address.
    Mismatch,
}

impl ServerReport {
    pub(crate) fn of(entry: &ServerEntry, answer: &Result<ServerStatus, Silence>) -> Self {
        let status = answer.as_ref().ok();
        let shards = status.iter().flat_map(|status| &status.shards);
        Self {
            id: entry.id,
            pid: status.map(|status| status.pid),
            address: entry.address.clone(),
            state: answer.as_ref().map_or_else(ServerState::of_silent, ServerState::of),
            problem: answer
                .as_ref()
                .map_or_else(|it| Some(it.to_string()), |it| it.files_gone.clone()),
            refused_copy: status
                .and_then(|status| status.refused_copy.clone())
                .and_then(|(place, seconds_ago)| (seconds_ago < COPY_SECONDS).then_some(place)),
            misses_coordinators: status.is_some_and(|status| status.misses_coordinators),
            has_long_queue: status.is_some_and(|status| status.has_long_queue),
            has_timeouts: status.is_some_and(|status| status.has_timeouts.0),
            unreached_partners: status
                .iter()
                .flat_map(|it| it.unreached_partners.clone())
                .collect(),
            leads: shards.clone().filter(|shard| shard.duty == Duty::Serving).count(),
            damaged_copies: status.map_or(0, damaged_copies),
            unconfirmed_blocks: shards.map(|shard| shard.damage.unconfirmed).sum(),
            space: status.map(|status| status.space).unwrap_or_default(),
            ram_capacity: status.map_or(0, |status| status.ram_capacity),
            ram_used: status.map_or(0, |status| status.ram_used),
            ram_blocks: status.map_or(0, |status| status.ram_blocks),
            counters: status.map(|status| status.counters).unwrap_or_default(),
            activity: status.map(|status| status.activity.clone()).unwrap_or_default(),
            lanes: status.iter().flat_map(|it| it.lanes.clone()).map(Into::into).collect(),
            cpu_seconds: status.map_or(0.0, |status| status.cpu_micros as f64 / 1e6),
            work_seconds: status.map_or(0.0, |status| status.work_micros as f64 / 1e6),
            device: status.map(|status| status.device.clone()),
        }
    }
}

impl ServerState {
    /// Asks one server, even a drained one.
    pub fn ask(file: &ClusterFile, server: &ServerEntry) -> Self {
        let mut alone = file.clone();
        alone.servers = vec![server.clone()];
        let census = Census::take(&alone, ANSWER_TIMEOUT);
        ServerReport::of(server, &census.servers[&server.id]).state
    }

    /// The state of a server that answered.
    pub fn of(status: &ServerStatus) -> Self {
        let has = |duty| status.shards.iter().any(|shard| shard.duty == duty);
        // Only a shard's first server makes a move. That another leads says nothing of the newcomer.
        let is_put_off = |entry: &ShardEntry| {
            entry.newcomer == Some(status.member.server)
                && entry.primary.is_some_and(|it| it.server != entry.home[0])
        };
        let waits =
            status.shards.iter().any(|it| it.duty == Duty::Waiting && !is_put_off(&it.entry));
        let states = [
            (status.files_gone.is_some(), Self::FilesGone),
            (status.refused_map.is_some(), Self::OtherHistory),
            (status.hung_lanes().next().is_some(), Self::LaneHung),
            (status.disk_hung, Self::DiskHung),
            (has(Duty::Behind), Self::Behind),
            (status.fails_reads, Self::DiskFailing),
            (status.disk_full, Self::DiskFull),
            (has(Duty::CatchingUp), Self::Resyncing),
            (waits, Self::Waiting),
        ];
        states.into_iter().find_map(|(holds, state)| holds.then_some(state)).unwrap_or(Self::Up)
    }

    fn of_silent(silence: &Silence) -> Self {
        match silence {
            Silence::Declined(_) => Self::Waiting,
            Silence::OtherHistory(_) => Self::OtherHistory,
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
