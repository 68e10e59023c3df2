//! Many operations in flight from one thread.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::task::{Poll, Wake, Waker};
use std::time::Duration;
use std::{fmt, io, mem};

use onecopy_node_rules::Operation;
use onecopy_os::{Bell, clock};
use onecopy_protocol::ahead::Hint;
use onecopy_wire::Time;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use slab::Slab;

use crate::hub::{Hub, LaneSet, Waiter, watch_sockets};
use crate::mailbox::{Delivery, Mailbox};
use crate::options::validate_depth;
use crate::recipient::Recipient;
use crate::volume::Prepared;
use crate::{Client, Completion, Error, Request, Result, Volume};

/// So many queues' descriptors watch the sockets. Linux allows 100, once they are in epoll sets.
const MAX_WATCHERS: usize = 64;

/// Takes requests without blocking, and gives their completions in the order that they end. Its
/// owner does the I/O, inside [`Self::poll`] and [`Self::wait`].
///
/// If it is dropped, what was submitted runs to its end unobserved. The drop waits for the writes,
/// so that none lands on a later one. On the node's background thread it cannot wait, so they end as
/// a dropped future's do.
pub struct Queue {
    client: Client,
    pub(crate) mailbox: Mailbox,
    depth: usize,
    /// The tags of what is in flight. The mailbox knows only their keys.
    tags: Slab<Tag>,
    unsent: LaneSet,
    doorbell: Option<Arc<Doorbell>>,
    tied_to: Option<Arc<OwnedFd>>,
}

struct Tag {
    value: u64,
    is_write: bool,
}

impl Queue {
    pub(crate) fn new(client: Client, depth: usize) -> Result<Self> {
        client.0.hub.check_origin()?;
        validate_depth("depth", depth)?;
        let mailbox = Mailbox::default();
        Ok(Self {
            client,
            mailbox,
            depth,
            tags: Slab::new(),
            unsent: LaneSet::default(),
            doorbell: None,
            tied_to: None,
        })
    }

    /// Starts a request. It is sent by the next `flush`, `poll` or `wait`, together with others.
    ///
    /// It fails only with [`Error::QueueFull`], [`Error::ForeignVolume`] or [`Error::Inherited`].
    /// Otherwise there will be one completion with this `tag`, also for a hit or for bad input.
    /// A timeout of `volume`'s counts from now.
    pub fn submit(&mut self, volume: &Volume, tag: u64, request: Request<'_>) -> Result<()> {
        self.check_client(volume)?;
        self.start((volume, tag), volume.deadline(), || volume.prepare(request))
    }

    /// As [`Volume::settle`], for the one shard that stores `block`. It is submitted as a request
    /// is, and completes with [`crate::Response::Written`] and that block's version.
    pub fn settle(&mut self, volume: &Volume, tag: u64, block: u64) -> Result<()> {
        self.check_client(volume)?;
        self.start((volume, tag), volume.deadline(), || volume.prepare_settle(block))
    }

    /// For a gateway: later writes are made on behalf of the client at the other end of `socket`.
    /// Once that has hung up they count as a dead node's, so they fail rather than land late.
    /// It costs each write a system call.
    pub fn tie_to(&mut self, socket: OwnedFd) {
        self.tied_to = Some(Arc::new(socket));
    }

    /// Whether the socket that it is tied to has been hung up.
    pub fn has_hung_up(&self) -> bool {
        self.tied_to.as_deref().is_some_and(has_hung_up)
    }

    fn check_client(&self, volume: &Volume) -> Result<()> {
        Arc::ptr_eq(&volume.client().0, &self.client.0).then_some(()).ok_or(Error::ForeignVolume)
    }

    pub(crate) fn start<'a>(
        &mut self,
        (volume, tag): (&Volume, u64),
        deadline: Option<Time>,
        prepare: impl FnOnce() -> Prepared<'a>,
    ) -> Result<()> {
        self.hub().check_origin()?;
        if self.is_full() {
            return Err(Error::QueueFull);
        }
        let tag = self.tags.insert(Tag { value: tag, is_write: false }) as u64;
        match prepare() {
            Prepared::Done(result) => self.mailbox.complete(Completion { tag, result }),
            Prepared::ForRuntime(addr, operation) => {
                let is_write = matches!(operation, Operation::Write { .. });
                self.tags[tag as usize].is_write = is_write;
                let tied_to = self.tied_to.as_ref().filter(|_| is_write).cloned();
                let recipient = Recipient::of_queue(&self.mailbox, tag, tied_to).by(deadline);
                self.unsent |= volume.submit_alone(addr, operation, recipient);
            }
        }
        Ok(())
    }

    pub(crate) fn stage(&mut self, hint: Hint) {
        if !self.hub().is_inherited() {
            self.unsent |= self.client.0.hub.stage(hint);
        }
    }

    /// Sends what was submitted.
    pub fn flush(&mut self) {
        let unsent = mem::take(&mut self.unsent);
        self.hub().send(unsent);
    }

    /// The next completion, if there is one or it has arrived on a socket. Never waits.
    pub fn poll(&mut self) -> Option<Completion> {
        self.next_now().map(|it| it.completion)
    }

    pub(crate) fn next_now(&mut self) -> Option<Delivery> {
        self.collect(|queue| {
            // Another thread must read the replies of an owner that will not see them arrive.
            let back_soon = queue.doorbell.as_ref().is_none_or(|it| it.watcher.is_some());
            Waiter::new(queue.hub(), back_soon).take_turn();
            match &queue.doorbell {
                Some(doorbell) => doorbell.take_or_ring_later(&queue.mailbox),
                None => queue.mailbox.take(),
            }
        })
    }

    /// The next completion, or `None` after `timeout`, even with nothing in flight.
    pub fn wait(&mut self, timeout: Duration) -> Option<Completion> {
        self.next_within(timeout).map(|it| it.completion)
    }

    pub(crate) fn next_within(&mut self, timeout: Duration) -> Option<Delivery> {
        self.collect(|queue| {
            let deadline = clock::now() + timeout;
            Waiter::new(queue.hub(), true).until(deadline, |waker| queue.mailbox.poll(waker))
        })
    }

    /// How many operations were submitted and not yet collected.
    pub fn in_flight(&self) -> usize {
        self.tags.len()
    }

    /// Whether [`Self::submit`] would be refused.
    pub fn is_full(&self) -> bool {
        self.in_flight() == self.depth
    }

    /// A descriptor for `poll(2)` or epoll. Call [`Self::poll`] until it gives `None`, and then
    /// sleep until this is readable. It may be readable without a completion.
    pub fn descriptor(&mut self) -> Result<BorrowedFd<'_>> {
        self.hub().check_origin()?;
        let doorbell = match self.doorbell.take() {
            Some(doorbell) => doorbell,
            None => Arc::new(Doorbell::new(self.hub()).map_err(Error::system("make a poller"))?),
        };
        Ok(self.doorbell.insert(doorbell).epoll.as_fd())
    }

    fn collect(&mut self, fetch: impl FnOnce(&Self) -> Option<Delivery>) -> Option<Delivery> {
        if let Err(error) = self.hub().check_origin() {
            let (key, _) = self.tags.iter().next_back()?;
            return Some(
                Completion { tag: self.tags.remove(key).value, result: Err(error) }.into(),
            );
        }
        self.flush();
        let mut delivery = self.mailbox.take().or_else(|| fetch(self))?;
        delivery.completion.tag = self.tags.remove(delivery.completion.tag as usize).value;
        Some(delivery)
    }

    /// Each ends by its deadline.
    fn finish_writes(&mut self) {
        let mut writes = self.tags.iter().filter(|it| it.1.is_write).count();
        while writes > 0 {
            let next =
                Waiter::new(self.hub(), false).until(Time::NEVER, |it| self.mailbox.poll(it));
            writes -=
                usize::from(next.is_some_and(|it| self.tags[it.completion.tag as usize].is_write));
        }
    }

    fn hub(&self) -> &Hub {
        &self.client.0.hub
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        if self.hub().is_inherited() {
            // The child may have closed its descriptors, and opened others under those numbers.
            mem::forget((self.doorbell.take(), self.tied_to.take(), self.mailbox.clone()));
        }
        self.flush();
        // A tied queue's writes end with their client, and the background thread keeps the deadlines.
        if self.hub().is_inherited() || self.tied_to.is_some() {
            return;
        }
        match self.client.is_background_thread() {
            true => self.hub().abandon(&self.mailbox, LaneSet::first(self.hub().shares.count())),
            false => self.finish_writes(),
        }
    }
}

impl fmt::Debug for Queue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Queue({} of {})", self.in_flight(), self.depth)
    }
}

/// A socket that is only shut for writing still has a client, who waits for its answers.
pub(crate) fn has_hung_up(socket: &OwnedFd) -> bool {
    // With no interest, only a hang-up or an error is reported.
    let mut sockets = [PollFd::new(socket, PollFlags::empty())];
    retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default()))) != Ok(0)
}

/// Readable when a socket is, so that the queue's owner reads its replies itself, and when another
/// thread has read one for it.
struct Doorbell {
    epoll: OwnedFd,
    bell: Bell,
    /// Without it, only the bell is watched.
    watcher: Option<Arc<()>>,
}

impl Doorbell {
    fn new(hub: &Hub) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let bell = Bell::new()?;
        // It starts rung, as a `poll` from before it existed has not asked to be told.
        bell.ring();
        epoll::add(&epoll, &bell, EventData::new_u64(0), EventFlags::IN)?;
        let watcher = Some(Arc::clone(&hub.watchers));
        let watcher = watcher.filter(|it| Arc::strong_count(it) <= 1 + MAX_WATCHERS);
        if watcher.is_some() {
            watch_sockets(&epoll, &hub.sockets)?;
        }
        Ok(Self { epoll, bell, watcher })
    }

    fn take_or_ring_later(self: &Arc<Self>, mailbox: &Mailbox) -> Option<Delivery> {
        mailbox.take().or_else(|| {
            self.bell.silence();
            match mailbox.poll(&Waker::from(Arc::clone(self))) {
                Poll::Ready(completion) => Some(completion),
                Poll::Pending => None,
            }
        })
    }
}

impl Wake for Doorbell {
    fn wake(self: Arc<Self>) {
        self.bell.ring();
    }
}
