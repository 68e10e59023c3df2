//! The journal: a stream of entries in a chain of pages, written a group at a time.

mod group;
mod read_ahead;
mod reader;
mod sweep;

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

pub use group::Group;
use onecopy_protocol::disk::Ticket;
use onecopy_wire::Block;
pub use reader::{Reader, decode};
use rustc_hash::FxHashMap;
pub use sweep::Sweep;

use crate::device::{Buffer, Slot};
use crate::format::{Entry, Head, PAGE_BYTES, PAGES_AHEAD, Page, Position};
use crate::space::Space;

/// A group is closed at this many blocks or bytes of entries, which bounds a commit's time.
const GROUP_BLOCKS: usize = 256;
const GROUP_ENTRY_BYTES: usize = 32 << 10;
/// A larger group shares the cost of writing fresh space among enough blocks.
const PREPARE_BELOW_BLOCKS: usize = 16;

/// One group is open. Closed ones wait their turn, and the first of them may be at the device.
pub struct Journal {
    /// As of the last closed group.
    head: Head,
    /// The slots of the full pages from the start on.
    pages: VecDeque<Slot>,
    /// Slots taken for the pages after the one that is filling.
    planned: VecDeque<Slot>,
    open: Group,
    /// The open group's entries.
    entries: Vec<u8>,
    closed: VecDeque<Arc<Group>>,
    /// Kept for its memory.
    spare: Option<Group>,
    /// Each block that is not durable yet: its commit, and its place in that group.
    unwritten: FxHashMap<Slot, (u64, usize)>,
    /// Whether to fill space with zeros ahead of small commits.
    prepares: bool,
}

impl Journal {
    /// Goes on after `head`, which is durable.
    pub fn new(head: Head, pages: VecDeque<Slot>, prepares: bool) -> Self {
        Self {
            open: Group { commit: head.commit + 1, ..Group::default() },
            head,
            pages,
            planned: VecDeque::new(),
            entries: Vec::new(),
            closed: VecDeque::new(),
            spare: None,
            unwritten: FxHashMap::default(),
            prepares,
        }
    }

    pub fn open_commit(&self) -> u64 {
        self.open.commit
    }

    pub fn durable_commit(&self) -> u64 {
        self.head.commit - self.closed.len() as u64
    }

    /// Where the open group's entries will begin.
    pub fn end(&self) -> Position {
        self.head.end
    }

    /// What a restart would replay.
    pub fn closed_bytes(&self) -> u64 {
        self.head.end.offset - self.head.start.offset
    }

    pub fn open_bytes(&self) -> usize {
        self.entries.len()
    }

    pub fn is_open_group_full(&self) -> bool {
        self.open.slots.len() >= GROUP_BLOCKS || self.entries.len() >= GROUP_ENTRY_BYTES
    }

    pub fn add_entry(&mut self, entry: &Entry<'_>) {
        postcard::to_io(entry, &mut self.entries).expect("a vector takes any entry");
    }

    pub fn add_block(&mut self, slot: Slot, block: &Block) {
        self.unwritten.insert(slot, (self.open.commit, self.open.slots.len()));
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
        for slot in self.pages.drain(..(start.page() - self.head.start.page()) as usize) {
            space.retire(slot, self.open.commit);
        }
        self.head.start = start;
    }

    /// Closes the open group, whose last record is `ticket`. It may be empty.
    pub fn close_group(&mut self, ticket: Ticket, space: &mut Space) {
        let is_small = self.open.slots.len() < PREPARE_BELOW_BLOCKS;
        self.append_entries(space);
        if self.prepares && is_small {
            for slot in space.prepare() {
                self.open.add(slot);
            }
        }
        self.head.commit = self.open.commit;
        self.head.encode(self.open.add(self.head.slot()));
        self.open.ticket = ticket;
        let next = Group { commit: self.open.commit + 1, ..self.spare.take().unwrap_or_default() };
        self.closed.push_back(Arc::new(mem::replace(&mut self.open, next)));
    }

    /// Moves the entries to the stream, after their length, and adds the pages that they fill.
    fn append_entries(&mut self, space: &mut Space) {
        if self.entries.is_empty() {
            return;
        }
        let Head { end, tail, .. } = &mut self.head;
        let length = u32::try_from(self.entries.len()).expect("groups are small").to_le_bytes();
        end.offset += (length.len() + self.entries.len()) as u64;
        tail.extend(length);
        tail.append(&mut self.entries);
        for bytes in tail.chunks_exact(PAGE_BYTES) {
            // A short journal is read quickly anyway, and holds fewer slots back.
            let depth = (self.pages.len() / 4).clamp(self.planned.len() + 1, PAGES_AHEAD);
            self.planned.resize_with(depth, || space.take());
            let (next, ahead) = (self.planned[0], self.planned[depth - 1]);
            self.planned.pop_front();
            let page = Page { link: end.link, next, ahead, bytes };
            end.link = page.encode(self.open.add(end.slot));
            self.pages.push_back(mem::replace(&mut end.slot, page.next));
        }
        tail.drain(..tail.len() - end.within_page());
    }

    /// The group to commit next.
    pub fn oldest(&self) -> Option<&Arc<Group>> {
        self.closed.front()
    }

    /// The oldest group is durable. Returns its last ticket.
    pub fn committed(&mut self) -> Ticket {
        let group = self.closed.pop_front().expect("a group was at the device");
        let mut group = Arc::into_inner(group).expect("the device has let go of it");
        // A later group may hold a block for a slot that this one only filled with zeros.
        for slot in group.slots.drain(..) {
            if self.unwritten.get(&slot).is_some_and(|&(commit, _)| commit == group.commit) {
                self.unwritten.remove(&slot);
            }
        }
        group.buffers.clear();
        self.spare.insert(group).ticket
    }
}
