//! The bound: all caches as one, which knows the future and gives up what is needed last.

use std::collections::BTreeSet;

use onecopy_bench::access::Op;
use onecopy_wire::session::Source;

use super::{Layout, Model};
use crate::load::Load;

const NEVER: u32 = u32::MAX;

pub(crate) struct Belady<'a> {
    next_reads: &'a [u32],
    position: u32,
    /// The positions at which the cached pages are read next.
    cached: BTreeSet<u32>,
    capacity: usize,
}

impl<'a> Belady<'a> {
    /// For each access, the position of its page's next read, unless a write comes first.
    pub fn next_reads(load: &Load) -> Vec<u32> {
        let mut by_page = vec![NEVER; load.blocks.len()];
        let mut next_reads = vec![NEVER; load.accesses.len()];
        for (position, (_, access)) in load.accesses.iter().enumerate().rev() {
            let read = if access.op == Op::Write { NEVER } else { position as u32 };
            next_reads[position] = std::mem::replace(&mut by_page[access.page as usize], read);
        }
        next_reads
    }

    pub fn new(layout: &Layout<'_>, next_reads: &'a [u32]) -> Self {
        let capacity = layout.nodes * layout.cache_blocks + layout.servers * layout.ram_blocks;
        Self { next_reads, position: 0, cached: BTreeSet::new(), capacity }
    }

    /// Says whether the access found its page cached.
    fn access(&mut self) -> bool {
        let is_hit = self.cached.remove(&self.position);
        self.cached.extend(Some(self.next_reads[self.position as usize]).filter(|&it| it != NEVER));
        if self.cached.len() > self.capacity {
            self.cached.pop_last();
        }
        self.position += 1;
        is_hit
    }
}

impl Model for Belady<'_> {
    fn read(&mut self, _: usize, _: u32, _: bool) -> Source {
        if self.access() { Source::Local } else { Source::Flash }
    }

    fn write(&mut self, _: usize, _: u32) {
        self.access();
    }
}
