//! The limit that loopback TCP sets: a one-byte request for 8 KiB, with no other work at either end.
//!
//! ```text
//! cargo run --release -p onecopy-net --example echo                   # one at a time, polling
//! cargo run --release -p onecopy-net --example echo -- --poll 0s      # the same, sleeping
//! cargo run --release -p onecopy-net --example echo -- --clients 4 --depth 16
//! cargo run --release -p onecopy-net --example echo -- --clients 4 --depth 16 --cold-mib 512
//! cargo run --release -p onecopy-net --example echo -- --servers 36 --clients 12 --rate 500000
//! ```

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use clap::Parser;
use hdrhistogram::Histogram;
use onecopy_net::Poller;
use onecopy_os::clock;
use onecopy_wire::{BLOCK_SIZE, Time};
use rand::Rng;
use rustix::thread::{CpuSet, sched_setaffinity};

const BUFFER: usize = 1 << 20;
const WARMUP: Duration = Duration::from_millis(500);

/// Times a bare echo of 8 KiB blocks over loopback TCP.
#[derive(Clone, Copy, Parser)]
struct Options {
    /// Server threads
    #[arg(long, default_value_t = 1)]
    servers: u16,
    /// Client threads, each connected to every server
    #[arg(long, default_value_t = 1)]
    clients: u16,
    /// The requests that a client sends at once, before it waits for them all
    #[arg(long, default_value_t = 1)]
    depth: usize,
    /// Send this many requests a second in all, at random times, however long they take
    #[arg(long, conflicts_with = "depth")]
    rate: Option<f64>,
    /// How long a thread polls before it sleeps
    #[arg(long, default_value = "50us", value_parser = humantime::parse_duration)]
    poll: Duration,
    /// Answer from a random place in this much memory, as a cache must
    #[arg(long, default_value_t = 0)]
    cold_mib: usize,
    /// Give each client a core, and spread the servers over the others
    #[arg(long)]
    pin: bool,
    /// How long to measure
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// One end of a connection. Only the number of bytes matters, so that is all it keeps.
struct End {
    socket: TcpStream,
    unsent: usize,
    received: usize,
    /// At a client, when each unanswered request was due.
    asked: VecDeque<Time>,
}

/// One thread's connections.
struct Side {
    ends: Vec<End>,
    poller: Poller,
    buffer: Vec<u8>,
    /// The ends that may have something to send.
    touched: Vec<usize>,
}

impl Side {
    fn new(poll: Duration) -> io::Result<Self> {
        let poller = Poller::new(poll)?;
        Ok(Self { ends: Vec::new(), poller, buffer: vec![0; BUFFER], touched: Vec::new() })
    }

    fn add(&mut self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        self.poller.watch(&socket, self.ends.len() as u16)?;
        self.ends.push(End { socket, unsent: 0, received: 0, asked: VecDeque::new() });
        Ok(())
    }

    /// Sends what is owed, waits, and shows `on_bytes` each end that has received something.
    fn turn(&mut self, until: Time, mut on_bytes: impl FnMut(&mut End)) -> io::Result<()> {
        for &index in &self.touched {
            let end = &mut self.ends[index];
            if end.unsent > 0 {
                let from = &self.buffer[rand::random_range(0..=self.buffer.len() - BUFFER)..];
                end.unsent -= or_zero(end.socket.write(&from[..end.unsent.min(BUFFER)]))?;
            }
        }
        self.touched.retain(|&index| self.ends[index].unsent > 0);
        let until = if self.touched.is_empty() { until } else { Time::ZERO };
        self.poller.stay_awake(clock::now());
        for ready in self.poller.wait_exactly(until, Time::NEVER)? {
            let end = &mut self.ends[ready.key as usize];
            let mut count = BUFFER;
            while count == BUFFER {
                count = or_zero(end.socket.read(&mut self.buffer[..BUFFER]))?;
                end.received += count;
            }
            on_bytes(end);
            self.touched.push(ready.key as usize);
        }
        Ok(())
    }

    fn ask(&mut self, server: usize, due: Time) {
        self.ends[server].asked.push_back(due);
        self.ends[server].unsent += 1;
        self.touched.push(server);
    }
}

fn or_zero(count: io::Result<usize>) -> io::Result<usize> {
    count.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}

fn serve(side: &mut Side, stop: Time) -> io::Result<()> {
    while clock::now() < stop {
        side.turn(stop, |end| end.unsent += std::mem::take(&mut end.received) * BLOCK_SIZE)?;
    }
    Ok(())
}

/// The waits, in nanoseconds, of the requests that were answered after `start`.
fn ask(side: &mut Side, options: Options, start: Time) -> io::Result<Histogram<u64>> {
    let stop = start + options.duration;
    let mut waits = Histogram::new(3).expect("three digits are allowed");
    let mut random = rand::rng();
    let mean_gap = options.rate.map(|rate| f64::from(options.clients) / rate);
    let (mut due, mut in_flight) = (clock::now(), 0);
    while clock::now() < stop {
        let now = clock::now();
        if let Some(mean_gap) = mean_gap {
            while due <= now {
                side.ask(random.random_range(0..side.ends.len()), due);
                in_flight += 1;
                due = due + Duration::from_secs_f64(-mean_gap * (1. - random.random::<f64>()).ln());
            }
        } else if in_flight == 0 {
            let server = random.random_range(0..side.ends.len());
            (0..options.depth).for_each(|_| side.ask(server, now));
            (due, in_flight) = (stop, options.depth);
        }
        side.turn(due, |end| {
            let now = clock::now();
            for asked in end.asked.drain(..end.received / BLOCK_SIZE) {
                in_flight -= 1;
                if now >= start {
                    waits += now.0 - asked.0;
                }
            }
            end.received %= BLOCK_SIZE;
        })?;
    }
    Ok(waits)
}

/// The servers' sides and the clients', each client connected to each server.
fn connect(options: Options) -> io::Result<[Vec<Side>; 2]> {
    let sides = |count| (0..count).map(|_| Side::new(options.poll)).collect::<io::Result<Vec<_>>>();
    let (mut servers, mut clients) = (sides(options.servers)?, sides(options.clients)?);
    for server in &mut servers {
        server.buffer.resize(BUFFER + (options.cold_mib << 20), 1);
    }
    let listener = TcpListener::bind("127.0.0.1:0")?;
    for client in &mut clients {
        for server in &mut servers {
            client.add(TcpStream::connect(listener.local_addr()?)?)?;
            server.add(listener.accept()?.0)?;
        }
    }
    Ok([servers, clients])
}

fn main() -> io::Result<()> {
    let options = Options::parse();
    onecopy_net::socket::raise_open_files_limit()?;
    let [mut servers, mut clients] = connect(options)?;
    let (cores, client_cores) = (thread::available_parallelism()?.get(), clients.len());
    let pin = move |core| {
        let mut set = CpuSet::new();
        set.set(core % cores);
        if options.pin { sched_setaffinity(None, &set) } else { Ok(()) }
    };
    let start = clock::now() + WARMUP;
    let waits = thread::scope(|scope| {
        for (index, side) in servers.iter_mut().enumerate() {
            pin(client_cores + index % cores.saturating_sub(client_cores).max(1))?;
            scope.spawn(move || serve(side, start + options.duration).expect("a server failed"));
        }
        let mut askers = Vec::new();
        for (index, side) in clients.iter_mut().enumerate() {
            pin(index)?;
            askers.push(scope.spawn(move || ask(side, options, start)));
        }
        let joined = askers.into_iter().map(|asker| asker.join().expect("a client failed"));
        joined.sum::<io::Result<Histogram<u64>>>()
    })?;
    let micros = |quantile| waits.value_at_quantile(quantile) as f64 / 1e3;
    println!(
        "{:.0} reads/s, p50 {:.1} µs, p99 {:.1} µs, {:.1} cores",
        waits.len() as f64 / options.duration.as_secs_f64(),
        micros(0.5),
        micros(0.99),
        clock::cpu_used().div_duration_f64(WARMUP + options.duration),
    );
    Ok(())
}
