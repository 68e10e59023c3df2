//! What a read of the simulated disk comes to.

use std::fmt;

use onecopy_server_rules::disk::Loaded;
use onecopy_wire::{Block, BlockAddr, Content, LaneId};

use super::SimDisk;
use crate::dice::Dice;
use crate::model::image::{Cell, Harm};

pub struct Read {
    addr: BlockAddr,
    cell: Cell,
    is_unreadable: bool,
    bytes: Option<Block>,
}

impl SimDisk {
    pub fn finish_read(&mut self, dice: &mut Dice, tag: (LaneId, u64)) -> Read {
        let (addr, cell) = self.reads.remove(&tag).unwrap_or_default();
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
