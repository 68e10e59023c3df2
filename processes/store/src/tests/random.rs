//! Random use of real files, across restarts.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

use super::directories;
use super::driver::{Driver, open_flash};
use super::model::Model;
use crate::StoreOptions;

fn behaves_as_a_map(dir: &TempDir, empty: Model) {
    // Reads wait long in this queue, while their blocks are overwritten.
    let options = StoreOptions {
        read_latency: Duration::from_millis(6),
        queue_depth: 3,
        scrub_period: Duration::from_secs(1),
        ..StoreOptions::default()
    };
    let mut rng = SmallRng::seed_from_u64(1);
    let (mut model, mut counter) = (empty, 0);
    for blocks in [4, 600, 40, 600] {
        let mut driver = Driver::restarted(counter, open_flash(dir.path(), options), model);
        driver.assert_contents();
        (0..25_000).for_each(|_| driver.random_step(&mut rng, blocks));
        driver.assert_contents();
        (0..100).for_each(|_| driver.random_step(&mut rng, blocks));
        counter = driver.fresh_number();
        driver.store.close().unwrap();
        model = driver.durable;
        driver.in_doubt.into_iter().for_each(|(_, change)| model.apply(change));
    }
}

#[test]
fn behaves_as_a_map_on_disk() {
    Model::kinds().into_iter().for_each(|it| behaves_as_a_map(&directories()[0], it));
}

#[test]
fn behaves_as_a_map_on_tmpfs() {
    Model::kinds().into_iter().for_each(|it| behaves_as_a_map(&directories()[1], it));
}
