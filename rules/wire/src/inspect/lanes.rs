//! Makes one answer of the lanes' answers. A scan goes through one lane after another.

use std::collections::BTreeMap;

use crate::activity::VolumeWaits;
use crate::inspect::{Answer, AsideCopy, Query, Scope};

/// A cursor's bits from this one on are its lane.
const LANE_SHIFT: u32 = 56;

/// What `lane` is asked. For a page of another lane it is asked for no blocks, and so for its count.
pub fn part_of(query: &Query, lane: usize) -> Query {
    let part = |cursor: u64| match lane_of(cursor) == lane {
        true => Scope::Page(cursor % (1 << LANE_SHIFT)),
        false => Scope::Blocks(Vec::new()),
    };
    match *query {
        Query::Ram(Scope::Page(cursor)) => Query::Ram(part(cursor)),
        Query::Directory(Scope::Page(cursor)) => Query::Directory(part(cursor)),
        _ => query.clone(),
    }
}

/// `answers` are by lane, of a server that has `lanes`.
pub fn merge(query: &Query, answers: BTreeMap<usize, Answer>, lanes: usize) -> Answer {
    let mut sum = answers.into_values().reduce(add).expect("some lane was asked");
    if let Query::Ram(Scope::Page(cursor)) | Query::Directory(Scope::Page(cursor)) = *query {
        let lane = lane_of(cursor);
        let start_of = |lane: usize| (lane < lanes).then_some((lane as u64) << LANE_SHIFT);
        let go_on = |next: &mut Option<u64>| {
            *next = next.map_or(start_of(lane + 1), |next| Some(start_of(lane)? + next));
        };
        match &mut sum {
            Answer::Frames(page) => go_on(&mut page.next),
            Answer::Directory { next, .. } => go_on(next),
            _ => {}
        }
    }
    sum
}

fn lane_of(cursor: u64) -> usize {
    (cursor >> LANE_SHIFT) as usize
}

fn add(mut sum: Answer, more: Answer) -> Answer {
    match (&mut sum, more) {
        (Answer::Status(sum), Answer::Status(more)) => sum.add_lane(*more),
        (Answer::Frames(sum), Answer::Frames(more)) => {
            sum.rows.extend(more.rows);
            (sum.next, sum.counted) = (sum.next.or(more.next), sum.counted + more.counted);
        }
        (Answer::Directory { rows, next }, Answer::Directory { rows: more, next: later }) => {
            rows.extend(more);
            *next = next.or(later);
        }
        (Answer::Versions(sum), Answer::Versions(more)) => {
            sum.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.or(more));
        }
        (Answer::Aside(sum), Answer::Aside(more)) => {
            sum.extend(more);
            AsideCopy::cut_to_page(sum);
        }
        (Answer::Cuts(sum), Answer::Cuts(more)) => sum.extend(more),
        (Answer::Waits(sum), Answer::Waits(more)) => {
            more.into_iter().for_each(|(id, it)| sum.entry(id).or_default().add_lane(it));
            while sum.len() > VolumeWaits::PAGE {
                sum.pop_last();
            }
        }
        (Answer::LastHeard(sum), Answer::LastHeard(more)) => {
            *sum = sum.iter().copied().chain(more).min()
        }
        (Answer::Unavailable(_), _) | (Answer::Revoked, Answer::Revoked) => {}
        (sum, unavailable @ Answer::Unavailable(_)) => *sum = unavailable,
        _ => unreachable!("every lane answers a query for the whole server in kind"),
    }
    sum
}

#[cfg(test)]
mod tests {
    use crate::inspect::{FramePage, FrameRow};
    use crate::{BlockAddr, Token, Version};

    use super::*;

    /// A lane whose RAM holds `blocks`, and gives one in each page.
    fn ask(blocks: &[u64], query: &Query) -> Answer {
        let mut page = FramePage { counted: blocks.len() as u64, ..FramePage::default() };
        if let Query::Ram(Scope::Page(from)) = *query {
            page.rows.extend(blocks.get(from as usize).map(|&block| FrameRow {
                addr: BlockAddr(block),
                token: Token(0),
                version: Version::ZERO,
                readable: true,
                intact: true,
            }));
            page.next = Some(from + 1).filter(|&next| next < page.counted);
        }
        Answer::Frames(page)
    }

    #[test]
    fn a_scan_sees_each_lanes_blocks_once_and_every_page_has_the_whole_count() {
        let lanes: [&[u64]; 3] = [&[1, 2], &[], &[3, 4, 5]];
        let scan = |first| {
            let (mut seen, mut cursor) = (Vec::new(), Some(first));
            while let Some(query) = cursor.map(|it| Query::Ram(Scope::Page(it))) {
                let answers = (0..3).map(|lane| (lane, ask(lanes[lane], &part_of(&query, lane))));
                let Answer::Frames(page) = merge(&query, answers.collect(), 3) else { panic!() };
                assert_eq!(page.counted, 5);
                seen.extend(page.rows.iter().map(|row| row.addr.0));
                cursor = page.next;
            }
            seen
        };
        assert_eq!([scan(0), scan(u64::MAX)], [vec![1, 2, 3, 4, 5], vec![]]);
    }
}
