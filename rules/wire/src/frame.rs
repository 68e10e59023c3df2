//! Framing, and the handshake that opens every connection.
//!
//! A frame is a little-endian `u32` length and that many bytes of postcard. The dialler sends a
//! [`Hello`], and nothing more until it has the [`Greeting`]. The functions here speak the first
//! version, as those two and files do. Later frames go through [`crate::version::ClusterVersion`].

use serde::{Deserialize, Serialize};

use crate::copy::Appender;
use crate::history::Epoch;
use crate::lanes::{LaneTable, Route, ServerLane};
use crate::version::Build;
use crate::{ClusterId, LaneId, Member, NodeId, NodeLane, ServerId};

/// The longest frame that a storage server or a database node accepts.
pub const MAX_FRAME: usize = 1 << 20;
/// The length prefix, in bytes.
pub const PREFIX: usize = 4;

/// Why bytes from the network are no message. The connection cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The length prefix is over the limit.
    #[error("a frame of {0} bytes is over the limit; is the other side a onecopy process?")]
    Oversized(usize),
    /// The body is not the message expected.
    #[error("malformed frame ({0}); is the other side a onecopy process of this version?")]
    Malformed(#[from] postcard::Error),
}

/// Appends `message` to `out` as one frame.
pub fn encode<M: Serialize>(message: &M, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX]);
    postcard::to_io(message, Appender(out)).expect("every message serializes into memory");
    let length = (out.len() - start - PREFIX) as u32;
    out[start..start + PREFIX].copy_from_slice(&length.to_le_bytes());
}

/// `message` as one frame, in a buffer of its own.
pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(message, &mut bytes);
    bytes
}

/// The body of the first frame in `buffer`, or `None` until all of it is there.
/// The frame takes up [`PREFIX`] more bytes than its body.
pub fn body(buffer: &[u8], limit: usize) -> Result<Option<&[u8]>, FrameError> {
    let Some((prefix, rest)) = buffer.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*prefix) as usize;
    if length > limit {
        return Err(FrameError::Oversized(length));
    }
    Ok(rest.get(..length))
}

/// Reads the message in a frame's body.
pub fn decode<'a, M: Deserialize<'a>>(body: &'a [u8]) -> Result<M, FrameError> {
    match postcard::take_from_bytes(body)? {
        (message, []) => Ok(message),
        _ => Err(postcard::Error::DeserializeBadEncoding.into()),
    }
}

/// Reads the start of a hello. A later release may add to its end.
pub fn decode_start<'a, M: Deserialize<'a>>(hello: &'a [u8]) -> Result<M, FrameError> {
    Ok(postcard::from_bytes(hello)?)
}

/// The first frame of a connection. Coordinators have their own kinds of caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello<C = Caller> {
    /// The dialler's. It comes first in every version.
    pub build: Build,
    /// The cluster that the dialler means.
    pub cluster: ClusterId,
    /// The epoch of the map that the dialler follows. A tool follows none.
    pub epoch: Option<Epoch>,
    /// Who dials, which decides the messages that follow.
    pub caller: C,
}

/// The kinds of process that dial a storage server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    /// A database node, speaking [`crate::session`].
    Node {
        /// The node.
        node: NodeId,
        /// Rises with each dial of one of its lanes, so that a late one cannot replace a newer
        /// connection. See [`NodeLane::dial`].
        dial: u64,
        /// What operators see it as.
        label: String,
        /// The lane that it wants.
        route: Route,
    },
    /// A partner, speaking [`crate::peer`].
    Server(PartnerHello),
    /// A tool, speaking [`crate::inspect`].
    Admin,
    /// A node or a tool that is cut from this other server. After the welcome both ends leave TLS,
    /// and the connection carries the bytes of a new one to that server.
    Relay(ServerId),
    /// One that tries the connection first. A frame of [`Ballast`] follows at once, and is answered
    /// by [`Greeting::Echo`] if this lane runs. Its real hello may then follow.
    Probe(Route),
}

/// A block's worth of bytes, which shows that a connection carries large packets.
pub type Ballast = Vec<u8>;

impl NodeLane {
    const DIAL_BITS: u32 = 56;

    /// What its hello says: the lane in the top byte, above its own number for the dial.
    pub fn dial(self, number: u64) -> u64 {
        assert!(number >> Self::DIAL_BITS == 0, "no lane lives to make so many requests");
        u64::from(self.0) << Self::DIAL_BITS | number
    }

    /// The lane that a hello is from.
    pub fn of_dial(dial: u64) -> Self {
        Self((dial >> Self::DIAL_BITS) as u8)
    }
}

/// What a server says of itself when it dials another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartnerHello {
    /// Its process.
    pub member: Member,
    /// Its lanes.
    pub table: LaneTable,
    /// The one that dials.
    pub lane: LaneId,
    /// The lane that it wants.
    pub route: Route,
}

impl PartnerHello {
    /// That of a server with one lane, to another such.
    pub fn of(member: Member) -> Self {
        Self { member, table: LaneTable::ONE, lane: LaneId(0), route: Route::default() }
    }

    /// The dialler's end of the link.
    pub fn origin(&self) -> ServerLane {
        ServerLane { server: self.member.server, lane: self.lane }
    }
}

/// The answer to a [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    /// Why not, for a person to read. It keeps this encoding in every version.
    Refused(String),
    /// Who answered.
    Welcome(Member, Build),
    /// Another process with the dialling node's id is connected, and has just answered.
    Copy,
    /// The dialler goes by other lanes than these, and should dial again.
    Lanes(LaneTable),
    /// The dialler follows another start of the coordinators. Unlike a refusal, that may pass.
    OtherEpoch,
    /// Answers [`Caller::Probe`].
    Echo(Member, Ballast),
}
