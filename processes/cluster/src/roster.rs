//! Who the coordinators are: those of the cluster file, until one of them tells of a newer set.
//!
//! An address may have come to lead to a copy of the cluster. So a leader counts only in an epoch
//! that a majority of the addresses has shown. An address may also lead to a revoked key. So a
//! coordinator is believed only once a majority has answered, and has not listed it as revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use onecopy_auth::{Credential, Pass};
use onecopy_os::sync::{Condvar, Mutex};
use onecopy_protocol::guard::Guard;
use onecopy_wire::Serial;
use onecopy_wire::history::Epoch;
use serde::{Deserialize, Serialize};

use crate::connection::Failure;
use crate::detours::Detours;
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

    fn could_follow_a_change(&self) -> bool {
        [3, 5].contains(&self.members.len()) && self.ids().len() == self.members.len()
    }

    /// Checks that it may follow the set `old`, or says why not.
    pub fn check_after(&self, old: &BTreeSet<u32>) -> Result<(), String> {
        let (ids, count) = (self.ids(), self.members.len());
        if !self.could_follow_a_change() {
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

/// What one coordinator has said, which may be false.
#[derive(Debug)]
pub(crate) struct Report {
    pub pass: Pass,
    pub voter_set: VoterSet,
    pub epoch: Epoch,
    pub revoked: BTreeSet<Serial>,
    pub way: Way,
}

/// How a coordinator was reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    Direct,
    /// It counts in no majority, or one address that leads to a copy would count twice.
    Tunnel,
}

/// The newest set that a process believes, and what each coordinator has told it.
#[derive(Debug)]
pub(crate) struct Roster {
    listed: Vec<CoordinatorEntry>,
    state: Mutex<State>,
    reported: Condvar,
    pub detours: Mutex<Detours>,
    /// Read once, since calls run on threads of their own.
    needs_majority: bool,
    needs_vouching: bool,
}

#[derive(Debug, Default)]
struct State {
    newest: VoterSet,
    reports: BTreeMap<u32, Report>,
    confirmed: Option<Epoch>,
}

impl Roster {
    pub fn new(file: &ClusterFile) -> Self {
        let listed = file.coordinators.clone();
        let newest = VoterSet { generation: 0, members: listed.clone() };
        Self {
            listed,
            state: Mutex::new(State { newest, ..State::default() }),
            reported: Condvar::new(),
            detours: Mutex::default(),
            needs_majority: Guard::LeaderOfShownEpoch.holds(),
            needs_vouching: Guard::MajorityVouchesForCoordinator.holds(),
        }
    }

    /// For a process that had `epoch` confirmed before it restarted.
    pub fn resume(&self, epoch: Epoch) {
        self.state.lock().confirmed = Some(epoch);
    }

    /// That of the last leader that it has confirmed.
    pub fn epoch(&self) -> Option<Epoch> {
        self.state.lock().confirmed
    }

    /// Takes a welcome. The file's own addresses stand.
    pub fn note_welcome(&self, own: &Credential, coordinator: u32, mut report: Report) {
        for member in &mut report.voter_set.members {
            if let Some(listed) = self.listed.iter().find(|it| it.id == member.id) {
                member.clone_from(listed);
            }
        }
        self.change(own, |reports| drop(reports.insert(coordinator, report)));
    }

    /// Takes what a coordinator says later.
    pub fn amend(&self, own: &Credential, coordinator: u32, edit: impl FnOnce(&mut Report)) {
        self.change(own, |reports| reports.get_mut(&coordinator).map_or((), edit));
    }

    /// Then it believes the revocations and the set of each coordinator that is vouched for.
    fn change(&self, own: &Credential, edit: impl FnOnce(&mut BTreeMap<u32, Report>)) {
        let mut state = self.state.lock();
        edit(&mut state.reports);
        state.reports.retain(|_, report| own.check(&report.pass).is_ok());
        let believed = state.reports.values().filter(|it| self.is_vouched_for(&state, it));
        believed.clone().for_each(|report| own.note_revoked(&report.revoked));
        let sets = believed.map(|report| &report.voter_set);
        let newer = sets.filter(|set| set.generation > state.newest.generation);
        if let Some(set) = newer.max_by_key(|set| set.generation).cloned() {
            state.newest = set;
        }
        state.reports.retain(|_, report| own.check(&report.pass).is_ok());
        self.reported.notify_all();
    }

    /// Most of the known set may be gone, so the set that it names counts too. One key cannot be a
    /// majority of that.
    fn is_vouched_for(&self, state: &State, report: &Report) -> bool {
        let vouches = |other: &Report| !report.pass.is_among(&other.revoked);
        let named = &report.voter_set;
        state.has_majority(&state.newest, vouches)
            || state.may_be_next(named) && state.has_majority(named, vouches)
            || !self.needs_vouching
    }

    /// Waits until a majority has shown the epoch that `leader` has, and has vouched for it.
    pub fn confirm(&self, leader: u32, deadline: Instant) -> Result<(), Failure> {
        let mut state = self.state.lock();
        loop {
            if let Some(report) = state.reports.get(&leader).filter(|it| self.trusts(&state, it)) {
                let epoch = report.epoch;
                let is_shown = state.has_majority(&state.newest, |other| other.epoch == epoch);
                if Some(epoch) == state.confirmed || is_shown || !self.needs_majority {
                    state.confirmed = Some(epoch);
                    return Ok(());
                }
            }
            let left =
                deadline.checked_duration_since(Instant::now()).ok_or(Failure::Unconfirmed)?;
            (state, _) = self.reported.wait_timeout(state, left);
        }
    }

    /// Waits until `coordinator` may be believed, whatever its epoch.
    pub fn trust(&self, coordinator: u32, deadline: Instant) -> Result<(), Failure> {
        let mut state = self.state.lock();
        while !state.reports.get(&coordinator).is_some_and(|it| self.trusts(&state, it)) {
            let left =
                deadline.checked_duration_since(Instant::now()).ok_or(Failure::Unconfirmed)?;
            (state, _) = self.reported.wait_timeout(state, left);
        }
        Ok(())
    }

    /// A process that has followed the map has been told of revocations, and may reach only one
    /// coordinator now.
    fn trusts(&self, state: &State, report: &Report) -> bool {
        self.is_vouched_for(state, report)
            || state.confirmed.is_some() && !state.accuses(report.pass.serial)
    }

    /// The same for one that is reached through a gatherer, and so may have made no report.
    pub fn trusts_pass(&self, pass: &Pass) -> bool {
        let state = self.state.lock();
        let report = state.reports.values().find(|it| it.pass == *pass);
        report.map_or(!state.accuses(pass.serial), |it| self.trusts(&state, it))
    }

    /// Whether it has answered, with a credential that is not known to be revoked.
    pub fn has_report(&self, coordinator: u32) -> bool {
        self.state.lock().reports.contains_key(&coordinator)
    }

    pub fn voter_set(&self) -> VoterSet {
        self.state.lock().newest.clone()
    }

    /// The members, and then those of any newer set that it has heard of and does not believe yet.
    pub fn to_dial(&self) -> Vec<CoordinatorEntry> {
        let state = self.state.lock();
        let named = state.reports.values().map(|it| &it.voter_set);
        let sets = [&state.newest].into_iter().chain(named.filter(|it| state.may_be_next(it)));
        let mut ids = BTreeSet::new();
        sets.flat_map(|set| &set.members).filter(|it| ids.insert(it.id)).cloned().collect()
    }
}

impl State {
    fn accuses(&self, serial: Serial) -> bool {
        self.reports.values().any(|it| it.revoked.contains(&serial))
    }

    fn may_be_next(&self, set: &VoterSet) -> bool {
        set.generation > self.newest.generation && set.could_follow_a_change()
    }

    fn has_majority(&self, set: &VoterSet, agrees: impl Fn(&Report) -> bool) -> bool {
        let reports = set.members.iter().filter_map(|member| self.reports.get(&member.id));
        reports.filter(|it| it.way == Way::Direct && agrees(it)).count() > set.members.len() / 2
    }
}
