//! Drives one of several lanes, each of which has one shard, beside a plain map.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_server_rules::disk::{Disk, DiskBlocks, Loaded, RecordId};
use onecopy_wire::{BlockAddr, ShardId, Time, Version};
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::driver::block;
use super::model::{Change, Model, SHARDS, bytes, commit_all};
use crate::Tiers;

/// One lane, and what its shard should hold.
pub struct Lane {
    pub tiers: Tiers,
    pub shard: ShardId,
    pub model: Model,
    durable: Model,
    in_doubt: Vec<(RecordId, Change)>,
    pub reads: BTreeMap<u64, Option<u64>>,
    pub counter: u64,
}

impl Lane {
    /// Deals a store that holds `models`.
    pub fn all(tiers: Tiers, models: [Model; SHARDS], life: u64) -> Vec<Self> {
        let lanes = tiers.into_lanes(SHARDS, |shard| shard.0 as usize).unwrap();
        let lane = |((mut tiers, model), number): ((Tiers, Model), u32)| {
            if model.keeping.is_none() {
                commit_all(&mut tiers);
            }
            let (in_doubt, reads) = Default::default();
            let (shard, counter) = (ShardId(number), life << 40 | u64::from(number) << 32);
            Self { tiers, shard, durable: model.clone(), model, in_doubt, reads, counter }
        };
        lanes.into_iter().zip(models).zip(0..).map(lane).collect()
    }

    /// The first of its own blocks from `number` on.
    fn block(&self, number: u64) -> BlockAddr {
        let stripes = (0..).map(|stripe| block(number + stripe * 16));
        stripes.into_iter().find(|addr| addr.shard(SHARDS) == self.shard).unwrap()
    }

    pub fn set(&mut self, number: u64, has_bytes: bool) {
        self.counter += 1;
        let value = (Version(self.counter), has_bytes.then_some(self.counter));
        let change = Change::Write(self.block(number), value);
        let record_id =
            change.with_record(|shard, record| self.tiers.stage(shard, record)).unwrap();
        self.tiers.publish(record_id);
        self.model.apply(change);
        self.in_doubt.push((record_id, change));
    }

    pub fn read(&mut self, number: u64) {
        self.counter += 1;
        let addr = self.block(number);
        self.reads.insert(self.counter, self.model.blocks.get(&addr).and_then(|it| it.1));
        self.tiers.read(self.shard, addr, self.counter);
    }

    pub fn poll(&mut self, now: Time) {
        self.tiers.poll(now).unwrap();
        while let Some(read) = self.tiers.next_read(now) {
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

    pub fn is_busy(&self) -> bool {
        !self.reads.is_empty() || !self.in_doubt.is_empty()
    }

    /// Commits what is durable, if its commits come late.
    pub fn commit(&mut self) {
        let (shard, unfinished) = ([self.shard].into_iter(), self.in_doubt.iter().map(|it| it.1));
        self.model.commit(&mut self.durable, &mut self.tiers, shard, unfinished);
    }

    pub fn random_step(&mut self, rng: &mut SmallRng, blocks: u64, now: Time) {
        if self.model.keeping.is_some() && rng.random_ratio(1, 20) {
            return self.commit();
        }
        match rng.random_range(0..10) {
            0..4 => self.set(rng.random_range(0..blocks), rng.random_bool(0.7)),
            4..7 => self.read(rng.random_range(0..blocks)),
            _ => self.poll(now),
        }
    }

    /// Says whether a descriptor had rung, or rings within `wait`.
    pub fn take_ring(&self, wait: Duration) -> bool {
        let bells = Vec::from_iter(self.tiers.descriptors());
        let mut watched = Vec::from_iter(bells.iter().map(|it| PollFd::new(it, PollFlags::IN)));
        let rung = poll(&mut watched, Some(&Timespec::try_from(wait).unwrap())).unwrap();
        bells.iter().for_each(|bell| _ = rustix::io::read(bell, &mut [0; 8]));
        rung > 0
    }

    /// The prefix of its records that `disk` holds, which must include all that were durable.
    pub fn held_by(&self, disk: &dyn Disk) -> Model {
        let (mut model, mut changes) = (self.durable.clone(), self.in_doubt.iter());
        while !model.resembles_in(disk, self.shard) {
            model.apply(changes.next().expect("it holds a prefix with all that was durable").1);
        }
        model
    }

    /// Returns what must now be durable.
    pub fn close(self) -> (ShardId, Model) {
        self.tiers.close().unwrap();
        (self.shard, self.model)
    }

    pub fn read_all(&mut self) {
        let numbers = Vec::from_iter(self.model.blocks.keys().map(|addr| addr.block()));
        numbers.into_iter().for_each(|number| self.read(number));
        self.reads.extend(self.model.read_replaced(&mut self.tiers, &mut self.counter));
    }
}
