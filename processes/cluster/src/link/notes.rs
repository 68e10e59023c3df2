//! Carries a server's notes to every coordinator, and their promises back.

use onecopy_os::clock;
use onecopy_wire::notes::{Note, Promise};

use super::{MapLink, Shared};
use crate::messages::FromLink;

pub(super) type OnPromise = Box<dyn Fn(Promise) + Send + Sync>;

impl MapLink {
    /// Has the link's threads call `deliver` with each promise. It must not block.
    pub fn on_promise(&self, deliver: impl Fn(Promise) + Send + Sync + 'static) {
        assert!(self.0.on_promise.set(Box::new(deliver)).is_ok(), "a link has one owner");
    }

    /// Sends it to every coordinator that it is connected to, on this thread, and never blocks.
    pub fn send_note(&self, note: Note) {
        self.0.send_note(note);
    }

    /// The same, but it may first join other threads' notes. Call [`Self::release_notes`] soon after.
    pub fn gather_note(&self, note: Note) {
        let displaced = self.0.outbox.lock().add(note);
        displaced.into_iter().for_each(|note| self.0.send_note(note));
    }

    /// Sends what has gathered, unless it is to follow the answer to the last.
    pub fn release_notes(&self) {
        self.0.release_notes();
    }
}

impl Shared {
    fn release_notes(&self) {
        use onecopy_os::trial::on;
        use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
        static LAST: AtomicU64 = AtomicU64::new(0);
        let gap = if on(b'K') {
            12_000_000
        } else if on(b'k') {
            4_000_000
        } else {
            0
        };
        if clock::now().0 < LAST.load(Relaxed) + gap {
            return;
        }
        let due = self.outbox.lock().take_due(clock::now());
        if due.is_some() && gap > 0 {
            LAST.store(clock::now().0, Relaxed);
        }
        due.into_iter().for_each(|note| self.send_note(note));
    }

    fn send_note(&self, note: Note) {
        let state = self.state.lock();
        let Some(seen) = state.mark.filter(|it| it.epoch == note.epoch) else { return };
        let lines = Vec::from_iter(state.lines.values().map(|(line, _)| line.clone()));
        drop(state);
        let message = FromLink::Note(seen, note);
        lines.iter().for_each(|line| line.send_or_hang_up(&message));
    }

    /// A coordinator speaks only for itself.
    pub(super) fn note_promise(&self, from: u32, promise: Promise) {
        if let Some(deliver) = self.on_promise.get().filter(|_| promise.giver.id == from) {
            self.outbox.lock().note_answer(&promise);
            deliver(promise);
            self.release_notes();
        }
    }
}
