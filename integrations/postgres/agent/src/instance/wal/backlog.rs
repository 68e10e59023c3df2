//! The WAL that is only kept, for slots or by `wal_keep_size`. A start does not read it.
//!
//! So its files may be empty or damaged until they are [fetched](super::fetch), which PostgreSQL asks
//! for before it opens one. WAL that is due for the archive is no part of it, as an archive's command
//! may read any of that.
//!
//! A file with a gap is in it until a fetch finds it whole, as a block that cannot be read may have a
//! good copy on a server that is only away.

use std::collections::BTreeSet;
use std::fs::{self, File};

use anyhow::{Context, Result};

use super::chunks::Start;
use super::fetch::Fetch;
use super::segment::done_status;
use super::{Anchor, Chunks, Seals, Segments};
use crate::instance::blocks::Blocks;
use crate::instance::head::Head;
use crate::instance::skeleton::Skeleton;

pub struct Backlog {
    anchor: Anchor,
    /// The first LSN and the timeline of each file that has yet to be fetched.
    files: BTreeSet<(u64, u32)>,
}

/// The start of the first segment that recovery or the archive needs, or that has `wanted`.
pub fn first_needed(head: &Head, skeleton: &Skeleton, archives: bool, wanted: u64) -> u64 {
    let segments = head.wal.segments;
    let redo = if skeleton.has("backup_label") { 0 } else { head.redo() };
    let due = skeleton.segments().filter(|it| archives && !skeleton.has(&done_status(it)));
    let needed = due.map(|it| segments.start(it)).fold(redo.min(wanted), u64::min);
    needed - segments.offset(needed)
}

/// The chunk from which the log has all that recovery and the archive need, and the WAL from `wanted`
/// on. Gives none if that is its first.
pub(super) fn first_read(
    chunks: &Chunks,
    head: &Head,
    skeleton: &Skeleton,
    archives: bool,
    wanted: u64,
) -> Option<Start> {
    let needed = first_needed(head, skeleton, archives, wanted);
    let earlier = chunks.starts().into_iter();
    let earlier = earlier
        .take_while(|&(number, (_, start))| number <= skeleton.log_block() && start < needed);
    // One more comes first, as a gap is mended from the piece before it.
    Vec::from_iter(earlier).into_iter().skip(1).nth_back(1)
}

/// Discards the WAL that is before `wanted`, and that neither recovery nor the archive needs. It
/// leaves a `reserve` of so many spare chunks.
pub fn discard_before(
    blocks: &mut Blocks,
    head: &Head,
    skeleton: &Skeleton,
    archives: bool,
    wanted: u64,
    reserve: usize,
) -> Result<()> {
    let mut chunks = Chunks::load(blocks, &head.wal)?;
    chunks.reserve = reserve;
    let first = first_read(&chunks, head, skeleton, archives, wanted);
    chunks.discard_before(blocks, first.map_or(0, |(number, _)| number))
}

impl Backlog {
    /// That of a start which has read the log from `first_read` on. It makes the files that are
    /// missing, with no bytes, as PostgreSQL goes by their names.
    pub(super) fn new(
        anchor: Anchor,
        skeleton: &Skeleton,
        first_read: Option<Start>,
        chunks: &Chunks,
        seals: &Seals,
        redo: u64,
    ) -> Result<Self> {
        let segments = anchor.segments;
        // A fetch replaces its file, so it must leave alone those that PostgreSQL may write or copy.
        let kept = skeleton.segments().map(|it| (segments.start(it), Segments::timeline(it)));
        let kept = BTreeSet::from_iter(kept.filter(|(start, _)| start + segments.0 <= redo));
        let gaps = kept.iter().filter(|&&(start, timeline)| seals.has_lost(timeline, start));
        // A later timeline's file may begin with a copy of the gap.
        let with_copies = gaps.flat_map(|&file| kept.range(file..=(file.0, u32::MAX)));
        let mut files = BTreeSet::from_iter(with_copies.copied());
        let Some((_, read)) = first_read else { return Ok(Self { anchor, files }) };
        let (_, (_, oldest)) = chunks.starts()[0];
        for path in skeleton.segments() {
            let (timeline, start) = (Segments::timeline(path), segments.start(path));
            let is_unread = timeline < read.0 || start <= read.1;
            if is_unread && start + segments.0 <= redo && start + segments.0 > oldest {
                if start >= oldest && !fs::exists(path)? {
                    let made = File::create(path).and_then(|it| it.set_len(segments.0));
                    made.with_context(|| format!("cannot make {path}"))?;
                }
                files.insert((start, timeline));
            }
        }
        Ok(Self { anchor, files })
    }

    /// No file of it starts at this LSN, or later.
    pub fn end(&self) -> u64 {
        self.files.last().map_or(0, |(start, _)| start + 1)
    }

    /// Fetches each timeline's file of the segment that starts at this LSN, unless that left them whole.
    pub fn fetch(
        &mut self,
        blocks: &mut Blocks,
        chunks: &Chunks,
        seals: &Seals,
        start: u64,
    ) -> Result<()> {
        let (files, mut parent) = ((start, 0)..=(start, u32::MAX), None);
        for &(_, timeline) in self.files.range(files.clone()) {
            let fetch = Fetch { blocks, chunks, anchor: &self.anchor, timeline, start };
            parent = Some((timeline, fetch.run(seals, parent)?));
        }
        if !self.files.range(files.clone()).any(|&(_, timeline)| seals.has_lost(timeline, start)) {
            self.files.extract_if(files, |_| true).count();
        }
        Ok(())
    }
}
