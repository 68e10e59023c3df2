//! The journal: a stream of entries in a chain of pages, written a group at a time.

mod chain;
mod compaction;
mod fallback;
mod group;
mod new_blocks;
mod read_ahead;
mod read_back;
mod reader;
mod stand_in;

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

pub use chain::Chain;
pub use compaction::{Compaction, bytes_to_repeat};
pub use group::{Commit, Group};
pub use new_blocks::NewBlock;
use onecopy_server_rules::disk::Commits;
pub use read_ahead::ReadAhead;
use read_back::ReadBack;
pub use reader::{Reader, Visit};
pub use stand_in::Replay;

use crate::device::{Buffer, Slot};
use crate::format::{Entry, Head, Label, PageRef, Position, RING};
use crate::lanes::LaneSet;
use crate::space::Space;

/// A group is closed at this many blocks or bytes of entries, which bounds a commit's time.
const GROUP_BLOCKS: usize = 256;
const GROUP_ENTRY_BYTES: usize = 32 << 10;
/// A larger group shares the cost of writing fresh space among enough blocks.
const PREPARE_BELOW_BLOCKS: usize = 16;

/// One group is open. Closed ones wait their turn, and one more may be at the device.
pub struct Journal {
    chain: Chain,
    /// Where the open group's entries begin.
    closed_end: Position,
    open: Group,
    open_commit: u64,
    /// Of the open group's entries, without a compaction's.
    change_bytes: usize,
    /// The lanes that made those changes.
    open_lanes: LaneSet,
    closed: VecDeque<Box<Commit>>,
    /// Kept for its memory.
    spare: Option<Box<Commit>>,
    durable_commit: u64,
    /// The lanes that wait for a seal. The next commit wakes them, and they ask again if need be.
    sealing_lanes: LaneSet,
    /// The last commit whose seal a lane has waited for.
    awaited_seal: u64,
    /// The last closed commit with a change.
    changed_in: u64,
    /// The last durable heads, by their turn.
    heads: [PageRef; RING],
    /// The full pages as of the last durable commit.
    durable_pages: Range<u64>,
    /// Whether to fill space with zeros ahead of small commits.
    prepares: bool,
    pub read_back: ReadBack,
    /// Those that have been read back, until their lanes take them.
    pub blocks_read: Vec<NewBlock>,
    pub commits: Commits,
}

impl Journal {
    /// Goes on after the chain's head, which is durable.
    pub fn new(chain: Chain, heads: [PageRef; RING], prepares: bool) -> Self {
        let head = &chain.head;
        Self {
            open: Group::default(),
            open_commit: head.commit + 1,
            change_bytes: 0,
            open_lanes: LaneSet::default(),
            closed_end: head.end,
            durable_commit: head.commit,
            sealing_lanes: LaneSet::default(),
            awaited_seal: 0,
            changed_in: 0,
            durable_pages: head.start.page()..head.end.page(),
            read_back: ReadBack::new(head),
            blocks_read: Vec::new(),
            commits: Commits::default(),
            chain,
            closed: VecDeque::new(),
            spare: None,
            heads,
            prepares,
        }
    }

    pub fn open_commit(&self) -> u64 {
        self.open_commit
    }

    pub fn durable_commit(&self) -> u64 {
        self.durable_commit
    }

    /// The last commit that a durable head shows as durable. No start takes it for torn.
    pub fn sealed_commit(&self) -> u64 {
        self.durable_commit.saturating_sub(1)
    }

    /// The last durable commit whose head is not in doubt.
    pub fn trusted_commit(&self) -> u64 {
        self.read_back.trusted_commit().unwrap_or(self.durable_commit)
    }

    pub fn label(&self) -> Label {
        self.chain.head.label
    }

    /// Whether every closed group is durable.
    pub fn is_caught_up(&self) -> bool {
        self.durable_commit + 1 == self.open_commit
    }

    pub fn is_committing(&self) -> bool {
        self.durable_commit + 1 + (self.closed.len() as u64) < self.open_commit
    }

    /// Whether a restart could not yet tell damage to some change from a tear.
    pub fn is_unsealed(&self) -> bool {
        self.changed_in + 1 == self.open_commit
    }

    /// Has `commit` sealed without delay, and `lane` told.
    pub fn await_seal(&mut self, lane: usize, commit: u64) {
        if commit > self.sealed_commit() {
            self.awaited_seal = self.awaited_seal.max(commit);
            self.sealing_lanes.add(LaneSet::of(lane));
        }
    }

    /// Whether a lane waits for the open group, even if that is empty.
    pub fn is_seal_awaited(&self) -> bool {
        self.awaited_seal + 1 >= self.open_commit
    }

    pub fn durable_pages(&self) -> Range<u64> {
        self.durable_pages.clone()
    }

    /// A page that is durable, and that the next commit still needs.
    pub fn settled_page(&self, number: u64) -> Option<PageRef> {
        self.chain.page(number).filter(|_| number < self.durable_pages.end)
    }

    /// A head that is durable, and that no closed group will overwrite.
    pub fn settled_head(&self, turn: usize) -> Option<PageRef> {
        let mut closed = self.durable_commit + 1..self.open_commit;
        closed.all(|commit| commit as usize % RING != turn).then_some(self.heads[turn])
    }

    /// Where the open group's entries begin.
    pub fn closed_end(&self) -> Position {
        self.closed_end
    }

    /// What a restart would replay.
    pub fn closed_bytes(&self) -> u64 {
        self.closed_end.offset - self.chain.head.start.offset
    }

    /// What the changes in the open group take.
    pub fn change_bytes(&self) -> usize {
        self.change_bytes
    }

    pub fn is_open_group_full(&self) -> bool {
        self.open.writes.len() >= GROUP_BLOCKS || self.change_bytes >= GROUP_ENTRY_BYTES
    }

    /// The lanes that wait for the next commit to begin.
    pub fn next_lanes(&self) -> LaneSet {
        self.closed.front().map_or(self.open_lanes, |commit| commit.lanes)
    }

    /// Adds an entry that changes something, and so starts a commit.
    pub fn add_change(&mut self, lane: usize, entry: &Entry, space: &mut Space) {
        self.change_bytes += self.add_entry(entry, space);
        self.open_lanes.add(LaneSet::of(lane));
    }

    /// Returns its length.
    fn add_entry(&mut self, entry: &Entry, space: &mut Space) -> usize {
        let before = self.chain.head.end.offset;
        self.chain.append(entry, space, &mut self.open);
        (self.chain.head.end.offset - before) as usize
    }

    pub fn add_block(&mut self, slot: Slot, block: Arc<Buffer>) {
        self.open.add(slot, block);
        self.open.blocks += 1;
    }

    /// Call it before the entry whose commit is to read the block.
    pub fn read_block_back(&mut self, block: NewBlock) {
        self.open.new_blocks.push(block);
    }

    /// From the open group on, a restart replays only what follows `start`.
    pub fn trim(&mut self, start: Position, space: &mut Space) {
        for slot in self.chain.trim(start).flat_map(|page| page.slots) {
            space.retire(slot, self.open_commit);
        }
    }

    /// Closes the open group. It may be empty.
    pub fn close_group(&mut self, space: &mut Space) {
        if self.prepares && self.open.writes.len() < PREPARE_BELOW_BLOCKS {
            self.open.add_zeros(space.prepare());
        }
        let head = &mut self.chain.head;
        // The group goes to the device only once the one before is durable.
        (head.commit, head.durable, head.in_flight) = (self.open_commit, self.closed_end.offset, 1);
        let mut commit = self.spare.take().unwrap_or_else(|| Box::new(Commit::new(head.clone())));
        // Within a page the tail only grows, so most of it is there from the last use.
        let mut tail = mem::take(&mut commit.head.tail);
        if commit.head.end.page() != head.end.page() {
            tail.clear();
        }
        tail.extend_from_slice(&head.tail[tail.len()..]);
        (commit.head, commit.lanes) = (Head { tail, ..*head }, mem::take(&mut self.open_lanes));
        mem::swap(&mut commit.group, &mut self.open);
        if mem::take(&mut self.change_bytes) > 0 {
            self.changed_in = self.open_commit;
        }
        (self.closed_end, self.open_commit) = (head.end, self.open_commit + 1);
        self.closed.push_back(commit);
    }

    /// Whether the oldest closed group may go to a device with that many slots.
    pub fn can_commit(&self, capacity: Slot) -> bool {
        !self.is_committing() && self.closed.front().is_some_and(|it| it.group.fits(capacity))
    }

    pub fn start_commit(&mut self, capacity: Slot) -> Option<Box<Commit>> {
        let mut commit = self.can_commit(capacity).then(|| self.closed.pop_front())??;
        commit.read_back = self.read_back.begin();
        Some(commit)
    }

    /// The commit at the device is to be written again, in full.
    pub fn put_back(&mut self, commit: Box<Commit>) {
        self.closed.push_front(commit);
    }

    /// The slots that will be written where they are: the heads', and those of the coming pages.
    pub fn next_slots(&self) -> impl Iterator<Item = Slot> {
        self.heads.iter().flat_map(|it| it.slots).chain(self.chain.next_slots())
    }

    /// The commit at the device is durable, with `head`. Returns the lanes that waited for it.
    pub fn committed(&mut self, mut commit: Box<Commit>, head: PageRef) -> LaneSet {
        self.durable_commit += 1;
        assert_eq!(commit.head.commit, self.durable_commit, "groups become durable in order");
        self.heads[self.durable_commit as usize % RING] = head;
        self.durable_pages = commit.pages();
        let (blocks, took) = commit.served;
        self.commits.add(blocks, took);
        self.blocks_read.append(&mut commit.group.new_blocks);
        self.read_back.finish(mem::take(&mut commit.read_back), self.durable_pages.start);
        self.sealing_lanes.add(self.spare.insert(commit).lanes);
        mem::take(&mut self.sealing_lanes)
    }
}
