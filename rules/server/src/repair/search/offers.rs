//! The unconfirmed copies that a search has been offered.
//!
//! Format 1's CRC can pass one page for another, so such bytes count only if a second copy agrees.
//! A copy that stays alone is barred, and kept for `recover`.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{PeerMessage, Supply};
use onecopy_wire::{Checksum, ServerId};
use smallvec::SmallVec;

use super::Wanted;
use crate::lane::host::Cx;

#[derive(Default)]
pub(super) struct Offers {
    copies: SmallVec<[(ServerId, Checksum); 2]>,
    is_never_mirrored: bool,
}

impl Offers {
    /// Says whether another server has offered the same bytes.
    pub fn note(&mut self, sender: ServerId, checksum: Checksum) -> bool {
        self.copies.retain(|(server, _)| *server != sender);
        let is_seconded = self.copies.iter().any(|&(_, other)| other == checksum);
        self.copies.push((sender, checksum));
        is_seconded
    }

    /// No second copy was lost, as there never was one. Any kill or resync leaves such writes.
    pub fn note_never_mirrored(&mut self) {
        self.is_never_mirrored = true;
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn has(&self, sender: ServerId) -> bool {
        self.copies.iter().any(|&(server, _)| server == sender)
    }

    pub fn contradict(&self, own: Checksum) -> bool {
        self.copies.iter().any(|&(_, other)| other != own)
    }

    /// Whether this disk's unconfirmed bytes may be used, given that no offer contradicts them.
    pub fn clear_own(&self, cx: &Cx<'_>) -> bool {
        self.others(cx.host.me.server).next().is_some()
            || self.is_never_mirrored
            || !Guard::LoneCrcIsBarred.holds()
            || !Guard::UnconfirmedIsCompared.holds()
    }

    /// Call it once nobody is left who could second them.
    pub fn bar(&self, cx: &mut Cx<'_>, entry: &ShardEntry, (addr, version): Wanted) {
        for holder in self.others(cx.host.me.server) {
            cx.tell_partner(
                entry.shard,
                holder,
                &PeerMessage::Supply(addr, version, Supply::Disputed),
            );
        }
    }

    fn others(&self, me: ServerId) -> impl Iterator<Item = ServerId> {
        self.copies.iter().map(|&(server, _)| server).filter(move |&server| server != me)
    }
}
