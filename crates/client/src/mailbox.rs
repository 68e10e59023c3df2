//! Where completions wait for their caller.
//!
//! The engine shares a mailbox with the caller. One who gives up only drops its share, and the
//! results are dropped with the engine's, which is all that cancelling takes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;

use crate::{Completion, Grant};

/// The most idle mailboxes that a thread keeps.
const MAX_SPARES: usize = 256;

thread_local!(static SPARES: RefCell<Vec<Mailbox>> = const { RefCell::new(Vec::new()) });

/// A completion, with the grant that came with it if the caller is an engine.
pub(crate) struct Delivery {
    pub completion: Completion,
    pub grant: Option<Grant>,
}

impl From<Completion> for Delivery {
    fn from(completion: Completion) -> Self {
        Self { completion, grant: None }
    }
}

#[derive(Default)]
struct Contents {
    completions: VecDeque<Delivery>,
    waker: Option<Waker>,
}

#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Mutex<Contents>>);

impl Mailbox {
    /// An empty mailbox, without allocating if this thread has recycled one.
    pub fn spare() -> Self {
        SPARES.try_with(|spares| spares.borrow_mut().pop()).ok().flatten().unwrap_or_default()
    }

    /// Keeps it for this thread's next call. It must be empty, with nothing more to come.
    pub fn recycle(self) {
        // Fails only while the thread is ending.
        let _ = SPARES.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if spares.len() < MAX_SPARES {
                spares.push(self);
            }
        });
    }

    /// Adds a completion, and gives the waker that must be told.
    #[must_use]
    pub fn deliver(&self, delivery: Delivery) -> Option<Waker> {
        let mut contents = self.0.lock();
        contents.completions.push_back(delivery);
        contents.waker.take()
    }

    /// The next completion, if there is one. Nobody is woken for later ones.
    pub fn take(&self) -> Option<Delivery> {
        let mut contents = self.0.lock();
        contents.waker = None;
        contents.completions.pop_front()
    }

    /// The next completion, or else `waker` is woken when there is one.
    pub fn poll(&self, waker: &Waker) -> Poll<Delivery> {
        let mut contents = self.0.lock();
        let completion = contents.completions.pop_front();
        if completion.is_none() {
            contents.waker = Some(waker.clone());
        }
        completion.map_or(Poll::Pending, Poll::Ready)
    }
}
