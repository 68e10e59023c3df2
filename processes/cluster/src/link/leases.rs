//! Carries a server's requests for a lease to every coordinator, and their promises back.

use onecopy_map_rules::witness::{Batch, NoteKind};
use onecopy_os::clock;
use onecopy_wire::notes::{Note, Promise};

use super::{MapLink, Shared};
use crate::messages::FromLink;

pub(super) type OnPromise = Box<dyn Fn(Promise) + Send + Sync>;

impl MapLink {
    /// Has the link's threads call `deliver` with each answer to [`Self::ask_lease`]. It must not block.
    /// From the first on, the link also keeps connections for [notes](Self::gather_note).
    pub fn on_promise(&self, deliver: impl Fn(Promise) + Send + Sync + 'static) {
        assert!(self.0.on_promise.set(Box::new(deliver)).is_ok(), "a link has one owner");
    }

    /// Asks the coordinators, unless it is to follow the answer to the last. It never blocks.
    pub fn ask_lease(&self, note: Note) {
        let state = self.0.state.lock();
        let Some(seen) = state.mark else { return };
        let lines = state.lines.clone();
        drop(state);
        let due = self.0.notes.outbox.lock().pass_lease(note, lines.keys().copied());
        let Some(Batch { notes, to }) = due else { return };
        for message in notes.into_iter().map(|it| FromLink::AskLease(seen, it)) {
            to.iter().for_each(|id| lines[id].0.send_or_hang_up(&message));
        }
    }
}

impl Shared {
    /// A coordinator speaks only for itself.
    pub(super) fn note_lease(&self, from: u32, promise: Promise) {
        if promise.giver.id == from {
            self.notes.outbox.lock().note_answer(clock::now(), NoteKind::Lease, &promise);
            self.deliver_promise(promise);
        }
    }

    pub(super) fn deliver_promise(&self, promise: Promise) {
        self.on_promise.get().inspect(|deliver| deliver(promise));
    }
}
