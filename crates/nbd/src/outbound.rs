//! The replies that a connection owes, and the limit on them.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use crate::message::{Errno, Extensions, Header, MAX_PAYLOAD, ReplyHead};

/// The most requests between their arrival and the end of their reply.
const MAX_REQUESTS: usize = 1024;
/// The most replies in one system call.
const BATCH: usize = 64;

/// A client that does not take its replies gets no more requests admitted, which bounds its memory.
#[derive(Default)]
pub struct Outbound {
    agreed: Extensions,
    ready: VecDeque<Reply>,
    /// How much of the first reply has left.
    sent: usize,
    requests: usize,
    memory: usize,
}

struct Reply {
    header: ReplyHead,
    data: Vec<u8>,
    memory: usize,
}

impl Outbound {
    pub fn new(agreed: Extensions) -> Self {
        Self { agreed, ..Self::default() }
    }

    /// Sets room aside for a request, if there is any.
    pub fn admit(&mut self, request: &Header) -> bool {
        let memory = self.memory + request.memory();
        let fits = self.requests < MAX_REQUESTS && memory <= MAX_PAYLOAD as usize;
        if fits {
            (self.requests, self.memory) = (self.requests + 1, memory);
        }
        fits
    }

    /// Answers an admitted request.
    pub fn push(&mut self, request: &Header, result: Result<Vec<u8>, Errno>) {
        let ((header, data), memory) = (request.reply(self.agreed, result), request.memory());
        self.ready.push_back(Reply { header, data, memory });
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    /// Writes once.
    pub fn send(&mut self, mut stream: impl Write) -> io::Result<()> {
        let parts = self.ready.iter().take(BATCH).flat_map(|it| [&it.header[..], &it.data]);
        let mut slices: Vec<_> = parts.map(IoSlice::new).collect();
        let mut unsent = &mut slices[..];
        IoSlice::advance_slices(&mut unsent, self.sent);
        self.sent += stream.write_vectored(unsent)?;
        while let Some(reply) =
            self.ready.pop_front_if(|it| it.header.len() + it.data.len() <= self.sent)
        {
            self.sent -= reply.header.len() + reply.data.len();
            (self.requests, self.memory) = (self.requests - 1, self.memory - reply.memory);
        }
        Ok(())
    }
}
