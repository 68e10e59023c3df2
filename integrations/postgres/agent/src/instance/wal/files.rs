//! Writes the log's pieces to the WAL's local files, which may have newer WAL of the last run.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::{io, mem};

use anyhow::{Context, Result};

use super::page::PAGE;
use super::piece::Piece;
use super::segment::{done_status, ready_status};
use super::stretch::Stretch;
use super::torn::replaced_from;
use super::{Needs, Seals, Segments, history, local, mend};
use crate::instance::layout::{Kind, WAL, children, kind, unless_missing};
use crate::instance::skeleton::Skeleton;

struct Written {
    /// Whether it has only what the log has.
    is_new: bool,
    /// The LSN up to which the log has it.
    end: u64,
}

/// Its first file starts with a copy of its parent's WAL. Recovery prefers that file to the parent's,
/// so it is made only once the timeline has WAL of its own. Until then, see [`Files::write_half_copy`].
struct Timeline {
    /// Pieces that end before this LSN are held.
    own_wal: u64,
    held: Vec<Piece>,
}

pub struct Files<'a> {
    segments: Segments,
    skeleton: &'a Skeleton,
    seals: &'a Seals,
    stretch: Option<Stretch>,
    timelines: BTreeMap<u32, Timeline>,
    open: Option<(String, File)>,
    written: BTreeMap<String, Written>,
    found: (u32, Range<u64>),
    /// The block with the end of that.
    found_block: u64,
    /// What [`mend::copy`] has changed.
    filled: Vec<Piece>,
}

impl<'a> Files<'a> {
    pub fn new(segments: Segments, skeleton: &'a Skeleton, seals: &'a Seals) -> Self {
        let (stretch, timelines, open, written, found, found_block) = Default::default();
        let filled = Vec::new();
        Self {
            segments,
            skeleton,
            seals,
            stretch,
            timelines,
            open,
            written,
            found,
            found_block,
            filled,
        }
    }

    /// Takes the log's next piece.
    pub fn add(&mut self, piece: Piece) -> Result<()> {
        match &mut self.stretch {
            Some(stretch) if stretch.is_continued_by(&piece) => stretch.push(piece),
            stretch => {
                let last = stretch.as_ref().map(Stretch::last);
                let goes_back =
                    |last: &Piece| piece.timeline == last.timeline && piece.start < last.end();
                let is_replaced = last.is_some_and(goes_back);
                self.end_stretch(is_replaced)?;
                self.stretch = Some(Stretch::new(piece));
            }
        }
        Ok(())
    }

    pub fn last(&self) -> Option<&Piece> {
        self.stretch.as_ref().map(Stretch::last)
    }

    /// Call it now and then, so that few pieces are held.
    pub fn write_settled(&mut self) -> Result<()> {
        let settled = self.stretch.as_mut().map(Stretch::take_settled);
        settled.into_iter().flatten().try_for_each(|piece| self.write_whole(piece))
    }

    /// Call it after the last piece. Gives those whose zeros it has filled in.
    pub fn end_log(&mut self) -> Result<Vec<Piece>> {
        self.end_stretch(false)?;
        Ok(mem::take(&mut self.filled))
    }

    /// Gives the timeline and the range with which the whole records end. Recovery has yet to pass
    /// the ends of the `moved` segments.
    pub fn finish(mut self, moved: &[&str], needs: Needs) -> Result<(u32, Range<u64>)> {
        assert!(self.stretch.is_none(), "the log has been ended");
        for timeline in mem::take(&mut self.timelines).into_values() {
            self.write_half_copy(&timeline.held)?;
        }
        if !needs.keeps_older {
            self.remove_outdated()?;
        }
        for path in self.written.keys().map(String::as_str).chain(moved.iter().copied()) {
            unless_missing(self.withdraw_half(path, needs.timeline)).context(ready_status(path))?;
        }
        Ok(self.found)
    }

    /// A segment from an archive is due at once, but is stored only as far as it was replayed. Replay
    /// marks it again, unless that has left it for this `timeline`.
    fn withdraw_half(&self, path: &str, timeline: u32) -> io::Result<()> {
        match self.written.get(path).map(|it| self.segments.offset(it.end)) {
            Some(0) => Ok(()),
            Some(end) if Segments::timeline(path) < timeline && fs::exists(ready_status(path))? => {
                let end = self.segments.start(path) + end;
                let has_rest = local::has_rest(self.segments, Segments::timeline(path), end);
                // A checkpoint would mark one that has no status.
                if has_rest { Ok(()) } else { fs::rename(ready_status(path), done_status(path)) }
            }
            _ => fs::remove_file(ready_status(path)),
        }
    }

    fn end_stretch(&mut self, is_replaced: bool) -> Result<()> {
        let Some([whole, torn]) = self.stretch.take().map(Stretch::finish) else { return Ok(()) };
        whole.into_iter().try_for_each(|piece| self.write_whole(piece))?;
        let replaced = replaced_from(self.segments, &torn)?;
        for mut piece in torn.into_iter().take_while(|it| it.start < replaced) {
            piece.bytes.truncate((piece.end().min(replaced) - piece.start) as usize);
            // A file that was here may have commits in the torn record's place, which the log lacks.
            let path = self.segments.path(piece.timeline, piece.start);
            let may_be_newer = is_replaced && !self.is_new(&path)?;
            // The log may begin in a long record, and have a gap in that.
            let begins_log = self.timelines.is_empty() && piece.start >= self.own_wal(&piece)?;
            if (piece.timeline == self.found.0 || begins_log) && !may_be_newer {
                self.write(&piece)?;
            }
        }
        Ok(())
    }

    fn write_whole(&mut self, piece: Piece) -> Result<()> {
        if !self.timelines.contains_key(&piece.timeline) {
            let timeline = Timeline { own_wal: self.own_wal(&piece)?, held: Vec::new() };
            self.timelines.insert(piece.timeline, timeline);
        }
        let timeline = self.timelines.get_mut(&piece.timeline).expect("it was added");
        let is_copying = piece.end() < timeline.own_wal;
        timeline.held.push(piece);
        if is_copying {
            return Ok(());
        }
        timeline.own_wal = 0;
        let mut pieces = mem::take(&mut timeline.held);
        if pieces[0].timeline != self.found.0 {
            let parent = (self.found.0, self.found.1.end);
            self.filled.extend(mend::copy(self.segments, parent, &mut pieces)?);
        }
        for piece in pieces {
            let goes_on = piece.timeline == self.found.0;
            let since = if goes_on { self.found.1.start } else { piece.start };
            (self.found, self.found_block) = ((piece.timeline, since..piece.end()), piece.number);
            if let Some(pages) = self.write(&piece)? {
                self.seals.note(piece.timeline, piece.start - piece.start % PAGE, &pages);
            }
        }
        Ok(())
    }

    /// An archive may have a timeline's last WAL only in the next one's first file. So a copy that
    /// does not pass the switch may have commits that were replayed, and are nowhere else. They go
    /// to the parent's file, and do not count as found: recovery stores them again, as the parent's.
    fn write_half_copy(&mut self, copy: &[Piece]) -> Result<()> {
        let Some(last) = copy.iter().max_by_key(|it| it.end()) else { return Ok(()) };
        let switches = history::switches(last.timeline)?.unwrap_or_default();
        let Some(&(parent, _)) = switches.iter().find(|it| it.1 >= last.end()) else {
            return Ok(());
        };
        let own = self.segments.path(last.timeline, last.start);
        // Recovery prefers the file from the archive, if that is still here.
        let timeline = if fs::exists(&own)? { last.timeline } else { parent };
        let path = self.segments.path(timeline, last.start);
        let parents_end = if self.found.0 == parent { self.found.1.end } else { 0 };
        let is_abandoned = self.found.0 > parent && self.found_block > last.number;
        let is_removed = self.is_removed(last, &own) && self.is_removed(last, &path);
        if is_abandoned || is_removed || parents_end >= last.end() {
            return Ok(());
        }

        let start = last.start - self.segments.offset(last.start);
        let mut bytes = vec![0; (last.end() - start) as usize];
        if let Some(file) = unless_missing(File::open(&path)).with_context(|| path.clone())? {
            file.read_at(&mut bytes, 0).with_context(|| format!("cannot read {path}"))?;
        }
        for piece in copy.iter().filter(|it| it.start >= start) {
            let local = &mut bytes[(piece.start - start) as usize..][..piece.bytes.len()];
            let shared = (parents_end.clamp(piece.start, piece.end()) - piece.start) as usize;
            // The instance has gone on as the parent's primary.
            if timeline == parent && local[..shared] != piece.bytes[..shared] {
                return Ok(());
            }
            local.copy_from_slice(&piece.bytes);
        }
        self.write_to(path, &Piece { timeline, start, bytes, ..*last }).map(drop)
    }

    /// How far the timeline of this piece, which is its first, must go to be more than a copy.
    fn own_wal(&self, first: &Piece) -> Result<u64> {
        Ok(match history::switches(first.timeline)? {
            Some(switches) => switches.last().map_or(0, |it| it.1 + 1),
            None if self.timelines.is_empty() || first.timeline < self.found.0 => 0,
            // A promotion stores the copy first, and has not come as far as the history.
            None => (first.start + 1).next_multiple_of(self.segments.0),
        })
    }

    /// Gives what the file then has, from the start of the piece's first page to the piece's end.
    fn write(&mut self, piece: &Piece) -> Result<Option<Vec<u8>>> {
        let path = self.segments.path(piece.timeline, piece.start);
        if self.is_removed(piece, &path) { Ok(None) } else { self.write_to(path, piece) }
    }

    /// Whether PostgreSQL has removed the file since this piece. It would archive it again.
    fn is_removed(&self, piece: &Piece, path: &str) -> bool {
        piece.number < self.skeleton.log_block() && !self.skeleton.has(path)
    }

    fn write_to(&mut self, path: String, piece: &Piece) -> Result<Option<Vec<u8>>> {
        let (offset, before) = (self.segments.offset(piece.start), (piece.start % PAGE) as usize);
        let file = match self.open.take() {
            Some((open, file)) if open == path => file,
            // The log lacks its start, as it was removed and then brought back. Half would be archived.
            _ if offset > 0 && !fs::exists(&path)? => return Ok(None),
            _ => self.create(&path).with_context(|| format!("cannot make {path}"))?,
        };
        let mut local = vec![0; before + piece.bytes.len()];
        let is_read = file.read_exact_at(&mut local, offset - before as u64).is_ok();
        // Most are there already, and PostgreSQL would have to flush them again.
        if !is_read || local[before..] != piece.bytes {
            local[before..].copy_from_slice(&piece.bytes);
            file.write_all_at(&piece.bytes, offset)
                .with_context(|| format!("cannot write {path}"))?;
        }
        let written = self.written.get_mut(&path).expect("it was opened");
        written.end = written.end.max(piece.end());
        self.open = Some((path, file));
        Ok(is_read.then_some(local))
    }

    fn is_new(&self, path: &str) -> Result<bool> {
        Ok(self.written.get(path).is_some_and(|it| it.is_new) || !fs::exists(path)?)
    }

    fn create(&mut self, path: &str) -> Result<File> {
        let written = Written { is_new: self.is_new(path)?, end: 0 };
        self.written.entry(path.into()).or_insert(written);
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(self.segments.0)?;
        Ok(file)
    }

    /// An old copy of the directory has segments that PostgreSQL has removed since.
    fn remove_outdated(&self) -> Result<()> {
        let last = self.segments.path(self.found.0, self.found.1.end);
        for path in children(WAL)? {
            let is_kept =
                path >= last || self.written.contains_key(&path) || self.skeleton.has(&path);
            if kind(&path) == Kind::Segment && !is_kept {
                fs::remove_file(&path).context(path)?;
            }
        }
        Ok(())
    }
}
