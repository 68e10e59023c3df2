//! Turns the operations on one block into the chain of its versions.
//!
//! Every answer names a version and every write has its own value, so the order of the writes and
//! the write that each read saw are known without a search. This module checks that those claims
//! agree with each other. [`crate::linearizable`] checks that they agree with time.

use std::collections::BTreeMap;

use onecopy_wire::{Time, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Event;
use crate::record::{Outcome, Value};

/// One version of a block.
#[derive(Debug, Default)]
pub(crate) struct Link<'a> {
    /// The write that made it. `None` for the zeros, or if a cut-off record lost it.
    pub write: Option<&'a Event>,
    /// Of the operations that saw it, the first to return.
    pub first_seen: Option<&'a Event>,
    /// Of those, the last to be called. Any other fits between these two.
    pub last_seen: Option<&'a Event>,
    /// What it holds, and an operation that says so.
    pub value: Option<(Value, &'a Event)>,
}

impl<'a> Link<'a> {
    fn seen_by(&mut self, event: &'a Event) {
        if self.first_seen.is_none_or(|first| event.done < first.done) {
            self.first_seen = Some(event);
        }
        if self.last_seen.is_none_or(|last| event.call > last.call) {
            self.last_seen = Some(event);
        }
    }
}

/// A block's versions, in order.
pub(crate) type Chain<'a> = BTreeMap<Version, Link<'a>>;

/// Answers that cannot all be true.
#[derive(Debug)]
pub(crate) struct Contradiction<'a> {
    pub what: &'static str,
    pub events: Vec<&'a Event>,
}

fn contradiction<'a, T>(what: &'static str, events: &[&'a Event]) -> Result<T, Contradiction<'a>> {
    Err(Contradiction { what, events: events.to_vec() })
}

/// Builds the chain of one block. `cut_off` are the writers whose records may lack writes.
pub(crate) fn chain<'a>(
    events: &'a [Event],
    cut_off: &FxHashSet<u32>,
) -> Result<Chain<'a>, Contradiction<'a>> {
    let mut chain = Chain::new();
    let mut writes = FxHashMap::default();
    for event in events {
        match event.outcome {
            Outcome::Read { value, version, .. } => {
                name(&mut chain, version, value, event)?.seen_by(event);
            }
            Outcome::Written { value, version, .. } => {
                name(&mut chain, version, value, event)?;
                writes.insert(value, event);
            }
            Outcome::Conflict { if_version, found, .. } if found == if_version => {
                return contradiction("a write whose condition held was refused", &[event]);
            }
            Outcome::Conflict { value, found, .. } => {
                chain.entry(found).or_default().seen_by(event);
                writes.insert(value, event);
            }
            Outcome::WriteFailed { value } | Outcome::Unknown { value, .. } => {
                writes.insert(value, event);
            }
            Outcome::Garbled => return contradiction("the bytes are of no write", &[event]),
            Outcome::ReadFailed => {}
        }
    }
    attach_writes(&mut chain, &mut writes, cut_off)?;
    if cut_off.is_empty() {
        explain_nameless(&chain, writes.into_values())?;
    }
    Ok(chain)
}

/// Notes that `version` holds `value`.
fn name<'a, 'c>(
    chain: &'c mut Chain<'a>,
    version: Version,
    value: Value,
    event: &'a Event,
) -> Result<&'c mut Link<'a>, Contradiction<'a>> {
    if (version == Version::ZERO) != (value == Value::ZEROS) {
        return contradiction("only an unwritten block is zeros at version zero", &[event]);
    }
    let link = chain.entry(version).or_default();
    match *link.value.get_or_insert((value, event)) {
        (named, other) if named != value => {
            contradiction("one version has two contents", &[other, event])
        }
        _ => Ok(link),
    }
}

/// Moves the write of each version's value from `writes` into the chain.
fn attach_writes<'a>(
    chain: &mut Chain<'a>,
    writes: &mut FxHashMap<Value, &'a Event>,
    cut_off: &FxHashSet<u32>,
) -> Result<(), Contradiction<'a>> {
    let mut applied = FxHashMap::default();
    for (_, link) in chain.range_mut(Version::ZERO.next()..) {
        let Some((value, witness)) = link.value else { continue };
        if let Some(earlier) = applied.insert(value, witness) {
            return contradiction("one write was applied twice", &[earlier, witness]);
        }
        link.write = writes.remove(&value);
        match link.write.map(|write| (write, write.outcome)) {
            Some((write, Outcome::Conflict { .. } | Outcome::WriteFailed { .. })) => {
                return contradiction("a refused write was applied", &[write, witness]);
            }
            None if !cut_off.contains(&value.writer) => {
                let what =
                    "no record has this write; was the volume new, and are all records here?";
                return contradiction(what, &[witness]);
            }
            _ => {}
        }
    }
    Ok(())
}

/// A version that only conflicts have seen needs a write of unknown outcome, called in time.
fn explain_nameless<'a>(
    chain: &Chain<'a>,
    unattached: impl Iterator<Item = &'a Event>,
) -> Result<(), Contradiction<'a>> {
    let unknown = unattached.filter(|write| matches!(write.outcome, Outcome::Unknown { .. }));
    let mut calls: Vec<Time> = unknown.map(|write| write.call).collect();
    calls.sort_unstable();
    let written = chain.range(Version::ZERO.next()..).map(|(_, link)| link);
    let nameless = written.filter(|link| link.value.is_none()).filter_map(|link| link.first_seen);
    for (index, witness) in nameless.enumerate() {
        if calls.get(index).is_none_or(|&call| call > witness.done) {
            return contradiction("no write can have made this version", &[witness]);
        }
    }
    Ok(())
}
