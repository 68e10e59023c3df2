//! The disk behind a flash cache, and the list of what that cache holds.

use std::collections::{BTreeMap, VecDeque};

use onecopy_server_rules::disk::{Loaded, RecordId, Torn};
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, ShardId, Time, Version};
use rustc_hash::FxHashMap;

use super::demotion::Round;
use super::held::KeptOnFlash;
use super::pace::Look;
use super::promotion::Promotions;
use super::purge::Purge;
use super::share::Share;
use super::view::{Shadow, Shadows, View};
use crate::reads::{Owner, Request};
use crate::store::{Amendment, Filling};
use crate::{FinishedRead, Store, StoreError};

/// A block on flash. One that is damaged and has bytes there is not listed, as it must stay.
pub struct Resident {
    pub shard: ShardId,
    /// Records that are staged for it. It stays until they are published.
    pub unpublished: u16,
    /// The disk was given the same, or gave it. It is still read from there before it leaves.
    pub is_clean: bool,
    /// It was used since it last came up for demotion.
    pub is_referenced: bool,
}

pub struct Backing {
    pub disk: Store,
    /// How many blocks flash may hold, for all lanes together.
    pub limit: Option<usize>,
    /// That, or fewer than it has while its file system is full.
    pub capacity: usize,
    pub share: Share,
    /// A tree, as a hash table of this size would stall the server for seconds when it grows.
    pub residents: BTreeMap<BlockAddr, Resident>,
    /// The residents, the next to be demoted first.
    pub clock: VecDeque<BlockAddr>,
    /// Those that came as discards, and go before all others, the last first.
    pub discards: Vec<BlockAddr>,
    pub held: KeptOnFlash,
    pub shadows: Shadows,
    /// As flash found them, but a block that was new to flash replaced the disk's.
    pub torn: BTreeMap<ShardId, Vec<Torn>>,
    pub round: Option<Round>,
    /// No round begins before this, as the disk gave nothing of the last one back.
    pub next_round: Option<Time>,
    pub promotions: Promotions,
    pub purge: Purge,
    pub unpublished: FxHashMap<RecordId, BlockAddr>,
    /// The callers' records that have not been reported durable.
    unacknowledged: VecDeque<RecordId>,
    pub acknowledged: RecordId,
    /// While flash is over its limit, a record is acknowledged for each block that leaves.
    pub credit: usize,
    pub look: Option<Look>,
    /// Those that reached no caller, and that the lane has yet to count.
    pub failed_reads: u64,
}

impl Resident {
    /// Whether the disk's version of the block must stay, as it may be needed again.
    pub fn is_undecided(&self, flash: &Store, addr: BlockAddr) -> bool {
        self.unpublished > 0 || flash.is_undecided(self.shard, addr)
    }
}

impl Backing {
    pub fn new(flash: &Store, disk: Store, share: Share, limit: Option<usize>) -> Self {
        let mut backing = Self {
            disk,
            limit,
            capacity: limit.unwrap_or(usize::MAX),
            share,
            residents: BTreeMap::new(),
            clock: VecDeque::new(),
            discards: Vec::new(),
            held: KeptOnFlash::of(flash),
            shadows: Shadows::default(),
            torn: BTreeMap::new(),
            round: None,
            next_round: None,
            promotions: Promotions::default(),
            purge: Purge::default(),
            unpublished: FxHashMap::default(),
            unacknowledged: VecDeque::new(),
            acknowledged: RecordId::default(),
            credit: 0,
            look: None,
            failed_reads: 0,
        };
        for (shard, addr, place) in flash.index().blocks() {
            if !backing.held.keep(shard, addr) {
                backing.admit(shard, addr, place.slot().is_some());
            }
            let shadow = Shadow::of(backing.view(flash), shard, addr);
            backing.shadows.change(shard, addr, Shadow::default(), shadow);
        }
        for &(shard, mut torn) in flash.torn() {
            if torn.replaced == Version::ZERO {
                torn.replaced = backing.disk.place(shard, torn.addr).version;
            }
            backing.torn.entry(shard).or_default().push(torn);
        }
        backing.share.count(backing.residents.len());
        backing
    }

    pub fn view<'a>(&'a self, flash: &'a Store) -> View<'a> {
        View { flash, disk: &self.disk }
    }

    /// Lets `work` change one block on flash, on the disk, or both.
    pub fn change(
        &mut self,
        flash: &mut Store,
        (shard, addr): (ShardId, BlockAddr),
        work: impl FnOnce(&mut Store, &mut Store),
    ) {
        let before = Shadow::of(self.view(flash), shard, addr);
        work(flash, &mut self.disk);
        let after = Shadow::of(self.view(flash), shard, addr);
        self.shadows.change(shard, addr, before, after);
    }

    /// Whether a caller's record has yet to be reported durable.
    pub fn is_awaited(&self) -> bool {
        !self.unacknowledged.is_empty()
    }

    /// The blocks on flash, of all lanes.
    pub fn occupancy(&self) -> usize {
        self.residents.len() + self.share.others
    }

    /// An undecided block can leave only after it is acknowledged. So where most are, waiting for room
    /// would let one write through in each round, and the disk would pass for one that is slow.
    pub fn is_over_limit(&self, flash: &Store) -> bool {
        let undecided = self.unpublished.len() + flash.replaced_count();
        self.occupancy() > self.capacity && self.residents.len() > 2 * undecided
    }

    /// The block's entry, which counts as dirty if it is new. A discard is the first to leave, since
    /// it frees the disk's space only once it gets there.
    pub fn admit(&mut self, shard: ShardId, addr: BlockAddr, has_bytes: bool) -> &mut Resident {
        self.residents.entry(addr).or_insert_with(|| {
            match has_bytes {
                true => self.clock.push_back(addr),
                false => self.discards.push(addr),
            }
            Resident { shard, unpublished: 0, is_clean: false, is_referenced: false }
        })
    }

    pub fn stage(&mut self, flash: &mut Store, shard: ShardId, record: &Record<'_>) -> RecordId {
        self.note_change(flash, shard, Some(record));
        let record_id = match *record {
            Record::Copy { addr, version: Version::ZERO, .. } => {
                flash.stage_block(shard, (addr, Version::ZERO), Filling::Erased, None, false)
            }
            _ => flash.stage(shard, record),
        };
        let block = match *record {
            Record::Write { addr, content, .. } | Record::Copy { addr, content, .. } => {
                Some((shard, addr, content.is_some()))
            }
            Record::Lost { addr, .. } => Some((shard, addr, false)),
            Record::State { .. } => None,
        };
        self.note_staged(record_id, block);
        record_id
    }

    /// Notes a caller's record, with its block and whether that has bytes.
    pub fn note_staged(&mut self, record_id: RecordId, block: Option<(ShardId, BlockAddr, bool)>) {
        if let Some((shard, addr, has_bytes)) = block {
            let was_resident = self.residents.contains_key(&addr);
            let resident = self.admit(shard, addr, has_bytes);
            (resident.is_clean, resident.is_referenced) = (false, was_resident);
            resident.unpublished += 1;
            self.unpublished.insert(record_id, addr);
        }
        self.unacknowledged.push_back(record_id);
    }

    pub fn publish(&mut self, flash: &mut Store, record_id: RecordId) {
        let Some(addr) = self.unpublished.remove(&record_id) else { return };
        let resident = self.residents.get_mut(&addr).expect("a staged block stays on flash");
        resident.unpublished -= 1;
        let shard = resident.shard;
        self.change(flash, (shard, addr), |flash, _| flash.publish(record_id));
        self.purge.may_find_discards |= flash.place(shard, addr).slot().is_none();
    }

    pub fn amend(&mut self, flash: &mut Store, shard: ShardId, addr: BlockAddr, change: Amendment) {
        let place = flash.place(shard, addr);
        if place.is_unwritten() {
            return self.disk.amend(shard, addr, change);
        }
        self.change(flash, (shard, addr), |flash, _| flash.amend(shard, addr, change));
        if flash.place(shard, addr) != place
            && (self.residents.contains_key(&addr) || !self.held.keep(shard, addr))
        {
            self.admit(shard, addr, place.slot().is_some()).is_clean = false;
        }
    }

    pub fn poll(&mut self, flash: &mut Store, now: Time) -> Result<(), StoreError> {
        self.share.count(self.residents.len());
        let fitting = flash.is_full().then(|| self.occupancy().saturating_sub(1));
        self.capacity = self.limit.into_iter().chain(fitting).min().unwrap_or(usize::MAX);
        self.read_favoured();
        self.disk.poll(now)?;
        self.purge.may_find_discards |= flash.take_has_released();
        self.purge_some(flash);
        self.admit_released(flash);
        self.next_round.take_if(|time| *time <= now);
        self.demote(flash, now);
        self.keep_pace(flash, now);
        self.share.count(self.residents.len());
        while self.may_acknowledge(flash) {
            self.acknowledged = self.unacknowledged.pop_front().expect("one is durable");
            self.credit = self.credit.saturating_sub(1);
        }
        Ok(())
    }

    pub fn deadline(&self, flash: &Store) -> Option<Time> {
        let has_work = self.can_demote(flash)
            || self.purge.is_running()
            || self.held.is_releasing()
            || self.must_seek_discards(flash)
            || self.may_acknowledge(flash)
            || self.can_read_favoured();
        let look = self.look.map(|it| it.next_at);
        let times = [has_work.then_some(Time::ZERO), self.next_round, look, self.disk.deadline()];
        times.into_iter().flatten().min()
    }

    pub fn next_read(&mut self, flash: &mut Store, now: Time) -> Option<FinishedRead> {
        while let Some(read) = flash.next_read(now) {
            match read.request.owner {
                Owner::Caller if !self.falls_through(&read) => return Some(read),
                Owner::Caller => {}
                Owner::Probe | Owner::Spare => return Some(read),
                Owner::Operator if !may_be_kept_below(&read) => return Some(read),
                Owner::Operator => {
                    let Request { owner, shard, addr, .. } = read.request;
                    self.disk.read_for(owner, shard, addr, read.tag);
                }
                Owner::Demotion => self.copy_down(flash, &read),
            }
            self.count_if_failed(&read);
            flash.recycle(read);
        }
        while let Some(mut read) = self.disk.next_read(now) {
            self.share.note_disk_read();
            if matches!(read.request.owner, Owner::Operator | Owner::Probe) {
                return Some(read);
            }
            if read.request.owner == Owner::Demotion {
                self.note_read_back(flash, &read);
            } else if let Some(tag) = self.promote(flash, &read) {
                read.tag = tag;
                return Some(read);
            }
            self.count_if_failed(&read);
            self.disk.recycle(read);
        }
        None
    }

    /// A block that is known to be damaged has been counted.
    fn count_if_failed(&mut self, read: &FinishedRead) {
        self.failed_reads += u64::from(read.has_failed() && read.request.place.flaw.is_none());
    }

    /// Whether the oldest record that has yet to be reported is flushed on flash.
    pub fn is_holding_back(&self, flash: &Store) -> bool {
        self.unacknowledged.front().is_some_and(|&record_id| record_id <= flash.flushed())
    }

    /// A full disk sets no pace: writes are refused then, and discards must get through.
    fn may_acknowledge(&self, flash: &Store) -> bool {
        self.is_holding_back(flash)
            && (self.credit > 0 || !self.is_over_limit(flash) || self.disk.is_full())
    }
}

/// Whether flash gave no bytes, and not because the block was discarded or erased. An error may
/// pass, so no older bytes may hide it.
fn may_be_kept_below(read: &FinishedRead) -> bool {
    read.request.place.is_unwritten() || matches!(read.loaded(), Loaded::Damaged)
}
