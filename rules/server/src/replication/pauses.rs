//! Keeps a server that was paused from going on alone under coordinators that may be a backup.
//!
//! Its partner may have dropped it meanwhile and written on. The coordinators would know, unless
//! they have all been put back since, and then they are in another epoch.

use std::collections::BTreeMap;

use onecopy_protocol::timing::SUSPECT;
use onecopy_wire::history::Epoch;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::{ServerId, ShardId, Time};

use crate::lane::host::Host;

#[derive(Default)]
pub(crate) struct Pauses {
    /// The last tick, and the epoch that the lane knew then.
    awake: Option<(Time, Epoch)>,
    /// When the last pause ended.
    woke: Time,
    /// For each partner, the epoch from before the first pause since which it had not answered.
    before: BTreeMap<ServerLane, Epoch>,
}

impl Pauses {
    /// A partner's `new` link takes the place of an `old` one, and so is in the same doubt.
    pub fn carry_over(&mut self, old: ServerLane, new: ServerLane) {
        if let Some(&epoch) = self.before.get(&old) {
            self.before.insert(new, epoch);
        }
    }
}

impl Host {
    /// Call it at each tick.
    pub fn note_awake(&mut self, now: Time, epoch: Option<Epoch>) {
        if self.epoch_before_pause(now).is_some() {
            let peers = self.partners.links.keys();
            let before = peers.filter_map(|&peer| Some((peer, self.epoch_in_doubt(now, peer)?)));
            (self.pauses.before, self.pauses.woke) = (before.collect(), now);
        }
        self.pauses.awake = epoch.map(|epoch| (now, epoch));
    }

    /// The only epoch in which it may drop `partner`, if that has not answered since a pause.
    pub fn epoch_for_parting(&self, now: Time, shard: ShardId, partner: ServerId) -> Option<Epoch> {
        self.epoch_in_doubt(now, self.partners.lanes.locate(partner, shard))
    }

    fn epoch_in_doubt(&self, now: Time, peer: ServerLane) -> Option<Epoch> {
        let is_silent = self.partners.links.get(&peer)?.answered < self.pauses.woke;
        let earlier = self.pauses.before.get(&peer).copied().filter(|_| is_silent);
        earlier.or(self.epoch_before_pause(now))
    }

    /// If it has been paused since the last tick.
    fn epoch_before_pause(&self, now: Time) -> Option<Epoch> {
        let (at, epoch) = self.pauses.awake?;
        (now - at > SUSPECT || self.clock_jumped > at).then_some(epoch)
    }
}
