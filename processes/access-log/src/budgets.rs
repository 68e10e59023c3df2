//! Keeps one credential's lines from flooding the log, and from hiding its own or another's.
//!
//! Past its budget a line is held, and those like it are counted into it. Where very many different
//! ones are held, further ones lose what a caller can vary.

use std::collections::{BTreeMap, VecDeque};
use std::time::SystemTime;

use crate::Event;
use crate::line::{Facts, Line};

/// The lines that a budget has when it is full.
const BURST: u32 = 100;

/// Callers that have proved nothing share one. Only the authority can add a name.
type Key = (Event, Option<&'static str>, Option<String>);

#[derive(Default)]
pub struct Budgets(BTreeMap<Key, Budget>);

#[derive(Default)]
struct Budget {
    spent: u32,
    /// When the first of each came, and how many have.
    held: BTreeMap<Facts, (SystemTime, u64)>,
    /// The same, oldest first.
    order: VecDeque<Facts>,
}

impl Budgets {
    /// `write` says whether the log had room.
    pub fn offer(&mut self, line: Line, write: impl FnOnce(&Line) -> bool) {
        let Facts { event, caller, .. } = &line.facts;
        let budget = self.0.entry((*event, caller.role, caller.name.clone())).or_default();
        match budget.spent < BURST && budget.order.is_empty() && write(&line) {
            true => budget.spent += 1,
            false => budget.hold(line),
        }
    }

    /// Gives each budget so many more lines. Those that it holds take them first.
    pub fn refill(&mut self, lines: u32, mut write: impl FnMut(&Line) -> bool) {
        self.0.retain(|_, budget| {
            let written = (0..lines).take_while(|_| budget.write_oldest(&mut write)).count();
            budget.spent = budget.spent.saturating_sub(lines - written as u32);
            budget.spent > 0 || !budget.order.is_empty()
        });
    }
}

impl Budget {
    fn hold(&mut self, Line { time, mut facts, count }: Line) {
        // Anybody can be refused anything, while the rest needs a right and a volume.
        let most = if facts.event == Event::Refusal { 64 } else { 4096 };
        if facts.event == Event::Open || self.held.len() >= most {
            facts.deed.detail = None;
        }
        if self.held.len() >= most && !self.held.contains_key(&facts) {
            (facts.deed.volume, facts.caller.from) = (None, None);
            facts.outcome = "various".into();
        }
        if !self.held.contains_key(&facts) {
            self.order.push_back(facts.clone());
        }
        self.held.entry(facts).or_insert((time, 0)).1 += count;
    }

    fn write_oldest(&mut self, write: &mut impl FnMut(&Line) -> bool) -> bool {
        let Some(facts) = self.order.front() else { return false };
        let (time, count) = self.held[facts];
        let is_written = write(&Line { time, facts: facts.clone(), count });
        if is_written {
            self.held.remove(facts);
            self.order.pop_front();
        }
        is_written
    }
}

#[cfg(test)]
mod tests {
    use onecopy_auth::Holder;

    use super::*;
    use crate::{Caller, Deed};

    #[derive(Default)]
    struct Rig {
        budgets: Budgets,
        is_stalled: bool,
        /// Each line's volume and count.
        written: Vec<(Option<String>, u64)>,
    }

    impl Rig {
        fn run(&mut self, step: impl FnOnce(&mut Budgets, &mut dyn FnMut(&Line) -> bool)) {
            step(&mut self.budgets, &mut |line| {
                let row = (line.facts.deed.volume.clone(), line.count);
                self.written.extend((!self.is_stalled).then_some(row));
                !self.is_stalled
            });
        }

        fn offer(&mut self, event: Event, name: &str, deed: Deed) {
            let caller = Caller::holding(Some(&Holder::Admin(name.into())), None);
            let line = Line::new(SystemTime::now(), event, caller, deed, "done");
            self.run(|budgets, write| budgets.offer(line, write));
        }

        fn refill(&mut self, lines: u32) {
            self.run(|budgets, write| budgets.refill(lines, write));
        }
    }

    fn on(volume: &str) -> Deed {
        Deed::new("read").on(volume)
    }

    #[test]
    fn a_flood_takes_few_lines_and_little_memory_and_is_counted_in_full() {
        let mut rig = Rig::default();
        for number in 0..100_000 {
            rig.offer(Event::Refusal, "mallory", on(&format!("v{number}")));
        }
        rig.refill(1);
        assert_eq!(rig.written.len(), BURST as usize + 1);
        rig.refill(u32::MAX);
        assert_eq!(rig.written.len(), BURST as usize + 64 + 1);
        assert_eq!(rig.written.iter().map(|it| it.1).sum::<u64>(), 100_000);
        assert!(rig.budgets.0.is_empty());
    }

    #[test]
    fn a_flood_hides_neither_anothers_line_nor_the_flooders_own() {
        let mut rig = Rig::default();
        for number in 0..10_000 {
            rig.offer(Event::Refusal, "mallory", on(&format!("v{number}")));
            rig.offer(Event::Open, "mallory", on("decoy").with(number));
        }
        rig.written.clear();
        rig.offer(Event::Refusal, "carol", on("hers"));
        rig.offer(Event::Command, "mallory", on("deleted"));
        rig.offer(Event::Open, "mallory", on("ledger"));
        let row = |volume: &str| (Some(volume.into()), 1);
        assert_eq!(rig.written, [row("hers"), row("deleted")]);
        rig.refill(2);
        assert!(rig.written.contains(&row("ledger")), "{:?}", rig.written);
    }

    #[test]
    fn lines_wait_for_a_log_that_is_not_read() {
        let mut rig = Rig { is_stalled: true, ..Rig::default() };
        ["a", "b", "a"].into_iter().for_each(|it| rig.offer(Event::Command, "carol", on(it)));
        rig.refill(u32::MAX);
        rig.is_stalled = false;
        rig.refill(2);
        assert_eq!(rig.written, [(Some("a".into()), 2), (Some("b".into()), 1)]);
    }
}
