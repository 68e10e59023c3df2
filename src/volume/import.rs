//! `volume import`: a new volume from a raw image. Holes and blocks of zeros take no space.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use onecopy_client::Placement;
use onecopy_cluster::{ClusterFile, Control};
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::{BATCH, progress, shrink};

const BLOCK: u64 = BLOCK_SIZE as u64;

/// A raw image, read from the start to the end.
struct Image {
    input: File,
    /// In blocks, if it is a named regular file. Anything else is read as a stream.
    length: Option<u64>,
    /// The next block.
    position: u64,
}

/// Reads `path`, or standard input for `-`. Returns how many blocks held data.
pub fn run(file: &ClusterFile, control: &Control, name: &str, path: &Path) -> Result<u64> {
    let mut image = Image::open(path).with_context(|| format!("cannot read {path:?}"))?;
    let first = image.next_batch().with_context(|| format!("cannot read {path:?}"))?;
    ensure!(image.position > 0, "{path:?} is empty, so no volume was made");
    control.create_volume(name, image.length.unwrap_or(image.position))?;
    fill(file, control, name, image, first).with_context(|| {
        format!("{name} is incomplete; run `onecopy volume delete {name}`, and import it again")
    })
}

fn fill(
    file: &ClusterFile,
    control: &Control,
    name: &str,
    mut image: Image,
    (mut start, mut bytes): (u64, Vec<u8>),
) -> Result<u64> {
    let volume = crate::block::open(file, name)?;
    let (progress, mut room, mut copied) = (progress(image.length)?, volume.blocks(), 0);
    while !bytes.is_empty() {
        if image.position > room {
            room = control.resize_volume(name, 2 * image.position)?.blocks;
        }
        let blocks = (start..).zip(bytes.chunks(BLOCK_SIZE)).filter(|(_, it)| *it != ZERO_BLOCK);
        copied += volume.write_many(blocks, Placement::Uncached)?.len() as u64;
        progress.set_position(image.position * BLOCK);
        (start, bytes) = image.next_batch().context("cannot read the image")?;
    }
    if room != image.position {
        shrink::finish(file, control, control.resize_volume(name, image.position)?)?;
    }
    Ok(copied)
}

impl Image {
    fn open(path: &Path) -> Result<Self> {
        if path == Path::new("-") {
            ensure!(!io::stdin().is_terminal(), "it is a terminal; name a file, or use a pipe");
            let input = io::stdin().as_fd().try_clone_to_owned()?.into();
            return Ok(Self { input, length: None, position: 0 });
        }
        let input = File::open(path)?;
        let about = input.metadata()?;
        let length = about.is_file().then(|| about.len().div_ceil(BLOCK));
        Ok(Self { input, length, position: 0 })
    }

    /// The next blocks that may hold data, and the first one's number. None are left at the end.
    /// Zeros fill up the last block.
    fn next_batch(&mut self) -> io::Result<(u64, Vec<u8>)> {
        if let Some(length) = self.length {
            self.position = match seek(&self.input, SeekFrom::Data(self.position * BLOCK)) {
                Err(Errno::NXIO) => length.max(self.position),
                data => data? / BLOCK,
            };
            seek(&self.input, SeekFrom::Start(self.position * BLOCK))?;
        }
        let (start, mut bytes) = (self.position, Vec::with_capacity(BATCH * BLOCK_SIZE));
        (&self.input).take(BATCH as u64 * BLOCK).read_to_end(&mut bytes)?;
        bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        self.position += bytes.len() as u64 / BLOCK;
        Ok((start, bytes))
    }
}
