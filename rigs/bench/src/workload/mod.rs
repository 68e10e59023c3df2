//! Generated streams of page accesses.
//!
//! A stream is a function of the workload, the seed, the node, the number of nodes and the number
//! of pages. It never learns what the system answered, and it does no I/O.

mod blend;
mod larkspur;
mod recipes;
mod scatter;

use std::fmt;

use clap::ValueEnum;
use onecopy_wire::block::mix;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use self::blend::Blend;
use self::larkspur::{Larkspur, Mix};
use self::scatter::Scatter;
use crate::access::{Access, Op};

/// The share of Larkspur's data that its database caches hold together.
pub const CACHE_RATIO: f64 = 0.0256;
/// The share of Larkspur's data that its storage RAM holds.
pub const RAM_RATIO: f64 = 0.23;
/// The fewest pages that a workload needs for each node.
pub const MIN_PAGES_PER_NODE: u32 = 16;

const SCAN_RUN_PAGES: u32 = 64;

/// A generated load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Workload {
    /// The reference load: 10 storage reads to 5 evictions to 1 write
    Larkspur,
    /// Larkspur with 2 storage reads to a write
    WriteHeavy,
    /// Larkspur, plus one block that all nodes read and that makes a fifth of all reads
    HotBlock,
    /// Only sequential scans, which cache nothing
    Scan,
    /// Each node cycles through its own pages, so that every miss is a hit in storage RAM
    RamHits,
    /// Two of three reads go to a large index that all nodes share
    SharedIndex,
    /// Three tenants on each node: one with a small hot set, one with a broad one, one with none
    Tenants,
    /// Skewed reads, and bursts of table scans that are not marked as scans
    TableScans,
    /// Skewed reads beside a loop over 35% of the pages
    Loop,
    /// A hot set that slides through the volume
    Drift,
    /// Skewed reads, and bursts of writes to pages that nobody reads
    WriteBursts,
    /// Hot sets that jump elsewhere without warning
    Shifts,
    /// Rows that are busy for a while and then forgotten, a shared catalogue and a log
    Orders,
    /// Three loops of different lengths beside shared lookups
    Joins,
    /// Slowly drifting reads and writes, interrupted by batch jobs
    NightBatch,
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().map_or(Ok(()), |value| f.write_str(value.get_name()))
    }
}

/// Which stream of a workload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    /// The same for all nodes of a run.
    pub seed: u64,
    /// This node, from zero.
    pub node: u32,
    /// How many nodes share the pages.
    pub nodes: u32,
    /// At least [`MIN_PAGES_PER_NODE`] for each node.
    pub pages: u32,
}

/// One node's endless stream of accesses.
pub struct Generator {
    rng: Xoshiro256PlusPlus,
    pattern: Pattern,
}

enum Pattern {
    Larkspur(Box<Larkspur>),
    Blend(Blend),
    Scan(Scanner),
    Cycle { scatter: Scatter, first: u32, length: u32, next: u32 },
}

impl Generator {
    /// # Panics
    /// If `shape` has too few pages for its nodes.
    pub fn new(workload: Workload, shape: Shape) -> Self {
        assert!(shape.node < shape.nodes && shape.pages / shape.nodes >= MIN_PAGES_PER_NODE);
        let larkspur = |mix| Pattern::Larkspur(Box::new(Larkspur::new(mix, shape)));
        let blend = |strands| Pattern::Blend(Blend::new(strands, shape));
        let pattern = match workload {
            Workload::Larkspur => larkspur(Mix::LARKSPUR),
            Workload::WriteHeavy => larkspur(Mix::WRITE_HEAVY),
            Workload::HotBlock => larkspur(Mix::HOT_BLOCK),
            Workload::Scan => Pattern::Scan(Scanner::new(shape.pages)),
            Workload::RamHits => {
                let (scatter, length) = (Scatter::new(shape.pages), shape.pages / shape.nodes);
                Pattern::Cycle { scatter, first: shape.node * length, length, next: 0 }
            }
            Workload::SharedIndex => blend(recipes::shared_index()),
            Workload::Tenants => blend(recipes::tenants()),
            Workload::TableScans => blend(recipes::table_scans()),
            Workload::Loop => blend(recipes::one_loop()),
            Workload::Drift => blend(recipes::drift()),
            Workload::WriteBursts => blend(recipes::write_bursts()),
            Workload::Shifts => blend(recipes::shifts()),
            Workload::Orders => blend(recipes::orders()),
            Workload::Joins => blend(recipes::joins()),
            Workload::NightBatch => blend(recipes::night_batch()),
        };
        let rng = Xoshiro256PlusPlus::seed_from_u64(mix(shape.seed) ^ u64::from(shape.node));
        Self { rng, pattern }
    }

    /// The next access.
    pub fn draw(&mut self) -> Access {
        match &mut self.pattern {
            Pattern::Larkspur(larkspur) => larkspur.draw(&mut self.rng),
            Pattern::Blend(blend) => blend.draw(&mut self.rng),
            Pattern::Scan(scanner) => scanner.draw(&mut self.rng),
            Pattern::Cycle { scatter, first, length, next } => {
                *next = (*next + 1) % *length;
                Access::data(Op::Read, scatter.page(*first + *next))
            }
        }
    }
}

/// Runs of consecutive pages, each from a random start.
struct Scanner {
    pages: u32,
    page: u32,
    left: u32,
}

impl Scanner {
    fn new(pages: u32) -> Self {
        Self { pages, page: 0, left: 0 }
    }

    fn draw(&mut self, rng: &mut impl Rng) -> Access {
        if self.left == 0 {
            (self.page, self.left) = (rng.random_range(0..self.pages), SCAN_RUN_PAGES);
        }
        (self.page, self.left) = ((self.page + 1) % self.pages, self.left - 1);
        Access::data(Op::Scan, self.page)
    }
}

#[cfg(test)]
mod tests;
