//! Disks that really run out of space, under more writes at once than the reserve holds.

use std::path::Path;
use std::process::Command;
use std::{fs, thread};

use onecopy_client::{BLOCK_SIZE, Client, Error, Failure, Options, Placement, Request};
use onecopy_cluster::Role;
use onecopy_launch::LocalCluster;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::common::{
    BINARY, PATIENCE, TestCluster, assert_holds, eventually, fill, in_lanes, logs, pattern,
    scratch, server,
};
use crate::small_disk::SmallDisk;

const FILE_LIMIT: u64 = 64 << 20;
const WRITERS: u64 = 4;
const BURST: u64 = 4096;

fn limit_files(cluster: &TestCluster, id: u32) {
    limit_files_to(cluster, id, FILE_LIMIT);
}

fn limit_files_to(cluster: &TestCluster, id: u32, bytes: u64) {
    let pid = Pid::from_raw(cluster.pid(server(id)).unwrap() as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(bytes), maximum: None }).unwrap();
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

#[test]
fn a_store_that_takes_its_space_again_leaves_the_last_of_it_to_others() {
    let Some(disk) = SmallDisk::new(96) else { return };
    let mut cluster = TestCluster::start(2);
    cluster.kill(server(0));
    disk.take(&cluster.dir().join("server-0"));
    cluster.restart(server(0)).unwrap();
    // So that a flood ends even if server 0 falls out of sync.
    limit_files_to(&cluster, 1, 2 * FILE_LIMIT);
    cluster.settle();
    cluster.onecopy("volume create flooded --size 1TiB").ok();
    flood(&cluster, 0);
    cluster.onecopy("volume delete flooded --yes").ok();
    eventually("the store gives space back", || disk.free_bytes() > 24 << 20);
    disk.fill(16 << 20);
    cluster.settle();
    cluster.onecopy("volume create flooded --size 1TiB").ok();
    flood(&cluster, 0);
    assert!(disk.free_bytes() > 3 << 20, "{} bytes are left", disk.free_bytes());
}

#[test]
fn coordinators_on_a_full_disk_change_the_map_and_restart() {
    let Some(disk) = SmallDisk::new(8) else { return };
    let mut cluster = TestCluster::start(2);
    let restart_each = |cluster: &mut TestCluster, meanwhile: &dyn Fn(u32)| {
        for id in 0..3 {
            cluster.kill(Role::Coordinator(id));
            meanwhile(id);
            cluster.restart(Role::Coordinator(id)).unwrap();
            cluster.settle();
        }
    };
    let dir = cluster.dir().to_owned();
    restart_each(&mut cluster, &|id| disk.take(&dir.join(format!("coordinator-{id}"))));
    for number in 0..60 {
        disk.fill(u64::MAX);
        cluster.onecopy(&format!("volume create {number:v>60} --size 1MiB")).ok();
    }
    restart_each(&mut cluster, &|_| disk.fill(u64::MAX));
    cluster.onecopy(&format!("volume delete {:v>60} --yes", 0)).ok();
}

#[test]
fn an_upgrade_on_a_full_disk_serves_the_data() {
    let (Some(disk), dir) = (SmallDisk::new(64), scratch()) else { return };
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.2.0.tar.gz");
    let mut tar = Command::new("tar");
    tar.current_dir(&dir).args(["--extract", "--no-same-owner", "--file", archive]);
    assert!(tar.status().unwrap().success());
    disk.take(&dir.path().join("server-0"));
    disk.fill(u64::MAX);
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    cluster.start_in_order().unwrap();
    let log = cluster.log_path(server(0)).to_owned();
    eventually("server 0 has started", || {
        assert!(cluster.reap().is_empty(), "{}", logs(dir.path()));
        fs::read_to_string(&log).unwrap().contains("listens on")
    });
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    let volume = client.volume("db").unwrap();
    assert_holds(&volume, 0..400, 0);

    // If it started late and fell out of sync, it catches up only once it has space.
    disk.empty();
    cluster.wait_until_settled(PATIENCE).unwrap();
    cluster.kill(server(1));
    drop((volume, client));
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    assert_holds(&client.volume("db").unwrap(), 0..400, 0);
}
