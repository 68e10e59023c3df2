//! The node machine's outputs: connections to servers, callers' results and the copy log.

use std::time::Duration;

use onecopy_auth::{AuthError, Credential};
use onecopy_cluster::ClusterFile;
use onecopy_copy_log::CopyLog;
use onecopy_net::{LinkId, Links, NetError, Poller};
use onecopy_os::clock;
use onecopy_pool::Page;
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::node::{Grant, NodeIo, NodeNet, OpId, Outcome};
use onecopy_wire::frame::Caller;
use onecopy_wire::lanes::{Route, ServerLane};
use onecopy_wire::session::{Notice, Reason, ToServer};
use onecopy_wire::{NodeId, ServerId, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::calls::{self, Calls};
use super::refusals::Refusals;
use crate::Counters;

/// Who this node is, to servers and to the checker of copies.
pub(crate) struct Identity {
    pub credential: Credential,
    /// See [`onecopy_auth::Holder::node_id`].
    pub seed: NodeId,
    pub label: String,
    pub copy_log: Option<CopyLog>,
}

pub(super) struct World {
    pub links: Links<ServerLane>,
    pub calls: Calls,
    pub counters: Counters,
    pub closed: bool,
    /// Servers that were dialled before their address was heard. The node has yet to hear that it failed.
    pub undialled: Vec<ServerLane>,
    /// With the addresses of the servers that have joined since it was written.
    pub file: ClusterFile,
    identity: Identity,
    link_to: FxHashMap<ServerLane, LinkId>,
    /// Servers whose outage is in the log already.
    reported: FxHashSet<ServerId>,
    refusals: Refusals,
}

impl World {
    pub fn new(file: &ClusterFile, identity: Identity, poller: &Poller) -> Self {
        Self {
            links: Links::new(poller, identity.credential.clone()),
            calls: Calls::default(),
            counters: Counters::default(),
            closed: false,
            undialled: Vec::new(),
            identity,
            file: file.clone(),
            link_to: FxHashMap::default(),
            reported: FxHashSet::default(),
            refusals: Refusals::default(),
        }
    }

    /// The world as of now, for one event.
    pub fn io(&mut self) -> NodeIo<'_, Page> {
        NodeIo { now: clock::now(), net: self }
    }

    pub fn note_connected(&mut self, server: ServerId) {
        self.calls.refusal.take_if(|(refuser, _)| *refuser == server);
        if self.reported.remove(&server) {
            tracing::info!("server {server} answers again");
        }
    }

    pub fn note_lost(&mut self, lane: ServerLane, error: &NetError) {
        let server = lane.server;
        self.disconnect(lane);
        self.counters.disconnections += 1;
        let is_news = self.reported.insert(server);
        if matches!(error, NetError::Refused(_) | NetError::Auth(AuthError::Expired)) {
            self.refusals.note(clock::now());
        }
        if error.is_mismatch() {
            if self.calls.refusal.replace((server, error.to_string())).is_none() {
                tracing::warn!("cannot use server {server}: {error}");
            }
        } else if is_news {
            tracing::info!("no connection to server {server}: {error}");
        }
    }

    /// Whether servers keep turning the node away, and none lets it in.
    pub fn is_shut_out(&mut self, now: Time) -> bool {
        let is_connected = || self.link_to.values().any(|&link| self.links.peer(link).is_some());
        self.refusals.is_final(now, is_connected)
    }

    /// Sends everything, and then the end of each stream.
    pub fn hang_up(&mut self) {
        for link in self.link_to.values() {
            self.links.finish(*link);
        }
    }

    pub fn has_links(&self) -> bool {
        !self.link_to.is_empty()
    }

    /// Counts a message that is about to be sent, and finds its link.
    fn route(&mut self, server: ServerLane, message: &ToServer<'_>) -> Option<LinkId> {
        if let ToServer::Notice(Notice {
            reason: Reason::Evicted | Reason::Scanned, bytes, ..
        }) = message
        {
            self.counters.evictions += 1;
            self.counters.shipped_evictions += u64::from(bytes.is_some());
        }
        self.link_to.get(&server).copied()
    }
}

impl NodeNet<Page> for World {
    fn connect(&mut self, server: ServerLane, dial: u64, route: Route) {
        self.disconnect(server);
        if let Ok(entry) = self.file.server(server.server) {
            let Identity { seed, label, .. } = &self.identity;
            let caller = Caller::Node { node: *seed, dial, label: label.clone(), route };
            let link = self.links.dial(entry.address.as_str(), server.server, caller, server);
            self.link_to.insert(server, link);
        } else {
            self.undialled.push(server);
        }
    }

    fn disconnect(&mut self, server: ServerLane) {
        self.undialled.retain(|other| *other != server);
        if let Some(link) = self.link_to.remove(&server) {
            self.links.close(link);
        }
    }

    fn send_within(&mut self, server: ServerLane, message: &ToServer<'_>, patience: Duration) {
        if let Some(link) = self.route(server, message) {
            self.links.send_within(link, message, patience);
        }
    }

    fn is_backed_up(&self, server: ServerLane) -> bool {
        self.link_to.get(&server).is_some_and(|link| self.links.backlog(*link) > 0)
    }

    fn is_abandoned(&self, op: OpId) -> bool {
        self.calls.has_hung_up(op)
    }

    fn complete(&mut self, op: OpId, outcome: Outcome<Page>) {
        calls::count(&mut self.counters, &outcome);
        self.calls.end(op, outcome, self.closed);
    }

    fn granted(&mut self, op: OpId, grant: Grant) {
        self.calls.note_grant(op, grant);
    }

    fn observe(&mut self, event: CopyEvent) {
        if let Some(log) = &mut self.identity.copy_log {
            log.record(event);
        }
    }
}
