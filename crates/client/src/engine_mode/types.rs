//! What an engine chooses, asks for and gets back.

use std::time::Duration;

use onecopy_node_rules::Grant;
use onecopy_wire::{NodeId, Version};

use crate::{Options, Page, Result, WriteOptions};

/// Who else may use the volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Access {
    /// Nobody, until the engine detaches. Refused while another attachment's process is alive.
    #[default]
    Exclusive,
    /// As `Exclusive`, but a living attachment is superseded.
    // Lets a standby start without the old engine's consent; the gain was not measured. Off, as a
    // second start by mistake would stop a healthy engine. Use it to fail over. See
    // journal/exclusive-attachment.md.
    TakeOver,
    /// As `Exclusive`, but this node is known to have ended, so its silence is not waited for.
    // Saves up to 3 s. Off, as a node that still runs is superseded. Use it if you saw that node
    // end. See journal/bugs/1055-a-rebuild-waits-for-a-frozen-server.md.
    After(NodeId),
    /// As `Exclusive`, but `open` returns a lease sooner, while the earlier engine may still trust its
    /// buffers. It is for a tool that writes no block which an engine keeps.
    // Saves one lease, 1.25 s. Off, as the earlier engine would not see a block that is written
    // meanwhile. See journal/bugs/1055-a-rebuild-waits-for-a-frozen-server.md.
    Inspect,
    /// Any node. The engine asks [`super::EngineVolume::holds`] before each use of a buffer.
    // Lets other nodes use the volume too; not measured. Off, as an engine that trusts its buffers
    // would read old blocks. Use it if the engine asks each time. See
    // journal/exclusive-attachment.md.
    Shared,
}

/// Told the block and the grant, when a grant ends other than by the engine's eviction, release,
/// claim or write. It runs on a thread of its own, and nothing waits for it. It is a hint to free the
/// buffer: the grant is void already, and calls are skipped if 65,536 are waiting.
pub type OnRecall = Box<dyn FnMut(u64, Grant) + Send>;

/// An engine's settings.
#[derive(Default)]
pub struct EngineOptions {
    /// See [`Access`].
    pub access: Access,
    /// See [`OnRecall`].
    pub on_recall: Option<OnRecall>,
    /// As for a pool. `cache` is the size of the engine's buffers, with any on their way out.
    /// Past that many grants, an old one is recalled.
    pub node: Options,
}

/// How much an evicted block deserves storage RAM.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Eviction {
    /// It displaces an older block if need be.
    #[default]
    Normal,
    /// It comes from a scan's ring of buffers, and takes only a free slot.
    Ring,
}

/// Whether an attached engine may trust its buffers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    /// Yes, before this reading of `CLOCK_BOOTTIME`, which other processes can check themselves.
    Live(Duration),
    /// Not now, as no server renews the lease. Keep the buffers and wait.
    Lapsed,
    /// Never again: it was superseded or closed. Stop without using or writing any buffer.
    Ended,
}

/// One operation on the block with this number.
#[derive(Clone, Copy)]
pub enum EngineRequest<'a> {
    /// See [`super::EngineVolume::take`].
    Take(u64),
    /// See [`super::EngineVolume::claim`].
    Claim(u64),
    /// See [`super::EngineVolume::read_uncached`].
    ReadUncached(u64),
    /// See [`super::EngineVolume::write`]. The bytes are copied when it is submitted.
    Write(u64, &'a [u8], WriteOptions),
    /// Makes the block read as zeros, and ends its grant.
    Discard(u64),
    /// The same if the block is at this version, or else fails with [`crate::Error::Conflict`].
    DiscardIf(u64, Version),
}

/// What a request got.
#[derive(Clone, Debug)]
pub struct Answer {
    /// The version read, claimed or written.
    pub version: Version,
    /// Keep it with the buffer, in place of any earlier one. Without one, an engine with shared
    /// access uses the bytes once, and an attached engine keeps them but has nothing to evict.
    pub grant: Option<Grant>,
    /// The bytes of a take or an uncached read, and the tier that had them. Copy them and drop it.
    pub page: Option<Page>,
}

/// The end of a request that was submitted to an [`super::EngineQueue`].
#[derive(Debug)]
pub struct EngineCompletion {
    /// The caller's name for the request.
    pub tag: u64,
    /// How it ended.
    pub result: Result<Answer>,
}
