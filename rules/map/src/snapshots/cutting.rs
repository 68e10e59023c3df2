//! What a tool asks of the primaries next, to give some snapshots one moment in every shard.

use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::snapshot::{CutRow, CutState, CutStep};
use onecopy_wire::{ShardId, Term};

/// One try with snapshots that the map lists as being taken. It cuts at most once.
#[derive(Debug)]
pub struct Cutting {
    step: CutStep,
    /// The term that held each shard's writes, once the cuts have been asked for.
    held_by: Option<BTreeMap<ShardId, Term>>,
}

/// What the answers to a step come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// Ask the next step at once, as writes may be held.
    Next,
    /// This shard is not that far. Ask the next step after a pause.
    Awaits(ShardId),
    /// The snapshots can be named.
    Done,
    /// They can never be, as this shard's cut may be of another moment.
    Failed(ShardId),
    /// A disk of this shard cannot take a marker. Nothing is held.
    NoRoom(ShardId),
}

impl Default for Cutting {
    fn default() -> Self {
        Self { step: CutStep::Look, held_by: None }
    }
}

impl Cutting {
    /// What to ask every primary now.
    pub fn step(&self) -> CutStep {
        self.step
    }

    /// Takes in all the answers that came. `random` is drawn anew for each call.
    pub fn on_answers(&mut self, shards: &[ShardEntry], rows: &[CutRow], random: u64) -> Progress {
        let mut latest = BTreeMap::new();
        for &(shard, term, state) in rows {
            let known = latest.entry(shard).or_insert((term, state));
            *known = std::cmp::max_by_key(*known, (term, state), |it| it.0);
        }
        let first_not = |is_meant: &dyn Fn(ShardId, Term, CutState) -> bool| {
            let is_so =
                |id| latest.get(&id).is_some_and(|&(term, state)| is_meant(id, term, state));
            shards.iter().map(|it| it.shard).find(|&id| !is_so(id))
        };
        let first_in = |state| latest.iter().find(|it| it.1.1 == state).map(|it| *it.0);
        let step = std::mem::replace(&mut self.step, CutStep::Look);
        let Some(held_by) = &self.held_by else {
            let wanted = if step == CutStep::Look { CutState::Ready } else { CutState::Held };
            return match (step, first_not(&|_, _, state| state == wanted)) {
                (CutStep::Hold(attempt), None) => {
                    self.held_by = Some(latest.iter().map(|(&id, it)| (id, it.0)).collect());
                    self.go_on(CutStep::Cut(attempt))
                }
                (CutStep::Hold(attempt), Some(_)) => self.go_on(CutStep::Release(attempt)),
                (_, None) => self.go_on(CutStep::Hold(random)),
                (_, Some(shard)) => {
                    first_in(CutState::NoRoom).map_or(Progress::Awaits(shard), Progress::NoRoom)
                }
            };
        };
        let has_held = |id, term| held_by[&id] == term;
        if step != CutStep::Look {
            let missing =
                first_not(&|id, term, state| has_held(id, term) && state == CutState::Ordered);
            return missing.map_or(Progress::Next, Progress::Failed);
        }
        match first_not(&|id, term, state| has_held(id, term) && state == CutState::Committed) {
            None => Progress::Done,
            Some(_) if !Guard::NameAwaitsCuts.holds() => Progress::Done,
            Some(shard) if shards[shard.0 as usize].term > held_by[&shard] => {
                Progress::Failed(shard)
            }
            Some(shard) => Progress::Awaits(shard),
        }
    }

    fn go_on(&mut self, step: CutStep) -> Progress {
        self.step = step;
        Progress::Next
    }
}
