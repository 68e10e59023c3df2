//! What a read of the simulated disk comes to.

use std::fmt;

use onecopy_server_rules::disk::Loaded;
use onecopy_wire::{Block, BlockAddr, Content, LaneId};

use super::SimDisk;
use crate::damage::Fate;
use crate::dice::Dice;
use crate::model::image::{Cell, Harm};
use crate::stamp::Stamp;

pub struct Read {
    addr: BlockAddr,
    cell: Cell,
    is_unreadable: bool,
    bytes: Option<Block>,
}

impl SimDisk {
    pub fn finish_read(&mut self, dice: &mut Dice, tag: (LaneId, u64)) -> Read {
        let (addr, mut cell) = self.reads.remove(&tag).unwrap_or_default();
        if let Some(shard) = self.spare_reads.remove(&tag) {
            cell.version = self.visible.shard(shard).cell(addr).version;
            let fate = self.unreliability.fate_of_write(dice);
            self.strays += usize::from(fate == Fate::Misdirected);
            cell.harm = (fate != Fate::Landed).then_some(Harm::Replaced(Stamp::DIRTY));
            self.failed_reads.extend(cell.harm.map(|_| (addr, cell.version)));
            self.spare = cell.harm.is_none().then_some(addr);
        }
        let has_slot = cell.stamp.is_some() && !cell.is_barred();
        let fails = has_slot && dice.chance(self.unreliability.fails_reads);
        self.failed_reads.extend(fails.then_some((addr, cell.version)));
        let is_unreadable = fails || has_slot && cell.harm == Some(Harm::BadSector);
        Read { addr, cell, is_unreadable, bytes: cell.checked_bytes() }
    }
}

impl Read {
    pub fn loaded(&self) -> Loaded<'_> {
        match &self.bytes {
            _ if self.is_unreadable => Loaded::Unreadable,
            Some(bytes) => Loaded::Data(Content::of(bytes)),
            None if self.cell.is_discarded() => Loaded::Zeros,
            None => Loaded::Damaged,
        }
    }
}

impl fmt::Debug for Read {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {:?}: {:?}", self.addr, self.cell, self.loaded())
    }
}
