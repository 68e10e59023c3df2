//! From the stored types to the coordinator's.

use std::collections::BTreeSet;

use onecopy_cluster::{CoordinatorEntry, VoterSet};
use onecopy_map_rules::{LossReport, MapEdit, MapState, Outcome};
use onecopy_wire::history::Epoch;
use openraft::EntryPayload;

use super::stored::{self, Part};
use crate::changes::Changes;
use crate::command::{Command, Decision, Stamped};
use crate::consensus::{Entry, LogId, Vote};
use crate::image::{Edit, Image};
use crate::ledger::Ledger;

impl From<stored::Image> for Image {
    fn from(stored: stored::Image) -> Self {
        let mut ledger =
            Ledger { applied: stored.applied.into(), ..Ledger::blank(BTreeSet::new()) };
        stored.snapshot.into_iter().for_each(|part| add_part(&mut ledger, part));
        let mut image =
            Self { committed: stored.committed, ..Self::of(stored.vote.into(), ledger) };
        image.edit(stored::Edit::Append(stored.entries).into());
        image
    }
}

fn add_part(ledger: &mut Ledger, part: Part) {
    match part {
        Part::Voters { ids, set, highest_id } => {
            (ledger.voters, ledger.voter_set, ledger.highest_id) = (ids, set.into(), highest_id);
        }
        Part::History(history) => ledger.history = Some(history),
        Part::Epoch { id, last_volume, began } => {
            (ledger.epoch, ledger.epoch_began) = (Epoch { id, last_volume }, began);
        }
        Part::UnservedAfter(volume) => ledger.unserved_after = Some(volume),
        Part::Authors(authors) => ledger.authors = authors.into(),
        Part::Revised(position) => ledger.revised = position,
        Part::Changes { shards, lists } => ledger.changes = Changes::new(shards, lists),
        Part::Map(map) => ledger.state = MapState::new(map.into()),
        Part::Edit(edit) => ledger.state.edit(edit.into()),
        Part::NextSet(set, runs) => ledger.next_set = Some((set.into(), runs)),
    }
}

impl From<stored::Edit> for Edit {
    fn from(edit: stored::Edit) -> Self {
        use stored::Edit::*;
        match edit {
            Vote(leader) => Self::Vote(leader.into()),
            Append(entries) => Self::Append(entries.into_iter().map(Into::into).collect()),
            Truncate(from) => Self::Truncate(from),
            Committed(index) => Self::Committed(index),
        }
    }
}

impl From<stored::Entry> for Entry {
    fn from(stored::Entry { id, command }: stored::Entry) -> Self {
        let stamped = command.map(|(author, it)| Stamped { command: it.into(), author });
        let payload = stamped.map_or(EntryPayload::Blank, EntryPayload::Normal);
        Self { log_id: id.into(), payload }
    }
}

impl From<stored::Command> for Command {
    fn from(command: stored::Command) -> Self {
        use stored::Command::*;
        match command {
            Form(history, map) => Self::Form(history, map.into()),
            Decide { read_at, has_proposals, edits } => {
                let edits = edits.into_iter().map(Into::into).collect();
                Self::Decide(Decision { read_at, has_proposals, edits })
            }
            FormWith(history, map, edits) => {
                let mut state = MapState::new(map.into());
                edits.into_iter().for_each(|edit| state.edit(edit.into()));
                Self::Form(history, state.map().clone())
            }
            Barrier => Self::Barrier,
            BeginEpoch => Self::BeginEpoch,
            HandOver(set, runs) => Self::HandOver(set.into(), runs),
            Close(set, runs) => Self::Close(set.into(), runs),
        }
    }
}

impl From<stored::MapEdit> for MapEdit {
    fn from(edit: stored::MapEdit) -> Self {
        use stored::MapEdit::*;
        match edit {
            Floor { shard, floor, ends_merge } => Self::Floor { shard, floor, ends_merge },
            Shard { entry, floor_read } => {
                Self::Shard { entry: Box::new((*entry).into()), floor_read }
            }
            Generation(generation) => Self::Generation(generation),
            Volumes { revision, last_id, changed, removed } => {
                let changed = changed.into_iter().map(Into::into).collect();
                Self::Volumes { revision, last_id, changed, removed }
            }
            Servers { revision, changed } => {
                let changed = changed.into_iter().map(|(id, info)| (id, info.into())).collect();
                Self::Servers { revision, changed }
            }
            Revoked(serial) => Self::Revoked(serial),
            Lost(lost) => Self::Lost(lost.into_iter().map(Into::into).collect()),
            Receipt(id, outcome) => Self::Receipt(id, Box::new(outcome.into())),
            ExpiredReceipts(count) => Self::ExpiredReceipts(count),
            Version(version) => Self::Version(version),
            Detacher(volume, node) => Self::Detacher(volume, node),
            Awaited(server, why) => Self::Awaited(server, why),
            Cuts(volume, it) => Self::Cuts(volume, it),
            Counter(volume, it) => Self::Counter(volume, it),
            Stranded(volume, clients) => Self::Stranded(volume, clients),
            Rewrite(volume, it) => Self::Rewrite(volume, it),
            Cloned(id, it) => Self::Cloned(id, it.map(Into::into)),
            Snapshot(volume, id, it) => Self::Snapshot(volume, id, it.map(Into::into)),
        }
    }
}

impl From<stored::Outcome> for Outcome {
    fn from(outcome: stored::Outcome) -> Self {
        use stored::Outcome::*;
        match outcome {
            Volume(volume) => Self::Volume(volume.into()),
            Loss { survived, at_risk } => Self::Loss(LossReport { survived, at_risk }),
            Moving(shards) => Self::Moving(shards),
            Revoked => Self::Revoked,
            Finalized => Self::Finalized,
            Counted(before) => Self::Counted(before),
        }
    }
}

impl From<stored::VoterSet> for VoterSet {
    fn from(stored::VoterSet { generation, members }: stored::VoterSet) -> Self {
        let member = |(id, address, metrics)| CoordinatorEntry { id, address, metrics };
        Self { generation, members: members.into_iter().map(member).collect() }
    }
}

impl From<stored::LogId> for LogId {
    fn from(stored::LogId { leader, index }: stored::LogId) -> Self {
        Self::new(*Vote::from(leader).leader_id(), index)
    }
}

impl From<stored::Leader> for Vote {
    fn from(stored::Leader { term, id }: stored::Leader) -> Self {
        Self::new(term, id)
    }
}
