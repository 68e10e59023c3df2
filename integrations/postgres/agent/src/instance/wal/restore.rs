//! Reads the log at a start, but for its [backlog], and writes it to the WAL's local files.

use std::ops::Range;

use anyhow::{Result, ensure};
use onecopy_client::BLOCK_SIZE;

use super::backlog::{self, Backlog};
use super::chunks::CHUNK;
use super::files::Files;
use super::gaps::Gaps;
use super::piece::Piece;
use super::{Anchor, Chunks, Needs, Seals, Segments, TAILS, mend, rewritten};
use crate::instance::blocks::{Blocks, Salvage};
use crate::instance::head::Head;
use crate::instance::marks::Outside;
use crate::instance::skeleton::Skeleton;

pub struct Restored {
    pub chunks: Chunks,
    pub seals: Seals,
    pub backlog: Backlog,
    /// Writing this to the head starts the new run.
    pub anchor: Anchor,
    /// The log's whole records end with this range of this timeline's files.
    pub found: (u32, Range<u64>),
}

/// Leaves local WAL past the log's end as it is, for recovery to check. Until the head changes, the
/// log reads as before.
pub fn restore(
    blocks: &mut Blocks,
    outside: &Outside,
    head: &Head,
    skeleton: &Skeleton,
    mut needs: Needs,
    new_run: u64,
) -> Result<Restored> {
    let anchor = &head.wal;
    let chunks = Chunks::load(blocks, anchor)?;
    let skipped = backlog::first_read(&chunks, head, skeleton, needs.archives, u64::MAX);
    skipped.into_iter().for_each(|(number, _)| chunks.skip_to(number));
    let redo = needs.redo;
    if skeleton.has("backup_label") {
        needs.redo = 0;
    }
    let seals = Seals::new(anchor.segments);
    // Later ones may have WAL that the volume lacks. The log gets them as they are replayed.
    let is_past = |path: &&str| anchor.segments.start(path) + anchor.segments.0 <= needs.redo;
    let (past, later): (Vec<_>, Vec<_>) = skeleton.moved_segments().partition(is_past);
    for path in past {
        let bytes = skeleton.restore_in_place(blocks, path)?;
        seals.note(Segments::timeline(path), anchor.segments.start(path), &bytes);
    }
    let mut files = Files::new(anchor.segments, skeleton, &seals);
    let tails = blocks.read(TAILS)?;
    let stored = anchor.run_start.max(skeleton.log_block()).max(Piece::stored(&tails, anchor.run));
    let gaps = Gaps::new(anchor.segments, skeleton, &seals, needs);
    read_chunks(blocks, anchor, (&chunks, &tails), stored, redo, gaps, &mut files)?;
    check_end(blocks, outside, head, &chunks, &tails)?;

    let tails = tails.chunks(BLOCK_SIZE).filter_map(Piece::decode);
    let tails = tails.filter(|it| it.is_block(chunks.last(), anchor));
    if let Some(tail) = tails.max_by_key(|it| it.bytes.len()) {
        files.add(tail.clone())?;
        let sealed = Piece { run: new_run, ..tail };
        blocks.write(chunks.append(blocks, &sealed)?, &sealed.encode())?;
        blocks.sync()?;
    }
    mend::store_copy(blocks, &chunks, &files.end_log()?)?;
    let found = files.finish(&later, needs)?;
    let anchor = Anchor { run: new_run, run_start: chunks.last(), ..*anchor };
    let backlog = Backlog::new(anchor, skeleton, skipped, &chunks, &seals, redo)?;
    Ok(Restored { chunks, seals, backlog, anchor, found })
}

/// Fails if the log ends where someone else has written, unless PostgreSQL knows where it ends.
fn check_end(
    blocks: &mut Blocks,
    outside: &Outside,
    head: &Head,
    chunks: &Chunks,
    tails: &[u8],
) -> Result<()> {
    let (next, spoilt) = (chunks.last(), rewritten::find(outside, TAILS.start, tails)?);
    if !head.is_stopped_primary() {
        rewritten::check_tails(tails, &spoilt, head.wal.run, next)?;
        if let Some(fork) = chunks.fork(next) {
            let place = blocks.locate(fork, (next % CHUNK) as u32)?;
            let found = rewritten::find(outside, place, &blocks.read(place..place + 1)?)?;
            ensure!(found.is_empty(), "block {next} of its WAL is missing: {}", rewritten::WAY_ON);
        }
    }
    // They must not count against the next run.
    spoilt.into_iter().try_for_each(|it| Ok(blocks.volume.discard_range(it..it + 1)?))
}

/// Reads the full blocks. At least so many have been `stored`.
fn read_chunks(
    blocks: &mut Blocks,
    anchor: &Anchor,
    (chunks, tails): (&Chunks, &[u8]),
    mut stored: u64,
    redo: u64,
    mut gaps: Gaps<'_>,
    files: &mut Files<'_>,
) -> Result<()> {
    let tails = tails.chunks(BLOCK_SIZE).filter_map(Piece::of_tail);
    let mut witnesses = Vec::from_iter(tails.filter(|it| it.run == anchor.run));
    let mut tallied = None;
    loop {
        let (fork, first) = (chunks.fork(chunks.last()), chunks.last() / CHUNK * CHUNK);
        let salvage = fork.map(|it| blocks.salvage_fork(it, 0..CHUNK as u32)).transpose()?;
        let Salvage { bytes: chunk, mut lost } = salvage.unwrap_or_default();
        stored = stored.max(Piece::stored(&chunk, anchor.run));
        // If the table of extents has gone back, a new fork may have pieces of a later chunk.
        let pieces = chunk.chunks(BLOCK_SIZE).filter_map(Piece::decode);
        witnesses.extend(pieces.filter(|it| it.run == anchor.run).max_by_key(|it| it.number));
        while chunks.last() < first + CHUNK {
            let index = (chunks.last() - first) as usize;
            let piece = chunk.chunks(BLOCK_SIZE).nth(index).and_then(Piece::decode);
            if let Some(piece) = piece.filter(|it| it.is_block(chunks.last(), anchor)) {
                gaps.pass(&piece)?;
                tallied = piece.tally.map(|_| piece.clone()).or(tallied);
                chunks.append(blocks, &piece)?;
                files.add(piece)?;
                continue;
            }
            // One that cannot be read may have the latest commits, so it never passes for the end.
            let cause = lost.remove(&index);
            if cause.is_none() && !was_stored(blocks, anchor, chunks, &mut stored)? {
                return gaps.finish();
            }
            let rest = chunk.get(index * BLOCK_SIZE..).unwrap_or_default();
            if let Some(before) = files.last().filter(|it| it.number + 1 == chunks.last())
                && let Some(pieces) = mended(
                    blocks,
                    anchor,
                    chunks,
                    (rest, &witnesses),
                    (tallied.as_ref(), before),
                    redo,
                )?
            {
                let places = pieces.iter().map(|it| chunks.append(blocks, it));
                let places = places.collect::<Result<Vec<_>>>()?;
                mend::store(blocks, &places, &pieces)?;
                pieces.into_iter().try_for_each(|it| files.add(it))?;
                continue;
            }
            gaps.miss(chunks.last(), cause);
            if fork.is_none() {
                return gaps.finish();
            }
            chunks.append(blocks, &Piece { number: chunks.last(), ..Piece::default() })?;
        }
        files.write_settled()?;
    }
}

/// The pieces of the gap that follows `before`, if the local files can be trusted with them. `tallied`
/// is the last so far that has a tally.
fn mended(
    blocks: &mut Blocks,
    anchor: &Anchor,
    chunks: &Chunks,
    (rest, witnesses): (&[u8], &[Piece]),
    (tallied, before): (Option<&Piece>, &Piece),
    redo: u64,
) -> Result<Option<Vec<Piece>>> {
    let Some(after) = piece_after_gap(blocks, anchor, chunks, rest, witnesses, |_| true)? else {
        return Ok(None);
    };
    let later = piece_after_gap(blocks, anchor, chunks, rest, witnesses, |it| it.tally.is_some())?;
    let edges = [before, &after];
    if let Some(pieces) =
        later.and_then(|it| mend::tallied_pieces(anchor.segments, edges, tallied, &it))
    {
        return Ok(Some(pieces));
    }
    let tie = if mend::ties_from_before(before, &after, redo) {
        Some(before.clone())
    } else {
        let ties = |it: &Piece| mend::ties_from_after(it, &after);
        piece_after_gap(blocks, anchor, chunks, rest, witnesses, ties)?
    };
    Ok(tie.and_then(|it| mend::pieces(anchor.segments, before, &after, &it)))
}

/// The first such piece past the next block: in the `rest` of its chunk, a later one, or `witnesses`.
fn piece_after_gap(
    blocks: &mut Blocks,
    anchor: &Anchor,
    chunks: &Chunks,
    rest: &[u8],
    witnesses: &[Piece],
    is_wanted: impl Fn(&Piece) -> bool,
) -> Result<Option<Piece>> {
    let counts =
        |it: &Piece| it.number > chunks.last() && it.is_block(it.number, anchor) && is_wanted(it);
    let first_of = |bytes: &[u8]| bytes.chunks(BLOCK_SIZE).filter_map(Piece::decode).find(counts);
    let mut full = first_of(rest);
    for fork in chunks.later_forks() {
        if full.is_none() {
            full = first_of(&blocks.salvage_fork(fork, 0..CHUNK as u32)?.bytes);
        }
    }
    Ok(full.or(witnesses.iter().filter(|it| counts(it)).min_by_key(|it| it.number).cloned()))
}

/// Tells a next block that is lost from one that never arrived.
fn was_stored(
    blocks: &mut Blocks,
    anchor: &Anchor,
    chunks: &Chunks,
    stored: &mut u64,
) -> Result<bool> {
    for fork in chunks.later_forks() {
        if chunks.last() < *stored {
            break;
        }
        let chunk = blocks.read_fork(fork, 0..CHUNK as u32)?;
        *stored = Piece::stored(&chunk, anchor.run).max(*stored);
    }
    Ok(chunks.last() < *stored)
}
