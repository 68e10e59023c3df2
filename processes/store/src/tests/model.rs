//! What a store should hold, as plain maps.

use std::collections::BTreeMap;

use onecopy_server_rules::disk::{Disk, ShardState, Stored};
use onecopy_wire::block::{REGIONS, mix};
use onecopy_wire::nominees::Nominees;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Fingerprint, Receipts, WriteId};
use onecopy_wire::{
    BLOCK_SIZE, Block, BlockAddr, Content, NodeId, ServerId, ShardId, Term, Version, VolumeId,
    crc32c,
};

use super::keeping::Keeping;

pub const SHARDS: usize = 3;

pub fn shards() -> impl Iterator<Item = ShardId> {
    (0..SHARDS as u32).map(ShardId)
}

/// From now on no write keeps what it replaces.
pub fn commit_all(disk: &mut dyn Disk) {
    shards().for_each(|shard| disk.note_committed(shard, Version::ZERO..=Version(u64::MAX)));
}

/// Added to a seed whose bytes do not end in their CRC.
pub const PLAIN: u64 = 1 << 60;

/// Bytes that differ in every sector from those of any other seed. They end in their own CRC-32C, as
/// some engines' pages do, so all have the same one.
pub fn bytes(seed: u64) -> Block {
    let mut block = [0; BLOCK_SIZE];
    for (at, sector) in (0..).zip(block.chunks_mut(512)) {
        sector[..8].copy_from_slice(&mix(seed << 4 | at).to_le_bytes());
    }
    if seed & PLAIN == 0 {
        let (body, trailer) = block.split_at_mut(BLOCK_SIZE - 4);
        trailer.copy_from_slice(&crc32c(body).to_le_bytes());
    }
    block
}

/// A block's version, and the seed of its bytes if it has any.
pub type Value = (Version, Option<u64>);

#[derive(Clone, Copy, Debug)]
pub enum Change {
    Write(BlockAddr, Value),
    Copy(BlockAddr, Value),
    State(ShardId, Version, bool),
    Drop(VolumeId),
}

impl Change {
    /// `None` for a change that is no record.
    pub fn with_record<T>(self, then: impl FnOnce(ShardId, &Record<'_>) -> T) -> Option<T> {
        match self {
            Self::Write(addr, (version, seed)) | Self::Copy(addr, (version, seed)) => {
                let block = seed.map(bytes);
                let content = block.as_ref().map(Content::of);
                let (number, confirmed_below) = (version.0, version.0.saturating_sub(20));
                let fingerprint = Fingerprint((!number).to_le_bytes());
                let id = WriteId { node: NodeId(number % 3), number, confirmed_below, fingerprint };
                let record = match self {
                    Self::Write(..) => Record::Write { addr, version, id, content },
                    _ => Record::Copy { addr, version, content },
                };
                Some(then(addr.shard(SHARDS), &record))
            }
            Self::State(shard, position, complete) => {
                let receipts = position.0.is_multiple_of(4).then(|| {
                    let mut receipts = Receipts::default();
                    if position.0.is_multiple_of(8) {
                        receipts.nominees =
                            Nominees { revision: position.0, epoch: 1, servers: vec![ServerId(2)] };
                    }
                    receipts
                });
                Some(then(
                    shard,
                    &Record::State { position, term: Term(position.0 / 3), complete, receipts },
                ))
            }
            Self::Drop(_) => None,
        }
    }
}

#[derive(Clone, Default)]
pub struct Model {
    pub blocks: BTreeMap<BlockAddr, Value>,
    states: [ShardState; SHARDS],
    /// `None` if every write counts as committed from the start.
    pub keeping: Option<Keeping>,
}

impl Model {
    pub fn stage(&mut self, change: Change) {
        self.keeping.iter_mut().for_each(|it| it.stage(change));
        change.with_record(|shard, record| self.states[shard.0 as usize].note(record));
    }

    pub fn publish(&mut self, change: Change) {
        match change {
            Change::Copy(addr, (Version::ZERO, _)) => _ = self.blocks.remove(&addr),
            Change::Write(addr, new) | Change::Copy(addr, new) => {
                let old = self.blocks.insert(addr, new);
                self.keeping.iter_mut().for_each(|it| it.note_replaced(addr, old, new.0));
            }
            Change::State(..) => {}
            Change::Drop(volume) => self.blocks.retain(|addr, _| addr.volume() != volume),
        }
    }

    pub fn apply(&mut self, change: Change) {
        self.stage(change);
        self.publish(change);
    }

    /// A migration drops the receipts, and takes the term from the position.
    pub fn migrated(mut self) -> Self {
        for state in &mut self.states {
            (state.receipts, state.term) = (Default::default(), Term(state.position.0 >> 44));
        }
        self
    }

    /// Compares the states and digests, which is quick.
    pub fn resembles(&self, disk: &dyn Disk) -> bool {
        shards().all(|shard| self.resembles_in(disk, shard))
    }

    pub fn resembles_in(&self, disk: &dyn Disk, shard: ShardId) -> bool {
        let digests = || {
            let mut digests = vec![0; REGIONS];
            for (addr, it) in self.blocks.iter().filter(|it| it.0.shard(SHARDS) == shard) {
                digests[addr.region()] ^= addr.digest(it.0);
            }
            digests
        };
        *disk.state(shard) == self.states[shard.0 as usize] && disk.digests(shard) == digests()
    }

    /// Compares the listings, page by page, and the versions.
    pub fn assert_listed_by(&self, disk: &dyn Disk) {
        let mut listed = Vec::new();
        for (shard, region) in shards().flat_map(|shard| (0..REGIONS).map(move |r| (shard, r))) {
            let mut from = BlockAddr(0);
            while let page @ [.., last] = &disk.list(shard, region, from, 5)[..] {
                assert!(page.len() <= 5 && page.is_sorted_by_key(|block| block.addr));
                assert!(page.iter().all(|block| block.addr.region() == region));
                assert!(page.iter().all(|block| disk.version(shard, block.addr) == block.version));
                let (after, rest) = (last.version, disk.list(shard, region, from, usize::MAX));
                let later = rest.into_iter().filter(|block| block.version > after).take(3);
                assert_eq!(disk.list_after(shard, (region, from), after, 3), Vec::from_iter(later));
                listed.extend_from_slice(page);
                from = BlockAddr(last.addr.0 + 1);
            }
        }
        listed.sort_by_key(|block| block.addr);
        let stored = |(&addr, &(version, seed)): (_, &Value)| Stored {
            addr,
            version,
            discarded: seed.is_none(),
        };
        assert_eq!(listed, self.blocks.iter().map(stored).collect::<Vec<_>>());
    }
}
