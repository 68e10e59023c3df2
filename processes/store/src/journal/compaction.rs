//! Keeps the journal in proportion to the data, with no pause for a checkpoint.
//!
//! A compaction repeats the whole catalog in the journal, a little with each commit. Once it is through,
//! nothing before its beginning is needed. That is also how a damaged page is mended.

use super::{GROUP_ENTRY_BYTES, Journal};
use crate::catalog::Catalog;
use crate::format::Position;
use crate::index::Cursor;
use crate::space::Space;

/// A shorter journal is not worth a compaction.
const SHORT_BYTES: u64 = 256 << 10;
/// The most that repeating a stripe takes, and each of its blocks.
const STRIPE_BYTES: u64 = 36;
const BLOCK_BYTES: u64 = 28;
/// A step writes this many times what its group holds, so that a compaction is mostly itself,
const PACE: usize = 8;
/// and this much more,
const STEP_BYTES: usize = 8 << 10;
/// or this much while a page has only one good copy.
const MENDING_STEP_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Resting,
    /// Where it began, and its next stripe.
    Repeating(Position, Cursor),
    /// The start moves only with the next commit. So a restart can always replay the state before
    /// the commits that are in doubt.
    Through(Position),
}

#[derive(Default)]
pub struct Compaction {
    stage: Stage,
    /// What the last compaction took to repeat the shards' states and the staged blocks.
    preamble_bytes: u64,
    /// The journal must come to start past this page, which is damaged.
    damaged: Option<u64>,
}

impl Compaction {
    pub fn replace_page(&mut self, number: u64) {
        self.damaged = self.damaged.max(Some(number));
    }

    /// Without space it waits, so that the entries which free some can still be written.
    pub fn is_due(&self, catalog: &Catalog, journal: &Journal, space: &Space) -> bool {
        let needed = self.preamble_bytes
            + catalog.index.stripe_count() as u64 * STRIPE_BYTES
            + catalog.index.block_count() as u64 * BLOCK_BYTES;
        let is_wanted = self.damaged.is_some() || journal.closed_bytes() > SHORT_BYTES + needed;
        match self.stage {
            Stage::Resting => is_wanted && space.has_room_for_upkeep(),
            Stage::Repeating(..) => space.has_room_for_upkeep(),
            Stage::Through(_) => true,
        }
    }

    /// Adds the next step, if one is due, to a group that is about to be closed.
    pub fn step(&mut self, catalog: &Catalog, journal: &mut Journal, space: &mut Space) {
        if !self.is_due(catalog, journal, space) {
            return;
        }
        let least = if self.damaged.is_some() { MENDING_STEP_BYTES } else { STEP_BYTES };
        let step_bytes = PACE * journal.open_bytes().min(GROUP_ENTRY_BYTES) + least;
        let (start, from) = match self.stage {
            Stage::Resting => self.begin(catalog, journal, space),
            Stage::Repeating(start, from) => (start, from),
            Stage::Through(start) => {
                self.stage = Stage::Resting;
                self.damaged.take_if(|page| *page < start.page());
                return journal.trim(start, space);
            }
        };
        let enough = journal.open_bytes() + step_bytes;
        for (at, entry) in catalog.repeat_stripes(from) {
            if journal.open_bytes() >= enough || !space.has_room_for_upkeep() {
                self.stage = Stage::Repeating(start, at);
                return;
            }
            journal.add_entry(&entry, space);
        }
        self.stage = Stage::Through(start);
    }

    fn begin(
        &mut self,
        catalog: &Catalog,
        journal: &mut Journal,
        space: &mut Space,
    ) -> (Position, Cursor) {
        let before = journal.open_bytes();
        catalog.preamble().for_each(|entry| journal.add_entry(&entry, space));
        self.preamble_bytes = (journal.open_bytes() - before) as u64;
        (journal.closed_end(), Cursor::default())
    }
}
