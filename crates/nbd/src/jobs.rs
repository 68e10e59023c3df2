//! Turns requests for byte ranges into operations on whole blocks.
//!
//! A write to part of a block is a patch: read the block, change it, and write it back if its
//! version is still the same. Patches that wait for one block go together, in one write.

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use onecopy_client::{
    ClusterFile, Completion, Error, Failure, Page, Queue, Request, Response, Volume, WriteOptions,
};
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::message::{Command, Errno, Header};
use crate::outbound::Outbound;
use crate::thin::{Thin, Visits};

/// The most pieces of one connection that are under way.
const DEPTH: usize = 256;

/// One request.
struct Job {
    header: Header,
    /// What it writes, or has read.
    data: Vec<u8>,
    unstarted: Range<u64>,
    /// If it clears a long range, the only blocks that need it.
    visits: Option<Visits>,
    running: usize,
    error: Option<Errno>,
}

/// The part of a job that lies in one block.
struct Piece {
    job: usize,
    block: u64,
    in_block: Range<usize>,
    in_data: Range<usize>,
}

/// The pieces that patch one block. The first lends its key to the operation in flight.
#[derive(Default)]
struct Patches {
    pieces: Vec<usize>,
    /// How many of them the write in flight holds.
    applied: usize,
}

/// The requests of one connection that have no answer yet.
pub struct Jobs {
    volume: Volume,
    queue: Queue,
    thin: Thin,
    jobs: Slab<Job>,
    /// Jobs with pieces to start. They take turns, so a large one does not hold up small ones.
    turns: VecDeque<usize>,
    pieces: Slab<Piece>,
    patches: FxHashMap<u64, Patches>,
}

impl Jobs {
    pub fn new(volume: &Volume, file: &ClusterFile) -> Result<Self, Error> {
        Ok(Self {
            volume: volume.clone(),
            queue: volume.client().queue(DEPTH)?,
            thin: Thin::new(file),
            jobs: Slab::new(),
            turns: VecDeque::new(),
            pieces: Slab::new(),
            patches: FxHashMap::default(),
        })
    }

    /// Takes on a request for `range`, which is not empty.
    pub fn add(&mut self, header: Header, range: Range<u64>, payload: Vec<u8>) {
        let data = if header.command == Command::Read { vec![0; header.memory()] } else { payload };
        let clears = !matches!(header.command, Command::Read | Command::Write);
        let visits = clears.then(|| self.thin.visits(self.volume.id(), &range)).flatten();
        let job = Job { header, data, unstarted: range, visits, running: 0, error: None };
        self.turns.push_back(self.jobs.insert(job));
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Becomes readable when [`Self::advance`] has more to do.
    pub fn descriptor(&mut self) -> Result<Option<BorrowedFd<'_>>, Error> {
        (!self.is_empty()).then(|| self.queue.descriptor()).transpose()
    }

    /// Does what can be done without waiting, and returns whether there was anything.
    pub fn advance(&mut self, replies: &mut Outbound) -> bool {
        let mut progressed = false;
        while self.pieces.len() < DEPTH
            && let Some(job) = self.turns.pop_front()
        {
            self.start_piece(job, replies);
            progressed = true;
        }
        while self.queue.in_flight() > 0
            && let Some(completion) = self.queue.poll()
        {
            self.complete(completion, replies);
            progressed = true;
        }
        progressed
    }

    fn start_piece(&mut self, key: usize, replies: &mut Outbound) {
        let job = &mut self.jobs[key];
        let (command, piece) = (job.header.command, job.cut_piece(key));
        if !job.unstarted.is_empty() {
            self.turns.push_back(key);
        }
        let (block, in_data) = (piece.block, piece.in_data.clone());
        let tag = self.pieces.insert(piece);
        let request = match command {
            Command::Read => match self.volume.cached(block) {
                Some(page) => return self.deliver(tag, &page, replies),
                None => Request::Read(block),
            },
            _ if in_data.len() < BLOCK_SIZE => {
                let waiting = &mut self.patches.entry(block).or_default().pieces;
                waiting.push(tag);
                if waiting.len() > 1 {
                    return;
                }
                Request::Read(block)
            }
            Command::Write => Request::Write(block, &job.data[in_data], WriteOptions::default()),
            // A discard is a durable write, so look first: clearing a thin volume must not fill it.
            _ => Request::Scan(block),
        };
        submit(&mut self.queue, &self.volume, tag, request);
    }

    fn complete(&mut self, Completion { tag, result }: Completion, replies: &mut Outbound) {
        let tag = tag as usize;
        let piece = &self.pieces[tag];
        let is_read = self.jobs[piece.job].header.command == Command::Read;
        match result {
            Ok(Response::Read(page)) if is_read => self.deliver(tag, &page, replies),
            _ if !is_read && piece.in_block.len() < BLOCK_SIZE => {
                self.continue_patch(piece.block, result, replies);
            }
            Ok(Response::Read(page)) if *page != ZERO_BLOCK => {
                submit(&mut self.queue, &self.volume, tag, Request::Discard(piece.block));
            }
            Err(Error::Failed { cause: Failure::Corrupt, .. }) if !is_read => {
                submit(&mut self.queue, &self.volume, tag, Request::Discard(piece.block));
            }
            _ => self.finish(tag, result.as_ref().err(), replies),
        }
    }

    fn deliver(&mut self, tag: usize, page: &Page, replies: &mut Outbound) {
        let Piece { job, in_block, in_data, .. } = &self.pieces[tag];
        self.jobs[*job].data[in_data.clone()].copy_from_slice(&page[in_block.clone()]);
        self.finish(tag, None, replies);
    }

    fn continue_patch(&mut self, block: u64, result: Result<Response, Error>, out: &mut Outbound) {
        let mut patches = self.patches.remove(&block).expect("a patch is under way");
        let ended = match &result {
            Ok(Response::Read(page)) => return self.write_patched(block, page, patches.pieces),
            Ok(Response::Written(_)) => patches.applied,
            Err(Error::Conflict { .. }) => 0,
            Err(_) => patches.pieces.len(),
        };
        for tag in patches.pieces.drain(..ended) {
            self.finish(tag, result.as_ref().err(), out);
        }
        if let Some(&first) = patches.pieces.first() {
            submit(&mut self.queue, &self.volume, first, Request::Read(block));
            self.patches.insert(block, patches);
        }
    }

    fn write_patched(&mut self, block: u64, page: &Page, pieces: Vec<usize>) {
        let mut bytes = **page;
        for Piece { job, in_block, in_data, .. } in pieces.iter().map(|&tag| &self.pieces[tag]) {
            let (job, target) = (&self.jobs[*job], &mut bytes[in_block.clone()]);
            match job.header.command {
                Command::Write => target.copy_from_slice(&job.data[in_data.clone()]),
                _ => target.fill(0),
            }
        }
        let options = WriteOptions::only_at(page.version());
        submit(&mut self.queue, &self.volume, pieces[0], Request::Write(block, &bytes, options));
        self.patches.insert(block, Patches { applied: pieces.len(), pieces });
    }

    /// Ends a piece, and answers its job if it was the last.
    fn finish(&mut self, tag: usize, error: Option<&Error>, replies: &mut Outbound) {
        let key = self.pieces.remove(tag).job;
        let job = &mut self.jobs[key];
        job.running -= 1;
        if let Some(error) = error
            && job.error.replace(error.into()).is_none()
        {
            tracing::warn!("a request failed: {error}");
            job.unstarted = 0..0;
            self.turns.retain(|&waiting| waiting != key);
        }
        if job.running == 0 && job.unstarted.is_empty() {
            let Job { header, data, error, .. } = self.jobs.remove(key);
            let data = if header.command == Command::Read { data } else { Vec::new() };
            replies.push(&header, error.map_or(Ok(data), Err));
        }
    }
}

impl Job {
    fn cut_piece(&mut self, key: usize) -> Piece {
        if let Some(visits) = &mut self.visits {
            self.unstarted.start = visits.next(self.unstarted.start);
        }
        let Range { start, end } = self.unstarted;
        let (block, skipped) = (start / BLOCK_SIZE as u64, start as usize % BLOCK_SIZE);
        let length = (BLOCK_SIZE - skipped).min((end - start) as usize);
        let done = (start - self.header.offset) as usize;
        self.unstarted.start += length as u64;
        self.running += 1;
        Piece { job: key, block, in_block: skipped..skipped + length, in_data: done..done + length }
    }
}

fn submit(queue: &mut Queue, volume: &Volume, tag: usize, request: Request<'_>) {
    queue.submit(volume, tag as u64, request).expect("a piece has one operation at a time");
}
