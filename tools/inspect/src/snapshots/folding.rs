//! Deletes a snapshot, and has every primary hand over what older ones need of it.
//!
//! Each server works on one page of one shard at a time, which is all the pacing that it needs.

use std::collections::BTreeMap;
use std::thread;
use std::time::Instant;

use onecopy_map_rules::SnapshotEdit;
use onecopy_net::admin::ServerClient;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::{ClusterMap, Volume};
use onecopy_wire::snapshot::{Fold, Folded};
use onecopy_wire::{BlockAddr, ServerId, ShardId, VolumeId};

use super::{ANSWER_TIMEOUT, POLL, RETRY, SnapshotError, Snapshots};
use crate::parallel;

/// How often a shard is walked while blocks are left. Each walk frees what it can.
const WALKS: usize = 3;

/// How far a deletion has got. Either way the snapshot can no longer be opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    /// Nothing is left of it.
    Whole,
    /// It still has blocks that an older snapshot needs, as they are lost or a disk is full.
    Unfinished,
}

/// A walk through one shard.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Walk {
    after: Option<BlockAddr>,
    has_left_some: bool,
    is_done: bool,
}

impl Snapshots {
    /// It also finishes the volume's earlier deletions.
    pub fn delete(&self, volume: &Volume, snapshot: VolumeId) -> Result<Deletion, SnapshotError> {
        self.control.edit_snapshots(volume, SnapshotEdit::Delete(snapshot))?;
        let (volumes, mut deletion) = (self.control.volumes()?, Deletion::Whole);
        for deleted in volumes.snapshots_of(volume.id).iter().filter(|it| !it.is_live()) {
            if self.fold(deleted.id)? == Deletion::Unfinished {
                deletion = Deletion::Unfinished;
            }
        }
        Ok(deletion)
    }

    /// The map must show the snapshot as deleted.
    pub(super) fn fold(&self, snapshot: VolumeId) -> Result<Deletion, SnapshotError> {
        let map = self.control.map()?;
        let Some((volume, _)) = map.volumes.snapshot(snapshot) else { return Ok(Deletion::Whole) };
        if !self.walk_to_end(&map, snapshot)? {
            return Ok(Deletion::Unfinished);
        }
        self.control.edit_snapshots(volume, SnapshotEdit::Drop(snapshot))?;
        Ok(Deletion::Whole)
    }

    /// Takes every shard's [`Fold`] of this id. Says whether they have left no block.
    pub(super) fn walk_to_end(
        &self,
        map: &ClusterMap,
        snapshot: VolumeId,
    ) -> Result<bool, SnapshotError> {
        let mut left = Vec::from_iter(map.shards.iter().map(|it| it.shard));
        for _ in 0..WALKS {
            left = self.walk_all(snapshot, &left)?;
            if left.is_empty() {
                return Ok(true);
            }
            // A primary hears by a heartbeat that its mirror has room again.
            thread::sleep(2 * HEARTBEAT);
        }
        Ok(false)
    }

    /// Follows each shard to its next primary. Gives those in which some blocks are left.
    fn walk_all(
        &self,
        snapshot: VolumeId,
        shards: &[ShardId],
    ) -> Result<Vec<ShardId>, SnapshotError> {
        let mut walks = BTreeMap::from_iter(shards.iter().map(|&it| (it, Walk::default())));
        let mut progressed = Instant::now();
        loop {
            let (map, before) = (self.control.map()?, walks.clone());
            let mut by_server = BTreeMap::<ServerId, Vec<_>>::new();
            for (&shard, &walk) in walks.iter().filter(|it| !it.1.is_done) {
                if let Some(primary) = map.shards[shard.0 as usize].primary {
                    by_server.entry(primary.server).or_default().push((shard, walk));
                }
            }
            let walked = parallel::map(&Vec::from_iter(by_server), |(server, shards)| {
                let mut shards = shards.clone();
                if let Some(mut link) = self.dial(&map, *server) {
                    for (shard, walk) in &mut shards {
                        walk.go_on(&mut link, (&map, *shard), snapshot);
                    }
                }
                shards
            });
            walks.extend(walked.into_iter().flatten());
            match walks.iter().find(|it| !it.1.is_done) {
                None => break,
                Some(_) if walks != before => progressed = Instant::now(),
                Some(_) if progressed.elapsed() < self.patience => thread::sleep(RETRY),
                Some((&shard, _)) => return Err(SnapshotError::Unready(shard)),
            }
        }
        Ok(walks.into_iter().filter(|it| it.1.has_left_some).map(|it| it.0).collect())
    }
}

impl Walk {
    /// Goes on for as long as this primary gets anywhere.
    fn go_on(
        &mut self,
        link: &mut ServerClient,
        (map, shard): (&ClusterMap, ShardId),
        snapshot: VolumeId,
    ) {
        let (term, volumes_revision) = (map.shards[shard.0 as usize].term, map.volumes.revision);
        let mut progressed = Instant::now();
        while !self.is_done && progressed.elapsed() < ANSWER_TIMEOUT {
            let fold = Fold { shard, term, volumes_revision, snapshot, after: self.after };
            match link.ask(&Query::Fold(fold)) {
                Ok(Answer::Folded(Folded::Working, _)) => thread::sleep(POLL),
                Ok(Answer::Folded(Folded::Passed { last, has_left_some }, _)) => {
                    let has_left_some = self.has_left_some || has_left_some;
                    *self = Self { after: last, has_left_some, is_done: last.is_none() };
                    progressed = Instant::now();
                }
                _ => return,
            }
        }
    }
}
