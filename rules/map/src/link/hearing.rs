//! Which coordinators answer a server's heartbeats.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::Time;

/// When each coordinator last answered.
pub struct LastAnswers {
    started: Time,
    answers: BTreeMap<u32, Time>,
}

impl LastAnswers {
    /// Each counts as having answered when the link `started`.
    pub fn new(started: Time) -> Self {
        Self { started, answers: BTreeMap::new() }
    }

    /// A coordinator has answered.
    pub fn note(&mut self, now: Time, coordinator: u32) {
        self.answers.insert(coordinator, now);
    }

    /// Since when a majority of `voters` has answered.
    pub fn majority_heard(&self, voters: &BTreeSet<u32>) -> Time {
        let answered = |id| self.answers.get(id).copied().unwrap_or(self.started);
        let mut times = Vec::from_iter(voters.iter().map(answered));
        times.sort_unstable_by(|one, other| other.cmp(one));
        times[voters.len() / 2]
    }
}
