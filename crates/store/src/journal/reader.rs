//! Reads the journal back, checking every page against the one before and the last against the head.

use std::collections::VecDeque;
use std::thread;

use super::read_ahead::ReadAhead;
use crate::device::{Device, Slot};
use crate::error::Unusable;
use crate::format::{Entry, Head, PAGE_BYTES, PAGES_AHEAD, Page, Position};

const BROKEN_CHAIN: Unusable = Unusable::Damaged("a page of its journal is not what was written");
const MALFORMED: Unusable = Unusable::Damaged("its journal holds a malformed entry");

pub struct Reader<'a> {
    pub device: &'a dyn Device,
    pub head: &'a Head,
}

impl Reader<'_> {
    /// Visits each group's bytes from `at`, where one begins. Returns the slots of the pages read.
    /// After an error, what was visited is not to be trusted.
    pub fn read(
        &self,
        at: Position,
        visit: impl FnMut(&[u8]) -> Result<(), Unusable>,
    ) -> Result<VecDeque<Slot>, Unusable> {
        thread::scope(|scope| self.read_with(ReadAhead::new(scope, self.device), at, visit))
    }

    fn read_with(
        &self,
        mut source: ReadAhead<'_, '_>,
        mut at: Position,
        mut visit: impl FnMut(&[u8]) -> Result<(), Unusable>,
    ) -> Result<VecDeque<Slot>, Unusable> {
        let mut pages = VecDeque::new();
        let mut stream = Vec::new();
        while at.page() < self.head.end.page() {
            let buffer = source.read(at.page(), at.slot)?;
            let page = Page::decode(&buffer).filter(|(page, _)| page.link == at.link);
            let (page, link) = page.ok_or(BROKEN_CHAIN)?;
            let later = at.page() + PAGES_AHEAD as u64;
            if later < self.head.end.page() {
                source.guess(later, page.ahead);
            }
            stream.extend(&page.bytes[at.within_page()..]);
            visit_whole_groups(&mut stream, &mut visit)?;
            pages.push_back(at.slot);
            at = Position { offset: (at.page() + 1) * PAGE_BYTES as u64, slot: page.next, link };
        }
        let end = self.head.end;
        if (at.slot, at.link) != (end.slot, end.link) || at.offset > end.offset {
            return Err(BROKEN_CHAIN);
        }
        stream.extend(&self.head.tail[at.within_page()..]);
        visit_whole_groups(&mut stream, &mut visit)?;
        if stream.is_empty() { Ok(pages) } else { Err(MALFORMED) }
    }
}

/// Leaves in `stream` the part of a group whose end has not been read yet.
fn visit_whole_groups(
    stream: &mut Vec<u8>,
    visit: &mut impl FnMut(&[u8]) -> Result<(), Unusable>,
) -> Result<(), Unusable> {
    let mut unread = &stream[..];
    while let Some((&length, rest)) = unread.split_first_chunk()
        && let Some((entries, rest)) = rest.split_at_checked(u32::from_le_bytes(length) as usize)
    {
        visit(entries)?;
        unread = rest;
    }
    stream.drain(..stream.len() - unread.len());
    Ok(())
}

/// Visits the entries of one or more groups.
pub fn decode(mut entries: &[u8], mut visit: impl FnMut(Entry<'static>)) -> Result<(), Unusable> {
    while !entries.is_empty() {
        let entry;
        (entry, entries) = postcard::take_from_bytes(entries).map_err(|_| MALFORMED)?;
        visit(entry);
    }
    Ok(())
}
