//! Checks every cached copy against every other, the directory and the committed versions.

use std::time::{Duration, Instant};
use std::{fmt, thread};

use onecopy_cluster::ClusterFile;
use serde::Serialize;

use crate::findings::{Cache, Suspicion, Trial};
use crate::plan::Plan;
use crate::scanner::{Scanner, Unreachable};

const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// How many findings are described. All are counted.
const DESCRIBED: usize = 20;

/// What an audit found. The field names are those of `audit --json`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Audit {
    /// Readable copies, in all caches.
    pub copies: u64,
    /// How many of them are in storage RAM.
    pub ram_copies: u64,
    /// Frames and slots that hold a block, but from which no read could be answered.
    pub hidden: u64,
    /// Pairs of readable copies of one block.
    pub duplicates: u64,
    /// Readable copies that differ from the committed block.
    pub stale: u64,
    /// Disagreements between what a cache holds, its own count and the directory.
    pub miscounted: u64,
    /// Regions in which the two in-sync disks of a shard differ.
    pub diverged: u64,
    /// What looked wrong in the first scan only because blocks were moving.
    pub cleared: u64,
    /// The processes that did not answer.
    pub unreachable: Vec<Unreachable>,
    /// How many servers' RAM was read.
    pub servers: u64,
    /// How many database nodes' frames were read.
    pub database_nodes: u64,
    /// How many shards' two disks were compared.
    pub shards_compared: u64,
    /// The first few findings, in words.
    pub findings: Vec<String>,
}

/// Scans every cache, then looks again at whatever seemed wrong until it is cleared or proved.
pub fn audit(file: &ClusterFile) -> Audit {
    let mut scanner = Scanner::new(file);
    let first = scanner.scan(&scanner.everything());
    let (first_ended, mut pause) = (Instant::now(), FIRST_PAUSE);
    let mut trial = Trial::new(&first);
    let suspected = trial.open.len();
    while !trial.open.is_empty() {
        thread::sleep(pause);
        pause = (pause * 2).min(LONGEST_PAUSE);
        let after = first_ended.elapsed();
        trial.recheck(&scanner.scan(&Plan::to_recheck(&trial.open, &first)), after);
    }
    let mut audit = Audit {
        cleared: (suspected - trial.proved.len()) as u64,
        unreachable: scanner.unreachable(),
        shards_compared: first.digests.len() as u64,
        findings: trial.proved.iter().take(DESCRIBED).map(Suspicion::to_string).collect(),
        ..Audit::default()
    };
    for (cache, scan) in &first.caches {
        let readable = scan.rows.iter().filter(|row| row.readable).count() as u64;
        audit.copies += readable;
        audit.hidden += scan.rows.len() as u64 - readable;
        if let Cache::Ram(_) = cache {
            audit.ram_copies += readable;
            audit.servers += 1;
        } else {
            audit.database_nodes += 1;
        }
    }
    trial.proved.iter().for_each(|finding| *audit.count_of(finding) += 1);
    audit
}

impl Audit {
    /// Whether it found a broken promise.
    pub fn found_damage(&self) -> bool {
        self.duplicates + self.stale + self.miscounted + self.diverged > 0
    }

    /// Whether it reached every process, and found no damage.
    pub fn is_clean(&self) -> bool {
        !self.found_damage() && self.unreachable.is_empty()
    }

    fn count_of(&mut self, finding: &Suspicion) -> &mut u64 {
        match finding {
            Suspicion::Duplicate(..) => &mut self.duplicates,
            Suspicion::Outdated(..) | Suspicion::Damaged(_) => &mut self.stale,
            Suspicion::Missing(..) | Suspicion::Unlisted(..) | Suspicion::Count { .. } => {
                &mut self.miscounted
            }
            Suspicion::Diverged { .. } => &mut self.diverged,
        }
    }
}

/// One line, verdict first.
impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match (self.found_damage(), self.is_clean()) {
            (true, _) => "FAILED",
            (false, false) => "incomplete",
            (false, true) => "clean",
        };
        let Self { copies, duplicates, stale, miscounted, diverged, .. } = self;
        write!(f, "{verdict}: {copies} copies, {duplicates} duplicates, {stale} stale, ")?;
        let unreachable = self.unreachable.len();
        write!(f, "{miscounted} miscounted, {diverged} diverged, {unreachable} unreachable")
    }
}
