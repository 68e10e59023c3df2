//! Starts and ends a database node.

use std::iter::Sum;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;
use std::{fmt, io, mem};

use onecopy_auth::Credential;
use onecopy_cluster::{ClusterFile, Control, Interest, MapLink};
use onecopy_net::Poller;
use onecopy_node_rules::Frames;
use onecopy_os::sync::Mutex;
use onecopy_os::thread::{self, Thread};
use onecopy_pool::{Budget, Page, Pool, Reader, Striped};
use onecopy_protocol::guard::Guard;
use onecopy_wire::NodeId;
use onecopy_wire::version::ClusterVersion;

use crate::hub::{Hub, background};
use crate::lanes::Site;
use crate::runtime::{AnyFrames, Common, Runtime};
use crate::{Counters, Error, Options, Queue, Result};

/// How many changes to the map may wait for the background thread.
const MAP_BACKLOG: usize = 256;
/// How long to wait for the coordinators to confirm what the node knows of a volume.
pub(crate) const CONFIRM_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the last handle's drop waits for another write to commit. It covers a failover.
const LAST_WRITES: Duration = Duration::from_secs(5);
/// The longest that a node spends on evicting its cache before it closes.
const LAST_EVICTIONS: Duration = Duration::from_secs(1);

/// One database node. Clones share its cache and connections.
///
/// It closes when its last clone, [`crate::Volume`] and [`Queue`] are dropped, once the writes
/// in flight have ended, or 5 s have passed in which none committed.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub hub: Arc<Hub>,
    pub common: Arc<Common>,
    /// By shard, its lane's. Just one if there is one lane.
    pub pools: Box<[Reader]>,
    /// The hits that never reached a lane.
    pub hits: Striped<AtomicU64>,
    pub shards: usize,
    id: NodeId,
    pub credential: Credential,
    pub control: Control,
    pub connect_timeout: Duration,
    threads: Mutex<Option<(Thread, MapLink)>>,
}

impl Client {
    /// Fetches the map from the coordinators. Servers are dialled when they are first needed,
    /// though a small cluster's are asked at once how many lanes they have.
    pub fn connect(file: &ClusterFile, options: Options) -> Result<Self> {
        Self::start(file, &options, |pools, _| Ok((pools[0].budget(), boxed(pools))))
    }

    /// `frames` is given the lanes' pools and the number of shards, and tells what the lanes govern.
    pub(crate) fn start(
        file: &ClusterFile,
        options: &Options,
        frames: impl FnOnce(Vec<Pool>, usize) -> io::Result<(Budget, Vec<Box<AnyFrames>>)>,
    ) -> Result<Self> {
        options.validate()?;
        let credential = file.client_credential()?;
        credential.follow_file().map_err(Error::system("start a thread"))?;
        let poll = options.poll.unwrap_or(file.poll);
        let poller = Poller::new(poll).map_err(Error::system("make a poller"))?;
        let (sender, updates) = mpsc::sync_channel(MAP_BACKLOG);
        let waker = poller.waker();
        let link = MapLink::start(file, credential.clone(), Interest::Everything, move |update| {
            // Fails only once the client has closed.
            let _ = sender.send(update);
            waker.wake();
        });
        let map = link.first_map(options.connect_timeout)?;
        let (size_bell, sizes_wanted) = mpsc::sync_channel(1);
        let site = Site {
            file: &file.as_of(&map),
            credential: &credential,
            map: &map,
            options,
            vouching: link.vouching(),
        };
        let (parts, pools) = site.build(poller.waker(), size_bell, frames)?;
        let hub = Hub::new(parts, options, poll).map_err(Error::system("make a poller"))?;
        let client = Shared {
            common: Arc::clone(&hub.common),
            id: credential.holder().node_id(hub.common.seed),
            hub: Arc::new(hub),
            pools,
            hits: Striped::default(),
            shards: map.shards.len(),
            control: link.control().with_timeout(options.connect_timeout),
            connect_timeout: options.connect_timeout,
            credential,
            threads: Mutex::new(None),
        };
        let control = client.control.clone().with_timeout(CONFIRM_TIMEOUT);
        client.spawn("onecopy-sizes", move |hub| {
            background::confirm_sizes(hub, &control, sizes_wanted)
        })?;
        let thread = client.spawn("onecopy-io", |hub| background::run(hub, poller, updates))?;
        *client.threads.lock() = Some((thread, link));
        Ok(Self(Arc::new(client)))
    }

    /// Whether its credential lets it only read.
    pub fn is_read_only(&self) -> bool {
        self.is_inherited() || self.0.credential.holder().is_read_only()
    }

    /// Whether it came through `fork`. Its calls then fail with [`Error::Inherited`], or do nothing
    /// if they cannot fail.
    pub fn is_inherited(&self) -> bool {
        self.0.hub.is_inherited()
    }

    /// For a program that spreads its work over the cores itself: the background thread then never
    /// relieves its callers. See journal/a-nodes-second-thread.md.
    #[doc(hidden)]
    pub fn decline_relief(&self) {
        self.0.hub.declines_relief.store(true, Relaxed);
    }

    /// Whether it has closed, on request or by itself.
    pub fn is_closed(&self) -> bool {
        self.0.common.is_closed()
    }

    /// `file`, with the coordinators that this node has heard of since it read that.
    #[doc(hidden)]
    pub fn with_coordinators(&self, file: &ClusterFile) -> ClusterFile {
        self.0.control.follow(file)
    }

    /// The cluster's version, as the node last heard. It rises when an upgrade is finalized.
    #[doc(hidden)]
    pub fn cluster_version(&self) -> ClusterVersion {
        self.0.hub.common.cluster_version()
    }

    /// What `where` and `audit` call this node.
    pub fn id(&self) -> NodeId {
        self.0.id
    }

    /// Makes a queue for up to `depth` operations (1 to 16,384), submitted and not yet collected.
    pub fn queue(&self, depth: usize) -> Result<Queue> {
        Queue::new(self.clone(), depth)
    }

    /// What the node has done so far.
    pub fn counters(&self) -> Counters {
        let mut counters: Counters = self.sum(|runtime| runtime.counters());
        counters.local_hits += self.0.hits.iter().map(|hits| hits.load(Relaxed)).sum::<u64>();
        counters
    }

    /// How many blocks its cache holds.
    pub fn cached_blocks(&self) -> usize {
        self.sum(|runtime| runtime.cached_blocks())
    }

    /// How many lanes it has. See [`Options::lanes`].
    pub fn lanes(&self) -> usize {
        self.0.hub.shares.count()
    }

    /// A task that it wakes may run on it.
    pub(crate) fn is_background_thread(&self) -> bool {
        self.0.threads.lock().as_ref().is_some_and(|it| it.0.is_current())
    }

    fn sum<T: Sum>(&self, of_lane: impl FnMut(&mut Runtime) -> T) -> T {
        let lanes = if self.is_inherited() { 0 } else { usize::MAX };
        self.0.hub.each_lane(of_lane).take(lanes).sum()
    }

    /// Gives every cached block up and tells the servers, so that nobody waits for a lease. Calls
    /// in flight fail, and so do later ones, on every clone. Pages stay valid.
    pub fn close(&self) {
        self.0.close();
    }
}

pub(crate) fn boxed<F: Frames<Page = Page> + Send + 'static>(all: Vec<F>) -> Vec<Box<AnyFrames>> {
    all.into_iter().map(|frames| Box::new(frames) as _).collect()
}

impl Shared {
    fn spawn(&self, name: &str, work: impl FnOnce(&Hub) + Send + 'static) -> Result<Thread> {
        let hub = Arc::clone(&self.hub);
        let thread = thread::spawn(name, Guard::inherit(move || work(&hub)));
        thread.map_err(Error::system("start a thread"))
    }

    /// Nobody would learn of their failure, so a slow disk is waited for as long as they commit.
    fn finish_last_writes(&self) {
        let committed = || self.hub.each_lane(|runtime| runtime.counters().writes).sum::<u64>();
        let mut before = committed();
        while !self.hub.finish_writes(LAST_WRITES) {
            if mem::replace(&mut before, committed()) == before {
                return;
            }
        }
    }

    fn close(&self) {
        if self.hub.is_inherited() {
            return;
        }
        if self.threads.lock().as_ref().is_some_and(|it| !it.0.is_current()) {
            self.hub.empty_cache(LAST_EVICTIONS);
        }
        self.hub.close();
        let threads = self.threads.lock().take();
        // The background thread gets here itself if a task that it woke drops the last handle.
        if let Some((background, _link)) = threads {
            background.join();
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if self.hub.is_inherited() {
            // Their drops would join threads that are not here, and hang the parent's sockets up.
            mem::forget((Arc::clone(&self.hub), self.threads.get_mut().take()));
        } else if self.threads.get_mut().as_ref().is_some_and(|it| !it.0.is_current()) {
            self.finish_last_writes();
        }
        self.close();
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Client({})", self.0.id)
    }
}
