//! RAM under pages that shrink, while the data, the limits and the lanes' shares change.

use onecopy_wire::block::mix;
use onecopy_wire::map::Share;

use super::tests::{Lane, SHARDS, VOLUME, server, volumes};
use super::*;

const FRAMES: usize = 2000;

/// Random for its first `noise` bytes, and zero after.
fn page(number: u64, noise: usize) -> Block {
    let mut page = [0; BLOCK_SIZE];
    for (at, word) in (0..).zip(page[..noise].as_chunks_mut().0) {
        *word = mix(number << 10 | at).to_le_bytes();
    }
    page
}

/// From a quarter to three quarters of it is random.
fn half_full(number: u64) -> Block {
    page(number, 2048 + mix(number) as usize % 4096)
}

fn addr(number: u64) -> BlockAddr {
    BlockAddr::new(VOLUME, number)
}

impl Lane {
    fn put(&mut self, number: u64, bytes: &Block) {
        self.ram.note_read(addr(number), false);
        self.evict_bytes(addr(number), bytes);
    }

    fn idle(&mut self) {
        while self.ram.is_compression_due() {
            self.ram.compress_next();
        }
    }

    fn fill(&mut self, numbers: std::ops::Range<u64>, page: impl Fn(u64) -> Block) {
        for number in numbers {
            self.put(number, &page(number));
            self.idle();
            if number % 100 == 0 {
                self.tick(None);
            }
        }
    }

    fn open(&mut self, number: u64) -> Option<(u32, Block)> {
        let (slot, it) = self.ram.find(addr(number))?;
        assert!(self.ram.expand(slot, it) && self.ram.is_intact(slot, it));
        Some((slot, *self.ram.content(slot, it).bytes.0))
    }
}

fn lane(limit: Option<Share>) -> Lane {
    server(FRAMES, 1, limit).1.remove(0)
}

#[test]
fn holds_what_the_pages_ratio_allows_and_follows_the_data() {
    let mut lane = lane(None);
    lane.fill(0..10_000, half_full);
    let foretold =
        FRAMES * BLOCK_SIZE * 1000 / (0..1000).map(|it| ram_bytes(&half_full(it))).sum::<usize>();
    let held = lane.ram.occupied();
    assert!(
        held > FRAMES * 18 / 10 && held.abs_diff(foretold) < foretold / 30,
        "{held} {foretold}"
    );

    lane.fill(10_000..60_000, |number| page(number, 8));
    assert!(lane.ram.occupied() > FRAMES * 7 / 2 && lane.ram.slot_limit <= FRAMES * MAX_RATIO);

    lane.fill(60_000..160_000, |number| page(number, BLOCK_SIZE));
    lane.tick(None);
    assert_eq!((lane.ram.occupied(), lane.ram.slot_limit), (FRAMES, FRAMES));
}

#[test]
fn nothing_is_compressed_while_there_is_room() {
    let mut lane = lane(None);
    lane.fill(0..FRAMES as u64 * 9 / 10, half_full);
    assert_eq!(lane.ram.classes.blocks(), 0);
}

#[test]
fn hardly_a_random_page_is_tried_and_hardly_another_is_passed_over() {
    let mut lane = lane(None);
    let tried = (0..10_000).filter(|&number| {
        lane.put(number, &page(number, BLOCK_SIZE));
        let is_queued = lane.ram.frames.queued() > 0;
        lane.ram.remove(&mut lane.copies, 0);
        is_queued
    });
    let tried = tried.count();
    let passed_over = (0..10_000).filter(|&it| codec::looks_random(&half_full(it))).count();
    assert!(tried <= 10 && passed_over <= 50, "{tried} {passed_over}");
}

#[test]
fn the_newest_and_the_lent_blocks_stay_plain() {
    let mut lane = lane(None);
    lane.fill(0..FRAMES as u64, half_full);
    let (slot, _) = lane.open(7).unwrap();
    assert!(lane.ram.is_compressed(slot));
    for first in (FRAMES as u64..).step_by(50).take(20) {
        let (slot, bytes) = lane.open(7).unwrap();
        lane.ram.touch(slot, None);
        lane.fill(first..first + 50, half_full);
        assert!(bytes == half_full(7));
        for number in (first..first + 50).chain([7]) {
            let (slot, _) = lane.open(number).unwrap();
            assert!(!lane.ram.is_compressed(slot), "{number}");
        }
    }
}

#[test]
fn a_volumes_limit_counts_bytes() {
    let mut lane = lane(Some(Share::nearest(0.5)));
    lane.fill(0..10_000, half_full);
    let slots = (0..lane.ram.high_water() as u32).filter(|&it| lane.ram.resident(it).is_some());
    assert!(slots.map(|slot| lane.ram.size(slot)).sum::<usize>() <= FRAMES / 2 * BLOCK_SIZE);
    assert!(lane.ram.occupied() > FRAMES / 2 * 16 / 10, "{}", lane.ram.occupied());
}

#[test]
fn a_volume_that_opts_out_loses_its_compressed_blocks_and_gets_no_more() {
    let mut lane = lane(None);
    lane.fill(0..5000, half_full);
    let mut volumes = volumes(None);
    volumes.by_id.values_mut().for_each(|volume| volume.compression = false);
    lane.ram.set_limits(&volumes);
    (0..100).for_each(|_| lane.tick(None));
    assert_eq!(lane.ram.classes.blocks(), 0);
    lane.fill(5000..10_000, half_full);
    assert_eq!((lane.ram.classes.blocks(), lane.ram.occupied()), (0, FRAMES));
}

#[test]
fn no_block_is_garbled_or_comes_back_while_ram_moves_between_lanes() {
    let content =
        |number: u64| page(number, [8, 3000, 3100, 6000, BLOCK_SIZE][number as usize % 5]);
    for seed in 0..20 {
        let (mut pool, mut lanes) = server(200, 3, (seed % 3 == 0).then(|| Share::nearest(0.7)));
        let mut voided = [[0; SHARDS]; 3];
        for draw in (0..20_000).map(|turn| mix(seed << 32 | turn)) {
            let (lane, number) = (&mut lanes[draw as usize % 3], (draw >> 8) % 500);
            let shard = addr(number).shard(SHARDS);
            let voided = &mut voided[lane.index][shard.0 as usize];
            match ((draw >> 32) % 1000, lane.open(number)) {
                (0, _) => {
                    *voided = lane.last_token;
                    lane.ram.void_shard(shard, Token(*voided + 1));
                }
                (1..5, _) => pool.note_leads(lane.index, number as usize % 3),
                (5..50, _) => lane.tick(Some(&mut pool)),
                (50..200, _) => lane.idle(),
                (_, None) => lane.put(number, &content(number)),
                (choice, Some((slot, bytes))) => {
                    assert!(lane.ram.resident(slot).unwrap().token.0 > *voided);
                    assert!(bytes == content(number));
                    match choice % 2 {
                        0 => lane.ram.touch(slot, None),
                        _ => lane.ram.remove(&mut lane.copies, slot),
                    }
                }
            }
        }
        assert!(lanes.iter().any(|lane| lane.ram.classes.blocks() > 0));
    }
}
