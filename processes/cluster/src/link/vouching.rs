//! A node believes its servers only while a majority of the coordinators could tell it of a revocation.
//!
//! A true server serves only while it reaches that majority. So a node that is served and hears none
//! asks them through that server, which can pass on the truth or nothing.

use std::sync::Arc;
use std::time::Duration;

use onecopy_os::clock;
use onecopy_os::sync::Mutex;
use onecopy_wire::{Serial, Time};

use super::lines::SILENCE;
use super::{MapLink, Shared};
use crate::connection::{self, after};
use crate::{CoordinatorEntry, ServerEntry};

/// A tunnel takes two dials.
const TUNNEL_TIME: Duration = SILENCE.saturating_mul(2);
/// Time for a dial to fail, and for a tunnel to answer.
const PATIENCE: Duration = SILENCE.saturating_add(TUNNEL_TIME);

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
    /// The serials of the last to have served the node, and of its authority.
    server: [Serial; 2],
    /// That server, or the relay through which the node reaches it.
    first_hop: ServerEntry,
    is_final: bool,
}

impl Vouching {
    /// Whether the node may still be served. Call it at each tick, with a server that has served it
    /// since the last, and the first hop to that.
    pub fn review(&self, now: Time, served_by: Option<([Serial; 2], &ServerEntry)>) -> bool {
        let mut state = self.0.lock();
        if let Some((server, hop)) = served_by.filter(|_| now > state.majority_heard + SILENCE) {
            let (since, is_final) =
                state.doubt.take().map_or((now, false), |it| (it.since, it.is_final));
            state.doubt = Some(Doubt { since, server, first_hop: hop.clone(), is_final });
        }
        let Some(doubt) = &mut state.doubt else { return true };
        if !doubt.is_final && now > doubt.since + PATIENCE {
            doubt.is_final = true;
            tracing::warn!(
                "a server's credential {} may be revoked, as no majority of the coordinators vouches for it; \
                 calls wait until one is heard",
                doubt.server[0]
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
        let doubted =
            self.vouching.0.lock().doubt.as_ref().map(|it| (it.server, it.first_hop.clone()));
        if let Some((server, hop)) = doubted
            && let Ok(revoked) =
                connection::revoked_through(&self.credential, to, &hop, after(TUNNEL_TIME))
            && !server.iter().any(|it| revoked.contains(it))
        {
            self.note_voucher(to.id);
        }
    }
}
