//! The store as a lane of its server sees it: opened, asked for results, and closed.

mod aside;
mod barriers;
mod blocks;
mod disk;
mod hollow;
mod lanes;
mod pairing;
mod read_backs;
mod releases;
mod slots;
mod spares;
mod turn;

use std::collections::{BTreeSet, VecDeque};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

pub use blocks::{Amendment, Filling};
pub use disk::listed;
use onecopy_os::random;
use onecopy_server_rules::disk::{Intact, RecordId, ShardState};
use onecopy_wire::{ShardId, Time, VolumeId};
use read_backs::ReadBacks;
use releases::Releases;
use slots::Slots;
use spares::Spares;

use crate::buffers::Buffers;
use crate::catalog::Catalog;
use crate::device::{Buffer, Device, FILE_NAME, FileDevice, Overlay, Slot};
use crate::error::{StoreError, Unusable};
use crate::fault::Fault;
use crate::format::{Entry, Head, Label, Position, RING, SMALLEST_FILE};
use crate::lanes::Wakeup;
use crate::migrate;
use crate::reads::{FinishedRead, Reads, SlowTier};
use crate::recovery::{self, CommitInDoubt, Found, Opened};
use crate::scrub::Scrub;
use crate::shared::{Shared, State};
use crate::watch::Watch;
use crate::workers::Workers;

/// How a store behaves.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// No read finishes sooner.
    pub read_latency: Duration,
    /// How many reads are served at once, for all lanes together.
    pub queue_depth: usize,
    /// Every head and journal page is read at least this often. Zero is never.
    pub scrub_period: Duration,
    /// Replaces the label that it has.
    pub label: Option<Label>,
    /// This one of [`Store::commits_in_doubt`] is known to have been flushed, and so are all before it.
    /// A wrong block in them is then damage, and no tear. Zero is none.
    pub flushed_commit: u64,
    /// A migration may overwrite the slots of blocks that fail their CRC. [`Store::open`] takes this
    /// from the operator's file.
    pub accepts_damage: bool,
    /// What the store writes stays in memory, so a close leaves its file as it was.
    pub is_read_only: bool,
}

impl Default for StoreOptions {
    fn default() -> Self {
        let [read_latency, scrub_period] = [Duration::ZERO; 2];
        Self {
            read_latency,
            queue_depth: 128,
            scrub_period,
            label: None,
            flushed_commit: 0,
            accepts_damage: false,
            is_read_only: false,
        }
    }
}

/// One lane's part of a store: its shards' index, and its reads. Dropping it without
/// [`Self::close`] is like a crash.
pub struct Store {
    lane: usize,
    wakeup: Arc<Wakeup>,
    catalog: Catalog,
    /// What repeating the receipts of that takes.
    receipt_bytes: u64,
    slots: Slots,
    buffers: Buffers,
    /// The block that is about to be staged.
    taken_in: Option<Intact>,
    pub(crate) read_backs: ReadBacks,
    releases: Releases,
    spares: Spares,
    pub(crate) reads: Reads,
    /// The state of a shard that has no record.
    blank: ShardState,
    needs_rereading: bool,
    /// The journal had no room for one.
    pub(crate) has_unstored_flaw: bool,
    /// Its start has, in the bookkeeping.
    pub(crate) has_found_damage: bool,
    /// How many pages of the journal its start went without.
    pub(crate) lost_pages: u64,
    staged: RecordId,
    flushed: RecordId,
    durable: RecordId,
    /// The last commit that it knows to be sealed.
    sealed: u64,
    /// The last commit that it wants sealed without delay.
    pub(crate) awaited_seal: u64,
    /// The commits that have its record ids, each with the last.
    awaited: VecDeque<(u64, RecordId)>,
    /// It has added an entry since it last asked for a commit.
    has_added: bool,
    /// When the shared state wants tending, unless another lane has taken that over.
    upkeep_at: Option<Time>,
    /// The last turn of a compaction in which it has added its preamble.
    begun_turn: Option<u64>,
    /// The commit that records the last drop of a volume.
    dropped_in: u64,
    reap_at: Time,
    fault: Option<Fault>,
    failure: Option<String>,
    workers: Arc<Workers>,
    pub(crate) shared: Arc<Shared>,
}

impl Store {
    /// Opens or creates the store in the existing directory `dir`. Blocks.
    pub fn open(dir: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        let path = dir.join(FILE_NAME);
        let open = || {
            if !path.try_exists()? {
                Self::create(&path, options.label)?;
            }
            let device = FileDevice::open(&path)?;
            device.lock()?;
            if options.is_read_only {
                return Self::on(Arc::new(Overlay::over(device)?), path.clone(), options);
            }
            let word = dir.join(migrate::ACCEPT_DAMAGE);
            let options = StoreOptions { accepts_damage: word.try_exists()?, ..options };
            let store = Self::on(Arc::new(device), path.clone(), options)?;
            if options.accepts_damage {
                std::fs::remove_file(word)?;
            }
            Ok(store)
        };
        open().map_err(|why| why.at(&path))
    }

    /// It has its label at once, since its server would refuse one that a kill left without.
    pub(crate) fn create(path: &Path, label: Option<Label>) -> io::Result<()> {
        FileDevice::create(path, &empty_file(random::number(), label.unwrap_or_default()))
    }

    /// The label of the store in `dir`, if there is one. It blocks, and changes nothing.
    pub fn label_in(dir: &Path) -> Result<Option<Label>, StoreError> {
        Self::inspect(dir, |_, heads| match heads {
            Found::Current(heads) => Ok(heads.newest().label),
            Found::Format1(_) => Ok(Label::default()),
        })
    }

    /// Whether the store in `dir`, if there is one, is in format 1. It blocks, and changes nothing.
    pub fn is_in_format_1(dir: &Path) -> Result<Option<bool>, StoreError> {
        Self::inspect(dir, |_, heads| Ok(matches!(heads, Found::Format1(_))))
    }

    /// The commits that opening the store in `dir` would leave out, the oldest first. It blocks, and
    /// changes nothing.
    pub fn commits_in_doubt(dir: &Path) -> Result<Vec<CommitInDoubt>, StoreError> {
        Self::inspect(dir, recovery::commits_in_doubt).map(Option::unwrap_or_default)
    }

    /// Fails if an earlier release's store in `dir` would be refused. It blocks, and changes nothing.
    pub(crate) fn check_convertible(dir: &Path) -> Result<(), StoreError> {
        let check = |device: &dyn Device, heads| {
            let accepts_damage = dir.join(migrate::ACCEPT_DAMAGE).try_exists()?;
            recovery::check_convertible(device, heads, accepts_damage)
        };
        Self::inspect(dir, check).map(drop)
    }

    /// Whether the store in `dir` is in format 1, and gave different writes the same CRC. It blocks,
    /// and changes nothing.
    pub fn do_crcs_repeat(dir: &Path) -> Result<bool, StoreError> {
        let look = |device: &dyn Device, heads| match heads {
            Found::Format1(heads) => migrate::do_crcs_repeat(device, &heads),
            Found::Current(_) => Ok(false),
        };
        Self::inspect(dir, look).map(Option::unwrap_or_default)
    }

    fn inspect<T>(
        dir: &Path,
        look: impl FnOnce(&dyn Device, Found) -> Result<T, Unusable>,
    ) -> Result<Option<T>, StoreError> {
        let path = dir.join(FILE_NAME);
        let read = || -> Result<_, Unusable> {
            if !path.try_exists()? {
                return Ok(None);
            }
            let device = FileDevice::open(&path)?;
            look(&device, recovery::read_heads(&device)?).map(Some)
        };
        read().map_err(|why| why.at(&path))
    }

    pub(crate) fn on(
        device: Arc<dyn Device>,
        path: PathBuf,
        options: StoreOptions,
    ) -> Result<Self, Unusable> {
        let Opened { mut catalog, left_out, journal, space, mended, has_found_damage, lost_pages } =
            recovery::open(&*device, options)?;
        let scrub = Scrub::new(options.scrub_period, mended);
        let state =
            State::new(journal, space, scrub, mem::take(&mut catalog.facts), device.is_memory());
        let shared = Arc::new(Shared::new(device, path, state));
        let workers = Arc::new(Workers::start(&shared)?);
        let slow_tier = Arc::new(SlowTier::new(options.read_latency, options.queue_depth));
        let mut store = Self::new_lane((shared, workers), slow_tier, catalog)?;
        (store.has_found_damage, store.lost_pages) = (has_found_damage, lost_pages);
        let mut findings = store.catalog.repeat_torn();
        findings.extend(left_out.entries());
        findings.iter().for_each(|entry| _ = store.add_entry(entry));
        if !findings.is_empty() {
            store.shared.with(State::close_group);
        }
        store.finish_writing();
        Ok(store)
    }

    /// The highest durable record id, as of the last poll.
    pub fn durable(&self) -> RecordId {
        self.durable
    }

    /// The same, sealed or not.
    pub fn flushed(&self) -> RecordId {
        self.flushed
    }

    /// The next read that is due. Give it back with [`Self::recycle`].
    pub fn next_read(&mut self, now: Time) -> Option<FinishedRead> {
        self.reads.take(now).inspect(|read| self.offer_spare(read))
    }

    /// Takes back a read's buffer.
    pub fn recycle(&mut self, read: FinishedRead) {
        self.free_spare();
        read.into_buffer().into_iter().for_each(|buffer| self.buffers.give(buffer));
    }

    /// Whether a read or write is under way.
    pub fn is_busy(&self) -> bool {
        self.reads.is_busy() || self.spares.is_busy() || self.durable < self.staged
    }

    /// The file system: "tmpfs", "ext4" and so on.
    pub fn device_kind(&self) -> &'static str {
        self.shared.device.kind()
    }

    /// How many damaged copies of heads and journal pages it has replaced since it opened.
    pub fn bookkeeping_repairs(&self) -> u64 {
        self.shared.with(|state| state.scrub.mended)
    }

    pub(crate) fn watch(&self) -> Watch {
        Watch::new(&self.shared)
    }

    pub(crate) fn make_room_beside(&self) {
        let resize = self.shared.with(|state| state.space.give_up_some());
        if let Err(cause) = resize.apply(&*self.shared.device) {
            tracing::warn!("cannot give space back: {cause}");
        }
    }

    /// Gives no space back from now on. A cache would only take it again.
    pub(crate) fn keep_space(&mut self) {
        self.shared.with(|state| state.growth.give_back_at = Time::NEVER);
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
        // A full store has put this off, and a start after an orderly stop would not know.
        if self.shared.with(|state| state.facts.needs_rereading) {
            self.stage_entry(&Entry::Rereading(true));
        }
        self.shared.with(|state| {
            state.close_group();
            while state.journal.is_unsealed() {
                state.close_group();
            }
            state.growth.retry_at = Time::ZERO;
            state.commit_retry_at = None;
        });
        self.finish_writing();
        if self.durable < self.staged {
            self.failure.get_or_insert_with(|| "no space is left for the last writes".to_owned());
        }
        self.check()
    }

    /// Adds an entry that has a record id. The catalog must show its effect already.
    fn stage_entry(&mut self, entry: &Entry) -> RecordId {
        let commit = self.add_entry(entry);
        self.next_record_id(commit)
    }

    /// Returns the commit that will make it durable.
    fn add_entry(&mut self, entry: &Entry) -> u64 {
        self.change(|state, lane| state.add_entry(lane, entry))
    }

    /// Lets `work` add entries for this lane, and name their commit. The next poll asks for that,
    /// and for its seal.
    fn change(&mut self, work: impl FnOnce(&mut State, usize) -> u64) -> u64 {
        self.awaited_seal = self.change_unsealed(work);
        self.awaited_seal
    }

    /// The same, for entries whose seal nobody waits for.
    fn change_unsealed<T>(&mut self, work: impl FnOnce(&mut State, usize) -> T) -> T {
        self.has_added = true;
        self.shared.with(|state| work(state, self.lane))
    }

    fn next_record_id(&mut self, commit: u64) -> RecordId {
        self.staged.0 += 1;
        self.awaited.pop_back_if(|(last, _)| *last == commit);
        self.awaited.push_back((commit, self.staged));
        self.staged
    }

    fn check(&self) -> Result<(), StoreError> {
        match &self.failure {
            None => Ok(()),
            Some(cause) => {
                Err(StoreError::Failed { path: self.shared.path.clone(), cause: cause.clone() })
            }
        }
    }
}

/// Signals the lane's own completions. Register it edge-triggered, as mio does, and never read it.
impl AsFd for Store {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.wakeup.bell.as_fd()
    }
}

/// The slots of a new store with the id `store`.
pub(crate) fn empty_file(store: u64, label: Label) -> Vec<Buffer> {
    let start = Position { offset: 0, slots: [RING as Slot, SMALLEST_FILE / 2] };
    let mut file = vec![Buffer::ZERO; SMALLEST_FILE as usize];
    for commit in 0..RING as u64 {
        let head = Head { commit, label, ..Head::empty(store, start) };
        head.slots().into_iter().for_each(|slot| _ = head.encode(&mut file[slot as usize]));
    }
    file
}
