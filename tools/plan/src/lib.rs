//! How much storage RAM pays: replays page accesses offline, and counts the reads that reach flash.
//!
//! onecopy's figures come from the policy and the sharing rules that servers and nodes run. The
//! three baselines exist only here. A replay has no time in it, so each access ends before the next
//! begins, and the same input always gives the same counts.

mod chart;
mod load;
mod model;
mod options;
mod report;

use anyhow::Result;
use rayon::prelude::*;

pub use self::chart::draw;
use self::load::Load;
use self::model::{Belady, Classic, Layout, Onecopy, replay};
pub use self::options::Options;
pub use self::report::{Counts, Report, Row};

/// Replays the load under each policy, for each size of RAM.
pub fn predict(options: &Options) -> Result<Report> {
    let ratio = options.ratio()?;
    let load = Load::new(options)?;
    let cache_blocks = options.cache_blocks(load.nodes, load.blocks.len())?;
    let next_reads = Belady::next_reads(&load);
    let row = |ram_blocks: usize| {
        let held = (ram_blocks as f64 * ratio) as usize;
        let layout = Layout::new(&load, options.servers, cache_blocks, held)?;
        let replays: [&(dyn Fn() -> Counts + Sync); _] = [
            &|| replay(&load, Classic::inclusive(&layout)),
            &|| replay(&load, Classic::demote(&layout)),
            &|| replay(&load, Onecopy::new(&layout)),
            &|| replay(&load, Belady::new(&layout, &next_reads)),
        ];
        let counts: Vec<_> = replays.par_iter().map(|replay| replay()).collect();
        Ok(Row::new(&layout, ram_blocks, counts.try_into().expect("one for each replay")))
    };
    let rows = options.ram_blocks(load.blocks.len())?.into_par_iter().map(row);
    Ok(Report::new(&load, options.servers, cache_blocks, ratio, rows.collect::<Result<_>>()?))
}
