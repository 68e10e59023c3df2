//! How much of a lane's RAM each volume has, and may have.

use onecopy_wire::map::Volumes;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, VolumeId};
use rustc_hash::FxHashMap;

use super::shares::{Claim, by_weight};

#[derive(Default)]
struct Quota {
    /// The volume's limit in the whole server, if it has one, in frames.
    whole: Option<usize>,
    /// In frames.
    limit: usize,
    bytes: usize,
    compresses: bool,
}

impl Quota {
    /// In frames.
    fn taken(&self) -> usize {
        self.bytes.div_ceil(BLOCK_SIZE)
    }
}

pub(super) struct Quotas {
    by_volume: FxHashMap<VolumeId, Quota>,
    pub server_frames: usize,
    /// Those of all lanes, by which a new limit is first divided.
    weights: Vec<usize>,
    lane: usize,
}

impl Quotas {
    /// For the one lane of a server that has `frames`.
    pub fn new(frames: usize) -> Self {
        Self { by_volume: FxHashMap::default(), server_frames: frames, weights: vec![1], lane: 0 }
    }

    pub fn set_share(&mut self, server_frames: usize, weights: Vec<usize>, lane: usize) {
        (self.server_frames, self.weights, self.lane) = (server_frames, weights, lane);
    }

    /// Takes in the volumes' limits. One that is deleted, or has no victim cache, may have nothing.
    /// Says whether some volume has turned compression off.
    pub fn adopt(&mut self, volumes: &Volumes) -> bool {
        let mut has_opted_out = false;
        let cached = |id: &VolumeId| volumes.by_id.get(id).filter(|it| it.victim_cache);
        self.by_volume.retain(|id, quota| quota.taken() > 0 || cached(id).is_some());
        for (_, quota) in self.by_volume.iter_mut().filter(|(id, _)| cached(id).is_none()) {
            (quota.whole, quota.limit) = (None, 0);
        }
        for volume in volumes.by_id.values().filter(|it| it.victim_cache) {
            let quota = self.by_volume.entry(volume.id).or_default();
            let whole = volume.ram_limit.map(|limit| limit.of(self.server_frames));
            quota.limit = match whole {
                None => usize::MAX,
                Some(_) if quota.whole == whole => quota.limit,
                Some(whole) => by_weight(whole, &self.weights, self.lane),
            };
            quota.whole = whole;
            has_opted_out |= quota.compresses && !volume.compression;
            quota.compresses = volume.compression;
        }
        has_opted_out
    }

    /// This lane's part of each limit.
    pub fn claims(&self) -> impl Iterator<Item = (VolumeId, Claim)> {
        let limited = self.by_volume.iter().filter(|(_, quota)| quota.whole.is_some());
        limited.map(|(&id, quota)| (id, Claim { held: quota.limit, used: quota.taken() }))
    }

    /// `part_of` is given a volume and its limit in the whole server.
    pub fn share_limits(&mut self, part_of: impl Fn(VolumeId, usize) -> usize) {
        for (&id, quota) in &mut self.by_volume {
            quota.limit = quota.whole.map_or(quota.limit, |whole| part_of(id, whole));
        }
    }

    pub fn is_any_exceeded(&self) -> bool {
        self.by_volume.values().any(|quota| quota.taken() > quota.limit)
    }

    pub fn is_spent(&self, addr: BlockAddr) -> bool {
        self.by_volume.get(&addr.volume()).is_none_or(|quota| quota.taken() >= quota.limit)
    }

    /// Hits free slots that wait for the next evictions, so a limit that binds is often not quite met.
    pub fn is_nearly_spent(&self, addr: BlockAddr) -> bool {
        self.by_volume.get(&addr.volume()).is_none_or(|it| it.taken() >= it.limit - it.limit / 16)
    }

    pub fn is_exceeded(&self, addr: BlockAddr) -> bool {
        self.by_volume.get(&addr.volume()).is_some_and(|quota| quota.taken() > quota.limit)
    }

    pub fn compresses(&self, addr: BlockAddr) -> bool {
        self.by_volume.get(&addr.volume()).is_some_and(|quota| quota.compresses)
    }

    pub fn count(&mut self, addr: BlockAddr, bytes: isize) {
        let quota = self.by_volume.get_mut(&addr.volume()).expect("a volume in RAM has a quota");
        quota.bytes = quota.bytes.strict_add_signed(bytes);
    }
}
