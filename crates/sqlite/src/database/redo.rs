//! The commit of a small transaction, whose journal stays in memory. See [`crate::redo`].

use std::iter::once;
use std::sync::Arc;

use onecopy_client::{Failure, Placement};

use super::{Database, Stage};
use crate::control::File;
use crate::error::Result;
use crate::redo::{self, MAX_BLOCKS, Redo};
use crate::ring::{self, Ring};

/// A commit that has been written, and has yet to be published.
pub(super) struct Prepared {
    redo: Arc<Redo>,
    ring: Ring,
}

impl Database {
    /// SQLite has written all of a commit or a rollback, and will empty its journal next.
    pub fn sync_to_commit(&mut self) -> Result<()> {
        if self.prepared.is_none() && self.suits_redo() {
            self.prepared = self.prepare()?;
        }
        if self.prepared.is_some() { Ok(()) } else { self.sync() }
    }

    /// Nothing may make it fail to go in place, or need the lock after its commit.
    fn suits_redo(&self) -> bool {
        let Some(unsent) = self.unsent(File::Database) else { return false };
        let is_in_volume = |&index: &u64| File::Database.block(index) < self.volume.blocks();
        unsent.blocks.len() <= MAX_BLOCKS
            && redo::lies_within(unsent.blocks.len(), unsent.length)
            && unsent.blocks.keys().all(is_in_volume)
            && self.declared_length == Some(unsent.length)
            // A connection takes the page size from the first block as it opens, without a lock.
            && self.lock.length(File::Database) > 0
            && self.lock.lock_entry().may_commit_redo()
    }

    /// Writes the group and the new blocks, and with them puts the last commit's blocks in place.
    fn prepare(&mut self) -> Result<Option<Prepared>> {
        self.lock.confirm()?;
        let last = self.lock.lock_entry().unplaced().cloned();
        let files = self.lock.lock_entry().files();
        let (ring, indexes) = (files.ring, self.overwritten(files));
        let unsent = self.unsent(File::Database).into_iter().flat_map(|it| &it.blocks);
        let blocks = unsent.map(|(&index, bytes)| (index, Arc::new(**bytes))).collect();
        let Some(redo) = Redo::new(ring.head, blocks, files.redo) else { return Ok(None) };
        let has_room = ring.has_room(indexes.len(), redo::journal_length(redo.blocks.len()));
        if ring != self.ring() || !has_room || indexes.is_empty() {
            return Ok(None);
        }
        let saved = match self.read_committed(&indexes) {
            Err(error) if error.failure() == Some(Failure::Corrupt) => return Ok(None),
            saved => saved?,
        };
        let list = ring::encode_list(&indexes, &saved);
        let mut writes = Vec::from_iter(ring.writes(once(&list).chain(&saved)));
        let ring = ring.appended(writes.len());
        writes.extend(redo.writes_to_slots());
        match &last {
            Some(last) => writes.extend(last.writes_before(Some(&redo))),
            // This tells snapshots that a writer has come.
            None => writes.push((File::Journal.block(0), &list, Placement::Uncached)),
        }
        self.versions.write(&self.volume, writes, || self.lock.confirm())?;
        Ok(Some(Prepared { redo: Arc::new(redo), ring }))
    }

    /// Says whether there was a group to commit.
    pub(super) fn commit_prepared(&mut self) -> Result<bool> {
        let Some(Prepared { redo, ring }) = &self.prepared else { return Ok(false) };
        let length = self.length(File::Database);
        self.lock.lock_entry().commit_redo(redo, |files| {
            files.set_length(File::Database, length);
            files.ring = *ring;
        })?;
        (self.unsent, self.last_read, self.prepared) = Default::default();
        self.stage = Stage::Ended;
        Ok(true)
    }
}
