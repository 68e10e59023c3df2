//! The loop of one node or server.

use std::net::TcpStream;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use memmap2::{Advice, MmapMut};
use onecopy_os::clock;
use onecopy_wire::Time;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use serde::{Deserialize, Serialize};

use super::Options;
use super::link::{FRAME, HEADER, Link};

/// As many as a server of the Larkspur cluster caches.
const FRAMES: usize = 6400;
const RECEIVE_BYTES: usize = 256 << 10;
/// The most reads that a node makes, and the most sockets that it reads, in one turn.
const BATCH: usize = 32;
/// The limit of `onecopy bench`. Reads that it delays still count from when they were due.
const MAX_IN_FLIGHT: usize = 4096;
const EVICTIONS_PER_READ: f64 = 0.5;
const WRITES_PER_READ: f64 = 0.1;
/// How many servers have the mirrors of one's shards.
const PARTNERS: usize = 8;
/// How long servers go on after the nodes have stopped asking, in the warm-up and at the end.
const LINGER: Duration = Duration::from_millis(300);

const READ: u8 = 0;
const BLOCK: u8 = 1;
const WRITE: u8 = 2;
const MIRROR: u8 = 3;
const MIRRORED: u8 = 4;
const WRITTEN: u8 = 5;

/// What a process measured.
#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    /// Nanoseconds, and how many reads waited that long.
    pub waits: Vec<(u64, u64)>,
    pub cpu: Duration,
    /// In turns that did work.
    pub work: Duration,
}

/// What every message about one request repeats.
#[derive(Clone, Copy)]
struct Request {
    node: usize,
    due: Time,
}

pub struct Process {
    options: Options,
    me: usize,
    links: Vec<Option<Link>>,
    /// The links that may have bytes to send.
    unsent: Vec<usize>,
    frames: MmapMut,
    rng: SmallRng,
    in_flight: usize,
    measured: Range<Time>,
    waits: Histogram<u64>,
}

impl Process {
    pub fn new(options: Options, me: usize, sockets: Vec<Option<TcpStream>>) -> Result<Self> {
        let link = |(other, socket): (_, Option<_>)| {
            Some(Link::new(socket?, (me, other), options.encrypted))
        };
        let mut frames = MmapMut::map_anon((FRAMES * FRAME).next_multiple_of(2 << 20))?;
        // A kernel without huge pages gives onecopy none either.
        let _ = frames.advise(Advice::HugePage);
        frames.fill(1);
        Ok(Self {
            options,
            me,
            links: sockets.into_iter().enumerate().map(link).collect(),
            unsent: Vec::new(),
            frames,
            rng: SmallRng::from_os_rng(),
            in_flight: 0,
            measured: Time::ZERO..Time::ZERO,
            waits: Histogram::new_with_max(60_000_000_000, 3)?,
        })
    }

    pub fn run(mut self, start: Time, measured: Range<Time>) -> Result<Tally> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (other, link) in (0..).zip(&self.links) {
            if let Some(Link { socket, .. }) = link {
                let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
                epoll::add(&poller, socket, epoll::EventData::new_u64(other), flags)?;
            }
        }
        let is_node = self.me < self.options.nodes.into();
        let (mut ready, mut room) = (Vec::with_capacity(BATCH), vec![0; RECEIVE_BYTES]);
        let (mut due, mut tally, mut cpu) = (start, Tally::default(), Vec::new());
        self.measured = measured.clone();
        loop {
            let now = clock::now();
            if [measured.start, measured.end].get(cpu.len()).is_some_and(|&at| now >= at) {
                cpu.push(clock::cpu_used());
                // What the warm-up left undone is no part of the measurement.
                due = measured.start;
            } else if now >= measured.end + LINGER {
                break;
            }
            epoll::wait(&poller, spare_capacity(&mut ready), Some(&Timespec::default()))?;
            let mut did_work = !ready.is_empty();
            ready.drain(..).try_for_each(|it| self.receive(it.data.u64() as usize, &mut room))?;
            let asks = now + LINGER < measured.start || measured.contains(&now);
            did_work |= is_node && asks && self.ask(now, &mut due);
            self.flush();
            if did_work && measured.contains(&now) {
                tally.work += clock::now() - now;
            }
            if !is_node {
                std::thread::yield_now();
            }
        }
        let waits =
            self.waits.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        Ok(Tally { waits: waits.collect(), cpu: cpu[1] - cpu[0], ..tally })
    }

    /// Makes the reads that are due, and tells whether there were any.
    fn ask(&mut self, now: Time, due: &mut Time) -> bool {
        let Options { nodes, rate, depth, .. } = self.options;
        let (before, depth) = (self.in_flight, if rate.is_some() { MAX_IN_FLIGHT } else { depth });
        while *due <= now && self.in_flight < depth.min(before + BATCH) {
            let request = Request { node: self.me, due: rate.map_or(now, |_| *due) };
            let (server, evicts) = (self.any_server(), self.rng.random_bool(EVICTIONS_PER_READ));
            self.send(server, READ, request, evicts);
            self.in_flight += 1;
            if self.rng.random_bool(WRITES_PER_READ) {
                let server = self.any_server();
                self.send(server, WRITE, request, true);
            }
            if let Some(rate) = rate {
                let gap = -(1.0 - self.rng.random::<f64>()).ln();
                due.0 += (gap * 1e9 * f64::from(nodes) / f64::from(rate)) as u64;
            }
        }
        self.in_flight > before
    }

    fn any_server(&mut self) -> usize {
        self.rng.random_range(self.options.nodes.into()..self.links.len())
    }

    fn any_partner(&mut self) -> usize {
        let (nodes, servers) = (usize::from(self.options.nodes), usize::from(self.options.servers));
        nodes + (self.me - nodes + self.rng.random_range(1..=PARTNERS.min(servers - 1))) % servers
    }

    fn send(&mut self, to: usize, kind: u8, Request { node, due }: Request, with_block: bool) {
        let mut header = [0; HEADER];
        let message = match with_block {
            true => any_frame(&mut self.frames, &mut self.rng),
            false => &mut header[..],
        };
        message[0] = kind;
        message[8..16].copy_from_slice(&(node as u64).to_le_bytes());
        message[16..24].copy_from_slice(&due.0.to_le_bytes());
        let link = self.links[to].as_mut().expect("only nodes lack links to each other");
        if !link.has_unsent() {
            self.unsent.push(to);
        }
        link.queue(message);
    }

    fn flush(&mut self) {
        self.unsent.retain(|&to| {
            self.links[to].as_mut().is_some_and(|link| {
                link.flush();
                link.has_unsent()
            })
        });
    }

    fn receive(&mut self, from: usize, room: &mut [u8]) -> Result<()> {
        let mut may_have_more = true;
        while may_have_more {
            let link = self.links[from].as_mut().expect("it is watched");
            let mut bytes = link.receive(room);
            may_have_more = bytes.len() == RECEIVE_BYTES;
            while let Some(header) = self.next_message(from, &mut bytes)? {
                self.handle(from, header)?;
            }
            // Waiting for the other connections would save no system call.
            self.links[from].as_mut().expect("it is watched").flush();
        }
        Ok(())
    }

    fn next_message(&mut self, from: usize, bytes: &mut &[u8]) -> Result<Option<[u8; HEADER]>> {
        let (frames, rng, header) = (&mut self.frames, &mut self.rng, &mut [0; HEADER]);
        let link = self.links[from].as_mut().expect("it is watched");
        link.open(bytes, |length| if length == HEADER { header } else { any_frame(frames, rng) })
    }

    fn handle(&mut self, from: usize, header: [u8; HEADER]) -> Result<()> {
        let word = |index: usize| u64::from_le_bytes(header.as_chunks().0[index]);
        let request = Request { node: word(1) as usize, due: Time(word(2)) };
        match header[0] {
            READ => self.send(from, BLOCK, request, true),
            WRITE => {
                let partner = self.any_partner();
                self.send(partner, MIRROR, request, true);
            }
            MIRROR => self.send(from, MIRRORED, request, false),
            MIRRORED => self.send(request.node, WRITTEN, request, false),
            BLOCK => {
                self.in_flight -= 1;
                if self.measured.contains(&request.due) {
                    self.waits.saturating_record((clock::now() - request.due).as_nanos() as u64);
                }
            }
            kind => ensure!(kind == WRITTEN, "a message has the unknown kind {kind}"),
        }
        Ok(())
    }
}

fn any_frame<'a>(frames: &'a mut MmapMut, rng: &mut SmallRng) -> &'a mut [u8] {
    &mut frames[rng.random_range(0..FRAMES) * FRAME..][..FRAME]
}
