//! The moves that an operator makes, and the background work that a run must not wait days for.

use std::time::Duration;

use anyhow::Result;
use onecopy_cluster::{ClusterFile, Role};
use onecopy_inspect::Status;
use onecopy_store::damage_one_in;
use onecopy_wire::ServerId;

use crate::kind::Kind;
use crate::stage::{SETTLE_PATIENCE, Stage};

/// One in so many of a disk's blocks rots.
const ROT_GAP: u64 = 50;

/// `file`, with the times cut short that these kinds would wait for.
pub fn hastened(file: &ClusterFile, kinds: &[Kind]) -> ClusterFile {
    let mut file = file.clone();
    if kinds.contains(&Kind::StayAway) {
        file.remirror_after = Duration::from_secs(8);
    }
    if kinds.iter().any(|kind| kind.damages()) {
        file.scrub_period = Duration::from_secs(3);
    }
    file
}

impl Stage {
    pub fn await_status(&mut self, done: impl FnMut(&Status) -> bool) -> Result<()> {
        Ok(self.cluster.clear_disks_until(SETTLE_PATIENCE, done).map(drop)?)
    }

    /// Stops each server as soon as the one before has both copies again.
    pub fn restart_in_turn(&mut self) -> Result<()> {
        for entry in self.cluster.file().servers.clone() {
            self.cluster.terminate(Role::Server(entry.id))?;
            self.cluster.restart(Role::Server(entry.id))?;
            self.await_status(|status| status.healthy)?;
        }
        Ok(())
    }

    /// Returns once the scrub has had three passes. What it missed is then some later fault's loss.
    pub fn rot(&mut self, id: ServerId) -> Result<()> {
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
