//! The mapping, and the passing of slots between processes. All of the crate's `unsafe` is here.

use std::cell::UnsafeCell;
use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use memmap2::MmapRaw;
use onecopy_os::{Bell, LeaseClock, clock, spin};
use onecopy_wire::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::thread::futex;

use crate::census::Census;
use crate::last_words::LastWords;
use crate::sleepers::Sleepers;
use crate::{Changes, Confirmed, Counters, Letter, OwedBranch, Reply, Request, Wal};

/// Reads, writes, hints and other requests each have a pool of this many slots. So whatever a
/// stalled shard holds up, it leaves room for the other kinds.
const POOL: usize = 2048;
const POOLS: usize = 4;
/// How many letters can be under way.
pub const SLOTS: usize = POOLS * POOL;
/// The longest sleep of either side, after which it sees to its other duties.
pub(crate) const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

const FREE: u32 = 0;
const BUSY: u32 = 1;
const ASLEEP: u32 = 2;
const ANSWERED: u32 = 3;
const ABANDONED: u32 = 4;

#[repr(C, align(64))]
struct OwnLine<T>(T);

#[repr(C, align(64))]
struct Envelope {
    state: AtomicU32,
    /// The slot that was posted before this one or, once the agent has them, after it.
    link: AtomicU32,
}

/// All zeros are a valid, empty channel. [`Channel::buffers`] follow it.
#[repr(C)]
struct Shared {
    lease_until: OwnLine<AtomicU64>,
    lease_clock: OwnLine<LeaseClock>,
    spin_ns: OwnLine<AtomicU64>,
    most_spinners: OwnLine<AtomicUsize>,
    census: Census,
    /// Of the first pool, which is the reads'.
    sleepers: Sleepers<{ POOL / 64 }>,
    agent_sleeps: OwnLine<AtomicBool>,
    wal: Wal,
    counters: Counters,
    changes: Changes,
    confirmed: Confirmed,
    last_words: LastWords,
    branch: OwedBranch,
    /// The index plus one of the slot that was posted last, or zero. A post is one atomic step, so
    /// a process that loses its core holds up no other's letters.
    newest: OwnLine<AtomicU32>,
    envelopes: [Envelope; SLOTS],
    letters: [UnsafeCell<Letter>; SLOTS],
}

/// One process's view of the channel. It survives `fork`.
pub struct Channel {
    memory: File,
    map: MmapRaw,
    doorbell: Bell,
    /// Where this process looks for a slot of each pool. It is zero until its first look.
    cursors: [AtomicUsize; POOLS],
    counted_in: AtomicU64,
}

impl Channel {
    /// Makes an empty channel, for an instance with this many shared buffers.
    pub fn create(buffers: usize) -> io::Result<Self> {
        let memory = File::from(memfd_create("onecopy", MemfdFlags::CLOEXEC)?);
        memory.set_len((size_of::<Shared>() + buffers) as u64)?;
        Self::open([memory.into(), Bell::new()?.into()])
    }

    /// Joins the channel that these are the [`Self::descriptors`] of.
    pub fn open([memory, doorbell]: [OwnedFd; 2]) -> io::Result<Self> {
        let memory = File::from(memory);
        if memory.metadata()?.len() < size_of::<Shared>() as u64 {
            return Err(io::Error::other("there is no channel to PostgreSQL"));
        }
        let (map, (cursors, counted_in)) = (MmapRaw::map_raw(&memory)?, Default::default());
        Ok(Self { map, memory, doorbell: doorbell.into(), cursors, counted_in })
    }

    /// What another program needs to join.
    pub fn descriptors(&self) -> io::Result<[OwnedFd; 2]> {
        Ok([self.memory.try_clone()?.into(), self.doorbell.as_fd().try_clone_to_owned()?])
    }

    /// A slot that holds `request`, unless all that it may use are taken.
    pub fn slot(&self, request: Request) -> Option<Slot<'_>> {
        let pool = match request {
            Request::Read { .. } => 0,
            Request::Write { .. } | Request::Claim { .. } => 1,
            Request::Evict { .. } | Request::Prefetch { .. } => 2,
            _ => 3,
        };
        let first = match self.cursors[pool].load(Relaxed) {
            0 => std::process::id() as usize,
            cursor => cursor,
        };
        let index = (first..first + POOL).map(|at| pool * POOL + at % POOL).find(|&index| {
            let state = self.state(index);
            state.load(Relaxed) == FREE
                && state.compare_exchange(FREE, BUSY, Acquire, Relaxed).is_ok()
        })?;
        // A slot that is new to a process costs it page faults. Only writes come in long bursts.
        self.cursors[pool].store(if pool == 1 { index } else { first }, Relaxed);
        let mut slot = Slot { channel: self, index };
        slot.request = request;
        Some(slot)
    }

    /// The agent's end. There must be one at most.
    pub fn inbox(&self) -> Inbox<'_> {
        Inbox { channel: self, next: 0 }
    }

    /// For each shared buffer, whether the agent has been told of the page in it.
    pub fn buffers(&self) -> &[AtomicBool] {
        let (start, end) = (size_of::<Shared>(), self.map.len());
        // SAFETY: these bytes are mapped, started as zeros, and are used only as atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().add(start).cast(), end - start) }
    }

    /// How far the WAL has come.
    pub fn wal(&self) -> &Wal {
        &self.shared().wal
    }

    /// What PostgreSQL is doing to its data directory.
    pub fn changes(&self) -> &Changes {
        &self.shared().changes
    }

    /// Why the agent has ended.
    pub fn last_words(&self) -> &LastWords {
        &self.shared().last_words
    }

    /// The timeline that recovery must begin.
    pub fn branch(&self) -> &OwedBranch {
        &self.shared().branch
    }

    /// What local files may be believed to say.
    pub fn confirmed(&self) -> &Confirmed {
        &self.shared().confirmed
    }

    /// The instance's statistics.
    pub fn counters(&self) -> &Counters {
        &self.shared().counters
    }

    /// Lets backends trust shared buffers before the time that `until` gives.
    pub fn set_lease<E>(&self, until: impl FnOnce() -> Result<Time, E>) -> Result<(), E> {
        let Shared { lease_until, lease_clock: OwnLine(lease_clock), .. } = self.shared();
        // A lease that is read after a jump of the wall clock has allowed for it.
        let jump = lease_clock.jump(clock::now());
        let until = until()?.0;
        // Every backend reads this cache line for every statement.
        if lease_until.0.load(Relaxed) != until {
            lease_until.0.store(until, Relaxed);
        }
        jump.into_iter().for_each(|jump| lease_clock.accept(jump));
        Ok(())
    }

    /// Whether no other instance can have the volume yet.
    pub fn lease_is_live(&self) -> bool {
        self.shared().lease_clock.0.now().0 < self.shared().lease_until.0.load(Relaxed)
    }

    /// Whether a letter has been posted since the inbox was last emptied.
    pub fn has_letters(&self) -> bool {
        self.shared().newest.0.load(SeqCst) != 0
    }

    /// For one of the agent's threads: sleeps until a letter is posted or `other` is readable, and
    /// for 100 ms at most.
    pub fn sleep(&self, other: BorrowedFd<'_>) {
        let sleeps = &self.shared().agent_sleeps.0;
        sleeps.store(true, SeqCst);
        if !self.has_letters() {
            let mut both = [self.doorbell.as_fd(), other]
                .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            if poll(&mut both, Some(&NAP)).is_ok() && !both[0].revents().is_empty() {
                self.doorbell.silence();
            }
        }
        sleeps.store(false, Relaxed);
    }

    /// Call it after a batch of [`Slot::reply_in_batch`].
    pub fn end_batch(&self) {
        self.wake_two(0);
    }

    /// Everyone wakes two, so a batch wakes as a tree.
    fn wake_two(&self, from: usize) {
        if self.wake_sleeper(from) {
            self.wake_sleeper(from);
        }
    }

    /// One that has woken by itself does not count, as it may not pass the wake-up on.
    fn wake_sleeper(&self, from: usize) -> bool {
        std::iter::from_fn(|| self.shared().sleepers.take(from)).any(|index| self.wake(index))
    }

    fn wake(&self, index: usize) -> bool {
        futex::wake(self.state(index), futex::Flags::empty(), 1) == Ok(1)
    }

    /// Ends [`Self::sleep`], or the next one.
    pub fn wake_agent(&self) {
        self.doorbell.ring();
    }

    /// Sets how long either side spins before it sleeps, while at most so many processes wait.
    pub fn set_spin(&self, time: Duration, most_spinners: usize) {
        self.shared().spin_ns.0.store(time.as_nanos() as u64, Relaxed);
        self.shared().most_spinners.0.store(most_spinners, Relaxed);
    }

    /// How many processes have waited for the agent in the last few time slices.
    pub fn waiters(&self, now: Time) -> usize {
        self.shared().census.processes(now)
    }

    /// Offers the core to others and says yes, if a wait that began at `since` should still spin.
    /// With too many waiters, spinning would take the cores from those who have the answers.
    pub fn spin(&self, since: Time) -> bool {
        let (Shared { spin_ns, most_spinners, .. }, now) = (self.shared(), clock::now());
        self.waiters(now) <= most_spinners.0.load(Relaxed)
            && spin::goes_on(now, Time(since.0 + spin_ns.0.load(Relaxed)))
    }

    fn shared(&self) -> &Shared {
        // SAFETY: the mapping is page-aligned and large enough, and started as zeros. Everything in
        // it is atomic, or in a cell that only a `Slot` reaches.
        unsafe { &*self.map.as_ptr().cast() }
    }

    fn state(&self, index: usize) -> &AtomicU32 {
        &self.shared().envelopes[index].state
    }

    /// `place` is an index plus one.
    fn link(&self, place: u32) -> &AtomicU32 {
        &self.shared().envelopes[place as usize - 1].link
    }
}

/// Sole access to one letter. Dropping it frees the slot.
pub struct Slot<'a> {
    channel: &'a Channel,
    index: usize,
}

impl<'a> Slot<'a> {
    /// Below [`SLOTS`], and unique among the slots in use.
    pub fn index(&self) -> usize {
        self.index
    }

    /// Sends the letter to the agent. Wait for the result exactly if the request gets a reply.
    pub fn post(self) -> Posted<'a> {
        // The request for the buffer's next page follows, and takes this one along.
        let can_wait = matches!(self.request, Request::Evict { .. });
        let (channel, index) = self.give_up();
        let (Shared { newest, agent_sleeps, .. }, place) = (channel.shared(), index as u32 + 1);
        newest.0.update(SeqCst, Relaxed, |earlier| {
            channel.link(place).store(earlier, Relaxed);
            place
        });
        if !can_wait && agent_sleeps.0.load(SeqCst) && agent_sleeps.0.swap(false, SeqCst) {
            channel.doorbell.ring();
        }
        Posted { channel, index }
    }

    /// Whether the process that posted it no longer waits for the reply.
    pub fn is_abandoned(&self) -> bool {
        self.channel.state(self.index).load(Relaxed) == ABANDONED
    }

    /// Sends the letter back to the process that waits for it.
    pub fn reply(mut self, outcome: Result<Reply, impl std::fmt::Display>) {
        self.set_outcome(outcome);
        if let Some((channel, index)) = self.send_back() {
            channel.wake(index);
        }
    }

    /// The same for a read, but its process may sleep on until [`Channel::end_batch`].
    pub fn reply_in_batch(mut self, reply: Reply) {
        self.reply = reply;
        if let Some((channel, index)) = self.send_back() {
            channel.shared().sleepers.add(index);
        }
    }

    /// Gives the place where its process sleeps, if it does.
    fn send_back(self) -> Option<(&'a Channel, usize)> {
        let (channel, index) = self.give_up();
        let state = channel.state(index).swap(ANSWERED, AcqRel);
        if state == ABANDONED {
            drop(Slot { channel, index });
        }
        (state == ASLEEP).then_some((channel, index))
    }

    fn give_up(self) -> (&'a Channel, usize) {
        let this = std::mem::ManuallyDrop::new(self);
        (this.channel, this.index)
    }
}

impl Deref for Slot<'_> {
    type Target = Letter;

    fn deref(&self) -> &Letter {
        // SAFETY: there is one `Slot` for an index at a time, across all processes.
        unsafe { &*self.channel.shared().letters[self.index].get() }
    }
}

impl DerefMut for Slot<'_> {
    fn deref_mut(&mut self) -> &mut Letter {
        // SAFETY: as in `deref`.
        unsafe { &mut *self.channel.shared().letters[self.index].get() }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.channel.state(self.index).store(FREE, Release);
    }
}

/// A letter that the agent has.
pub struct Posted<'a> {
    channel: &'a Channel,
    index: usize,
}

impl<'a> Posted<'a> {
    /// Waits for the reply, unless it `gives_up`, which is asked after each sleep. The request may
    /// then still take effect, and the agent frees the slot.
    pub fn wait(self, mut gives_up: impl FnMut() -> bool) -> Option<Slot<'a>> {
        let Self { channel, index } = self;
        let (state, since) = (channel.state(index), clock::now());
        let is_answered = || state.load(Acquire) == ANSWERED;
        channel.shared().census.count(&channel.counted_in, since);
        while !is_answered() && channel.spin(since) {}
        if !is_answered() {
            channel.wake_sleeper(index);
        }
        while state.compare_exchange(BUSY, ASLEEP, Acquire, Acquire) != Err(ANSWERED) {
            // A signal, a timeout and a reply that came first all lead to the same checks.
            let _ = futex::wait(state, futex::Flags::empty(), ASLEEP, Some(&NAP));
            channel.wake_two(index);
            if !is_answered() && gives_up() {
                return self.abandon();
            }
        }
        Some(Slot { channel, index })
    }

    /// Gives up at once, unless the reply is there.
    pub fn abandon(self) -> Option<Slot<'a>> {
        let Self { channel, index } = self;
        (channel.state(index).swap(ABANDONED, AcqRel) == ANSWERED).then(|| Slot { channel, index })
    }
}

/// The letters that the agent has yet to receive.
pub struct Inbox<'a> {
    channel: &'a Channel,
    /// The oldest of those that it has collected, as an index plus one.
    next: u32,
}

impl<'a> Inbox<'a> {
    /// The next letter, if it has been posted.
    pub fn receive(&mut self) -> Option<Slot<'a>> {
        let channel = self.channel;
        if self.next == 0 && channel.has_letters() {
            let mut place = channel.shared().newest.0.swap(0, Acquire);
            while place != 0 {
                (self.next, place) = (place, channel.link(place).swap(self.next, Relaxed));
            }
        }
        let index = self.next.checked_sub(1)? as usize;
        self.next = channel.link(self.next).load(Relaxed);
        Some(Slot { channel, index })
    }
}
