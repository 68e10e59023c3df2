//! What a disk keeps of a block while the write over it may still be undone.

use std::ops::RangeInclusive;

use onecopy_wire::{BlockAddr, ShardId, Version};

use super::SimDisk;
use crate::check::{Promise, ensure};
use crate::model::image::{Cell, Replaced};

impl SimDisk {
    /// `new` is being staged. Says whether it keeps what it replaces.
    pub(super) fn keep_replaced(&mut self, shard: ShardId, addr: BlockAddr, new: Cell) -> bool {
        let staged = self.unpublished.values().rfind(|it| it.1 == addr).map(|it| it.2);
        let old = staged.unwrap_or(self.visible.shard(shard).cell(addr));
        let is_repair =
            old.version == new.version && new.version != Version::ZERO && !old.is_missing();
        let is_committed = new.version <= self.committed.get(&shard).copied().unwrap_or_default();
        let keeps = (is_repair || !is_committed) && !new.is_missing();
        self.visible.shard_mut(shard).note_replaced(addr, new, keeps.then_some(old));
        keeps
    }

    /// It is as prompt as a store may be, which is the hardest on the server.
    pub(super) fn release(&mut self, shard: ShardId, versions: RangeInclusive<Version>) {
        self.committed.insert(shard, *versions.end());
        let committed =
            self.lost_writes.extract_if(.., |it| it.0 == shard && versions.contains(&it.2));
        self.lost_commits.extend(committed.map(|(_, addr, version)| (addr, version)));
        self.unnoted.retain(|(of, it)| *of != shard || !versions.contains(&it.version));
        if self.visible.shard_mut(shard).release(&versions).is_empty() {
            return;
        }
        let early =
            self.unpublished.values().find(|it| it.0 == shard && versions.contains(&it.2.version));
        self.judge(ensure(early.is_none(), Promise::Contract, || {
            format!("{versions:?} have committed, but {early:?} is not published")
        }));
        match self.unsynced.back_mut() {
            Some(last) => last.releases.push((shard, versions)),
            None => self.release_durably(shard, &versions),
        }
    }

    pub(super) fn release_durably(&mut self, shard: ShardId, versions: &RangeInclusive<Version>) {
        let ended = self.durable.shard_mut(shard).release(versions);
        self.give_up(ended);
    }

    pub(super) fn give_up(&mut self, ended: Vec<Replaced>) {
        let good = ended.iter().filter(|it| it.cell.is_good() && it.cell.stamp.is_some());
        self.given_up.extend(good.map(|it| (it.addr, it.cell.version)));
    }

    pub(super) fn find_replaced(
        &self,
        shard: ShardId,
        addr: BlockAddr,
        version: Version,
    ) -> Option<Cell> {
        self.visible.shard(shard).replaced(addr, version).find(|_| version != Version::ZERO)
    }
}
