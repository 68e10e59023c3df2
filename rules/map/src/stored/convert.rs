//! Between the wire's types and the stored ones.

use std::collections::BTreeMap;

use onecopy_wire::{attachment, clones, former, ids, map, snapshot};

use super::{
    Attachment, Cloned, ClusterMap, Former, GivenUp, Member, ServerInfo, Servers, ShardEntry,
    Snapshot, SnapshotState, Snapshots, Standing, Volume, Volumes,
};

pub fn store_all<'a, K: Copy + Ord, V, S: From<&'a V>>(all: &'a BTreeMap<K, V>) -> BTreeMap<K, S> {
    all.iter().map(|(key, value)| (*key, value.into())).collect()
}

pub fn load_all<K: Ord, S, V: From<S>>(all: BTreeMap<K, S>) -> BTreeMap<K, V> {
    all.into_iter().map(|(key, value)| (key, value.into())).collect()
}

impl From<&map::ClusterMap> for ClusterMap {
    fn from(it: &map::ClusterMap) -> Self {
        Self {
            shards: it.shards.iter().map(Into::into).collect(),
            volumes: (&it.volumes).into(),
            servers: (&it.servers).into(),
            revoked: it.revoked.clone(),
        }
    }
}

impl From<ClusterMap> for map::ClusterMap {
    fn from(it: ClusterMap) -> Self {
        Self {
            shards: it.shards.into_iter().map(Into::into).collect(),
            volumes: it.volumes.into(),
            servers: it.servers.into(),
            revoked: it.revoked,
            // A later one is stored beside it.
            version: Default::default(),
        }
    }
}

impl From<&map::ShardEntry> for ShardEntry {
    fn from(it: &map::ShardEntry) -> Self {
        Self {
            shard: it.shard,
            revision: it.revision,
            term: it.term,
            start: it.start,
            home: it.home,
            newcomer: it.newcomer,
            former: (&it.former).into(),
            primary: it.primary.as_ref().map(Into::into),
            mirror: it.mirror.as_ref().map(Into::into),
            floor: it.floor,
            loss_accepted_below: it.loss_accepted_below,
            awaits_merge: it.awaits_merge,
            given_up: GivenUp::default(),
            generation: it.generation,
            unprotected_since: it.unprotected_since,
        }
    }
}

impl From<ShardEntry> for map::ShardEntry {
    fn from(it: ShardEntry) -> Self {
        Self {
            shard: it.shard,
            revision: it.revision,
            term: it.term,
            start: it.start,
            home: it.home,
            newcomer: it.newcomer,
            former: it.former.into(),
            primary: it.primary.map(Into::into),
            mirror: it.mirror.map(Into::into),
            floor: it.floor,
            loss_accepted_below: it.loss_accepted_below,
            awaits_merge: it.awaits_merge,
            generation: it.generation,
            unprotected_since: it.unprotected_since,
        }
    }
}

impl From<&former::Former> for Former {
    fn from(it: &former::Former) -> Self {
        Self { servers: it.servers, has_overflowed: it.has_overflowed, is_checked: it.is_checked }
    }
}

impl From<Former> for former::Former {
    fn from(it: Former) -> Self {
        Self { servers: it.servers, has_overflowed: it.has_overflowed, is_checked: it.is_checked }
    }
}

impl From<&ids::Member> for Member {
    fn from(it: &ids::Member) -> Self {
        Self { server: it.server, incarnation: it.incarnation }
    }
}

impl From<Member> for ids::Member {
    fn from(it: Member) -> Self {
        Self { server: it.server, incarnation: it.incarnation }
    }
}

impl From<&map::Volumes> for Volumes {
    fn from(it: &map::Volumes) -> Self {
        Self { revision: it.revision, last_id: it.last_id, by_id: store_all(&it.by_id) }
    }
}

impl From<Volumes> for map::Volumes {
    fn from(it: Volumes) -> Self {
        let by_id = load_all(it.by_id);
        Self { revision: it.revision, last_id: it.last_id, by_id, ..Self::default() }
    }
}

impl Snapshots {
    pub fn of(volumes: Option<&map::Volumes>) -> Self {
        let Some(volumes) = volumes else { return Self::default() };
        let lists = volumes.snapshots.0.iter();
        Self {
            lists: lists.map(|(&id, all)| (id, all.iter().map(Into::into).collect())).collect(),
            clones: store_all(&volumes.clones.0),
            rewrites: volumes.rewrites.0.clone(),
        }
    }

    /// Gives them back to the volumes that they were stored beside.
    pub fn join(self, volumes: &mut map::Volumes) {
        let load = |all: Vec<Snapshot>| all.into_iter().map(Into::into).collect();
        volumes.snapshots.0 = self.lists.into_iter().map(|(id, all)| (id, load(all))).collect();
        volumes.rewrites.0 = self.rewrites;
        volumes.clones.0 = load_all(self.clones);
    }
}

/// No volume has the id zero.
const SEALED: (ids::VolumeId, ids::VolumeId) = (ids::VolumeId(0), ids::VolumeId(0));

impl From<&clones::Cloned> for Cloned {
    fn from(it: &clones::Cloned) -> Self {
        let parent = it.parent.map(|it| (it.volume, it.snapshot));
        Self { root: it.root, parent: parent.or(it.is_sealed.0.then_some(SEALED)) }
    }
}

impl From<Cloned> for clones::Cloned {
    fn from(Cloned { root, parent }: Cloned) -> Self {
        let is_sealed = onecopy_wire::version::Since(parent == Some(SEALED));
        let parent = parent.filter(|&it| it != SEALED);
        let parent = parent.map(|(volume, snapshot)| clones::Parent { volume, snapshot });
        Self { root, parent, is_sealed }
    }
}

impl From<&snapshot::Snapshot> for Snapshot {
    fn from(it: &snapshot::Snapshot) -> Self {
        let state = match it.state {
            snapshot::SnapshotState::Taking => SnapshotState::Taking,
            snapshot::SnapshotState::Named => SnapshotState::Named,
            snapshot::SnapshotState::Doubtful => SnapshotState::Doubtful,
            snapshot::SnapshotState::Deleted => SnapshotState::Deleted,
        };
        Self { id: it.id, name: it.name.clone(), blocks: it.blocks, taken_at: it.taken_at, state }
    }
}

impl From<Snapshot> for snapshot::Snapshot {
    fn from(Snapshot { id, name, blocks, taken_at, state }: Snapshot) -> Self {
        let state = match state {
            SnapshotState::Taking => snapshot::SnapshotState::Taking,
            SnapshotState::Named => snapshot::SnapshotState::Named,
            SnapshotState::Doubtful => snapshot::SnapshotState::Doubtful,
            SnapshotState::Deleted => snapshot::SnapshotState::Deleted,
        };
        Self { id, name, blocks, taken_at, state }
    }
}

impl From<&map::Volume> for Volume {
    fn from(it: &map::Volume) -> Self {
        Self {
            id: it.id,
            name: it.name.clone(),
            blocks: it.blocks,
            victim_cache: it.victim_cache,
            compression: it.compression,
            ram_limit: it.ram_limit.map(|share| share.0),
            shrinking: it.shrinking,
            importing: it.importing,
            attachment: it.attachment.as_ref().map(Into::into),
        }
    }
}

impl From<Volume> for map::Volume {
    fn from(it: Volume) -> Self {
        Self {
            id: it.id,
            name: it.name,
            blocks: it.blocks,
            victim_cache: it.victim_cache,
            compression: it.compression,
            ram_limit: it.ram_limit.map(map::Share),
            shrinking: it.shrinking,
            importing: it.importing,
            attachment: it.attachment.map(Into::into),
        }
    }
}

impl From<&attachment::Attachment> for Attachment {
    fn from(it: &attachment::Attachment) -> Self {
        Self { node: it.node, generation: it.generation }
    }
}

impl From<Attachment> for attachment::Attachment {
    fn from(it: Attachment) -> Self {
        Self { node: it.node, generation: it.generation }
    }
}

impl From<&map::Servers> for Servers {
    fn from(it: &map::Servers) -> Self {
        Self { revision: it.revision, by_id: store_all(&it.by_id) }
    }
}

impl From<Servers> for map::Servers {
    fn from(it: Servers) -> Self {
        Self { revision: it.revision, by_id: load_all(it.by_id) }
    }
}

impl From<&map::ServerInfo> for ServerInfo {
    fn from(it: &map::ServerInfo) -> Self {
        let standing = match (it.lost_in, it.standing) {
            (Some(epoch), _) => Standing::LostIn { epoch, is_absent: it.is_absent() },
            (None, map::Standing::Expected) => Standing::Expected,
            (None, map::Standing::Absent) => Standing::Absent,
            (None, map::Standing::Lost) => Standing::Lost,
            (None, map::Standing::Suspect) => Standing::Suspect,
        };
        let (address, domain) = (it.address.clone(), it.domain.clone());
        Self { address, domain, is_draining: it.is_draining, standing }
    }
}

impl From<ServerInfo> for map::ServerInfo {
    fn from(ServerInfo { address, domain, is_draining, standing }: ServerInfo) -> Self {
        let (lost_in, standing) = match standing {
            Standing::LostIn { epoch, is_absent: true } => (Some(epoch), map::Standing::Absent),
            Standing::LostIn { epoch, is_absent: false } => (Some(epoch), map::Standing::Lost),
            Standing::Expected => (None, map::Standing::Expected),
            Standing::Absent => (None, map::Standing::Absent),
            Standing::Lost => (None, map::Standing::Lost),
            Standing::Suspect => (None, map::Standing::Suspect),
        };
        Self { address, domain, is_draining, standing, lost_in }
    }
}
