//! The disk behind a flash cache, and the list of what that cache holds.

use std::collections::{BTreeMap, VecDeque};

use onecopy_protocol::disk::{Disk, Ticket};
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, Content, ShardId, Time, Version};
use rustc_hash::FxHashMap;

use super::demotion::{DEMOTION_TAG, Round};
use super::promotion::Promotions;
use super::purge::Purge;
use super::view::{ERASED, Shadows};
use crate::{FinishedRead, Store, StoreError};

/// A block on flash.
pub struct Resident {
    pub shard: ShardId,
    /// Records that are staged for it. It stays until they are published.
    pub unpublished: u16,
    /// The disk holds the same, intact.
    pub is_clean: bool,
    /// It was used since it last came up for demotion.
    pub is_referenced: bool,
}

pub struct Backing {
    pub disk: Store,
    pub capacity: usize,
    /// A tree, as a hash table of this size would stall the server for seconds when it grows.
    pub residents: BTreeMap<BlockAddr, Resident>,
    /// The residents, the next to be demoted first.
    pub clock: VecDeque<BlockAddr>,
    /// Those that came as discards, and go before all others, the last first.
    pub discards: Vec<BlockAddr>,
    pub shadows: Shadows,
    pub round: Option<Round>,
    pub promotions: Promotions,
    pub purge: Purge,
    pub unpublished: FxHashMap<Ticket, BlockAddr>,
    /// The callers' records that have not been reported durable.
    unacknowledged: VecDeque<Ticket>,
    pub acknowledged: Ticket,
    /// While flash is over its limit, a record is acknowledged for each block that leaves.
    pub credit: usize,
}

impl Backing {
    pub fn new(flash: &Store, disk: Store, capacity: usize) -> Self {
        let mut backing = Self {
            disk,
            capacity,
            residents: BTreeMap::new(),
            clock: VecDeque::new(),
            discards: Vec::new(),
            shadows: Shadows::default(),
            round: None,
            promotions: Promotions::default(),
            purge: Purge::default(),
            unpublished: FxHashMap::default(),
            unacknowledged: VecDeque::new(),
            acknowledged: Ticket::default(),
            credit: 0,
        };
        for (shard, addr) in flash.blocks() {
            backing.admit(shard, addr, flash.has_bytes(shard, addr));
            backing.shadows.toggle(flash, &backing.disk, shard, addr);
        }
        backing
    }

    pub fn is_over_limit(&self) -> bool {
        self.residents.len() > self.capacity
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

    pub fn stage(&mut self, flash: &mut Store, shard: ShardId, record: &Record<'_>) -> Ticket {
        let ticket = match *record {
            Record::Copy { addr, version: Version::ZERO, .. } => {
                flash.stage(shard, &Record::Copy { addr, version: ERASED, content: None })
            }
            _ => flash.stage(shard, record),
        };
        if let Record::Write { addr, content, .. } | Record::Copy { addr, content, .. } = *record {
            let was_resident = self.residents.contains_key(&addr);
            let resident = self.admit(shard, addr, content.is_some());
            (resident.is_clean, resident.is_referenced) = (false, was_resident);
            resident.unpublished += 1;
            self.unpublished.insert(ticket, addr);
        }
        self.unacknowledged.push_back(ticket);
        ticket
    }

    pub fn publish(&mut self, flash: &mut Store, ticket: Ticket) {
        let Some(addr) = self.unpublished.remove(&ticket) else { return };
        let resident = self.residents.get_mut(&addr).expect("a staged block stays on flash");
        resident.unpublished -= 1;
        let shard = resident.shard;
        self.shadows.toggle(flash, &self.disk, shard, addr);
        flash.publish(ticket);
        self.purge.may_find_discards |= !flash.has_bytes(shard, addr);
        self.shadows.toggle(flash, &self.disk, shard, addr);
    }

    pub fn poll(&mut self, flash: &mut Store, now: Time) -> Result<(), StoreError> {
        self.read_favoured();
        self.disk.poll(now)?;
        self.purge_some(flash);
        self.demote(flash, now);
        while self.may_acknowledge(flash) {
            self.acknowledged = self.unacknowledged.pop_front().expect("one is durable");
            self.credit = self.credit.saturating_sub(1);
        }
        Ok(())
    }

    pub fn deadline(&self, flash: &Store) -> Option<Time> {
        let has_work = self.can_demote(flash)
            || self.purge.is_running()
            || self.must_seek_discards(flash)
            || self.may_acknowledge(flash)
            || self.can_read_favoured();
        if has_work { Some(Time::ZERO) } else { self.disk.deadline() }
    }

    pub fn next_read(&mut self, flash: &mut Store, now: Time) -> Option<FinishedRead> {
        while let Some(read) = flash.next_read(now) {
            if read.tag < DEMOTION_TAG {
                return Some(read);
            }
            self.copy_down(flash, &read);
            flash.recycle(read);
        }
        while let Some(mut read) = self.disk.next_read(now) {
            if let Some(tag) = self.promote(flash, &read) {
                read.tag = tag;
                return Some(read);
            }
            self.disk.recycle(read);
        }
        None
    }

    /// A full disk sets no pace: writes are refused then, and discards must get through.
    fn may_acknowledge(&self, flash: &Store) -> bool {
        self.unacknowledged.front().is_some_and(|&ticket| ticket <= flash.durable())
            && (self.credit > 0 || !self.is_over_limit() || self.disk.is_full())
    }
}

/// Sets a block in one tier, at once.
pub fn put(
    tier: &mut Store,
    shard: ShardId,
    addr: BlockAddr,
    version: Version,
    content: Option<Content<'_>>,
) {
    let ticket = tier.stage(shard, &Record::Copy { addr, version, content });
    tier.publish(ticket);
}
