//! The versions that blocks had before writes which may still be undone.
//!
//! A start rebuilds the list from the journal, so each change to it goes with an entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::device::Slot;
use crate::format::{Entry, Place};
use crate::index::Index;

/// A missing version at a kept version has other bytes under it.
type Key = (ShardId, BlockAddr, Version, Option<Slot>);

struct Kept {
    place: Place,
    /// The version whose commit ends it. `None` while the block is missing.
    until: Option<Version>,
}

/// Each method that forgets versions gives their slots to `free`.
#[derive(Default)]
pub struct Replaced(BTreeMap<Key, Kept>);

fn keys(shard: ShardId, blocks: RangeInclusive<BlockAddr>) -> RangeInclusive<Key> {
    let last = (shard, *blocks.end(), Version(u64::MAX), Some(Slot::MAX));
    (shard, *blocks.start(), Version::ZERO, None)..=last
}

const ALL: RangeInclusive<BlockAddr> = BlockAddr(0)..=BlockAddr(u64::MAX);

impl Replaced {
    /// The effect of an [`Entry::Block`].
    pub fn note_block(
        &mut self,
        (shard, addr): (ShardId, BlockAddr),
        new: Place,
        replaced: Option<Place>,
        free: impl FnMut(Slot),
    ) {
        let of_block = keys(shard, addr..=addr);
        match replaced {
            Some(old) => {
                if old.is_missing() {
                    // The block has that version again, so nobody will ask for the kept one.
                    let is_back = |key: &Key, _: &mut _| key.2 == new.version;
                    self.0.extract_if(of_block.clone(), is_back).filter_map(slot).for_each(free);
                    let waiting = self.0.range_mut(of_block);
                    waiting.for_each(|(_, it)| it.until = Some(new.version));
                }
                self.keep(shard, addr, old, Some(new.version));
            }
            None if new.is_missing() => {
                self.0.range_mut(of_block).for_each(|(_, it)| it.until = None)
            }
            None => self.0.extract_if(of_block, |_, _| true).filter_map(slot).for_each(free),
        }
    }

    pub fn keep(&mut self, shard: ShardId, addr: BlockAddr, place: Place, until: Option<Version>) {
        self.0.insert((shard, addr, place.version, place.slot()), Kept { place, until });
    }

    /// The effect of an [`Entry::Committed`]. Says whether it had any.
    pub fn release(
        &mut self,
        shard: ShardId,
        committed: RangeInclusive<Version>,
        free: impl FnMut(Slot),
    ) -> bool {
        let before = self.0.len();
        let has_ended = |_: &_, it: &mut Kept| it.until.is_some_and(|it| committed.contains(&it));
        self.0.extract_if(keys(shard, ALL), has_ended).filter_map(slot).for_each(free);
        self.0.len() < before
    }

    pub fn drop_volume(&mut self, volume: VolumeId, free: impl FnMut(Slot)) {
        self.0.extract_if(.., |key, _| key.1.volume() == volume).filter_map(slot).for_each(free);
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(Place) -> bool) {
        self.0.retain(|_, it| is_kept(it.place));
    }

    /// For when the entries that replaced some missing versions were lost.
    pub fn end_missing(&mut self, index: &Index) {
        for (&(shard, addr, ..), kept) in &mut self.0 {
            let place = index.get(shard, addr);
            kept.until = kept.until.or((!place.is_missing()).then_some(place.version));
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn absorb(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    pub fn extract(&mut self, is_chosen: impl Fn(ShardId) -> bool) -> Self {
        Self(self.0.extract_if(.., |key, _| is_chosen(key.0)).collect())
    }

    /// Where that version can be read.
    pub fn find(&self, shard: ShardId, addr: BlockAddr, version: Version) -> Option<Place> {
        let mut places = self.places(shard, addr);
        places.find(|it| it.version == version && version != Version::ZERO && !it.is_barred())
    }

    pub fn places(&self, shard: ShardId, addr: BlockAddr) -> impl Iterator<Item = Place> {
        self.0.range(keys(shard, addr..=addr)).map(|(_, it)| it.place)
    }

    pub fn versions(&self, shard: ShardId, addr: BlockAddr) -> impl Iterator<Item = Version> {
        self.0.range(keys(shard, addr..=addr)).map(|(key, _)| key.2)
    }

    /// The places that are kept until a version commits, each with that version. A missing
    /// version stands for all that was kept under it.
    pub fn uncommitted(&self, shard: ShardId) -> impl Iterator<Item = (BlockAddr, Place, Version)> {
        let all = self.0.range(keys(shard, ALL));
        let all = all.filter_map(|(key, it)| Some((key.1, it.place, it.until?)));
        let missing = all.clone().filter(|it| it.1.is_missing());
        let filled = BTreeSet::from_iter(missing.map(|(addr, _, until)| (addr, until)));
        all.filter(move |it| it.1.is_missing() || !filled.contains(&(it.0, it.2)))
    }

    pub fn has_block(&self, shard: ShardId, addr: BlockAddr) -> bool {
        self.0.range(keys(shard, addr..=addr)).next().is_some()
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.0.range(keys(shard, ALL)).next().is_some()
    }

    /// One for each kept version.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.keys().map(|key| key.0)
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.keys().filter_map(|key| key.3)
    }

    /// The entries that repeat the list.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.0.iter().map(|(&(shard, addr, ..), it)| Entry::Replaced {
            shard: shard.into(),
            addr: addr.0,
            place: it.place,
            until: it.until.map(|version| version.0),
        })
    }
}

fn slot((_, kept): (Key, Kept)) -> Option<Slot> {
    kept.place.slot()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Body, Location, Sum};

    #[test]
    fn filling_a_missing_version_frees_what_was_kept_of_its_own_version_only() {
        let at = |version, slot| {
            Place::sound(Version(version), Body::At(Location { slot, sum: Sum::Checksum(0) }))
        };
        let (mut replaced, block, mut freed) =
            (Replaced::default(), (ShardId(0), BlockAddr(0)), Vec::new());
        let missing = Place::missing(Version(2), at(3, 30).location());
        let steps = [
            (at(2, 20), Some(at(1, 10))),
            (at(3, 30), Some(at(2, 20))),
            (missing, None),
            (at(2, 21), Some(missing)),
        ];
        for (new, old) in steps {
            replaced.note_block(block, new, old, |slot| freed.push(slot));
        }
        assert_eq!((freed, Vec::from_iter(replaced.slots())), (vec![20], vec![10, 30]));
    }
}
