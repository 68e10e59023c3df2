//! Keeps one link to each partner. The lower id dials.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use onecopy_net::{LinkId, Links};
use onecopy_os::clock;
use onecopy_protocol::timing::REDIAL;
use onecopy_wire::frame::Caller;
use onecopy_wire::{Member, ServerId, Time};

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
    pause: Duration,
}

/// Why a server's dial is turned down.
#[derive(Debug, thiserror::Error)]
pub enum Unwelcome {
    #[error(
        "server {me} expects no dial from server {caller}, as it knows of no shard that they share"
    )]
    NoPartner { me: ServerId, caller: ServerId },
    #[error("a later connection from the same server has replaced this one")]
    Overtaken,
}

/// The links to the servers that this one shares shards with.
pub struct Partners {
    me: Member,
    /// With the addresses of the servers that have joined since it was written.
    pub file: ClusterFile,
    by_id: BTreeMap<ServerId, Partner>,
}

impl Partners {
    pub fn new(me: Member, file: ClusterFile) -> Self {
        Self { me, file, by_id: BTreeMap::new() }
    }

    pub fn add(&mut self, server: ServerId) {
        let state = State::Down { dial_at: Time::ZERO };
        self.by_id.insert(server, Partner { state, pause: Duration::ZERO });
    }

    pub fn remove(&mut self, server: ServerId, links: &mut Links<Remote>) {
        self.hang_up(server, links);
        self.by_id.remove(&server);
    }

    pub fn ids(&self) -> Vec<ServerId> {
        self.by_id.keys().copied().collect()
    }

    /// The link to `server`, if its handshake is done.
    pub fn open_link(&self, server: ServerId) -> Option<LinkId> {
        match self.by_id.get(&server)?.state {
            State::Up { link, .. } => Some(link),
            _ => None,
        }
    }

    /// Whether `caller` may come in on `link`.
    pub fn check_caller(&self, caller: ServerId, link: LinkId) -> Result<(), Unwelcome> {
        if caller >= self.me.server || !self.by_id.contains_key(&caller) {
            return Err(Unwelcome::NoPartner { me: self.me.server, caller });
        }
        if self.open_link(caller) > Some(link) { Err(Unwelcome::Overtaken) } else { Ok(()) }
    }

    /// Makes `link` the one to `server`, and closes any older one.
    pub fn adopt(&mut self, server: ServerId, link: LinkId, links: &mut Links<Remote>) {
        if let Some(older) = self.open_link(server) {
            links.close(older);
        }
        if let Some(partner) = self.by_id.get_mut(&server) {
            let now = clock::now();
            partner.state = State::Up { link, since: now, heard: now };
        }
    }

    pub fn note_heard(&mut self, server: ServerId, now: Time) {
        let state = self.by_id.get_mut(&server).map(|partner| &mut partner.state);
        if let Some(State::Up { heard, .. }) = state {
            *heard = now;
        }
    }

    /// Ends the link to `server` and plans the next dial. Says whether the link was open.
    pub fn hang_up(&mut self, server: ServerId, links: &mut Links<Remote>) -> bool {
        let Some(partner) = self.by_id.get_mut(&server) else { return false };
        let now = clock::now();
        let (link, open_for) = match partner.state {
            State::Down { .. } => return false,
            State::Dialling(link) => (link, None),
            State::Up { link, since, .. } => (link, Some(now - since)),
        };
        links.close(link);
        partner.pause = if open_for > Some(LONGEST_PAUSE) {
            Duration::ZERO
        } else {
            (partner.pause * 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
        };
        partner.state = State::Down { dial_at: now + partner.pause };
        open_for.is_some()
    }

    /// A partner whose link has been silent for so long that a new one may do better.
    pub fn find_silent(&self, now: Time) -> Option<ServerId> {
        self.by_id.iter().find_map(|(&server, partner)| match partner.state {
            State::Up { heard, .. } if now - heard >= REDIAL => Some(server),
            _ => None,
        })
    }

    /// Starts the dials that are due.
    pub fn dial(&mut self, now: Time, links: &mut Links<Remote>) {
        for (&server, partner) in self.by_id.range_mut(self.me.server..) {
            if matches!(partner.state, State::Down { dial_at } if dial_at <= now)
                && let Ok(entry) = self.file.server(server)
            {
                let (caller, tag) = (Caller::Server(self.me), Remote::Partner(server));
                let link = links.dial(entry.address.as_str(), server, caller, tag);
                partner.state = State::Dialling(link);
            }
        }
    }
}
