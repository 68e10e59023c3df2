//! An operator's blocking calls to the coordinators.
#![allow(unused_variables, dead_code)]

use std::time::Duration;

use onecopy_protocol::map_rules::{LossReport, Refusal};
use onecopy_wire::ServerId;
use onecopy_wire::map::{ClusterMap, Volume, Volumes};
use serde::{Deserialize, Serialize};

use crate::{Address, ClusterFile};

/// Why a call to the coordinators failed.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// The request was understood, and changed nothing.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No majority answered in time. A change may still take effect.
    #[error("no majority of the coordinators answers ({0}); start them, or check the cluster file")]
    Unavailable(String),
}

/// What a coordinator is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CoordinatorState {
    /// It leads a majority.
    Leader,
    /// It follows a leader.
    Follower,
    /// It knows of no leader that has a majority.
    NoMajority,
    /// It has restarted, and does not vote until it has caught up.
    Recovering,
    /// It did not answer.
    Unreachable,
}

/// One coordinator, as `status` shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    /// Its id.
    pub id: u32,
    /// Where it was dialled.
    pub address: Address,
    /// Its process, if it answered.
    pub pid: Option<u32>,
    /// Whether it leads a majority.
    pub leader: bool,
    /// What it is doing.
    pub state: CoordinatorState,
    /// What it waits for, or why it did not answer.
    pub problem: Option<String>,
}

/// Calls to the coordinators. Each finds the leader, retries until its time is up, sees every
/// change that was acknowledged before it, and applies at most once.
#[derive(Clone, Debug)]
pub struct Control {
    timeout: Duration,
}

impl Control {
    /// Dials nobody yet. Calls give up after 10 seconds.
    pub fn new(file: &ClusterFile) -> Self {
        todo!()
    }
    /// Sets how long a call may take.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout }
    }
    /// The whole map.
    pub fn map(&self) -> Result<ClusterMap, ControlError> {
        todo!()
    }
    /// Every volume.
    pub fn volumes(&self) -> Result<Volumes, ControlError> {
        todo!()
    }
    /// The volume called `name`.
    pub fn volume(&self, name: &str) -> Result<Volume, ControlError> {
        todo!()
    }
    /// Makes a volume, with the victim cache on.
    pub fn create_volume(&self, name: &str, blocks: u64) -> Result<Volume, ControlError> {
        todo!()
    }
    /// Changes a volume's size. After a shrink, discard past the end and call `finish_shrink`.
    pub fn resize_volume(&self, name: &str, blocks: u64) -> Result<Volume, ControlError> {
        todo!()
    }
    /// Lets a volume grow again. `revision` is that of the volumes before the discards began; if it
    /// has moved, this fails with [`Refusal::Stale`].
    pub fn finish_shrink(&self, name: &str, revision: u64) -> Result<Volume, ControlError> {
        todo!()
    }
    /// Turns a volume's victim cache on or off.
    pub fn set_victim_cache(&self, name: &str, on: bool) -> Result<Volume, ControlError> {
        todo!()
    }
    /// Deletes a volume, and returns what it was.
    pub fn delete_volume(&self, name: &str) -> Result<Volume, ControlError> {
        todo!()
    }
    /// What declaring `server` lost would mean. Changes nothing.
    pub fn at_risk(&self, server: ServerId) -> Result<LossReport, ControlError> {
        todo!()
    }
    /// Declares a stopped server lost. Shards at risk stay as they are unless `accept_loss`.
    pub fn declare_lost(
        &self,
        server: ServerId,
        accept_loss: bool,
    ) -> Result<LossReport, ControlError> {
        todo!()
    }
    /// Lets `server` lead the shards that only it held, though its disk is old or empty.
    pub fn accept_disk_loss(&self, server: ServerId) -> Result<LossReport, ControlError> {
        todo!()
    }
    /// Asks every coordinator at once how it is. Takes about a second at most.
    pub fn coordinators(&self) -> Vec<CoordinatorStatus> {
        todo!()
    }
}
