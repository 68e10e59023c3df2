//! Reads the log at a start, and writes it to the WAL's local files.

use std::ops::Range;

use anyhow::Result;
use onecopy_client::BLOCK_SIZE;

use super::chunks::CHUNK;
use super::files::Files;
use super::gaps::Gaps;
use super::piece::Piece;
use super::{Anchor, Chunks, TAILS};
use crate::instance::blocks::Blocks;
use crate::instance::skeleton::Skeleton;

pub struct Restored {
    pub chunks: Chunks,
    /// Writing this to the head starts the new run.
    pub anchor: Anchor,
    /// The log's whole records end with this range of this timeline's files.
    pub found: (u32, Range<u64>),
}

/// Leaves local WAL past the log's end as it is, for recovery to check. Until the head changes, the
/// log reads as before.
pub fn restore(
    blocks: &mut Blocks,
    anchor: &Anchor,
    skeleton: &Skeleton,
    redo: u64,
    new_run: u64,
) -> Result<Restored> {
    let chunks = Chunks::load(blocks, anchor)?;
    let mut files = Files::new(anchor.segments, skeleton);
    let mut gaps = Gaps::new(anchor.segments, skeleton, redo);
    'log: while let Some(fork) = chunks.fork(chunks.last()) {
        for block in blocks.read_fork(fork, 0..CHUNK as u32)?.chunks(BLOCK_SIZE) {
            let piece = Piece::decode(block).filter(|it| it.is_block(chunks.last(), anchor));
            let Some(piece) = piece else {
                if chunks.last() >= anchor.run_start {
                    break 'log;
                }
                gaps.miss(chunks.last());
                chunks.append(blocks, &Piece { number: chunks.last(), ..Piece::default() })?;
                continue;
            };
            gaps.pass(&piece)?;
            chunks.append(blocks, &piece)?;
            files.add(piece)?;
        }
        files.write_settled()?;
    }
    if chunks.last() < anchor.run_start {
        gaps.miss(chunks.last());
    }
    gaps.finish()?;

    let tails = blocks.read(TAILS)?;
    let tails = tails.chunks(BLOCK_SIZE).filter_map(Piece::decode);
    let tails = tails.filter(|it| it.is_block(chunks.last(), anchor));
    if let Some(tail) = tails.max_by_key(|it| it.bytes.len()) {
        files.add(tail.clone())?;
        let sealed = Piece { run: new_run, ..tail };
        blocks.write(chunks.append(blocks, &sealed)?, &sealed.encode())?;
        blocks.sync()?;
    }
    let found = files.finish()?;
    let anchor = Anchor { run: new_run, run_start: chunks.last(), ..*anchor };
    Ok(Restored { chunks, anchor, found })
}
