//! The messages of the Larkspur load over TCP with no protocol: the cost that onecopy cannot avoid.
//!
//! A read is 64 bytes out, and 8 KiB of cold memory back. Half the reads carry an evicted block.
//! One in ten brings a write, which goes to a server and its mirror, and is acknowledged the same
//! way back. Every node and server is a process that polls, and each node has a core to itself.

pub mod hosts;
mod link;
mod process;
pub mod write;

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use onecopy_cluster::parse_time;
use onecopy_launch::cores;
use onecopy_net::socket::raise_open_files_limit;
use onecopy_os::clock;
use onecopy_wire::Time;
use rustix::net::sockopt::set_tcp_congestion;
use serde_json::{Value, json};

use self::process::{Process, Tally};

const WARMUP: Duration = Duration::from_millis(1000);

#[derive(Clone, Copy, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    #[arg(long, default_value_t = 36, value_parser = clap::value_parser!(u16).range(2..))]
    servers: u16,
    /// Run open loop, at this many reads a second in all
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Or keep this many reads in flight at each node
    #[arg(long, default_value_t = 128, conflicts_with = "rate")]
    depth: usize,
    #[arg(long, default_value = "3s", value_parser = parse_time)]
    duration: Duration,
    /// Seal each message with AES-128-GCM
    // Gives the floor of an encrypted cluster. Off, as loopback is in the clear. Give it beside one
    // on separate hosts. See journal/authentication.md.
    #[arg(long)]
    encrypted: bool,
}

/// Gives the fields of `onecopy bench --json` that apply. It forks, so no other thread may run.
pub fn run(options: Options) -> Result<Value> {
    raise_open_files_limit()?;
    let mut sockets = connect_all(options)?;
    let mut children = Vec::new();
    for me in 0..sockets.len() {
        let (ours, theirs) = UnixStream::pair()?;
        let own = std::mem::take(&mut sockets[me]);
        // SAFETY: this process has one thread.
        match unsafe { libc::fork() } {
            0 => {
                drop((sockets, children, ours));
                let outcome =
                    pin(options, me).and_then(|()| serve(options, me, own, theirs, |it| it));
                std::process::exit(outcome.inspect_err(|it| eprintln!("{it:#}")).is_err().into());
            }
            pid => ensure!(pid > 0, "cannot fork: {}", std::io::Error::last_os_error()),
        }
        children.push(ours);
    }
    let report = conduct(options, children)?;
    while rustix::process::wait(rustix::process::WaitOptions::empty()).is_ok() {}
    Ok(report)
}

fn conduct(options: Options, mut children: Vec<impl Read + Write>) -> Result<Value> {
    // All start together, so that no backlog from a slow start is measured.
    children.iter_mut().try_for_each(|child| child.read_exact(&mut [0]))?;
    let start = clock::now();
    children.iter_mut().try_for_each(|child| child.write_all(&start.0.to_le_bytes()))?;
    let tally = |child| serde_json::from_reader(std::io::BufReader::new(child));
    let tallies = children.into_iter().map(tally).collect::<Result<Vec<Tally>, _>>();
    report(options, &tallies.context("a process failed")?)
}

/// For each process, nodes first, its socket to each other. Nodes have none to each other.
fn connect_all(Options { nodes, servers, .. }: Options) -> Result<Vec<Vec<Option<TcpStream>>>> {
    let count = usize::from(nodes) + usize::from(servers);
    let none = |_| Vec::from_iter((0..count).map(|_| None));
    let mut sockets = Vec::from_iter((0..count).map(none));
    for server in usize::from(nodes)..count {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        for caller in 0..server {
            let ends = [TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0];
            for (end, (own, other)) in ends.into_iter().zip([(caller, server), (server, caller)]) {
                sockets[own][other] = Some(tuned(end)?);
            }
        }
    }
    Ok(sockets)
}

fn tuned(socket: TcpStream) -> Result<TcpStream> {
    socket.set_nodelay(true)?;
    socket.set_nonblocking(true)?;
    set_tcp_congestion(&socket, "reno")?;
    Ok(socket)
}

fn pin(options: Options, me: usize) -> Result<()> {
    let (cores, nodes) = (cores::left_by([])?, usize::from(options.nodes));
    if cores.len() > nodes {
        cores::keep_to(if me < nodes { &cores[me..=me] } else { &cores[nodes..] })?;
    }
    Ok(())
}

/// `on_own_clock` translates the time at which the parent started the run.
fn serve(
    options: Options,
    me: usize,
    sockets: Vec<Option<TcpStream>>,
    mut parent: impl Read + Write,
    on_own_clock: fn(Time) -> Time,
) -> Result<()> {
    let process = Process::new(options, me, sockets)?;
    let mut start = [0; 8];
    parent.write_all(&[0])?;
    parent.read_exact(&mut start)?;
    let start = on_own_clock(Time(u64::from_le_bytes(start)));
    let tally = process.run(start, start + WARMUP..start + WARMUP + options.duration)?;
    Ok(parent.write_all(&serde_json::to_vec(&tally)?)?)
}

fn report(options: Options, tallies: &[Tally]) -> Result<Value> {
    let mut waits = Histogram::<u64>::new(3)?;
    for &(nanos, count) in tallies.iter().flat_map(|it| &it.waits) {
        waits.record_n(nanos, count)?;
    }
    ensure!(!waits.is_empty(), "no read was answered; raise --rate or --duration");
    let (nodes, servers) = tallies.split_at(options.nodes.into());
    let cpu = |side: &[Tally]| side.iter().map(|it| it.cpu.as_secs_f64()).sum::<f64>();
    let work = |side: &[Tally]| side.iter().map(|it| it.work.as_secs_f64()).sum::<f64>();
    let (reads, seconds) = (waits.len() as f64, options.duration.as_secs_f64());
    let rate = |it: &Tally| it.waits.iter().map(|&(_, count)| count as f64).sum::<f64>() / seconds;
    let micros = |quantile| waits.value_at_quantile(quantile) as f64 / 1e3;
    let hit = json!({ "mean": waits.mean() / 1e3, "p50": micros(0.5), "p99": micros(0.99) });
    Ok(json!({
        "seconds": seconds,
        "reads_per_s": reads / seconds,
        "reads_per_s_by_node": Vec::from_iter(nodes.iter().map(rate)),
        "latency_us": { "ram_hit": hit },
        "node_cpu_seconds": cpu(nodes),
        "server_cpu_seconds": cpu(servers),
        "background_cores": 0,
        "coordinator_cores": 0,
        "node_work_us_per_read": 1e6 * work(nodes) / reads,
        "server_work_us_per_read": 1e6 * work(servers) / reads,
    }))
}
