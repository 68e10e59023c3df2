//! Keeps a lane's links, one with each lane of a partner that it needs. The lower id dials.
//!
//! A link that was given up in a lasting cut is still dialled now and then, until its server answers.
//! Meanwhile the coordinators give the two no shard to share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use onecopy_net::{LinkId, Links};
use onecopy_os::clock;
use onecopy_protocol::timing::{BackOff, REDIAL};
use onecopy_wire::frame::{Caller, PartnerHello};
use onecopy_wire::lanes::{LaneTable, Route, ServerLane};
use onecopy_wire::map::Servers;
use onecopy_wire::{LaneId, Member, ServerId, Time};

use crate::knocks::Knocks;
use crate::network::Remote;

/// The pause before a dial doubles between these. The longest is short, as a partner that returns
/// leaves its shards unprotected until it is dialled.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
enum State {
    Down { dial_at: Time },
    Dialling(LinkId),
    Up { link: LinkId, since: Time, heard: Time },
}

struct Partner {
    state: State,
    pause: BackOff,
    route: Route,
    /// When the link was last up or its server answered, or else when it was first needed.
    reached: Time,
    is_needed: bool,
}

impl Partner {
    fn down_for(&self, now: Time) -> Duration {
        if matches!(self.state, State::Up { .. }) { Duration::ZERO } else { now - self.reached }
    }
}

/// Why a server's dial is turned down.
#[derive(Debug, thiserror::Error)]
pub enum Unwelcome {
    #[error(
        "server {me} expects no dial from server {caller}, as it knows of no shard that they share"
    )]
    NoPartner { me: ServerId, caller: ServerLane },
    #[error("a later connection from the same server has replaced this one")]
    Overtaken,
}

/// The links to the servers that this one shares shards with.
pub struct Partners {
    me: Member,
    lane: (LaneId, LaneTable),
    /// With the addresses of the servers that have joined since it was written.
    file: ClusterFile,
    /// They say so themselves when they return, and are dialled only then.
    absent: BTreeSet<ServerId>,
    by_id: BTreeMap<ServerLane, Partner>,
    knocks: Knocks,
}

impl Partners {
    pub fn new(me: Member, lane: (LaneId, LaneTable), file: ClusterFile) -> Self {
        Self {
            me,
            lane,
            file,
            absent: BTreeSet::new(),
            by_id: BTreeMap::new(),
            knocks: Knocks::default(),
        }
    }

    pub fn learn_servers(&mut self, servers: &Servers) {
        self.file.learn_servers(servers);
        let absent = servers.by_id.iter().filter(|(_, it)| it.is_absent());
        self.absent = absent.map(|(&id, _)| id).collect();
    }

    pub fn add(&mut self, peer: ServerLane, route: Route) {
        let (state, reached) = (State::Down { dial_at: Time::ZERO }, clock::now());
        let new = Partner { state, pause: BackOff::default(), route, reached, is_needed: true };
        let partner = self.by_id.entry(peer).or_insert(new);
        (partner.route, partner.is_needed) = (route, true);
        if let State::Down { dial_at } = &mut partner.state {
            *dial_at = Time::ZERO;
        }
    }

    pub fn remove(&mut self, peer: ServerLane, links: &mut Links<Remote>) {
        self.hang_up(peer, links);
        self.knocks.forget(peer.server);
        // The other end may have begun to count a moment earlier.
        let lasting = self.file.remirror_after / 2;
        match self.by_id.get_mut(&peer) {
            Some(partner) if partner.down_for(clock::now()) > lasting => partner.is_needed = false,
            _ => _ = self.by_id.remove(&peer),
        }
    }

    /// A server has dialled or answered, if only with a refusal.
    pub fn note_reached(&mut self, server: ServerId, links: &mut Links<Remote>) {
        let mut unneeded = Vec::new();
        for (&peer, partner) in self.by_id.iter_mut().filter(|it| it.0.server == server) {
            partner.reached = clock::now();
            unneeded.extend((!partner.is_needed).then_some(peer));
        }
        unneeded.into_iter().for_each(|peer| self.remove(peer, links));
    }

    /// The servers with which a link has been down for `remirror_after`.
    pub fn unreached(&self, now: Time) -> BTreeSet<ServerId> {
        let down = self.by_id.iter().filter(|(_, it)| it.down_for(now) >= self.file.remirror_after);
        down.map(|(peer, _)| peer.server).collect()
    }

    pub fn knock(&mut self, server: ServerId) {
        if let Ok(entry) = self.file.server(server) {
            self.knocks.begin(server, entry.address.as_str());
        }
    }

    pub fn is_closed(&self, server: ServerId) -> bool {
        self.knocks.has_failed(server)
    }

    pub fn needs(&self, peer: ServerLane) -> bool {
        self.by_id.get(&peer).is_some_and(|it| it.is_needed)
    }

    pub fn ids(&self) -> Vec<ServerLane> {
        self.by_id.keys().copied().collect()
    }

    /// The link to `peer`, if its handshake is done.
    pub fn open_link(&self, peer: ServerLane) -> Option<LinkId> {
        match self.by_id.get(&peer)?.state {
            State::Up { link, .. } => Some(link),
            _ => None,
        }
    }

    /// Whether `caller` may come in on `link`.
    pub fn check_caller(&self, caller: ServerLane, link: LinkId) -> Result<(), Unwelcome> {
        if caller.server >= self.me.server || !self.needs(caller) {
            return Err(Unwelcome::NoPartner { me: self.me.server, caller });
        }
        if self.open_link(caller) > Some(link) { Err(Unwelcome::Overtaken) } else { Ok(()) }
    }

    /// Makes `link` the one to `peer`, and closes any older one.
    pub fn adopt(&mut self, peer: ServerLane, link: LinkId, links: &mut Links<Remote>) {
        if let Some(older) = self.open_link(peer) {
            links.close(older);
        }
        // It may have another address now.
        self.knocks.forget(peer.server);
        if let Some(partner) = self.by_id.get_mut(&peer) {
            let now = clock::now();
            partner.state = State::Up { link, since: now, heard: now };
        }
    }

    pub fn note_heard(&mut self, peer: ServerLane, now: Time) {
        let state = self.by_id.get_mut(&peer).map(|partner| &mut partner.state);
        if let Some(State::Up { heard, .. }) = state {
            *heard = now;
        }
    }

    /// Ends the link to `peer` and plans the next dial. Says whether the link was open.
    pub fn hang_up(&mut self, peer: ServerLane, links: &mut Links<Remote>) -> bool {
        let Some(partner) = self.by_id.get_mut(&peer) else { return false };
        let now = clock::now();
        let (link, open_for) = match partner.state {
            State::Down { .. } => return false,
            State::Dialling(link) => (link, None),
            State::Up { link, since, .. } => (link, Some(now - since)),
        };
        links.close(link);
        let pause = if open_for > Some(LONGEST_PAUSE) {
            partner.pause.reset();
            Duration::ZERO
        } else {
            partner.pause.after_failure(SHORTEST_PAUSE, LONGEST_PAUSE)
        };
        let pause = if partner.is_needed { pause } else { REDIAL };
        partner.state = State::Down { dial_at: now + pause };
        if open_for.is_some() {
            partner.reached = now;
        }
        open_for.is_some()
    }

    /// A partner whose link has been silent for so long that a new one may do better.
    pub fn find_silent(&self, now: Time) -> Option<ServerLane> {
        self.by_id.iter().find_map(|(&peer, partner)| match partner.state {
            State::Up { heard, .. } if now - heard >= REDIAL => Some(peer),
            _ => None,
        })
    }

    /// Starts the dials that are due.
    pub fn dial(&mut self, now: Time, links: &mut Links<Remote>) {
        for (&peer, partner) in self.by_id.range_mut(ServerLane::first_of(self.me.server)..) {
            if matches!(partner.state, State::Down { dial_at } if dial_at <= now)
                && (partner.is_needed || !self.absent.contains(&peer.server))
                && let Ok(entry) = self.file.server(peer.server)
            {
                let ((lane, table), route) = (self.lane.clone(), partner.route);
                let caller = Caller::Server(PartnerHello { member: self.me, table, lane, route });
                let link =
                    links.dial(entry.address.as_str(), peer.server, caller, Remote::Partner(peer));
                partner.state = State::Dialling(link);
            }
        }
    }
}
