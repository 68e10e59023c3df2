//! What the store holds: published blocks, blocks that are only staged, and the shards' states.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use onecopy_server_rules::disk::{RecordId, ShardState, Torn};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::inspect::Restore;
use onecopy_wire::{BlockAddr, Checksum, ShardId, Version, VolumeId};
use rustc_hash::FxHashMap;

use crate::aside::{Aside, Spared};
use crate::device::Slot;
use crate::format::{Entry, Place, STRIPE, Stamp, StampKind};
use crate::index::{Cursor, Index, addresses};
use crate::recovery::LeftOut;
use crate::replaced::Replaced;

/// A block that is staged but not published.
#[derive(Clone, Copy)]
pub struct Staged {
    pub shard: ShardId,
    pub addr: BlockAddr,
    pub place: Place,
    /// Its slot, unless that is still the one of the version before.
    pub own_slot: Option<Slot>,
    /// The slot of the version before, if that is kept.
    pub kept_slot: Option<Slot>,
    /// The commit that makes it durable.
    pub commit: u64,
}

/// What belongs to no shard.
#[derive(Default)]
pub struct Facts {
    pub stamps: BTreeMap<StampKind, Stamp>,
    /// See [`Entry::Salvaged`].
    pub is_salvaged: bool,
    /// See [`Entry::Rereading`].
    pub needs_rereading: bool,
    /// See [`Entry::Barriers`].
    pub has_barriers: bool,
    pub left_out: LeftOut,
}

impl Facts {
    /// The entries that repeat them.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let salvaged = self.is_salvaged.then_some(Entry::Salvaged(true));
        let rereading = self.needs_rereading.then_some(Entry::Rereading(true));
        let stamps = self.stamps.iter().filter(|(_, stamp)| **stamp != Stamp::default());
        let stamps = stamps.map(|(&kind, &stamp)| Entry::Stamp(kind, stamp));
        let barriers = self.has_barriers.then_some(Entry::Barriers);
        salvaged
            .into_iter()
            .chain(rereading)
            .chain(barriers)
            .chain(stamps)
            .chain(self.left_out.entries())
    }
}

pub fn torn_entry(shard: ShardId, Torn { addr, version, replaced }: Torn) -> Entry {
    Entry::Torn { shard: shard.into(), addr: addr.0, version: version.0, replaced: replaced.0 }
}

#[derive(Default)]
pub struct Catalog {
    pub index: Index,
    /// As of the last staged record, like the journal.
    pub replaced: Replaced,
    pub aside: Aside,
    pub states: BTreeMap<ShardId, ShardState>,
    /// Until the store has opened. From then on its lanes share them.
    pub facts: Facts,
    /// As found at this start or an earlier one.
    pub torn: Vec<(ShardId, Torn)>,
    /// The shards in which a write of an earlier release may be in doubt, each with the last such.
    pub inherited: BTreeMap<ShardId, Version>,
    staged: FxHashMap<RecordId, Staged>,
    last_staged: FxHashMap<(ShardId, BlockAddr), RecordId>,
}

impl Catalog {
    /// The writes in `unreadable` are noted as torn.
    pub fn replay(&mut self, entry: Entry, unreadable: &[(BlockAddr, Version)]) {
        match entry {
            Entry::Block { shard, addr, place, write, replaced } => {
                let (shard, addr, version) = (shard.id(), BlockAddr(addr), place.version);
                self.replaced.note_block((shard, addr), place, replaced, drop);
                let replaced = self.index.replace(shard, addr, place).version;
                if let Some(write) = write {
                    self.states.entry(shard).or_default().note_write(write.into(), version);
                    if unreadable.contains(&(addr, version)) {
                        self.torn.push((shard, Torn { addr, version, replaced }));
                    }
                }
            }
            Entry::State { shard, state } => drop(self.states.insert(shard.id(), (*state).into())),
            Entry::StateWithGaps { shard, state, gaps } => {
                let mut state = ShardState::from(*state);
                state.receipts.gaps = gaps.into();
                self.states.insert(shard.id(), state);
            }
            Entry::StateChange { shard, state, gaps, gone } => {
                let known = self.states.entry(shard.id()).or_default();
                *known = state.on_top_of(std::mem::take(&mut known.receipts), &gone);
                (known.receipts.gaps, known.receipts.nominees) = (gaps.into(), Default::default());
            }
            Entry::WithNominees { shard, state, gaps, gone, nominees } => {
                let known = self.states.entry(shard.id()).or_default();
                *known = match gone {
                    Some(gone) => state.on_top_of(std::mem::take(&mut known.receipts), &gone),
                    None => (*state).into(),
                };
                (known.receipts.gaps, known.receipts.nominees) = (gaps.into(), (*nominees).into());
            }
            Entry::Stripe { shard, first, mut places } => {
                self.index.swap(shard.id(), BlockAddr(first), &mut places);
            }
            Entry::Dropped { volume } => {
                self.index.drop_volume(VolumeId(volume));
                self.replaced.drop_volume(VolumeId(volume), drop);
                self.aside.remove_volume(VolumeId(volume));
                while self.index.reap().is_some() {}
            }
            Entry::Stamp(kind, stamp) => drop(self.facts.stamps.insert(kind, stamp)),
            Entry::Salvaged(is_salvaged) => self.facts.is_salvaged = is_salvaged,
            Entry::Rereading(is_needed) => self.facts.needs_rereading = is_needed,
            Entry::Padding(_) => {}
            Entry::Barriers => self.facts.has_barriers = true,
            Entry::LeftOut { shard, from, to } => {
                self.facts.left_out.insert(shard.id(), Version(from)..=Version(to));
            }
            Entry::Committed { shard, from, to } => {
                self.replaced.release(shard.id(), Version(from)..=Version(to), drop);
            }
            Entry::Replaced { shard, addr, place, until } => {
                self.replaced.keep(shard.id(), BlockAddr(addr), place, until.map(Version));
            }
            Entry::SetAside { shard, addr, place, lost, restored } => {
                let restore = Restore { lost: Version(lost), checksum: Checksum(restored) };
                let copy = Spared::new(shard.id(), place, restore);
                self.aside.0.extend(place.slot().map(|slot| ((BlockAddr(addr), slot), copy)));
            }
            Entry::Restored { addr, lost, version, .. } => {
                let copies = self.aside.of_restore(BlockAddr(addr), Version(lost));
                copies.for_each(|it| it.restored_as = Some(Version(version)));
            }
            Entry::AsideFreed { addr, .. } => drop(self.aside.remove_block(BlockAddr(addr))),
            Entry::Torn { shard, addr, version, replaced } => {
                let (version, replaced) = (Version(version), Version(replaced));
                self.torn.push((shard.id(), Torn { addr: BlockAddr(addr), version, replaced }));
            }
        }
    }

    /// Forgets the torn writes that a sound one has replaced, and returns entries for the rest. A
    /// start seals their commit, so the next could not find them again.
    pub fn repeat_torn(&mut self) -> Vec<Entry> {
        self.torn.sort_by_key(|(_, it)| Reverse(it.version));
        let mut next = BTreeMap::new();
        self.torn.retain(|&(shard, it)| {
            let next = next.entry(it.addr).or_insert(self.index.get(shard, it.addr).version);
            let is_next = *next == it.version;
            if is_next {
                *next = it.replaced;
            }
            is_next
        });
        self.torn.reverse();
        self.torn.iter().map(|&(shard, it)| torn_entry(shard, it)).collect()
    }

    /// Those that it has anything of, some more than once.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        let kept = self.replaced.shards().chain(self.aside.0.values().map(|it| it.shard));
        self.states.keys().copied().chain(self.index.shards()).chain(kept)
    }

    /// The block's published place, and those that are kept of it until a commit.
    pub fn places(&self, shard: ShardId, addr: BlockAddr) -> impl Iterator<Item = Place> {
        self.replaced.places(shard, addr).chain([self.index.get(shard, addr)])
    }

    /// The slots that are set aside, and have no other use.
    pub fn only_aside(&self) -> impl Iterator<Item = (BlockAddr, Slot)> {
        let is_in_use = |shard, addr, slot| {
            let mut places = self.places(shard, addr).chain(self.staged_place(shard, addr));
            places.any(|it| it.slot() == Some(slot))
        };
        let copies = self.aside.0.iter();
        copies.filter(move |(key, it)| !is_in_use(it.shard, key.0, key.1)).map(|(&key, _)| key)
    }

    /// Takes the chosen shards out.
    pub fn extract(&mut self, is_chosen: impl Fn(ShardId) -> bool) -> Self {
        assert!(self.staged.is_empty(), "a record id stays with its lane");
        Self {
            index: self.index.extract(&is_chosen),
            replaced: self.replaced.extract(&is_chosen),
            aside: self.aside.extract(&is_chosen),
            states: self.states.extract_if(.., |&shard, _| is_chosen(shard)).collect(),
            torn: self.torn.extract_if(.., |(shard, _)| is_chosen(*shard)).collect(),
            inherited: self.inherited.extract_if(.., |&shard, _| is_chosen(shard)).collect(),
            ..Self::default()
        }
    }

    pub fn stage(&mut self, record_id: RecordId, block: Staged) {
        let old = self.staged.insert(record_id, block);
        assert!(old.is_none(), "a record id is given once");
        self.last_staged.insert((block.shard, block.addr), record_id);
    }

    /// `None` for a state record, or a block whose volume was dropped meanwhile.
    pub fn unstage(&mut self, record_id: RecordId) -> Option<Staged> {
        let block = self.staged.remove(&record_id)?;
        if self.last_staged.get(&(block.shard, block.addr)) == Some(&record_id) {
            self.last_staged.remove(&(block.shard, block.addr));
        }
        Some(block)
    }

    /// The block's last place that is still to be published.
    pub fn staged_place(&self, shard: ShardId, addr: BlockAddr) -> Option<Place> {
        self.last_staged.get(&(shard, addr)).map(|record_id| self.staged[record_id].place)
    }

    pub fn volumes(&self) -> BTreeSet<VolumeId> {
        let others =
            self.staged.values().map(|it| it.addr).chain(self.aside.0.keys().map(|it| it.0));
        self.index.volumes().chain(others.map(BlockAddr::volume)).collect()
    }

    /// Returns the slots of the volume that the index does not have.
    pub fn drop_volume(&mut self, volume: VolumeId) -> BTreeSet<Slot> {
        self.index.drop_volume(volume);
        self.last_staged.retain(|(_, addr), _| addr.volume() != volume);
        let mut slots = BTreeSet::new();
        self.replaced.drop_volume(volume, |slot| _ = slots.insert(slot));
        let dropped = Vec::from_iter(self.staged.extract_if(|_, it| it.addr.volume() == volume));
        // What an unpublished block replaces is still the index's, or an earlier such block's.
        dropped.iter().filter_map(|(_, it)| it.kept_slot).for_each(|slot| _ = slots.remove(&slot));
        slots.extend(dropped.iter().filter_map(|(_, it)| it.own_slot));
        slots
    }

    /// The entries that repeat all but the states and what [`Self::repeat_stripes`] is sure to meet.
    pub fn preamble(&self) -> impl Iterator<Item = Entry> {
        let first_of = |addr: BlockAddr| BlockAddr(addr.stripe() * STRIPE_BLOCKS);
        let staged = self.last_staged.keys().map(|&(shard, addr)| (shard, first_of(addr)));
        let staged = BTreeSet::from_iter(staged).into_iter().filter_map(|(shard, first)| {
            let place = |at| self.index.get(shard, BlockAddr(first.0 + at as u64));
            self.repeat(shard, first, std::array::from_fn(place))
        });
        let kept = self.replaced.entries().chain(self.aside.entries());
        self.facts.entries().chain(staged).chain(kept)
    }

    /// The entries that repeat the index's stripes, from the one at `from` on.
    pub fn repeat_stripes(&self, from: Cursor) -> impl Iterator<Item = (Cursor, Entry)> {
        let stripes = self.index.stripes(from);
        stripes.filter_map(|(at, places)| Some((at, self.repeat(at.shard, at.addr, places)?)))
    }

    /// The journal is ahead of the index, so a staged block takes the place of the published one.
    /// Unwritten blocks at either end are left out: whatever unwrote one has its own entry.
    fn repeat(
        &self,
        shard: ShardId,
        first: BlockAddr,
        mut places: [Place; STRIPE],
    ) -> Option<Entry> {
        for (addr, place) in addresses(first).zip(&mut places) {
            *place = self.staged_place(shard, addr).unwrap_or(*place);
        }
        let from = places.iter().position(|place| !place.is_unwritten())?;
        let to = places.iter().rposition(|place| !place.is_unwritten())?;
        let (first, places) = (first.0 + from as u64, places[from..=to].to_vec());
        Some(Entry::Stripe { shard: shard.into(), first, places })
    }
}
