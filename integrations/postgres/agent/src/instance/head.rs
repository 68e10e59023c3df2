//! The block from which the rest of an instance is found. One write of it switches to a new state.

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{BLOCK_SIZE, EngineVolume, Placement};
use onecopy_wire::ZERO_BLOCK;
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;
use super::{skeleton, wal};

/// It is in the extent of the first table, where earlier releases kept their stamp.
const BLOCK: u64 = 1;
const PRODUCT: &[u8] = b"onecopy for PostgreSQL, format ";
const STAMP: &[u8] = b"1, stamp ";
const HEAD: &[u8] = b"3\n";
/// Where `pg_control` has the instance's state, and its last checkpoint's redo point and timeline.
const STATE: usize = 16;
const REDO: usize = 40;
const TIMELINE: usize = 48;
/// Where it has the timeline of the point that recovery must reach.
const RECOVERY_TIMELINE: usize = 144;
/// Where it has `max_prepared_transactions` and `track_commit_timestamp`.
const MOST_PREPARED: usize = 192;
const TRACKS_COMMITS: usize = 200;
/// Where it has the checksum of all before.
const CHECKSUM: usize = 288;
/// The states after a clean stop of a primary and of a standby.
const SHUT_DOWN: [u32; 2] = [1, 2];
/// Those of a standby, or of a recovery from an archive, that has stopped and that runs.
const ARCHIVE_RECOVERY: [u32; 2] = [2, 5];

pub const OTHER_DATA: &str = "it holds other data; make a new one with `onecopy volume create`";

#[derive(Serialize, Deserialize)]
pub struct Head {
    /// Drawn when the instance came onto this volume. A standby has its own.
    pub instance: u64,
    /// How many runs there have been.
    pub runs: u64,
    /// The volume's size. A smaller one may have lost pages.
    pub blocks: u64,
    pub wal: wal::Anchor,
    pub skeleton: skeleton::Anchor,
    /// The start of `pg_control`, whose rest is zeros.
    pub control: Vec<u8>,
}

impl Head {
    /// The LSN at which recovery starts.
    pub fn redo(&self) -> u64 {
        u64::from_ne_bytes(self.control_field(REDO))
    }

    pub fn redo_segment(&self) -> u64 {
        self.redo() - self.wal.segments.offset(self.redo())
    }

    pub fn is_shut_down(&self) -> bool {
        SHUT_DOWN.contains(&u32::from_ne_bytes(self.control_field(STATE)))
    }

    pub fn is_in_archive_recovery(&self) -> bool {
        ARCHIVE_RECOVERY.contains(&u32::from_ne_bytes(self.control_field(STATE)))
    }

    pub fn is_stopped_primary(&self) -> bool {
        u32::from_ne_bytes(self.control_field(STATE)) == SHUT_DOWN[0]
    }

    /// That of the last checkpoint.
    pub fn timeline(&self) -> u32 {
        u32::from_ne_bytes(self.control_field(TIMELINE))
    }

    /// The instance has left all timelines before this one.
    pub fn latest_timeline(&self) -> u32 {
        self.timeline().max(u32::from_ne_bytes(self.control_field(RECOVERY_TIMELINE)))
    }

    /// Options that give a recovery the settings which its WAL was written with.
    pub fn recovery_options(&self) -> [String; 2] {
        let most_prepared = u32::from_ne_bytes(self.control_field(MOST_PREPARED));
        let [tracks_commits] = self.control_field(TRACKS_COMMITS);
        [
            format!("--max_prepared_transactions={most_prepared}"),
            format!("--track_commit_timestamp={tracks_commits}"),
        ]
    }

    pub fn identifier(&self) -> u64 {
        u64::from_ne_bytes(self.control_field(0))
    }

    /// Gives `pg_control` another identifier of the system, which is its first field.
    pub fn set_identifier(&mut self, identifier: u64) {
        self.control[..8].copy_from_slice(&identifier.to_ne_bytes());
        let checksum = onecopy_wire::crc32c(&self.control[..CHECKSUM]);
        self.control[CHECKSUM..][..4].copy_from_slice(&checksum.to_ne_bytes());
    }

    /// All of `pg_control`.
    pub fn control_file(&self) -> Vec<u8> {
        [&self.control, &ZERO_BLOCK[self.control.len()..]].concat()
    }

    fn control_field<const N: usize>(&self, offset: usize) -> [u8; N] {
        self.control.get(offset..).and_then(<[u8]>::first_chunk).copied().unwrap_or([0; N])
    }

    pub fn write(&mut self, Blocks { volume, space, .. }: &Blocks) -> Result<()> {
        self.blocks = volume.blocks();
        // 0.4.0 passes over it, and leaves zeros in its place.
        let trailer = space.placement().list_writes.of_extents.len();
        let mut block = postcard::to_extend(&(&*self, trailer), [PRODUCT, HEAD].concat())?;
        assert!(block.len() <= BLOCK_SIZE, "pg_control fits a sector");
        block.resize(BLOCK_SIZE, 0);
        volume.write(BLOCK, &block, Placement::Uncached)?;
        Ok(())
    }
}

/// What is in the head's block.
pub enum Label {
    Blank,
    /// The volume has a tablespace of 0.3.0 or earlier.
    Stamp(String),
    /// With the number of lists in the table of extents.
    Head(Head, usize),
}

impl Label {
    pub fn read(volume: &EngineVolume) -> Result<Self> {
        let mut block = ZERO_BLOCK;
        volume.read_uncached(BLOCK, &mut block)?;
        let Some(rest) = block.strip_prefix(PRODUCT) else {
            ensure!(block == ZERO_BLOCK, OTHER_DATA);
            return Ok(Self::Blank);
        };
        match (rest.strip_prefix(STAMP), rest.strip_prefix(HEAD)) {
            (Some(stamp), _) => Ok(Self::Stamp(String::from_utf8_lossy(stamp).trim_end().into())),
            (_, Some(head)) => {
                let (head, trailer) =
                    postcard::from_bytes(head).context("its first blocks are damaged")?;
                Ok(Self::Head(head, trailer))
            }
            _ => bail!("it was written by a later version of onecopy"),
        }
    }
}
