//! Links that open and end.

use std::fmt::Display;

use onecopy_map_rules::runs::Reach;
use onecopy_net::{LinkId, NetError, Released};
use onecopy_server_rules::{ConnId, Ruling};
use onecopy_wire::frame::{Caller, Greeting, PartnerHello};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::{Member, NodeId};

use super::Lane;
use crate::connection_limits::DISPLACED;
use crate::network::{Network, Remote};
use crate::rights;

const STILL_LINKED: &str =
    "another process of that server is still linked; if this lasts, one is a copy";

impl Lane {
    /// Takes over a link from the front.
    pub(super) fn on_arrival(&mut self, released: Released<Remote>, caller: Caller) {
        let links = &mut self.machine.net.links;
        let link = links.adopt(released, Remote::Stranger);
        links.remote_address(link).inspect(|&origin| self.origins.note(link, origin));
        self.on_hello(link, caller);
    }

    fn on_hello(&mut self, link: LinkId, caller: Caller) {
        if let Caller::Node { node, dial, .. } = caller
            && self.machine.apply(|server, io| server.holds_hello(io, ConnId(link.0), node, dial))
        {
            self.held_hellos.insert(link, caller);
            self.find_place(link, Remote::Stranger);
        } else {
            self.admit(link, caller);
        }
    }

    fn admit(&mut self, link: LinkId, caller: Caller) {
        match caller {
            Caller::Node { node, dial, label, .. } => self.admit_node(link, node, dial, &label),
            Caller::Server(partner) => self.admit_partner(link, &partner),
            _ => unreachable!("the others stay with the front"),
        }
    }

    /// Answers the hellos that waited for an earlier connection of their node.
    pub(super) fn answer_held_hellos(&mut self) {
        while let Some((conn, ruling)) = self.machine.server.next_ruling() {
            let link = LinkId(conn.0);
            let is_waiting = self.machine.net.links.tag(link).is_some();
            match (self.held_hellos.remove(&link).filter(|_| is_waiting), ruling) {
                (None, _) => {}
                (Some(caller), Ruling::Reconsider) => self.on_hello(link, caller),
                (Some(caller), Ruling::Late) => self.admit(link, caller),
                (Some(_), Ruling::Copy) => {
                    let at = self.origins.at(link);
                    let complaint = format_args!("refused a copy of a connected database node{at}");
                    self.process.complaints.log(complaint);
                    self.machine.net.links.send(link, &Greeting::Copy);
                    self.machine.net.links.close(link);
                }
            }
        }
    }

    fn admit_node(&mut self, link: LinkId, node: NodeId, dial: u64, label: &str) {
        if !self.find_place(link, Remote::Node) {
            return;
        }
        self.note_reach(Reach::Nodes);
        // The greeting goes first, as the machine may have something to say at once.
        self.machine.net.links.welcome(link, self.process.me, Remote::Node);
        let conn = ConnId(link.0);
        if !self.machine.apply(|server, io| server.on_node_up(io, conn, node, dial, label)) {
            return self.machine.net.links.refuse(link, "this node has dialled again since");
        }
        let links = &self.machine.net.links;
        self.visits.welcome(link, (node, label), links);
        let is_reader = rights::limits(links, link).map(|it| it.read_only);
        if let Some((account, is_reader)) = links.credential_of(link).zip(is_reader) {
            self.machine.server.limit_grants(conn, account as u32, is_reader);
        }
    }

    fn admit_partner(&mut self, link: LinkId, hello: &PartnerHello) {
        let peer = hello.origin();
        self.note_partner_reached(peer);
        // A server that should not dial is refused below, and its table is not believed.
        if peer.server < self.process.me.server
            && !self.machine.apply(|server, io| server.on_peer_lanes(io, peer.server, &hello.table))
        {
            return self.refuse(link, &STILL_LINKED);
        }
        if let Err(unwelcome) = self.machine.net.partners.check_caller(peer, link) {
            return self.refuse(link, &unwelcome);
        }
        if !self.machine.server.may_link(hello.member, peer.lane) {
            return self.refuse(link, &STILL_LINKED);
        }
        self.note_reach(Reach::Others);
        self.machine.net.links.welcome(link, self.process.me, Remote::Partner(peer));
        self.on_partner_up(link, peer, hello.member);
    }

    /// Refuses the caller if there is none.
    fn find_place(&mut self, link: LinkId, remote: Remote) -> bool {
        let place = self.process.places.find(link, remote, &self.machine.net.links);
        match &place {
            Ok(None) => {}
            &Ok(Some(other)) => {
                self.refuse(other, &DISPLACED);
                self.forget(other, remote, &DISPLACED);
            }
            Err(full) => self.refuse(link, full),
        }
        place.is_ok()
    }

    fn note_reach(&mut self, reach: Reach) {
        self.process.own_run.note_reach(reach);
        self.machine.server.note_dialled();
    }

    pub(super) fn refuse(&mut self, link: LinkId, reason: &dyn Display) {
        self.process.complaints.refuse(&mut self.machine.net.links, link, reason);
    }

    /// A partner has let this lane's dial in.
    pub(super) fn on_welcome(&mut self, link: LinkId, remote: Remote, member: Member) {
        let Remote::Partner(peer) = remote else { unreachable!("a lane dials only partners") };
        self.note_partner_reached(peer);
        if !self.machine.net.partners.needs(peer) {
            return;
        }
        match self.machine.server.may_link(member, peer.lane) {
            true => self.on_partner_up(link, peer, member),
            false => self.lose_partner(peer, &STILL_LINKED),
        }
    }

    fn note_partner_reached(&mut self, peer: ServerLane) {
        let Network { partners, links, .. } = &mut self.machine.net;
        partners.note_reached(peer.server, links);
    }

    fn on_partner_up(&mut self, link: LinkId, peer: ServerLane, member: Member) {
        tracing::info!("linked to server {peer}");
        let Network { partners, links, .. } = &mut self.machine.net;
        partners.adopt(peer, link, links);
        self.greet_partner(peer);
        self.machine.apply(|server, io| server.on_peer_up(io, member, peer.lane));
    }

    pub(super) fn on_closed(&mut self, link: LinkId, remote: Remote, error: &NetError) {
        self.process.complaints.note_end(
            &self.machine.net.links,
            remote,
            (&self.origins, link),
            error,
        );
        self.forget(link, remote, error);
        if let (Remote::Partner(peer), NetError::OtherLanes(_) | NetError::Refused(_)) =
            (remote, error)
        {
            self.note_partner_reached(peer);
        }
        if let (Remote::Partner(peer), NetError::OtherLanes(table)) = (remote, error) {
            self.machine.apply(|server, io| server.on_peer_lanes(io, peer.server, table));
        }
    }

    /// Tells all who knew of a link that it is closed.
    pub(super) fn forget(&mut self, link: LinkId, remote: Remote, cause: &dyn Display) {
        match remote {
            Remote::Stranger | Remote::Tool | Remote::Lister => {}
            Remote::Node => {
                self.relays.node_left(link);
                self.machine.apply(|server, io| server.on_node_down(io, ConnId(link.0)));
            }
            Remote::Partner(partner) => self.lose_partner(partner, cause),
        }
    }

    pub(super) fn lose_partner(&mut self, partner: ServerLane, cause: &dyn Display) {
        let Network { partners, links, .. } = &mut self.machine.net;
        if partners.hang_up(partner, links) {
            tracing::info!("lost the link to server {partner}: {cause}");
            self.machine.apply(|server, io| server.on_peer_down(io, partner));
        }
    }
}
