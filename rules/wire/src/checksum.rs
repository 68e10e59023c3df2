//! The checksum that stands for a block's bytes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A block's XXH3-64, which goes with it from its writer to its readers. It is part of the disk format.
///
/// Bytes with equal checksums are taken as equal. No CRC can do that job: it is linear, so all pages
/// that end in their own CRC have the same one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "postcard::fixint::le")] pub u64);

/// Stands for the checksum of a block that was claimed without its bytes. Those are never shipped.
pub const UNREAD: Checksum = Checksum(0);

impl fmt::Debug for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Computes a [`Checksum`].
pub fn checksum(bytes: &[u8]) -> Checksum {
    Checksum(twox_hash::XxHash3_64::oneshot(bytes))
}

/// The CRC-32C, which finds damage in a file's own records. It never stands for users' bytes.
pub fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{BLOCK_SIZE, ZERO_BLOCK};

    #[test]
    fn pages_that_end_in_their_own_crc_differ() {
        let pages = (0..10_000u32).map(|number| {
            let mut page = ZERO_BLOCK;
            page[100..104].copy_from_slice(&number.to_le_bytes());
            let (body, trailer) = page.split_at_mut(BLOCK_SIZE - 4);
            trailer.copy_from_slice(&crc32c(body).to_le_bytes());
            (crc32c(&page), checksum(&page).0)
        });
        let (crcs, checksums): (BTreeSet<_>, BTreeSet<_>) = pages.unzip();
        assert_eq!((crcs.len(), checksums.len()), (1, 10_000));
    }

    #[test]
    fn it_is_the_published_xxh3() {
        assert_eq!(checksum(b""), Checksum(0x2d06_8005_38d3_94c2));
    }
}
