//! How long reads and writes took to resume after each fault.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::Time;
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::record::{Outcome, Via};
use crate::{Event, Evidence, Excused, Fault, Verdict};

/// Reads and writes must succeed this soon after a server fails.
pub const RESUME_LIMIT: Duration = Duration::from_secs(5);

/// Times over all faults of one kind, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    /// The middle one, or the higher of two.
    pub median: f64,
    /// The longest.
    pub worst: f64,
}

impl Spread {
    pub(crate) fn of(times: impl Iterator<Item = Duration>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let seconds = |index: usize| times[index].as_secs_f64();
        Self { median: seconds(times.len() / 2), worst: seconds(times.len() - 1) }
    }
}

/// What one kind of fault cost.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Resumption {
    /// See [`Fault::kind`].
    pub kind: String,
    /// How many there were.
    pub faults: usize,
    /// Until storage answered reads again, if the load probes that.
    pub reads: Option<Spread>,
    /// Until writes were acknowledged again.
    pub writes: Spread,
    /// The longest wait of any caller, from the fault until the next, so with the healing.
    pub longest_wait: Spread,
}

/// What one fault cost. Each array has reads first, then writes.
struct Cost {
    resumed: [Duration; 2],
    longest_wait: Duration,
}

/// The operations that reached storage, in order of their calls.
struct Timeline<'a> {
    evidence: &'a Evidence,
    events: Vec<&'a Event>,
    longest: Duration,
    /// The blocks that anyone wrote.
    written: FxHashSet<u32>,
}

/// Checks that nobody waited longer than [`RESUME_LIMIT`], and sums up each kind of fault.
pub(crate) fn check(evidence: &Evidence) -> (Verdict, Vec<Resumption>) {
    let mut verdict = Verdict::on("P6 failover");
    let timeline = Timeline::of(evidence);
    let mut by_kind: BTreeMap<&str, Vec<Cost>> = BTreeMap::new();
    for (fault, next) in evidence.faults_and_next() {
        let (kind, target, at) = (&fault.kind, &fault.target, evidence.seconds(fault.start));
        let name = format!("{kind} {target} at {at:.3} s");
        let Some(cost) = timeline.cost(fault, next) else {
            verdict.not_checked = Some(format!("some shard was not read and written after {name}"));
            continue;
        };
        if let [reads, writes] = cost.resumed
            && reads.max(writes) > RESUME_LIMIT
        {
            verdict.violated(|| format!("{name}: reads took {reads:.2?}, writes {writes:.2?}"));
        }
        by_kind.entry(kind).or_default().push(cost);
    }
    for event in timeline.events.iter().filter(|event| timeline.wait(event) > RESUME_LIMIT) {
        verdict.violated(|| format!("too long a wait: {}", evidence.describe(event)));
    }
    verdict.examined = format!("{} faults, and every wait", evidence.faults.len());
    let sum_up = |(kind, costs): (&str, Vec<Cost>)| Resumption {
        kind: kind.to_owned(),
        faults: costs.len(),
        reads: Some(Spread::of(costs.iter().map(|cost| cost.resumed[0]))),
        writes: Spread::of(costs.iter().map(|cost| cost.resumed[1])),
        longest_wait: Spread::of(costs.iter().map(|cost| cost.longest_wait)),
    };
    (verdict, by_kind.into_iter().map(sum_up).collect())
}

impl<'a> Timeline<'a> {
    fn of(evidence: &'a Evidence) -> Self {
        let is_hit = |event: &Event| matches!(event.outcome, Outcome::Read { via: Via::Cache, .. });
        let mut events: Vec<_> = evidence.events.iter().filter(|event| !is_hit(event)).collect();
        events.sort_unstable_by_key(|event| event.call);
        let longest = events.iter().map(|event| event.done - event.call).max().unwrap_or_default();
        let writes = events.iter().filter(|event| event.outcome.is_write());
        let written = writes.map(|event| event.block).collect();
        Self { evidence, events, longest, written }
    }

    fn called_from(&self, time: Time) -> impl Iterator<Item = &'a Event> {
        self.events[self.events.partition_point(|event| event.call < time)..].iter().copied()
    }

    /// How long `event` waited, leaving out the time until the end of a fault that excuses it.
    fn wait(&self, event: &Event) -> Duration {
        let excusing = self.evidence.faults.iter().filter(|fault| {
            fault.start <= event.done
                && event.call <= fault.end
                && self.evidence.excuses(fault, event)
        });
        event.done - excusing.map(|fault| fault.end).max().unwrap_or(event.call)
    }

    /// Service has resumed when every shard has answered a new request, and no request of the
    /// fault's time still waits. A fault that may stop service counts from its end.
    fn cost(&self, fault: &Fault, next: Time) -> Option<Cost> {
        let stops_service = !matches!(fault.excused, Excused::Nobody | Excused::Nodes(_));
        let from = if stops_service { fault.end } else { fault.start };
        let mut cost = Cost { resumed: self.first_answers(from)?, longest_wait: Duration::ZERO };
        // Whoever still waits when the next fault comes is counted there from then on.
        let until = next.max(fault.end);
        let earliest = Time(from.0.saturating_sub(self.longest.as_nanos() as u64));
        for event in self.called_from(earliest).take_while(|event| event.call < until) {
            let wait = self.wait(event).min(event.done.min(until) - event.call.max(from));
            cost.longest_wait = wait.max(cost.longest_wait);
            // A read may queue behind its node's write of the block, and then shows only that.
            let is_write = event.outcome.is_write();
            let is_telling = is_write || !self.written.contains(&event.block);
            if is_telling && event.call <= fault.end && !self.evidence.excuses(fault, event) {
                let resumed = &mut cost.resumed[usize::from(is_write)];
                *resumed = wait.max(*resumed);
            }
        }
        Some(cost)
    }

    /// How long after `from` the slowest shard first answered a read, and a write, called since.
    fn first_answers(&self, from: Time) -> Option<[Duration; 2]> {
        let shards = self.evidence.subject.shards as usize;
        let mut first = [vec![Time::NEVER; shards], vec![Time::NEVER; shards]];
        let latest = |times: &[Time]| times.iter().copied().max().unwrap_or(from);
        let mut complete = Time::NEVER;
        for event in self.called_from(from).filter(|event| !event.outcome.is_error()) {
            if event.call >= complete {
                break;
            }
            let shard = self.evidence.addr(event.block).shard(shards).0 as usize;
            let slot = &mut first[usize::from(event.outcome.is_write())][shard];
            if event.done < *slot {
                *slot = event.done;
                complete = latest(&first[0]).max(latest(&first[1]));
            }
        }
        (complete < Time::NEVER).then(|| first.map(|times| latest(&times) - from))
    }
}
