//! What a primary may tell the policy of blocks that are not in RAM, and ask it.

use onecopy_wire::BlockAddr;

use super::Ram;

impl Ram {
    /// A node gets a block. Says whether the nodes would do well to keep it.
    pub fn note_grant(&mut self, addr: BlockAddr) -> bool {
        self.policy.note_grant(addr)
    }

    /// A node lets go of a block, after so many hits.
    pub fn note_eviction(&mut self, addr: BlockAddr, hits: u8) {
        self.policy.note_eviction(addr, hits);
    }

    /// How often a block was read, for a server that takes it over with [`Self::inherit`].
    pub fn bequest(&self, addr: BlockAddr) -> u8 {
        self.policy.bequest(addr)
    }

    pub fn prefetch_bequest(&self, addr: BlockAddr) {
        self.policy.prefetch(addr);
    }

    pub fn inherit(&mut self, addr: BlockAddr, reads: u8) {
        self.policy.inherit(addr, reads);
    }
}
