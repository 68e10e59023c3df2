//! Heads that take half of their slots, and the padding that keeps them so.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use onecopy_wire::BLOCK_SIZE;

use super::directories;
use super::driver::Driver;
use super::medium::Medium;
use crate::StoreOptions;
use crate::device::{FILE_NAME, byte_offset};
use crate::format::{RING, SHORT_HEAD, head_slots, length_of};

/// The bytes that a store writes for each byte of many lone writes, and how often it compacts.
fn cost_of_lone_writes(is_version_6: bool) -> (f64, usize) {
    const WRITES: u64 = 12_000;
    let medium = Arc::new(Medium { is_version_6, ..Medium::default() });
    let mut driver = Driver::on(&medium);
    let (mut bytes, mut starts) = (0, Vec::new());
    medium.take_steps();
    for number in 0..WRITES {
        driver.write([number % 10]);
        let steps = medium.take_steps();
        bytes += steps.iter().flat_map(|it| &it.unsynced).map(|it| length_of(&it.1)).sum::<usize>();
        starts.extend((number % 100 == 0).then(|| medium.image().newest_head().start.offset));
    }
    Driver::new(Medium::of(medium.image()).open().unwrap(), driver.model).assert_contents();
    starts.dedup();
    (bytes as f64 / (WRITES as usize * BLOCK_SIZE) as f64, starts.len() - 1)
}

#[test]
fn a_lone_write_costs_three_slots_where_it_cost_five_and_no_more_compactions() {
    let [(long, compactions), (short, padded_compactions)] = [true, false].map(cost_of_lone_writes);
    assert!((5.0..5.1).contains(&long) && (3.0..3.1).contains(&short), "{long}, {short}");
    assert!(compactions > 0 && padded_compactions == compactions, "{padded_compactions}");
}

#[test]
fn the_other_half_of_a_slot_is_neither_written_nor_needed() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        let path = dir.path().join(FILE_NAME);
        let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
        let slots = || (0..RING as u64).flat_map(head_slots);
        let halves = || slots().map(|slot| byte_offset(slot) + SHORT_HEAD as u64);
        halves().for_each(|at| file.write_all_at(&[7; SHORT_HEAD], at).unwrap());
        file.sync_all().unwrap();
        (0..200).for_each(|number| driver.write([number]));
        driver.store.close().unwrap();
        for at in halves() {
            let mut found = [0; SHORT_HEAD];
            file.read_exact_at(&mut found, at).unwrap();
            assert_eq!(found, [7; SHORT_HEAD]);
        }
        let store = super::driver::open_flash(dir.path(), StoreOptions::default());
        assert!(!store.has_found_damage());
        Driver::new(store, driver.model).assert_contents();
    }
}
