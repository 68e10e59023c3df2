//! What a scan should look at. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::inspect::{PAGE, Scope};
use onecopy_wire::{BlockAddr, ServerId, ShardId};

use crate::findings::{Cache, CopyId, Scan, Suspicion};

/// A page costs about as much as this many questions about one block.
const BLOCKS_PER_PAGE: usize = 16;

/// How much of one cache or directory to read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reach {
    Whole,
    Blocks(BTreeSet<BlockAddr>),
}

#[derive(Debug, Default)]
pub struct Plan {
    pub caches: BTreeMap<Cache, Reach>,
    pub directories: BTreeMap<ServerId, Reach>,
    /// Whose mirrors to compare.
    pub shards: BTreeSet<ShardId>,
}

impl Reach {
    /// Calls `ask` with each scope in turn. It returns the next page's cursor.
    pub fn walk<E>(&self, mut ask: impl FnMut(Scope) -> Result<Option<u64>, E>) -> Result<(), E> {
        let Self::Blocks(blocks) = self else {
            let mut next = Some(0);
            while let Some(cursor) = next {
                next = ask(Scope::Page(cursor))?;
            }
            return Ok(());
        };
        blocks.iter().try_for_each(|&addr| ask(Scope::Block(addr)).map(drop))
    }

    /// Adds a block, or turns to paging through all `rows` once that is cheaper.
    fn add(&mut self, addr: BlockAddr, rows: usize) {
        if let Self::Blocks(blocks) = self {
            blocks.insert(addr);
            if blocks.len() > (rows / PAGE + 1) * BLOCKS_PER_PAGE {
                *self = Self::Whole;
            }
        }
    }
}

impl Plan {
    /// The cheapest scan that would see each of the `open` suspicions of `first` again.
    pub fn to_recheck(open: &BTreeSet<Suspicion>, first: &Scan) -> Self {
        let mut plan = Self::default();
        for &suspicion in open {
            match suspicion {
                Suspicion::Duplicate(one, other) => {
                    plan.look_for(one, first);
                    plan.look_for(other, first);
                }
                Suspicion::Outdated(copy, _) | Suspicion::Damaged(copy) => {
                    plan.look_for(copy, first)
                }
                Suspicion::Missing(copy, server) | Suspicion::Unlisted(copy, server) => {
                    plan.look_for(copy, first);
                    let reach = plan.directories.entry(server).or_insert(NOTHING);
                    reach.add(copy.addr, first.directories[&server].len());
                }
                Suspicion::Count { cache, .. } => drop(plan.caches.insert(cache, Reach::Whole)),
                Suspicion::Diverged { shard, .. } => drop(plan.shards.insert(shard)),
            }
        }
        plan
    }

    fn look_for(&mut self, copy: CopyId, first: &Scan) {
        let reach = self.caches.entry(copy.cache).or_insert(NOTHING);
        reach.add(copy.addr, first.caches[&copy.cache].rows.len());
    }
}

const NOTHING: Reach = Reach::Blocks(BTreeSet::new());
