//! What a user can ask of a plan.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::value_parser;
use onecopy_bench::Workload;
use onecopy_bench::pages::Pages;
use onecopy_cluster::parse_size;
use onecopy_cluster::units::{Amount, parse_amount};
use onecopy_server_rules::ram_bytes;
use onecopy_wire::BLOCK_SIZE;

/// The flags of `onecopy plan`.
#[derive(Clone, Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("load").required(true).args(["workload", "trace"]))]
pub struct Options {
    /// The load to generate
    #[arg(long, value_name = "NAME")]
    pub workload: Option<Workload>,
    /// A CSV file of page accesses (node,op,block), plain or xz; - is standard input
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// The size of a workload's data
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "1GiB")]
    #[arg(conflicts_with = "trace")]
    pub size: u64,
    /// The seed of a workload's accesses
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "trace")]
    pub seed: u64,
    /// How many database nodes there are [default: 4, or as in the trace]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1000))]
    pub nodes: Option<u32>,
    /// How many storage servers there are
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(2..=1000))]
    #[arg(default_value_t = 3)]
    pub servers: u32,
    /// Each node's buffer cache, or the share of the data that they hold together
    #[arg(long, value_name = "SIZE|SHARE", value_parser = parse_amount, default_value = "2.56%")]
    pub cache: Amount,
    /// Each server's RAM, or the share of the data that they hold together. Commas part several
    #[arg(long, value_name = "SIZE|SHARE", value_parser = parse_amount, value_delimiter = ',')]
    #[arg(default_value = "0%,2.5%,5%,10%,15%,23%,35%,50%,75%")]
    pub ram: Vec<Amount>,
    /// How many times more blocks compression fits in storage RAM, from 1 to 4 [default: 1]
    #[arg(long, value_name = "R", value_parser = parse_ratio)]
    pub ratio: Option<f64>,
    /// Take that ratio from a sample of this raw image of 8KiB pages
    #[arg(long, value_name = "IMAGE", conflicts_with = "ratio")]
    pub pages: Option<PathBuf>,
    /// The share of the accesses that only warms the caches [default: 20%, or 0% of a trace]
    #[arg(long, value_name = "SHARE", value_parser = parse_amount)]
    pub skip: Option<Amount>,
    /// Also draw the result as an SVG picture
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
}

impl Options {
    pub(crate) fn ratio(&self) -> Result<f64> {
        let Some(image) = &self.pages else { return Ok(self.ratio.unwrap_or(1.0)) };
        let pages = Pages::sample(image)?;
        let taken: usize = pages.blocks().iter().map(ram_bytes).sum();
        Ok(size_of_val(pages.blocks()) as f64 / taken as f64)
    }

    pub(crate) fn cache_blocks(&self, nodes: u32, data: usize) -> Result<usize> {
        blocks_each("--cache", self.cache, nodes, data)
    }

    /// Each server's, in ascending order.
    pub(crate) fn ram_blocks(&self, data: usize) -> Result<Vec<usize>> {
        let blocks = |&amount| blocks_each("--ram", amount, self.servers, data);
        let mut sizes = self.ram.iter().map(blocks).collect::<Result<Vec<_>>>()?;
        sizes.sort_unstable();
        sizes.dedup();
        Ok(sizes)
    }
}

fn parse_ratio(text: &str) -> Result<f64, &'static str> {
    let ratio = text.trim().trim_end_matches('x').parse().ok();
    ratio.filter(|it| (1.0..=4.0).contains(it)).ok_or("write a number from 1 to 4, like 1.8")
}

fn blocks_each(flag: &str, amount: Amount, machines: u32, data: usize) -> Result<usize> {
    match amount {
        Amount::Share(share) => Ok(share.of(data).div_ceil(machines as usize)),
        Amount::Bytes(bytes) if (1..BLOCK_SIZE as u64).contains(&bytes) => {
            bail!("{flag} {bytes}B is less than one block of 8KiB")
        }
        Amount::Bytes(bytes) => Ok(bytes as usize / BLOCK_SIZE),
    }
}
