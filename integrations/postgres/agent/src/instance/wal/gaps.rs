//! Decides whether a start can do without blocks that the log has lost.

use anyhow::{Result, bail};

use super::Segments;
use super::page::PAGE;
use super::piece::Piece;
use super::segment::ready_status;
use crate::instance::skeleton::Skeleton;

pub struct Gaps<'a> {
    segments: Segments,
    skeleton: &'a Skeleton,
    /// Recovery reads nothing before this LSN but its segment's header, and fails without that.
    redo: u64,
    /// The timeline and end of the last piece.
    last: Option<(u32, u64)>,
    /// The first block that is missing since.
    missing: Option<u64>,
}

impl<'a> Gaps<'a> {
    pub fn new(segments: Segments, skeleton: &'a Skeleton, redo: u64) -> Self {
        Self { segments, skeleton, redo: redo - redo % PAGE, last: None, missing: None }
    }

    pub fn miss(&mut self, block: u64) {
        self.missing.get_or_insert(block);
    }

    /// Fails if recovery or the archive needs what is missing before this piece. Other readers
    /// check each record, and so report the gap.
    pub fn pass(&mut self, piece: &Piece) -> Result<()> {
        let last = self.last.replace((piece.timeline, piece.end()));
        let Some(block) = self.missing else { return Ok(()) };
        let earliest = piece.start.saturating_sub((piece.number - block) * PAGE);
        let (timeline, start) = last.unwrap_or((piece.timeline, earliest));
        let is_due = |at| self.skeleton.has(&ready_status(&self.segments.path(timeline, at)));
        let is_past = timeline == piece.timeline && (start..=self.redo).contains(&piece.start);
        if is_past && !is_due(start) && !is_due(piece.start) {
            crate::log(format_args!("block {block} of the WAL is lost, but recovery starts later"));
            self.missing = None;
        }
        self.finish()
    }

    pub fn finish(&self) -> Result<()> {
        match self.missing {
            Some(block) => bail!("block {block} of its WAL is missing"),
            None => Ok(()),
        }
    }
}
