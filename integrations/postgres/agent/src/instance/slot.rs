//! A replication slot's file, and the snapshots that logical decoding starts from.

use super::layout::SNAPSHOTS;

const DATABASE: usize = 80;
const RESTART: usize = 96;
const INVALIDATED: usize = 104;
const CONFIRMED: usize = 112;
/// `RS_INVAL_WAL_LEVEL`, the cause that PostgreSQL has for taking every logical slot.
const NO_LOGICAL_WAL: u32 = 3;

pub struct State {
    pub is_logical: bool,
    /// The LSN from which it keeps WAL, or zero.
    pub restart: u64,
    /// Its consumer has all before this LSN.
    pub confirmed: u64,
}

impl State {
    /// The file has a magic number, and then the checksum of its rest.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let word = |at: usize| bytes.get(at..)?.first_chunk().copied().map(u64::from_ne_bytes);
        let (restart, confirmed) = (word(RESTART)?, word(CONFIRMED)?);
        let is_whole = bytes[4..8] == onecopy_wire::crc32c(&bytes[8..]).to_ne_bytes();
        is_whole.then(|| Self { is_logical: bytes[DATABASE..][..4] != [0; 4], restart, confirmed })
    }

    /// Decoding starts from this one, if it exists.
    pub fn own_snapshot(&self) -> String {
        format!("{SNAPSHOTS}/{:X}-{:X}.snap", self.restart >> 32, self.restart as u32)
    }

    /// Otherwise it may start from any of these.
    pub fn may_start_from(&self, path: &str) -> bool {
        snapshot_lsn(path).is_some_and(|it| (self.restart..=self.confirmed).contains(&it))
    }
}

/// Says whether the file, which must be whole, was that of a valid slot.
pub fn invalidate(bytes: &mut [u8]) -> bool {
    let was_valid = bytes[INVALIDATED..][..4] == [0; 4];
    if was_valid {
        bytes[INVALIDATED..][..4].copy_from_slice(&NO_LOGICAL_WAL.to_ne_bytes());
        let checksum = onecopy_wire::crc32c(&bytes[8..]);
        bytes[4..8].copy_from_slice(&checksum.to_ne_bytes());
    }
    was_valid
}

pub fn is_snapshot(path: &str) -> bool {
    snapshot_lsn(path).is_some()
}

fn snapshot_lsn(path: &str) -> Option<u64> {
    let name = path.strip_prefix(SNAPSHOTS)?.strip_prefix('/')?.strip_suffix(".snap")?;
    let (high, low) = name.split_once('-')?;
    Some(u64::from_str_radix(high, 16).ok()? << 32 | u64::from_str_radix(low, 16).ok()?)
}
