//! What the store does in each turn of its server's loop: hands out jobs and takes in results.

use std::io;
use std::time::Duration;

use onecopy_wire::Time;

use super::Store;
use crate::error::StoreError;
use crate::fault::{self, Fault};
use crate::format::Place;
use crate::scrub::Part;
use crate::space::{Resize, is_no_space};
use crate::workers::{Done, Job};

/// After this long without a commit, an empty one follows if it would do any good.
pub const SEAL_DELAY: Duration = Duration::from_millis(10);
const GROWTH_RETRY: Duration = Duration::from_millis(100);
/// Leaves the device to commits and reads between two steps of giving space back.
const GIVE_BACK_GAP: Duration = Duration::from_millis(10);
const GIVE_BACK_RETRY: Duration = Duration::from_hours(1);
/// A dropped volume is taken apart this many stripes a turn, while few slots wait to be freed.
const REAPS_PER_TURN: usize = 64;
const REAP_BELOW_RETIRED: usize = 1 << 16;

/// Attempts to make the file take more space, or less.
#[derive(Default)]
pub struct Growth {
    running: bool,
    /// The whole reserve was not to be had at once, but part of it may be.
    in_steps: bool,
    /// The last step found no space, and that may still be so.
    pub refused: bool,
    pub retry_at: Time,
    pub give_back_at: Time,
}

impl Store {
    /// Submits what was staged or asked for, and collects completions. Call it once each turn of
    /// the loop, with a fresh time. An error is fatal.
    pub fn poll(&mut self, now: Time) -> Result<(), StoreError> {
        self.fault = fault::injected(&self.fault_file);
        if self.fault == Some(Fault::Hang) {
            return self.check();
        }
        self.collect(now);
        self.check()?;
        while let Some(read) = self.reads.admit(now) {
            self.workers.submit(Job::Read(read));
        }
        if let Some(check) = self.scrub.begin(now, &self.journal) {
            self.workers.submit(Job::Check(check));
        }
        self.reclaim();
        // With a whole reserve nothing asks for space again, so an old refusal would never end.
        self.growth.refused &= self.space.is_short() || now < self.growth.retry_at;
        self.release_if_overdue(now);
        if self.close_deadline().is_some_and(|deadline| deadline <= now) {
            self.close_group();
        }
        self.submit_writes(now);
        if self.give_back_deadline().is_some_and(|deadline| deadline <= now) {
            self.growth.running = true;
            self.workers.submit(Job::Resize(self.space.give_back()));
        }
        // A device in memory has already answered.
        self.collect(now);
        self.check()
    }

    /// When to call `poll` and `next_read` even if the descriptor stays quiet. May be in the past.
    pub fn deadline(&self) -> Option<Time> {
        if self.fault == Some(Fault::Hang) {
            return None;
        }
        let can_work = self.can_commit()
            || self.can_reap()
            || self.space.can_release(self.journal.durable_commit());
        let work = can_work.then_some(Time::ZERO);
        let resize = self.grow_deadline().or(self.give_back_deadline());
        let (reads, scrub) = (self.reads.deadline(), self.scrub.deadline());
        let deadlines =
            [work, reads, self.release_deadline(), self.close_deadline(), resize, scrub];
        deadlines.into_iter().flatten().min()
    }

    /// Blocks until the closed groups are durable and the reserve is whole, as far as can be.
    pub(super) fn finish_writing(&mut self) {
        while self.failure.is_none() {
            self.submit_writes(Time::ZERO);
            if !self.committing && !self.growth.running {
                return;
            }
            self.finish(self.workers.wait(), Time::ZERO);
        }
    }

    pub(super) fn close_group(&mut self) {
        self.unsealed = self.journal.open_bytes() > 0;
        if self.unsealed {
            self.release_replaced();
        }
        self.compaction.step(&self.catalog, &mut self.journal, &mut self.space);
        self.journal.close_group(self.staged, &mut self.space);
    }

    /// The open group gathers records for as long as the device is busy with another.
    fn close_deadline(&self) -> Option<Time> {
        if self.journal.oldest().is_some() {
            return None;
        }
        if self.journal.open_bytes() > 0 {
            return Some(Time::ZERO);
        }
        let is_useful = self.unsealed
            || self.space.retired_count() > 0
            || self.scrub.has_damaged_head()
            || self.compaction.is_due(&self.catalog, &self.journal, &self.space);
        is_useful.then(|| self.last_commit + SEAL_DELAY)
    }

    fn grow_deadline(&self) -> Option<Time> {
        (self.space.is_short() && !self.growth.running).then_some(self.growth.retry_at)
    }

    fn give_back_deadline(&self) -> Option<Time> {
        let Growth { running, give_back_at, .. } = self.growth;
        (!running && give_back_at < Time::NEVER && self.space.can_give_back())
            .then_some(give_back_at)
    }

    fn can_commit(&self) -> bool {
        !self.committing && self.journal.oldest().is_some_and(|g| g.fits(self.space.capacity()))
    }

    fn can_reap(&self) -> bool {
        self.catalog.index.has_dropped() && self.space.retired_count() < REAP_BELOW_RETIRED
    }

    fn reclaim(&mut self) {
        if self.can_reap() {
            let stripes = std::iter::from_fn(|| self.catalog.index.reap()).take(REAPS_PER_TURN);
            for slot in stripes.flatten().filter_map(Place::slot) {
                self.space.retire(slot, self.journal.open_commit());
            }
        }
        self.space.release(self.journal.durable_commit());
    }

    fn submit_writes(&mut self, now: Time) {
        if self.can_commit()
            && let Some(group) = self.journal.oldest()
        {
            self.committing = true;
            self.workers.submit(Job::Commit(group.clone()));
        }
        if self.grow_deadline().is_some_and(|deadline| deadline <= now) {
            self.growth.running = true;
            match self.space.next_growth(self.growth.in_steps, self.workers.device().is_memory()) {
                Some(resize) => self.workers.submit(Job::Resize(resize)),
                None => self.grown(Err(io::ErrorKind::FileTooLarge.into()), now),
            }
        }
    }

    fn collect(&mut self, now: Time) {
        while let Some(done) = self.workers.finished() {
            self.finish(done, now);
        }
    }

    fn finish(&mut self, done: Done, now: Time) {
        match done {
            Done::Read(read) => {
                read.pinned.into_iter().for_each(|slot| self.space.unpin(slot));
                self.reads.hold(read);
            }
            Done::Check(check) => {
                if let Some(Part::Page(number)) = self.scrub.finish(now, &self.journal, check) {
                    self.compaction.replace_page(number);
                }
            }
            Done::Commit(Ok(())) if self.fault == Some(Fault::FailSync) => {
                self.failure = Some("fsync failed, as the fault file asked".to_owned());
            }
            Done::Commit(Ok(())) => {
                let durable = self.journal.committed();
                assert!((self.durable..=self.staged).contains(&durable), "durable tickets rise");
                self.durable = durable;
                self.scrub.note_commit(&self.journal);
                (self.committing, self.last_commit) = (false, now);
            }
            Done::Commit(Err(cause)) => self.failure = Some(cause.to_string()),
            Done::Resize(result, Resize::GiveBack(_)) => {
                let gap = result.map(|()| GIVE_BACK_GAP).unwrap_or_else(|cause| {
                    tracing::warn!(path = %self.path.display(), %cause, "cannot give space back");
                    GIVE_BACK_RETRY
                });
                (self.growth.running, self.growth.give_back_at) = (false, now + gap);
            }
            Done::Resize(result, resize) => self.grown(result.map(|()| resize), now),
        }
    }

    fn grown(&mut self, result: io::Result<Resize>, now: Time) {
        self.growth.running = false;
        match result {
            Ok(resize) => {
                self.space.resized(resize);
                self.growth.in_steps &= self.space.is_short();
                (self.growth.refused, self.growth.retry_at) = (false, Time::ZERO);
            }
            Err(cause) if is_no_space(&cause) => {
                if !std::mem::replace(&mut self.growth.in_steps, true) {
                    return;
                }
                if !self.growth.refused {
                    tracing::warn!(path = %self.path.display(), %cause, "the disk is full");
                }
                (self.growth.refused, self.growth.retry_at) = (true, now + GROWTH_RETRY);
            }
            Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
            Err(cause) => self.failure = Some(format!("fallocate: {cause}")),
        }
    }
}
