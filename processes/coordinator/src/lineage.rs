//! Tells a voter from one that was frozen or cut off while the others all started again without it.
//!
//! Nobody remembers such a process, as runs are known only in memory. But a process begins to vote
//! either after hearing a voter, whose **lineage** it takes on, or after hearing every coordinator
//! while none voted, and then their runs begin one. It adds its own.
//!
//! Two sound voters' lineages always share a run. Take the later of their two beginnings. The other
//! lineage has had a living process ever since its own, and that one answered then. So two voters
//! that share none refuse each other: the address of one of them has led elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use onecopy_protocol::guard::Guard;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const UNRELATED: &str = "one of the two was replaced while all the coordinators restarted, \
    or is a copy; stop that one";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage(BTreeSet<u64>);

impl Lineage {
    pub fn of(runs: impl Iterator<Item = u64>) -> Self {
        Self(runs.collect())
    }

    pub fn runs(&self) -> impl Iterator<Item = u64> {
        self.0.iter().copied()
    }

    pub fn is_related_to(&self, other: &Self) -> bool {
        !self.0.is_disjoint(&other.0) || !Guard::VotersShareLineage.holds()
    }
}

/// A process's lineage, and the voters that it has found to share it.
#[derive(Default)]
pub struct Relatives {
    /// Set when its recovery ends.
    pub lineage: OnceLock<Lineage>,
    /// The ids of their runs.
    met: Mutex<BTreeMap<u64, u32>>,
}

impl Relatives {
    pub fn note(&self, id: u32, run: u64) {
        self.met.lock().insert(run, id);
    }

    /// Any other process of `id` must be met again before it counts.
    pub fn turn_to(&self, id: u32, run: u64) {
        self.met.lock().retain(|&met, &mut of| of != id || met == run);
    }

    /// Their ids by their runs, less those that have been replaced.
    pub fn standing(&self, is_replaced: impl Fn(u64) -> bool) -> BTreeMap<u64, u32> {
        let mut met = self.met.lock();
        met.retain(|&run, _| !is_replaced(run));
        met.clone()
    }
}
