//! Gives up old segments of WAL while the disks are full, and so before a new skeleton can say that.

use std::fs;

use anyhow::{Context, Result};
use onecopy_wire::ZERO_BLOCK;

use super::{Contents, Entry, HEAP, Skeleton};
use crate::instance::blocks::Blocks;
use crate::instance::head::Head;
use crate::instance::layout::unless_missing;
use crate::instance::wal::{done_status, ready_status};

impl Skeleton {
    /// Removes them from the directory, and discards the bytes of those from before the log began.
    pub fn discard_segments(&mut self, blocks: &Blocks, paths: &[String]) -> Result<()> {
        for path in paths {
            if let Some(contents) = self.forget_segment(path)? {
                // Its header goes first, as a later start tells by that.
                blocks.space.discard_pages(HEAP, contents.blocks().take(1))?;
            }
        }
        blocks.space.discard_pages(HEAP, self.forgotten.iter())
    }

    /// Passes over those that an earlier start has discarded, which then stored no skeleton.
    pub fn forget_discarded_segments(&mut self, blocks: &mut Blocks, head: &Head) -> Result<()> {
        let is_past = |path: &&str| head.wal.segments.start(path) < head.redo_segment();
        for path in Vec::from_iter(self.moved_segments().filter(is_past).map(String::from)) {
            let Some(Entry::File(contents)) = self.get(&path) else { unreachable!("it was moved") };
            let header = blocks.salvage_fork(HEAP, contents.blocks().take(1))?;
            // A local file may be the last copy of one whose lost header someone has written anew.
            if header.lost.is_empty() && header.bytes == ZERO_BLOCK && !fs::exists(&path)? {
                crate::log(format_args!("{path} was discarded while the disks were full"));
                self.forget_segment(&path)?;
            }
        }
        Ok(())
    }

    /// Gives its bytes' place, if it was stored as a file.
    fn forget_segment(&mut self, path: &str) -> Result<Option<Contents>> {
        let mut last = None;
        for path in [&done_status(path), &ready_status(path), path] {
            unless_missing(fs::remove_file(path))
                .with_context(|| format!("cannot remove {path}"))?;
            last = match self.root.listing.remove(path) {
                Some(Entry::File(contents)) => Some(contents),
                _ => None,
            };
            self.forgotten.extend(last.iter().flat_map(Contents::blocks));
        }
        Ok(last)
    }
}
