//! Caches that hold no bytes, and only say where each access would have been answered.

mod belady;
mod classic;
mod onecopy;
mod tiers;

use anyhow::Result;
use onecopy_bench::access::Op;
use onecopy_map_rules::initial_map;
use onecopy_wire::session::Source;
use onecopy_wire::{BlockAddr, ServerId, VolumeId};

pub(crate) use self::belady::Belady;
pub(crate) use self::classic::Classic;
pub(crate) use self::onecopy::Onecopy;
use crate::Counts;
use crate::load::Load;

pub(crate) trait Model {
    /// A scan does not `keep` its page.
    fn read(&mut self, node: usize, page: u32, keep: bool) -> Source;

    fn write(&mut self, node: usize, page: u32);
}

pub(crate) fn replay(load: &Load, mut model: impl Model) -> Counts {
    let mut counts = Counts::default();
    for (position, &(node, access)) in load.accesses.iter().enumerate() {
        if position == load.skipped {
            counts = Counts::default();
        }
        match access.op {
            Op::Write => model.write(node as usize, access.page),
            op => counts.add(model.read(node as usize, access.page, op == Op::Read)),
        }
    }
    counts.rate(load.accesses.len() - load.skipped)
}

/// The machines, and which server answers for each page.
pub(crate) struct Layout<'a> {
    pub nodes: usize,
    pub servers: usize,
    /// At each node.
    pub cache_blocks: usize,
    /// At each server.
    pub ram_blocks: usize,
    pub blocks: &'a [u64],
    /// By shard.
    primaries: Vec<usize>,
}

impl<'a> Layout<'a> {
    pub fn new(load: &'a Load, servers: u32, cache: usize, ram: usize) -> Result<Self> {
        let map = initial_map(&Vec::from_iter((0..servers).map(|id| (ServerId(id), id))))?;
        Ok(Self {
            nodes: load.nodes as usize,
            servers: servers as usize,
            cache_blocks: cache,
            ram_blocks: ram,
            blocks: &load.blocks,
            primaries: map.shards.iter().map(|shard| shard.home[0].0 as usize).collect(),
        })
    }

    /// As in a cluster's first volume.
    fn addr(&self, page: u32) -> BlockAddr {
        BlockAddr::new(VolumeId(1), self.blocks[page as usize])
    }

    fn server_of(&self, page: u32) -> usize {
        self.primaries[self.addr(page).shard(self.primaries.len()).0 as usize]
    }
}
