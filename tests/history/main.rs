//! Disks that are not the ones that a process had: empty, unmounted, deleted, older or copied.

#[path = "../common/mod.rs"]
mod common;

#[cfg(debug_assertions)]
mod applying;
#[cfg(debug_assertions)]
mod backups;
mod copies;
mod cut_off;
mod domains;
#[cfg(debug_assertions)]
mod dropped;
#[cfg(debug_assertions)]
mod epochs;
mod files;
mod foundings;
mod leases;
mod losses;
mod pauses;
#[cfg(debug_assertions)]
mod random_restores;
mod relays;
mod restored;
#[cfg(debug_assertions)]
mod snapshots;
mod strays;
#[cfg(debug_assertions)]
mod upgrades;

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use common::{TestCluster, assert_holds, eventually, fill, server};
use onecopy_client::{Client, Options, Placement};
use onecopy_inspect::status;
use onecopy_launch::{LocalCluster, Role};

const BLOCKS: Range<u64> = 0..256;
const COORDINATORS: [Role; 3] = [Role::Coordinator(0), Role::Coordinator(1), Role::Coordinator(2)];

/// A cluster whose volume "v" holds round 1. Its processes may stop with an error.
fn filled(mut cluster: TestCluster) -> TestCluster {
    cluster.allow_error(" error: ");
    cluster.onecopy("volume create v --size 4MiB").ok();
    write(&cluster, "v", 1);
    cluster.settle();
    cluster
}

fn write(cluster: &LocalCluster, volume: &str, round: u32) {
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    fill(&client.volume(volume).unwrap(), BLOCKS, round, Placement::Uncached);
}

#[track_caller]
fn expect(cluster: &LocalCluster, volume: &str, round: u32) {
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    assert_holds(&client.volume(volume).unwrap(), BLOCKS, round);
}

fn kill_all(cluster: &mut LocalCluster) {
    cluster.processes().into_iter().for_each(|role| cluster.kill(role));
}

/// Kills a process, and exchanges its directory with its spare one, which is empty at first.
fn swap_disk(cluster: &mut LocalCluster, role: Role) {
    cluster.kill(role);
    let [data, spare, between] =
        ["", "spare", "between"].map(|it| cluster.data_dir(role).with_extension(it));
    [&data, &spare].into_iter().for_each(|dir| fs::create_dir_all(dir).unwrap());
    for (from, to) in [(&data, &between), (&spare, &data), (&between, &spare)] {
        fs::rename(from, to).unwrap();
    }
}

fn copy(from: &Path, to: &Path) {
    let mut command = Command::new("cp");
    assert!(command.arg("-aT").args([from, to]).status().unwrap().success());
}

/// Waits for a process to stop by itself, with these words.
#[track_caller]
fn expect_exit(cluster: &mut LocalCluster, role: Role, words: &str) {
    let mut ended = Vec::new();
    eventually(&format!("{role} stops"), || {
        ended.extend(cluster.reap().iter().map(ToString::to_string));
        cluster.pid(role).is_none()
    });
    let log = fs::read_to_string(cluster.log_path(role)).unwrap();
    assert!(log.lines().last().unwrap().contains(words), "{ended:?}");
}

#[track_caller]
fn expect_warning(cluster: &LocalCluster, code: &str, words: &str) {
    eventually(&format!("status warns of {code}: {words}"), || {
        let warnings = status(cluster.file()).warnings;
        warnings.iter().any(|it| it.code == code && it.cause.contains(words))
    });
}

/// Lets its lone partners serve after a cold start.
fn give_up_awaited(cluster: &TestCluster, id: u32) {
    expect_warning(cluster, "server-awaited", &format!("server {id}"));
    cluster.onecopy(&format!("declare-lost {id} --yes")).ok();
}

/// Ends a cold start's wait for server 0 of two, by a short run on its spare directory.
fn vouch_from_spare_disk(cluster: &mut LocalCluster) {
    swap_disk(cluster, server(0));
    cluster.restart(server(0)).unwrap();
    expect_warning(cluster, "server-awaited", "`onecopy declare-lost 1`");
    swap_disk(cluster, server(0));
}

/// Starts whatever stops, as a service manager does, until all is well.
#[track_caller]
fn supervise(cluster: &mut LocalCluster) {
    eventually("the cluster settles", || {
        cluster.reap();
        cluster.start_all().unwrap();
        status(cluster.file()).settled
    });
}
