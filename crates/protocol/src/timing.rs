//! The times that leases and failure detection rest on. Every process of a cluster uses the same.

use std::time::Duration;

/// How long a mirror promises not to take over. A node's lease lies inside its primary's, so this is
/// also the whole fence, and the longest that a dead node can delay others.
pub const LEASE: Duration = Duration::from_millis(1250);
/// How often partners send heartbeats.
pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// How long a partner may be silent.
pub const SUSPECT: Duration = Duration::from_millis(750);
/// A session is not renewed while a recall has been unanswered for this long.
pub const RECALL_PATIENCE: Duration = Duration::from_millis(500);
/// A disk with work to do that finishes none for this long has failed.
pub const DISK_PATIENCE: Duration = Duration::from_millis(2500);
/// A connection that has been silent for this long is dialled again.
pub const REDIAL: Duration = Duration::from_secs(2);
/// How often the machines' `tick` must be called.
pub const TICK: Duration = Duration::from_millis(25);

/// The part of a lease that its holder may use. Safe while clock rates differ by under 3%.
pub fn after_drift(lease: Duration) -> Duration {
    lease - lease / 32
}
