//! How far PostgreSQL has written its WAL, and how far the agent has stored it on the volume.
//!
//! An LSN may be written twice: over a torn record, or on another timeline. So the watermarks count
//! in positions, which run ahead of the LSNs by as much as those have gone back. Commits wait here,
//! and not at the relay.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use onecopy_wire::{BLOCK_SIZE, checksum};
use rustix::thread::futex;

use crate::memory::NAP;

const SEALS: usize = 1 << 18;

/// A position that only grows, and that any process can wait for.
#[repr(C, align(64))]
pub struct Watermark {
    position: AtomicU64,
    rises: AtomicU32,
    sleepers: AtomicU32,
}

impl Watermark {
    /// Where it is now.
    pub fn get(&self) -> u64 {
        self.position.load(SeqCst)
    }

    /// Moves it, unless it is further already.
    pub fn raise(&self, to: u64) {
        if self.position.fetch_max(to, SeqCst) < to && self.sleepers.load(SeqCst) > 0 {
            self.rises.fetch_add(1, SeqCst);
            // Fails only for a bad address.
            let _ = futex::wake(&self.rises, futex::Flags::empty(), i32::MAX as u32);
        }
    }

    /// Tells whether it has reached `target`, after one bounded sleep if it had not.
    pub fn reaches(&self, target: u64) -> bool {
        if self.get() < target {
            self.sleepers.fetch_add(1, SeqCst);
            let rises = self.rises.load(SeqCst);
            if self.get() < target {
                // A signal, a timeout and a rise all lead to the same check.
                let _ = futex::wait(&self.rises, futex::Flags::empty(), rises, Some(&NAP));
            }
            self.sleepers.fetch_sub(1, SeqCst);
        }
        self.get() >= target
    }
}

/// All zeros are the state at a start.
#[repr(C)]
pub struct Wal {
    /// Local files have valid WAL up to here. It is raised before that WAL is flushed or replayed,
    /// so no change that the agent hears of rests on later WAL.
    pub written: Watermark,
    /// The agent sends WAL at once up to here. The rest may gather, as each group costs the servers
    /// several flushes.
    pub wanted: Watermark,
    /// The volume has all of that up to here.
    pub stored: Watermark,
    /// Local files have been flushed from `stored` up to here.
    pub synced: Watermark,
    /// The files of segments that start before this LSN must be fetched before they are read.
    pub backlog: Watermark,
    timeline: AtomicU32,
    origin: AtomicU64,
    lead: AtomicU64,
    found_timeline: AtomicU32,
    found_since: AtomicU64,
    found_until: AtomicU64,
    /// A [`Seal`] for each of the latest pages that PostgreSQL has written, received or replayed.
    seals: [AtomicU64; SEALS],
    /// The pages that those are for. Some get none, such as a segment's padding.
    sealed_pages: [AtomicU32; SEALS],
}

/// How much of a page PostgreSQL has written, below a checksum of that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Seal(u64);

impl Seal {
    /// Every page fits it.
    pub const NONE: Self = Self(0);

    /// The volume has lost a part of the page.
    pub const LOST: Self = Self(u64::MAX << 16);

    /// That of a page's first bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(checksum(bytes).0 << 16 | bytes.len() as u64)
    }

    /// How many bytes it covers.
    pub fn length(self) -> usize {
        usize::from(self.0 as u16)
    }

    /// Its form in a letter.
    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_ne_bytes()
    }

    /// The reverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; 8]) -> Self {
        Self(u64::from_ne_bytes(*bytes))
    }

    /// Whether a page, which was read after this seal, is as PostgreSQL wrote it.
    pub fn fits(self, page: &[u8]) -> bool {
        self.length() == 0 || self == Self::of(&page[..self.length()])
    }
}

impl Wal {
    /// So much WAL is sent even if nobody waits for it.
    pub const GROUP_BYTES: u64 = 512 << 10;
    /// [`Self::put_seals`] may run this far ahead of `stored`, which is twice the largest segment.
    pub const MOST_AHEAD: u64 = ((SEALS - 1) * BLOCK_SIZE) as u64;

    /// Says that the local files have these bytes, which begin a page.
    pub fn put_seals(&self, start: u64, bytes: &[u8]) {
        for (page, number) in bytes.chunks(BLOCK_SIZE).zip(start as usize / BLOCK_SIZE..) {
            self.seals[number % SEALS].store(Seal::of(page).0, SeqCst);
            self.sealed_pages[number % SEALS].store(number as u32, SeqCst);
        }
    }

    /// The position of an LSN in the files that are followed.
    pub fn position(&self, lsn: u64) -> u64 {
        lsn.saturating_add(self.lead.load(SeqCst))
    }

    /// The reverse of [`Self::position`].
    pub fn lsn(&self, position: u64) -> u64 {
        position.saturating_sub(self.lead.load(SeqCst))
    }

    /// Says that the local files have valid WAL up to this LSN.
    pub fn extend(&self, lsn: u64) {
        let end = self.position(lsn.max(self.origin.load(SeqCst)));
        self.written.raise(end);
        if end >= self.wanted.get() + Self::GROUP_BYTES {
            self.wanted.raise(end);
        }
    }

    /// Hurries the WAL up to a position that is written. Tells whether it is stored, after one
    /// bounded sleep if it was not.
    pub fn store(&self, end: u64) -> bool {
        self.wanted.raise(end);
        self.stored.reaches(end)
    }

    /// That of the page with this LSN, which must not be stored yet.
    pub fn seal(&self, lsn: u64) -> Seal {
        let number = lsn as usize / BLOCK_SIZE;
        let is_sealed = self.sealed_pages[number % SEALS].load(SeqCst) == number as u32;
        if is_sealed { Seal(self.seals[number % SEALS].load(SeqCst)) } else { Seal::NONE }
    }

    /// The LSNs that a reboot could lose.
    pub fn volatile(&self) -> Range<u64> {
        let durable = self.lsn(self.stored.get().max(self.synced.get()));
        durable.max(self.origin.load(SeqCst))..self.lsn(self.written.get())
    }

    /// Says whose files have the WAL from `origin` on. All that was written must be stored.
    pub fn follow(&self, timeline: u32, origin: u64) {
        assert!(self.stored.get() >= self.written.get(), "the agent still reads the last timeline");
        self.seals.iter().for_each(|it| it.store(Seal::NONE.0, Relaxed));
        self.lead.fetch_max(self.written.get().saturating_sub(origin), SeqCst);
        self.origin.store(origin, SeqCst);
        self.timeline.store(timeline, SeqCst);
    }

    /// What [`Self::follow`] was given. It cannot change while WAL waits to be stored.
    pub fn followed(&self) -> (u32, u64) {
        (self.timeline.load(SeqCst), self.origin.load(SeqCst))
    }

    /// Says at a start that the volume's whole records end with this range of this timeline's files.
    pub fn set_found(&self, timeline: u32, range: Range<u64>) {
        self.found_timeline.store(timeline, SeqCst);
        self.found_since.store(range.start, SeqCst);
        self.found_until.store(range.end, SeqCst);
    }

    /// Whether the start found this very timeline's WAL up to `origin`.
    pub fn continues_found(&self, timeline: u32, origin: u64) -> bool {
        timeline == self.found_timeline.load(SeqCst) && self.was_found(timeline, origin)
    }

    /// Whether the start found the WAL up to `end` on the volume.
    pub fn was_found(&self, timeline: u32, end: u64) -> bool {
        let last = self.found_timeline.load(SeqCst);
        let limit = if timeline == last { &self.found_until } else { &self.found_since };
        timeline <= last && end <= limit.load(SeqCst)
    }
}
