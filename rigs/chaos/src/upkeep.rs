//! The moves that an operator makes, and the background work that a run must not wait days for.

use anyhow::Result;
use onecopy_cluster::Role;
use onecopy_inspect::Status;
use onecopy_store::damage_one_in;
use onecopy_wire::ServerId;

use crate::kind::Kind;
use crate::stage::{SETTLE_PATIENCE, Stage};

/// One in so many of a disk's blocks rots.
const ROT_GAP: u64 = 50;

/// The settings that cut short the times which these kinds would wait for.
pub fn hastened(kinds: &[Kind]) -> Vec<String> {
    let stays_away =
        |kind: &Kind| matches!(kind, Kind::StayAway | Kind::StayAwayAndKill | Kind::SplitInAbsence);
    let remirror = kinds.iter().any(stays_away).then_some("remirror_after=8s");
    let scrub = kinds.iter().any(|kind| kind.damages()).then_some("scrub_period=3s");
    remirror.into_iter().chain(scrub).map(String::from).collect()
}

impl Stage {
    pub(crate) fn await_status(&mut self, done: impl FnMut(&Status) -> bool) -> Result<()> {
        Ok(self.cluster.clear_disks_until(SETTLE_PATIENCE, done).map(drop)?)
    }

    /// Stops each server as soon as the one before has both copies again.
    pub(crate) fn restart_in_turn(&mut self) -> Result<()> {
        for entry in self.cluster.file().servers.clone() {
            self.cluster.terminate(Role::Server(entry.id))?;
            self.cluster.restart(Role::Server(entry.id))?;
            self.await_status(|status| status.healthy)?;
        }
        Ok(())
    }

    /// Returns once the scrub has had three passes. What it missed is then some later fault's loss.
    pub(crate) fn rot(&mut self, id: ServerId) -> Result<()> {
        let role = Role::Server(id);
        self.cluster.terminate(role)?;
        let stored = damage_one_in(ROT_GAP, self.cluster.data_dir(role))?;
        self.cluster.restart(role)?;
        self.await_status(|status| status.settled && status.damage.suspect_disks.is_empty())?;
        let mut goal = None;
        self.await_status(|status| {
            let scrubbed =
                status.servers.iter().find(|it| it.id == id).map(|it| it.counters.scrubbed);
            scrubbed.is_some_and(|count| count >= *goal.get_or_insert(count + 3 * stored))
        })
    }
}
