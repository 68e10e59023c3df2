//! Keeps the tools, and sends nodes and partners on to their lanes.

use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;

use onecopy_auth::Holder;
use onecopy_cluster::Address;
use onecopy_map_rules::runs::Reach;
use onecopy_net::LinkId;
use onecopy_os::clock;
use onecopy_protocol::health::LAGGING;
use onecopy_server_rules::lane_for;
use onecopy_wire::frame::{Caller, Greeting, PartnerHello};
use onecopy_wire::lanes::Route;

use super::Front;
use super::relay::NoTunnel;
use crate::mail::Letter;
use crate::network::Remote;
use crate::{connection_limits, rights};

impl Front {
    pub(super) fn on_hello(&mut self, link: LinkId, caller: Caller) {
        match caller {
            Caller::Admin => self.admit_tool(link),
            Caller::Relay(_) if self.is_server(link) => self.admit_member(link),
            Caller::Relay(to) => self.open_tunnel(link, self.relay.address_of(to)),
            Caller::Probe(route) => self.answer_probe(link, route),
            Caller::Server(copy) if copy.member.server == self.process.me.server => {
                self.refuse_copy(link)
            }
            Caller::Node { route, .. } | Caller::Server(PartnerHello { route, .. }) => {
                match lane_for(&self.process.table, route) {
                    Some(lane) => self.send_on(link, caller, lane.0.into()),
                    None => {
                        self.links.send(link, &Greeting::Lanes(self.process.table.clone()));
                        self.links.close(link);
                    }
                }
            }
        }
    }

    pub(super) fn refuse(&mut self, link: LinkId, reason: &dyn Display) {
        self.process.complaints.refuse(&mut self.links, link, reason);
        self.withdraw_query(link);
    }

    fn send_on(&mut self, link: LinkId, caller: Caller, lane: usize) {
        // It gets no answer, as from a server that hangs. In the mailbox it would keep its file.
        if self.lanes.is_hung(lane) {
            return self.links.close(link);
        }
        if let Some(released) = self.links.release(link) {
            self.process.mailboxes[lane].post(Letter::Arrival((released, caller).into()));
        }
    }

    pub(super) fn open_tunnel(&mut self, link: LinkId, to: Result<Address, NoTunnel>) {
        let Some(pass) = self.links.peer(link).cloned() else { return };
        let welcome = || self.links.open_tunnel(link, self.process.me);
        if let Err(refusal) = to.and_then(|to| self.relay.open((pass, to), welcome)) {
            self.refuse(link, &refusal);
        }
    }

    fn is_server(&self, link: LinkId) -> bool {
        self.links.peer(link).is_some_and(|it| matches!(it.holder, Holder::Server(_)))
    }

    /// A server wants its notes gathered.
    fn admit_member(&mut self, link: LinkId) {
        if let Some(socket) = self.links.open_tunnel(link, self.process.me)
            && let Err(error) = self.process.map_link.gather_for(socket)
        {
            self.process.complaints.log(format_args!("cannot gather notes: {error}"));
        }
    }

    /// An echo tells the caller that its link is at fault, so a lane that is late sends none.
    fn answer_probe(&mut self, link: LinkId, route: Route) {
        let lane = self.process.table.admit(route);
        let ticked = lane.map(|lane| self.process.mailboxes[usize::from(lane.0)].last_tick());
        match ticked.is_some_and(|at| clock::now() - at > LAGGING) {
            true => self.links.close(link),
            false => self.links.echo(link, self.process.me),
        }
    }

    fn refuse_copy(&mut self, link: LinkId) {
        let host =
            self.links.remote_address(link).map_or("another host".into(), |it| it.ip().to_string());
        self.links.refuse(link, "this server already runs here");
        self.note_reach();
        self.process.own_run.note_copy(format!("on {host}"));
    }

    fn admit_tool(&mut self, link: LinkId) {
        let me = self.process.me;
        // The server's own metrics show nothing of who can reach it.
        if self.links.peer(link).is_some_and(|it| it.holder != Holder::Server(me.server)) {
            self.note_reach();
        }
        let is_lister = rights::limits(&self.links, link).is_some();
        let remote = if is_lister { Remote::Lister } else { Remote::Tool };
        match self.process.places.find(link, remote, &self.links) {
            Ok(displaced) => {
                displaced.inspect(|&other| self.refuse(other, &connection_limits::DISPLACED));
                self.links.welcome(link, me, remote);
            }
            Err(full) => self.refuse(link, &full),
        }
    }

    fn note_reach(&mut self) {
        self.process.own_run.note_reach(Reach::Others);
        self.process.flags.was_dialled.store(true, Relaxed);
    }
}
