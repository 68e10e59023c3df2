//! `volume import`: a new volume from a backup and its increments, or from a raw image.
//! Blocks of zeros take no space.
//!
//! The map marks the volume as being imported, so that nothing else opens it. The last step gives
//! it its size and lifts the mark, and so no way of dying leaves a part that passes for the whole.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_client::{Error, Failure, Placement, Request};
use onecopy_cluster::{ClusterFile, Control, parse_size};
use onecopy_wire::map::Volume;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BLOCK_SIZE, Version, ZERO_BLOCK};

use super::backup::Header;
use super::show::{Copied, ensure_none_lost};
use super::source::{Backups, Source};
use super::{BATCH, Batch, lost_mark, progress, raw};
use crate::global::Global;

const BLOCK: u64 = BLOCK_SIZE as u64;
/// How long a failed import tries to free its space, as the cluster may be what failed.
const CLEAN_UP: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Options {
    /// The new volume's name. An unfinished import of that name is replaced
    name: String,
    /// A file, a pipe or a device; or - for standard input
    image: PathBuf,
    /// That backup's increments, oldest first
    #[arg(conflicts_with = "raw")]
    increments: Vec<PathBuf>,
    /// Fail unless it holds a volume of exactly this size. A raw image needs it
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    size: Option<u64>,
    /// Take the bytes as a raw image, whatever they hold. A raw image on a block device needs it
    // Imports a disk; it gains no speed. Off, as a damaged backup would pass. Use it for what is
    // known to be raw. See journal/bugs/135-a-backup-proves-itself.md.
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    compression: super::CompressionFlags,
}

enum Image {
    Backup(Backups),
    Raw(raw::Reader),
}

/// What an image turned out to hold.
struct Contents {
    blocks: u64,
    data_blocks: u64,
    lost_blocks: Vec<u64>,
}

pub fn run(options: &Options, file: &ClusterFile, global: &Global) -> Result<()> {
    let (name, control) = (&options.name, Control::new(file));
    let not_imported = || format!("{name} was not imported");
    let image = Image::open(options).with_context(not_imported)?;
    let header = image.header().cloned();
    let losses = accepted_losses(&control)?;
    let volume = control.begin_import(name, image.blocks())?;
    let volume = options.compression.apply(&control, volume)?;
    let opened = crate::block::open_again(file, &volume);
    let client = opened.as_ref().ok().map(|it| it.client().clone());
    let filled = opened.and_then(|it| fill(file, (&volume, &it), image));
    // Only the node has followed the coordinators meanwhile, and they may all have been replaced.
    let file = &client.map_or_else(|| file.clone(), |it| it.with_coordinators(file));
    let control = Control::new(file);
    let check_none_accepted = |contents| {
        ensure!(
            accepted_losses(&control)? == losses,
            "a loss was accepted meanwhile, which may have taken some of its blocks; import it again"
        );
        Ok(contents)
    };
    let contents = filled
        .and_then(check_none_accepted)
        .inspect_err(|_| drop(control.clone().with_timeout(CLEAN_UP).delete_volume(&volume)))
        .with_context(not_imported)?;
    let volume = control.finish_import(&volume, contents.blocks);
    let volume = volume.with_context(|| format!("the import of {name} has not finished"))?;
    // A restore goes by the servers, and this is answered only by one that knows.
    let read = crate::block::open_again(file, &volume).and_then(|it| match it.scan(0) {
        Ok(_) | Err(Error::Failed { cause: Failure::Corrupt, .. }) => Ok(()),
        Err(error) => Err(error.into()),
    });
    read.with_context(|| format!("{name} is imported, but no server has confirmed that"))?;
    // Those two steps may have waited. A database may have opened the volume by now, so it stays.
    let latest = accepted_losses(&control);
    ensure!(
        latest.with_context(|| format!(
            "{name} is imported, but no coordinator has confirmed that"
        ))? == losses,
        "a loss was accepted as the import ended, which may have taken some of its blocks; delete {name}, and import it again"
    );
    let copied = Copied::of(volume, header, contents.data_blocks, contents.lost_blocks);
    copied.print("imported", global)?;
    ensure_none_lost(name, &copied.lost_blocks)
}

/// For each shard, a number that rises whenever an operator gives some of its writes up.
fn accepted_losses(control: &Control) -> Result<Vec<Version>> {
    Ok(control.map()?.shards.iter().map(|it| it.loss_accepted_below).collect())
}

/// Succeeds only if the whole image has passed its checks.
fn fill(
    file: &ClusterFile,
    (record, volume): (&Volume, &onecopy_client::Volume),
    mut image: Image,
) -> Result<Contents> {
    let (progress, mut data_blocks) = (progress(Some(image.blocks()))?, 0);
    let mut marked = Vec::new();
    while let Some(batch) = image.next_batch()? {
        ensure!(
            batch.end() <= record.blocks,
            "the image is longer than --size says, or has grown; check what feeds it"
        );
        let is_mark =
            |block, bytes| matches!(image, Image::Raw(_)) && lost_mark::is_at(block, bytes);
        marked.extend(batch.iter().filter(|it| is_mark(it.0, it.1)).map(|(block, _)| block));
        let data = batch.iter().filter(|it| *it.1 != ZERO_BLOCK && !is_mark(it.0, it.1));
        data_blocks += volume.write_many(data, Placement::Uncached)?.len() as u64;
        progress.set_position(batch.end() * BLOCK);
    }
    let (blocks, lost_blocks) = match image {
        Image::Backup(backup) => (backup.header().blocks, backup.into_lost_blocks()),
        Image::Raw(raw) => (raw.finish()?, marked),
    };
    lose(&volume.client().with_coordinators(file), volume, &lost_blocks)?;
    Ok(Contents { blocks, data_blocks, lost_blocks })
}

/// Makes reads of these blocks fail, as they did in the volume that was exported.
fn lose(file: &ClusterFile, volume: &onecopy_client::Volume, blocks: &[u64]) -> Result<()> {
    ensure!(
        blocks.is_empty() || Control::new(file).map()?.version >= ClusterVersion(7),
        "the image has lost blocks, which would read as zeros in a cluster of this version; \
         run `onecopy upgrade finalize` first"
    );
    for blocks in blocks.chunks(BATCH) {
        let requests = blocks.iter().map(|&block| Request::DiscardIf(block, Version::AS_LOST));
        volume.batch(requests).into_iter().try_for_each(|result| result.map(drop))?;
    }
    Ok(())
}

impl Image {
    fn open(options: &Options) -> Result<Self> {
        let source = Source::open(&options.image)?;
        if options.raw || !source.begins_as_backup() && options.increments.is_empty() {
            return raw::Reader::new(source, options.size, options.raw).map(Self::Raw);
        }
        let backup = source.into_backups(&options.increments)?;
        backup.ensure_full()?;
        let bytes = backup.header().blocks * BLOCK;
        let stated = options.size.unwrap_or(bytes);
        ensure!(
            bytes == stated,
            "the backup's volume has {bytes} bytes, and --size says {stated}; a backup needs no --size"
        );
        Ok(Self::Backup(backup))
    }

    fn header(&self) -> Option<&Header> {
        match self {
            Self::Backup(backup) => Some(backup.header()),
            Self::Raw(_) => None,
        }
    }

    /// The volume's size.
    fn blocks(&self) -> u64 {
        match self {
            Self::Backup(backup) => backup.header().blocks,
            Self::Raw(raw) => raw.blocks(),
        }
    }

    fn next_batch(&mut self) -> Result<Option<Batch>> {
        match self {
            Self::Backup(backup) => backup.next_batch(),
            Self::Raw(raw) => raw.next_batch(),
        }
    }
}
