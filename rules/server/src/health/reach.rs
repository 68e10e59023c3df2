//! A node's complaint of a running partner counts only once the node has echoed a block here.
//!
//! One whose own link drops large packets loses each server at its first block. The lead would
//! follow it from one to the other without end.

use std::time::Duration;

use onecopy_protocol::health::LATE;
use onecopy_wire::session::ToNode;
use onecopy_wire::{Bytes, NodeId, ServerId, ShardId, Time, ZERO_BLOCK};

use crate::ConnId;
use crate::lane::host::Cx;
use crate::sessions::Sender;

#[derive(Default)]
pub(super) struct Complainant {
    echoed: Option<Time>,
    /// When it was last sent a block for a complaint.
    probed: Time,
    /// Its last complaint, while it owes an echo.
    pending: Option<(NodeId, ServerId, Vec<ShardId>)>,
}

impl Complainant {
    pub fn owes_echo_since(&self) -> Option<Time> {
        self.pending.as_ref().map(|_| self.probed)
    }

    fn has_echoed_within(&self, span: Duration, now: Time) -> bool {
        self.echoed.is_some_and(|at| now - at < span)
    }
}

impl Cx<'_> {
    /// A node cannot reach the lanes of `server` that have these shards.
    pub fn hear_complaint(&mut self, from: Sender, server: ServerId, shards: &[ShardId]) {
        let (host, Sender { node, conn, .. }) = (&mut *self.host, from);
        if host.partners.with(server).all(|(_, it)| it.live(&host.stalls).is_none()) {
            return host.partners.note_complaint(self.now, node, server, shards);
        }
        let it = host.health.complainants.entry(conn).or_default();
        let is_on_its_way = it.pending.is_some() || host.health.observers.is_owed_by(conn);
        if it.has_echoed_within(2 * LATE, self.now) {
            host.partners.note_complaint(self.now, node, server, shards);
        }
        // An echo is renewed early, so that a lasting complaint has no gap.
        if !it.has_echoed_within(LATE, self.now) {
            it.pending = Some((node, server, shards.to_vec()));
            if !is_on_its_way {
                it.probed = self.now;
                self.net.to_node(conn, &ToNode::Echo(Bytes(&ZERO_BLOCK)));
            }
        }
    }

    pub(super) fn believe_complainant(&mut self, conn: ConnId) {
        if let Some(it) = self.host.health.complainants.get_mut(&conn)
            && let Some((node, server, shards)) = it.pending.take()
        {
            it.echoed = Some(self.now);
            self.host.partners.note_complaint(self.now, node, server, &shards);
        }
    }
}
