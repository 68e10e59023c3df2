//! Lists the blocks that have changed since a moment, by their versions alone.

use std::mem;
use std::ops::Range;

use onecopy_wire::inspect::Query;
use onecopy_wire::rewrite::Base;
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId, checksum};
use roaring::RoaringTreemap;

use super::{Cursors, ListError, Lister};

/// Why the changes since a base cannot be listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Outdated {
    #[error("a loss has been accepted since")]
    Loss,
    #[error("the cluster has been restored or set back since")]
    Restored,
}

impl Lister {
    /// A snapshot's cut in each shard. Only a doubtful one can lack some.
    pub fn cuts(&mut self, snapshot: VolumeId) -> Result<Vec<Option<Version>>, ListError> {
        let mut cuts = vec![None; self.map.shards.len()];
        let markers = Snapshot::MAX_BLOCKS..BlockAddr::MAX_BLOCKS;
        self.walk_changes(
            (snapshot, markers),
            |_| Version::ZERO,
            |shard, _, cut| cuts[shard.0 as usize] = Some(cut),
        )?;
        Ok(cuts)
    }

    /// The moment of a snapshot, unless that is doubtful.
    pub fn base(&mut self, snapshot: VolumeId) -> Result<Option<Base>, ListError> {
        let cuts = Option::from_iter(self.cuts(snapshot)?);
        let mark = self.control.mark(None)?;
        // The same map has the losses, so none of those has spoiled it.
        let found = self.map.volumes.snapshot(snapshot).filter(|(_, it)| it.is_readable());
        let (volume, snapshot) = found.ok_or(ListError::Deleted)?;
        let whole = cuts.zip(mark).filter(|_| snapshot.state == SnapshotState::Named);
        Ok(whole.map(|(cuts, mark)| Base { volume: volume.id, mark, losses: self.losses(), cuts }))
    }

    /// A digest of the accepted losses, by the map that was read after the last listing.
    pub fn losses(&self) -> u64 {
        let marks = self.map.shards.iter().flat_map(|it| it.loss_accepted_below.0.to_le_bytes());
        checksum(&Vec::from_iter(marks)).0
    }

    /// The blocks that were written or discarded between `base` and this call, and perhaps some of
    /// those meanwhile.
    pub fn changed_since(
        &mut self,
        base: &Base,
    ) -> Result<Result<RoaringTreemap, Outdated>, ListError> {
        if base.cuts.len() != self.map.shards.len() || self.control.mark(Some(base.mark))?.is_none()
        {
            return Ok(Err(Outdated::Restored));
        }
        let changed = self.changed(base.volume, |shard| base.cuts[shard.0 as usize])?;
        Ok((self.losses() == base.losses).then_some(changed).ok_or(Outdated::Loss))
    }

    /// The volume's blocks whose versions are above their shard's cut.
    pub fn changed(
        &mut self,
        volume: VolumeId,
        cut: impl Fn(ShardId) -> Version,
    ) -> Result<RoaringTreemap, ListError> {
        self.changed_in((volume, 0..BlockAddr::MAX_BLOCKS), cut)
    }

    /// The same, of a range.
    pub(super) fn changed_in(
        &mut self,
        range: (VolumeId, Range<u64>),
        cut: impl Fn(ShardId) -> Version,
    ) -> Result<RoaringTreemap, ListError> {
        let mut changed = RoaringTreemap::new();
        let note = |_, addr: BlockAddr, _| _ = changed.insert(addr.block());
        self.walk_changes(range, cut, note)?;
        Ok(changed)
    }

    fn walk_changes(
        &mut self,
        (volume, blocks): (VolumeId, Range<u64>),
        cut: impl Fn(ShardId) -> Version,
        mut note: impl FnMut(ShardId, BlockAddr, Version),
    ) -> Result<(), ListError> {
        let query = |shard, after| {
            let (blocks, since) = (blocks.clone(), cut(shard));
            Query::Changed { shard, volume, blocks, since, after }
        };
        self.each_group(|lister, group| {
            let mut cursors = Cursors::from_iter(group.iter().map(|&shard| (shard, None)));
            while !cursors.is_empty() {
                for (shard, page) in lister.ask(volume, mem::take(&mut cursors), query)? {
                    page.rows.iter().for_each(|&(addr, version)| note(shard, addr, version));
                    cursors.extend(page.last.map(|_| (shard, page.last)));
                }
            }
            Ok(())
        })
    }
}
