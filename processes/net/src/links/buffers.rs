//! The memory behind links. A link borrows a buffer only while bytes wait in it, so an idle link
//! holds none and busy ones keep reusing the few that are in the CPU's cache.

use std::mem;
use std::ops::Range;

use onecopy_auth::{Channel, MAX_RECORD};
use onecopy_wire::copy;
use onecopy_wire::frame::{self, FrameError, MAX_FRAME, PREFIX};
use onecopy_wire::version::ClusterVersion;
use rustix::io::Errno;
use serde::Serialize;

use super::LinkId;
use super::tcp::Tcp;
use crate::NetError;

/// The most bytes that one turn takes from a socket.
pub(super) const RECEIVE_BYTES: usize = 256 << 10;
/// More than a throttled link has in a buffer.
const LONG_BYTES: usize = 32 << 10;
/// A buffer that has grown past this is freed after use.
const LARGEST_SPARE: usize = 1 << 20;

/// Buffers that no link uses now, the most recently used last.
pub(super) struct Spares {
    buffers: Vec<Vec<u8>>,
    bytes: usize,
    most_bytes: usize,
}

impl Spares {
    pub fn up_to(most_bytes: usize) -> Self {
        Self { buffers: Vec::new(), bytes: 0, most_bytes }
    }

    /// Takes back a buffer that has room to spare, and leaves its bytes in one of their own size.
    /// A long one may be half empty, or it would be copied whenever it grows.
    pub fn fit(&mut self, buffer: &mut Vec<u8>) {
        let slack = if buffer.len() > LONG_BYTES { buffer.len() } else { 0 };
        if buffer.capacity() > buffer.len() + slack {
            let fitted = buffer.clone();
            self.take_back(&mut mem::replace(buffer, fitted));
        }
    }

    fn lend(&mut self, to: &mut Vec<u8>) {
        if to.capacity() == 0 {
            *to = self.buffers.pop().unwrap_or_default();
            self.bytes -= to.capacity();
        }
    }

    fn take_back(&mut self, from: &mut Vec<u8>) {
        let mut buffer = mem::take(from);
        let size = buffer.capacity();
        if (1..=LARGEST_SPARE).contains(&size) && self.bytes + size <= self.most_bytes {
            buffer.clear();
            self.bytes += size;
            self.buffers.push(buffer);
        }
    }
}

/// The frames that a link has yet to hand to the kernel.
#[derive(Default)]
pub(super) struct Outbox {
    bytes: Vec<u8>,
    sent: usize,
    /// The frames that have yet to pass through the link's channel, while it has one.
    unsealed: Vec<u8>,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.ready() + self.unsealed.len()
    }

    /// How many bytes wait only for the socket.
    pub fn ready(&self) -> usize {
        self.bytes.len() - self.sent
    }

    pub fn capacity(&self) -> usize {
        self.bytes.capacity() + self.unsealed.capacity()
    }

    /// See [`Spares::fit`].
    pub fn fit(&mut self, spares: &mut Spares) {
        spares.fit(&mut self.bytes);
        spares.fit(&mut self.unsealed);
    }

    pub fn shrink(&mut self) {
        self.bytes.drain(..mem::take(&mut self.sent));
        self.bytes.shrink_to_fit();
        self.unsealed.shrink_to_fit();
    }

    pub fn push(
        &mut self,
        message: &impl Serialize,
        version: ClusterVersion,
        to_seal: bool,
        spares: &mut Spares,
    ) {
        let bytes = if to_seal { &mut self.unsealed } else { &mut self.bytes };
        spares.lend(bytes);
        version.encode(message, bytes);
    }

    /// Readies what the channel has to say and, if it takes them yet, the frames.
    pub fn seal(&mut self, channel: &mut Channel, spares: &mut Spares) {
        spares.lend(&mut self.bytes);
        if channel.seal(&self.unsealed, &mut self.bytes) {
            spares.take_back(&mut self.unsealed);
        }
        if self.bytes.is_empty() {
            spares.take_back(&mut self.bytes);
        }
    }

    /// Makes one send, of as much as the socket takes.
    pub fn send(&mut self, socket: &Tcp, spares: &mut Spares) -> Result<(), Errno> {
        if self.ready() == 0 {
            return Ok(());
        }
        self.sent += socket.send(&self.bytes[self.sent..])?;
        if self.ready() == 0 {
            spares.take_back(&mut self.bytes);
            self.sent = 0;
        } else if self.sent >= self.ready() {
            self.bytes.drain(..mem::take(&mut self.sent));
        }
        Ok(())
    }
}

/// The buffer in which one loop decodes the frames of all its links, one link's turn at a time.
///
/// It is apart from [`super::Links`] so that a message can be borrowed while answers are sent.
pub struct Inbox {
    bytes: Box<[u8]>,
    unread: Range<usize>,
    /// What a socket gave, on its way through a channel.
    sealed: Box<[u8]>,
    /// Whose bytes these are, and how many more frames it may deliver.
    pub(super) turn: Option<(LinkId, usize)>,
}

impl Default for Inbox {
    fn default() -> Self {
        let bytes = vec![0; PREFIX + MAX_FRAME + RECEIVE_BYTES].into();
        let sealed = vec![0; RECEIVE_BYTES - MAX_RECORD].into();
        Self { bytes, unread: 0..0, sealed, turn: None }
    }
}

impl Inbox {
    /// Takes what a link's last turn `left` and, if that holds no whole frame, one read of up to
    /// `most` bytes.
    pub(super) fn fill(
        &mut self,
        socket: &mut Tcp,
        channel: Option<&mut Channel>,
        left: &mut Vec<u8>,
        limit: usize,
        most: usize,
        spares: &mut Spares,
    ) -> Result<(), NetError> {
        self.unread = 0..0;
        let (start, mut end) = (left.len(), left.len());
        if frame::body(left, limit)?.is_none() {
            let room = &mut self.bytes[start..start + RECEIVE_BYTES];
            let into = if channel.is_some() { &mut *self.sealed } else { &mut *room };
            let most = most.min(into.len());
            let count @ 1.. = socket.receive(&mut into[..most])? else { return Ok(()) };
            end += match channel {
                Some(channel) => channel.open_into(&self.sealed[..count], room)?,
                None => count,
            };
        }
        if let Some(prefix) = left.first_chunk::<PREFIX>() {
            // A long frame gathers in `left`, or a trickle would be copied to and fro for each byte.
            self.bytes[..PREFIX].copy_from_slice(prefix);
            if frame::body(&self.bytes[..end], limit)?.is_none() {
                // It never outgrows the frame. Shrinking it later would leave holes in the heap.
                let whole = PREFIX + u32::from_le_bytes(*prefix) as usize;
                if end > left.capacity() {
                    left.reserve_exact(whole.min(2 * end) - start);
                }
                copy::append(left, &self.bytes[start..end]);
                return Ok(());
            }
        }
        copy::fill(&mut self.bytes[..start], left);
        spares.take_back(left);
        self.unread = 0..end;
        Ok(())
    }

    /// Steps over the next frame, if all of it is here, and tells where its body is.
    pub(super) fn next_frame(&mut self, limit: usize) -> Result<Option<Range<usize>>, FrameError> {
        let Some(body) = frame::body(&self.bytes[self.unread.clone()], limit)? else {
            return Ok(None);
        };
        let start = self.unread.start + PREFIX;
        self.unread.start = start + body.len();
        Ok(Some(start..self.unread.start))
    }

    /// The bodies of the frames that this turn has yet to deliver.
    pub fn frames(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[self.unread.clone()];
        let bodies = std::iter::from_fn(move || {
            let body = frame::body(rest, MAX_FRAME).ok()??;
            rest = &rest[PREFIX + body.len()..];
            Some(body)
        });
        bodies.take(self.turn.map_or(0, |(_, allowed)| allowed))
    }

    pub(super) fn body(&self, at: Range<usize>) -> &[u8] {
        &self.bytes[at]
    }

    pub(super) fn discard(&mut self) {
        self.unread = 0..0;
    }

    /// Hands what was not read back to the link.
    pub(super) fn leave(&mut self, left: &mut Vec<u8>, spares: &mut Spares) {
        if !self.unread.is_empty() {
            spares.lend(left);
            copy::append(left, &self.bytes[mem::take(&mut self.unread)]);
        }
    }
}
