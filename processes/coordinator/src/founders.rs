//! The processes that a new set of coordinators was handed to.
//!
//! The entry that ends a set names the runs that the members' processes will have in the next. Such a
//! process has lived since before the set began, so it has promised nothing there that it could have
//! forgotten. A majority of them can start the set though another member has died.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use onecopy_wire::block::mix;
use parking_lot::Mutex;

use crate::host;

/// It lasts as long as the process.
#[derive(Default)]
pub struct Founders {
    process: OnceLock<u64>,
    /// Those of the latest generation that it knows any of.
    latest: Mutex<(u64, BTreeSet<u64>)>,
}

impl Founders {
    /// This process's run in a set after the first. It enters each only once.
    pub fn own_run(&self, generation: u64) -> u64 {
        self.process.get_or_init(host::random) ^ mix(generation)
    }

    pub fn of(&self, generation: u64) -> BTreeSet<u64> {
        let latest = self.latest.lock();
        if latest.0 == generation { latest.1.clone() } else { BTreeSet::new() }
    }

    /// They must come from a committed entry.
    pub fn learn(&self, generation: u64, runs: &BTreeSet<u64>) {
        let mut latest = self.latest.lock();
        if generation > latest.0 && !runs.is_empty() {
            *latest = (generation, runs.clone());
        }
    }
}
