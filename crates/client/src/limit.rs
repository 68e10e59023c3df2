//! How long the calls through one handle may take.

use std::time::{Duration, Instant};

use onecopy_os::clock;
use onecopy_wire::Time;

/// As good as for ever, and still a deadline that can be counted from.
pub(crate) const LONGEST_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Limit {
    /// [`crate::Options::timeout`].
    #[default]
    OfNode,
    Timeout(Duration),
    Deadline(Instant),
}

impl Limit {
    /// For a call that starts now.
    #[inline]
    pub fn deadline(self) -> Option<Time> {
        let left = match self {
            Self::OfNode => return None,
            Self::Timeout(timeout) => timeout,
            Self::Deadline(deadline) => deadline.saturating_duration_since(Instant::now()),
        };
        Some(clock::now() + left.min(LONGEST_TIMEOUT))
    }
}
