//! The scrub must find and repair damage that nobody reads.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use onecopy_chaos::Party::Server;
use onecopy_chaos::mixed::{block, bytes_of};
use onecopy_chaos::within_a_minute;
use onecopy_check::values::Outcome;
use onecopy_wire::BLOCK_SIZE;

use crate::refusals::{BLOCKS, read_all, write_all};
use crate::rig::Rig;

#[test]
fn a_scrubbed_disk_can_serve_alone() {
    let mut rig = Rig::start_with(2, &["scrub_period=3s"]);
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);

    let path = rig.disk(Server(0)).join("blocks");
    let (file, disk) = (File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
    for number in BLOCKS {
        let bytes = bytes_of(block(number), 1);
        let slot =
            disk.chunks(BLOCK_SIZE).position(|slot| slot == bytes).expect("it is stored as is");
        file.write_all_at(b"rot", (slot * BLOCK_SIZE + 100) as u64).unwrap();
    }
    file.sync_all().unwrap();

    let is_whole = || {
        let disk = fs::read(&path).unwrap();
        let is_stored = |bytes: Vec<u8>| disk.chunks(BLOCK_SIZE).any(|slot| slot == bytes);
        BLOCKS.into_iter().all(|number| is_stored(bytes_of(block(number), 1)))
    };
    let repairs = || rig.cli.json("status")["servers"][0]["repairs"].as_u64();
    let each_once = Some(BLOCKS.len() as u64);
    assert!(within_a_minute(|| repairs() == each_once && is_whole()), "{:?}", repairs());
    rig.kill(&[Server(1)]).unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
    assert_eq!(rig.cli.json("status")["servers"][0]["repairs"].as_u64(), each_once);
}
