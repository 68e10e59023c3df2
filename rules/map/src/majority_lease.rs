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

/// The promises for one term, from the newest set of coordinators that has given any.
#[derive(Default)]
pub struct Promises {
    generation: u64,
    /// By coordinator, the last request that it has granted, and what it said of itself then.
    granted: BTreeMap<u32, (Time, Giver)>,
}

impl Promises {
    /// Counts a promise. Returns the time from which a majority's lease runs, if there is one.
    pub fn note(&mut self, giver: &Giver, asked: Time) -> Option<Time> {
        if giver.generation < self.generation {
            return None;
        }
        if giver.generation > self.generation {
            *self = Self { generation: giver.generation, granted: BTreeMap::new() };
        }
        if self.granted.get(&giver.id).is_none_or(|(last, _)| *last <= asked) {
            self.granted.insert(giver.id, (asked, giver.clone()));
        }
        latest_of_any(giver.voters / 2 + 1, &Vec::from_iter(self.granted.values()))
    }
}

/// The latest request that any `count` givers who all agree have granted.
fn latest_of_any(count: usize, granted: &[&(Time, Giver)]) -> Option<Time> {
    if count == 0 {
        return Some(Time::NEVER);
    }
    let led_by = |(at, (asked, first)): (usize, &&(Time, Giver))| {
        let rest = granted[at + 1..].iter().copied().filter(|(_, it)| agree(it, first));
        Some(latest_of_any(count - 1, &Vec::from_iter(rest))?.min(*asked))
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
