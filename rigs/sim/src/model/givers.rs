//! The coordinators one by one, as they take notes: each with its own memory, disk and view of the map.
//!
//! At most one is down or lags, so that the others can go on as the service that changes the map.

use std::rc::Rc;
use std::time::Duration;

use onecopy_map_rules::witness::{Batch, NoteKind, Positions, floor_of};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::notes::{Giver, Note, Promise, ShardNote};
use onecopy_wire::{ServerId, Version};

use crate::dice::ms;
use crate::timeline::{Event, Host, Input, Process};
use crate::world::World;

/// How many coordinators there are.
pub const GIVERS: usize = 3;
const SLOW_FLUSH: Duration = ms(3000);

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
}

impl Ailment {
    /// Every one.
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
struct Member {
    starts: u64,
    memory: Positions,
    disk: Positions,
    disk_at_start: Positions,
    backup: Positions,
    ailment: Option<Ailment>,
    outdated_map: Option<ClusterMap>,
}

impl Member {
    fn runs(&self) -> bool {
        !self.ailment.is_some_and(Ailment::stops)
    }

    fn lose_power(&mut self) {
        (self.starts, self.memory) = (self.starts + 1, self.disk.clone());
    }
}

#[derive(Default)]
pub struct Givers([Member; GIVERS]);

impl Givers {
    pub fn afflict(&mut self, at: usize, ailment: Ailment, map: &ClusterMap) {
        let has_spare = !self.0.iter().any(|it| it.ailment.is_some_and(Ailment::ends_voting));
        let member = &mut self.0[at];
        if member.ailment.is_some() || ailment.ends_voting() && !has_spare {
            return;
        }
        member.ailment = Some(ailment);
        match ailment {
            Ailment::OldDisk => member.disk = member.disk_at_start.clone(),
            Ailment::EmptyDisk => member.disk = Positions::default(),
            Ailment::Lag => member.outdated_map = Some(map.clone()),
            Ailment::PowerCut | Ailment::Deafness | Ailment::SlowDisk => {}
        }
        if ailment.stops() {
            member.lose_power();
        }
    }

    pub fn mend(&mut self, at: usize) {
        self.0[at].outdated_map = None;
        if self.0[at].ailment.take().is_some_and(Ailment::stops) {
            self.recover(at);
        }
    }

    /// All but the first `spared` stop. They take no note until they start, so they recover here.
    pub fn restart(&mut self, spared: usize) {
        self.0[spared..].iter_mut().for_each(Member::lose_power);
        (spared..GIVERS).for_each(|at| self.recover(at));
    }

    pub fn back_up(&mut self) {
        self.0.iter_mut().for_each(|it| it.backup = it.disk.clone());
    }

    pub fn set_back(&mut self) {
        self.0.iter_mut().for_each(|it| it.disk = it.backup.clone());
        self.restart(0);
    }

    /// The first that votes leads.
    pub fn leader(&self) -> usize {
        let votes = |it: &Member| !it.ailment.is_some_and(Ailment::ends_voting);
        self.0.iter().position(votes).expect("a majority votes")
    }

    pub fn read_others(&mut self) {
        let (mut merged, leader) = (Positions::default(), self.leader());
        self.0.iter().filter(|it| it.runs()).for_each(|it| merged.merge(&it.memory));
        if self.0[leader].ailment != Some(Ailment::Deafness) {
            self.0[leader].memory.merge(&merged);
        }
    }

    pub fn of_leader(&self) -> &Positions {
        &self.0[self.leader()].memory
    }

    /// What a command finds that asks a majority, which leaves the leader out if it can.
    pub fn floor(&self, entry: &ShardEntry) -> Version {
        let asked = self.0.iter().rev().filter(|it| it.runs()).take(GIVERS / 2 + 1);
        floor_of(entry, asked.map(|it| it.memory.of(entry.shard)).max().unwrap_or_default())
    }

    fn recover(&mut self, at: usize) {
        let mut merged = Positions::default();
        self.0.iter().for_each(|it| merged.merge(&it.memory));
        let member = &mut self.0[at];
        (member.disk, member.disk_at_start) = (merged.clone(), merged.clone());
        (member.memory, member.outdated_map) = (merged, None);
    }

    fn run_of(&self, at: usize) -> u64 {
        self.0[at].starts * GIVERS as u64 + at as u64
    }
}

impl World {
    pub fn send_notes(&mut self, from: (Host, ServerId), kind: NoteKind, batch: Batch) {
        for mut note in batch.notes {
            // No position overtakes its own note.
            if kind == NoteKind::Lease && !self.detour(from.0).is_zero() {
                let parts = note.shards.iter_mut();
                parts.for_each(|it| it.position = it.position.and(Some(Version::ZERO)));
            }
            self.carry_note(from, (note, kind), &batch.to);
        }
    }

    fn has_majority(&self) -> bool {
        self.is_awake(Host::Coordinators) || self.coordinators.is_electing
    }

    fn detour(&self, host: Host) -> Duration {
        self.coordinators.detours.get(&host).copied().unwrap_or_default()
    }

    fn carry_note(
        &mut self,
        (host, sender): (Host, ServerId),
        (note, kind): (Note, NoteKind),
        to: &[u32],
    ) {
        let detour = if kind == NoteKind::Write { self.detour(host) } else { Duration::ZERO };
        self.machine_mut(host).sent += 1;
        // A note travels on a connection, so it reaches no process that starts after its sending.
        let is_cut = self.network.is_cut(host, Host::Coordinators) || !self.has_majority();
        let Some(process) = self.process(host).filter(|_| !is_cut) else { return };
        let note = Rc::new(note);
        for at in to.iter().map(|&it| it as usize) {
            if !self.mishap() {
                let delay = self.note_delay() + detour + self.work_at(at, (host, kind), &*note);
                self.timeline.after(delay, Event::Note((process, sender), at, note.clone(), kind));
            }
        }
    }

    pub fn take_note(
        &mut self,
        (from, sender): (Process, ServerId),
        at: usize,
        note: &Note,
        kind: NoteKind,
    ) {
        let has_majority = self.has_majority();
        let member = &mut self.givers.0[at];
        let hears = member.runs() && member.ailment != Some(Ailment::Deafness);
        let is_ours =
            note.epoch == self.coordinators.epoch() && !self.coordinators.is_barred(from.host);
        if !(has_majority && hears && is_ours) {
            return;
        }
        let map = member.outdated_map.as_ref().unwrap_or(self.coordinators.map());
        let is_in_doubt = |part: &ShardNote| self.coordinators.is_in_doubt(part.shard);
        let mut shards = member.memory.take((sender, note), map, is_in_doubt);
        let mut unflushed = None;
        if kind == NoteKind::Lease {
            unflushed = Some(shards.clone()).filter(|it| !member.disk.covers(it));
            member.disk.limit(&mut shards);
        }
        let (is_flushed, is_slow) =
            (member.disk.covers(&shards), member.ailment == Some(Ailment::SlowDisk));
        let fellows = Vec::from_iter((0..GIVERS).map(|it| self.givers.run_of(it)));
        let giver =
            Giver { id: at as u32, run: fellows[at], generation: 0, voters: GIVERS, fellows };
        let promise = Box::new(Promise { giver, author: note.author, asked: note.asked, shards });
        if let Some(shards) = unflushed.filter(|_| Guard::LostNoteIsFlushed.holds()) {
            let left = Box::new(Promise { shards, ..(*promise).clone() });
            let flush = if is_slow { SLOW_FLUSH } else { self.config.map_delay / 2 };
            self.timeline.after(HEARTBEAT + flush, Event::NoteFlushed(None, left));
        }
        if is_flushed {
            return self.answer_note(from, promise, kind);
        }
        let flush = if is_slow { SLOW_FLUSH } else { self.dice.around(self.config.map_delay / 2) };
        self.timeline.after(flush, Event::NoteFlushed(Some(from), promise));
    }

    pub fn flush_note(&mut self, from: Option<Process>, promise: Box<Promise>) {
        let at = promise.giver.id as usize;
        if self.givers.run_of(at) == promise.giver.run {
            for part in promise.shards.iter().map(|it| it.taken) {
                self.givers.0[at].disk.raise(part.shard, part.position.unwrap_or_default());
            }
            from.into_iter().for_each(|to| self.answer_note(to, promise.clone(), NoteKind::Write));
        }
    }

    fn answer_note(&mut self, to: Process, promise: Box<Promise>, kind: NoteKind) {
        if self.would_hear_map(to.host) {
            let delay = self.note_delay()
                + self.work_at(promise.giver.id as usize, (to.host, kind), &promise);
            self.timeline.after(delay, Event::Input(to, Input::Promise(kind, promise.into())));
        }
    }

    /// Each way takes half of what a proposal's does, which also has a commit in it.
    fn note_delay(&mut self) -> Duration {
        self.delay_around(self.config.map_delay / 2)
    }
}
