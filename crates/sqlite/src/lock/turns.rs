//! Keeps a loop of commits from shutting others out.
//!
//! A connection that is passed over claims the next turn in the control block, and writers wait for
//! it before they begin. No lock rests on a claim, so one that is not taken up is simply overridden.

use onecopy_os::clock;
use onecopy_wire::Time;

use super::{HEARTBEAT, HOLDER_WAIT};
use crate::control::{Claim, Files, Holder, Level};

#[derive(Default)]
pub(super) struct Turns {
    /// When this connection's refusals began, and how many transactions had ended by then.
    refused: Option<(Time, u64)>,
    /// Whose turn it has found waiting, and since when.
    awaited: Option<(u64, Time)>,
}

impl Turns {
    /// Notes a refusal, and says whether it is time to claim a turn.
    pub fn is_passed_over(&mut self, files: Files) -> bool {
        let (began, journals) = *self.refused.get_or_insert((clock::now(), files.journals));
        // For the other half it stays to watch.
        files.journals > journals && clock::now() - began > HOLDER_WAIT / 2
            // That writer keeps its lock until it learns of another connection.
            || files.redo.is_some()
    }

    /// A claimant counts as a writer for a while, as it may be asleep in its busy timeout.
    pub fn claimant(&mut self, Claim { id, .. }: Claim) -> Option<Holder> {
        self.awaited.take_if(|it| it.0 != id);
        let (_, since) = *self.awaited.get_or_insert((id, clock::now()));
        let writer = Holder { id, beat: 0, level: Level::Reserved, owns_journal: false };
        (clock::now() - since < HEARTBEAT).then_some(writer)
    }
}
