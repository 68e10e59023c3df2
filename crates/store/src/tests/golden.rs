//! The format does not change by accident, for instance with a type of another crate.

use onecopy_wire::{ShardId, Version, VolumeId, crc32c};

use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::Change;

#[test]
fn a_known_history_gives_known_bytes() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.write(0..1);
    driver.change(Change::Drop(VolumeId(1)));
    (0..400).for_each(|number| driver.write([number % 3]));
    driver.set(block(1), false);
    driver.change(Change::Mark(ShardId(2), Version(5), true));
    driver.store.close().unwrap();
    let image: Vec<u8> = medium.image().durable.values().flat_map(|buffer| buffer.0).collect();
    let hint = "if older files no longer open, raise FORMAT_VERSION and update docs/disk-format.md";
    assert_eq!(crc32c(&image), 0xe6761fe8, "{hint}");
}
