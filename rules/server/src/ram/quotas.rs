//! How much of RAM each volume has, and may have.

use onecopy_wire::map::Volumes;
use onecopy_wire::{BlockAddr, VolumeId};
use rustc_hash::FxHashMap;

/// In slots.
#[derive(Default)]
struct Quota {
    limit: usize,
    taken: usize,
}

#[derive(Default)]
pub(super) struct Quotas(FxHashMap<VolumeId, Quota>);

impl Quotas {
    /// Takes in the volumes' limits in a RAM of `slots`. Says whether any volume is over its own.
    /// One that is deleted, or has no victim cache, may have nothing.
    pub fn adopt(&mut self, volumes: &Volumes, slots: usize) -> bool {
        self.0.retain(|_, quota| quota.taken > 0);
        self.0.values_mut().for_each(|quota| quota.limit = 0);
        for volume in volumes.by_id.values().filter(|it| it.victim_cache) {
            let limit = volume.ram_limit.map_or(usize::MAX, |limit| limit.of(slots));
            self.0.entry(volume.id).or_default().limit = limit;
        }
        self.0.values().any(|quota| quota.taken > quota.limit)
    }

    pub fn is_spent(&self, addr: BlockAddr) -> bool {
        self.0.get(&addr.volume()).is_none_or(|quota| quota.taken >= quota.limit)
    }

    pub fn is_exceeded(&self, addr: BlockAddr) -> bool {
        self.0.get(&addr.volume()).is_some_and(|quota| quota.taken > quota.limit)
    }

    pub fn count(&mut self, addr: BlockAddr, change: isize) {
        let quota = self.0.get_mut(&addr.volume()).expect("a volume in RAM has a quota");
        quota.taken = quota.taken.strict_add_signed(change);
    }
}
