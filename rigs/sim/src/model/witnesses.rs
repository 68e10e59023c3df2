//! The coordinators' machines, one by one. Each runs a production [`Witness`] on its own disk.
//!
//! At most one is down or lags, so that the others can go on as the service that changes the map.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_map_rules::MapState;
use onecopy_map_rules::witness::{Flush, Positions, Taken, Witness, floor_of};
use onecopy_wire::history::HistoryId;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::notes::Giver;
use onecopy_wire::{ServerId, Time, Version};

use super::card;
use super::gatherer::Answer;
use super::notes::Asker;
use crate::dice::ms;
use crate::timeline::Process;

/// How many coordinators there are.
pub const WITNESSES: usize = 3;
pub const SLOW_FLUSH: Duration = ms(3000);
pub const HISTORY: HistoryId = HistoryId(0);

/// What can go wrong with one coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// It stops, and loses what it has not flushed.
    PowerCut,
    /// The same, and its disk goes back to its last start.
    OldDisk,
    /// The same, and its disk is emptied.
    EmptyDisk,
    /// It hears of no more changes to the map, and goes on answering notes.
    Lag,
    /// No note reaches it, nor the others' positions.
    Deafness,
    /// Each of its flushes takes seconds.
    SlowDisk,
    /// No note reaches it on this server's own connections.
    CutFrom(ServerId),
}

impl Ailment {
    /// Every one that names no server.
    pub const ALL: [Self; 6] =
        [Self::PowerCut, Self::OldDisk, Self::EmptyDisk, Self::Lag, Self::Deafness, Self::SlowDisk];

    fn stops(self) -> bool {
        matches!(self, Self::PowerCut | Self::OldDisk | Self::EmptyDisk)
    }

    fn ends_voting(self) -> bool {
        self.stops() || self == Self::Lag
    }
}

#[derive(Default)]
pub(super) struct Machine {
    pub witness: Witness,
    pub ailment: Option<Ailment>,
    pub outdated_map: Option<MapState>,
    /// Those that are under way, by number.
    pub flushing: BTreeMap<u64, Flush>,
    /// How many have begun.
    pub flushes: u64,
    /// The answers that wait for that flush or the next.
    pub waiting: Vec<(Asker, Taken, Giver)>,
    /// What it has for gatherers at this moment: the bundles that it has read, and any answer to each.
    pub unbundled: Vec<((Process, Time), Option<Answer>)>,
    /// What it sends and what it takes share one queue.
    pub link: card::Lane,
    starts: u64,
    disk: Positions,
    disk_at_start: Positions,
    backup: Positions,
}

impl Machine {
    pub fn hears(&self) -> bool {
        self.runs() && self.ailment != Some(Ailment::Deafness)
    }

    pub fn finish_flush(&mut self, flush: Flush) {
        self.disk.merge(&flush.positions);
        self.witness.finish_flush(flush);
    }

    fn runs(&self) -> bool {
        !self.ailment.is_some_and(Ailment::stops)
    }

    fn positions(&self) -> &Positions {
        self.witness.known().1
    }

    fn lose_power(&mut self) {
        (self.starts, self.witness) = (self.starts + 1, Witness::new(HISTORY, self.disk.clone()));
        (self.flushing, self.waiting) = Default::default();
    }
}

#[derive(Default)]
pub struct Witnesses(pub(super) [Machine; WITNESSES]);

impl Witnesses {
    pub fn afflict(&mut self, at: usize, ailment: Ailment, map: &MapState) {
        let has_spare = !self.0.iter().any(|it| it.ailment.is_some_and(Ailment::ends_voting));
        let machine = &mut self.0[at];
        if machine.ailment.is_some() || ailment.ends_voting() && !has_spare {
            return;
        }
        machine.ailment = Some(ailment);
        match ailment {
            Ailment::OldDisk => machine.disk = machine.disk_at_start.clone(),
            Ailment::EmptyDisk => machine.disk = Positions::default(),
            Ailment::Lag => machine.outdated_map = Some(map.clone()),
            Ailment::PowerCut | Ailment::Deafness | Ailment::SlowDisk | Ailment::CutFrom(_) => {}
        }
        if ailment.stops() {
            machine.lose_power();
        }
    }

    pub(super) fn mend(&mut self, at: usize) {
        self.0[at].outdated_map = None;
        if self.0[at].ailment.take().is_some_and(Ailment::stops) {
            self.recover(at);
        }
    }

    /// All but the first `spared` stop. They take no note until they start, so they recover here.
    pub fn restart(&mut self, spared: usize) {
        self.0[spared..].iter_mut().for_each(Machine::lose_power);
        (spared..WITNESSES).for_each(|at| self.recover(at));
    }

    pub fn back_up(&mut self) {
        self.0.iter_mut().for_each(|it| it.backup = it.disk.clone());
    }

    pub fn set_back(&mut self) {
        self.0.iter_mut().for_each(|it| it.disk = it.backup.clone());
        self.restart(0);
    }

    pub fn limit_packets(&mut self, per_s: Option<u32>) {
        self.0.iter_mut().for_each(|it| it.link.limit_packets(per_s));
    }

    /// The first that votes leads.
    pub fn leader(&self) -> usize {
        let votes = |it: &Machine| !it.ailment.is_some_and(Ailment::ends_voting);
        self.0.iter().position(votes).expect("a majority votes")
    }

    pub fn of_leader(&self) -> &Positions {
        self.0[self.leader()].positions()
    }

    pub fn let_leader_read_others(&mut self) {
        let leader = self.leader();
        if self.0[leader].hears() {
            self.merge_into(leader, Machine::runs);
        }
    }

    /// What a command finds that asks a majority, which leaves the leader out if it can.
    pub fn floor(&self, entry: &ShardEntry) -> Version {
        let asked = self.0.iter().rev().filter(|it| it.runs()).take(WITNESSES / 2 + 1);
        floor_of(entry, asked.map(|it| it.positions().of(entry.shard)).max().unwrap_or_default())
    }

    pub(super) fn giver(&self, at: usize) -> Giver {
        let run = |(id, it): (u64, &Machine)| it.starts * WITNESSES as u64 + id;
        let fellows = Vec::from_iter((0..).zip(&self.0).map(run));
        Giver { id: at as u32, run: fellows[at], generation: 0, voters: WITNESSES, fellows }
    }

    fn merge_into(&mut self, at: usize, is_asked: fn(&Machine) -> bool) {
        let asked = self.0.iter().filter(|it| is_asked(it));
        for positions in Vec::from_iter(asked.map(|it| it.positions().clone())) {
            self.0[at].witness.merge(HISTORY, &positions);
        }
    }

    fn recover(&mut self, at: usize) {
        self.merge_into(at, |_| true);
        let machine = &mut self.0[at];
        machine.witness.flush_all_next();
        let flush = machine.witness.begin_flush(|_| true).expect("all are due");
        machine.finish_flush(flush);
        (machine.disk_at_start, machine.outdated_map) = (machine.disk.clone(), None);
    }
}
