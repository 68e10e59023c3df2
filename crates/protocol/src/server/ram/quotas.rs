//! How much of RAM each limited volume has, and may have.

use onecopy_wire::map::Volumes;
use onecopy_wire::{BlockAddr, VolumeId};
use rustc_hash::FxHashMap;

/// For each volume with a limit, its slots: how many it may have, and how many it has.
#[derive(Default)]
pub(super) struct Quotas(FxHashMap<VolumeId, (usize, usize)>);

impl Quotas {
    /// The volumes' limits in a RAM of `slots`, with nothing counted yet.
    pub fn new(volumes: &Volumes, slots: usize) -> Self {
        let limited = volumes.by_id.values().filter_map(|it| Some((it.id, it.ram_limit?)));
        Self(limited.map(|(id, limit)| (id, (limit.of(slots), 0))).collect())
    }

    pub fn has_same_limits(&self, other: &Self) -> bool {
        let agrees = |(id, &(limit, _))| other.0.get(id).is_some_and(|it| it.0 == limit);
        self.0.len() == other.0.len() && self.0.iter().all(agrees)
    }

    pub fn is_spent(&self, addr: BlockAddr) -> bool {
        self.0.get(&addr.volume()).is_some_and(|(limit, taken)| taken >= limit)
    }

    pub fn count(&mut self, addr: BlockAddr, change: isize) {
        if let Some((_, taken)) = self.0.get_mut(&addr.volume()) {
            *taken = taken.strict_add_signed(change);
        }
    }
}
