//! Blocks and their addresses.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Checksum, ShardId, Version, VolumeId, checksum};

/// The size of every block, in bytes.
pub const BLOCK_SIZE: usize = 8192;
/// How many consecutive blocks of a volume stay in one shard.
pub const STRIPE_BLOCKS: u64 = 16;
/// How many regions a shard is cut into, so that resync can skip the equal ones.
pub const REGIONS: usize = 256;

/// The bytes of one block.
pub type Block = [u8; BLOCK_SIZE];

/// What an unwritten or discarded block reads as.
pub static ZERO_BLOCK: Block = [0; BLOCK_SIZE];

/// Scrambles a number. Placement depends on it, so it is part of the disk format.
pub const fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// A volume and a block in it. Addresses sort by volume, then by block.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockAddr(pub u64);

impl BlockAddr {
    const BLOCK_BITS: u32 = 40;

    /// The most blocks that a volume can have (8 PiB).
    pub const MAX_BLOCKS: u64 = 1 << Self::BLOCK_BITS;

    /// # Panics
    /// If `block` is not below [`Self::MAX_BLOCKS`]. Check it against the volume's size first.
    pub const fn new(volume: VolumeId, block: u64) -> Self {
        assert!(block < Self::MAX_BLOCKS && volume.0 <= VolumeId::MAX.0);
        Self((volume.0 as u64) << Self::BLOCK_BITS | block)
    }

    /// The block's volume.
    pub const fn volume(self) -> VolumeId {
        VolumeId((self.0 >> Self::BLOCK_BITS) as u32)
    }

    /// The block's number in its volume.
    pub const fn block(self) -> u64 {
        self.0 & (Self::MAX_BLOCKS - 1)
    }

    /// The block of the same number under another id.
    #[inline]
    #[must_use]
    pub const fn within(self, volume: VolumeId) -> Self {
        Self::new(volume, self.block())
    }

    /// The block's stripe, unique across volumes.
    pub const fn stripe(self) -> u64 {
        self.0 / STRIPE_BLOCKS
    }

    /// The block's shard in a cluster of `shards`, unless it is a clone's or a snapshot's.
    pub const fn shard(self, shards: usize) -> ShardId {
        ShardId((((mix(self.stripe()) >> 32) * shards as u64) >> 32) as u32)
    }

    /// The block's region in its shard.
    pub const fn region(self) -> usize {
        mix(self.stripe()) as usize % REGIONS
    }

    /// This block's part in its region's digest, which is the XOR of all parts.
    pub const fn digest(self, version: Version) -> u64 {
        if version.0 == 0 { 0 } else { mix(mix(self.0) ^ version.0) }
    }
}

impl fmt::Debug for BlockAddr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.volume(), self.block())
    }
}

/// A block's bytes inside a message. They never show in debug output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Bytes<'a>(pub &'a Block);

impl fmt::Debug for Bytes<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

impl Serialize for Bytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Bytes<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let block = bytes.try_into();
        block.map(Self).map_err(|_| de::Error::invalid_length(bytes.len(), &"one block"))
    }
}

/// A block's bytes with the checksum that its writer computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content<'a> {
    /// See [`Checksum`].
    pub checksum: Checksum,
    /// The block.
    #[serde(borrow)]
    pub bytes: Bytes<'a>,
}

impl<'a> Content<'a> {
    /// Computes the checksum of `block`.
    pub fn of(block: &'a Block) -> Self {
        Self { checksum: checksum(block), bytes: Bytes(block) }
    }

    /// Whether the bytes still match the checksum.
    pub fn is_intact(&self) -> bool {
        checksum(self.bytes.0) == self.checksum
    }
}
