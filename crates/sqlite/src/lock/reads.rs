//! What a transaction reads: the stored blocks while it has its entry, and otherwise a snapshot.

use super::{Lock, State, Step, Use};
use crate::control::{File, Level};
use crate::error::{Error, Result};
use crate::snapshot::{Snapshot, Stored};

/// Why a transaction has no entry.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    ReadOnly,
    NoRoom,
    LockLost,
    /// It has a copy of the whole database, so it need keep no writer out.
    Copied,
}

impl Lock {
    pub fn read(&self, file: File, index: u64) -> Result<Stored> {
        let mut state = self.state();
        if state.snapshot().is_none() {
            let unplaced = state.lock_entry.unplaced().and_then(|it| it.blocks.get(&index));
            let unplaced = unplaced.cloned();
            drop(state);
            let stored = match (file, unplaced) {
                (File::Database, Some(block)) => Stored::Unplaced(block),
                (File::Database, None) => Stored::Current(self.volume.read(file.block(index))?),
                (File::Journal, _) => Stored::Current(self.volume.scan(file.block(index))?),
            };
            state = self.state();
            state.confirm_or_take_snapshot()?;
            if state.snapshot.is_none() {
                return Ok(stored);
            }
        }
        state.snapshot().filter(|_| file == File::Database).ok_or(Error::LockLost)?.read(index)
    }

    /// A snapshot has no journal.
    pub fn length(&self, file: File) -> u64 {
        let mut state = self.state();
        match (state.snapshot(), file) {
            (Some(snapshot), File::Database) => snapshot.length(),
            (Some(_), File::Journal) => 0,
            (None, _) => state.lock_entry.files().length(file),
        }
    }

    /// Proves that [`Self::length`] has been the transaction's own up to now.
    pub fn confirm_lengths(&self) -> Result<()> {
        self.state().confirm_or_take_snapshot()
    }

    /// Takes the place of a shared lock, beside a journal that cannot be rolled back.
    pub fn begin_without_room(&self) -> Result<()> {
        Snapshot::latest(&self.volume).map(|it| self.begin(it, Cause::NoRoom))
    }

    pub fn exchange_for(&self, view: Snapshot) {
        self.begin(view, Cause::LockLost);
    }

    /// Takes the place of a shared lock, such that no later read needs the volume.
    pub fn begin_with_copy(&self) -> Result<()> {
        loop {
            let copied =
                Snapshot::latest(&self.volume).and_then(|mut it| it.complete().map(|()| it));
            // Nothing has been seen of it, so a later one does as well.
            if !matches!(copied, Err(Error::SnapshotLost)) {
                return copied.map(|it| self.begin(it, Cause::Copied));
            }
        }
    }

    /// The same for a transaction that has begun, unless it writes.
    pub fn copy_the_rest(&self) -> Result<()> {
        let mut state = self.state();
        state.leave_shared_lock(Cause::Copied);
        state.snapshot().map_or(Ok(()), Snapshot::complete)
    }

    /// Fails in a transaction that can read no more.
    pub fn require_readable(&self) -> Result<()> {
        if !matches!(self.state().usage, Use::Locked { .. }) {
            return Ok(());
        }
        self.confirm_lengths()?;
        self.state().snapshot().map_or(Ok(()), Snapshot::follow)
    }

    /// The transaction has outlasted the program's own, so it reads only while it has its entry.
    pub fn strand(&self) {
        let mut state = self.state();
        (state.is_stranded, state.snapshot) = (true, None);
    }

    pub fn has_snapshot(&self) -> bool {
        self.state().snapshot.is_some()
    }

    pub fn confirm_if_stranded(&self) -> Result<()> {
        let mut state = self.state();
        if state.is_stranded { state.lock_entry.confirm() } else { Ok(()) }
    }

    pub(super) fn begin(&self, snapshot: Snapshot, cause: Cause) {
        let mut state = self.state();
        // The last transaction's entry may linger. If it stays, it is broken in time.
        drop(state.lock_entry.lower(false));
        (state.snapshot, state.usage) =
            (Some((snapshot, cause)), Use::Locked { has_written: false });
        self.shared.1.notify_one();
    }
}

impl State {
    /// A reader whose lock is found broken gets one here.
    pub(super) fn snapshot(&mut self) -> Option<&mut Snapshot> {
        if self.snapshot.is_none()
            && matches!(self.usage, Use::Locked { .. })
            && !self.is_stranded
            && self.lock_entry.mine().is_none()
            && let Some(files) = self.lock_entry.last_sound
        {
            self.snapshot = Some((self.lock_entry.snapshot_at(files), Cause::LockLost));
        }
        self.snapshot.as_mut().map(|it| &mut it.0)
    }

    /// A reader that has lost its lock, or has no room to renew it, goes on without.
    pub(super) fn confirm_or_take_snapshot(&mut self) -> Result<()> {
        let confirmed = if self.snapshot.is_some() { Ok(()) } else { self.lock_entry.confirm() };
        if confirmed.as_ref().is_err_and(Error::is_disk_full) {
            self.leave_shared_lock(Cause::NoRoom);
        }
        if self.snapshot().is_some() { Ok(()) } else { confirmed }
    }

    /// Gives a reader a snapshot in place of its entry.
    fn leave_shared_lock(&mut self, cause: Cause) {
        if self.snapshot().is_none()
            && matches!(self.usage, Use::Locked { .. })
            && !self.is_stranded
            && self.lock_entry.mine().is_some_and(|it| it.level == Level::Shared)
            && let Some(files) = self.lock_entry.last_sound
        {
            self.snapshot = Some((self.lock_entry.snapshot_at(files), cause));
            // An entry that stays is broken in time.
            drop(self.lock_entry.lower(false));
        }
    }

    /// Call it before a transaction asks to write.
    pub(super) fn require_entry(&mut self) -> Result<()> {
        match &self.snapshot {
            None => Ok(()),
            Some((_, Cause::ReadOnly)) => Err(Error::ReadOnly),
            Some((_, Cause::NoRoom)) => Err(Error::NoRoom),
            Some((_, Cause::LockLost)) => Err(Error::LockLost),
            Some((snapshot, Cause::Copied)) => {
                let blockers = self.lock_entry.raise(Step::first(Level::Shared))?;
                if !blockers.is_empty() || !snapshot.is_current(self.lock_entry.files()) {
                    return self.lock_entry.lower(false).and(Err(Error::Busy));
                }
                self.snapshot = None;
                Ok(())
            }
        }
    }
}
