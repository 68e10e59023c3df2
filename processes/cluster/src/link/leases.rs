//! Carries a server's requests for a lease to every coordinator, and their promises back.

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

    /// Asks every coordinator that it is connected to, and never blocks.
    pub fn ask_lease(&self, note: Note) {
        let state = self.0.state.lock();
        let Some(seen) = state.mark else { return };
        let lines = Vec::from_iter(state.lines.values().map(|(line, _)| line.clone()));
        drop(state);
        let message = FromLink::AskLease(seen, note);
        lines.iter().for_each(|line| line.send_or_hang_up(&message));
    }
}

impl Shared {
    /// A coordinator speaks only for itself.
    pub(super) fn note_promise(&self, from: u32, promise: Promise) {
        if let Some(deliver) = self.on_promise.get().filter(|_| promise.giver.id == from) {
            deliver(promise);
        }
    }
}
