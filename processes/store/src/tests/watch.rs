//! A backup that is copied over an open store is noticed, and damage is not taken for one.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use onecopy_wire::BLOCK_SIZE;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::damage::SPOILS;
use super::directories;
use super::driver::Driver;
use super::medium::{Image, Medium};
use crate::device::FILE_NAME;
use crate::format::RING;
use crate::{StoreOptions, Watch};

#[test]
fn later_commits_and_damage_pass_and_earlier_commits_do_not() {
    for dir in directories() {
        let path = dir.path().join(FILE_NAME);
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        let mut watch = driver.store.watches().remove(0);
        let backup = fs::read(&path).unwrap();
        driver.write([0]);
        assert!(!watch.has_gone_back());
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[0x5a; RING * BLOCK_SIZE], 0).unwrap();
        assert!(!watch.has_gone_back());
        file.write_all_at(&backup, 0).unwrap();
        assert!(watch.has_gone_back() && watch.path() == path);
    }
}

#[test]
fn a_file_that_is_cut_short_is_noticed() {
    let medium = Medium::of(Image::default());
    let mut watch = medium.open().map(|store| (store.watches().remove(0), store)).unwrap();
    medium.state.lock().image.slots -= 1;
    assert!(watch.0.has_gone_back());
}

#[test]
fn a_backup_is_noticed_however_recent_and_even_if_commits_or_the_scrub_have_replaced_its_heads() {
    let is_busy: fn(&mut Driver) = |driver| (0..2 * RING).for_each(|_| driver.write([1]));
    let scrubs: fn(&mut Driver) = |it| (0..200).for_each(|_| it.poll(Duration::from_millis(10)));
    for (looks_between, then) in [(true, is_busy), (true, scrubs), (false, |_| {})] {
        let medium = Medium::of(Image::default());
        let options = StoreOptions { scrub_period: Duration::from_secs(1), ..Default::default() };
        let mut driver = Driver::new(medium.open_with(options).unwrap(), Default::default());
        let mut watch = driver.store.watches().remove(0);
        driver.write([0]);
        let backup = medium.image();
        driver.write([0]);
        assert!(!looks_between || !watch.has_gone_back());
        medium.state.lock().image = backup;
        then(&mut driver);
        assert!(watch.has_gone_back());
    }
}

#[test]
fn no_damage_to_a_quarter_megabyte_passes_for_a_backup() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let mut driver = Driver::on(&medium);
    let mut watch = driver.store.watches().remove(0);
    driver.write(0..50);
    assert!(!watch.has_gone_back());
    let sound = medium.image();
    for (first, spoil) in (0..400).flat_map(|first| SPOILS.map(|spoil| (first, spoil))) {
        let mut image = sound.clone();
        image.durable.extend(image.unsynced.drain(..));
        (first..first + 32).for_each(|slot| spoil(&mut image, slot, &mut rng));
        medium.state.lock().image = image;
        assert!(!watch.has_gone_back(), "from slot {first}");
    }
}

/// A busy store that is watched, and a backup of it from some looks ago.
fn watched() -> (Arc<Medium>, Driver, Watch, Image) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    let mut watch = driver.store.watches().remove(0);
    driver.write([0]);
    let backup = medium.image();
    for _ in 0..4 {
        assert!(!watch.has_gone_back());
        driver.write([0]);
    }
    (medium, driver, watch, backup)
}

#[test]
fn a_bit_that_flips_in_every_slot_passes() {
    let (medium, _driver, mut watch, _) = watched();
    assert!(!watch.has_gone_back());
    for at in [0, 9, 5000] {
        let mut image = medium.image();
        image.durable.extend(image.unsynced.drain(..));
        (0..image.slots).for_each(|slot| image.bytes(slot).0[at] ^= 1);
        medium.state.lock().image = image;
        assert!(!watch.has_gone_back(), "in byte {at}");
    }
}

#[test]
fn a_canary_whose_write_is_lost_passes_and_a_later_backup_does_not() {
    let (medium, mut driver, mut watch, backup) = watched();
    medium.state.lock().loses = Some(Box::new(|_, _| true));
    (0..3).for_each(|_| assert!(!watch.has_gone_back()));
    medium.state.lock().loses = None;
    assert!(!watch.has_gone_back());
    medium.state.lock().image = backup;
    (0..2 * RING).for_each(|_| driver.write([0]));
    assert!(watch.has_gone_back());
}

#[test]
fn a_backup_that_is_copied_slowly_over_a_busy_store_is_noticed() {
    let (medium, mut driver, mut watch, mut backup) = watched();
    let is_noticed = (0..128).step_by(8).any(|first| {
        (first..first + 8).for_each(|slot| {
            *medium.state.lock().image.bytes(slot) = backup.bytes(slot).clone();
        });
        (0..RING).for_each(|_| driver.write([0]));
        let is_noticed = watch.has_gone_back();
        driver.write([0]);
        is_noticed
    });
    assert!(is_noticed);
}

#[test]
fn a_backup_that_lands_in_the_middle_of_a_look_is_noticed_by_the_next() {
    let (medium, mut driver, mut watch, backup) = watched();
    assert!(!watch.has_gone_back());
    let unsynced = medium.image().unsynced;
    medium.state.lock().image = backup;
    medium.state.lock().image.unsynced = unsynced;
    (0..RING).for_each(|_| driver.write([0]));
    assert!(watch.has_gone_back());
}
