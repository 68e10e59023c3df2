//! From the coordinator's types to the stored ones.

use onecopy_cluster::{CoordinatorEntry, VoterSet};
use onecopy_map_rules::{LossReport, MapEdit, MapState, Outcome};
use onecopy_wire::history::Epoch;

use super::stored::{self, Part};
use crate::command::{Command, Decision};
use crate::consensus::{Entry, LogId, Vote};
use crate::image::{Edit, Image, stamped};
use crate::ledger::Ledger;

impl From<&Image> for stored::Image {
    fn from(Image { vote, snapshot, entries, committed }: &Image) -> Self {
        Self {
            header: super::header(super::FORMAT),
            vote: vote.into(),
            applied: snapshot.applied.into(),
            snapshot: parts(snapshot),
            entries: entries.range(snapshot.position() + 1..).map(|(_, it)| it.into()).collect(),
            committed: *committed,
        }
    }
}

fn parts(ledger: &Ledger) -> Vec<Part> {
    // Every field is named, so that a new one cannot be forgotten.
    let Ledger {
        applied: _,
        ref voters,
        ref voter_set,
        ref next_set,
        highest_id,
        ref state,
        history,
        epoch: Epoch { id, last_volume },
        epoch_began,
        unserved_after,
        revised,
        ref changes,
        ref authors,
    } = *ledger;
    let (shards, lists) = changes.positions();
    let mut parts = vec![
        Part::Voters { ids: voters.clone(), set: voter_set.into(), highest_id },
        Part::Epoch { id, last_volume, began: epoch_began },
        Part::Authors(authors.clone().into()),
        Part::Revised(revised),
        Part::Changes { shards, lists },
        Part::Map(state.map().into()),
    ];
    parts.extend(state.edits_beyond_map().map(|edit| Part::Edit((&edit).into())));
    parts.extend(history.map(Part::History));
    parts.extend(unserved_after.map(Part::UnservedAfter));
    parts.extend(next_set.iter().map(|(set, runs)| Part::NextSet(set.into(), runs.clone())));
    parts
}

impl From<&Edit> for stored::Edit {
    fn from(edit: &Edit) -> Self {
        match edit {
            Edit::Vote(vote) => Self::Vote(vote.into()),
            Edit::Append(entries) => Self::Append(entries.iter().map(Into::into).collect()),
            Edit::Truncate(from) => Self::Truncate(*from),
            Edit::Committed(index) => Self::Committed(*index),
        }
    }
}

impl From<&Entry> for stored::Entry {
    fn from(entry: &Entry) -> Self {
        let command = stamped(entry).map(|it| (it.author, (&it.command).into()));
        Self { id: entry.log_id.into(), command }
    }
}

impl From<&Command> for stored::Command {
    fn from(command: &Command) -> Self {
        match *command {
            Command::Form(history, ref map) => {
                let state = MapState::new(map.clone());
                match Vec::from_iter(state.edits_beyond_map().map(|edit| (&edit).into())) {
                    edits if edits.is_empty() => Self::Form(history, map.into()),
                    edits => Self::FormWith(history, map.into(), edits),
                }
            }
            Command::Decide(Decision { read_at, has_proposals, ref edits }) => {
                let edits = edits.iter().map(Into::into).collect();
                Self::Decide { read_at, has_proposals, edits }
            }
            Command::Barrier => Self::Barrier,
            Command::BeginEpoch => Self::BeginEpoch,
            Command::HandOver(ref set, ref runs) => Self::HandOver(set.into(), runs.clone()),
            Command::Close(ref set, ref runs) => Self::Close(set.into(), runs.clone()),
        }
    }
}

impl From<&MapEdit> for stored::MapEdit {
    fn from(edit: &MapEdit) -> Self {
        match *edit {
            MapEdit::Floor { shard, floor, ends_merge } => Self::Floor { shard, floor, ends_merge },
            MapEdit::Shard { ref entry, floor_read } => {
                Self::Shard { entry: Box::new(entry.as_ref().into()), floor_read }
            }
            MapEdit::Generation(generation) => Self::Generation(generation),
            MapEdit::Volumes { revision, last_id, ref changed, ref removed } => {
                let changed = changed.iter().map(Into::into).collect();
                Self::Volumes { revision, last_id, changed, removed: removed.clone() }
            }
            MapEdit::Servers { revision, ref changed } => {
                let changed = changed.iter().map(|(id, info)| (*id, info.into())).collect();
                Self::Servers { revision, changed }
            }
            MapEdit::Revoked(serial) => Self::Revoked(serial),
            MapEdit::Lost(ref lost) => Self::Lost(lost.iter().map(Into::into).collect()),
            MapEdit::Receipt(id, ref outcome) => Self::Receipt(id, outcome.as_ref().into()),
            MapEdit::ExpiredReceipts(count) => Self::ExpiredReceipts(count),
            MapEdit::Version(version) => Self::Version(version),
            MapEdit::Detacher(volume, node) => Self::Detacher(volume, node),
            MapEdit::Awaited(server, why) => Self::Awaited(server, why),
            MapEdit::Stranded(volume, clients) => Self::Stranded(volume, clients),
            MapEdit::Cuts(volume, ref it) => Self::Cuts(volume, it.clone()),
            MapEdit::Counter(volume, it) => Self::Counter(volume, it),
            MapEdit::Rewrite(volume, ref it) => Self::Rewrite(volume, it.clone()),
            MapEdit::Cloned(id, ref it) => Self::Cloned(id, it.as_ref().map(Into::into)),
            MapEdit::Snapshot(volume, id, ref it) => {
                Self::Snapshot(volume, id, it.as_ref().map(Into::into))
            }
        }
    }
}

impl From<&Outcome> for stored::Outcome {
    fn from(outcome: &Outcome) -> Self {
        match outcome.clone() {
            Outcome::Volume(volume) => Self::Volume((&volume).into()),
            Outcome::Loss(LossReport { survived, at_risk }) => Self::Loss { survived, at_risk },
            Outcome::Moving(shards) => Self::Moving(shards),
            Outcome::Revoked => Self::Revoked,
            Outcome::Finalized => Self::Finalized,
            Outcome::Counted(before) => Self::Counted(before),
        }
    }
}

impl From<&VoterSet> for stored::VoterSet {
    fn from(VoterSet { generation, members }: &VoterSet) -> Self {
        let member = |CoordinatorEntry { id, address, metrics }| (id, address, metrics);
        Self { generation: *generation, members: members.iter().cloned().map(member).collect() }
    }
}

impl From<LogId> for stored::LogId {
    fn from(LogId { leader_id, index }: LogId) -> Self {
        Self { leader: stored::Leader { term: leader_id.term, id: leader_id.node_id }, index }
    }
}

impl From<&Vote> for stored::Leader {
    fn from(vote: &Vote) -> Self {
        Self { term: vote.leader_id().term, id: vote.leader_id().node_id }
    }
}
