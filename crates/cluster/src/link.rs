//! Follows the map in the background, and carries a server's proposals.
#![allow(unused_variables)]

use std::time::Duration;

use onecopy_wire::ServerId;
use onecopy_wire::map::{ClusterMap, MapUpdate, Proposal};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, ControlError};

/// Which shards' changes a watcher hears of. It always hears of the volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interest {
    /// All of them, as a database node needs.
    Everything,
    /// Those that a server stores.
    Server(ServerId),
}

/// A standing connection to the coordinators. Dropping it ends its threads.
pub struct MapLink {}

impl MapLink {
    /// Starts the threads and returns at once. They call `on_update` with every change that follows
    /// the first map, possibly before [`Self::first_map`] has returned. It must not block for long.
    pub fn start(
        file: &ClusterFile,
        interest: Interest,
        on_update: impl FnMut(MapUpdate) + Send + 'static,
    ) -> Self {
        todo!()
    }

    /// Waits for the first map, which is whole whatever the interest. May be called again.
    pub fn first_map(&self, timeout: Duration) -> Result<ClusterMap, ControlError> {
        todo!()
    }

    /// Queues proposals for the leader, and never blocks. Their shards' entries, changed or not,
    /// come back as an update. They may be lost, so repeat those that still matter.
    pub fn propose(&self, proposals: &[Proposal]) {
        todo!()
    }
}
