//! Reads the WAL back from its local files, and checks that it is what PostgreSQL wrote there.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use onecopy_client::BLOCK_SIZE;
use onecopy_postgres_channel::Wal;

use super::page::PAGE;
use super::{Seals, Segments};

pub struct Reader {
    segments: Segments,
    stored: Arc<Seals>,
    /// With its timeline and its first LSN.
    file: Option<((u32, u64), File)>,
    pages: Vec<u8>,
}

impl Reader {
    pub fn new(segments: Segments, stored: Arc<Seals>) -> Self {
        Self { segments, stored, file: None, pages: Vec::new() }
    }

    /// Gives as much of the range as is in its first segment, which must then be stored.
    pub fn read(&mut self, wal: &Wal, timeline: u32, range: Range<u64>) -> Result<&[u8]> {
        let (segments, start) = (self.segments, range.start);
        let end = range.end.min((start + 1).next_multiple_of(segments.0));
        let (first, path) = (start - start % PAGE, || segments.path(timeline, start));
        let seals = Vec::from_iter((first..end).step_by(BLOCK_SIZE).map(|it| wal.seal(it)));
        self.pages.resize(seals.len() * BLOCK_SIZE, 0);
        self.fill(timeline, first).with_context(path)?;
        let mut pages = seals.into_iter().zip(self.pages.chunks(BLOCK_SIZE));
        let is_whole = self.stored.get(wal, timeline, first).fits(&self.pages);
        let is_whole = is_whole && pages.all(|(seal, page)| seal.fits(page));
        ensure!(is_whole, "{} has been overwritten", path());
        self.stored.note(timeline, first, &self.pages[..(end - first) as usize]);
        Ok(&self.pages[(start - first) as usize..(end - first) as usize])
    }

    fn fill(&mut self, timeline: u32, position: u64) -> Result<()> {
        let offset = self.segments.offset(position);
        let name = (timeline, position - offset);
        loop {
            let file = match self.file.take() {
                Some((open, file)) if open == name => file,
                _ => (self.segments.open_used(&self.segments.path(timeline, position))?)
                    .context("it has lost its contents")?,
            };
            file.read_exact_at(&mut self.pages, offset)?;
            // PostgreSQL may mean a newer file of this name, such as an archive's.
            if file.metadata()?.nlink() > 0 {
                self.file = Some((name, file));
                return Ok(());
            }
        }
    }
}
