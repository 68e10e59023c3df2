//! The replies that a connection owes, and the limit on them.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::ops::Range;

use onecopy_client::Page;

use crate::message::{Errno, Extensions, Header, MAX_PAYLOAD, ReplyHead};

/// The most requests between their arrival and the end of their reply.
pub const MAX_REQUESTS: usize = 1024;
/// The most parts in one system call.
const BATCH: usize = 256;

/// A client that does not take its replies gets no more requests admitted, which bounds its memory.
#[derive(Default)]
pub struct Outbound {
    agreed: Extensions,
    ready: VecDeque<Part>,
    /// How much of the first part has left.
    sent: usize,
    requests: usize,
    memory: usize,
}

/// A page, and which of its bytes were asked for.
pub type Excerpt = (Page, Range<usize>);

enum Part {
    Head(ReplyHead),
    Bytes(Vec<u8>),
    Page(Excerpt),
    /// Frees the room of its reply's request.
    End {
        memory: usize,
    },
}

impl Part {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Head(head) => head,
            Self::Bytes(bytes) => bytes,
            Self::Page((page, range)) => &page[range.clone()],
            Self::End { .. } => &[],
        }
    }
}

impl Outbound {
    pub fn new(agreed: Extensions) -> Self {
        Self { agreed, ..Self::default() }
    }

    /// Sets room aside for a request, if there is any.
    pub fn admit(&mut self, request: &Header, must_fit: bool) -> bool {
        let memory = self.memory + request.memory();
        let fits = must_fit || self.requests < MAX_REQUESTS && memory <= MAX_PAYLOAD as usize;
        if fits {
            (self.requests, self.memory) = (self.requests + 1, memory);
        }
        fits
    }

    /// Answers an admitted request.
    pub fn push(&mut self, request: &Header, result: Result<Vec<u8>, Errno>) {
        let length = result.as_ref().map(Vec::len).map_err(|&errno| errno);
        self.push_parts(request, length, result.map(Part::Bytes));
    }

    /// Answers an admitted read from the pages that it covers, which stay pinned until they are sent.
    pub fn push_pages(&mut self, request: &Header, pages: impl Iterator<Item = Excerpt>) {
        self.push_parts(request, Ok(request.length as usize), pages.map(Part::Page));
    }

    fn push_parts(
        &mut self,
        request: &Header,
        length: Result<usize, Errno>,
        parts: impl IntoIterator<Item = Part>,
    ) {
        self.ready.push_back(Part::Head(request.reply(self.agreed, length)));
        self.ready.extend(parts);
        self.ready.push_back(Part::End { memory: request.memory() });
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    /// Writes once.
    pub fn send(&mut self, mut stream: impl Write) -> io::Result<()> {
        let parts = self.ready.iter().map(Part::bytes).filter(|it| !it.is_empty());
        let mut slices: Vec<_> = parts.take(BATCH).map(IoSlice::new).collect();
        let mut unsent = &mut slices[..];
        IoSlice::advance_slices(&mut unsent, self.sent);
        self.sent += stream.write_vectored(unsent)?;
        while let Some(part) = self.ready.pop_front_if(|it| it.bytes().len() <= self.sent) {
            self.sent -= part.bytes().len();
            if let Part::End { memory } = part {
                (self.requests, self.memory) = (self.requests - 1, self.memory - memory);
            }
        }
        Ok(())
    }
}
