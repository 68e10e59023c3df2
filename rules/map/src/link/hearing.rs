//! Which coordinators answer a server's heartbeats, and whose heartbeats they miss.
//!
//! A server goes on alone under a majority's lease. So only a majority's word counts, either way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_wire::{ServerId, Time};

use super::KEEPALIVE;

/// How long an answer counts, unless the next comes sooner.
const ANSWER_LIFE: Duration = KEEPALIVE.saturating_mul(2);

/// What each coordinator last answered.
pub struct LastAnswers {
    started: Time,
    /// By coordinator, when it last answered, and the servers that it missed then.
    answers: BTreeMap<u32, (Time, Vec<ServerId>)>,
}

impl LastAnswers {
    /// Each counts as having answered when the link `started`.
    pub fn new(started: Time) -> Self {
        Self { started, answers: BTreeMap::new() }
    }

    /// A coordinator has answered, and named the servers that are `silent` to it.
    pub fn note(&mut self, now: Time, coordinator: u32, silent: Vec<ServerId>) {
        self.answers.insert(coordinator, (now, silent));
    }

    /// Since when a majority of `voters` has answered.
    pub fn majority_heard(&self, voters: &BTreeSet<u32>) -> Time {
        let answered = |id| self.answers.get(id).map_or(self.started, |(at, _)| *at);
        let mut times = Vec::from_iter(voters.iter().map(answered));
        times.sort_unstable_by(|one, other| other.cmp(one));
        times[voters.len() / 2]
    }

    /// Whether a majority of `voters` has just said that it does not hear this server.
    pub fn is_silent(&self, now: Time, voters: &BTreeSet<u32>, server: ServerId) -> bool {
        let answers = voters.iter().filter_map(|id| self.answers.get(id));
        let missing = answers.filter(|(at, all)| now - *at < ANSWER_LIFE && all.contains(&server));
        missing.count() > voters.len() / 2
    }
}
