//! Makes a map from a backup and from what the servers' disks hold, when no later one is left.
//!
//! The result starts a new history, so no disk or process that was not surveyed can join it.

use std::collections::BTreeMap;

use onecopy_wire::history::{HistoryId, Mark};
use onecopy_wire::map::{ClusterMap, Servers, ShardEntry, Volume, Volumes};
use onecopy_wire::{Member, ServerId, ShardId, Term, Version, VolumeId};
use serde::{Deserialize, Serialize};

use crate::map_rules::NOBODY;
use crate::versions;

/// What a stopped server's directory holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Whose it is.
    pub server: ServerId,
    /// The history of its data, if the directory still says.
    pub history: Option<HistoryId>,
    /// The last epoch that it ran in, if the directory still says.
    pub epoch: Option<u64>,
    /// How far it has seen the map, if the directory still says.
    pub mark: Option<Mark>,
    /// The highest id of a volume that it stores.
    pub last_volume: VolumeId,
    /// The shards that it has anything of.
    pub shards: BTreeMap<ShardId, ShardCopy>,
}

/// One disk's copy of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCopy {
    /// Whether it holds every write up to its position.
    pub complete: bool,
    /// The last term that it led or followed in.
    pub term: Term,
    /// Its last write.
    pub position: Version,
    /// For each volume, the size that takes in its last block with bytes.
    pub ends: BTreeMap<VolumeId, u64>,
}

/// What a restore made of the backup, beyond moving it on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Shards whose best disk is known to lack acknowledged writes.
    pub behind: Vec<ShardId>,
    /// Servers that the backup gives shards to, and that show none.
    pub missing: Vec<ServerId>,
    /// The names given to volumes that the backup cannot name.
    pub recovered: Vec<String>,
    /// Volumes that hold blocks past the backup's size.
    pub grown: Vec<String>,
    /// Volumes with no block, which may have been deleted since the backup.
    pub empty: Vec<String>,
}

/// Moves `map` past all that `surveys` show. It must list their servers. Its volumes after
/// `last_proven` may have been given the ids of others.
pub fn rebuild(map: &mut ClusterMap, surveys: &[Survey], last_proven: VolumeId) -> Findings {
    let shows_shards = |id| surveys.iter().any(|it| it.server == id && !it.shards.is_empty());
    let is_needed = |id| map.shards.iter().any(|it| it.primary.is_some() && it.home.contains(&id));
    let servers = map.servers.by_id.keys().copied();
    let missing = servers.filter(|&id| is_needed(id) && !shows_shards(id)).collect();
    let mut findings = Findings { missing, ..Findings::default() };

    let mut ends = BTreeMap::new();
    for entry in &mut map.shards {
        let copies = ranked(surveys, entry.shard);
        if is_behind(entry, &copies) {
            findings.behind.push(entry.shard);
        }
        for (&volume, &end) in copies.first().into_iter().flat_map(|(_, best)| &best.ends) {
            ends.entry(volume).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
        rehome(entry, &copies, &map.servers);
        begin_term(entry, &copies);
    }
    name_volumes(&mut map.volumes, &ends, last_proven, &mut findings);
    let stored = surveys.iter().map(|it| it.last_volume);
    map.volumes.last_id = stored.fold(map.volumes.last_id, VolumeId::max);
    findings
}

type Copies<'a> = [(ServerId, &'a ShardCopy)];

/// Best first. A deposed primary may be further on than its heir, with writes that nobody was told of.
fn ranked(surveys: &[Survey], shard: ShardId) -> Vec<(ServerId, &ShardCopy)> {
    let held = surveys.iter().filter_map(|it| Some((it.server, it.shards.get(&shard)?)));
    let mut copies = Vec::from_iter(held);
    copies.sort_by_key(|(_, it)| std::cmp::Reverse((it.complete, it.term, it.position)));
    copies
}

fn is_behind(entry: &ShardEntry, copies: &Copies<'_>) -> bool {
    let Some((_, best)) = copies.first() else { return entry.primary.is_some() };
    let is_later = |it: &ShardCopy| it.term > best.term && it.position > best.position;
    !best.complete || best.position < entry.floor || copies.iter().any(|(_, it)| is_later(it))
}

/// The shard may have moved since the backup. Every other holder keeps its blocks until a check.
fn rehome(entry: &mut ShardEntry, copies: &Copies<'_>, servers: &Servers) {
    let Some(&(best, _)) = copies.first() else { return };
    let domain = |id| servers.by_id[&id].domain.as_ref().ok_or(id);
    let holders = || copies.iter().map(|&(id, _)| id);
    let mut candidates = holders().chain(entry.home).chain(servers.by_id.keys().copied());
    let partner = candidates.find(|&id| domain(id) != domain(best));
    let partner = partner.unwrap_or(entry.partner_of(best));
    if entry.home != [partner, best] {
        entry.home = [best, partner];
    }
    entry.newcomer = None;
    entry.home.into_iter().for_each(|id| entry.former.remove(id));
    holders().filter(|id| !entry.home.contains(id)).for_each(|id| entry.former.push_front(id));
}

/// The best disk leads alone, and its partner is made equal to it.
fn begin_term(entry: &mut ShardEntry, copies: &Copies<'_>) {
    let terms = copies.iter().map(|(_, it)| it.term);
    entry.term = Term(terms.fold(entry.term, Term::max).0 + 1);
    let positions = copies.iter().map(|(_, it)| it.position);
    entry.start = versions::past_loss(positions.fold(entry.start.max(entry.floor), Version::max));
    entry.revision += 1;
    let server = copies.first().map_or(entry.home[0], |&(id, _)| id);
    (entry.primary, entry.mirror) = (Some(Member { server, incarnation: NOBODY }), None);
    match copies.first() {
        Some((_, best)) if best.complete => entry.floor = best.position,
        _ => (entry.floor, entry.loss_accepted_below) = (Version::ZERO, entry.start),
    }
}

/// Servers erase a volume whose id the map has passed and does not list, so each gets a name.
fn name_volumes(
    volumes: &mut Volumes,
    ends: &BTreeMap<VolumeId, u64>,
    last_proven: VolumeId,
    findings: &mut Findings,
) {
    for (&id, &blocks) in ends {
        match volumes.by_id.get_mut(&id) {
            None if id <= last_proven => {}
            // An import may have finished since, and the next one would replace it.
            Some(volume) if id <= last_proven && !volume.importing => {
                if blocks > volume.blocks {
                    (volume.blocks, volume.shrinking) = (blocks, false);
                    findings.grown.push(volume.name.clone());
                }
            }
            _ => {
                let volume = recovered(volumes, id, blocks);
                findings.recovered.push(volume.name.clone());
                volumes.by_id.insert(id, volume);
            }
        }
    }
    for volume in volumes.by_id.values_mut() {
        volume.attachment = None;
        findings.empty.extend((!ends.contains_key(&volume.id)).then(|| volume.name.clone()));
    }
    volumes.revision += 1;
}

fn recovered(volumes: &Volumes, id: VolumeId, blocks: u64) -> Volume {
    let mut name = format!("recovered-{}", id.0);
    while volumes.named(&name).is_some() {
        name.push('_');
    }
    Volume {
        id,
        name,
        blocks,
        victim_cache: true,
        // Its owner may have opted out.
        compression: false,
        ram_limit: None,
        shrinking: false,
        importing: false,
        attachment: None,
    }
}
