//! What the store holds: published blocks, blocks that are only staged, and the shards' states.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use onecopy_protocol::disk::{ShardState, Ticket};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BlockAddr, ShardId, VolumeId};
use rustc_hash::FxHashMap;

use crate::format::{Entry, Place};
use crate::index::{Index, addresses};

/// A block that is staged but not published.
#[derive(Clone, Copy)]
pub struct Staged {
    pub shard: ShardId,
    pub addr: BlockAddr,
    pub place: Place,
    /// The commit that makes it durable.
    pub commit: u64,
}

#[derive(Default)]
pub struct Catalog {
    pub index: Index,
    pub states: BTreeMap<ShardId, ShardState>,
    staged: FxHashMap<Ticket, Staged>,
    last_staged: FxHashMap<(ShardId, BlockAddr), Ticket>,
}

impl Catalog {
    pub fn replay(&mut self, entry: Entry<'_>) {
        match entry {
            Entry::Block { shard, addr, place, id } => {
                self.index.replace(shard, addr, place);
                if let Some(id) = id {
                    self.states.entry(shard).or_default().note_write(id, place.version);
                }
            }
            Entry::State { shard, state } => drop(self.states.insert(shard, state.into_owned())),
            Entry::Stripe { shard, first, mut places } => {
                self.index.swap(shard, first, places.to_mut());
            }
            Entry::Dropped(volume) => {
                self.index.drop_volume(volume);
                while self.index.reap().is_some() {}
            }
        }
    }

    pub fn stage(&mut self, ticket: Ticket, block: Staged) {
        self.staged.insert(ticket, block);
        self.last_staged.insert((block.shard, block.addr), ticket);
    }

    /// `None` for a mark, or a block whose volume was dropped meanwhile.
    pub fn unstage(&mut self, ticket: Ticket) -> Option<Staged> {
        let block = self.staged.remove(&ticket)?;
        if self.last_staged.get(&(block.shard, block.addr)) == Some(&ticket) {
            self.last_staged.remove(&(block.shard, block.addr));
        }
        Some(block)
    }

    pub fn volumes(&self) -> BTreeSet<VolumeId> {
        self.index.volumes().chain(self.staged.values().map(|block| block.addr.volume())).collect()
    }

    /// Returns the places of the volume's blocks that were only staged.
    pub fn drop_volume(&mut self, volume: VolumeId) -> impl Iterator<Item = Place> {
        self.index.drop_volume(volume);
        self.last_staged.retain(|(_, addr), _| addr.volume() != volume);
        let dropped = self.staged.extract_if(move |_, block| block.addr.volume() == volume);
        dropped.map(|(_, block)| block.place)
    }

    /// The entry that repeats a stripe, given its published places. The journal is ahead of the
    /// index, so a staged block takes the place of the published one.
    pub fn repeat<'a>(
        &self,
        shard: ShardId,
        first: BlockAddr,
        places: &'a mut [Place],
    ) -> Entry<'a> {
        for (addr, place) in addresses(first).zip(places.iter_mut()) {
            if let Some(ticket) = self.last_staged.get(&(shard, addr)) {
                *place = self.staged[ticket].place;
            }
        }
        Entry::Stripe { shard, first, places: Cow::Borrowed(places) }
    }

    /// The first address of each stripe with a staged block. The index may not have it yet.
    pub fn staged_stripes(&self) -> BTreeSet<(ShardId, BlockAddr)> {
        let blocks = self.last_staged.keys();
        blocks.map(|&(shard, addr)| (shard, BlockAddr(addr.stripe() * STRIPE_BLOCKS))).collect()
    }
}
