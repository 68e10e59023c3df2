//! What a node's threads do to the volume.

use anyhow::{Result, ensure};
use onecopy_check::record::{Subject, Via};
use onecopy_client::{Placement, WriteOptions};
use onecopy_wire::BlockAddr;
use onecopy_wire::block::STRIPE_BLOCKS;
use rand::seq::IndexedRandom;
use rand::{Rng, random_bool, random_range};

use crate::recorded_volume::RecordedVolume;

/// Every block is read back at the end, so the volume must be small: 64 GiB.
const MAX_BLOCKS: u64 = 1 << 23;
/// The share of operations that go to the hot blocks, which all nodes fight over.
const HOT_SHARE: f64 = 0.4;
const HOT_BLOCKS: usize = 12;
/// The last block of each stripe is never written, so a read of it waits for no write.
const UNWRITTEN: u64 = STRIPE_BLOCKS - 1;

/// Picks blocks and operations. Every node of a run derives the same hot blocks.
pub struct Load {
    stripes: u64,
    /// The first block of one stripe in each shard.
    landmarks: Vec<u64>,
}

impl Load {
    pub fn new(subject: Subject, blocks: u64) -> Result<Self> {
        ensure!(blocks <= MAX_BLOCKS, "the volume is too large to read back; use at most 64GiB");
        let (shards, stripes) = (subject.shards as usize, blocks / STRIPE_BLOCKS);
        let mut landmarks = vec![None; shards];
        for block in (0..stripes).map(|stripe| stripe * STRIPE_BLOCKS) {
            let shard = BlockAddr::new(subject.volume, block).shard(shards);
            landmarks[shard.0 as usize].get_or_insert(block);
        }
        let landmarks: Vec<_> = landmarks.into_iter().flatten().collect();
        let wanted = 2 * shards;
        ensure!(landmarks.len() == shards, "the volume misses some shards; make it {wanted}MiB");
        Ok(Self { stripes, landmarks })
    }

    pub fn shards(&self) -> u64 {
        self.landmarks.len() as u64
    }

    /// One caller's next operation.
    pub fn call(&self, volume: &RecordedVolume) -> Result<()> {
        let block = if random_bool(HOT_SHARE) { self.hot_block() } else { self.cold_block() };
        match random_range(0..100) {
            0..60 => volume.read(block).map(drop),
            60..70 => volume.scan(block, Via::Storage),
            70..78 => volume.write(block, any_placement().into()),
            78..84 => volume.update(block, random_bool(0.2)),
            84..90 => volume.read(block)?.map_or(Ok(()), |version| {
                let options =
                    WriteOptions { placement: any_placement(), if_version: Some(version) };
                volume.write(block, options)
            }),
            _ => volume.read(block).map(|_| volume.volume.evict(block)),
        }
    }

    /// Looks for an old copy in the node's own cache, even while every caller waits for storage.
    pub fn peek(&self, volume: &RecordedVolume) -> Result<()> {
        volume.peek(self.hot_block())
    }

    /// Shows when a shard's reads resume.
    pub fn probe_reads(&self, volume: &RecordedVolume, shard: u64) -> Result<()> {
        volume.scan(self.landmarks[shard as usize] + UNWRITTEN, Via::Storage)
    }

    /// Shows when its writes resume.
    pub fn probe_writes(&self, volume: &RecordedVolume, shard: u64) -> Result<()> {
        volume.write(
            self.landmarks[shard as usize] + random_range(1..UNWRITTEN),
            Placement::Keep.into(),
        )
    }

    fn hot_block(&self) -> u64 {
        self.landmarks[random_range(0..HOT_BLOCKS) * self.landmarks.len() / HOT_BLOCKS]
    }

    /// Low stripes are the likelier, so that storage RAM gets hits.
    fn cold_block(&self) -> u64 {
        let stripe = rand::rng().random::<f64>().powi(3) * self.stripes as f64;
        stripe as u64 * STRIPE_BLOCKS + random_range(0..UNWRITTEN)
    }
}

fn any_placement() -> Placement {
    let placements = [Placement::Keep, Placement::Keep, Placement::Evict, Placement::Uncached];
    *placements.choose(&mut rand::rng()).expect("there are some")
}
