//! Gives another server a block that is damaged there, whatever this one is to the shard now.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{PeerMessage, Supply};
use onecopy_wire::version::{ClusterVersion, Since};
use onecopy_wire::{ServerId, ShardId, Version};

use crate::disk::{Cause, Condition, Loaded};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::repair::search::Wanted;

const TELLS_OF_ERRORS: ClusterVersion = ClusterVersion(8);

impl Cx<'_> {
    pub fn on_want(&mut self, entry: &ShardEntry, to: ServerId, (addr, version): Wanted) {
        let condition = self.disk.condition(entry.shard, addr);
        let purpose = if let Some(replaced) = self.replaced(entry, (addr, version)) {
            Purpose::SupplyReplaced { to, is_confirmed: !replaced.is_unconfirmed }
        } else if self.has_missed(entry, (addr, version))
            || self.will_miss(entry, to, (addr, version))
        {
            let missed = PeerMessage::supply(entry.shard, (addr, version), Supply::Missed);
            return self.tell_partner(entry.shard, to, &missed);
        } else if self.disk.version(entry.shard, addr) != version || self.is_ahead_of(entry) {
            return self.tell_partner(
                entry.shard,
                to,
                &PeerMessage::supply(entry.shard, (addr, version), Supply::Nothing),
            );
        } else if condition.is_disputed() {
            return self.tell_partner(
                entry.shard,
                to,
                &PeerMessage::supply(entry.shard, (addr, version), Supply::Disputed),
            );
        } else {
            Purpose::Supply { to, is_confirmed: !condition.is_unconfirmed }
        };
        // A search asks again each second, however slow this disk is. One answer serves all its rounds.
        let (load, work) = (Load::of(entry, addr, version, purpose), &self.host.work);
        if !work.is_swamped() && !work.is_loading(|it| *it == load) {
            self.load(load);
        }
    }

    pub fn supply_of<'a>(&self, shard: ShardId, it: Loaded<'a>, is_confirmed: bool) -> Supply<'a> {
        match it.content() {
            Some(Some(content)) if !is_confirmed => {
                Supply::Unconfirmed(Since(self.disk.partner_in_format_1(shard)), content)
            }
            Some(content) => Supply::Confirmed(content),
            None if matches!(it, Loaded::Unreadable) && self.host.version >= TELLS_OF_ERRORS => {
                Supply::Unreadable
            }
            None => Supply::Nothing,
        }
    }

    /// The condition of a version that this disk has only from before a write replaced it.
    pub fn replaced(&self, entry: &ShardEntry, (addr, version): Wanted) -> Option<Condition> {
        let flaw = self.disk.condition(entry.shard, addr).flaw;
        let is_gone = self.disk.version(entry.shard, addr) != version
            || flaw.is_some_and(|flaw| flaw.cause == Cause::Missing);
        let may_supply = is_gone && !self.is_ahead_of(entry) && Guard::ReplacedIsSupplied.holds();
        may_supply.then(|| self.disk.replaced(entry.shard, addr, version))?
    }

    /// Whether this disk never got a version of format 1, as opposed to having lost it. One that
    /// has replaced another, or has been salvaged, cannot tell.
    pub fn has_missed(&self, entry: &ShardEntry, (addr, version): Wanted) -> bool {
        self.disk.was_converted(entry.shard)
            && match self.disk.version(entry.shard, addr) {
                // A resync leaves it missing after any failed read or late answer.
                own if own == version => self.is_missing(entry, (addr, version)),
                Version::ZERO => true,
                own => own < version || self.disk.condition(entry.shard, addr).is_unconfirmed,
            }
    }

    /// Whether it has a later write than the primary that asks, which a resync will undo.
    fn will_miss(&self, entry: &ShardEntry, asker: ServerId, (addr, version): Wanted) -> bool {
        entry.primary.is_some_and(|it| it.server == asker)
            && !entry.in_sync().any(|it| it == self.host.me)
            && self.disk.was_converted(entry.shard)
            && !self.is_ahead_of(entry)
            && self.disk.version(entry.shard, addr) > version
    }

    /// Whether this disk was told of that version, and has no bytes of it.
    pub fn is_missing(&self, entry: &ShardEntry, (addr, version): Wanted) -> bool {
        let flaw = self.disk.condition(entry.shard, addr).flaw;
        self.disk.version(entry.shard, addr) == version
            && flaw.is_some_and(|flaw| flaw.cause == Cause::Missing)
            && self.replaced(entry, (addr, version)).is_none()
    }

    /// Coordinators that have forgotten a term give its versions to other bytes.
    fn is_ahead_of(&self, entry: &ShardEntry) -> bool {
        self.disk.state(entry.shard).is_ahead_of(entry)
    }
}
