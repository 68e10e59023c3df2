//! Which shards move where, as servers come and go and their disks fill.
//!
//! A move replaces one of a shard's two servers. The server that stays is put first, so it comes to
//! lead and makes the copy. The newcomer's domain differs from its domain, so no move makes two copies
//! share one, and no move starts that would take the newcomer's disk past [`CEILING`].

mod balance;
mod layout;
mod leaders;

use std::collections::BTreeSet;

use onecopy_wire::ServerId;
use onecopy_wire::map::{ClusterMap, MapUpdate, ShardEntry, Standing};

use self::layout::Layout;
use super::NOBODY;
use super::members::assert_stays_valid;
use crate::space::{ALIKE, CEILING, OVERRUN, Reports, TIGHT, are_cut_apart};

/// Starts the moves that are due and calls off those that are not. Adds the changes to `update`.
pub(super) fn plan(map: &mut ClusterMap, reports: Option<&Reports>, update: &mut MapUpdate) {
    if suits_as_formed(map, reports) {
        return;
    }
    let shards = planned(map, reports);
    // Servers free no shard's space by a map that is as it was formed.
    if map.servers.revision == 0 && shards != map.shards {
        map.servers.revision = 1;
        update.servers = Some(map.servers.clone());
    }
    for (entry, mut planned) in map.shards.iter_mut().zip(shards) {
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

/// Whether [`plan`] would change anything.
pub(super) fn are_due(map: &ClusterMap, reports: &Reports) -> bool {
    !suits_as_formed(map, Some(reports)) && planned(map, Some(reports)) != map.shards
}

/// The first placement stands until a server changes, if the disks are alike, none is tight and no
/// link is cut.
fn suits_as_formed(map: &ClusterMap, reports: Option<&Reports>) -> bool {
    let mut disks = reports.into_iter().flat_map(Reports::values).map(|it| it.space);
    let largest = disks.clone().map(|it| it.size).max().unwrap_or_default();
    let has_cut = |all: &Reports| {
        all.iter()
            .any(|(&id, it)| it.unreached.0.iter().any(|&other| are_cut_apart(all, id, other)))
    };
    map.servers.revision == 0
        && !reports.is_some_and(has_cut)
        && disks
            .all(|it| it.size as f64 >= largest as f64 * (1.0 - ALIKE) && it.fullness() <= TIGHT)
}

/// The shards, with the homes and newcomers that they should have. The needier moves get the room.
fn planned(map: &ClusterMap, reports: Option<&Reports>) -> Vec<ShardEntry> {
    let mut layout = Layout::new(map, reports);
    layout.call_off_moves();
    layout.call_off_overruns();
    layout.empty_servers();
    layout.relieve_suspects();
    layout.balance();
    // A hand-over hides the nodes' frames, so leaders are evened out once, at the end.
    if layout.shards.iter().all(|entry| entry.newcomer.is_none()) {
        leaders::even_out(&mut layout);
    }
    layout.shards
}

/// How many shards must move, and have servers to go to, of which none has room.
pub(super) fn unplaced(map: &ClusterMap, reports: &Reports) -> usize {
    let layout = Layout::new(map, Some(reports));
    let lacks_room = |entry: &ShardEntry, leaver| {
        let mut open = layout.holders.iter().filter(|it| it.is_open() && it.disk.is_some());
        open.any(|it| layout.could_replace(entry, leaver, it))
            && layout.best_newcomer(entry, leaver).is_none()
    };
    let measured = map.shards.iter().filter(|entry| layout.size(entry).is_some());
    measured.filter(|entry| layout.leavers(entry).any(|id| lacks_room(entry, id))).count()
}

impl Layout<'_> {
    fn call_off_moves(&mut self) {
        for shard in 0..self.shards.len() {
            let entry = &self.shards[shard];
            let Some(newcomer) = entry.newcomer.map(|id| &self[id]) else { continue };
            let [stayer, leaver] = entry.home.map(|id| &self[id]);
            let is_needless = entry.mirror.is_some()
                && stayer.domain != leaver.domain
                && self.would_take_back(entry, leaver, newcomer);
            // Only the stayer makes the copy, and one that is being replaced may never return.
            let is_stuck = !stayer.is_open() && !entry.has_in_sync(stayer.id)
                || self.is_lost_to(entry, stayer.id);
            let is_unfit = !newcomer.is_open()
                || stayer.domain == newcomer.domain
                || self.are_cut_apart(stayer.id, newcomer.id);
            if is_unfit || is_stuck || is_needless {
                self.redirect(shard, leaver.id, None);
            }
        }
    }

    /// Shards grow, other files do, and a new server's disk may be smaller than was assumed.
    fn call_off_overruns(&mut self) {
        let copied = |entry: &ShardEntry| {
            let newcomer = entry.newcomer?;
            Some((self.held(newcomer, entry)?, entry.shard.0 as usize, newcomer))
        };
        for (bytes, shard, newcomer) in BTreeSet::from_iter(self.shards.iter().filter_map(copied)) {
            if self[newcomer].peak(0) > Some(if bytes == 0 { CEILING } else { OVERRUN }) {
                self.redirect(shard, self.shards[shard].home[1], None);
            }
        }
    }

    /// Finds newcomers for the shards that must move, first for those with one copy.
    fn empty_servers(&mut self) {
        let (mirrored, single): (Vec<_>, Vec<_>) =
            (0..self.shards.len()).partition(|&shard| self.shards[shard].mirror.is_some());
        for shard in single.into_iter().chain(mirrored) {
            let entry = &self.shards[shard];
            let way_out =
                self.leavers(entry).find_map(|id| Some((id, self.best_newcomer(entry, id)?)));
            if let Some((leaver, newcomer)) = way_out {
                self.redirect(shard, leaver, Some(newcomer));
            }
        }
    }

    /// The servers of which one must leave a shard that is not moving yet.
    fn leavers(&self, entry: &ShardEntry) -> impl Iterator<Item = ServerId> {
        // An heir copies nothing until it leads, and its merge would wait for a newcomer.
        let leader =
            entry.primary.filter(|it| it.incarnation != NOBODY && entry.newcomer.is_none());
        let must_leave = move |&id: &ServerId| {
            self.is_lost_to(entry, id)
                || self[id].is_draining && !self.is_lost_to(entry, entry.partner_of(id))
        };
        leader.into_iter().flat_map(move |primary| {
            let pair = [entry.partner_of(primary.server), primary.server];
            let misplaced = (self[pair[0]].domain == self[pair[1]].domain).then_some(pair[0]);
            pair.into_iter().filter(must_leave).chain(misplaced)
        })
    }

    /// A suspect disk is given only a shard that has nowhere else to go. So is a server that has none
    /// in sync, if the shard has one copy.
    fn best_newcomer(&self, entry: &ShardEntry, leaver: ServerId) -> Option<ServerId> {
        let stayer = entry.partner_of(leaver);
        let fitting = self.holders.iter().filter(|it| self.fits(entry, leaver, it));
        let best = fitting.min_by_key(|it| {
            let is_risky = entry.mirror.is_none() && !it.is_proven;
            let density = rank(it.density(1.0 + self.toll(stayer, it)));
            (it.is_suspect(), is_risky, density, it.closeness(stayer))
        });
        best.map(|it| it.id)
    }

    /// Moves shards off suspect disks, first those that are on two.
    ///
    /// A server takes one at a time, so that those are safe soonest. It takes no more than half
    /// again its share, so that many suspect disks overload nobody.
    fn relieve_suspects(&mut self) {
        let resting = self.shards.iter().filter(|entry| is_at_rest(entry));
        let places = resting.flat_map(|entry| entry.home.map(|id| (entry, id)));
        let due = places.filter(|&(_, id)| self[id].is_suspect());
        let mut due = Vec::from_iter(due.map(|(&entry, id)| (entry, id)));
        let busy = BTreeSet::from_iter(self.shards.iter().filter_map(|entry| entry.newcomer));
        let open = self.holders.iter().filter(|it| it.is_open());
        let all_sizes: u128 = open.filter_map(|it| Some(u128::from(it.disk?.size.max(1)))).sum();
        for id in self.takers(|it| it.density(1.0)) {
            let taker = &self[id];
            let size = u128::from(taker.disk.unwrap_or_default().size.max(1));
            if busy.contains(&id)
                || taker.load as u128 * all_sizes >= 3 * self.shards.len() as u128 * size
            {
                continue;
            }
            let fitting = due.iter().filter(|(entry, leaver)| {
                self.fits(entry, *leaver, taker) && self.stays_roomy(entry, taker)
            });
            let best = fitting.min_by_key(|(entry, leaver)| {
                let stayer = entry.partner_of(*leaver);
                (!self[stayer].is_suspect(), taker.closeness(stayer), entry.home[0] == *leaver)
            });
            if let Some(&(ShardEntry { shard, .. }, leaver)) = best {
                self.redirect(shard.0 as usize, leaver, Some(id));
                due.retain(|(entry, _)| entry.shard != shard);
            }
        }
    }

    /// Whether the shard has given up waiting for this server.
    fn is_lost_to(&self, entry: &ShardEntry, id: ServerId) -> bool {
        let is_cut_off = || self.are_cut_apart(id, entry.partner_of(id));
        !entry.has_in_sync(id) && (self[id].standing == Standing::Absent || is_cut_off())
    }
}

/// Whether it has both copies in sync, and is not moving.
fn is_at_rest(entry: &ShardEntry) -> bool {
    entry.mirror.is_some() && entry.newcomer.is_none()
}

/// Floats that are not negative sort as their bits do.
fn rank(measure: Option<f64>) -> Option<u64> {
    measure.map(f64::to_bits)
}
