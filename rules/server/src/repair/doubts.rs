//! After an accepted loss: the writes that a later term may have gone on without.
//!
//! Such a write may have been read as absent, or be the only copy of an acknowledged one, and no disk
//! tells which. So its block becomes lost, every disk keeps its bytes, and an operator chooses.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;
use onecopy_wire::gaps::Gaps;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, Version};

use crate::disk::{Cause, Flaw, RecordId};
use crate::lane::host::Cx;
use crate::repair::search::Wanted;

/// Whether this disk has the last term that served, and that term did not go on without this
/// version. No term came after it to drop the write.
pub(crate) fn was_kept(cx: &Cx<'_>, entry: &ShardEntry, version: Version) -> bool {
    let state = cx.disk.state(entry.shard);
    let gaps = &state.receipts.gaps;
    state.term >= versions::last_served(entry)
        && !gaps.contains(version)
        // A full list may have forgotten the gap.
        && gaps.between.len() < Gaps::MAX
}

/// The writes that this disk has not seen commit, unless it knows that they were kept.
pub(crate) fn on_disk(cx: &Cx<'_>, entry: &ShardEntry) -> BTreeSet<Wanted> {
    let mut writes = cx.disk.uncommitted(entry.shard);
    writes.retain(|it| {
        !was_kept(cx, entry, it.version)
            && it.version < versions::undecided(entry)
            && !only_moves_bytes(cx, it.addr)
            && Guard::MergeDoubtsUncommitted.holds()
    });
    writes.into_iter().map(|it| (it.addr, it.version)).collect()
}

/// What a primary writes for a keep, a fold or a flatten changes no block that anybody reads. So it is
/// right whether or not a later term went on without it.
fn only_moves_bytes(cx: &Cx<'_>, addr: BlockAddr) -> bool {
    let (volumes, id) = (&cx.host.volumes, addr.volume());
    addr.block() < Snapshot::MAX_BLOCKS
        && (volumes.snapshot(id).is_some() || volumes.clone_with_base(id).is_some())
}

/// A marker has no bytes that an operator could choose, and a new version would move its cut.
fn is_marker(cx: &Cx<'_>, addr: BlockAddr) -> bool {
    addr.block() >= Snapshot::MAX_BLOCKS && !cx.host.volumes.by_id.contains_key(&addr.volume())
}

/// What no disk has vouched for so far. None of it is stored before the last disk has been heard, so
/// that a merge which starts over takes nothing for the heir's own.
#[derive(Default)]
pub(crate) struct Doubts {
    own: BTreeSet<Wanted>,
    /// Each block's newest.
    listed: BTreeMap<BlockAddr, Version>,
}

impl Doubts {
    /// Call it before any write is undone, which hides whether the one before it had committed.
    pub fn of_heir(cx: &Cx<'_>, entry: &ShardEntry) -> Self {
        Self { own: on_disk(cx, entry), listed: BTreeMap::new() }
    }

    /// Whether a source must list the region even if it has the same versions there.
    pub fn concern(&self, region: usize) -> bool {
        self.own.iter().any(|(addr, _)| addr.region() == region)
    }

    pub fn note_doubted(&mut self, (addr, version): Wanted) {
        let newest = self.listed.entry(addr).or_default();
        *newest = version.max(*newest);
    }

    pub fn note_vouched(&mut self, block: Wanted) {
        self.own.remove(&block);
    }

    /// Makes each block lost whose newest version is still in doubt. Returns the last record.
    pub fn settle(self, cx: &mut Cx<'_>, entry: &ShardEntry) -> Option<RecordId> {
        let present = |addr| cx.disk.version(entry.shard, addr);
        let own = self.own.into_iter().filter(|&(addr, version)| present(addr) == version);
        let listed = self.listed.into_iter().filter(|&(addr, version)| present(addr) < version);
        let mut last = None;
        let blocks = own.chain(listed).filter(|&(addr, _)| !is_marker(cx, addr));
        for (addr, version) in BTreeMap::from_iter(blocks) {
            tracing::warn!(block = ?addr, ?version, "no disk knows whether a write was kept");
            last = Some(cx.apply_missing(entry.shard, addr, versions::undecided(entry)));
            // No holder that is away can have it, so nobody need wait for one.
            cx.disk.set_flaw(
                entry.shard,
                addr,
                Some(Flaw { cause: Cause::Missing, is_lost: true }),
            );
        }
        last
    }
}
