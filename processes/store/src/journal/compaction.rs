//! Keeps the journal in proportion to the data, with no pause for a checkpoint.
//!
//! A compaction repeats the whole catalog in the journal, a little with each commit. The lanes take
//! turns, as each has its own part. Once the last is through, nothing before the compaction's
//! beginning is needed. That is also how a damaged page is mended.

use std::time::Duration;

use onecopy_server_rules::disk::ShardState;
use onecopy_wire::receipts::Receipts;
use onecopy_wire::{ShardId, Time};

use super::stand_in::{Replay, StandIn, Step};
use super::{GROUP_ENTRY_BYTES, Journal};
use crate::catalog::{Catalog, Facts};
use crate::format::{Entry, Position};
use crate::index::{Cursor, Index};
use crate::space::Space;

/// A shorter journal is not worth a compaction.
const SHORT_BYTES: u64 = 256 << 10;
/// The most that repeating a stripe takes, and each of its blocks.
const STRIPE_BYTES: u64 = 36;
const BLOCK_BYTES: u64 = 28;
/// The same for a writer in a shard's state, and each of its receipts.
const WRITER_BYTES: u64 = 30;
const RECEIPT_BYTES: u64 = 28;
/// A commit is followed by a step of this many times its changes, so that a compaction is mostly itself,
const PACE: usize = 8;
/// and this much more,
const STEP_BYTES: usize = 8 << 10;
/// or this much while a page has only one good copy.
const MENDING_STEP_BYTES: usize = 64 << 10;
/// Bounds the work of one turn of a lane.
const LONGEST_STEP_BYTES: usize = PACE * GROUP_ENTRY_BYTES + MENDING_STEP_BYTES;
/// A lane that leaves a step untaken for this long gets a [`StandIn`].
const HUNG_AFTER: Duration = Duration::from_secs(2);

/// The most that repeating a lane's catalog takes.
#[derive(Clone, Copy, Default)]
pub struct RepeatBytes {
    index: u64,
    receipts: u64,
}

/// `receipts` is the catalog's [`receipt_bytes`], which a lane follows so that no commit walks its shards.
pub fn bytes_to_repeat(index: &Index, receipts: u64) -> RepeatBytes {
    let (stripes, blocks) = (index.stripe_count() as u64, index.block_count() as u64);
    RepeatBytes { index: stripes * STRIPE_BYTES + blocks * BLOCK_BYTES, receipts }
}

pub fn receipt_bytes<'a>(states: impl IntoIterator<Item = &'a ShardState>) -> u64 {
    let bytes = |it: &Receipts| {
        it.parts().0.len() as u64 * WRITER_BYTES + it.count() as u64 * RECEIPT_BYTES
    };
    states.into_iter().map(|it| bytes(&it.receipts)).sum()
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Resting,
    /// Where it began, and the lane whose turn it is.
    Repeating(Position, usize),
    /// The start moves only once this commit, which has the last step, is durable and its pages
    /// are read back. So a restart can always replay the state before the commits in doubt.
    Through(Position, u64),
}

#[derive(Default)]
pub struct Compaction {
    stage: Stage,
    pub lane_bytes: Vec<RepeatBytes>,
    /// What the last compaction took to repeat all but the indexes and the shards' states.
    preamble_bytes: u64,
    /// The states before this shard's are repeated in the present turn.
    pub states_from: ShardId,
    /// The [`receipt_bytes`] of those, or the most there is once they are all.
    repeated_receipts: u64,
    /// The journal's length after the last compaction.
    compacted_bytes: u64,
    /// What is left of the present step.
    step_bytes: usize,
    /// The journal must come to start past this page, which is damaged.
    damaged: Option<u64>,
    /// How many turns have ended. A lane that hung may find that its own has.
    pub turn: u64,
    /// The stripes before this are repeated in the present turn. A lane and its stand-ins go on from
    /// each other's work, as a full disk has room to repeat them only once.
    pub repeat_from: Cursor,
    /// Since when a step has waited for its lane.
    waiting_since: Option<Time>,
    stand_in: Option<StandIn>,
}

impl Compaction {
    pub fn replace_page(&mut self, number: u64) {
        self.damaged = self.damaged.max(Some(number));
    }

    /// Whether a commit would take it further. Without space it waits, so that the entries which
    /// free some can still be written.
    pub fn is_due(&self, journal: &Journal, space: &Space) -> bool {
        match self.stage {
            Stage::Resting => self.is_wanted(journal, space) && self.can_add(journal, space),
            Stage::Repeating(..) => self.step_bytes == 0 && self.can_add(journal, space),
            Stage::Through(..) => !journal.read_back.is_missing_pages(),
        }
    }

    /// A journal that has used up the reserve must shrink while there is still room to repeat it.
    fn is_wanted(&self, journal: &Journal, space: &Space) -> bool {
        let needed = match space.has_room_after(0) {
            // Padding only takes the place of long heads, and should not cost compactions too.
            true => self.needed_bytes() + journal.padding_bytes,
            false => self.needed_bytes().min(self.compacted_bytes),
        };
        self.damaged.is_some() || journal.closed_bytes() > SHORT_BYTES + needed
    }

    fn needed_bytes(&self) -> u64 {
        self.preamble_bytes + self.lane_bytes.iter().map(|it| it.index + it.receipts).sum::<u64>()
    }

    fn can_add(&self, journal: &Journal, space: &Space) -> bool {
        self.has_room(space) && !journal.read_back.is_missing_pages()
    }

    /// One state can take a megabyte, and a commit that does not fit would stop the store.
    fn has_room(&self, space: &Space) -> bool {
        let first = if let Stage::Repeating(_, lane) = self.stage { lane } else { 0 };
        let mut lanes = self.lane_bytes[first..].iter().map(|it| it.receipts);
        let own = lanes.next().unwrap_or(0).saturating_sub(self.repeated_receipts);
        space.has_room_for_upkeep_after(own + lanes.sum::<u64>())
    }

    pub fn note_catalog(&mut self, lane: usize, bytes: RepeatBytes, space: &mut Space) {
        self.lane_bytes[lane] = bytes;
        // Changes go on meanwhile.
        space.keep_for_compaction(self.needed_bytes() * (PACE as u64 + 1) / PACE as u64);
    }

    pub fn begin_if_due(&mut self, facts: &Facts, journal: &mut Journal, space: &mut Space) {
        if matches!(self.stage, Stage::Resting) && self.is_due(journal, space) {
            (self.stage, self.preamble_bytes) = (Stage::Repeating(journal.closed_end(), 0), 0);
            facts.entries().for_each(|entry| self.add_preamble(&entry, journal, space));
        }
    }

    /// Call it before a group is closed.
    pub fn advance(&mut self, journal: &mut Journal, space: &mut Space) {
        if let Stage::Through(start, commit) = self.stage
            && commit <= journal.durable_commit()
            && !journal.read_back.is_missing_pages()
        {
            self.stage = Stage::Resting;
            if journal.read_back.given_up() < Some(start.page()) {
                self.damaged.take_if(|page| *page < start.page());
                journal.trim(start, space);
            }
            self.compacted_bytes = journal.closed_bytes();
        }
        // It would make the compaction longer than the room that is kept for it.
        if matches!(self.stage, Stage::Resting) {
            journal.pad(space);
        }
        if matches!(self.stage, Stage::Repeating(..)) && self.can_add(journal, space) {
            let least = if self.damaged.is_some() { MENDING_STEP_BYTES } else { STEP_BYTES };
            let step_bytes = self.step_bytes + PACE * journal.change_bytes() + least;
            self.step_bytes = step_bytes.min(LONGEST_STEP_BYTES);
        }
    }

    /// The lane that should take a step now.
    pub fn next_lane(&self) -> Option<usize> {
        match self.stage {
            Stage::Repeating(_, lane) if self.step_bytes > 0 => Some(lane),
            _ => None,
        }
    }

    /// Whether the lane may add more now. If not, the step has ended.
    pub fn may_go_on(&mut self, space: &Space) -> bool {
        if !self.has_room(space) {
            self.step_bytes = 0;
        }
        self.step_bytes > 0
    }

    /// Adds one of the entries that begin a lane's turn, which are not spread over steps.
    pub fn add_preamble(&mut self, entry: &Entry, journal: &mut Journal, space: &mut Space) {
        self.preamble_bytes += journal.add_entry(entry, space) as u64;
    }

    /// Adds the next shard's state, which `entry` has. A lane's go before its stripes.
    pub fn add_state(
        &mut self,
        (shard, state, entry): (ShardId, &ShardState, &Entry),
        journal: &mut Journal,
        space: &mut Space,
    ) {
        self.step_bytes = self.step_bytes.saturating_sub(journal.add_entry(entry, space));
        self.states_from = self.states_from.max(ShardId(shard.0 + 1));
        self.repeated_receipts = self.repeated_receipts.saturating_add(receipt_bytes([state]));
    }

    /// Receipts that come from now on need no room in this compaction.
    pub fn end_states(&mut self) {
        self.repeated_receipts = u64::MAX;
    }

    /// Adds the next stripe in the index's order, or says that the step has ended.
    pub fn add_stripe(
        &mut self,
        (at, entry): &(Cursor, Entry),
        journal: &mut Journal,
        space: &mut Space,
    ) -> bool {
        self.repeat_from = self.repeat_from.max(*at);
        let goes_on = self.may_go_on(space);
        if goes_on {
            self.step_bytes = self.step_bytes.saturating_sub(journal.add_entry(entry, space));
        }
        goes_on
    }

    /// The lane whose turn it was has repeated all of its part.
    pub fn end_turn(&mut self, journal: &Journal) {
        let Stage::Repeating(start, lane) = self.stage else { unreachable!("a lane has its turn") };
        self.stage = Stage::Repeating(start, lane + 1);
        (self.turn, self.waiting_since, self.stand_in) = (self.turn + 1, None, None);
        (self.repeat_from, self.states_from, self.repeated_receipts) = Default::default();
        if lane + 1 == self.lane_bytes.len() {
            (self.stage, self.step_bytes) = (Stage::Through(start, journal.open_commit()), 0);
        }
    }

    /// Call it whenever `lane` adds an entry or asks for work.
    pub fn note_life(&mut self, lane: usize) {
        if matches!(self.stage, Stage::Repeating(_, own) if own == lane) {
            (self.waiting_since, self.stand_in) = (None, None);
        }
    }

    /// The lane that needs a stand-in now.
    pub fn hung_lane(&mut self, now: Time) -> Option<usize> {
        let lane = self.next_lane().filter(|_| self.stand_in.is_none())?;
        (*self.waiting_since.get_or_insert(now) + HUNG_AFTER <= now).then_some(lane)
    }

    /// Takes all the shards of that lane. The open group must be closed next.
    pub fn stand_in(&mut self, journal: &Journal, mut shards: Vec<ShardId>) {
        shards.retain(|&shard| shard >= self.repeat_from.shard);
        self.stand_in = Some(StandIn::new(journal, shards));
    }

    pub fn next_replay(&mut self, journal: &Journal) -> Option<Replay> {
        self.stand_in.as_mut()?.next_replay(journal)
    }

    pub fn awaits(&self, replay: &Replay) -> bool {
        self.stand_in.as_ref().is_some_and(|it| it.awaits(replay))
    }

    /// After a failure, another stand-in begins as much later as the first did.
    pub fn note_replayed(&mut self, replay: &Replay, shard: Option<Box<Catalog>>) {
        match (self.stand_in.as_mut().filter(|it| it.awaits(replay)), shard) {
            (Some(stand_in), Some(shard)) => stand_in.step = Step::Repeating(shard, false),
            (Some(_), None) => (self.waiting_since, self.stand_in) = (None, None),
            (None, _) => {}
        }
    }

    /// Takes a step for the hung lane, if there is one and a shard of it is ready.
    pub fn repeat_for_hung_lane(&mut self, journal: &mut Journal, space: &mut Space) {
        let Some(mut stand_in) = self.stand_in.take_if(|_| self.step_bytes > 0) else { return };
        if let Some((shard, is_begun)) = stand_in.take_shard() {
            if !is_begun {
                shard.preamble().for_each(|entry| self.add_preamble(&entry, journal, space));
                for (&id, state) in shard.states.range(self.states_from..) {
                    self.add_state((id, state, &Entry::state(id, state)), journal, space);
                }
            }
            let from = self.repeat_from;
            if !shard.repeat_stripes(from).all(|it| self.add_stripe(&it, journal, space)) {
                stand_in.step = Step::Repeating(shard, true);
            }
        }
        match stand_in.is_through() {
            true => self.end_turn(journal),
            false => self.stand_in = Some(stand_in),
        }
    }
}
