//! Reads the ring of heads at a start, and writes all of it anew.

use std::cmp::Reverse;
use std::io;

use super::misreads::confirm_lost;
use crate::device::{Buffer, Device, READ_ATTEMPTS, Slot, load, read_any};
use crate::error::Unusable;
use crate::format::{
    FORMAT_VERSION, HEAD_MAGIC, Head, MOST_IN_FLIGHT, PageRef, RING, claimed_format, head_slots,
    verified_checksum,
};
use crate::journal::Group;
use crate::migrate::format1;

/// What a file begins with.
pub enum Found {
    Current(Heads),
    Format1(format1::Heads),
}

/// The intact heads of a store.
pub struct Heads {
    /// The newest first, and at least one.
    pub all: Vec<Head>,
    /// How many of the ring's slots hold none.
    pub damaged: u64,
    /// Whether the newest is.
    pub is_format_2: bool,
    /// See [`crate::StoreOptions::flushed_commit`].
    pub flushed_commit: u64,
}

impl Heads {
    pub fn newest(&self) -> &Head {
        &self.all[0]
    }

    /// Whether more heads after the newest are gone than a crash can have torn.
    pub fn may_lack_commits(&self) -> bool {
        (self.newest().commit + 1..=self.newest().horizon() + 1).all(|later| self.is_gone(later))
    }

    /// Whether the last start may have been cut short while it filled the ring. Only its first
    /// heads allow more in flight than a commit's can.
    pub fn may_be_unsettled(&self) -> bool {
        let is_of_start = |it: &&Head| usize::from(it.in_flight) > MOST_IN_FLIGHT;
        self.all.iter().filter(is_of_start).any(|it| self.newest().commit <= it.horizon())
    }

    /// Whether a head after the newest may have been durable, and is gone.
    pub fn lacks_next(&self) -> bool {
        self.is_gone(self.newest().commit + 1) && !self.may_be_unsettled()
    }

    /// The number of the first head that a start may write. If that tears, it must not be the last
    /// one that showed the newest to be the newest.
    pub fn next_commit(&self) -> u64 {
        let next = self.newest().commit + 1;
        next + u64::from(!self.is_gone(next) && (self.is_format_2 || self.is_gone(next + 1)))
    }

    /// Fails if a head after the newest may only have been misread.
    pub fn confirm_newest(&self, device: &dyn Device) -> Result<(), Unusable> {
        let Head { commit, store, .. } = *self.newest();
        let mut gone = (commit + 1..).take_while(|&later| self.is_gone(later)).map(head_slots);
        gone.try_for_each(|slots| {
            let is_own = |head: Head| (head.store, head.slots()) == (store, slots);
            confirm_lost(device, slots, |bytes| Head::decode(bytes).is_some_and(is_own))
        })
    }

    /// Whether that commit's slots hold no head at all.
    fn is_gone(&self, commit: u64) -> bool {
        self.all.iter().all(|head| head.slots() != head_slots(commit))
    }
}

pub fn read(device: &dyn Device) -> Result<Found, Unusable> {
    let (mut slots, mut unread) = (Vec::new(), Vec::new());
    // The copies of a head may differ, so one does not stand for both.
    for slot in (0..RING as u64).flat_map(head_slots) {
        match read_any(device, &[slot], Some) {
            Ok(bytes) => slots.extend(Some(slot).zip(bytes)),
            Err(_) => unread.push(slot),
        }
    }
    let mut heads = Vec::from_iter(slots.iter().filter_map(|(slot, bytes)| {
        Some((*slot, Head::decode(bytes).filter(|head| head.slots().contains(slot))?))
    }));
    // Format 1 has blocks in the ring's other slots, and a block can look like anything.
    let is_first = |slot: &Slot| format1::HEADS.contains(slot);
    if !heads.iter().any(|(slot, _)| is_first(slot))
        && let Some(old) = format1::Heads::among(&slots)
    {
        if unread.iter().any(is_first) {
            return Err(Unusable::Unsteady);
        }
        check_steady(device, old.a_slot())?;
        return Ok(Found::Format1(old));
    }
    let first_slots = || slots.iter().filter(|(slot, _)| is_first(slot)).map(|(_, bytes)| bytes);
    let later_format = |bytes: &Buffer| {
        claimed_format(bytes, HEAD_MAGIC).filter(|&format| format > FORMAT_VERSION)
    };
    // A damaged head may claim any format, so one that is intact counts for more.
    let mut trusted =
        first_slots().filter(|it| heads.is_empty() || verified_checksum(it).is_some());
    if let Some(format) = trusted.find_map(|bytes| later_format(bytes)) {
        return Err(Unusable::OtherFormat(format));
    }
    let votes = |store| heads.iter().filter(|(_, head)| head.store == store).count();
    let Some((slot, store)) = (heads.iter().map(|(slot, head)| (*slot, head.store)))
        .max_by_key(|&(slot, store)| (votes(store), Reverse(slot)))
    else {
        return Err(match unread[..] {
            [] => Unusable::Damaged("it has no intact head"),
            _ => Unusable::Unsteady,
        });
    };
    check_steady(device, slot)?;
    heads.retain(|(_, head)| head.store == store);
    // It may be the newest.
    if unread.iter().any(|slot| heads.iter().all(|(_, head)| !head.slots().contains(slot))) {
        return Err(Unusable::Unsteady);
    }
    let damaged = (2 * RING - heads.len()) as u64;
    let mut all = Vec::from_iter(heads.into_iter().map(|(_, head)| head));
    all.sort_by_key(|head| Reverse(head.commit));
    all.dedup_by_key(|head| head.commit);
    let is_format_2 = slots.iter().any(|(_, bytes)| {
        claimed_format(bytes, HEAD_MAGIC) == Some(2)
            && Head::decode(bytes).is_some_and(|it| (it.store, it.commit) == (store, all[0].commit))
    });
    Ok(Found::Current(Heads { all, damaged, is_format_2, flushed_commit: 0 }))
}

/// A disk that fails most reads of a good slot is not fit to start on.
fn check_steady(device: &dyn Device, slot: Slot) -> Result<(), Unusable> {
    let mut successes = (0..2 * READ_ATTEMPTS).filter(|_| load(device, slot).is_ok());
    successes.nth(READ_ATTEMPTS - 1).map(drop).ok_or(Unusable::Unsteady)
}

/// Fills the ring with `head`, under numbers from `next` on, so that a later start comes to the same
/// verdict. All that it refers to must be durable.
///
/// The first goes alone, so that the head's own slots are written once another is safe. So does the
/// last, as it alone says that all the others are whole.
pub fn settle(device: &dyn Device, head: &mut Head, next: u64) -> io::Result<[PageRef; RING]> {
    let first = next + u64::from(head_slots(next) == head.slots());
    let (mut groups, mut written) = (<[Group; 3]>::default(), Vec::new());
    head.durable = head.end.offset;
    for step in 0..RING {
        (head.commit, head.in_flight) = (first + step as u64, (RING - 1 - step).max(1) as u8);
        let group = &mut groups[usize::from(step > 0) + usize::from(step == RING - 1)];
        written.push(group.add_twice(head.slots(), |into| head.encode(into)));
    }
    groups.iter().try_for_each(|group| group.commit_to(device))?;
    written.sort_by_key(|head| head.slots);
    Ok(written.try_into().expect("one for each turn"))
}
