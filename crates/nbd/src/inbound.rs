//! Cuts a connection's bytes into requests.

use std::io::{self, Read};
use std::ops::Range;

use crate::message::{Command, Header, REQUEST_HEADER};

const BUFFER: usize = 256 << 10;

/// Bytes that were received and are not yet part of a whole request.
pub struct Inbound {
    buffer: Box<[u8]>,
    unread: Range<usize>,
    partial: Option<Partial>,
}

/// A request whose payload is still arriving. That of an oversized write is dropped.
struct Partial {
    header: Header,
    payload: Vec<u8>,
    missing: usize,
}

impl Default for Inbound {
    fn default() -> Self {
        Self { buffer: vec![0; BUFFER].into(), unread: 0..0, partial: None }
    }
}

impl Inbound {
    /// Whether [`Self::next`] needs more bytes, as opposed to more room.
    pub fn is_hungry(&self) -> bool {
        self.unread.len() < REQUEST_HEADER
    }

    /// Whether anything was received that is not part of a request yet.
    pub fn has_bytes(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Takes in what a client that has hung up left in the socket, which its buffer bounds.
    pub fn rest_ends_in_disc(&mut self, mut stream: impl Read) -> bool {
        let mut rest = self.buffer[self.unread.clone()].to_vec();
        // A reset comes after the last byte.
        let _ = stream.read_to_end(&mut rest);
        (self.unread, self.buffer) = (0..rest.len(), rest.into());
        let last = self.buffer.last_chunk().and_then(|it| Header::parse(it).ok());
        last.is_some_and(|it| it.command == Command::Disconnect)
    }

    /// Reads once, and returns how many bytes came. Call it only while hungry.
    pub fn fill(&mut self, mut stream: impl Read) -> io::Result<usize> {
        self.buffer.copy_within(self.unread.clone(), 0);
        self.unread = 0..self.unread.len();
        let count = stream.read(&mut self.buffer[self.unread.end..])?;
        self.unread.end += count;
        Ok(count)
    }

    /// The next whole request and its payload. `admit` is asked before any memory is taken.
    pub fn next(
        &mut self,
        admit: impl FnOnce(&Header) -> bool,
    ) -> io::Result<Option<(Header, Vec<u8>)>> {
        if self.partial.is_none()
            && let Some(bytes) = self.buffer[self.unread.clone()].first_chunk()
            && let header = Header::parse(bytes)?
            && admit(&header)
        {
            self.unread.start += REQUEST_HEADER;
            let (missing, room) = match header.command {
                Command::Write => (header.length as usize, header.memory()),
                _ => (0, 0),
            };
            self.partial = Some(Partial { header, payload: Vec::with_capacity(room), missing });
        }
        if let Some(Partial { header, payload, missing }) = &mut self.partial {
            let count = self.unread.len().min(*missing);
            if header.memory() > 0 {
                payload.extend_from_slice(&self.buffer[self.unread.start..][..count]);
            }
            self.unread.start += count;
            *missing -= count;
        }
        let whole = self.partial.take_if(|partial| partial.missing == 0);
        Ok(whole.map(|whole| (whole.header, whole.payload)))
    }
}
