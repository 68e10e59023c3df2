//! Turns requests for byte ranges into operations on whole blocks.
//!
//! A write to part of a block is a patch: read the block, change it, and write it back if its
//! version is still the same. Patches that wait for one block go together, in one write.
//!
//! A client that has gone may have left writes under way, here or at another gateway. So a
//! connection settles each shard before it first reads from it. A request that clears settles its
//! own shards every time, as it skips the blocks that it finds to be zeros.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use onecopy_client::{
    Completion, Error, Failure, Page, Placement, Queue, Request, Response, Volume, WriteOptions,
};
use onecopy_wire::{BLOCK_SIZE, ShardId, ZERO_BLOCK};
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use crate::Gateway;
use crate::job::{Job, Order, Piece};
use crate::listings::{Answer, Inquiries};
use crate::message::{Command, extent};
use crate::outbound::{Body, Reply};
use crate::post::Letterbox;
use crate::runs::Bypass;
use crate::thin::{Thin, Visits};

/// The most pieces of one thread that are under way, apart from as many of abandoned reads.
const DEPTH: usize = 256;
/// Why the queue is never full.
const ONE_AT_A_TIME: &str = "a piece has one operation at a time";

/// The pieces that patch one block. The first lends its key to the operation in flight.
#[derive(Default)]
struct Patches {
    pieces: Vec<usize>,
    /// How many of them the write in flight holds.
    applied: usize,
}

/// The requests of one of a connection's threads that have no answer yet.
pub struct Jobs {
    volume: Volume,
    timeout: Option<Duration>,
    queue: Queue,
    thin: Thin,
    inquiries: Inquiries,
    bypass: Bypass,
    jobs: Slab<Job>,
    /// Jobs with pieces to start. They take turns, so a large one does not hold up small ones.
    turns: VecDeque<usize>,
    pieces: Slab<Piece>,
    patches: FxHashMap<u64, Patches>,
    settled: FxHashSet<ShardId>,
    wants_reads: bool,
    replies: Vec<Reply>,
}

impl Jobs {
    /// Nothing more is written once `socket` has been hung up.
    pub fn new(gateway: &Gateway, socket: BorrowedFd<'_>) -> io::Result<Self> {
        let mut queue = gateway.volume.client().queue(2 * DEPTH).map_err(io::Error::other)?;
        queue.tie_to(socket.try_clone_to_owned()?);
        Ok(Self {
            volume: gateway.volume.clone(),
            timeout: gateway.timeout,
            queue,
            thin: Thin::default(),
            inquiries: Inquiries::new(gateway.listings.clone()),
            bypass: Bypass::default(),
            jobs: Slab::new(),
            turns: VecDeque::new(),
            pieces: Slab::new(),
            patches: FxHashMap::default(),
            settled: FxHashSet::default(),
            wants_reads: true,
            replies: Vec::new(),
        })
    }

    pub fn add(&mut self, Order { header, range, payload, is_in_long_run }: Order) {
        let blocks = range.start / BLOCK_SIZE as u64..range.end.div_ceil(BLOCK_SIZE as u64);
        let read = if header.command == Command::Read { blocks.end - blocks.start } else { 0 };
        let looked_at = if header.command == Command::Write { 0..0 } else { blocks };
        let mut unsettled = self.volume.one_block_per_shard(looked_at);
        if header.command.reads() {
            unsettled.retain(|shard, _| !self.settled.contains(shard));
        }
        let job = Job {
            header,
            data: payload,
            pages: vec![None; read as usize],
            unsettled,
            is_in_long_run,
            unstarted: range,
            visits: None,
            running: 0,
            deadline: deadline(self.timeout),
            error: None,
        };
        self.turns.push_back(self.jobs.insert(job));
    }

    /// No more of them starts, and those that are stuck hold up no write.
    pub fn abandon_reads(&mut self) {
        self.wants_reads = false;
    }

    pub fn writes(&self) -> usize {
        self.jobs.iter().filter(|(_, job)| job.header.command.writes()).count()
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Those of the requests that have ended since the last call.
    pub fn replies(&mut self) -> impl Iterator<Item = Reply> {
        self.replies.drain(..)
    }

    /// One of them becomes readable when [`Self::advance`] has more to do. Only a request that clears,
    /// or asks for block status, needs the second.
    pub fn sources(&mut self) -> io::Result<(Option<BorrowedFd<'_>>, Option<&Letterbox<Answer>>)> {
        let storage = (self.queue.in_flight() > 0).then(|| self.queue.descriptor());
        Ok((storage.transpose().map_err(io::Error::other)?, self.inquiries.letterbox()))
    }

    /// Does what can be done without waiting, and returns whether there was anything.
    pub fn advance(&mut self) -> bool {
        let mut progressed = false;
        while let Some((key, listed, answer)) = self.inquiries.next_answer() {
            self.note_listing(key, &listed, answer);
            progressed = true;
        }
        while self.pieces.len() < if self.wants_reads { DEPTH } else { 2 * DEPTH }
            && let Some(job) = self.turns.pop_front()
        {
            if self.wants_reads || self.jobs[job].header.command.writes() {
                self.start_piece(job);
            }
            progressed = true;
        }
        while self.queue.in_flight() > 0
            && let Some(completion) = self.queue.poll()
        {
            self.complete(completion);
            progressed = true;
        }
        progressed
    }

    fn start_piece(&mut self, key: usize) {
        let job = &mut self.jobs[key];
        if job.header.command == Command::Status && job.unsettled.is_empty() {
            return match self.thin.known_run(&job.unstarted) {
                Ok(length) => self.tell_status(key, (length, true)),
                Err(unknown) => self.inquiries.ask(key, unknown),
            };
        }
        let (command, (piece, has_more)) = (job.header.command, job.cut_piece(key));
        if has_more {
            self.turns.push_back(key);
        }
        let (block, in_data, settles) = (piece.block, piece.in_data.clone(), piece.settles);
        let limited = job.deadline.map(|it| self.volume.with_deadline(it));
        let (tag, volume) = (self.pieces.insert(piece), limited.as_ref().unwrap_or(&self.volume));
        if settles.is_some() {
            return self.queue.settle(volume, tag as u64, block).expect(ONE_AT_A_TIME);
        }
        let request = match command {
            Command::Read => match self.volume.cached(block) {
                Some(page) => return self.deliver(tag, page),
                None => self.bypass.read(block, job.is_in_long_run),
            },
            _ if in_data.len() < BLOCK_SIZE => {
                let waiting = &mut self.patches.entry(block).or_default().pieces;
                waiting.push(tag);
                if waiting.len() > 1 {
                    return;
                }
                Request::Read(block)
            }
            Command::Write => Request::Write(
                block,
                &job.data[in_data],
                Bypass::placement(job.is_in_long_run).into(),
            ),
            // A discard is a durable write, so look first: clearing a thin volume must not fill it.
            _ => Request::Scan(block),
        };
        submit(&mut self.queue, volume, tag, request);
    }

    fn complete(&mut self, Completion { tag, result }: Completion) {
        let tag = tag as usize;
        let piece = &self.pieces[tag];
        if let Some(shard) = piece.settles {
            if result.is_ok() {
                self.note_settled(piece.job, shard);
            }
            return self.finish(tag, result.as_ref().err());
        }
        let is_read = self.jobs[piece.job].header.command == Command::Read;
        match result {
            Ok(Response::Read(page)) if is_read => self.deliver(tag, page),
            _ if !is_read && piece.in_block.len() < BLOCK_SIZE => {
                self.continue_patch(piece.block, result);
            }
            Ok(Response::Read(page)) if *page != ZERO_BLOCK => {
                submit(&mut self.queue, &self.volume, tag, Request::Discard(piece.block));
            }
            Err(Error::Failed { cause: Failure::Corrupt, .. }) if !is_read => self.clear_lost(tag),
            _ => self.finish(tag, result.as_ref().err()),
        }
    }

    /// Only an exclusive gateway may discard a lost block. Zeros are written, and a trim is a hint.
    fn clear_lost(&mut self, tag: usize) {
        let piece = &mut self.pieces[tag];
        let request = match self.jobs[piece.job].header.command {
            Command::WriteZeroes => {
                Request::Write(piece.block, &ZERO_BLOCK, Placement::Uncached.into())
            }
            _ if std::mem::replace(&mut piece.is_lost, true) => {
                return self.finish(tag, None);
            }
            _ => Request::Discard(piece.block),
        };
        submit(&mut self.queue, &self.volume, tag, request);
    }

    /// After a job's last settle, lets it start on its blocks.
    fn note_settled(&mut self, key: usize, shard: ShardId) {
        self.settled.insert(shard);
        let job = &mut self.jobs[key];
        if job.running == 1 && job.unsettled.is_empty() && job.error.is_none() {
            let clears = job.header.command.writes();
            match clears.then(|| self.thin.begin_clearing(&job.unstarted)).flatten() {
                Some(blocks) => self.inquiries.ask(key, blocks),
                None => self.turns.push_back(key),
            }
        }
    }

    fn note_listing(&mut self, key: usize, listed: &Range<u64>, answer: Answer) {
        let job = &mut self.jobs[key];
        if job.header.command == Command::Status {
            let run = self.thin.listed_run(&job.unstarted, listed, answer);
            return self.tell_status(key, run);
        }
        job.visits = answer.map(|with_data| Visits::new(listed, with_data));
        job.deadline = deadline(self.timeout);
        self.turns.push_back(key);
    }

    fn tell_status(&mut self, key: usize, (length, may_hold_data): (u64, bool)) {
        let body = Body::Bytes(extent(length as u32, may_hold_data));
        self.replies.push((self.jobs.remove(key).header, Ok(body)));
    }

    fn deliver(&mut self, tag: usize, page: Page) {
        self.bypass.note_source(page.source());
        let Piece { job, block, in_block, .. } = &self.pieces[tag];
        let Job { header, pages, .. } = &mut self.jobs[*job];
        pages[(block - header.offset / BLOCK_SIZE as u64) as usize] =
            Some((page, in_block.clone()));
        self.finish(tag, None);
    }

    fn continue_patch(&mut self, block: u64, result: Result<Response, Error>) {
        let mut patches = self.patches.remove(&block).expect("a patch is under way");
        let ended = match &result {
            Ok(Response::Read(page)) => return self.write_patched(block, page, patches.pieces),
            Ok(Response::Written(_)) => patches.applied,
            Err(Error::Conflict { .. }) => 0,
            Err(_) => patches.pieces.len(),
        };
        for tag in patches.pieces.drain(..ended) {
            self.finish(tag, result.as_ref().err());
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
    fn finish(&mut self, tag: usize, error: Option<&Error>) {
        let key = self.pieces.remove(tag).job;
        let job = &mut self.jobs[key];
        job.running -= 1;
        job.deadline = deadline(self.timeout);
        if let Some(error) = error
            && job.error.replace(error.into()).is_none()
        {
            if !self.queue.has_hung_up() {
                tracing::warn!("a request failed: {error}");
            }
            job.unstarted = 0..0;
            self.turns.retain(|&waiting| waiting != key);
        }
        if job.running == 0 && job.unstarted.is_empty() {
            let Job { header, pages, error, .. } = self.jobs.remove(key);
            self.replies.push((header, error.map_or(Ok(Body::Pages(pages)), Err)));
        }
    }
}

fn deadline(timeout: Option<Duration>) -> Option<Instant> {
    timeout.and_then(|it| Instant::now().checked_add(it))
}

fn submit(queue: &mut Queue, volume: &Volume, tag: usize, request: Request<'_>) {
    queue.submit(volume, tag as u64, request).expect(ONE_AT_A_TIME);
}
