//! Reads and writes of many blocks at once.
//!
//! Every write names the version that it replaces, learnt while the lock was surely held. Whoever
//! breaks the lock rolls the journal back or puts the last commit in place, which gives each page
//! that matters a new version. So a write that a frozen process sends later finds a conflict.

use std::collections::VecDeque;
use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use onecopy_client::{
    BLOCK_SIZE, Block, Completion, Page, Placement, Queue, Request, Response, Version, Volume,
    WriteOptions,
};
use onecopy_os::clock;
use onecopy_wire::Time;
use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::lock::HEARTBEAT;

pub const BLOCK: u64 = BLOCK_SIZE as u64;
const MAX_VERSIONS: usize = 4096;
const FIRST_WINDOW: usize = 16;

/// A block of the volume, its new bytes, and where they are cached.
pub type Write<'a> = (u64, &'a Block, Placement);

/// Has no more in flight than the link carries in about a heartbeat, as the lock's renewal waits behind it.
struct Window<'a> {
    volume: &'a Volume,
    queue: Queue,
    size: usize,
    /// By a request's index.
    sent: Vec<Time>,
}

impl<'a> Window<'a> {
    fn new(volume: &'a Volume, requests: usize) -> Result<Self> {
        let queue = volume.client().queue(requests.max(1))?;
        Ok(Self { volume, queue, size: FIRST_WINDOW, sent: vec![Time::ZERO; requests] })
    }

    fn has_room(&self) -> bool {
        self.queue.in_flight() < self.size
    }

    fn submit(&mut self, index: usize, request: Request) -> Result<()> {
        self.sent[index] = clock::now();
        Ok(self.queue.submit(self.volume, index as u64, request)?)
    }

    /// Waits for a request's end. `None` if there is none in flight.
    fn wait(&mut self) -> Option<(usize, onecopy_client::Result<Response>)> {
        let next = (self.queue.in_flight() > 0).then(|| self.queue.wait(Duration::MAX));
        let Completion { tag, result } = next??;
        let is_prompt = clock::now() - self.sent[tag as usize] < HEARTBEAT;
        self.size = if is_prompt { self.size + 1 } else { FIRST_WINDOW.max(self.size - 1) };
        Some((tag as usize, result))
    }
}

pub fn scan(volume: &Volume, blocks: impl IntoIterator<Item = u64>) -> Result<Vec<Page>> {
    let mut unsent = Vec::from_iter(blocks).into_iter().enumerate();
    let (mut window, mut pages) =
        (Window::new(volume, unsent.len())?, vec![None::<Page>; unsent.len()]);
    loop {
        while window.has_room()
            && let Some((index, block)) = unsent.next()
        {
            window.submit(index, Request::Scan(block))?;
        }
        let Some((index, result)) = window.wait() else {
            return Ok(pages.into_iter().map(|it| it.expect("a scan gives a page")).collect());
        };
        pages[index] = result?.into_page();
    }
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
        writes: Vec<Write>,
        mut confirm: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        let mut window = Window::new(volume, writes.len())?;
        let (mut unsent, mut outcome) = (VecDeque::from_iter(0..writes.len()), Ok(()));
        loop {
            while outcome.is_ok()
                && window.has_room()
                && let Some(index) = unsent.pop_front()
            {
                let (block, bytes, placement) = writes[index];
                let if_version = Some(self.0.get(&block).copied().unwrap_or_default());
                let write = Request::Write(block, bytes, WriteOptions { placement, if_version });
                outcome = confirm().and_then(|()| window.submit(index, write));
            }
            let Some((index, result)) = window.wait() else { break };
            let (block, ..) = writes[index];
            match result {
                Ok(written) => self.learn(block, written.version()),
                Err(onecopy_client::Error::Conflict { current }) => {
                    self.learn(block, current);
                    unsent.push_front(index);
                }
                Err(error) => outcome = outcome.and(Err(error.into())),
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
