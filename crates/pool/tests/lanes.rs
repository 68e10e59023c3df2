//! Several lanes' pools as one cache.

use onecopy_node_rules::{Frame, Frames};
use onecopy_pool::{Budget, Page, Pool, Register};
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::block::mix;
use onecopy_wire::{BlockAddr, ShardId, Time, Token, UNREAD, Version, ZERO_BLOCK};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const LEASE: LeaseKey = LeaseKey { shard: ShardId(0), epoch: 1 };

struct Cache<F> {
    lanes: Vec<F>,
    budget: Budget,
    /// Evictions that another lane had to make.
    shed: usize,
}

impl Cache<Pool> {
    fn new(lanes: usize, capacity: usize) -> Self {
        let mut lanes = Pool::in_lanes(lanes, capacity, 1).unwrap();
        lanes.iter_mut().for_each(|pool| pool.set_lease(LEASE, Time::NEVER));
        Self { budget: lanes[0].budget(), lanes, shed: 0 }
    }
}

impl<F: Frames<Page = Page>> Cache<F> {
    /// Tells whether it was a hit.
    fn read(&mut self, lane: u64, block: u64) -> bool {
        let count = self.lanes.len();
        let (frames, addr) = (&mut self.lanes[lane as usize % count], BlockAddr(block));
        if frames.hit(addr, Time::ZERO).is_some() {
            return true;
        }
        if let Some(victim) = frames.make_room() {
            frames.remove(victim).unwrap();
        }
        let (version, token, page) = (Version(1), Token(1), frames.page(&ZERO_BLOCK));
        let frame =
            Frame { addr, version, checksum: UNREAD, token, lease: LEASE, is_proven: false };
        frames.install(frame, page);
        while let Some(lane) = self.budget.debtor() {
            if let Some(victim) = self.lanes[lane].surplus() {
                self.lanes[lane].remove(victim).unwrap();
                self.shed += 1;
            }
        }
        assert_eq!(self.budget.occupied(), self.lanes.iter().map(F::occupied).sum::<usize>());
        false
    }
}

#[test]
fn a_cache_comes_to_hold_any_blocks_that_fit_whichever_lanes_have_them() {
    for capacity in [1, 3, 40, 1000] {
        let mut cache = Cache::new(8, capacity as usize);
        let buffers = cache.lanes[0].buffers();
        let spreads: [fn(u64) -> u64; 5] = [mix, |_| 0, |_| 5, |block| block % 2, mix];
        for (round, lane_of) in (0..).zip(spreads) {
            let blocks = round * capacity..(round + 1) * capacity;
            let mut misses = || blocks.clone().filter(|&it| !cache.read(lane_of(it), it)).count();
            assert!((0..200).any(|_| misses() == 0), "{capacity} frames, round {round}");
        }
        assert_eq!(cache.lanes[0].buffers(), buffers, "the memory follows the frames");
    }
}

#[test]
fn evicting_while_a_miss_waits_keeps_the_hit_share_and_spares_most_installs_a_search() {
    for lanes in [1, 8] {
        let run = |evicts_early: bool| {
            let (mut cache, mut rng) = (Cache::new(lanes, 2048), StdRng::seed_from_u64(1));
            let (mut misses, mut early) = (0, 0);
            for block in (0..200_000).map(|_| 100_000_f64.powf(rng.random()) as u64) {
                let pool = &mut cache.lanes[mix(block) as usize % lanes];
                let waits = evicts_early && pool.get(BlockAddr(block)).is_none();
                if let Some(victim) = waits.then(|| pool.early_victim()).flatten() {
                    pool.remove(victim).unwrap();
                    assert_eq!(pool.early_victim(), None, "one free frame is enough");
                    early += 1;
                }
                misses += usize::from(!cache.read(mix(block), block));
            }
            (misses, early)
        };
        let ((usual, _), (misses, early)) = (run(false), run(true));
        assert!(misses < usual + usual / 100, "{misses} misses for {usual}");
        assert!(early > misses * 3 / 4, "{early} of {misses}");
    }
}

#[test]
fn lanes_keep_the_hit_share_and_seldom_need_each_other() {
    const READS: usize = 400_000;
    // In the second, one lane has half of all blocks. In the third, one has all the hottest.
    let spreads: [fn(u64) -> u64; 3] =
        [mix, |it| if it % 2 == 0 { 0 } else { mix(it) }, |it| if it < 1000 { 0 } else { mix(it) }];
    for (capacity, lane_of) in [512, 4096].into_iter().flat_map(|it| spreads.map(|of| (it, of))) {
        let run = |lanes| {
            let (mut cache, mut rng) = (Cache::new(lanes, capacity), StdRng::seed_from_u64(1));
            let blocks = (0..READS).map(|_| 100_000_f64.powf(rng.random()) as u64);
            (blocks.filter(|&block| cache.read(lane_of(block), block)).count(), cache.shed)
        };
        let ((alone, _), (in_lanes, shed)) = (run(1), run(16));
        println!("{capacity} frames: {alone} hits alone, {in_lanes} in lanes, {shed} shed");
        assert!(in_lanes + READS / 200 > alone);
        assert!(shed < (READS - in_lanes) / 10);
    }
}

#[test]
fn registers_share_one_capacity_and_never_repeat_a_grant() {
    let lanes = Register::in_lanes(4, 100, 1, 0, |_, _| {}).unwrap();
    let mut cache = Cache { budget: lanes[0].budget(), lanes, shed: 0 };
    let (checker, mut seen) = (cache.lanes[0].checker(), std::collections::HashSet::new());
    for block in 0..20_000 {
        let lane = if block / 1000 % 2 == 0 { block / 2000 % 4 } else { mix(block) % 4 };
        cache.read(lane, block);
        let grant = cache.lanes[lane as usize].grant_of(BlockAddr(block)).unwrap();
        assert!(seen.insert(grant) && checker.block_of(grant) == Some(BlockAddr(block)));
        assert_eq!(cache.budget.occupied() as u64, (block + 1).min(100));
    }
}
