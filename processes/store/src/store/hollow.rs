//! A store of full size on a small disk, for measuring what its index costs.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use onecopy_wire::block::{STRIPE_BLOCKS, mix};
use onecopy_wire::{BlockAddr, Content, Version, VolumeId, ZERO_BLOCK};

use super::{Store, StoreOptions};
use crate::device::{FILE_NAME, Slot, byte_offset};
use crate::error::{StoreError, Unusable};
use crate::format::{Body, Entry, Location, Place, Sum};

/// More slots than a store with no blocks has, and how many blocks add one more for the journal.
const FIRST_SLOTS: u64 = 1 << 16;
const BLOCKS_PER_SLOT: u64 = 64;
/// All are earlier than a shard's first term.
const VERSIONS: u64 = 1 << 37;
const BLOCKS_PER_COMMIT: u64 = 1 << 14;

impl Store {
    /// For benchmarks: gives a stopped server's empty store, which has all `shards`, the first `count`
    /// blocks of a volume. Each has a version, a checksum and a slot of its own. But it is all zeros,
    /// and its slot is a hole in the file, so only the journal takes space.
    pub fn fill_with_holes(
        dir: &Path,
        volume: VolumeId,
        count: u64,
        shards: usize,
    ) -> Result<(), StoreError> {
        let mut store = Self::open(dir, StoreOptions::default())?;
        assert_eq!(store.index().block_count(), 0, "the store is empty");
        let sum = Sum::Checksum(Content::of(&ZERO_BLOCK).checksum.0);
        let slot = |block| (FIRST_SLOTS + count / BLOCKS_PER_SLOT + block) as Slot;
        for first in (0..count).step_by(STRIPE_BLOCKS as usize) {
            let addr = BlockAddr::new(volume, first);
            let shard = addr.shard(shards);
            let mut places = Vec::from_iter((first..count.min(first + STRIPE_BLOCKS)).map(|it| {
                let version = Version(1 + mix(it) % VERSIONS);
                Place::sound(version, Body::At(Location { slot: slot(it), sum }))
            }));
            let entry =
                Entry::Stripe { shard: shard.into(), first: addr.0, places: places.clone() };
            store.catalog.index.swap(shard, addr, &mut places);
            store.stage_entry(&entry);
            if first.is_multiple_of(BLOCKS_PER_COMMIT) {
                store.finish_writing();
            }
        }
        // A node that read a version in the gap before that term would report a lost write.
        for shard in Vec::from_iter(store.catalog.states.keys().copied()) {
            let mut receipts = store.state(shard).receipts.clone();
            receipts.gaps.between.clear();
            store.stage(shard, &store.state(shard).record_with(receipts));
        }
        store.close()?;
        let path = dir.join(FILE_NAME);
        let file = File::options().write(true).open(&path);
        let extended = file.and_then(|it| it.write_all_at(&ZERO_BLOCK, byte_offset(slot(count))));
        extended.map_err(|cause| Unusable::Io(cause).at(&path))
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::peer::Record;
    use onecopy_wire::{ShardId, Term};

    use super::*;

    #[test]
    fn no_block_has_a_version_that_its_shard_has_skipped() {
        let (dir, shard) = (tempfile::tempdir().unwrap(), ShardId(0));
        let open = || Store::open(dir.path(), StoreOptions::default()).unwrap();
        let (mut store, position) = (open(), Version(2 * VERSIONS));
        store.stage(
            shard,
            &Record::State { position, term: Term(1), complete: true, receipts: None },
        );
        assert!(store.state(shard).receipts.gaps.contains(Version(VERSIONS)));
        store.close().unwrap();
        Store::fill_with_holes(dir.path(), VolumeId(1), 1, 1).unwrap();
        let state = open().state(shard).clone();
        assert_eq!((state.position, state.receipts.gaps.between), (position, Vec::new()));
    }
}
