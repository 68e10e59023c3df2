//! What nodes, partners and tools say on an open link.

use onecopy_net::{Inbox, LinkEvent, LinkId};
use onecopy_os::{clock, work};
use onecopy_server_rules::ConnId;
use onecopy_wire::ServerId;
use onecopy_wire::frame::decode;
use onecopy_wire::inspect::{Answer, FRAME_PAGE, PAGE, Query, Scope};
use onecopy_wire::peer::{PeerMessage, ToMirror};
use onecopy_wire::session::{ToNode, ToServer};

use super::{EventLoop, Machine};
use crate::network::Remote;
use crate::rights::{self, Decision};

impl EventLoop {
    /// The round's next event. The machine gets a look at all of a node's turn beforehand.
    pub(super) fn next_event<'a>(
        &mut self,
        inbox: &'a mut Inbox,
    ) -> Option<(LinkId, Remote, LinkEvent<'a>)> {
        let Self { machine: Machine { server, net, .. }, upcoming, .. } = self;
        net.links.next_event_previewed(inbox, |remote, inbox| {
            if remote == Remote::Node {
                upcoming.clear();
                upcoming
                    .extend(inbox.frames().filter_map(|it| decode::<ToServer>(it).ok()?.addr()));
                server.look_ahead(upcoming);
            }
        })
    }

    pub(super) fn on_frame(&mut self, link: LinkId, remote: Remote, body: &[u8]) {
        let handled = match remote {
            Remote::Node => decode(body).map(|message| self.on_node_message(link, message)),
            Remote::Partner(partner) => decode(body).map(|it| self.on_peer_message(partner, it)),
            Remote::Tool | Remote::Lister => decode(body).map(|query| self.on_query(link, &query)),
            Remote::Stranger => return self.refuse(link, &"a message came before the greeting"),
        };
        if let Err(malformed) = handled {
            self.refuse(link, &malformed);
            self.forget(link, remote, &malformed);
        }
    }

    fn on_node_message(&mut self, link: LinkId, mut message: ToServer<'_>) {
        let links = &mut self.machine.net.links;
        if let Some(access) = rights::limits(links, link) {
            match rights::screen(access, &self.machine.server, &mut message) {
                Decision::Pass => {}
                Decision::Ignore => return,
                Decision::Answer(refusal) => return links.send(link, &refusal),
            }
        }
        match message {
            ToServer::Inspected(number, page) => {
                return self.relays.answer(link, number, Answer::Frames(page), links);
            }
            ToServer::LastHeard(number, ago) => {
                return self.relays.answer(link, number, Answer::LastHeard(ago), links);
            }
            _ => {}
        }
        let is_routine = matches!(message, ToServer::Renew { .. } | ToServer::Witness { .. });
        let now = self.machine.apply(|server, io| {
            server.on_node_message(io, ConnId(link.0), message);
            io.now
        });
        if !is_routine {
            self.poller.stay_awake(now);
        }
    }

    fn on_peer_message(&mut self, partner: ServerId, message: PeerMessage<'_>) {
        if let PeerMessage::Seen(mark) = message {
            return self.on_mark(partner, mark);
        }
        let is_routine = matches!(message, PeerMessage::Beat(_) | PeerMessage::Leased { .. });
        let is_copy = matches!(message, PeerMessage::ToMirror(.., ToMirror::SyncCopy(_)));
        self.copies_taken += usize::from(is_copy);
        let now = self.machine.apply(|server, io| {
            server.on_peer_message(io, partner, message);
            io.now
        });
        self.machine.net.partners.note_heard(partner, now);
        if !is_routine {
            self.poller.stay_awake(now);
        }
    }

    fn on_query(&mut self, tool: LinkId, query: &Query) {
        let links = &mut self.machine.net.links;
        if let Some(access) = rights::limits(links, tool)
            && !rights::may_ask(access, &self.machine.server, query)
        {
            let refusal = "a database node's credential does not allow inspecting servers";
            return links.send(tool, &Answer::Unavailable(refusal.into()));
        }
        self.relays.withdraw(tool, links);
        let too_many =
            |most| Answer::Unavailable(format!("a query may name {most} blocks at most"));
        let link_of = |node| self.machine.server.connection_of(node).map(|conn| LinkId(conn.0));
        let mut answer = match *query {
            Query::Ram(Scope::Blocks(ref blocks))
            | Query::Frames(_, Scope::Blocks(ref blocks))
            | Query::Directory(Scope::Blocks(ref blocks))
                if blocks.len() > FRAME_PAGE =>
            {
                too_many(FRAME_PAGE)
            }
            Query::Frames(node, ref scope) if let Some(node) = link_of(node) => {
                let question = |number| ToNode::Inspect(number, scope.clone());
                return self.relays.ask(tool, node, question, clock::now(), links);
            }
            Query::LastHeard { server, by } if let Some(node) = by.and_then(link_of) => {
                let question = |number| ToNode::LastHeard(number, server);
                return self.relays.ask(tool, node, question, clock::now(), links);
            }
            // A server's credential may ask for a status, but opens no other server's blocks.
            Query::Kept(shard, addr) => {
                match links.peer(tool).map(|it| it.holder.check_inspector()) {
                    Some(Ok(())) => return self.machine.store.read_kept(shard, addr, tool.0),
                    _ => Answer::Unavailable("only an administrator may read kept bytes".into()),
                }
            }
            Query::Versions(ref blocks) if blocks.len() > PAGE => too_many(PAGE),
            _ => self.machine.apply(|server, io| server.inspect(io, query)),
        };
        if let Answer::Status(status) = &mut answer {
            status.pid = std::process::id();
            status.files_gone = self.lineage.directories.gone().map(ToString::to_string);
            status.refused_map = self.machine.net.map_link.refusal().map(|it| it.to_string());
            status.refused_copy = self.own_run.last_copy().map(|(at, ago)| (at, ago.as_secs()));
            status.cpu_micros = clock::cpu_used().as_micros() as u64;
            status.work_micros = work::total().as_micros() as u64;
            status.device = self.machine.store.device_kind().to_owned();
            status.counters.disk_reads = self.machine.store.disk_reads();
            status.counters.bookkeeping_repairs = self.machine.store.bookkeeping_repairs();
        }
        self.machine.net.links.send(tool, &answer);
    }
}
