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
pub mod kernel;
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
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Recording, Volume};
use onecopy_cluster::{ClusterFile, Control, ControlError, parse_size, parse_time};
use onecopy_net::socket::raise_open_files_limit;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use self::line::Line;
use self::listings::Listings;
use self::note::History;
use self::tenancy::Tenancy;
use self::workers::Workforce;

/// The most connections at once. Further ones are closed at once.
const MAX_CONNECTIONS: usize = 64;
/// How long to rest when the system has no descriptor or thread for a connection.
const REST: Duration = Duration::from_millis(100);

const DEFAULT_CACHE: &str = "256MiB";

/// The options of `onecopy nbd`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The volume to serve, or a snapshot as VOLUME@NAME
    pub volume: String,
    /// The Unix socket to listen on, which only its owner may use
    #[arg(long, value_name = "PATH")]
    pub socket: PathBuf,
    /// The size of this node's buffer cache
    #[arg(long, value_name = "SIZE", default_value = DEFAULT_CACHE, value_parser = parse_size)]
    pub cache: u64,
    /// Attach the volume, so that no other gateway or node can use it meanwhile. A gateway that may
    /// write does so by default
    #[arg(long)]
    pub exclusive: bool,
    /// Serve the volume beside other nodes, and other gateways with this flag. Never mount a file
    /// system through it
    // Lets several hosts use one volume with direct I/O. Off, as two hosts that cache a disk destroy
    // it. See journal/handles-and-histories.md.
    #[arg(long, conflicts_with = "exclusive")]
    pub shared: bool,
    /// Fail a request that has waited this long for storage [default: wait for ever]
    // Lets a client fail instead of hang. Off, as a file system cannot retry, and takes an error
    // for damage. Give it for a copy or a script. See journal/nbd-for-disks.md.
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
    #[error(
        "volume {volume:?} has gone back or been replaced since this socket's last gateway, whose \
         clients would destroy it from their old caches; reboot this host, or end those clients \
         without letting them write and remove {notes}"
    )]
    GoneBack { volume: String, notes: String },
    #[error(
        "volume {0:?} is attached to another gateway or an engine, or is closed; stop that one, and \
         see `onecopy status`. Several gateways serve a volume only if each has --shared"
    )]
    Attached(String),
    #[error("a gateway serves volume {0:?} with --shared; stop it, or give this one --shared too")]
    Shared(String),
    #[error("{0}. End this gateway's clients without letting them write, and then start it again")]
    HistoryEnded(onecopy_client::Error),
    #[error("cannot raise the limit on open files: {0}")]
    OpenFiles(io::Error),
    #[error("cannot use {path}, which keeps an outdated host off the volume: {cause}")]
    Note { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Kernel(#[from] kernel::Error),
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
    /// How long a stop waits for writes.
    patience: Duration,
    /// How long a connection polls after any work.
    spin: Duration,
    workforce: Workforce,
    tenancy: Tenancy,
    /// Only if it is exclusive.
    line: Option<Arc<Line>>,
    is_stopping: AtomicBool,
}

/// The gateway's node, with its volume open.
struct Node {
    volume: Volume,
    /// With the servers that the map has.
    file: ClusterFile,
    settings: onecopy_client::Options,
    history: History,
}

impl Node {
    fn connect(
        file: &ClusterFile,
        name: &str,
        cache: u64,
        timeout: Option<Duration>,
    ) -> Result<Self, Error> {
        let label = format!("nbd {name}, pid {}", std::process::id());
        let timeout = timeout.unwrap_or(Duration::MAX);
        // A file system's caches would be of blocks that a loss has undone.
        let ends_at_loss = true;
        let settings =
            onecopy_client::Options { cache, label, timeout, ends_at_loss, ..Default::default() };
        let volume = Client::connect(file, settings.clone())?.volume(name)?;
        volume.client().decline_relief();
        // The listings follow a server only from an address that they know the map to have had.
        let mut file = file.clone();
        let map = Control::new(&file).map()?;
        file.learn_servers(&map.servers);
        Ok(Self { history: History::of(file.id, &map, volume.id()), volume, file, settings })
    }

    /// Its [note](note::Note) lies beside `socket`.
    fn into_gateway(self, socket: &Path, is_exclusive: bool) -> Result<Arc<Gateway>, Error> {
        let open_files = raise_open_files_limit().map_err(Error::OpenFiles)?;
        let tenancy = Tenancy::begin(&self, socket, is_exclusive).map_err(|error| match error {
            Error::Client(onecopy_client::Error::Attached(name)) => Error::Attached(name),
            other => other,
        })?;
        let Self { volume, file, settings, .. } = self;
        let listings = Listings::start(file.clone(), volume.clone()).map_err(Error::Thread)?;
        let line = is_exclusive.then(Line::new).transpose().map_err(Error::HangUps)?;
        Ok(Arc::new(Gateway {
            listings,
            tenancy,
            volume,
            cache_bytes: settings.cache,
            timeout: Some(settings.timeout).filter(|&it| it != Duration::MAX),
            patience: settings.connect_timeout,
            spin: file.poll,
            workforce: Workforce::new(open_files),
            line,
            is_stopping: AtomicBool::new(false),
        }))
    }
}

impl Gateway {
    /// Calls `tell` once the volume has gone back. The node fails every request from then on by itself.
    fn watch_history(&self, tell: impl FnOnce() + Send + 'static) {
        let volume = self.volume.clone();
        thread::spawn(move || {
            while volume.check_history().is_ok() {
                thread::sleep(REST);
            }
            tell();
        });
    }

    /// Finishes the writes of clients that have gone, and then answers nothing more.
    fn stop(&self) {
        if let Some(line) = &self.line {
            line.drain(self.patience);
        }
        self.is_stopping.store(true, SeqCst);
        self.volume.client().close();
    }
}

/// Serves until SIGINT or SIGTERM, or until the volume goes back. `on_ready` is called once clients can connect.
pub fn run(file: &ClusterFile, options: &Options, on_ready: impl FnOnce()) -> Result<(), Error> {
    let mut node = Node::connect(file, &options.volume, options.cache, options.timeout)?;
    let mut signals = Signals::new([SIGINT, SIGTERM]).map_err(Error::Signals)?;
    let (listener, socket_file) = listener::listen(&options.socket)?;
    let start = |path| File::create_new(path).and_then(Recording::new).map_err(Error::Record);
    let recording = options.record.as_ref().map(start).transpose()?;
    node.volume = recording.as_ref().map(|it| node.volume.recorded(it)).unwrap_or(node.volume);
    let is_exclusive = options.exclusive || !options.shared && !node.volume.is_read_only();
    let gateway = node.into_gateway(&options.socket, is_exclusive)?;
    let waiting = signals.handle();
    gateway.watch_history(move || waiting.close());
    let shared = Arc::clone(&gateway);
    thread::spawn(move || accept(&listener, &shared));
    on_ready();
    signals.forever().next();
    gateway.stop();
    let released = gateway.tenancy.end();
    // Until now it kept the next gateway from the note.
    drop(socket_file);
    recording.map_or(Ok(()), Recording::finish).map_err(Error::Record)?;
    gateway.volume.check_history().map_err(Error::HistoryEnded).and(released)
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
