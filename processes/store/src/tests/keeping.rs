//! The part of the model for a store that is told of commits late, as by a server.

use std::collections::BTreeMap;

use onecopy_server_rules::disk::Disk;
use onecopy_wire::{BlockAddr, ShardId, Version};

use super::model::{Change, Model, SHARDS, Value};

/// The replaced versions that a store must have. Versions must rise from change to change.
#[derive(Clone, Default)]
pub struct Keeping {
    highest: Version,
    /// By the version whose commit ends each.
    needed: BTreeMap<Version, (BlockAddr, Value)>,
}

impl Keeping {
    pub fn stage(&mut self, change: Change) {
        match change {
            Change::Copy(addr, (Version::ZERO, _)) => self.needed.retain(|_, it| it.0 != addr),
            Change::Drop(volume) => self.needed.retain(|_, it| it.0.volume() != volume),
            _ => self.highest = self.highest.max(change.version().unwrap_or_default()),
        }
    }

    pub fn note_replaced(&mut self, addr: BlockAddr, old: Option<Value>, by: Version) {
        self.needed.extend(old.map(|old| (by, (addr, old))));
    }
}

impl Change {
    /// The version that it gives a block.
    fn version(self) -> Option<Version> {
        let (Self::Write(_, (version, _)) | Self::Copy(_, (version, _))) = self else {
            return None;
        };
        Some(version).filter(|&it| it != Version::ZERO)
    }
}

impl Model {
    /// An empty one of each kind: with every write committed from the start, and with late commits.
    pub fn kinds() -> [Self; 2] {
        [Self::default(), Self::default().with_late_commits()]
    }

    pub fn with_late_commits(mut self) -> Self {
        self.keeping = Some(Keeping::default());
        self
    }

    /// Commits all before the first of `unfinished`, which are not both durable and published.
    pub fn commit(
        &mut self,
        durable: &mut Self,
        disk: &mut dyn Disk,
        shards: impl Iterator<Item = ShardId>,
        unfinished: impl Iterator<Item = Change>,
    ) {
        let Some(Keeping { highest, .. }) = self.keeping else { return };
        let first = unfinished.filter_map(Change::version).min();
        let committed = first.map_or(highest, |it| Version(it.0 - 1));
        shards.for_each(|shard| disk.note_committed(shard, Version::ZERO..=committed));
        for keeping in [self, durable].into_iter().filter_map(|it| it.keeping.as_mut()) {
            keeping.needed.retain(|&until, _| until > committed);
        }
    }

    /// Starts to read each version that must be kept. Returns the tags, and the seeds to find.
    pub fn read_replaced(&self, disk: &mut dyn Disk, counter: &mut u64) -> Vec<(u64, Option<u64>)> {
        let read = |&(addr, (version, seed)): &(BlockAddr, Value)| {
            let shard = addr.shard(SHARDS);
            assert!(disk.replaced(shard, addr, version).is_some(), "{addr:?} lacks {version:?}");
            *counter += 1;
            disk.read_replaced(shard, addr, version, *counter);
            (*counter, seed)
        };
        self.keeping.iter().flat_map(|it| it.needed.values()).map(read).collect()
    }
}
