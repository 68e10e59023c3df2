//! What the partners' disks hold, where a server's own is given up. The map does not say.

use std::collections::BTreeSet;

use onecopy_cluster::{ClusterFile, Holding, Succession};
use onecopy_wire::inspect::{Duty, ShardStatus};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};

use crate::census::Census;
use crate::status::ANSWER_TIMEOUT;

/// The other disks of a server's shards.
#[derive(Debug, Default)]
pub struct PartnerDisks {
    /// Shards that count as mirrored, on a disk that has come back old, empty or incomplete.
    pub behind: Vec<ShardId>,
    /// The shards that would go on with no disk that is known to be sound.
    pub unproven: Vec<ShardId>,
    /// Mirrored shards whose floor is an earlier release's, and so vouches for no disk.
    pub unwitnessed: Vec<ShardId>,
    /// How each shard would go on that only the server held, unless it still leads that.
    pub successions: Vec<Succession>,
    /// The heirs of the shards of which no disk that answers has a complete copy, however old.
    pub incomplete: BTreeSet<ServerId>,
}

/// Asks `server` and its partners. `map` must be a [witnessed](onecopy_cluster::Control::witnessed_map) one.
pub fn partner_disks(file: &ClusterFile, map: &ClusterMap, server: ServerId) -> PartnerDisks {
    let census = Census::take(file, ANSWER_TIMEOUT);
    let disk = |server, shard| {
        let status = census.servers.get(&server)?.as_ref().ok()?;
        status.shards.iter().find(|it| it.entry.shard == shard)
    };
    let is_sound = |id, shard| matches!(census.servers.get(&id), Some(Ok(it)) if census.is_sound(it.member, shard));
    let mut found = PartnerDisks::default();
    // Even an outdated copy may be the only good one of some block.
    for entry in map.shards.iter().filter(|it| it.primary.is_some() && it.may_be_on(server)) {
        let (shard, own, floor) = (entry.shard, disk(server, entry.shard), entry.floor);
        let others = || entry.in_sync().map(|it| it.server).filter(|&id| id != server);
        if others().next().is_some() {
            let is_behind = |it: &ShardStatus| it.position.is_none_or(|at| at < floor);
            let is_behind = |&id: &ServerId| disk(id, shard).is_some_and(is_behind);
            if entry.has_in_sync(server) && !entry.has_witnessed_floor() {
                found.unwitnessed.push(shard);
            }
            let mut current = others().filter(|id| !is_behind(id)).peekable();
            if entry.has_in_sync(server) && current.peek().is_none() {
                found.behind.push(shard);
            } else if !entry.has_witnessed_floor() || !current.any(|id| is_sound(id, shard)) {
                found.unproven.push(shard);
            }
            continue;
        }
        if own.is_some_and(|it| matches!(it.duty, Duty::Serving | Duty::Starting)) {
            continue;
        }
        let holding = |id| match entry.involves(id) {
            true => disk(id, shard).map(Holding::from),
            false => census.present().any(|it| it.member.server == id).then(Holding::default),
        };
        let succession = Succession::choose((entry, &map.servers), server, floor, holding);
        if succession.is_whole() && !is_sound(succession.heir, shard) {
            found.unproven.push(shard);
        }
        let mut holdings = entry.home.into_iter().chain(entry.newcomer).filter_map(holding);
        if holdings.all(|it| it.is_blank || it.position.is_none()) {
            found.incomplete.insert(succession.heir);
        }
        found.successions.push(succession);
    }
    found
}
