//! A blocking connection through a [`Channel`].

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use onecopy_os::sync::Mutex;
use rustix::net::SendFlags;

use crate::{Channel, Credential, Holder, Pass};

/// An authenticated connection. One thread may receive while others send.
///
/// A failure to authenticate is an [`io::Error`] around an [`crate::AuthError`].
pub struct Stream {
    socket: TcpStream,
    channel: Mutex<Channel>,
}

impl Stream {
    /// Shakes hands with `wanted`, on a socket that we connected.
    pub fn dial(
        socket: TcpStream,
        credential: &Credential,
        wanted: Holder,
        deadline: Instant,
    ) -> io::Result<Self> {
        let channel = Channel::dial(credential, socket.peer_addr()?.ip(), wanted);
        let stream = Self::new(socket, channel)?;
        stream.send(&[])?;
        while stream.peer().is_none() {
            // Whoever is dialled says nothing until it is spoken to.
            stream.receive(&mut Vec::new(), deadline)?;
        }
        Ok(stream)
    }

    /// On a socket that we accepted. The handshake happens in [`Self::receive`].
    pub fn accept(socket: TcpStream, credential: &Credential) -> io::Result<Self> {
        let channel = Channel::accept(credential, socket.peer_addr()?.ip());
        Self::new(socket, channel)
    }

    fn new(socket: TcpStream, channel: Channel) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { socket, channel: Mutex::new(channel) })
    }

    /// The socket, to set its options or to shut it down.
    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Who is at the other end, once the handshake is done.
    pub fn peer(&self) -> Option<Pass> {
        self.channel.lock().peer().cloned()
    }

    /// Sends all of `bytes`.
    pub fn send(&self, bytes: &[u8]) -> io::Result<()> {
        let (mut channel, mut wire) = (self.channel.lock(), Vec::new());
        channel.seal(bytes, &mut wire);
        (&self.socket).write_all(&wire)
    }

    /// Sends `bytes` without waiting. Unless all of them left, the connection cannot go on.
    pub fn send_at_once(&self, bytes: &[u8]) -> bool {
        let (mut channel, mut wire) = (self.channel.lock(), Vec::new());
        channel.seal(bytes, &mut wire);
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        rustix::net::send(&self.socket, &wire, flags) == Ok(wire.len())
    }

    /// Waits for the socket once, and appends what that yields to `received`, which may be nothing.
    /// The error is [`ErrorKind::TimedOut`] after `deadline`, and [`ErrorKind::UnexpectedEof`] once
    /// the other side has hung up.
    pub fn receive(&self, received: &mut Vec<u8>, deadline: Instant) -> io::Result<()> {
        let left = deadline.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Err(ErrorKind::TimedOut.into());
        }
        self.socket.set_read_timeout(Some(left))?;
        let mut wire = [0; 16 << 10];
        let count = match (&self.socket).read(&mut wire).map_err(|error| (error.kind(), error)) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err((ErrorKind::WouldBlock | ErrorKind::Interrupted, _)) => return Ok(()),
            Err((_, error)) => return Err(error),
        };
        let mut channel = self.channel.lock();
        let opened = channel.open(&wire[..count], received).and_then(|()| channel.check_peer());
        drop(channel);
        let answered = self.send(&[]);
        opened?;
        answered
    }
}
