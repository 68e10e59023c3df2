//! Finds out whether format 1's CRC could tell a store's pages apart.
//!
//! A lost write leaves the slot's last page, which passes if it has the same CRC. Pages that end in
//! their own CRC all have the same one, or one for each seed. No look at a single page shows that, but
//! the old journal does, and only until the migration.

use onecopy_wire::{BlockAddr, Version};
use rustc_hash::FxHashMap;

use super::format1::{Heads, term_of};
use crate::device::Device;
use crate::error::Unusable;
use crate::format::{Entry, Location, Place, Sum};
use crate::index::addresses;

/// The writes that have had each CRC. Chance gives three blocks the same among some millions, which
/// ends the count and so bounds it.
#[derive(Default)]
struct Crcs {
    writes: FxHashMap<u32, [Option<(u64, Version)>; 2]>,
    do_repeat: bool,
}

impl Crcs {
    fn note(&mut self, addr: u64, version: Version, crc: u32) {
        let writes = self.writes.entry(crc).or_default();
        match writes.iter_mut().find(|it| it.is_none_or(|(known, _)| known == addr)) {
            // Two blocks share one by chance even in a small store.
            None => self.do_repeat = true,
            Some(write) => {
                // A failover gives a retried write a second version.
                let is_rewrite = |(_, old)| old != version && term_of(old) == term_of(version);
                self.do_repeat = write.replace((addr, version)).is_some_and(is_rewrite);
            }
        }
    }

    fn note_place(&mut self, addr: u64, place: Place) {
        if let Some(Location { sum: Sum::Crc(crc), .. }) = place.location()
            && !self.do_repeat
        {
            self.note(addr, place.version, crc);
        }
    }
}

/// Whether three blocks have had one CRC, or a block was written again and kept its own. Equal pages
/// count too, since the earlier one's bytes are gone. Only reads.
pub fn do_crcs_repeat(device: &dyn Device, heads: &Heads) -> Result<bool, Unusable> {
    heads.check_last_commit(device)?;
    let mut crcs = Crcs::default();
    heads.visit_entries(device, &mut |entry| match entry {
        Entry::Block { addr, place, .. } => crcs.note_place(addr, place),
        Entry::Stripe { first, places, .. } => {
            let blocks = addresses(BlockAddr(first)).zip(places);
            blocks.for_each(|(addr, place)| crcs.note_place(addr.0, place));
        }
        _ => {}
    })?;
    Ok(crcs.do_repeat)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Body;

    /// Each write is a block, a version and a CRC.
    fn do_repeat(writes: &[(u64, u64, u32)]) -> bool {
        let mut crcs = Crcs::default();
        for &(addr, version, crc) in writes {
            let body = Body::At(Location { slot: 0, sum: Sum::Crc(crc) });
            crcs.note_place(addr, Place::sound(Version(version), body));
        }
        crcs.do_repeat
    }

    #[test]
    fn one_seed_for_all_pages_shows_and_so_does_one_for_each() {
        assert!(do_repeat(&[(0, 1, 7), (1, 2, 7), (2, 3, 7), (3, 4, 8)]));
        assert!(do_repeat(&[(0, 1, 7), (1, 2, 8), (1, 3, 8), (2, 4, 9)]));
    }

    #[test]
    fn a_sweep_a_retry_and_a_chance_pair_do_not_count() {
        assert!(!do_repeat(&[(0, 1, 7), (0, 1, 7), (0, 1 << 44, 7), (1, 2, 7)]));
    }
}
