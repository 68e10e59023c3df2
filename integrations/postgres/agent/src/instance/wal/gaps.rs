//! Decides whether a start can do without blocks that the log has lost.

use std::path::Path;

use anyhow::{Result, anyhow};
use onecopy_client::Error;

use super::page::PAGE;
use super::piece::Piece;
use super::segment::done_status;
use super::{Seals, Segments};
use crate::instance::skeleton::Skeleton;

/// Who is going to read the WAL.
#[derive(Clone, Copy)]
pub struct Needs {
    /// Recovery reads nothing before this LSN's page but its segment's header, and fails without that.
    pub redo: u64,
    /// Recovery ends on this timeline or a later one.
    pub timeline: u32,
    /// Whether each segment goes to an archive.
    pub archives: bool,
    /// Whether segments that PostgreSQL has removed were brought back on purpose.
    pub keeps_older: bool,
}

pub struct Gaps<'a> {
    segments: Segments,
    skeleton: &'a Skeleton,
    seals: &'a Seals,
    needs: Needs,
    /// The timeline and end of the last piece.
    last: Option<(u32, u64)>,
    /// The first block that is missing since.
    missing: Option<u64>,
    /// Why one of those could not be read. That may pass, so a restart must learn of it.
    cause: Option<Error>,
}

impl<'a> Gaps<'a> {
    pub fn new(segments: Segments, skeleton: &'a Skeleton, seals: &'a Seals, needs: Needs) -> Self {
        Self { segments, skeleton, seals, needs, last: None, missing: None, cause: None }
    }

    pub fn miss(&mut self, block: u64, cause: Option<Error>) {
        self.missing.get_or_insert(block);
        self.cause = self.cause.take().or(cause);
    }

    /// Fails if recovery or the archive needs what is missing before this piece. Other readers get
    /// an error when they come to it.
    pub fn pass(&mut self, piece: &Piece) -> Result<()> {
        let last = self.last.replace((piece.timeline, piece.end()));
        let Some(block) = self.missing else { return Ok(()) };
        let earliest = piece.start.saturating_sub((piece.number - block) * PAGE);
        let (timeline, start) = last.unwrap_or((piece.timeline, earliest));
        let redo = self.needs.redo - self.needs.redo % PAGE;
        // With a signal file, recovery can get the segment from an archive or a primary.
        let sources = [&self.segments.path(timeline, redo), "standby.signal", "recovery.signal"];
        let has_header = !(start..piece.start).contains(&(redo - self.segments.offset(redo)))
            || sources.iter().any(|it| Path::new(it).exists());
        if !has_header || timeline != piece.timeline || !(start..=redo).contains(&piece.start) {
            return self.finish();
        }
        let is_due = |at| {
            let path = self.segments.path(timeline, at);
            let is_kept = self.skeleton.has(&path) || piece.number >= self.skeleton.log_block();
            self.needs.archives && is_kept && !self.skeleton.has(&done_status(&path))
        };
        let firsts = start - self.segments.offset(start)..piece.start;
        if firsts.step_by(self.segments.0 as usize).any(is_due) {
            return self.refuse(format!(
                "block {block} of its WAL is missing, and has not been archived; to go on with a gap \
                 in the archive, turn archive_mode off until that WAL is removed, and take a new backup"
            ));
        }
        crate::log(format_args!("block {block} of the WAL is lost, but recovery starts later"));
        self.seals.note_lost(timeline, start..piece.start);
        (self.missing, self.cause) = (None, None);
        Ok(())
    }

    pub fn finish(&mut self) -> Result<()> {
        match self.missing {
            Some(block) => self.refuse(format!("block {block} of its WAL is missing")),
            None => Ok(()),
        }
    }

    fn refuse(&mut self, why: String) -> Result<()> {
        Err(match self.cause.take() {
            Some(cause) => anyhow!(cause).context(why),
            None => anyhow!(why),
        })
    }
}
