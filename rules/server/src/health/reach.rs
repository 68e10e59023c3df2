//! How well this server's own link carries blocks, judged by nodes that send one back.
//!
//! Two partners with a bad link between them both see the same, and small messages may pass where
//! blocks do not. So each tries its nodes, for as long as it has trouble with a partner.

mod complainants;

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_protocol::timing::{HEARTBEAT, Stalls};
use onecopy_wire::session::ToNode;
use onecopy_wire::{Bytes, Time, ZERO_BLOCK};
use rustc_hash::FxHashMap;

use self::complainants::Complainant;
use crate::ConnId;
use crate::lane::host::Cx;

/// No link under 5 Mbit/s takes a block there and back in this time.
pub(super) const PROMPT: Duration = Duration::from_millis(25);
/// The most of an echo's time that is put down to its node's distance.
const FARTHEST: Duration = Duration::from_millis(100);
/// How long an echo is awaited before the next node is tried.
const ECHO_TIMEOUT: Duration = Duration::from_millis(250);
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
    /// When the probe that went ahead of it was answered, or earlier.
    probe_answered: Option<Time>,
    answered: Option<Time>,
    /// The round trip that its node has with no queue and no block.
    distance: Duration,
}

#[derive(Default)]
pub(super) struct Echoes {
    trials: VecDeque<Trial>,
    next: Time,
    /// When each echo of the last [`TRIAL_LIFE`] came back, and its cost.
    round_trips: VecDeque<(Time, Duration)>,
    /// How many echoes each connection owes for trials that have ended. They would pass for quick ones.
    overdue: FxHashMap<ConnId, u32>,
    complainants: FxHashMap<ConnId, Complainant>,
    /// As of the last tick.
    pub reach: Reach,
}

impl Echoes {
    pub fn tick(&mut self, now: Time, stalls: &Stalls, is_open: impl Fn(ConnId) -> bool) {
        for it in self.trials.iter().filter(|it| it.answered.is_none()) {
            if now - it.sent >= TRIAL_LIFE {
                *self.overdue.entry(it.conn).or_default() += 1;
            }
        }
        self.overdue.retain(|&conn, count| *count > 0 && is_open(conn));
        let is_current = |it: &Trial| it.answered.is_none_or(|at| now - at < PROOF_LIFE);
        self.trials.retain(|trial| now - trial.sent < TRIAL_LIFE && is_current(trial));
        self.round_trips.retain(|&(at, _)| now - at < TRIAL_LIFE);
        self.complainants.retain(|&conn, _| is_open(conn));
        self.reach = self.judge(stalls);
    }

    pub fn quickest(&self) -> Option<Duration> {
        self.round_trips.iter().map(|&(_, took)| took).min()
    }

    fn is_owed_by(&self, conn: ConnId) -> bool {
        self.trials.iter().any(|it| it.is_owed_by(conn))
            || self.complainants.get(&conn).is_some_and(Complainant::owes_echo)
    }

    pub fn note_renewal(&mut self, now: Time, conn: ConnId) {
        if let Some(trial) = self.trials.iter_mut().find(|it| it.is_owed_by(conn)) {
            trial.probe_answered.get_or_insert(now);
        }
    }

    fn note_answer(&mut self, now: Time, conn: ConnId, distance: Duration) {
        if let Some(count @ 1..) = self.overdue.get_mut(&conn) {
            *count -= 1;
        } else if let Some(trial) = self.trials.iter_mut().find(|it| it.is_owed_by(conn)) {
            (trial.answered, trial.distance) = (Some(now), distance.min(FARTHEST));
            self.round_trips.push_back((now, trial.cost(now)));
            // Echoes must not fill a narrow link.
            self.next = now + (8 * (now - trial.sent)).clamp(HEARTBEAT, 2 * ECHO_TIMEOUT);
        }
    }

    fn judge(&self, stalls: &Stalls) -> Reach {
        let wait = |it: &Trial| it.answered.map_or(stalls.waited(it.sent), |at| at - it.sent);
        let trials = || self.trials.iter().rev();
        if trials().any(|it| it.answered.is_none() && wait(it) > ECHO_TIMEOUT)
            && trials().all(|it| it.answered.is_none())
        {
            return Reach::Lost;
        }
        let voters =
            || trials().filter(|it| it.answered.is_some() || wait(it) > PROMPT).take(VOTERS);
        match (voters().filter(|it| wait(it) <= PROMPT + it.distance).count(), voters().count()) {
            (_, 0) => Reach::Unknown,
            (prompt, all) if 2 * prompt > all => Reach::Prompt,
            _ => Reach::Slow,
        }
    }
}

impl Trial {
    /// Its time. Of a short one only what the block added counts, which tells a longer route from a narrow link.
    fn cost(&self, now: Time) -> Duration {
        let is_short = now - self.sent <= 2 * PROMPT;
        now - self.probe_answered.filter(|_| is_short).unwrap_or(self.sent)
    }

    fn is_owed_by(&self, conn: ConnId) -> bool {
        self.conn == conn && self.answered.is_none()
    }
}

impl Cx<'_> {
    pub fn hear_echo(&mut self, conn: ConnId, distance: Duration) {
        self.host.health.echoes.note_answer(self.now, conn, distance);
        self.believe_complainant(conn);
    }

    /// Sends a block to the next node in turn, if that is due.
    pub fn try_reach(&mut self) {
        let echoes = &mut self.host.health.echoes;
        if self.now < echoes.next {
            return;
        }
        let is_free = |conn| !echoes.is_owed_by(conn);
        if let Some(conn) = self.host.nodes.next_to_try(self.now, is_free) {
            let (sent, (probe_answered, answered, distance)) = (self.now, Default::default());
            echoes.trials.push_back(Trial { conn, sent, probe_answered, answered, distance });
            echoes.next = self.now + ECHO_TIMEOUT;
            self.net.to_node(conn, &ToNode::Probe);
            self.net.to_node(conn, &ToNode::Echo(Bytes(&ZERO_BLOCK)));
        }
    }
}
