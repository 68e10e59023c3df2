//! A node believes its servers only while a majority of the coordinators could tell it of a revocation.
//!
//! A true server serves only while it reaches that majority. So a node that is served and hears none
//! asks them through that server, which can pass on the truth or nothing.

use std::sync::Arc;
use std::time::Duration;

use onecopy_os::clock;
use onecopy_os::sync::Mutex;
use onecopy_wire::Time;

use super::lines::SILENCE;
use super::{MapLink, Shared};
use crate::connection::{self, after};
use crate::{CoordinatorEntry, ServerEntry};

/// Time for a dial to fail and for a tunnel to answer, and as much again as either takes.
const PATIENCE: Duration = SILENCE.saturating_mul(3);

/// Whether the coordinators stand behind a node's servers.
#[derive(Default)]
pub struct Vouching(Mutex<State>);

#[derive(Default)]
struct State {
    majority_heard: Time,
    doubt: Option<Doubt>,
}

struct Doubt {
    since: Time,
    /// The last that has served the node.
    server: ServerEntry,
    is_final: bool,
}

impl Vouching {
    /// Whether the node may still be served. Call it at each tick, with a server that has served it since the last.
    pub fn review(&self, now: Time, served_by: Option<&ServerEntry>) -> bool {
        let mut state = self.0.lock();
        if let Some(server) = served_by.filter(|_| now > state.majority_heard + SILENCE).cloned() {
            match &mut state.doubt {
                Some(doubt) => doubt.server = server,
                none => *none = Some(Doubt { since: now, server, is_final: false }),
            }
        }
        let Some(doubt) = &mut state.doubt else { return true };
        if !doubt.is_final && now > doubt.since + PATIENCE {
            doubt.is_final = true;
            tracing::warn!(
                "server {} may be revoked, as no majority of the coordinators answers through it; \
                 calls wait until one is heard",
                doubt.server.id
            );
        }
        !doubt.is_final
    }

    fn note_majority(&self, heard: Time) {
        let mut state = self.0.lock();
        state.majority_heard = state.majority_heard.max(heard);
        state.doubt.take_if(|it| it.since <= heard);
    }
}

impl MapLink {
    /// For a node. The link keeps it up to date.
    pub fn vouching(&self) -> Arc<Vouching> {
        Arc::clone(&self.0.vouching)
    }
}

impl Shared {
    /// The coordinator has told a node of all that it knows to be revoked.
    pub(super) fn note_voucher(&self, coordinator: u32) {
        let voters = self.roster.voter_set().ids();
        let mut state = self.state.lock();
        state.hearing.note(clock::now(), coordinator);
        self.vouching.note_majority(state.hearing.majority_heard(&voters));
    }

    /// Call it when a coordinator cannot be reached.
    pub(super) fn ask_through_server(&self, to: &CoordinatorEntry) {
        let doubted = self.vouching.0.lock().doubt.as_ref().map(|it| it.server.clone());
        if let Some(server) = doubted
            && let Ok(true) = connection::vouches(&self.credential, to, &server, after(SILENCE))
        {
            self.note_voucher(to.id);
        }
    }
}
