//! Finds another way to a server that does not answer, and the direct one again once that works.
//!
//! A **probe** is a new connection that carries a block to the server and back. It says no hello, so
//! it disturbs no session, and a server that is only slow keeps its links. The node gives a link up
//! only for a probe that has come back while the link stayed silent, and then says hello on that.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::{LAGGING, LASTING, LATE, SUSPECT};
use onecopy_protocol::timing::{BackOff, REDIAL};
use onecopy_wire::block::mix;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::Servers;
use onecopy_wire::{ServerId, Time};

use super::links::MAX_IDLE_BACK_OFF;
use super::{Frames, Io, Node};

/// How a connection gets to its server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Way {
    /// To the server's own address.
    #[default]
    Direct,
    /// Through this other server, which passes the bytes on.
    Relay(ServerId),
}

/// Every server in the map may relay.
#[derive(Default)]
pub(super) struct Relays {
    revision: u64,
    /// Each with whether it may well have been stopped.
    all: Vec<(ServerId, bool)>,
}

impl Relays {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn learn(&mut self, servers: &Servers) {
        if servers.revision >= self.revision {
            let is_leaving = |id| servers.is_draining(id) || servers.standing(id).is_given_up();
            let all = servers.by_id.keys().map(|&id| (id, is_leaving(id))).collect();
            *self = Self { revision: servers.revision, all };
        }
    }
}

/// One link's way, and its search for another.
#[derive(Default)]
pub(super) struct Ways {
    pub in_use: Way,
    /// The beginning of the silence that the present probes are to end.
    silence: Option<Time>,
    /// Since when it has probed, with the server in sync all the while.
    sought_since: Option<Time>,
    pub next_probe: Time,
    /// A probe that has come back, and when it is to be used.
    found: Option<(Way, Time)>,
    /// When the direct way is next probed, while a relay works.
    next_return: Time,
    /// When it last left a relay for the direct way.
    returned: Option<Time>,
    /// How long it stays with a relay at least. It doubles with each relapse.
    back_off: BackOff,
}

impl Ways {
    pub fn is_calm(&self) -> bool {
        self.in_use == Way::Direct && self.silence.is_none()
    }

    pub fn has_found(&self, now: Time) -> bool {
        self.found.is_some_and(|(_, due)| now >= due)
    }

    /// The link is being dialled. Gives the probe to say hello on, if one is due.
    pub fn note_dial(&mut self, now: Time) -> Option<Way> {
        let probed = self.found.take_if(|(_, due)| now >= *due).map(|(way, _)| way);
        self.in_use = probed.unwrap_or_default();
        if probed.is_some() {
            // The hello may have to wait for a roll call.
            (self.sought_since, self.next_probe) = (None, now + SUSPECT);
        }
        probed
    }

    pub fn note_connected(&mut self, now: Time) {
        if self.in_use != Way::Direct {
            if self.returned.take().is_none_or(|at| now - at >= MAX_IDLE_BACK_OFF) {
                self.back_off.reset();
            }
            self.next_return = now + self.back_off.after_failure(REDIAL, MAX_IDLE_BACK_OFF);
        }
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// A probe has come back.
    pub fn on_probed(&mut self, io: &mut Io<'_, F>, server: ServerLane, way: Way) {
        let Some(link) = self.links.get_mut(&server) else { return io.net.drop_probes(server) };
        self.retries.entry(server.server).or_default().probes.success = Some(way);
        self.handshakes.has_found_relay |= way != Way::Direct;
        let is_stalled = link.ways.silence.is_some() && link.ways.silence == link.silent_since;
        let is_relayed = link.is_up() && link.ways.in_use != Way::Direct;
        match way {
            Way::Direct if is_stalled || is_relayed => {
                link.ways.found = Some((way, io.now));
                link.ways.returned = is_relayed.then_some(io.now).or(link.ways.returned);
                if is_stalled { self.hang_up(io, server) } else { self.part(io, server) }
            }
            // The server may only just have come back, so the direct way gets one more chance.
            Way::Relay(_) if is_stalled && link.ways.found.is_none() => {
                link.ways.found = Some((way, io.now + LAGGING));
                self.probe(io, server, Way::Direct);
            }
            _ => {}
        }
    }

    /// Call it at each tick, for a link that has owed an answer for `silence`.
    pub(super) fn tend_ways(&mut self, io: &mut Io<'_, F>, server: ServerLane, silence: Duration) {
        let link = self.link(server);
        if link.ways.silence.take_if(|began| Some(*began) != link.silent_since).is_some() {
            (link.ways.found, link.ways.sought_since, link.ways.next_probe) =
                (None, None, Time::ZERO);
            io.net.drop_probes(server);
        }
        if silence > LATE + link.round_trip.min(LATE) {
            self.search(io, server, silence);
        } else if link.is_up()
            && link.ways.in_use != Way::Direct
            && io.now >= link.ways.next_return
            && Self::has_room_to_probe(io, false)
        {
            link.ways.next_return = io.now + REDIAL;
            self.probe(io, server, Way::Direct);
        }
    }

    /// Whether its probes have had time to try several relays, and none has come back.
    pub(super) fn finds_no_way(&self, server: ServerLane) -> bool {
        let Ways { sought_since, found, .. } = self.links[&server].ways;
        // A probe through a relay takes two dials.
        let patience = LASTING + 2 * self.dial_time().unwrap_or_default();
        found.is_none() && sought_since.is_some_and(|at| self.stalls.waited(at) > patience)
    }

    fn search(&mut self, io: &mut Io<'_, F>, server: ServerLane, silence: Duration) {
        let link = &self.links[&server];
        let is_idle = !link.is_up() && !link.is_awaited(io.now);
        let awaits_dial = is_idle && !self.is_cut_from(server.server);
        let is_held = is_idle && self.is_behind_a_dial(io.now, server);
        let is_sought = !awaits_dial && self.is_in_sync(server) && Guard::CutNodeIsRelayed.holds();
        let link = self.link(server);
        if link.ways.has_found(io.now) {
            return self.hang_up(io, server);
        } else if !is_sought {
            // One that rejoins, or answers on other links, is dialled first.
            (link.ways.sought_since, link.ways.next_probe) = (None, io.now + LAGGING);
            return;
        } else if is_held || io.now < link.ways.next_probe || link.ways.found.is_some() {
            return;
        } else if !Self::has_room_to_probe(io, link.is_awaited(io.now)) {
            // With so many searches at once, one that fails shows nothing about its server.
            link.ways.sought_since = None;
            return;
        }
        let gap = (silence / 4).clamp(LAGGING, REDIAL);
        if !self.takes_turn_to_search(io.now, server, gap) {
            self.link(server).ways.sought_since = None;
            return;
        }
        let link = self.link(server);
        link.ways.silence = link.silent_since;
        link.ways.sought_since.get_or_insert(io.now);
        if !self.retries(server).probes.take(io.now, server.lane, gap) {
            return;
        }
        let link = self.link(server);
        link.ways.next_probe = io.now + gap;
        // It may be only this one connection that has stalled.
        if link.is_up() {
            self.probe(io, server, Way::Direct);
        }
        match self.next_relay(server, io.net.nonce()) {
            Some(relay) => self.probe(io, server, Way::Relay(relay)),
            // A node that reaches nobody must not blame this server once the first other is back.
            None => self.link(server).ways.sought_since = None,
        }
    }

    /// Each in turn that is not silent itself. The server's partners come first, as they are known
    /// to reach it. Chance spreads the nodes over them.
    fn next_relay(&mut self, server: ServerLane, chance: u32) -> Option<ServerId> {
        if let Some(Way::Relay(proven)) = self.retries(server).probes.success {
            return Some(proven);
        }
        let entries = self.shards.iter().map(|it| &it.entry);
        let pairs = entries.filter(|it| it.has_in_sync(server.server)).flat_map(|it| it.in_sync());
        let others = self.relays.all.iter().map(|&(id, is_leaving)| (1 + u8::from(is_leaving), id));
        let all = pairs.map(|it| (0, it.server)).chain(others);
        let tried = &self.retries[&server.server].tried;
        let (_, relay) = all
            .filter(|&(_, id)| id != server.server && !self.is_cut_from(id))
            .min_by_key(|&(rank, id)| {
                let last_try = tried.iter().position(|&it| it == id);
                (last_try, rank, mix(u64::from(chance) << 32 | u64::from(id.0)))
            })?;
        let tried = &mut self.retries(server).tried;
        tried.retain(|&it| it != relay);
        tried.push(relay);
        Some(relay)
    }

    /// Whether it has dialled a server, and none of those links works directly.
    pub(super) fn is_cut_from(&self, server: ServerId) -> bool {
        let lanes = self.lanes.of(server).lanes().map(|lane| ServerLane { server, lane });
        let links = lanes.filter_map(|it| self.links.get(&it)).filter(|it| it.is_wanted());
        let cuts = links.map(|link| {
            link.ways.in_use != Way::Direct
                || link.silent_since.is_some_and(|at| self.stalls.waited(at) > LATE)
        });
        cuts.min().unwrap_or(false)
    }

    fn probe(&mut self, io: &mut Io<'_, F>, server: ServerLane, way: Way) {
        self.link(server).tried = io.now;
        io.net.probe(server, way, self.lanes.route_to(server));
    }
}
