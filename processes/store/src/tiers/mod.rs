//! A server's storage: all on flash, or on a disk with a smaller flash cache in front.
//!
//! Each tier is a [`Store`]. Flash holds the shards' states and takes every record, so it alone
//! decides what is durable. A block on flash shadows the disk's, and leaves only once the disk has it.

mod aside;
mod backing;
mod checksums;
mod demotion;
mod disk;
mod health;
mod held;
mod pace;
mod pairing;
mod promotion;
mod purge;
mod share;
mod space;
mod view;

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::sync::Arc;

use onecopy_os::{durable, file_system, reserve};
use onecopy_server_rules::disk::{DiskBlocks, DiskRepair, Queueing, RecordId, Service, Synced};
use onecopy_server_rules::missed_keeps;
use onecopy_wire::inspect::PAGE;
use onecopy_wire::map::{ClusterMap, Volumes};
use onecopy_wire::{BlockAddr, ShardId, Time, Version};

use self::backing::Backing;
pub use self::health::Health;
use self::share::{Cache, Share};
use crate::device::FILE_NAME;
use crate::reads::Owner;
use crate::sync::thread;
use crate::{FinishedRead, Store, StoreError, StoreOptions, Upgrade, Watch};

/// The directory of the disk tier, inside a server's data directory.
pub const DISK_DIR: &str = "disk";

/// An empty file, which shows that the tiers have at some time forgotten blocks.
const SALVAGED: &str = "blocks.salvaged";

/// How a server's tiers behave.
#[derive(Clone, Copy, Debug, Default)]
pub struct TierOptions {
    /// The fast tier.
    pub flash: StoreOptions,
    /// The slow tier.
    pub disk: StoreOptions,
    /// How many blocks flash holds. Without a limit, none moves between the tiers until flash is full.
    pub flash_blocks: Option<usize>,
}

/// A lane's part of the flash store, and of the disk behind it if there is one.
pub struct Tiers {
    pub(crate) flash: Store,
    backing: Option<Box<Backing>>,
    health: Arc<Health>,
}

/// Call it while the stores still show that they have lost entries, which they do only once.
fn note_salvage(dir: &Path, has_lost: bool) -> Result<Arc<Health>, StoreError> {
    let path = dir.join(SALVAGED);
    let note = || {
        if has_lost {
            reserve::draw_on(dir, || durable::replace(&path, &[], 0o600))?;
        }
        path.try_exists()
    };
    note().map(|it| Health::new(it).into()).map_err(|cause| StoreError::Open { path, cause })
}

impl Tiers {
    /// Opens or creates the tiers in the existing directory `dir`. Blocks.
    pub fn open(dir: &Path, options: TierOptions) -> Result<Self, StoreError> {
        let path = dir.join(DISK_DIR);
        // An earlier release could not run again with only one of its tiers converted.
        Store::check_convertible(&path)?;
        let mut flash = Store::open(dir, options.flash)?;
        flash.note_barriers();
        let may_have_forgotten =
            flash.is_salvaged() && path.join(FILE_NAME).try_exists().unwrap_or(true);
        if options.flash_blocks.is_none() && !pairing::has_disk(&flash) && !may_have_forgotten {
            let health = note_salvage(dir, flash.is_salvaged())?;
            health.allow_for_lost_pages(flash.lost_pages);
            flash.clear_salvaged();
            return Ok(Self { health, ..Self::of(flash) });
        }
        durable::create_dirs(&path, 0o700)
            .map_err(|cause| StoreError::Open { path: path.clone(), cause })?;
        let disk = Store::open(&path, options.disk)?;
        let health = note_salvage(dir, pairing::has_lost(&flash, &disk))?;
        health.allow_for_lost_pages(flash.lost_pages + disk.lost_pages);
        let tiers = Self::pair(flash, disk, options).ok_or(StoreError::DiskBehindFlash { path })?;
        Ok(Self { health, ..tiers })
    }

    /// `None` if the disk is blank, and flash has dropped blocks for it.
    pub(crate) fn pair(mut flash: Store, mut disk: Store, options: TierOptions) -> Option<Self> {
        if !pairing::reconcile(&mut flash, &mut disk) {
            return None;
        }
        flash.keep_space();
        disk.read_heads_back();
        let backing = Backing::new(&flash, disk, Share::of(Cache::new(1)), options.flash_blocks);
        Some(Self { backing: Some(Box::new(backing)), ..Self::of(flash) })
    }

    /// With no disk behind it.
    pub(crate) fn of(flash: Store) -> Self {
        Self { flash, backing: None, health: Arc::default() }
    }

    /// Deals the shards to `count` lanes, before the first poll. Blocks.
    ///
    /// Each lane has record ids, tags, a deadline and descriptors of its own, and sees only its own
    /// shards. One that the disk has nothing of belongs to the lane that first stages a record for it.
    /// All must be polled until they are closed, since they take turns at the store's upkeep.
    pub fn into_lanes(
        self,
        count: usize,
        lane_of: impl Fn(ShardId) -> usize,
    ) -> Result<Vec<Self>, StoreError> {
        if count == 1 {
            return Ok(vec![self]);
        }
        let flashes = self.flash.into_lanes(count, &lane_of)?.into_iter();
        let lane = |flash, backing| Self { flash, backing, health: Arc::clone(&self.health) };
        let Some(backing) = self.backing else {
            return Ok(flashes.map(|flash| lane(flash, None)).collect());
        };
        let Backing { disk, limit, .. } = *backing;
        let (disks, cache) = (disk.into_lanes(count, &lane_of)?, Cache::new(count));
        let pair = |flash: Store, disk| {
            let backing = Backing::new(&flash, disk, Share::of(cache.clone()), limit);
            lane(flash, Some(Box::new(backing)))
        };
        Ok(thread::scope(|scope| {
            let threads = flashes.zip(disks).map(|(flash, disk)| scope.spawn(|| pair(flash, disk)));
            let threads = Vec::from_iter(threads).into_iter();
            threads.map(|it| it.join().expect("listing blocks does not panic")).collect()
        }))
    }

    /// Whether it holds a term or a volume that `map` has not reached, or has forgotten.
    pub fn is_ahead_of(&self, map: &ClusterMap) -> bool {
        self.last_volume() > Some(map.volumes.last_id)
            || map.shards.iter().any(|it| self.state(it.shard).is_ahead_of(it))
    }

    /// Stores the [`missed_keeps`] as missing. Call it before the first poll. Blocks.
    pub fn note_missed_folds(&mut self, known: &Volumes, current: &Volumes) {
        let mut count = 0;
        for shard in Vec::from_iter(self.shards()) {
            for (addr, version) in missed_keeps(self, shard, known, current) {
                let record_id = self.stage_missing(shard, addr, version);
                self.publish(record_id);
                count += 1;
            }
        }
        if count > 0 {
            tracing::warn!("{count} blocks are missing, as this disk missed a snapshot's deletion");
            self.flash.flush();
        }
    }

    /// See [`Store::poll`].
    pub fn poll(&mut self, now: Time) -> Result<(), StoreError> {
        self.flash.poll(now)?;
        self.backing.as_mut().map_or(Ok(()), |backing| backing.poll(&mut self.flash, now))
    }

    /// See [`Store::flushed`]. It is held back while flash is over its limit, which slows writers.
    pub fn synced(&self) -> Synced {
        let flushed = self.backing.as_ref().map_or(self.flash.flushed(), |it| it.acknowledged);
        Synced { flushed, durable: flushed.min(self.flash.durable()) }
    }

    /// See [`Self::synced`].
    pub fn durable(&self) -> RecordId {
        self.synced().durable
    }

    /// What each device has done, and what waits for it.
    pub fn queueing(&self) -> Queueing {
        let held_back = self.backing.as_ref().filter(|it| it.is_holding_back(&self.flash));
        let disk = self.backing.as_ref().map(|it| it.disk.reads.service(held_back.is_some()));
        // A disk that does not give its head back is not even asked for the blocks.
        let disk =
            disk.map(|it| Service { failed: it.failed + self.lowest().failed_read_backs(), ..it });
        let commits = self.backing.as_ref().map(|it| it.disk.commit_totals());
        Queueing {
            service: [self.flash.reads.service(false), disk.unwrap_or_default()],
            commits: [self.flash.commit_totals(), commits.unwrap_or_default()],
            holds_back: held_back.is_some(),
            loses_writes: self.flash.loses_writes(),
            awaits_space: self.flash.awaits_space()
                || held_back.is_some_and(|it| it.disk.awaits_space()),
        }
    }

    /// Those that are kept of a block, the newest first.
    pub fn replaced_versions(&self, shard: ShardId, addr: BlockAddr) -> Vec<Version> {
        let below = self.backing.as_ref().map(|it| it.disk.place(shard, addr).version);
        let kept = self.flash.replaced_versions(shard, addr).chain(below);
        let kept = kept.filter(|&version| self.replaced(shard, addr, version).is_some());
        BTreeSet::from_iter(kept).into_iter().rev().take(PAGE).collect()
    }

    /// Starts to read whatever bytes a block has, even under a missing version or in dispute: those on flash,
    /// or else the disk's. If `wanted` is kept only as a replaced version, it reads that instead, and
    /// the highest version stands for the newest such. It changes nothing. See [`FinishedRead::kept`].
    pub fn read_kept(&mut self, shard: ShardId, addr: BlockAddr, wanted: Version, tag: u64) {
        let newest = || self.replaced_versions(shard, addr).first().copied();
        let wanted = (wanted == Version(u64::MAX)).then(newest).flatten().unwrap_or(wanted);
        let place = self.flash.place(shard, addr);
        let is_gone = place.version != wanted || place.is_missing();
        let is_replaced = is_gone && self.replaced(shard, addr, wanted).is_some();
        match &mut self.backing {
            _ if !is_replaced => self.flash.read_for(Owner::Operator, shard, addr, tag),
            Some(backing) if self.flash.replaced(shard, addr, wanted).is_none() => {
                backing.disk.read_for(Owner::Operator, shard, addr, tag);
            }
            _ => self.flash.read_replaced_for(Owner::Operator, shard, (addr, wanted), tag),
        }
    }

    /// See [`Store::next_read`].
    pub fn next_read(&mut self, now: Time) -> Option<FinishedRead> {
        match &mut self.backing {
            Some(backing) => backing.next_read(&mut self.flash, now),
            None => self.flash.next_read(now),
        }
    }

    /// See [`Store::recycle`].
    pub fn recycle(&mut self, read: FinishedRead) {
        self.flash.recycle(read);
    }

    /// See [`Store::poll_reads`].
    pub fn poll_reads(&mut self, now: Time) {
        self.flash.poll_reads(now);
        self.backing.iter_mut().for_each(|backing| backing.disk.poll_reads(now));
    }

    /// See [`Store::read_deadline`].
    pub fn read_deadline(&self) -> Option<Time> {
        self.stores().filter_map(Store::read_deadline).min()
    }

    /// See [`Store::deadline`].
    pub fn deadline(&self) -> Option<Time> {
        let Some(backing) = &self.backing else { return self.flash.deadline() };
        self.flash.deadline().into_iter().chain(backing.deadline(&self.flash)).min()
    }

    /// Each tier's signal of completions. See [`Store::as_fd`].
    pub fn descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.stores().map(Store::as_fd)
    }

    /// Has `wake` called, from any thread, in place of most rings of the descriptors. That saves a
    /// system call if the lane is awake.
    pub fn wake_with(&self, wake: impl Fn() + Clone + Send + Sync + 'static) {
        self.stores().for_each(|store| store.wake_with(wake.clone()));
    }

    /// One for each tier. Call it once, before the first poll. Blocks.
    pub fn watches(&self) -> Vec<Watch> {
        self.stores().map(Store::watch).collect()
    }

    /// Until that is used, it stores only what version 6 recovers.
    pub fn upgrade(&self) -> Upgrade {
        Upgrade(self.stores().map(|it| Arc::downgrade(&it.shared)).collect())
    }

    /// Gives a little of flash's reserve to the files beside it. Call it before the first poll. Blocks.
    pub fn make_room_beside(&self) {
        self.flash.make_room_beside();
    }

    /// Whether opening it has met damaged bookkeeping, or tiers that do not match. Blocks beside
    /// that may be damaged too. Ask before it is dealt to lanes.
    pub fn has_found_damage(&self) -> bool {
        self.stores().any(|it| it.has_found_damage)
    }

    /// Shared by all lanes.
    pub fn health(&self) -> Arc<Health> {
        Arc::clone(&self.health)
    }

    /// Has a suspect disk trusted again once it has been reread. Says whether it was suspect.
    pub fn clear_suspect(&mut self) -> bool {
        let was_suspect = self.health.clear_suspect();
        if was_suspect {
            self.set_needs_rereading(true);
        }
        was_suspect
    }

    /// The file system of a tier that is in memory, or else flash's.
    pub fn device_kind(&self) -> &'static str {
        let in_memory = self.stores().map(Store::device_kind).find(|it| file_system::is_memory(it));
        in_memory.unwrap_or(self.flash.device_kind())
    }

    /// How many callers' reads have gone to the disk.
    pub fn disk_reads(&self) -> u64 {
        self.backing.as_ref().map_or(0, |backing| backing.promotions.misses)
    }

    /// See [`Store::bookkeeping_repairs`].
    pub fn bookkeeping_repairs(&self) -> u64 {
        self.stores().map(Store::bookkeeping_repairs).sum()
    }

    /// See [`Store::close`].
    pub fn close(mut self) -> Result<(), StoreError> {
        // As after a crash, the next start must find that damage before the disk counts as sound.
        if self.stores().any(|it| it.has_unstored_flaw) {
            self.set_needs_rereading(true);
            self.health.outdate_passes_before(u32::MAX);
        }
        self.flash.close()?;
        self.backing.map_or(Ok(()), |backing| backing.disk.close())
    }

    fn stores(&self) -> impl Iterator<Item = &Store> {
        [&self.flash].into_iter().chain(self.backing.as_ref().map(|backing| &backing.disk))
    }
}
