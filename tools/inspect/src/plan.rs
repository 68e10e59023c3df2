//! What a scan should look at. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use onecopy_wire::inspect::{FRAME_PAGE, Scope};
use onecopy_wire::{BlockAddr, ServerId, ShardId};

use crate::findings::{Cache, CopyId, Scan, Suspicion};

/// How much of one cache or directory to read.
#[derive(Clone, Debug)]
pub enum Reach {
    /// Pages from `cursor` on, until they come to `rows`.
    Pages { cursor: u64, rows: usize },
    /// Shared, since every cache may be asked for the same.
    Blocks(Arc<Vec<BlockAddr>>),
}

#[derive(Debug, Default)]
pub struct Plan {
    pub caches: BTreeMap<Cache, Reach>,
    pub directories: BTreeMap<ServerId, Reach>,
    /// Whose frames to count, without keeping them.
    pub counts: BTreeMap<Cache, Reach>,
    /// Whose mirrors to compare.
    pub shards: BTreeSet<ShardId>,
}

impl Reach {
    const WHOLE: Self = Self::Pages { cursor: 0, rows: usize::MAX };

    /// Calls `ask` with each scope in turn. It returns how many rows it got, and the next cursor.
    pub fn walk<E>(
        &self,
        mut ask: impl FnMut(Scope) -> Result<(usize, Option<u64>), E>,
    ) -> Result<(), E> {
        match *self {
            Self::Pages { cursor, rows: mut wanted } => {
                let mut next = Some(cursor);
                while let Some(cursor) = next.filter(|_| wanted > 0) {
                    let (rows, after) = ask(Scope::Page(cursor))?;
                    (wanted, next) = (wanted.saturating_sub(rows), after);
                }
                Ok(())
            }
            Self::Blocks(ref blocks) => {
                let mut scopes = blocks.chunks(FRAME_PAGE).map(|it| Scope::Blocks(it.to_vec()));
                scopes.try_for_each(|scope| ask(scope).map(drop))
            }
        }
    }
}

impl Plan {
    /// The other side of what `slice` saw: the rows for its copies, and the frames for its rows.
    pub fn across(slice: &Scan) -> Self {
        let row = |(copy, _): (CopyId, _)| Some((slice.committed.get(&copy.addr)?.0, copy.addr));
        Self {
            caches: by_process(slice.unmet().map(|(copy, _)| (copy.cache, copy.addr))),
            directories: by_process(slice.copies().filter_map(row)),
            ..Self::default()
        }
    }

    /// The least scan that would see each of the `open` suspicions again.
    pub fn to_recheck(open: impl Iterator<Item = Suspicion>) -> Self {
        let (mut plan, mut copies, mut rows) = (Self::default(), Vec::new(), Vec::new());
        for suspicion in open {
            match suspicion {
                Suspicion::Duplicate(one, other) => copies.extend([one, other]),
                Suspicion::Outdated(copy, _) | Suspicion::Damaged(copy) => copies.push(copy),
                Suspicion::Missing(copy, server) | Suspicion::Unlisted(copy, server) => {
                    copies.push(copy);
                    rows.push((server, copy.addr));
                }
                Suspicion::Count(cache, _) => drop(plan.counts.insert(cache, Reach::WHOLE)),
                Suspicion::Diverged { shard, .. } => drop(plan.shards.insert(shard)),
            }
        }
        let frames = copies.into_iter().map(|copy| (copy.cache, copy.addr));
        Self { caches: by_process(frames), directories: by_process(rows), ..plan }
    }
}

/// Asks each process for its blocks, once each.
fn by_process<Key: Copy + Ord>(
    wanted: impl IntoIterator<Item = (Key, BlockAddr)>,
) -> BTreeMap<Key, Reach> {
    let mut wanted = Vec::from_iter(wanted);
    wanted.sort_unstable();
    wanted.dedup();
    let reach = |of_one: &[(Key, BlockAddr)]| {
        (of_one[0].0, Reach::Blocks(Arc::new(of_one.iter().map(|&(_, addr)| addr).collect())))
    };
    wanted.chunk_by(|a, b| a.0 == b.0).map(reach).collect()
}
