//! Times the library's calls against a running cluster, in a volume that it makes and deletes.
//!
//! `cargo run --release -p onecopy-client --example waits -- DIR/cluster.toml hits|misses|hot|runs [ROW...]`
//!
//! A row of `misses` is a kind of call and a number of threads, such as `queue:16`, and perhaps
//! settings: `blocking:64,lanes=1,poll=50,background`.

mod hits;
mod hot;
mod loads;
mod misses;
mod runs;

use std::env;

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{BLOCK_SIZE, Block, Client, ClusterFile, Options, Placement, Volume};
use onecopy_cluster::Control;
use onecopy_os::random;
use onecopy_wire::block::mix;

/// Eight times the default cache. Storage RAM should hold them all.
const BLOCKS: u64 = 65_536;

struct Scratch {
    file: ClusterFile,
    name: String,
    /// Makes the bytes, and which blocks are hot, differ from run to run.
    salt: u64,
}

impl Scratch {
    /// The volume, through a new node.
    fn open(&self, options: Options) -> Result<Volume> {
        Ok(Client::connect(&self.file, options)?.volume(&self.name)?)
    }

    /// Leaves the first blocks in storage RAM.
    fn fill(&self, count: u64) -> Result<()> {
        self.fill_to(count, Placement::Evict)
    }

    fn fill_to(&self, count: u64, placement: Placement) -> Result<()> {
        let volume = self.open(Options::default())?;
        for first in (0..count).step_by(256) {
            let bytes = |block| self.stamp(block).repeat(BLOCK_SIZE / 8);
            let blocks = Vec::from_iter((first..first + 256).map(|block| (block, bytes(block))));
            volume.write_many(blocks.iter().map(|(at, it)| (*at, &it[..])), placement)?;
        }
        Ok(())
    }

    fn stamp(&self, block: u64) -> [u8; 8] {
        mix(block ^ self.salt).to_le_bytes()
    }

    /// The library has checked the bytes between.
    fn check(&self, block: u64, bytes: &Block) -> Result<()> {
        let stamp = self.stamp(block);
        ensure!(bytes.starts_with(&stamp) && bytes.ends_with(&stamp), "block {block} is wrong");
        Ok(())
    }
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let path = arguments
        .first()
        .context("give the cluster file, then `hits`, `misses`, `hot` or `runs`")?;
    let measure = match arguments.get(1).map(String::as_str) {
        None | Some("hits") => hits::measure,
        Some("misses") => misses::measure,
        Some("hot") => hot::measure,
        Some("runs") => runs::measure,
        Some(other) => bail!("{other:?} is not `hits`, `misses`, `hot` or `runs`"),
    };
    let file = ClusterFile::load(path)?;
    let control = Control::new(&file);
    let name = format!("waits-{}", std::process::id());
    let scratch = Scratch { file, name, salt: random::number() };
    let created = control.create_volume(&scratch.name, BLOCKS)?;
    let measured = measure(&scratch, arguments.get(2..).unwrap_or_default());
    control.delete_volume(&created)?;
    measured
}
