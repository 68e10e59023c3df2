//! Linearizability of one block, decided by Porcupine.
//!
//! Its search is exponential in the operations that overlap, and a hot block under a fault has
//! hundreds. So it is given a few versions at a time. Everything before them must take effect
//! first, which one stand-in write expresses, so the pieces pass exactly if the whole would.

#[cfg(test)]
mod tests;

use onecopy_wire::{Time, Version};
use porcupine_rs::{Model, Operation};

use crate::Event;
use crate::history::{Chain, Contradiction, Link};
use crate::record::Outcome;

/// Each version brings at most three operations, which bounds the search of a piece.
const VERSIONS_IN_A_PIECE: usize = 3;

/// A block is a register whose version only rises.
#[derive(Clone, Debug)]
struct Register;

#[derive(Clone, Copy, Debug)]
enum Step {
    See(Version),
    Write { version: Version, if_version: Option<Version> },
}

impl Model for Register {
    type State = Version;
    type Op = Step;
    type Metadata = ();

    fn init() -> Version {
        Version::ZERO
    }

    fn step(&current: &Version, step: &Step) -> (bool, Version) {
        match *step {
            Step::See(version) => (version == current, current),
            Step::Write { version, if_version } => {
                (version > current && if_version.is_none_or(|v| v == current), version)
            }
        }
    }
}

fn operation(call: Time, done: Time, op: Step) -> Operation<Register> {
    let nanos = |time: Time| i64::try_from(time.0).unwrap_or(i64::MAX);
    Operation {
        client_id: None,
        call_time: nanos(call),
        return_time: nanos(done),
        op,
        metadata: None,
    }
}

/// The write that made `version`. One that was never acknowledged may take effect at any later time.
fn write_of(version: Version, link: &Link<'_>) -> Operation<Register> {
    let (call, done, if_version) = match link.write {
        Some(&Event { call, done, outcome: Outcome::Written { if_version, .. }, .. }) => {
            (call, done, if_version)
        }
        Some(&Event { call, outcome: Outcome::Unknown { if_version, .. }, .. }) => {
            (call, Time::NEVER, if_version)
        }
        _ => (Time::ZERO, Time::NEVER, None),
    };
    operation(call, done, Step::Write { version, if_version })
}

/// Checks a block's chain against the times of its operations.
pub(crate) fn check<'a>(chain: &Chain<'a>) -> Result<(), Contradiction<'a>> {
    let links: Vec<_> = chain.iter().collect();
    let mut previous = Version::ZERO;
    let mut last_called: Option<&Event> = None;
    for piece in links.chunks(VERSIONS_IN_A_PIECE) {
        let not_before = last_called.map_or(Time::ZERO, |event| event.call);
        let mut operations = Vec::new();
        let mut events: Vec<_> = last_called.into_iter().collect();
        if previous != Version::ZERO {
            let stand_in = Step::Write { version: previous, if_version: None };
            operations.push(operation(not_before, Time::NEVER, stand_in));
        }
        for &(&version, link) in piece {
            if version != Version::ZERO {
                operations.push(write_of(version, link));
            }
            let seen = link.first_seen.into_iter().chain(link.last_seen);
            operations.extend(seen.clone().map(|e| operation(e.call, e.done, Step::See(version))));
            events.extend(link.write.into_iter().chain(seen));
            previous = version;
        }
        if !porcupine_rs::check_operations(&operations) {
            events.sort_by_key(|event| event.call);
            events.dedup();
            return Err(Contradiction { what: "no order of these operations is legal", events });
        }
        last_called = events.into_iter().max_by_key(|event| event.call);
    }
    Ok(())
}
