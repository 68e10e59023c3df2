//! The seam between the store and its medium. Its calls block, and those of a [`Reader`] do not.

mod aio;
mod extents;
mod file;
mod overlay;

use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

pub use aio::Reader;
pub use file::{FILE_NAME, FileDevice};
use onecopy_os::Bell;
pub use onecopy_server_rules::disk::Buffer;
use onecopy_wire::BLOCK_SIZE;
pub use overlay::Overlay;

use crate::error::Unusable;
use crate::reads::FinishedRead;

/// How often a start tries a slot that gives errors.
pub const READ_ATTEMPTS: usize = 16;

/// The number of an 8 KiB piece of the device.
pub type Slot = u32;

/// A slot, and its new bytes.
pub type Write = (Slot, Arc<Buffer>);

/// How large a device could become, in bytes.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// With its file system to itself.
    pub alone: u64,
    /// Beside the other files that are there now.
    pub now: u64,
}

impl Bounds {
    /// Those that the slots' numbers set.
    pub const WIDEST: Self = Self { alone: byte_offset(Slot::MAX), now: byte_offset(Slot::MAX) };
}

/// An array of slots that can grow.
pub trait Device: Send + Sync {
    /// The file system's name.
    fn kind(&self) -> &'static str;

    /// Whether calls only copy memory, so that any thread may make them.
    fn is_memory(&self) -> bool;

    /// How many slots there are.
    fn slots(&self) -> io::Result<Slot>;

    fn bounds(&self) -> io::Result<Bounds>;

    /// Sets space aside, so that no write to `slots` can run out of it. They may lie past the end.
    fn set_aside(&self, slots: Range<Slot>) -> io::Result<()>;

    /// The same, even from the last of the file system's space. It is for what a start needs.
    fn set_aside_urgently(&self, slots: Range<Slot>) -> io::Result<()> {
        self.set_aside(slots)
    }

    /// Gives the space of `slots` back to the file system. What they held is lost.
    fn give_back(&self, slots: Range<Slot>) -> io::Result<()>;

    /// Runs of slots that may have no space set aside, in order. Slots never written may be in them.
    fn holes(&self) -> io::Result<Vec<Range<Slot>>>;

    /// Those of `slots` whose space is a copy's too. It is not set aside for them.
    fn shared(&self, _slots: Range<Slot>) -> io::Result<Vec<Range<Slot>>> {
        Ok(Vec::new())
    }

    fn read(&self, slot: Slot, into: &mut Buffer) -> io::Result<()>;

    /// The same for each of `slots`, all at the device together if it allows that.
    fn read_all(&self, slots: &[Slot], into: &mut [Buffer]) -> io::Result<()> {
        slots.iter().zip(into).try_for_each(|(&slot, into)| self.read(slot, into))
    }

    /// A queue of reads for one lane, if the device can have one. It rings `bell` for those that end
    /// after their submission.
    fn reader(&self, _bell: &Arc<Bell>) -> Option<Reader<FinishedRead>> {
        None
    }

    /// Until the next sync, a power cut may keep any part of any.
    fn write(&self, writes: &[Write]) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;

    /// Writes and syncs. It fails if any of these may be lost, whatever other threads sync meanwhile.
    /// Of a short head it need write only that part of the slot.
    fn commit(&self, writes: &[Write], heads: &[Write]) -> io::Result<()> {
        self.write(&[writes, heads].concat())?;
        self.sync()
    }
}

pub fn load(device: &dyn Device, slot: Slot) -> io::Result<Box<Buffer>> {
    let mut buffer = Box::new(Buffer::ZERO);
    device.read(slot, &mut buffer)?;
    Ok(buffer)
}

/// What `accept` makes of the first of `slots` that it takes, or `None` if all hold something else.
///
/// A start acts on that for good. An error says nothing of what a slot holds, however often it
/// comes, so then this fails.
pub fn read_any<T>(
    device: &dyn Device,
    slots: &[Slot],
    mut accept: impl FnMut(Box<Buffer>) -> Option<T>,
) -> Result<Option<T>, Unusable> {
    let mut unread = slots.to_vec();
    for _ in 0..READ_ATTEMPTS {
        for slot in mem::take(&mut unread) {
            match load(device, slot).map(&mut accept) {
                Ok(Some(found)) => return Ok(Some(found)),
                Err(cause) if cause.kind() != io::ErrorKind::UnexpectedEof => unread.push(slot),
                Ok(None) | Err(_) => {}
            }
        }
    }
    match unread.len() {
        0 => Ok(None),
        count => Err(Unusable::Unreadable { has_wrong_copy: count < slots.len() }),
    }
}

pub const fn byte_offset(slot: Slot) -> u64 {
    slot as u64 * BLOCK_SIZE as u64
}
