//! One connection's frames and TLS, without its I/O.

use onecopy_auth::{AuthError, Channel};
use onecopy_wire::frame::{self, PREFIX};
use onecopy_wire::version::{Build, ClusterVersion, Mismatch};
use serde::Serialize;

use crate::NetError;

/// Turns messages into bytes for a socket, and its bytes into frames.
pub struct Framer {
    channel: Channel,
    received: Vec<u8>,
    /// The other end's, once the welcome has passed.
    build: Option<Build>,
    version: ClusterVersion,
}

impl Framer {
    /// Before the handshake.
    pub fn new(channel: Channel) -> Self {
        Self { channel, received: Vec::new(), build: None, version: ClusterVersion::FIRST }
    }

    /// Tells who is at the other end.
    pub fn channel(&self) -> &Channel {
        &self.channel
    }

    /// Call it once the welcome has passed. Later frames are in the newest version that `build` knows too.
    pub fn agree_with(&mut self, build: Build) -> Result<(), Mismatch> {
        (self.build, self.version) = (Some(build), Build::THIS.agree_with(build)?);
        self.check_build()
    }

    /// What the other end runs, once that is agreed.
    pub fn build(&self) -> Option<Build> {
        self.build
    }

    /// What its frames are to be decoded by.
    pub fn version(&self) -> ClusterVersion {
        self.version
    }

    /// Fails once the other end is too old for the cluster.
    pub fn check_build(&self) -> Result<(), Mismatch> {
        let (own, peer) = (self.channel.credential(), self.channel.peer().zip(self.build));
        peer.map_or(Ok(()), |(pass, build)| own.check_build(&pass.holder, build))
    }

    /// What TLS itself has to say.
    pub fn pending(&mut self) -> Vec<u8> {
        self.seal(&[])
    }

    /// The bytes that carry `message`. The handshake must be done.
    pub fn encode(&mut self, message: impl Serialize) -> Vec<u8> {
        let mut clear = Vec::new();
        self.version.encode(&message, &mut clear);
        drop(message);
        self.seal(&clear)
    }

    fn seal(&mut self, clear: &[u8]) -> Vec<u8> {
        let mut wire = Vec::new();
        self.channel.seal(clear, &mut wire);
        wire
    }

    /// Takes bytes from the socket. Afterwards, failed or not, there may be some [`Self::pending`].
    pub fn feed(&mut self, wire: &[u8]) -> Result<(), AuthError> {
        self.channel.open(wire, &mut self.received)
    }

    /// The next frame's body, if all of it is here. Fails once the other end's credential or build is void.
    pub fn next_body(&mut self, limit: usize) -> Result<Option<Vec<u8>>, NetError> {
        let Some(body) = frame::body(&self.received, limit)? else { return Ok(None) };
        self.channel.check_peer()?;
        self.check_build()?;
        let rest = self.received.split_off(PREFIX + body.len());
        Ok(Some(std::mem::replace(&mut self.received, rest).split_off(PREFIX)))
    }

    /// Whether a frame has begun and not been taken.
    pub fn is_in_frame(&self) -> bool {
        !self.received.is_empty()
    }

    /// The memory that holds such frames.
    pub fn buffer_bytes(&self) -> usize {
        self.received.capacity()
    }
}
