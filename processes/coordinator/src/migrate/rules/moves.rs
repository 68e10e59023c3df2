//! The moves that were planned. Formats 2 and 3 have the same planner.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use onecopy_map_rules::stored::{ClusterMap, Servers, ShardEntry, Standing};
use onecopy_wire::ServerId;

use super::shard::{add_former, has_in_sync, involves, partner_of, remove_former};
use crate::migrate::Format;

/// Starts the moves that were due and calls off those that were not.
pub fn plan(map: &mut ClusterMap, format: Format) {
    if map.servers.revision == 0 {
        return;
    }
    let mut plan = Plan::new(&map.servers, map.shards.clone(), format);
    plan.call_off_moves();
    plan.empty_servers();
    while plan.narrow_a_gap() {}
    // A hand-over hides the nodes' frames, so leaders are evened out once, at the end.
    if plan.shards.iter().all(|entry| entry.newcomer.is_none()) {
        while plan.even_out_leaders() {}
    }
    for (entry, mut planned) in map.shards.iter_mut().zip(plan.shards) {
        if *entry != planned {
            planned.newcomer.into_iter().for_each(|id| remove_former(&mut planned, id));
            // What it was sent may have become a block's last good copy.
            if let Some(dropped) = entry.newcomer.filter(|&id| !involves(&planned, id)) {
                add_former(&mut planned, dropped);
            }
            *entry = ShardEntry { revision: entry.revision + 1, ..planned };
        }
    }
}

struct Plan<'a> {
    servers: &'a Servers,
    shards: Vec<ShardEntry>,
    format: Format,
    /// For each server that may be given shards, the other server of each that it will store.
    partners: BTreeMap<ServerId, Vec<ServerId>>,
}

impl<'a> Plan<'a> {
    fn new(servers: &'a Servers, shards: Vec<ShardEntry>, format: Format) -> Self {
        let open = servers
            .by_id
            .iter()
            .filter(|(_, info)| !info.is_draining && info.standing != Standing::Absent);
        let partners = open.map(|(&id, _)| (id, Vec::new())).collect();
        let mut plan = Self { servers, shards, format, partners };
        (0..plan.shards.len()).for_each(|shard| plan.tally(shard, Vec::push));
        plan
    }

    fn call_off_moves(&mut self) {
        for shard in 0..self.shards.len() {
            let entry = &self.shards[shard];
            let Some(newcomer) = entry.newcomer else { continue };
            let [stayer, leaver] = entry.home;
            let is_needless = entry.mirror.is_some()
                && !self.is_crowded(stayer, leaver)
                && self.load(leaver).is_some_and(|load| Some(load) < self.load(newcomer));
            // Only the stayer makes the copy, and one that is being replaced may never return.
            let is_stuck = self.is_lost_to(entry, stayer)
                || self.format != Format::One
                    && self.is_draining(stayer)
                    && !has_in_sync(entry, stayer);
            let is_unfit = self.load(newcomer).is_none() || self.is_crowded(stayer, newcomer);
            if is_unfit || is_stuck || is_needless {
                self.redirect(shard, leaver, None);
            }
        }
    }

    fn empty_servers(&mut self) {
        for shard in 0..self.shards.len() {
            let entry = &self.shards[shard];
            let Some(primary) = entry.primary.filter(|_| entry.newcomer.is_none()) else {
                continue;
            };
            let pair = [partner_of(entry, primary.server), primary.server];
            let must_leave = |&id: &ServerId| {
                self.is_lost_to(entry, id)
                    || self.is_draining(id) && !self.is_lost_to(entry, partner_of(entry, id))
            };
            let crowded = self.is_crowded(pair[0], pair[1]).then_some(pair[0]);
            let way_out = pair.into_iter().filter(must_leave).chain(crowded).find_map(|leaver| {
                let fitting = self.partners.keys().filter(|&&id| self.fits(entry, leaver, id));
                let stayer = partner_of(entry, leaver);
                let best =
                    fitting.min_by_key(|&&id| (self.load(id), self.closeness(stayer, id)))?;
                Some((leaver, *best))
            });
            if let Some((leaver, newcomer)) = way_out {
                self.redirect(shard, leaver, Some(newcomer));
            }
        }
    }

    /// Gives the emptiest server that can take one a shard that a server with two more would store.
    /// A shard that is moving anyway comes first, as it costs no further copy.
    fn narrow_a_gap(&mut self) -> bool {
        let mut takers: Vec<_> = self.partners.iter().map(|(&id, it)| (it.len(), id)).collect();
        takers.sort_unstable();
        let most = takers.last().map_or(0, |&(load, _)| load);
        // What the emptiest of a domain cannot take, no other there can.
        let mut tried = BTreeSet::new();
        takers.retain(|&(load, id)| load + 2 <= most && tried.insert(self.domain(id)));
        let found = takers.iter().find_map(|&(load, id)| {
            let helpful = self.shards.iter().flat_map(offers).filter(|&(entry, leaver, giver)| {
                self.load(giver) >= Some(load + 2) && self.fits(entry, leaver, id)
            });
            let (entry, leaver, _) = helpful.min_by_key(|&(entry, leaver, giver)| {
                let (shared, tie) = self.closeness(partner_of(entry, leaver), id);
                (giver == leaver, Reverse(self.load(giver)), shared, entry.home[0] == leaver, tie)
            })?;
            Some((entry.shard.0 as usize, leaver, id))
        });
        found.map(|(shard, leaver, id)| self.redirect(shard, leaver, Some(id))).is_some()
    }

    /// Turns round each shard whose first server leads two more than its second.
    fn even_out_leaders(&mut self) -> bool {
        let mut led: BTreeMap<_, usize> = self.partners.keys().map(|&id| (id, 0)).collect();
        for entry in &self.shards {
            led.entry(entry.home[0]).and_modify(|count| *count += 1);
        }
        let gap =
            |entry: &ShardEntry| led.get(&entry.home[0])?.checked_sub(*led.get(&entry.home[1])?);
        let resting = self.shards.iter_mut().filter(|entry| is_at_rest(entry));
        let widest = resting.filter(|entry| gap(entry) >= Some(2)).max_by_key(|entry| gap(entry));
        widest.map(|entry| entry.home.reverse()).is_some()
    }

    /// How many shards the server will store, if it may be given any.
    fn load(&self, id: ServerId) -> Option<usize> {
        self.partners.get(&id).map(Vec::len)
    }

    /// How many shards two servers will share, and a hash that scatters the ties.
    fn closeness(&self, one: ServerId, other: ServerId) -> (usize, u64) {
        let shared = self.partners[&other].iter().filter(|&&id| id == one).count();
        (shared, mix(u64::from(one.0) << 32 | u64::from(other.0)))
    }

    fn fits(&self, entry: &ShardEntry, leaver: ServerId, newcomer: ServerId) -> bool {
        !entry.home.contains(&newcomer) && !self.share_a_domain(newcomer, partner_of(entry, leaver))
    }

    fn share_a_domain(&self, one: ServerId, other: ServerId) -> bool {
        self.domain(one) == self.domain(other)
    }

    /// In format 1 no server could change its domain, so the planner never looked.
    fn is_crowded(&self, one: ServerId, other: ServerId) -> bool {
        self.format != Format::One && self.share_a_domain(one, other)
    }

    fn domain(&self, id: ServerId) -> Result<&str, ServerId> {
        self.servers.by_id.get(&id).and_then(|info| info.domain.as_deref()).ok_or(id)
    }

    fn is_draining(&self, id: ServerId) -> bool {
        self.servers.by_id.get(&id).is_some_and(|info| info.is_draining)
    }

    /// Whether the shard has given up waiting for this server.
    fn is_lost_to(&self, entry: &ShardEntry, id: ServerId) -> bool {
        !has_in_sync(entry, id)
            && self.servers.by_id.get(&id).is_some_and(|info| info.standing == Standing::Absent)
    }

    fn redirect(&mut self, shard: usize, leaver: ServerId, newcomer: Option<ServerId>) {
        self.tally(shard, |partners, id| {
            partners.swap_remove(partners.iter().position(|&it| it == id).expect("it was tallied"));
        });
        let entry = &mut self.shards[shard];
        (entry.home, entry.newcomer) = ([partner_of(entry, leaver), leaver], newcomer);
        self.tally(shard, Vec::push);
    }

    /// Applies `change` to the partners of the two servers that will store the shard.
    fn tally(&mut self, shard: usize, change: fn(&mut Vec<ServerId>, ServerId)) {
        let ShardEntry { home: [first, second], newcomer, .. } = self.shards[shard];
        let second = newcomer.unwrap_or(second);
        for (id, other) in [(first, second), (second, first)] {
            self.partners.entry(id).and_modify(|partners| change(partners, other));
        }
    }
}

/// Whether it has both copies in sync, and is not moving.
fn is_at_rest(entry: &ShardEntry) -> bool {
    entry.mirror.is_some() && entry.newcomer.is_none()
}

/// The ways to move a shard: the server that it would leave, and the one that would store one less.
fn offers(entry: &ShardEntry) -> impl Iterator<Item = (&ShardEntry, ServerId, ServerId)> {
    let afresh =
        entry.home.into_iter().filter(|_| is_at_rest(entry)).map(move |id| (entry, id, id));
    afresh.chain(entry.newcomer.map(|newcomer| (entry, entry.home[1], newcomer)))
}

fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
