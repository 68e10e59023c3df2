//! Makes a map from a backup and from what the servers' disks hold, when no later one is left.
//!
//! The result starts a new history, so no disk or process that was not surveyed can join it.

mod clones;
mod shards;
mod snapshots;
mod volumes;

use std::collections::{BTreeMap, BTreeSet};

use onecopy_protocol::guard::Guard;
use onecopy_wire::history::{HistoryId, MapMark};
use onecopy_wire::map::{ClusterMap, ShardEntry, Standing};
use onecopy_wire::nominees::Nominees;
use onecopy_wire::version::{ClusterVersion, Since};
use onecopy_wire::{ServerId, ShardId, Term, Version, VolumeId};
use serde::{Deserialize, Serialize};

use self::shards::Copies;
use crate::last_known::LastKnown;
use onecopy_protocol::known_map::{merge_entry, merge_volumes};

/// What a stopped server's directory holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Whose it is.
    pub server: ServerId,
    /// The history of its data, if the directory still says.
    pub history: Option<HistoryId>,
    /// The last epoch that it ran in, if the directory still says.
    pub epoch: Option<u64>,
    /// How far it has seen the map, if the directory still says.
    pub mark: Option<MapMark>,
    /// What it last knew of the map, as far as the directory still says.
    #[serde(default)]
    pub known: LastKnown,
    /// The highest id of a volume that it stores.
    pub last_volume: VolumeId,
    /// The shards that it has anything of.
    pub shards: BTreeMap<ShardId, ShardCopy>,
    /// It has lost every shard's state, as when a disk tier outlives its flash.
    #[serde(default)]
    pub has_only_blocks: bool,
    /// Where the plans begin that were applied to it since it last ran.
    #[serde(default)]
    pub plans: Vec<MapMark>,
    /// How far its host has noted that each shard got. An older copy of a disk is behind that.
    #[serde(default)]
    pub noted: BTreeMap<ShardId, Version>,
    /// The version that its files may be in.
    #[serde(default)]
    pub version: ClusterVersion,
}

impl Survey {
    /// If `history` began with these blocks, it is as a disk that has been down since then.
    pub fn seen_from(&self, history: Option<HistoryId>) -> Self {
        let mark = self.plans.iter().copied().find(|it| Some(it.history) == history);
        match mark.filter(|_| !self.shards.is_empty()) {
            Some(MapMark { epoch, .. }) => {
                let (epoch, known) = (Some(epoch.id), self.known.lasting());
                Self { history, epoch, mark, known, ..self.clone() }
            }
            None => self.clone(),
        }
    }
}

/// One disk's copy of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCopy {
    /// Whether it holds every write up to its position.
    pub complete: bool,
    /// The last term that it led or followed in.
    pub term: Term,
    /// Its last write.
    pub position: Version,
    /// The writes whose bytes a crash kept from landing.
    #[serde(default)]
    pub torn: Vec<Version>,
    /// The writes that it cannot read, and that may or may not have been acknowledged.
    #[serde(default)]
    pub unreadable: Vec<Version>,
    /// If it is not complete, the highest versions that it has.
    #[serde(default)]
    pub latest: Vec<Version>,
    /// The last version of a block that a merge brought it, and that its own history has skipped.
    /// It is past the position if that merge was cut short.
    #[serde(default)]
    pub merged: Version,
    /// The last version that a node has shown it to lack.
    #[serde(default)]
    pub lost: Version,
    /// The last write of an unsealed commit that it has dropped, as one of its blocks was spoiled.
    #[serde(default)]
    pub left_out: Since<6, Version>,
    /// For each volume, the size that takes in its last block with bytes.
    pub ends: BTreeMap<VolumeId, u64>,
    /// The ids under which it has a snapshot's marker.
    #[serde(default)]
    pub snapshots: Since<7, BTreeSet<VolumeId>>,
    /// The clones whose marker it has.
    #[serde(default)]
    pub clones: Since<7, BTreeSet<VolumeId>>,
    /// Whom it last proposed as its mirror. An earlier release's survey does not say.
    #[serde(default)]
    pub nominees: Since<8, Option<Nominees>>,
}

/// Unreadable writes that no other disk has stored, and that give way to the versions before them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undone {
    /// Whose disk lists them.
    pub server: ServerId,
    /// Their shard.
    pub shard: ShardId,
    /// The writes.
    pub versions: Vec<Version>,
}

/// What a restore made of the backup, beyond moving it on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    /// Shards of which no one disk is known to have every acknowledged write.
    pub behind: Vec<ShardId>,
    /// What some of those lose.
    pub undone: Vec<Undone>,
    /// Servers that were last known in sync with a shard, and whose disks lack some of it.
    pub outdated: BTreeSet<ServerId>,
    /// Servers that may have been given shards, and that show none.
    pub missing: Vec<ServerId>,
    /// The other shards of those servers, which they may have gone on with alone.
    pub doubtful: Vec<ShardId>,
    /// Servers that have seen a later map than the backup's, and kept no record of it.
    pub uninformed: Vec<ServerId>,
    /// Servers that missed a start of the coordinators, and whose blocks later disks replace.
    pub superseded: Vec<ServerId>,
    /// The names given to volumes that neither the backup nor a survey can name, or vouch for.
    pub recovered: Vec<String>,
    /// Volumes that hold blocks past their last known size.
    pub grown: Vec<String>,
    /// Volumes with no block, which may have been deleted since the backup.
    pub empty: Vec<String>,
    /// Volumes whose import had not finished.
    pub importing: Vec<String>,
    /// Volumes with blocks that a shrink has cut off, and has yet to discard.
    pub shrinking: Vec<String>,
    /// Snapshots that may have blocks of other moments.
    pub doubtful_snapshots: Since<7, Vec<String>>,
    /// The names given to the blocks of clones that no list has, and that cannot be opened.
    pub unlisted_clones: Since<7, Vec<String>>,
}

/// Takes into `map` what a server of its history knew later.
pub fn learn(map: &mut ClusterMap, known: &LastKnown) {
    known.volumes.clone().map(|heard| merge_volumes(&mut map.volumes, heard));
    if known.servers.revision > map.servers.revision {
        map.servers = known.servers.clone();
    }
    for entry in &mut map.shards {
        known.shards.get(&entry.shard).map(|&heard| merge_entry(entry, heard));
    }
}

/// Moves `map` past all that `surveys` show, and adds to `findings`. It must list their servers.
/// Its volumes after `last_proven` may have been given the ids of others. The `doubted` ones keep
/// their blocks, as an order that grew them may have committed.
pub fn rebuild(
    map: &mut ClusterMap,
    surveys: &[Survey],
    last_proven: VolumeId,
    doubted: &BTreeSet<VolumeId>,
    findings: &mut Findings,
) {
    let servers = map.servers.by_id.keys().copied();
    findings.missing.extend(servers.filter(|&id| is_missing(map, surveys, id)));
    findings.missing.sort();

    let (mut ends, mut may_lack_keeps) = (BTreeMap::new(), false);
    for entry in &mut map.shards {
        // A later backup would show as much. What an accepted loss gave up is no risk again.
        let noted = surveys.iter().filter_map(|it| it.noted.get(&entry.shard).copied());
        let noted = noted.filter(|&it| it >= entry.loss_accepted_below);
        entry.floor = noted.fold(entry.floor, Version::max);
        let copies = Copies::of(surveys, entry);
        if copies.is_behind {
            findings.behind.push(entry.shard);
        } else if findings.missing.iter().any(|&id| entry.involves(id)) {
            findings.doubtful.push(entry.shard);
            may_lack_keeps |= !copies
                .ahead_of(&findings.missing, entry)
                .is_some_and(|it| snapshots::are_those_of(&map.volumes, it));
        }
        findings.outdated.extend(copies.outdated(entry));
        findings.undone.extend_from_slice(&copies.undone);
        for (&volume, &end) in copies.kept().iter().flat_map(|(_, it)| &it.ends) {
            ends.entry(volume).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
        copies.rehome(entry, &map.servers);
        copies.begin_term(entry);
    }
    // Such a shard waits for every server that is not absent, and only surveyed disks can join.
    if map.shards.iter().any(|it| it.former.has_overflowed) {
        for (&id, info) in &mut map.servers.by_id {
            info.lost_in = None;
            info.standing = Standing::absent_if(
                surveys.iter().all(|it| it.server != id || it.shards.is_empty()),
            );
        }
        map.servers.revision += 1;
    }
    clones::drop_unproven(&mut map.volumes, last_proven);
    let unlisted = clones::unlisted(&map.volumes, surveys, last_proven);
    snapshots::vet(map, &mut ends, surveys, (last_proven, may_lack_keeps), findings);
    volumes::name(&mut map.volumes, &ends, surveys, last_proven, doubted, findings);
    clones::close(&mut map.volumes, unlisted, findings);
    let stored = surveys.iter().map(|it| it.last_volume);
    map.volumes.last_id = stored.fold(map.volumes.last_id, VolumeId::max);
    let generations = map.shards.iter().map(|it| it.generation);
    map.volumes.revision = generations.fold(map.volumes.revision, u64::max) + 1;
    map.revoked.extend(surveys.iter().flat_map(|it| &it.known.revoked));
    if Guard::RestoreKeepsVersion.holds() {
        map.version = surveys.iter().map(|it| it.version).fold(map.version, ClusterVersion::max);
    }
}

/// Whether the server may hold blocks on a disk that no survey shows. The entries alone cannot say,
/// since a move may have begun after the last of them.
fn is_missing(map: &ClusterMap, surveys: &[Survey], id: ServerId) -> bool {
    let survey = surveys.iter().find(|it| it.server == id);
    if let Some(survey) = survey.filter(|it| !it.shards.is_empty()) {
        return survey.has_only_blocks;
    }
    let info = &map.servers.by_id[&id];
    let was_given_none =
        info.is_draining || info.is_absent() || survey.is_some_and(|it| it.known.volumes.is_some());
    let is_needed = |it: &ShardEntry| match survey {
        Some(_) => it.involves(id) && it.primary.is_some(),
        // Until a former holder is released, it may have a block's only good copy.
        None => it.may_be_on(id),
    };
    !was_given_none || map.shards.iter().any(is_needed)
}

#[cfg(test)]
mod tests {
    use onecopy_wire::Member;
    use onecopy_wire::map::ServerInfo;
    use onecopy_wire::snapshot::{Snapshot, SnapshotState};

    use super::*;
    use crate::NOBODY;

    /// Server 1 has no survey, and server 0 led their shard alone.
    fn is_snapshot_doubted(change: impl FnOnce(&mut ShardEntry, &mut ShardCopy)) -> bool {
        let (ids, volume, id) = ([0, 1].map(ServerId), VolumeId(1), VolumeId(2));
        let mut entry = ShardEntry::unformed(ShardId(0), ids);
        (entry.term, entry.primary) =
            (Term(1), Some(Member { server: ids[0], incarnation: NOBODY }));
        entry.begin_membership();
        let (snapshots, nominees) = (Since([id].into()), Since(Some(Nominees::default())));
        let mut copy =
            ShardCopy { complete: true, term: Term(1), snapshots, nominees, ..Default::default() };
        change(&mut entry, &mut copy);
        let mut map = ClusterMap { shards: vec![entry], ..ClusterMap::default() };
        map.servers.by_id.extend(ids.map(|id| (id, ServerInfo::default())));
        crate::volumes::create(&mut map.volumes, "db", 1, false, false).unwrap();
        let state = SnapshotState::Named;
        let snapshot = Snapshot { id, name: "monday".into(), blocks: 1, taken_at: 0, state };
        map.volumes.snapshots.0.insert(volume, vec![snapshot]);
        let survey = Survey { shards: [(entry.shard, copy)].into(), ..Survey::default() };
        let mut findings = Findings::default();
        rebuild(&mut map, &[survey], VolumeId(9), &[].into(), &mut findings);
        assert_eq!((findings.doubtful, findings.behind), (vec![entry.shard], vec![]));
        !findings.doubtful_snapshots.0.is_empty()
    }

    #[test]
    fn a_missing_server_spoils_the_snapshots_only_if_it_may_have_gone_on_alone() {
        let nominated =
            |revision| Some(Nominees { revision, epoch: 0, servers: vec![ServerId(1)] });
        assert!(!is_snapshot_doubted(|_, _| {}));
        assert!(
            !is_snapshot_doubted(|_, copy| copy.nominees.0 = nominated(0)),
            "it was dropped since"
        );
        assert!(is_snapshot_doubted(|entry, copy| copy.nominees.0 = nominated(entry.revision)));
        assert!(is_snapshot_doubted(|_, copy| copy.nominees.0 = None));
        let mirror = Some(Member { server: ServerId(1), incarnation: NOBODY });
        assert!(is_snapshot_doubted(|entry, _| entry.mirror = mirror));
        assert!(is_snapshot_doubted(|_, copy| copy.term = Term(2)));
        assert!(is_snapshot_doubted(|_, copy| copy.snapshots.0.clear()));
        assert!(is_snapshot_doubted(|_, copy| copy.snapshots.0.extend([VolumeId(3)])));
    }

    #[test]
    fn a_drained_server_needs_a_survey_until_its_shards_have_released_it() {
        let (holders, drained) = ([0, 1].map(ServerId), ServerId(2));
        let missing = |is_released: bool, surveyed: u32| {
            let mut entry = ShardEntry::unformed(ShardId(0), holders);
            if !is_released {
                entry.former.push_front(drained);
            }
            let mut map = ClusterMap { shards: vec![entry], ..ClusterMap::default() };
            let info = |id| ServerInfo { is_draining: id == drained, ..ServerInfo::default() };
            map.servers.by_id.extend((0..3).map(ServerId).map(|id| (id, info(id))));
            let surveys = Vec::from_iter((0..surveyed).map(|id| {
                let shards = [(entry.shard, ShardCopy::default())].into();
                Survey { server: ServerId(id), shards, ..Survey::default() }
            }));
            let mut findings = Findings::default();
            rebuild(&mut map, &surveys, VolumeId(0), &[].into(), &mut findings);
            findings.missing
        };
        assert_eq!(missing(false, 2), [drained]);
        assert_eq!([missing(true, 2), missing(false, 3)], [[], []]);
    }
}
