//! `volume export`: a volume as a raw image. It reads only the blocks that hold data.

use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Read, Seek, SeekFrom, Write};
use std::path::{self, Path};

use anyhow::{Context, Result, ensure};
use onecopy_client::{Request, Volume};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::Lister;
use onecopy_launch::Stop;
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};
use tempfile::NamedTempFile;

use super::{BATCH, PATIENCE, progress};

/// Writes the volume to `path`, or to standard output for `-`. Returns how many blocks held data.
pub fn run(file: &ClusterFile, name: &str, path: &Path) -> Result<u64> {
    let volume = crate::block::open(file, name)?;
    let existing = fs::metadata(path).ok();
    if path == Path::new("-") {
        ensure!(!io::stdout().is_terminal(), "an image is not text; name a file, or use a pipe");
        copy(file, &volume, &mut BufWriter::new(io::stdout().lock()), write_zeros)
    } else if let Some(existing) = existing {
        ensure!(!existing.is_file(), "{path:?} exists; remove it, or choose another name");
        let out = File::options().write(true).open(path);
        let out = out.with_context(|| format!("cannot open {path:?}"))?;
        copy(file, &volume, &mut BufWriter::new(out), write_zeros)
    } else {
        to_new_file(file, &volume, path).with_context(|| format!("{path:?} was not made"))
    }
}

/// The file is sparse and private, and gets its name only when it is whole and durable.
fn to_new_file(file: &ClusterFile, volume: &Volume, path: &Path) -> Result<u64> {
    let (stop, path) = (Stop::on_signal()?, path::absolute(path)?);
    let directory = path.parent().context("name a file")?;
    let draft = NamedTempFile::with_prefix_in(".onecopy-export-", directory)?;
    let mut out = BufWriter::new(draft.as_file());
    let blocks = copy(file, volume, &mut out, |out, bytes| {
        stop.check()?;
        if bytes > 0 { out.seek(SeekFrom::Current(bytes as i64)).map(drop) } else { Ok(()) }
    })?;
    draft.as_file().set_len(out.stream_position()?)?;
    drop(out);
    draft.as_file().sync_all()?;
    draft.persist_noclobber(&path)?;
    File::open(directory)?.sync_all()?;
    Ok(blocks)
}

fn write_zeros<W: Write>(out: &mut W, bytes: u64) -> io::Result<()> {
    io::copy(&mut io::repeat(0).take(bytes), out).map(drop)
}

/// `skip` is given each run of zeros, in bytes.
fn copy<W: Write>(
    file: &ClusterFile,
    volume: &Volume,
    out: &mut W,
    skip: impl Fn(&mut W, u64) -> io::Result<()>,
) -> Result<u64> {
    const CANNOT_WRITE: &str = "cannot write the image";
    let end = volume.blocks();
    let listed = Lister::new(file, PATIENCE)?.with_data(volume.id(), 0..end)?;
    let (progress, mut listed) = (progress(Some(listed.len()))?, listed.into_iter().peekable());
    let (mut position, mut copied) = (0, 0);
    while listed.peek().is_some() {
        let batch = Vec::from_iter(listed.by_ref().take(BATCH));
        // Scans leave every cached copy where it is.
        let pages = volume.batch(batch.iter().copied().map(Request::Scan));
        for (&block, page) in batch.iter().zip(pages) {
            if let Some(page) = page?.into_page().filter(|page| **page != ZERO_BLOCK) {
                skip(out, (block - position) * BLOCK_SIZE as u64).context(CANNOT_WRITE)?;
                out.write_all(&*page).context(CANNOT_WRITE)?;
                (position, copied) = (block + 1, copied + 1);
            }
        }
        progress.inc((batch.len() * BLOCK_SIZE) as u64);
    }
    // A deleted volume lists as empty, which must not pass for its contents.
    volume.scan(end.saturating_sub(1))?;
    skip(out, (end - position) * BLOCK_SIZE as u64).context(CANNOT_WRITE)?;
    out.flush().context(CANNOT_WRITE)?;
    Ok(copied)
}
