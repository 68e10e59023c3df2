//! The scrub must find and repair damage that nobody reads.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::callers::{BLOCK, block, bytes_of};
use crate::judge::Outcome;
use crate::refusals::{BLOCKS, read_all, write_all};
use crate::rig::Process::Server;
use crate::rig::{Rig, within_a_minute};

#[test]
fn a_scrubbed_disk_can_serve_alone() {
    let mut rig = Rig::start_with(2, "scrub_period = \"3s\"");
    rig.cli.ok("volume create v --size 1MiB");
    write_all(&rig, 1);

    let path = rig.path(Server(0), "data").join("blocks");
    let (file, disk) = (File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
    for number in BLOCKS {
        let bytes = bytes_of(block(number), 1);
        let slot = disk.chunks(BLOCK).position(|slot| slot == bytes).expect("it is stored as is");
        file.write_all_at(b"rot", (slot * BLOCK + 100) as u64).unwrap();
    }
    file.sync_all().unwrap();

    let is_whole = || {
        let disk = fs::read(&path).unwrap();
        let is_stored = |bytes: Vec<u8>| disk.chunks(BLOCK).any(|slot| slot == bytes);
        BLOCKS.into_iter().all(|number| is_stored(bytes_of(block(number), 1)))
    };
    let repairs = || rig.cli.json("status")["servers"][0]["repairs"].as_u64();
    let each_once = Some(BLOCKS.len() as u64);
    assert!(within_a_minute(|| repairs() == each_once && is_whole()), "{:?}", repairs());
    rig.kill(&[Server(1)]);
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
    assert_eq!(rig.cli.json("status")["servers"][0]["repairs"].as_u64(), each_once);
}
