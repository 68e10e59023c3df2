//! Parts a tool's query into slices of a few microseconds, and makes one page of their answers.
//!
//! A whole page would keep reads waiting for hundreds. Blocks may move between two slices, as they
//! may between two pages. Each block's rows come from one slice.

use onecopy_wire::BlockAddr;
use onecopy_wire::inspect::{Answer, FRAME_PAGE, FramePage, PAGE, Query, Scope};

/// The most blocks that a slice is about. A frame's row takes a checksum of 8 KiB from memory.
pub const SLICE: usize = 4;

/// A page in the making.
pub struct Slices {
    query: Query,
    /// How many slices have been answered.
    done: usize,
    sum: Option<Answer>,
}

impl Slices {
    /// Whether the query is one for a page of rows. Others take one slice.
    pub fn suit(query: &Query) -> bool {
        matches!(
            query,
            Query::Ram(_) | Query::Directory(_) | Query::Versions(_) | Query::Checksums(..)
        )
    }

    /// None of it is answered yet.
    pub fn of(query: Query) -> Self {
        Self { query, done: 0, sum: None }
    }

    /// Has the next slice answered. Gives the page if that was its last.
    pub fn step(&mut self, answer: impl FnOnce(Query) -> Answer) -> Option<Answer> {
        let slice = answer(self.next_slice());
        self.done += 1;
        let sum = match self.sum.take() {
            Some(sum) => join(sum, slice),
            None => slice,
        };
        if !self.advance(&sum) {
            return Some(sum);
        }
        self.sum = Some(sum);
        None
    }

    /// A page of a node's frames, which lets go of its lock between two slices.
    pub fn frames(scope: Scope, mut slice: impl FnMut(Scope) -> FramePage) -> FramePage {
        let page = Self::of(Query::Ram(scope)).finish(|query| match query {
            Query::Ram(scope) => Answer::Frames(slice(scope)),
            _ => unreachable!("a slice is of its query's kind"),
        });
        let Answer::Frames(page) = page else { unreachable!("a page is of its slices' kind") };
        page
    }

    fn finish(mut self, mut answer: impl FnMut(Query) -> Answer) -> Answer {
        loop {
            if let Some(page) = self.step(&mut answer) {
                return page;
            }
        }
    }

    fn next_slice(&self) -> Query {
        let next =
            |all: &[BlockAddr]| Vec::from(all.chunks(SLICE).nth(self.done).unwrap_or_default());
        match &self.query {
            Query::Ram(Scope::Blocks(all)) => Query::Ram(Scope::Blocks(next(all))),
            Query::Directory(Scope::Blocks(all)) => Query::Directory(Scope::Blocks(next(all))),
            Query::Versions(all) => Query::Versions(next(all)),
            other => other.clone(),
        }
    }

    /// Moves the query's cursor past what is answered, and says whether the page has more.
    fn advance(&mut self, sum: &Answer) -> bool {
        let covered = self.done * SLICE;
        match (&mut self.query, sum) {
            (_, Answer::Unavailable(_)) => false,
            (
                Query::Ram(Scope::Blocks(all))
                | Query::Directory(Scope::Blocks(all))
                | Query::Versions(all),
                _,
            ) => covered < all.len(),
            (Query::Ram(Scope::Page(from)), Answer::Frames(page)) => {
                page.next.map(|next| *from = next).is_some() && covered < FRAME_PAGE
            }
            // A slice of a large directory's grants has more rows than others.
            (Query::Directory(Scope::Page(from)), Answer::Directory { rows, next }) => {
                next.map(|next| *from = next).is_some() && covered.max(rows.len()) < PAGE
            }
            (Query::Checksums(_, from), Answer::Checksums(page)) => {
                page.next.map(|next| *from = next).is_some() && covered < PAGE
            }
            _ => false,
        }
    }
}

fn join(mut sum: Answer, slice: Answer) -> Answer {
    match (&mut sum, slice) {
        (Answer::Frames(sum), Answer::Frames(slice)) => {
            sum.rows.extend(slice.rows);
            (sum.next, sum.counted) = (slice.next, slice.counted);
        }
        (Answer::Directory { rows, next }, Answer::Directory { rows: more, next: later }) => {
            rows.extend(more);
            *next = later;
        }
        (Answer::Checksums(sum), Answer::Checksums(slice)) => {
            sum.rows.extend(slice.rows);
            sum.next = slice.next;
        }
        (Answer::Versions(sum), Answer::Versions(slice)) => sum.extend(slice),
        (sum, refusal) => *sum = refusal,
    }
    sum
}

/// One slice of a scan over `count` slots, and the next one's cursor.
pub fn scan_slots<Row>(
    from: u64,
    count: usize,
    mut row: impl FnMut(usize) -> Option<Row>,
) -> (Vec<Row>, Option<u64>) {
    const SLOTS: usize = 512;

    let mut rows = Vec::new();
    for (looked_at, slot) in (from as usize..count).enumerate() {
        if rows.len() == SLICE || looked_at == SLOTS {
            return (rows, Some(slot as u64));
        }
        rows.extend(row(slot));
    }
    (rows, None)
}

#[cfg(test)]
mod tests {
    use onecopy_wire::inspect::DirectoryRow;
    use onecopy_wire::{Token, Version};

    use super::*;

    #[test]
    fn pages_of_slices_list_each_slot_once_and_are_full() {
        let is_used = |slot: &usize| slot.is_multiple_of(3) && !(600..3000).contains(slot);
        let row =
            |slot| DirectoryRow { addr: BlockAddr(slot as u64), token: Token(0), holder: None };
        let slice = |query| {
            let Query::Directory(Scope::Page(from)) = query else { panic!("{query:?}") };
            let (rows, next) = scan_slots(from, 9000, |slot| Some(slot).filter(is_used).map(row));
            assert!(rows.len() <= SLICE);
            Answer::Directory { rows, next }
        };
        let (mut pages, mut cursor) = (Vec::new(), Some(0));
        while let Some(from) = cursor {
            let page = Slices::of(Query::Directory(Scope::Page(from))).finish(slice);
            let Answer::Directory { rows, next } = page else { panic!("{page:?}") };
            pages.push(rows);
            cursor = next;
        }
        assert!(pages.len() > 1 && pages[0].len() > PAGE - 10 * SLICE && pages[0].len() <= PAGE);
        assert_eq!(pages.concat(), Vec::from_iter((0..9000).filter(is_used).map(row)));
    }

    #[test]
    fn a_page_ends_with_the_slice_that_fills_it() {
        let row = DirectoryRow { addr: BlockAddr(0), token: Token(0), holder: None };
        let slice = || Answer::Directory { rows: vec![row; PAGE], next: Some(1) };
        assert_eq!(Slices::of(Query::Directory(Scope::Page(0))).finish(|_| slice()), slice());
    }

    #[test]
    fn named_blocks_are_answered_in_order_and_a_refusal_replaces_the_page() {
        let versions = |count, refused| {
            Slices::of(Query::Versions((0..count).map(BlockAddr).collect())).finish(|query| {
                let Query::Versions(addrs) = query else { panic!("{query:?}") };
                assert!(addrs.len() <= SLICE);
                match addrs.contains(&BlockAddr(refused)) {
                    true => Answer::Unavailable("no".into()),
                    false => Answer::Versions(addrs.iter().map(|it| Some(Version(it.0))).collect()),
                }
            })
        };
        for count in [0, 1, 8, 9] {
            let all = (0..count).map(|it| Some(Version(it))).collect();
            assert_eq!(versions(count, 99), Answer::Versions(all));
        }
        assert_eq!(versions(20, 9), Answer::Unavailable("no".into()));
    }
}
