//! Reads the journal back: quickly from its start, or with care from its end if that fails.

use std::collections::{BTreeMap, VecDeque};
use std::thread;

use super::read_ahead::ReadAhead;
use crate::device::{Buffer, Device, load, read_any};
use crate::error::Unusable;
use crate::format::{
    EARLIER, Head, Lead, PAGE_BYTES, PAGES_AHEAD, Page, PageRef, payload, whole_entries,
};

/// Takes the bytes of some whole entries.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), Unusable>;

/// The pages that were read.
#[derive(Default)]
pub struct Pages {
    pub found: VecDeque<PageRef>,
    /// How many others have no good copy.
    pub lost: u64,
    /// Those of them whose places are known.
    pub wrong: Vec<PageRef>,
    /// It is known that not every copy is good.
    pub has_bad_copy: bool,
}

pub struct Reader<'a> {
    pub device: &'a dyn Device,
    pub head: &'a Head,
}

impl Reader<'_> {
    /// Follows the chain from the start, checking every page against the one before and the last
    /// against the head. After an error, what was visited is not to be trusted.
    pub fn read_all(&self, visit: Visit<'_>) -> Result<Pages, Unusable> {
        let Head { start, end, .. } = *self.head;
        let (mut stream, mut found) = (Stream::new(start.offset, visit), VecDeque::new());
        let follows = |found: &VecDeque<PageRef>, lead: &Lead| {
            found.back().is_none_or(|&last| lead.earlier[0] == Some(last))
        };
        let mut has_bad_copy = false;
        thread::scope(|scope| {
            let (mut ahead, mut slots) = (ReadAhead::new(scope, self.device), start.slots);
            for number in start.page()..end.page() {
                let accept = |bytes: Box<Buffer>| {
                    let (page, checksum) = Page::decode(&bytes)?;
                    (page.number == number && follows(&found, &page.lead))
                        .then_some((page, checksum, bytes))
                };
                let first =
                    ahead.take(number, slots[0]).or_else(|| load(self.device, slots[0]).ok());
                let (page, checksum, bytes) = match first.and_then(accept) {
                    Some(page) => page,
                    None => {
                        has_bad_copy = true;
                        read_any(self.device, &slots, accept)?.ok_or(Unusable::BROKEN_CHAIN)?
                    }
                };
                let later = number + PAGES_AHEAD as u64;
                if later < end.page() {
                    ahead.guess(later, page.ahead);
                }
                stream.add(number, &page.lead, payload(&bytes))?;
                found.push_back(PageRef { slots, checksum });
                slots = page.next;
            }
            Ok::<_, Unusable>(())
        })?;
        if !follows(&found, &self.head.lead) {
            return Err(Unusable::BROKEN_CHAIN);
        }
        stream.finish(self.head)?;
        Ok(Pages { found, lost: 0, wrong: Vec::new(), has_bad_copy })
    }

    /// Visits what is left of the entries from the one at `offset` on. Every page that it uses is
    /// vouched for by the head, or by a page that is.
    pub fn read_surviving(&self, offset: u64, visit: Visit<'_>) -> Result<Pages, Unusable> {
        let first = offset / PAGE_BYTES as u64;
        let (mut stream, mut found) = (Stream::new(offset, visit), VecDeque::new());
        let mut wrong = Vec::new();
        for (number, reference) in self.locate(first, &mut wrong)?.into_iter().rev() {
            let (page, bytes) = self.fetch(reference)?.ok_or(Unusable::Unsteady)?;
            stream.add(number, &page.lead, payload(&bytes))?;
            found.push_back(reference);
        }
        stream.finish(self.head)?;
        let lost = self.head.end.page() - first - found.len() as u64;
        Ok(Pages { lost, wrong, found, has_bad_copy: lost > 0 })
    }

    /// The pages from `first` on that have a good copy, the last first. It adds the others to `wrong`.
    fn locate(
        &self,
        first: u64,
        wrong: &mut Vec<PageRef>,
    ) -> Result<Vec<(u64, PageRef)>, Unusable> {
        let named_by = |number: u64, lead: Lead| {
            EARLIER.into_iter().zip(lead.earlier).filter_map(move |(distance, reference)| {
                Some((number.checked_sub(distance).filter(|&it| it >= first)?, reference?))
            })
        };
        let mut named = BTreeMap::from_iter(named_by(self.head.end.page(), self.head.lead));
        let mut good = Vec::new();
        while let Some((number, reference)) = named.pop_last() {
            if let Some((page, _)) = self.fetch(reference)? {
                named.extend(named_by(number, page.lead));
                good.push((number, reference));
            } else {
                wrong.push(reference);
            }
        }
        Ok(good)
    }

    fn fetch(&self, reference: PageRef) -> Result<Option<(Page, Box<Buffer>)>, Unusable> {
        read_any(self.device, &reference.slots, |bytes| {
            let (page, checksum) = Page::decode(&bytes)?;
            (checksum == reference.checksum).then_some((page, bytes))
        })
    }
}

/// Joins pages into whole entries. One with a part in a page that is left out is dropped.
struct Stream<'a> {
    visit: Visit<'a>,
    /// The offset of the next byte to come, unless pages are left out.
    offset: u64,
    /// The bytes since an entry began. `None` while no beginning is known.
    pending: Option<Vec<u8>>,
}

impl<'a> Stream<'a> {
    fn new(offset: u64, visit: Visit<'a>) -> Self {
        Self { visit, offset, pending: Some(Vec::new()) }
    }

    fn add(&mut self, number: u64, lead: &Lead, bytes: &[u8]) -> Result<(), Unusable> {
        let (begins, first_entry) = (number * PAGE_BYTES as u64, usize::from(lead.first_entry));
        if self.offset < begins {
            (self.visit)(whole_entries(&self.pending.take().unwrap_or_default()))?;
        }
        let mut unread = &bytes[self.offset.saturating_sub(begins) as usize..];
        if unread.len() == bytes.len() {
            let end_of_last = unread.split_off(..first_entry).expect("it is inside the page");
            self.pending.iter_mut().for_each(|pending| pending.extend(end_of_last));
            if first_entry < PAGE_BYTES {
                (self.visit)(&self.pending.replace(Vec::new()).unwrap_or_default())?;
            }
        }
        self.pending.iter_mut().for_each(|pending| pending.extend(unread));
        self.offset = begins + bytes.len() as u64;
        Ok(())
    }

    fn finish(mut self, head: &Head) -> Result<(), Unusable> {
        self.add(head.end.page(), &head.lead, &head.tail)?;
        (self.visit)(&self.pending.unwrap_or_default())
    }
}
