//! The volume's layout, and its first block: the files' lengths and who holds which lock.

use std::num::NonZeroU8;

use onecopy_client::{BLOCK_SIZE, Block, Volume};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::redo::Mark;
use crate::ring::Ring;

pub const CONTROL_BLOCK: u64 = 0;
/// So many fit, however large their beats and the lengths grow.
pub const MAX_HOLDERS: usize = 350;
const MAGIC: &[u8; 15] = b"onecopy sqlite\n";
const LAYOUT: u8 = 2;
/// The same, while there is a [`Files::redo`]. Earlier releases would pass over that, so they must refuse it.
const REDO_LAYOUT: u8 = 4;
pub const REDO_SINCE: ClusterVersion = ClusterVersion(8);
/// The same while the commit is one of 0.6.0, which kept its blocks in the ring.
const RING_REDO_LAYOUT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum File {
    Database,
    Journal,
}

impl File {
    pub const COUNT: NonZeroU8 = NonZeroU8::new(2).unwrap();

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
    pub fn as_reader(&self) -> Self {
        Self { level: Level::Shared, owns_journal: false, ..*self }
    }

    /// Whether it keeps another connection from `wanted`.
    pub fn blocks(&self, wanted: Level) -> bool {
        match wanted {
            Level::Shared => self.level >= Level::Pending,
            Level::Reserved | Level::Pending => self.level >= Level::Reserved,
            Level::Exclusive => true,
        }
    }
}

/// A connection that others have passed over, and the lock that it waits for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub id: u64,
    pub level: Level,
}

/// The writers whose lock was broken before they had emptied their journal, or put a commit in place.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ousted {
    pub count: u64,
    /// The [`Files::record_of`] of the latest. Blocks 2 to 15 keep those before it.
    pub last: u64,
}

/// What only the holder of a write lock changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Files {
    /// In bytes, by [`File`]. An empty journal does not exist.
    lengths: [u64; 2],
    /// The database's greatest length so far. No snapshot has a block beyond it.
    pub longest: u64,
    /// How many journals have been emptied, or have stayed in memory until their commit.
    pub journals: u64,
    pub ring: Ring,
    /// A commit whose blocks may not be in place. Its writer has the exclusive
    /// lock, or nobody has any. It is stored after the claim.
    #[serde(skip)]
    pub redo: Option<Mark>,
}

impl Files {
    pub fn length(&self, file: File) -> u64 {
        self.lengths[file as usize]
    }

    /// What is recorded of a writer that is ousted now: that its journal was not emptied, or which
    /// of its commits stands.
    pub fn record_of(&self, writer: u64) -> Option<u64> {
        match self.redo {
            Some(_) => Some(writer.wrapping_add(self.journals)),
            None => (self.length(File::Journal) > 0).then_some(writer),
        }
    }

    pub fn set_length(&mut self, file: File, length: u64) {
        match file {
            File::Database => self.longest = self.longest.max(length),
            File::Journal => self.journals += u64::from(length < self.length(file)),
        }
        self.lengths[file as usize] = length;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Control {
    pub files: Files,
    pub holders: Vec<Holder>,
    pub ousted: Ousted,
    /// Since version 6. It follows the rest, where earlier releases write zeros and read nothing.
    #[serde(skip)]
    pub claim: Option<Claim>,
}

impl Control {
    pub fn read(volume: &Volume) -> Result<Self> {
        Self::decode(&*volume.scan(CONTROL_BLOCK)?)
    }

    pub fn decode(block: &Block) -> Result<Self> {
        match block.strip_prefix(MAGIC) {
            Some([1, body @ ..]) => Self::decode_layout_1(body).map_err(|_| Error::Foreign),
            Some([LAYOUT | RING_REDO_LAYOUT | REDO_LAYOUT, body @ ..]) => {
                // What an earlier layout lacks is zeros, which read as `None`.
                let (rest, claim, position, slots): (Self, _, Option<_>, _) =
                    postcard::from_bytes(body).map_err(|_| Error::Foreign)?;
                let redo = position.map(|position| Mark { position, slots });
                Ok(Self { files: Files { redo, ..rest.files }, claim, ..rest })
            }
            Some([later, ..]) => Err(Error::LaterLayout(*later)),
            _ if block.iter().all(|&byte| byte == 0) => Ok(Self::default()),
            _ => Err(Error::Foreign),
        }
    }

    /// No other block differs, so the next write of this one is the whole migration.
    fn decode_layout_1(body: &[u8]) -> postcard::Result<Self> {
        let ((lengths, holders), rest) = postcard::take_from_bytes(body)?;
        // The earliest releases have left zeros here, or no room.
        let ousted = postcard::from_bytes(rest).unwrap_or_default();
        let files = Files { lengths, ..Files::default() };
        Ok(Self {
            files: Files { longest: files.length(File::Database), ..files },
            holders,
            ousted,
            claim: None,
        })
    }

    /// An earlier release may have let more than [`MAX_HOLDERS`] in.
    pub fn encode(&self) -> Result<Block> {
        let mut block = [0; BLOCK_SIZE];
        let (layout, position, slots) = match self.files.redo {
            None => (LAYOUT, None, None),
            Some(Mark { position, slots: None }) => (RING_REDO_LAYOUT, Some(position), None),
            Some(Mark { position, slots }) => (REDO_LAYOUT, Some(position), slots),
        };
        postcard::to_slice(&(MAGIC, layout, self, self.claim, position, slots), &mut block)
            .map_err(|_| Error::Busy)?;
        Ok(block)
    }

    /// Whether there is a journal that no writer owns, and so the database may be half changed.
    pub fn has_hot_journal(&self) -> bool {
        self.files.length(File::Journal) > 0 && !self.holders.iter().any(|it| it.owns_journal)
    }
}
