//! How a shard goes on when the only disk that was in sync is gone, old or incomplete.
//!
//! A whole disk that reaches the floor has every acknowledged write, and leads as it is. Without
//! one, an operator accepts a loss, and each block gets its newest version on any disk that is left.

use onecopy_protocol::guard::Guard;
use onecopy_wire::inspect::{Duty, ShardStatus};
use onecopy_wire::map::{ClusterMap, Servers, ShardEntry};
use onecopy_wire::{ServerId, ShardId, Version};
use serde::{Deserialize, Serialize};

/// What a running server has of a shard. The default is an unknown part, as a former holder's is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    /// How far it has got, if the copy is complete.
    pub position: Option<Version>,
    /// It has never been given any of the shard.
    pub is_blank: bool,
    /// It knows of a write or a block that it has lost.
    pub has_lost_some: bool,
}

impl From<&ShardStatus> for Holding {
    fn from(status: &ShardStatus) -> Self {
        let has_lost_some = status.duty == Duty::Behind || status.damage.damaged > 0;
        Self { position: status.position, is_blank: status.is_blank, has_lost_some }
    }
}

impl Holding {
    /// Nothing says how much an incomplete copy lacks, so it beats only a blank one.
    fn has_more_than(self, other: Self) -> bool {
        let is_further = self.position.zip(other.position).is_some_and(|(own, its)| own > its);
        !self.is_blank && (other.is_blank || is_further)
    }
}

/// Who takes a shard over, and with what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The shard.
    pub shard: ShardId,
    /// The server that is to lead.
    pub heir: ServerId,
    /// What it leads with.
    pub source: Source,
}

/// Where an heir's blocks come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// Its own disk, which has every acknowledged write.
    WholeDisk {
        /// How far that has got.
        position: Version,
    },
    /// Every holder's disk. Acknowledged writes may be lost, and unanswered ones appear.
    Merge {
        /// The holders that do not answer, and whose disks are given up.
        without: Vec<ServerId>,
    },
}

impl Succession {
    /// For a shard that had only `server` in sync. No acknowledged write is past `floor`.
    /// `holding` gives nothing for a server that does not answer.
    pub fn choose(
        (entry, servers): (&ShardEntry, &Servers),
        server: ServerId,
        floor: Version,
        holding: impl Fn(ServerId) -> Option<Holding>,
    ) -> Self {
        let left_out = servers.by_id.keys().copied().filter(|&id| entry.may_have_left_out(id));
        let listed = [server, entry.partner_of(server)].into_iter().chain(entry.newcomer);
        let unlisted = entry.unlisted(servers);
        let (mut left, mut without) = (Vec::new(), Vec::new());
        for id in listed.chain(entry.former.iter()).chain(left_out) {
            // No merge asks an absent server that the list has left out.
            match holding(id).filter(|_| !entry.may_have_left_out(id) || unlisted.contains(&id)) {
                Some(it) => left.push((id, it)),
                None => without.push(id),
            }
        }
        let whole = left.iter().find_map(|&(id, it)| {
            Some((
                id,
                it.position.filter(|&at| {
                    at >= floor && reaches_every_write(entry, at) && !it.has_lost_some
                })?,
            ))
        });
        if let Some((heir, position)) = whole.filter(|_| Guard::WholeDiskLeads.holds()) {
            return Self { shard: entry.shard, heir, source: Source::WholeDisk { position } };
        }
        // Any heir ends with the same blocks. The fuller of the pair has the fewest to fetch.
        let fullest = left.into_iter().reduce(|best, (id, it)| {
            if entry.home.contains(&id) && it.has_more_than(best.1) { (id, it) } else { best }
        });
        let heir = fullest.map_or(entry.partner_of(server), |(id, _)| id);
        Self { shard: entry.shard, heir, source: Source::Merge { without } }
    }

    /// For the shards that only a lost `server` held, with no look at the other disks. Each merge
    /// then waits for them all.
    pub fn all_without(map: &ClusterMap, server: ServerId) -> Vec<Self> {
        let held = map.shards.iter().filter(|it| it.mirror.is_none() && it.has_in_sync(server));
        Vec::from_iter(held.map(|entry| Self {
            shard: entry.shard,
            heir: entry.partner_of(server),
            source: Source::Merge { without: vec![server] },
        }))
    }

    /// Whether nothing is lost.
    pub fn is_whole(&self) -> bool {
        matches!(self.source, Source::WholeDisk { .. })
    }

    /// Whether no unanswered write can appear either. A disk of an earlier term may have one that
    /// the last primary's reads have shown to be absent, though that primary acknowledged nothing.
    pub fn is_exact(&self, map: &ClusterMap) -> bool {
        let start = map.shards[self.shard.0 as usize].start;
        matches!(self.source, Source::WholeDisk { position } if position >= start)
    }

    /// The servers whose disks it gives up.
    pub fn given_up(&self) -> &[ServerId] {
        match &self.source {
            Source::WholeDisk { .. } => &[],
            Source::Merge { without } => without,
        }
    }
}

/// Whether a complete disk at `position` is known to have had every acknowledged write.
pub(super) fn reaches_every_write(entry: &ShardEntry, position: Version) -> bool {
    // An accepted loss clears the floor, and no disk is whole again until its heir has led.
    entry.has_witnessed_floor() && position >= entry.floor.max(entry.loss_accepted_below)
}

#[cfg(test)]
mod tests {
    use onecopy_wire::map::{Change, Proposal, ServerInfo};
    use onecopy_wire::{Incarnation, Member};

    use super::*;
    use crate::{Action, MapState, Order, Refusal};

    const LOST: ServerId = ServerId(0);
    const FLOOR: Version = Version(10);

    /// Server 0 leads alone. Server 1 is its partner, 2 the newcomer and 3 a former holder.
    fn moving() -> MapState {
        let mut entry = ShardEntry {
            primary: Some(Member { server: LOST, incarnation: Incarnation(1) }),
            newcomer: Some(ServerId(2)),
            floor: FLOOR,
            ..ShardEntry::unformed(ShardId(0), [LOST, ServerId(1)])
        };
        entry.former.push_front(ServerId(3));
        entry.begin_membership();
        let mut map = ClusterMap { shards: vec![entry], ..ClusterMap::default() };
        map.servers.by_id.extend((0..4).map(|id| (ServerId(id), ServerInfo::default())));
        MapState::new(map)
    }

    fn at(position: u64) -> Option<Holding> {
        Some(Holding { position: Some(Version(position)), ..Holding::default() })
    }

    fn choose(state: &MapState, disks: [Option<Holding>; 4]) -> Succession {
        let (entry, servers) = (&state.map().shards[0], &state.map().servers);
        let server = entry.primary.unwrap().server;
        Succession::choose((entry, servers), server, entry.floor, |id| disks[id.0 as usize])
    }

    fn accept(state: &mut MapState, succession: Succession) -> Result<ShardEntry, Refusal> {
        let action = Action::AcceptLoss { server: LOST, successions: vec![succession] };
        state.execute(&Order { id: 1, basis: state.basis(&action), action }, 0)?;
        Ok(state.map().shards[0])
    }

    #[test]
    fn a_whole_disk_leads_and_otherwise_every_disk_that_answers_is_merged() {
        let blank = Some(Holding { is_blank: true, ..Holding::default() });
        let damaged = at(10).map(|it| Holding { has_lost_some: true, ..it });
        let kinds = [None, at(10), at(9), Some(Holding::default()), blank, damaged];
        for case in 0..kinds.len().pow(4) {
            let picks = [0, 1, 2, 3].map(|id| case / kinds.len().pow(id) % kinds.len());
            let mut state = moving();
            let succession = choose(&state, picks.map(|it| kinds[it]));
            let (heir, entry) = (succession.heir, accept(&mut state, succession).unwrap());
            assert!(entry.has_in_sync(heir) && entry.home.contains(&heir), "{picks:?}");
            if picks.contains(&1) {
                assert_eq!((picks[heir.0 as usize], entry.awaits_merge), (1, false), "{picks:?}");
                assert_eq!((entry.floor, entry.loss_accepted_below), (FLOOR, Version::ZERO));
            } else if picks != [0; 4] {
                let sources = entry.sources_of(heir, &state.map().servers);
                let mut used = Vec::from_iter(sources.filter(|_| entry.awaits_merge).chain([heir]));
                used.sort();
                let answered = (0..4).filter(|&id| picks[id as usize] != 0).map(ServerId);
                assert_eq!(used, Vec::from_iter(answered), "{picks:?}");
            }
        }
    }

    #[test]
    fn a_disk_that_the_floor_has_passed_meanwhile_does_not_lead() {
        let mut state = moving();
        let succession = choose(&state, [None, at(10), None, None]);
        let change = Change::Floor(FLOOR.next());
        let revision = state.map().shards[0].revision;
        state.propose(&[Proposal { shard: ShardId(0), revision, change }], 0);
        assert_eq!(accept(&mut state, succession), Err(Refusal::Stale));
    }

    #[test]
    fn no_disk_is_whole_against_the_floor_of_an_earlier_release() {
        let disks = [None, at(10), None, None];
        let (whole, mut map) = (choose(&moving(), disks), moving().map().clone());
        map.shards[0].revision = 7;
        let mut converted = MapState::new(map);
        assert!(whole.is_whole() && !choose(&converted, disks).is_whole());
        assert_eq!(accept(&mut converted, whole), Err(Refusal::Stale));
    }

    #[test]
    fn no_disk_passes_for_whole_while_a_merge_is_unfinished() {
        let (mut state, disks) = (moving(), [at(9), at(8), at(7), None]);
        let succession = choose(&state, disks);
        assert_eq!(accept(&mut state, succession).unwrap().floor, Version::ZERO);
        assert!(!choose(&state, disks).is_whole());
    }
}
