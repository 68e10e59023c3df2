//! Disks that really run out of space, under more writes at once than the reserve holds.

use std::cell::Cell;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use onecopy_client::{BLOCK_SIZE, Client, Error, Failure, Options, Placement, Request};
use onecopy_cluster::{Control, DataDir, Role};
use onecopy_inspect::ServerState;
use onecopy_launch::LocalCluster;
use onecopy_wire::ClusterId;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::common::{
    BINARY, Onecopy, PATIENCE, TestCluster, assert_holds, eventually, fill, in_lanes, pattern,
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
    change_the_map_and_restart(&disk, |_| disk.fill(u64::MAX));
}

/// Such a program has emptied their reserves, and gets nothing more.
#[test]
fn so_they_do_beside_a_program_that_takes_each_free_byte_at_once() {
    let Some(disk) = SmallDisk::new(8) else { return };
    let taken = Cell::new(None);
    change_the_map_and_restart(&disk, |dir| {
        let reserves = (0..3).map(|id| dir.join(format!("coordinator-{id}/reserve")));
        reserves.for_each(|reserve| fs::write(reserve, []).unwrap());
        disk.fill(u64::MAX);
        let length = disk.path().join("filler").metadata().unwrap().len();
        assert!(taken.replace(Some(length)).is_none_or(|before| length < before + (64 << 10)));
    });
}

/// `hog` gets the cluster's directory, before each change and each start.
fn change_the_map_and_restart(disk: &SmallDisk, hog: impl Fn(&Path)) {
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
        hog(&dir);
        cluster.onecopy(&format!("volume create {number:v>60} --size 1MiB")).ok();
    }
    (0..2).for_each(|_| restart_each(&mut cluster, &|_| hog(&dir)));
    cluster.onecopy(&format!("volume delete {:v>60} --yes", 0)).ok();
}

#[test]
fn a_program_that_goes_on_filling_the_disk_gets_none_of_a_directorys_reserve() {
    let Some(disk) = SmallDisk::new(8) else { return };
    let dir = DataDir::open(disk.path().join("data"), ClusterId(1), Role::Coordinator(0)).unwrap();
    let mut log = fs::File::create(dir.path().join("log")).unwrap();
    for _ in 0..200 {
        disk.fill(u64::MAX);
        dir.with_reserve(|| log.write_all(&[1; 4096])).expect("the reserve has room");
    }
}

/// The cluster that 0.2.0 left in `dir`, with that one of its directories on a full `disk`.
fn stored_cluster(dir: &Path, name: &str, disk: &SmallDisk) -> LocalCluster {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.2.0.tar.gz");
    let mut tar = Command::new("tar");
    tar.current_dir(dir).args(["--extract", "--no-same-owner", "--file", archive]);
    assert!(tar.status().unwrap().success());
    disk.take(&dir.join(name));
    disk.fill(u64::MAX);
    LocalCluster::prepare(Path::new(BINARY), dir, &in_lanes()).unwrap()
}

#[test]
fn an_upgrade_on_a_full_disk_serves_the_data() {
    let (Some(disk), dir) = (SmallDisk::new(64), scratch()) else { return };
    let mut cluster = stored_cluster(dir.path(), "server-0", &disk);
    let assert_serves = |cluster: &LocalCluster| {
        let client = Client::connect(cluster.file(), Options::default()).unwrap();
        assert_holds(&client.volume("db").unwrap(), 0..400, 0);
    };
    (0..3).for_each(|id| cluster.restart(Role::Coordinator(id)).unwrap());
    Control::new(cluster.file()).with_timeout(PATIENCE).update_servers(cluster.file()).unwrap();
    // Alone, so that no other can answer for it or take it out of sync.
    cluster.restart(server(0)).unwrap();
    let answers = |state| !matches!(state, ServerState::Down | ServerState::Silent);
    cluster.wait_until(PATIENCE, |status| answers(status.servers[0].state)).unwrap();
    Onecopy::new("declare-lost 1 --yes --accept-data-loss").cluster(cluster.file_path()).ok();
    cluster.wait_until(PATIENCE, |status| status.shards.not_serving.is_empty()).unwrap();
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
    eventually("it answers for a discarded block", || volume.read(450).is_ok());
    assert!(volume.read(0).is_err(), "a lone copy of format 1 was served");
    // Each read now needs the full disk's copy to agree with the other.
    cluster.restart(server(1)).unwrap();
    assert_serves(&cluster);

    disk.empty();
    cluster.wait_until_settled(PATIENCE).unwrap();
    cluster.kill(server(1));
    assert_serves(&cluster);
}

/// It has no reserve yet, and must write its log anew.
#[test]
fn a_coordinator_that_is_upgraded_on_a_full_disk_waits_for_room_while_the_others_serve() {
    let disk = SmallDisk::new(8).expect("only a small disk can be filled");
    let dir = scratch();
    let mut cluster = stored_cluster(dir.path(), "coordinator-0", &disk);
    let log = || fs::read(dir.path().join("coordinator-0/map.log")).unwrap();
    let stored = log();
    (0..3).for_each(|id| cluster.restart(Role::Coordinator(id)).unwrap());
    Control::new(cluster.file()).with_timeout(PATIENCE).create_volume("meanwhile", 1).unwrap();
    let said = || fs::read_to_string(cluster.log_path(Role::Coordinator(0))).unwrap();
    eventually("it says what it waits for", || said().contains("waits for room"));
    assert_eq!(log(), stored);
    disk.empty();
    eventually("it converts its log", || log() != stored);
}

#[test]
fn a_full_disk_that_cannot_note_its_damage_finds_it_again_before_its_partner_may_stop() {
    let Some(disk) = SmallDisk::new(64) else { return };
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    fill(&cluster.client(0).volume("db").unwrap(), 0..128, 0, Placement::Uncached);
    cluster.freeze_together([0, 1].map(server)).unwrap();
    (0..2).for_each(|id| cluster.kill(server(id)));
    let (dir, volume) = (cluster.dir().join("server-0"), Control::new(cluster.file()).volume("db"));
    let addr = onecopy_wire::BlockAddr::new(volume.unwrap().id, 0);
    assert!(onecopy_store::damage_block(&dir, addr).unwrap());
    disk.take(&dir);
    // So the store has no reserve left.
    assert!(
        Command::new("fallocate").arg("-d").arg(dir.join("blocks")).status().unwrap().success()
    );
    disk.fill(disk.free_bytes() - (512 << 10));
    cluster.start_all().unwrap();
    eventually("it has read all its blocks", || {
        let damage = onecopy_inspect::status(cluster.file()).damage;
        damage.damaged_copies == 1 && damage.rereading.is_empty()
    });

    cluster.terminate(server(0)).unwrap();
    disk.empty();
    cluster.restart(server(0)).unwrap();
    eventually("its partner may stop", || {
        cluster.onecopy("ok-to-stop 1").output().status.success()
    });
    cluster.kill(server(1));
    assert_holds(&cluster.client(0).volume("db").unwrap(), 0..128, 0);
}
