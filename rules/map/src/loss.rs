//! What an operator can do about a server or a disk that will not come back.

use std::collections::BTreeSet;

use onecopy_wire::map::{ClusterMap, MapUpdate, Servers, ShardEntry};
use onecopy_wire::{Incarnation, Member, ServerId, ShardId, Version};
use serde::{Deserialize, Serialize};

use super::members::assert_stays_valid;
use super::succession::reaches_every_write;
use super::{MapState, Refusal, Source, Succession, set_members};
use onecopy_protocol::versions;

/// An incarnation that no process has. It stands in the map for whichever run leads next.
pub const NOBODY: Incarnation = Incarnation(u64::MAX);

/// The shards whose in-sync set has a given server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossReport {
    /// Those of which another disk holds every acknowledged write.
    pub survived: Vec<ShardId>,
    /// The others, whose acknowledged writes may go with its disk.
    pub at_risk: Vec<ShardId>,
}

impl LossReport {
    /// What losing `server` would mean, as far as the map shows. Changes nothing.
    pub fn of(map: &ClusterMap, server: ServerId) -> Result<Self, Refusal> {
        let is_known = map.servers.by_id.contains_key(&server);
        let has_shards =
            map.shards.iter().any(|it| it.involves(server) || is_known && it.may_be_on(server));
        // Until it is drained, even one with no shard holds an upgrade back.
        let is_member = is_known && !map.servers.is_draining(server);
        if !has_shards && !is_member {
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

    /// The same, where `successions` have found whole disks.
    pub fn given(mut self, successions: &[Succession]) -> Self {
        let is_whole = |shard| successions.iter().any(|it| it.shard == shard && it.is_whole());
        self.survived.extend(self.at_risk.extract_if(.., |shard| is_whole(*shard)));
        self.survived.sort();
        self
    }
}

impl MapState {
    pub(super) fn declare_lost(
        &mut self,
        (server, epoch): (ServerId, u64),
        successions: &[Succession],
        unix_seconds: u64,
        update: &mut MapUpdate,
    ) -> Result<LossReport, Refusal> {
        let mirrored = LossReport::of(&self.map, server)?.survived;
        let report = self.pass_on(server, successions, unix_seconds, update)?;
        for shard in mirrored {
            let entry = &mut self.map.shards[shard.0 as usize];
            let survivor = entry.in_sync().find(|it| it.server != server).expect("it is mirrored");
            entry.revision += 1;
            set_members(entry, survivor, None, Version::ZERO, unix_seconds);
            update.shards.push(*entry);
        }
        self.mark_given_up_absent(successions, update);
        self.note_lost(server, epoch, update);
        self.awaited.0.remove(&server);
        Ok(report)
    }

    pub(super) fn accept_loss(
        &mut self,
        server: ServerId,
        successions: &[Succession],
        unix_seconds: u64,
        update: &mut MapUpdate,
    ) -> Result<LossReport, Refusal> {
        let report = self.pass_on(server, successions, unix_seconds, update)?;
        self.mark_given_up_absent(successions, update);
        Ok(report)
    }

    /// Gives shards that had only `server` in sync to their heirs, all or none.
    fn pass_on(
        &mut self,
        server: ServerId,
        successions: &[Succession],
        unix_seconds: u64,
        update: &mut MapUpdate,
    ) -> Result<LossReport, Refusal> {
        let report = LossReport::of(&self.map, server)?;
        let mut open = BTreeSet::from_iter(&report.at_risk);
        let applies = |it: &Succession| {
            open.remove(&it.shard) && fits(&self.map.shards[it.shard.0 as usize], it)
        };
        if !successions.iter().all(applies) {
            return Err(Refusal::Stale);
        }
        if successions.iter().any(|it| !it.is_whole()) {
            self.doubt_snapshots(update);
            self.outdate_stranded();
        }
        for succession @ &Succession { shard, heir, ref source } in successions {
            let entry = &mut self.map.shards[shard.0 as usize];
            let old = *entry;
            seat(entry, heir);
            match source {
                &Source::WholeDisk { position } => open_term(entry, heir, position, unix_seconds),
                Source::Merge { without } => {
                    start_over(entry, heir, without, &self.map.servers, unix_seconds);
                }
            }
            self.awaited.0.retain(|id, _| !succession.given_up().contains(id));
            assert_stays_valid(&old, entry);
            update.shards.push(*entry);
        }
        Ok(report.given(successions))
    }

    /// Otherwise a move would give such a server the shard again, and the merge would wait for it.
    fn mark_given_up_absent(&mut self, successions: &[Succession], update: &mut MapUpdate) {
        let merges =
            successions.iter().filter(|it| self.map.shards[it.shard.0 as usize].awaits_merge);
        let given_up = Vec::from_iter(merges.flat_map(Succession::given_up).copied());
        if !given_up.is_empty() {
            self.mark_absent(&given_up, update);
        }
    }
}

/// A floor changes no revision, so it may have passed a disk since the operator looked.
fn fits(entry: &ShardEntry, succession: &Succession) -> bool {
    entry.may_be_on(succession.heir)
        && !matches!(succession.source, Source::WholeDisk { position } if !reaches_every_write(entry, position))
}

/// Only one of the pair can lead, so any other heir takes the second's place, as a move would.
fn seat(entry: &mut ShardEntry, heir: ServerId) {
    if !entry.home.contains(&heir) {
        entry.newcomer.take_if(|id| *id == heir);
        entry.former.remove(heir);
        entry.former.push_front(std::mem::replace(&mut entry.home[1], heir));
    }
}

fn open_term(entry: &mut ShardEntry, heir: ServerId, past: Version, unix_seconds: u64) {
    // The term must rise even if the same placeholder is already there.
    (entry.primary, entry.awaits_merge) = (None, false);
    entry.begin_membership();
    set_members(entry, Member { server: heir, incarnation: NOBODY }, None, past, unix_seconds);
}

/// Opens a term in which `heir` may lead with whatever it has, once it has merged the other disks.
fn start_over(
    entry: &mut ShardEntry,
    heir: ServerId,
    without: &[ServerId],
    servers: &Servers,
    unix_seconds: u64,
) {
    // See `versions::last_served`.
    if entry.floor >= entry.start || !entry.has_witnessed_floor() {
        entry.term.0 += 1;
    }
    open_term(entry, heir, versions::past_loss(entry.start.max(entry.floor)), unix_seconds);
    entry.floor = Version::ZERO;
    entry.loss_accepted_below = entry.start;
    entry.awaits_merge = entry.sources_of(heir, servers).any(|id| !without.contains(&id));
    if entry.awaits_merge {
        drop_holders(entry, heir, without, servers);
    }
}

/// A merge waits for every holder in the entry. One that is left takes the place of a partner that
/// is dropped. Moves later part the two, if they should not share a shard.
fn drop_holders(entry: &mut ShardEntry, heir: ServerId, holders: &[ServerId], servers: &Servers) {
    entry.newcomer.take_if(|id| holders.contains(id));
    holders.iter().for_each(|&id| entry.former.remove(id));
    // An overflowed list must still name one for the partner's place, and one for a check to release.
    let mut unlisted = entry.unlisted(servers).into_iter().filter(|id| !holders.contains(id));
    while entry.former.iter().count() < 2 && entry.former.has_overflowed {
        match unlisted.next() {
            Some(id) => entry.former.push_front(id),
            None => entry.former.has_overflowed = false,
        }
    }
    if holders.contains(&entry.partner_of(heir))
        && let Some(other) = entry.newcomer.take().or(entry.former.iter().next())
    {
        entry.former.remove(other);
        entry.home = [heir, other];
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::map::ServerInfo;

    use super::*;

    #[test]
    fn a_server_with_no_shard_can_be_declared_lost_until_it_is_drained() {
        let (mut map, server) = (ClusterMap::default(), ServerId(2));
        assert!(LossReport::of(&map, server).is_err());
        for is_draining in [false, true] {
            map.servers.by_id.insert(server, ServerInfo { is_draining, ..ServerInfo::default() });
            assert_eq!(LossReport::of(&map, server).is_err(), is_draining);
        }
    }
}
