//! Damage to a running server's files, and the check that none of it lasts or costs a block.
//!
//! One disk is damaged at a time, and the next only once all are whole. So every block has a good
//! copy, whichever slot a write to a busy file happens to hit.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use onecopy_bench::stamp::Stamp;
use onecopy_check::Verdict;
use onecopy_client::{Client, Options, Placement, Request, Volume};
use onecopy_cluster::{ClusterFile, Control, Role};
use onecopy_launch::LocalCluster;
use onecopy_store::{StoreError, Target, damage, damage_blocks, find_damage};
use onecopy_wire::{Block, BlockAddr, VolumeId};

use crate::membership::persist;
use crate::recorded_volume::bytes_of;
use crate::stage::SETTLE_PATIENCE;

/// The load would soon overwrite its own damaged blocks. Only a repair mends this volume's.
const AT_REST: &str = "chaos-at-rest";
/// The share of a disk's blocks that one round damages.
const SHARE: f64 = 0.1;
/// How many of the journal's oldest pages a round may choose from.
const PAGES: usize = 4;
const BATCH: usize = 512;
const POLL: Duration = Duration::from_millis(100);

/// What a run has damaged, and what came of it.
pub struct Damage {
    at_rest: VolumeId,
    blocks: usize,
    heads: usize,
    pages: usize,
    kept: Verdict,
    mended: Verdict,
}

impl Damage {
    /// Makes and fills a volume of this many blocks, which nothing writes to afterwards.
    pub fn prepare(file: &ClusterFile, blocks: u64) -> Result<Self> {
        let control = Control::new(file);
        let at_rest = control.set_compression(&control.create_volume(AT_REST, blocks)?, true)?.id;
        let volume = open(file, at_rest)?;
        for block in (0..blocks).step_by(BATCH) {
            let pages = Vec::from_iter((block..blocks).take(BATCH).map(|it| page(at_rest, it)));
            volume
                .write_many((block..).zip(pages.iter().map(|it| &it[..])), Placement::Uncached)?;
        }
        let (kept, mended) = (Verdict::on("no block lost"), Verdict::on("all damage mended"));
        Ok(Self { at_rest, blocks: 0, heads: 0, pages: 0, kept, mended })
    }

    /// Damages some blocks, one copy of a head and one copy of a page of the journal.
    pub fn inflict(&mut self, dir: &Path) -> Result<()> {
        self.blocks += retry(dir, || damage_blocks(dir, |_| rand::random_bool(SHARE)))?;
        self.heads += retry(dir, || damage(dir, Target::Head(rand::random_range(0..2)), 1))?;
        self.pages += retry(dir, || damage(dir, Target::Page(rand::random_range(0..PAGES)), 1))?;
        Ok(())
    }

    /// Waits until every server's file is whole, by reading the files. Then reads the volume.
    pub fn check(&mut self, cluster: &LocalCluster, after: &str) -> Result<()> {
        let started = Instant::now();
        for entry in &cluster.file().servers {
            let dir = cluster.data_dir(Role::Server(entry.id));
            while let Some(left) = damage_in(dir) {
                if started.elapsed() > SETTLE_PATIENCE {
                    self.mended
                        .violated(|| format!("after {after}, server {} has {left}", entry.id));
                    break;
                }
                sleep(POLL);
            }
        }
        let volume = open(cluster.file(), self.at_rest)?;
        for first in (0..volume.blocks()).step_by(BATCH) {
            let blocks = (first..volume.blocks()).take(BATCH);
            for (block, read) in blocks.clone().zip(volume.batch(blocks.map(Request::Scan))) {
                let problem = match read.map(|it| it.into_page()) {
                    Ok(Some(found)) if *found == page(self.at_rest, block) => continue,
                    Ok(_) => format!("block {block} has other bytes than were written"),
                    Err(error) => error.to_string(),
                };
                self.kept.violated(|| format!("after {after}, in {AT_REST}: {problem}"));
            }
        }
        Ok(())
    }

    pub fn verdicts(mut self) -> [Verdict; 2] {
        let Self { blocks, heads, pages, .. } = self;
        self.kept.examined =
            "every block of a volume at rest, after each fault that damages".into();
        self.mended.examined = format!(
            "every file; {blocks} blocks, {heads} heads and {pages} journal pages were damaged"
        );
        [self.kept, self.mended]
    }
}

/// A busy file can look damaged for a moment, but a damaged one does not look whole.
fn damage_in(dir: &Path) -> Option<String> {
    match find_damage(dir) {
        Ok(found) if found.blocks.is_empty() && found.bookkeeping == 0 => None,
        Ok(found) => Some(format!(
            "{} damaged blocks and {} damaged heads or pages",
            found.blocks.len(),
            found.bookkeeping
        )),
        Err(error) => Some(format!("a file that cannot be read: {error}")),
    }
}

/// The journal may change while it is read. A server that was drained for good has no file left.
fn retry(dir: &Path, attempt: impl Fn() -> Result<usize, StoreError>) -> Result<usize> {
    let damaged =
        persist(|| attempt().or_else(|error| if dir.exists() { Err(error) } else { Ok(0) }));
    damaged.context("cannot damage a server's file")
}

fn open(file: &ClusterFile, id: VolumeId) -> Result<Volume> {
    let options = Options { cache: 0, label: "chaos".into(), ..Options::default() };
    Ok(Client::connect(file, options)?.volume_by_id(id)?)
}

fn page(volume: VolumeId, block: u64) -> Block {
    bytes_of(Stamp { addr: BlockAddr::new(volume, block), write: block })
}
