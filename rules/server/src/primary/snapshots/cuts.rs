//! One moment in every shard. A tool has all primaries hold the volumes' writes, and only then has
//! any of them cut. So no write before a cut began after one behind another cut was acknowledged.
//!
//! A deposed primary answers too. Only the commit of its marker shows that it was the one to hold.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::longest_hold;
use onecopy_wire::map::Volumes;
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

/// Their volumes, if all of them are being taken.
fn volumes_of(volumes: &Volumes, snapshots: &[VolumeId]) -> Option<Vec<VolumeId>> {
    let taking = |&id| volumes.snapshot(id).filter(|(_, it)| it.state == SnapshotState::Taking);
    snapshots.iter().map(|id| Some(taking(id)?.0.id)).collect()
}

impl Primary {
    /// `None` while it cannot take part.
    pub fn cut(&mut self, cx: &mut Cx<'_>, ids: &[VolumeId], step: CutStep) -> Option<CutState> {
        let held = match step {
            CutStep::Cut(attempt) | CutStep::Release(attempt) => self.release(cx, attempt),
            CutStep::Look | CutStep::Hold(_) => None,
        };
        let volumes = volumes_of(&cx.host.volumes, ids)?;
        let cuts = Vec::from_iter(ids.iter().filter_map(|&id| self.cut_of(cx, id)));
        if !self.log.is_open() {
            return None;
        } else if !cuts.is_empty() {
            // A listing shows only what has committed, so it must be all that the snapshot has.
            let is_done =
                cuts.len() == ids.len() && cuts.iter().all(|&it| it <= self.log.committed());
            return Some(if is_done { CutState::Committed } else { CutState::Committing });
        }
        let markers = Vec::from_iter(ids.iter().map(|&id| Snapshot::marker(id, self.shard)));
        match markers.iter().try_for_each(|&it| self.check_room(cx, it, false)) {
            Err(Refused::ForGood(_)) => return Some(CutState::NoRoom),
            Err(Refused::ForNow) => return None,
            Ok(()) => {}
        }
        match step {
            CutStep::Hold(attempt) if self.log.is_leased(cx.now) => {
                let until = cx.now + longest_hold(&cx.host.volumes, volumes.iter().copied());
                self.snapshots.holds.push(Hold { attempt, volumes, until });
                Some(CutState::Held)
            }
            CutStep::Cut(_) if held == Some(volumes) || !Guard::CutNeedsHold.holds() => {
                let ordered =
                    markers.iter().try_for_each(|&it| self.write_own(cx, it, Stored::Zeros));
                ordered.ok().map(|()| CutState::Ordered)
            }
            _ => self.log.is_leased(cx.now).then_some(CutState::Ready),
        }
    }

    /// Ends a hold. Gives its volumes, if it has lasted until now.
    fn release(&mut self, cx: &mut Cx<'_>, attempt: u64) -> Option<Vec<VolumeId>> {
        let at = self.snapshots.holds.iter().position(|it| it.attempt == attempt)?;
        let hold = self.snapshots.holds.swap_remove(at);
        cx.resume(self.shard);
        (cx.now < hold.until).then_some(hold.volumes)
    }
}
