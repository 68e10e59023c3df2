//! A write commits only once a majority of the coordinators has flushed its position.
//!
//! Otherwise disks that lose their last writes could lead on, and nobody would know.

use std::ops::Range;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;
use onecopy_wire::Version;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::ToMirror;

use super::{Log, Phase};
use crate::lane::host::Cx;
use crate::repair::search::Wanted;
use crate::repair::torn::Unmirrored;
use crate::replication::fence::NodeReports;

pub(super) struct Witnessing {
    /// Every disk that takes the shard's writes has flushed this. A position past it could lock one out.
    stored: Version,
    /// The highest position in a note that a majority has answered.
    witnessed: Version,
    /// By the term's first such answer, no earlier term has acknowledged a write past this, or will.
    floor: Option<Version>,
    /// The inherited writes that a restarted server has yet to read, and undo if they are torn.
    unmirrored: Option<Unmirrored>,
    /// The map would have this server merge again if it restarted.
    awaits_merge: bool,
}

impl Witnessing {
    pub fn new(entry: &ShardEntry, unmirrored: Option<Unmirrored>) -> Self {
        let floor = (!Guard::NewPrimaryAsksMajority.holds()).then_some(entry.floor);
        let (stored, witnessed) = (Version::ZERO, Version::ZERO);
        Self { stored, witnessed, floor, unmirrored, awaits_merge: entry.awaits_merge }
    }
}

impl Log {
    pub(super) fn is_witnessed(&self, version: Version) -> bool {
        version <= self.witnessing.witnessed && !self.witnessing.awaits_merge
            || !Guard::CommitIsWitnessed.holds()
    }

    pub(super) fn note_stored(&mut self, cx: &mut Cx<'_>, position: Version) {
        assert!(self.witnessing.floor.is_some(), "a term stores nothing before it has its floor");
        if position > self.witnessing.stored && Guard::CommitIsWitnessed.holds() {
            self.witnessing.stored = position;
            cx.host.notes_due.push(self.shard);
        }
    }

    /// The position that a majority has yet to answer. A term's first is zero.
    pub fn unwitnessed(&self) -> Option<Version> {
        let Witnessing { stored, witnessed, floor, .. } = self.witnessing;
        (floor.is_none() || stored > witnessed).then_some(stored)
    }

    /// A floor that the map itself must have: to keep a disk from leading, or to end a merge.
    pub fn floor_for_map(&self) -> Option<Version> {
        match self.phase {
            Phase::Behind(floor) => Some(floor),
            _ => self.witnessing.awaits_merge.then_some(self.witnessing.stored),
        }
    }

    /// A majority has taken a note of `position`, and answered with `floor`. Says whether that is news.
    pub fn on_witnessed(&mut self, cx: &mut Cx<'_>, position: Version, floor: Version) -> bool {
        if self.witnessing.floor.is_none() {
            (self.witnessing.floor, cx.host.review_due) = (Some(floor), true);
            self.check_inheritance(floor);
        } else if self.witnessing.witnessed < position && position <= self.witnessing.stored {
            self.witnessing.witnessed = position;
        } else {
            return false;
        }
        true
    }

    /// The map's floor may have risen. Says whether that has ended a merge.
    pub fn on_floor(&mut self, entry: &ShardEntry) -> bool {
        self.check_not_set_back(entry.floor);
        !entry.awaits_merge && std::mem::take(&mut self.witnessing.awaits_merge)
    }

    /// Says whether the term has its floor, and has undone the torn writes past that.
    pub(super) fn settle_inheritance(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        node_reports: &NodeReports,
    ) -> bool {
        let Witnessing { floor: Some(floor), ref mut unmirrored, .. } = self.witnessing else {
            return false;
        };
        let entry = ShardEntry { floor: floor.max(entry.floor), ..*entry };
        unmirrored.take_if(|it| it.undo_torn(cx, &entry, node_reports));
        unmirrored.is_none()
    }

    pub(super) fn is_reading_inheritance(&self) -> bool {
        self.witnessing.unmirrored.is_some()
    }

    pub(super) fn doubt_inheritance(&mut self) {
        self.witnessing.unmirrored.iter_mut().for_each(Unmirrored::note_spoiled);
    }

    /// What it has yet to find out about the writes that it inherited.
    pub fn take_unmirrored(&mut self) -> Option<Unmirrored> {
        self.witnessing.unmirrored.take()
    }

    pub fn note_unmirrored_read(&mut self, wanted: Wanted, is_readable: bool) {
        self.witnessing.unmirrored.iter_mut().for_each(|it| it.note_read(wanted, is_readable));
    }

    /// A mirror may come to lead with no word on its position. Only one whose machine was set back
    /// together with its memory can be behind the `floor` that the earlier terms left.
    pub(super) fn check_inheritance(&mut self, floor: Version) {
        if self.inherited < floor && Guard::BehindDiskRefuses.holds() {
            self.phase = Phase::Behind(floor);
        }
    }

    /// Stops serving if the disk lacks a write that a node has seen. Its followers are told, as the
    /// floor may not get to the coordinators before one of them leads.
    pub fn check_for_loss(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        node_reports: &NodeReports,
    ) {
        let earlier_terms = entry.loss_accepted_below..self.start;
        if let Some(seen) = node_reports.seen_past(self.inherited, earlier_terms) {
            cx.note_loss(self.shard, seen);
        }
        if let Some(lost) = cx.disk.state(self.shard).known_loss(entry) {
            self.refuse_for_earlier_write(lost);
            for follower in &self.followers {
                self.tell(cx, follower.member.server, ToMirror::Lost(lost));
            }
        }
        self.check_not_set_back(node_reports.seen_by(self.term).max(entry.floor));
    }

    /// Stops serving, as the disk lacks a write of an earlier term that a node has `seen`. The term's
    /// opening record takes the disks past that write, so the floor must then be past all that the term orders.
    fn refuse_for_earlier_write(&mut self, seen: Version) {
        self.phase = Phase::Behind(match self.phase {
            Phase::Fenced if seen > self.inherited => seen,
            Phase::Fenced | Phase::Opening(_) | Phase::Open => {
                Version(self.pending.next_version().0.saturating_add(versions::LEAST_STEP))
            }
            Phase::Behind(floor) => floor.max(seen),
        });
    }

    /// Stops serving if this term has `reached` a write that this process never ordered: its
    /// machine was set back together with its memory.
    pub fn check_not_set_back(&mut self, reached: Version) {
        if self.unordered().contains(&reached) && Guard::SetBackPrimaryRefuses.holds() {
            self.phase = Phase::Behind(reached);
        }
    }

    fn unordered(&self) -> Range<Version> {
        self.pending.next_version()..versions::past_loss(self.pending.committed())
    }
}
