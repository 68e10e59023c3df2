//! What each id has in a shard, so that a listing or a deletion need not search all of it.
//!
//! Most snapshots have only a marker in most shards, so a small part takes 12 bytes. Its sums are
//! worked out when it goes. A large one keeps them, as that would take too long.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use onecopy_server_rules::disk::RegionSet;
use onecopy_wire::block::REGIONS;
use onecopy_wire::{BlockAddr, VolumeId};

use super::{Tally, splice};
use crate::format::Place;

/// From so many blocks on, the sums of a large part cost each about eight bytes.
const LARGE: u16 = 256;

/// Of some blocks of one region, or of a change in them.
#[derive(Clone, Copy, Default)]
pub struct Sums {
    pub digest: u64,
    pub tally: Tally,
    /// The blocks that are not unwritten.
    pub written: i64,
}

impl Sums {
    pub fn of_change(addr: BlockAddr, old: Place, new: Place) -> Self {
        Self {
            digest: addr.digest(old.version) ^ addr.digest(new.version),
            tally: Tally::of(new) - Tally::of(old),
            written: i64::from(old.is_unwritten()) - i64::from(new.is_unwritten()),
        }
    }
}

impl AddAssign for Sums {
    fn add_assign(&mut self, other: Self) {
        self.digest ^= other.digest;
        self.tally += other.tally;
        self.written += other.written;
    }
}

#[derive(Clone, Copy)]
struct Small {
    volume: VolumeId,
    regions: RegionSet,
    written: u16,
    /// Those with bytes.
    blocks: u16,
}

pub struct Large {
    pub digests: [u64; REGIONS],
    pub tally: Tally,
    written: i64,
}

impl Large {
    fn add(&mut self, region: usize, change: Sums) {
        self.digests[region] ^= change.digest;
        self.tally += change.tally;
        self.written += change.written;
    }
}

/// A part that has been taken out.
pub enum Part {
    Small(RegionSet),
    Large(Box<Large>),
}

/// What a change has done to a part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Growth {
    None,
    Began,
    /// It is due for [`Parts::enlarge`].
    Outgrown,
}

#[derive(Default)]
pub struct Parts {
    /// In the order of their ids.
    small: Vec<Small>,
    large: BTreeMap<VolumeId, Box<Large>>,
}

impl Parts {
    pub fn note(&mut self, volume: VolumeId, region: usize, change: Sums) -> Growth {
        if let Some(large) = self.large.get_mut(&volume) {
            large.add(region, change);
            if large.written == 0 {
                self.large.remove(&volume);
            }
            return Growth::None;
        }
        let found = self.find(volume);
        let (mut part, place) = match found {
            Ok(at) => (self.small[at], at..at + 1),
            Err(at) => (Small { volume, regions: RegionSet::NONE, written: 0, blocks: 0 }, at..at),
        };
        let add = |count, more| u16::try_from(i64::from(count) + more).expect("the part is small");
        part.regions = part.regions | RegionSet::of(region);
        part.written = add(part.written, change.written);
        part.blocks = add(part.blocks, change.tally.blocks);
        splice(&mut self.small, place, (part.written > 0).then_some(part).as_slice());
        match found {
            Err(_) => Growth::Began,
            Ok(_) if part.written >= LARGE => Growth::Outgrown,
            Ok(_) => Growth::None,
        }
    }

    /// Replaces a small part, given the sums of each of its regions.
    pub fn enlarge(&mut self, volume: VolumeId, sums: Vec<(usize, Sums)>) {
        let mut large = Large { digests: [0; REGIONS], tally: Tally::default(), written: 0 };
        sums.into_iter().for_each(|(region, sums)| large.add(region, sums));
        self.remove(volume);
        self.large.insert(volume, large.into());
    }

    pub fn remove(&mut self, volume: VolumeId) -> Option<Part> {
        let Ok(at) = self.find(volume) else { return self.large.remove(&volume).map(Part::Large) };
        let regions = self.small[at].regions;
        splice(&mut self.small, at..at + 1, &[]);
        Some(Part::Small(regions))
    }

    pub fn regions(&self, volume: VolumeId) -> RegionSet {
        match self.find(volume) {
            Ok(at) => self.small[at].regions,
            Err(_) if self.large.contains_key(&volume) => RegionSet::ALL,
            Err(_) => RegionSet::NONE,
        }
    }

    /// Those of any id.
    pub fn all_regions(&self) -> RegionSet {
        let of_large = if self.large.is_empty() { RegionSet::NONE } else { RegionSet::ALL };
        self.small.iter().fold(of_large, |all, it| all | it.regions)
    }

    /// Every id, with how many of its blocks have bytes.
    pub fn blocks(&self) -> impl Iterator<Item = (VolumeId, i64)> {
        let large = self.large.iter().map(|(&volume, it)| (volume, it.tally.blocks));
        self.small.iter().map(|it| (it.volume, it.blocks.into())).chain(large)
    }

    #[cfg(test)]
    pub fn memory(&self) -> usize {
        self.small.capacity() * size_of::<Small>() + self.large.len() * size_of::<Large>()
    }

    fn find(&self, volume: VolumeId) -> Result<usize, usize> {
        self.small.binary_search_by_key(&volume, |it| it.volume)
    }
}
