//! A model checker schedules the lanes and the writer, and fails if all of them sleep:
//! `cargo test -p onecopy-store --features shuttle interleavings`.
//!
//! Time stands still, so no timer makes up for a wake-up that was lost.

use std::sync::Arc;
use std::time::Duration;

use onecopy_wire::Time;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use shuttle::scheduler::{PctScheduler, RandomScheduler};
use shuttle::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use shuttle::sync::{Condvar, Mutex};
use shuttle::{Config, Runner, thread};

use super::lane_rig::Lane;
use super::medium::Medium;
use super::model::SHARDS;
use crate::reads::SlowTier;
use crate::{TierOptions, Tiers};

const SCHEDULES: usize = 150;

fn check(test: fn()) {
    let mut config = Config::new();
    config.stack_size = 1 << 20;
    Runner::new(RandomScheduler::new_from_seed(1, SCHEDULES), config.clone()).run(test);
    Runner::new(PctScheduler::new_from_seed(1, 4, SCHEDULES), config).run(test);
}

#[derive(Default)]
struct Sleeper {
    is_woken: Mutex<bool>,
    changed: Condvar,
}

impl Sleeper {
    fn wake(&self) {
        *self.is_woken.lock().unwrap() = true;
        self.changed.notify_one();
    }

    /// Sleeps unless the lane's deadline has come.
    fn wait(&self, lane: &Lane) {
        if lane.tiers.deadline() != Some(Time::ZERO) {
            *self.changed.wait_while(self.is_woken.lock().unwrap(), |it| !*it).unwrap() = false;
        }
    }

    fn finish(&self, lane: &mut Lane) {
        while lane.is_busy() {
            self.wait(lane);
            lane.poll(Time::ZERO);
        }
    }
}

/// Gives each lane a thread, on which it does `work` and then polls until all have.
fn run(tiers: Tiers, work: impl Fn(&mut Lane, &Sleeper) + Sync) -> Vec<Lane> {
    let mut lanes = Lane::all(tiers, Default::default(), 0);
    let (sleepers, finished) =
        ([(); SHARDS].map(|()| Arc::<Sleeper>::default()), AtomicUsize::new(0));
    let live = |lane: &mut Lane, sleeper: &Arc<Sleeper>| {
        let own = Arc::clone(sleeper);
        lane.tiers.wake_with(move || own.wake());
        work(lane, sleeper);
        finished.fetch_add(1, SeqCst);
        sleepers.iter().for_each(|it| it.wake());
        while finished.load(SeqCst) < SHARDS && lane.tiers.poll(Time::ZERO).is_ok() {
            while lane.tiers.next_read(Time::ZERO).is_some() {}
            sleeper.wait(lane);
        }
    };
    thread::scope(|scope| {
        for (lane, sleeper) in lanes.iter_mut().zip(&sleepers) {
            scope.spawn(|| live(lane, sleeper));
        }
    });
    lanes
}

fn after_power_cut(medium: &Medium) -> Tiers {
    Medium::of(medium.image().cut(&mut SmallRng::seed_from_u64(1), |_| 0.5)).open().unwrap()
}

fn overwrites_are_durable_when_reported(medium: Medium) {
    let medium = Arc::new(medium);
    run(medium.open().unwrap(), |lane, sleeper| {
        for round in 0..4 {
            lane.set(round % 2, true);
            // Reads of a threaded medium are done by threads that the checker does not schedule.
            (0..2).filter(|_| !medium.threaded).for_each(|number| lane.read(number));
            sleeper.finish(lane);
        }
        lane.held_by(&after_power_cut(&medium));
    });
}

#[test]
fn lanes_that_commit_for_each_other_lose_no_write_and_no_wake_up() {
    check(|| overwrites_are_durable_when_reported(Medium::default()));
}

#[test]
fn lanes_and_a_writer_lose_no_write_and_no_wake_up() {
    check(|| overwrites_are_durable_when_reported(Medium { threaded: true, ..Medium::default() }));
}

#[test]
fn lanes_that_close_at_once_all_finish_with_their_writes_durable() {
    fn close(medium: Medium) {
        let medium = Arc::new(medium);
        let lanes = Lane::all(medium.open().unwrap(), Default::default(), 0);
        let close = |mut lane: Lane| {
            lane.set(0, true);
            lane.poll(Time::ZERO);
            lane.set(1, true);
            let (shard, model) = lane.close();
            assert!(model.resembles_in(&after_power_cut(&medium), shard));
        };
        thread::scope(|scope| lanes.into_iter().for_each(|it| _ = scope.spawn(|| close(it))));
    }
    check(|| close(Medium::default()));
    check(|| close(Medium { threaded: true, ..Medium::default() }));
}

#[test]
fn a_failed_sync_reaches_every_lane_that_waits() {
    check(|| {
        let medium = Arc::new(Medium { threaded: true, ..Medium::default() });
        let tiers = medium.open().unwrap();
        medium.state.lock().fail_sync = true;
        run(tiers, |lane, sleeper| {
            lane.set(0, true);
            while lane.tiers.poll(Time::ZERO).is_ok() {
                sleeper.wait(lane);
            }
            assert_eq!(lane.tiers.durable().0, 0);
        });
    });
}

#[test]
fn lanes_that_overfill_flash_take_turns_at_rounds_until_all_is_acknowledged() {
    check(|| {
        let [flash, disk] = [(); 2].map(|()| Arc::new(Medium::default()).open().unwrap().flash);
        let options = TierOptions { flash_blocks: Some(4), ..TierOptions::default() };
        run(Tiers::pair(flash, disk, options).unwrap(), |lane, sleeper| {
            for round in 0..2 {
                (0..3).for_each(|number| lane.set(round * 3 + number, true));
                sleeper.finish(lane);
            }
            (0..6).for_each(|number| lane.read(number));
            sleeper.finish(lane);
        });
    });
}

#[test]
fn the_slow_tier_serves_its_depth_at_a_time() {
    let test = || {
        let (tier, due) = (SlowTier::new(Duration::from_nanos(1), 2), Mutex::new(Vec::new()));
        let read = || [(); 2].map(|()| tier.enter(Time::ZERO).0);
        thread::scope(|scope| {
            let threads = [(); 3].map(|()| scope.spawn(read));
            due.lock().unwrap().extend(threads.into_iter().flat_map(|it| it.join().unwrap()));
        });
        let mut due = due.into_inner().unwrap();
        due.sort_unstable();
        assert_eq!(due, [1, 1, 2, 2, 3, 3]);
    };
    check(test);
}
