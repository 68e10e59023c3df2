//! By which ways a server's notes travel: the first, and one more each time that those go unanswered.
//! It returns to the first that a majority witnesses on. A gatherer in [doubt](super::doubts) does not
//! count for that, nor does a coordinator whose disk [stands still](super::backlog).
//!
//! No promise rests on the choice, as only a coordinator's own answer to the server's own note counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, LEASE, after_drift};
use onecopy_wire::notes::Promise;
use onecopy_wire::{ServerId, Time};

use super::NoteKind;
use super::backlog::Backlog;
use super::doubts::{Doubts, Route};

/// With no queue, a way may be silent for so long. The third is then tried while the lease still lasts.
const PATIENCE: Duration = Duration::from_millis(250);
/// Between two rounds in which no way has worked.
const REST: Duration = LEASE;
/// Every server tries so many partners at once, when it is the coordinators that are down.
const MOST_PARTNERS: usize = 2;

/// How a note gets to the coordinators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// On the server's own connections.
    Direct,
    /// In the bundles of this server, which may be itself.
    Through(ServerId),
}

pub(super) struct Ways {
    /// The best first. Partners follow the direct one.
    all: Vec<Way>,
    /// So many are in use.
    used: usize,
    /// Whether a majority has lately answered on those.
    is_served: bool,
    /// Since when the last of them has had its chance.
    tried: Time,
    reviewed: Time,
    /// When each coordinator last answered on each.
    heard: BTreeMap<Route, Time>,
    /// An answer from before this is too old.
    lately: Time,
    doubts: Doubts,
    /// By coordinator.
    backlogs: BTreeMap<u32, Backlog>,
}

impl Default for Ways {
    fn default() -> Self {
        let (is_served, tried, reviewed, heard, lately, doubts, backlogs) = Default::default();
        let all = vec![Way::Direct];
        Self { all, used: 1, is_served, tried, reviewed, heard, lately, doubts, backlogs }
    }
}

impl Ways {
    pub fn replace(&mut self, now: Time, all: Vec<Way>) {
        assert!(all.contains(&Way::Direct), "a server always has its own way");
        if all[0] != self.all[0] {
            self.tried = now;
        } else if BTreeSet::from_iter(&all) == BTreeSet::from_iter(&self.all) {
            return;
        }
        self.heard.retain(|(way, _), _| all.contains(way));
        self.all = all;
        self.used = self.used.min(self.most());
    }

    /// A mere try of the direct way is not worth a connection to each coordinator.
    pub fn relies_on_direct(&self) -> bool {
        self.all[0] == Way::Direct
            || self.is_served && self.answering(self.in_use()).any(|(way, _)| way == Way::Direct)
    }

    pub fn in_use(&self) -> &[Way] {
        &self.all[..self.used]
    }

    /// A coordinator that answers gets nothing by a later way, so the loss of others costs it nothing.
    /// A gatherer in doubt then gets only requests for a lease, by which it can clear itself.
    pub fn to(&self, coordinator: u32, kind: NoteKind) -> impl Iterator<Item = Way> {
        let is_doubted = move |way| self.doubts.has((way, coordinator));
        let works = |&way: &Way| self.is_heard((way, coordinator)) && !is_doubted(way);
        let last = self.in_use().iter().position(works);
        let ways = self.all[..last.map_or(self.used, |at| at + 1)].iter().copied();
        ways.filter(move |&way| kind == NoteKind::Lease || last.is_none() || !is_doubted(way))
    }

    /// Whether the request for a lease that is about to leave also probes the direct way.
    pub fn take_probe(&mut self, asked: Time, trip: Duration) -> bool {
        !self.in_use().contains(&Way::Direct) && self.doubts.take_probe(asked, trip)
    }

    /// Says whether it has come by a way that notes are meant to take, and not as a probe's.
    /// A way that is too slow to carry a lease counts as silent.
    pub fn note_answer(&mut self, now: Time, (way, kind): (Way, NoteKind), it: &Promise) -> bool {
        let route @ (_, coordinator) = (way, it.giver.id);
        let is_probe = way == Way::Direct && self.doubts.is_probe(it.asked);
        let is_timely = now + HEARTBEAT < it.asked + after_drift(LEASE);
        if kind == NoteKind::Lease {
            let is_back = is_timely && !self.is_heard(route);
            let has_returned = is_back && self.answering(&self.all).any(|it| it.1 == coordinator);
            self.doubts.note_answer(now, route, it.asked, has_returned);
            self.backlogs.entry(coordinator).or_default().note_answer(it);
        }
        if is_timely && !is_probe {
            self.heard.insert(route, now);
        }
        !is_probe
    }

    /// Call it at each request for a lease. Behind a queue those leave less often, so the last
    /// round `trip` counts twice. Gives any way that is new.
    pub fn review(&mut self, now: Time, voters: usize, trip: Duration) -> Option<Way> {
        // It has asked nothing meanwhile, so the silence is its own.
        if now - std::mem::replace(&mut self.reviewed, now) > PATIENCE {
            self.tried = self.tried.max(now);
        }
        let patience = PATIENCE + trip.min(LEASE) * 2;
        self.lately = Time(now.0.saturating_sub(patience.as_nanos() as u64));
        self.doubts.review(now);
        let leased = (1..=self.most()).find(|&count| self.give_lease(count, voters));
        let enough = (1..=self.most()).find(|&count| self.are_enough(count, voters));
        let before = self.used;
        self.is_served = leased.is_some();
        if let Some(enough) = enough {
            (self.used, self.tried) = (enough, self.tried.min(now));
        } else if now >= self.tried + patience && Guard::SilentWayIsPassed.holds() {
            self.try_next(now);
        }
        self.used = self.used.max(leased.unwrap_or(1));
        self.in_use().last().copied().filter(|_| self.used > before)
    }

    /// If none works the coordinators are at fault, and may be short of room. So it rests.
    fn try_next(&mut self, now: Time) {
        if self.used < self.most() {
            (self.used, self.tried) = (self.used + 1, now);
        } else {
            (self.used, self.tried) = (1, now + REST);
            let first_partner = self.first_partner();
            // A partner that brings the lease keeps its place.
            let kept = self.all[first_partner..self.most()].iter();
            let first = first_partner + kept.take_while(|&&it| self.is_needed(it)).count();
            let count = self.most() - first;
            self.all[first..].rotate_left(count);
        }
    }

    fn is_needed(&self, way: Way) -> bool {
        self.is_served && self.answering(&[way]).next().is_some()
    }

    fn is_heard(&self, route: Route) -> bool {
        self.heard.get(&route) > Some(&self.lately)
    }

    fn answering(&self, ways: &[Way]) -> impl Iterator<Item = Route> {
        let lately =
            self.heard.iter().filter(|(it, at)| ways.contains(&it.0) && **at > self.lately);
        lately.map(|(&route, _)| route)
    }

    /// Whether a majority answers on the first `count`.
    fn give_lease(&self, count: usize, voters: usize) -> bool {
        BTreeSet::from_iter(self.answering(&self.all[..count]).map(|it| it.1)).len() > voters / 2
    }

    /// Whether one also witnesses on those. If every coordinator answers, no way helps their disks.
    fn are_enough(&self, count: usize, voters: usize) -> bool {
        let sound = self.answering(&self.all[..count]).filter(|&it| !self.doubts.has(it));
        let reached = BTreeSet::from_iter(sound.map(|it| it.1));
        let flushes = |id: &&u32| !self.backlogs.get(id).is_some_and(Backlog::is_stuck);
        reached.iter().filter(flushes).count() > voters / 2 || reached.len() >= voters.max(1)
    }

    fn first_partner(&self) -> usize {
        self.all.iter().take_while(|&&way| way != Way::Direct).count() + 1
    }

    fn most(&self) -> usize {
        let partners = if Guard::PartnerGathers.holds() { MOST_PARTNERS } else { 0 };
        self.all.len().min(self.first_partner() + partners)
    }
}
