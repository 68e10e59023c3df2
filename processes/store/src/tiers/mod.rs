//! A server's storage: all on flash, or on a disk with a smaller flash cache in front.
//!
//! Each tier is a [`Store`]. Flash holds the shards' states and takes every record, so it alone
//! decides what is durable. A block on flash shadows the disk's, and leaves only once the disk has it.

mod backing;
mod demotion;
mod pairing;
mod promotion;
mod purge;
mod share;
mod view;

use std::ops::RangeInclusive;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::thread;

use onecopy_os::durable;
use onecopy_server_rules::disk::{Condition, Disk, Flaw, Intact, ShardState, Stored, Ticket, Torn};
use onecopy_wire::inspect::Damage;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, Checksum, Content, ShardId, Time, Version, VolumeId};

use self::backing::Backing;
use self::share::{Cache, Share};
use crate::device::FILE_NAME;
use crate::format::Place;
use crate::reads::Owner;
use crate::store::Amendment;
use crate::{FinishedRead, Store, StoreError, StoreOptions};

/// The directory of the disk tier, inside a server's data directory.
pub const DISK_DIR: &str = "disk";

/// How a server's tiers behave.
#[derive(Clone, Copy, Debug, Default)]
pub struct TierOptions {
    /// The fast tier.
    pub flash: StoreOptions,
    /// The slow tier.
    pub disk: StoreOptions,
    /// How many blocks flash holds. Without a limit, none moves to the disk.
    pub flash_blocks: Option<usize>,
}

/// A lane's part of the flash store, and of the disk behind it if there is one.
pub struct Tiers {
    pub(crate) flash: Store,
    backing: Option<Box<Backing>>,
}

impl Tiers {
    /// Opens or creates the tiers in the existing directory `dir`. Blocks.
    pub fn open(dir: &Path, options: TierOptions) -> Result<Self, StoreError> {
        let mut flash = Store::open(dir, options.flash)?;
        let path = dir.join(DISK_DIR);
        let may_have_forgotten = flash.is_salvaged() && path.join(FILE_NAME).exists();
        if options.flash_blocks.is_none() && !pairing::has_disk(&flash) && !may_have_forgotten {
            flash.clear_salvaged();
            return Ok(Self::of(flash));
        }
        durable::create_dirs(&path, 0o700)
            .map_err(|cause| StoreError::Open { path: path.clone(), cause })?;
        let mut disk = Store::open(&path, options.disk)?;
        if !pairing::reconcile(&mut flash, &mut disk) {
            return Err(StoreError::DiskBehindFlash { path });
        }
        flash.keep_space();
        let capacity = options.flash_blocks.unwrap_or(usize::MAX);
        let backing = Backing::new(
            &flash,
            disk,
            Share::of(Cache::new(1)),
            capacity,
            options.disk.scrub_period,
        );
        Ok(Self { flash, backing: Some(Box::new(backing)) })
    }

    /// With no disk behind it.
    pub(crate) fn of(flash: Store) -> Self {
        Self { flash, backing: None }
    }

    /// Deals the shards to `count` lanes, before the first poll. Blocks.
    ///
    /// Each lane has tickets, tags, a deadline and descriptors of its own, and sees only its own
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
        let Some(backing) = self.backing else {
            return Ok(flashes.map(Self::of).collect());
        };
        let (disk, capacity, scrub_period) = backing.into_parts();
        let (disks, cache) = (disk.into_lanes(count, &lane_of)?, Cache::new(count));
        let pair = |flash: Store, disk| {
            let backing =
                Backing::new(&flash, disk, Share::of(cache.clone()), capacity, scrub_period);
            Self { flash, backing: Some(Box::new(backing)) }
        };
        Ok(thread::scope(|scope| {
            let threads = flashes.zip(disks).map(|(flash, disk)| scope.spawn(|| pair(flash, disk)));
            let threads = Vec::from_iter(threads).into_iter();
            threads.map(|it| it.join().expect("listing blocks does not panic")).collect()
        }))
    }

    /// Whether it holds a term or a volume that `map` has not reached, or has forgotten.
    pub fn is_ahead_of(&self, map: &ClusterMap) -> bool {
        let below = self.backing.as_ref().and_then(|backing| backing.disk.last_volume());
        self.flash.last_volume().max(below) > Some(map.volumes.last_id)
            || map.shards.iter().any(|it| self.state(it.shard).is_ahead_of(it))
    }

    /// See [`Store::poll`].
    pub fn poll(&mut self, now: Time) -> Result<(), StoreError> {
        self.flash.poll(now)?;
        self.backing.as_mut().map_or(Ok(()), |backing| backing.poll(&mut self.flash, now))
    }

    /// See [`Store::durable`]. It is held back while flash is over its limit, which slows writers.
    pub fn durable(&self) -> Ticket {
        self.backing.as_ref().map_or(self.flash.durable(), |backing| backing.acknowledged)
    }

    /// Starts to read whatever bytes a block has, even under a hole or in dispute: those on flash,
    /// or else the disk's. It changes nothing. See [`FinishedRead::kept`].
    pub fn read_kept(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        self.flash.read_for(Owner::Operator, shard, addr, tag);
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

    /// See [`Store::deadline`].
    pub fn deadline(&self) -> Option<Time> {
        let below = self.backing.as_ref().and_then(|backing| backing.deadline(&self.flash));
        self.flash.deadline().into_iter().chain(below).min()
    }

    /// Each tier's signal of completions. See [`Store::as_fd`].
    pub fn descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let below = self.backing.as_ref().map(|backing| backing.disk.as_fd());
        [self.flash.as_fd()].into_iter().chain(below)
    }

    /// The flash tier's file system.
    pub fn device_kind(&self) -> &'static str {
        self.flash.device_kind()
    }

    /// How many callers' reads have gone to the disk.
    pub fn disk_reads(&self) -> u64 {
        self.backing.as_ref().map_or(0, |backing| backing.promotions.misses)
    }

    /// See [`Store::bookkeeping_repairs`].
    pub fn bookkeeping_repairs(&self) -> u64 {
        let below = self.backing.as_ref().map_or(0, |it| it.disk.bookkeeping_repairs());
        self.flash.bookkeeping_repairs() + below
    }

    /// See [`Store::close`].
    pub fn close(self) -> Result<(), StoreError> {
        self.flash.close()?;
        self.backing.map_or(Ok(()), |backing| backing.disk.close())
    }

    fn place(&self, shard: ShardId, addr: BlockAddr) -> Place {
        match &self.backing {
            Some(backing) => backing.view(&self.flash).place(shard, addr),
            None => self.flash.place(shard, addr),
        }
    }

    fn amend(&mut self, shard: ShardId, addr: BlockAddr, amendment: Amendment) {
        match &mut self.backing {
            Some(backing) => backing.amend(&mut self.flash, shard, addr, amendment),
            None => self.flash.amend(shard, addr, amendment),
        }
    }
}

impl Disk for Tiers {
    fn take_in(&mut self, content: Content<'_>) -> Option<Intact> {
        self.flash.take_in(content)
    }

    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket {
        match &mut self.backing {
            Some(backing) => backing.stage(&mut self.flash, shard, record),
            None => self.flash.stage(shard, record),
        }
    }

    fn publish(&mut self, ticket: Ticket) {
        match &mut self.backing {
            Some(backing) => backing.publish(&mut self.flash, ticket),
            None => self.flash.publish(ticket),
        }
    }

    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        match &mut self.backing {
            Some(backing) => backing.read(&mut self.flash, shard, addr, tag),
            None => self.flash.read(shard, addr, tag),
        }
    }

    fn note_committed(&mut self, shard: ShardId, versions: RangeInclusive<Version>) {
        self.flash.note_committed(shard, versions);
    }

    fn replaced(&self, shard: ShardId, addr: BlockAddr, version: Version) -> Option<Condition> {
        let below = || {
            let place = self.backing.as_ref()?.disk.place(shard, addr);
            let is_shadowed = !self.flash.place(shard, addr).is_unwritten();
            let is_kept =
                version != Version::ZERO && place.version == version && !place.is_barred();
            (is_shadowed && is_kept).then(|| place.condition())
        };
        self.flash.replaced(shard, addr, version).or_else(below)
    }

    fn read_replaced(&mut self, shard: ShardId, addr: BlockAddr, version: Version, tag: u64) {
        match &mut self.backing {
            Some(backing) if self.flash.replaced(shard, addr, version).is_none() => {
                backing.read_shadowed(shard, addr, tag);
            }
            _ => self.flash.read_replaced(shard, addr, version, tag),
        }
    }

    fn probe(&mut self, tag: u64) {
        // The disk behind flash holds most blocks, so it is the one to doubt.
        self.backing.as_mut().map_or(&mut self.flash, |backing| &mut backing.disk).probe(tag);
    }

    fn state(&self, shard: ShardId) -> &ShardState {
        self.flash.state(shard)
    }

    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version {
        self.place(shard, addr).version
    }

    fn digests(&self, shard: ShardId) -> Vec<u64> {
        match &self.backing {
            Some(backing) => backing.shadows.digests(&backing.disk, shard),
            None => self.flash.index().digests(shard),
        }
    }

    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored> {
        match &self.backing {
            Some(backing) => backing.view(&self.flash).list(shard, region, from, limit),
            None => self.flash.list(shard, region, from, limit),
        }
    }

    fn stage_hole(&mut self, shard: ShardId, addr: BlockAddr, version: Version) -> Ticket {
        let ticket = self.flash.stage_hole(shard, addr, version);
        if let Some(backing) = &mut self.backing {
            backing.note_staged(ticket, Some((shard, addr, false)));
        }
        ticket
    }

    fn condition(&self, shard: ShardId, addr: BlockAddr) -> Condition {
        self.place(shard, addr).condition()
    }

    fn set_flaw(&mut self, shard: ShardId, addr: BlockAddr, flaw: Option<Flaw>) {
        self.amend(shard, addr, Amendment::Flaw(flaw));
    }

    fn confirm(&mut self, shard: ShardId, addr: BlockAddr, checksum: Checksum) {
        self.amend(shard, addr, Amendment::Confirm(checksum));
    }

    fn owed(&self, shard: ShardId, after: Option<BlockAddr>, limit: usize) -> Vec<BlockAddr> {
        match &self.backing {
            Some(backing) => backing.view(&self.flash).owed(shard, after, limit),
            None => self.flash.index().owed(shard, after).take(limit).collect(),
        }
    }

    fn damage(&self, shard: ShardId) -> Damage {
        match &self.backing {
            Some(backing) => backing.shadows.tally(&backing.disk, shard).into(),
            None => self.flash.index().tally(shard).into(),
        }
    }

    fn torn(&self, shard: ShardId) -> Vec<Torn> {
        match &self.backing {
            Some(backing) => backing.torn.get(&shard).cloned().unwrap_or_default(),
            None => self.flash.torn().iter().filter(|it| it.0 == shard).map(|it| it.1).collect(),
        }
    }

    fn needs_rereading(&self) -> bool {
        self.flash.needs_rereading()
    }

    fn set_needs_rereading(&mut self, is_needed: bool) {
        self.flash.set_needs_rereading(is_needed);
    }

    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        if let Some(backing) = &mut self.backing {
            backing.drop_volumes(&self.flash, is_deleted);
        }
        self.flash.drop_volumes(is_deleted);
    }

    fn is_full(&self) -> bool {
        self.flash.is_full() || self.backing.as_ref().is_some_and(|it| it.disk.is_full())
    }

    fn has_room(&self) -> bool {
        self.flash.has_room()
    }

    fn take_favoured(&mut self) -> Vec<BlockAddr> {
        let favoured = self.backing.as_mut().map(|it| std::mem::take(&mut it.promotions.favoured));
        favoured.unwrap_or_default()
    }

    fn favour(&mut self, shard: ShardId, addr: BlockAddr) {
        if let Some(backing) = &mut self.backing {
            backing.favour(shard, addr);
        }
    }
}
