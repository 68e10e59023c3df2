//! Keeps a head on a disk tier that a start can go on from, whatever writes the disk loses.
//!
//! A start falls back from a torn commit to the head before, and needs every page that its head names.
//! So a commit writes its own head only once both have been read back. Until then the last head that
//! was stands in for it. Flash still has all that the disk took after that one.

use std::io;
use std::sync::Arc;

use super::Group;
use super::read_back::is_there;
use crate::device::Device;
use crate::format::{Head, RING};

#[derive(Clone)]
pub struct Fallback {
    /// The last head that was read back with all of its pages, sealed.
    trusted: Arc<Head>,
    /// That of the last commit, sealed.
    last: Arc<Head>,
    /// The last commit whose slots gave back a trusted head or a stand-in.
    seen_in: u64,
}

impl Fallback {
    /// For a store whose start has written `head`.
    pub fn new(head: &Head) -> Self {
        Self { trusted: sealed(head), last: sealed(head), seen_in: head.commit }
    }

    pub fn trusted_commit(&self) -> u64 {
        self.trusted.commit
    }

    pub fn is_in_doubt(&self) -> bool {
        self.trusted.commit < self.last.commit
    }

    /// Blocks to write the last commit's head again, if that is in doubt. Its pages must be there.
    pub fn write_again(&mut self, device: &dyn Device) -> io::Result<()> {
        if self.is_in_doubt() && self.may_write(self.last.commit) {
            let mut group = Group::default();
            let head = group.add_twice(self.last.slots(), |into| self.last.encode(into));
            group.commit_to(device)?;
            if is_there(device, head) {
                (self.trusted, self.seen_in) = (Arc::clone(&self.last), self.last.commit);
            }
        }
        Ok(())
    }

    /// What to write in place of that commit's head, if it may not write its own.
    pub fn stand_in(&self, commit: u64) -> Option<Head> {
        self.is_in_doubt().then(|| Head { commit, ..Head::clone(&self.trusted) })
    }

    /// A tear must not hit the last head that was seen, or the one before, which that may need.
    pub fn may_write(&self, commit: u64) -> bool {
        let is_needed = |commit| commit % RING as u64 == self.seen_in % RING as u64;
        commit == self.seen_in || !is_needed(commit) && !is_needed(commit + 1)
    }

    /// Notes whether a commit's head, or its stand-in, came back, and whether its pages did.
    pub fn note(&mut self, head: &Head, has_head: bool, has_pages: bool) {
        let has_stood_in = self.is_in_doubt();
        self.last = sealed(head);
        if has_head && (has_stood_in || has_pages) {
            self.seen_in = head.commit;
        }
        if has_head && has_pages && !has_stood_in {
            self.trusted = Arc::clone(&self.last);
        }
    }
}

/// The same head, for when its commit is durable.
fn sealed(head: &Head) -> Arc<Head> {
    Arc::new(Head { durable: head.end.offset, ..head.clone() })
}
