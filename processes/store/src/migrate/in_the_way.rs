//! Moves the blocks of format 1 that lie where the new heads go.
//!
//! They are the only blocks whose slots a migration overwrites. No read tells rot from a steady
//! misread, under which the slot still has the block. So one that fails its CRC needs the operator's word.

use onecopy_wire::{BlockAddr, ShardId};

use crate::catalog::Catalog;
use crate::device::{Buffer, Device, read_any};
use crate::error::Unusable;
use crate::format::{Body, Location, Place, is_head_slot};
use crate::recovery::rewrite::Rewrite;

/// The operator's word is a file of this name beside the store, which the migration uses up.
pub const ACCEPT_DAMAGE: &str = "blocks.accept-damage";

struct Block {
    shard: ShardId,
    addr: BlockAddr,
    place: Place,
    location: Location,
    bytes: Box<Buffer>,
}

/// Each block with the very bytes that were checked.
pub struct InTheWay(Vec<Block>);

impl InTheWay {
    /// Only reads.
    pub fn read(
        device: &dyn Device,
        catalog: &Catalog,
        accepts_damage: bool,
    ) -> Result<Self, Unusable> {
        let (mut blocks, mut damaged) = (Vec::new(), 0);
        for (shard, addr, place) in catalog.index.blocks() {
            let Some(location) = place.location().filter(|it| is_head_slot(it.slot)) else {
                continue;
            };
            let bytes = read_any(device, &[location.slot], Some)?.ok_or(Unusable::CUT_SHORT)?;
            damaged += usize::from(!location.sum.matches(&bytes.0));
            blocks.push(Block { shard, addr, place, location, bytes });
        }
        match damaged == 0 || accepts_damage {
            true => Ok(Self(blocks)),
            false => Err(Unusable::DamageInTheWay(damaged)),
        }
    }

    /// A block keeps its CRC, so one that fails it stays damaged.
    pub fn move_away(self, catalog: &mut Catalog, rewrite: &mut Rewrite<'_>) {
        for Block { shard, addr, place, location, bytes } in self.0 {
            let slot = rewrite.space.take();
            rewrite.group.add(slot, bytes.into());
            let body = Body::At(Location { slot, ..location });
            catalog.index.replace(shard, addr, Place { body, ..place });
        }
    }
}
