//! Asks another coordinator to lead, when a server's start or proposals wait for a leader that it cannot hear.
//!
//! The leader stays the only way into the map, as it alone tells a server from a copy of it.

use std::time::Duration;

use onecopy_protocol::timing::MANY_LINKS;
use onecopy_wire::Time;

use super::proposals::PROPOSAL_LIFE;

/// How long proposals wait for the leader's voice, and how soon the next coordinator is asked.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(750);
/// Among many servers, one has always just thawed or lags to everybody, and a new leader costs them all.
/// So they wait this much longer, in which such a one hears the leader again.
const PATIENCE_OF_MANY: Duration = Duration::from_secs(2);
/// Once this many new leaders have brought nothing, the server's own link is at fault.
const FUTILE_MOVES: u32 = 3;
/// It then asks this seldom, as each new leader forgets every verdict.
const AFTER_FUTILE_MOVES: Duration = Duration::from_secs(60);

/// An unbroken run of proposals during which no leader was heard.
#[derive(Default)]
pub struct Stranded {
    last_proposal: Option<Time>,
    next_plea: Time,
    pleas: usize,
    /// How often a leader has spoken after a plea, since one last gave the map or a judgement.
    moves: u32,
    quiet_until: Time,
}

impl Stranded {
    /// Call it at each proposal.
    pub fn note_proposal(&mut self, now: Time, knows_leader: bool, servers: usize) {
        // After a longer gap, it may be this process that stood still.
        if self.last_proposal.replace(now).is_none_or(|last| now - last >= PROPOSAL_LIFE) {
            let start = if servers > MANY_LINKS { now + PATIENCE_OF_MANY } else { now };
            self.next_plea = if knows_leader { start + ASK_NEXT_AFTER } else { start };
            self.pleas = 0;
        }
    }

    /// A leader has spoken, which ends the run.
    pub fn note_leader(&mut self, now: Time) {
        self.last_proposal = None;
        if std::mem::take(&mut self.pleas) > 0 {
            self.moves += 1;
            if self.moves >= FUTILE_MOVES {
                self.quiet_until = now + AFTER_FUTILE_MOVES;
            }
        }
    }

    /// The map or a judgement has come. Where only small packets pass, a leader's first words are its last.
    pub fn note_service(&mut self) {
        *self = Self::default();
    }

    /// Which follower to ask now, counted round. They are asked in turn, as one may be unfit to lead.
    pub fn take_plea(&mut self, now: Time) -> Option<usize> {
        (now >= self.next_plea.max(self.quiet_until)).then(|| {
            (self.next_plea, self.pleas) = (now + ASK_NEXT_AFTER, self.pleas + 1);
            self.pleas - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds, if a proposal is made every 50 and the leader speaks at `heard`.
    fn first_plea(servers: usize, knows_leader: bool, heard: u64) -> Option<u64> {
        let mut stranded = Stranded::default();
        (0..heard).step_by(50).find(|&millis| {
            let now = Time::ZERO + Duration::from_millis(millis);
            stranded.note_proposal(now, knows_leader, servers);
            stranded.take_plea(now).is_some()
        })
    }

    #[test]
    fn one_of_many_servers_moves_the_lead_only_if_it_stays_cut_off() {
        for (knows_leader, soonest) in [(false, 0), (true, 750)] {
            assert_eq!(first_plea(36, knows_leader, 1900), Some(soonest));
            assert_eq!(first_plea(750, knows_leader, 1900), None);
            assert_eq!(first_plea(750, knows_leader, 9000), Some(soonest + 2000));
        }
    }
}
