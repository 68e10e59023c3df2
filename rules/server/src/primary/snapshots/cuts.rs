//! One moment in every shard. A tool has all primaries hold the volumes' writes, and only then has
//! any of them cut. So no write before a cut began after one behind another cut was acknowledged.
//!
//! A deposed primary answers too. Only the commit of its marker shows that it was the one to hold.
//!
//! A lane may have too many markers to order in one turn. It then owes the rest, until the tool asks
//! again or their volume is written. Either way a marker follows the same writes of its volume.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::longest_hold;
use onecopy_wire::map::Volumes;
use onecopy_wire::session::Reply;
use onecopy_wire::snapshot::{CutState, CutStep, Snapshot, SnapshotState};
use onecopy_wire::{Time, VolumeId};

use super::{Refused, Snapshots, Stored};
use crate::lane::host::Cx;
use crate::primary::Primary;

pub(super) struct Hold {
    attempt: u64,
    volumes: Vec<VolumeId>,
    until: Time,
}

/// A snapshot that is being taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Member {
    volume: VolumeId,
    snapshot: VolumeId,
}

impl Member {
    fn of(volumes: &Volumes, snapshot: VolumeId) -> Option<Self> {
        let (of, _) =
            volumes.snapshot(snapshot).filter(|it| it.1.state == SnapshotState::Taking)?;
        Some(Self { volume: of.id, snapshot })
    }

    fn is_being_taken(self, volumes: &Volumes) -> bool {
        let newest = volumes.snapshots_of(self.volume).last();
        newest.is_some_and(|it| it.id == self.snapshot && it.state == SnapshotState::Taking)
    }
}

/// The snapshots of a tool's question, worked out once for all of a lane's shards.
pub(crate) struct Group {
    /// `None` unless all of them are being taken.
    members: Option<Vec<Member>>,
    hold: Duration,
    /// Earlier shards' uncommitted ones count too, or heartbeats would queue behind a mirror's backlog.
    markers_left: usize,
}

impl Group {
    pub fn of(cx: &Cx<'_>, snapshots: &[VolumeId]) -> Self {
        let volumes = &cx.host.volumes;
        let members: Option<Vec<_>> = snapshots.iter().map(|&id| Member::of(volumes, id)).collect();
        let hold = longest_hold(volumes, members.iter().flatten().map(|it| it.volume));
        Self { members, hold, markers_left: cx.host.settings.markers_at_once }
    }
}

impl Snapshots {
    /// Whether the volume's writes are turned away.
    #[inline]
    pub fn holds(&self, now: Time, volume: VolumeId) -> bool {
        self.holds.iter().any(|it| now < it.until && it.volumes.contains(&volume))
            && Guard::CutHoldsWrites.holds()
    }

    pub fn expire_holds(&mut self, now: Time) {
        self.holds.retain(|it| now < it.until);
    }
}

impl Primary {
    /// `None` while it cannot take part.
    pub fn cut(&mut self, cx: &mut Cx<'_>, group: &mut Group, step: CutStep) -> Option<CutState> {
        let held = match step {
            CutStep::Cut(attempt) | CutStep::Release(attempt) => self.release(cx, attempt),
            CutStep::Prolong(attempt) => {
                let holds = self.snapshots.holds.iter_mut();
                let lasting = holds.filter(|it| it.attempt == attempt && cx.now < it.until);
                lasting.for_each(|it| it.until = cx.now + group.hold);
                return None;
            }
            CutStep::Look | CutStep::Hold(_) => None,
        };
        let members = group.members.as_deref().filter(|_| self.log.is_open())?;
        if self.snapshots.owed.iter().any(|it| members.contains(it)) {
            self.order_markers(cx, &mut group.markers_left);
            return Some(CutState::Committing);
        }
        let cuts = Vec::from_iter(members.iter().filter_map(|it| self.cut_of(cx, it.snapshot)));
        if !cuts.is_empty() {
            // A listing shows only what has committed, so it must be all that the snapshot has.
            let open = cuts.iter().filter(|&&it| it > self.log.committed()).count();
            let is_done = cuts.len() == members.len() && open == 0;
            group.markers_left = group.markers_left.saturating_sub(open);
            return Some(if is_done { CutState::Committed } else { CutState::Committing });
        }
        match self.check_room(cx, Snapshot::marker(members.first()?.snapshot, self.shard), false) {
            Err(Refused::ForGood(_)) => return Some(CutState::NoRoom),
            Err(Refused::ForNow) => return None,
            Ok(()) => {}
        }
        let volumes = || Vec::from_iter(members.iter().map(|it| it.volume));
        match step {
            CutStep::Hold(attempt) if self.log.is_leased(cx.now) => {
                let until = cx.now + group.hold;
                self.snapshots.holds.push(Hold { attempt, volumes: volumes(), until });
                Some(CutState::Held)
            }
            CutStep::Cut(_) if held == Some(volumes()) || !Guard::CutNeedsHold.holds() => {
                self.snapshots.owed.retain(|it| it.is_being_taken(&cx.host.volumes));
                self.snapshots.owed.extend(members.iter().rev());
                self.order_markers(cx, &mut group.markers_left);
                Some(CutState::Ordered)
            }
            _ => self.log.is_leased(cx.now).then_some(CutState::Ready),
        }
    }

    /// Call it before a node's write is taken in. Gives that write's reply, if it must wait.
    #[inline]
    pub(in crate::primary) fn order_owed_marker(
        &mut self,
        cx: &mut Cx<'_>,
        volume: VolumeId,
    ) -> Option<Reply<'static>> {
        let at = self.snapshots.owed.iter().position(|it| it.volume == volume)?;
        (!self.order_marker(cx, at)).then_some(Reply::Busy)
    }

    fn order_markers(&mut self, cx: &mut Cx<'_>, left: &mut usize) {
        while *left > 0
            && let Some(last) = self.snapshots.owed.len().checked_sub(1)
            && self.order_marker(cx, last)
        {
            *left -= 1;
        }
        self.snapshots.owed.shrink_to_fit();
    }

    /// Says whether that one is owed no more. A full disk costs the snapshot, and stops no discard.
    fn order_marker(&mut self, cx: &mut Cx<'_>, at: usize) -> bool {
        let member = self.snapshots.owed[at];
        let marker = Snapshot::marker(member.snapshot, self.shard);
        if member.is_being_taken(&cx.host.volumes)
            && self.cut_of(cx, member.snapshot).is_none()
            && self.write_own(cx, marker, Stored::Zeros) == Err(Refused::ForNow)
        {
            return false;
        }
        self.snapshots.owed.remove(at);
        true
    }

    /// Ends a hold. Gives its volumes, if it has lasted until now.
    fn release(&mut self, cx: &mut Cx<'_>, attempt: u64) -> Option<Vec<VolumeId>> {
        let at = self.snapshots.holds.iter().position(|it| it.attempt == attempt)?;
        let hold = self.snapshots.holds.swap_remove(at);
        cx.resume(self.shard);
        (cx.now < hold.until).then_some(hold.volumes)
    }
}
