//! Takes what database nodes say to the shard that it concerns.

use std::collections::BTreeSet;

use onecopy_protocol::guard::Guard;
use onecopy_wire::session::{Action, Reply, Request, ToNode, ToServer};
use onecopy_wire::version::Since;
use onecopy_wire::{NodeId, NodeLane, ShardId, Time};

use crate::lane::host::Cx;
use crate::sessions::{Caller, Sender};
use crate::{ConnId, Server, ServerIo, Shards};

impl Server {
    /// A node said hello, which is not [held](Self::holds_hello). If this returns false, refuse it.
    pub fn on_node_up(
        &mut self,
        io: &mut ServerIo<'_>,
        conn: ConnId,
        node: NodeId,
        dial: u64,
        label: &str,
    ) -> bool {
        self.handle(io, |shards, cx| {
            if cx.host.nodes.is_superseded(node, dial) {
                return false;
            }
            let lane = NodeLane::of_dial(dial);
            if let Some(old) = cx.host.nodes.holder_of(node, lane) {
                cx.net.close_node(old);
                shards.disconnect(cx, old);
            }
            shards.by_id.wake_all();
            for primary in shards.primaries() {
                primary.on_hello(cx, node, lane);
            }
            cx.host.nodes.connect(cx.now, conn, node, dial, label);
            // The node cannot be answered until the mirrors have it on the roster.
            cx.host.beat_all_now();
            true
        })
    }

    /// A connection that has just come up has a limited credential. Those with the same small
    /// number share one allowance of grants.
    pub fn limit_grants(&mut self, conn: ConnId, account: u32, is_reader: bool) {
        self.host.nodes.limit(conn, account, is_reader);
    }

    /// A node's connection ended.
    pub fn on_node_down(&mut self, io: &mut ServerIo<'_>, conn: ConnId) {
        self.handle(io, |shards, cx| {
            shards.on_connection_end(cx, conn);
            shards.forget_departed_nodes(cx);
        });
    }

    /// A node sent a message.
    pub fn on_node_message(&mut self, io: &mut ServerIo<'_>, conn: ConnId, message: ToServer<'_>) {
        self.handle(io, |shards, cx| {
            cx.host.ram.fetch_ahead();
            let asks = match &message {
                ToServer::Request(request) => Some(request.addr.volume()),
                ToServer::Attend(attend) => Some(attend.volume),
                _ => None,
            };
            if let Some(sender) = cx.host.nodes.hear(cx.now, conn, asks) {
                shards.on_node_message(cx, sender, message);
            }
        });
    }
}

impl Shards {
    pub(crate) fn forget_departed_nodes(&mut self, cx: &mut Cx<'_>) {
        cx.host.nodes.forget_departed(|node| {
            Guard::RosterKeepsSessions.holds()
                && self.primaries().any(|it| it.directory.has_session(node))
        });
    }

    pub(super) fn disconnect(&mut self, cx: &mut Cx<'_>, conn: ConnId) {
        cx.host.nodes.disconnect(conn);
        self.drop_calls_of(cx, conn);
    }

    pub(super) fn drop_calls_of(&mut self, cx: &mut Cx<'_>, conn: ConnId) {
        // Its node may leave the roster, and no fence would then wait for it.
        if Guard::TicketEndsWithConnection.holds() {
            cx.host.ram.hottest.withdraw();
        }
        self.by_id.wake_all();
        for primary in self.primaries() {
            primary.directory.doubt_sessions();
            primary.drop_turns_of(cx, conn);
            primary.drop_writes_of(cx, conn);
        }
    }

    fn on_node_message(&mut self, cx: &mut Cx<'_>, sender: Sender, message: ToServer<'_>) {
        match message {
            ToServer::Request(request) => self.on_request(cx, sender, request),
            ToServer::Notice(notice) => match self.primary_of(notice.addr) {
                Some(primary) => primary.on_notice(cx, sender.node, notice),
                None => cx.host.counters.late_notices += 1,
            },
            ToServer::Lend { addr, token, hits, bytes } => {
                if let Some(primary) = self.primary_of(addr) {
                    primary.directory.on_lend(cx, &primary.log, addr, token, hits, bytes);
                }
            }
            ToServer::Answer { id, addr, is_wanted } => {
                if let Some(primary) = self.primary_of(addr) {
                    primary.on_answer(cx, sender.conn, (id, addr), is_wanted);
                }
            }
            ToServer::Used { addr, token, is_kept } => {
                if let Some(primary) = self.primary_of(addr) {
                    primary.directory.on_used(cx, (sender.node, addr, token), is_kept);
                }
            }
            ToServer::Pass(addr) => {
                if let Some(primary) = self.primary_of(addr) {
                    primary.end_turn(cx, sender.conn, addr);
                }
            }
            ToServer::Renew { asked, volumes_revision } => {
                cx.tell_of_deletions(sender.conn, volumes_revision);
                cx.host.nodes.set_resting(sender.conn, false);
                self.on_renew(cx, sender, asked);
            }
            ToServer::Rest => {
                cx.host.nodes.set_resting(sender.conn, true);
                cx.net.end_when_dead(sender.conn);
            }
            ToServer::Attend(attend) => self.on_attend(cx, sender, attend),
            ToServer::Left(shard, session) => {
                if let Some(primary) = self.by_id.get_mut(&shard).and_then(|it| it.primary_mut()) {
                    primary.on_left(cx, sender.node, session);
                }
            }
            ToServer::Goodbye => {
                self.disconnect(cx, sender.conn);
                cx.host.nodes.histories.forget(sender.node);
                cx.host.nodes.reach.note_goodbye(sender.node, &cx.host.volumes);
                for primary in self.primaries() {
                    primary.on_hello(cx, sender.node, sender.lane);
                    primary.on_goodbye(cx, sender.node);
                }
            }
            ToServer::Report { shard, term, seen, .. } => {
                if let Some(shard) = self.by_id.get_mut(&shard) {
                    shard.on_node_report(cx, sender.node, term, seen);
                    shard
                        .primary()
                        .inspect(|it| it.tell_floor_to(cx, &shard.entry, sender.conn, seen));
                }
            }
            ToServer::Present(call) | ToServer::Sibling(call) => {
                let is_own = matches!(message, ToServer::Sibling(_));
                cx.host.nodes.contests.note_answer(sender.conn, ConnId(call), is_own);
            }
            ToServer::WhoLeads(shards) => self.tell_of_takeovers(cx, sender.conn, &shards),
            ToServer::Relayed(relay) => cx.host.nodes.note_relay(sender.conn, relay),
            ToServer::NoWay(peer) => cx.host.note_no_way(cx.now, sender.node, peer),
            ToServer::Parting => {
                cx.net.close_node(sender.conn);
                self.disconnect(cx, sender.conn);
            }
            ToServer::Echo(distance, wait, _) => cx.hear_echo(sender.conn, distance, wait),
            ToServer::Demand(flow, demand) => cx.on_demand(sender.conn, flow, demand),
            ToServer::Queued(Since(wait)) => {
                cx.host.nodes.note_queue(cx.now);
                cx.host.admission.note_queue(cx.now, wait);
            }
            ToServer::TimedOut(calls) => {
                let total = &mut cx.host.counters.timed_out.0;
                *total = total.saturating_add(calls.into());
                cx.host.nodes.note_timeout(cx.now);
            }
            // The process around this machine passes these on to the tool that asked.
            ToServer::Inspected(..) | ToServer::LastHeard(..) => {}
        }
    }

    /// A node that cannot reach a partner may not hear from the coordinators who leads now.
    fn tell_of_takeovers(&self, cx: &mut Cx<'_>, conn: ConnId, shards: &[ShardId]) {
        let shards = BTreeSet::from_iter(shards.iter().take(cx.host.shard_count));
        let led = self.by_id.values().filter(|it| it.primary().is_some()).map(|it| it.entry);
        let entries = Vec::from_iter(led.filter(|entry| shards.contains(&entry.shard)));
        if !entries.is_empty() && Guard::PartnerTellsWhoLeads.holds() {
            cx.net.to_node(conn, &ToNode::Entries(entries));
        }
    }

    fn on_request(&mut self, cx: &mut Cx<'_>, sender: Sender, request: Request<'_>) {
        let caller = Caller { sender, id: request.id, addr: request.addr, arrived: cx.now };
        cx.tell_of_deletions(sender.conn, request.volumes_revision);
        cx.host.activity.note_request(request.addr);
        cx.host.admission.note_request(request.addr.volume());
        if let Action::Borrow { ticket, is_check } = request.action {
            return cx.lend_for_sibling(caller, ticket, is_check);
        }
        match self.of(request.addr) {
            Some(shard) => shard.on_request(cx, caller, request),
            None => cx.reply(caller, None, Reply::NotPrimary(self.elsewhere(request.addr))),
        }
    }

    fn on_renew(&mut self, cx: &mut Cx<'_>, sender: Sender, asked: Time) {
        let leases = self
            .primaries()
            .filter_map(|it| Some((it.shard, it.directory.renew(cx, &it.log, sender)?)));
        let leases = leases.collect();
        let (time, is_crowded) = (cx.host.nodes.time(), Since(cx.host.nodes.is_crowded()));
        cx.net.to_node(sender.conn, &ToNode::Renewed { asked, time, leases, is_crowded });
    }
}
