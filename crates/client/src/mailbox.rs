//! Where completions wait for their caller.
//!
//! The runtime shares a mailbox with the caller. One who gives up marks it and drops its share, and
//! the results are dropped with the runtime's. So cancelling a read takes no lock.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Poll, Waker};

use onecopy_node_rules::Update;
use onecopy_os::sync::Mutex;

use crate::{Completion, Grant};

/// The most idle mailboxes that a thread keeps.
const MAX_SPARES: usize = 256;

thread_local!(static SPARES: RefCell<Vec<Mailbox>> = const { RefCell::new(Vec::new()) });

/// A completion, with the grant that came with it if the caller is an engine.
pub(crate) struct Delivery {
    pub completion: Completion,
    pub grant: Option<Grant>,
    /// It has the grant of a take or a claim, for which there is no buffer until it is collected.
    pub is_take: bool,
}

impl From<Completion> for Delivery {
    fn from(completion: Completion) -> Self {
        Self { completion, grant: None, is_take: false }
    }
}

#[derive(Default)]
struct Contents {
    completions: VecDeque<Delivery>,
    waker: Option<Waker>,
    /// The update whose turn the last completion gave.
    update: Option<Update>,
    refuses_takes: bool,
}

#[derive(Default)]
struct Shared {
    contents: Mutex<Contents>,
    is_abandoned: AtomicBool,
}

#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Shared>);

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

    /// Says that nobody will look in it again.
    pub fn abandon(&self) {
        self.0.is_abandoned.store(true, SeqCst);
    }

    pub fn is_abandoned(&self) -> bool {
        self.0.is_abandoned.load(SeqCst)
    }

    /// Adds a completion, and gives the waker that must be told.
    #[must_use]
    pub fn deliver(&self, delivery: Delivery) -> Option<Waker> {
        let mut contents = self.0.contents.lock();
        contents.completions.push_back(delivery);
        contents.waker.take()
    }

    /// Ends a request that needed no server, and wakes whoever waits.
    pub fn complete(&self, completion: Completion) {
        self.deliver(completion.into()).into_iter().for_each(Waker::wake);
    }

    /// As [`Self::deliver`], but gives the take back if nobody would collect it.
    pub fn offer_take(&self, take: Delivery) -> Result<Option<Waker>, Box<Delivery>> {
        let mut contents = self.0.contents.lock();
        if contents.refuses_takes {
            return Err(Box::new(take));
        }
        contents.completions.push_back(take);
        Ok(contents.waker.take())
    }

    /// Gives the takes that are there, and accepts no more.
    pub fn refuse_takes(&self) -> VecDeque<Delivery> {
        let mut contents = self.0.contents.lock();
        let (takes, others) = contents.completions.drain(..).partition(|it| it.is_take);
        (contents.completions, contents.refuses_takes) = (others, true);
        takes
    }

    /// Call it before the turn is delivered.
    pub fn leave_update(&self, update: Update) {
        self.0.contents.lock().update = Some(update);
    }

    pub fn take_update(&self) -> Option<Update> {
        self.0.contents.lock().update.take()
    }

    /// The next completion, if there is one. Nobody is woken for later ones.
    pub fn take(&self) -> Option<Delivery> {
        let mut contents = self.0.contents.lock();
        contents.waker = None;
        contents.completions.pop_front()
    }

    /// Hands over the completions that are there, and tells how many.
    pub fn drain(&self, each: impl FnMut(Delivery)) -> usize {
        std::iter::from_fn(|| self.take()).map(each).count()
    }

    /// The next completion, or else `waker` is woken when there is one.
    pub fn poll(&self, waker: &Waker) -> Poll<Delivery> {
        let mut contents = self.0.contents.lock();
        let completion = contents.completions.pop_front();
        if completion.is_none() {
            contents.waker = Some(waker.clone());
        }
        completion.map_or(Poll::Pending, Poll::Ready)
    }
}
