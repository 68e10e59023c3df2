//! Tells how long an eviction should wait for a request to ride with.
//!
//! The more servers share a node's requests, the rarer they are on each connection. With a fixed
//! wait, a node would send more packets for the same work in a larger cluster.

use std::time::Duration;

use onecopy_protocol::timing::TICK;

const LEAST_PATIENCE: Duration = Duration::from_millis(6);
/// About the time between two renewals, which an eviction can ride with too.
const MOST_PATIENCE: Duration = Duration::from_millis(500);
/// With fewer requests in a tick, the packets are not worth saving.
const BUSY: u32 = 4;

#[derive(Default)]
pub(super) struct Traffic {
    /// Since the last tick.
    requests: u32,
    /// The mean time between two requests to one server, or zero in a quiet node.
    gap: Duration,
}

impl Traffic {
    pub fn note_request(&mut self) {
        self.requests = self.requests.saturating_add(1);
    }

    pub fn tick(&mut self, servers: usize) {
        self.gap = match std::mem::take(&mut self.requests) {
            ..BUSY => Duration::ZERO,
            requests => TICK * servers as u32 / requests,
        };
    }

    /// Nearly nine evictions in ten meet a request within two gaps.
    pub fn patience(&self) -> Duration {
        (2 * self.gap).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patience(requests_per_second: u32, servers: usize) -> Duration {
        let mut traffic = Traffic::default();
        (0..(TICK * requests_per_second).as_secs()).for_each(|_| traffic.note_request());
        traffic.tick(servers);
        traffic.patience()
    }

    #[test]
    fn evictions_wait_longer_where_requests_are_spread_thinly_but_not_in_a_quiet_node() {
        assert_eq!(patience(40_000, 36), LEAST_PATIENCE);
        assert_eq!(patience(1000, 150), Duration::from_millis(300));
        assert_eq!(patience(1000, 750), MOST_PATIENCE);
        assert_eq!(patience(10, 750), LEAST_PATIENCE);
    }
}
