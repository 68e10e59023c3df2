//! Reads new pages back, and writes those that the device has lost again.
//!
//! Until the journal on the device is known to be whole, nothing that it replaces is let go: neither
//! the pages before a compaction, nor the blocks on flash that a disk tier has taken.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use super::fallback::Fallback;
use crate::device::{Buffer, Device};
use crate::format::{Head, PageRef};
use crate::scrub::is_good_copy;

/// After this many commits, a page's own slots may be to blame.
const ATTEMPTS: u32 = 32;
/// The most pages that are kept in memory.
const MOST_MISSING: usize = 64;

#[derive(Clone)]
pub struct WrittenPage {
    pub number: u64,
    pub place: PageRef,
    pub bytes: Arc<Buffer>,
}

/// One commit's part, which runs outside the lock.
#[derive(Default)]
pub struct Attempt {
    missing: VecDeque<WrittenPage>,
    /// How many of those it began with.
    taken_over: usize,
    has_given_up: bool,
    pub fallback: Option<Fallback>,
    has_seen_head: bool,
    failed_reads: u64,
}

impl Attempt {
    /// Blocks. The first page goes alone, so that little is wasted on a device that is still at fault.
    pub fn write_again(&mut self, device: &dyn Device) -> io::Result<()> {
        for count in [1, MOST_MISSING] {
            let pages = self.missing.iter().take(count);
            let writes = pages.flat_map(|it| it.place.slots.map(|slot| (slot, it.bytes.clone())));
            let (writes, before) = (Vec::from_iter(writes), self.missing.len());
            if before == 0 {
                break;
            }
            device.commit(&writes, &[])?;
            let mut tried = 0..count;
            self.missing.retain(|it| tried.next().is_none() || !is_there(device, it.place));
            if self.missing.len() == before {
                self.failed_reads += 1;
                break;
            }
        }
        let has_pages = self.missing.is_empty() && !self.has_given_up;
        self.fallback.as_mut().filter(|_| has_pages).map_or(Ok(()), |it| it.write_again(device))
    }

    /// Blocks. Call it once the commit is flushed.
    pub fn read(
        &mut self,
        device: &dyn Device,
        pages: impl Iterator<Item = WrittenPage>,
        (head, written): (&Head, PageRef),
    ) {
        let before = self.missing.len();
        self.missing.extend(pages.filter(|it| !is_there(device, it.place)));
        let reads_head = self.fallback.is_some() || !self.missing.is_empty();
        self.has_seen_head = reads_head && is_there(device, written);
        self.failed_reads +=
            (self.missing.len() - before) as u64 + u64::from(reads_head && !self.has_seen_head);
        if let Some(fallback) = &mut self.fallback {
            fallback.note(head, self.has_seen_head, self.missing.is_empty());
        }
    }
}

pub fn is_there(device: &dyn Device, place: PageRef) -> bool {
    place.slots.into_iter().any(|slot| is_good_copy(device, slot, place))
}

/// What the commits so far have found.
pub struct ReadBack {
    missing: VecDeque<WrittenPage>,
    /// How many commits in a row have left a page missing.
    attempts: u32,
    /// The last page that only a compaction can replace.
    given_up: Option<u64>,
    has_seen_head: bool,
    /// Only a store behind flash uses its fallback, as no other may give up a durable commit.
    reads_heads: bool,
    fallback: Fallback,
    /// Since the start.
    pub failed_reads: u64,
}

impl ReadBack {
    /// For a store whose start has written `head`.
    pub fn new(head: &Head) -> Self {
        let (missing, attempts, given_up, has_seen_head, reads_heads) = Default::default();
        Self {
            missing,
            attempts,
            given_up,
            has_seen_head,
            reads_heads,
            fallback: Fallback::new(head),
            failed_reads: 0,
        }
    }

    /// Call it before any slot is released, while no commit is under way.
    pub fn read_heads(&mut self) {
        self.reads_heads = true;
    }

    /// Whether the next commit goes on from what the last one found, and so must wait for that.
    pub fn needs_turns(&self) -> bool {
        self.reads_heads || self.is_missing_pages()
    }

    pub fn begin(&self) -> Attempt {
        Attempt {
            missing: self.missing.clone(),
            taken_over: self.missing.len(),
            has_given_up: self.given_up.is_some(),
            fallback: self.reads_heads.then(|| self.fallback.clone()),
            has_seen_head: false,
            failed_reads: 0,
        }
    }

    /// For a commit whose journal begins with the page `first`.
    pub fn finish(&mut self, attempt: Attempt, first: u64) {
        self.failed_reads += attempt.failed_reads;
        let works = attempt.has_seen_head && self.has_seen_head;
        self.has_seen_head = attempt.has_seen_head;
        // Commits that were beside it may have added some.
        self.missing.drain(..attempt.taken_over);
        self.missing.extend(attempt.missing);
        attempt.fallback.into_iter().for_each(|fallback| self.fallback = fallback);
        self.missing.retain(|page| page.number >= first);
        self.attempts = if self.missing.is_empty() { 0 } else { self.attempts.saturating_add(1) };
        let excess = self.missing.len().saturating_sub(MOST_MISSING);
        let hopeless = excess.max(usize::from(works && self.attempts > ATTEMPTS));
        let given_up = self.missing.drain(..hopeless).map(|page| page.number).max();
        self.given_up = self.given_up.max(given_up).filter(|&page| page >= first);
    }

    /// Whether the next commit will write a page again.
    pub fn is_missing_pages(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn given_up(&self) -> Option<u64> {
        self.given_up
    }

    /// The last commit that a start is sure to find, if its heads are read back.
    pub fn trusted_commit(&self) -> Option<u64> {
        self.reads_heads.then(|| self.fallback.trusted_commit())
    }

    /// Whether another commit may find more than the last did.
    pub fn wants_commit(&self) -> bool {
        self.is_missing_pages() || self.fallback.is_in_doubt()
    }

    /// Whether a start would find all that is sealed.
    pub fn is_whole(&self) -> bool {
        !self.wants_commit() && self.given_up.is_none()
    }
}
