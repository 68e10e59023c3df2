//! Goes through every cache and directory once, a slice at a time. No I/O.

use std::collections::BTreeMap;

use onecopy_wire::ServerId;

use crate::census::Census;
use crate::findings::{Cache, Count, Scan};
use crate::plan::{Plan, Reach};

/// A slice has this many frames for each cache in the cluster, and as many rows of the directories.
/// That makes it worth a connection to every process.
const ROWS_PER_CACHE: usize = 2048;

/// What has been seen of one cache.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub count: Count,
    pub readable: u64,
    /// Its own count changed on the way, so it cannot be held to it.
    is_busy: bool,
}

pub struct Walk {
    slice_rows: usize,
    /// The cursors of those that have more.
    caches: BTreeMap<Cache, (u64, Tally)>,
    directories: BTreeMap<ServerId, u64>,
    /// The caches that were read to their end.
    pub finished: BTreeMap<Cache, Tally>,
}

impl Walk {
    pub fn new(census: &Census) -> Self {
        let caches = BTreeMap::from_iter(census.caches().map(|it| (it, Default::default())));
        Self {
            slice_rows: caches.len() * ROWS_PER_CACHE,
            caches,
            directories: census.servers.keys().map(|&server| (server, 0)).collect(),
            finished: BTreeMap::new(),
        }
    }

    /// The next slice, if any is left.
    pub fn next_slice(&self) -> Option<Plan> {
        let share = |cursor, among: usize| Reach::Pages { cursor, rows: self.slice_rows / among };
        let (caches, directories) = (&self.caches, &self.directories);
        let of_cache = |(&cache, &(cursor, _))| (cache, share(cursor, caches.len()));
        let of_directory = |(&server, &cursor)| (server, share(cursor, directories.len()));
        (!caches.is_empty() || !directories.is_empty()).then(|| Plan {
            caches: caches.iter().map(of_cache).collect(),
            directories: directories.iter().map(of_directory).collect(),
            ..Plan::default()
        })
    }

    /// Moves past a slice, and adds to it the counts of the caches that end in it. A process that is
    /// not in it did not answer, and is given up.
    pub fn advance(&mut self, slice: &mut Scan) {
        let more = slice.directories.iter().filter_map(|(&id, page)| Some((id, page.next?)));
        self.directories = more.collect();
        let before = std::mem::take(&mut self.caches);
        for (&cache, page) in &slice.caches {
            let (cursor, mut tally) = before[&cache];
            tally.is_busy |= cursor > 0 && tally.count.counted != page.counted;
            tally.readable += page.rows.iter().filter(|row| row.readable).count() as u64;
            tally.count.add(page);
            if let Some(next) = page.next {
                self.caches.insert(cache, (next, tally));
            } else {
                slice.counts.extend((!tally.is_busy).then_some((cache, tally.count)));
                self.finished.insert(cache, tally);
            }
        }
    }
}
