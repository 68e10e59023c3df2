//! What nodes count and time. Tallies add up, wherever they were taken.

use std::time::Duration;

use hdrhistogram::Histogram;
use onecopy_wire::session::Source;
use serde::{Deserialize, Serialize};

use crate::access::{Access, Op, Role};
use crate::report::Latency;

/// Longer waits share the last bucket. The mean and the maximum stay exact.
const LONGEST_NANOS: u64 = 3_600_000_000_000;
const SIGNIFICANT_DIGITS: u8 = 3;
/// So many waits enter a histogram together, so that their misses of the processor's cache overlap.
const BATCH: usize = 32;
/// How many wrong answers and errors are described, and not only counted.
const MAX_EXAMPLES: usize = 5;

/// One phase, at one node or at several.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub accesses: u64,
    /// At the slowest node.
    pub elapsed: Duration,
    pub cpu: Duration,
    /// In turns that did work.
    pub work: Duration,
    pub local_hit: Waits,
    pub queued_hit: Waits,
    pub ram_hit: Waits,
    pub peer: Waits,
    pub flash: Waits,
    pub read_ahead: Waits,
    pub hot_block: Waits,
    pub write: Waits,
    /// Some of the RAM hits again.
    pub other_shards: Waits,
    /// From when a request was due until it was made.
    pub lateness: Waits,
    /// The longest wait of the calls that came due in each second.
    pub longest: Vec<Duration>,
    pub index_misses: u64,
    pub scan_misses: u64,
    pub hot_misses: u64,
    pub faults: Faults,
}

impl Tally {
    pub fn record_read(&mut self, access: Access, source: Source, wait: Duration) {
        let class = match source {
            _ if access.role == Role::Hot => &mut self.hot_block,
            Source::Local => &mut self.local_hit,
            Source::Ram => &mut self.ram_hit,
            Source::Peer => &mut self.peer,
            Source::Flash => &mut self.flash,
            Source::Ahead => &mut self.read_ahead,
        };
        class.record(wait);
        if source != Source::Local {
            self.index_misses += u64::from(access.role == Role::Index);
            self.hot_misses += u64::from(access.role == Role::Hot);
            self.scan_misses += u64::from(access.op == Op::Scan);
        }
    }

    /// `due` counts from the start of the phase.
    pub fn record_longest(&mut self, due: Duration, wait: Duration) {
        let second = due.as_secs() as usize;
        self.longest.resize(self.longest.len().max(second + 1), Duration::ZERO);
        self.longest[second] = self.longest[second].max(wait);
    }

    pub fn add(&mut self, other: &Self) {
        for (second, &wait) in (0..).zip(&other.longest) {
            self.record_longest(Duration::from_secs(second), wait);
        }
        self.accesses += other.accesses;
        self.elapsed = self.elapsed.max(other.elapsed);
        self.cpu += other.cpu;
        self.work += other.work;
        self.local_hit.add(&other.local_hit);
        self.queued_hit.add(&other.queued_hit);
        self.ram_hit.add(&other.ram_hit);
        self.peer.add(&other.peer);
        self.flash.add(&other.flash);
        self.read_ahead.add(&other.read_ahead);
        self.hot_block.add(&other.hot_block);
        self.write.add(&other.write);
        self.other_shards.add(&other.other_shards);
        self.lateness.add(&other.lateness);
        self.index_misses += other.index_misses;
        self.scan_misses += other.scan_misses;
        self.hot_misses += other.hot_misses;
        self.faults.add(&other.faults);
    }
}

/// What went wrong.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Faults {
    pub wrong_answers: u64,
    pub errors: u64,
    pub examples: Vec<String>,
}

impl Faults {
    pub fn wrong_answer(&mut self, description: String) {
        self.add(&Self { wrong_answers: 1, errors: 0, examples: vec![description] });
    }

    pub fn error(&mut self, description: String) {
        self.add(&Self { wrong_answers: 0, errors: 1, examples: vec![description] });
    }

    pub fn add(&mut self, other: &Self) {
        self.wrong_answers += other.wrong_answers;
        self.errors += other.errors;
        let room = MAX_EXAMPLES - self.examples.len();
        self.examples.extend(other.examples.iter().take(room).cloned());
    }
}

/// The waits of one class, in nanoseconds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Waits {
    #[serde(with = "occupied_buckets")]
    histogram: Histogram<u64>,
    /// Those that are not in the histogram yet.
    batch: Vec<u64>,
    sum: u64,
    max: u64,
}

impl Default for Waits {
    fn default() -> Self {
        let histogram = Histogram::new_with_max(LONGEST_NANOS, SIGNIFICANT_DIGITS);
        let histogram = histogram.expect("the bounds are valid");
        Self { histogram, batch: Vec::with_capacity(BATCH), sum: 0, max: 0 }
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        let nanos = wait.as_nanos() as u64;
        self.batch.push(nanos);
        if self.batch.len() >= BATCH {
            self.batch.drain(..).for_each(|nanos| self.histogram.saturating_record(nanos));
        }
        self.sum = self.sum.saturating_add(nanos);
        self.max = self.max.max(nanos);
    }

    pub fn add(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("all histograms have the same bounds");
        other.batch.iter().for_each(|&nanos| self.histogram.saturating_record(nanos));
        self.sum = self.sum.saturating_add(other.sum);
        self.max = self.max.max(other.max);
    }

    pub fn sum_of<'a>(classes: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        classes.into_iter().for_each(|class| sum.add(class));
        sum
    }

    pub fn summary(&self) -> Latency {
        let micros = |nanos: u64| nanos.min(self.max) as f64 / 1e3;
        let Self { histogram, .. } = Self::sum_of([self]);
        let quantile = |quantile| micros(histogram.value_at_quantile(quantile));
        let count = histogram.len();
        Latency {
            count,
            mean: micros(self.sum / count.max(1)),
            p50: quantile(0.5),
            p99: quantile(0.99),
            p999: quantile(0.999),
            max: micros(self.max),
        }
    }
}

mod occupied_buckets {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(all: &Histogram<u64>, out: S) -> Result<S::Ok, S::Error> {
        let buckets = all.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        buckets.collect::<Vec<_>>().serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Histogram<u64>, D::Error> {
        let mut histogram = Waits::default().histogram;
        for (nanos, count) in Vec::deserialize(input)? {
            histogram.saturating_record_n(nanos, count);
        }
        Ok(histogram)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::orders::{receive, send};

    #[test]
    fn each_second_keeps_the_longest_wait_of_any_node() {
        let (mut one, mut other, ms) = (Tally::default(), Tally::default(), Duration::from_millis);
        one.record_longest(ms(999), ms(7));
        one.record_longest(ms(0), ms(3));
        other.record_longest(ms(500), ms(5));
        other.record_longest(ms(2000), ms(4000));
        one.add(&other);
        assert_eq!(one.longest, [7, 0, 4000].map(ms));
    }

    #[test]
    fn waits_sent_from_two_nodes_merge_as_if_taken_at_one() {
        let [mut fast, mut slow, mut both] = std::array::from_fn(|_| Waits::default());
        for micros in 1..=1000 {
            let node = if micros <= 900 { &mut fast } else { &mut slow };
            node.record(Duration::from_micros(micros));
            both.record(Duration::from_micros(micros));
        }
        let mut pipe = Vec::new();
        send(&mut pipe, &slow).unwrap();
        fast.add(&receive(&mut &pipe[..]).unwrap());
        let merged = fast.summary();
        assert_eq!(merged, both.summary());
        assert_eq!((merged.count, merged.mean, merged.max), (1000, 500.5, 1000.0));
        assert!((merged.p99 - 990.0).abs() < 1.0);
    }
}
