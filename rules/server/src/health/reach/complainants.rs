//! A node's complaint of a running partner counts only once the node has echoed a block here.
//!
//! One whose own link drops large packets loses each server at its first block. The lead would
//! follow it from one to the other without end.

use std::time::Duration;

use onecopy_wire::session::ToNode;
use onecopy_wire::{Bytes, NodeId, ServerId, ShardId, Time, ZERO_BLOCK};

use super::PROOF_LIFE;
use crate::ConnId;
use crate::lane::host::Cx;
use crate::sessions::Sender;

/// An echo is renewed after this long, so that a lasting complaint has no gap.
const RENEW_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Complainant {
    echoed: Option<Time>,
    /// Its last complaint, while it owes an echo.
    pending: Option<(NodeId, ServerId, Vec<ShardId>)>,
}

impl Complainant {
    pub fn owes_echo(&self) -> bool {
        self.pending.is_some()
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
        let is_on_its_way = host.health.echoes.is_owed_by(conn);
        let it = host.health.echoes.complainants.entry(conn).or_default();
        if it.has_echoed_within(PROOF_LIFE, self.now) {
            host.partners.note_complaint(self.now, node, server, shards);
        }
        if !it.has_echoed_within(RENEW_AFTER, self.now) {
            it.pending = Some((node, server, shards.to_vec()));
            if !is_on_its_way {
                self.net.to_node(conn, &ToNode::Echo(Bytes(&ZERO_BLOCK)));
            }
        }
    }

    pub(super) fn believe_complainant(&mut self, conn: ConnId) {
        if let Some(it) = self.host.health.echoes.complainants.get_mut(&conn)
            && let Some((node, server, shards)) = it.pending.take()
        {
            it.echoed = Some(self.now);
            self.host.partners.note_complaint(self.now, node, server, &shards);
        }
    }
}
