//! Uses a store as a server would, and checks every answer against the model.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onecopy_server_rules::disk::{DiskBlocks, Loaded, RecordId};
use onecopy_wire::{BlockAddr, Time, Version, VolumeId};
use rand::Rng;

use super::medium::Medium;
use super::model::{Change, Model, SHARDS, bytes, commit_all, shards};
use crate::{Store, StoreOptions, Tiers};

pub fn block(number: u64) -> BlockAddr {
    BlockAddr::new(VolumeId(1), number)
}

/// The store in `dir` by itself, even if it is one of two tiers.
pub fn open_flash(dir: &Path, options: StoreOptions) -> Tiers {
    let tiers = Tiers::of(Store::open(dir, options).unwrap());
    tiers.upgrade().to(onecopy_wire::version::ClusterVersion::NEWEST);
    tiers
}

pub struct Driver {
    pub store: Tiers,
    pub now: Time,
    /// What readers see.
    pub model: Model,
    /// What a crash must keep, and the changes after that, of which it may keep a prefix.
    pub durable: Model,
    pub in_doubt: VecDeque<(RecordId, Change)>,
    unpublished: Vec<(RecordId, BlockAddr, Change)>,
    /// The seed that each unfinished read must find.
    reads: BTreeMap<u64, Option<u64>>,
    staged: RecordId,
    counter: u64,
}

impl Driver {
    pub fn new(mut store: Tiers, model: Model) -> Self {
        if model.keeping.is_none() {
            commit_all(&mut store);
        }
        let (in_doubt, unpublished, reads, staged, now) = Default::default();
        let (durable, counter) = (model.clone(), 0);
        Self { store, now, model, durable, in_doubt, unpublished, reads, staged, counter }
    }

    /// Of an empty store.
    pub fn on(medium: &Arc<Medium>) -> Self {
        Self::new(medium.open().unwrap(), Model::default())
    }

    /// Of an empty directory.
    pub fn in_dir(dir: &Path, options: StoreOptions) -> Self {
        Self::new(open_flash(dir, options), Model::default())
    }

    /// Goes on with a store that was opened again, and holds `model`.
    pub fn restarted(counter: u64, store: Tiers, model: Model) -> Self {
        Self { counter, ..Self::new(store, model) }
    }

    pub fn fresh_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    pub fn change(&mut self, change: Change) {
        // A server never undoes a write that it has yet to publish.
        while let (Change::Copy(addr, (Version::ZERO, _)), Some(_)) = (change, &self.model.keeping)
            && let Some(at) = self.unpublished.iter().position(|it| it.1 == addr)
        {
            self.publish(at);
        }
        self.model.stage(change);
        if let Some(record_id) = change.with_record(|shard, record| self.store.stage(shard, record))
        {
            assert_eq!(record_id, RecordId(self.staged.0 + 1));
            self.staged = record_id;
        }
        let mut durable_with = self.staged;
        match change {
            Change::Write(addr, _) | Change::Copy(addr, _) => {
                self.unpublished.push((self.staged, addr, change));
            }
            Change::State(..) => {}
            Change::Drop(volume) => {
                self.store.drop_volumes(&|other| other == volume);
                self.model.publish(change);
                for (record_id, ..) in self.unpublished.extract_if(.., |s| s.1.volume() == volume) {
                    self.store.publish(record_id);
                }
                durable_with.0 += 1;
            }
        }
        self.in_doubt.push_back((durable_with, change));
    }

    /// Stages and publishes new bytes, or a discard.
    pub fn set(&mut self, addr: BlockAddr, has_bytes: bool) {
        let number = self.fresh_number();
        self.change(Change::Write(addr, (Version(number), has_bytes.then_some(number))));
        self.publish(self.unpublished.len() - 1);
    }

    /// Writes the blocks, and waits until they are durable.
    pub fn write(&mut self, numbers: impl IntoIterator<Item = u64>) {
        numbers.into_iter().for_each(|number| self.set(block(number), true));
        self.wait();
    }

    /// Publishes the oldest record for the block of the one at `at`.
    fn publish(&mut self, at: usize) {
        let oldest = self.unpublished.iter().position(|s| s.1 == self.unpublished[at].1).unwrap();
        let (record_id, _, change) = self.unpublished.remove(oldest);
        self.store.publish(record_id);
        self.model.publish(change);
    }

    pub fn read(&mut self, addr: BlockAddr) {
        let tag = self.fresh_number();
        let (version, seed) = self.model.blocks.get(&addr).copied().unwrap_or_default();
        assert_eq!(self.store.version(addr.shard(SHARDS), addr), version);
        self.reads.insert(tag, seed);
        self.store.read(addr.shard(SHARDS), addr, tag);
    }

    /// Reads a block that the model may not describe.
    pub fn is_damaged(&mut self, addr: BlockAddr) -> bool {
        self.store.read(addr.shard(SHARDS), addr, 0);
        loop {
            self.store.poll(self.now).unwrap();
            if let Some(read) = self.store.next_read(self.now) {
                return matches!(read.loaded(), Loaded::Damaged | Loaded::Unreadable);
            }
            std::thread::yield_now();
        }
    }

    /// The blocks that read as damaged, after checking that all others are current.
    pub fn damaged_blocks(&mut self) -> Vec<BlockAddr> {
        assert!(self.model.resembles(&self.store), "a version or a state changed");
        let blocks = Vec::from_iter(self.model.blocks.keys().copied());
        let (damaged, intact): (Vec<_>, _) =
            blocks.into_iter().partition(|&it| self.is_damaged(it));
        intact.into_iter().for_each(|addr| self.read(addr));
        self.wait();
        damaged
    }

    pub fn unfinished_reads(&self) -> usize {
        self.reads.len()
    }

    pub fn poll(&mut self, later: Duration) {
        self.now = self.now + later;
        self.store.poll(self.now).unwrap();
        while let Some(read) = self.store.next_read(self.now) {
            match (read.loaded(), self.reads.remove(&read.tag).unwrap()) {
                (Loaded::Data(found), Some(seed)) => {
                    assert!(found.is_intact() && *found.bytes.0 == bytes(seed));
                }
                (Loaded::Zeros, None) => {}
                (found, seed) => panic!("read {found:?} for {seed:?}"),
            }
            self.store.recycle(read);
        }
        let durable = self.store.durable();
        while let Some((_, change)) = self.in_doubt.pop_front_if(|change| change.0 <= durable) {
            self.durable.apply(change);
        }
    }

    pub fn poll_until(&mut self, later: Duration, is_done: impl Fn(&Tiers) -> bool) {
        let started = Instant::now();
        while !is_done(&self.store) {
            assert!(started.elapsed() < Duration::from_secs(120), "the store is stuck");
            self.poll(later);
            std::thread::yield_now();
        }
    }

    /// Waits for all reads and writes.
    pub fn wait(&mut self) {
        self.poll_until(Duration::from_micros(500), |store| !store.flash.is_busy());
        assert!(self.reads.is_empty() && self.store.durable() == self.staged);
    }

    /// Lets time pass until the store has nothing left to do.
    pub fn idle(&mut self) {
        self.poll_until(Duration::from_millis(5), |store| store.deadline().is_none());
    }

    pub fn assert_contents(&mut self) {
        assert!(self.model.resembles(&self.store), "the states or digests differ");
        self.model.assert_listed_by(&self.store);
        self.model.blocks.clone().into_keys().for_each(|addr| self.read(addr));
        self.reads.extend(self.model.read_replaced(&mut self.store, &mut self.counter));
        self.wait();
    }

    /// Commits what is durable and published, if its commits come late.
    pub fn commit(&mut self) {
        let unpublished = self.unpublished.iter().map(|it| it.2);
        let unfinished = self.in_doubt.iter().map(|it| it.1).chain(unpublished);
        self.model.commit(&mut self.durable, &mut self.store, shards(), unfinished);
    }

    /// Does one thing to about `3 * blocks` blocks, dense and scattered.
    pub fn random_step(&mut self, rng: &mut impl Rng, blocks: u64) {
        let commits_late = self.model.keeping.is_some();
        if commits_late && rng.random_ratio(1, 20) {
            return self.commit();
        }
        let volume = rng.random_range(1..=3);
        let stride = [1, 7, BlockAddr::MAX_BLOCKS / blocks - 1][volume - 1];
        let addr = BlockAddr::new(VolumeId(volume as u32), rng.random_range(0..blocks) * stride);
        let number = self.fresh_number();
        let start =
            [1 << 44, 1 << 44, 2 << 44, 4095 << 44, !0 << 57, 1 << 40][rng.random_range(0..6)];
        // Commits need versions that rise.
        let start = if commits_late { (number % (1 << 20) / 1000) << 44 } else { start };
        let value = (Version(start + number), rng.random_bool(0.9).then_some(number));
        match rng.random_range(0..1000) {
            0..300 => self.change(Change::Write(addr, value)),
            300..340 => self.change(Change::Copy(addr, value)),
            340..370 => self.change(Change::Copy(addr, (Version::ZERO, None))),
            370..390 => self.change(Change::State(addr.shard(SHARDS), value.0, rng.random())),
            390 => self.change(Change::Drop(addr.volume())),
            391..770 if !self.unpublished.is_empty() => {
                self.publish(rng.random_range(0..self.unpublished.len()));
            }
            770..910 => self.read(addr),
            _ => self.poll(Duration::from_millis(rng.random_range(0..8))),
        }
    }
}
