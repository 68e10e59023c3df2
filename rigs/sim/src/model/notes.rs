//! Carries notes to the coordinators' witnesses and their promises back, and times their flushes.

use std::rc::Rc;
use std::time::Duration;

use onecopy_map_rules::witness::{Arrival, Batch, NoteKind, Taken, View};
use onecopy_wire::history::MapMark;
use onecopy_wire::notes::{Giver, Note};
use onecopy_wire::{ServerId, Version};

use super::witnesses::{Ailment, HISTORY, Machine, SLOW_FLUSH};
use crate::timeline::{Event, Host, Input, Process};
use crate::world::World;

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
        let seen = MapMark { history: HISTORY, epoch: note.epoch, ..MapMark::default() };
        let arrival = Rc::new(Arrival { sender, seen, note });
        for at in to.iter().map(|&it| it as usize) {
            if !self.mishap() {
                let delay =
                    self.note_delay() + detour + self.work_at(at, (host, kind), &arrival.note);
                self.timeline.after(delay, Event::Note(process, at, arrival.clone(), kind));
            }
        }
    }

    pub fn take_note(&mut self, from: Process, at: usize, arrival: &Arrival, kind: NoteKind) {
        // Only its notes say in whose name a clone runs.
        if from.host == Host::Clone && self.reaches_map(Host::Clone) {
            self.coordinators.stop_awaiting(arrival.sender);
        }
        let is_open = self.has_majority() && !self.coordinators.is_barred(from.host);
        let (giver, machine) = (self.witnesses.giver(at), &mut self.witnesses.0[at]);
        if !is_open || !machine.hears() {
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
            machine.waiting.push((from, taken, giver));
            return self.begin_flush(at);
        }
        if kind == NoteKind::Lease && machine.witness.is_flush_overdue(self.timeline.now()) {
            self.begin_flush(at);
        }
        self.answer_note((from, taken, giver), kind);
    }

    fn begin_flush(&mut self, at: usize) {
        let machine = &mut self.witnesses.0[at];
        if machine.flush.is_none() {
            machine.flush = machine.witness.begin_flush(|_| true);
            let time = match machine.ailment {
                _ if machine.flush.is_none() => return,
                Some(Ailment::SlowDisk) => SLOW_FLUSH,
                _ => self.dice.around(self.config.map_delay / 2),
            };
            machine.flushes += 1;
            self.timeline.after(time, Event::Flushed(at, machine.flushes));
        }
    }

    /// A slow disk is quick from now on, in the flush under way too.
    pub fn cure(&mut self, at: usize) {
        let Machine { ailment, flushes, .. } = self.witnesses.0[at];
        self.witnesses.mend(at);
        if ailment == Some(Ailment::SlowDisk) {
            self.finish_flush(at, flushes);
        }
    }

    pub fn finish_flush(&mut self, at: usize, number: u64) {
        let machine = &mut self.witnesses.0[at];
        if machine.flushes != number {
            return;
        }
        machine.finish_flush();
        let done = machine.waiting.extract_if(.., |(_, it, _)| machine.witness.has_flushed(it));
        Vec::from_iter(done).into_iter().for_each(|it| self.answer_note(it, NoteKind::Write));
        if !self.witnesses.0[at].waiting.is_empty() {
            self.begin_flush(at);
        }
    }

    fn answer_note(&mut self, (to, taken, giver): (Process, Taken, Giver), kind: NoteKind) {
        let at = giver.id as usize;
        let promise = self.witnesses.0[at].witness.promise(taken, giver);
        if self.would_hear_map(to.host) {
            let delay = self.note_delay() + self.work_at(at, (to.host, kind), &promise);
            self.timeline.after(delay, Event::Input(to, Input::Promise(kind, promise.into())));
        }
    }

    /// Each way takes half of what a proposal's does, which also has a commit in it.
    fn note_delay(&mut self) -> Duration {
        self.delay_around(self.config.map_delay / 2)
    }
}
