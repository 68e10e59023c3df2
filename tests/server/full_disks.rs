//! Disks that really run out of space, under more writes at once than the reserve holds.

use std::thread;

use onecopy_client::{BLOCK_SIZE, Client, Error, Failure, Options, Placement, Request};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::common::{TestCluster, assert_holds, eventually, fill, pattern, server};

const FILE_LIMIT: u64 = 64 << 20;
const WRITERS: u64 = 4;
const BURST: u64 = 4096;

fn limit_files(cluster: &TestCluster, id: u32) {
    let pid = Pid::from_raw(cluster.pid(server(id)).unwrap() as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(FILE_LIMIT), maximum: None }).unwrap();
}

/// Writes bursts of new blocks until some fail, which they must do for want of space.
fn flood(cluster: &TestCluster, writer: u64) {
    let options = Options { cache: 0, max_in_flight: BURST as usize, ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("flooded").unwrap();
    let bytes = pattern(0, 0);
    for first in (writer << 20..).step_by(BURST as usize) {
        let write = |block| Request::Write(block, &bytes, Placement::Uncached.into());
        let results = volume.batch((first..first + BURST).map(write));
        for error in results.iter().filter_map(|result| result.as_ref().err()) {
            assert!(matches!(error, Error::Failed { cause: Failure::DiskFull, .. }), "{error}");
        }
        if results.iter().any(Result::is_err) {
            return;
        }
    }
}

#[test]
fn a_flood_into_full_disks_fails_clearly_while_reads_go_on_and_deleting_it_ends_that() {
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create kept --size 1MiB").ok();
    cluster.onecopy("volume create flooded --size 1TiB").ok();
    let kept = cluster.client(0).volume("kept").unwrap();
    fill(&kept, 0..128, 0, Placement::Uncached);
    (0..2).for_each(|id| limit_files(&cluster, id));
    thread::scope(|scope| {
        let cluster = &cluster;
        (0..WRITERS).for_each(|writer| drop(scope.spawn(move || flood(cluster, writer))));
    });
    assert_holds(&kept, 0..128, 0);

    cluster.onecopy("volume delete flooded --yes").ok();
    cluster.settle();
    let writable = |block| kept.write(block, &pattern(block, 1)).is_ok();
    eventually("there is space again", || (0..128).all(writable));
    assert_holds(&kept, 0..128, 1);
    cluster.onecopy("audit").ok();
}

#[test]
fn a_full_server_that_missed_the_discards_gets_them_and_catches_up() {
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create flooded --size 1TiB").ok();
    limit_files(&cluster, 1);
    flood(&cluster, 0);
    cluster.freeze(server(1)).unwrap();
    let volume = cluster.client(0).volume("flooded").unwrap();
    volume.discard_range(0..FILE_LIMIT / BLOCK_SIZE as u64).unwrap();
    fill(&volume, 0..128, 1, Placement::Uncached);
    cluster.thaw(server(1)).unwrap();
    cluster.settle();
    cluster.kill(server(0));
    assert_holds(&volume, 0..128, 1);
}
