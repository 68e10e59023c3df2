//! Several lanes on one store, each with one shard.

use std::time::Duration;
use std::{iter, thread};

use onecopy_server_rules::disk::{DiskBlocks, DiskRepair, RecordId};
use onecopy_wire::{ShardId, Time, Version, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::crash::cuts;
use super::directories;
use super::driver::{block, open_flash};
use super::lane_rig::Lane;
use super::medium::{Image, Medium};
use super::model::{Change, Model, SHARDS};
use super::tier_rig::{self, FLASH_BLOCKS};
use crate::{StoreOptions, TierOptions, Tiers};

fn on(medium: &std::sync::Arc<Medium>, options: StoreOptions) -> Vec<Lane> {
    Lane::all(medium.open_with(options).unwrap(), Default::default(), 0)
}

fn for_each_kind(test: impl Fn([Model; SHARDS])) {
    Model::kinds().into_iter().for_each(|it| test(std::array::from_fn(|_| it.clone())));
}

/// Polls only the lanes whose deadlines have come, which must be enough to finish everything.
fn settle(lanes: &mut [Lane], now: &mut Time) {
    for _ in 0..1_000_000 {
        let due = lanes.iter_mut().filter_map(|lane| Some((lane.tiers.deadline()?, lane)));
        let Some((deadline, lane)) = due.min_by_key(|it| it.0) else {
            return assert!(!lanes.iter().any(Lane::is_busy));
        };
        *now = deadline.max(*now);
        lane.poll(*now);
    }
    panic!("the lanes never rest");
}

/// Deals a store that was opened after `lanes` crashed, and reads all of it back.
fn restart(lanes: &[Lane], tiers: Tiers, life: u64) -> Vec<Lane> {
    let models = std::array::from_fn(|lane| lanes[lane].held_by(&tiers));
    let mut lanes = Lane::all(tiers, models, life);
    lanes.iter_mut().for_each(Lane::read_all);
    settle(&mut lanes, &mut Time::ZERO.clone());
    lanes
}

#[test]
fn a_power_cut_leaves_a_prefix_of_each_lane_while_they_take_turns_at_compactions() {
    for_each_kind(cut_power_during_compactions);
}

fn cut_power_during_compactions(empty: [Model; SHARDS]) {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let (mut lanes, mut now) = (Lane::all(medium.open().unwrap(), empty, 0), Time::ZERO);
    let (mut start, mut compactions) = (0, 0);
    lanes.iter_mut().for_each(|lane| (0..1500).for_each(|it| lane.set(1000 + it * 16, false)));
    while compactions < 2 {
        // The last lane only ever works for the compaction.
        let (lane, is_idle) = (&mut lanes[rng.random_range(0..SHARDS)], ShardId(2));
        lane.commit();
        if lane.shard != is_idle {
            (0..rng.random_range(0..60)).for_each(|_| lane.set(rng.random_range(0..9), false));
            lane.set(rng.random_range(0..9), true);
        }
        now = now + Duration::from_millis(rng.random_range(0..8));
        medium.take_steps();
        lane.tiers.poll(now).unwrap();
        if let Some(step) = medium.take_steps().first() {
            let mut images = cuts(step, &mut rng);
            let image = images.swap_remove(rng.random_range(0..images.len()));
            let store = Medium::of(image).open().unwrap();
            lanes.iter().for_each(|lane| _ = lane.held_by(&store));
        }
        lanes.iter_mut().filter(|_| rng.random_bool(0.3)).for_each(|lane| lane.poll(now));
        let before = std::mem::replace(&mut start, medium.image().newest_head().start.offset);
        compactions += usize::from(start != before);
    }
    restart(&lanes, Medium::of(medium.image()).open().unwrap(), 1);
}

#[test]
fn lanes_on_threads_behave_as_maps_and_sleep_only_when_they_may() {
    for_each_kind(work_on_threads);
}

fn work_on_threads(empty: [Model; SHARDS]) {
    let slowed = StoreOptions { read_latency: Duration::from_micros(50), ..Default::default() };
    let one_tier = TierOptions { flash: slowed, ..Default::default() };
    let two_tiers = TierOptions { flash_blocks: Some(FLASH_BLOCKS), ..one_tier };
    for (dir, options) in
        iter::zip(directories(), [one_tier; 2]).chain(iter::zip(directories(), [two_tiers; 2]))
    {
        let lanes = Lane::all(Tiers::open(dir.path(), options).unwrap(), empty.clone(), 0);
        let models = work_until_all_rest(lanes);
        let tiers = Tiers::open(dir.path(), options).unwrap();
        assert!((0..).zip(&models).all(|(shard, it)| it.resembles_in(&tiers, ShardId(shard))));
        work_until_all_rest(Lane::all(tiers, models, 1));
    }
}

/// A lane that has finished goes on polling, and only a ring or a deadline ends a sleep.
fn work_until_all_rest(lanes: Vec<Lane>) -> [Model; SHARDS] {
    let (finished, now) = (std::sync::atomic::AtomicUsize::new(0), onecopy_os::clock::now);
    let turn = |lane: &mut Lane, longest: Duration| {
        let wait = lane.tiers.deadline().map(|deadline| deadline - now());
        let is_woken = lane.take_ring(wait.unwrap_or(longest)) || wait.is_some();
        lane.poll(now());
        is_woken
    };
    let work = |mut lane: Lane| {
        let mut rng = SmallRng::seed_from_u64(lane.counter);
        lane.read_all();
        for _ in 0..100 {
            (0..rng.random_range(1..80)).for_each(|_| lane.random_step(&mut rng, 150, now()));
            while lane.is_busy() {
                assert!(turn(&mut lane, Duration::from_secs(120)), "nothing woke the lane");
            }
        }
        finished.fetch_add(1, std::sync::atomic::Ordering::SeqCst);
        while finished.load(std::sync::atomic::Ordering::SeqCst) < SHARDS {
            turn(&mut lane, Duration::from_millis(10));
        }
        lane.close().1
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(lanes.into_iter().map(|lane| scope.spawn(|| work(lane))));
        let mut models = threads.into_iter().map(|thread| thread.join().unwrap());
        std::array::from_fn(|_| models.next().unwrap())
    })
}

#[test]
fn a_lane_is_not_woken_for_another_lanes_work_and_does_not_hold_it_up() {
    let medium = Medium::of(Image::default());
    let (mut lanes, mut now) = (on(&medium, StoreOptions::default()), Time::ZERO);
    lanes[0].set(0, true);
    settle(&mut lanes, &mut now);
    lanes.iter().for_each(|lane| _ = lane.take_ring(Duration::ZERO));
    for number in 0..300 {
        lanes[1].set(number % 5, true);
        lanes[1].read(number % 7);
        settle(&mut lanes[1..2], &mut now);
    }
    for lane in [&lanes[0], &lanes[2]] {
        assert!(lane.tiers.deadline().is_none() && !lane.take_ring(Duration::ZERO));
    }
}

#[test]
fn reads_and_idle_turns_need_no_lock() {
    let [_, dir] = directories();
    let tiers = Tiers::open(dir.path(), TierOptions::default()).unwrap();
    let (mut lanes, mut now) = (Lane::all(tiers, Default::default(), 0), Time::ZERO);
    (0..20).for_each(|number| lanes[1].set(number, true));
    settle(&mut lanes, &mut now);
    let [holder, reader, _] = &mut lanes[..] else { unreachable!() };
    // To take it again would hang or panic.
    holder.tiers.flash.while_locked(|| {
        (0..30).for_each(|number| reader.read(number));
        (0..3).for_each(|_| reader.poll(now + Duration::from_secs(1)));
        assert!(!reader.is_busy() && reader.tiers.has_room() && !reader.tiers.is_full());
    });
}

#[test]
fn the_lanes_share_the_slow_tiers_queue() {
    let floor = Duration::from_micros(250);
    let options = StoreOptions { read_latency: floor, queue_depth: 4, ..Default::default() };
    let mut lanes = on(&Medium::of(Image::default()), options);
    lanes.iter_mut().for_each(|lane| (0..4).for_each(|number| lane.read(number)));
    for (floors, unfinished) in [(0, 12), (1, 8), (2, 4), (3, 0)] {
        lanes.iter_mut().for_each(|lane| lane.poll(Time::ZERO + floor * floors));
        assert_eq!(lanes.iter().map(|lane| lane.reads.len()).sum::<usize>(), unfinished);
    }
}

#[test]
fn a_slot_is_kept_from_other_lanes_while_it_is_read() {
    let options =
        StoreOptions { read_latency: Duration::from_secs(9), queue_depth: 1, ..Default::default() };
    let (mut lanes, mut now) = (on(&Medium::of(Image::default()), options), Time::ZERO);
    lanes[0].set(0, true);
    settle(&mut lanes, &mut now);
    (0..2).for_each(|_| lanes[0].read(0));
    for lane in (0..30).map(|turn| turn % SHARDS) {
        lanes[lane].set(0, true);
        lanes[lane].poll(now);
    }
    assert_eq!(lanes[0].reads.len(), 2);
    settle(&mut lanes, &mut now);
}

#[test]
fn a_failed_sync_stops_every_lane() {
    let medium = Medium::of(Image::default());
    let (mut lanes, mut now) = (on(&medium, StoreOptions::default()), Time::ZERO);
    settle(&mut lanes, &mut now);
    medium.state.lock().fail_sync = true;
    lanes[1].set(0, true);
    for lane in [1, 0, 2] {
        assert_eq!(lanes[lane].tiers.deadline(), Some(Time::ZERO));
        assert!(lanes[lane].tiers.poll(now).is_err() && lanes[lane].tiers.durable() == RecordId(0));
    }
}

#[test]
fn each_lane_drops_its_own_part_of_a_volume() {
    let medium = Medium::of(Image::default());
    let (mut lanes, mut now) = (on(&medium, StoreOptions::default()), Time::ZERO);
    lanes.iter_mut().for_each(|lane| (0..50).for_each(|number| lane.set(number, true)));
    for lane in 0..SHARDS {
        lanes[lane].tiers.drop_volumes(&|volume| volume == VolumeId(1));
        lanes[lane].model.publish(Change::Drop(VolumeId(1)));
        settle(&mut lanes, &mut now);
        // The freed slots go to new blocks, and the other lanes' old ones must stay as they are.
        lanes[lane + 1..].iter_mut().for_each(|it| (50..200).for_each(|at| it.set(at, true)));
        lanes.iter_mut().for_each(|lane| (0..200).for_each(|number| lane.read(number)));
        settle(&mut lanes, &mut now);
        assert!(!Medium::of(medium.image()).open().unwrap().flash.is_salvaged());
    }
    assert_eq!(Medium::of(medium.image()).open().unwrap().last_volume(), None);
}

#[test]
fn the_disk_needs_rereading_until_no_lane_does() {
    let medium = Medium::of(Image::default());
    let (mut lanes, mut now) = (on(&medium, StoreOptions::default()), Time::ZERO);
    for (lane, is_needed, is_stored) in
        [(0, true, true), (1, true, true), (0, false, true), (1, false, false)]
    {
        lanes[lane].tiers.set_needs_rereading(is_needed);
        settle(&mut lanes, &mut now);
        let restarted = on(&Medium::of(medium.image()), StoreOptions::default());
        assert!(restarted.iter().all(|lane| lane.tiers.needs_rereading() == is_stored));
    }
}

#[test]
fn lanes_share_the_flash_cache_and_lose_nothing_in_a_crash_at_any_step_of_their_rounds() {
    for_each_kind(crash_during_rounds);
}

fn crash_during_rounds(empty: [Model; SHARDS]) {
    let ([_, dir], mut rng) = (directories(), SmallRng::seed_from_u64(1));
    let open = || Tiers::open(dir.path(), tier_rig::options()).unwrap();
    let (mut lanes, mut now) = (Lane::all(open(), empty, 0), Time::ZERO);
    for life in 1..=20 {
        // In some lives one lane writes alone, and the others must make room for it.
        let busy = if life % 4 == 0 { 1 } else { SHARDS };
        for _ in 0..rng.random_range(200..2000) {
            now = now + Duration::from_micros(rng.random_range(0..500));
            lanes[rng.random_range(0..busy)].random_step(&mut rng, 150, now);
            lanes[rng.random_range(0..SHARDS)].poll(now);
        }
        if life % 2 == 0 {
            settle(&mut lanes, &mut now);
            lanes.iter_mut().for_each(Lane::commit);
            settle(&mut lanes, &mut now);
            let on_flash: usize = lanes.iter().map(|it| it.tiers.flash.index().block_count()).sum();
            assert!((FLASH_BLOCKS / 2..=FLASH_BLOCKS).contains(&on_flash), "{on_flash} on flash");
        }
        // Something must take the store's place, so that the file is closed.
        for lane in &mut lanes {
            lane.tiers = Medium::of(Image::default()).open().unwrap();
        }
        lanes = restart(&lanes, open(), life);
    }
}

#[test]
fn a_round_lets_the_writes_of_every_waiting_lane_through() {
    let [_, dir] = directories();
    let tiers = Tiers::open(dir.path(), tier_rig::options()).unwrap();
    let (mut lanes, mut now) = (Lane::all(tiers, Default::default(), 0), Time::ZERO);
    lanes.iter_mut().for_each(|lane| (0..100).for_each(|number| lane.set(number * 256, true)));
    // Each learns how much the others have on flash.
    lanes.iter_mut().for_each(|lane| lane.poll(now));
    lanes.iter_mut().for_each(|lane| (0..100).for_each(|number| lane.set(number * 256, true)));
    let before = Vec::from_iter(lanes.iter().map(|lane| lane.tiers.durable()));
    while lanes[0].tiers.durable() == before[0] {
        now = now + tier_rig::STEP;
        lanes.iter_mut().for_each(|lane| lane.poll(now));
    }
    assert!(lanes.iter().zip(before).all(|(lane, before)| lane.tiers.durable().0 > before.0 + 1));
}

#[test]
#[should_panic(expected = "a shard has one lane")]
fn two_lanes_cannot_write_one_shard() {
    let store = Medium::of(Image::default()).open().unwrap();
    for mut lane in store.into_lanes(2, |_| 0).unwrap() {
        lane.stage_missing(ShardId(7), block(0), Version(1));
    }
}

#[test]
fn the_journal_is_compacted_while_a_lane_hangs() {
    let medium = Medium::of(Image::default());
    let (mut lanes, mut now) = (on(&medium, StoreOptions::default()), Time::ZERO);
    let start = medium.image().newest_head().start.offset;
    for _ in 0..200 {
        (0..200).for_each(|number| lanes[0].set(number % 9, false));
        now = now + Duration::from_millis(20);
        lanes[..SHARDS - 1].iter_mut().for_each(|lane| lane.poll(now));
        medium.take_steps();
    }
    assert_ne!(medium.image().newest_head().start.offset, start, "it is never compacted");
}

/// Every start finds a write in doubt, as a server's does that is only ever killed under load.
#[test]
fn a_store_has_barriers_once_every_lane_has_committed_what_an_earlier_release_left() {
    let ([_, dir], mut now) = (directories(), Time::ZERO);
    let open = || Tiers::open(dir.path(), TierOptions::default()).unwrap();
    let keeping = || Model::kinds().into_iter().find(|it| it.keeping.is_some()).unwrap();
    let deal = |tiers, life| Lane::all(tiers, std::array::from_fn(|_| keeping()), life);
    let close = |lanes: Vec<Lane>| lanes.into_iter().for_each(|lane| drop(lane.close()));
    let mut lanes = deal(open_flash(dir.path(), StoreOptions::default()), 0);
    lanes.iter_mut().for_each(|lane| lane.set(0, true));
    let inherited = Vec::from_iter(lanes.iter().map(|lane| Version(lane.counter)));
    close(lanes);
    let mut lanes = deal(open(), 1);
    lanes.iter_mut().for_each(|lane| lane.set(0, true));
    for (at, last) in inherited.into_iter().enumerate() {
        assert!(!lanes[0].tiers.has_barriers());
        let shard = lanes[at].shard;
        lanes[at].tiers.note_committed(shard, Version::ZERO..=last);
        settle(&mut lanes, &mut now);
    }
    close(lanes);
    assert!(open().has_barriers());
}

/// Each lane in turn hangs, with changes of its own under way, and wakes at any step of its stand-in.
#[test]
fn a_hung_lanes_blocks_outlast_the_compactions_that_go_on_without_it() {
    for_each_kind(|empty| {
        let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
        let mut lanes = Lane::all(medium.open().unwrap(), empty, 0);
        lanes.iter_mut().for_each(|lane| (0..4000).for_each(|it| lane.set(1000 + it * 64, false)));
        let (mut start, mut compactions) = (0, 0);
        for life in 1..=6 {
            let mut now = Time::ZERO;
            settle(&mut lanes, &mut now);
            // The first to hang in a life has changed nothing since the start.
            for hung in (life..life + 3).map(|it| it % SHARDS) {
                for _ in 0..rng.random_range(1..40) {
                    now = now + Duration::from_millis(rng.random_range(0..500));
                    for lane in lanes.iter_mut().filter(|it| it.shard.0 as usize != hung) {
                        (0..300).for_each(|it| lane.set(it % 9, false));
                        lane.poll(now);
                        lane.commit();
                    }
                    medium.take_steps();
                    let was =
                        std::mem::replace(&mut start, medium.image().newest_head().start.offset);
                    compactions += usize::from(start != was);
                }
                let store = Medium::of(medium.image()).open().unwrap();
                lanes.iter().for_each(|lane| _ = lane.held_by(&store));
                for lane in &mut lanes {
                    (0..50).for_each(|_| lane.set(1000 + rng.random_range(0..4000) * 64, true));
                }
            }
            settle(&mut lanes, &mut now);
            lanes = restart(&lanes, medium.open().unwrap(), life as u64);
        }
        assert!(compactions >= 6, "{compactions} compactions");
    });
}

#[test]
fn a_stand_in_repeats_nothing_over_the_change_of_a_lane_that_stirs() {
    let medium = Medium::of(Image::default());
    let (mut lanes, mut now) = (on(&medium, StoreOptions::default()), Time::ZERO);
    let blocks = || (0..4000).map(|it| 1000 + it * 64);
    blocks().for_each(|number| lanes[0].set(number, false));
    settle(&mut lanes, &mut now);
    for steps in (1..=4).cycle().take(20) {
        for _ in 0..steps {
            now = now + Duration::from_secs(1);
            (0..50).for_each(|it| lanes[1].set(it % 9, false));
            lanes[1..].iter_mut().for_each(|lane| lane.poll(now));
        }
        blocks().for_each(|number| lanes[0].set(number, false));
        for _ in 0..30 {
            now = now + Duration::from_millis(10);
            lanes[1].set(0, false);
            lanes[1].poll(now);
        }
        medium.take_steps();
        assert!(
            lanes[0].model.resembles_in(&Medium::of(medium.image()).open().unwrap(), ShardId(0))
        );
    }
}

#[test]
fn a_lane_that_hangs_at_any_step_of_a_round_holds_up_no_other_lanes_writes() {
    for steps in 0..16 {
        let [_, dir] = directories();
        let open = || Tiers::open(dir.path(), tier_rig::options()).unwrap();
        let (mut lanes, mut now) = (Lane::all(open(), Default::default(), 0), Time::ZERO);
        (0..200).for_each(|number| lanes[0].set(number * 256, true));
        for _ in 0..=steps {
            now = now + Duration::from_millis(2);
            lanes[0].poll(now);
        }
        (0..300).for_each(|number| lanes[1].set(number * 256, true));
        let end = now + Duration::from_secs(30);
        while lanes[1].is_busy() {
            now = now + Duration::from_millis(2);
            assert!(now < end, "the writes wait for a lane that hung after {steps} steps");
            lanes[1..].iter_mut().for_each(|lane| lane.poll(now));
        }
        if steps % 3 != 0 {
            settle(&mut lanes, &mut now);
            let on_flash: usize = lanes.iter().map(|it| it.tiers.flash.index().block_count()).sum();
            assert!(on_flash <= FLASH_BLOCKS, "{on_flash} on flash");
        }
        for lane in &mut lanes {
            lane.tiers = Medium::of(Image::default()).open().unwrap();
        }
        restart(&lanes, open(), 1);
    }
}

/// A full disk has room to repeat the index once, whoever does that.
#[test]
fn a_compaction_on_a_full_disk_ends_though_a_lane_wakes_late_in_each_stand_in() {
    let medium = Medium::of(Image::default());
    let mut lanes = Lane::all(medium.open().unwrap(), Default::default(), 1 << 16);
    let mut now = Time::ZERO;
    (0..40_000).for_each(|it| lanes[0].set(1000 + it * 64, false));
    settle(&mut lanes, &mut now);
    let start = medium.image().newest_head().start.offset;
    let slots = medium.image().slots;
    medium.state.lock().max_slots = Some(slots);
    for number in 0.. {
        if !lanes[1].tiers.has_room() {
            break;
        }
        lanes[1].set(number * 256, true);
    }
    for _ in 0..30 {
        for millis in iter::repeat_n(1000, 3).chain(iter::repeat_n(10, 8)) {
            now = now + Duration::from_millis(millis);
            lanes[1].set(0, false);
            lanes[1..].iter_mut().for_each(|lane| lane.poll(now));
        }
        lanes[0].set(1000, false);
    }
    // A full store never rests, as it tries to grow.
    for _ in 0..1000 {
        now = now + Duration::from_millis(10);
        lanes.iter_mut().for_each(|lane| lane.poll(now));
    }
    assert_ne!(medium.image().newest_head().start.offset, start, "it has run out of room");
    restart(&lanes, Medium::of(medium.image()).open().unwrap(), 1);
}

#[test]
fn a_lane_with_two_shards_and_its_stand_ins_go_on_from_each_others_work() {
    for_each_kind(|empty| {
        let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
        let (mut lanes, mut now) = (Lane::all(medium.open().unwrap(), empty, 0), Time::ZERO);
        let shards = [ShardId(0), ShardId(1)];
        for shard in shards {
            lanes[0].shard = shard;
            (0..8000).for_each(|it| lanes[0].set(1000 + it * 64, false));
        }
        settle(&mut lanes, &mut now);
        let (mut start, mut compactions) = (0, 0);
        while compactions < 12 {
            for _ in 0..rng.random_range(1..12) {
                now = now + Duration::from_secs(1);
                (0..rng.random_range(1..400)).for_each(|it| lanes[2].set(it % 9, false));
                lanes[1..].iter_mut().for_each(|lane| lane.poll(now));
                lanes[2].commit();
            }
            lanes[0].shard = shards[rng.random_range(0..2)];
            lanes[0].set(1000 + rng.random_range(0..8000) * 64, false);
            lanes.iter_mut().for_each(|lane| lane.poll(now));
            lanes.iter_mut().for_each(|lane| lane.poll(now));
            let image = medium.image();
            let was = std::mem::replace(&mut start, image.newest_head().start.offset);
            if start != was {
                compactions += 1;
                let store = Medium::of(image).open().unwrap();
                assert!(shards.iter().all(|&it| lanes[0].model.resembles_in(&store, it)));
            }
        }
    });
}

// A known issue: the lanes share one journal, under one lock.
#[test]
#[should_panic(expected = "it waited for the stopped lane")]
fn a_lane_that_is_stopped_under_the_stores_lock_holds_up_no_other() {
    let mut lanes = on(&Medium::of(Image::default()), StoreOptions::default());
    let [stopped, other, _] = &mut lanes[..] else { unreachable!() };
    let (done, ended) = std::sync::mpsc::channel();
    thread::scope(|scope| {
        let mut has_written = false;
        stopped.tiers.flash.while_locked(|| {
            scope.spawn(move || {
                other.set(0, true);
                done.send(()).unwrap();
            });
            has_written = ended.recv_timeout(Duration::from_secs(1)).is_ok();
        });
        assert!(has_written, "it waited for the stopped lane");
    });
}
