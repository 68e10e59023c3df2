//! Reads the log at a start, and writes it to the WAL's local files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use onecopy_client::BLOCK_SIZE;

use super::chunks::CHUNK;
use super::piece::Piece;
use super::{Anchor, Chunks, Segments, TAILS};
use crate::instance::blocks::Blocks;
use crate::instance::layout::{Kind, WAL, children, kind};
use crate::instance::skeleton::Skeleton;

pub struct Restored {
    pub chunks: Chunks,
    /// Writing this to the head starts the new run.
    pub anchor: Anchor,
    /// The log ends with this range of this timeline's files.
    pub found: (u32, Range<u64>),
}

/// Leaves local WAL past the log's end as it is, for recovery to check. Until the head changes, the
/// log reads as before.
pub fn restore(
    blocks: &mut Blocks,
    anchor: &Anchor,
    skeleton: &Skeleton,
    new_run: u64,
) -> Result<Restored> {
    let chunks = Chunks::load(blocks, anchor)?;
    let (segments, written) = (anchor.segments, BTreeSet::new());
    let mut files = Files { segments, skeleton, open: None, written, found: (0, 0..0) };
    'log: while let Some(fork) = chunks.fork(chunks.last()) {
        for block in blocks.read_fork(fork, 0..CHUNK as u32)?.chunks(BLOCK_SIZE) {
            let piece = Piece::decode(block).filter(|it| it.is_block(chunks.last(), anchor));
            let Some(piece) = piece else { break 'log };
            chunks.append(blocks, &piece)?;
            files.write(&piece)?;
        }
    }
    ensure!(chunks.last() >= anchor.run_start, "block {} of its WAL is missing", chunks.last());

    let tails = blocks.read(TAILS)?;
    let tails = tails.chunks(BLOCK_SIZE).filter_map(Piece::decode);
    let tails = tails.filter(|it| it.is_block(chunks.last(), anchor));
    if let Some(tail) = tails.max_by_key(|it| it.bytes.len()) {
        files.write(&tail)?;
        let sealed = Piece { run: new_run, ..tail };
        blocks.write(chunks.append(blocks, &sealed)?, &sealed.encode())?;
        blocks.sync()?;
    }
    files.remove_outdated()?;
    let anchor = Anchor { run: new_run, run_start: chunks.last(), ..*anchor };
    Ok(Restored { chunks, anchor, found: files.found })
}

struct Files<'a> {
    segments: Segments,
    skeleton: &'a Skeleton,
    open: Option<(String, File)>,
    written: BTreeSet<String>,
    found: (u32, Range<u64>),
}

impl Files<'_> {
    fn write(&mut self, piece: &Piece) -> Result<()> {
        let since = if piece.timeline == self.found.0 { self.found.1.start } else { piece.start };
        self.found = (piece.timeline, since..piece.end());
        let path = self.segments.path(piece.timeline, piece.start);
        // PostgreSQL has removed it, and would archive it again.
        if piece.number < self.skeleton.log_block() && !self.skeleton.has(&path) {
            return Ok(());
        }
        let file = match self.open.take() {
            Some((open, file)) if open == path => file,
            _ => self.create(&path).with_context(|| format!("cannot make {path}"))?,
        };
        let (offset, mut local) = (self.segments.offset(piece.start), vec![0; piece.bytes.len()]);
        // Most are there already, and PostgreSQL would have to flush them again.
        if file.read_exact_at(&mut local, offset).is_err() || local != piece.bytes {
            file.write_all_at(&piece.bytes, offset)
                .with_context(|| format!("cannot write {path}"))?;
        }
        self.open = Some((path, file));
        Ok(())
    }

    fn create(&mut self, path: &str) -> Result<File> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(self.segments.0)?;
        self.written.insert(path.into());
        Ok(file)
    }

    /// An old copy of the directory has segments that PostgreSQL has removed since.
    fn remove_outdated(&self) -> Result<()> {
        let last = self.segments.path(self.found.0, self.found.1.end);
        for path in children(WAL)? {
            let is_kept = path >= last || self.written.contains(&path) || self.skeleton.has(&path);
            if kind(&path) == Kind::Segment && !is_kept {
                fs::remove_file(&path).context(path)?;
            }
        }
        Ok(())
    }
}
