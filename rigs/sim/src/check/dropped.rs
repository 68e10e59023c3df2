//! A write that a term has gone on without never comes back, even after an accepted loss. Its block
//! may be lost instead, but only if some disk had a write of it in doubt.

use onecopy_protocol::versions;
use onecopy_wire::{BlockAddr, ShardId, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Promise, Verdict, ensure};
use crate::Sim;
use crate::stamp::Stamp;

#[derive(Default)]
pub struct Dropped {
    /// The block had no version between these two when a call of it ended.
    skipped: FxHashMap<BlockAddr, Vec<(Version, Version)>>,
    in_doubt: FxHashSet<BlockAddr>,
    /// With the version that the last merge gave it.
    undecided: FxHashMap<BlockAddr, Version>,
    /// Bytes of such blocks that no running server had when a further loss was accepted.
    given_up: FxHashSet<Stamp>,
}

impl Sim {
    /// A call has found the block at `version`.
    pub(crate) fn check_not_dropped(&mut self, addr: BlockAddr, version: Version) -> Verdict {
        let mut skipped = self.dropped.skipped.get(&addr).into_iter().flatten();
        let is_dropped = skipped.any(|&(kept, start)| kept < version && version < start);
        ensure(!is_dropped, Promise::Once, || format!("{addr:?} has the dropped {version:?}"))?;
        let entry = *self.map().locate(addr);
        // What an operator has given up may return, and so may what only an unwitnessed term lacked.
        let kept = version.max(entry.loss_accepted_below);
        if let Some(primary) = entry.primary.filter(|&it| self.has_its_disk(it))
            && self.cell_on(primary.server, addr).version == version
            && kept < entry.start
            && self.world.witnesses.floor(&entry) >= entry.start
        {
            let skipped = self.dropped.skipped.entry(addr).or_default();
            if skipped.last() != Some(&(kept, entry.start)) {
                skipped.push((kept, entry.start));
            }
        }
        Ok(())
    }

    /// A loss of this shard is being accepted.
    pub(crate) fn note_writes_in_doubt(&mut self, shard: ShardId) {
        let running = Vec::from_iter(self.running_servers().map(|id| id.0 as usize));
        let blocks = self.dropped.undecided.keys().copied();
        let of_shard = blocks.filter(|&addr| self.map().locate(addr).shard == shard);
        let gone = Vec::from_iter(of_shard.filter_map(|addr| {
            self.last_seen(addr)
                .filter(|it| !self.offered_by(running.iter().copied(), addr).contains(it))
        }));
        self.dropped.given_up.extend(gone);
        for disk in self.servers.iter().map(|it| &it.disk) {
            let image = disk.durable.shard(shard);
            let kept = image.replaced.iter().map(|it| it.addr);
            let unnoted = disk.unnoted.iter().chain(&disk.torn).map(|it| it.1.addr);
            self.dropped
                .in_doubt
                .extend(kept.chain(unnoted).chain(image.damaged().iter().copied()));
        }
    }

    /// Judges the versions that a server has just stored as missing.
    pub(crate) fn check_undecided(&mut self, at: usize) -> Verdict {
        for (addr, version) in std::mem::take(&mut self.servers[at].disk.made_missing) {
            if version > Version::ZERO && version == versions::undecided(self.map().locate(addr)) {
                ensure(self.dropped.in_doubt.contains(&addr), Promise::Saved, || {
                    format!("s{at} makes {addr:?} lost, though no disk had it in doubt")
                })?;
                self.dropped.undecided.insert(addr, version);
                self.note_harm(addr, version);
            }
        }
        Ok(())
    }

    /// Whether a merge has ever left the block to an operator.
    pub fn was_undecided(&self, addr: BlockAddr) -> bool {
        self.dropped.undecided.contains_key(&addr)
    }

    /// Whether that still held for a call that began when callers had seen the block at `floor`.
    pub(crate) fn is_undecided_since(&self, addr: BlockAddr, floor: Version) -> bool {
        self.dropped.undecided.get(&addr).is_some_and(|&it| floor <= it)
    }

    /// The last write of a lost block that any caller has seen, and no loss has taken, is on offer.
    pub fn check_offered(&self, addr: BlockAddr) -> Verdict {
        let saved = self.last_seen(addr).filter(|it| !self.dropped.given_up.contains(it));
        ensure(saved.is_none_or(|it| self.offered(addr).contains(&it)), Promise::Saved, || {
            format!("no disk keeps {saved:?} of {addr:?}")
        })
    }

    fn last_seen(&self, addr: BlockAddr) -> Option<Stamp> {
        let history = &self.world.history;
        history.stamp_at(addr, history.latest(addr)).filter(|&it| it != Stamp::ZEROS)
    }

    /// The bytes that `recover` would offer for the block.
    pub fn offered(&self, addr: BlockAddr) -> FxHashSet<Stamp> {
        self.offered_by(0..self.servers.len(), addr)
    }

    fn offered_by(
        &self,
        servers: impl Iterator<Item = usize>,
        addr: BlockAddr,
    ) -> FxHashSet<Stamp> {
        let shard = self.map().locate(addr).shard;
        let cells =
            servers.map(|at| self.servers[at].disk.durable.shard(shard)).flat_map(|image| {
                let kept = image.replaced.iter().filter(|it| it.addr == addr).map(|it| it.cell);
                kept.chain([image.cell(addr)])
            });
        cells.filter(|it| it.harm.is_none()).filter_map(|it| it.stamp).collect()
    }
}
