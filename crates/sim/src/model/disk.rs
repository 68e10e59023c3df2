//! A store that gives what the [`Disk`] contract promises and nothing more, and that reports a
//! server which breaks its side of that contract.

use std::collections::{BTreeMap, VecDeque};

use onecopy_protocol::disk::{Disk, ShardState, Stored, Ticket};
use onecopy_wire::block::REGIONS;
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, Content, ShardId, Version, VolumeId};
use rustc_hash::FxHashMap;

use crate::check::{Promise, Verdict, ensure};
use crate::stamp::Stamp;

/// One stored block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell {
    pub version: Version,
    /// `None` for an unwritten or discarded block.
    pub stamp: Option<Stamp>,
    pub damaged: bool,
}

impl Cell {
    fn of(version: Version, content: Option<Content<'_>>) -> Self {
        let stamp = content.and_then(|content| Stamp::of(content.bytes.0));
        let damaged = content.is_some_and(|content| stamp.is_none() || !content.is_intact());
        Self { version, stamp, damaged }
    }
}

/// One shard on the medium.
#[derive(Clone, Debug, Default)]
pub struct ShardImage {
    pub state: ShardState,
    pub blocks: BTreeMap<BlockAddr, Cell>,
}

impl ShardImage {
    pub fn cell(&self, addr: BlockAddr) -> Cell {
        self.blocks.get(&addr).copied().unwrap_or_default()
    }

    fn set(&mut self, addr: BlockAddr, cell: Cell) {
        if cell.version == Version::ZERO {
            self.blocks.remove(&addr);
        } else {
            self.blocks.insert(addr, cell);
        }
    }
}

/// What a disk holds. The default is an empty one.
#[derive(Clone, Debug, Default)]
pub struct Image {
    shards: FxHashMap<ShardId, ShardImage>,
    empty: ShardImage,
}

impl Image {
    pub fn shard(&self, shard: ShardId) -> &ShardImage {
        self.shards.get(&shard).unwrap_or(&self.empty)
    }

    fn shard_mut(&mut self, shard: ShardId) -> &mut ShardImage {
        self.shards.entry(shard).or_default()
    }
}

struct Staged {
    shard: ShardId,
    /// The record without its bytes.
    record: Record<'static>,
    block: Option<(BlockAddr, Cell)>,
}

#[derive(Default)]
pub struct SimDisk {
    /// What a power cut would leave at the least.
    pub durable: Image,
    pub full: bool,
    /// It has no room while this many records are not durable.
    pub reserve: Option<usize>,
    /// The staged states and the published blocks.
    visible: Image,
    unsynced: VecDeque<Staged>,
    unpublished: BTreeMap<Ticket, (ShardId, BlockAddr, Cell)>,
    last_ticket: Ticket,
    reads: FxHashMap<u64, Cell>,
    /// The tags of reads that the host has yet to schedule.
    pub new_reads: Vec<u64>,
    /// The writes staged since their shard's history was last replaced.
    applied: FxHashMap<(ShardId, Stamp), Version>,
    /// The first misuse, for the host to report.
    pub verdict: Option<Verdict>,
}

impl SimDisk {
    pub fn holding(image: Image) -> Self {
        Self { visible: image.clone(), durable: image, ..Self::default() }
    }

    /// How many staged records are not durable yet.
    pub fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    /// Whether a resync has staged something that is not durable yet.
    pub fn is_resyncing(&self) -> bool {
        self.unsynced.iter().any(|staged| !matches!(staged.record, Record::Write { .. }))
    }

    pub fn unpublished(&self) -> usize {
        self.unpublished.len()
    }

    /// The ticket of the `count`th record that is not durable yet.
    pub fn ticket_after(&self, count: usize) -> Ticket {
        Ticket(self.last_ticket.0 - (self.unsynced.len() - count) as u64)
    }

    /// Makes the records up to `ticket` durable, and tells which blocks that changed.
    pub fn sync(&mut self, ticket: Ticket) -> Vec<BlockAddr> {
        let count = (ticket.0 - self.ticket_after(0).0) as usize;
        let mut changed = Vec::new();
        for Staged { shard, record, block } in self.unsynced.drain(..count) {
            let image = self.durable.shard_mut(shard);
            image.state.note(&record);
            if let Some((addr, cell)) = block {
                image.set(addr, cell);
                changed.push(addr);
            }
        }
        changed
    }

    /// Keeps only the first `survivors` of the unsynced records, and opens the store again.
    pub fn crash(&mut self, survivors: usize) {
        self.sync(self.ticket_after(survivors));
        let durable = std::mem::take(&mut self.durable);
        let mut applied = std::mem::take(&mut self.applied);
        applied.retain(|&(shard, _), version| {
            durable.shard(shard).state.complete_position().is_some_and(|held| *version <= held)
        });
        *self = Self { full: self.full, applied, ..Self::holding(durable) };
    }

    /// Spoils the durable bytes of a block, if it has any.
    pub fn damage(&mut self, shard: ShardId, addr: BlockAddr) {
        let good = self.durable.shard(shard).cell(addr);
        let rewritten = self.unsynced.iter().any(|staged| staged.block == Some((addr, good)));
        for image in [&mut self.durable, &mut self.visible] {
            if good.stamp.is_some() && !rewritten && image.shard(shard).cell(addr) == good {
                image.shard_mut(shard).set(addr, Cell { damaged: true, ..good });
            }
        }
    }

    pub fn finish_read(&mut self, tag: u64) -> Cell {
        self.reads.remove(&tag).unwrap_or_default()
    }

    fn judge(&mut self, verdict: Verdict) {
        if verdict.is_err() {
            self.verdict.get_or_insert(verdict);
        }
    }

    fn note_applied(&mut self, shard: ShardId, Cell { version, stamp, .. }: Cell) {
        let earlier = stamp.and_then(|stamp| self.applied.insert((shard, stamp), version));
        self.judge(ensure(earlier.is_none(), Promise::Once, || {
            format!("{stamp:?} is applied at {earlier:?} and again at {version:?}")
        }));
    }
}

impl Disk for SimDisk {
    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket {
        let takes_room = matches!(record, Record::Write { content: Some(_), .. });
        let crowded = || "a write is staged without room".to_owned();
        self.judge(ensure(!takes_room || self.has_room(), Promise::Contract, crowded));
        self.last_ticket.0 += 1;
        self.visible.shard_mut(shard).state.note(record);
        let (record, block) = match record.clone() {
            Record::Write { addr, version, id, content } => {
                let cell = Cell::of(version, content);
                let damaged = || format!("{version:?} is stored damaged");
                self.judge(ensure(!cell.damaged, Promise::Saved, damaged));
                self.note_applied(shard, cell);
                (Record::Write { addr, version, id, content: None }, Some((addr, cell)))
            }
            Record::Copy { addr, version, content } => {
                let cell = Cell::of(version, content);
                (Record::Copy { addr, version, content: None }, Some((addr, cell)))
            }
            Record::Mark { position, complete, receipts } => {
                self.applied.retain(|&(of, _), _| complete || of != shard);
                (Record::Mark { position, complete, receipts }, None)
            }
        };
        if let Some((addr, cell)) = block {
            self.unpublished.insert(self.last_ticket, (shard, addr, cell));
        }
        self.unsynced.push_back(Staged { shard, record, block });
        self.last_ticket
    }

    fn publish(&mut self, ticket: Ticket) {
        let staged = self.unpublished.remove(&ticket);
        let in_order = staged.is_some_and(|(_, addr, _)| {
            self.unpublished.range(..ticket).all(|(_, earlier)| earlier.1 != addr)
        });
        self.judge(ensure(in_order, Promise::Contract, || {
            format!("{ticket:?} is published twice, out of order or without a block: {staged:?}")
        }));
        if let Some((shard, addr, cell)) = staged {
            self.visible.shard_mut(shard).set(addr, cell);
        }
    }

    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        let fresh = self.reads.insert(tag, self.visible.shard(shard).cell(addr)).is_none();
        self.judge(ensure(fresh, Promise::Contract, || format!("two reads have the tag {tag}")));
        self.new_reads.push(tag);
    }

    fn state(&self, shard: ShardId) -> &ShardState {
        &self.visible.shard(shard).state
    }

    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version {
        self.visible.shard(shard).cell(addr).version
    }

    fn digests(&self, shard: ShardId) -> Vec<u64> {
        let mut digests = vec![0; REGIONS];
        for (addr, cell) in &self.visible.shard(shard).blocks {
            digests[addr.region()] ^= addr.digest(cell.version);
        }
        digests
    }

    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored> {
        let blocks = self.visible.shard(shard).blocks.range(from..);
        blocks
            .filter(|(addr, _)| addr.region() == region)
            .map(|(&addr, cell)| Stored {
                addr,
                version: cell.version,
                discarded: cell.stamp.is_none(),
            })
            .take(limit)
            .collect()
    }

    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        for shard in self.visible.shards.values_mut() {
            shard.blocks.retain(|addr, _| !is_deleted(addr.volume()));
        }
    }

    fn is_full(&self) -> bool {
        self.full
    }

    fn has_room(&self) -> bool {
        self.reserve.is_none_or(|reserve| self.unsynced.len() < reserve)
    }
}
