//! A thin clone of one of a [`Chain`]'s snapshots. It reads as that moment, but for its own writes.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use onecopy_client::{Placement, Volume};
use rand::{random, random_bool, random_range};

use super::snapshots::{Chain, answered};
use super::tally::count;

pub struct ThinClone {
    pub volume: Volume,
    /// The numbers that each block may hold. Zero is a hole. A block that has two is written no more.
    blocks: BTreeMap<u64, Vec<u64>>,
}

impl ThinClone {
    /// `moment` is how many writes its parent has, which is a snapshot of the first volume.
    pub fn of(volume: Volume, moment: u64) -> Self {
        let blocks = Chain::numbers_at(moment).filter(|((of, _), _)| *of == 0);
        Self { volume, blocks: blocks.map(|((_, block), it)| (block, vec![it])).collect() }
    }

    /// Writes or discards a few blocks.
    pub fn change(&mut self) {
        for block in (0..8).map(|_| random_range(0..Chain::BLOCKS)) {
            let Some(held) = self.blocks.get_mut(&block).filter(|it| it.len() == 1) else {
                continue;
            };
            let number = if random_bool(0.2) { 0 } else { random() };
            let written = match number {
                0 => self.volume.discard(block),
                _ => self.volume.write_with(block, &Chain::bytes(number), Placement::Evict),
            };
            held.retain(|_| written.is_err());
            held.push(number);
            if written.is_err() {
                return;
            }
        }
    }

    /// Says whether every read was answered.
    pub fn check(&self) -> Result<bool> {
        let name = self.volume.name();
        let Some(pages) = answered(name, self.volume.read_many(0..Chain::BLOCKS))? else {
            return Ok(false);
        };
        for ((block, held), page) in self.blocks.iter().zip(pages) {
            ensure!(
                held.iter().any(|&it| page[..] == Chain::bytes(it)),
                "block {block} of the clone {name} has write {} in place of {held:?}",
                Chain::number_in(&page[..])
            );
            // So that the next reads are not all this node's own hits.
            if random_bool(0.5) {
                self.volume.evict(*block);
            }
        }
        count("clones read in full", 1);
        Ok(true)
    }
}
