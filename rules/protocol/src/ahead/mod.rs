//! Read-ahead: finding the runs among a node's misses, and keeping blocks until their readers come.
//!
//! A node with a pool **fetches** them, each under a grant. An engine, or a node without a cache,
//! has their primary **stage** them.

mod buffer;
mod detector;
mod lengths;
#[cfg(test)]
mod tests;

pub use buffer::{AheadBuffer, Full};
pub use detector::Detector;
use onecopy_wire::BlockAddr;
use onecopy_wire::block::STRIPE_BLOCKS;

/// The most blocks that a node with a cache of `frames` keeps ahead of their readers.
pub fn node_room(frames: usize) -> usize {
    (frames / 8).clamp(frames.min(4), 512)
}

/// Some blocks of one stripe, which a run is likely to reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint {
    /// The one that it reaches first.
    pub first: BlockAddr,
    /// A bit for each, by its place in the stripe.
    pub blocks: u16,
    /// The run reads past the cache.
    pub is_scan: bool,
}

impl Hint {
    /// A block's bit in its stripe.
    pub fn bit(addr: BlockAddr) -> u16 {
        1 << (addr.0 % STRIPE_BLOCKS)
    }

    /// Its blocks, the nearest to the first foremost.
    pub fn addrs(self) -> impl Iterator<Item = BlockAddr> {
        let start = self.first.stripe() * STRIPE_BLOCKS;
        let is_backward = self.blocks & (Self::bit(self.first) - 1) != 0;
        let place = move |at| if is_backward { STRIPE_BLOCKS - 1 - at } else { at };
        let stripe = (0..STRIPE_BLOCKS).map(move |at| BlockAddr(start + place(at)));
        stripe.filter(move |&addr| self.blocks & Self::bit(addr) != 0)
    }
}
