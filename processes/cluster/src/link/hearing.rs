//! Which coordinators answer a server's heartbeats, and whose heartbeats they miss.
//!
//! A server goes on alone under a majority's lease. So only a majority's word counts, either way.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_os::clock;
use onecopy_wire::{ServerId, Time};

use super::{MapLink, State};
use crate::messages::KEEPALIVE;

/// How long an answer counts, unless the next comes sooner.
const ANSWER_LIFE: Duration = KEEPALIVE.saturating_mul(2);

pub(super) struct LastAnswers {
    started: Time,
    /// By coordinator, when it last answered, and the servers that it missed then.
    answers: BTreeMap<u32, (Time, Vec<ServerId>)>,
}

impl LastAnswers {
    pub fn new() -> Self {
        Self { started: clock::now(), answers: BTreeMap::new() }
    }

    pub fn note(&mut self, coordinator: u32, silent: Vec<ServerId>) {
        self.answers.insert(coordinator, (clock::now(), silent));
    }
}

impl MapLink {
    /// By when a majority and a leader should next have been heard. It is long past if either is not
    /// in reach.
    pub fn coordinators_due(&self) -> Time {
        let voters = self.0.roster.voter_set().ids();
        let State { hearing, leader_heard, .. } = &*self.0.state.lock();
        let answered = |id| hearing.answers.get(id).map_or(hearing.started, |(at, _)| *at);
        let mut times = Vec::from_iter(voters.iter().map(answered));
        times.sort_unstable_by(|one, other| other.cmp(one));
        times[voters.len() / 2].min(*leader_heard) + KEEPALIVE
    }

    /// Whether a majority has just said that it does not hear this server.
    pub fn is_silent(&self, server: ServerId) -> bool {
        let (voters, now) = (self.0.roster.voter_set().ids(), clock::now());
        let hearing = &self.0.state.lock().hearing;
        let answers = voters.iter().filter_map(|id| hearing.answers.get(id));
        let missing = answers.filter(|(at, all)| now - *at < ANSWER_LIFE && all.contains(&server));
        missing.count() > voters.len() / 2
    }
}
