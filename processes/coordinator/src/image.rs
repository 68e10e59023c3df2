//! All that a coordinator stores, and whether one coordinator's descends from another's.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_map_rules::MapEdit;
use onecopy_wire::Serial;
use onecopy_wire::history::{HistoryId, MapMark};
use onecopy_wire::version::ClusterVersion;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::command::{Command, Stamped};
use crate::consensus::{Entry, LogId, Vote};
use crate::ledger::Ledger;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    pub vote: Vote,
    pub snapshot: Ledger,
    /// By index. The first few may be in the snapshot too.
    pub entries: BTreeMap<u64, Entry>,
    /// The entries up to this index are committed. Later ones may be.
    pub committed: u64,
}

#[derive(Debug)]
pub enum Edit {
    Vote(Vote),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    Committed(u64),
}

impl Image {
    pub fn blank(voters: BTreeSet<u32>) -> Self {
        Self::of(Vote::new(0, 0), Ledger::blank(voters))
    }

    pub fn of(vote: Vote, snapshot: Ledger) -> Self {
        Self { vote, snapshot, entries: BTreeMap::new(), committed: 0 }
    }

    /// How far it has got.
    pub fn last(&self) -> LogId {
        let last = self.entries.values().next_back().map(|entry| entry.log_id);
        last.filter(|id| id.index > self.snapshot.position()).unwrap_or(self.snapshot.applied)
    }

    /// Whether a restore made it, and no leader has added to it since.
    pub fn is_just_restored(&self) -> bool {
        let last = self.last();
        last != Ledger::origin() && last.leader_id == Ledger::origin().leader_id
    }

    pub fn edit(&mut self, edit: Edit) {
        match edit {
            Edit::Vote(vote) => self.vote = vote,
            Edit::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)));
            }
            Edit::Truncate(from) => drop(self.entries.split_off(&from)),
            Edit::Committed(index) => self.committed = index,
        }
    }

    /// Takes out the entries up to and with `index`.
    pub fn purge(&mut self, index: u64) -> BTreeMap<u64, Entry> {
        let kept = self.entries.split_off(&(index + 1));
        std::mem::replace(&mut self.entries, kept)
    }

    /// The history that it is in, or will be in if its entries commit, and the index that founds it.
    pub fn founding(&self) -> Option<(HistoryId, u64)> {
        self.snapshot.history.map(|history| (history, 0)).or_else(|| {
            self.commands(u64::MAX).find_map(|(index, stamped)| match stamped.command {
                Command::Form(history, _) => Some((history, index)),
                _ => None,
            })
        })
    }

    /// The last point that it knows to be committed, without its epoch. None until it is founded.
    pub fn mark(&self) -> Option<MapMark> {
        let (history, _) = self.founding().filter(|(_, index)| *index <= self.committed)?;
        // Raft may commit entries after the one that ends the set, but they never take effect.
        let ends_set = |(_, it): &(u64, &Stamped)| it.command.ends_set();
        let committed = || self.commands(self.committed);
        Some(self.mark_of(history, committed().find(ends_set).or_else(|| committed().next_back())))
    }

    /// Its last point, committed or not. None until it is founded.
    pub fn tip(&self) -> Option<MapMark> {
        Some(self.mark_of(self.founding()?.0, self.commands(u64::MAX).next_back()))
    }

    /// Of that entry, or else of the snapshot.
    fn mark_of(&self, history: HistoryId, entry: Option<(u64, &Stamped)>) -> MapMark {
        let MapMark { position, author, .. } = self.snapshot.mark();
        let (position, author) = entry.map_or((position, author), |(at, it)| (at, it.author));
        MapMark { position, author, ..MapMark::start_of(history) }
    }

    /// Whether it descends from `mark`, so that nothing is lost if it replaces the image at `mark`.
    pub fn holds(&self, mark: MapMark) -> bool {
        if mark.position <= self.snapshot.position() {
            return self.snapshot.has_passed(mark);
        }
        let author = self.entries.get(&mark.position).and_then(stamped).map(|it| it.author);
        self.founding().is_some_and(|(own, _)| own == mark.history) && author == Some(mark.author)
    }

    /// Whether it can tell that `mark` will never be in its history. Of two images that have parted,
    /// the one that is further ahead can.
    pub fn contradicts(&self, mark: MapMark) -> bool {
        self.mark().is_some_and(|own| {
            own.history != mark.history || mark.position <= own.position && !self.holds(mark)
        })
    }

    /// Those after `index`, committed or not.
    pub fn commands_after(&self, index: u64) -> impl Iterator<Item = &Command> {
        self.entries.range(index + 1..).filter_map(|(_, entry)| Some(&stamped(entry)?.command))
    }

    /// Every credential that an administrator has revoked, even if the entry may not be committed.
    pub fn revoked(&self) -> BTreeSet<Serial> {
        let mut revoked = self.snapshot.state.map().revoked.clone();
        for edit in self.commands_after(self.snapshot.position()).flat_map(Command::edits) {
            if let MapEdit::Revoked(serial) = edit {
                revoked.insert(*serial);
            }
        }
        revoked
    }

    /// The cluster's version, even if the entry may not be committed. None until it is founded.
    pub fn version(&self) -> Option<ClusterVersion> {
        self.snapshot.version().max(highest_version(self.entries.values()))
    }

    /// Those after the snapshot, up to and with `last`.
    fn commands(&self, last: u64) -> impl DoubleEndedIterator<Item = (u64, &Stamped)> {
        let first = self.snapshot.position() + 1;
        let entries = (first <= last).then(|| self.entries.range(first..=last));
        entries.into_iter().flatten().filter_map(|(&index, entry)| Some((index, stamped(entry)?)))
    }
}

/// Of those that `entries` give the cluster.
pub fn highest_version<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Option<ClusterVersion> {
    entries.into_iter().filter_map(|entry| stamped(entry)?.command.version()).max()
}

pub fn stamped(entry: &Entry) -> Option<&Stamped> {
    if let EntryPayload::Normal(stamped) = &entry.payload { Some(stamped) } else { None }
}
