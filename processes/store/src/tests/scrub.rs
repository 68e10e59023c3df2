//! The scrub finds a bad copy of a head or a page, and has it replaced.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::damage::{SPOILS, used_store};
use super::driver::Driver;
use super::medium::{Image, Medium};
use crate::StoreOptions;
use crate::damage::findings;
use crate::format::{RING, head_slots};

const PERIOD: Duration = Duration::from_secs(1);

fn options() -> StoreOptions {
    StoreOptions { scrub_period: PERIOD, ..StoreOptions::default() }
}

fn pass_two_periods(driver: &mut Driver) {
    (0..2000).for_each(|_| driver.poll(PERIOD / 1000));
}

#[test]
fn it_mends_and_counts_each_bad_copy_while_nothing_is_written() {
    let ((image, model), mut rng) = (used_store(), SmallRng::seed_from_u64(1));
    let slots = (0..RING as u64).flat_map(head_slots).chain(image.pages().concat());
    for (slot, spoil) in slots.flat_map(|slot| SPOILS.map(|spoil| (slot, spoil))) {
        let medium = Medium::of(image.clone());
        let mut driver = Driver::new(medium.open_with(options()).unwrap(), model.clone());
        spoil(&mut medium.state.lock().image, slot, &mut rng);
        assert_eq!(findings(&*medium).unwrap().bookkeeping, 1);
        pass_two_periods(&mut driver);
        assert_eq!(findings(&*medium).unwrap(), Default::default());
        assert_eq!(driver.store.bookkeeping_repairs(), 1);
    }
}

#[test]
fn it_mends_from_memory_when_every_copy_of_everything_is_gone() {
    let (image, model) = used_store();
    let medium = Medium::of(image.clone());
    let mut driver = Driver::new(medium.open_with(options()).unwrap(), model.clone());
    for slot in (0..RING as u64).flat_map(head_slots).chain(image.pages().concat()) {
        medium.state.lock().image.bytes(slot).0.fill(0);
    }
    pass_two_periods(&mut driver);
    assert_eq!(findings(&*medium).unwrap(), Default::default());
    Driver::new(Medium::of(medium.image()).open().unwrap(), model).assert_contents();
}

#[test]
fn it_finds_a_head_whose_write_was_lost() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::new(medium.open_with(options()).unwrap(), Default::default());
    medium.state.lock().lie = Some((1, None));
    driver.write([0]);
    pass_two_periods(&mut driver);
    assert_eq!(driver.store.bookkeeping_repairs(), 1);
}

#[test]
fn it_raises_no_false_alarm_while_commits_and_compactions_overtake_it() {
    let medium = std::sync::Arc::new(Medium { threaded: true, ..Medium::default() });
    let options = StoreOptions { scrub_period: Duration::from_nanos(1), ..options() };
    let mut driver = Driver::new(medium.open_with(options).unwrap(), Default::default());
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..100_000 {
        driver.random_step(&mut rng, 50);
        if rng.random_ratio(1, 100) {
            driver.wait();
        }
    }
    driver.assert_contents();
    assert!(medium.image().newest_head().start.offset > 0, "no compaction finished");
    assert_eq!(driver.store.bookkeeping_repairs(), 0);
}
