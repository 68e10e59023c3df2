//! `volume import`: a new volume from a raw image. Holes and blocks of zeros take no space.
//!
//! The map marks the volume as being imported, so that nothing else opens it. The last step gives
//! it its size and lifts the mark, and so no way of dying leaves a part that passes for the whole.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_client::Placement;
use onecopy_cluster::{ClusterFile, Control, parse_size};
use onecopy_wire::map::Volume;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ZERO_BLOCK};

use super::progress;
use super::show::Copied;
use super::source::{Batch, Source, check_length};

const BLOCK: u64 = BLOCK_SIZE as u64;
/// How long a failed import tries to free its space, as the cluster may be what failed.
const CLEAN_UP: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Options {
    /// The new volume's name. An unfinished import of that name is replaced
    name: String,
    /// A file, a pipe or a device; or - for standard input
    image: PathBuf,
    /// Fail unless the image has exactly this size. A pipe needs it, as it may end early
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    size: Option<u64>,
    #[command(flatten)]
    compression: super::CompressionFlags,
}

pub fn run(options: &Options, file: &ClusterFile, control: &Control) -> Result<Copied> {
    let Options { name, image, size, compression } = options;
    let cannot_read = || format!("cannot read {image:?}");
    let mut source = Source::open(image).with_context(cannot_read)?;
    ensure!(
        size.is_some() || !source.is_stream().with_context(cannot_read)?,
        "a stream that is cut short looks like a whole image, so no volume was made; \
         give the image's size with --size, or import a file"
    );
    let first = source.next_batch().with_context(cannot_read)?;
    ensure!(source.position > 0, "{image:?} is empty, so no volume was made");
    source.length().map(|length| check_length(length, *size)).transpose()?;

    let blocks = source.length().or(*size).map(|bytes| bytes.div_ceil(BLOCK));
    let volume = control.begin_import(name, blocks.unwrap_or(BlockAddr::MAX_BLOCKS))?;
    let volume = compression.apply(control, volume)?;
    let data_blocks = fill(file, &volume, &mut source, first, blocks)
        .and_then(|copied| source.check_whole(*size).map(|()| copied))
        .inspect_err(|_| drop(control.clone().with_timeout(CLEAN_UP).delete_volume(&volume)))
        .with_context(|| format!("{name} was not imported"))?;
    let volume = control.finish_import(&volume, source.position.div_ceil(BLOCK));
    let volume = volume.with_context(|| format!("the import of {name} has not finished"))?;
    // A restore goes by the servers, and this is answered only by one that knows.
    let read = crate::block::open_again(file, &volume).and_then(|it| Ok(it.scan(0)?));
    read.with_context(|| format!("{name} is imported, but no server has confirmed that"))?;
    Ok(Copied::of(volume, data_blocks, Vec::new()))
}

/// Returns how many blocks held data.
fn fill(
    file: &ClusterFile,
    record: &Volume,
    source: &mut Source,
    mut next: Option<Batch>,
    expected_blocks: Option<u64>,
) -> Result<u64> {
    let volume = crate::block::open_again(file, record)?;
    let (progress, mut copied) = (progress(expected_blocks)?, 0);
    while let Some(Batch { first_block, bytes }) = next {
        ensure!(
            source.position.div_ceil(BLOCK) <= record.blocks,
            "the image is longer than --size says, or has grown; check what feeds it"
        );
        let blocks = (first_block..).zip(bytes.chunks(BLOCK_SIZE));
        let data = blocks.filter(|(_, bytes)| *bytes != ZERO_BLOCK);
        copied += volume.write_many(data, Placement::Uncached)?.len() as u64;
        progress.set_position(source.position);
        next = source.next_batch().context("cannot read the image")?;
    }
    Ok(copied)
}
