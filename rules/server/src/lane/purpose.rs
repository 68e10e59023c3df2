//! A read of the disk, and what it is for.

use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Sample;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Term, Version};

use crate::inheritance::Whereabouts;
use crate::lane::host::Cx;

/// Why a block is being read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Read,
    /// To keep it for a snapshot, or to read or fold one. That earns it no place on flash.
    Snapshot,
    /// To put it in RAM.
    Reload,
    /// The same, for a block that RAM held before this term.
    Warm,
    /// For one of those three, of this block of a clone, which inherits the bytes.
    Inherited(BlockAddr, Caching),
    /// For this attempt at a resync.
    Resync(u64),
    /// To see that it is intact, and have the mirror compare its own. It may be one of a batch.
    Scrub(Option<u32>),
    /// To see that it is intact, on the mirror.
    MirrorScrub,
    /// To compare it with the primary's.
    Compare(Sample),
    /// For another server, whose copy is damaged.
    Supply {
        to: ServerId,
        is_confirmed: bool,
    },
    /// Of a replaced version, for a server with a damaged copy, which may be this one.
    SupplyReplaced {
        to: ServerId,
        is_confirmed: bool,
    },
    /// Of a repair's bytes, before they replace the block's.
    ReadBack {
        is_confirmed: bool,
    },
    /// It is damaged, and no other server has supplied it.
    Retry,
    /// To see whether the disk fails every read, or how quick it is.
    Trial,
    /// To see the first of those by bytes that have just gone to a spare place.
    TrialOfWrite,
    /// To see it by a read of the store's bookkeeping.
    Probe,
    /// To find the damage that nobody has met, on a disk that has shown some.
    Reread,
    /// Of a write that the other disk lacks, before this one leads.
    Unmirrored {
        is_replaced: bool,
    },
}

/// The purposes of the directory's loads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caching {
    Read,
    Reload,
    Warm,
}

impl Purpose {
    /// Whether the pacer began it.
    pub fn is_background(self) -> bool {
        use Purpose::*;
        matches!(self, Warm | Resync(_) | Scrub(_) | MirrorScrub | Reread)
            || matches!(self, Inherited(_, Caching::Warm))
    }

    /// Whether it is part of a walk through all blocks, of which nobody wants the bytes.
    pub fn only_checks(self) -> bool {
        matches!(self, Self::Scrub(_) | Self::MirrorScrub | Self::Compare(_) | Self::Reread)
    }

    /// Whether it reads a version that a write has replaced.
    pub fn is_of_replaced(self) -> bool {
        matches!(self, Self::SupplyReplaced { .. } | Self::Unmirrored { is_replaced: true })
    }
}

/// A read of the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Load {
    pub shard: ShardId,
    pub addr: BlockAddr,
    /// The version that was published when it began, unless it is of a replaced one.
    pub version: Version,
    pub term: Term,
    pub purpose: Purpose,
}

impl Load {
    pub fn of(entry: &ShardEntry, addr: BlockAddr, version: Version, purpose: Purpose) -> Self {
        Self { shard: entry.shard, addr, version, term: entry.term, purpose }
    }

    /// Turns the directory's load of an inherited block to where its bytes are. If nothing tells
    /// that, it reads an unwritten block.
    #[cold]
    pub fn at_its_bytes(self, cx: &Cx<'_>) -> Self {
        let addr = match cx.view(self.shard).find(self.addr) {
            Whereabouts::At(own) if own == self.addr => return self,
            Whereabouts::At(place) => place,
            Whereabouts::Zeros | Whereabouts::Unknown => self.addr,
        };
        let caching = match self.purpose {
            Purpose::Reload => Caching::Reload,
            Purpose::Warm => Caching::Warm,
            _ => Caching::Read,
        };
        let purpose = Purpose::Inherited(self.addr, caching);
        Self { addr, version: cx.disk.version(self.shard, addr), purpose, ..self }
    }

    /// The load that [`Self::at_its_bytes`] has turned.
    pub fn of_heir(self, addr: BlockAddr, caching: Caching) -> Self {
        let purpose = match caching {
            Caching::Read => Purpose::Read,
            Caching::Reload => Purpose::Reload,
            Caching::Warm => Purpose::Warm,
        };
        Self { addr, version: Version::INHERITED, purpose, ..self }
    }
}
