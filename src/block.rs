//! `read` and `write`: one block, by a database node that lives for one call.

use std::io::{self, Read};

use anyhow::{Context, Result, ensure};
use onecopy_client::{Client, Error, Placement, Volume, WriteOptions};
use onecopy_cluster::{ClusterFile, Refusal};
use onecopy_wire::{BLOCK_SIZE, Version, map};
use serde_json::json;

use crate::global::Global;
use crate::output::{self, write_out};

/// One block of a volume.
#[derive(clap::Args)]
pub struct Target {
    /// The volume's name. `read` and `where` also take a snapshot, as VOLUME@NAME
    pub volume: String,
    /// The block's number, from 0
    pub block: u64,
}

#[derive(clap::Args)]
pub struct WriteFlags {
    #[command(flatten)]
    target: Target,
    /// Write only if the block is at this version, as `where` shows it
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Leave the block in storage RAM, as a database does that writes a page to evict it
    // The next read is then a RAM hit; not measured for this command. Off, as it takes RAM from the
    // databases. Use it to watch a block move. See journal/population.md.
    #[arg(long)]
    evict: bool,
}

/// A node without a cache, which leaves every cached copy where it is.
fn connect(file: &ClusterFile) -> Result<Client> {
    let label = format!("onecopy command, pid {}", std::process::id());
    Ok(Client::connect(file, onecopy_client::Options { cache: 0, label, ..Default::default() })?)
}

pub fn open(file: &ClusterFile, volume: &str) -> Result<Volume> {
    Ok(connect(file)?.volume(volume)?)
}

/// For a volume whose name has been looked up already, and may be another's by now.
pub fn open_again(file: &ClusterFile, record: &map::Volume) -> Result<Volume> {
    match connect(file)?.volume_by_id(record.id) {
        Err(Error::UnknownVolume(_)) => Err(Refusal::VolumeDeleted(record.name.clone()).into()),
        opened => Ok(opened?),
    }
}

pub fn read(target: Target, global: &Global) -> Result<()> {
    let page = open(&global.cluster_file()?, &target.volume)?.scan(target.block)?;
    if !global.json {
        return write_out(&*page);
    }
    let hex: String = page.iter().map(|byte| format!("{byte:02x}")).collect();
    let source = format!("{:?}", page.source()).to_lowercase();
    global.print(&json!({ "version": page.version(), "source": source, "hex": hex }), "")
}

pub fn write(WriteFlags { target, if_version, evict }: WriteFlags, global: &Global) -> Result<()> {
    let (file, bytes) = (global.cluster_file()?, block_from_stdin()?);
    let placement = if evict { Placement::Evict } else { Placement::Uncached };
    let options = WriteOptions { placement, if_version: if_version.map(Version) };
    let version = open(&file, &target.volume)?.write_with(target.block, &bytes, options)?;
    let text = format!("wrote block {} at version {}", target.block, output::version(version));
    global.print(&json!({ "version": version }), text)
}

fn block_from_stdin() -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut enough_to_tell = io::stdin().take(BLOCK_SIZE as u64 + 1);
    enough_to_tell.read_to_end(&mut bytes).context("cannot read standard input")?;
    let got = if bytes.len() > BLOCK_SIZE { "more".into() } else { bytes.len().to_string() };
    ensure!(
        bytes.len() == BLOCK_SIZE,
        "wrong length: a block is exactly {BLOCK_SIZE} bytes, and standard input has {got}; \
         `dd bs={BLOCK_SIZE} count=1 iflag=fullblock conv=sync` pads or cuts it"
    );
    Ok(bytes)
}
