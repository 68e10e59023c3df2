//! Probes: links that carry a block each way before their hello, directly or through a relay.
//!
//! A probe stays in its handshake until that hello is answered, so neither end keeps one for long.

use std::net::TcpStream;

use onecopy_auth::{Channel, Holder};
use onecopy_os::clock;
use onecopy_wire::frame::{Caller, Greeting};
use onecopy_wire::lanes::Route;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Member, ServerId};

use super::link::Phase;
use super::{HANDSHAKE_TIMEOUT, LinkId, Links};
use crate::handshake;

impl<T: Copy> Links<T> {
    /// Dials `server` at `host:port`. The outcome is [`super::LinkEvent::Connected`] or
    /// [`super::LinkEvent::Closed`]. It then takes nothing but [`Self::say_hello`].
    pub fn probe(&mut self, address: &str, (server, route): (ServerId, Route), tag: T) -> LinkId {
        let id = self.dial(address, server, Caller::Probe(route), tag);
        self.send(id, &handshake::ballast());
        id
    }

    /// The same, through `relay`, whose address this is.
    pub fn probe_through(
        &mut self,
        (address, relay): (&str, ServerId),
        (server, route): (ServerId, Route),
        tag: T,
    ) -> LinkId {
        let id = self.dial(address, relay, Caller::Relay(server), tag);
        self.table.0[id.slot()].onward = Some((server, route));
        id
    }

    /// Goes on as [`Self::dial`] does, on a probe that has come back.
    pub fn say_hello(&mut self, id: LinkId, caller: Caller) {
        self.handshakes.retain(|&(_, other)| other != id);
        self.handshakes.push_back((clock::now() + HANDSHAKE_TIMEOUT, id));
        self.send(id, &handshake::hello(&self.credential, caller));
    }

    /// Answers a [`Caller::Probe`]. The link may say another hello.
    pub fn echo(&mut self, id: LinkId, me: Member) {
        // One that never reads could otherwise have echoes pile up.
        if self.backlog(id) > 0 {
            return self.close(id);
        }
        self.send(id, &Greeting::Echo(me, handshake::ballast()));
    }

    /// Welcomes a [`Caller::Relay`], and gives its socket. The link reports nothing more.
    pub fn open_tunnel(&mut self, id: LinkId, me: Member) -> Option<TcpStream> {
        self.welcome(id, me, self.tag(id)?);
        self.transmit(id);
        let socket = self.table.live(id).filter(|it| !it.blocked).and_then(|it| it.socket.take());
        self.close(id);
        socket.inspect(|it| it.unwatch(&self.waker)).map(TcpStream::from)
    }

    /// The relay has welcomed a probe, which now shakes hands with its server.
    pub(super) fn enter_tunnel(&mut self, id: LinkId) {
        let link = &mut self.table.0[id.slot()];
        let (server, route) = link.onward.take().expect("it has dialled a relay");
        let channel = Channel::dial_relayed(&self.credential, Holder::Server(server));
        (link.channel, link.phase) = (Some(channel.into()), Phase::AwaitingGreeting(server));
        (link.peer, link.version, link.is_relayed) = (None, ClusterVersion::FIRST, true);
        self.send(id, &handshake::hello(&self.credential, Caller::Probe(route)));
        self.send(id, &handshake::ballast());
    }

    /// Whether a link that was dialled goes through a relay.
    pub fn is_relayed(&self, id: LinkId) -> bool {
        self.table.get(id).is_some_and(|link| link.is_relayed)
    }
}
