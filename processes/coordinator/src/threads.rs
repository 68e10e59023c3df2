//! A coordinator's threads, on which it runs one generation after another.
//!
//! Raft and the other coordinators have the calling thread to themselves. Other threads shake hands,
//! serve callers and write the log, so neither a crowd nor a slow disk delays a heartbeat.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use onecopy_cluster::DataDir;
use onecopy_map_rules::link::SERVERS_PER_LANE;
use onecopy_wire::history::MapMark;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;

use crate::directory::Directory;
use crate::image::Image;
use crate::node::Node;
use crate::note_lanes::NoteLanes;
use crate::witness::Writer;
use crate::{Error, leading, listener, recovery, shutdown_images};

/// What lasts from one generation to the next.
pub struct Threads {
    /// None once the process stops.
    socket: Option<TcpListener>,
    open_files: u64,
    positions: Arc<Writer>,
    /// Apart from `handshakes`, so that a crowd there does not keep the next caller waiting.
    accepts: Runtime,
    handshakes: Runtime,
    interrupt: Signal,
    terminate: Signal,
    /// Its task may block on the disk.
    watches: Runtime,
}

impl Threads {
    pub fn start(socket: TcpListener, open_files: u64, positions: Arc<Writer>) -> io::Result<Self> {
        let (accepts, handshakes) = (thread("accepts")?, thread("handshakes")?);
        let listen = |kind| handshakes.block_on(async { signal(kind) });
        let interrupt = listen(SignalKind::interrupt())?;
        let terminate = listen(SignalKind::terminate())?;
        Ok(Self {
            socket: Some(socket),
            open_files,
            positions,
            accepts,
            handshakes,
            interrupt,
            terminate,
            watches: thread("directory")?,
        })
    }

    /// Runs one generation. Returns what the next starts from, or nothing after SIGINT or SIGTERM,
    /// or once the directory has gone.
    pub fn serve(&mut self, node: Node, directory: &Directory) -> Result<Option<Image>, Error> {
        let socket = self.socket.as_ref().expect("no generation follows a stop").try_clone()?;
        let node = Arc::new(node);
        let raft = Builder::new_current_thread().enable_all().build()?;
        let callers = threads("callers", lanes(&node)?)?;
        let nodes = threads("nodes", lanes(&node)?)?;
        let handshakes = self.handshakes.handle().clone();
        let runtimes = listener::Runtimes {
            peers: raft.handle().clone(),
            callers: callers.handle().clone(),
            nodes: nodes.handle().clone(),
        };
        let notes = NoteLanes::start(lanes(&node)?, &node, &self.positions)?;
        let accept =
            listener::accept(node.clone(), socket, handshakes, runtimes, notes, self.open_files);
        let mut accepting = self.accepts.spawn(accept);
        let mut watching = self.watches.spawn(watch(directory.clone(), node.clone()));

        let mut is_stopping = false;
        let stop = async {
            tokio::select! {
                _ = self.interrupt.recv() => {}
                _ = self.terminate.recv() => {}
                _ = &mut watching => {}
            }
            is_stopping = true;
            leading::resign(&node).await;
        };
        let ended = raft.block_on(async {
            tokio::select! {
                result = node.live() => result.map(Some),
                result = &mut accepting => result.expect("accepting does not panic").map(|()| None),
                () = stop => Ok(None),
            }
        });

        accepting.abort();
        watching.abort();
        recovery::has_parted(&node).then(|| directory.note_parted());
        // Whatever was acknowledged is durable already, and a name look-up may hang. Raft's tasks
        // run on this thread, so none of them touches the store after this.
        [nodes, callers, raft].into_iter().for_each(Runtime::shutdown_background);
        if is_stopping && matches!(ended, Ok(None)) {
            // Others that are stopping too must not wait for an answer here.
            self.socket = None;
            self.block_on(shutdown_images::leave(&node));
            directory.note_stopped(voted_to(&node));
        }
        Ok(ended?.filter(|_| !is_stopping))
    }

    /// For work between two generations.
    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.handshakes.block_on(work)
    }

    /// Waits for none of them.
    pub fn shut_down(self) {
        [self.accepts, self.handshakes, self.watches]
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

/// Returns when the directory has gone. Until then, it keeps the host's notes.
async fn watch(mut directory: Directory, node: Arc<Node>) {
    let (mut memory, mut noted) = (None, None);
    while directory.data.check().is_ok() {
        recovery::has_parted(&node).then(|| directory.note_parted());
        if let Some(mark) = voted_to(&node) {
            let version = node.machine.ledger.borrow().state.map().version;
            if noted.replace(version) != Some(version)
                && let Err(error) = directory.data.raise_version(version)
            {
                tracing::warn!("{error}");
            }
            let memory = memory.get_or_insert_with(|| {
                directory.note_history(mark.history);
                directory.remember(mark).ok()
            });
            if let Some(Err(cause)) = memory.as_mut().map(|it| it.advance(mark)) {
                tracing::warn!("cannot keep this host's note of the last commit: {cause}");
                *memory = None;
            }
        }
        let _ = timeout(DataDir::CHECK_GAP, node.machine.applied.notified()).await;
    }
}

/// How far it has committed, once it votes.
fn voted_to(node: &Node) -> Option<MapMark> {
    let ledger = node.machine.ledger.borrow();
    (ledger.is_formed() && node.raft().is_ok()).then(|| ledger.mark())
}

fn lanes(node: &Node) -> io::Result<usize> {
    let wanted = node.file.servers.len().div_ceil(SERVERS_PER_LANE);
    Ok(wanted.clamp(1, std::thread::available_parallelism()?.get()))
}

fn thread(name: &str) -> io::Result<Runtime> {
    threads(name, 1)
}

fn threads(name: &str, count: usize) -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build()
}
