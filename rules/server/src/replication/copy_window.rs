//! How many copies a resync may have on their way to a partner, and when it may send them.
//!
//! Copies share the link with heartbeats and writes, and may come from all of a newcomer's partners
//! at once. So they back off as soon as heartbeats start to queue.

use std::time::Duration;

use onecopy_wire::Time;

use onecopy_protocol::timing::TICK;

const MIN_WINDOW: u32 = 2;
const MAX_WINDOW: u32 = 32;
/// A heartbeat that takes longer has queued. The link's best time would be no yardstick, since the
/// other partners' copies may already fill it when it comes up.
const QUEUED: Duration = Duration::from_millis(25);
/// How many copies a busy server sends together.
const SLICE: f64 = 4.0;

#[derive(Clone)]
pub(crate) struct CopyWindow {
    /// For each shard.
    pub window: u32,
}

impl Default for CopyWindow {
    fn default() -> Self {
        Self { window: MIN_WINDOW }
    }
}

impl CopyWindow {
    pub fn note_round_trip(&mut self, round_trip: Duration) {
        let window = if round_trip > QUEUED { self.window / 2 } else { self.window + 2 };
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
    }
}

/// How many blocks a server may send to all its newcomers. It accrues evenly, up to a tick's worth.
///
/// Any event spends a slice that is due. So a busy server spreads its copies between its callers,
/// and an idle one, which may have no event but the tick, sends as many in bursts.
#[derive(Default)]
pub(crate) struct Budget {
    /// A debt carries over.
    blocks: f64,
    counted: Time,
    /// When a resync that ran out can take its next slice.
    pub due: Option<Time>,
}

impl Budget {
    /// Whether any is left. If not, it falls due once there is a slice.
    pub fn allows(&mut self, now: Time, blocks_per_s: u32) -> bool {
        let (rate, passed) = (f64::from(blocks_per_s), now - self.counted);
        self.blocks = (self.blocks + rate * passed.as_secs_f64()).min(rate * TICK.as_secs_f64());
        self.counted = now;
        if self.blocks <= 0.0 {
            let wait = Duration::try_from_secs_f64((SLICE - self.blocks) / rate);
            self.due = wait.ok().map(|wait| now + wait);
        }
        self.blocks > 0.0
    }

    /// Whether it was asked since the last tick or two.
    pub fn is_in_use(&self, now: Time) -> bool {
        self.counted > Time::ZERO && now - self.counted < 2 * TICK
    }

    pub fn spend(&mut self, blocks: f64) {
        self.blocks -= blocks;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u32 = 8192;

    /// The copies that each event of one second sends, if a resync takes all that it may.
    fn bursts(gap: Duration) -> Vec<u32> {
        let (mut budget, events) =
            (Budget::default(), Duration::from_secs(1).div_duration_f64(gap));
        let mut burst_at = |now: Time| {
            let mut copies = 0;
            if budget.due.is_none_or(|due| due <= now) {
                while budget.allows(now, RATE) {
                    budget.spend(1.0);
                    copies += 1;
                }
            }
            copies
        };
        (1..=events as u32).map(|event| burst_at(Time::ZERO + gap * event)).collect()
    }

    #[test]
    fn a_busy_server_sends_as_much_as_an_idle_one_but_in_slices() {
        let (busy, idle) = (bursts(Duration::from_micros(50)), bursts(TICK));
        assert!(busy.iter().all(|&copies| f64::from(copies) <= SLICE + 1.0));
        for total in [busy, idle].map(|bursts| bursts.iter().sum::<u32>()) {
            assert!(total.abs_diff(RATE) <= RATE / 100, "{total}");
        }
    }
}
