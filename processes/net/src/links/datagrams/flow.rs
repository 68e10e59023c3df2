//! Splices a link's bytes from TCP to datagrams and back. Each direction moves by itself.
//!
//! It goes back when datagrams stop passing, and before a close, so that the end of the connection
//! still comes after every byte. What was not acknowledged is sent again, behind a [`Marker`] that
//! says where it starts. If nothing was, TCP simply goes on where it stopped.

use std::net::SocketAddr;

use super::stream::Stream;
use crate::NetError;
use crate::links::buffers::{Outbox, Spares};
use crate::links::tcp::Tcp;

/// No frame or TLS record starts so. An offset in the stream follows.
const MARK: [u8; 4] = [0xff; 4];
type Marker = [u8; MARK.len() + 8];
/// As for a server's TCP sockets.
const UNSENT_BYTES: usize = 256 << 10;

#[derive(PartialEq, Eq)]
enum Sending {
    NotYet,
    Datagrams,
    NoLonger,
}

pub struct Flow {
    pub stream: Stream,
    pub port: usize,
    pub to: SocketAddr,
    sending: Sending,
    /// Once the other end is back on TCP: how many bytes there have already come as datagrams.
    repeated: Option<u64>,
}

impl Flow {
    pub fn new(stream: Stream, port: usize, to: SocketAddr) -> Self {
        Self { stream, port, to, sending: Sending::NotYet, repeated: None }
    }

    /// Moves over if the path works, and TCP has taken every record whole.
    pub fn try_to_start(&mut self, tcp: &Tcp, outbox: &Outbox) {
        if self.sending == Sending::NotYet && self.stream.is_heard() && outbox.ready() == 0 {
            (self.sending, self.stream.own_base) = (Sending::Datagrams, tcp.sent);
        }
    }

    pub fn is_sending(&self) -> bool {
        self.sending == Sending::Datagrams
    }

    /// Takes what it has room for.
    pub fn take_from(&mut self, outbox: &mut Outbox, spares: &mut Spares) {
        while self.is_sending()
            && outbox.ready() > 0
            && self.stream.outgoing.unsent() < UNSENT_BYTES
        {
            self.stream.outgoing.write(&mut outbox.take(UNSENT_BYTES, spares), spares);
        }
    }

    pub fn return_to_tcp(&mut self, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.sending, Sending::NoLonger) == Sending::Datagrams {
            let unacked = self.stream.outgoing.unacked();
            let mut bytes = match unacked.start {
                0 => Vec::new(),
                start => [&MARK[..], &start.to_le_bytes()].concat(),
            };
            self.stream.outgoing.pieces(unacked).for_each(|it| bytes.extend_from_slice(it));
            outbox.put_back(bytes);
        }
        self.stream.stop_sending();
    }

    /// The bytes that are next in the link's order, if they came as datagrams.
    pub fn readable(&self, tcp: &Tcp) -> &[u8] {
        if self.is_read_next(tcp) { self.stream.incoming.readable() } else { &[] }
    }

    fn is_read_next(&self, tcp: &Tcp) -> bool {
        self.stream.peer_base == Some(tcp.received) && self.repeated.is_none()
    }

    /// As [`Tcp::receive`], once nothing is [`Self::readable`].
    pub fn receive(&mut self, tcp: &mut Tcp, room: &mut [u8]) -> Result<usize, NetError> {
        if self.is_read_next(tcp) {
            self.repeated = self.read_marker(tcp)?;
        }
        let first = |room: &[u8], count: u64| ..room.len().min(count as usize);
        match (&mut self.repeated, self.stream.peer_base) {
            (Some(left @ 1..), _) => {
                let part = first(room, *left);
                *left -= tcp.receive(&mut room[part])? as u64;
                Ok(0)
            }
            (None, Some(base)) if base == tcp.received => Ok(0),
            (None, Some(base)) if base > tcp.received => {
                let part = first(room, base - tcp.received);
                tcp.receive(&mut room[part])
            }
            _ => tcp.receive(room),
        }
    }

    /// Tells how many bytes behind it are repeated, unless too little has come.
    fn read_marker(&self, tcp: &mut Tcp) -> Result<Option<u64>, NetError> {
        let (mut marker, received) = (Marker::default(), self.stream.incoming.received());
        if !tcp.peek(&mut marker[..MARK.len()])? {
            return Ok(None);
        } else if !marker.starts_with(&MARK) {
            return Ok(Some(received));
        } else if !tcp.peek(&mut marker)? {
            return Ok(None);
        }
        tcp.receive(&mut marker)?;
        let start = u64::from_le_bytes(*marker.last_chunk().expect("it ends in an offset"));
        received.checked_sub(start).map(Some).ok_or(NetError::HungUp)
    }
}
