//! The store as its server sees it: opened, asked for results, and closed.

mod disk;
mod turn;

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use onecopy_protocol::disk::{ShardState, Ticket};
use onecopy_wire::{BlockAddr, ShardId, Time, Version, VolumeId};
use turn::Growth;
pub use turn::SEAL_DELAY;

use crate::catalog::Catalog;
use crate::device::{Buffer, Device, FILE_NAME, FileDevice};
use crate::error::{StoreError, Unusable};
use crate::fault::{self, Fault};
use crate::format::Head;
use crate::index::{Cursor, addresses};
use crate::journal::{Journal, Sweep};
use crate::reads::{FinishedRead, Reads};
use crate::recovery::Recovered;
use crate::space::Space;
use crate::workers::Workers;

/// How a store behaves.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// No read finishes sooner.
    pub read_latency: Duration,
    /// How many reads are served at once.
    pub queue_depth: usize,
    /// How long the writer polls, for the device or its next commit, before it sleeps.
    pub poll: Duration,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { read_latency: Duration::ZERO, queue_depth: 128, poll: Duration::ZERO }
    }
}

/// The store. Dropping it without [`Self::close`] is like a crash.
pub struct Store {
    path: PathBuf,
    catalog: Catalog,
    journal: Journal,
    sweep: Sweep,
    space: Space,
    reads: Reads,
    workers: Workers,
    /// The state of a shard that has no record.
    blank: ShardState,
    staged: Ticket,
    durable: Ticket,
    /// The oldest closed group is at the device.
    committing: bool,
    /// The last commit held records, so a restart could not yet tell damage to them from a tear.
    unsealed: bool,
    last_commit: Time,
    growth: Growth,
    fault_file: PathBuf,
    fault: Option<Fault>,
    /// Why the device is out of service, for good.
    failure: Option<String>,
}

impl Store {
    /// Opens or creates the store in the existing directory `dir`. Blocks.
    pub fn open(dir: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        let path = dir.join(FILE_NAME);
        let open = || {
            if !path.try_exists()? {
                FileDevice::create(&path, &empty_heads())?;
            }
            let device = FileDevice::open(&path, options.poll)?;
            device.lock()?;
            Self::on(Arc::new(device), path.clone(), options)
        };
        open().map_err(|why| why.at(&path))
    }

    pub(crate) fn on(
        device: Arc<dyn Device>,
        path: PathBuf,
        options: StoreOptions,
    ) -> Result<Self, Unusable> {
        let mut found = Recovered::read(&*device)?;
        found.settle(&*device)?;
        let Recovered { head, pages, catalog } = found;
        let used = catalog.index.slots().chain(pages.iter().copied());
        let space = Space::new(device.slots()?, device.holes()?, used.chain([head.end.slot]))?;
        let fault_file = path.with_file_name("fault");
        let mut store = Self {
            fault: fault::injected(&fault_file),
            fault_file,
            path,
            catalog,
            journal: Journal::new(head, pages, !device.is_memory()),
            sweep: Sweep::default(),
            space,
            reads: Reads::new(options.read_latency, options.queue_depth),
            workers: Workers::start(device, options.poll)?,
            blank: ShardState::default(),
            staged: Ticket(0),
            durable: Ticket(0),
            committing: false,
            unsealed: false,
            last_commit: Time::ZERO,
            growth: Growth::default(),
            failure: None,
        };
        store.finish_writing();
        Ok(store)
    }

    /// The highest durable ticket, as of the last poll.
    pub fn durable(&self) -> Ticket {
        self.durable
    }

    /// The next read that is due. Give it back with [`Self::recycle`].
    pub fn next_read(&mut self, now: Time) -> Option<FinishedRead> {
        self.reads.take(now)
    }

    /// Takes back a read's buffer.
    pub fn recycle(&mut self, read: FinishedRead) {
        self.reads.recycle(read);
    }

    /// Whether a read or write is under way.
    pub fn is_busy(&self) -> bool {
        self.reads.is_busy() || self.durable < self.staged
    }

    /// The file system: "tmpfs", "ext4" and so on.
    pub fn device_kind(&self) -> &'static str {
        self.workers.device().kind()
    }

    /// Gives no space back from now on. A cache would only take it again.
    pub(crate) fn keep_space(&mut self) {
        self.growth.give_back_at = Time::NEVER;
    }

    /// The shards that have a state.
    pub(crate) fn shards(&self) -> Vec<ShardId> {
        self.catalog.states.keys().copied().collect()
    }

    /// Whether the block's published version takes up a slot.
    pub(crate) fn has_bytes(&self, shard: ShardId, addr: BlockAddr) -> bool {
        self.catalog.index.get(shard, addr).slot().is_some()
    }

    /// The volumes that have blocks here, staged or published.
    pub(crate) fn volumes(&self) -> BTreeSet<VolumeId> {
        self.catalog.volumes()
    }

    /// The highest volume that it has blocks of.
    pub(crate) fn last_volume(&self) -> Option<VolumeId> {
        self.catalog.volumes().pop_last()
    }

    /// Every published block.
    pub(crate) fn blocks(&self) -> impl Iterator<Item = (ShardId, BlockAddr)> {
        self.catalog.index.stripes(Cursor::default()).flat_map(|(at, places)| {
            let written =
                addresses(at.addr).zip(places).filter(|(_, it)| it.version != Version::ZERO);
            written.map(move |(addr, _)| (at.shard, addr))
        })
    }

    /// Makes all that is staged durable. Blocks.
    pub fn close(mut self) -> Result<(), StoreError> {
        self.close_group();
        if self.unsealed {
            self.close_group();
        }
        self.growth.retry_at = Time::ZERO;
        self.finish_writing();
        if self.durable < self.staged {
            self.failure.get_or_insert_with(|| "no space is left for the last writes".to_owned());
        }
        self.check()
    }

    fn check(&self) -> Result<(), StoreError> {
        match &self.failure {
            None => Ok(()),
            Some(cause) => {
                Err(StoreError::Failed { path: self.path.clone(), cause: cause.clone() })
            }
        }
    }
}

/// Signals each completion. Register it edge-triggered, as mio does, and never read it.
impl AsFd for Store {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.workers.as_fd()
    }
}

/// The first slots of a new store.
pub(crate) fn empty_heads() -> [Buffer; 2] {
    [0, 1].map(|commit| {
        let mut buffer = Buffer::ZERO;
        Head::of_empty_store(commit).encode(&mut buffer);
        buffer
    })
}
