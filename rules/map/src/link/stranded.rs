//! Asks another coordinator to lead, when a server's start or proposals wait for a leader that it cannot hear.
//!
//! The leader stays the only way into the map, as it alone tells a server from a copy of it.

use std::time::Duration;

use onecopy_wire::Time;

use super::proposals::PROPOSAL_LIFE;

/// How long proposals wait for the leader's voice, and how soon the next coordinator is asked.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(750);

/// An unbroken run of proposals during which no leader was heard.
#[derive(Default)]
pub struct Stranded {
    last_proposal: Option<Time>,
    next_plea: Time,
    pleas: usize,
}

impl Stranded {
    /// Call it at each proposal.
    pub fn note_proposal(&mut self, now: Time, knows_leader: bool) {
        // After a longer gap, it may be this process that stood still.
        if self.last_proposal.replace(now).is_none_or(|last| now - last >= PROPOSAL_LIFE) {
            self.next_plea = if knows_leader { now + ASK_NEXT_AFTER } else { now };
            self.pleas = 0;
        }
    }

    /// Which follower to ask now, counted round. They are asked in turn, as one may be unfit to lead.
    pub fn take_plea(&mut self, now: Time) -> Option<usize> {
        (now >= self.next_plea).then(|| {
            (self.next_plea, self.pleas) = (now + ASK_NEXT_AFTER, self.pleas + 1);
            self.pleas - 1
        })
    }
}
