//! The store as its server sees it: opened, asked for results, and closed.

mod blocks;
mod disk;
mod pairing;
mod releases;
mod turn;

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

pub use blocks::{Amendment, Filling};
pub use disk::listed;
use onecopy_os::random;
use onecopy_server_rules::disk::{ShardState, Ticket};
use onecopy_wire::{ShardId, Time, VolumeId};
use releases::Releases;
use turn::Growth;
pub use turn::SEAL_DELAY;

use crate::catalog::Catalog;
use crate::device::{Buffer, Device, FILE_NAME, FileDevice, Slot};
use crate::error::{StoreError, Unusable};
use crate::fault::{self, Fault};
use crate::format::{Entry, Head, Label, Position, RING, SMALLEST_FILE};
use crate::journal::{Compaction, Journal};
use crate::reads::{FinishedRead, Reads};
use crate::recovery::{self, Found, Opened};
use crate::scrub::Scrub;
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
    /// Every head and journal page is read at least this often. Zero is never.
    pub scrub_period: Duration,
    /// How long the scrub leaves a damaged head as it is. An old head may be the only sign that a
    /// backup was copied over the file, and mending erases it, so a [`crate::Watch`] must look first.
    pub head_grace: Duration,
    /// Replaces the label that it has.
    pub label: Option<Label>,
}

impl Default for StoreOptions {
    fn default() -> Self {
        let [read_latency, poll, scrub_period, head_grace] = [Duration::ZERO; 4];
        Self { read_latency, queue_depth: 128, poll, scrub_period, head_grace, label: None }
    }
}

/// The store. Dropping it without [`Self::close`] is like a crash.
pub struct Store {
    path: PathBuf,
    catalog: Catalog,
    journal: Journal,
    compaction: Compaction,
    scrub: Scrub,
    space: Space,
    releases: Releases,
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
                FileDevice::create(&path, &empty_file(random::number()))?;
            }
            let device = FileDevice::open(&path, options.poll)?;
            device.lock()?;
            Self::on(Arc::new(device), path.clone(), options)
        };
        open().map_err(|why| why.at(&path))
    }

    /// The label of the store in `dir`, if there is one. It blocks, and changes nothing.
    pub fn label_in(dir: &Path) -> Result<Option<Label>, StoreError> {
        let path = dir.join(FILE_NAME);
        let read = || -> Result<_, Unusable> {
            if !path.try_exists()? {
                return Ok(None);
            }
            Ok(Some(match recovery::read_heads(&FileDevice::open(&path, Duration::ZERO)?)? {
                Found::Current(heads) => heads.newest().label,
                Found::Format1(_) => Label::default(),
            }))
        };
        read().map_err(|why| why.at(&path))
    }

    pub(crate) fn on(
        device: Arc<dyn Device>,
        path: PathBuf,
        options: StoreOptions,
    ) -> Result<Self, Unusable> {
        let Opened { catalog, journal, space, mended } = recovery::open(&*device, options.label)?;
        let fault_file = fault::file_beside(&path);
        let mut store = Self {
            fault: fault::injected(&fault_file),
            fault_file,
            path,
            catalog,
            journal,
            compaction: Compaction::default(),
            scrub: Scrub::new(options.scrub_period, options.head_grace, mended),
            space,
            releases: Releases::default(),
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
        let torn = store.catalog.repeat_torn();
        torn.iter().for_each(|entry| store.add_entry(entry));
        if !torn.is_empty() {
            store.close_group();
        }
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

    /// How many damaged copies of heads and journal pages it has replaced since it opened.
    pub fn bookkeeping_repairs(&self) -> u64 {
        self.scrub.mended
    }

    /// Gives no space back from now on. A cache would only take it again.
    pub(crate) fn keep_space(&mut self) {
        self.growth.give_back_at = Time::NEVER;
    }

    /// The volumes that have blocks here, staged or published.
    pub(crate) fn volumes(&self) -> BTreeSet<VolumeId> {
        self.catalog.volumes()
    }

    /// The shards that it has a state for.
    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> {
        let held = self.catalog.states.iter().filter(|(_, state)| **state != self.blank);
        held.map(|(&shard, _)| shard)
    }

    /// The highest volume that it has blocks of.
    pub(crate) fn last_volume(&self) -> Option<VolumeId> {
        self.catalog.volumes().pop_last()
    }

    /// Makes all that is staged durable. Blocks.
    pub fn close(mut self) -> Result<(), StoreError> {
        self.release_replaced();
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

    /// Adds an entry that has a ticket. The catalog must show its effect already.
    fn stage_entry(&mut self, entry: &Entry) -> Ticket {
        self.staged.0 += 1;
        self.add_entry(entry);
        self.staged
    }

    fn add_entry(&mut self, entry: &Entry) {
        self.journal.add_entry(entry, &mut self.space);
        if self.journal.is_open_group_full() {
            self.close_group();
        }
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

/// The slots of a new store with the id `store`.
pub(crate) fn empty_file(store: u64) -> Vec<Buffer> {
    let start = Position { offset: 0, slots: [RING as Slot, SMALLEST_FILE / 2] };
    let mut file = vec![Buffer::ZERO; SMALLEST_FILE as usize];
    for commit in 0..RING as u64 {
        let head = Head { commit, ..Head::empty(store, start) };
        head.slots().into_iter().for_each(|slot| _ = head.encode(&mut file[slot as usize]));
    }
    file
}
