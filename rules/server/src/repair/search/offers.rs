//! The unconfirmed copies that a search has been offered.
//!
//! Format 1's CRC can pass one page for another, so such bytes count only if a second copy agrees.
//! A copy that stays alone counts as lost, but only until a server comes that vouches for it.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BLOCK_SIZE, Checksum, Content, ServerId, crc32c};
use smallvec::SmallVec;

use crate::lane::host::Cx;

/// The CRC-32C of any bytes that end in their own, plain or inverted.
const RESIDUES: [u32; 2] = [0x4867_4bc7, u32::MAX];
const SECTOR: usize = 512;

/// Whether the block's CRC depends on what it holds. That of pages which each end in their own does not.
fn is_told_by_crc(content: Content<'_>) -> bool {
    let has_residue = |page| RESIDUES.contains(&crc32c(page));
    let mut page_sizes = (SECTOR.ilog2()..=BLOCK_SIZE.ilog2()).map(|bits| 1 << bits);
    !page_sizes.any(|size| content.bytes.0.chunks(size).all(has_residue))
}

struct Offer {
    sender: ServerId,
    checksum: Checksum,
}

#[derive(Default)]
pub(super) struct Offers {
    copies: SmallVec<[Offer; 2]>,
    /// Those who have said that the write never reached them.
    missed_by: SmallVec<[ServerId; 2]>,
}

impl Offers {
    /// Says whether another server has offered the same bytes.
    pub fn note(&mut self, sender: ServerId, checksum: Checksum) -> bool {
        self.copies.retain(|it| it.sender != sender);
        let is_seconded = self.copies.iter().any(|it| it.checksum == checksum);
        self.copies.push(Offer { sender, checksum });
        is_seconded
    }

    pub fn note_missed_by(&mut self, sender: ServerId) {
        if !self.missed_by.contains(&sender) {
            self.missed_by.push(sender);
        }
    }

    /// Whether a lone copy counts, as no second one was lost: any kill or resync leaves such writes.
    ///
    /// Its holder must name its `partner` of that time, which it does only if its store's CRCs tell
    /// pages apart. That server must have missed the write. A newcomer has missed writes that both had.
    pub fn accept_alone(&self, partner: Option<ServerId>, content: Content<'_>) -> bool {
        let is_partner = |&id| partner == Some(id) || !Guard::OnlyPartnerVouches.holds();
        self.missed_by.iter().any(is_partner) && is_told_by_crc(content)
            || !Guard::LoneCrcIsBarred.holds()
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn has(&self, sender: ServerId) -> bool {
        self.copies.iter().any(|it| it.sender == sender)
    }

    pub fn contradict(&self, own: Checksum) -> bool {
        self.copies.iter().any(|it| it.checksum != own)
    }

    /// Whether this disk's unconfirmed bytes may be used, given that no offer contradicts them.
    pub fn clear_own(&self, cx: &Cx<'_>, entry: &ShardEntry, own: Content<'_>) -> bool {
        self.copies.iter().any(|it| it.sender != cx.host.me.server)
            || self.accept_alone(cx.disk.partner_in_format_1(entry.shard), own)
            || !Guard::UnconfirmedIsCompared.holds()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_crc_tells_pages_of_any_size_that_end_in_their_own() {
        for (size, inversion) in [(512, 0), (4096, u32::MAX), (8192, 0), (8192, u32::MAX)] {
            let mut block = std::array::from_fn(|at| (at % 251) as u8);
            assert!(is_told_by_crc(Content::of(&block)));
            for page in block.chunks_mut(size) {
                let (body, end) = page.split_last_chunk_mut().unwrap();
                *end = (crc32c(body) ^ inversion).to_le_bytes();
            }
            assert!(!is_told_by_crc(Content::of(&block)), "{size}");
        }
    }
}
