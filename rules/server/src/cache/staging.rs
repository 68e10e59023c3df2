//! The small buffer beside storage RAM, for blocks that were read before anybody asked.

use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_wire::{Block, BlockAddr, Bytes, Checksum, Content, Token, Version};

use super::Ram;
use crate::lane::host::Cx;

/// The buffer has a place for so many slots of RAM, within these bounds.
const SLOTS_A_PLACE: usize = 16;
const LEAST_PLACES: usize = 128;
const MOST_PLACES: usize = 1024;

pub(crate) struct Staged {
    pub addr: BlockAddr,
    pub version: Version,
    pub token: Token,
    checksum: Checksum,
    bytes: Box<Block>,
}

impl Staged {
    pub fn content(&self) -> Content<'_> {
        Content { checksum: self.checksum, bytes: Bytes(&self.bytes) }
    }
}

impl Ram {
    pub fn staged(&self, addr: BlockAddr) -> Option<&Staged> {
        self.staged.get(addr)
    }

    pub fn all_staged(&self) -> impl Iterator<Item = &Staged> {
        self.staged.blocks()
    }

    /// Whether the block has a place in the buffer, and no bytes yet.
    pub fn awaits_staging(&self, addr: BlockAddr) -> bool {
        self.staged.awaits(addr)
    }
}

impl Cx<'_> {
    /// Finds a place for a block that is about to be loaded. Says whether there is one.
    pub fn reserve_staging(&mut self, addr: BlockAddr) -> bool {
        let slots = self.host.ram.capacity();
        let limit = (slots / SLOTS_A_PLACE).clamp(LEAST_PLACES.min(slots), MOST_PLACES);
        let Ok(displaced) = self.host.ram.staged.reserve(addr, self.now, limit) else {
            return false;
        };
        displaced.iter().for_each(|it| self.note_unused(it));
        true
    }

    /// Puts a block in the place that awaits it.
    pub fn fill_staging(
        &mut self,
        (addr, version): (BlockAddr, Version),
        content: Content<'_>,
        lease: LeaseKey,
    ) {
        let token = self.host.next_token();
        self.net.observe(CopyEvent::Installed { addr, token, version, lease });
        let (checksum, bytes) = (content.checksum, Box::new(*content.bytes.0));
        self.host.ram.staged.fill(addr, Staged { addr, version, token, checksum, bytes });
    }

    /// Frees the block's place for a read, and gives its bytes if they have come.
    #[inline]
    pub fn take_staged(&mut self, addr: BlockAddr) -> Option<Staged> {
        let staged = self.host.ram.staged.take(addr)?;
        self.host.counters.reads_ahead_used += 1;
        staged.inspect(|it| self.net.observe(CopyEvent::Removed { addr, token: it.token }))
    }

    /// Drops the block if it is staged, or about to be.
    #[inline]
    pub fn unstage(&mut self, addr: BlockAddr) {
        match self.host.ram.staged.take(addr) {
            Some(Some(staged)) => self.note_unused(&staged),
            Some(None) => self.host.counters.reads_ahead_wasted += 1,
            None => {}
        }
    }

    pub fn unstage_all(&mut self, is_chosen: impl Fn(BlockAddr) -> bool) {
        self.host.ram.staged.take_all(is_chosen).iter().for_each(|it| self.note_unused(it));
    }

    fn note_unused(&mut self, &Staged { addr, token, .. }: &Staged) {
        self.host.counters.reads_ahead_wasted += 1;
        self.net.observe(CopyEvent::Removed { addr, token });
    }
}
