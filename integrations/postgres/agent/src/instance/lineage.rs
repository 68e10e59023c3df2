//! Tells whether the volume has gone back since the instance last ran on it.
//!
//! The skeleton says how far the cluster's counts of rollbacks and losses were then. It goes back
//! with the volume, and the counts do not.

use onecopy_postgres_channel::Branch;
use onecopy_wire::map::ClusterMap;
use serde::{Deserialize, Serialize};

use super::head::Head;
use super::losses::Losses;
use super::run::Run;
use super::skeleton::Skeleton;

/// Where the skeleton has no count to go by, the map's may include each start of `volume replicate`.
const MOST_GUESSED_STEPS: u64 = 64;

/// It follows the skeleton's home. 0.6.0 passes over it, and writes none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Lineage {
    rollbacks: u64,
    /// It rises with each loss that is accepted.
    losses: u128,
    /// The fields of the last [`Branch`].
    branch: (u32, u32, u64),
    /// `rebuild` has begun to make it a separate instance, but it has the original's identifier.
    pub is_separating: bool,
}

impl Lineage {
    /// That of a run which begins now, and whether the volume has gone back since the last.
    /// Its WAL ends on this timeline, at this LSN.
    pub fn next(
        skeleton: &Skeleton,
        head: &Head,
        run: &Run,
        (map, losses): (&ClusterMap, &Losses),
        (timeline, end): (u32, u64),
    ) -> (Self, bool) {
        let old = skeleton.lineage.unwrap_or_default();
        let losses = losses.values().map(|it| u128::from(it.0)).sum();
        let is_home = skeleton.home == Some(run.volume);
        // Each time that it went back may have begun a timeline, of which the volume knows nothing.
        // Coordinators of version 7, or that were restored, know of none either.
        let steps = if is_home && skeleton.lineage.is_some() {
            run.rollbacks.abs_diff(old.rollbacks) + u64::from(losses > old.losses)
        } else if run.origin.has_gone_back || skeleton.home.is_some() && !is_home {
            // The count leaves an import or a clone out, and has a replica's start beside its promotion.
            let steps = match map.volumes.pairing(run.volume.1) {
                Some(_) => run.rollbacks.saturating_sub(1),
                None => run.rollbacks + u64::from(!is_home),
            };
            // The original may have been rolled back since this copy was taken.
            let original = skeleton.home.filter(|it| !is_home && it.0 == run.volume.0);
            let since =
                original.map(|it| map.volumes.rollbacks(it.1).saturating_sub(old.rollbacks));
            (steps.max(1) + since.unwrap_or(0)).min(MOST_GUESSED_STEPS)
        } else {
            0
        };
        let mut branch = old.owed(head);
        if steps > 0 {
            let parent = timeline.max(head.latest_timeline());
            branch = Branch { parent, least: parent.max(branch.least) + steps as u32, end };
        }
        let this = Self {
            rollbacks: run.rollbacks,
            losses,
            branch: (branch.parent, branch.least, branch.end),
            is_separating: old.is_separating || run.origin.is_separating,
        };
        (this, steps > 0)
    }

    /// It is owed until `pg_control` shows that a recovery has ended on a later timeline, so no crash
    /// makes a start forget it. One that a standby has only replayed may be of the abandoned history.
    pub fn owed(&self, head: &Head) -> Branch {
        let (parent, least, end) = self.branch;
        let latest = head.latest_timeline();
        if latest > parent && !head.is_in_archive_recovery() {
            Branch::default()
        } else {
            Branch { parent: if parent == 0 { 0 } else { parent.max(latest) }, least, end }
        }
    }

    /// PostgreSQL may have waived it since the start.
    pub fn follow(&mut self, Branch { parent, least, end }: Branch) {
        self.branch = (parent, least, end);
    }
}
