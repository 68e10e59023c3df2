//! Tells how long an eviction or a write should wait for a request to ride with.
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
const MOST_WRITE_PATIENCE: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Traffic {
    /// Since the last tick.
    requests: u32,
    /// The mean time between two requests to one server, or zero in a quiet node.
    gap: Duration,
    /// The same two, of reads alone.
    reads: u32,
    read_gap: Duration,
    reads_in_flight: u32,
}

impl Traffic {
    pub fn note_request(&mut self) {
        self.requests = self.requests.saturating_add(1);
    }

    pub fn note_read_sent(&mut self) {
        self.reads = self.reads.saturating_add(1);
        self.reads_in_flight += 1;
    }

    pub fn note_read_ended(&mut self) {
        self.reads_in_flight = self.reads_in_flight.strict_sub(1);
    }

    pub fn tick(&mut self, servers: usize) {
        let gap = |count: &mut u32| match std::mem::take(count) {
            ..BUSY => Duration::ZERO,
            count => TICK * servers as u32 / count,
        };
        (self.gap, self.read_gap) = (gap(&mut self.requests), gap(&mut self.reads));
    }

    /// A write waits for a read only while reads flow, and so often that one should come within a
    /// quarter of the time that the write `takes` anyway.
    pub fn write_patience(&self, takes: Duration) -> Duration {
        let do_reads_flow = self.reads_in_flight >= BUSY && !self.read_gap.is_zero();
        let patience = (takes / 2).min(MOST_WRITE_PATIENCE);
        if do_reads_flow && 2 * self.read_gap <= patience {
            patience.min(4 * self.read_gap)
        } else {
            Duration::ZERO
        }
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
    fn a_write_waits_only_for_reads_that_are_frequent_and_still_flow() {
        let (mut traffic, [quick, slow]) = (Traffic::default(), [1, 6].map(Duration::from_millis));
        let reads = (TICK * 40_000).as_secs();
        (0..reads).for_each(|_| traffic.note_read_sent());
        assert_eq!(traffic.write_patience(slow), Duration::ZERO, "a first burst has no pace yet");
        traffic.tick(36);
        assert_eq!([quick, slow].map(|it| traffic.write_patience(it)), [Duration::ZERO, slow / 2]);
        (0..reads).for_each(|_| traffic.note_read_ended());
        assert_eq!(traffic.write_patience(slow), Duration::ZERO);
    }

    #[test]
    fn evictions_wait_longer_where_requests_are_spread_thinly_but_not_in_a_quiet_node() {
        assert_eq!(patience(40_000, 36), LEAST_PATIENCE);
        assert_eq!(patience(1000, 150), Duration::from_millis(300));
        assert_eq!(patience(1000, 750), MOST_PATIENCE);
        assert_eq!(patience(10, 750), LEAST_PATIENCE);
    }
}
