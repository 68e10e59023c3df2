//! What a write may still do once its node has died, hung up or given it up, or has begun another.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crate::judge::Outcome::{MayHaveWritten, Read, Wrote};
use crate::judge::{Call, Record, Register};
use crate::rig::Process;

/// A `settle`, or a read that needs none. A write that was given up before its start has taken
/// effect by its end, or never will.
#[derive(Clone, Copy, Debug)]
pub struct Final {
    pub register: Register,
    pub start: Duration,
    pub end: Duration,
    /// The reader, if other nodes may have given up writes too. Those need a `settle`.
    pub only_for: Option<Process>,
}

/// When the last read of each value began.
fn last_reads(calls: &[&Call]) -> HashMap<u64, Duration> {
    let mut last = HashMap::new();
    for call in calls {
        if let Read(value) = call.outcome {
            let start = last.entry(value).or_insert(call.start);
            *start = call.start.max(*start);
        }
    }
    last
}

/// The values of unknown outcome that somebody read, and when each was given up.
fn landed(calls: &[&Call], reads: &HashMap<u64, Duration>) -> Vec<(u64, Duration)> {
    let landed = |call: &&Call| match call.outcome {
        MayHaveWritten(value) if reads.contains_key(&value) => Some((value, call.end)),
        _ => None,
    };
    calls.iter().filter_map(landed).collect()
}

/// Once a write is acknowledged, nobody may read a value that had to come before it.
pub fn check_overwrites(
    calls: &[&Call],
    forerunners: &HashMap<u64, Vec<u64>>,
) -> Result<(), String> {
    let reads = last_reads(calls);
    let landed = landed(calls, &reads);
    for call in calls {
        let Wrote(value) = call.outcome else { continue };
        let given_up = landed.iter().filter(|it| it.1 < call.start).map(|it| &it.0);
        let mut earlier = given_up.chain(forerunners.get(&value).into_iter().flatten());
        if let Some(old) = earlier.find(|old| reads.get(old).is_some_and(|&at| at > call.end)) {
            return Err(format!("undone: {old} was read at {:?}, after {call:?}", reads[old]));
        }
    }
    Ok(())
}

/// For the writes of unknown outcome that did take effect, the time by which they must have.
pub fn deadlines(calls: &[&Call], record: &Record) -> HashMap<u64, Duration> {
    let finals = Vec::from_iter(record.finals.iter().filter(|it| it.register == calls[0].register));
    let deadline = |(value, given_up)| {
        let writer = record.given_up_by.get(&value).copied();
        let binds = |it: &&&Final| {
            it.start > given_up && it.only_for.is_none_or(|node| Some(node) == writer)
        };
        Some((value, finals.iter().filter(binds).map(|it| it.end).min()?))
    };
    landed(calls, &last_reads(calls)).into_iter().filter_map(deadline).collect()
}

pub fn figures(record: &Record) -> String {
    let outcomes = || record.calls.iter().map(|call| call.outcome);
    let mut unread: HashSet<_> = outcomes()
        .filter_map(|it| if let MayHaveWritten(it) = it { Some(it) } else { None })
        .collect();
    let unknown = unread.len();
    let seen = outcomes().filter(|it| matches!(it, Read(value) if unread.remove(value))).count();
    let (finals, ordered) = (record.finals.len(), record.forerunners.len());
    format!(
        "{unknown} writes of unknown outcome, {seen} of them read, {finals} final reads, {ordered} writes in order"
    )
}
