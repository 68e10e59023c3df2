//! Which shards move where, once the set of servers has changed.
//!
//! A move replaces one of a shard's two servers, and is made only to empty a server, to part two
//! that have come to share a domain, to get off a suspect disk, or to narrow the gap between two.
//! The server that stays is put first, so it comes to lead and makes the copy.
//! The newcomer's domain differs from its domain, so no move makes two copies share one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::ServerId;
use onecopy_wire::block::mix;
use onecopy_wire::map::{ClusterMap, MapUpdate, Servers, ShardEntry, Standing};

use super::NOBODY;
use super::members::assert_stays_valid;

/// Starts the moves that are due and calls off those that are not. Adds the changes to `update`.
pub(super) fn plan(map: &mut ClusterMap, update: &mut MapUpdate) {
    if map.servers.revision == 0 {
        return;
    }
    let mut plan = Plan::new(&map.servers, map.shards.clone());
    plan.call_off_moves();
    plan.empty_servers();
    plan.relieve_suspects();
    while plan.narrow_a_gap() {}
    // A hand-over hides the nodes' frames, so leaders are evened out once, at the end.
    if plan.shards.iter().all(|entry| entry.newcomer.is_none()) {
        while plan.even_out_leaders() {}
    }
    for (entry, mut planned) in map.shards.iter_mut().zip(plan.shards) {
        if *entry != planned {
            assert_stays_valid(entry, &planned);
            planned.newcomer.into_iter().for_each(|id| planned.former.remove(id));
            // What it was sent may have become a block's last good copy.
            if let Some(dropped) = entry.newcomer.filter(|&id| !planned.involves(id)) {
                planned.former.push_front(dropped);
            }
            *entry = ShardEntry { revision: entry.revision + 1, ..planned };
            update.shards.retain(|earlier| earlier.shard != entry.shard);
            update.shards.push(*entry);
        }
    }
}

struct Plan<'a> {
    servers: &'a Servers,
    shards: Vec<ShardEntry>,
    /// For each server that may be given shards, the other server of each that it will store.
    partners: BTreeMap<ServerId, Vec<ServerId>>,
}

impl<'a> Plan<'a> {
    fn new(servers: &'a Servers, shards: Vec<ShardEntry>) -> Self {
        let open = servers.by_id.iter().filter(|(_, info)| !info.is_draining && !info.is_absent());
        let partners = open.map(|(&id, _)| (id, Vec::new())).collect();
        let mut plan = Self { servers, shards, partners };
        (0..plan.shards.len()).for_each(|shard| plan.tally(shard, Vec::push));
        plan
    }

    fn call_off_moves(&mut self) {
        for shard in 0..self.shards.len() {
            let entry = self.shards[shard];
            let Some(newcomer) = entry.newcomer else { continue };
            let [stayer, leaver] = entry.home;
            let is_needless = entry.mirror.is_some()
                && !self.share_a_domain(stayer, leaver)
                && self.load(leaver).is_some_and(|load| {
                    !self.is_willing(newcomer)
                        || Some(load) < self.load(newcomer) && !self.is_suspect(leaver)
                });
            // Only the stayer makes the copy, and one that is being replaced may never return.
            let is_stuck = self.is_lost_to(&entry, stayer)
                || self.servers.is_draining(stayer) && !entry.has_in_sync(stayer);
            let is_unfit = self.load(newcomer).is_none() || self.share_a_domain(stayer, newcomer);
            if is_unfit || is_stuck || is_needless {
                self.redirect(shard, leaver, None);
            }
        }
    }

    fn empty_servers(&mut self) {
        for shard in 0..self.shards.len() {
            let entry = self.shards[shard];
            // An heir copies nothing until it leads, and its merge would wait for a newcomer.
            let leader = entry.primary.filter(|it| it.incarnation != NOBODY);
            let Some(primary) = leader.filter(|_| entry.newcomer.is_none()) else {
                continue;
            };
            let pair = [entry.partner_of(primary.server), primary.server];
            let must_leave = |&id: &ServerId| {
                self.is_lost_to(&entry, id)
                    || self.servers.is_draining(id)
                        && !self.is_lost_to(&entry, entry.partner_of(id))
            };
            let crowded = self.share_a_domain(pair[0], pair[1]).then_some(pair[0]);
            let way_out = pair.into_iter().filter(must_leave).chain(crowded).find_map(|leaver| {
                let fitting = self.partners.keys().filter(|&&id| self.fits(&entry, leaver, id));
                let stayer = entry.partner_of(leaver);
                let best = fitting.min_by_key(|&&id| {
                    (!self.is_willing(id), self.load(id), self.closeness(stayer, id))
                })?;
                Some((leaver, *best))
            });
            if let Some((leaver, newcomer)) = way_out {
                self.redirect(shard, leaver, Some(newcomer));
            }
        }
    }

    /// Moves shards off suspect disks, first those that are on two.
    ///
    /// A server takes one at a time, so that it can stop when its disk gets crowded. It takes no more
    /// than half again its even share, so that many suspect disks overload nobody.
    fn relieve_suspects(&mut self) {
        let resting = self.shards.iter().filter(|entry| is_at_rest(entry));
        let places = resting.flat_map(|&entry| entry.home.map(|id| (entry, id)));
        let mut due = Vec::from_iter(places.filter(|&(_, id)| self.is_suspect(id)));
        let busy = BTreeSet::from_iter(self.shards.iter().filter_map(|entry| entry.newcomer));
        for (load, id) in self.takers() {
            if busy.contains(&id) || load * self.partners.len() >= 3 * self.shards.len() {
                continue;
            }
            let fitting = due.iter().filter(|(entry, leaver)| self.fits(entry, *leaver, id));
            let best = fitting.min_by_key(|(entry, leaver)| {
                let stayer = entry.partner_of(*leaver);
                (!self.is_suspect(stayer), self.closeness(stayer, id), entry.home[0] == *leaver)
            });
            if let Some(&(ShardEntry { shard, .. }, leaver)) = best {
                self.redirect(shard.0 as usize, leaver, Some(id));
                due.retain(|(entry, _)| entry.shard != shard);
            }
        }
    }

    /// Gives the emptiest server that can take one a shard that a server with two more would store.
    /// A shard that is moving anyway comes first, as it costs no further copy.
    fn narrow_a_gap(&mut self) -> bool {
        let mut takers = self.takers();
        let most = self.partners.values().map(Vec::len).max().unwrap_or_default();
        // What the emptiest of a domain cannot take, no other there can.
        let mut tried = BTreeSet::new();
        takers.retain(|&(load, id)| load + 2 <= most && tried.insert(self.servers.domain(id)));
        let found = takers.iter().find_map(|&(load, id)| {
            let helpful = self.shards.iter().flat_map(offers).filter(|&(entry, leaver, giver)| {
                self.load(giver) >= Some(load + 2) && self.fits(entry, leaver, id)
                    // Beside a suspect disk, the leaver could free nothing.
                    && !self.is_suspect(entry.partner_of(leaver))
            });
            let (entry, leaver, _) = helpful.min_by_key(|&(entry, leaver, giver)| {
                let (shared, tie) = self.closeness(entry.partner_of(leaver), id);
                (giver == leaver, Reverse(self.load(giver)), shared, entry.home[0] == leaver, tie)
            })?;
            Some((entry.shard.0 as usize, leaver, id))
        });
        found.map(|(shard, leaver, id)| self.redirect(shard, leaver, Some(id))).is_some()
    }

    /// Turns round each shard whose first server leads two more than its second.
    fn even_out_leaders(&mut self) -> bool {
        let mut led: BTreeMap<_, usize> = self.partners.keys().map(|&id| (id, 0)).collect();
        led.retain(|&id, _| !self.is_suspect(id));
        for entry in &self.shards {
            led.entry(entry.home[0]).and_modify(|count| *count += 1);
        }
        let gap =
            |entry: &ShardEntry| led.get(&entry.home[0])?.checked_sub(*led.get(&entry.home[1])?);
        let resting = self.shards.iter_mut().filter(|entry| is_at_rest(entry));
        let widest = resting.filter(|entry| gap(entry) >= Some(2)).max_by_key(|entry| gap(entry));
        widest.map(|entry| entry.home.reverse()).is_some()
    }

    /// The willing servers with their loads, the emptiest first.
    fn takers(&self) -> Vec<(usize, ServerId)> {
        let willing = self.partners.iter().filter(|(id, _)| self.is_willing(**id));
        let mut takers = Vec::from_iter(willing.map(|(&id, partners)| (partners.len(), id)));
        takers.sort_unstable();
        takers
    }

    /// Any other server is given only a shard that must move, and has nowhere else to go.
    fn is_willing(&self, id: ServerId) -> bool {
        !matches!(self.servers.standing(id), Standing::Suspect | Standing::Crowded)
    }

    fn is_suspect(&self, id: ServerId) -> bool {
        self.servers.standing(id) == Standing::Suspect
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
        !entry.home.contains(&newcomer) && !self.share_a_domain(newcomer, entry.partner_of(leaver))
    }

    fn share_a_domain(&self, one: ServerId, other: ServerId) -> bool {
        self.servers.domain(one) == self.servers.domain(other)
    }

    /// Whether the shard has given up waiting for this server.
    fn is_lost_to(&self, entry: &ShardEntry, id: ServerId) -> bool {
        !entry.has_in_sync(id) && self.servers.by_id.get(&id).is_some_and(|info| info.is_absent())
    }

    fn redirect(&mut self, shard: usize, leaver: ServerId, newcomer: Option<ServerId>) {
        self.tally(shard, |partners, id| {
            partners.swap_remove(partners.iter().position(|&it| it == id).expect("it was tallied"));
        });
        let entry = &mut self.shards[shard];
        (entry.home, entry.newcomer) = ([entry.partner_of(leaver), leaver], newcomer);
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
