//! The replicated state: the map, its history, and who the coordinators are.

use std::collections::{BTreeSet, VecDeque};

use onecopy_cluster::{Interest, VoterSet};
use onecopy_map_rules::{MapEdit, MapState};
use onecopy_protocol::guard::Guard;
use onecopy_wire::VolumeId;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::MapUpdate;
use onecopy_wire::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::changes::{Changes, Position};
use crate::command::{Command, Decision, Stamped};
use crate::consensus::{LogId, Vote};

/// How many changes of leader a watcher can sleep through and still have its history checked.
const AUTHORS: usize = 256;

/// What became of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Applied {
    InEffect,
    /// An earlier one has changed what its leader read.
    Void,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// The last entry that it reflects.
    pub applied: LogId,
    /// The coordinators' ids, which change only with the generation.
    pub voters: BTreeSet<u32>,
    pub voter_set: VoterSet,
    /// Once this set is closed to notes: the next, and the runs that are to found it.
    pub next_set: Option<(VoterSet, BTreeSet<u64>)>,
    /// Of any coordinator there has been.
    pub highest_id: u32,
    pub state: MapState,
    /// None until it is formed.
    pub history: Option<HistoryId>,
    pub epoch: Epoch,
    pub epoch_began: Position,
    /// The last volume id from before the epochs in which no server has proposed anything. If this
    /// is a backup that has run, later ids may also be those of volumes that it lacks.
    pub unserved_after: Option<VolumeId>,
    /// The last entry that changed more than floors, or was a leader's first.
    pub revised: Position,
    pub changes: Changes,
    /// The last entry of each recent stretch by one author, and that author, oldest first.
    pub authors: VecDeque<(Position, u64)>,
}

impl Ledger {
    /// What every coordinator of a new cluster starts from.
    pub fn blank(voters: BTreeSet<u32>) -> Self {
        Self {
            applied: Self::origin(),
            highest_id: voters.last().copied().unwrap_or_default(),
            voters,
            voter_set: VoterSet::default(),
            next_set: None,
            state: MapState::default(),
            history: None,
            epoch: Epoch::default(),
            epoch_began: 0,
            unserved_after: None,
            revised: 0,
            changes: Changes::default(),
            authors: VecDeque::new(),
        }
    }

    /// One that takes every part of `state` to have changed at `applied`. It has no voters yet.
    pub fn at(applied: LogId, state: MapState, authors: VecDeque<(Position, u64)>) -> Self {
        let (revised, changes) = (applied.index, Changes::all_at(applied.index, state.map()));
        Self { applied, state, revised, changes, authors, ..Self::blank(BTreeSet::new()) }
    }

    /// The entry that a blank ledger stands for.
    pub fn origin() -> LogId {
        LogId::new(*Vote::new(0, 0).leader_id(), 0)
    }

    pub fn is_formed(&self) -> bool {
        self.history.is_some()
    }

    pub fn version(&self) -> Option<ClusterVersion> {
        self.is_formed().then(|| self.state.map().version)
    }

    pub fn position(&self) -> Position {
        self.applied.index
    }

    /// Where a watcher stands that has heard everything.
    pub fn mark(&self) -> MapMark {
        let (position, author) = self.authors.back().copied().unwrap_or_default();
        MapMark { position, author, history: self.history.unwrap_or_default(), epoch: self.epoch }
    }

    /// Whether `mark` is part of this history. One too old to check gets the benefit of the doubt.
    pub fn has_passed(&self, mark: MapMark) -> bool {
        match self.authors.iter().position(|(last, _)| *last >= mark.position) {
            _ if self.history != Some(mark.history) => false,
            Some(0) if self.authors.len() == AUTHORS || mark.position == 0 => true,
            found => found.is_some_and(|index| self.authors[index].1 == mark.author),
        }
    }

    /// Whether `author` has led in this history, as far as it remembers.
    pub fn has_author(&self, author: u64) -> bool {
        self.authors.iter().any(|&(_, it)| it == author)
    }

    /// Runs no rule of the map, so every build does the same.
    pub fn apply(&mut self, id: LogId, entry: Option<Stamped>) -> Applied {
        assert_eq!(id.index, self.position() + 1, "entries are applied in order, each once");
        self.applied = id;
        let Some(Stamped { command, author }) = entry else {
            // Snapshots that were converted at different points agree on it from here.
            self.revised = id.index;
            return Applied::InEffect;
        };
        self.note_author(author);
        match command {
            Command::Barrier => {}
            Command::HandOver(voter_set, _) => {
                self.voters = voter_set.ids();
                self.highest_id = self.voters.iter().copied().fold(self.highest_id, u32::max);
                (self.voter_set, self.next_set) = (voter_set, None);
            }
            Command::Close(next, runs) => _ = self.next_set.get_or_insert((next, runs)),
            Command::Form(..) if self.is_formed() => return Applied::Void,
            Command::Form(history, map) => {
                (self.history, self.revised) = (Some(history), id.index);
                self.changes = Changes::all_at(0, &map);
                self.state = MapState::new(map);
            }
            Command::BeginEpoch => {
                self.epoch = Epoch { id: author, last_volume: self.state.map().volumes.last_id };
                self.epoch_began = id.index;
                self.unserved_after.get_or_insert(self.epoch.last_volume);
            }
            Command::Decide(decision) if !self.is_as_read_by(&decision) => return Applied::Void,
            Command::Decide(decision) => self.carry_out(decision),
        }
        Applied::InEffect
    }

    /// The planner reads the whole map, so any new revision counts. Floors rise with every write, so
    /// only those of the entries that it replaces do.
    fn is_as_read_by(&self, decision: &Decision) -> bool {
        let has_risen = |edit: &MapEdit| match edit {
            MapEdit::Shard { entry, floor_read } => {
                self.state.map().shards[entry.shard.0 as usize].floor != *floor_read
            }
            _ => false,
        };
        (self.revised <= decision.read_at || !Guard::DecisionNamesRevision.holds())
            && (!decision.edits.iter().any(has_risen) || !Guard::DecisionNamesFloors.holds())
    }

    fn carry_out(&mut self, Decision { has_proposals, edits, .. }: Decision) {
        if has_proposals {
            self.unserved_after = None;
        }
        for edit in edits {
            if !matches!(edit, MapEdit::Floor { .. }) {
                self.revised = self.position();
            }
            self.changes.note(self.applied.index, &edit, self.state.map());
            self.state.edit(edit);
        }
    }

    /// What a watcher at `since` has missed, or with none the whole map.
    pub fn changes(&self, since: Option<MapMark>, interest: Interest) -> MapUpdate {
        match since {
            Some(mark) => self.changes.after(mark.position, interest, self.state.map()),
            None => self.state.map().clone().into(),
        }
    }

    fn note_author(&mut self, author: u64) {
        self.authors.pop_back_if(|(_, last)| *last == author);
        if self.authors.len() == AUTHORS {
            self.authors.pop_front();
        }
        self.authors.push_back((self.position(), author));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written_by(authors: impl IntoIterator<Item = u64>) -> Ledger {
        let mut ledger = Ledger::blank(BTreeSet::from([0]));
        ledger.history = Some(HistoryId(1));
        for (author, index) in authors.into_iter().zip(1..) {
            let entry = Stamped { command: Command::Barrier, author };
            ledger.apply(LogId { index, ..Ledger::origin() }, Some(entry));
        }
        ledger
    }

    #[test]
    fn a_mark_belongs_only_to_the_history_that_made_it() {
        let history = [7, 7, 8, 8, 7];
        let marks = (1..=5).map(|length| written_by(history[..length].to_vec()).mark());
        let passed_by = |ledger: Ledger| marks.clone().filter(|it| ledger.has_passed(*it)).count();
        assert_eq!(passed_by(written_by(history)), 5);
        assert_eq!(passed_by(written_by([7, 7])), 2);
        assert_eq!(passed_by(written_by([7, 7, 8, 9, 9, 9])), 3);
    }

    #[test]
    fn old_authors_are_forgotten_without_locking_their_watchers_out() {
        let ledger = written_by(1..1000);
        assert_eq!(ledger.authors.len(), AUTHORS);
        assert!(ledger.has_passed(written_by([1]).mark()));
        assert!(!ledger.has_passed(MapMark { history: HistoryId(2), ..written_by([1]).mark() }));
    }
}
