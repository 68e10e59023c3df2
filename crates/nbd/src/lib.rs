//! A database node that serves one volume over NBD, so that unmodified software can use it.
//!
//! A write is answered only once it is durable, so flush and FUA have nothing left to do, on any
//! connection to any gateway. A write to part of a block never undoes another's write to the rest.
//! A connection that has closed writes nothing on top of what follows it.
//! Connections, and the memory of each, are bounded.

mod connection;
mod handshake;
mod inbound;
mod job;
mod jobs;
mod line;
mod listener;
mod listings;
mod message;
mod note;
mod outbound;
mod post;
mod runs;
mod tenancy;
mod thin;
mod workers;

/// What reads a client's bytes, for the fuzzer.
#[doc(hidden)]
pub mod parsers {
    pub use crate::handshake::{Export, negotiate};
    pub use crate::inbound::Inbound;
}

use std::fs::File;
use std::io;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Recording, Volume};
use onecopy_cluster::{ClusterFile, Control, ControlError, parse_size, parse_time};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use self::line::Line;
use self::listings::Listings;
use self::tenancy::Tenancy;
use self::workers::Workers;

/// The most connections at once. Further ones are closed at once.
const MAX_CONNECTIONS: usize = 64;
/// How long to rest when the system has no descriptor or thread for a connection.
const REST: Duration = Duration::from_millis(100);

/// The options of `onecopy nbd`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The volume to serve, or a snapshot as VOLUME@NAME
    pub volume: String,
    /// The Unix socket to listen on, which only its owner may use
    #[arg(long, value_name = "PATH")]
    pub socket: PathBuf,
    /// The size of this node's buffer cache
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_size)]
    pub cache: u64,
    /// Attach the volume, so that no other gateway or node can use it meanwhile
    // Keeps a second host off a disk. Off, as gateways may share a volume. Give it for a file system
    // or a disk image. See journal/nbd-for-disks.md.
    #[arg(long)]
    pub exclusive: bool,
    /// Fail a request that has waited this long for storage [default: wait for ever]
    #[arg(long, value_name = "T", value_parser = parse_time)]
    pub timeout: Option<Duration>,
    /// Write every block access to this new file, as a trace for `onecopy plan`
    // Lets `plan` size RAM for a real workload. Off, as the file grows with every access; its cost
    // was not measured. Turn it on for a typical stretch of load. See
    // journal/replacement-policy.md.
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
}

/// Why a gateway cannot start, or serve a client.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Error {
    #[error("a running process listens on {0}; stop it, or choose another --socket")]
    SocketInUse(PathBuf),
    #[error("{0} exists and is not a socket; choose another --socket")]
    NotASocket(PathBuf),
    #[error("cannot listen on {path}: {cause}; choose a short path in a directory of your own")]
    Listen { path: PathBuf, cause: io::Error },
    #[error(
        "another host may have had volume {volume:?} since this one's last gateway, whose clients \
         would destroy it from their old caches; reboot this host, or end those clients without \
         letting them write and remove {notes}"
    )]
    Outdated { volume: String, notes: String },
    #[error(
        "{client} may have caches from before another host had volume {volume:?}, and would \
         destroy it; end that client without letting it write, or once no such client is left, \
         run `onecopy volume forget-clients {volume}`"
    )]
    OutdatedClient { client: String, volume: String },
    #[error("cannot use {path}, which keeps an outdated host off the volume: {cause}")]
    Note { path: PathBuf, cause: io::Error },
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error("cannot watch for signals: {0}")]
    Signals(io::Error),
    #[error("cannot watch for clients that hang up: {0}")]
    HangUps(io::Error),
    #[error("cannot write the trace: {0}; give --record a new file on a disk with room")]
    Record(io::Error),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error(transparent)]
    Client(#[from] onecopy_client::Error),
}

/// What the connections share.
struct Gateway {
    volume: Volume,
    listings: Listings,
    cache_bytes: u64,
    timeout: Option<Duration>,
    /// How long a connection polls after any work.
    spin: Duration,
    /// How many threads carry out one connection's long requests.
    workers: usize,
    /// It has these two only if it is exclusive.
    tenancy: Option<Tenancy>,
    line: Option<Arc<Line>>,
    is_stopping: AtomicBool,
}

/// Serves until SIGINT or SIGTERM. `on_ready` is called once clients can connect.
pub fn run(file: &ClusterFile, options: &Options, on_ready: impl FnOnce()) -> Result<(), Error> {
    let label = format!("nbd {}, pid {}", options.volume, std::process::id());
    let timeout = options.timeout.unwrap_or(Duration::MAX);
    let settings =
        onecopy_client::Options { cache: options.cache, label, timeout, ..Default::default() };
    let patience = settings.connect_timeout;
    let client = Client::connect(file, settings)?;
    let volume = client.volume(&options.volume)?;
    let map = Control::new(file).map()?;
    let mut signals = Signals::new([SIGINT, SIGTERM]).map_err(Error::Signals)?;
    let (listener, socket_file) = listener::listen(&options.socket)?;
    let start = |path| File::create_new(path).and_then(Recording::new).map_err(Error::Record);
    let recording = options.record.as_ref().map(start).transpose()?;
    let volume = recording.as_ref().map(|it| volume.recorded(it)).unwrap_or(volume);
    // The listings follow a server only from an address that they know the map to have had.
    let mut file = file.clone();
    file.learn_servers(&map.servers);
    let listings = Listings::start(file.clone(), volume.clone()).map_err(Error::Thread)?;
    let line = options.exclusive.then(Line::new).transpose().map_err(Error::HangUps)?;
    let attach = || Tenancy::begin((&file, &volume), &options.socket, patience);
    let tenancy = options.exclusive.then(attach).transpose()?;
    let gateway = Arc::new(Gateway {
        listings,
        volume,
        cache_bytes: options.cache,
        timeout: options.timeout,
        spin: file.poll,
        workers: Workers::count(),
        tenancy,
        line,
        is_stopping: AtomicBool::new(false),
    });
    let shared = Arc::clone(&gateway);
    thread::spawn(move || accept(&listener, &shared));
    on_ready();
    signals.forever().next();
    if let Some(line) = &gateway.line {
        line.drain(patience);
    }
    gateway.is_stopping.store(true, SeqCst);
    client.close();
    let released = gateway.tenancy.as_ref().map_or(Ok(()), Tenancy::end);
    // Until now it kept the next gateway from the note.
    drop(socket_file);
    recording.map_or(Ok(()), Recording::finish).map_err(Error::Record)?;
    released
}

fn accept(listener: &UnixListener, gateway: &Arc<Gateway>) {
    // Each connection's thread holds one count.
    let places = Arc::new(());
    for stream in listener.incoming().filter(|_| !gateway.is_stopping.load(SeqCst)) {
        if Arc::strong_count(&places) > MAX_CONNECTIONS {
            tracing::warn!("refused a connection, as {MAX_CONNECTIONS} are open; close some");
            continue;
        }
        let (gateway, place) = (gateway.clone(), places.clone());
        let serve = |stream| {
            thread::Builder::new().name("nbd".into()).spawn(move || {
                connection::serve(stream, &gateway);
                drop(place);
            })
        };
        if let Err(error) = stream.and_then(serve) {
            tracing::warn!("cannot take a connection: {error}");
            thread::sleep(REST);
        }
    }
}
