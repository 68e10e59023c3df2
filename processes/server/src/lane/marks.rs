//! Partners tell each other how far they have seen the map.
//!
//! A mirror may store a volume that the coordinators never got to tell it of. So it takes its
//! primary's mark for its own, and acknowledges nothing more until that is on its disk.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_os::clock;
use onecopy_protocol::guard::Guard;
use onecopy_server_rules::ServerNet;
use onecopy_server_rules::disk::Synced;
use onecopy_wire::Time;
use onecopy_wire::history::{Epoch, MapMark};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::MapUpdate;
use onecopy_wire::peer::PeerMessage;

use super::Lane;

/// Time for both partners to hear of a new epoch. After that, they follow different maps.
const EPOCH_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Marks {
    /// The epoch that the partners were last told.
    epoch: Epoch,
    /// The latest mark that a partner of the same epoch has told of.
    awaited: MapMark,
    /// Writes that are durable, and the mark that their acknowledgement waits for.
    held: Option<(Synced, MapMark)>,
    /// The partners whose mark is of another epoch, and since when.
    foreign: BTreeMap<ServerLane, (MapMark, Time)>,
}

impl Marks {
    /// A write waits only for the marks that came before it, or a run of them would starve it.
    fn release(&mut self, stored: Synced, is_durable: impl Fn(MapMark) -> bool) -> Option<Synced> {
        let (record_id, mark) = *self.held.get_or_insert((stored, self.awaited));
        self.held.take_if(|_| is_durable(mark)).map(|_| record_id)
    }
}

impl Lane {
    /// Call it before the server acts on `update`.
    pub(super) fn tell_partners_of(&mut self, update: &MapUpdate) {
        let epoch = self.process.map_link.mark().epoch;
        if std::mem::replace(&mut self.marks.epoch, epoch) != epoch || update.volumes.is_some() {
            self.machine.net.partners.ids().into_iter().for_each(|id| self.tell_mark(id));
        }
    }

    /// The next news of the store's progress that the machine may hear.
    pub(super) fn next_durable(&mut self) -> Option<Synced> {
        let stored = Some(self.machine.store.synced()).filter(|&it| it > self.durable)?;
        self.marks.release(stored, |mark| self.process.map_ancestry.is_durable(mark))
    }

    /// Call it before anything else is sent on a new link.
    pub(super) fn greet_partner(&mut self, partner: ServerLane) {
        self.marks.foreign.remove(&partner);
        self.tell_mark(partner);
    }

    pub(super) fn on_mark(&mut self, partner: ServerLane, mark: MapMark) {
        let link = &self.process.map_link;
        if mark.epoch != link.mark().epoch {
            self.marks.foreign.entry(partner).or_insert((mark, clock::now())).0 = mark;
            return;
        }
        self.marks.foreign.remove(&partner);
        if !self.process.map_ancestry.is_durable(mark) && Guard::MirrorTakesMark.holds() {
            link.require(mark);
            self.process.map_ancestry.tell(mark);
            self.marks.awaited = self.marks.awaited.max(mark);
        }
    }

    /// Hangs up on the partners that stay in another epoch. Their entries would pass for ours.
    pub(super) fn review_marks(&mut self, now: Time) {
        for (partner, (mark, since)) in self.marks.foreign.clone() {
            self.on_mark(partner, mark);
            let is_final =
                now - since > EPOCH_PATIENCE || self.process.map_link.refusal().is_some();
            if is_final && self.marks.foreign.remove(&partner).is_some() {
                self.lose_partner(partner, &"it follows another map");
            }
        }
    }

    fn tell_mark(&mut self, partner: ServerLane) {
        self.machine
            .net
            .to_peer(partner, &PeerMessage::Seen(self.process.map_link.furthest_mark()));
    }
}

#[cfg(test)]
mod tests {
    use onecopy_server_rules::disk::RecordId;

    use super::*;

    #[test]
    fn a_write_waits_for_the_marks_before_it_and_for_no_later_one() {
        let mut marks = Marks::default();
        let up_to = |it| Synced { flushed: RecordId(it), durable: RecordId(it) };
        let mut release = |awaited, stored, synced| {
            marks.awaited.position = awaited;
            marks.release(up_to(stored), |mark| mark.position <= synced)
        };
        assert_eq!(release(1, 10, 0), None);
        assert_eq!(release(2, 20, 1), Some(up_to(10)));
        assert_eq!(release(2, 20, 1), None);
        assert_eq!(release(3, 30, 2), Some(up_to(20)));
    }
}
