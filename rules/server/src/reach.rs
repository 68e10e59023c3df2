//! How well this server's own link carries blocks, judged by nodes that send one back.
//!
//! Two partners with a bad link between them both see the same, and small messages may pass where
//! blocks do not. So each tries its nodes, for as long as it has trouble with a partner.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_protocol::timing::{HEARTBEAT, Stalls};
use onecopy_wire::session::ToNode;
use onecopy_wire::{Bytes, Time, ZERO_BLOCK};

use crate::ConnId;
use crate::host::Cx;

/// No link under 5 Mbit/s takes a block there and back in this time.
const PROMPT: Duration = Duration::from_millis(25);
/// How long an echo is awaited before the next node is tried.
const PATIENCE: Duration = Duration::from_millis(250);
/// How long an answer counts, and how long a missing one does.
const PROOF_LIFE: Duration = Duration::from_secs(1);
const TRIAL_LIFE: Duration = Duration::from_secs(3);
/// How many of the last trials vote on whether it is prompt.
const VOTERS: usize = 3;

/// From best to worst, after the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    /// No node has been tried lately.
    #[default]
    Unknown,
    Prompt,
    Slow,
    /// Nodes speak, but no block comes back.
    Lost,
}

struct Trial {
    conn: ConnId,
    sent: Time,
    answered: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Echoes {
    trials: VecDeque<Trial>,
    next: Time,
    /// As of the last tick.
    pub reach: Reach,
}

impl Echoes {
    pub fn tick(&mut self, now: Time, stalls: &Stalls) {
        let is_current = |it: &Trial| it.answered.is_none_or(|at| now - at < PROOF_LIFE);
        self.trials.retain(|trial| now - trial.sent < TRIAL_LIFE && is_current(trial));
        self.reach = self.judge(stalls);
    }

    pub fn note_answer(&mut self, now: Time, conn: ConnId) {
        if let Some(trial) = self.trials.iter_mut().find(|it| it.is_owed_by(conn)) {
            trial.answered = Some(now);
            // Echoes must not fill a narrow link.
            self.next = now + (8 * (now - trial.sent)).clamp(HEARTBEAT, 2 * PATIENCE);
        }
    }

    fn judge(&self, stalls: &Stalls) -> Reach {
        let wait = |it: &Trial| it.answered.map_or(stalls.waited(it.sent), |at| at - it.sent);
        let trials = || self.trials.iter().rev();
        if trials().any(|it| it.answered.is_none() && wait(it) > PATIENCE)
            && trials().all(|it| it.answered.is_none())
        {
            return Reach::Lost;
        }
        let voters =
            || trials().filter(|it| it.answered.is_some() || wait(it) > PROMPT).take(VOTERS);
        match (voters().filter(|it| wait(it) <= PROMPT).count(), voters().count()) {
            (_, 0) => Reach::Unknown,
            (prompt, all) if 2 * prompt > all => Reach::Prompt,
            _ => Reach::Slow,
        }
    }
}

impl Trial {
    fn is_owed_by(&self, conn: ConnId) -> bool {
        self.conn == conn && self.answered.is_none()
    }
}

impl Cx<'_> {
    /// Sends a block to the next node in turn, if that is due.
    pub fn try_reach(&mut self) {
        let echoes = &mut self.host.echoes;
        if self.now < echoes.next {
            return;
        }
        let is_free = |conn| !echoes.trials.iter().any(|it| it.is_owed_by(conn));
        if let Some(conn) = self.host.nodes.next_to_try(self.now, is_free) {
            echoes.trials.push_back(Trial { conn, sent: self.now, answered: None });
            echoes.next = self.now + PATIENCE;
            self.net.to_node(conn, &ToNode::Echo(Bytes(&ZERO_BLOCK)));
        }
    }
}
