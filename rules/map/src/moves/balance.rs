//! The moves that no shard needs for itself: off a disk that is running out, and towards shares by size.
//!
//! The first kind only leaves a disk above [`TIGHT`], and the second only goes to one that stays
//! within [`ROOMY`], so neither undoes the other.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use onecopy_wire::ServerId;
use onecopy_wire::map::ShardEntry;

use super::layout::{Holder, Layout};
use super::rank;
use crate::space::{ALIKE, ROOMY, TIGHT};

/// A move takes a look at every shard, and failovers wait for the planner. So one run takes this many
/// looks at most, and the next goes on.
const LOOKS_PER_RUN: usize = 1 << 17;

/// One way to move a shard.
struct Offer<'a> {
    entry: &'a ShardEntry,
    leaver: ServerId,
    /// The one that would store a shard less: the leaver, or the present newcomer.
    giver: &'a Holder,
}

impl Layout<'_> {
    pub(super) fn balance(&mut self) {
        for _ in 0..LOOKS_PER_RUN.div_ceil(self.shards.len().max(1)) {
            let Some((shard, leaver, taker)) = self.narrowing().or_else(|| self.relief()) else {
                return;
            };
            self.redirect(shard, leaver, Some(taker));
        }
    }

    /// Whether the shard is better left where it is.
    pub(super) fn would_take_back(
        &self,
        entry: &ShardEntry,
        leaver: &Holder,
        newcomer: &Holder,
    ) -> bool {
        let has_less = leaver.density(0.5) < newcomer.density(0.0) && !leaver.is_suspect();
        leaver.is_open() && self.stays_roomy(entry, leaver) && (newcomer.is_suspect() || has_less)
    }

    pub(super) fn stays_roomy(&self, entry: &ShardEntry, taker: &Holder) -> bool {
        let fullness = self.size(entry).and_then(|size| taker.fullness(size as i64));
        fullness.is_some_and(|it| it <= ROOMY)
    }

    /// The sound servers that have some room, by rising `measure`.
    pub(super) fn takers(&self, measure: impl Fn(&Holder) -> Option<f64>) -> Vec<ServerId> {
        let willing = self.holders.iter().filter(|it| it.has_room_for(0) && !it.is_suspect());
        let ranked =
            BTreeSet::from_iter(willing.filter_map(|it| Some((rank(measure(it))?, it.id))));
        ranked.into_iter().map(|(_, id)| id).collect()
    }

    /// A move towards shares by size. Between like disks, that takes a gap of two shards.
    fn narrowing(&self) -> Option<(usize, ServerId, ServerId)> {
        let takers = self.takers(|it| it.density(1.0).filter(|_| it.fullness(0) <= Some(ROOMY)));
        let need = |&Offer { entry, giver, .. }: &Offer<'_>, taker: &Holder, toll: f64| {
            let is_due = giver.density(-0.5 - toll) >= taker.density(1.0)
                && (entry.mirror.is_some() || entry.newcomer.is_some());
            giver.density(-toll).filter(|_| is_due)
        };
        self.best_move(&takers, need, Self::stays_roomy)
    }

    /// A move off a tight disk, to one that will still be the emptier.
    fn relief(&self) -> Option<(usize, ServerId, ServerId)> {
        let need = |&Offer { entry, giver, .. }: &Offer<'_>, taker: &Holder, _| {
            let (size, fullness) = (self.size(entry)? as i64, giver.fullness(0)?);
            let is_due = size > 0
                && fullness > TIGHT.max(taker.fullness(0)? + ALIKE)
                && taker.fullness(size)? <= ROOMY.max(giver.fullness(-size)?);
            is_due.then_some(fullness)
        };
        self.best_move(&self.takers(|it| it.fullness(0)), need, |_, _, _| true)
    }

    /// Gives the first taker that can have one the shard with the greatest `need`, after its toll.
    /// A shard that is moving anyway comes first, as it costs no further copy.
    fn best_move(
        &self,
        takers: &[ServerId],
        need: impl Fn(&Offer<'_>, &Holder, f64) -> Option<f64>,
        may_take: impl Fn(&Self, &ShardEntry, &Holder) -> bool,
    ) -> Option<(usize, ServerId, ServerId)> {
        let first = &self[*takers.first()?];
        let offers = Vec::from_iter(self.offers().filter(|it| need(it, first, 0.0).is_some()));
        let smallest = offers.iter().map(|it| it.entry).min_by_key(|it| self.size(it))?;
        let has_room = |it: &&Holder| {
            it.has_room_for(self.size(smallest).unwrap_or_default()) && may_take(self, smallest, it)
        };
        // What the first of a domain cannot take, hardly any other there can.
        let mut tried = BTreeSet::new();
        let takers = takers.iter().map(|&id| &self[id]).filter(has_room);
        takers.filter(|it| tried.insert((it.domain, it.is_proven))).find_map(|taker| {
            let ranked = offers.iter().filter_map(|offer @ &Offer { entry, leaver, giver }| {
                let stayer = entry.partner_of(leaver);
                let need = Reverse(rank(need(offer, taker, self.toll(stayer, taker)))?);
                let (shared, tie) = taker.closeness(stayer);
                let order = (giver.id == leaver, need, shared, entry.home[0] == leaver, tie);
                let suits = self.fits(entry, leaver, taker)
                    && self.may_turn(entry, taker)
                    && may_take(self, entry, taker);
                suits.then_some((order, entry.shard, leaver))
            });
            ranked.min().map(|(_, shard, leaver)| (shard.0 as usize, leaver, taker.id))
        })
    }

    fn offers(&self) -> impl Iterator<Item = Offer<'_>> {
        let ways = self.shards.iter().filter(|it| self.size(it).is_some()).flat_map(|entry| {
            // The one that stays must have the shard.
            let is_free = move |&id: &ServerId| match entry.newcomer {
                Some(_) => id == entry.home[1],
                None => entry.has_in_sync(entry.partner_of(id)) && !entry.awaits_merge,
            };
            entry.home.into_iter().filter(is_free).map(move |leaver| (entry, leaver))
        });
        // Beside a suspect disk, the leaver could free nothing.
        ways.filter(|(entry, leaver)| !self[entry.partner_of(*leaver)].is_suspect())
            .map(|(entry, leaver)| Offer {
                entry,
                leaver,
                giver: &self[entry.newcomer.unwrap_or(leaver)],
            })
            .filter(|it| it.giver.is_open())
    }
}
