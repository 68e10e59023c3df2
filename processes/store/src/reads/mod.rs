//! Reads of blocks: what each is for, and what it found.

mod fair;
mod loader;
mod queue;
mod slow_tier;
mod throughput;

use std::io;
use std::sync::Arc;

pub use loader::Loader;
use onecopy_server_rules::disk::Loaded;
use onecopy_wire::inspect::KeptBytes;
use onecopy_wire::{BlockAddr, Bytes, Checksum, Content, ShardId, Time, checksum};
pub use queue::Reads;
pub use slow_tier::SlowTier;

use crate::device::{Buffer, Slot};
use crate::format::{Location, Place, Sum};
use crate::store::Filling;

/// Who asked for a read, and so what its tag means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    Caller,
    /// A round that moves blocks from flash to the disk, and reads them back there.
    Demotion,
    /// A caller who has written bytes to a spare slot.
    Spare,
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
    /// The tag given to [`onecopy_server_rules::disk::DiskBlocks::read`].
    pub tag: u64,
    pub(crate) request: Request,
    buffer: Option<Arc<Buffer>>,
    failure: Option<Failure>,
    /// Of the wrong bytes that its first try gave, if this is the second.
    first_try: Option<Checksum>,
    /// The slot that it keeps from being reused, if it goes to the device.
    pinned: Option<Slot>,
    due: Time,
}

impl FinishedRead {
    fn new(tag: u64, request: Request) -> Self {
        let (buffer, failure, first_try, pinned) = Default::default();
        Self { tag, request, buffer, failure, first_try, pinned, due: Time::NEVER }
    }

    /// What was read.
    pub fn loaded(&self) -> Loaded<'_> {
        let place = self.request.place;
        match (self.bytes(), self.failure) {
            (Some((buffer, Sum::Checksum(sum))), _) => {
                Loaded::Data(Content { checksum: Checksum(sum), bytes: Bytes(&buffer.0) })
            }
            (Some((buffer, Sum::Crc(_))), _) => Loaded::Data(Content::of(&buffer.0)),
            (None, Some(Failure::Error)) => Loaded::Unreadable,
            (None, _) if place.location().is_none() && place.flaw.is_none() => Loaded::Zeros,
            (None, _) => Loaded::Damaged,
        }
    }

    /// If they passed their check.
    fn bytes(&self) -> Option<(&Arc<Buffer>, Sum)> {
        let buffer = self.buffer.as_ref().filter(|_| self.failure.is_none())?;
        Some((buffer, self.request.place.location()?.sum))
    }

    /// Whether [`crate::Tiers::read_kept`] began it.
    pub fn is_for_operator(&self) -> bool {
        self.request.owner == Owner::Operator
    }

    /// What was read, as an operator is shown it.
    pub fn kept(&self) -> Option<KeptBytes> {
        let (place, Content { checksum, bytes }) = (self.request.place, self.loaded().content()??);
        Some(KeptBytes {
            version: (!place.is_missing()).then_some(place.version),
            is_disputed: place.condition().is_disputed(),
            checksum,
            bytes: bytes.0.to_vec(),
        })
    }

    /// What would make the same block in another tier. `None` if it has bytes that were not to be had.
    pub(crate) fn filling(&self) -> Option<Filling> {
        let place = self.request.place;
        match (place.location(), place.flaw) {
            (None, None) => Some(Filling::Nothing),
            (None, Some(flaw)) => Some(Filling::Missing { is_lost: flaw.is_lost }),
            (Some(_), _) => self.bytes().map(|(it, sum)| Filling::Bytes(Arc::clone(it), sum)),
        }
    }

    /// Whether the device did not give the bytes that it should have.
    pub(crate) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub(crate) fn into_buffer(self) -> Option<Arc<Buffer>> {
        self.buffer
    }

    /// An operator overwrites what is rotten, and only that reads alike twice. So this gives the
    /// buffer back if the slot is to be read again.
    fn try_again(&mut self) -> Option<Arc<Buffer>> {
        let is_due = matches!(self.failure, Some(Failure::Mismatch))
            && self.is_for_operator()
            && self.first_try.is_none();
        let buffer = self.buffer.take_if(|_| is_due)?;
        self.first_try = Some(checksum(&buffer.0));
        Some(buffer)
    }

    /// Checks what the device gave.
    fn filled(mut self, buffer: Arc<Buffer>, outcome: io::Result<()>) -> Self {
        let Location { slot, sum } = self.request.place.location().expect("it has bytes");
        self.failure = match outcome {
            Ok(()) if self.request.owner == Owner::Probe || sum.matches(&buffer.0) => None,
            Ok(()) if self.first_try.is_some_and(|first| first != checksum(&buffer.0)) => {
                tracing::warn!(slot, "a stored block reads differently each time");
                Some(Failure::Error)
            }
            Ok(()) => {
                tracing::warn!(slot, "a stored block fails its checksum");
                Some(Failure::Mismatch)
            }
            Err(cause) => {
                tracing::warn!(slot, %cause, "cannot read a stored block");
                Some(Failure::Error)
            }
        };
        Self { buffer: Some(buffer), ..self }
    }
}
