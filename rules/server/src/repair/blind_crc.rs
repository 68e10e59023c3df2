//! The pages for which the CRC of the store's format 1 says nothing.
//!
//! Bytes that end in their own CRC all have the same one, so any such page passes for any other.

use onecopy_protocol::guard::Guard;
use onecopy_wire::{BLOCK_SIZE, Content, crc32c};

/// The sizes of the pages that a block may be made of.
const PAGE_SIZES: [usize; 5] = [512, 1024, 2048, 4096, BLOCK_SIZE];

/// Whether only a comparison can show that unconfirmed bytes are their block's.
pub(crate) fn is_blind(content: Content<'_>) -> bool {
    let ends_in_own_crc = |size: usize| {
        let (body, end) = content.bytes.0[BLOCK_SIZE - size..].split_at(size - 4);
        let crc = crc32c(body);
        [crc, !crc].iter().any(|it| it.to_le_bytes() == end)
    };
    PAGE_SIZES.into_iter().any(ends_in_own_crc)
        && Guard::BlindCrcAwaitsPartner.holds()
        && Guard::UnconfirmedIsCompared.holds()
}
