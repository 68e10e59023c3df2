//! By which ways a server's notes travel: the first, and one more each time that those go unanswered.
//! It returns to the first that a majority answers on.
//!
//! No promise rests on the choice, as only a coordinator's own answer to the server's own note counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, LEASE, after_drift};
use onecopy_wire::{ServerId, Time};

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
    heard: BTreeMap<(Way, u32), Time>,
    /// An answer from before this is too old.
    lately: Time,
}

impl Default for Ways {
    fn default() -> Self {
        let (tried, reviewed, heard, lately) = Default::default();
        Self { all: vec![Way::Direct], used: 1, is_served: false, tried, reviewed, heard, lately }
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
        self.all[0] == Way::Direct || self.is_served && self.in_use().contains(&Way::Direct)
    }

    pub fn in_use(&self) -> &[Way] {
        &self.all[..self.used]
    }

    /// A coordinator that answers gets nothing by a later way, so the loss of others costs it nothing.
    pub fn to(&self, coordinator: u32) -> &[Way] {
        let works = |&way: &Way| self.heard.get(&(way, coordinator)) > Some(&self.lately);
        &self.all[..self.all[..self.used - 1].iter().position(works).map_or(self.used, |at| at + 1)]
    }

    /// A way that is too slow to carry a lease counts as silent.
    pub fn note_answer(&mut self, now: Time, from: (Way, u32), asked: Time) {
        if now + HEARTBEAT < asked + after_drift(LEASE) {
            self.heard.insert(from, now);
        }
    }

    /// Call it at each request for a lease. Behind a queue those leave less often, so the last
    /// round `trip` counts twice. Gives any way that is new.
    pub fn review(&mut self, now: Time, majority: usize, trip: Duration) -> Option<Way> {
        // It has asked nothing meanwhile, so the silence is its own.
        if now - std::mem::replace(&mut self.reviewed, now) > PATIENCE {
            self.tried = self.tried.max(now);
        }
        let patience = PATIENCE + trip.min(LEASE) * 2;
        self.lately = Time(now.0.saturating_sub(patience.as_nanos() as u64));
        let enough = (1..=self.most()).find(|&count| self.heard_on(count) >= majority);
        let before = self.used;
        self.is_served = enough.is_some();
        if let Some(enough) = enough {
            (self.used, self.tried) = (enough, self.tried.min(now));
        } else if now >= self.tried + patience && Guard::SilentWayIsPassed.holds() {
            self.try_next(now);
        }
        self.in_use().last().copied().filter(|_| self.used > before)
    }

    /// If none works the coordinators are at fault, and may be short of room. So it rests on the first.
    fn try_next(&mut self, now: Time) {
        if self.used < self.most() {
            (self.used, self.tried) = (self.used + 1, now);
        } else {
            (self.used, self.tried) = (1, now + REST);
            let first_partner = self.first_partner();
            let count = self.all.len().saturating_sub(first_partner).min(MOST_PARTNERS);
            self.all[first_partner..].rotate_left(count);
        }
    }

    fn heard_on(&self, count: usize) -> usize {
        let ways = &self.all[..count];
        let answers =
            self.heard.iter().filter(|(it, at)| ways.contains(&it.0) && **at > self.lately);
        BTreeSet::from_iter(answers.map(|(&(_, coordinator), _)| coordinator)).len()
    }

    fn first_partner(&self) -> usize {
        self.all.iter().take_while(|&&way| way != Way::Direct).count() + 1
    }

    fn most(&self) -> usize {
        let partners = if Guard::PartnerGathers.holds() { MOST_PARTNERS } else { 0 };
        self.all.len().min(self.first_partner() + partners)
    }
}
