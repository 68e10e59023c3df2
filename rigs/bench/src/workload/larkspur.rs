//! The reference load and its variants. Published figures rest on this stream: do not change it.
//!
//! Pages are laid out in slots, hottest first within each part, and then scattered:
//!
//! ```text
//! | hot block | shared index | rows of node 0 | rows of node 1 | ...
//! ```

use std::collections::VecDeque;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand_distr::Zipf;

use super::scatter::Scatter;
use super::{CACHE_RATIO, Scanner, Shape};
use crate::access::{Access, Op, Role};

const HOT_SLOT: u32 = 0;
const FIRST_INDEX_SLOT: u32 = 1;

const ZIPF_EXPONENT: f64 = 0.99;
/// Row pages for each index page, as in a B-tree.
const INDEX_FAN_OUT: u32 = 512;
/// The share of row reads that go to another node's rows.
const FOREIGN_SHARE: f64 = 0.05;
/// The share of writes that go to the index.
const INDEX_WRITE_SHARE: f64 = 0.02;
/// The most updated pages that wait for their write.
const MAX_DIRTY_PAGES: usize = 64;

/// How much of each kind of request reaches storage, at the reference sizes.
#[derive(Clone, Copy)]
pub(super) struct Mix {
    row_misses: f64,
    index_reads: f64,
    scans: f64,
    writes: f64,
    /// The hot block's share of all reads, hits included.
    hot_share: f64,
}

impl Mix {
    pub(super) const LARKSPUR: Self =
        Self { row_misses: 5.3, index_reads: 3.7, scans: 1.0, writes: 1.0, hot_share: 0.0 };
    pub(super) const WRITE_HEAVY: Self = Self { writes: 5.0, ..Self::LARKSPUR };
    pub(super) const HOT_BLOCK: Self = Self { hot_share: 0.2, ..Self::LARKSPUR };
}

#[derive(Clone, Copy)]
enum Step {
    ReadRow,
    ReadIndex,
    Scan,
    ReadHotBlock,
    UpdateRow,
    WriteIndex,
}

pub(super) struct Larkspur {
    shape: Shape,
    scatter: Scatter,
    steps: [Step; 6],
    weights: WeightedIndex<f64>,
    index: Ranks,
    rows: Ranks,
    scanner: Scanner,
    dirty: DirtyPages,
}

impl Larkspur {
    pub(super) fn new(mix: Mix, shape: Shape) -> Self {
        let index = Ranks::new(shape.pages.div_ceil(INDEX_FAN_OUT), ZIPF_EXPONENT);
        let rows =
            Ranks::new((shape.pages - FIRST_INDEX_SLOT - index.count) / shape.nodes, ZIPF_EXPONENT);
        let row_reads = mix.row_misses / row_miss_ratio(rows.count);
        let other_reads = row_reads + mix.index_reads + mix.scans;
        let steps = [
            (Step::ReadRow, row_reads),
            (Step::ReadIndex, mix.index_reads),
            (Step::Scan, mix.scans),
            (Step::ReadHotBlock, other_reads * mix.hot_share / (1.0 - mix.hot_share)),
            (Step::UpdateRow, mix.writes * (1.0 - INDEX_WRITE_SHARE)),
            (Step::WriteIndex, mix.writes * INDEX_WRITE_SHARE),
        ];
        // Short enough that a page is still cached when its write comes.
        let dirty_pages = (f64::from(rows.count) * CACHE_RATIO / 32.0) as usize;
        Self {
            shape,
            scatter: Scatter::new(shape.pages),
            steps: steps.map(|(step, _)| step),
            weights: WeightedIndex::new(steps.map(|(_, weight)| weight)).expect("finite weights"),
            index,
            rows,
            scanner: Scanner::new(shape.pages),
            dirty: DirtyPages::new(dirty_pages.clamp(1, MAX_DIRTY_PAGES)),
        }
    }

    pub(super) fn draw(&mut self, rng: &mut impl Rng) -> Access {
        let (op, slot) = loop {
            if let Some(slot) = self.dirty.next_to_write() {
                break (Op::Write, slot);
            }
            match self.steps[rng.sample(&self.weights)] {
                Step::ReadRow => break (Op::Read, self.read_row(rng)),
                Step::ReadIndex => break (Op::Read, FIRST_INDEX_SLOT + self.index.draw(rng)),
                Step::Scan => return self.scanner.draw(rng),
                Step::ReadHotBlock => break (Op::Read, HOT_SLOT),
                Step::UpdateRow => self.dirty.updates_wanted += 1,
                // Splits reach the lower levels, which are most of the pages, and not the root.
                Step::WriteIndex => {
                    break (Op::Write, FIRST_INDEX_SLOT + rng.random_range(0..self.index.count));
                }
            }
        };
        let role = match slot {
            HOT_SLOT => Role::Hot,
            _ if slot < FIRST_INDEX_SLOT + self.index.count => Role::Index,
            _ => Role::Data,
        };
        Access { op, page: self.scatter.page(slot), role }
    }

    fn read_row(&mut self, rng: &mut impl Rng) -> u32 {
        let Shape { node, nodes, .. } = self.shape;
        let foreign = nodes > 1 && rng.random::<f64>() < FOREIGN_SHARE;
        let owner = if foreign { (node + rng.random_range(1..nodes)) % nodes } else { node };
        let first = FIRST_INDEX_SLOT + self.index.count + owner * self.rows.count;
        let slot = first + self.rows.draw(rng);
        self.dirty.offer(slot);
        slot
    }
}

/// The share of row reads expected to miss a cache of the reference size, so that the mix at
/// storage holds for any volume. Such a cache holds a fixed share of the ranks, and under this skew
/// the ranks beyond it weigh a nearly fixed amount, while the weight of all ranks grows.
fn row_miss_ratio(rows: u32) -> f64 {
    /// Measured on a running cluster.
    const UNCACHED_WEIGHT: f64 = 4.9;
    /// The Riemann zeta function at the exponent.
    const ZETA: f64 = -99.423_5;
    let growth = f64::from(rows).powf(1.0 - ZIPF_EXPONENT);
    let total_weight = growth / (1.0 - ZIPF_EXPONENT) + ZETA;
    (UNCACHED_WEIGHT * growth / total_weight).min(1.0)
}

/// Zipf-distributed ranks, from zero.
pub(super) struct Ranks {
    count: u32,
    zipf: Zipf<f64>,
}

impl Ranks {
    pub(super) fn new(count: u32, exponent: f64) -> Self {
        Self { count, zipf: Zipf::new(count.into(), exponent).expect("at least one rank") }
    }

    pub(super) fn draw(&self, rng: &mut impl Rng) -> u32 {
        (rng.sample(self.zipf) as u32).min(self.count) - 1
    }
}

/// Write-back, as an engine does it: an update follows a read of its page, the write comes a
/// little later, and one write covers all updates until then.
struct DirtyPages {
    slots: VecDeque<u32>,
    limit: usize,
    updates_wanted: u64,
}

impl DirtyPages {
    fn new(limit: usize) -> Self {
        Self { slots: VecDeque::with_capacity(limit + 1), limit, updates_wanted: 0 }
    }

    fn offer(&mut self, slot: u32) {
        if self.updates_wanted > 0 && !self.slots.contains(&slot) {
            self.updates_wanted -= 1;
            self.slots.push_back(slot);
        }
    }

    fn next_to_write(&mut self) -> Option<u32> {
        if self.slots.len() > self.limit { self.slots.pop_front() } else { None }
    }
}
