//! Writes a whole catalog as a new journal, in free slots. Until a head names it, nothing has changed.

use std::collections::VecDeque;
use std::io;

use onecopy_wire::BLOCK_SIZE;

use crate::catalog::Catalog;
use crate::device::{Buffer, Device};
use crate::error::Unusable;
use crate::format::{Entry, Head, PageRef, RING, head_slots};
use crate::index::Cursor;
use crate::journal::{Chain, Group};
use crate::slot_set::Used;
use crate::space::{RESERVE, Space, is_no_space, runs};

/// How many slots go to the device at once.
const SLOTS_AT_ONCE: usize = 512;

pub struct Rewrite<'a> {
    device: &'a dyn Device,
    pub space: Space,
    /// What is yet to be written.
    pub group: Group,
    /// Roughly what the journal takes, and the reserve.
    mebibytes: u64,
}

impl<'a> Rewrite<'a> {
    /// Leaves the slots in `used` alone.
    pub fn begin(device: &'a dyn Device, catalog: &Catalog, used: Used) -> Result<Self, Unusable> {
        let bytes = 64 * catalog.index.block_count() as u64 + RESERVE * BLOCK_SIZE as u64;
        let mebibytes = bytes.div_ceil(1 << 20);
        let mut heads = Vec::from_iter((0..RING as u64).flat_map(head_slots));
        heads.sort_unstable();
        runs(&heads).try_for_each(|run| device.set_aside(run)).map_err(|it| why(it, mebibytes))?;
        let mut space = Space::of(device, used)?;
        space.grow_now(device)?;
        Ok(Self { device, space, group: Group::default(), mebibytes })
    }

    /// Makes `bytes` durable in a free slot, which the journal then leaves alone.
    pub fn put_aside(&mut self, bytes: &Buffer) -> Result<(), Unusable> {
        self.group.add(self.space.take(), Buffer(bytes.0).into());
        self.write()?;
        Ok(self.device.sync()?)
    }

    /// Makes the journal durable, beginning with page `number`.
    pub fn finish(
        mut self,
        catalog: &Catalog,
        store: u64,
        number: u64,
    ) -> Result<(Head, VecDeque<PageRef>), Unusable> {
        let mut chain = Chain::empty(store, number, &mut self.space);
        let stripes = catalog.repeat_stripes(Cursor::default()).map(|(_, entry)| entry);
        let states = catalog.states.iter().map(|(&shard, state)| Entry::state(shard, state));
        for entry in catalog.preamble().chain(states).chain(stripes) {
            chain.append(&entry, &mut self.space, &mut self.group);
            if self.group.writes.len() >= SLOTS_AT_ONCE {
                self.write()?;
            }
        }
        self.write()?;
        self.device.sync()?;
        chain.head.durable = chain.head.end.offset;
        Ok(chain.into_parts())
    }

    fn write(&mut self) -> Result<(), Unusable> {
        self.space.grow_now(self.device)?;
        if !self.group.fits(self.space.capacity()) {
            return Err(Unusable::NoRoom { mebibytes: self.mebibytes });
        }
        self.device.write(&self.group.writes).map_err(|cause| why(cause, self.mebibytes))?;
        self.group.clear();
        Ok(())
    }
}

fn why(cause: io::Error, mebibytes: u64) -> Unusable {
    if is_no_space(&cause) { Unusable::NoRoom { mebibytes } } else { Unusable::Io(cause) }
}
