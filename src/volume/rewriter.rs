//! Writes to a closed volume until it equals a snapshot, for a rollback or a replica.
//!
//! Each block is written forward, so versions only rise, and other snapshots and bases stay good.
//! Every order and write carries the token that closing gave, so all fail once another tool has it.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use onecopy_client::{Access, Attached, Error, Failure, Page, Placement, Request, Version, Volume};
use onecopy_cluster::{ClusterFile, Control, Refusal};
use onecopy_inspect::name_some;
use onecopy_map_rules::upgrade::{Holdout, describe};
use onecopy_map_rules::{CloseFor, RewriteEdit, RewriteStep, Seen, check_rewrites};
use onecopy_protocol::timing::{HEARTBEAT, LEASE};
use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::Volumes;
use onecopy_wire::version::Party;
use onecopy_wire::{BLOCK_SIZE, NodeId, ZERO_BLOCK, map};
use roaring::RoaringTreemap;

use super::{BATCH, PRIMARY_TIMEOUT, chunks, progress, shrink};
use crate::output::remark;

/// The volumes of a cluster in which a tool can close one.
pub fn volumes_to_rewrite(file: &ClusterFile) -> Result<Volumes> {
    let map = Control::new(file).map()?;
    check_rewrites(map.version)?;
    Ok(map.volumes)
}

/// A site may be lost before its upgrade is finalized, so this needs only coordinators that know tokens.
pub fn volumes_to_promote(file: &ClusterFile) -> Result<Volumes> {
    let control = Control::new(file);
    let map = control.map()?;
    if check_rewrites(map.version).is_err() {
        let builds = control.builds(&control.coordinators()).into_iter();
        let older = builds.filter(|(party, it)| {
            matches!(party, Party::Coordinator(_)) && check_rewrites(it.newest).is_err()
        });
        let older = Vec::from_iter(older.map(|(party, it)| Holdout { party, build: Some(it) }));
        ensure!(older.is_empty(), "{}, or use that release's `onecopy`", describe(&older));
    }
    Ok(map.volumes)
}

/// A tool's node, and what it saw of the volume that it is about to close.
pub struct Closer {
    file: ClusterFile,
    record: map::Volume,
    seen: Seen,
    volume: Volume,
}

impl Closer {
    /// `volumes` is the list by which the tool decides.
    pub fn new(file: &ClusterFile, volumes: &Volumes, record: &map::Volume) -> Result<Self> {
        let (volume, seen) = (
            crate::block::open_again(file, record)?.across_rollbacks(),
            Seen::of(volumes, record.id),
        );
        Ok(Self { file: file.clone(), record: record.clone(), seen, volume })
    }

    pub fn node(&self) -> NodeId {
        self.volume.client().id()
    }

    /// Whether the node that has the volume goes on running for so long.
    pub fn is_occupied_for(&self, time: Duration) -> Result<bool> {
        let began = Instant::now();
        loop {
            match Attached::look(&self.volume, Access::Exclusive, PRIMARY_TIMEOUT) {
                Err(Error::Attached(_)) if began.elapsed() < time => thread::sleep(HEARTBEAT),
                Err(Error::Attached(_)) => return Ok(true),
                looked => return Ok(looked.map(|()| false)?),
            }
        }
    }

    /// Returns once nobody else can use the volume. Unless `access` takes over, it refuses while an
    /// engine or a tool runs on that.
    pub fn close(self, purpose: CloseFor, access: Access) -> Result<Rewriter> {
        let (node, Self { file, record, seen, volume }) = (self.node(), self);
        Attached::look(&volume, access, PRIMARY_TIMEOUT)?;
        let control = Control::new(&file);
        let record = control.rewrite(&record, node, RewriteEdit::Close(purpose, seen))?;
        let token = record.attachment.expect("a closed volume is attached");
        let rewriter = Rewriter { file, control, record, volume, token };
        let taken_up = Attached::take_up(&rewriter.file, &rewriter.volume, token, PRIMARY_TIMEOUT);
        taken_up.map_err(|error| rewriter.advise(error.into()))?;
        Ok(rewriter)
    }
}

/// A tool that has closed a volume.
pub struct Rewriter {
    pub file: ClusterFile,
    pub control: Control,
    pub record: map::Volume,
    volume: Volume,
    token: Attachment,
}

impl Rewriter {
    pub fn node(&self) -> NodeId {
        self.token.node
    }

    /// A list in which the volume is still this tool's.
    pub fn volumes(&self) -> Result<Volumes> {
        let (volumes, name) = (self.control.volumes()?, || self.record.name.clone());
        ensure!(volumes.by_id.contains_key(&self.record.id), Refusal::VolumeDeleted(name()));
        ensure!(volumes.attachment(self.record.id) == Some(self.token), Refusal::TakenOver(name()));
        Ok(volumes)
    }

    /// The real cause of an error, if the volume is no longer this tool's.
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        self.volumes().err().filter(|it| it.is::<Refusal>()).unwrap_or(error)
    }

    /// The same, and else it says how to go on. A rollback that is run again on an open volume would
    /// discard new writes, so this never advises that.
    pub fn advise(&self, error: anyhow::Error) -> anyhow::Error {
        let name = &self.record.name;
        match self.volumes() {
            Ok(_) => error.context(format!(
                "{name} stays closed until the same command is run again and finishes"
            )),
            Err(lost) if lost.is::<Refusal>() => lost,
            Err(_) => error.context(format!(
                "this may have finished; run it again if `onecopy status` warns that {name} is closed"
            )),
        }
    }

    pub fn step(&mut self, step: RewriteStep) -> Result<()> {
        self.record = self.order(step)?;
        // The node's requests then wait at a server that has yet to hear of it.
        self.volume.confirmed_blocks()?;
        Ok(())
    }

    /// Takes a step that opens the volume. All writes must have ended.
    pub fn open(&mut self, step: RewriteStep) -> Result<()> {
        self.record = self.order(step)?;
        self.volume.client().close();
        if let Err(error) = Attached::await_release(&self.file, &self.volume) {
            let name = &self.record.name;
            remark(format!("{name} is open, but not every server has confirmed that: {error}"));
        }
        Ok(())
    }

    /// Runs `begin`, which gives a whole volume its goal. If that fails, the volume is open as before.
    pub fn begin_or_give_up<T>(&mut self, begin: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        // The map refuses to give up if the volume has a goal after all.
        begin(self).map_err(|error| match self.open(RewriteStep::GiveUp) {
            Ok(()) => error,
            Err(_) => self.advise(error),
        })
    }

    /// For a step that changes nothing of the volume itself.
    pub fn order(&self, step: RewriteStep) -> Result<map::Volume> {
        let edit = RewriteEdit::Step(self.token, step);
        Ok(self.control.rewrite(&self.record, self.node(), edit)?)
    }

    /// Call it before a step that gives the volume this size.
    pub fn prepare_to_grow(&mut self, blocks: u64) -> Result<()> {
        if blocks > self.record.blocks {
            // `volume resize` refuses a closed volume, so nobody else would finish it.
            self.finish_shrink()?;
            shrink::clear_for_growth(&self.file, &self.control, &self.record)?;
        }
        Ok(())
    }

    /// Gives the volume at least this size.
    pub fn grow(&mut self, blocks: u64) -> Result<()> {
        if blocks > self.record.blocks {
            self.prepare_to_grow(blocks)?;
            self.step(RewriteStep::Grow(blocks))?;
        }
        Ok(())
    }

    pub fn finish_shrink(&mut self) -> Result<()> {
        self.record = shrink::finish(&self.file, &self.control, self.record.clone())?;
        Ok(())
    }

    /// Those of its first so many blocks that a read or the scrub has found lost.
    pub fn lost_blocks(&self, blocks: u64) -> Result<RoaringTreemap> {
        let began = Instant::now();
        loop {
            let mut lost = onecopy_inspect::lost_blocks(&self.file.as_of(&self.control.map()?));
            let Some(silent) = name_some("shard", &lost.unknown) else {
                let mut own = lost.by_volume.remove(&self.record.id).unwrap_or_default();
                own.remove_range(blocks..);
                return Ok(own);
            };
            let is_patient = began.elapsed() < PRIMARY_TIMEOUT;
            ensure!(is_patient, "no primary tells what {silent} has lost; see `onecopy status`");
            thread::sleep(HEARTBEAT);
        }
    }

    /// Discards those of `blocks` that a full disk lets go, and waits until the primaries know of the
    /// room. The others would have to be kept for a later snapshot.
    pub fn free(&self, blocks: &RoaringTreemap) -> Result<()> {
        for batch in chunks(blocks.iter().take_while(|&it| it < self.record.blocks), BATCH) {
            let discarded = self.volume.batch(batch.into_iter().map(Request::Discard));
            discarded
                .into_iter()
                .filter_map(Result::err)
                .find(|it| !is_disk_full(it))
                .map_or(Ok(()), Err)?;
        }
        onecopy_inspect::await_leases();
        Ok(())
    }

    /// Writes `blocks` as `read` gives them. Gives those that it lacked, which the volume has then
    /// lost too. It tells `advance` below which block all have been written.
    pub fn copy(
        &self,
        read: impl Fn(&[u64]) -> Result<Vec<(u64, Option<Page>)>> + Send,
        blocks: &RoaringTreemap,
        mut advance: impl FnMut(u64) -> Result<()>,
    ) -> Result<Vec<u64>> {
        let (progress, mut lost_blocks) = (progress(Some(blocks.len()))?, Vec::new());
        thread::scope(|scope| {
            let (sender, scanned) = mpsc::sync_channel(1);
            let mut scans = chunks(blocks.iter(), BATCH).map(move |batch| read(&batch));
            scope.spawn(move || scans.try_for_each(|pages| sender.send(pages)).is_ok());
            for pages in scanned {
                let pages = pages?;
                progress.inc((pages.len() * BLOCK_SIZE) as u64);
                lost_blocks.extend(pages.iter().filter(|it| it.1.is_none()).map(|it| it.0));
                let end = pages.last().map_or(0, |it| it.0 + 1);
                self.write(pages)?;
                advance(end)?;
            }
            Ok(lost_blocks)
        })
    }

    /// A write needs its room before its old bytes are freed, and a mirror's room is heard of late.
    /// So a disk counts as full only if it takes none of the writes for a lease.
    fn write(&self, mut pages: Vec<(u64, Option<Page>)>) -> Result<()> {
        let mut progressed = Instant::now();
        loop {
            let (answers, count) = (self.volume.batch(pages.iter().map(request)), pages.len());
            let failed = pages.into_iter().zip(answers).filter_map(|it| Some((it.0, it.1.err()?)));
            let errors: Vec<_>;
            (pages, errors) = failed.unzip();
            if pages.len() < count {
                progressed = Instant::now();
            }
            match errors.into_iter().min_by_key(is_disk_full) {
                None => return Ok(()),
                Some(it) if is_disk_full(&it) && progressed.elapsed() < LEASE => {
                    thread::sleep(HEARTBEAT);
                }
                Some(error) => return Err(error.into()),
            }
        }
    }
}

pub fn is_disk_full(error: &Error) -> bool {
    matches!(error, Error::Failed { cause: Failure::DiskFull, .. })
}

fn request((block, page): &(u64, Option<Page>)) -> Request<'_> {
    match page {
        Some(page) if **page == ZERO_BLOCK => Request::Discard(*block),
        Some(page) => Request::Write(*block, &page[..], Placement::Uncached.into()),
        None => Request::DiscardIf(*block, Version::AS_LOST),
    }
}
