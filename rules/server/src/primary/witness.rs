//! A primary with no mirror tells another process how far its disk has got before it commits.
//!
//! Otherwise a disk that loses its last writes could lead on, and nobody would know. A partner keeps
//! the position in memory, which costs one round trip. With none, the coordinators take it as the
//! floor. With nobody in reach, writes go on.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::TICK;
use onecopy_protocol::versions;
use onecopy_wire::{Time, Version};

use super::{Phase, Primary};
use crate::host::Cx;
use crate::witness::Witness;

/// How long a commit waits for a witness.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Witnessing {
    /// The last position that was told. Every disk that takes the shard's writes holds it.
    pub told: Version,
    /// The last that another process is known to have heard.
    heard: Version,
    /// Since when an answer is owed.
    waiting_since: Option<Time>,
    /// The partner that was the first to answer last time.
    witness: Option<Witness>,
    /// No partner is likely to answer.
    needs_coordinators: bool,
    is_given_up: bool,
}

impl Witnessing {
    /// Whether the floor is wanted at once. One report at a time is on its way.
    pub fn wants_floor(&self, reported: Version) -> bool {
        self.needs_coordinators && self.heard < self.told && reported <= self.heard
    }
}

impl Primary {
    pub(super) fn is_witnessed(&self, version: Version) -> bool {
        let it = &self.witnessing;
        self.has_in_sync_follower()
            || version <= it.heard
            || it.is_given_up
            || !Guard::LoneCommitWitnessed.holds()
    }

    pub(super) fn has_in_sync_follower(&self) -> bool {
        self.followers.iter().any(|follower| follower.is_in_sync())
    }

    pub(super) fn tell_witness(&mut self, cx: &mut Cx<'_>, position: Version) {
        let it = &mut self.witnessing;
        if position <= it.told || !Guard::LoneCommitWitnessed.holds() {
            return;
        }
        it.told = position;
        it.waiting_since.get_or_insert(cx.now);
        if !it.witness.is_some_and(|witness| cx.tell_witness(witness, self.shard, position)) {
            self.tell_everyone(cx);
        }
    }

    /// A partner, or else the coordinators, have heard of `position`.
    pub fn on_witnessed(&mut self, cx: &mut Cx<'_>, by: Option<Witness>, position: Version) {
        if self.check_not_set_back(position) {
            return;
        }
        let it = &mut self.witnessing;
        if position <= it.heard {
            return;
        }
        (it.heard, it.witness, it.is_given_up) = (position, by, false);
        it.needs_coordinators &= by.is_none();
        it.waiting_since = (position < it.told).then_some(cx.now);
        cx.host.review_due |= it.needs_coordinators;
        self.commit_durable(cx);
    }

    /// Stops serving if this term has `reached` a write that this process never ordered: its
    /// machine was set back together with its memory. Says whether it was.
    pub(super) fn check_not_set_back(&mut self, reached: Version) -> bool {
        let unordered = self.log.next_version()..versions::past_loss(self.log.committed());
        let is_set_back = unordered.contains(&reached) && Guard::SetBackPrimaryRefuses.holds();
        if is_set_back {
            self.phase = Phase::Behind(reached);
        }
        is_set_back
    }

    /// Looks further afield while an answer is owed, and in the end goes on without one.
    pub(super) fn tend_witnesses(&mut self, cx: &mut Cx<'_>) {
        if self.has_in_sync_follower() {
            (self.witnessing.waiting_since, self.witnessing.is_given_up) = (None, false);
        }
        let Some(since) = self.witnessing.waiting_since else { return };
        let waited = cx.host.stalls.waited(since);
        if waited >= TICK {
            self.tell_everyone(cx);
            self.witnessing.needs_coordinators = true;
            self.witnessing.is_given_up = waited >= PATIENCE;
        }
    }

    fn tell_everyone(&mut self, cx: &mut Cx<'_>) {
        if !cx.tell_all_witnesses((self.shard, self.partner), self.witnessing.told) {
            (self.witnessing.needs_coordinators, cx.host.review_due) = (true, true);
        }
    }
}
