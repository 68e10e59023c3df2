//! A backup's records, and their bytes.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use onecopy_wire::checksum;
use onecopy_wire::rewrite::Base;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

pub const MAGIC: &[u8] = b"1copyBAK";
const FORMAT: u32 = 1;
/// Records and blocks begin at multiples of this.
pub const PAGE: usize = 4096;
/// A byte short of a page, so that no backup has the length of a raw image.
pub const RECORD_BYTES: usize = PAGE - 1;
/// Fills the page of every record but the last.
pub const FILLER: [u8; 1] = *b"\n";
/// The most blocks that a record names. Their extents fit it, however scattered they are.
pub const RECORD_BLOCKS: usize = 128;

const CHECKSUM_AT: Range<usize> = 8..16;
const FORMAT_AT: Range<usize> = 16..20;
const ID_AT: Range<usize> = 20..36;
const OFFSET_AT: Range<usize> = 36..44;

pub type BackupId = [u8; 16];

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Header(Header),
    /// The blocks' bytes follow it.
    Data {
        extents: Vec<Extent>,
        checksum: u64,
    },
    /// Blocks that `--salvage` went past.
    Lost {
        extents: Vec<Extent>,
    },
    End,
    /// Blocks of an increment that have no data any more. Since version 7.
    Zeros {
        extents: Vec<Extent>,
    },
    /// With the next of its cuts. It is stored as a [`Rider`]. Since version 7.
    #[serde(skip)]
    Moment(Base),
}

/// To earlier releases it is a list of no lost block, so they can import a full backup that has it.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Rider {
    Lost { extents: [Extent; 0], moment: Base },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Header {
    pub cluster: String,
    pub volume: String,
    pub blocks: u64,
    pub taken_at: String,
    pub fuzzy: bool,
    /// Reserved for the snapshot that was exported.
    pub snapshot: Option<String>,
    /// In an increment, the id of the backup that has the blocks which it leaves out.
    pub base: Option<String>,
}

/// What a backup has after its data.
#[derive(Default)]
pub struct Ending {
    pub zeros: RoaringTreemap,
    pub lost_blocks: RoaringTreemap,
    /// From which an increment can follow it.
    pub moment: Option<Base>,
}

impl Header {
    /// As far as the names tell.
    pub fn is_of_same_volume(&self, other: &Self) -> bool {
        let [own, its] = [self, other].map(|it| (&it.cluster, it.volume.split('@').next()));
        own == its
    }
}

/// A first block, and the block after the last.
#[derive(Serialize, Deserialize)]
pub struct Extent(pub u64, pub u64);

impl Record {
    pub fn encode(&self, id: BackupId, offset: u64) -> Vec<u8> {
        let mut bytes =
            [MAGIC, &[0; 8], &FORMAT.to_le_bytes(), &id, &offset.to_le_bytes()].concat();
        let written = match self {
            Self::Moment(it) => {
                serde_json::to_writer(&mut bytes, &Rider::Lost { extents: [], moment: it.clone() })
            }
            _ => serde_json::to_writer(&mut bytes, self),
        };
        written.expect("a record is plain data");
        assert!(bytes.len() <= RECORD_BYTES, "a record fits its page");
        bytes.resize(RECORD_BYTES, b' ');
        let sum = own_checksum(&bytes);
        bytes[CHECKSUM_AT].copy_from_slice(&sum);
        bytes
    }

    /// `offset` is where the bytes were found.
    pub fn decode(bytes: &[u8; RECORD_BYTES], offset: u64) -> Result<(BackupId, Self)> {
        ensure!(
            bytes.starts_with(MAGIC) && bytes[CHECKSUM_AT] == own_checksum(bytes),
            "the backup is damaged at byte {offset}, or its export got no further; use another copy"
        );
        ensure!(
            bytes[FORMAT_AT] == FORMAT.to_le_bytes(),
            "the backup has a later format than {FORMAT}; use the release that made it"
        );
        ensure!(
            is_placed_at(bytes, offset),
            "the backup's parts are out of order at byte {offset}; use another copy"
        );
        let json = &bytes[OFFSET_AT.end..];
        let rider =
            serde_json::from_slice(json).map(|Rider::Lost { moment, .. }| Self::Moment(moment));
        let record = rider.or_else(|_| serde_json::from_slice(json));
        Ok((bytes[ID_AT].try_into()?, record.with_context(|| malformed(offset))?))
    }
}

pub fn malformed(offset: u64) -> String {
    format!("the backup has a record at byte {offset} that no export writes; use another copy")
}

/// The offset of a record among `bytes`, which begin at `start` in an image. A backup that is a
/// file inside the image does not count, since its records name other offsets. One that begins
/// inside the first page does, as a shell may have printed a line before it.
pub fn find_record(bytes: &[u8], start: u64) -> Option<u64> {
    let mut first_page = bytes.windows(OFFSET_AT.end).take(if start == 0 { PAGE } else { 0 });
    if let Some(header) = first_page.position(|bytes| is_placed_at(bytes, 0)) {
        return Some(header as u64);
    }
    let mut pages = (start..).step_by(PAGE).zip(bytes.chunks_exact(PAGE));
    pages.find_map(|(offset, page)| is_placed_at(page, offset).then_some(offset))
}

fn is_placed_at(bytes: &[u8], offset: u64) -> bool {
    bytes.starts_with(MAGIC) && bytes[OFFSET_AT] == offset.to_le_bytes()
}

fn own_checksum(bytes: &[u8]) -> [u8; 8] {
    checksum(&bytes[CHECKSUM_AT.end..]).0.to_le_bytes()
}
