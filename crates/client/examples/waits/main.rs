//! Times the library's calls against a running cluster, in a volume that it makes and deletes.
//!
//! `cargo run --release -p onecopy-client --example waits -- DIR/cluster.toml [hits|misses]`

mod hits;
mod misses;

use std::env;

use anyhow::{Context, Result, bail};
use onecopy_client::{BLOCK_SIZE, Client, ClusterFile, Options, Placement, Volume};
use onecopy_cluster::Control;

const BLOCKS: u64 = 4096;

struct Scratch {
    file: ClusterFile,
    name: String,
}

impl Scratch {
    /// The volume, through a new node.
    fn open(&self, options: Options) -> Result<Volume> {
        Ok(Client::connect(&self.file, options)?.volume(&self.name)?)
    }

    /// Leaves every block in storage RAM.
    fn fill(&self) -> Result<()> {
        let writes = (0..BLOCKS).map(|block| (block, &[1; BLOCK_SIZE][..]));
        self.open(Options::default())?.write_many(writes, Placement::Evict)?;
        Ok(())
    }
}

fn main() -> Result<()> {
    let path = env::args().nth(1).context("give the cluster file, then `hits` or `misses`")?;
    let measure = match env::args().nth(2).as_deref() {
        None | Some("hits") => hits::measure,
        Some("misses") => misses::measure,
        Some(other) => bail!("{other:?} is neither `hits` nor `misses`"),
    };
    let file = ClusterFile::load(path)?;
    let control = Control::new(&file);
    let scratch = Scratch { file, name: format!("waits-{}", std::process::id()) };
    let created = control.create_volume(&scratch.name, BLOCKS)?;
    let measured = measure(&scratch);
    control.delete_volume(&created)?;
    measured
}
