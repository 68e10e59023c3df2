//! Tells a node that dials again from a copy of it, as when its machine was cloned with its memory.
//!
//! A node's lane closes its connection before it dials again. So a hello in the name of a connected
//! lane waits for a roll call on that connection, and an answer there proves that there are two.
//! One in the name of another lane waits until the node has said whether that dial is its own.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::session::ToNode;
use onecopy_wire::{NodeId, NodeLane, Time};

use crate::lane::host::Cx;
use crate::{ConnId, Server, ServerIo, Shards};

/// How long a node that was idle has to answer.
const ROLL_CALL_WAIT: Duration = Duration::from_millis(500);

/// By then the dialler has given up.
const LIFE: Duration = Duration::from_secs(5);

/// What to do with a hello that was held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// Treat it as if it had just arrived.
    Reconsider,
    /// The node has dialled again since. Pass it to [`Server::on_node_up`], which says so.
    Late,
    /// Tell the dialler that it is a copy, and close the connection.
    Copy,
}

struct Contest {
    holder: ConnId,
    since: Time,
    /// Its dial is older than the holder's, so it replaces not even a silent one.
    is_late: bool,
    /// It is from another of the node's lanes than the holder.
    is_sibling: bool,
    /// Whether the node says that the dial is its own.
    answer: Option<bool>,
}

/// The hellos that are held, by their connections.
#[derive(Default)]
pub(super) struct Contests {
    open: BTreeMap<ConnId, Contest>,
    /// The last that its node has owned to.
    vouched_for: Option<ConnId>,
}

impl Contests {
    /// The node on `holder` has answered the roll call for the hello on `conn`.
    pub fn note_answer(&mut self, holder: ConnId, conn: ConnId, is_own: bool) {
        if let Some(contest) = self.open.get_mut(&conn).filter(|it| it.holder == holder) {
            contest.answer = Some(is_own && contest.is_sibling);
        }
    }
}

impl Server {
    /// A node said hello. If this returns true, leave it unanswered until [`Self::next_ruling`].
    pub fn holds_hello(
        &mut self,
        io: &mut ServerIo<'_>,
        conn: ConnId,
        node: NodeId,
        dial: u64,
    ) -> bool {
        let nodes = &mut self.host.nodes;
        let same = nodes.holder_of(node, NodeLane::of_dial(dial));
        let asks_sibling =
            nodes.contests.vouched_for != Some(conn) && Guard::NodeVouchesForLanes.holds();
        let holder = same.or_else(|| nodes.connection_of(node).filter(|_| asks_sibling));
        let Some(holder) = holder.filter(|_| Guard::LiveNodeStays.holds()) else { return false };
        let call = match same {
            Some(_) => ToNode::RollCall(conn.0),
            None => ToNode::SiblingCall(conn.0, dial),
        };
        io.net.to_node(holder, &call);
        let (is_late, is_sibling) = (nodes.is_superseded(node, dial), same.is_none());
        let contest = Contest { holder, since: io.now, is_late, is_sibling, answer: None };
        nodes.contests.open.insert(conn, contest);
        true
    }

    /// A held hello that can now be answered, the latest first. Its connection may have ended.
    pub fn next_ruling(&mut self) -> Option<(ConnId, Ruling)> {
        let (nodes, stalls) = (&mut self.host.nodes, &self.host.stalls);
        let ruling = |it: &Contest| match stalls.waited(it.since) {
            _ if it.answer == Some(false) => Some(Ruling::Copy),
            _ if it.answer.is_some() || !nodes.is_open(it.holder) => Some(Ruling::Reconsider),
            waited if it.is_late && waited > ROLL_CALL_WAIT => Some(Ruling::Late),
            waited => (waited > LIFE).then_some(Ruling::Reconsider),
        };
        let found =
            nodes.contests.open.iter().rev().find_map(|(&conn, it)| Some((conn, ruling(it)?)));
        let contests = &mut nodes.contests;
        found.inspect(|&(conn, _)| {
            let is_own = contests.open.remove(&conn).is_some_and(|it| it.answer == Some(true));
            contests.vouched_for = is_own.then_some(conn);
        })
    }
}

impl Shards {
    /// Closes the connections that stay silent in a roll call. A hello ends the node's sessions, so it
    /// waits until the process that may still be at the other end has no lease left.
    pub(crate) fn close_silent_holders(&mut self, cx: &mut Cx<'_>) {
        let (nodes, stalls) = (&cx.host.nodes, &cx.host.stalls);
        let first_call =
            |it: &Contest| nodes.unanswered_call(it.holder).unwrap_or(it.since).min(it.since);
        let is_overdue =
            |it: &&Contest| !it.is_late && stalls.waited(first_call(it)) > ROLL_CALL_WAIT;
        let overdue = nodes.contests.open.values().filter(is_overdue);
        for (holder, since) in Vec::from_iter(overdue.map(|it| (it.holder, it.since))) {
            // The hello would otherwise wait for each of them in turn. Their own numbers name no contest.
            for sibling in cx.host.nodes.call_siblings(cx.now, holder, since) {
                cx.net.to_node(sibling, &ToNode::RollCall(sibling.0));
            }
            let heard = cx.host.nodes.last_heard_on(holder);
            if heard.is_some_and(|heard| cx.host.stalls.waited(heard) > LEASE) {
                cx.net.close_node(holder);
                self.disconnect(cx, holder);
            }
        }
    }
}
