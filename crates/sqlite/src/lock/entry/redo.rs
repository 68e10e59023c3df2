//! The exclusive lock after a [`Redo`]'s commit.
//!
//! The entry stays exclusive until those blocks are in place, whatever SQLite has unlocked. So no
//! other holder ever reads around them, and the writer's next transaction needs no write to lock.
//! Whoever finds them without their writer takes that lock first, and finishes the work.

use std::sync::Arc;
use std::time::Duration;

use onecopy_os::clock;
use onecopy_wire::Time;

use super::LockEntry;
use crate::blocks::Versions;
use crate::control::{File, Files, Holder, Level, REDO_SINCE};
use crate::error::{Error, Result};
use crate::lock::HEARTBEAT;
use crate::redo::{Mark, Redo};
use crate::snapshot::Snapshot;

/// The next transaction has this long to come to its commit.
const KEEP: Duration = Duration::from_millis(20);

/// An entry is exclusive, though SQLite has only this level.
#[derive(Clone, Copy)]
pub(super) struct Surplus {
    pub level: Level,
    until: Time,
}

impl LockEntry {
    /// Whether the transaction may commit without storing its journal. Among others it could not keep
    /// its lock, so it would gain little, and they may be of a release that would refuse the layout.
    pub fn may_commit_redo(&self) -> bool {
        self.is_alone()
            && self.volume.client().cluster_version() >= REDO_SINCE
            && self.writes_without_journal()
    }

    fn writes_without_journal(&self) -> bool {
        self.mine().is_some_and(|it| it.level == Level::Exclusive && it.owns_journal)
            && self.files().length(File::Journal) == 0
    }

    /// Commits blocks that are in their slots. `change` publishes them, and the last must be in place.
    pub fn commit_redo(&mut self, redo: &Arc<Redo>, change: impl Fn(&mut Files)) -> Result<()> {
        loop {
            let (mine, mut files) = (self.mine().ok_or(Error::LockLost)?, self.files());
            assert!(
                self.writes_without_journal(),
                "the transaction has its lock, and no stored journal"
            );
            change(&mut files);
            files.journals += 1;
            files.redo = Some(redo.mark);
            if self.swap_with(Some(mine), files, self.control.claim)? {
                let until = clock::now() + KEEP;
                self.surplus = Some(Surplus { level: Level::Shared, until });
                (self.redo, self.last_sound) = (Some(Arc::clone(redo)), Some(files));
                return Ok(());
            }
        }
    }

    /// Puts the last commit in place and says so, as a journal would overwrite its slots.
    pub fn free_journal(&mut self) -> Result<()> {
        if self.files().redo.is_some() { self.renew() } else { Ok(()) }
    }

    /// This connection's last commit, if some of its blocks are not in place.
    pub fn unplaced(&self) -> Option<&Arc<Redo>> {
        self.redo_of(self.files())
    }

    fn redo_of(&self, files: Files) -> Option<&Arc<Redo>> {
        self.redo.as_ref().filter(|it| files.redo == Some(it.mark))
    }

    /// From a moment at which this connection held its lock, and the files had no uncommitted change.
    pub fn snapshot_at(&self, files: Files) -> Snapshot {
        Snapshot::at(&self.volume, files, self.redo_of(files).map(|it| &**it))
    }

    /// Whether it is time for [`Self::renew`] to give up what SQLite does not hold.
    pub(in crate::lock) fn has_stale_surplus(&self) -> bool {
        self.is_exclusive() && self.surplus.is_some_and(|it| clock::now() >= it.until)
    }

    pub(super) fn is_exclusive(&self) -> bool {
        self.stored().is_some_and(|it| it.level == Level::Exclusive)
    }

    /// Takes a level out of the surplus, and says whether it could.
    pub(super) fn raise_unseen(&mut self, level: Level) -> bool {
        let is_kept = self.is_exclusive() && self.is_alone();
        let Some(surplus) = self.surplus.filter(|_| is_kept && self.is_trusted()) else {
            return false;
        };
        self.surplus = (level < Level::Exclusive).then_some(Surplus { level, ..surplus });
        self.last_sound = self.surplus.map(|_| self.files());
        true
    }

    /// Writes every block again, which also fences an ousted writer's late ones.
    pub(super) fn place(&mut self, mark: Mark) -> Result<()> {
        let (volume, mut versions) = (self.volume.clone(), Versions::default());
        let redo = match self.unplaced() {
            Some(redo) => Arc::clone(redo),
            None => {
                let read = Redo::read(&volume, self.files().ring, mark);
                // Otherwise blocks that a successor has overwritten would pass for missing.
                self.confirm_exclusive()?;
                Arc::new(read?)
            }
        };
        let writes = Vec::from_iter(redo.writes_before(None));
        for &(block, ..) in &writes {
            volume.cached(block).inspect(|page| versions.learn(block, page.version()));
        }
        versions.write(&volume, writes, || self.confirm_exclusive())?;
        self.placed = Some(mark.position);
        Ok(())
    }

    /// [`Self::confirm`] would lower the entry.
    fn confirm_exclusive(&mut self) -> Result<()> {
        // The lock's thread cannot renew it meanwhile.
        while !self.is_trusted() || clock::now() - self.written > HEARTBEAT {
            let entry = self.stored().ok_or(Error::LockLost)?;
            if self.swap_with(Some(entry), self.files(), self.control.claim)? {
                break;
            }
        }
        // A swap whose answer was lost may have lowered it.
        if self.is_exclusive() { Ok(()) } else { Err(Error::LockLost) }
    }

    /// Takes the lock of a writer that has died with its blocks out of place.
    pub(super) fn succeed_writer(&mut self) -> Result<()> {
        self.surplus = None;
        let entry = Holder { id: self.id, beat: 0, level: Level::Exclusive, owns_journal: false };
        self.swap(Some(entry), self.files()).map(drop)
    }

    /// Leaves the blocks to the next connection that has room for them.
    pub(super) fn abandon(&mut self) -> Result<()> {
        while self.stored().is_some() && !self.swap_with(None, self.files(), self.control.claim)? {}
        Ok(())
    }
}
