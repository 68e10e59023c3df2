//! Writes to a closed volume until it equals a snapshot, for a rollback or a replica.
//!
//! Each block is written forward, so versions only rise, and other snapshots and bases stay good.

use std::sync::mpsc;
use std::thread;

use anyhow::{Result, bail};
use onecopy_client::{Access, Attached, Page, Placement, Request, Version, Volume};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_map_rules::RewriteEdit;
use onecopy_wire::{BLOCK_SIZE, NodeId, ZERO_BLOCK, map};
use roaring::RoaringTreemap;

use super::{BATCH, PRIMARY_TIMEOUT, chunks, progress, scan, shrink};

/// A block of the snapshot that is being copied.
#[derive(Debug, thiserror::Error)]
#[error("block {0} is damaged on every disk in service; see `onecopy status`")]
pub struct Unreadable(u64);

pub struct Rewriter {
    pub file: ClusterFile,
    pub control: Control,
    pub record: map::Volume,
    volume: Volume,
}

impl Rewriter {
    pub fn new(file: &ClusterFile, record: &map::Volume) -> Result<Self> {
        let (volume, control) = (crate::block::open_again(file, record)?, Control::new(file));
        Ok(Self { file: file.clone(), control, record: record.clone(), volume })
    }

    pub fn node(&self) -> NodeId {
        self.volume.client().id()
    }

    /// Closes a volume that users can open, unless an engine runs on it. `prepare` runs once nobody
    /// else can write, and gives the step. If that fails, the volume is open as before.
    pub fn close<T>(
        &mut self,
        prepare: impl FnOnce(&Self) -> Result<(RewriteEdit, T)>,
    ) -> Result<Attached> {
        let attached = self.attach(Access::Exclusive)?;
        match prepare(self).and_then(|(edit, _needed)| self.step(edit)) {
            Ok(()) => Ok(attached),
            Err(error) => {
                let _ = self.open(&attached);
                Err(error)
            }
        }
    }

    /// Takes a closed volume from whichever tool had it. That can write nothing more.
    pub fn take_over(&mut self, edit: RewriteEdit) -> Result<Attached> {
        self.step(edit)?;
        self.attach(Access::TakeOver)
    }

    /// Ends a rollback.
    pub fn open(&self, attached: &Attached) -> Result<()> {
        self.volume.client().close();
        Ok(attached.release()?)
    }

    pub fn step(&mut self, edit: RewriteEdit) -> Result<()> {
        self.record = self.control.rewrite(&self.record, self.node(), edit)?;
        // The node's requests then wait at a server that has yet to hear of it.
        self.volume.confirmed_blocks()?;
        Ok(())
    }

    /// Fails if the volume could not grow to this size.
    pub fn prepare_to_fit(&self, blocks: u64) -> Result<()> {
        let volumes = self.control.volumes()?;
        match volumes.by_id.get(&self.record.id).filter(|it| blocks > it.blocks) {
            Some(volume) => shrink::clear_for_growth(&self.file, &self.control, volume),
            None => Ok(()),
        }
    }

    /// Gives the volume this size, and finishes any shrink.
    pub fn fit(&mut self, blocks: u64) -> Result<()> {
        // An earlier tool may have stopped in one, and `volume resize` refuses a closed volume.
        self.finish_shrink()?;
        if blocks != self.record.blocks {
            self.prepare_to_fit(blocks)?;
            self.step(RewriteEdit::Refit(blocks))?;
            self.finish_shrink()?;
        }
        Ok(())
    }

    /// Those of its blocks that a read or the scrub has found lost.
    pub fn lost_blocks(&self) -> Result<RoaringTreemap> {
        let file = self.file.as_of(&self.control.map()?);
        let mut lost = onecopy_inspect::lost_blocks(&file).by_volume;
        let mut own = lost.remove(&self.record.id).unwrap_or_default();
        own.remove_range(self.record.blocks..);
        Ok(own)
    }

    /// Discards `blocks`, and waits until the primaries know of the room.
    pub fn free(&self, blocks: &RoaringTreemap) -> Result<()> {
        for batch in chunks(blocks.iter(), BATCH) {
            let discarded = self.volume.batch(batch.into_iter().map(Request::Discard));
            discarded.into_iter().try_for_each(|result| result.map(drop))?;
        }
        onecopy_inspect::await_leases();
        Ok(())
    }

    /// Copies those of `blocks` that lie within its size. Gives the ones that `source` has lost, which
    /// it has then lost too. Unless it `may_lose` any, it fails instead.
    pub fn copy(
        &self,
        source: &Volume,
        blocks: &mut RoaringTreemap,
        may_lose: bool,
    ) -> Result<Vec<u64>> {
        blocks.remove_range(self.record.blocks..);
        let (progress, mut lost_blocks) = (progress(Some(blocks.len()))?, Vec::new());
        thread::scope(|scope| {
            let (sender, scanned) = mpsc::sync_channel(1);
            let mut scans = chunks(blocks.iter(), BATCH).map(|batch| scan(source, &batch));
            scope.spawn(move || scans.try_for_each(|pages| sender.send(pages)).is_ok());
            for pages in scanned {
                let pages = pages?;
                lost_blocks.extend(pages.iter().filter(|it| it.1.is_none()).map(|it| it.0));
                if let (Some(&block), false) = (lost_blocks.first(), may_lose) {
                    bail!(Unreadable(block));
                }
                let written = self.volume.batch(pages.iter().map(request));
                written.into_iter().try_for_each(|result| result.map(drop))?;
                progress.inc((pages.len() * BLOCK_SIZE) as u64);
            }
            Ok(lost_blocks)
        })
    }

    fn finish_shrink(&mut self) -> Result<()> {
        self.record = shrink::finish(&self.file, &self.control, self.record.clone())?;
        Ok(())
    }

    fn attach(&self, access: Access) -> Result<Attached> {
        Ok(Attached::new(&self.file, &self.volume, access, PRIMARY_TIMEOUT)?)
    }
}

fn request((block, page): &(u64, Option<Page>)) -> Request<'_> {
    match page {
        Some(page) if **page == ZERO_BLOCK => Request::Discard(*block),
        Some(page) => Request::Write(*block, &page[..], Placement::Uncached.into()),
        None => Request::DiscardIf(*block, Version::AS_LOST),
    }
}
