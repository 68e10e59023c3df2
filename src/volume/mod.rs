//! `volume`: making, listing, resizing, copying and deleting volumes.

mod backup;
mod clone;
mod delete;
mod destination;
mod export;
mod import;
mod lost_mark;
pub mod older_libraries;
mod raw;
mod replicate;
mod rewriter;
pub mod rollback;
mod room;
mod show;
mod shrink;
mod source;
mod sqlite_shrink;
mod stream;
mod verify;

use std::iter;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use onecopy_auth::Right;
use onecopy_client::{Access, EngineOptions, EngineVolume, Error, Failure, Page, Request};
use onecopy_cluster::units::{Amount, UnitError, parse_amount};
use onecopy_cluster::{ClusterFile, Control, Refusal, parse_size};
use onecopy_wire::map::{ClusterMap, Share, Volume, Volumes};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, VolumeId};

pub use self::show::date;
use crate::global::Global;
use crate::output::{confirm, size};
use crate::snapshot;

/// How long a shard may be without a primary that answers. A failover takes 5 s at most.
const PRIMARY_TIMEOUT: Duration = Duration::from_secs(20);
/// How many blocks an export or an import has in flight.
const BATCH: usize = 512;

/// Some blocks of an image, in rising order, and their bytes.
struct Batch {
    blocks: Vec<u64>,
    bytes: Vec<u8>,
}

impl Batch {
    fn iter(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.blocks.iter().copied().zip(self.bytes.chunks(BLOCK_SIZE))
    }

    fn retain(&mut self, is_wanted: impl Fn(u64) -> bool) {
        if !self.blocks.iter().copied().all(&is_wanted) {
            let wanted = self.iter().filter(|it| is_wanted(it.0));
            let (blocks, bytes): (_, Vec<_>) = wanted.unzip();
            *self = Self { blocks, bytes: bytes.concat() };
        }
    }

    /// The block after the last.
    fn end(&self) -> u64 {
        self.blocks.last().map_or(0, |last| last + 1)
    }
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a thin volume, which reads as zeros and takes space only as it is written
    Create {
        /// Up to 64 letters, digits, '-', '_' or '.'
        name: String,
        /// Its size, rounded up to whole 8 KiB blocks
        #[arg(long = "size", value_name = "SIZE", value_parser = parse_blocks)]
        blocks: u64,
        #[command(flatten)]
        compression: CompressionFlags,
    },
    /// Make a volume that begins as a snapshot is, and takes space only as it is written
    Clone {
        /// The snapshot. It cannot be deleted until the clone is flattened or deleted
        #[arg(value_name = "VOLUME@NAME", value_parser = snapshot::parse_name)]
        snapshot: snapshot::Name,
        /// What to call the new volume
        #[arg(value_name = "NEW")]
        name: String,
    },
    /// Give a clone its own copy of its snapshot's blocks, while it is in use. To finish an
    /// interrupted one, run it again
    Flatten {
        /// The clone
        name: String,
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
        /// Shrink without asking. With no terminal, a shrink needs this
        // Lets a script go on; no gain was measured. Off, as a forgotten unit once emptied a
        // volume. Give it only where data is meant to go. See
        // journal/bugs/137-destroying-without-a-terminal.md.
        #[arg(long, short)]
        yes: bool,
    },
    /// Choose whether a volume's evicted blocks land in storage RAM
    // `off` leaves all RAM to the other volumes. It is not the default, as a miss then took 322 µs
    // against 171. Use it for a volume that is read once. See journal/baseline.md.
    VictimCache {
        /// The volume
        name: String,
        /// on or off
        #[arg(action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        #[arg(value_name = "on|off", hide_possible_values = true)]
        on: bool,
    },
    /// Choose whether a volume's blocks may be compressed in storage RAM
    Compression {
        /// The volume
        name: String,
        /// on or off
        #[arg(action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        #[arg(value_name = "on|off", hide_possible_values = true)]
        on: bool,
    },
    /// Limit how much storage RAM a volume may take, so that it cannot push the others out
    // Keeps RAM for the other volumes; their gain was not measured. Off, as the policy then cannot
    // give it to the blocks with the most hits. Set it for a clone or a volume of reports. See
    // journal/replacement-policy.md and journal/ram-between-lanes.md.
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
        // Frees a volume whose engine cannot be stopped; no gain was measured. Off, as it ends a
        // running database. Use it if that host is out of reach. See
        // journal/exclusive-attachment.md.
        #[arg(long)]
        take_over: bool,
    },
    /// Let exclusive NBD gateways serve any client again. First end every client that lost its
    /// gateway before another host had the volume
    ForgetClients {
        /// The volume
        name: String,
        /// Go ahead without asking. With no terminal, it needs this
        // Lets a script go on; no gain was measured. Off, as a client that is left destroys the
        // volume. Give it once such hosts have been rebooted. See
        // journal/bugs/1201-a-new-container-had-no-note.md.
        #[arg(long, short)]
        yes: bool,
    },
    /// Copy a volume to a backup of one moment, or copy only its changes since another backup
    Export(export::Options),
    /// Make a new volume from a backup and its increments, or from a raw image
    Import(import::Options),
    /// Check every byte of a backup, as an import would. Needs no cluster
    VerifyBackup {
        /// A file, a pipe or a device; or - for standard input
        image: PathBuf,
        /// That backup's increments, oldest first
        increments: Vec<PathBuf>,
        /// Check one increment without the backups before it, which an import needs too
        // Saves reading the chain. Off, as it passes when nothing can be restored. Give it to check
        // a copy of one file. See journal/bugs/3513-an-increment-passed-without-its-base.md.
        #[arg(long, conflicts_with = "increments")]
        alone: bool,
    },
    /// Keep a replica of a volume in another cluster. Each round sends only the changes
    Replicate(replicate::Options),
    /// Open a replica as of its last whole moment. To finish an interrupted promotion, run it again
    Promote {
        /// The replica
        name: String,
        #[command(flatten)]
        flags: rollback::Flags,
        #[command(flatten)]
        older: older_libraries::OlderLibraries,
        /// Go ahead without asking, though rounds still run, or none has ended since it was a source
        // Lets a script go on; no gain was measured. Off, as the other cluster may then have writes
        // that this lacks. Give it for a drill. See journal/tokens-for-closed-volumes.md.
        #[arg(long, short)]
        yes: bool,
    },
    /// Delete a volume and its data
    Delete {
        /// The volume
        name: String,
        /// Go ahead without asking. With no terminal, it needs this
        // Lets a script go on; no gain was measured. Off, as a forgotten unit once emptied a
        // volume. Give it only where data is meant to go. See
        // journal/bugs/137-destroying-without-a-terminal.md.
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct CompressionFlags {
    /// Let its blocks be compressed in storage RAM. The time that takes can reveal their contents
    // RAM held 1.35 to 1.8 times as many of PostgreSQL's pages, for 4 to 11 µs more a hit. Off, as
    // the timing can leak a secret. Turn it on if no page mixes secrets with strangers' input. See
    // journal/compressed-ram.md and journal/bugs/211-compression-by-default.md.
    #[arg(long)]
    compression: bool,
    /// The default
    #[arg(long, hide = true, conflicts_with = "compression")]
    no_compression: bool,
}

impl CompressionFlags {
    /// Turns a new volume's compression on, if that was asked for.
    fn apply(&self, control: &Control, volume: Volume) -> Result<Volume> {
        if !self.compression {
            return Ok(volume);
        }
        let name = &volume.name;
        anyhow::Context::with_context(control.set_compression(&volume, true), || {
            format!(
                "{name} was made without compression; run `onecopy volume compression {name} on`"
            )
        })
    }
}

pub fn run(command: Command, global: &Global) -> Result<()> {
    if let Command::VerifyBackup { image, increments, alone } = &command {
        return verify::run(image, increments, *alone, global);
    }
    let file = global.cluster_file()?;
    let control = Control::new(&file);
    let (done, volume) = match command {
        Command::List => {
            let map = control.map()?;
            let uses = onecopy_inspect::volume_uses(&file.as_of(&map));
            return show::list(&map.volumes, &uses, global);
        }
        Command::Export(options) => return export::run(&options, &file, global),
        Command::Import(options) => return import::run(&options, &file, global),
        Command::Replicate(options) => return replicate::run(&options, global),
        Command::Promote { name, flags, older, yes } => {
            return rollback::promote(&file, &name, (&flags, older, yes), global);
        }
        Command::VerifyBackup { .. } => unreachable!("it has run without a cluster"),
        Command::Create { name, blocks, compression } => {
            ("created", compression.apply(&control, control.create_volume(&name, blocks)?)?)
        }
        Command::Clone { snapshot, name } => {
            ("created", clone::create(&control, &snapshot, &name)?)
        }
        Command::Flatten { name } => {
            global.require(Right::Operate, "flattening a clone")?;
            ("flattened", clone::flatten(&file, &control.volume(&name)?)?)
        }
        Command::Compression { name, on } => {
            ("changed", control.set_compression(&control.volume(&name)?, on)?)
        }
        Command::VictimCache { name, on } => {
            ("changed", control.set_victim_cache(&control.volume(&name)?, on)?)
        }
        Command::RamLimit { name, limit } => {
            let servers = file.as_of(&control.map()?).servers;
            let all = servers.iter().map(|it| file.ram_of(it)).fold(0, u64::saturating_add);
            let limit = limit.share_of(all);
            let limit = (limit != Share::WHOLE).then_some(limit);
            ("changed", control.set_ram_limit(&control.volume(&name)?, limit)?)
        }
        Command::Resize { name, blocks, yes } => {
            let volume = control.volume(&name)?;
            if blocks > volume.blocks {
                shrink::clear_for_growth(&file, &control, &volume)?;
            } else if blocks < volume.blocks {
                global.require(Right::Administer, "changing the cluster by discarding blocks")?;
                sqlite_shrink::check(&file, &volume, blocks)?;
            }
            let resized = resize(&control, &volume, blocks, yes)?;
            ("resized", shrink::finish(&file, &control, resized)?)
        }
        Command::Detach { name, take_over } => {
            ("detached", detach(&file, &control.volumes()?, &name, take_over)?)
        }
        Command::ForgetClients { name, yes } => {
            let volume = control.volume(&name)?;
            if !yes {
                confirm(&format!("Let clients use {name} whatever they have cached of it?"))?;
            }
            ("changed", control.forget_clients(volume)?)
        }
        Command::Delete { name, yes } => {
            let volume = control.volume(&name)?;
            if !yes {
                confirm(&format!("Delete {name} and all its data?"))?;
            }
            ("deleted", delete::run(&file, &control, &volume)?)
        }
    };
    show::one(done, &volume, global)
}

fn resize(control: &Control, volume: &Volume, blocks: u64, is_agreed: bool) -> Result<Volume> {
    // A size of zero is refused, so there is nothing to ask.
    if !is_agreed && blocks > 0 {
        if let Some(grown) = control.grow_volume(volume, blocks)? {
            return Ok(grown);
        }
        confirm(&format!("Discard all of {} past its first {}?", volume.name, size(blocks)))?;
    }
    Ok(control.resize_volume(volume, blocks)?)
}

/// It attaches first: only an attachment that has started knows that no older one trusts its buffers.
fn detach(file: &ClusterFile, volumes: &Volumes, name: &str, take_over: bool) -> Result<Volume> {
    let volume = volumes.named(name).ok_or_else(|| Refusal::NoSuchVolume(name.into()))?;
    let access = if take_over { Access::TakeOver } else { Access::Exclusive };
    if volumes.closure(volume.id).is_some() {
        rollback::give_up(file, volumes, volume, access)?;
    } else if volume.attachment.is_some() {
        let options = EngineOptions { access, ..EngineOptions::default() };
        EngineVolume::open_by_id(file, volume.id, options)?.detach()?;
    }
    Ok(Volume { attachment: None, ..volume.clone() })
}

fn chunks(mut blocks: impl Iterator<Item = u64>, size: usize) -> impl Iterator<Item = Vec<u64>> {
    iter::from_fn(move || {
        Some(Vec::from_iter(blocks.by_ref().take(size))).filter(|it| !it.is_empty())
    })
}

/// Each block with its bytes, unless it is lost. It fails at a snapshot's block that a server which is
/// away may have.
fn scan(volume: &onecopy_client::Volume, blocks: &[u64]) -> Result<Vec<(u64, Option<Page>)>> {
    let pages = scan_past_damage(volume, blocks)?.into_iter().map(|(block, page)| match page {
        Err(cause @ Failure::HolderAway) => Err(Error::Failed { block, cause }.into()),
        page => Ok((block, page.ok())),
    });
    pages.collect()
}

/// Each block with its bytes, or with why no disk gave them. Scans leave every cached copy where it is.
fn scan_past_damage(
    volume: &onecopy_client::Volume,
    blocks: &[u64],
) -> Result<Vec<(u64, Result<Page, Failure>)>> {
    let answers = volume.batch(blocks.iter().copied().map(Request::Scan));
    let pages = blocks.iter().zip(answers).map(|(&block, answer)| match answer {
        Err(Error::Failed { cause: cause @ (Failure::Corrupt | Failure::HolderAway), .. }) => {
            Ok((block, Err(cause)))
        }
        answer => Ok((block, Ok(answer?.into_page().expect("a scan gives a page")))),
    });
    pages.collect()
}

/// Whether a server outside the shard's in-sync set may have the block, and was not declared lost.
fn may_have_other_holder(map: &ClusterMap, volume: VolumeId, block: u64) -> bool {
    let shard = map.volumes.shard_of(BlockAddr::new(volume, block), map.shards.len());
    let entry = &map.shards[shard.0 as usize];
    let absent = entry.former.iter().filter(|&id| map.servers.standing(id).is_given_up());
    let mut others = entry.home.into_iter().chain(absent).filter(|&id| !entry.has_in_sync(id));
    others.any(|id| !map.servers.is_declared_lost(id))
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
