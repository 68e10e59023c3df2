//! Threads that carry out a connection's long requests, while its own thread serves the socket.
//!
//! A long request costs the gateway several copies of each block, and one core is too little for that.

use std::num::NonZero;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use std::{io, thread};

use onecopy_os::{clock, spin};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;

use crate::job::Order;
use crate::jobs::Jobs;
use crate::message::{Command, Header};
use crate::outbound::Reply;
use crate::post::{self, Letterbox, Post};
use crate::{Gateway, MAX_CONNECTIONS};

/// A shorter request costs little more than handing it over.
const LONG: u32 = 128 << 10;
/// They keep the connection's own thread busy.
const MOST: usize = 4;
/// The open files that one connection's workers take at most.
const TEAM_FILES: u64 = 24;
/// They leave so many to the connections themselves, and to the node's links.
const OTHER_FILES: u64 = 12 * MAX_CONNECTIONS as u64;

enum Letter {
    Order(Order),
    AbandonReads,
    Stop,
}

/// What all connections' workers may use.
pub struct Workforce {
    /// How many a connection gets on this machine.
    threads: usize,
    /// Each connection that has workers holds one count.
    teams: Arc<()>,
    most_teams: usize,
}

impl Workforce {
    pub fn new(open_files: u64) -> Self {
        let threads = (thread::available_parallelism().map_or(1, NonZero::get) / 2).min(MOST);
        let most_teams = (open_files.saturating_sub(OTHER_FILES) / TEAM_FILES) as usize;
        Self { threads, teams: Arc::default(), most_teams }
    }

    /// Whether such a request is worth another thread.
    pub fn wants(&self, header: &Header) -> bool {
        matches!(header.command, Command::Read | Command::Write)
            && header.length >= LONG
            && self.threads > 0
    }
}

/// One connection's threads. None of them starts anything once this has been dropped.
pub struct Workers {
    _team: Arc<()>,
    threads: Vec<(Post<Letter>, JoinHandle<()>)>,
    next: usize,
    replies: Letterbox<io::Result<Reply>>,
    /// The connection admits only so many requests, which bounds the channels.
    owed: usize,
    owed_writes: usize,
}

impl Workers {
    /// Their writes are tied to `socket`, as the connection's own are.
    pub fn start(gateway: &Gateway, socket: BorrowedFd<'_>) -> io::Result<Self> {
        let (workforce, _team) = (&gateway.workforce, Arc::clone(&gateway.workforce.teams));
        if Arc::strong_count(&workforce.teams) - 1 > workforce.most_teams {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let (reply_post, replies) = post::channel()?;
        let mut workers =
            Self { _team, threads: Vec::new(), next: 0, replies, owed: 0, owed_writes: 0 };
        for _ in 0..workforce.threads {
            let ((post, letters), replies, spin) =
                (post::channel()?, reply_post.clone(), gateway.spin);
            let jobs = Jobs::new(gateway, socket)?;
            let thread = thread::Builder::new().name("nbd-worker".into()).spawn(move || {
                work(jobs, &letters, &replies, spin).unwrap_or_else(|it| replies.send(Err(it)))
            })?;
            workers.threads.push((post, thread));
        }
        Ok(workers)
    }

    pub fn add(&mut self, order: Order) {
        self.owed += 1;
        self.owed_writes += usize::from(order.header.command.writes());
        self.threads[self.next].0.send(Letter::Order(order));
        self.next = (self.next + 1) % self.threads.len();
    }

    /// As [`Jobs::abandon_reads`].
    pub fn abandon_reads(&self) {
        self.threads.iter().for_each(|(post, _)| post.send(Letter::AbandonReads));
    }

    pub fn writes(&self) -> usize {
        self.owed_writes
    }

    pub fn is_empty(&self) -> bool {
        self.owed == 0
    }

    pub fn next_reply(&mut self) -> io::Result<Option<Reply>> {
        let reply = self.replies.take().transpose()?;
        if let Some((header, _)) = &reply {
            self.owed -= 1;
            self.owed_writes -= usize::from(header.command.writes());
        }
        Ok(reply)
    }

    /// Becomes readable when there is a reply, and stays so until [`Self::note_wake_up`].
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.replies.as_fd()
    }

    pub fn note_wake_up(&self) {
        self.replies.note_wake_up();
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.threads.iter().for_each(|(post, _)| post.send(Letter::Stop));
        for (_, thread) in self.threads.drain(..) {
            thread.join().expect("a worker does not panic");
        }
    }
}

fn work(
    mut jobs: Jobs,
    letters: &Letterbox<Letter>,
    replies: &Post<io::Result<Reply>>,
    spin: Duration,
) -> io::Result<()> {
    let mut last_work = clock::now();
    loop {
        while let Some(letter) = letters.take() {
            match letter {
                Letter::Order(order) => jobs.add(order),
                Letter::AbandonReads => jobs.abandon_reads(),
                Letter::Stop => return Ok(()),
            }
        }
        let progressed = jobs.advance();
        jobs.replies().for_each(|reply| replies.send(Ok(reply)));
        let now = clock::now();
        if progressed {
            last_work = now;
        } else if !spin::goes_on(now, last_work + spin) {
            let sources = [Some(letters.as_fd()), jobs.sources()?.0].into_iter().flatten();
            let mut sources =
                Vec::from_iter(sources.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
            retry_on_intr(|| poll(&mut sources, None))?;
            letters.note_wake_up();
        }
    }
}
