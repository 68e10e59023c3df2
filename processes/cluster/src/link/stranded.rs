//! Asks another coordinator to lead, when a server's proposals wait for a leader that it cannot hear.
//!
//! The leader stays the only way into the map, as it alone tells a server from a copy of it.

use std::time::{Duration, Instant};

use super::State;
use super::proposals::PROPOSAL_LIFE;
use crate::messages::FromLink;

/// How long proposals wait for the leader's voice, and how soon the next coordinator is asked.
const LEADER_SILENCE: Duration = Duration::from_millis(750);

/// An unbroken run of proposals during which no leader was heard.
#[derive(Clone, Copy)]
pub(super) struct Stranded {
    last_proposal: Instant,
    next_plea: Instant,
    pleas: usize,
}

impl State {
    /// Call it at each proposal. The followers are asked in turn, as one may be unfit to lead.
    pub(super) fn review_stranding(&mut self, now: Instant) {
        // After a longer gap, it may be this process that stood still.
        let unbroken = self.stranded.filter(|it| now - it.last_proposal < PROPOSAL_LIFE);
        let next_plea = if self.leader().is_some() { now + LEADER_SILENCE } else { now };
        let Stranded { mut next_plea, mut pleas, .. } =
            unbroken.unwrap_or(Stranded { last_proposal: now, next_plea, pleas: 0 });
        // Every leader would refuse a server that one has refused.
        if now >= next_plea && self.refusal.is_none() {
            let followers = self.lines.values().filter(|(_, reign)| reign.is_none());
            if let Some((line, _)) = followers.cycle().nth(pleas) {
                line.send_or_hang_up(&FromLink::Stranded);
            }
            (next_plea, pleas) = (now + LEADER_SILENCE, pleas + 1);
        }
        self.stranded = Some(Stranded { last_proposal: now, next_plea, pleas });
    }
}
