//! Carries notes to the coordinators' witnesses and their promises back, and times their flushes.

use std::rc::Rc;
use std::time::Duration;

use onecopy_map_rules::witness::{Arrival, Batch, NoteKind, Taken, Target, View, Way};
use onecopy_wire::history::MapMark;
use onecopy_wire::notes::Giver;
use onecopy_wire::{ServerId, Time, Version};

use super::gatherer::{Gathered, Parcel};
use super::witnesses::{Ailment, HISTORY, Machine, SLOW_FLUSH};
use crate::timeline::{Event, Host, Input, Process};
use crate::world::World;

/// Where an answer goes.
#[derive(Clone, Copy)]
pub struct Asker {
    author: Process,
    /// The note's gatherer, and when that sent it.
    bundle: Option<(Process, Time)>,
}

impl World {
    pub fn send_notes(&mut self, (host, sender): (Host, ServerId), batch: Batch) {
        let Some(author) = self.process(host) else { return };
        for note in batch.notes {
            self.machine_mut(host).sent += 1;
            let seen = MapMark { history: HISTORY, epoch: note.epoch, ..MapMark::default() };
            let mut arrival = Rc::new(Arrival { sender, seen, note });
            let has_lease = batch.to.iter().any(|it| it.kind == NoteKind::Lease);
            // No position overtakes its own note.
            if has_lease && !self.detour(host).is_zero() {
                let parts = Rc::get_mut(&mut arrival).expect("it is new").note.shards.iter_mut();
                parts.for_each(|it| it.position = it.position.and(Some(Version::ZERO)));
            }
            for &Target { coordinator, way, kind } in &batch.to {
                let parcel = Parcel { author, kind, arrival: Rc::clone(&arrival) };
                self.carry_note(way, coordinator as usize, parcel);
            }
        }
    }

    fn has_majority(&self) -> bool {
        self.is_awake(Host::Coordinators) || self.coordinators.is_electing
    }

    fn detour(&self, host: Host) -> Duration {
        self.coordinators.detours.get(&host).copied().unwrap_or_default()
    }

    /// A note travels on a connection, so it reaches no process that starts after its sending.
    fn reaches_witness(&mut self, from: Host) -> bool {
        !self.network.is_cut(from, Host::Coordinators) && self.has_majority() && !self.mishap()
    }

    fn carry_note(&mut self, way: Way, at: usize, parcel: Parcel) {
        let Parcel { author: Process { host, .. }, kind, .. } = parcel;
        if let Way::Through(gatherer) = way {
            if let Some(gatherer) = self.process(gatherer.into()) {
                self.pass_between(host, gatherer, Input::Gathered(Gathered::Parcel(at, parcel)));
            }
        } else if self.reaches_witness(host) {
            let detour = if kind == NoteKind::Write { self.detour(host) } else { Duration::ZERO };
            let delay =
                self.note_delay() + detour + self.work_at(at, (host, kind), &parcel.arrival.note);
            self.timeline.after(delay, Event::Notes(at, None, vec![parcel]));
        }
    }

    /// Between a server and its gatherer.
    pub fn pass_between(&mut self, from: Host, to: Process, input: Input) {
        if !self.network.is_cut(from, to.host) {
            let cards = self.machine(from).card.delay + self.machine(to.host).card.delay;
            let delay =
                self.dice.around(self.config.network_delay) + cards * u32::from(from != to.host);
            self.timeline.after(delay, Event::Input(to, input));
        }
    }

    pub fn send_bundle(&mut self, host: Host, at: usize, (sent, parcels): (Time, Vec<Parcel>)) {
        if let Some(gatherer) = self.process(host).filter(|_| self.reaches_witness(host)) {
            let notes = Vec::from_iter(parcels.iter().map(|it| &it.arrival.note));
            let delay = self.note_delay()
                + self.machine(host).card.delay
                + self.work_at(at, (host, NoteKind::Lease), &notes);
            self.timeline.after(delay, Event::Notes(at, Some((gatherer, sent)), parcels));
        }
    }

    pub fn take_notes(&mut self, at: usize, bundle: Option<(Process, Time)>, parcels: Vec<Parcel>) {
        for Parcel { author, kind, arrival } in parcels {
            self.take_note(Asker { author, bundle }, at, &arrival, kind);
        }
        // A quick flush's answer stands for the receipt.
        let machine = &mut self.witnesses.0[at];
        let is_quick = !machine.waiting.is_empty() && machine.ailment.is_none();
        let receipt = bundle.filter(|_| machine.hears() && !is_quick);
        machine.unbundled.extend(receipt.map(|it| (it, None)));
        self.return_bundles(at);
    }

    fn take_note(&mut self, asker: Asker, at: usize, arrival: &Arrival, kind: NoteKind) {
        let from = asker.author;
        // Only its notes say in whose name a clone runs.
        if from.host == Host::Clone && self.reaches_map(Host::Clone) {
            self.coordinators.stop_awaiting(arrival.sender);
        }
        // What bars a process is the end of its link, which a tunnel does without.
        let caller = asker.bundle.map_or(from, |(gatherer, _)| gatherer);
        let is_open = self.has_majority() && !self.coordinators.is_barred(caller.host);
        let (giver, machine) = (self.witnesses.giver(at), &mut self.witnesses.0[at]);
        let is_cut =
            matches!(machine.ailment, Some(Ailment::CutFrom(it)) if caller.host == it.into());
        if !is_open || is_cut || !machine.hears() {
            return;
        }
        let view = View {
            history: HISTORY,
            epoch: Some(self.coordinators.epoch()),
            state: machine.outdated_map.as_ref().unwrap_or(self.coordinators.state()),
            unapplied: Default::default(),
        };
        let Some(taken) = machine.witness.take(&view, arrival) else { return };
        if kind == NoteKind::Write && !machine.witness.has_flushed(&taken) {
            machine.waiting.push((asker, taken, giver));
            return self.begin_flush(at);
        }
        if kind == NoteKind::Lease && machine.witness.is_flush_overdue(self.timeline.now()) {
            self.begin_flush(at);
        }
        self.answer_note((asker, taken, giver), kind);
    }

    fn begin_flush(&mut self, at: usize) {
        let machine = &mut self.witnesses.0[at];
        let is_free = machine.flushing.is_empty()
            || machine.flushing.len() < self.config.witness_flushes
                && machine.witness.may_flush_beside(|_| true);
        if is_free && let Some(flush) = machine.witness.begin_flush(|_| true) {
            let time = match machine.ailment {
                Some(Ailment::SlowDisk) => SLOW_FLUSH,
                _ => self.dice.around(self.config.map_delay / 2),
            };
            machine.flushes += 1;
            machine.flushing.insert(machine.flushes, flush);
            self.timeline.after(time, Event::Flushed(at, machine.flushes));
        }
    }

    /// A slow disk is quick from now on, in the flushes under way too.
    pub fn cure(&mut self, at: usize) {
        let Machine { ailment, ref flushing, .. } = self.witnesses.0[at];
        let numbers = Vec::from_iter(flushing.keys().copied());
        self.witnesses.mend(at);
        if ailment == Some(Ailment::SlowDisk) {
            numbers.into_iter().for_each(|number| self.finish_flush(at, number));
        }
    }

    pub fn finish_flush(&mut self, at: usize, number: u64) {
        let machine = &mut self.witnesses.0[at];
        let Some(flush) = machine.flushing.remove(&number) else { return };
        machine.finish_flush(flush);
        let done = machine.waiting.extract_if(.., |(_, it, _)| machine.witness.has_flushed(it));
        Vec::from_iter(done).into_iter().for_each(|it| self.answer_note(it, NoteKind::Write));
        self.return_bundles(at);
        if !self.witnesses.0[at].waiting.is_empty() {
            self.begin_flush(at);
        }
    }

    fn answer_note(&mut self, (asker, taken, giver): (Asker, Taken, Giver), kind: NoteKind) {
        let (at, to) = (giver.id as usize, asker.author);
        let promise = self.witnesses.0[at].witness.promise(taken, giver);
        if let Some(bundle) = asker.bundle {
            self.witnesses.0[at].unbundled.push((bundle, Some((to, kind, promise))));
        } else if self.would_hear_map(to.host) {
            let delay = self.note_delay() + self.work_at(at, (to.host, kind), &promise);
            let answer = Input::Promise((Way::Direct, kind), promise.into());
            self.timeline.after(delay, Event::Input(to, answer));
        }
    }

    /// Each gatherer gets its answers as one.
    fn return_bundles(&mut self, at: usize) {
        while let Some(&((to, sent), _)) = self.witnesses.0[at].unbundled.last() {
            let own = self.witnesses.0[at].unbundled.extract_if(.., |((it, _), _)| *it == to);
            let answers = Vec::from_iter(own.filter_map(|(_, answer)| answer));
            if self.would_hear_map(to.host) {
                let promises = Vec::from_iter(answers.iter().map(|it| &it.2));
                let delay = self.note_delay()
                    + self.machine(to.host).card.delay
                    + self.work_at(at, (to.host, NoteKind::Lease), &promises);
                let answers = Input::Gathered(Gathered::Answers(at, sent, answers));
                self.timeline.after(delay, Event::Input(to, answers));
            }
        }
    }

    /// Each way takes half of what a proposal's does, which also has a commit in it.
    fn note_delay(&mut self) -> Duration {
        self.delay_around(self.config.map_delay / 2)
    }
}
