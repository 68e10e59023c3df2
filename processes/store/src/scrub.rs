//! Reads both copies of every head and journal page in turn, so that a damaged one is written again
//! while the other is still good. Blocks are scrubbed by the protocol, which has their other copy.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::Time;

use crate::device::{Device, Slot, load};
use crate::format::{PageRef, RING, verified_checksum};
use crate::journal::Journal;

/// Bounds on the time between two checks. A small store is gone through more often than it must be.
const SHORTEST_GAP: Duration = Duration::from_millis(1);
const LONGEST_GAP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// By its turn in the ring.
    Head(usize),
    Page(u64),
}

impl Part {
    /// What its slots hold, unless that is about to change.
    fn settled(self, journal: &Journal) -> Option<PageRef> {
        match self {
            Self::Head(turn) => journal.settled_head(turn),
            Self::Page(number) => journal.settled_page(number),
        }
    }

    fn next(self, journal: &Journal) -> Self {
        let pages = journal.durable_pages();
        let number = match self {
            Self::Head(turn) if turn + 1 < RING => return Self::Head(turn + 1),
            Self::Head(_) => pages.start,
            Self::Page(number) => pages.start.max(number + 1),
        };
        if number < pages.end { Self::Page(number) } else { Self::Head(0) }
    }
}

/// The reading of one part.
#[derive(Clone, Copy)]
pub struct Check {
    part: Part,
    expected: PageRef,
    bad_copies: u64,
}

impl Check {
    /// Blocks.
    pub fn run(self, device: &dyn Device) -> Self {
        let count = || bad_copies(device, self.expected);
        // What spoiled one copy may have taken the other just after that was read.
        let bad_copies = match count() {
            1 => count().max(1),
            none_or_both => none_or_both,
        };
        Self { bad_copies, ..self }
    }
}

/// How many of a head's or a page's slots hold something else, or cannot be read.
pub fn bad_copies(device: &dyn Device, expected: PageRef) -> u64 {
    expected.slots.iter().filter(|&&slot| !is_good_copy(device, slot, expected)).count() as u64
}

pub fn is_good_copy(device: &dyn Device, slot: Slot, expected: PageRef) -> bool {
    load(device, slot).is_ok_and(|bytes| verified_checksum(&bytes) == Some(expected.checksum))
}

pub struct Scrub {
    period: Duration,
    next: Part,
    /// `None` while a check runs, or if none ever does.
    due: Option<Time>,
    damaged: BTreeMap<Part, Check>,
    /// How many damaged copies have been replaced.
    pub mended: u64,
    /// How many it has found.
    pub failed_reads: u64,
}

impl Scrub {
    pub fn new(period: Duration, mended: u64) -> Self {
        let due = (!period.is_zero()).then_some(Time::ZERO);
        Self { period, next: Part::Head(0), due, damaged: BTreeMap::new(), mended, failed_reads: 0 }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }

    /// The next check, if one is due.
    pub fn begin(&mut self, now: Time, journal: &Journal) -> Option<Check> {
        self.due.take_if(|due| *due <= now)?;
        let part = self.next;
        self.next = part.next(journal);
        let check = part.settled(journal).map(|expected| Check { part, expected, bad_copies: 0 });
        if check.is_none() {
            self.rest(now, journal);
        }
        check
    }

    /// Returns the part if it is damaged, with a warning if that is news.
    pub fn finish(
        &mut self,
        now: Time,
        journal: &Journal,
        check: Check,
    ) -> Option<(Part, Option<String>)> {
        self.rest(now, journal);
        let is_damaged =
            check.bad_copies > 0 && check.part.settled(journal) == Some(check.expected);
        let is_news = is_damaged && self.damaged.insert(check.part, check).is_none();
        self.failed_reads += if is_news { check.bad_copies } else { 0 };
        let slots = check.expected.slots;
        let warning = is_news.then(|| {
            format!("mending the store's bookkeeping: a copy of it is damaged, in slots {slots:?}")
        });
        is_damaged.then_some((check.part, warning))
    }

    /// Whether commits must go round the ring, to write a head again.
    pub fn has_damaged_head(&self) -> bool {
        matches!(self.damaged.first_key_value(), Some((Part::Head(_), _)))
    }

    /// Counts what the last commit has replaced.
    pub fn note_commit(&mut self, journal: &Journal) {
        let is_replaced = |part: &Part, check: &mut Check| match part {
            Part::Head(_) => part.settled(journal).is_some_and(|head| head != check.expected),
            Part::Page(number) => *number < journal.durable_pages().start,
        };
        let replaced = self.damaged.extract_if(.., is_replaced);
        self.mended += replaced.map(|(_, check)| check.bad_copies).sum::<u64>();
    }

    fn rest(&mut self, now: Time, journal: &Journal) {
        let pages = journal.durable_pages();
        let gap = self.period / (RING as u64 + pages.end - pages.start) as u32;
        self.due = Some(now + gap.clamp(SHORTEST_GAP, LONGEST_GAP));
    }
}
