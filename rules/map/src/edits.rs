//! What the rules did to the map, as values that can be put in place without running any rule.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::clones::Cloned;
use onecopy_wire::map::{
    Change, MapUpdate, Proposal, ServerInfo, Servers, ShardEntry, Volume, Volumes,
};
use onecopy_wire::rewrite::Rewrite;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Member, NodeId, Serial, ServerId, ShardId, Version, VolumeId};
use serde::{Deserialize, Serialize};

use super::{
    Counter, Cuts, Doubt, MapState, Order, Outcome, RECEIPTS, Refusal, Stranded, moves, raise_floor,
};
use crate::space::Survey;

/// A new value for one part of a [`MapState`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapEdit {
    /// Raises a shard's floor. Its revision stays.
    Floor {
        /// The shard.
        shard: ShardId,
        /// The least that its floor is from now on.
        floor: Version,
        /// Whether `awaits_merge` ends.
        ends_merge: bool,
    },
    /// Replaces a shard's entry.
    Shard {
        /// The new one.
        entry: Box<ShardEntry>,
        /// The floor that the rules judged by, which no revision vouches for.
        floor_read: Version,
    },
    /// Sets every shard's `generation`. Their revisions stay.
    Generation(u64),
    /// Changes the list of volumes.
    Volumes {
        /// Its new revision.
        revision: u64,
        /// The highest id ever given out.
        last_id: VolumeId,
        /// Those that are new or changed.
        changed: Vec<Volume>,
        /// Those that are gone.
        removed: Vec<VolumeId>,
    },
    /// Changes the list of servers, from which none is ever removed.
    Servers {
        /// Its new revision.
        revision: u64,
        /// Those that are new or changed.
        changed: Vec<(ServerId, ServerInfo)>,
    },
    /// Adds a revoked credential.
    Revoked(Serial),
    /// Replaces the members that may not be in sync.
    Lost(BTreeSet<Member>),
    /// Keeps the outcome of the order with this id.
    Receipt(u64, Box<Outcome>),
    /// Drops this many of the oldest receipts.
    ExpiredReceipts(usize),
    /// Raises the cluster's version.
    Version(ClusterVersion),
    /// Keeps or forgets the node that detached from a volume. Since version 6.
    Detacher(VolumeId, Option<NodeId>),
    /// Says whether and why a server is [awaited](MapState::awaited). Since version 6.
    Awaited(ServerId, Option<Doubt>),
    /// Keeps or forgets a volume's stranded clients. Since version 7.
    Stranded(VolumeId, Option<Stranded>),
    /// Adds, replaces or removes a volume's snapshot, by its id. The volumes' revision rises by an
    /// edit of its own. Since version 7.
    Snapshot(VolumeId, VolumeId, Option<Snapshot>),
    /// Replaces or removes what is known of a volume's rewrite, in the same way. Since version 7.
    Rewrite(VolumeId, Option<Box<Rewrite>>),
    /// Says whether and how a volume is a clone. The same holds for the revision. Since version 7.
    Cloned(VolumeId, Option<Cloned>),
    /// Keeps or forgets what a replica's rounds go on from. Since version 8.
    Cuts(VolumeId, Option<Box<Cuts>>),
    /// Keeps or forgets how far a volume's engine has taken a counter. Since version 8.
    Counter(VolumeId, Option<Counter>),
}

impl MapState {
    /// Runs the rules on `proposals` and then on `orders`, and changes nothing. Returns the edits
    /// that they come to, and what becomes of each order.
    pub fn decide(
        &self,
        proposals: &[Proposal],
        orders: &[Order],
        survey: Option<Survey>,
        unix_seconds: u64,
    ) -> (Vec<MapEdit>, Vec<Result<Outcome, Refusal>>) {
        assert!(orders.len() < RECEIPTS, "a batch must leave an earlier receipt to count from");
        let has_news = survey.as_ref().is_some_and(|it| it.is_news);
        if orders.is_empty()
            && !has_news
            && let Some(edits) = self.decide_floors(proposals)
        {
            return (edits, Vec::new());
        }
        let mut draft = self.clone();
        draft.reports = survey.map(|it| it.reports);
        draft.propose(proposals, unix_seconds);
        let execute = |order| draft.execute(order, unix_seconds).map(|(outcome, _)| outcome);
        let outcomes = orders.iter().map(execute).collect();
        let reports = draft.reports.take();
        if has_news {
            moves::plan(&mut draft.map, reports.as_deref(), &mut MapUpdate::default());
        }
        assert_follows(self, &draft);
        (self.edits_to(&draft), outcomes)
    }

    /// `None` unless all are floors. Every write waits for one, so they cost no copy of the map.
    fn decide_floors(&self, proposals: &[Proposal]) -> Option<Vec<MapEdit>> {
        let mut raised = BTreeMap::new();
        for &Proposal { shard, revision, change } in proposals {
            let Change::Floor(floor) = change else { return None };
            let entry = self.map.shards.get(shard.0 as usize);
            if let Some(before) = entry.filter(|it| it.revision == revision) {
                raise_floor(&mut raised.entry(shard).or_insert((before, *before)).1, floor);
            }
        }
        Some(raised.values().filter_map(|(before, after)| shard_edit(before, after)).collect())
    }

    /// The edits that turn it into `after`, which must descend from it.
    pub fn edits_to(&self, after: &Self) -> Vec<MapEdit> {
        let mut edits = shard_edits(&self.map.shards, &after.map.shards);
        edits.extend(volumes_edit(&self.map.volumes, &after.map.volumes));
        edits.extend(servers_edit(&self.map.servers, &after.map.servers));
        let revoked = after.map.revoked.difference(&self.map.revoked);
        edits.extend(revoked.copied().map(MapEdit::Revoked));
        edits.extend(self.bookkeeping_edits(after));
        debug_assert!(self.edited(&edits) == *after, "no kind of edit holds some change");
        edits
    }

    /// The edits that make it of [`Self::new`] with its [`crate::stored::ClusterMap`].
    pub fn edits_beyond_map(&self) -> impl Iterator<Item = MapEdit> {
        Self::default().bookkeeping_edits(self).into_iter()
    }

    fn bookkeeping_edits(&self, after: &Self) -> Vec<MapEdit> {
        let Self { map, lost, receipts, detachers, awaited, stranded, cuts, counters, reports: _ } =
            after;
        let detachers = changed_or_gone(&self.detachers.0, &detachers.0);
        let awaited = changed_or_gone(&self.awaited.0, &awaited.0);
        let stranded = changed_or_gone(&self.stranded.0, &stranded.0);
        let cuts = changed_or_gone(&self.cuts.0, &cuts.0);
        let counters = changed_or_gone(&self.counters.0, &counters.0);
        let [old, new] = [&self.map, map].map(|it| snapshots_by_id(&it.volumes));
        let snapshots = changed_or_gone(&old, &new);
        let rewrites = changed_or_gone(&self.map.volumes.rewrites.0, &map.volumes.rewrites.0);
        let clones = changed_or_gone(&self.map.volumes.clones.0, &map.volumes.clones.0);
        let lost = (self.lost != *lost).then(|| MapEdit::Lost(lost.clone()));
        let last = self.receipts.back().map(|(id, _)| id);
        let kept = receipts.iter().rposition(|(id, _)| Some(id) == last);
        let kept = kept.map_or(0, |index| index + 1);
        let expired = self.receipts.len() - kept;
        let added = receipts.range(kept..);
        let added = added.map(|(id, outcome)| MapEdit::Receipt(*id, outcome.clone().into()));
        added
            .chain((expired > 0).then_some(MapEdit::ExpiredReceipts(expired)))
            .chain(lost)
            .chain(detachers.map(|(id, node)| MapEdit::Detacher(id, node)))
            .chain((map.version != self.map.version).then_some(MapEdit::Version(map.version)))
            .chain(awaited.map(|(id, why)| MapEdit::Awaited(id, why)))
            .chain(stranded.map(|(id, it)| MapEdit::Stranded(id, it)))
            .chain(snapshots.map(|((of, id), it)| MapEdit::Snapshot(of, id, it.cloned())))
            .chain(rewrites.map(|(id, it)| MapEdit::Rewrite(id, it.map(Box::new))))
            .chain(clones.map(|(id, it)| MapEdit::Cloned(id, it)))
            .chain(cuts.map(|(id, it)| MapEdit::Cuts(id, it.map(Box::new))))
            .chain(counters.map(|(id, it)| MapEdit::Counter(id, it)))
            .collect()
    }

    fn edited(&self, edits: &[MapEdit]) -> Self {
        let mut state = self.clone();
        edits.iter().for_each(|edit| state.edit(edit.clone()));
        state
    }

    /// Puts a value in place. Logs hold edits, so what each kind does is fixed for good.
    pub fn edit(&mut self, edit: MapEdit) {
        let map = &mut self.map;
        match edit {
            MapEdit::Floor { shard, floor, ends_merge } => {
                let entry = &mut map.shards[shard.0 as usize];
                *entry = with_floor(entry, floor, ends_merge);
            }
            MapEdit::Shard { entry, .. } => map.shards[entry.shard.0 as usize] = *entry,
            MapEdit::Generation(generation) => {
                map.shards.iter_mut().for_each(|entry| entry.generation = generation);
            }
            MapEdit::Volumes { revision, last_id, changed, removed } => {
                (map.volumes.revision, map.volumes.last_id) = (revision, last_id);
                map.volumes.by_id.retain(|id, _| !removed.contains(id));
                map.volumes.by_id.extend(changed.into_iter().map(|it| (it.id, it)));
            }
            MapEdit::Servers { revision, changed } => {
                map.servers.revision = revision;
                map.servers.by_id.extend(changed);
            }
            MapEdit::Revoked(serial) => _ = map.revoked.insert(serial),
            MapEdit::Version(version) => map.version = version,
            MapEdit::Awaited(server, Some(why)) => _ = self.awaited.0.insert(server, why),
            MapEdit::Awaited(server, None) => _ = self.awaited.0.remove(&server),
            MapEdit::Lost(lost) => self.lost = lost,
            MapEdit::Detacher(id, Some(node)) => _ = self.detachers.0.insert(id, node),
            MapEdit::Detacher(id, None) => _ = self.detachers.0.remove(&id),
            MapEdit::Stranded(id, Some(it)) => _ = self.stranded.0.insert(id, it),
            MapEdit::Stranded(id, None) => _ = self.stranded.0.remove(&id),
            MapEdit::Snapshot(volume, id, new) => {
                let all = map.volumes.snapshots.0.entry(volume).or_default();
                let older = all.partition_point(|it| it.id < id);
                all.splice(older..all.partition_point(|it| it.id <= id), new);
                if all.is_empty() {
                    map.volumes.snapshots.0.remove(&volume);
                }
            }
            MapEdit::Rewrite(id, Some(it)) => _ = map.volumes.rewrites.0.insert(id, *it),
            MapEdit::Rewrite(id, None) => _ = map.volumes.rewrites.0.remove(&id),
            MapEdit::Cloned(id, Some(it)) => _ = map.volumes.clones.0.insert(id, it),
            MapEdit::Cloned(id, None) => _ = map.volumes.clones.0.remove(&id),
            MapEdit::Cuts(id, Some(it)) => _ = self.cuts.0.insert(id, *it),
            MapEdit::Cuts(id, None) => _ = self.cuts.0.remove(&id),
            MapEdit::Counter(id, Some(it)) => _ = self.counters.0.insert(id, it),
            MapEdit::Counter(id, None) => _ = self.counters.0.remove(&id),
            MapEdit::Receipt(id, outcome) => self.receipts.push_back((id, *outcome)),
            MapEdit::ExpiredReceipts(count) => drop(self.receipts.drain(..count)),
        }
    }
}

/// Checks what every watcher relies on. A broken rule then stops one leader, and reaches no log.
fn assert_follows(before: &MapState, after: &MapState) {
    let (before, after) = (&before.map, &after.map);
    assert_eq!(before.shards.len(), after.shards.len(), "the number of shards is fixed");
    for (old, new) in before.shards.iter().zip(&after.shards) {
        let is_same_term = (new.term, new.primary) == (old.term, old.primary);
        assert!(
            is_same_term && new.revision >= old.revision
                || new.term > old.term && new.revision > old.revision,
            "a new primary takes a later term and revision: {old:?} became {new:?}"
        );
    }
    assert!(after.volumes.revision > before.volumes.revision || after.volumes == before.volumes);
    assert!(after.servers.revision > before.servers.revision || after.servers == before.servers);
    assert!(after.volumes.last_id >= before.volumes.last_id, "no volume's id is used again");
    assert!(after.revoked.is_superset(&before.revoked), "no credential is restored");
    assert!(after.version >= before.version, "no upgrade is undone");
}

fn with_floor(entry: &ShardEntry, floor: Version, ends_merge: bool) -> ShardEntry {
    let awaits_merge = entry.awaits_merge && !ends_merge;
    ShardEntry { floor: entry.floor.max(floor), awaits_merge, ..*entry }
}

fn shard_edits(before: &[ShardEntry], after: &[ShardEntry]) -> Vec<MapEdit> {
    let pairs = || before.iter().zip(after).filter(|(old, new)| old != new);
    let attached = pairs().find(|(old, new)| old.generation != new.generation);
    let generation = attached.map(|(_, new)| new.generation);
    let generation = generation.filter(|&it| after.iter().all(|entry| entry.generation == it));
    let edits = pairs().filter_map(|(old, new)| {
        shard_edit(&ShardEntry { generation: generation.unwrap_or(old.generation), ..*old }, new)
    });
    generation.map(MapEdit::Generation).into_iter().chain(edits).collect()
}

fn shard_edit(before: &ShardEntry, after: &ShardEntry) -> Option<MapEdit> {
    let ShardEntry { shard, floor, .. } = *after;
    let ends_merge = before.awaits_merge && !after.awaits_merge;
    (before != after).then(|| match with_floor(before, floor, ends_merge) == *after {
        true => MapEdit::Floor { shard, floor, ends_merge },
        false => MapEdit::Shard { entry: Box::new(*after), floor_read: before.floor },
    })
}

fn volumes_edit(before: &Volumes, after: &Volumes) -> Option<MapEdit> {
    (before != after).then(|| MapEdit::Volumes {
        revision: after.revision,
        last_id: after.last_id,
        changed: changed(&before.by_id, &after.by_id).map(|(_, volume)| volume).collect(),
        removed: before.by_id.keys().copied().filter(|id| !after.by_id.contains_key(id)).collect(),
    })
}

fn snapshots_by_id(volumes: &Volumes) -> BTreeMap<(VolumeId, VolumeId), &Snapshot> {
    let lists = volumes.snapshots.0.iter();
    lists.flat_map(|(&volume, all)| all.iter().map(move |it| ((volume, it.id), it))).collect()
}

fn servers_edit(before: &Servers, after: &Servers) -> Option<MapEdit> {
    (before != after).then(|| MapEdit::Servers {
        revision: after.revision,
        changed: changed(&before.by_id, &after.by_id).collect(),
    })
}

fn changed<K: Copy + Ord, V: Clone + PartialEq>(
    before: &BTreeMap<K, V>,
    after: &BTreeMap<K, V>,
) -> impl Iterator<Item = (K, V)> {
    let changed = after.iter().filter(|&(key, value)| before.get(key) != Some(value));
    changed.map(|(key, value)| (*key, value.clone()))
}

fn changed_or_gone<K: Copy + Ord, V: Clone + PartialEq>(
    before: &BTreeMap<K, V>,
    after: &BTreeMap<K, V>,
) -> impl Iterator<Item = (K, Option<V>)> {
    let gone = before.keys().filter(|key| !after.contains_key(key)).map(|&key| (key, None));
    gone.chain(changed(before, after).map(|(key, value)| (key, Some(value))))
}
