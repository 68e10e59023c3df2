//! What a gatherer carries, since version 7.
//!
//! A server has a [`Tunnel`] to each coordinator, with TLS from end to end. The gatherer only packs
//! their bytes into bundles, so it can read and forge nothing.

use onecopy_auth::{Channel, Credential, Holder, Pass};
use onecopy_map_rules::witness::NoteKind;
use onecopy_net::{Framer, NetError};
use onecopy_wire::Time;
use onecopy_wire::history::MapMark;
use onecopy_wire::notes::{Note, Promise};
use onecopy_wire::version::Build;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The longest note fits, and so does its answer.
const MAX_FRAME: usize = 32 << 10;
/// The longest frame between a server and its gatherer.
pub const MAX_PARCELS: usize = 1 << 20;
/// The longest [`Bundle`].
pub const MAX_BUNDLE: usize = 2 * MAX_PARCELS;
/// The most servers that one gathers for: its own group, one that disagrees, and its partners.
pub const MAX_MEMBERS: usize = 160;

/// Some bytes of a tunnel.
#[derive(Debug, Serialize, Deserialize)]
pub struct Parcel {
    /// The server numbers its tunnels, and a later one replaces the one before.
    pub tunnel: u32,
    /// The next in that direction.
    pub bytes: Vec<u8>,
}

/// From a server to its gatherer, after each has sent its [`Build`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ToGatherer {
    /// How soon they are to leave.
    pub kind: NoteKind,
    /// Each with its coordinator.
    pub parcels: Vec<(u32, Parcel)>,
}

/// From a gatherer to a server.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromGatherer {
    /// It has a new connection to this coordinator, which knows of no earlier tunnel.
    Reached(u32),
    /// From this one.
    Parcel(u32, Parcel),
}

/// Between a gatherer and a coordinator, each way. Every one from the gatherer is soon answered.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bundle {
    /// When the gatherer sent it. An answer repeats that of the last to have been read.
    pub sent: Time,
    /// Each with the gatherer's number for its server's connection.
    pub parcels: Vec<(u64, Parcel)>,
}

/// In a tunnel, from a server that has seen the map this far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatheredNote(pub NoteKind, pub MapMark, pub Note);

/// In a tunnel, to a server. A note that is refused has no promise.
#[derive(Debug, Serialize, Deserialize)]
pub struct GatheredAnswer(pub NoteKind, pub Option<Promise>);

/// One end. After the handshake each sends its [`Build`].
pub struct Tunnel {
    number: u32,
    framer: Framer,
    has_greeted: bool,
}

impl Tunnel {
    /// A server's. Send [`Self::pending`] next.
    pub fn dial(number: u32, credential: &Credential, coordinator: u32) -> Self {
        Self::new(number, Channel::dial_relayed(credential, Holder::Coordinator(coordinator)))
    }

    /// A coordinator's.
    pub fn accept(number: u32, credential: &Credential) -> Self {
        Self::new(number, Channel::accept_relayed(credential))
    }

    fn new(number: u32, channel: Channel) -> Self {
        Self { number, framer: Framer::new(channel), has_greeted: false }
    }

    /// That of its parcels.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// Who is at the other end, once messages may pass.
    pub fn peer(&self) -> Option<&Pass> {
        self.framer.build().and(self.framer.channel().peer())
    }

    /// The messages that are whole by now. It fails on a byte that the other end has not sent, and
    /// once that one's credential is revoked. Send [`Self::pending`] next.
    pub fn receive<T: DeserializeOwned>(&mut self, bytes: &[u8]) -> Result<Vec<T>, NetError> {
        self.framer.feed(bytes)?;
        let mut messages = Vec::new();
        while let Some(body) = self.framer.next_body(MAX_FRAME)? {
            let version = self.framer.version();
            match self.framer.build() {
                Some(_) => messages.push(version.decode(&body)?),
                None => self.framer.agree_with(version.decode(&body)?)?,
            }
        }
        Ok(messages)
    }

    /// What the tunnel itself has to say, if anything.
    pub fn pending(&mut self) -> Option<Parcel> {
        let greets = self.framer.channel().peer().is_some() && !self.has_greeted;
        self.has_greeted |= greets;
        let bytes = if greets { self.framer.encode(Build::THIS) } else { self.framer.pending() };
        (!bytes.is_empty()).then_some(Parcel { tunnel: self.number, bytes })
    }

    /// It must have a [`Self::peer`].
    pub fn seal(&mut self, message: &impl Serialize) -> Parcel {
        assert!(self.has_greeted && self.peer().is_some(), "no message passes before the builds");
        Parcel { tunnel: self.number, bytes: self.framer.encode(message) }
    }
}
