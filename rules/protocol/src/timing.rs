//! The times that leases and failure detection rest on. Every process of a cluster uses the same.

use std::time::Duration;

use onecopy_wire::Time;

use crate::guard::Guard;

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
pub const DISK_PATIENCE: Duration = Duration::from_millis(2250);
/// A connection that has been silent for this long is dialled again.
pub const REDIAL: Duration = Duration::from_secs(2);
/// How often the machines' `tick` must be called.
pub const TICK: Duration = Duration::from_millis(25);

/// Linux lets a clock run at 0.9 to 1.1 times the true rate. So while the quickest counts the second
/// of these, the slowest counts more than the first.
const RATES: (u32, u32) = (13, 16);

/// The part of a lease that its holder may use, so that it has ended when its giver says so.
pub fn after_drift(lease: Duration) -> Duration {
    if Guard::LeaseAllowsForDrift.holds() { lease * RATES.0 / RATES.1 } else { lease }
}

/// How long a giver must wait for the end of a lease that its holder uses in full.
pub fn before_drift(lease: Duration) -> Duration {
    if Guard::LeaseAllowsForDrift.holds() { lease * RATES.1 / RATES.0 } else { lease }
}

/// Notices when this process itself did not run, so that it does not blame others for the silence.
#[derive(Default)]
pub struct Stalls {
    last_tick: Time,
    running_since: Time,
}

impl Stalls {
    const GAP: Duration = Duration::from_millis(300);

    /// Call it at each tick.
    pub fn tick(&mut self, now: Time) {
        if now - self.last_tick > Self::GAP {
            self.running_since = now;
        }
        self.last_tick = now;
    }

    /// How long this process has been waiting for something, not counting back past a stall.
    pub fn waited(&self, since: Time) -> Duration {
        self.last_tick - since.max(self.running_since)
    }
}
