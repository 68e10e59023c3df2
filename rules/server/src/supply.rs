//! Gives another server a block that it owes, whatever this one is to the shard now.

use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{PeerMessage, Supply};
use onecopy_wire::{BlockAddr, ServerId, Version};

use crate::device::{Load, Purpose};
use crate::disk::Loaded;
use crate::host::Cx;

impl Cx<'_> {
    pub fn on_want(&mut self, entry: &ShardEntry, to: ServerId, addr: BlockAddr, version: Version) {
        let condition = self.disk.condition(entry.shard, addr);
        // Coordinators that have forgotten a term give its versions to other bytes.
        if self.disk.version(entry.shard, addr) != version
            || self.disk.state(entry.shard).is_ahead_of(entry)
        {
            self.tell_partner(to, &PeerMessage::Supply(addr, version, Supply::Nothing));
        } else if condition.is_disputed() {
            self.tell_partner(to, &PeerMessage::Supply(addr, version, Supply::Disputed));
        } else if !self.host.device.is_swamped() {
            let purpose = Purpose::Supply { to, is_confirmed: !condition.is_unconfirmed };
            self.load(entry.shard, Load { addr, version, term: entry.term, purpose });
        }
    }

    pub fn supply(&mut self, to: ServerId, is_confirmed: bool, load: Load, loaded: Loaded<'_>) {
        let supply = match loaded.content() {
            Some(Some(content)) if !is_confirmed => Supply::Unconfirmed(content),
            Some(content) => Supply::Confirmed(content),
            None => Supply::Nothing,
        };
        self.tell_partner(to, &PeerMessage::Supply(load.addr, load.version, supply));
    }
}
