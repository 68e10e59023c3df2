//! Several lanes' RAM on one pool.

use std::collections::VecDeque;
use std::sync::Arc;

use onecopy_protocol::sharding::Sharding;
use onecopy_wire::block::mix;
use onecopy_wire::map::{Share, Volume};
use onecopy_wire::{BLOCK_SIZE, Time, VolumeId, checksum};
use rustc_hash::FxHashSet;
use shuttle::rand::{Rng, thread_rng};

use super::*;
use crate::cache::hot_block::{HotBlock, Showing};

pub const SHARDS: usize = 8;
pub const VOLUME: VolumeId = VolumeId(1);

/// The copies that were reported as installed, and not as removed.
#[derive(Default)]
pub struct Copies(FxHashSet<(BlockAddr, u64)>);

impl CopyObserver for Copies {
    fn observe(&mut self, event: CopyEvent) {
        match event {
            CopyEvent::Installed { addr, token, .. } => assert!(self.0.insert((addr, token.0))),
            CopyEvent::Removed { addr, token } => assert!(self.0.remove(&(addr, token.0))),
            _ => {}
        }
    }
}

pub struct Lane {
    pub index: usize,
    pub ram: Ram,
    pub copies: Copies,
    pub last_token: u64,
}

impl Lane {
    fn evict(&mut self, addr: BlockAddr) {
        let mut bytes = [0; BLOCK_SIZE];
        bytes[..8].copy_from_slice(&addr.0.to_le_bytes());
        self.evict_bytes(addr, &bytes);
    }

    pub fn evict_bytes(&mut self, addr: BlockAddr, bytes: &Block) {
        self.last_token += 1;
        let (token, version) = (Token(self.last_token), Version::ZERO);
        let it = Resident { addr, version, token, checksum: checksum(bytes), readership: None };
        self.ram.policy.note_eviction(addr, 0);
        self.ram.insert(&mut self.copies, LeaseKey { shard: ShardId(0), epoch: 0 }, it, bytes);
    }

    /// Says whether it was a hit.
    fn read(&mut self, addr: BlockAddr) -> bool {
        let found = self.ram.find(addr);
        self.ram.note_read(addr, found.is_some());
        let Some((slot, it)) = found else { return false };
        assert_eq!(self.ram.content(slot, it).bytes.0[..8], addr.0.to_le_bytes());
        self.ram.remove(&mut self.copies, slot);
        true
    }

    pub fn tick(&mut self, pool: Option<&mut RamPool>) {
        self.ram.sweep(&mut self.copies, 64);
        pool.into_iter().for_each(|pool| self.ram.share(pool, self.index));
        assert_eq!(self.copies.0.len(), self.ram.occupied());
        assert!(self.ram.used_frames() <= self.ram.capacity());
        assert!(self.ram.capacity() <= self.ram.frames.memory.frames());
    }
}

pub fn volumes(ram_limit: Option<Share>) -> Volumes {
    let volume = Volume {
        id: VOLUME,
        name: String::new(),
        blocks: u64::MAX,
        victim_cache: true,
        compression: true,
        ram_limit,
        shrinking: false,
        importing: false,
        attachment: None,
    };
    Volumes { revision: 1, last_id: VOLUME, by_id: [(VOLUME, volume)].into(), ..Volumes::default() }
}

/// The shards are dealt round the lanes.
pub fn server(slots: usize, lanes: usize, ram_limit: Option<Share>) -> (RamPool, Vec<Lane>) {
    let volumes = volumes(ram_limit);
    let allocate = |bytes| Ok::<Arena, ()>(Box::new(vec![0; bytes]));
    let (mut pool, arenas) = RamPool::new(slots, lanes, allocate).unwrap();
    (0..lanes).for_each(|lane| pool.note_leads(lane, (lane..SHARDS).step_by(lanes).count()));
    let lanes = arenas.into_iter().enumerate().map(|(index, arena)| {
        let (mut ram, mut copies) =
            (Ram::new(arena, &volumes, Sharding::new(SHARDS)), Copies::default());
        ram.take_first(&mut copies, &mut pool, index, &volumes);
        Lane { index, ram, copies, last_token: 0 }
    });
    let lanes = lanes.collect();
    (pool, lanes)
}

/// Skewed reads of `blocks`, through a node that keeps the latest.
fn hit_share(slots: usize, lanes: usize, blocks: u64, limit: Option<Share>) -> f64 {
    const READS: u64 = 200_000;
    let (mut pool, mut lanes) = server(slots, lanes, limit);
    let count = lanes.len();
    let lane_of = |addr: BlockAddr| addr.shard(SHARDS).0 as usize % count;
    let (mut held, mut hits, mut reads) = (VecDeque::new(), 0, 0);
    for turn in 0..READS {
        let draw = mix(turn) as f64 / u64::MAX as f64;
        let addr = BlockAddr::new(VOLUME, (draw.powi(3) * blocks as f64) as u64);
        if !held.contains(&addr) {
            let (is_hit, is_warm) = (lanes[lane_of(addr)].read(addr), turn > READS / 2);
            (hits, reads) = (hits + u32::from(is_hit && is_warm), reads + u32::from(is_warm));
            held.push_back(addr);
        }
        if held.len() > slots / 16 {
            held.pop_front().inspect(|&evicted| lanes[lane_of(evicted)].evict(evicted));
        }
        if turn % 500 == 0 && count > 1 {
            lanes.iter_mut().for_each(|lane| lane.tick(Some(&mut pool)));
        }
    }
    f64::from(hits) / f64::from(reads)
}

#[test]
fn the_hit_share_does_not_fall_as_lanes_are_added() {
    let half = Some(Share::nearest(0.5));
    for (blocks, limit) in [(3800, None), (16_000, None), (1900, half), (16_000, half)] {
        let shares = [1, 3, 8, 16].map(|lanes| hit_share(4096, lanes, blocks, limit));
        println!("{blocks} blocks, limit {limit:?}: {shares:.4?}");
        assert!(shares.iter().all(|&share| share > shares[0] - 0.015), "{shares:?}");
    }
}

/// One lane's life, in which it comes to lead any number of shards. It ends with one.
fn run_lane(lane: &mut Lane, pool: &shuttle::sync::Mutex<RamPool>) {
    let mut voided = Vec::new();
    for round in 0..12 {
        let first = thread_rng().gen_range(0..200);
        for addr in
            (first..first + thread_rng().gen_range(0..60)).map(|it| BlockAddr::new(VOLUME, it))
        {
            lane.read(addr);
            lane.evict(addr);
        }
        if thread_rng().gen_ratio(1, 6) {
            let shard = BlockAddr::new(VOLUME, first).shard(SHARDS);
            lane.ram.void_shard(shard, Token(lane.last_token + 1));
            voided.push((shard, lane.last_token));
        }
        let mut pool = pool.try_lock().ok();
        if let Some(pool) = pool.as_mut().filter(|_| round % 3 == 0) {
            pool.note_leads(lane.index, thread_rng().gen_range(0..3));
        }
        shuttle::thread::yield_now();
        lane.tick(pool.as_deref_mut());
        for (_, it) in lane.copies.0.iter().filter_map(|&(addr, _)| lane.ram.find(addr)) {
            let is_void = |&(shard, last)| it.addr.shard(SHARDS) == shard && it.token.0 <= last;
            assert!(!voided.iter().any(is_void), "a void copy has come back");
        }
    }
}

#[test]
fn in_any_order_of_lanes_no_slot_is_lost_no_block_is_garbled_and_a_limit_holds() {
    const SLOTS: usize = 96;
    let run = || {
        let limit = thread_rng().gen_bool(0.5).then(|| Share::nearest(0.5));
        let (pool, lanes) = server(SLOTS, 3, limit);
        let pool = Arc::new(shuttle::sync::Mutex::new(pool));
        let threads = Vec::from_iter(lanes.into_iter().map(|mut lane| {
            let pool = Arc::clone(&pool);
            shuttle::thread::spawn(move || {
                run_lane(&mut lane, &pool);
                lane
            })
        }));
        let mut lanes = Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()));
        let pool = &mut *pool.lock().unwrap();
        let granted = lanes.iter().flat_map(|it| it.ram.quotas.claims()).map(|(_, it)| it.held);
        assert!(granted.sum::<usize>() <= SLOTS / 2);
        for _ in 0..40 {
            lanes.iter_mut().for_each(|lane| lane.tick(Some(pool)));
        }
        let sum = |of: fn(&Ram) -> usize| lanes.iter().map(|it| of(&it.ram)).sum::<usize>();
        assert_eq!(sum(Ram::capacity), SLOTS, "at rest every slot is in use");
        assert!(limit.is_none() || sum(Ram::occupied) <= SLOTS / 2);
    };
    let mut config = shuttle::Config::new();
    config.stack_size = 1 << 20;
    shuttle::Runner::new(shuttle::scheduler::RandomScheduler::new_from_seed(1, 500), config)
        .run(run);
}

#[test]
fn a_hot_block_is_withdrawn_with_its_copy_though_that_has_changed_its_slot() {
    let mut lane = server(64, 1, None).1.remove(0);
    let addrs = Vec::from_iter((0..32).map(|block| BlockAddr::new(VOLUME, block)));
    addrs.iter().for_each(|&addr| lane.evict(addr));
    let found = addrs.iter().filter_map(|&addr| lane.ram.find(addr));
    let (slot, Resident { addr, version, checksum, token, .. }) =
        found.max_by_key(|it| it.0).unwrap();
    let (bytes, shown, until) = ([0; BLOCK_SIZE], Time::ZERO, u64::MAX.into());
    let hot = HotBlock { addr, version, checksum, bytes, ticket: token, shown, until };
    lane.ram.hottest.showing = Some(Showing::new(hot));
    let hot = lane.ram.hottest.shown().unwrap();

    addrs.iter().filter(|&&it| it != addr).for_each(|&it| assert!(lane.read(it)));
    lane.ram.target = 4;
    (0..100).for_each(|_| lane.ram.approach_target(&mut lane.copies));
    assert_ne!(lane.ram.find(addr).unwrap().0, slot);
    assert!(hot.stands(shown) && lane.read(addr));
    assert!(!hot.stands(shown));
}
