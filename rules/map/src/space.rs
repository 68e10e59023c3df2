//! How full placement lets a disk get, and which losses the disks have room to make up for.

use std::collections::BTreeMap;
use std::sync::Arc;

use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::space::SpaceReport;
use onecopy_wire::{BLOCK_SIZE, ServerId, ShardId};
use serde::{Deserialize, Serialize};

use crate::moves;

/// A shard that could stay where it is goes only to a disk that is then no fuller than this.
pub const ROOMY: f64 = 0.75;
/// A fuller disk gives shards to emptier ones, and operators are warned of it.
pub const TIGHT: f64 = 0.8;
/// No move starts that would take a disk past this, with all that is on its way there.
pub const CEILING: f64 = 0.9;
/// A move that has begun is called off if it would take a disk past this.
pub const OVERRUN: f64 = 0.95;
/// Disks that differ by a smaller part count as equally large, or as equally full.
pub(crate) const ALIKE: f64 = 0.03;

/// With its part of the journal, and of the room for rewriting that.
const BYTES_PER_BLOCK: u64 = BLOCK_SIZE as u64 * 65 / 64;

/// The last report of each server that has made one to this leader.
pub type Reports = BTreeMap<ServerId, SpaceReport>;

/// Whether each of two servers says that it cannot link with the other. One that has restarted says no such thing.
pub fn are_cut_apart(reports: &Reports, one: ServerId, other: ServerId) -> bool {
    let misses = |by, id| reports.get(&by).is_some_and(|it| it.unreached.0.contains(&id));
    misses(one, other) && misses(other, one)
}

/// What a leader knows of the disks when it decides.
pub struct Survey {
    /// As they stand.
    pub reports: Arc<Reports>,
    /// They call for a plan, even if nothing else changes.
    pub is_news: bool,
}

/// What the disks lack room for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// How many shards must move, and stay for want of room alone.
    pub unplaced: usize,
    /// The worst that one more loss would bring.
    pub shortfall: Option<Shortfall>,
}

impl Outlook {
    /// Servers that have not reported play no part.
    pub fn of(map: &ClusterMap, reports: &Reports) -> Self {
        Self { unplaced: moves::unplaced(map, reports), shortfall: worst_shortfall(map, reports) }
    }
}

/// A loss after which some shards would keep one copy, for want of room alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// One server, or those of a domain.
    pub lost: Vec<ServerId>,
    /// About how much would find no place.
    pub bytes: u64,
}

/// The worst loss of a server or a domain, once the present moves have ended.
fn worst_shortfall(map: &ClusterMap, reports: &Reports) -> Option<Shortfall> {
    let mut partners: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &ShardEntry { home: [first, second], newcomer, .. } in &map.shards {
        let second = newcomer.unwrap_or(second);
        partners.entry(first).or_default().push(second);
        partners.entry(second).or_default().push(first);
    }
    let shard_bytes = mean_shard(map, reports)?;
    let is_open =
        |id| map.servers.by_id.get(id).is_some_and(|it| !it.is_draining && !it.is_absent());
    let mut domains: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (&id, report) in reports.iter().filter(|(id, _)| is_open(*id)) {
        let most = (report.space.capacity as f64 * CEILING) as u64 / shard_bytes;
        let places = most.saturating_sub(partners.get(&id).map_or(0, Vec::len) as u64);
        domains.entry(map.servers.domain(id)).or_default().push((id, places));
    }
    let rooms = BTreeMap::from_iter(domains.iter().map(|(domain, it)| (*domain, Room::of(it))));
    let all = Room::of(&Vec::from_iter(domains.values().flatten().copied()));
    let shortfall = |domain, lost: &[(ServerId, u64)]| {
        let mut by_survivors: BTreeMap<_, u64> = BTreeMap::new();
        for &id in lost.iter().filter_map(|(id, _)| partners.get(id)).flatten() {
            *by_survivors.entry(map.servers.domain(id)).or_default() += 1;
        }
        let left = all.without(Room::of(lost));
        let (mut wanted, mut unplaced) = (0, 0);
        for (survivors, shards) in by_survivors.into_iter().filter(|it| it.0 != domain) {
            let room = left.without(rooms.get(&survivors).copied().unwrap_or_default());
            if room.servers > 0 {
                wanted += shards;
                unplaced = unplaced.max(shards.saturating_sub(room.places));
            }
        }
        let bytes = unplaced.max(wanted.saturating_sub(left.places)).saturating_mul(shard_bytes);
        (bytes > 0).then(|| Shortfall { lost: lost.iter().map(|it| it.0).collect(), bytes })
    };
    let losses = domains.iter().flat_map(|(&domain, servers)| {
        servers.chunks(1).chain([&servers[..]]).map(move |lost| (domain, lost))
    });
    losses.filter_map(|(domain, lost)| shortfall(domain, lost)).rev().max_by_key(|it| it.bytes)
}

/// Some servers, and how many more shards they could take.
#[derive(Clone, Copy, Default)]
struct Room {
    servers: usize,
    places: u64,
}

impl Room {
    fn of(servers: &[(ServerId, u64)]) -> Self {
        let places = servers.iter().map(|it| it.1).fold(0, u64::saturating_add);
        Self { servers: servers.len(), places }
    }

    fn without(self, part: Self) -> Self {
        Self {
            servers: self.servers - part.servers,
            places: self.places.saturating_sub(part.places),
        }
    }
}

/// A hash spreads the blocks, so shards are alike.
fn mean_shard(map: &ClusterMap, reports: &Reports) -> Option<u64> {
    let size = |entry: &ShardEntry| Some(held(reports.get(&entry.primary?.server)?, entry.shard));
    let sizes = Vec::from_iter(map.shards.iter().filter_map(size));
    sizes.iter().sum::<u64>().checked_div(sizes.len() as u64).filter(|&it| it > 0)
}

/// The bytes that a server has of a shard. No store has more blocks than slots, so no sum overflows.
pub(crate) fn held(report: &SpaceReport, shard: ShardId) -> u64 {
    report.blocks.get(&shard).map_or(0, |&blocks| blocks.min(u32::MAX.into()) * BYTES_PER_BLOCK)
}
