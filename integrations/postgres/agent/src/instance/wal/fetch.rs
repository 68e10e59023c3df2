//! Gives one file of the [backlog](super::backlog) what the log has for it, while PostgreSQL runs.

use std::cmp::Ordering::{Equal, Greater, Less};
use std::fs;
use std::ops::Range;

use anyhow::{Context, Result};
use onecopy_client::BLOCK_SIZE;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use super::chunks::CHUNK;
use super::piece::{CAPACITY, Piece};
use super::stretch::Stretch;
use super::{Anchor, Chunks, Seals, mend};
use crate::instance::blocks::Blocks;
use crate::instance::layout::unless_missing;

/// So many blocks are read at once.
const BATCH: u64 = 256;
const DRAFT: &str = "pg_wal/onecopy_fetch.tmp";

pub struct Fetch<'a> {
    pub blocks: &'a mut Blocks,
    pub chunks: &'a Chunks,
    /// That of this run, which has none of the file's pieces.
    pub anchor: &'a Anchor,
    pub timeline: u32,
    /// The file's first LSN.
    pub start: u64,
}

impl Fetch<'_> {
    /// Returns the LSN up to which the log has the file. `parent` is the timeline and that LSN of
    /// the file that it may begin with a copy of.
    pub fn run(mut self, seals: &Seals, parent: Option<(u32, u64)>) -> Result<u64> {
        let (timeline, segments) = (self.timeline, self.anchor.segments);
        let (range, path) = (self.start..self.end(), segments.path(timeline, self.start));
        let local =
            unless_missing(fs::read(&path)).with_context(|| format!("cannot read {path}"))?;
        let Some(local) = local else { return Ok(range.start) };

        let mut pieces = self.read()?;
        let mut lost = self.mend(&mut pieces)?;
        pieces.retain(|it| it.timeline == timeline && range.contains(&it.start));
        if let Some(parent) = parent.filter(|_| !pieces.is_empty()) {
            let filled = mend::copy(segments, parent, &mut pieces)?;
            mend::store_copy(self.blocks, self.chunks, &filled)?;
        }
        let mut bytes = local.clone();
        bytes.resize(segments.0 as usize, 0);
        for piece in &pieces {
            let offset = (piece.start - range.start) as usize;
            bytes[offset..][..piece.bytes.len()].copy_from_slice(&piece.bytes);
        }
        if bytes != local {
            replace(&path, &bytes).with_context(|| format!("cannot write {path}"))?;
        }

        let end = pieces.last().map_or(range.start, Piece::end);
        // Someone has brought a file that the log lacks, or this one has no bytes.
        if bytes[..BLOCK_SIZE].iter().all(|&it| it == 0) {
            lost.push(range.start..pieces.first().map_or(range.end, |it| it.start));
        }
        if !pieces.is_empty() {
            seals.note_file(timeline, range.start, &bytes[..(end - range.start) as usize]);
        }
        if !lost.is_empty() {
            crate::log(format_args!("the volume has lost a part of {path}"));
        }
        seals.replace_lost(timeline, range.start, lost);
        Ok(end)
    }

    fn end(&self) -> u64 {
        self.start + self.anchor.segments.0
    }

    /// The log's pieces, from one before the file's until no later one can replace any.
    fn read(&mut self) -> Result<Vec<Piece>> {
        let (mut next, mut pieces) = (self.first_block()?, Vec::new());
        let (mut stretch, mut is_settled) = (None::<Stretch>, false);
        while !is_settled && next < self.anchor.run_start {
            let numbers = next..(next + 1).next_multiple_of(BATCH).min(self.anchor.run_start);
            next = numbers.end;
            for piece in self.read_pieces(numbers)? {
                is_settled |= piece.timeline > self.timeline && piece.start >= self.end();
                match &mut stretch {
                    _ if piece.timeline != self.timeline => {}
                    Some(stretch) if stretch.is_continued_by(&piece) => stretch.push(piece.clone()),
                    stretch => *stretch = Some(Stretch::new(piece.clone())),
                }
                pieces.push(piece);
            }
            let whole = stretch.as_mut().and_then(|it| it.take_settled().pop());
            is_settled |= whole.is_some_and(|it| it.end() >= self.end());
        }
        Ok(pieces)
    }

    /// The number of a block that comes before the file's, if the log has any.
    fn first_block(&mut self) -> Result<u64> {
        let (starts, target) = (self.chunks.starts(), (self.timeline, self.start));
        let earlier = starts.iter().take_while(|it| it.1 < target).last();
        let &(first, (timeline, start)) = earlier.unwrap_or(&starts[0]);
        // No piece is longer, so this one is not too late unless records were left out.
        let blocks = (self.start.saturating_sub(start + 1) / CAPACITY as u64).min(CHUNK - 1);
        let guess = first + if timeline == self.timeline { blocks } else { 0 };
        let piece = self.read_pieces(guess..guess + 1)?.pop();
        Ok(if piece.is_some_and(|it| (it.timeline, it.start) < target) { guess } else { first })
    }

    /// Leaves out those that are lost. They are all of one chunk.
    fn read_pieces(&mut self, numbers: Range<u64>) -> Result<Vec<Piece>> {
        let Some(fork) = self.chunks.fork(numbers.start) else { return Ok(Vec::new()) };
        let places = numbers.clone().map(|it| (it % CHUNK) as u32);
        let bytes = self.blocks.salvage_fork(fork, places)?.bytes;
        let pieces = bytes.chunks(BLOCK_SIZE).map(Piece::decode).zip(numbers);
        Ok(pieces.filter_map(|(piece, number)| piece.filter(|it| it.number == number)).collect())
    }

    /// Fills the file's gaps from the local files, as a start does. Gives those that are left.
    fn mend(&mut self, pieces: &mut Vec<Piece>) -> Result<Vec<Range<u64>>> {
        let (mut mended, mut lost) = (Vec::new(), Vec::new());
        for (at, pair) in pieces.windows(2).enumerate() {
            let (before, after) = (&pair[0], &pair[1]);
            let bound = |piece: &Piece, own| match piece.timeline.cmp(&self.timeline) {
                Less => self.start,
                Equal => u64::clamp(own, self.start, self.end()),
                Greater => self.end(),
            };
            let gap = bound(before, before.end())..bound(after, after.start);
            if before.number + 1 == after.number || gap.is_empty() {
                continue;
            }
            let tie = || pieces[at + 1..].iter().find(|it| mend::ties_from_after(it, after));
            let (segments, is_tallied) = (self.anchor.segments, |it: &&Piece| it.tally.is_some());
            let earlier = pieces[..=at].iter().rfind(is_tallied);
            let tallied = (pieces[at + 1..].iter().find(is_tallied))
                .and_then(|later| mend::tallied_pieces(segments, [before, after], earlier, later));
            match tallied.or_else(|| mend::pieces(segments, before, after, tie()?)) {
                Some(found) => {
                    let places = found.iter().map(|it| self.place(it.number));
                    if let Some(places) = places.collect::<Option<Vec<_>>>() {
                        mend::store(self.blocks, &places, &found)?;
                    }
                    mended.extend(found);
                }
                None => lost.push(gap),
            }
        }
        pieces.extend(mended);
        pieces.sort_by_key(|it| it.number);
        Ok(lost)
    }

    fn place(&self, number: u64) -> Option<u64> {
        self.blocks.locate(self.chunks.fork(number)?, (number % CHUNK) as u32).ok()
    }
}

/// A checkpoint may recycle the file at any moment, so nothing is written to it in place.
fn replace(path: &str, bytes: &[u8]) -> std::io::Result<()> {
    let written = fs::write(DRAFT, bytes).and_then(|()| {
        match renameat_with(CWD, DRAFT, CWD, path, RenameFlags::EXCHANGE) {
            Ok(()) | Err(Errno::NOENT) => Ok(()),
            // The file system cannot exchange. At worst a removed file comes back, whole.
            Err(_) => fs::rename(DRAFT, path),
        }
    });
    unless_missing(fs::remove_file(DRAFT)).and(written)
}
