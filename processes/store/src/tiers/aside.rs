//! Answers an operator's questions about the copies that either tier has set aside.

use onecopy_wire::inspect::{Answer, AsideCopy, AsideQuery};
use onecopy_wire::{BlockAddr, VolumeId};

use super::Tiers;
use crate::Store;
use crate::device::Slot;

/// In the id of a copy on the disk behind flash.
const BEHIND_FLASH: u64 = 1 << Slot::BITS;

impl Tiers {
    fn stores_mut(&mut self) -> impl Iterator<Item = &mut Store> {
        [&mut self.flash].into_iter().chain(self.backing.as_mut().map(|it| &mut it.disk))
    }

    /// The volumes that have copies set aside, once for each tier.
    pub fn volumes_aside(&self) -> impl Iterator<Item = VolumeId> {
        self.stores().flat_map(Store::volumes_aside)
    }

    /// `None` if a read with `tag` has begun, which ends as one of [`Self::read_kept`] does.
    pub fn answer_aside(&mut self, query: AsideQuery, tag: u64) -> Option<Answer> {
        let (first, last) = match query {
            AsideQuery::Keep(..) | AsideQuery::Restored(..)
                if !self.stores().all(|it| it.has_room_for_entries()) =>
            {
                return Some(Answer::Unavailable("its disk is full".into()));
            }
            AsideQuery::Keep(shard, addr, restore) => {
                self.stores_mut().for_each(|it| it.set_aside(shard, addr, restore));
                (addr, addr)
            }
            AsideQuery::Restored(_, addr, lost, version) => {
                self.stores_mut().for_each(|it| it.note_restored(addr, lost, version));
                (addr, addr)
            }
            AsideQuery::Free(shard, addr) => {
                self.stores_mut().for_each(|it| it.free_aside(shard, addr));
                (addr, addr)
            }
            AsideQuery::List(volume, from) => {
                let last = BlockAddr::MAX_BLOCKS - 1;
                if volume > VolumeId::MAX || from > last {
                    return Some(Answer::Aside(Vec::new()));
                }
                (BlockAddr::new(volume, from), BlockAddr::new(volume, last))
            }
            AsideQuery::Read(_, addr, id) => {
                let store = match id & BEHIND_FLASH {
                    0 => Some(&mut self.flash),
                    _ => self.backing.as_mut().map(|it| &mut it.disk),
                };
                let has_begun = store.is_some_and(|it| it.read_aside(addr, id as Slot, tag));
                return (!has_begun).then_some(Answer::Kept(None));
            }
        };
        let behind = self.backing.iter().flat_map(|it| it.disk.aside(first, last));
        let behind = behind.map(|it| AsideCopy { id: it.id | BEHIND_FLASH, ..it });
        let mut copies = Vec::from_iter(self.flash.aside(first, last).chain(behind));
        AsideCopy::cut_to_page(&mut copies);
        Some(Answer::Aside(copies))
    }
}
