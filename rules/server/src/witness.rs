//! A server remembers how far its partners' disks have got while they have no mirror, and reminds
//! each when it is back.
//!
//! Any link will do for that. The lane that has the shard may have no other partner, and after a
//! restart it may be another lane.

use onecopy_protocol::guard::Guard;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::{LaneId, ServerId, ShardId, Version};

use crate::host::Cx;
use crate::siblings::{LaneMessage, LaneReport};

/// Who has heard of a position.
#[derive(Clone, Copy)]
pub(crate) enum Witness {
    Partner(ServerLane),
    /// A partner of another lane.
    Through(LaneId),
}

impl Cx<'_> {
    pub fn witness(&mut self, peer: ServerLane, shard: ShardId, position: Version) {
        if (shard.0 as usize) < self.host.shard_count {
            let positions = self.host.partners.positions.entry(peer.server).or_default();
            let known = positions.entry(shard).or_default();
            *known = position.max(*known);
            self.tell_peer(peer, &PeerMessage::Witnessed(shard, position));
        }
    }

    /// A new primary that restarted waits out a lease, so this comes before it answers anything.
    pub fn remind(&mut self, peer: ServerLane) {
        let positions = self.host.partners.positions.get(&peer.server).cloned();
        for (shard, position) in positions.into_iter().flatten() {
            self.tell_peer(peer, &PeerMessage::Witnessed(shard, position));
        }
    }

    /// Passes a partner's word on to the lane that has the shard.
    pub fn pass_on_witnessed(&mut self, shard: ShardId, position: Version) {
        if Guard::ReminderCrossesLanes.holds() {
            let lane = self.host.lanes.lane_of(shard);
            self.net.to_lane(lane, LaneMessage::Witnessed(shard, position));
        }
    }

    /// Tells one witness, if it is still in reach. Says whether it is.
    pub fn tell_witness(&mut self, witness: Witness, shard: ShardId, position: Version) -> bool {
        let host = &*self.host;
        let is_live = match witness {
            Witness::Partner(peer) => {
                host.partners.links.get(&peer).is_some_and(|it| it.live(&host.stalls).is_some())
            }
            Witness::Through(lane) => self.relays().any(|it| it.lane == lane),
        };
        match witness {
            _ if !is_live => {}
            Witness::Partner(peer) => self.tell_peer(peer, &PeerMessage::Position(shard, position)),
            Witness::Through(lane) => {
                self.net.to_lane(lane, LaneMessage::Position(shard, position))
            }
        }
        is_live
    }

    /// Tells this lane's partners. Says whether any is in reach.
    pub fn tell_position(&mut self, shard: ShardId, position: Version) -> bool {
        let peers = Vec::from_iter(self.host.partners.links.keys().copied().map(Witness::Partner));
        peers.into_iter().filter(|&peer| self.tell_witness(peer, shard, position)).count() > 0
    }

    /// Tells the partners of every lane. Says whether any is likely to answer. The shard's own
    /// `partner` may have just failed, which the other lanes have yet to report.
    pub fn tell_all_witnesses(
        &mut self,
        (shard, partner): (ShardId, ServerId),
        position: Version,
    ) -> bool {
        for lane in Vec::from_iter(self.relays().map(|it| it.lane)) {
            self.net.to_lane(lane, LaneMessage::Position(shard, position));
        }
        let is_other = |it: &LaneReport| speakers(it).any(|server| server != partner);
        self.tell_position(shard, position) || self.relays().any(is_other)
    }

    /// The other lanes that have a partner in reach.
    fn relays(&self) -> impl Iterator<Item = &LaneReport> {
        let reports = self.host.siblings.fresh().filter(|_| Guard::WitnessOfAnyLane.holds());
        reports.filter(|report| speakers(report).next().is_some())
    }
}

fn speakers(report: &LaneReport) -> impl Iterator<Item = ServerId> {
    report.partners.iter().filter_map(|it| Some(it.speaker?.server))
}
