//! The lag between this lane and a few nodes, which send a block back while there is a dispute.
//!
//! Two partners with a bad link between them both see the same. The nodes tell them apart.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use onecopy_protocol::health::{LAGGING, LASTING, LATE, PROMPT};
use onecopy_protocol::timing::Stalls;
use onecopy_wire::health::MAX_OBSERVERS;
use onecopy_wire::session::ToNode;
use onecopy_wire::{Bytes, NodeId, Time, ZERO_BLOCK};

use crate::ConnId;
use crate::lane::host::Cx;

#[derive(Default)]
pub(super) struct Observers {
    by_node: BTreeMap<NodeId, Observer>,
    /// From the first probe of the latest disputes to their last.
    spell: Range<Time>,
}

struct Observer {
    conn: ConnId,
    /// When its last probe left. A new connection gets another, with the same time.
    probed: Time,
    owes_echo: bool,
    /// Those of its last echoes, the latest first.
    lags: [Option<Duration>; LASTING.div_duration_f32(LAGGING) as usize],
    /// Its calls wait.
    is_held_up: bool,
    /// When it was last wanted, and connected.
    seen: Time,
}

impl Observer {
    /// Either this server is sick or the node is dead, so another node is asked as well.
    fn is_overdue(&self, stalls: &Stalls) -> bool {
        self.owes_echo && stalls.waited(self.probed) > LATE
    }
}

impl Observers {
    /// A node hangs up on a server that does not answer, so its evidence outlasts its connection.
    pub fn tick(&mut self, now: Time, is_open: impl Fn(ConnId) -> bool) {
        self.by_node.retain(|_, it| now - it.seen < LASTING || it.owes_echo && is_open(it.conn));
    }

    /// Leaves out a node whose first probe has only just left. Those that are overdue have places
    /// of their own, so that dead nodes never crowd out live ones.
    pub fn lags(&self, stalls: &Stalls) -> Vec<(NodeId, Duration)> {
        let (mut overdue, mut live): (Vec<_>, Vec<_>) =
            self.by_node.iter().partition(|(_, it)| it.is_overdue(stalls));
        live.sort_by_key(|(_, it)| Reverse(it.seen));
        // The first that were asked in this spell are those that a sound partner still asks.
        overdue.sort_by_key(|(_, it)| (it.probed < self.spell.start, it.probed));
        let lag = |(&node, _)| Some((node, self.lag_of(node, stalls)?));
        let groups = [live, overdue].into_iter();
        groups.flat_map(|it| it.into_iter().filter_map(lag).take(MAX_OBSERVERS)).collect()
    }

    pub fn lag_of(&self, node: NodeId, stalls: &Stalls) -> Option<Duration> {
        let it = self.by_node.get(&node)?;
        let owed = it.owes_echo.then(|| stalls.waited(it.probed));
        it.lags[0].max(owed.filter(|&owed| owed > LAGGING))
    }

    /// The best of each node whose calls wait, once it has been echoing for long enough.
    pub fn least_lags(&self) -> Vec<(NodeId, Duration)> {
        let least = |(&node, it): (_, &Observer)| Some((node, it.lags.into_iter().min()??));
        self.by_node.iter().filter(|(_, it)| it.is_held_up).filter_map(least).collect()
    }
}

impl Cx<'_> {
    /// `distance` is the node's best round trip, which may have had a queue in it.
    pub fn hear_echo(&mut self, conn: ConnId, distance: Duration, longest_wait: Duration) {
        let mut observers = self.host.health.observers.by_node.values_mut();
        if let Some(it) = observers.find(|it| it.conn == conn && it.owes_echo) {
            self.host.health.traffic.note_echo(self.now, self.now - it.probed);
            it.is_held_up = longest_wait > LASTING;
            it.lags.rotate_right(1);
            (it.owes_echo, it.lags[0]) =
                (false, Some((self.now - it.probed).saturating_sub(distance.min(2 * PROMPT))));
            let asked = it.probed;
            self.host.note_answered(asked);
        }
    }

    pub(super) fn probe_observers(&mut self) {
        let now = self.now;
        let spell = &mut self.host.health.observers.spell;
        *spell = if now - spell.end < LASTING { spell.start } else { now }..now;
        let mut places = MAX_OBSERVERS;
        for (node, conn) in self.host.nodes.observers(now) {
            if places == 0 {
                break;
            }
            let new = Observer {
                conn,
                probed: Time::ZERO,
                owes_echo: false,
                lags: Default::default(),
                is_held_up: false,
                seen: now,
            };
            let it = self.host.health.observers.by_node.entry(node).or_insert(new);
            let is_due = !it.owes_echo && now - it.probed >= LAGGING;
            if is_due || it.owes_echo && it.conn != conn {
                self.net.to_node(conn, &ToNode::Echo(Bytes(&ZERO_BLOCK)));
            }
            if is_due {
                (it.probed, it.owes_echo) = (now, true);
            }
            (it.conn, it.seen) = (conn, now);
            places -= usize::from(!it.is_overdue(&self.host.stalls));
        }
    }
}
