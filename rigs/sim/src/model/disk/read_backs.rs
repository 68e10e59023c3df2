//! A commit that reads blocks back, and writes the spoiled ones again.

use onecopy_server_rules::disk::{REWRITES, ReadBack};
use onecopy_wire::{BlockAddr, ShardId, Version};

use super::{Landing, SimDisk};
use crate::damage::Fate;
use crate::dice::Dice;
use crate::model::image::{Cell, Harm};
use crate::stamp::Stamp;

/// Another page that ends in its own CRC, as half of all do.
pub const LOST: Harm = Harm::Replaced(Stamp::DIRTY);

impl SimDisk {
    /// Call it after a flush, before anybody hears of that.
    pub fn read_back_flushed(&mut self, dice: &mut Dice) {
        for (shard, addr, version) in std::mem::take(&mut self.due_read_backs) {
            let image = self.durable.shard(shard);
            let cell = Some(image.cell(addr)).filter(|it| it.version == version && !it.is_barred());
            let Some(cell) = cell.or_else(|| image.replaced(addr, version).next()) else {
                continue;
            };
            let is_own = |it: &mut Landing| (it.addr, it.version) == (addr, version);
            let landing = self.landings.extract_if(.., is_own).last();
            let mut harm = if landing.is_some() { self.write_once(dice) } else { cell.harm };
            let mut found = ReadBack::Intact;
            for rewrites_left in (0..=REWRITES).rev() {
                if self.gives_back(dice, shard, harm) {
                    break;
                }
                self.failed_reads.push((addr, version));
                found = if rewrites_left > 0 { ReadBack::Rewritten } else { ReadBack::Spoiled };
                harm = if rewrites_left > 0 { self.write_once(dice) } else { harm };
            }
            if harm != cell.harm {
                self.set_harm(shard, (addr, version), harm);
            }
            match harm {
                Some(_) => self.left_spoiled.push((addr, version, landing)),
                None => self.lost_writes.retain(|it| *it != (shard, addr, version)),
            }
            self.read_backs.push((shard, version, found));
        }
    }

    fn write_once(&mut self, dice: &mut Dice) -> Option<Harm> {
        let fate = self.unreliability.fate_of_write(dice);
        self.strays += usize::from(fate == Fate::Misdirected);
        (fate != Fate::Landed).then_some(LOST)
    }

    fn gives_back(&mut self, dice: &mut Dice, shard: ShardId, harm: Option<Harm>) -> bool {
        let fails = dice.chance(self.unreliability.fails_reads)
            || self.unreliability.fails_block(dice, true);
        if !fails {
            self.read_meter.failures_in_a_row.remove(&self.table.lane_of(shard));
        }
        !fails && harm.is_none()
    }

    fn set_harm(&mut self, shard: ShardId, wanted: (BlockAddr, Version), harm: Option<Harm>) {
        let set = |addr, cell: &mut Cell| {
            if (addr, cell.version) == wanted && cell.stamp.is_some() && !cell.is_barred() {
                cell.harm = harm;
            }
        };
        let is_being_repaired = self.is_syncing(wanted.0, wanted.1);
        let visible = (!is_being_repaired).then_some(&mut self.visible);
        for image in [&mut self.durable].into_iter().chain(visible) {
            image.shard_mut(shard).update(wanted.0, |cell| set(wanted.0, cell));
            image.replaced_mut().for_each(|it| set(it.addr, &mut it.cell));
        }
        self.unpublished.values_mut().for_each(|(_, addr, cell)| set(*addr, cell));
    }
}
