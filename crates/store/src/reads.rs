//! Reads on their way through the slow tier: a finite queue, and a floor under each one's time.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_protocol::disk::Loaded;
use onecopy_wire::{Content, Time, crc32c};

use crate::device::{Buffer, Device, Slot};
use crate::format::Body;

/// A finished read. It owns its bytes, so the store can be used while they are.
pub struct FinishedRead {
    /// The tag given to [`onecopy_protocol::disk::Disk::read`].
    pub tag: u64,
    body: Body,
    /// `None` if there are no bytes, or none intact.
    buffer: Option<Box<Buffer>>,
    /// The slot that it keeps from being reused, if it goes to the device.
    pub(crate) pinned: Option<Slot>,
    due: Time,
}

impl FinishedRead {
    /// What was read.
    pub fn loaded(&self) -> Loaded<'_> {
        match (self.body, &self.buffer) {
            (Body::Zeros, _) => Loaded::Zeros,
            (Body::At(_), Some(buffer)) => Loaded::Data(Content::of(&buffer.0)),
            (Body::At(_), None) | (Body::Spoiled, _) => Loaded::Damaged,
        }
    }

    /// Blocks to fill the buffer.
    pub(crate) fn load(mut self, device: &dyn Device) -> Self {
        if let (Body::At(location), Some(buffer)) = (self.body, &mut self.buffer) {
            match device.read(location.slot, buffer) {
                Ok(()) if crc32c(&buffer.0) == location.checksum => return self,
                Ok(()) => tracing::warn!(location.slot, "a stored block fails its checksum"),
                Err(cause) => tracing::warn!(location.slot, %cause, "cannot read a stored block"),
            }
        }
        Self { buffer: None, ..self }
    }
}

/// A read waits, is in service until both the device and the floor let it go, and is then taken.
pub struct Reads {
    floor: Duration,
    depth: usize,
    /// As many as the server has requests in flight. Most hold no buffer yet.
    waiting: VecDeque<FinishedRead>,
    in_service: usize,
    /// By the time they are due.
    loaded: VecDeque<FinishedRead>,
    #[allow(clippy::vec_box, reason = "buffers move between threads without being copied")]
    spare: Vec<Box<Buffer>>,
}

impl Reads {
    pub fn new(floor: Duration, depth: usize) -> Self {
        let (waiting, loaded) = Default::default();
        Self { floor, depth: depth.max(1), waiting, in_service: 0, loaded, spare: Vec::new() }
    }

    /// Queues a read that needs no device. `bytes` are those of a body that has any.
    pub fn add_known(&mut self, tag: u64, body: Body, bytes: Option<&Buffer>) {
        let buffer = bytes.map(|bytes| {
            let mut buffer = self.buffer();
            buffer.0 = bytes.0;
            buffer
        });
        self.waiting.push_back(FinishedRead { tag, body, buffer, pinned: None, due: Time::NEVER });
    }

    /// Queues a read of `slot`, which the caller has pinned.
    pub fn add_stored(&mut self, tag: u64, body: Body, slot: Slot) {
        let pinned = Some(slot);
        self.waiting.push_back(FinishedRead { tag, body, buffer: None, pinned, due: Time::NEVER });
    }

    /// Takes waiting reads into service while there is room, up to one that needs the device.
    pub fn admit(&mut self, now: Time) -> Option<FinishedRead> {
        while self.in_service < self.depth {
            let read = FinishedRead { due: now + self.floor, ..self.waiting.pop_front()? };
            self.in_service += 1;
            if read.pinned.is_some() {
                return Some(FinishedRead { buffer: Some(self.buffer()), ..read });
            }
            self.hold(read);
        }
        None
    }

    /// Keeps a loaded read until it is due.
    pub fn hold(&mut self, read: FinishedRead) {
        self.loaded.insert(self.loaded.partition_point(|other| other.due <= read.due), read);
    }

    pub fn take(&mut self, now: Time) -> Option<FinishedRead> {
        let read = self.loaded.pop_front_if(|read| read.due <= now)?;
        self.in_service -= 1;
        Some(read)
    }

    pub fn recycle(&mut self, read: FinishedRead) {
        if self.spare.len() < self.depth {
            self.spare.extend(read.buffer);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        if !self.waiting.is_empty() && self.in_service < self.depth {
            return Some(Time::ZERO);
        }
        self.loaded.front().map(|read| read.due)
    }

    pub fn is_busy(&self) -> bool {
        self.in_service > 0 || !self.waiting.is_empty()
    }

    fn buffer(&mut self) -> Box<Buffer> {
        self.spare.pop().unwrap_or_else(|| Box::new(Buffer::ZERO))
    }
}
