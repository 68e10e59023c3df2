//! Keeps the tools, and sends nodes and partners on to their lanes.

use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;

use onecopy_auth::Holder;
use onecopy_map_rules::runs::Reach;
use onecopy_net::LinkId;
use onecopy_server_rules::lane_for;
use onecopy_wire::frame::{Caller, Greeting, PartnerHello};

use super::Front;
use crate::mail::Letter;
use crate::network::Remote;
use crate::{places, rights};

impl Front {
    pub(super) fn on_hello(&mut self, link: LinkId, caller: Caller) {
        match caller {
            Caller::Admin => self.admit_tool(link),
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
                displaced.inspect(|&other| self.refuse(other, &places::DISPLACED));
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
