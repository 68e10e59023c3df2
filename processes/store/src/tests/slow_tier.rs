//! The floor under a read's time, and the finite queue.

use std::time::Duration;

use onecopy_wire::Time;

use super::directories;
use super::driver::{Driver, block};
use crate::StoreOptions;
use crate::reads::SlowTier;

const FLOOR: Duration = Duration::from_micros(250);
const INSTANT: Duration = Duration::from_nanos(1);

#[test]
fn reads_finish_exactly_at_the_floor_and_a_queue_depth_at_a_time() {
    let [_, dir] = directories();
    let mut driver = Driver::in_dir(
        dir.path(),
        StoreOptions { read_latency: FLOOR, queue_depth: 4, ..Default::default() },
    );
    driver.write(0..6);
    driver.idle();
    (0..10).for_each(|number| driver.read(block(number)));
    for (before, after) in [(10, 6), (6, 2), (2, 0)] {
        assert_eq!(driver.store.deadline(), Some(Time::ZERO));
        driver.poll(Duration::ZERO);
        assert_eq!(driver.store.deadline(), Some(driver.now + FLOOR));
        driver.poll(FLOOR - INSTANT);
        assert_eq!(driver.unfinished_reads(), before);
        driver.poll(INSTANT);
        assert_eq!(driver.unfinished_reads(), after);
    }
    assert!(driver.store.deadline().is_none() && !driver.store.flash.is_busy());
}

#[test]
fn a_queued_read_keeps_its_version_through_any_number_of_overwrites() {
    let [_, dir] = directories();
    let options =
        StoreOptions { read_latency: Duration::from_secs(1), queue_depth: 1, ..Default::default() };
    let mut driver = Driver::in_dir(dir.path(), options);
    driver.write([0]);
    (0..2).for_each(|_| driver.read(block(0)));
    for _ in 0..20 {
        driver.set(block(0), true);
        driver.poll(Duration::ZERO);
    }
    assert_eq!(driver.unfinished_reads(), 2);
    driver.wait();
}

#[test]
fn a_device_is_busy_only_while_it_has_reads_and_once_for_those_that_overlap() {
    let (tier, at) = (SlowTier::new(FLOOR, 4), |floors| Time::ZERO + FLOOR * floors);
    for began in [0, 0, 0, 10, 20] {
        tier.leave(tier.enter(at(began)), at(began + 1), false);
    }
    let service = tier.throughput.service();
    assert_eq!((service.reads, service.busy), (5, 3 * FLOOR));
}

#[test]
fn commits_count_their_blocks_and_their_time() {
    let [_, dir] = directories();
    let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
    driver.write(0..600);
    driver.idle();
    let commits = driver.store.queueing().commits[0];
    assert_eq!(commits.blocks, 600);
    assert!(commits.busy > Duration::ZERO);
}
