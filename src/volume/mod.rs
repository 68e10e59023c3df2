//! `volume`: making, listing, resizing, copying and deleting volumes.

mod export;
mod import;
mod shrink;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use onecopy_client::{Access, EngineOptions, EngineVolume};
use onecopy_cluster::units::{Amount, UnitError, parse_amount};
use onecopy_cluster::{Control, parse_size};
use onecopy_wire::map::{Share, Volume};
use onecopy_wire::{BLOCK_SIZE, VolumeId};
use serde::Serialize;

use crate::global::Global;
use crate::output::{confirm, is_interactive, remark, size, table};

/// How long a shard may be without a primary that answers. A failover takes 5 s at most.
const PATIENCE: Duration = Duration::from_secs(20);
/// How many blocks an export or an import has in flight.
const BATCH: usize = 512;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a thin volume, which reads as zeros and takes space only as it is written
    Create {
        /// Up to 64 letters, digits, '-', '_' or '.'
        name: String,
        /// Its size, rounded up to whole 8 KiB blocks
        #[arg(long = "size", value_name = "SIZE", value_parser = parse_blocks)]
        blocks: u64,
    },
    /// Show every volume
    List,
    /// Grow or shrink a volume. To finish an interrupted shrink, run it again
    Resize {
        /// The volume
        name: String,
        /// Its new size, rounded up to whole 8 KiB blocks. All past it is discarded
        #[arg(long = "size", value_name = "SIZE", value_parser = parse_blocks)]
        blocks: u64,
        /// At a terminal, do not ask before shrinking
        #[arg(long, short)]
        yes: bool,
    },
    /// Choose whether a volume's evicted blocks land in storage RAM
    VictimCache {
        /// The volume
        name: String,
        /// on or off
        #[arg(action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        #[arg(value_name = "on|off", hide_possible_values = true)]
        on: bool,
    },
    /// Limit how much storage RAM a volume may take, so that it cannot push the others out
    RamLimit {
        /// The volume
        name: String,
        /// A share of storage RAM such as 25%, or a size over all servers. 100% lifts the limit
        #[arg(value_parser = parse_amount)]
        limit: Amount,
    },
    /// Open an exclusively attached volume to every node, after its engine has crashed for good
    Detach {
        /// The volume
        name: String,
        /// Do it even if the engine runs. It stops, and loses what it has not written
        #[arg(long)]
        take_over: bool,
    },
    /// Copy a volume to a raw image. It is consistent only if nothing writes meanwhile
    Export {
        /// The volume
        name: String,
        /// A new file, which will be sparse; a pipe or a device; or - for standard output
        image: PathBuf,
    },
    /// Make a new volume from a raw image, and of its size
    Import {
        /// The new volume's name
        name: String,
        /// A file, a pipe or a device; or - for standard input
        image: PathBuf,
    },
    /// Delete a volume and its data
    Delete {
        /// The volume
        name: String,
        /// At a terminal, do not ask first
        #[arg(long, short)]
        yes: bool,
    },
}

/// A volume, as `--json` shows it.
#[derive(Serialize)]
struct Row<'a> {
    name: &'a str,
    id: VolumeId,
    size: u64,
    blocks: u64,
    victim_cache: bool,
    /// A share from 0 to 1.
    ram_limit: Option<f64>,
    shrinking: bool,
    attached_to: Option<String>,
}

/// The result of an export or an import.
#[derive(Serialize)]
struct Copied<'a> {
    #[serde(flatten)]
    volume: Row<'a>,
    data_blocks: u64,
}

pub fn run(command: Command, global: &Global) -> Result<()> {
    let file = global.cluster_file()?;
    let control = Control::new(&file);
    let (done, volume) = match command {
        Command::List => return list(&control, global),
        Command::Export { name, image } => {
            let volume = control.volume(&name)?;
            let blocks = export::run(&file, &name, &image)?;
            // Anything else may be standard output under another name.
            if image == Path::new("-") || !image.is_file() {
                remark(Copied::of(&volume, blocks).text("exported"));
                return Ok(());
            }
            return Copied::of(&volume, blocks).print("exported", global);
        }
        Command::Import { name, image } => {
            let blocks = import::run(&file, &control, &name, &image)?;
            return Copied::of(&control.volume(&name)?, blocks).print("imported", global);
        }
        Command::Create { name, blocks } => ("created", control.create_volume(&name, blocks)?),
        Command::VictimCache { name, on } => ("changed", control.set_victim_cache(&name, on)?),
        Command::RamLimit { name, limit } => {
            let limit = limit.share_of(file.ram.saturating_mul(file.servers.len() as u64));
            let limit = (limit != Share::WHOLE).then_some(limit);
            ("changed", control.set_ram_limit(&name, limit)?)
        }
        Command::Resize { name, blocks, yes } => {
            if !yes && is_interactive() && blocks < control.volume(&name)?.blocks {
                confirm(&format!("Discard all of {name} past its first {}?", size(blocks)))?;
            }
            let resized = control.resize_volume(&name, blocks)?;
            ("resized", shrink::finish(&file, &control, resized)?)
        }
        Command::Detach { name, take_over } => {
            // Only an attachment that has started knows that no older one trusts its buffers.
            if control.volume(&name)?.attachment.is_some() {
                let access = if take_over { Access::TakeOver } else { Access::Exclusive };
                let options = EngineOptions { access, ..EngineOptions::default() };
                EngineVolume::open(&file, &name, options)?.detach()?;
            }
            ("detached", control.volume(&name)?)
        }
        Command::Delete { name, yes } => {
            if !yes && is_interactive() {
                confirm(&format!("Delete {} and all its data?", control.volume(&name)?.name))?;
            }
            ("deleted", control.delete_volume(&name)?)
        }
    };
    let Volume { name, blocks, .. } = &volume;
    let (size, cache) = (size(*blocks), victim_cache(&volume));
    let unit = if *blocks == 1 { "block" } else { "blocks" };
    let text = format!("{done} {name}: {size}, {blocks} {unit}, victim cache {cache}");
    global.print(&Row::of(&volume), text)
}

fn list(control: &Control, global: &Global) -> Result<()> {
    let mut volumes = Vec::from_iter(control.volumes()?.by_id.into_values());
    volumes.sort_by(|a, b| a.name.cmp(&b.name));
    let cells = volumes.iter().map(|volume| {
        let size = size(volume.blocks) + if volume.shrinking { " (shrinking)" } else { "" };
        let cache = victim_cache(volume);
        let name =
            volume.name.clone() + if volume.attachment.is_some() { " (attached)" } else { "" };
        [name, volume.id.to_string(), size, volume.blocks.to_string(), cache]
    });
    let text = match volumes.len() {
        0 => "no volumes; make one with `onecopy volume create NAME --size SIZE`".into(),
        _ => table(["name", "id", "size", "blocks", "victim cache"], 1, cells),
    };
    global.print(&Vec::from_iter(volumes.iter().map(Row::of)), text)
}

/// Counts the bytes of so many blocks, if standard error is a terminal.
fn progress(blocks: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match blocks {
        Some(blocks) => (
            ProgressBar::new(blocks * BLOCK_SIZE as u64),
            "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left",
        ),
        None => (ProgressBar::no_length(), "{bytes}, {bytes_per_sec}"),
    };
    Ok(bar
        .with_style(ProgressStyle::with_template(template)?)
        .with_finish(ProgressFinish::AndClear))
}

fn parse_blocks(text: &str) -> Result<u64, UnitError> {
    Ok(parse_size(text)?.div_ceil(BLOCK_SIZE as u64))
}

fn victim_cache(volume: &Volume) -> String {
    match (volume.victim_cache, volume.ram_limit) {
        (false, _) => "off".into(),
        (true, None) => "on".into(),
        (true, Some(limit)) => format!("on, up to {limit} of RAM"),
    }
}

impl<'a> Row<'a> {
    fn of(volume: &'a Volume) -> Self {
        let &Volume { id, ref name, blocks, victim_cache, ram_limit, shrinking, .. } = volume;
        let attached_to = volume.attachment.map(|it| it.node.to_string());
        let ram_limit = ram_limit.map(Share::fraction);
        Self {
            name,
            id,
            size: blocks * BLOCK_SIZE as u64,
            blocks,
            victim_cache,
            ram_limit,
            shrinking,
            attached_to,
        }
    }
}

impl<'a> Copied<'a> {
    fn of(volume: &'a Volume, data_blocks: u64) -> Self {
        Self { volume: Row::of(volume), data_blocks }
    }

    fn text(&self, done: &str) -> String {
        let Row { name, blocks, .. } = self.volume;
        format!("{done} {name}: {}, of which {} is data", size(blocks), size(self.data_blocks))
    }

    fn print(&self, done: &str, global: &Global) -> Result<()> {
        global.print(self, self.text(done))
    }
}
