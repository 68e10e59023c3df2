//! A snapshot reads as its volume was at its cuts, and those are of one moment. So does a clone of it,
//! until it is written.
//!
//! What each primary's disk held when it ordered the marker is taken as a claim. Reads are tested
//! against that, and the claim against the times at which callers began and ended their writes.

use std::collections::BTreeMap;

use onecopy_node_rules::Outcome;
use onecopy_pool::Page;
use onecopy_server_rules::disk::DiskBlocks;
use onecopy_wire::clones::Parent;
use onecopy_wire::session::Failure;
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::{BlockAddr, ShardId, Time, Version, VolumeId};

use super::{Promise, Verdict, ensure};
use crate::coverage::Path;
use crate::stamp::Stamp;
use crate::{Op, Sim};

/// A volume at a snapshot's cuts.
#[derive(Default)]
struct Picture {
    cuts: BTreeMap<ShardId, Version>,
    /// A missing version has no stamp, until a caller has seen one.
    blocks: BTreeMap<BlockAddr, (Version, Option<Stamp>)>,
}

/// Snapshots that were named together.
struct Moment {
    /// By their volumes.
    snapshots: BTreeMap<VolumeId, VolumeId>,
    began: Time,
    /// How many losses had been accepted by then.
    losses: usize,
}

/// A version that a caller has been shown.
struct Sighting {
    addr: BlockAddr,
    version: Version,
    /// When its own write was called, if this is that one's answer.
    called: Option<Time>,
    at: Time,
    losses: usize,
}

/// What a clone was made from.
#[derive(Clone, Copy)]
pub struct Lineage {
    pub parent: Parent,
    /// The parent's size.
    pub blocks: u64,
    /// How many losses had been accepted by then.
    pub losses: usize,
}

#[derive(Default)]
pub struct Pictures {
    /// Of every clone that there has been.
    pub lineages: BTreeMap<VolumeId, Lineage>,
    by_snapshot: BTreeMap<VolumeId, Picture>,
    moments: Vec<Moment>,
    sightings: Vec<Sighting>,
    /// How many losses have been accepted.
    pub losses: usize,
}

impl Pictures {
    pub fn note_seen(
        &mut self,
        (addr, version): (BlockAddr, Version),
        called: Option<Time>,
        at: Time,
    ) {
        self.sightings.push(Sighting { addr, version, called, at, losses: self.losses });
    }

    /// Those of the first and the last moment that no loss has outdated, each with its volume.
    pub fn usable_cuts(&self) -> Vec<(VolumeId, ShardId, Version)> {
        let mut moments = self.moments.iter().filter(|it| it.losses == self.losses);
        let ends = moments.next().into_iter().chain(moments.next_back());
        let snapshots = ends.flat_map(|it| &it.snapshots);
        let cuts = snapshots.flat_map(|(&volume, id)| {
            self.by_snapshot[id].cuts.iter().map(move |(&shard, &cut)| (volume, shard, cut))
        });
        cuts.collect()
    }

    /// The blocks that callers have seen at a later version.
    pub fn seen_above(&self, cut: Version) -> impl Iterator<Item = BlockAddr> {
        let seen = self.sightings.iter().filter(move |it| it.version > cut);
        seen.filter(|it| it.losses == self.losses).map(|it| it.addr)
    }
}

impl Sim {
    /// The server has just ordered the snapshot's marker.
    pub(crate) fn note_cut(&mut self, id: VolumeId, at: usize, shard: ShardId) {
        let volume = self.map().volumes.origin(id).map(|it| it.id);
        let cells = self.servers[at].disk.last_staged(shard);
        let picture = self.operators.pictures.by_snapshot.entry(id).or_default();
        // A marker that is still owed will follow the same writes of its volume as the next record.
        let next = self.servers[at].disk.state(shard).position.next();
        let marker = cells.get(&Snapshot::marker(id, shard));
        let may_be_owed = self.world.config.server.markers_at_once < usize::MAX;
        assert!(marker.is_some() || may_be_owed, "a cut that is ordered has its marker");
        let cut = marker.map_or(next, |it| it.version);
        // Of two primaries that both answer, only the later term's marker can commit.
        if picture.cuts.get(&shard).is_some_and(|&other| other > cut) {
            return;
        }
        picture.cuts.insert(shard, cut);
        picture.blocks.retain(|&addr, _| self.world.sharding.shard_of(addr) != shard);
        for (addr, cell) in cells.into_iter().filter(|it| Some(it.0.volume()) == volume) {
            let stamp = (!cell.is_missing()).then(|| cell.stamp.unwrap_or(Stamp::ZEROS));
            picture.blocks.insert(addr, (cell.version, stamp));
        }
    }

    pub(crate) fn note_named(&mut self, ids: &[VolumeId], began: Time) -> Verdict {
        let with_volume = |&id| Some((self.map().volumes.origin(id)?.id, id));
        let (snapshots, pictures) =
            (ids.iter().filter_map(with_volume).collect(), &mut self.operators.pictures);
        pictures.moments.push(Moment { snapshots, began, losses: pictures.losses });
        self.check_moment(self.operators.pictures.moments.last().expect("it was just added"))
    }

    /// Some writes before a cut are answered only after the snapshot has been named.
    pub(crate) fn check_moments(&self) -> Verdict {
        self.operators.pictures.moments.iter().try_for_each(|it| self.check_moment(it))
    }

    fn check_moment(&self, Moment { snapshots, began, losses }: &Moment) -> Verdict {
        let Pictures { by_snapshot, sightings, .. } = &self.operators.pictures;
        let is_before_cut = |it: &Sighting| {
            let picture = by_snapshot.get(snapshots.get(&it.addr.volume())?)?;
            let cut = picture.cuts.get(&self.world.sharding.shard_of(it.addr));
            (it.losses == *losses).then_some(cut.is_some_and(|&cut| it.version < cut))
        };
        let inside = sightings.iter().filter(|it| is_before_cut(it) == Some(true));
        let last_call = inside.filter_map(|it| it.called).fold(*began, Time::max);
        let missing =
            sightings.iter().find(|it| it.at < last_call && is_before_cut(it) == Some(false));
        missing.map_or(Ok(()), |Sighting { addr, version, at, .. }| {
            Err(Promise::OneMoment.broken(format!(
                "{snapshots:?}, begun at {began:?}, have a write called at {last_call:?}, and lack \
                 {addr:?} {version:?}, which was seen at {at:?}"
            )))
        })
    }

    /// Says whether the outcome needs no fault to explain it.
    pub(crate) fn check_snapshot_read(
        &mut self,
        (id, addr): (VolumeId, BlockAddr),
        outcome: &Outcome<Page>,
    ) -> Verdict<bool> {
        let state = self.map().volumes.snapshot(id).map(|(_, it)| it.state);
        let page = match outcome {
            Outcome::Read { page, .. } => page,
            Outcome::Failed(Failure::UnknownVolume) => {
                return Ok(state.is_none_or(|it| it == SnapshotState::Deleted));
            }
            Outcome::Failed(Failure::Doubtful) => return Ok(state != Some(SnapshotState::Named)),
            Outcome::Failed(Failure::Corrupt | Failure::HolderAway) => {
                let may_be_lost = state != Some(SnapshotState::Named)
                    || self.was_harmed_anywhere(addr.block(), self.operators.has_healed);
                let lost = || {
                    format!(
                        "snapshot {id} has lost {addr:?}, though no fault took its last good copy"
                    )
                };
                return ensure(may_be_lost, Promise::OneMoment, lost).map(|()| true);
            }
            _ => return Ok(false),
        };
        self.check_picture(id, addr, Stamp::of(page)).map(|()| true)
    }

    /// Whether a loss has been accepted since the clone was made, after which nothing is promised.
    pub(crate) fn is_doubtful_clone(&self, volume: VolumeId) -> bool {
        let Pictures { lineages, losses, .. } = &self.operators.pictures;
        lineages.get(&volume).is_some_and(|it| it.losses != *losses)
    }

    /// Judges what is special to a clone's call. Says whether that explains its failure.
    pub(crate) fn check_clone_call(
        &mut self,
        (addr, op): (BlockAddr, Op),
        outcome: &Outcome<Page>,
    ) -> Verdict<bool> {
        if !self.operators.pictures.lineages.contains_key(&addr.volume()) {
            return Ok(false);
        }
        let found = match *outcome {
            // No server vouches for an earlier try at a deleted clone.
            Outcome::Failed(Failure::UnknownVolume | Failure::OutcomeUnknown) => {
                return Ok(self.map().volumes.is_deleted(addr.volume()));
            }
            Outcome::Failed(Failure::Corrupt) => {
                return Ok(self.was_harmed_anywhere(addr.block(), self.operators.has_healed));
            }
            Outcome::Read { ref page, version, .. } if version <= Version::INHERITED => {
                self.world.coverage.note(Path::InheritedBlock, version == Version::INHERITED);
                Stamp::of(page)
            }
            // Either says that the block has had no data.
            Outcome::Written(Version::ZERO) => Some(Stamp::ZEROS),
            Outcome::Written(_) if op == Op::WriteIf(Version::ZERO) => Some(Stamp::ZEROS),
            _ => return Ok(false),
        };
        self.check_unwritten(addr, found).map(|()| false)
    }

    fn check_unwritten(&mut self, addr: BlockAddr, found: Option<Stamp>) -> Verdict {
        let lineage = self.operators.pictures.lineages.get(&addr.volume());
        match lineage.filter(|it| addr.block() < it.blocks).map(|it| it.parent) {
            Some(it) => self.check_picture(it.snapshot, addr.within(it.volume), found),
            None => ensure(found == Some(Stamp::ZEROS), Promise::OneMoment, || {
                format!("{addr:?} was never written, and reads {found:?}")
            }),
        }
    }

    fn check_picture(&mut self, id: VolumeId, addr: BlockAddr, found: Option<Stamp>) -> Verdict {
        let picture = self.operators.pictures.by_snapshot.entry(id).or_default();
        let Some((version, stamp)) = picture.blocks.get_mut(&addr) else {
            return self.check_unwritten(addr, found);
        };
        *stamp = stamp.or(self.world.history.stamp_at(addr, *version)).or(found);
        ensure(found.is_some() && found == *stamp, Promise::OneMoment, || {
            format!(
                "snapshot {id} was cut with {addr:?} {version:?} {stamp:?}, and reads {found:?}"
            )
        })
    }
}
