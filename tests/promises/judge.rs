//! Holds a record of calls against the promises. All callers share one clock.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::callers::BLOCK;
use crate::late::{self, Final};
use crate::rig::{Process, is_clean};

const FAILOVER: Duration = Duration::from_secs(5);

/// The time since the test began.
pub fn now() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

/// Bytes that are always written together: a block, or one sector of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Register {
    pub offset: u64,
    pub length: usize,
}

/// Each write has its own value. Registers start at 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Read(u64),
    Torn,
    ReadFailed,
    Wrote(u64),
    Refused(u64),
    /// It failed, and may still take effect, but only as [`late`] allows.
    MayHaveWritten(u64),
    /// It failed, and the error says that it changed nothing.
    WriteFailed(u64),
}

impl Outcome {
    pub fn is_error(self) -> bool {
        self == Self::ReadFailed || self.is_failed_write()
    }

    fn is_failed_write(self) -> bool {
        matches!(self, Self::MayHaveWritten(_) | Self::WriteFailed(_))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub node: Process,
    pub register: Register,
    pub start: Duration,
    pub end: Duration,
    pub outcome: Outcome,
}

#[derive(Default)]
pub struct Record {
    pub calls: Vec<Call>,
    /// For each value that a `write_if` wrote, the one at whose version it did so.
    pub swaps: HashMap<u64, u64>,
    /// For each value, those that its node began to write to the same block before it.
    pub forerunners: HashMap<u64, Vec<u64>>,
    pub finals: Vec<Final>,
    /// The node that gave each value up, where its call may name another.
    pub given_up_by: HashMap<u64, Process>,
    pub audits: Vec<Value>,
    /// How many copies each answer of `where` listed.
    pub copies: Vec<usize>,
    /// What callers found wrong themselves.
    pub broken: Vec<String>,
}

impl Record {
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

#[derive(Debug)]
pub struct Outage {
    pub name: String,
    pub start: Duration,
    pub end: Duration,
    pub excused: Excused,
}

/// Who may fail or wait until 5 s after an outage's end.
#[derive(Debug, PartialEq)]
pub enum Excused {
    Nobody,
    Node(Process),
    /// They may fail, but not wait.
    Writers,
    Everyone,
}

impl Outage {
    pub fn of_everyone(start: Duration, end: Duration) -> Self {
        Self { name: "Everything".into(), start, end, excused: Excused::Everyone }
    }

    fn excuses(&self, call: &Call) -> bool {
        let is_excused = match self.excused {
            Excused::Nobody => false,
            Excused::Node(node) => node == call.node,
            Excused::Writers => call.outcome.is_failed_write() && call.end - call.start <= FAILOVER,
            Excused::Everyone => true,
        };
        is_excused
            && call.start <= self.end + FAILOVER
            && (self.start..=self.end + FAILOVER).contains(&call.end)
    }

    /// How long until every shard had taken a new write, and all calls begun by then had ended.
    fn resume(
        &self,
        calls: &[Call],
        shard_of: &impl Fn(Register) -> Option<u64>,
        shards: usize,
    ) -> Duration {
        let counts = |call: &&Call| call.end >= self.start && shard_of(call.register).is_some();
        let during = || calls.iter().filter(counts).filter(|it| !self.excuses(it));
        let mut first_writes = HashMap::new();
        for call in during().filter(|it| it.start >= self.start) {
            if let Outcome::Wrote(_) = call.outcome {
                let first = first_writes.entry(shard_of(call.register)).or_insert(call.end);
                *first = call.end.min(*first);
            }
        }
        match first_writes.values().max() {
            Some(&written) if first_writes.len() == shards => {
                let ends = during().filter(|it| it.start <= written).map(|it| it.end);
                ends.max().unwrap_or(written) - self.start
            }
            _ => Duration::MAX,
        }
    }
}

/// Prints the figures, and gives the broken promises. `shards` has the shard of each block that
/// every caller uses.
pub fn judge(record: &Record, outages: &[Outage], shards: &[u64]) -> Vec<String> {
    let mut broken = Vec::new();
    let mut histories = BTreeMap::<_, Vec<_>>::new();
    let (mut longest, mut failed) = (Duration::ZERO, 0);
    for call in &record.calls {
        histories.entry(call.register).or_default().push(call);
        let fails = call.outcome.is_error();
        failed += usize::from(fails);
        if call.node != Process::Doomed && !outages.iter().any(|outage| outage.excuses(call)) {
            longest = longest.max(call.end - call.start);
            broken.extend(fails.then(|| format!("error: {call:?}")));
            broken.extend((call.end - call.start > FAILOVER).then(|| format!("slow: {call:?}")));
        }
    }
    broken.truncate(20);
    broken.extend(record.broken.iter().take(3).cloned());
    let verdicts = histories.values().map(|calls| {
        late::check_overwrites(calls, &record.forerunners)?;
        linearize(calls, &record.swaps, &late::deadlines(calls, record))
    });
    broken.extend(verdicts.filter_map(Result::err).take(20));
    let findings = record.audits.iter().filter(|audit| !is_clean(audit));
    broken.extend(findings.map(|audit| format!("audit: {audit}")).take(3));

    let shard_of = |register: Register| shards.get(register.offset as usize / BLOCK).copied();
    let shard_count = shards.iter().collect::<HashSet<_>>().len();
    let mut resumes = Vec::new();
    for outage in
        outages.iter().filter(|it| matches!(it.excused, Excused::Nobody | Excused::Node(_)))
    {
        let resume = outage.resume(&record.calls, &shard_of, shard_count);
        println!("at {:7.1?} {:32} resumed in {resume:.2?}", outage.start, outage.name);
        broken.extend((resume > FAILOVER).then(|| format!("late: {resume:?} after {outage:?}")));
        resumes.push(resume);
    }
    resumes.sort();

    let cached = record.copies.iter().filter(|&&copies| copies > 0).count();
    let most = record.copies.iter().copied().max().unwrap_or(0);
    broken.extend((most != 1).then(|| format!("copies: `where` listed at most {most}")));
    let writes = record.calls.iter().filter(|it| matches!(it.outcome, Outcome::Wrote(_))).count();
    println!(
        "{} calls, {writes} acknowledged writes, {failed} failures, longest unexcused wait {longest:.2?}",
        record.calls.len()
    );
    let busiest = histories.values().map(Vec::len).max().unwrap_or(0);
    println!("{busiest} calls on the busiest block, {} conditional writes", record.swaps.len());
    println!("{}", late::figures(record));
    let (answers, audits) = (record.copies.len(), record.audits.len());
    println!("{answers} answers of `where`, {cached} with a copy, and {audits} audits");
    if let Some(worst) = resumes.last() {
        let median = resumes[resumes.len() / 2];
        println!("{} faults, resumed in {median:.2?} (median), {worst:.2?} (worst)", outages.len());
    }
    broken
}

/// The calls that wrote or read one value.
struct Zone {
    value: u64,
    written_from: Duration,
    first_end: Duration,
    last_start: Duration,
}

/// Nothing may come between a `write_if` and the value that it replaced, so the two make one zone.
fn join_swaps(
    calls: &[&Call],
    swaps: &HashMap<u64, u64>,
    zones: &mut HashMap<u64, Zone>,
) -> Result<(), String> {
    let swap = |call: &&Call| match call.outcome {
        Outcome::Wrote(new) => Some((call.start, new, *swaps.get(&new)?)),
        _ => None,
    };
    let mut latest_first = Vec::from_iter(calls.iter().filter_map(swap));
    latest_first.sort_by(|one, other| other.cmp(one));
    let mut replaced = HashSet::new();
    for (_, new, old) in latest_first {
        let newer = zones.remove(&new).expect("it was written");
        let older = zones.get_mut(&old).filter(|_| replaced.insert(old));
        let older = older.ok_or_else(|| format!("swapped: {old} twice, once for {new}"))?;
        if newer.first_end < older.last_start {
            return Err(format!("stale: {old} at {:?}, after its swap", older.last_start));
        }
        older.first_end = older.first_end.min(newer.first_end);
        older.last_start = older.last_start.max(newer.last_start);
    }
    Ok(())
}

/// Gibbons and Korach's exact test for a register with unique values. A value must be current from
/// its calls' first end to their last start, or else at some moment between the two. So such spans
/// may not overlap, nor cover all the moments that another value could have.
fn linearize(
    calls: &[&Call],
    swaps: &HashMap<u64, u64>,
    deadlines: &HashMap<u64, Duration>,
) -> Result<(), String> {
    let zone = |value, start, first_end| {
        (value, Zone { value, written_from: start, first_end, last_start: start })
    };
    let mut zones = HashMap::from([zone(0, Duration::ZERO, Duration::ZERO)]);
    zones.extend(calls.iter().filter_map(|call| match call.outcome {
        Outcome::Wrote(value) => Some(zone(value, call.start, call.end)),
        Outcome::MayHaveWritten(value) => {
            Some(zone(value, call.start, *deadlines.get(&value).unwrap_or(&Duration::MAX)))
        }
        _ => None,
    }));
    for call in calls {
        match call.outcome {
            Outcome::Torn => return Err(format!("torn: {call:?}")),
            Outcome::Read(value) => {
                let zone = zones.get_mut(&value).filter(|zone| zone.written_from <= call.end);
                let zone = zone.ok_or_else(|| format!("refused or never written: {call:?}"))?;
                zone.first_end = zone.first_end.min(call.end);
                zone.last_start = zone.last_start.max(call.start);
            }
            _ => {}
        }
    }

    join_swaps(calls, swaps, &mut zones)?;

    let (mut spans, moments): (Vec<_>, Vec<_>) =
        zones.into_values().partition(|zone| zone.first_end < zone.last_start);
    spans.sort_by_key(|zone| zone.first_end);
    let overlapping = spans.windows(2).map(|pair| (&pair[0], &pair[1]));
    let overlapping = overlapping.filter(|(old, new)| new.first_end < old.last_start);
    let covered = moments.iter().filter_map(|new| {
        let old = spans[..spans.partition_point(|old| old.first_end < new.last_start)].last()?;
        (new.first_end < old.last_start).then_some((old, new))
    });
    overlapping.chain(covered).next().map_or(Ok(()), |(old, new)| {
        Err(format!(
            "stale: {:?} held {} at {:?} and at {:?}, but {} in between, by {:?}",
            calls[0].register, old.value, old.first_end, old.last_start, new.value, new.first_end
        ))
    })
}
