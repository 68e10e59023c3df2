//! Records whose seal may wait.

use std::sync::Arc;
use std::time::Duration;

use onecopy_server_rules::disk::{Disk, Synced, Ticket};
use onecopy_wire::Version;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Change, SHARDS};
use crate::Target;
use crate::shared::SEAL_DELAY;

fn flush_write(driver: &mut Driver, number: u64) {
    let write = Change::Write(block(0), (Version(number), Some(number)));
    let ticket = write.with_record(|shard, record| driver.store.stage_unsealed(shard, record));
    driver.store.publish(ticket.unwrap());
    driver.poll(Duration::ZERO);
    let expected = Synced { flushed: Ticket(number), durable: Ticket(number - 1) };
    assert_eq!(driver.store.synced(), expected);
}

fn with_unsealed_write() -> (Arc<Medium>, Driver) {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    flush_write(&mut driver, 1);
    (medium, driver)
}

fn version_after_power_cut(medium: &Medium, is_spoiled: bool) -> Version {
    let mut image = medium.image().cut(&mut SmallRng::seed_from_u64(1), |_| 0.0);
    let slot = image.slots_of(Target::Block(block(0)))[0];
    image.bytes(slot).0[0] ^= u8::from(is_spoiled);
    Medium::of(image).open().unwrap().version(block(0).shard(SHARDS), block(0))
}

#[test]
fn each_takes_one_flush_and_outlasts_a_power_cut_unless_it_is_spoiled() {
    let (medium, mut driver) = with_unsealed_write();
    let before = medium.state.lock().calls;
    (2..=11).for_each(|number| flush_write(&mut driver, number));
    assert_eq!(medium.state.lock().calls - before, 2 * 10, "a write and a sync for each");
    assert_eq!(version_after_power_cut(&medium, false), Version(11));
    assert_eq!(version_after_power_cut(&medium, true), Version(10));
}

#[test]
fn an_idle_store_seals_it_unasked_and_says_so_when_asked() {
    let (medium, mut driver) = with_unsealed_write();
    assert_eq!(driver.store.deadline(), Some(driver.now + SEAL_DELAY));
    driver.poll(SEAL_DELAY);
    assert_eq!(version_after_power_cut(&medium, true), Version(1));
    driver.store.seal();
    driver.poll(Duration::ZERO);
    assert_eq!(driver.store.durable(), Ticket(1));
}

#[test]
fn it_is_sealed_at_once_on_request_and_at_a_close() {
    let (medium, mut driver) = with_unsealed_write();
    driver.store.seal();
    driver.poll(Duration::ZERO);
    assert_eq!(driver.store.durable(), Ticket(1));
    assert_eq!(version_after_power_cut(&medium, true), Version(1));

    let (medium, driver) = with_unsealed_write();
    driver.store.close().unwrap();
    assert_eq!(version_after_power_cut(&medium, true), Version(1));
}
