//! Turns what the user asked for, and the cluster's size, into every setting of a run.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use onecopy_cluster::format_size;
use onecopy_launch::cores::SERVERS_PER_NODE;
use onecopy_wire::BLOCK_SIZE;

use crate::options::{MAX_NODES, Options};
use crate::orders::{Pace, Phase, Script};
use crate::trace::Trace;
use crate::workload::{CACHE_RATIO, MIN_PAGES_PER_NODE, RAM_RATIO, Shape, Workload};

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// One node alone would share no block with anyone.
const MIN_DEFAULT_NODES: u32 = 2;
const DEFAULT_DEPTH: u32 = 16;
const DEFAULT_DURATION: Duration = Duration::from_secs(10);
/// The share of storage RAM that `ram-hits` fills. Servers get unequal parts of a volume.
const RAM_HITS_FILL: f64 = 0.5;
/// Requests in flight overtake each other, which must stay a small matter to a replay's cache.
const REPLAY_FRAMES_PER_REQUEST: u64 = 64;
/// With this many accesses for each page, Larkspur evicts four times what storage RAM holds.
const TURNOVER_ACCESSES_PER_PAGE: u64 = 4;
const TURNOVER_DEPTH: u32 = 64;
const TURNOVER_LIMIT: Duration = Duration::from_secs(30);

/// Where the accesses come from.
pub(crate) enum Load {
    Generated(Workload),
    Replay(Trace),
}

/// The cluster, as far as defaults depend on it.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    pub servers: u32,
    pub ram_blocks: u64,
}

/// Every setting of a run.
pub(crate) struct Plan {
    load: Load,
    pub cluster: Capacity,
    pub seed: u64,
    pub nodes: u32,
    /// The threads that make each node's accesses.
    pub threads: u32,
    pub volume_blocks: u64,
    /// How many of the volume's blocks are filled and used.
    pub pages: u32,
    /// At each node.
    pub cache_blocks: u64,
    /// What runs between the fill and the measurement.
    pub warmups: Vec<Phase>,
    pub measured: Phase,
    /// Replaces the pace of `measured`: see [`crate::orders::Order::RunAtShare`].
    pub share: Option<f64>,
}

impl Plan {
    pub fn new(options: &Options, load: Load, cluster: Capacity) -> Result<Self> {
        let usual_nodes = (cluster.servers / SERVERS_PER_NODE).clamp(MIN_DEFAULT_NODES, MAX_NODES);
        let nodes = match &load {
            Load::Generated(_) => options.nodes.unwrap_or(usual_nodes),
            Load::Replay(trace) => trace.replaying_nodes(options.nodes)?,
        };
        let threads = options.lanes.unwrap_or(1);
        let asked_blocks = options.size.map(|bytes| bytes / BLOCK_BYTES);
        let (volume_blocks, pages) = match &load {
            Load::Generated(workload) => generated_size(asked_blocks, *workload, nodes, cluster)?,
            Load::Replay(trace) => replay_size(asked_blocks, trace)?,
        };
        let cache_blocks = match options.cache {
            Some(bytes @ 1..BLOCK_BYTES) => {
                bail!("--cache {bytes}B is less than one block; write it with a unit, like 64MiB")
            }
            Some(bytes) => bytes / BLOCK_BYTES,
            None => (f64::from(pages) * CACHE_RATIO / f64::from(nodes)).ceil() as u64,
        };
        let (warmups, measured) = match load {
            Load::Generated(workload) => {
                let pace = pace(options, nodes, DEFAULT_DEPTH);
                let duration = options.duration.unwrap_or(DEFAULT_DURATION);
                ensure!(!duration.is_zero(), "--duration 0 measures nothing; try 10s");
                let has_no_rate = options.share.is_some() && options.warmup == Some(Duration::ZERO);
                ensure!(!has_no_rate, "--share takes its rate from the --warmup; try 10s");
                if let Pace::Depth(depth) = pace {
                    ensure!(
                        depth >= threads,
                        "{threads} --lanes need a --depth of {threads} or more"
                    );
                }
                (warmups(options, workload, pace, pages / nodes), Phase::timed(pace, duration))
            }
            Load::Replay(_) => {
                let depth =
                    (cache_blocks / REPLAY_FRAMES_PER_REQUEST).clamp(1, DEFAULT_DEPTH.into());
                (Vec::new(), Phase::timed(pace(options, 1, depth as u32), Duration::MAX))
            }
        };
        let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
        Ok(Self {
            load,
            cluster,
            seed,
            nodes,
            threads,
            volume_blocks,
            pages,
            cache_blocks,
            warmups,
            measured,
            share: options.share,
        })
    }

    pub fn shape(&self, node: u32) -> Shape {
        Shape { seed: self.seed, node, nodes: self.nodes, pages: self.pages }
    }

    /// A trace with more nodes than the run is folded onto them.
    pub fn script(&self, node: u32) -> Script {
        match &self.load {
            Load::Generated(workload) => Script::Generated(*workload),
            Load::Replay(trace) => {
                let own =
                    (0..).zip(&trace.accesses).filter(|(_, line)| line.0 % self.nodes == node);
                let accesses = own.map(|(position, line)| (position, line.1)).collect();
                Script::Replay { blocks: trace.blocks.clone(), accesses }
            }
        }
    }

    /// The most accesses that all nodes together make in a phase.
    pub fn accesses_in(&self, phase: Phase) -> u64 {
        match &self.load {
            Load::Generated(_) => phase.accesses.saturating_mul(self.nodes.into()),
            Load::Replay(trace) => trace.accesses.len() as u64,
        }
    }
}

fn generated_size(
    asked_blocks: Option<u64>,
    workload: Workload,
    nodes: u32,
    cluster: Capacity,
) -> Result<(u64, u32)> {
    let least = u64::from(nodes * MIN_PAGES_PER_NODE);
    let pages_per_slot =
        if workload == Workload::RamHits { RAM_HITS_FILL } else { 1.0 / RAM_RATIO };
    let blocks =
        asked_blocks.unwrap_or(least.max((cluster.ram_blocks as f64 * pages_per_slot) as u64));
    let least_size = format_size(least * BLOCK_BYTES);
    ensure!(blocks >= least, "--size is too small for {nodes} nodes; give at least {least_size}");
    let pages = u32::try_from(blocks).ok();
    Ok((blocks, pages.context("bench fills its whole volume; give a --size under 32TiB")?))
}

fn replay_size(asked_blocks: Option<u64>, trace: &Trace) -> Result<(u64, u32)> {
    let last = trace.blocks.last().copied().unwrap_or_default();
    let blocks = asked_blocks.unwrap_or(last + 1);
    ensure!(last < blocks, "the trace reaches block {last}, past --size; raise it or leave it out");
    Ok((blocks, trace.blocks.len() as u32))
}

/// A rate is split between the schedules: one for each node, or one for a whole replay.
fn pace(options: &Options, schedules: u32, default_depth: u32) -> Pace {
    match (options.rate, options.access_rate) {
        (Some(rate), _) => Pace::StorageReads(rate / f64::from(schedules)),
        (None, Some(rate)) => Pace::Accesses(rate / f64::from(schedules)),
        (None, None) => Pace::Depth(options.depth.unwrap_or(default_depth)),
    }
}

fn warmups(options: &Options, workload: Workload, pace: Pace, pages_per_node: u32) -> Vec<Phase> {
    let flat_out = |accesses_per_page, duration| Phase {
        pace: Pace::Depth(TURNOVER_DEPTH),
        accesses: accesses_per_page * u64::from(pages_per_node),
        duration,
    };
    let turnover = match (workload, options.warmup) {
        // Until a node has been round its pages once, they are not in storage RAM.
        (Workload::RamHits, _) => Some(flat_out(1, Duration::MAX)),
        (Workload::Scan, _) | (_, Some(_)) => None,
        (_, None) => Some(flat_out(TURNOVER_ACCESSES_PER_PAGE, TURNOVER_LIMIT)),
    };
    turnover.into_iter().chain(options.warmup.map(|time| Phase::timed(pace, time))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: Capacity = Capacity { servers: 36, ram_blocks: 230_000 };

    fn larkspur(options: &Options) -> Result<Plan> {
        Plan::new(options, Load::Generated(Workload::Larkspur), CLUSTER)
    }

    #[test]
    fn defaults_keep_larkspurs_ratios() {
        let plan = larkspur(&Options { rate: Some(600_000.0), ..Options::default() }).unwrap();
        assert_eq!((plan.nodes, plan.cache_blocks), (12, 25_600u64.div_ceil(12)));
        assert!(plan.pages.abs_diff(1_000_000) <= 1);
        assert_eq!(plan.measured.pace, Pace::StorageReads(50_000.0));
    }

    #[test]
    fn a_setting_that_cannot_work_names_its_flag() {
        let none = Options::default;
        let cases = [
            ("--size", Options { size: Some(64), ..none() }),
            ("--size", Options { size: Some(1 << 50), ..none() }),
            ("--cache", Options { cache: Some(64), ..none() }),
            ("--warmup", Options { share: Some(0.8), warmup: Some(Duration::ZERO), ..none() }),
            ("--duration", Options { duration: Some(Duration::ZERO), ..none() }),
        ];
        for (flag, options) in cases {
            let error = larkspur(&options).err().expect(flag).to_string();
            assert!(error.contains(flag), "{error}");
        }
    }

    #[test]
    fn a_replay_fills_only_the_blocks_that_it_touches() {
        let load = || Load::Replay(Trace::read(&b"node,op,block\n0,R,5\n1,W,999999"[..]).unwrap());
        let plan = Plan::new(&Options::default(), load(), CLUSTER).unwrap();
        assert_eq!((plan.nodes, plan.volume_blocks, plan.pages), (2, 1_000_000, 2));
        let small = Options { size: Some(1 << 20), ..Options::default() };
        assert!(Plan::new(&small, load(), CLUSTER).is_err());
    }
}
