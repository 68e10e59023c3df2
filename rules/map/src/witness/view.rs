//! The lease: which of a note's terms stand, by one coordinator's map and log.
//!
//! That needs neither its positions nor its disk. It also says whose position counts.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_protocol::guard::Guard;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::notes::{Note, ShardNote};
use onecopy_wire::{ServerId, ShardId, Term};

use crate::MapState;

/// A note, as it reaches a coordinator.
pub struct Arrival {
    /// Its author, or before version 7 a partner that passes it on. A gatherer is no sender.
    pub sender: ServerId,
    /// How far that one has seen the map.
    pub seen: MapMark,
    /// The note.
    pub note: Note,
}

/// What one coordinator knows. No entry may be stored or applied between its making and its use.
pub struct View<'a> {
    /// That of its log.
    pub history: HistoryId,
    /// `None` while it has yet to begin one.
    pub epoch: Option<Epoch>,
    /// What it has applied.
    pub state: &'a MapState,
    /// What follows in its log, committed or not.
    pub unapplied: Unapplied,
}

/// What some entries of the log may do.
#[derive(Default)]
pub struct Unapplied {
    /// The highest term that they give each shard.
    pub terms: BTreeMap<ShardId, Term>,
    /// The servers that they begin to await.
    pub awaited: BTreeSet<ServerId>,
}

impl Arrival {
    /// Whether a new primary has heard of its term before `map` has it.
    pub fn is_early(&self, map: &ClusterMap) -> bool {
        let mut placed = self.note.shards.iter().filter(|part| part.position.is_some());
        placed.any(|it| map.shards.get(it.shard.0 as usize).is_some_and(|own| own.term < it.term))
    }
}

impl View<'_> {
    /// The log of a copy or of a restored cluster says nothing of the asker's.
    pub fn is_meant_by(&self, Arrival { seen, note, .. }: &Arrival) -> bool {
        (self.history, self.epoch, self.epoch) == (seen.history, Some(seen.epoch), Some(note.epoch))
            || !Guard::GiverOfOwnEpoch.holds()
    }

    /// The note's parts that get a lease. Only those of the primary that the map names keep their
    /// positions, so none of an earlier term can follow the answer to a new primary.
    pub(super) fn leased(&self, arrival: &Arrival) -> impl Iterator<Item = ShardNote> {
        let author = arrival.note.author;
        let is_heard = self.is_meant_by(arrival)
            && !self.state.awaited().contains_key(&author.server)
            && !self.unapplied.awaited.contains(&author.server);
        arrival.note.shards.iter().filter(move |_| is_heard).filter_map(move |part| {
            let entry = self.state.map().shards.get(part.shard.0 as usize);
            let entry = entry.filter(|it| it.involves(arrival.sender))?;
            let may_end = entry.term > part.term
                || self.unapplied.terms.get(&part.shard) > Some(&part.term)
                || self.state.is_in_doubt(entry);
            if may_end && Guard::EndedTermIsRefused.holds() {
                return None;
            }
            let is_unknown =
                entry.term < part.term || entry.term == part.term && entry.primary != Some(author);
            let position =
                part.position.filter(|_| !is_unknown || !Guard::GiverKnowsPrimary.holds());
            Some(ShardNote { position, ..*part })
        })
    }
}
