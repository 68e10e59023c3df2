//! The journal: a stream of entries in a chain of pages, written a group at a time.

mod chain;
mod compaction;
mod group;
mod read_ahead;
mod reader;

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

pub use chain::Chain;
pub use compaction::Compaction;
pub use group::Group;
use onecopy_server_rules::disk::Ticket;
use onecopy_wire::Block;
pub use read_ahead::ReadAhead;
pub use reader::{Reader, Visit};
use rustc_hash::FxHashMap;

use crate::device::{Buffer, Slot};
use crate::format::{Entry, PageRef, Position, RING};
use crate::space::Space;

/// A group is closed at this many blocks or bytes of entries, which bounds a commit's time.
const GROUP_BLOCKS: usize = 256;
const GROUP_ENTRY_BYTES: usize = 32 << 10;
/// A larger group shares the cost of writing fresh space among enough blocks.
const PREPARE_BELOW_BLOCKS: usize = 16;

/// One group is open. Closed ones wait their turn, and the first of them may be at the device.
pub struct Journal {
    chain: Chain,
    /// Where the open group's entries begin.
    closed_end: Position,
    open: Group,
    closed: VecDeque<Arc<Group>>,
    /// Kept for its memory.
    spare: Option<Group>,
    /// The last closed groups' heads, by their turn.
    heads: [PageRef; RING],
    /// The full pages as of the last durable commit.
    durable_pages: Range<u64>,
    /// Each block that is not durable yet: its commit, and its place in that group.
    unwritten: FxHashMap<Slot, (u64, usize)>,
    /// Whether to fill space with zeros ahead of small commits.
    prepares: bool,
}

impl Journal {
    /// Goes on after the chain's head, which is durable.
    pub fn new(chain: Chain, heads: [PageRef; RING], prepares: bool) -> Self {
        let head = &chain.head;
        Self {
            open: Group { commit: head.commit + 1, ..Group::default() },
            closed_end: head.end,
            durable_pages: head.start.page()..head.end.page(),
            chain,
            closed: VecDeque::new(),
            spare: None,
            heads,
            unwritten: FxHashMap::default(),
            prepares,
        }
    }

    pub fn open_commit(&self) -> u64 {
        self.open.commit
    }

    pub fn durable_commit(&self) -> u64 {
        self.open.commit - 1 - self.closed.len() as u64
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
        let mut waiting = self.closed.iter().map(|group| group.commit as usize % RING);
        waiting.all(|other| other != turn).then_some(self.heads[turn])
    }

    /// Where the open group's entries begin.
    pub fn closed_end(&self) -> Position {
        self.closed_end
    }

    /// What a restart would replay.
    pub fn closed_bytes(&self) -> u64 {
        self.closed_end.offset - self.chain.head.start.offset
    }

    pub fn open_bytes(&self) -> usize {
        (self.chain.head.end.offset - self.closed_end.offset) as usize
    }

    pub fn is_open_group_full(&self) -> bool {
        self.open.slots.len() >= GROUP_BLOCKS || self.open_bytes() >= GROUP_ENTRY_BYTES
    }

    pub fn add_entry(&mut self, entry: &Entry, space: &mut Space) {
        self.chain.append(entry, space, &mut self.open);
    }

    pub fn add_block(&mut self, slot: Slot, block: &Block) {
        let old = self.unwritten.insert(slot, (self.open.commit, self.open.slots.len()));
        assert!(old.is_none(), "slot {slot} is taken again before it is written");
        self.open.add(slot).0 = *block;
    }

    /// The bytes of a block that the device may not have yet.
    pub fn unwritten(&self, slot: Slot) -> Option<&Buffer> {
        let &(commit, at) = self.unwritten.get(&slot)?;
        let closed = self.closed.get((commit - self.durable_commit() - 1) as usize);
        Some(&closed.map_or(&self.open, |group| group).buffers[at])
    }

    /// From the open group on, a restart replays only what follows `start`.
    pub fn trim(&mut self, start: Position, space: &mut Space) {
        for slot in self.chain.trim(start).flat_map(|page| page.slots) {
            space.retire(slot, self.open.commit);
        }
    }

    /// Closes the open group, whose last record is `ticket`. It may be empty.
    pub fn close_group(&mut self, ticket: Ticket, space: &mut Space) {
        if self.prepares && self.open.slots.len() < PREPARE_BELOW_BLOCKS {
            for slot in space.prepare() {
                self.open.add(slot);
            }
        }
        let head = &mut self.chain.head;
        // The group goes to the device only once the one before is durable.
        (head.commit, head.durable, head.in_flight) = (self.open.commit, self.closed_end.offset, 1);
        self.heads[head.commit as usize % RING] =
            self.open.add_twice(head.slots(), |into| head.encode(into));
        (self.open.ticket, self.open.pages) = (ticket, head.start.page()..head.end.page());
        self.closed_end = head.end;
        let next = Group { commit: self.open.commit + 1, ..self.spare.take().unwrap_or_default() };
        self.closed.push_back(Arc::new(mem::replace(&mut self.open, next)));
    }

    /// The group to commit next.
    pub fn oldest(&self) -> Option<&Arc<Group>> {
        self.closed.front()
    }

    /// The oldest group is durable. Returns its last ticket.
    pub fn committed(&mut self) -> Ticket {
        let group = self.closed.pop_front().expect("a group was at the device");
        let mut group = Arc::into_inner(group).expect("the device has let go of it");
        assert_eq!(group.commit, self.durable_commit(), "groups become durable in order");
        // A later group may hold a block for a slot that this one only filled with zeros.
        for slot in group.slots.drain(..) {
            if self.unwritten.get(&slot).is_some_and(|&(commit, _)| commit == group.commit) {
                self.unwritten.remove(&slot);
            }
        }
        group.buffers.clear();
        self.durable_pages = group.pages.clone();
        self.spare.insert(group).ticket
    }
}
