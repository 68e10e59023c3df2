//! Reads the `map.log` of releases up to 0.3.0, which logged commands and not their results.
//!
//! Each command is carried out by a frozen copy of its release's rules, and replaced with its result
//! under the same log id. A result depends only on the entries before it. So coordinators agree
//! wherever their snapshots and logs end, and Raft still decides which entries are committed.
//!
//! Never change what this folder computes: servers and operators have acted on it.

mod format1;
mod rules;
#[cfg(test)]
mod tests;
mod types;

use std::collections::{BTreeMap, BTreeSet};

use onecopy_map_rules::MapState;
use onecopy_wire::history::Epoch;
use openraft::EntryPayload;
use serde::de::DeserializeOwned;

use self::types::{self as old, Action};
use crate::command::{Command, Decision, Stamped};
use crate::consensus::Entry;
use crate::image::Image;
use crate::ledger::Ledger;
use crate::log_file::{Records, Unreadable};

/// A format, and so the release whose rules its entries follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Releases 0.1.0 and 0.2.0.
    One = 1,
    /// Commit 317d1f6.
    Two = 2,
    /// Release 0.3.0.
    Three = 3,
}

pub fn read(records: &Records<'_>, format: Format) -> Result<Image, Unreadable> {
    if format == Format::One {
        return convert(format1::read(records)?, format);
    }
    let mut image: old::Image = records.first()?;
    let committed = apply_edits(records, &mut image.vote, &mut image.entries)?;
    image.committed = committed.unwrap_or(image.committed);
    convert(image, format)
}

/// Returns how far they say that the log is committed.
fn apply_edits<C: DeserializeOwned>(
    records: &Records<'_>,
    vote: &mut old::Vote,
    entries: &mut BTreeMap<u64, old::Entry<C>>,
) -> Result<Option<u64>, Unreadable> {
    let mut committed = None;
    for edit in records.rest()? {
        match edit {
            old::Edit::Vote(newer) => *vote = newer,
            old::Edit::Append(more) => entries.extend(more.into_iter().map(|it| (it.id.index, it))),
            old::Edit::Truncate(from) => drop(entries.split_off(&from)),
            old::Edit::Committed(index) => committed = Some(index),
        }
    }
    Ok(committed)
}

fn convert(old: old::Image, format: Format) -> Result<Image, Unreadable> {
    let old::Image { vote, mut snapshot, mut entries, committed } = old;
    if format != Format::Three {
        snapshot.state.unbar_placeholders();
    }
    let mut image = Image { committed, ..Image::of(vote.leader.into(), ledger(&snapshot)) };
    let (state, is_formed) = (snapshot.state, snapshot.history.is_some());
    let mut replay = Replay { format, state, is_formed, converted: image.snapshot.state.clone() };
    for (index, entry) in entries.split_off(&(snapshot.applied.index + 1)) {
        let stamped = entry.payload.map(|it| replay.carry_out(index, it)).transpose()?;
        let payload = stamped.map_or(EntryPayload::Blank, EntryPayload::Normal);
        image.entries.insert(index, Entry { log_id: entry.id.into(), payload });
    }
    Ok(image)
}

fn ledger(old: &old::Ledger) -> Ledger {
    let mut ledger = Ledger::at(old.applied.into(), state(&old.state), old.authors.clone().into());
    let old::Epoch { id, last_volume, began, unserved_after } = old.epoch;
    (ledger.history, ledger.epoch) = (old.history, Epoch { id, last_volume });
    (ledger.epoch_began, ledger.unserved_after) = (began, unserved_after);
    (ledger.voters, ledger.highest_id) = (old.voters.clone(), old.highest_id);
    ledger.voter_set = old.voter_set.clone().into();
    ledger
}

/// The receipts are left behind, since no command of an earlier release can ask again.
fn state(old: &old::MapState) -> MapState {
    MapState::with_lost(old.map.clone().into(), old.lost.iter().map(|&it| it.into()).collect())
}

struct Replay {
    format: Format,
    state: old::MapState,
    is_formed: bool,
    /// What the results so far make of the snapshot.
    converted: MapState,
}

impl Replay {
    /// Returns an entry that has the same effect at `index`.
    fn carry_out(
        &mut self,
        index: u64,
        old::Stamped { command, author, unix_seconds }: old::Stamped<old::Command>,
    ) -> Result<Stamped, Unreadable> {
        use old::Command::*;
        if !is_of_release(&command, self.format) {
            return Err(Unreadable::Unreleased);
        }
        let command = match command {
            Form(history, map) if !self.is_formed => {
                (self.state.map, self.is_formed) = (map, true);
                self.converted = state(&self.state);
                Command::Form(history, self.converted.map().clone())
            }
            Form(..) | Barrier => Command::Barrier,
            BeginEpoch => Command::BeginEpoch,
            ChangeVoters(set) => Command::HandOver(set.into(), BTreeSet::new()),
            HandOver(set, founders) => Command::HandOver(set.into(), founders),
            Format2Propose(proposals) | InheritedPropose(proposals) => {
                self.state.propose(&proposals, unix_seconds, Format::Two);
                self.result(index, true)
            }
            Propose(proposals) => {
                self.state.propose(&proposals, unix_seconds, Format::Three);
                self.result(index, true)
            }
            Execute(order) | InheritedExecute(order) => {
                self.state.execute(&order, unix_seconds);
                self.result(index, false)
            }
            Overwrite(update, lost) => {
                self.state.overwrite(update, lost);
                self.result(index, false)
            }
        };
        Ok(Stamped { command, author })
    }

    fn result(&mut self, index: u64, has_proposals: bool) -> Command {
        let before = std::mem::replace(&mut self.converted, state(&self.state));
        let edits = before.edits_to(&self.converted);
        Command::Decide(Decision { read_at: index - 1, has_proposals, edits })
    }
}

/// Whether the release of `format` can have written it. Builds between releases shared their formats
/// and not their rules, and the kinds of entry are all that gives them away.
fn is_of_release(command: &old::Command, format: Format) -> bool {
    match command {
        old::Command::Format2Propose(_) => format == Format::Two,
        old::Command::Execute(order) => match order.action {
            Action::DeclareLostAndBar { .. } => format == Format::Two,
            Action::DeclareLost { .. } | Action::GiveUpHolders { .. } | Action::CreateVolume(_) => {
                format == Format::Three
            }
            _ => true,
        },
        _ => true,
    }
}
