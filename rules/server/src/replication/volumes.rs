//! A server that is cut from the coordinators serves on, and so hears of the volumes from its partners.

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::Volumes;
use onecopy_wire::peer::{Beat, PeerMessage};

use crate::lane::host::Cx;

impl Cx<'_> {
    pub(super) fn wants_volumes_after(&self) -> Option<u64> {
        (self.now > self.net.coordinators_due()).then_some(self.host.volumes.revision)
    }

    /// Sends each revision once, for as long as the partner asks.
    pub(super) fn offer_volumes(&mut self, peer: ServerLane, beat: &Beat) {
        let revision = self.host.volumes.revision;
        let is_behind = beat.wants_volumes_after.0.is_some_and(|known| known < revision);
        let due = (is_behind && beat.epoch == self.host.epoch).then_some(revision);
        let sent = std::mem::replace(&mut self.host.partners.link_mut(peer).volumes_sent, due);
        if due.is_some() && due != sent {
            self.tell_peer(peer, &PeerMessage::Volumes(self.host.volumes.clone()));
        }
    }

    /// Those of another epoch may be a copy's.
    pub(super) fn on_volumes(&mut self, peer: ServerLane, volumes: Volumes) {
        let is_news = self.wants_volumes_after().is_some_and(|known| known < volumes.revision);
        if is_news && self.host.partners.link_mut(peer).epoch == Some(self.net.epoch()) {
            self.net.take_volumes(volumes);
        }
    }
}
