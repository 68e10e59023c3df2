//! Who may get an error or wait, and how soon writes resume after each fault.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use onecopy_wire::BLOCK_SIZE;

use super::{Call, Node, Outcome};
use crate::{Excused, Fault, RESUME_LIMIT, Resumption, Spread, Verdict};

/// An excuse lasts for [`RESUME_LIMIT`] after its fault. Writes on a full disk may fail, but not wait.
fn excuses<N: Node>(fault: &Fault, call: &Call<N>) -> bool {
    (fault.start..=fault.end + RESUME_LIMIT).contains(&call.end)
        && match &fault.excused {
            Excused::Nobody | Excused::Shards(_) => false,
            Excused::Nodes(names) => names.contains(&call.node.to_string()),
            Excused::Writes => {
                call.outcome.is_failed_write() && call.end - call.start <= RESUME_LIMIT
            }
            Excused::Everybody => true,
        }
}

fn is_excused<N: Node>(call: &Call<N>, faults: &[Fault]) -> bool {
    call.node.is_doomed() || faults.iter().any(|fault| excuses(fault, call))
}

/// With how long it took, and where in the run that was.
fn describe<N: Node>(call: &Call<N>, faults: &[Fault]) -> String {
    let when = match faults.iter().rfind(|fault| fault.start <= call.end) {
        Some(Fault { kind, target, start, end, .. }) => format!(
            "until {:.1?} after the start of {kind} ({target}), which lasted {:.1?}",
            call.end - *start,
            *end - *start
        ),
        None => "before any fault".into(),
    };
    format!("{:.1?}, {when}: {call:?}", call.end - call.start)
}

pub fn no_errors<N: Node>(calls: &[Call<N>], faults: &[Fault]) -> Verdict {
    let mut verdict = Verdict::on("P5, P6 no error");
    let errors = calls.iter().filter(|call| call.outcome.is_error());
    let (excused, others): (Vec<&Call<N>>, Vec<_>) =
        errors.partition(|call| is_excused(call, faults));
    others
        .iter()
        .for_each(|call| verdict.violated(|| format!("error: {}", describe(call, faults))));
    verdict.examined = format!("every answer; {} errors that are excused", excused.len());
    verdict
}

pub fn check<N: Node>(
    calls: &[Call<N>],
    faults: &[Fault],
    shards: &[u64],
) -> (Verdict, Vec<Resumption>) {
    let mut verdict = Verdict::on("P6 failover");
    let bound = Vec::from_iter(calls.iter().filter(|call| !is_excused(call, faults)));
    for call in bound.iter().filter(|call| call.end - call.start > RESUME_LIMIT) {
        verdict.violated(|| format!("slow: {}", describe(call, faults)));
    }
    let mut by_kind = BTreeMap::<&str, Vec<[Duration; 2]>>::new();
    for fault in
        faults.iter().filter(|it| matches!(it.excused, Excused::Nobody | Excused::Nodes(_)))
    {
        let resumed = resume(fault, calls, shards);
        if resumed.is_none_or(|it| it > RESUME_LIMIT) {
            verdict.violated(|| format!("late: writes resumed in {resumed:.2?} after {fault:?}"));
        }
        let during = bound.iter().filter(|call| call.end >= fault.start && call.start <= fault.end);
        let longest = during.map(|call| call.end - call.start).max().unwrap_or_default();
        if let Some(resumed) = resumed {
            by_kind.entry(&fault.kind).or_default().push([resumed, longest]);
        }
    }
    let longest = bound.iter().map(|call| call.end - call.start).max().unwrap_or_default();
    verdict.examined =
        format!("{} faults, and every wait; the longest took {longest:.1?}", faults.len());
    let sum_up = |(kind, costs): (&str, Vec<[Duration; 2]>)| Resumption {
        kind: kind.to_owned(),
        faults: costs.len(),
        reads: None,
        writes: Spread::of(costs.iter().map(|cost| cost[0])),
        longest_wait: Spread::of(costs.iter().map(|cost| cost[1])),
    };
    (verdict, by_kind.into_iter().map(sum_up).collect())
}

/// How long until every shard had taken a new write, and all calls begun by then had ended.
fn resume<N: Node>(fault: &Fault, calls: &[Call<N>], shards: &[u64]) -> Option<Duration> {
    let shard_of = |call: &Call<N>| shards.get(call.register.offset as usize / BLOCK_SIZE);
    let counts = |call: &&Call<N>| call.end >= fault.start && shard_of(call).is_some();
    let during = || calls.iter().filter(counts).filter(|call| !excuses(fault, call));
    let mut first_writes = HashMap::new();
    for call in during().filter(|call| call.start >= fault.start) {
        if let Outcome::Wrote(_) = call.outcome {
            let first = first_writes.entry(shard_of(call)).or_insert(call.end);
            *first = call.end.min(*first);
        }
    }
    let has_all = first_writes.len() == shards.iter().collect::<HashSet<_>>().len();
    let written = first_writes.into_values().max().filter(|_| has_all)?;
    let ends = during().filter(|call| call.start <= written).map(|call| call.end);
    Some(ends.max().unwrap_or(written) - fault.start)
}
