//! What a replica's rounds go on from. It has a version for each shard of both clusters, so it stays
//! out of the list of volumes, which every server and node gets at each change.

use std::mem;

use onecopy_wire::history::MapMark;
use onecopy_wire::rewrite::{Base, Pairing};
use onecopy_wire::{Version, VolumeId};
use serde::{Deserialize, Serialize};

use crate::MapState;

/// Logs hold this, so no field may be added or moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    /// Those of its pairing's bases.
    of_bases: Option<[Vec<Version>; 2]>,
    partial: Option<PartialRound>,
}

/// How far a round has got that has not ended. Logs hold this, so no field may be added or moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialRound {
    /// Each of the replica's blocks below this is as at `source`, unless the source has changed it.
    pub below: u64,
    /// The moment that the round was sending.
    pub source: Base,
    /// It was sending every block.
    pub is_full: bool,
    /// Of the replica's own map. It holds only while that descends from this.
    pub mark: MapMark,
    /// Nor after another accepted loss than those of this digest.
    pub losses: u64,
}

impl Cuts {
    /// Takes them out of a new pairing.
    pub(super) fn take_from(pairing: &mut Pairing) -> Self {
        let of_bases =
            pairing.bases.as_mut().map(|it| it.each_mut().map(|it| mem::take(&mut it.cuts)));
        Self { of_bases, partial: None }
    }

    pub(super) fn note(&mut self, partial: Option<PartialRound>) {
        self.partial = partial;
    }
}

impl MapState {
    /// A volume's pairing with the cuts of its bases, which a restore leaves empty.
    pub fn pairing(&self, id: VolumeId) -> Option<(Pairing, Option<PartialRound>)> {
        let mut pairing = self.map.volumes.pairing(id)?.clone();
        let Cuts { of_bases, partial } = self.cuts.0.get(&id).cloned().unwrap_or_default();
        let bases = pairing.bases.iter_mut().flatten();
        bases.zip(of_bases.into_iter().flatten()).for_each(|(base, cuts)| base.cuts = cuts);
        Some((pairing, partial))
    }
}
