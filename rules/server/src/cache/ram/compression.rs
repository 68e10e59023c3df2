//! Compresses blocks in a lane's spare time, once its RAM has run short, and expands them for readers.

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::mix;
use onecopy_wire::{BLOCK_SIZE, Block, BlockAddr, Bytes, Content, Token};

use super::classes::Cell;
use super::codec::{self, MAX_LEN};
use super::frames::Usage;
use super::{Place, Ram, Resident};
use crate::Server;
use crate::lane::host::Cx;

/// The blocks that came or were lent last stay plain, in so small a part of the frames.
const PLAIN_PART: usize = 20;

/// The bytes of storage RAM that such a block takes on average, once its server has had time for it.
pub fn ram_bytes(block: &Block) -> usize {
    let buffer = &mut [0; _];
    let compressed = codec::compress(block, buffer).filter(|_| !codec::looks_random(block));
    let size = compressed.map_or(BLOCK_SIZE, |bytes| Cell::new(bytes.len(), 0).size());
    PLAIN_PART * size * BLOCK_SIZE / (size + (PLAIN_PART - 1) * BLOCK_SIZE)
}

impl Server {
    /// Compresses one block, if one is due. That takes about ten microseconds, so call it when
    /// nothing else waits. It sends nothing, and need never be called.
    pub fn compress_next(&mut self) {
        if self.is_compression_due() {
            self.host.counters.compressions += u64::from(self.host.ram.compress_next());
        }
    }

    /// Whether [`Self::compress_next`] has anything to do.
    pub fn is_compression_due(&self) -> bool {
        self.host.ram.is_compression_due()
    }

    /// Flips one bit of a compressed block, as bad memory would, for the simulator. Says of which.
    pub fn damage_compressed(&mut self, draw: u64) -> Option<Token> {
        self.host.ram.damage(draw)
    }
}

impl Cx<'_> {
    /// Finds a copy in RAM, with its bytes ready for [`Ram::content`]. One that is damaged is dropped.
    pub fn open_in_ram(&mut self, addr: BlockAddr) -> Option<(u32, Resident)> {
        let ram = &mut self.host.ram;
        let (slot, it) = ram.find(addr)?;
        if ram.is_compressed(slot) {
            self.host.counters.expansions += 1;
            if !ram.expand(slot, it) {
                tracing::warn!("block {addr:?} was damaged in RAM; check this machine's memory");
                self.host.counters.damaged_in_ram += 1;
                ram.remove(self.net, slot);
                return None;
            }
        }
        Some((slot, it))
    }
}

impl Ram {
    pub fn is_compressed(&self, slot: u32) -> bool {
        matches!(self.slots[slot as usize].place, Place::Compressed(_))
    }

    /// Whether a slot's bytes still are, or expand to, those of its checksum.
    pub fn is_intact(&self, slot: u32, it: Resident) -> bool {
        let Place::Compressed(cell) = self.slots[slot as usize].place else {
            return self.content(slot, it).is_intact();
        };
        let (buffer, block) = (&mut [0; MAX_LEN], &mut [0; BLOCK_SIZE]);
        expands_to(it, self.classes.read(&self.frames, cell, buffer), block)
    }

    pub(super) fn is_compression_due(&self) -> bool {
        self.is_short && self.frames.queued() > self.capacity() / PLAIN_PART
    }

    /// Takes the oldest block off the queue. Says whether it shrank.
    pub(super) fn compress_next(&mut self) -> bool {
        let (frame, slot) = self.frames.first_queued();
        self.frames.assign(frame, Usage::Plain(slot));
        self.is_short = self.is_compression_due();
        let it = self.resident(slot).expect("a queued slot is in use");
        if self.is_void(&it) || !self.quotas.compresses(it.addr) {
            return false;
        }
        let Some(bytes) = codec::compress(self.frames.memory.block(frame), &mut self.buffer) else {
            return false;
        };
        self.frames.release(frame);
        let cell = self.classes.insert(&mut self.frames, slot, bytes);
        self.slots[slot as usize].place = Place::Compressed(cell);
        self.quotas.count(it.addr, cell.size() as isize - BLOCK_SIZE as isize);
        self.add_slots();
        true
    }

    /// Readies a slot's bytes for [`Self::content`]. Says whether they are fit to send.
    pub(super) fn expand(&mut self, slot: u32, it: Resident) -> bool {
        let Place::Compressed(cell) = self.slots[slot as usize].place else { return true };
        let bytes = self.classes.read(&self.frames, cell, &mut self.buffer[..]);
        let is_fit =
            expands_to(it, bytes, &mut self.expanded) || !Guard::ExpandedBytesChecked.holds();
        self.expanded_from = is_fit.then_some(it.token);
        is_fit
    }

    /// A block that is lent goes to the back of the queue, and turns plain again if there is room.
    pub(super) fn keep_plain(&mut self, slot: u32, it: Resident) {
        match self.slots[slot as usize].place {
            Place::Plain(frame) => {
                if self.frames.queued() > 0 && self.frames.usage(frame) == Usage::Queued(slot) {
                    self.frames.assign(frame, Usage::Queued(slot));
                }
            }
            Place::Compressed(cell) => {
                let has_room = self.has_room() && !self.quotas.is_spent(it.addr);
                if has_room && self.expanded_from == Some(it.token) {
                    self.free_cell(cell);
                    let frame = self.frames.take(Usage::Queued(slot));
                    *self.frames.memory.block_mut(frame) = *self.expanded;
                    self.slots[slot as usize].place = Place::Plain(frame);
                    self.quotas.count(it.addr, (BLOCK_SIZE - cell.size()) as isize);
                    self.note_arrival(it.addr);
                }
            }
        }
    }

    /// Once RAM or a volume's limit is nearly used up, the whole queue is worked off. Stopping at
    /// some free frames would gain no more than those from each burst.
    pub(super) fn note_arrival(&mut self, addr: BlockAddr) {
        // Room that only compression has made is kept for the next burst.
        let vacant = self.frames.vacant().min(self.capacity().saturating_sub(self.occupied()));
        self.is_short =
            self.is_short || vacant <= self.capacity() / 128 || self.quotas.is_nearly_spent(addr);
    }

    pub(super) fn free_cell(&mut self, cell: Cell) {
        if let Some(moved) = self.classes.remove(&mut self.frames, cell) {
            let Place::Compressed(its) = &mut self.slots[moved as usize].place else {
                unreachable!("a class lists only compressed blocks")
            };
            its.index = cell.index;
        }
    }

    pub(super) fn damage(&mut self, draw: u64) -> Option<Token> {
        let cells = self.slots.iter().filter_map(|slot| match slot.place {
            Place::Compressed(cell) => Some((slot.resident?.token, cell)),
            Place::Plain(_) => None,
        });
        let (token, cell) = { cells }.nth(draw as usize % self.classes.blocks().max(1))?;
        let len = self.classes.read(&self.frames, cell, &mut self.buffer[..]).len();
        let bit = mix(draw) as usize % (8 * len);
        self.buffer[bit / 8] ^= 1 << (bit % 8);
        self.classes.write(&mut self.frames, cell, &self.buffer[..len]);
        Some(token)
    }
}

fn expands_to(it: Resident, compressed: &[u8], block: &mut Block) -> bool {
    codec::expand(compressed, block)
        && Content { checksum: it.checksum, bytes: Bytes(block) }.is_intact()
}
