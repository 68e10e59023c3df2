//! The volume's layout, and its first block: the files' lengths and who holds which lock.

use onecopy_client::{BLOCK_SIZE, Block};
use onecopy_wire::block::STRIPE_BLOCKS;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

pub const CONTROL_BLOCK: u64 = 0;
/// So many fit, however large their beats and the lengths grow.
pub const MAX_HOLDERS: usize = 350;
const MAGIC: &[u8; 15] = b"onecopy sqlite\n";
const LAYOUT: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum File {
    Database,
    Journal,
}

impl File {
    /// Where the file's block number `index` lies. The two files take stripes in turn, so neither
    /// moves when the volume grows.
    pub fn block(self, index: u64) -> u64 {
        (1 + index / STRIPE_BLOCKS * 2 + self as u64) * STRIPE_BLOCKS + index % STRIPE_BLOCKS
    }
}

/// SQLite's lock levels, above none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    Shared,
    Reserved,
    Pending,
    Exclusive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// One connection.
    pub id: u64,
    /// Rises each time that it writes this block, which shows that it lives.
    pub beat: u64,
    pub level: Level,
    /// It came by way of `Reserved`, so the journal is its own and not one left by a crash.
    pub owns_journal: bool,
}

impl Holder {
    /// Whether it keeps another connection from `wanted`.
    pub fn blocks(&self, wanted: Level) -> bool {
        match wanted {
            Level::Shared => self.level >= Level::Pending,
            Level::Reserved | Level::Pending => self.level >= Level::Reserved,
            Level::Exclusive => true,
        }
    }
}

/// The writers whose lock was broken before they had emptied their journal.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ousted {
    pub count: u64,
    /// The [`Holder::id`] of the latest. [`crate::ousted`] keeps those before it.
    pub last: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Control {
    /// In bytes, by [`File`]. An empty journal does not exist.
    pub lengths: [u64; 2],
    pub holders: Vec<Holder>,
    pub ousted: Ousted,
}

impl Control {
    pub fn decode(block: &Block) -> Result<Self> {
        match block.strip_prefix(MAGIC) {
            Some([LAYOUT, body @ ..]) => {
                let ((lengths, holders), rest) =
                    postcard::take_from_bytes(body).map_err(|_| Error::Foreign)?;
                // An earlier release has left zeros here, or no room.
                let ousted = postcard::from_bytes(rest).unwrap_or_default();
                Ok(Self { lengths, holders, ousted })
            }
            Some([later, ..]) => Err(Error::LaterLayout(*later)),
            _ if block.iter().all(|&byte| byte == 0) => Ok(Self::default()),
            _ => Err(Error::Foreign),
        }
    }

    /// An earlier release may have let more than [`MAX_HOLDERS`] in.
    pub fn encode(&self) -> Result<Block> {
        let mut block = [0; BLOCK_SIZE];
        let fields = (MAGIC, LAYOUT, self.lengths, &self.holders, self.ousted);
        postcard::to_slice(&fields, &mut block).map_err(|_| Error::Busy)?;
        Ok(block)
    }
}
