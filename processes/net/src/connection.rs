//! A blocking connection to a server or a coordinator, on which no step waits past its deadline.

use std::io::{ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use onecopy_auth::{Channel, Credential, Holder, MAX_RECORD, Pass};
use onecopy_os::sync::Mutex;
use onecopy_wire::version::{Build, ClusterVersion};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{self, RecvFlags, SendFlags};
use serde::Serialize;

use crate::{Framer, NetError, Waker, socket};

/// Room for a proposal for every shard of the largest cluster.
const MAX_UNSENT: usize = 2 << 20;

/// An authenticated connection that carries frames. One thread may receive while others send.
pub struct Connection {
    socket: TcpStream,
    framer: Mutex<Framer>,
    /// What the socket had no room for. Lock `framer` first.
    unsent: Mutex<Vec<u8>>,
}

impl Connection {
    /// Connects within `patience`, and has shaken hands with `wanted` by `deadline`. No later send
    /// waits for longer than this had.
    pub fn dial(
        (address, wanted): (SocketAddr, Holder),
        credential: &Credential,
        patience: Duration,
        deadline: Instant,
    ) -> Result<Self, NetError> {
        let socket = socket::connect(address, left(deadline)?.min(patience))?;
        socket.set_write_timeout(Some(left(deadline)?))?;
        Self::shake_hands(socket, Channel::dial(credential, address.ip(), wanted), deadline)
    }

    /// Shakes hands anew, with the server behind a relay that has just said its welcome.
    pub fn enter_tunnel(self, wanted: Holder, deadline: Instant) -> Result<Self, NetError> {
        let channel = Channel::dial_relayed(self.framer.lock().channel().credential(), wanted);
        Self::shake_hands(self.socket, channel, deadline)
    }

    fn shake_hands(socket: TcpStream, tls: Channel, deadline: Instant) -> Result<Self, NetError> {
        let mut framer = Framer::new(tls);
        (&socket).write_all(&framer.pending())?;
        let connection = Self::of(socket, framer);
        while connection.framer.lock().channel().peer().is_none() {
            connection.fill(deadline)?;
        }
        Ok(connection)
    }

    /// Takes over one that has shaken hands, or does so in [`Self::receive_now`].
    pub fn of(socket: TcpStream, framer: Framer) -> Self {
        Self { socket, framer: Mutex::new(framer), unsent: Mutex::default() }
    }

    /// Who is at the other end.
    pub fn peer(&self) -> Pass {
        self.framer.lock().channel().peer().expect("the dial shook hands").clone()
    }

    /// See [`Framer::agree_with`].
    pub fn agree_with(&self, build: Build) -> Result<(), NetError> {
        Ok(self.framer.lock().agree_with(build)?)
    }

    /// What its frames are to be decoded by.
    pub fn version(&self) -> ClusterVersion {
        self.framer.lock().version()
    }

    /// Sends a message.
    pub fn send(&self, message: &impl Serialize) -> Result<(), NetError> {
        let mut framer = self.framer.lock();
        (&self.socket).write_all(&std::mem::take(&mut *self.unsent.lock()))?;
        Ok((&self.socket).write_all(&framer.encode(message))?)
    }

    /// Sends a message without waiting. What the socket has no room for leaves with later sends and
    /// receives. If too much gathers, the other side has stopped reading, and the connection ends.
    pub fn send_or_hang_up(&self, message: &impl Serialize) {
        let mut framer = self.framer.lock();
        self.queue(framer.encode(message));
    }

    /// Hold the lock of `framer`, so that records leave in their order.
    fn queue(&self, wire: Vec<u8>) {
        let mut unsent = self.unsent.lock();
        match unsent.is_empty() {
            true if wire.is_empty() => return,
            true => *unsent = wire,
            false => unsent.extend(wire),
        }
        match net::send(&self.socket, &unsent, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
            Ok(sent) if unsent.len() - sent <= MAX_UNSENT => *unsent = unsent.split_off(sent),
            Err(Errno::AGAIN) if unsent.len() <= MAX_UNSENT => {}
            _ => {
                *unsent = Vec::new();
                self.hang_up();
            }
        }
    }

    /// The body of the next frame.
    pub fn receive(&self, limit: usize, deadline: Instant) -> Result<Vec<u8>, NetError> {
        loop {
            if let Some(body) = self.framer.lock().next_body(limit)? {
                return Ok(body);
            }
            self.fill(deadline)?;
        }
    }

    /// Reads once without waiting, and gives the bodies of the frames that are whole.
    pub fn receive_now(&self, limit: usize) -> Result<Vec<Vec<u8>>, NetError> {
        let (mut framer, mut room) = (self.framer.lock(), [MaybeUninit::uninit(); MAX_RECORD]);
        match net::recv(&self.socket, &mut room, RecvFlags::DONTWAIT) {
            Ok((_, 0)) => return Err(NetError::HungUp),
            Ok(((wire, _), _)) => framer.feed(wire)?,
            Err(Errno::AGAIN) => {}
            Err(errno) => return Err(errno.into()),
        }
        self.queue(framer.pending());
        std::iter::from_fn(|| framer.next_body(limit).transpose()).collect()
    }

    /// Has a poller report `key` for as long as there is something to receive.
    pub fn watch(&self, poller: &Waker, key: u16) -> Result<(), NetError> {
        Ok(epoll::add(
            poller.epoll(),
            &self.socket,
            EventData::new_u64(key.into()),
            EventFlags::IN,
        )?)
    }

    /// Ends that.
    pub fn unwatch(&self, poller: &Waker) {
        let _ = epoll::delete(poller.epoll(), &self.socket);
    }

    /// Whether either side hangs up within `span`. Bytes that arrive do not wake this thread.
    pub fn ends_within(&self, span: Duration) -> bool {
        let socket = PollFd::new(&self.socket, PollFlags::RDHUP);
        poll(&mut [socket], span.try_into().ok().as_ref()) == Ok(1)
    }

    /// Ends the connection, and any wait for it.
    pub fn hang_up(&self) {
        let _ = self.socket.shutdown(Shutdown::Both);
    }

    /// Waits for the socket once.
    fn fill(&self, deadline: Instant) -> Result<(), NetError> {
        self.socket.set_read_timeout(Some(left(deadline)?))?;
        let mut wire = [0; MAX_RECORD];
        let count = match (&self.socket).read(&mut wire) {
            Ok(0) => return Err(NetError::HungUp),
            Ok(count) => count,
            Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => 0,
            Err(error) => return Err(error.into()),
        };
        let mut framer = self.framer.lock();
        let opened = framer.feed(&wire[..count]);
        self.queue(framer.pending());
        Ok(opened?)
    }
}

fn left(deadline: Instant) -> Result<Duration, NetError> {
    let left = deadline.saturating_duration_since(Instant::now());
    if left.is_zero() { Err(NetError::TimedOut) } else { Ok(left) }
}
