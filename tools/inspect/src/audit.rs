//! Checks every cached copy against every other, the directory and the committed versions.
//!
//! It holds one slice of the copies at a time, so two copies of a block rarely meet in it. But a
//! directory lists only one of them, and the other's block is then looked for in every cache.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use onecopy_cluster::ClusterFile;
use onecopy_protocol::timing::BackOff;
use onecopy_wire::BlockAddr;
use onecopy_wire::inspect::Duty;
use serde::Serialize;

use crate::damage::Damage;
use crate::findings::{Cache, Suspicion};
use crate::plan::Plan;
use crate::scanner::{Scanner, Unreachable};
use crate::trial::Trial;
use crate::walk::Walk;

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
    /// What the servers know to be wrong with the blocks on their disks.
    pub damage: Damage,
    /// What looked wrong at first only because blocks were moving.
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

/// Goes through every cache, and looks again at whatever seems wrong until it is cleared or proved.
pub fn audit(file: &ClusterFile) -> Audit {
    let scanner = Scanner::new(file);
    let mut walk = Walk::new(&scanner.census);
    let mut auditor = Auditor { scanner, trial: Trial::default(), began: Instant::now() };
    let shards_compared = auditor.compare_mirrors();
    while let Some(plan) = walk.next_slice() {
        auditor.examine(&plan, &mut walk);
        auditor.recheck();
    }
    let mut pause = BackOff::default();
    while !auditor.trial.open.is_empty() {
        thread::sleep(pause.after_failure(FIRST_PAUSE, LONGEST_PAUSE));
        auditor.recheck();
    }
    let shards_compared = shards_compared - auditor.excuse_parted_mirrors();
    Audit { shards_compared, ..auditor.report(&walk) }
}

struct Auditor<'a> {
    scanner: Scanner<'a>,
    trial: Trial,
    began: Instant,
}

impl Auditor<'_> {
    /// Says how many shards had two disks to compare.
    fn compare_mirrors(&mut self) -> u64 {
        let shards = self.scanner.census.map.shards.iter().map(|entry| entry.shard).collect();
        let scan = self.scanner.read(&Plan { shards, ..Plan::default() });
        self.trial.admit(scan.suspicions(&scan), self.began.elapsed());
        self.trial.proved.extend(self.scanner.compare_contents(scan.digests.keys().copied()));
        scan.digests.len() as u64
    }

    /// Two disks may differ if their servers have parted since the census, or have lost touch and
    /// are about to. Forgets what it found of those shards, and says how many they are. A primary
    /// that no longer answers leaves that open, and the audit incomplete.
    fn excuse_parted_mirrors(&mut self) -> u64 {
        if !self.trial.proved.iter().any(|it| matches!(it, Suspicion::Diverged { .. })) {
            return 0;
        }
        let (census, mut parted) = (self.scanner.recount(), BTreeSet::new());
        self.trial.proved.retain(|finding| {
            let &Suspicion::Diverged { shard, .. } = finding else { return true };
            let entry = &self.scanner.census.map.shards[shard.0 as usize];
            let primary = census.account(entry.primary, shard);
            let is_paired = primary
                .is_some_and(|it| it.duty == Duty::Serving && it.entry.revision == entry.revision);
            parted.extend((!is_paired).then_some(shard));
            is_paired
        });
        parted.len() as u64
    }

    fn examine(&mut self, plan: &Plan, walk: &mut Walk) {
        let mut slice = self.scanner.scan(plan);
        walk.advance(&mut slice);
        let across = self.scanner.read(&Plan::across(&slice));
        self.scanner.give_up_on_inventors(&slice, &across);
        self.trial.admit(slice.suspicions(&across), self.began.elapsed());
        self.search(BTreeSet::from_iter(slice.unvouched(&across)));
    }

    fn recheck(&mut self) {
        let (plan, now) = (Plan::to_recheck(self.trial.open.keys().copied()), self.began.elapsed());
        let unlisted = self.trial.recheck(&self.scanner.scan(&plan), now);
        self.search(unlisted);
    }

    fn search(&mut self, blocks: BTreeSet<BlockAddr>) {
        if !blocks.is_empty() {
            let scan = self.scanner.search(blocks);
            self.trial.admit(scan.suspicions(&scan), self.began.elapsed());
        }
    }

    fn report(&self, walk: &Walk) -> Audit {
        let proved = &self.trial.proved;
        let mut audit = Audit {
            damage: Damage::of(&self.scanner.census),
            cleared: self.trial.cleared,
            unreachable: self.scanner.unreachable(),
            findings: proved.iter().take(DESCRIBED).map(Suspicion::to_string).collect(),
            ..Audit::default()
        };
        for (cache, tally) in &walk.finished {
            audit.copies += tally.readable;
            audit.hidden += tally.count.found - tally.readable;
            if let Cache::Ram(_) = cache {
                audit.ram_copies += tally.readable;
                audit.servers += 1;
            } else {
                audit.database_nodes += 1;
            }
        }
        proved.iter().for_each(|finding| *audit.count_of(finding) += 1);
        audit
    }
}

impl Audit {
    /// Whether it found a broken promise, or damaged blocks.
    pub fn found_damage(&self) -> bool {
        self.duplicates + self.stale + self.miscounted + self.diverged > 0 || self.damage.is_found()
    }

    /// Whether it reached every process, found no damage, and no server is still searching for any.
    pub fn is_clean(&self) -> bool {
        !self.found_damage() && self.damage.is_empty() && self.unreachable.is_empty()
    }

    fn count_of(&mut self, finding: &Suspicion) -> &mut u64 {
        match finding {
            Suspicion::Duplicate(..) => &mut self.duplicates,
            Suspicion::Outdated(..) | Suspicion::Damaged(_) => &mut self.stale,
            Suspicion::Missing(..) | Suspicion::Unlisted(..) | Suspicion::Count(..) => {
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
        write!(f, "{miscounted} miscounted, {diverged} diverged, {unreachable} unreachable")?;
        self.damage.summary().map_or(Ok(()), |damage| write!(f, "; {damage}"))
    }
}
