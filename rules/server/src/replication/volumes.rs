//! Tells partners of the volumes. One that is cut from the coordinators serves on, and a newcomer
//! must know which volumes its resync has left out.

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::Volumes;
use onecopy_wire::peer::{Beat, PeerMessage, ToMirror};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId};

use crate::lane::host::Cx;

const ENDS_BY_REVISION: ClusterVersion = ClusterVersion(8);

/// What a lane keeps, and so passes on. Only tools read a replica's bases, from the coordinators, and
/// those grow with the shards, so that a few dozen would fill a frame.
pub(crate) fn without_bases(mut volumes: Volumes) -> Volumes {
    let pairings = volumes.rewrites.0.values_mut().filter_map(|it| it.pairing.as_mut());
    pairings.for_each(|it| it.bases = None);
    volumes
}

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

    /// The message that ends a shard's resync. Only the first on its link has the volumes.
    pub(crate) fn sync_end(&mut self, shard: ShardId, newcomer: ServerId) -> ToMirror<'static> {
        let revision = self.host.volumes.revision;
        let sent = &mut self.host.partners.of_mut(shard, newcomer).sync_volumes_sent;
        match self.host.version >= ENDS_BY_REVISION && sent.replace(revision) == Some(revision) {
            true => ToMirror::SyncEndAt(revision),
            false => ToMirror::SyncEnd(self.host.volumes.clone()),
        }
    }

    /// They count only once their sender ends a resync, which shows that it leads in this history.
    pub(super) fn on_sync_volumes(&mut self, peer: ServerLane, volumes: &Volumes) {
        let is_news = volumes.revision > self.host.volumes.revision;
        self.host.partners.link_mut(peer).sync_volumes = is_news.then(|| volumes.clone());
    }

    /// Adopts those that a shard's primary has sent ahead. Says whether the lane has `revision` now.
    pub(crate) fn reach_volumes(&mut self, shard: ShardId, from: ServerId, revision: u64) -> bool {
        if let Some(volumes) = self.host.partners.of_mut(shard, from).sync_volumes.take() {
            self.adopt_volumes(volumes);
        }
        self.host.volumes.revision >= revision
    }

    /// Those of another epoch may be a copy's.
    pub(super) fn on_volumes(&mut self, peer: ServerLane, volumes: Volumes) {
        let is_news = self.wants_volumes_after().is_some_and(|known| known < volumes.revision);
        if is_news && self.host.partners.link_mut(peer).epoch == Some(self.net.epoch()) {
            self.net.take_volumes(volumes);
        }
    }
}
