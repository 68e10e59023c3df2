//! The node's connections: dialling, renewing leases, and noticing a server that does not answer.

use std::time::Duration;

use onecopy_wire::session::ToServer;
use onecopy_wire::{ServerId, ShardId, Time};

use super::congestion::Congestion;
use super::{Frames, Io, Node};
use crate::copies::CopyEvent;
use crate::timing::REDIAL;

/// A lease is renewed once less than this is left.
const RENEW_BELOW: Duration = Duration::from_millis(700);
/// The least time between renewals, which also test a connection that has requests waiting.
const RENEW_GAP: Duration = Duration::from_millis(150);
/// A session is left once its lease has been out for this long.
const LAPSE_PATIENCE: Duration = Duration::from_secs(1);
/// A server's partners are told after it has been silent for this long.
const UNREACHABLE: Duration = Duration::from_secs(1);
const COMPLAINT_GAP: Duration = Duration::from_millis(250);
const MAX_BACK_OFF: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unwanted,
    Dialling(Time),
    Up,
    DownUntil(Time),
}

#[derive(Default)]
pub(super) struct Link {
    /// The shards that the server stores.
    pub shards: Vec<ShardId>,
    state: State,
    /// It was dialled for a purpose, not just to know it.
    is_needed: bool,
    /// Since when it owes an answer, or a welcome.
    silent_since: Option<Time>,
    /// How many requests are in flight.
    pub requests: usize,
    /// The server has been away, so an idle connection to it may be dead.
    pub is_in_doubt: bool,
    pub congestion: Congestion,
    renewed: Time,
    complained: Time,
}

impl Link {
    pub fn is_wanted(&self) -> bool {
        self.state != State::Unwanted
    }

    pub fn heard(&mut self) {
        self.silent_since = None;
    }

    pub fn asked(&mut self, now: Time) {
        self.silent_since.get_or_insert(now);
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// A server welcomed the dial.
    pub fn on_connected(&mut self, io: &mut Io<'_, F>, server: ServerId) {
        let link = self.link(server);
        link.state = State::Up;
        link.heard();
        for shard in self.led_by(server) {
            let entry = &self.shard(shard).entry;
            io.net.observe(CopyEvent::Accepts(shard, entry.term, entry.primary));
            io.net.send(server, &self.shard(shard).witness());
        }
        self.send_waiting(io, |entry| entry.home.contains(&server));
    }

    /// A dial failed or a connection ended.
    pub fn on_disconnected(&mut self, io: &mut Io<'_, F>, server: ServerId) {
        let link = self.link(server);
        let was_up = link.state == State::Up;
        let away = io.now - *link.silent_since.get_or_insert(io.now);
        link.state = State::DownUntil(io.now + away.min(MAX_BACK_OFF));
        if was_up {
            // The next hello tells the server that these sessions are over.
            self.forget_primary(io, &self.led_by(server));
        }
    }

    /// Whether the server is connected. If it was never needed before, it is dialled.
    pub(super) fn reach(&mut self, io: &mut Io<'_, F>, server: ServerId) -> bool {
        let link = self.link(server);
        link.is_needed = true;
        let state = link.state;
        if state == State::Unwanted {
            self.dial(io, server);
        }
        state == State::Up
    }

    pub(super) fn tend_links(&mut self, io: &mut Io<'_, F>) {
        // A server that stores nothing has no session and no request, and may be gone for good.
        for (server, _) in self.links.extract_if(|_, link| link.shards.is_empty()) {
            io.net.disconnect(server);
        }
        // Two partners that lose each other tell by their nodes which of them is cut off, so a node
        // that stays comes to know every server, one in each tick.
        if let Some((&server, _)) = self.links.iter().find(|(_, link)| !link.is_wanted()) {
            self.dial(io, server);
        }
        let wanted = self.links.iter().filter(|(_, link)| link.is_wanted());
        for server in wanted.map(|(&server, _)| server).collect::<Vec<_>>() {
            let link = &self.links[&server];
            let silence = link.silent_since.map_or(Duration::ZERO, |at| self.stalls.waited(at));
            match link.state {
                State::Up if silence > REDIAL => self.hang_up(io, server),
                State::Up => self.renew(io, server),
                State::Dialling(at) if self.stalls.waited(at) > REDIAL => self.hang_up(io, server),
                State::DownUntil(at) if io.now >= at => self.dial(io, server),
                _ => {}
            }
            if silence > UNREACHABLE {
                self.complain(io, server);
            }
        }
    }

    fn led_by(&self, server: ServerId) -> Vec<ShardId> {
        let stored = self.links[&server].shards.iter().copied();
        stored.filter(|shard| self.shards[shard.0 as usize].primary() == Some(server)).collect()
    }

    fn dial(&mut self, io: &mut Io<'_, F>, server: ServerId) {
        let dial = self.next_number();
        let link = self.link(server);
        link.state = State::Dialling(io.now);
        link.asked(io.now);
        io.net.connect(server, dial);
    }

    fn hang_up(&mut self, io: &mut Io<'_, F>, server: ServerId) {
        io.net.disconnect(server);
        self.on_disconnected(io, server);
    }

    fn renew(&mut self, io: &mut Io<'_, F>, server: ServerId) {
        let link = &self.links[&server];
        if io.now - link.renewed < RENEW_GAP {
            return;
        }
        let waited = link.silent_since.map(|since| io.now - since);
        let mut due =
            link.is_in_doubt || link.requests > 0 && waited.is_none_or(|waited| waited > RENEW_GAP);
        let mut lapsed = Vec::new();
        for &id in &link.shards {
            let shard = &self.shards[id.0 as usize];
            if let Some(session) = shard.session.filter(|session| session.server == server) {
                due |= shard.held > 0 && session.until - io.now < RENEW_BELOW;
                if self.stalls.waited(session.until) > LAPSE_PATIENCE {
                    lapsed.push(id);
                }
            }
        }
        for shard in lapsed {
            self.leave_session(io, shard);
        }
        if due {
            let link = self.link(server);
            (link.renewed, link.is_in_doubt) = (io.now, false);
            link.asked(io.now);
            io.net.send(server, &ToServer::Renew { asked: io.now });
        }
    }

    fn complain(&mut self, io: &mut Io<'_, F>, server: ServerId) {
        let link = self.link(server);
        if !link.is_needed || io.now - link.complained < COMPLAINT_GAP {
            return;
        }
        link.complained = io.now;
        let stored = self.links[&server].shards.iter();
        let mut partners: Vec<_> =
            stored.map(|shard| self.shards[shard.0 as usize].entry.partner_of(server)).collect();
        partners.sort_unstable();
        partners.dedup();
        for partner in partners {
            if self.reach(io, partner) {
                io.net.send(partner, &ToServer::CannotReach(server));
            }
        }
    }
}
