//! The types and the timing that Raft runs with.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use openraft::rt::WatchReceiver;
use openraft::{Config, EmptyNode, Instant, SnapshotPolicy, alias};
use tokio::time::sleep;

use crate::command::Stamped;
use crate::host::{self, Runtime};
use crate::ledger::Applied;
use crate::machine::Machine;
use crate::node::{Node, fatal};
use crate::{Error, probes};

openraft::declare_raft_types!(
    /// Addresses stay out of Raft's sight, so that the cluster file can change them.
    pub Types: D = Stamped, R = Applied, NodeId = u32, Node = EmptyNode, AsyncRuntime = Runtime
);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;

/// How long a request may wait for another coordinator, or for a commit.
pub const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A follower campaigns after this much silence, and up to a fifth more. It is also Raft's lease, so
/// a leader whose heartbeats come often enough to keep the lead can commit.
pub const LEADER_SILENCE: Duration = Duration::from_millis(1000);

/// How many edits one request brings a follower, unless one entry has more.
pub const EDITS_AT_ONCE: usize = 32 << 10;
/// A snapshot is also due after this many edits, however few entries hold them.
pub const EDITS_PER_SNAPSHOT: usize = 2 * EDITS_AT_ONCE;

pub fn voters(file: &ClusterFile) -> BTreeSet<u32> {
    file.coordinators.iter().map(|entry| entry.id).collect()
}

pub fn config() -> Config {
    // openraft takes the maximum for the leader's lease.
    let silence = LEADER_SILENCE.as_millis() as u64;
    let (min, max) = (silence * 2 / 5, silence);
    let config = Config {
        heartbeat_interval: 100,
        election_timeout_min: min,
        election_timeout_max: max,
        enable_pre_vote: Some(true),
        broadcast_submitted_on_append: Some(true),
        backoff: Some("10ms 20ms ...200ms".into()),
        install_snapshot_timeout: PEER_TIMEOUT.as_millis() as u64,
        // A follower gets one request in each round trip. `Store` bounds its size.
        max_payload_entries: EDITS_AT_ONCE as u64,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(1024),
        max_in_snapshot_log_to_keep: 256,
        ..Config::default()
    };
    config.validate().expect("these constants are consistent")
}

/// Bounds the log's size, where openraft bounds only its entries. One may raise every shard's floor.
pub async fn compact_by_size(raft: &Raft, machine: &Machine) -> Result<Infallible, Error> {
    loop {
        machine.snapshot_due.notified().await;
        // The entries since the last snapshot stay, for a follower that lags a little.
        let last = machine.store.image().snapshot.position();
        raft.trigger().purge_log(last).await.map_err(fatal)?;
        raft.trigger().snapshot().await.map_err(fatal)?;
    }
}

/// Campaigns as soon as a silent leader's lease has ended. openraft would add a whole election timeout.
pub async fn campaign_on_silence(node: &Node, raft: &Raft) -> Result<Infallible, Error> {
    let (mut metrics, mut campaigned_after) = (raft.metrics(), None);
    loop {
        let contact = metrics.borrow_and_update().last_leader_contact.map(|it| it.into_inner());
        let Some(heard) = contact.filter(|_| contact != campaigned_after) else {
            metrics.changed().await.map_err(fatal)?;
            continue;
        };
        let percent = 101 + (host::random() % 20) as u32;
        sleep((LEADER_SILENCE * percent / 100).saturating_sub(heard.elapsed())).await;
        if metrics.borrow_watched().last_leader_contact.is_some_and(|it| *it == heard) {
            if probes::may_campaign(node) {
                raft.trigger().elect(true).await.map_err(fatal)?;
            }
            campaigned_after = contact;
        }
    }
}
