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

/// A request, and its answer.
pub type Reply = (Header, Result<Body, Errno>);

pub enum Body {
    Bytes(Vec<u8>),
    /// All that a read covers, which stay pinned until they are sent. Other requests have none.
    Pages(Vec<Option<Excerpt>>),
}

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

    /// So many bytes of the first reply have been sent already.
    pub fn skip(&mut self, bytes: usize) {
        self.sent += bytes;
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

    /// Whether just one request is between its arrival and the end of its reply.
    pub fn has_one_request(&self) -> bool {
        self.requests == 1
    }

    /// Answers an admitted request.
    pub fn push(&mut self, (request, result): Reply) {
        match result {
            Ok(Body::Bytes(bytes)) => {
                self.push_parts(&request, Ok(bytes.len()), [Part::Bytes(bytes)])
            }
            Ok(Body::Pages(pages)) => {
                let length = if pages.is_empty() { 0 } else { request.length as usize };
                let pages = pages.into_iter().map(|it| it.expect("every piece was delivered"));
                self.push_parts(&request, Ok(length), pages.map(Part::Page));
            }
            Err(errno) => self.push_parts(&request, Err(errno), []),
        }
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
