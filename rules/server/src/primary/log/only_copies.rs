//! A write that no other disk has commits only once this one has given it back.
//!
//! Until then it does not count as stored, so no floor covers it, and a restart may undo it. Its
//! bytes stay in the log, from which it is written again, or sent to a mirror that returns. One whose
//! mirror goes after its note has left is under the floor, and is not acknowledged any sooner.

use onecopy_protocol::guard::Guard;
use onecopy_wire::Version;

use super::follower::Follower;
use super::{Log, Pending};
use crate::disk::{Given, RecordId, Stage};
use crate::lane::host::Cx;

/// What is known of a pending write's bytes on this disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OwnCopy {
    Unread,
    /// It has come back, if this is still its state when the record id is flushed.
    ReadBy(RecordId),
    Spoiled,
}

impl Pending {
    fn given(&self) -> Option<Given> {
        Some(((self.addr, self.version), self.block.clone()?))
    }
}

impl Log {
    fn lacks_mirror(&self) -> bool {
        !self.followers.iter().any(Follower::is_in_sync) && Guard::LoneWriteIsReadBack.holds()
    }

    /// Gives the disk a write that has just been ordered.
    pub(super) fn stage_write(&self, cx: &mut Cx<'_>, write: &mut Pending) {
        write.record_id = cx.stage_copy(self.shard, &write.record(), self.lacks_mirror());
        if self.lacks_mirror() {
            write.own_copy = OwnCopy::ReadBy(write.record_id);
        }
    }

    /// Whether some disk can be counted on for its bytes, once all that are awaited have stored it.
    pub(super) fn has_good_copy(&self, cx: &Cx<'_>, stage: Stage, write: &Pending) -> bool {
        let is_back = match write.own_copy {
            _ if stage == Stage::Flushed && !Guard::NoteAfterReadBack.holds() => true,
            OwnCopy::ReadBy(record_id) => cx.has_reached(stage, record_id),
            OwnCopy::Unread => !Guard::WritesUnderWayAreReadBack.holds(),
            OwnCopy::Spoiled => false,
        };
        self.followers.iter().any(Follower::is_awaited)
            || is_back
            || write.block.is_none()
            || !self.lacks_mirror()
    }

    /// Call it when the mirror may have gone.
    pub(super) fn read_back_writes_under_way(&mut self, cx: &mut Cx<'_>) {
        if Guard::WritesUnderWayAreReadBack.holds() {
            self.read_back_all(cx, OwnCopy::Unread);
        }
    }

    /// Call it at each tick. A disk that fails is left to its trials, as a write may harm other blocks.
    pub(super) fn rewrite_spoiled(&mut self, cx: &mut Cx<'_>) {
        if cx.conduct().goes_on_alone {
            self.read_back_all(cx, OwnCopy::Spoiled);
        }
    }

    fn read_back_all(&mut self, cx: &mut Cx<'_>, state: OwnCopy) {
        if !self.lacks_mirror() {
            return;
        }
        let due = Vec::from_iter(self.pending.iter_mut().filter(|it| it.own_copy == state));
        let given = Vec::from_iter(due.iter().filter_map(|it| it.given()));
        if !given.is_empty() {
            let record_id = cx.read_back(self.shard, &given);
            due.into_iter().for_each(|it| it.own_copy = OwnCopy::ReadBy(record_id));
        }
    }

    /// The disk has not given this version back.
    pub fn note_spoiled(&mut self, cx: &mut Cx<'_>, version: Version) {
        let Some(write) = self.pending.get_mut(version) else { return self.doubt_inheritance() };
        write.own_copy = OwnCopy::Spoiled;
        write.content().into_iter().for_each(|content| cx.keep_specimen(content));
    }

    /// What the next term inherits, if this server leads it.
    pub fn writes_under_way(&self) -> Vec<Given> {
        self.pending.iter().filter_map(Pending::given).collect()
    }
}
