//! Asks another coordinator to lead, when a server's start or proposals wait for a leader that it cannot hear.
//!
//! The leader stays the only way into the map, as it alone tells a server from a copy of it.

use std::time::Duration;

use onecopy_wire::Time;

use super::proposals::PROPOSAL_LIFE;

/// How long proposals wait for the leader's voice, and how soon the next coordinator is asked.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(750);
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
    pub fn note_proposal(&mut self, now: Time, knows_leader: bool) {
        // After a longer gap, it may be this process that stood still.
        if self.last_proposal.replace(now).is_none_or(|last| now - last >= PROPOSAL_LIFE) {
            self.next_plea = if knows_leader { now + ASK_NEXT_AFTER } else { now };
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
