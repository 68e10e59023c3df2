//! Keeps the journal in proportion to the data, with no pause for a checkpoint.
//!
//! A sweep repeats the whole catalog in the journal, a little with each commit. Once it is through,
//! nothing before its beginning is needed.

use std::borrow::Cow;

use super::{GROUP_ENTRY_BYTES, Journal};
use crate::catalog::Catalog;
use crate::format::{Entry, Position};
use crate::index::{Cursor, addresses};
use crate::space::Space;

/// A shorter journal is not worth a sweep. Tests sweep sooner and in more steps.
const SHORT_BYTES: u64 = if cfg!(test) { 8 << 10 } else { 256 << 10 };
/// The most that repeating a stripe takes.
const STRIPE_BYTES: u64 = 340;
/// A step writes this many times what its group holds, so that a sweep is mostly itself,
const PACE: usize = if cfg!(test) { 1 } else { 8 };
/// and this much more.
const STEP_BYTES: usize = if cfg!(test) { 128 } else { 8 << 10 };

#[derive(Default)]
pub struct Sweep {
    /// Where the running sweep began, and its next stripe.
    running: Option<(Position, Cursor)>,
    /// What the last sweep took to repeat the shards' states and the staged blocks.
    preamble_bytes: u64,
}

impl Sweep {
    pub fn is_due(&self, catalog: &Catalog, journal: &Journal) -> bool {
        let needed = self.preamble_bytes + catalog.index.stripe_count() as u64 * STRIPE_BYTES;
        self.running.is_some() || journal.closed_bytes() > SHORT_BYTES + needed
    }

    /// Adds the next step, if one is due, to a group that is about to be closed.
    pub fn step(&mut self, catalog: &Catalog, journal: &mut Journal, space: &mut Space) {
        if !self.is_due(catalog, journal) {
            return;
        }
        let step_bytes = PACE * journal.open_bytes().min(GROUP_ENTRY_BYTES) + STEP_BYTES;
        let (start, from) = self.running.take().unwrap_or_else(|| self.begin(catalog, journal));
        let enough = journal.open_bytes() + step_bytes;
        for (at, mut places) in catalog.index.stripes(from) {
            if journal.open_bytes() >= enough {
                self.running = Some((start, at));
                return;
            }
            journal.add_entry(&catalog.repeat(at.shard, at.addr, &mut places));
        }
        journal.trim(start, space);
    }

    /// Repeats what a walk of the index would miss.
    fn begin(&mut self, catalog: &Catalog, journal: &mut Journal) -> (Position, Cursor) {
        let before = journal.open_bytes();
        for (&shard, state) in &catalog.states {
            journal.add_entry(&Entry::State { shard, state: Cow::Borrowed(state) });
        }
        for (shard, first) in catalog.staged_stripes() {
            let mut places: Vec<_> =
                addresses(first).map(|a| catalog.index.get(shard, a)).collect();
            journal.add_entry(&catalog.repeat(shard, first, &mut places));
        }
        self.preamble_bytes = (journal.open_bytes() - before) as u64;
        (journal.end(), Cursor::default())
    }
}
