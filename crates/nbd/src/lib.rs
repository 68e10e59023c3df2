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
mod listener;
mod message;
mod outbound;
mod runs;
mod thin;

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

use onecopy_client::{Access, Attached, Client, Recording, Volume};
use onecopy_cluster::{ClusterFile, Control, ControlError, parse_size, parse_time};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// The most connections at once. Further ones are closed at once.
const MAX_CONNECTIONS: usize = 64;
/// How long to rest when the system has no descriptor or thread for a connection.
const REST: Duration = Duration::from_millis(100);

/// The options of `onecopy nbd`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The volume to serve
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

/// Why a gateway cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Error {
    #[error("a running process listens on {0}; stop it, or choose another --socket")]
    SocketInUse(PathBuf),
    #[error("{0} exists and is not a socket; choose another --socket")]
    NotASocket(PathBuf),
    #[error("cannot listen on {path}: {cause}; choose a short path in a directory of your own")]
    Listen { path: PathBuf, cause: io::Error },
    #[error("cannot watch for signals: {0}")]
    Signals(io::Error),
    #[error("cannot write the trace: {0}; give --record a new file on a disk with room")]
    Record(io::Error),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error(transparent)]
    Client(#[from] onecopy_client::Error),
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
    let attach = || Attached::new(file, &volume, Access::Exclusive, patience);
    let attached = options.exclusive.then(attach).transpose()?;
    // The listings follow a server only from an address that they know the map to have had.
    let mut file = file.clone();
    file.learn_servers(&map.servers);
    let is_stopping = Arc::new(AtomicBool::new(false));
    let (shared, cache) = (Arc::clone(&is_stopping), options.cache);
    thread::spawn(move || accept(&listener, volume, (&file, cache), &shared));
    on_ready();
    signals.forever().next();
    drop(socket_file);
    is_stopping.store(true, SeqCst);
    client.close();
    let released = attached.as_ref().map_or(Ok(()), Attached::release);
    recording.map_or(Ok(()), Recording::finish).map_err(Error::Record)?;
    Ok(released?)
}

fn accept(
    listener: &UnixListener,
    volume: Volume,
    (file, cache): (&ClusterFile, u64),
    is_stopping: &Arc<AtomicBool>,
) {
    // Each connection's thread holds one count.
    let volume = Arc::new(volume);
    for stream in listener.incoming() {
        if Arc::strong_count(&volume) > MAX_CONNECTIONS {
            tracing::warn!("refused a connection, as {MAX_CONNECTIONS} are open; close some");
            continue;
        }
        let (volume, file, is_stopping) = (volume.clone(), file.clone(), is_stopping.clone());
        let serve = |stream| {
            thread::Builder::new().name("nbd".into()).spawn(move || {
                if let Err(error) = connection::serve(stream, &volume, (&file, cache), &is_stopping)
                {
                    tracing::warn!("closed a connection: {error}");
                }
            })
        };
        if let Err(error) = stream.and_then(serve) {
            tracing::warn!("cannot take a connection: {error}");
            thread::sleep(REST);
        }
    }
}
