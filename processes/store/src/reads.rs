//! Reads on their way through the slow tier: a finite queue, and a floor under each one's time.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_server_rules::disk::Loaded;
use onecopy_wire::inspect::KeptBytes;
use onecopy_wire::{BlockAddr, Bytes, Checksum, Content, ShardId, Time};

use crate::device::{Buffer, Device, Slot};
use crate::format::{Location, Place, Sum};
use crate::store::Filling;

/// Who asked for a read, and so what its tag means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    Caller,
    /// A round that moves blocks from flash to the disk.
    Demotion,
    /// An operator, who gets even the bytes that a flaw bars.
    Operator,
    /// A caller who asks only whether the device answers.
    Probe,
}

/// What a read is of.
#[derive(Clone, Copy)]
pub struct Request {
    pub owner: Owner,
    pub shard: ShardId,
    pub addr: BlockAddr,
    /// As published when it began.
    pub place: Place,
}

#[derive(Clone, Copy)]
enum Failure {
    Mismatch,
    Error,
}

/// A finished read. It owns its bytes, so the store can be used while they are.
pub struct FinishedRead {
    /// The tag given to [`onecopy_server_rules::disk::Disk::read`].
    pub tag: u64,
    pub(crate) request: Request,
    buffer: Option<Box<Buffer>>,
    failure: Option<Failure>,
    /// The slot that it keeps from being reused, if it goes to the device.
    pub(crate) pinned: Option<Slot>,
    due: Time,
}

impl FinishedRead {
    fn new(tag: u64, request: Request) -> Self {
        Self { tag, request, buffer: None, failure: None, pinned: None, due: Time::NEVER }
    }

    /// What was read.
    pub fn loaded(&self) -> Loaded<'_> {
        match (self.filling(), self.failure) {
            (Some(Filling::Bytes(bytes, Sum::Checksum(sum))), _) => {
                Loaded::Data(Content { checksum: Checksum(sum), bytes: Bytes(bytes) })
            }
            (Some(Filling::Bytes(bytes, Sum::Crc(_))), _) => Loaded::Data(Content::of(bytes)),
            (Some(Filling::Nothing | Filling::Erased), _) => Loaded::Zeros,
            (None, Some(Failure::Error)) => Loaded::Unreadable,
            (Some(Filling::Hole { .. }) | None, _) => Loaded::Damaged,
        }
    }

    /// Whether [`crate::Tiers::read_kept`] began it.
    pub fn is_for_operator(&self) -> bool {
        self.request.owner == Owner::Operator
    }

    /// What was read, as an operator is shown it.
    pub fn kept(&self) -> Option<KeptBytes> {
        let (place, Content { checksum, bytes }) = (self.request.place, self.loaded().content()??);
        Some(KeptBytes {
            version: (!place.is_hole()).then_some(place.version),
            is_disputed: place.condition().is_disputed(),
            checksum,
            bytes: bytes.0.to_vec(),
        })
    }

    /// What would make the same block in another tier. `None` if it has bytes that were not to be had.
    pub(crate) fn filling(&self) -> Option<Filling<'_>> {
        let place = self.request.place;
        match (place.location(), place.flaw) {
            (None, None) => Some(Filling::Nothing),
            (None, Some(flaw)) => Some(Filling::Hole { is_lost: flaw.is_lost }),
            (Some(Location { sum, .. }), _) => {
                let bytes = self.buffer.as_ref().filter(|_| self.failure.is_none())?;
                Some(Filling::Bytes(&bytes.0, sum))
            }
        }
    }

    /// Whether the device did not give the bytes that it should have.
    pub(crate) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Blocks to fill the buffer.
    pub(crate) fn load(mut self, device: &dyn Device) -> Self {
        let Location { slot, sum } = self.request.place.location().expect("it has bytes");
        let buffer = self.buffer.as_mut().expect("it was admitted");
        self.failure = match device.read(slot, buffer) {
            Ok(()) if self.request.owner == Owner::Probe || sum.matches(&buffer.0) => None,
            Ok(()) => {
                tracing::warn!(slot, "a stored block fails its checksum");
                Some(Failure::Mismatch)
            }
            Err(cause) => {
                tracing::warn!(slot, %cause, "cannot read a stored block");
                Some(Failure::Error)
            }
        };
        self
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

    /// Queues a read that needs no device. `bytes` are those of a block that has any.
    pub fn add_known(&mut self, tag: u64, request: Request, bytes: Option<&Buffer>) {
        let buffer = bytes.map(|bytes| {
            let mut buffer = self.buffer();
            buffer.0 = bytes.0;
            buffer
        });
        self.waiting.push_back(FinishedRead { buffer, ..FinishedRead::new(tag, request) });
    }

    /// Queues a read of `slot`, which the caller has pinned.
    pub fn add_stored(&mut self, tag: u64, request: Request, slot: Slot) {
        self.waiting
            .push_back(FinishedRead { pinned: Some(slot), ..FinishedRead::new(tag, request) });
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
