//! The types and the timing that Raft runs with.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use openraft::{Config, EmptyNode, SnapshotPolicy, alias};

use crate::host::Runtime;
use crate::ledger::{Applied, Stamped};
use crate::machine::Machine;

openraft::declare_raft_types!(
    /// Addresses stay out of Raft's sight, so that the cluster file can change them.
    pub Types: D = Stamped, R = Applied, NodeId = u32, Node = EmptyNode, AsyncRuntime = Runtime
);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;

/// How long a request may wait for another coordinator, or for a commit.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// A follower campaigns after this much silence, and up to a fifth more.
pub const LEADER_SILENCE: Duration = Duration::from_millis(1000);

pub fn voters(file: &ClusterFile) -> BTreeSet<u32> {
    file.coordinators.iter().map(|entry| entry.id).collect()
}

pub fn config(voters: usize) -> Config {
    // openraft waits for the maximum, which is the leader's lease, and then for a random timeout.
    let silence = LEADER_SILENCE.as_millis() as u64;
    let (min, max) = (silence * 2 / 5, silence * 3 / 5);
    let config = Config {
        heartbeat_interval: 100,
        election_timeout_min: min,
        election_timeout_max: max,
        enable_pre_vote: Some(true),
        // Of five, a cut-off leader could keep one follower from the vote that the rest need.
        quorum_loss_probe_interval: (voters > 3).then_some(2 * max),
        broadcast_submitted_on_append: Some(true),
        backoff: Some("10ms 20ms ...200ms".into()),
        install_snapshot_timeout: PATIENCE.as_millis() as u64,
        max_payload_entries: 64,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(1024),
        max_in_snapshot_log_to_keep: 256,
        ..Config::default()
    };
    config.validate().expect("these constants are consistent")
}
