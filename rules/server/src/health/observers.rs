//! The lag between this lane and a few nodes, which send a block back while there is a dispute.
//!
//! Two partners with a bad link between them both see the same. The nodes tell them apart.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::health::{LAGGING, LASTING, PROMPT};
use onecopy_protocol::timing::Stalls;
use onecopy_wire::session::ToNode;
use onecopy_wire::{Bytes, NodeId, Time, ZERO_BLOCK};

use crate::ConnId;
use crate::lane::host::Cx;

#[derive(Default)]
pub(super) struct Observers(BTreeMap<NodeId, Observer>);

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

impl Observers {
    /// A node hangs up on a server that does not answer, so its evidence outlasts its connection.
    pub fn tick(&mut self, now: Time, is_open: impl Fn(ConnId) -> bool) {
        self.0.retain(|_, it| now - it.seen < LASTING || it.owes_echo && is_open(it.conn));
    }

    /// Leaves out a node whose first probe has only just left.
    pub fn lags(&self, stalls: &Stalls) -> Vec<(NodeId, Duration)> {
        self.0.keys().filter_map(|&node| Some((node, self.lag_of(node, stalls)?))).collect()
    }

    pub fn lag_of(&self, node: NodeId, stalls: &Stalls) -> Option<Duration> {
        let it = self.0.get(&node)?;
        let owed = it.owes_echo.then(|| stalls.waited(it.probed));
        it.lags[0].max(owed.filter(|&owed| owed > LAGGING))
    }

    /// The best of each node whose calls wait, once it has been echoing for long enough.
    pub fn least_lags(&self) -> Vec<(NodeId, Duration)> {
        let least = |(&node, it): (_, &Observer)| Some((node, it.lags.into_iter().min()??));
        self.0.iter().filter(|(_, it)| it.is_held_up).filter_map(least).collect()
    }
}

impl Cx<'_> {
    /// `distance` is the node's best round trip, which may have had a queue in it.
    pub fn hear_echo(&mut self, conn: ConnId, distance: Duration, longest_wait: Duration) {
        let mut observers = self.host.health.observers.0.values_mut();
        if let Some(it) = observers.find(|it| it.conn == conn && it.owes_echo) {
            self.host.health.traffic.note_echo(self.now, self.now - it.probed);
            it.is_held_up = longest_wait > LASTING;
            it.lags.rotate_right(1);
            (it.owes_echo, it.lags[0]) =
                (false, Some((self.now - it.probed).saturating_sub(distance.min(2 * PROMPT))));
        }
    }

    pub(super) fn probe_observers(&mut self) {
        let now = self.now;
        for (node, conn) in self.host.nodes.observers() {
            let new = Observer {
                conn,
                probed: Time::ZERO,
                owes_echo: false,
                lags: Default::default(),
                is_held_up: false,
                seen: now,
            };
            let it = self.host.health.observers.0.entry(node).or_insert(new);
            let is_due = !it.owes_echo && now - it.probed >= LAGGING;
            if is_due || it.owes_echo && it.conn != conn {
                self.net.to_node(conn, &ToNode::Echo(Bytes(&ZERO_BLOCK)));
            }
            if is_due {
                (it.probed, it.owes_echo) = (now, true);
            }
            (it.conn, it.seen) = (conn, now);
        }
    }
}
