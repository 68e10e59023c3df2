//! The accesses to replay, from a trace or a workload.

use anyhow::{Context, Result, bail, ensure};
use onecopy_bench::Workload;
use onecopy_bench::access::Access;
use onecopy_bench::trace::Trace;
use onecopy_bench::workload::{Generator, MIN_PAGES_PER_NODE, Shape};
use onecopy_cluster::format_size;
use onecopy_cluster::units::Amount;
use onecopy_wire::BLOCK_SIZE;

use crate::Options;

const DEFAULT_NODES: u32 = 4;
const ACCESSES_PER_PAGE: usize = 20;
/// A workload's accesses are held in memory, and this many pages take about 3 GB.
const MAX_PAGES: u64 = 1 << 23;

pub(crate) struct Load {
    /// The workload's name, or the trace's.
    pub name: String,
    pub accesses: Vec<(u32, Access)>,
    pub nodes: u32,
    /// The block that each page stands for.
    pub blocks: Vec<u64>,
    /// How many accesses only warm the caches.
    pub skipped: usize,
}

impl Load {
    pub fn new(options: &Options) -> Result<Self> {
        let (name, trace, usual_skip) = match &options.trace {
            Some(path) => {
                let name = path.file_name().unwrap_or_default().to_string_lossy();
                (name.escape_debug().to_string(), Trace::open(path)?, 0)
            }
            None => {
                let workload = options.workload.context("give --workload or --trace")?;
                let trace = generate(workload, options)?;
                let skip = trace.accesses.len() / 5;
                (workload.to_string(), trace, skip)
            }
        };
        let nodes = trace.replaying_nodes(options.nodes)?;
        let Trace { mut accesses, blocks, .. } = trace;
        accesses.iter_mut().for_each(|(node, _)| *node %= nodes);
        let skipped = match options.skip {
            None => usual_skip,
            Some(Amount::Share(share)) => share.of(accesses.len()),
            Some(Amount::Bytes(0)) => 0,
            Some(Amount::Bytes(_)) => bail!("--skip is a share of the accesses, like 20%"),
        };
        ensure!(skipped < accesses.len(), "--skip leaves no access to count; try 20%");
        Ok(Self { name, accesses, nodes, blocks, skipped })
    }
}

/// The nodes take turns.
fn generate(workload: Workload, options: &Options) -> Result<Trace> {
    let (nodes, pages) = (options.nodes.unwrap_or(DEFAULT_NODES), options.size / BLOCK_SIZE as u64);
    let allowed = [u64::from(nodes * MIN_PAGES_PER_NODE), MAX_PAGES];
    let [least, most] = allowed.map(|pages| format_size(pages * BLOCK_SIZE as u64));
    ensure!(
        (allowed[0]..=allowed[1]).contains(&pages),
        "give a --size from {least} to {most}; only the caches' shares of it matter"
    );
    let shape = |node| Shape { seed: options.seed, node, nodes, pages: pages as u32 };
    let mut streams: Vec<_> =
        (0..nodes).map(|node| Generator::new(workload, shape(node))).collect();
    let turns = (0..nodes).cycle().take(pages as usize * ACCESSES_PER_PAGE);
    let accesses = turns.map(|node| (node, streams[node as usize].draw())).collect();
    Ok(Trace { accesses, nodes, blocks: (0..pages).collect() })
}
