//! The replicated state: the map, and when each part of it last changed.
//!
//! The second half lets any leader work out what a watcher has missed from its position alone, at a
//! cost that follows the changes and not the map. So no watcher needs a queue, however slow it is.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;

use onecopy_cluster::{Interest, VoterSet};
use onecopy_map_rules::{MapState, Order, Outcome, Refusal};
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::{ClusterMap, MapUpdate, Proposal, ShardEntry};
use onecopy_wire::{Member, ServerId, ShardId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::consensus::{LogId, Vote};

/// How many changes of leader a watcher can sleep through and still have its history checked.
const AUTHORS: usize = 256;

/// An index into the log.
type Position = u64;

/// An entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamped {
    pub command: Command,
    /// The leader's process.
    pub author: u64,
    /// The leader's clock, so that all apply the command alike.
    pub unix_seconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives a new cluster its map. Only the first counts.
    Form(HistoryId, ClusterMap),
    /// A `Propose` from before a leaver could make a move's copy, which is refused as it was then.
    InterimPropose(Vec<Proposal>),
    Execute(Order),
    /// Changes nothing, but takes a majority.
    Barrier,
    /// Ends this generation of coordinators, and names the next.
    ChangeVoters(VoterSet),
    /// Begins an epoch, named after its author.
    BeginEpoch,
    /// The result of an earlier release's command: the parts that changed, and all lost members.
    Overwrite(MapUpdate, BTreeSet<Member>),
    /// As `ChangeVoters`, which earlier releases wrote, with the runs that are to found the set.
    HandOver(VoterSet, BTreeSet<u64>),
    /// A `Propose` from a file of format 2, which keeps the rules of that time.
    EarlierPropose(Vec<Proposal>),
    /// The same for a `DeclareLostAndBar`. Other orders do as they did.
    EarlierExecute(Order),
    Propose(Vec<Proposal>),
}

impl Command {
    pub fn ends_set(&self) -> bool {
        matches!(self, Self::ChangeVoters(_) | Self::HandOver(..))
    }
}

impl fmt::Display for Stamped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.command {
            Command::Form(_, map) => write!(f, "Form({} shards)", map.shards.len()),
            Command::Propose(proposals)
            | Command::InterimPropose(proposals)
            | Command::EarlierPropose(proposals) => {
                write!(f, "Propose({})", proposals.len())
            }
            Command::Overwrite(update, _) => write!(f, "Overwrite({})", update.shards.len()),
            short => write!(f, "{short:?}"),
        }
    }
}

/// What became of an entry, if it was an order.
pub type Applied = Option<Result<Outcome, Refusal>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// The last entry that it reflects.
    pub applied: LogId,
    /// The coordinators' ids, which change only with the generation.
    pub voters: BTreeSet<u32>,
    pub voter_set: VoterSet,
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
    /// Indexed by shard id.
    shard_changed: Vec<Position>,
    /// The same, oldest change first.
    by_change: BTreeSet<(Position, ShardId)>,
    /// Indexed by shard id: when the servers that it involves last changed, and to which.
    shard_moved: Vec<(Position, [Option<ServerId>; 7])>,
    volumes_changed: Position,
    servers_changed: Position,
    revoked_changed: Position,
    /// The last entry of each recent stretch by one author, and that author, oldest first.
    authors: VecDeque<(Position, u64)>,
}

impl Ledger {
    /// What every coordinator of a new cluster starts from.
    pub fn blank(voters: BTreeSet<u32>) -> Self {
        Self {
            applied: Self::origin(),
            highest_id: voters.last().copied().unwrap_or_default(),
            voters,
            voter_set: VoterSet::default(),
            state: MapState::default(),
            history: None,
            epoch: Epoch::default(),
            epoch_began: 0,
            unserved_after: None,
            shard_changed: Vec::new(),
            by_change: BTreeSet::new(),
            shard_moved: Vec::new(),
            volumes_changed: 0,
            servers_changed: 0,
            revoked_changed: 0,
            authors: VecDeque::new(),
        }
    }

    /// One that takes every part of `state` to have changed at `applied`. It has no voters yet.
    pub fn at(applied: LogId, state: MapState, authors: VecDeque<(Position, u64)>) -> Self {
        let mut ledger = Self { applied, authors, ..Self::blank(BTreeSet::new()) };
        ledger.form(state);
        ledger.shard_moved.iter_mut().for_each(|(position, _)| *position = applied.index);
        ledger.note_changes(&ledger.state.map().clone().into());
        ledger
    }

    /// The entry that a blank ledger stands for.
    pub fn origin() -> LogId {
        LogId::new(*Vote::new(0, 0).leader_id(), 0)
    }

    pub fn is_formed(&self) -> bool {
        self.history.is_some()
    }

    pub fn position(&self) -> Position {
        self.applied.index
    }

    /// Where the last change that watchers hear of was made.
    pub fn last_change(&self) -> Position {
        let shards = self.by_change.last().map_or(0, |(position, _)| *position);
        shards.max(self.volumes_changed).max(self.servers_changed).max(self.revoked_changed)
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

    pub fn apply(&mut self, id: LogId, entry: Option<Stamped>) -> Applied {
        self.applied = id;
        let Stamped { command, author, unix_seconds } = entry?;
        self.note_author(author);
        match command {
            Command::Barrier => {}
            Command::ChangeVoters(voter_set) | Command::HandOver(voter_set, _) => {
                self.voters = voter_set.ids();
                self.highest_id = self.voters.iter().copied().fold(self.highest_id, u32::max);
                self.voter_set = voter_set;
            }
            Command::Form(..) if self.is_formed() => {}
            Command::Form(history, map) => {
                self.history = Some(history);
                self.form(MapState::new(map));
            }
            Command::BeginEpoch => {
                self.epoch = Epoch { id: author, last_volume: self.state.map().volumes.last_id };
                self.epoch_began = id.index;
                self.unserved_after.get_or_insert(self.epoch.last_volume);
            }
            Command::Overwrite(update, lost) => {
                self.note_changes(&update);
                self.overwrite(update, lost);
            }
            Command::Propose(proposals) => {
                self.unserved_after = None;
                let update = self.state.propose(&proposals, unix_seconds);
                self.note_changes(&update);
            }
            Command::Execute(order) => return Some(self.execute(&order, unix_seconds)),
            Command::InterimPropose(proposals) => {
                self.unserved_after = None;
                let update = self.state.propose_as_interim(&proposals, unix_seconds);
                self.note_changes(&update);
            }
            Command::EarlierPropose(proposals) => {
                self.unserved_after = None;
                let update = self.state.propose_as_earlier(&proposals, unix_seconds);
                self.note_changes(&update);
            }
            Command::EarlierExecute(order) => {
                let result = self.execute(&order, unix_seconds);
                self.state.unbar_placeholders();
                return Some(result);
            }
        }
        None
    }

    /// What a watcher at `since` has missed, or with none the whole map.
    pub fn changes(&self, since: Option<MapMark>, interest: Interest) -> MapUpdate {
        let ClusterMap { shards, volumes, servers, revoked } = self.state.map();
        let Some(MapMark { position: since, .. }) = since else {
            return self.state.map().clone().into();
        };
        let changed = self.by_change.iter().rev().take_while(|(position, _)| *position > since);
        let entries = changed.map(|(_, shard)| &shards[shard.0 as usize]);
        // Any server may be the one that a shard has left.
        let has_moved = |entry: &ShardEntry| self.shard_moved[entry.shard.0 as usize].0 > since;
        MapUpdate {
            shards: entries
                .filter(|entry| interest.covers(entry) || has_moved(entry))
                .copied()
                .collect(),
            volumes: (self.volumes_changed > since).then(|| volumes.clone()),
            servers: (self.servers_changed > since).then(|| servers.clone()),
            revoked: revoked.iter().copied().take_while(|_| self.revoked_changed > since).collect(),
        }
    }

    fn form(&mut self, state: MapState) {
        let shards = &state.map().shards;
        self.shard_changed = vec![0; shards.len()];
        self.shard_moved = shards.iter().map(|entry| (0, involved(entry))).collect();
        self.state = state;
    }

    fn overwrite(&mut self, update: MapUpdate, lost: BTreeSet<Member>) {
        let mut map = self.state.map().clone();
        for entry in update.shards {
            map.shards[entry.shard.0 as usize] = entry;
        }
        map.volumes = update.volumes.unwrap_or(map.volumes);
        map.servers = update.servers.unwrap_or(map.servers);
        map.revoked.extend(update.revoked);
        self.state = MapState::with_lost(map, lost);
    }

    fn execute(&mut self, order: &Order, unix_seconds: u64) -> Result<Outcome, Refusal> {
        let (outcome, update) = self.state.execute(order, unix_seconds)?;
        self.note_changes(&update);
        Ok(outcome)
    }

    fn note_author(&mut self, author: u64) {
        self.authors.pop_back_if(|(_, last)| *last == author);
        if self.authors.len() == AUTHORS {
            self.authors.pop_front();
        }
        self.authors.push_back((self.position(), author));
    }

    fn note_changes(&mut self, update: &MapUpdate) {
        let now = self.position();
        for entry in &update.shards {
            let index = entry.shard.0 as usize;
            let before = std::mem::replace(&mut self.shard_changed[index], now);
            self.by_change.remove(&(before, entry.shard));
            self.by_change.insert((now, entry.shard));
            if self.shard_moved[index].1 != involved(entry) {
                self.shard_moved[index] = (now, involved(entry));
            }
        }
        if update.volumes.is_some() {
            self.volumes_changed = now;
        }
        if update.servers.is_some() {
            self.servers_changed = now;
        }
        if !update.revoked.is_empty() {
            self.revoked_changed = now;
        }
    }
}

fn involved(entry: &ShardEntry) -> [Option<ServerId>; 7] {
    let [a, b, c, d] = entry.former.servers;
    [Some(entry.home[0]), Some(entry.home[1]), entry.newcomer, a, b, c, d]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written_by(authors: impl IntoIterator<Item = u64>) -> Ledger {
        let mut ledger = Ledger::blank(BTreeSet::from([0]));
        ledger.history = Some(HistoryId(1));
        for (author, index) in authors.into_iter().zip(1..) {
            let entry = Stamped { command: Command::Barrier, author, unix_seconds: 0 };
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
