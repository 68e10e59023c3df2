//! Who gets an operation's result.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::task::Waker;

use onecopy_os::sync::Mutex;
use onecopy_wire::{Time, Version};

use crate::admission::Place;
use crate::catalog::History;
use crate::mailbox::{Delivery, Mailbox};
use crate::{Completion, Error, Grant, Response, Result};

#[derive(Clone)]
pub(crate) struct Recipient {
    pub to: Destination,
    pub tag: u64,
    pub place: Place,
    /// The socket of the client on whose behalf it writes.
    pub tied_to: Option<Arc<OwnedFd>>,
    /// The caller's own, in place of the node's timeout.
    pub deadline: Option<Time>,
    /// That of the caller's handle.
    pub history: Option<History>,
}

#[derive(Clone)]
pub enum Destination {
    Nobody,
    Mailbox(Mailbox),
    /// Shared by all of a range's operations. The last to end delivers the first error, if any.
    Range(Arc<(Mailbox, Mutex<Option<Error>>)>),
}

impl Recipient {
    fn new(to: Destination, tag: u64) -> Self {
        Self { to, tag, place: Place::OfCall, tied_to: None, deadline: None, history: None }
    }

    pub fn by(self, deadline: Option<Time>) -> Self {
        Self { deadline, ..self }
    }

    /// For a blocking or async call.
    pub fn of(mailbox: &Mailbox, tag: u64) -> Self {
        Self::new(Destination::Mailbox(mailbox.clone()), tag)
    }

    pub fn of_queue(mailbox: &Mailbox, tag: u64, tied_to: Option<Arc<OwnedFd>>) -> Self {
        Self { place: Place::OfQueue, tied_to, ..Self::of(mailbox, tag) }
    }

    pub fn of_range(mailbox: &Mailbox) -> Self {
        let range = Arc::new((mailbox.clone(), Mutex::new(None)));
        Self::new(Destination::Range(range), 0)
    }

    pub fn of_prefetch() -> Self {
        Self::new(Destination::Nobody, 0)
    }

    /// Whether its future was dropped.
    pub fn is_unwanted(&self) -> bool {
        match &self.to {
            Destination::Nobody => false,
            Destination::Mailbox(mailbox) => mailbox.is_abandoned(),
            Destination::Range(range) => range.0.is_abandoned(),
        }
    }

    /// Whether it is a range that has met an error.
    pub fn has_failed(&self) -> bool {
        matches!(&self.to, Destination::Range(range) if range.1.lock().is_some())
    }

    /// Gives the waker that must be told.
    pub fn deliver(self, result: Result<Response>, grant: Option<Grant>) -> Option<Waker> {
        let (mailbox, result) = match self.to {
            Destination::Nobody => return None,
            Destination::Mailbox(mailbox) => (mailbox, result),
            Destination::Range(range) => {
                if let Err(error) = result {
                    let mut first = range.1.lock();
                    // A caller must learn that some discard may yet land.
                    first.take_if(|it| error.is_outcome_unknown() && !it.is_outcome_unknown());
                    first.get_or_insert(error);
                }
                let (mailbox, first) = Arc::into_inner(range)?;
                (mailbox, first.into_inner().map_or(Ok(Response::Written(Version::ZERO)), Err))
            }
        };
        let completion = Completion { tag: self.tag, result };
        mailbox.deliver(Delivery { completion, grant, is_take: false })
    }
}
