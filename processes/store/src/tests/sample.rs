//! Files that release 0.2.0's store wrote, and what they hold.
//!
//! `killed` took the first 2,400 changes of [`history`], four to a commit, and its last is not
//! sealed. `flash` and `disk` took 1,457, with 32 blocks of flash, and were closed.

use std::fs;
use std::io::Read;

use lzma_rust2::XzReader;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ShardId, Version, VolumeId};
use tempfile::TempDir;

use super::medium::Image;
use super::model::{Change, Model, PLAIN};
use crate::DISK_DIR;
use crate::device::{Buffer, FILE_NAME, Slot};

pub const KILLED_CHANGES: u64 = 2400;
pub const TIERS_CHANGES: u64 = 1457;

fn history(number: u64) -> Change {
    let volume = VolumeId(1 + u32::from(number.is_multiple_of(11)));
    let addr = BlockAddr::new(volume, number * 7 % 300 * 3);
    let version = Version((1 + number / 1000) << 44 | number);
    match number {
        1500 => Change::Drop(VolumeId(2)),
        _ if number.is_multiple_of(499) => {
            Change::State(ShardId((number % 3) as u32), version, true)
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

/// In this process: a child would hold the locks of other tests' stores until it runs its program.
fn unpack(packed: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    XzReader::new(packed, false).read_to_end(&mut file).unwrap();
    file
}

pub fn tiers() -> TempDir {
    let [_, dir] = super::directories();
    let disk = dir.path().join(DISK_DIR);
    fs::create_dir(&disk).unwrap();
    fs::write(dir.path().join(FILE_NAME), unpack(include_bytes!("samples/format-1-flash.xz")))
        .unwrap();
    fs::write(disk.join(FILE_NAME), unpack(include_bytes!("samples/format-1-disk.xz"))).unwrap();
    dir
}

pub fn killed() -> Image {
    let file = unpack(include_bytes!("samples/format-1-killed.xz"));
    let (slots, _) = file.as_chunks::<BLOCK_SIZE>();
    Image::of(slots.iter().copied().map(Buffer), slots.len() as Slot)
}
