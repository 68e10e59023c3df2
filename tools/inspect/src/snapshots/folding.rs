//! Deletes a snapshot, and has every primary hand over what older ones need of it.
//!
//! Each server works on one page of one shard at a time, which is all the pacing that it needs.

use std::collections::BTreeMap;
use std::time::Instant;
use std::{mem, thread};

use onecopy_cluster::{ControlError, Refusal};
use onecopy_map_rules::SnapshotEdit;
use onecopy_net::admin::ServerClient;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::{ClusterMap, ShardEntry, Volume};
use onecopy_wire::proof::FoldProof;
use onecopy_wire::snapshot::{Fold, Folded};
use onecopy_wire::version::{ClusterVersion, Since};
use onecopy_wire::{BlockAddr, ServerId, ShardId, VolumeId};

use super::{ANSWER_TIMEOUT, POLL, RETRY, SnapshotError, Snapshots};
use crate::parallel;

/// How often a shard is walked while blocks are left. Each walk frees what it can.
const WALKS: usize = 3;

/// How far a deletion has got. Either way the snapshot can no longer be opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deletion {
    /// Nothing is left of it.
    Whole,
    /// Its space is free, but a disk that has missed that may have a clone's blocks under its id.
    Unmirrored,
    /// It still has blocks that an older snapshot needs, as they are lost or a disk is full.
    Unfinished,
}

/// A walk through one shard.
#[derive(Clone, Default, PartialEq, Eq)]
struct Walk {
    after: Option<BlockAddr>,
    has_left_some: bool,
    is_done: bool,
    proof: Option<FoldProof>,
}

type Proofs = BTreeMap<ShardId, FoldProof>;

impl Snapshots {
    /// It also finishes the volume's earlier deletions.
    pub fn delete(&self, volume: &Volume, snapshot: VolumeId) -> Result<Deletion, SnapshotError> {
        self.control.edit_snapshots(volume, SnapshotEdit::Delete(snapshot))?;
        let (volumes, mut deletion) = (self.control.volumes()?, Deletion::Whole);
        for deleted in volumes.snapshots_of(volume.id).iter().filter(|it| !it.is_live()) {
            deletion = deletion.max(self.fold(deleted.id)?);
        }
        Ok(deletion)
    }

    /// The map must show the snapshot as deleted.
    pub(super) fn fold(&self, snapshot: VolumeId) -> Result<Deletion, SnapshotError> {
        let map = self.control.map()?;
        let Some((volume, _)) = map.volumes.snapshot(snapshot) else { return Ok(Deletion::Whole) };
        let drop = || self.control.edit_snapshots(volume, SnapshotEdit::Drop(snapshot));
        match self.walk_to_end(&map, snapshot, drop) {
            Err(SnapshotError::Control(ControlError::Refused(Refusal::FoldUnmirrored))) => {
                Ok(Deletion::Unmirrored)
            }
            dropped => Ok(dropped?.map_or(Deletion::Unfinished, |_| Deletion::Whole)),
        }
    }

    /// Takes every shard's [`Fold`] of this id. If they have left no block, it shows the leader
    /// their proofs and gives the `order` that rests on them.
    pub(super) fn walk_to_end(
        &self,
        map: &ClusterMap,
        id: VolumeId,
        order: impl Fn() -> Result<Volume, ControlError>,
    ) -> Result<Option<Volume>, SnapshotError> {
        let mut left = Vec::from_iter(map.shards.iter().map(|it| it.shard));
        let (mut proofs, mut unshown) = (Proofs::new(), Proofs::new());
        let (mut walked, mut progressed) = (None, Instant::now());
        loop {
            let mut latest = Proofs::new();
            if !self.clear(id, left, &mut latest)? {
                return Ok(None);
            }
            let walked = *walked.get_or_insert_with(Instant::now);
            latest.retain(|shard, it| proofs.get(shard).is_none_or(|old| old.term < it.term));
            let has_progressed = !latest.is_empty();
            proofs.extend(latest.clone());
            unshown.extend(latest);
            // Checking all again takes long enough for yet another shard to change its term.
            if self.control.map()?.version >= ClusterVersion(8) {
                let unshown = Vec::from_iter(mem::take(&mut unshown).into_values());
                self.control.show_folded(id, &unshown)?;
            }
            let unproved = match order() {
                // A shard has another primary, or the coordinators another leader.
                Err(ControlError::Refused(Refusal::Unfolded(shard)))
                    if has_progressed || progressed.elapsed() < self.patience =>
                {
                    Some(shard)
                }
                // A mirror that has just restarted is soon back.
                Err(ControlError::Refused(Refusal::FlattenUnmirrored(_)))
                    if walked.elapsed() < self.patience =>
                {
                    None
                }
                done => return Ok(Some(done?)),
            };
            if has_progressed {
                progressed = Instant::now();
            } else {
                thread::sleep(10 * RETRY);
            }
            let is_proved =
                |it: &&ShardEntry| proofs.get(&it.shard).is_some_and(|proof| proof.term == it.term);
            let shards = self.control.map()?.shards;
            left = shards.iter().filter(|it| !is_proved(it)).map(|it| it.shard).collect();
            // The leader lacks a proof that it was shown, so it is a new one.
            if unproved.is_some_and(|it| !left.contains(&it)) {
                unshown = proofs.clone();
            }
        }
    }

    /// Says whether no block is left in the shards.
    fn clear(
        &self,
        id: VolumeId,
        mut shards: Vec<ShardId>,
        proofs: &mut Proofs,
    ) -> Result<bool, SnapshotError> {
        for _ in 0..WALKS {
            let walks = self.walk_all(id, &shards)?;
            shards = walks.iter().filter(|it| it.1.has_left_some).map(|it| *it.0).collect();
            proofs.extend(walks.into_iter().filter_map(|(shard, it)| Some((shard, it.proof?))));
            if shards.is_empty() {
                return Ok(true);
            }
            // A primary hears by a heartbeat that its mirror has room again.
            thread::sleep(2 * HEARTBEAT);
        }
        Ok(false)
    }

    /// Follows each shard to its next primary.
    fn walk_all(
        &self,
        snapshot: VolumeId,
        shards: &[ShardId],
    ) -> Result<BTreeMap<ShardId, Walk>, SnapshotError> {
        let mut walks = BTreeMap::from_iter(shards.iter().map(|&it| (it, Walk::default())));
        let mut progressed = Instant::now();
        loop {
            let (map, before) = (self.control.map()?, walks.clone());
            let mut by_server = BTreeMap::<ServerId, Vec<_>>::new();
            for (&shard, walk) in walks.iter().filter(|it| !it.1.is_done) {
                if let Some(primary) = map.shards[shard.0 as usize].primary {
                    by_server.entry(primary.server).or_default().push((shard, walk.clone()));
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
                None => return Ok(walks),
                Some(_) if walks != before => progressed = Instant::now(),
                Some(_) if progressed.elapsed() < self.patience => thread::sleep(RETRY),
                Some((&shard, _)) => return Err(SnapshotError::Unready(shard)),
            }
        }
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
                Ok(Answer::Folded(Folded::Passed { last, has_left_some }, Since(proof))) => {
                    let has_left_some = self.has_left_some || has_left_some;
                    *self = Self { after: last, has_left_some, is_done: last.is_none(), proof };
                    progressed = Instant::now();
                }
                _ => return,
            }
        }
    }
}
