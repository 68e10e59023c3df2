//! Who the coordinators are: those of the cluster file, until one of them tells of a newer set.
//!
//! An address may have come to lead to a copy of the cluster. So a leader counts only in an epoch
//! that a majority of the addresses has shown.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use onecopy_os::sync::{Condvar, Mutex};
use onecopy_protocol::guard::Guard;
use onecopy_wire::history::Epoch;
use serde::{Deserialize, Serialize};

use crate::connection::Failure;
use crate::{ClusterFile, CoordinatorEntry};

/// A set of coordinators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet {
    /// How many changes of the set led to it.
    pub generation: u64,
    /// Coordinators list none for generation 0, whose members are in the cluster file.
    pub members: Vec<CoordinatorEntry>,
}

impl VoterSet {
    /// Its members' ids.
    pub fn ids(&self) -> BTreeSet<u32> {
        self.members.iter().map(|entry| entry.id).collect()
    }

    /// Checks that it may follow the set `old`, or says why not.
    pub fn check_after(&self, old: &BTreeSet<u32>) -> Result<(), String> {
        let (ids, count) = (self.ids(), self.members.len());
        if ![3, 5].contains(&count) || ids.len() != count {
            return Err(format!(
                "a change must leave 3 or 5 coordinators, not {}; add or drain two at once",
                ids.len()
            ));
        }
        // Or they could go on alone while the old set, on old disks, started again.
        if ids.difference(old).count() > count / 2 {
            return Err("new coordinators may not be a majority; change fewer at once".into());
        }
        Ok(())
    }
}

/// The newest set that a process has heard of.
#[derive(Debug)]
pub(crate) struct Roster {
    listed: Vec<CoordinatorEntry>,
    newest: Mutex<VoterSet>,
    epochs: Mutex<Epochs>,
    epoch_shown: Condvar,
    /// Read once, since calls run on threads of their own.
    needs_majority: bool,
}

#[derive(Debug, Default)]
struct Epochs {
    shown: BTreeMap<u32, Epoch>,
    confirmed: Option<Epoch>,
}

impl Roster {
    pub fn new(file: &ClusterFile) -> Self {
        let listed = file.coordinators.clone();
        let newest = Mutex::new(VoterSet { generation: 0, members: listed.clone() });
        let needs_majority = Guard::LeaderOfShownEpoch.holds();
        Self {
            newest,
            listed,
            epochs: Mutex::default(),
            epoch_shown: Condvar::new(),
            needs_majority,
        }
    }

    /// For a process that had `epoch` confirmed before it restarted.
    pub fn resume(&self, epoch: Epoch) {
        self.epochs.lock().confirmed = Some(epoch);
    }

    pub fn note_epoch(&self, coordinator: u32, epoch: Epoch) {
        self.epochs.lock().shown.insert(coordinator, epoch);
        self.epoch_shown.notify_all();
    }

    /// Waits until a majority has shown the epoch that `leader` has.
    pub fn confirm(&self, leader: u32, deadline: Instant) -> Result<(), Failure> {
        let ids = self.voter_set().ids();
        let mut epochs = self.epochs.lock();
        loop {
            let epoch = epochs.shown.get(&leader).copied();
            let agreeing = ids.iter().filter(|id| epochs.shown.get(id).copied() == epoch);
            if epoch == epochs.confirmed || agreeing.count() > ids.len() / 2 || !self.needs_majority
            {
                epochs.confirmed = epoch;
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(Failure::Unconfirmed);
            }
            let left = deadline.saturating_duration_since(Instant::now());
            (epochs, _) = self.epoch_shown.wait_timeout(epochs, left);
        }
    }

    pub fn voter_set(&self) -> VoterSet {
        self.newest.lock().clone()
    }

    pub fn generation(&self) -> u64 {
        self.newest.lock().generation
    }

    /// The file's own addresses stand.
    pub fn learn(&self, mut voter_set: VoterSet) {
        let mut newest = self.newest.lock();
        if voter_set.generation > newest.generation {
            for member in &mut voter_set.members {
                if let Some(own) = self.listed.iter().find(|it| it.id == member.id) {
                    member.clone_from(own);
                }
            }
            *newest = voter_set;
        }
    }
}
