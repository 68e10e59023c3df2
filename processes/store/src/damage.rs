//! Damage on purpose, for tests of what happens next.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{io, thread};

use onecopy_wire::{BLOCK_SIZE, BlockAddr};

use crate::catalog::Catalog;
use crate::device::{Buffer, Device, FILE_NAME, FileDevice, Slot, byte_offset, load};
use crate::error::{StoreError, Unusable};
use crate::format::{HEAD_MAGIC, Location, PAGE_BYTES, PAGE_MAGIC, claimed_format};
use crate::recovery::{self, Found, Recovered, read_heads};
use crate::scrub::bad_copies;
use crate::shared::SEAL_DELAY;

/// Something in a store's file.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// A block's bytes.
    Block(BlockAddr),
    /// A head: 0 is the newest.
    Head(usize),
    /// A full page of the journal, whose commit has ended: 0 is the oldest.
    Page(usize),
}

/// For tests: where each copy of `target` begins in the file. None, if there is no such thing.
/// It only reads, and the store may be open in another process. Of format 1 it finds only blocks.
pub fn offsets_of(dir: &Path, target: Target) -> Result<Vec<u64>, StoreError> {
    let slots = with_device(dir, |device| slots_of(device, target))?;
    Ok(slots.into_iter().map(byte_offset).collect())
}

/// For tests: flips bits in the first `copies` copies of `target`, and says how many it had of those.
pub fn damage(dir: &Path, target: Target, copies: usize) -> Result<usize, StoreError> {
    with_device(dir, |device| {
        let slots = Vec::from_iter(slots_of(device, target)?.into_iter().take(copies));
        spoil(device, &slots)
    })
}

/// For tests: flips bits in the chosen blocks at once, and says how many had bytes. If the store was
/// killed before it had sealed one, a start takes that for a torn commit.
pub fn damage_blocks(
    dir: &Path,
    mut chosen: impl FnMut(BlockAddr) -> bool,
) -> Result<usize, StoreError> {
    with_device(dir, |device| spoil(device, &block_slots(&catalog(device)?, &mut chosen)))
}

/// What is wrong in a store's file.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Those that cannot be read, do not match their checksums, or are missing.
    pub blocks: Vec<BlockAddr>,
    /// How many copies of heads and journal pages are bad.
    pub bookkeeping: u64,
}

/// For tests: reads all of a store, and changes nothing. If it is in use, damage that was there at
/// the call and lasts is always found, and now and then some that is none.
pub fn find_damage(dir: &Path) -> Result<Findings, StoreError> {
    with_device(dir, |device| findings(device))
}

pub(crate) fn findings(device: &dyn Device) -> Result<Findings, Unusable> {
    let (before, bookkeeping) = match read_heads(device)? {
        Found::Format1(heads) => (heads.contents(device)?.catalog, 0),
        Found::Current(heads) => {
            let Recovered { head, pages, catalog, .. } = Recovered::read(device, &heads)?;
            let lost = head.end.page() - head.start.page() - pages.len() as u64;
            let bad: u64 = pages.iter().map(|&page| bad_copies(device, page)).sum();
            (catalog, heads.damaged + 2 * lost + bad)
        }
    };
    let is_intact =
        |it: Location| load(device, it.slot).is_ok_and(|bytes| it.sum.matches(&bytes.0));
    let damaged = (before.index.blocks())
        .filter(|(_, _, place)| place.is_missing() || !place.location().is_none_or(is_intact));
    let mut damaged = Vec::from_iter(damaged);
    // The slot of a block that was overwritten meanwhile may be another's by now.
    let after = catalog(device)?;
    damaged.retain(|&(shard, addr, place)| after.index.get(shard, addr).version == place.version);
    Ok(Findings { blocks: damaged.into_iter().map(|(_, addr, _)| addr).collect(), bookkeeping })
}

/// For tests: flips bits in the stored bytes of a block. Says whether the block has any.
/// Another commit follows the block's first, or the damage would pass for a torn write.
pub fn damage_block(dir: &Path, addr: BlockAddr) -> Result<bool, StoreError> {
    with_device(dir, |device| {
        if device.lock().is_ok() {
            return recovery::open(device, Default::default()).map(drop);
        }
        thread::sleep(5 * SEAL_DELAY);
        Ok(())
    })?;
    Ok(damage_blocks(dir, |other| other == addr)? > 0)
}

/// For tests: flips a bit in one of every `gap` blocks of a stopped store. Returns how many blocks
/// it may hold, as a freed slot looks like one.
pub fn damage_one_in(gap: u64, dir: &Path) -> io::Result<u64> {
    let file = File::options().read(true).write(true).open(dir.join(FILE_NAME))?;
    let (mut slot, mut stored) = (Box::new(Buffer::ZERO), 0);
    for offset in (0..file.metadata()?.len()).step_by(BLOCK_SIZE) {
        file.read_exact_at(&mut slot.0, offset)?;
        let is_journal =
            [HEAD_MAGIC, PAGE_MAGIC].iter().any(|&it| claimed_format(&slot, it).is_some());
        if !is_journal && slot.0 != Buffer::ZERO.0 {
            if stored % gap == 0 {
                file.write_all_at(&[slot.0[0] ^ 1], offset)?;
            }
            stored += 1;
        }
    }
    Ok(stored)
}

fn with_device<T>(
    dir: &Path,
    work: impl FnOnce(&FileDevice) -> Result<T, Unusable>,
) -> Result<T, StoreError> {
    let path = dir.join(FILE_NAME);
    let device = FileDevice::open(&path).map_err(Unusable::Io);
    device.and_then(|device| work(&device)).map_err(|why| why.at(&path))
}

pub(crate) fn slots_of(device: &dyn Device, target: Target) -> Result<Vec<Slot>, Unusable> {
    Ok(match (read_heads(device)?, target) {
        (Found::Current(heads), Target::Head(age)) => {
            Vec::from_iter(heads.all.get(age).into_iter().flat_map(|head| head.slots()))
        }
        (Found::Current(heads), Target::Page(at)) => {
            let Recovered { head, mut pages, .. } = Recovered::read(device, &heads)?;
            // A commit that has yet to read its pages back would write a damaged one again.
            let ended = (head.durable / PAGE_BYTES as u64).saturating_sub(head.start.page());
            pages.truncate(ended as usize);
            Vec::from_iter(pages.get(at).into_iter().flat_map(|page| page.slots))
        }
        (_, Target::Block(addr)) => block_slots(&catalog(device)?, &mut |other| other == addr),
        (Found::Format1(_), _) => Vec::new(),
    })
}

fn catalog(device: &dyn Device) -> Result<Catalog, Unusable> {
    Ok(match read_heads(device)? {
        Found::Current(heads) => Recovered::read(device, &heads)?.catalog,
        Found::Format1(heads) => heads.contents(device)?.catalog,
    })
}

fn block_slots(catalog: &Catalog, chosen: &mut dyn FnMut(BlockAddr) -> bool) -> Vec<Slot> {
    let blocks = catalog.index.blocks().filter_map(|(_, addr, place)| Some((addr, place.slot()?)));
    blocks.filter(|&(addr, _)| chosen(addr)).map(|(_, slot)| slot).collect()
}

fn spoil(device: &dyn Device, slots: &[Slot]) -> Result<usize, Unusable> {
    for &slot in slots {
        let mut bytes = load(device, slot)?;
        bytes.0[..64].iter_mut().for_each(|byte| *byte = byte.wrapping_add(1));
        device.write(&[(slot, bytes.into())])?;
    }
    device.sync()?;
    Ok(slots.len())
}
