//! Dials, accepts and handshakes.

use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use onecopy_auth::{Channel, Credential, Holder};
use onecopy_os::clock;
use onecopy_wire::frame::{Caller, Greeting};
use onecopy_wire::version::Build;
use onecopy_wire::{Member, ServerId, Time};

use super::budget::Accounts;
use super::link::{Link, Phase};
use super::tcp::Tcp;
use super::{HANDSHAKE_TIMEOUT, LinkEvent, LinkId, Links};
use crate::{NetError, handshake};

/// How often open links are checked.
pub(super) const CHECK_GAP: Duration = Duration::from_millis(250);

impl<T: Copy> Links<T> {
    /// Dials `server` at `host:port` and says hello. The outcome is [`LinkEvent::Connected`] or
    /// [`LinkEvent::Closed`], within [`HANDSHAKE_TIMEOUT`].
    pub fn dial(&mut self, address: &str, server: ServerId, caller: Caller, tag: T) -> LinkId {
        let id = self.add(tag, Phase::Resolving(address.to_owned(), server));
        let hello = handshake::hello(&self.credential, caller);
        self.table.0[id.slot()].push(&hello, &mut self.spares);
        let started = match address.parse() {
            Ok(address) => self.connect(id, server, address),
            Err(_) => self.resolver.look_up(address, &self.waker).map_err(NetError::from),
        };
        if let Err(error) = started {
            self.fail(id, error);
        }
        id
    }

    /// Takes a socket that a server accepted. The outcome is [`LinkEvent::Hello`] or
    /// [`LinkEvent::Closed`]. A caller whose credential or hello is wrong is told why.
    pub fn accept(&mut self, socket: TcpStream, tag: T) -> LinkId {
        let id = self.add(tag, Phase::AwaitingHello);
        let attached = Tcp::accepted(socket).map_err(NetError::from).and_then(|socket| {
            let channel = Channel::accept(&self.credential, socket.remote_address()?.ip());
            self.attach(id, socket, channel)
        });
        if let Err(error) = attached {
            self.fail(id, error);
        }
        id
    }

    /// Lets a caller in, and gives its link a new tag.
    pub fn welcome(&mut self, id: LinkId, me: Member, tag: T) {
        self.send(id, &Greeting::Welcome(me, Build::THIS));
        if let Some(link) = self.table.0.get_mut(id.slot()).filter(|link| link.id == id) {
            (link.tag, link.awaits_greeting) = (tag, false);
        }
    }

    /// Tells the other side why, and closes the link.
    pub fn refuse(&mut self, id: LinkId, reason: &str) {
        self.explain(id, reason);
        self.close(id);
    }

    fn explain(&mut self, id: LinkId, reason: &str) {
        match self.table.live(id).map(|link| link.awaits_greeting) {
            Some(true) => self.send(id, &Greeting::Refused(reason.to_owned())),
            Some(false) => self.send(id, &handshake::dismissal(reason)),
            None => {}
        }
    }

    fn add(&mut self, tag: T, phase: Phase) -> LinkId {
        let entry = self.table.0.vacant_entry();
        let id = LinkId::new(LinkId::next_serial(self.group), entry.key());
        entry.insert(Link::new(id, tag, phase));
        self.handshakes.push_back((clock::now() + HANDSHAKE_TIMEOUT, id));
        id
    }

    fn attach(&mut self, id: LinkId, socket: Tcp, channel: Channel) -> Result<(), NetError> {
        let link = &mut self.table.0[id.slot()];
        link.channel = Some(channel.into());
        Ok(link.attach(socket, &self.waker)?)
    }

    fn connect(&mut self, id: LinkId, server: ServerId, to: SocketAddr) -> Result<(), NetError> {
        let is_server = matches!(self.credential.holder(), Holder::Server(_));
        let dial = if is_server { Channel::dial } else { Channel::dial_as_node };
        let channel = dial(&self.credential, to.ip(), Holder::Server(server));
        self.attach(id, Tcp::dial(to)?, channel)?;
        self.table.0[id.slot()].phase = Phase::AwaitingGreeting(server);
        self.transmit(id);
        Ok(())
    }

    /// Goes on with the dials whose host names have been looked up.
    pub(super) fn connect_resolved(&mut self) {
        while let Some((name, found)) = self.resolver.next_found() {
            let waiting = self.table.0.iter().filter_map(|(_, link)| match &link.phase {
                Phase::Resolving(wanted, server) if *wanted == name => Some((link.id, *server)),
                _ => None,
            });
            let waiting: Vec<_> = waiting.collect();
            for (id, server) in waiting {
                let started = match &found {
                    Ok(address) => self.connect(id, server, *address),
                    Err(error) => Err(std::io::Error::other(error.to_string()).into()),
                };
                if let Err(error) = started {
                    self.fail(id, error);
                }
            }
        }
    }

    /// Reads a frame of a link's handshake.
    pub(super) fn shake_hands(
        link: &mut Link<T>,
        credential: &Credential,
        accounts: &mut Accounts,
        body: &[u8],
    ) -> Result<Option<LinkEvent<'static>>, NetError> {
        let peer = link.channel.as_ref().and_then(|channel| channel.peer());
        let peer = peer.expect("a channel yields no frame before it knows its peer");
        credential.check(peer)?;
        let (event, build) = match link.phase {
            Phase::AwaitingHello => {
                let hello = handshake::decode_hello(body, credential)?;
                let (build, caller) =
                    (hello.build, handshake::caller_of(hello, credential, &peer.holder)?);
                if let Caller::Probe(route) = caller {
                    link.phase = Phase::AwaitingBallast(route);
                    return Ok(None);
                }
                link.is_caller = !matches!(caller, Caller::Server(_));
                link.account = link.is_caller.then(|| accounts.open(&peer.holder));
                if caller == Caller::Admin {
                    // One query may scan a whole page of blocks.
                    link.turn_frames = 1;
                    link.has_long_answers = !matches!(peer.holder, Holder::Node(..));
                }
                (LinkEvent::Hello(caller), build)
            }
            Phase::AwaitingBallast(route) => {
                link.phase = Phase::AwaitingHello;
                return Ok(Some(LinkEvent::Hello(Caller::Probe(route))));
            }
            Phase::AwaitingGreeting(_) if let Some(member) = handshake::read_echo(body) => {
                return Ok(Some(LinkEvent::Connected(member)));
            }
            Phase::AwaitingGreeting(wanted) => {
                let (member, build) = handshake::read_greeting(body, wanted)?;
                (LinkEvent::Connected(member), build)
            }
            _ => unreachable!("only a link in its handshake has a socket and is not open"),
        };
        (link.build, link.version) = (Some(build), Build::THIS.agree_with(build)?);
        credential.check_build(&peer.holder, build)?;
        let socket = link.socket.as_mut().expect("it has just been read");
        match credential.holder() {
            Holder::Server(_) => {
                socket.set_up_for_server()?;
                let is_tool = matches!(event, LinkEvent::Hello(Caller::Admin));
                link.revocations_told = (!is_tool).then_some(0);
            }
            _ => socket.set_up_for_node(),
        }
        (link.peer, link.phase) = (Some(peer.clone().into()), Phase::Open);
        Ok(Some(event))
    }

    /// Fails a link over what it sent. If that was wrong, the other side is told why.
    pub(super) fn reject(&mut self, id: LinkId, error: NetError) {
        use NetError::{Auth, Frame, OtherEpoch, UnfinishedFrame, WrongCluster, WrongVersion};
        let awaits_greeting = self.table.live(id).is_some_and(|link| link.awaits_greeting);
        match error {
            OtherEpoch if awaits_greeting => self.send(id, &Greeting::OtherEpoch),
            Auth(_) | Frame(_) | UnfinishedFrame | WrongVersion(_) | WrongCluster { .. } => {
                self.explain(id, &error.to_string());
            }
            _ => return self.fail(id, error),
        }
        self.transmit(id);
        self.fail(id, error);
    }

    /// Ends the links whose other end's credential has since been revoked or has expired, and the
    /// callers that have stalled, and passes revocations on. Call it at every tick.
    pub fn check_credentials(&mut self, now: Time) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + CHECK_GAP;
        self.table.0.iter_mut().for_each(|(_, link)| link.sent_lately /= 2);
        self.tend_windows();
        self.dismiss_revoked();
        self.dismiss_outdated();
        self.follow_own_rights();
        self.tell_revocations();
        self.expire_stalls();
    }

    pub(super) fn expire_handshakes(&mut self) {
        while let Some(&(deadline, id)) = self.handshakes.front() {
            if self.table.live(id).is_some_and(|link| !link.is_open()) {
                if clock::now() < deadline {
                    break;
                }
                self.fail(id, NetError::TimedOut);
            }
            self.handshakes.pop_front();
        }
    }
}
