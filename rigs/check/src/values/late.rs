//! What a write may still do once its node has died, hung up or given it up, or has begun another.

use std::collections::{HashMap, HashSet};

use onecopy_wire::Time;

use super::Outcome::{MayHaveWritten, Read, Wrote};
use super::{Call, Node, Record, Register};

/// A `settle`, or a read that needs none. A write that was given up before its start has taken
/// effect by its end, or never will.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields' types say what they are")]
pub struct Final<N> {
    pub register: Register,
    pub start: Time,
    pub end: Time,
    /// The reader, if other nodes may have given up writes too. Those need a `settle`.
    pub only_for: Option<N>,
}

/// When the last read of each value began.
fn last_reads<N>(calls: &[&Call<N>]) -> HashMap<u64, Time> {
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
fn landed<N>(calls: &[&Call<N>], reads: &HashMap<u64, Time>) -> Vec<(u64, Time)> {
    let landed = |call: &&Call<N>| match call.outcome {
        MayHaveWritten(value) if reads.contains_key(&value) => Some((value, call.end)),
        _ => None,
    };
    calls.iter().filter_map(landed).collect()
}

/// Once a write is acknowledged, nobody may read a value that had to come before it.
pub fn check_overwrites<N: Node>(
    calls: &[&Call<N>],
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
pub fn deadlines<N: Node>(calls: &[&Call<N>], record: &Record<N>) -> HashMap<u64, Time> {
    let finals = Vec::from_iter(record.finals.iter().filter(|it| it.register == calls[0].register));
    let deadline = |(value, given_up)| {
        let writer = record.given_up_by.get(&value).copied();
        let binds = |it: &&&Final<N>| {
            it.start > given_up && it.only_for.is_none_or(|node| Some(node) == writer)
        };
        Some((value, finals.iter().filter(binds).map(|it| it.end).min()?))
    };
    landed(calls, &last_reads(calls)).into_iter().filter_map(deadline).collect()
}

pub fn figures<N>(record: &Record<N>) -> String {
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
