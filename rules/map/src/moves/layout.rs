//! What each server will store once the planned moves have ended, and the most that it holds until then.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use onecopy_wire::ServerId;
use onecopy_wire::block::mix;
use onecopy_wire::map::{ClusterMap, ShardEntry, Standing};
use onecopy_wire::space::Space;

use crate::SHARDS_LED;
use crate::space::{CEILING, Reports, are_cut_apart, held};

/// Shares may be off by one part in so many, where that saves a link.
const LINK_WORTH: usize = 24;

/// One server.
#[derive(Default)]
pub struct Holder {
    pub id: ServerId,
    pub domain: usize,
    pub standing: Standing,
    pub is_draining: bool,
    /// It has some shard in sync. Nothing else shows that its partners can reach it.
    pub is_proven: bool,
    /// `None` if it has shards and has yet to report. It then takes none, and keeps its share.
    pub disk: Option<Space>,
    is_nearly_full: bool,
    /// How many shards it will store.
    pub load: usize,
    /// How many of them each other server will.
    partners: Vec<(ServerId, usize)>,
    /// The bytes of those shards.
    planned: u64,
    /// The bytes that it has, and all that are on their way there.
    peak: u64,
}

impl Holder {
    /// Whether it may be given shards.
    pub fn is_open(&self) -> bool {
        !self.is_draining && self.standing != Standing::Absent
    }

    pub fn is_suspect(&self) -> bool {
        self.standing == Standing::Suspect
    }

    /// Its shards for each byte of its disk, with `more` of them.
    pub fn density(&self, more: f64) -> Option<f64> {
        Some((self.load as f64 + more) / self.disk?.size.max(1) as f64)
    }

    /// How full it will be, with `more` bytes.
    pub fn fullness(&self, more: i64) -> Option<f64> {
        self.part(self.planned.saturating_add_signed(more))
    }

    /// How full it can get before any shard has left it, with `more` bytes.
    pub fn peak(&self, more: u64) -> Option<f64> {
        self.part(self.peak + more)
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.is_open() && !self.is_nearly_full && self.peak(bytes).is_some_and(|it| it <= CEILING)
    }

    /// How many shards it will share with `other`, and a hash that scatters the ties.
    pub fn closeness(&self, other: ServerId) -> (usize, u64) {
        (self.shared_with(other), mix(u64::from(other.0) << 32 | u64::from(self.id.0)))
    }

    fn shared_with(&self, other: ServerId) -> usize {
        self.partners.iter().find(|it| it.0 == other).map_or(0, |it| it.1)
    }

    /// Counts a shard in, or with a negative `sign` out.
    fn count(&mut self, other: ServerId, size: u64, sign: i64) {
        self.planned = self.planned.strict_add_signed(sign * size as i64);
        self.load = self.load.strict_add_signed(sign as isize);
        let shared = self.shared_with(other).strict_add_signed(sign as isize);
        self.partners.retain(|it| it.0 != other);
        self.partners.extend((shared > 0).then_some((other, shared)));
    }

    fn part(&self, bytes: u64) -> Option<f64> {
        Some(bytes as f64 / self.disk?.capacity.max(1) as f64)
    }
}

pub struct Layout<'a> {
    pub shards: Vec<ShardEntry>,
    /// In the order of their ids.
    pub holders: Vec<Holder>,
    /// Each shard's bytes, if its primary has reported.
    sizes: Vec<Option<u64>>,
    /// Whether each shard had a newcomer before this plan.
    was_moving: Vec<bool>,
    reports: Option<&'a Reports>,
}

impl<'a> Layout<'a> {
    /// Without `reports`, all disks are alike and all shards empty.
    pub fn new(map: &ClusterMap, reports: Option<&'a Reports>) -> Self {
        let (shards, holders) = (map.shards.clone(), holders(map, reports));
        let (sizes, was_moving) = Default::default();
        let mut layout = Self { shards, holders, sizes, was_moving, reports };
        for (shard, entry) in map.shards.iter().enumerate() {
            layout.sizes.push(entry.primary.and_then(|it| layout.held(it.server, entry)));
            layout.tally(shard, 1);
            entry.in_sync().for_each(|it| layout[it.server].is_proven = true);
            layout.was_moving.push(entry.newcomer.is_some());
        }
        layout
    }

    pub fn size(&self, entry: &ShardEntry) -> Option<u64> {
        self.sizes[entry.shard.0 as usize]
    }

    /// The bytes that a server has of a shard.
    pub fn held(&self, id: ServerId, entry: &ShardEntry) -> Option<u64> {
        let Some(reports) = self.reports else { return Some(0) };
        Some(held(reports.get(&id)?, entry.shard))
    }

    pub fn are_cut_apart(&self, one: ServerId, other: ServerId) -> bool {
        self.reports.is_some_and(|it| are_cut_apart(it, one, other))
    }

    /// Whether `newcomer` could take the place of `leaver`, by its domain and its links.
    pub fn could_replace(&self, entry: &ShardEntry, leaver: ServerId, newcomer: &Holder) -> bool {
        let stayer = entry.partner_of(leaver);
        !entry.involves(newcomer.id)
            && newcomer.domain != self[stayer].domain
            && !self.are_cut_apart(stayer, newcomer.id)
    }

    /// The same, and by its room.
    pub fn fits(&self, entry: &ShardEntry, leaver: ServerId, newcomer: &Holder) -> bool {
        self.could_replace(entry, leaver, newcomer)
            && self.size(entry).is_some_and(|size| {
                let has_some = entry.former.contains(newcomer.id);
                newcomer.has_room_for(if has_some { self.lack(newcomer.id, entry) } else { size })
            })
    }

    /// How many shards of imbalance it is worth to keep two servers from becoming partners, as each
    /// partner costs heartbeats. The first few are wanted, since they share the work of a failover.
    pub fn toll(&self, stayer: ServerId, newcomer: &Holder) -> f64 {
        let toll = self[stayer].load / LINK_WORTH;
        let is_due =
            toll > 0 && newcomer.partners.len() >= SHARDS_LED && newcomer.shared_with(stayer) == 0;
        if is_due { toll as f64 } else { 0.0 }
    }

    /// Whether a move may go to `taker` instead, for the sake of shares. It may be one that nobody can
    /// reach, and a shard that has one copy or must leave its server would come back to it for ever.
    pub fn may_turn(&self, entry: &ShardEntry, taker: &Holder) -> bool {
        let was_moving = self.was_moving[entry.shard.0 as usize];
        let loses_nothing = match entry.mirror {
            None => taker.is_proven && !was_moving,
            Some(_) => taker.is_proven || !was_moving || self[entry.home[1]].is_open(),
        };
        loses_nothing || entry.newcomer.is_none_or(|id| !self[id].is_proven)
    }

    /// Starts, turns or calls off a move.
    pub fn redirect(&mut self, shard: usize, leaver: ServerId, newcomer: Option<ServerId>) {
        self.tally(shard, -1);
        let entry = &mut self.shards[shard];
        (entry.home, entry.newcomer) = ([entry.partner_of(leaver), leaver], newcomer);
        self.tally(shard, 1);
    }

    /// Where a server is among the holders. Ids mostly count up from zero.
    pub fn position(&self, id: ServerId) -> usize {
        match self.holders.get(id.0 as usize) {
            Some(holder) if holder.id == id => id.0 as usize,
            _ => self.holders.binary_search_by_key(&id, |it| it.id).expect("each server is there"),
        }
    }

    fn lack(&self, id: ServerId, entry: &ShardEntry) -> u64 {
        let held = self.held(id, entry).unwrap_or_default();
        self.size(entry).unwrap_or_default().saturating_sub(held)
    }

    /// Counts a shard in, or with a negative `sign` out.
    fn tally(&mut self, shard: usize, sign: i64) {
        let entry = self.shards[shard];
        let size = self.size(&entry).unwrap_or_default();
        let (first, second) = (entry.home[0], entry.newcomer.unwrap_or(entry.home[1]));
        self[first].count(second, size, sign);
        self[second].count(first, size, sign);
        for id in entry.home.into_iter().chain(entry.newcomer) {
            self[id].peak = self[id].peak.strict_add_signed(sign * self.lack(id, &entry) as i64);
        }
    }
}

impl Index<ServerId> for Layout<'_> {
    type Output = Holder;

    fn index(&self, id: ServerId) -> &Holder {
        &self.holders[self.position(id)]
    }
}

impl IndexMut<ServerId> for Layout<'_> {
    fn index_mut(&mut self, id: ServerId) -> &mut Holder {
        let at = self.position(id);
        &mut self.holders[at]
    }
}

fn holders(map: &ClusterMap, reports: Option<&Reports>) -> Vec<Holder> {
    let mut has_shards = BTreeMap::from_iter(map.servers.by_id.keys().map(|&id| (id, false)));
    has_shards.extend(map.shards.iter().flat_map(|it| it.home).map(|id| (id, true)));
    map.shards
        .iter()
        .flat_map(|it| it.newcomer)
        .for_each(|id| _ = has_shards.entry(id).or_default());
    let (usual, mut domains) = (usual_disk(reports), BTreeMap::new());
    let holder = |(id, has_shards): (ServerId, bool)| {
        let (report, next) = (reports.and_then(|it| it.get(&id)), domains.len());
        // A server is given its share before it first runs.
        let assumed = usual.filter(|_| !has_shards || reports.is_none());
        Holder {
            id,
            domain: *domains.entry(map.servers.domain(id)).or_insert(next),
            standing: map.servers.standing(id),
            is_draining: map.servers.is_draining(id),
            disk: report
                .map(|it| it.space)
                .or(assumed)
                .filter(|_| map.servers.by_id.contains_key(&id)),
            is_nearly_full: report.is_some_and(|it| it.is_nearly_full),
            peak: report.map_or(0, |it| it.blocks.keys().map(|&shard| held(it, shard)).sum()),
            ..Holder::default()
        }
    };
    has_shards.into_iter().map(holder).collect()
}

/// The disk of the median size.
fn usual_disk(reports: Option<&Reports>) -> Option<Space> {
    let Some(reports) = reports else { return Some(Space::default()) };
    let mut disks = Vec::from_iter(reports.values().map(|it| it.space));
    disks.sort_unstable_by_key(|it| (it.size, it.capacity));
    disks.get(disks.len() / 2).copied()
}
