//! Drives a flash cache and its disk on simulated time, beside a plain map of what they should hold.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use onecopy_server_rules::disk::{DiskBlocks, Loaded, RecordId};
use onecopy_wire::{BlockAddr, Time, Version};
use rand::Rng;
use rand::rngs::SmallRng;

use super::driver::block;
use super::model::{Change, Model, SHARDS, bytes, commit_all, shards};
use crate::{StoreOptions, TierOptions, Tiers};

pub const FLASH_BLOCKS: usize = 32;
pub const FLASH: Duration = Duration::from_micros(250);
pub const DISK: Duration = Duration::from_millis(5);
pub const STEP: Duration = Duration::from_micros(50);

pub fn options() -> TierOptions {
    let slowed = |read_latency| StoreOptions { read_latency, ..StoreOptions::default() };
    TierOptions { flash: slowed(FLASH), disk: slowed(DISK), flash_blocks: Some(FLASH_BLOCKS) }
}

pub struct Rig {
    pub tiers: Tiers,
    pub now: Time,
    pub model: Model,
    pub durable: Model,
    pub in_doubt: Vec<(RecordId, Change)>,
    unpublished: Vec<(RecordId, Change)>,
    reads: BTreeMap<u64, Option<u64>>,
    pub counter: u64,
}

impl Rig {
    pub fn open(dir: &Path, model: Model, counter: u64) -> Self {
        Self::of(Tiers::open(dir, options()).unwrap(), model, counter)
    }

    pub fn of(mut tiers: Tiers, model: Model, counter: u64) -> Self {
        if model.keeping.is_none() {
            commit_all(&mut tiers);
        }
        let (in_doubt, unpublished, reads) = Default::default();
        let (now, durable) = (Time(counter << 32), model.clone());
        Self { tiers, now, model, durable, in_doubt, unpublished, reads, counter }
    }

    /// Holds `blocks` blocks, in complete shards.
    pub fn filled(dir: &Path, blocks: u64) -> Self {
        let mut rig = Self::open(dir, Model::default(), 0);
        rig.fill(blocks);
        rig
    }

    pub fn fill(&mut self, blocks: u64) {
        shards().for_each(|shard| self.stage(Change::State(shard, Version(1), true)));
        self.write(0..blocks);
    }

    pub fn stage(&mut self, change: Change) {
        // A server never undoes a write that it has yet to publish.
        while let (Change::Copy(addr, (Version::ZERO, _)), Some(_)) = (change, &self.model.keeping)
            && self
                .unpublished
                .iter()
                .any(|it| matches!(it.1, Change::Write(of, _) | Change::Copy(of, _) if of == addr))
        {
            self.publish_oldest();
        }
        self.model.stage(change);
        let record_id =
            change.with_record(|shard, record| self.tiers.stage(shard, record)).unwrap();
        self.in_doubt.push((record_id, change));
        if !matches!(change, Change::State(..)) {
            self.unpublished.push((record_id, change));
        }
    }

    pub fn publish_oldest(&mut self) {
        let (record_id, change) = self.unpublished.remove(0);
        self.tiers.publish(record_id);
        self.model.publish(change);
    }

    pub fn write(&mut self, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            self.counter += 1;
            self.stage(Change::Write(block(number), (Version(self.counter), Some(self.counter))));
            self.publish_oldest();
        }
        self.settle();
    }

    pub fn read(&mut self, addr: BlockAddr) {
        self.counter += 1;
        let (version, seed) = self.model.blocks.get(&addr).copied().unwrap_or_default();
        assert_eq!(self.tiers.version(addr.shard(SHARDS), addr), version);
        self.reads.insert(self.counter, seed);
        self.tiers.read(addr.shard(SHARDS), addr, self.counter);
    }

    pub fn timed_read(&mut self, number: u64) -> Duration {
        self.read(block(number));
        self.poll(Duration::ZERO);
        let began = self.now;
        while !self.reads.is_empty() {
            self.poll(STEP);
        }
        self.now - began
    }

    pub fn poll(&mut self, later: Duration) {
        self.now = self.now + later;
        self.tiers.poll(self.now).unwrap();
        while let Some(read) = self.tiers.next_read(self.now) {
            match (read.loaded(), self.reads.remove(&read.tag).unwrap()) {
                (Loaded::Data(found), Some(seed)) => assert!(*found.bytes.0 == bytes(seed)),
                (Loaded::Zeros, None) => {}
                (found, seed) => panic!("read {found:?} for {seed:?}"),
            }
            self.tiers.recycle(read);
        }
        let durable = self.tiers.durable();
        for (_, change) in self.in_doubt.extract_if(.., |(record_id, _)| *record_id <= durable) {
            self.durable.apply(change);
        }
    }

    pub fn poll_at(&mut self, time: Time) {
        self.poll(time - self.now);
    }

    /// Follows the deadlines alone, which must be enough to finish everything.
    pub fn settle(&mut self) {
        while let Some(deadline) = self.tiers.deadline() {
            self.poll_at(deadline);
        }
        assert!(self.reads.is_empty() && self.in_doubt.is_empty());
    }

    pub fn assert_contents(&mut self) {
        assert!(self.model.resembles(&self.tiers), "the states or digests differ");
        self.model.assert_listed_by(&self.tiers);
        self.model.blocks.clone().into_keys().for_each(|addr| self.read(addr));
        self.reads.extend(self.model.read_replaced(&mut self.tiers, &mut self.counter));
        self.settle();
    }

    pub fn random_step(&mut self, rng: &mut SmallRng) {
        if self.model.keeping.is_some() && rng.random_ratio(1, 20) {
            let unfinished = self.in_doubt.iter().chain(&self.unpublished).map(|it| it.1);
            return self.model.commit(&mut self.durable, &mut self.tiers, shards(), unfinished);
        }
        self.counter += 1;
        let addr = block(rng.random_range(0..150));
        let value = (Version(self.counter), rng.random_bool(0.9).then_some(self.counter));
        match rng.random_range(0..100) {
            0..15 => self.stage(Change::Write(addr, value)),
            15..17 => self.stage(Change::Copy(addr, value)),
            17..20 => self.stage(Change::Copy(addr, (Version::ZERO, None))),
            20..45 if !self.unpublished.is_empty() => self.publish_oldest(),
            45..60 => self.read(addr),
            60..63 => self.tiers.favour(addr.shard(SHARDS), addr),
            _ => self.poll(Duration::from_micros(rng.random_range(0..2000))),
        }
    }
}
