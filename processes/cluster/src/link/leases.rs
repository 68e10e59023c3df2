//! Carries a server's requests for a lease to every coordinator, and their promises back.

use onecopy_map_rules::majority_lease::{LeaseRequest, Promise};

use super::{MapLink, Shared};
use crate::messages::FromLink;

pub(super) type OnPromise = Box<dyn Fn(Promise) + Send + Sync>;

impl MapLink {
    /// Has the link's threads call `deliver` with each promise. It must not block.
    pub fn on_promise(&self, deliver: impl Fn(Promise) + Send + Sync + 'static) {
        assert!(self.0.on_promise.set(Box::new(deliver)).is_ok(), "a link has one owner");
    }

    /// Asks every coordinator that it is connected to, and never blocks.
    pub fn ask_lease(&self, request: LeaseRequest) {
        let state = self.0.state.lock();
        let Some(seen) = state.mark else { return };
        let message = FromLink::AskLease(seen, request);
        state.lines.values().for_each(|(line, _)| line.send_or_hang_up(&message));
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
