//! Files that release 0.2.0's store wrote, and what they hold.
//!
//! `killed` took the first 2,400 changes of [`history`], four to a commit, and its last is not
//! sealed. `tiers` took 1,457, with 32 blocks of flash, and was closed.

use std::process::Command;

use onecopy_wire::{BLOCK_SIZE, BlockAddr, ShardId, Version, VolumeId};
use tempfile::TempDir;

use super::medium::Image;
use super::model::{Change, Model, PLAIN};
use crate::device::{Buffer, Slot};

pub const KILLED_CHANGES: u64 = 2400;
pub const TIERS_CHANGES: u64 = 1457;

fn history(number: u64) -> Change {
    let volume = VolumeId(1 + u32::from(number.is_multiple_of(11)));
    let addr = BlockAddr::new(volume, number * 7 % 300 * 3);
    let version = Version((1 + number / 1000) << 44 | number);
    match number {
        1500 => Change::Drop(VolumeId(2)),
        _ if number.is_multiple_of(499) => {
            Change::Mark(ShardId((number % 3) as u32), version, true)
        }
        _ if number.is_multiple_of(47) => Change::Copy(addr, (Version::ZERO, None)),
        _ => Change::Write(addr, (version, (!number.is_multiple_of(13)).then_some(PLAIN + number))),
    }
}

pub fn model(changes: u64) -> Model {
    let mut model = Model::default();
    (1..=changes).for_each(|number| model.apply(history(number)));
    model.migrated()
}

/// A directory with both samples.
pub fn extract() -> TempDir {
    let [_, dir] = super::directories();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/samples/format-1.tar.gz");
    let arguments = ["--extract", "--no-same-owner", "--file", archive];
    assert!(Command::new("tar").current_dir(&dir).args(arguments).status().unwrap().success());
    dir
}

pub fn killed() -> Image {
    let file = std::fs::read(extract().path().join("killed/blocks")).unwrap();
    let (slots, _) = file.as_chunks::<BLOCK_SIZE>();
    Image::of(slots.iter().copied().map(Buffer), slots.len() as Slot)
}
