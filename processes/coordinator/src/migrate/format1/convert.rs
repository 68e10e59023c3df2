//! Format 1's types as those of the later formats.

use std::collections::{BTreeSet, VecDeque};

use onecopy_map_rules::stored::{
    Attachment, ClusterMap, Member, ServerInfo, Servers, ShardEntry, Standing, Volume, Volumes,
};
use onecopy_wire::history::HistoryId;
use onecopy_wire::{Incarnation, NodeId, Serial, ServerId, ShardId, Term, Version, VolumeId};

use super::types as old;
use crate::migrate::types::{Changes, Epoch, Ledger, MapState};

pub fn ledger(old: &old::Ledger) -> Ledger {
    let (map, lost) = (map(&old.state.map), lost(&old.state));
    Ledger {
        applied: old.applied,
        voters: old.voters.clone(),
        voter_set: old.voter_set.clone(),
        highest_id: old.highest_id,
        history: (!map.shards.is_empty()).then_some(HistoryId::UNNAMED),
        state: MapState { map, lost, receipts: VecDeque::new() },
        epoch: Epoch::default(),
        _changes: Changes::default(),
        authors: old.authors.clone(),
    }
}

pub fn lost(old: &old::MapState) -> BTreeSet<Member> {
    old.lost.iter().copied().map(member).collect()
}

pub fn map(old: &old::ClusterMap) -> ClusterMap {
    let volumes = old.volumes.by_id.values().map(volume).map(|it| (it.id, it));
    let infos = old.servers.by_id.iter().map(|(&id, it)| (ServerId(id), info(it)));
    ClusterMap {
        shards: old.shards.iter().map(shard).collect(),
        volumes: Volumes {
            revision: old.volumes.revision,
            last_id: VolumeId(old.volumes.last_id),
            by_id: volumes.collect(),
        },
        servers: Servers { revision: old.servers.revision, by_id: infos.collect() },
        revoked: old.revoked.iter().copied().map(Serial).collect(),
    }
}

fn shard(old: &old::ShardEntry) -> ShardEntry {
    ShardEntry {
        shard: ShardId(old.shard),
        revision: old.revision,
        term: Term(old.term.into()),
        start: start_of(old.term),
        home: old.home.map(ServerId),
        newcomer: old.newcomer.map(ServerId),
        former: Default::default(),
        primary: old.primary.map(member),
        mirror: old.mirror.map(member),
        floor: Version(old.floor),
        loss_accepted_below: start_of(old.loss_accepted_below),
        awaits_merge: false,
        given_up: Default::default(),
        generation: old.generation,
        unprotected_since: old.unprotected_since,
    }
}

/// A version had its term in the top 20 bits. An accepted loss could still raise the last term that
/// fits, and the next versions must then be past whatever that one had ordered.
fn start_of(term: u32) -> Version {
    const LAST: u64 = (1 << 20) - 1;
    match u64::from(term) {
        term @ ..=LAST => Version(term << 44),
        term => Version((LAST << 44) + (1 << 36) + term),
    }
}

fn member(old: old::Member) -> Member {
    Member { server: ServerId(old.server), incarnation: Incarnation(old.incarnation) }
}

fn volume(old: &old::Volume) -> Volume {
    let attachment =
        |old: old::Attachment| Attachment { node: NodeId(old.node), generation: old.generation };
    Volume {
        id: VolumeId(old.id),
        name: old.name.clone(),
        blocks: old.blocks,
        victim_cache: old.victim_cache,
        compression: false,
        ram_limit: old.ram_limit,
        shrinking: old.shrinking,
        importing: false,
        attachment: old.attachment.map(attachment),
    }
}

fn info(old: &old::ServerInfo) -> ServerInfo {
    ServerInfo {
        address: old.address.clone(),
        domain: old.domain.clone(),
        is_draining: old.is_draining,
        standing: if old.is_absent { Standing::Absent } else { Standing::Expected },
    }
}
