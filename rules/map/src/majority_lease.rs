//! The lease that every primary needs from a majority of the coordinators, who alone can end its term.
//!
//! A coordinator promises only what it sees: nothing in its log, committed or not, ends the term.
//! An entry commits once a majority has it. So no lease that is asked for afterwards finds a majority,
//! and whoever learns of the entry need wait only for the earlier ones. That takes no leader and
//! no disk, and a coordinator need not remember what it has promised. A log that does not end a term
//! ends no later one, so the promise holds for those too.
//!
//! A process that another has replaced lacks what that one has stored, and may not know. Every majority
//! with it has a member that does, so only givers that take each other for coordinators make one.

use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use onecopy_wire::Time;
use onecopy_wire::notes::Giver;

fn agree(one: &Giver, other: &Giver) -> bool {
    one.fellows.contains(&other.run) && other.fellows.contains(&one.run)
        || !Guard::GiversKnowEachOther.holds()
}

/// The promises for one term, from the newest set of coordinators that has given any. Each grants
/// all up to some `T`: for a lease the time of its request, and for a witness a position.
#[derive(Default)]
pub struct Promises<T = Time> {
    generation: u64,
    /// By coordinator, the most that it has granted, and what it said of itself then.
    granted: BTreeMap<u32, (T, Giver)>,
}

impl<T: Copy + Ord> Promises<T> {
    /// Counts a promise. Returns the most that a majority has granted, if there is one.
    pub fn note(&mut self, giver: &Giver, grant: T) -> Option<T> {
        if giver.generation < self.generation {
            return None;
        }
        if giver.generation > self.generation {
            *self = Self { generation: giver.generation, granted: BTreeMap::new() };
        }
        match self.granted.get_mut(&giver.id) {
            Some((last, known)) if *last > grant || known == giver => *last = grant.max(*last),
            _ => drop(self.granted.insert(giver.id, (grant, giver.clone()))),
        }
        most_of_any(giver.voters / 2 + 1, &Vec::from_iter(self.granted.values()))
    }
}

/// The most that any `count` givers who all agree have granted.
fn most_of_any<T: Copy + Ord>(count: usize, granted: &[&(T, Giver)]) -> Option<T> {
    if count == 1 {
        return granted.iter().map(|(grant, _)| *grant).max();
    }
    let led_by = |(at, (grant, first)): (usize, &&(T, Giver))| {
        let rest = granted[at + 1..].iter().copied().filter(|(_, it)| agree(it, first));
        Some(most_of_any(count - 1, &Vec::from_iter(rest))?.min(*grant))
    };
    granted.iter().enumerate().filter_map(led_by).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_runs_from_the_last_request_that_a_majority_of_one_set_has_granted() {
        let mut promises = Promises::default();
        let mut note = |id, generation, asked| {
            let giver =
                Giver { id, run: id.into(), generation, voters: 3, fellows: vec![0, 1, 2, 3] };
            promises.note(&giver, Time(asked)).map(|since| since.0)
        };
        assert_eq!([note(0, 0, 10), note(0, 0, 20)], [None, None]);
        assert_eq!([note(1, 0, 10), note(2, 0, 30), note(2, 0, 5)], [10, 20, 20].map(Some));
        assert_eq!([note(3, 1, 40), note(0, 0, 40), note(1, 1, 50)], [None, None, Some(40)]);
    }

    #[test]
    fn a_majority_of_five_has_no_giver_that_another_in_it_does_not_know() {
        let mut promises = Promises::default();
        let mut note = |id, fellows: &[u64], asked| {
            let giver =
                Giver { id, run: id.into(), generation: 0, voters: 5, fellows: fellows.into() };
            promises.note(&giver, Time(asked)).map(|since| since.0)
        };
        let all = [0, 1, 2, 3, 4];
        assert_eq!([note(0, &all, 30), note(1, &all, 30), note(2, &all[1..], 30)], [None; 3]);
        assert_eq!([note(3, &all[1..], 20), note(4, &all, 25)], [20, 25].map(Some));
    }
}
