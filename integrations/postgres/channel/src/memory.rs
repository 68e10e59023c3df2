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

use crate::{Counters, Letter, Reply, Request};

/// Writes and claims have a pool of their own, so reads go on while a stalled shard holds them up.
const POOL: usize = 1024;
/// The start of the other pool is kept for checks of directories, which need no shard.
const CHECKS: usize = 64;
/// How many letters can be under way.
pub const SLOTS: usize = 2 * POOL;
/// Tablespaces whose OIDs differ by a multiple of this take each other's approval away.
const APPROVALS: usize = 4093;
/// The longest sleep of either side, after which it sees to its other duties.
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

const FREE: u32 = 0;
const BUSY: u32 = 1;
const ASLEEP: u32 = 2;
const ANSWERED: u32 = 3;

#[repr(C, align(64))]
struct OwnLine<T>(T);

/// All zeros are a valid, empty channel. [`Channel::buffers`] follow it.
#[repr(C)]
struct Shared {
    lease_until: OwnLine<AtomicU64>,
    lease_clock: OwnLine<LeaseClock>,
    spin_ns: OwnLine<AtomicU64>,
    agent_sleeps: OwnLine<AtomicBool>,
    wal_end: OwnLine<AtomicU64>,
    counters: Counters,
    approvals: [AtomicU64; APPROVALS],
    cursors: [OwnLine<AtomicUsize>; 3],
    posts: OwnLine<AtomicUsize>,
    /// Posted slots' indices plus one. It has a place for every slot, so it is never full.
    ring: [AtomicU32; SLOTS],
    states: [OwnLine<AtomicU32>; SLOTS],
    letters: [UnsafeCell<Letter>; SLOTS],
}

/// One process's view of the channel. It survives `fork`.
pub struct Channel {
    memory: File,
    map: MmapRaw,
    doorbell: Bell,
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
        Ok(Self { map: MmapRaw::map_raw(&memory)?, memory, doorbell: doorbell.into() })
    }

    /// What another program needs to join.
    pub fn descriptors(&self) -> io::Result<[OwnedFd; 2]> {
        Ok([self.memory.try_clone()?.into(), self.doorbell.as_fd().try_clone_to_owned()?])
    }

    /// A slot that holds `request`, unless all that it may use are taken.
    pub fn slot(&self, request: Request) -> Option<Slot<'_>> {
        let shared = self.shared();
        let (pool, start, count) = match request {
            Request::CheckDirectory { .. } => (0, 0, CHECKS),
            Request::Write { .. } | Request::Claim { .. } => (1, POOL, POOL),
            _ => (2, CHECKS, POOL - CHECKS),
        };
        let first = shared.cursors[pool].0.fetch_add(1, Relaxed);
        let index = (first..first + count).map(|at| start + at % count).find(|&index| {
            let state = &shared.states[index].0;
            state.load(Relaxed) == FREE
                && state.compare_exchange(FREE, BUSY, Acquire, Relaxed).is_ok()
        })?;
        let mut slot = Slot { channel: self, index };
        slot.request = request;
        Some(slot)
    }

    /// The agent's end. There must be one at most.
    pub fn inbox(&self) -> Inbox<'_> {
        Inbox { channel: self, received: 0 }
    }

    /// For each shared buffer, whether the agent has been told of the page in it.
    pub fn buffers(&self) -> &[AtomicBool] {
        let (start, end) = (size_of::<Shared>(), self.map.len());
        // SAFETY: these bytes are mapped, started as zeros, and are used only as atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().add(start).cast(), end - start) }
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
        lease_until.0.store(until()?.0, Relaxed);
        jump.into_iter().for_each(|jump| lease_clock.accept(jump));
        Ok(())
    }

    /// Whether no other instance can have the volume yet.
    pub fn lease_is_live(&self) -> bool {
        self.shared().lease_clock.0.now().0 < self.shared().lease_until.0.load(Relaxed)
    }

    /// Call it before a change to the volume, with how far the WAL is known to be on disk.
    pub fn note_wal_end(&self, position: u64) {
        if position > self.wal_end() {
            self.shared().wal_end.0.fetch_max(position, SeqCst);
        }
    }

    /// No change that has been posted rests on WAL beyond this.
    pub fn wal_end(&self) -> u64 {
        self.shared().wal_end.0.load(SeqCst)
    }

    /// Lets backends use the directory of this [fingerprint](crate::directory) without asking, and
    /// no other of the tablespace.
    pub fn approve(&self, tablespace: u32, fingerprint: u64) {
        self.shared().approvals[tablespace as usize % APPROVALS].store(fingerprint, SeqCst);
    }

    /// Whether this is what [`Self::approve`] was last given.
    pub fn is_approved(&self, tablespace: u32, fingerprint: u64) -> bool {
        self.shared().approvals[tablespace as usize % APPROVALS].load(SeqCst) == fingerprint
    }

    /// Ends [`Inbox::sleep`], or the next one.
    pub fn wake_agent(&self) {
        self.doorbell.ring();
    }

    /// Sets how long either side spins before it sleeps.
    pub fn set_spin(&self, time: Duration) {
        self.shared().spin_ns.0.store(time.as_nanos() as u64, Relaxed);
    }

    /// Offers the core to others and says yes, if a wait that began at `since` should still spin.
    pub fn spin(&self, since: Time) -> bool {
        spin::goes_on(clock::now(), Time(since.0 + self.shared().spin_ns.0.load(Relaxed)))
    }

    fn shared(&self) -> &Shared {
        // SAFETY: the mapping is page-aligned and large enough, and started as zeros. Everything in
        // it is atomic, or in a cell that only a `Slot` reaches.
        unsafe { &*self.map.as_ptr().cast() }
    }

    fn state(&self, index: usize) -> &AtomicU32 {
        &self.shared().states[index].0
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
        let (channel, index) = self.give_up();
        let shared = channel.shared();
        let place = shared.posts.0.fetch_add(1, AcqRel) % SLOTS;
        shared.ring[place].store(index as u32 + 1, SeqCst);
        if shared.agent_sleeps.0.load(SeqCst) && shared.agent_sleeps.0.swap(false, SeqCst) {
            // Fails only after 2^64 rings.
            channel.doorbell.ring();
        }
        Posted { channel, index }
    }

    /// Sends the letter back to the process that waits for it.
    pub fn reply(mut self, outcome: Result<Reply, impl std::fmt::Display>) {
        self.set_outcome(outcome);
        let (channel, index) = self.give_up();
        if channel.state(index).swap(ANSWERED, AcqRel) == ASLEEP {
            // Fails only for a bad address.
            let _ = futex::wake(channel.state(index), futex::Flags::empty(), 1);
        }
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
    /// Waits for the reply, unless `is_hopeless`, which is asked after each sleep.
    pub fn wait(self, mut is_hopeless: impl FnMut() -> bool) -> Option<Slot<'a>> {
        let Self { channel, index } = self;
        let (state, since) = (channel.state(index), clock::now());
        let is_answered = || state.load(Acquire) == ANSWERED;
        while !is_answered() && channel.spin(since) {}
        while state.compare_exchange(BUSY, ASLEEP, Acquire, Acquire) != Err(ANSWERED) {
            // A signal, a timeout and a reply that came first all lead to the same checks.
            let _ = futex::wait(state, futex::Flags::empty(), ASLEEP, Some(&NAP));
            if !is_answered() && is_hopeless() && !is_answered() {
                return None;
            }
        }
        Some(Slot { channel, index })
    }
}

/// The letters that the agent has yet to receive.
pub struct Inbox<'a> {
    channel: &'a Channel,
    received: usize,
}

impl<'a> Inbox<'a> {
    /// The next letter, if it has been posted.
    pub fn receive(&mut self) -> Option<Slot<'a>> {
        let index = self.head().load(Acquire).checked_sub(1)? as usize;
        self.head().store(0, Relaxed);
        self.received += 1;
        Some(Slot { channel: self.channel, index })
    }

    /// Sleeps until a letter is posted or `other` is readable, and for 100 ms at most.
    pub fn sleep(&self, other: BorrowedFd<'_>) {
        let (sleeps, doorbell) = (&self.channel.shared().agent_sleeps.0, &self.channel.doorbell);
        sleeps.store(true, SeqCst);
        if self.head().load(SeqCst) == 0 {
            let mut both =
                [doorbell.as_fd(), other].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            if poll(&mut both, Some(&NAP)).is_ok() && !both[0].revents().is_empty() {
                doorbell.silence();
            }
        }
        sleeps.store(false, Relaxed);
    }

    fn head(&self) -> &AtomicU32 {
        &self.channel.shared().ring[self.received % SLOTS]
    }
}
