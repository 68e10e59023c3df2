//! What a plan found, as `--json` shows it.

use onecopy_wire::BLOCK_SIZE;
use onecopy_wire::session::Source;
use serde::Serialize;

use crate::load::Load;
use crate::model::Layout;

/// The result of a plan.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The workload or the trace.
    pub load: String,
    /// How many accesses were counted.
    pub accesses: usize,
    /// How many before them only warmed the caches.
    pub skipped: usize,
    /// The bytes of the workload's data, or of the blocks that the trace touches.
    pub data: u64,
    /// Database nodes.
    pub nodes: u32,
    /// Each node's cache, in bytes.
    pub cache: u64,
    /// Storage servers.
    pub servers: u32,
    /// How many blocks storage RAM holds in the room of one, under every policy.
    pub ratio: f64,
    /// One for each size of RAM, the smallest first.
    pub rows: Vec<Row>,
}

/// What the policies make of one size of RAM.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Row {
    /// Each server's RAM, in bytes.
    pub ram: u64,
    /// All servers' RAM, as a share of the data.
    pub ram_share: f64,
    /// Storage RAM keeps what is read, as most storage does.
    pub inclusive_lru: Counts,
    /// Storage RAM keeps what the nodes evict, by LRU.
    pub demote: Counts,
    /// The production policy.
    pub onecopy: Counts,
    /// The fewest flash reads that knowing the future allows. All its hits count as local.
    pub belady: Counts,
}

/// Where reads were answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Counts {
    /// In the node's own cache.
    pub local_hits: u64,
    /// In storage RAM.
    pub ram_hits: u64,
    /// In another node's cache.
    pub peer_hits: u64,
    /// On flash.
    pub flash_reads: u64,
    /// Flash reads for 1,000 accesses.
    pub flash_per_1000_accesses: f64,
    /// Flash reads as a share of the reads that missed the node's cache.
    pub flash_share: f64,
    /// What the reads among 1,000 accesses wait, at [`Self::WAITS_US`].
    pub wait_us_per_1000_accesses: f64,
}

impl Counts {
    /// The waits assumed for storage RAM, a peer and flash.
    pub const WAITS_US: [u64; 3] = [100, 200, 250];

    pub(crate) fn add(&mut self, source: Source) {
        *match source {
            Source::Local => &mut self.local_hits,
            Source::Ram => &mut self.ram_hits,
            Source::Peer => &mut self.peer_hits,
            Source::Flash | Source::Ahead => &mut self.flash_reads,
        } += 1;
    }

    /// Works out the rates from the counts.
    pub(crate) fn rate(self, accesses: usize) -> Self {
        let misses = [self.ram_hits, self.peer_hits, self.flash_reads];
        let wait: u64 = misses.iter().zip(Self::WAITS_US).map(|(count, wait)| count * wait).sum();
        let per_1000 = |total: u64| total as f64 * 1000.0 / accesses as f64;
        Self {
            flash_per_1000_accesses: per_1000(self.flash_reads),
            flash_share: self.flash_reads as f64 / misses.iter().sum::<u64>().max(1) as f64,
            wait_us_per_1000_accesses: per_1000(wait),
            ..self
        }
    }
}

impl Row {
    /// What people call the policies, in the order of [`Self::counts`].
    pub const POLICIES: [&str; 4] = ["inclusive LRU", "DEMOTE", "onecopy", "Belady"];

    pub(crate) fn new(layout: &Layout<'_>, ram_blocks: usize, counts: [Counts; 4]) -> Self {
        let [inclusive_lru, demote, onecopy, belady] = counts;
        let ram_share = (ram_blocks * layout.servers) as f64 / layout.blocks.len() as f64;
        Self { ram: bytes(ram_blocks), ram_share, inclusive_lru, demote, onecopy, belady }
    }

    /// Each policy's counts.
    pub fn counts(&self) -> [Counts; 4] {
        [self.inclusive_lru, self.demote, self.onecopy, self.belady]
    }
}

impl Report {
    pub(crate) fn new(
        load: &Load,
        servers: u32,
        cache_blocks: usize,
        ratio: f64,
        rows: Vec<Row>,
    ) -> Self {
        Self {
            load: load.name.clone(),
            accesses: load.accesses.len() - load.skipped,
            skipped: load.skipped,
            data: bytes(load.blocks.len()),
            nodes: load.nodes,
            cache: bytes(cache_blocks),
            servers,
            ratio,
            rows,
        }
    }
}

fn bytes(blocks: usize) -> u64 {
    (blocks * BLOCK_SIZE) as u64
}
