//! The one cache line that a hit reads and writes.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};

use onecopy_policy::FramePolicy;
use onecopy_wire::{Block, BlockAddr, Version};

use super::{Arena, Link};
use crate::sync::{AtomicU32, AtomicU64};

/// What a frame's buffer tells readers. It does not change while any of them has it pinned.
#[derive(Clone, Copy)]
pub(crate) struct Label {
    pub addr: BlockAddr,
    pub version: Version,
    pub shard: u32,
    pub epoch: u32,
    /// The frame's index in its pool.
    pub frame: u32,
}

// The state is one word, so that one compare-and-swap checks that the frame is still there, pins
// it and counts the hit.
const PINS: u64 = (1 << 44) - 1;
/// Hits may pin the buffer.
const OPEN: u64 = 1 << 44;
/// The buffer was labelled since it was last filled.
const LABELLED: u64 = 1 << 45;
/// Hits that the replacement policy has not yet spent, in two bits.
const ONE_CREDIT: u64 = 1 << 46;
const CREDIT: u64 = FramePolicy::MAX_CREDIT as u64 * ONE_CREDIT;
/// Where the two saturating 8-bit counts of hits start.
const ALL_HITS: u32 = 48;
const RECENT_HITS: u32 = 56;
const HOT: u64 = OPEN | CREDIT | 0xff << ALL_HITS | 0xff << RECENT_HITS;

fn count(state: u64, shift: u32) -> u8 {
    (state >> shift) as u8
}

fn with_hit(state: u64) -> u64 {
    let step = |shift| u64::from(count(state, shift) < u8::MAX) << shift;
    let credit = if state & CREDIT == CREDIT { 0 } else { ONE_CREDIT };
    state + credit + step(ALL_HITS) + step(RECENT_HITS)
}

/// A buffer's state and label.
#[repr(align(64))]
pub(crate) struct Header {
    state: AtomicU64,
    addr: AtomicU64,
    version: AtomicU64,
    shard: AtomicU32,
    epoch: AtomicU32,
    frame: AtomicU32,
    /// The lane that handed it out, and gets it back.
    lane: AtomicU32,
    /// The next in its hash bucket or, when free, in its free list.
    pub next: Link,
    pub(super) bytes: *mut Block,
    pub(super) arena: *const Arena,
}

#[cfg(not(test))]
const _: () = assert!(size_of::<Header>() == 64);

// SAFETY: the two raw pointers never change, and only a `Page` follows them.
unsafe impl Send for Header {}
// SAFETY: as above; every other field is atomic.
unsafe impl Sync for Header {}

impl Header {
    pub(super) fn new(arena: *const Arena, bytes: *mut Block) -> Self {
        Self {
            state: 0.into(),
            addr: 0.into(),
            version: 0.into(),
            shard: 0.into(),
            epoch: 0.into(),
            frame: 0.into(),
            lane: 0.into(),
            next: Link::default(),
            bytes,
            arena,
        }
    }

    /// Only the owner, or a reader who holds a pin, can rely on it.
    #[inline]
    pub(crate) fn label(&self) -> Label {
        Label {
            addr: BlockAddr(self.addr.load(Relaxed)),
            version: Version(self.version.load(Relaxed)),
            shard: self.shard.load(Relaxed),
            epoch: self.epoch.load(Relaxed),
            frame: self.frame.load(Relaxed),
        }
    }

    /// Whether a holder may open it: no reader can still be looking at an earlier label.
    pub(crate) fn may_open(&self) -> bool {
        let state = self.state.load(Acquire);
        state & LABELLED == 0 || state & (OPEN | PINS) == 1
    }

    /// Labels it and lets hits pin it. The frame holds a pin until after [`Self::close`].
    pub(crate) fn open(&self, label: Label) {
        assert!(self.state.load(Relaxed) & OPEN == 0, "a buffer is one frame at a time");
        self.addr.store(label.addr.0, Relaxed);
        self.version.store(label.version.0, Relaxed);
        self.shard.store(label.shard, Relaxed);
        self.epoch.store(label.epoch, Relaxed);
        self.frame.store(label.frame, Relaxed);
        let _ = self.state.fetch_update(Release, Relaxed, |s| Some(s & PINS | OPEN | LABELLED));
    }

    /// Stops hits, and tells how many there were.
    pub(super) fn close(&self) -> u8 {
        count(self.state.fetch_and(!OPEN, SeqCst), ALL_HITS)
    }

    pub(crate) fn take_recent_hits(&self) -> u8 {
        count(self.state.fetch_and(!(0xff << RECENT_HITS), Relaxed), RECENT_HITS)
    }

    pub(crate) fn spend_credit(&self) -> bool {
        let spent = |state| (state & CREDIT != 0).then(|| state - ONE_CREDIT);
        self.state.fetch_update(Relaxed, Relaxed, spent).is_ok()
    }

    /// Whether it is open, and another hit would leave nothing to record.
    #[inline]
    pub(super) fn is_open_and_hot(&self) -> bool {
        self.state.load(SeqCst) & HOT == HOT
    }

    #[inline]
    pub(super) fn pin_if_open(&self) -> bool {
        let pinned = |state| (state & OPEN != 0).then(|| with_hit(state) + 1);
        self.state.fetch_update(SeqCst, SeqCst, pinned).is_ok()
    }

    pub(super) fn pin_first(&self, lane: usize) {
        self.lane.store(lane as u32, Relaxed);
        self.state.store(1, Release);
    }

    pub(super) fn lane(&self) -> usize {
        self.lane.load(Relaxed) as usize
    }

    #[inline]
    pub(super) fn pin_again(&self) {
        self.state.fetch_add(1, Relaxed);
    }

    /// Tells whether that was the last pin.
    #[inline]
    pub(super) fn unpin(&self) -> bool {
        let pins = self.state.fetch_sub(1, AcqRel) & PINS;
        assert!(pins > 0, "a free buffer was unpinned");
        pins == 1
    }
}
