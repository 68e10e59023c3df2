//! A write commits only once the coordinators hold it as the shard's floor.
//!
//! Otherwise disks that lose their last writes could lead on, and nobody would know.

use std::ops::Range;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;
use onecopy_wire::Version;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::ToMirror;

use crate::lane::host::Cx;
use crate::primary::{Phase, Primary};
use crate::replication::fence::NodeReports;

#[derive(Default)]
pub(in crate::primary) struct Witnessing {
    /// Every disk that takes the shard's writes holds this. A floor past it could lock one out.
    stored: Version,
    /// The last that was reported at this revision of the entry.
    reported: Version,
    /// The map's floor.
    floor: Version,
}

impl Primary {
    pub(in crate::primary) fn is_witnessed(&self, version: Version) -> bool {
        version <= self.witnessing.floor || !Guard::CommitIsWitnessed.holds()
    }

    pub(in crate::primary) fn note_stored(&mut self, cx: &mut Cx<'_>, position: Version) {
        if position > self.witnessing.stored && Guard::CommitIsWitnessed.holds() {
            (self.witnessing.stored, cx.host.floor_reports.is_due) = (position, true);
        }
    }

    /// The floor that the map should have, if it has not.
    pub fn report_floor(&mut self) -> Option<Version> {
        let it = &mut self.witnessing;
        it.reported = if let Phase::Behind(seen) = self.phase { seen } else { it.stored };
        (it.reported > it.floor).then_some(it.reported)
    }

    pub fn awaits_floor(&self) -> bool {
        self.witnessing.reported > self.witnessing.floor
    }

    /// A report that is on its way names an earlier revision, and so will do nothing.
    pub(in crate::primary) fn report_floor_again(&mut self, cx: &mut Cx<'_>) {
        (self.witnessing.reported, cx.host.floor_reports.is_due) = (Version::ZERO, true);
    }

    pub fn on_floor(&mut self, cx: &mut Cx<'_>, floor: Version) {
        if floor <= self.witnessing.floor {
            return;
        }
        self.witnessing.floor = floor;
        cx.host.floor_reports.note_answer();
        self.check_not_set_back(floor);
        self.commit_durable(cx);
    }

    /// A mirror may come to lead with no word on its position. Only one whose machine was set back
    /// together with its memory can be behind the `floor` that the earlier terms left.
    pub(in crate::primary) fn check_inheritance(&mut self, floor: Version) {
        self.witnessing.floor = floor;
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
    /// mark takes the disks past that write, so the floor must then be past all that the term orders.
    fn refuse_for_earlier_write(&mut self, seen: Version) {
        self.phase = Phase::Behind(match self.phase {
            Phase::Fenced if seen > self.inherited => seen,
            Phase::Fenced | Phase::Marking(_) | Phase::Open => {
                Version(self.log.next_version().0.saturating_add(versions::LEAST_STEP))
            }
            Phase::Behind(floor) => floor.max(seen),
        });
    }

    /// Stops serving if this term has `reached` a write that this process never ordered: its
    /// machine was set back together with its memory.
    pub(in crate::primary) fn check_not_set_back(&mut self, reached: Version) {
        if self.unordered().contains(&reached) && Guard::SetBackPrimaryRefuses.holds() {
            self.phase = Phase::Behind(reached);
        }
    }

    fn unordered(&self) -> Range<Version> {
        self.log.next_version()..versions::past_loss(self.log.committed())
    }
}
