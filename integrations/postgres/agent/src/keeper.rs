//! The thread that gives forks their extents, and takes them back. It may wait for the volume.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Result, ensure};
use crossbeam_channel::Receiver;
use onecopy_client::EngineVolume;
use onecopy_postgres_channel::{Channel, Counter, Fork, PageId, Reply, Request, Slot};
use parking_lot::Mutex;

use crate::extents::{EXTENT, Extents, Use, first_block};
use crate::placement::{Placed, Placement, UNPLACED};

const FULL: &str = "the volume is full; grow it with `onecopy volume resize`";

/// Why a request is turned down. Any other error ends the agent.
type Refusal = String;

pub struct Keeper {
    volume: EngineVolume,
    channel: &'static Channel,
    extents: Extents,
    /// Never held across a call on the volume, as the relay takes it for every page.
    placement: Arc<Mutex<Placement>>,
}

impl Keeper {
    pub fn open(volume: &EngineVolume, channel: &'static Channel) -> Result<Self> {
        let extents = Extents::load(volume)?;
        let mut owned = Vec::from_iter(extents.of_forks());
        owned.sort_unstable_by_key(|&(.., index)| index);
        let mut placement = Placement::default();
        for (extent, fork, index) in owned {
            let placed = placement.0.entry(fork).or_default();
            ensure!(placed.extents.len() == index as usize, "its table has a gap in {fork:?}");
            placed.extents.push(extent);
            placed.size = placed.capacity();
        }
        let placement = Arc::new(Mutex::new(placement));
        Ok(Self { volume: volume.clone(), channel, extents, placement })
    }

    pub fn placement(&self) -> Arc<Mutex<Placement>> {
        Arc::clone(&self.placement)
    }

    /// Serves requests, and sweeps garbage between them.
    pub fn run(mut self, requests: &Receiver<Slot<'static>>) -> Result<Infallible> {
        loop {
            self.channel.counters().set(Counter::UsedBytes, self.extents.used_bytes());
            if requests.is_empty() && self.sweep()? {
                continue;
            }
            let slot = requests.recv()?;
            match self.serve(slot.request).and_then(|it| self.extents.save().map(|()| it)) {
                Ok(outcome) => slot.reply(outcome.map(|()| Reply::Done)),
                Err(fatal) => {
                    // Its process waits until the agent is gone. An error would end a recovery for good.
                    std::mem::forget(slot);
                    return Err(fatal);
                }
            }
        }
    }

    fn serve(&mut self, request: Request) -> Result<Result<(), Refusal>> {
        match request {
            Request::Resize { fork, keep, .. } if self.with(fork, |it| it.size < keep.into()) => {
                return Ok(Err(format!("{} {UNPLACED}", PageId { fork, block: keep - 1 })));
            }
            Request::Resize { fork, keep, size } => {
                self.cut(fork, keep.into())?;
                return self.grow(fork, size.into());
            }
            Request::Recover { fork, size } => {
                self.cut(fork, size.into())?;
                return self.grow(fork, size.into());
            }
            Request::DropDatabase { tablespace, database } => {
                let mut forks = Vec::from_iter(self.placement.lock().0.keys().copied());
                forks.retain(|fork| (fork.tablespace, fork.database) == (tablespace, database));
                forks.into_iter().try_for_each(|fork| self.cut(fork, 0))?;
            }
            other => unreachable!("{other:?} is not the keeper's"),
        }
        Ok(Ok(()))
    }

    /// Makes a fork read as zeros from block `keep` on, and gives up the extents past it.
    fn cut(&mut self, fork: Fork, keep: u64) -> Result<()> {
        let whole = keep.div_ceil(EXTENT) as usize;
        let (size, spare, last) = self.with(fork, |placed| {
            let size = placed.size;
            placed.size = size.min(keep);
            let spare = placed.extents.split_off(whole.min(placed.extents.len()));
            (size, spare, placed.extents.last().copied())
        });
        for (index, &extent) in spare.iter().enumerate().rev() {
            let written = size.saturating_sub((whole + index) as u64 * EXTENT).min(EXTENT);
            self.extents.set(extent, Use::Garbage(written as u32))?;
        }
        let tail = size.min(keep.next_multiple_of(EXTENT)).saturating_sub(keep);
        if let Some(last) = last.filter(|_| tail > 0) {
            let first = first_block(last) + keep % EXTENT;
            self.volume.discard_range(first..first + tail)?;
        }
        Ok(())
    }

    fn grow(&mut self, fork: Fork, size: u64) -> Result<Result<(), Refusal>> {
        let (placed, mut added) = (self.with(fork, |it| it.extents.len()) as u64, Vec::new());
        for index in placed..size.div_ceil(EXTENT) {
            let Some(extent) = self.find_free()? else {
                added.into_iter().rev().try_for_each(|it| self.extents.set(it, Use::Free))?;
                return Ok(Err(FULL.into()));
            };
            self.extents.set(extent, Use::Pages(fork, index as u32))?;
            added.push(extent);
        }
        self.with(fork, |placed| {
            placed.extents.extend(added);
            placed.size = size;
        });
        Ok(Ok(()))
    }

    fn find_free(&mut self) -> Result<Option<u64>> {
        loop {
            let found = self.extents.find_free();
            if found.is_some() || !self.sweep()? {
                return Ok(found);
            }
        }
    }

    /// Frees one extent of garbage, and tells whether there was any.
    fn sweep(&mut self) -> Result<bool> {
        // A crash must not find the extent with its fork again once its pages are gone.
        self.extents.save()?;
        let Some((extent, blocks)) = self.extents.garbage().next() else { return Ok(false) };
        self.volume.discard_range(first_block(extent)..first_block(extent) + u64::from(blocks))?;
        self.extents.set(extent, Use::Free)?;
        Ok(true)
    }

    fn with<T>(&self, fork: Fork, change: impl FnOnce(&mut Placed) -> T) -> T {
        let forks = &mut self.placement.lock().0;
        let placed = forks.entry(fork).or_default();
        let result = change(placed);
        if placed.extents.is_empty() {
            forks.remove(&fork);
        }
        result
    }
}
