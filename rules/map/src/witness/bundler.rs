//! When a gatherer sends what waits for one coordinator.
//!
//! A gatherer is only a wire. It cannot read its parcels, so it never answers, keeps, dates or merges
//! a note, and counts for nobody. See journal/gatherers.md.

use std::time::Duration;

use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;

use super::NoteKind;
use super::queue::LONGEST_HOLD;

/// All gatherers together send a coordinator at most so many. Each costs it two or three packets.
const BUNDLES_PER_S: u32 = 3000;
/// Requests for a lease wait so long for a write's bundle, and so do their answers for its flush.
pub const LEASE_LINGER: Duration = TICK;

/// One connection's.
pub struct Bundler<T> {
    waiting: Vec<T>,
    is_urgent: bool,
    /// When the last two were sent, the earlier first.
    sent: [Time; 2],
    /// When the last one was sent that has been answered.
    answered: Time,
}

impl<T> Default for Bundler<T> {
    fn default() -> Self {
        let (waiting, is_urgent, sent, answered) = Default::default();
        Self { waiting, is_urgent, sent, answered }
    }
}

impl<T> Bundler<T> {
    /// Parcels leave in their order.
    pub fn add(&mut self, parcel: T, kind: NoteKind) {
        self.waiting.push(parcel);
        self.is_urgent |= kind == NoteKind::Write;
    }

    /// When the next bundle is due, in a cluster with so many `groups`. Two are under way at most, so
    /// a full link makes them fewer and larger.
    pub fn deadline(&self, groups: usize) -> Time {
        if self.waiting.is_empty() {
            return Time::NEVER;
        }
        let share = Duration::from_secs(groups as u64) / BUNDLES_PER_S;
        let gap = if self.is_urgent { share } else { share.max(LEASE_LINGER) };
        self.sent[1] + if self.answered < self.sent[0] { gap.max(LONGEST_HOLD) } else { gap }
    }

    /// All that waits, which counts as sent.
    pub fn take(&mut self, now: Time) -> Vec<T> {
        (self.sent, self.is_urgent) = ([self.sent[1], now], false);
        std::mem::take(&mut self.waiting)
    }

    /// The coordinator has read the bundle that was `sent` then.
    pub fn note_answer(&mut self, sent: Time) {
        self.answered = self.answered.max(sent);
    }
}
