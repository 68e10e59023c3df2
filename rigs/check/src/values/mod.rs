//! The checks of calls whose answers may name no version, as those through NBD do not.
//!
//! All callers share one clock, and each write has a value of its own.

mod late;
mod linearizable;
mod waits;

use std::collections::{BTreeMap, HashMap};
use std::fmt::{Debug, Display};

use onecopy_wire::Time;
use serde_json::Value;

pub use self::late::Final;
use crate::{Fault, Report, Verdict};

/// What a caller's node is known by. Faults name it as it is displayed.
pub trait Node: Copy + Debug + Display + PartialEq {
    /// Whether its calls may fail or wait at any time, as it is killed or gives them up.
    fn is_doomed(self) -> bool;
}

/// Bytes that are always written together: a block, or one sector of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Register {
    /// Its first byte in the volume.
    pub offset: u64,
    /// In bytes.
    pub length: usize,
}

/// What came back, with the value that was read or written. Registers start at 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    /// A read got all the bytes of one write.
    Read(u64),
    /// A read got any other bytes.
    Torn,
    /// A read got an error.
    ReadFailed,
    /// A write was acknowledged.
    Wrote(u64),
    /// A conditional write did nothing.
    Refused(u64),
    /// A write failed, and may still take effect, though not late.
    MayHaveWritten(u64),
    /// A write failed, and the error says that it changed nothing.
    WriteFailed(u64),
}

impl Outcome {
    /// Whether the caller got an error.
    pub fn is_error(self) -> bool {
        self == Self::ReadFailed || self.is_failed_write()
    }

    fn is_failed_write(self) -> bool {
        matches!(self, Self::MayHaveWritten(_) | Self::WriteFailed(_))
    }
}

/// One operation.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields' types say what they are")]
pub struct Call<N> {
    pub node: N,
    pub register: Register,
    pub start: Time,
    pub end: Time,
    pub outcome: Outcome,
}

/// What some callers did and saw.
pub struct Record<N> {
    /// In any order.
    pub calls: Vec<Call<N>>,
    /// For each value that a `write_if` wrote, the one at whose version it did so.
    pub swaps: HashMap<u64, u64>,
    /// For each value, those that its node began to write to the same block before it.
    pub forerunners: HashMap<u64, Vec<u64>>,
    /// See [`Final`].
    pub finals: Vec<Final<N>>,
    /// The node that gave each value up, where its call may name another.
    pub given_up_by: HashMap<u64, N>,
    /// What `audit --json` printed.
    pub audits: Vec<Value>,
    /// How many copies each answer of `where` listed.
    pub copies: Vec<usize>,
    /// What callers found wrong themselves.
    pub broken: Vec<String>,
}

impl<N> Default for Record<N> {
    fn default() -> Self {
        let (calls, swaps, forerunners, finals, given_up_by, audits, copies, broken) =
            <_>::default();
        Self { calls, swaps, forerunners, finals, given_up_by, audits, copies, broken }
    }
}

impl<N> Record<N> {
    /// Adds what other callers did and saw.
    pub fn merge(&mut self, part: Self) {
        self.calls.extend(part.calls);
        self.swaps.extend(part.swaps);
        self.forerunners.extend(part.forerunners);
        self.finals.extend(part.finals);
        self.given_up_by.extend(part.given_up_by);
        self.copies.extend(part.copies);
        self.audits.extend(part.audits);
        self.broken.extend(part.broken);
    }
}

/// Whether what `audit --json` printed has no finding. It may still be incomplete.
pub fn is_clean(audit: &Value) -> bool {
    ["duplicates", "stale", "miscounted", "diverged"].iter().all(|it| audit[it] == 0)
}

/// Runs every check. `shards` has the shard of each block that every caller uses.
pub fn check<N: Node>(record: &Record<N>, faults: &[Fault], shards: &[u64]) -> Report {
    let (failover, resumptions) = waits::check(&record.calls, faults, shards);
    let mut verdicts = vec![waits::no_errors(&record.calls, faults), failover];
    verdicts.extend(fresh_answers(record));
    verdicts.extend([callers_findings(record), one_copy(record)]);
    Report { verdicts, resumptions }
}

fn fresh_answers<N: Node>(record: &Record<N>) -> [Verdict; 2] {
    let (mut fresh, mut timely) = (Verdict::on("P3 linearizable"), Verdict::on("P3 no late write"));
    let mut histories = BTreeMap::<_, Vec<_>>::new();
    record.calls.iter().for_each(|call| histories.entry(call.register).or_default().push(call));
    for calls in histories.values() {
        let deadlines = late::deadlines(calls, record);
        if let Err(found) = late::check_overwrites(calls, &record.forerunners) {
            timely.violated(|| found);
        } else if let Err(found) = linearizable::check(calls, &record.swaps, &deadlines) {
            fresh.violated(|| found);
        }
    }
    let (calls, swaps) = (record.calls.len(), record.swaps.len());
    let busiest = histories.values().map(Vec::len).max().unwrap_or(0);
    fresh.examined =
        format!("{calls} calls, {busiest} on the busiest block, {swaps} conditional writes");
    timely.examined = late::figures(record);
    [fresh, timely]
}

fn callers_findings<N>(record: &Record<N>) -> Verdict {
    let mut verdict = Verdict::on("callers' own checks");
    record.broken.iter().for_each(|found| verdict.violated(|| found.clone()));
    verdict.examined = "the order of a queue's versions, and each step of a caller".into();
    verdict
}

fn one_copy<N>(record: &Record<N>) -> Verdict {
    let mut verdict = Verdict::on("P4 one copy");
    for audit in record.audits.iter().filter(|audit| !is_clean(audit)) {
        verdict.violated(|| format!("audit: {audit}"));
    }
    let most = record.copies.iter().copied().max().unwrap_or(0);
    if most != 1 {
        verdict.violated(|| format!("copies: `where` listed at most {most}"));
    }
    let cached = record.copies.iter().filter(|&&copies| copies > 0).count();
    let (answers, audits) = (record.copies.len(), record.audits.len());
    verdict.examined =
        format!("{answers} answers of `where`, {cached} with a copy, and {audits} audits");
    verdict
}
