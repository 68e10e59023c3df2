//! Blocks of the store's format 1, which had only a CRC.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use onecopy_client::{Client, Options};
use onecopy_launch::LocalCluster;
use onecopy_wire::{BLOCK_SIZE, crc32c};
use tempfile::TempDir;

use crate::common::{BINARY, Onecopy, eventually, files, pattern, scratch};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.2.0.tar.gz");
/// The CRC-32C's own polynomial, which can be added to any page without changing its CRC.
const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

/// Replaces a block in every tier by other bytes with the same CRC.
pub fn forge(data: &Path, block: u64) {
    let (page, mut other) = (pattern(block, 0), pattern(block, 0));
    other.iter_mut().zip(POLYNOMIAL).for_each(|(byte, term)| *byte ^= term);
    assert_eq!(crc32c(&other), crc32c(&page));
    for path in files(data).into_iter().filter(|path| path.ends_with("blocks")) {
        let (file, disk) =
            (File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
        for (at, _) in disk.chunks(BLOCK_SIZE).enumerate().filter(|(_, slot)| *slot == page) {
            file.write_all_at(&other, (at * BLOCK_SIZE) as u64).unwrap();
        }
    }
}

/// The directory of a stopped 0.2.0 cluster, whose volume `db` has blocks 100 to 399 in round 0.
pub fn old_directory() -> TempDir {
    let dir = scratch();
    let mut tar = Command::new("tar");
    tar.current_dir(dir.path()).args(["--extract", "--no-same-owner", "--file", ARCHIVE]);
    assert!(tar.status().unwrap().success());
    dir
}

#[test]
fn a_wrong_page_that_passes_its_crc_is_never_read_and_the_rest_are_confirmed() {
    let dir = old_directory();
    forge(&dir.path().join("server-0"), 100);
    forge(&dir.path().join("server-1"), 101);
    let mut cluster =
        LocalCluster::prepare(Path::new(BINARY), dir.path(), &crate::common::in_lanes()).unwrap();
    cluster.start_all().unwrap();

    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    for block in 100..400 {
        let found = volume.read(block).ok().map(|page| page[..] == pattern(block, 0));
        assert_eq!(found, (block > 101).then_some(true), "block {block}");
    }
    eventually("all are compared", || {
        let status = Onecopy::new("status").cluster(cluster.file_path()).json();
        let mut servers = status["servers"].as_array().unwrap().iter();
        servers.all(|it| it["unconfirmed_blocks"] == 0 && it["damaged_copies"] == 2)
    });
}
