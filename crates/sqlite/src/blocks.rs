//! Reads and writes of many blocks at once.
//!
//! Every write names the version that it replaces, learnt while the lock was surely held. Whoever
//! breaks the lock rolls the journal back, which gives each page that matters a new version. So a
//! write that a frozen process sends later finds a conflict.

use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use onecopy_client::{
    BLOCK_SIZE, Block, Completion, Page, Placement, Request, Version, Volume, WriteOptions,
};
use rustc_hash::FxHashMap;

use crate::error::Result;

pub const BLOCK: u64 = BLOCK_SIZE as u64;
const MAX_VERSIONS: usize = 4096;

pub fn scan(volume: &Volume, blocks: impl IntoIterator<Item = u64>) -> Result<Vec<Page>> {
    let responses = volume.batch(blocks.into_iter().map(Request::Scan));
    responses.into_iter().map(|it| Ok(it?.into_page().expect("a scan gives a page"))).collect()
}

/// Guesses at blocks' versions. A wrong one costs a round trip.
#[derive(Default)]
pub struct Versions(FxHashMap<u64, Version>);

impl Versions {
    pub fn learn(&mut self, block: u64, version: Version) {
        self.0.insert(block, version);
    }

    /// `confirm` proves that the lock is still held. Even after an error, no write is left under way.
    pub fn write(
        &mut self,
        volume: &Volume,
        writes: Vec<(u64, &Block)>,
        placement: Placement,
        confirm: impl Fn() -> Result<()>,
    ) -> Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        let mut queue = volume.client().queue(writes.len())?;
        let (mut unsent, mut outcome) = (Vec::from_iter(0..writes.len()), Ok(()));
        while outcome.is_ok() && !unsent.is_empty() || queue.in_flight() > 0 {
            if outcome.is_ok() && !unsent.is_empty() {
                let submit = |index: usize| {
                    let (block, bytes) = writes[index];
                    let if_version = Some(self.0.get(&block).copied().unwrap_or_default());
                    let write =
                        Request::Write(block, bytes, WriteOptions { placement, if_version });
                    Ok(queue.submit(volume, index as u64, write)?)
                };
                outcome = confirm().and_then(|()| unsent.drain(..).try_for_each(submit));
            }
            // A conflict is told at once, so its second try need not follow the others' flushes.
            let first = (queue.in_flight() > 0).then(|| queue.wait(Duration::MAX)).flatten();
            for Completion { tag, result } in first.into_iter().chain(from_fn(|| queue.poll())) {
                let (block, _) = writes[tag as usize];
                match result {
                    Ok(written) => self.learn(block, written.version()),
                    Err(onecopy_client::Error::Conflict { current }) => {
                        self.learn(block, current);
                        unsent.push(tag as usize);
                    }
                    Err(error) => outcome = outcome.and(Err(error.into())),
                }
            }
        }
        if self.0.len() > MAX_VERSIONS {
            self.0.clear();
        }
        outcome
    }
}

/// Cuts a run of bytes into each block's index, its part of the block, and its part of the run.
pub fn pieces(offset: u64, size: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    from_fn(move || {
        let at = offset + done as u64;
        let start = (at % BLOCK) as usize;
        let count = (BLOCK_SIZE - start).min(size - done);
        done += count;
        (count > 0).then(|| (at / BLOCK, start..start + count, done - count..done))
    })
}
