//! The leader's own probes of a server whose link is delayed, or has fallen silent.
//!
//! They go straight to its process, never through a gatherer, and a thread that is no lane answers.
//! So load does not make one late.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::health::LASTING;
use onecopy_wire::{ServerId, Time};

#[derive(Default)]
pub(super) struct Probes {
    /// When each one's open probe left.
    open: BTreeMap<ServerId, Time>,
    answered: BTreeMap<ServerId, Time>,
}

impl Probes {
    /// Whether to send one now. An old one may have gone with its connection.
    pub fn take(&mut self, now: Time, server: ServerId) -> bool {
        let is_due = self.open.get(&server).is_none_or(|&sent| now - sent > LASTING);
        if is_due {
            self.open.insert(server, now);
        }
        is_due
    }

    pub fn note_answer(&mut self, now: Time, server: ServerId) {
        self.open.remove(&server);
        self.answered.insert(server, now);
    }

    /// How much older its open probe is than what others have answered. No pause of the
    /// leader counts, as that holds both up.
    pub fn lag(&self, server: ServerId, overtaken_by: Time) -> Duration {
        let lag = self.open.get(&server).map(|&sent| overtaken_by - sent);
        lag.filter(|&lag| lag <= LASTING).unwrap_or_default()
    }

    pub fn has_answered_lately(&self, now: Time, server: ServerId) -> bool {
        self.answered.get(&server).is_some_and(|&at| now - at < LASTING)
    }
}
