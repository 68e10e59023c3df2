//! Brings what a batch of messages will need into the processor's caches.
//!
//! A read meets about eight cache misses, one after another. Here they are taken a level at a time,
//! for all tables and the whole batch, so that they overlap. It changes nothing.

use onecopy_wire::BlockAddr;

use crate::Server;

impl Server {
    /// Messages about these blocks are about to be handled.
    pub fn look_ahead(&mut self, blocks: &[BlockAddr]) {
        let ram = &self.host.ram;
        let holdings = |addr| Some(self.primary_of(addr)?.directory.holdings());
        for &addr in blocks {
            ram.prefetch_bucket(addr);
            holdings(addr).inspect(|it| it.prefetch_bucket(addr));
        }
        for &addr in blocks {
            ram.prefetch_slot(addr);
            holdings(addr).inspect(|it| it.prefetch_slot(addr));
        }
        self.host.ram.prefetch_bytes(blocks);
    }
}
