//! One thread's reads, through each interface.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use onecopy_client::{BLOCK_SIZE, Block, EngineVolume, Eviction, Grant, Request, Source, Volume};
use onecopy_wire::block::mix;
use rustc_hash::FxHashSet;

use crate::{BLOCKS, Scratch};

const DEPTH: usize = 32;

/// Draws one thread's blocks until the time is up, and checks and times their answers.
pub struct Reads<'a> {
    pub scratch: &'a Scratch,
    pub dice: u64,
    /// Its number, and how many threads there are.
    pub thread: (u64, u64),
    pub end: Instant,
    /// Of the reads that left the node, and how many of them flash answered.
    pub waits: Vec<Duration>,
    pub from_flash: usize,
}

impl Reads<'_> {
    /// A quarter of the blocks get half of the reads.
    fn next(&mut self) -> Option<(u64, Instant)> {
        self.dice += 1;
        let fraction = mix(self.dice) >> 32;
        let rank = (((fraction * fraction) >> 32) * BLOCKS) >> 32;
        let block = rank.wrapping_mul(self.scratch.salt | 1) % BLOCKS;
        Some((block, Instant::now())).filter(|&(_, now)| now < self.end)
    }

    fn note(&mut self, (block, began): (u64, Instant), bytes: &Block, from: Source) -> Result<()> {
        if from != Source::Local {
            self.waits.push(began.elapsed());
            self.from_flash += usize::from(from == Source::Flash);
        }
        self.scratch.check(block, bytes)
    }

    pub fn blocking(&mut self, volume: &Volume) -> Result<()> {
        while let Some(read) = self.next() {
            let page = volume.read(read.0)?;
            self.note(read, &page, page.source())?;
        }
        Ok(())
    }

    pub fn awaited(&mut self, volume: &Volume) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
            while let Some(read) = self.next() {
                let page = volume.read_async(read.0).await?;
                self.note(read, &page, page.source())?;
            }
            Ok(())
        })
    }

    pub fn queued(&mut self, volume: &Volume) -> Result<()> {
        let (mut queue, mut open) = (volume.client().queue(DEPTH)?, slab::Slab::new());
        while let Some(read) = self.next() {
            queue.submit(volume, open.insert(read) as u64, Request::Read(read.0))?;
            if queue.is_full() {
                let mut next = Some(queue.wait(Duration::from_secs(10)).context("no answer")?);
                while let Some(done) = next {
                    let page = done.result?.into_page().context("no page")?;
                    self.note(open.remove(done.tag as usize), &page, page.source())?;
                    next = queue.poll();
                }
            }
        }
        Ok(())
    }

    /// Each thread has blocks and `buffers` of its own, and reuses those in turn.
    pub fn taken(&mut self, engine: &EngineVolume, buffers: usize) -> Result<()> {
        let (mut ring, mut held) = (VecDeque::<(u64, _, Box<Block>)>::new(), FxHashSet::default());
        let (thread, threads) = self.thread;
        while let Some((block, began)) = self.next() {
            let block = (block / threads * threads + thread) % BLOCKS;
            if !held.insert(block) {
                continue;
            }
            let mut buffer = match ring.len() < buffers {
                true => Box::new([0; BLOCK_SIZE]),
                false => evict(engine, &mut ring, &mut held).context("it has no buffer")?,
            };
            let answer = engine.take(block, &mut buffer)?;
            self.note((block, began), &buffer, answer.page.context("no page")?.source())?;
            ring.push_back((block, answer.grant, buffer));
        }
        while evict(engine, &mut ring, &mut held).is_some() {}
        Ok(())
    }
}

/// Frees the oldest buffer.
fn evict(
    engine: &EngineVolume,
    ring: &mut VecDeque<(u64, Option<Grant>, Box<Block>)>,
    held: &mut FxHashSet<u64>,
) -> Option<Box<Block>> {
    let (block, grant, buffer) = ring.pop_front()?;
    held.remove(&block);
    grant.inspect(|&grant| _ = engine.evict(grant, &buffer, Eviction::Normal));
    Some(buffer)
}
