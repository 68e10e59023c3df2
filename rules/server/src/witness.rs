//! A server remembers how far its partners' disks have got while they have no mirror, and reminds
//! each when it is back.

use onecopy_wire::peer::PeerMessage;
use onecopy_wire::{ServerId, ShardId, Version};

use crate::host::Cx;

impl Cx<'_> {
    pub fn witness(&mut self, partner: ServerId, shard: ShardId, position: Version) {
        if (shard.0 as usize) < self.host.shard_count {
            let known = self.host.partner_mut(partner).positions.entry(shard).or_default();
            *known = position.max(*known);
            self.tell_partner(partner, &PeerMessage::Witnessed(shard, position));
        }
    }

    /// A new primary that restarted waits out a lease, so this comes before it answers anything.
    pub fn remind(&mut self, partner: ServerId) {
        for (shard, position) in self.host.partners[&partner].positions.clone() {
            self.tell_partner(partner, &PeerMessage::Witnessed(shard, position));
        }
    }
}
