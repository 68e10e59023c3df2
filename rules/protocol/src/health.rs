//! Every time and ratio that judges a server. No promise rests on one.

use std::time::Duration;

pub use crate::timing::{DISK_PATIENCE, HEARTBEAT, SUSPECT};

/// A smaller lag is prompt. No link under 2.6 Mbit/s takes a block there and back in this time.
pub const PROMPT: Duration = Duration::from_millis(50);
/// A link whose answers are this late on average has a queue.
pub const QUEUED: Duration = Duration::from_millis(5);
/// Two lanes that are never less than prompt cannot make an answer this late.
pub const HELD_UP: Duration = PROMPT.saturating_mul(3);
/// A link with more lag is reported, and nodes are probed.
pub const LAGGING: Duration = Duration::from_millis(250);
/// An observer with more lag to one end of a link votes against it, if the other end is prompt.
pub const LATE: Duration = Duration::from_millis(500);
/// How long a tie or a queue must last to count.
pub const LASTING: Duration = Duration::from_millis(1500);
/// A silence is sudden on a link that has had no answer a heartbeat late for this long.
pub const PUNCTUAL: Duration = Duration::from_secs(5);
/// A sick disk or link is this many times slower than its baseline.
pub const SICK: u32 = 4;
/// A full link that carries more blocks a second is loaded. No echo could show another to be wider.
pub const NARROW: u32 = 4000;
/// How long a server stays out at first, and how long it then does not lead.
pub const FIRST_BACK_OFF: Duration = Duration::from_secs(5);
/// Each relapse doubles the back-off, up to this. Relapses and baselines are forgotten in this time.
pub const LONGEST_BACK_OFF: Duration = Duration::from_secs(600);

/// The running average of a wait, after one more sample.
pub fn smoothed(average: Duration, sample: Duration) -> Duration {
    (average * 7 + sample) / 8
}
