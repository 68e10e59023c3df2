//! Takes and deletes snapshots and flattens clones, by orders to the coordinators and steps at the primaries.
//!
//! A tool that stops half way harms no snapshot. The next one gives up or folds what it has left.

mod flattening;
mod folding;
mod singly;
mod taking;
mod temporary;

use std::time::Duration;

use onecopy_cluster::{ClusterFile, Control, ControlError, Refusal};
use onecopy_net::admin::ServerClient;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};

pub use self::flattening::Flattening;
pub use self::folding::Deletion;
pub use self::temporary::Temporary;
use crate::census::dial;

/// A server that takes longer is passed over, as its shards are about to get other primaries.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Between two questions to a primary that waits for a commit.
const POLL: Duration = Duration::from_millis(1);
/// The longest pause, while a shard has no primary that answers.
const RETRY: Duration = Duration::from_millis(50);

/// Why snapshots were not taken, or not deleted in full.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum SnapshotError {
    #[error("shard {0} has had no primary that could take part; see `onecopy status`")]
    Unready(ShardId),
    #[error("a disk of shard {0} is full; delete a snapshot or a volume, see `onecopy status`")]
    NoRoom(ShardId),
    #[error(
        "the servers answer this host after {} ms, and hold writes for only {} ms; \
         run the command nearer to them",
        .0.as_millis(),
        .1.as_millis()
    )]
    TooFar(Duration, Duration),
    #[error(transparent)]
    Control(#[from] ControlError),
}

impl From<Refusal> for SnapshotError {
    fn from(refusal: Refusal) -> Self {
        Self::Control(refusal.into())
    }
}

/// An administrator's way to a cluster's snapshots.
pub struct Snapshots {
    file: ClusterFile,
    control: Control,
    patience: Duration,
}

impl Snapshots {
    /// `patience` is how long a call may go on without progress.
    pub fn new(file: &ClusterFile, patience: Duration) -> Self {
        Self { file: file.clone(), control: Control::new(file), patience }
    }

    fn dial(&self, map: &ClusterMap, server: ServerId) -> Option<ServerClient> {
        let file = self.file.as_of(map);
        dial(&file, file.server(server).ok()?, ANSWER_TIMEOUT).ok()
    }
}
