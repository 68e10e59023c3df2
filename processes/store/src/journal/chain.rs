//! The journal's growing end: cuts entries into pages, and keeps track of where those are.

use std::collections::VecDeque;
use std::mem;

use super::Group;
use crate::device::Slot;
use crate::format::{
    Copies, EARLIER, Entry, Head, Lead, PAGE_BYTES, PAGES_AHEAD, Page, PageRef, Position,
};
use crate::space::Space;

pub struct Chain {
    /// As it would be written now.
    pub head: Head,
    /// The full pages from the start on.
    pages: VecDeque<PageRef>,
    /// Slots taken for the pages after the one that is filling.
    planned: VecDeque<Copies>,
}

impl Chain {
    pub fn new(head: Head, pages: VecDeque<PageRef>) -> Self {
        Self { head, pages, planned: VecDeque::new() }
    }

    /// A journal with no entries, whose first page will be `number`.
    pub fn empty(store: u64, number: u64, space: &mut Space) -> Self {
        let mut planned = VecDeque::from(space.take_for_pages());
        let slots = planned.pop_front().expect("at least one pair is taken");
        let start = Position { offset: number * PAGE_BYTES as u64, slots };
        Self { head: Head::empty(store, start), pages: VecDeque::new(), planned }
    }

    pub fn into_parts(self) -> (Head, VecDeque<PageRef>) {
        (self.head, self.pages)
    }

    /// Those of the page that is filling, and of the ones that are planned.
    pub fn next_slots(&self) -> impl Iterator<Item = Slot> {
        self.planned.iter().flatten().copied().chain(self.head.end.slots)
    }

    /// A full page that has not been trimmed.
    pub fn page(&self, number: u64) -> Option<PageRef> {
        self.pages.get(number.checked_sub(self.head.start.page())? as usize).copied()
    }

    /// Adds an entry, and to `group` both copies of each page that it fills.
    pub fn append(&mut self, entry: &Entry, space: &mut Space, group: &mut Group) {
        let mut tail = mem::take(&mut self.head.tail);
        let (before, first_page) = (tail.len(), self.head.end.page());
        postcard::to_io(entry, &mut tail).expect("a vector takes any entry");
        self.head.end.offset += (tail.len() - before) as u64;
        let mut rest = &tail[..];
        for number in first_page..self.head.end.page() {
            let bytes = rest.split_off(..PAGE_BYTES).expect("the page is full");
            self.add_page(number, bytes, space, group);
            self.head.lead = self.lead(number + 1, rest.len().min(PAGE_BYTES));
        }
        tail.drain(..tail.len() - self.head.end.within_page());
        self.head.tail = tail;
    }

    fn add_page(&mut self, number: u64, bytes: &[u8], space: &mut Space, group: &mut Group) {
        // A short journal is read quickly anyway, and holds fewer slots back.
        let depth = (self.pages.len() / 4).clamp(1, PAGES_AHEAD);
        // Nor does a full store, where a slot past the end would hold up the entries that free some.
        while self.planned.is_empty() || self.planned.len() < depth && space.has_room_for_upkeep() {
            self.planned.extend(space.take_for_pages());
        }
        let ahead = self.planned[(PAGES_AHEAD - 1).min(self.planned.len() - 1)][0];
        let next = self.planned.pop_front().expect("one is planned");
        let page = Page { number, next, ahead, lead: self.head.lead };
        let slots = mem::replace(&mut self.head.end.slots, next);
        self.pages.push_back(group.add_page(number, slots, |into| page.encode(bytes, into)));
    }

    fn lead(&self, number: u64, first_entry: usize) -> Lead {
        let earlier = EARLIER.map(|distance| self.page(number.checked_sub(distance)?));
        Lead { first_entry: first_entry as u16, earlier }
    }

    /// Moves the journal's start, and returns the pages before it.
    pub fn trim(&mut self, start: Position) -> impl Iterator<Item = PageRef> {
        let old = mem::replace(&mut self.head.start, start);
        self.pages.drain(..(start.page() - old.page()) as usize)
    }
}
