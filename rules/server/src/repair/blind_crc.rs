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

#[cfg(test)]
mod tests {
    use super::*;

    /// Its CRC starts from the state that a private prefix leaves.
    fn seeded_page(fill: u8) -> Vec<u8> {
        let body = vec![fill; BLOCK_SIZE - 4];
        let crc = crc32c(&[b"seed", &body[..]].concat());
        [&body[..], &crc.to_le_bytes()].concat()
    }

    /// Known issue: every page ends in its own CRC for some seed, so no one page can show this.
    #[test]
    #[should_panic(expected = "it is served uncompared")]
    fn a_page_whose_crc_has_a_private_seed_waits_for_its_comparison() {
        let (page, other) = (seeded_page(1), seeded_page(2));
        assert_eq!(crc32c(&page), crc32c(&other), "either passes for the other");
        let block = page[..].try_into().unwrap();
        assert!(is_blind(Content::of(block)), "it is served uncompared");
    }
}
