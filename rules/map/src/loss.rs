//! What an operator can do about a server or a disk that will not come back.

use onecopy_wire::map::{ClusterMap, GivenUp, MapUpdate, ShardEntry};
use onecopy_wire::{Incarnation, Member, ServerId, ShardId, Version};
use serde::{Deserialize, Serialize};

use super::members::assert_stays_valid;
use super::{MapState, Refusal, set_members};
use onecopy_protocol::versions;

/// An incarnation that no process has. It stands in the map for whichever run leads next.
pub const NOBODY: Incarnation = Incarnation(u64::MAX);

/// The shards whose in-sync set has a given server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossReport {
    /// Those whose other member holds every acknowledged write.
    pub survived: Vec<ShardId>,
    /// Those that have no other member, so that acknowledged writes go with its disk.
    pub at_risk: Vec<ShardId>,
}

impl LossReport {
    /// What losing `server` would mean. Changes nothing.
    pub fn of(map: &ClusterMap, server: ServerId) -> Result<Self, Refusal> {
        if !map.shards.iter().any(|entry| entry.home.contains(&server)) {
            return Err(Refusal::NoSuchServer(server));
        }
        let mut report = Self::default();
        for entry in &map.shards {
            if entry.in_sync().any(|member| member.server == server) {
                match entry.mirror {
                    Some(_) => report.survived.push(entry.shard),
                    None => report.at_risk.push(entry.shard),
                }
            }
        }
        Ok(report)
    }
}

impl MapState {
    pub(super) fn declare_lost(
        &mut self,
        server: ServerId,
        accept_loss: bool,
        unix_seconds: u64,
        update: &mut MapUpdate,
    ) -> Result<LossReport, Refusal> {
        let report = LossReport::of(&self.map, server)?;
        for shard in report.survived.iter().chain(&report.at_risk) {
            let entry = &mut self.map.shards[shard.0 as usize];
            let survivor = entry.in_sync().find(|member| member.server != server);
            match survivor {
                Some(survivor) => set_members(entry, survivor, None, Version::ZERO, unix_seconds),
                None if accept_loss => {
                    start_over(entry, entry.partner_of(server), false, unix_seconds)
                }
                None => continue,
            }
            update.shards.push(*entry);
        }
        Ok(report)
    }

    pub(super) fn prefer_partners(
        &mut self,
        server: ServerId,
        shards: &[ShardId],
        unix_seconds: u64,
        update: &mut MapUpdate,
    ) -> Result<LossReport, Refusal> {
        let mut report = LossReport::of(&self.map, server)?;
        report.at_risk.retain(|shard| shards.contains(shard));
        for shard in &report.at_risk {
            let entry = &mut self.map.shards[shard.0 as usize];
            start_over(entry, entry.partner_of(server), true, unix_seconds);
            update.shards.push(*entry);
        }
        Ok(report)
    }

    /// A holder that is left takes the place of a partner that is given up, as a merge always
    /// waits for the partner. Moves later part the two, if they should not share a shard.
    pub(super) fn give_up_holders(
        &mut self,
        server: ServerId,
        shards: &[ShardId],
        holders: &[ServerId],
        update: &mut MapUpdate,
    ) -> Result<LossReport, Refusal> {
        let mut report = LossReport::of(&self.map, server)?;
        report.at_risk.retain(|shard| shards.contains(shard));
        for shard in &report.at_risk {
            let entry = &mut self.map.shards[shard.0 as usize];
            let old = *entry;
            entry.newcomer.take_if(|id| holders.contains(id));
            holders.iter().for_each(|&id| entry.former.remove(id));
            // An overflowed list must still name one for the partner's place, and one for a check to release.
            let mut unlisted =
                entry.unlisted(&self.map.servers).into_iter().filter(|id| !holders.contains(id));
            while entry.former.iter().count() < 2 && entry.former.has_overflowed {
                match unlisted.next() {
                    Some(id) => entry.former.push_front(id),
                    None => entry.former.has_overflowed = false,
                }
            }
            if holders.contains(&entry.partner_of(server))
                && let Some(other) = entry.newcomer.take().or(entry.former.iter().next())
            {
                entry.former.remove(other);
                entry.home = [server, other];
            }
            entry.revision += 1;
            assert_stays_valid(&old, entry);
            update.shards.push(*entry);
        }
        self.banish(holders.iter().copied(), update);
        Ok(report)
    }

    pub(super) fn accept_disk_loss(
        &mut self,
        server: ServerId,
        alone: &[ShardId],
        unix_seconds: u64,
        update: &mut MapUpdate,
    ) -> Result<LossReport, Refusal> {
        let report = LossReport::of(&self.map, server)?;
        for shard in &report.at_risk {
            let entry = &mut self.map.shards[shard.0 as usize];
            start_over(entry, server, !alone.contains(shard), unix_seconds);
            update.shards.push(*entry);
        }
        Ok(report)
    }
}

/// Opens a term in which `server` may lead with whatever its disk holds. If it `merges`, it first
/// adds what only the shard's other disks have.
fn start_over(entry: &mut ShardEntry, server: ServerId, merges: bool, unix_seconds: u64) {
    // The term must rise even if the same placeholder is already there.
    entry.primary = None;
    let lost = versions::past_loss(entry.start.max(entry.floor));
    set_members(entry, Member { server, incarnation: NOBODY }, None, lost, unix_seconds);
    entry.floor = Version::ZERO;
    entry.loss_accepted_below = entry.start;
    entry.awaits_merge = merges;
}

/// A server is about to lead with its disk at `position`. If it is the heir of an accepted loss and
/// has not merged, later writes are given up, and no later merge may bring them back.
pub(super) fn note_heir(entry: &mut ShardEntry, position: Version) {
    if !entry.awaits_merge && entry.primary.is_some_and(|it| it.incarnation == NOBODY) {
        let lost = GivenUp { above: position, below: entry.loss_accepted_below };
        entry.given_up = entry.given_up.and(lost);
    }
}
