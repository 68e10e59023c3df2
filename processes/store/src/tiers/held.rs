//! Holds a shard's blocks on flash while the disk behind it may be the wrong one.
//!
//! A disk that has lost its cache looks like an older one that was mounted by mistake. Flash may have
//! the only copies of some blocks, so none moves between the tiers until its shard is resynced.

use std::collections::BTreeMap;

use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, ShardId};

use super::backing::Backing;
use crate::Store;
use crate::format::Stamp;
use crate::format::StampKind::{self, ReachedFor, RoundFor};

/// How many released blocks are listed in a turn.
const STEP: usize = 256;

/// The blocks on flash that are not among the residents.
#[derive(Default)]
pub struct KeptOnFlash {
    by_shard: BTreeMap<ShardId, Vec<BlockAddr>>,
    released: Vec<(ShardId, Vec<BlockAddr>)>,
}

impl KeptOnFlash {
    pub fn of(flash: &Store) -> Self {
        let is_held = |shard: &ShardId| flash.stamp(ReachedFor(shard.0)) != Stamp::default();
        let by_shard = flash.shards().filter(is_held).map(|shard| (shard, Vec::new())).collect();
        Self { by_shard, released: Vec::new() }
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.by_shard.contains_key(&shard)
    }

    /// Says whether the block's shard is held.
    pub fn keep(&mut self, shard: ShardId, addr: BlockAddr) -> bool {
        self.by_shard.get_mut(&shard).map(|blocks| blocks.push(addr)).is_some()
    }

    pub fn is_releasing(&self) -> bool {
        !self.released.is_empty()
    }
}

impl Backing {
    /// Call it before a record is staged, or a missing version. A resync begins with a state record.
    pub fn note_change(&mut self, flash: &mut Store, shard: ShardId, record: Option<&Record<'_>>) {
        if !self.held.has(shard) || record.is_some_and(|it| only_notes_loss(flash, shard, it)) {
            return;
        }
        note_changed(flash, shard);
        if let Some(Record::State { .. }) = record {
            release(flash, shard);
            self.held.released.extend(self.held.by_shard.remove_entry(&shard));
        }
    }

    pub fn admit_released(&mut self, flash: &Store) {
        let Some((shard, mut blocks)) = self.held.released.pop() else { return };
        for addr in blocks.drain(blocks.len().saturating_sub(STEP)..) {
            let place = flash.place(shard, addr);
            if !place.is_unwritten() {
                self.admit(shard, addr, place.slot().is_some());
            }
        }
        self.held.released.extend((!blocks.is_empty()).then_some((shard, blocks)));
    }
}

/// Such a state record begins no resync, and is as true with the right disk.
fn only_notes_loss(flash: &Store, shard: ShardId, record: &Record<'_>) -> bool {
    let Record::State { receipts: Some(noted), .. } = record else { return false };
    let state = flash.state(shard);
    let mut receipts = state.receipts.clone();
    receipts.gaps.lost = noted.gaps.lost;
    noted.gaps.lost > state.receipts.gaps.lost && *record == state.record_with(receipts)
}

/// Notes flash's `stamps` for the disk that the shard is complete with.
pub fn hold(flash: &mut Store, shard: ShardId, [reached, round]: [Stamp; 2]) {
    flash.set_stamp(ReachedFor(shard.0), reached);
    flash.set_stamp(RoundFor(shard.0), round);
}

/// Those stamps, unless the shard has changed since.
pub fn stamps(flash: &Store, shard: ShardId) -> Option<[Stamp; 2]> {
    let stamps = [ReachedFor(shard.0), RoundFor(shard.0)].map(|kind| flash.stamp(kind));
    (!stamps.contains(&Stamp::default())).then_some(stamps)
}

/// No disk makes the shard complete again.
pub fn note_changed(flash: &mut Store, shard: ShardId) {
    clear(flash, RoundFor(shard.0));
}

pub fn release(flash: &mut Store, shard: ShardId) {
    note_changed(flash, shard);
    clear(flash, ReachedFor(shard.0));
}

fn clear(flash: &mut Store, kind: StampKind) {
    if flash.stamp(kind) != Stamp::default() {
        flash.set_stamp(kind, Stamp::default());
    }
}
