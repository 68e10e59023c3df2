//! Hosts that start before their disks are mounted.

use std::fs;
use std::path::Path;
use std::process::Command;

use onecopy_client::{Client, Options};
use onecopy_cluster::{Control, CoordinatorState, HostNotes};
use onecopy_inspect::status;
use onecopy_launch::{LocalCluster, Role, Spec};

use crate::common::{BINARY, TestCluster, assert_holds, eventually, scratch, server};
use crate::{
    COORDINATORS, copy, expect, expect_exit, expect_warning, filled, kill_all, supervise,
    swap_disk, write,
};

fn start_on_other_disks(cluster: &mut LocalCluster) {
    kill_all(cluster);
    cluster.processes().into_iter().for_each(|role| swap_disk(cluster, role));
    cluster.start_all().unwrap();
}

fn forget_earlier_runs(cluster: &LocalCluster) {
    fs::remove_dir_all(cluster.file().credentials.join("state")).unwrap();
}

fn restart_on_other_disk(cluster: &mut LocalCluster, role: Role) {
    swap_disk(cluster, role);
    cluster.restart(role).unwrap();
}

#[test]
fn hosts_that_ran_before_found_no_cluster_on_empty_directories() {
    let mut cluster = filled(TestCluster::start(3));
    start_on_other_disks(&mut cluster);
    expect_warning(&cluster, "coordinator-recovering", "has run the cluster before");
    for id in 0..3 {
        restart_on_other_disk(&mut cluster, Role::Coordinator(id));
        restart_on_other_disk(&mut cluster, server(id));
    }
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn the_host_that_failed_first_and_returns_first_waits_for_the_later_disks() {
    let mut cluster = filled(TestCluster::start(3));
    [COORDINATORS[0], server(0)].into_iter().for_each(|role| cluster.kill(role));
    cluster.onecopy("volume create w --size 4MiB").ok();
    write(&cluster, "w", 2);
    start_on_other_disks(&mut cluster);
    for id in 0..3 {
        restart_on_other_disk(&mut cluster, Role::Coordinator(id));
        restart_on_other_disk(&mut cluster, server(id));
        if id == 0 {
            expect_warning(&cluster, "coordinator-recovering", "remember a later one");
        }
    }
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
    expect(&cluster, "w", 2);
}

#[test]
fn a_host_that_lost_power_does_not_trust_its_note_of_the_last_commit() {
    let mut cluster = filled(TestCluster::start(2));
    let notes = COORDINATORS.map(|role| HostNotes::new(cluster.file(), role));
    let unsynced = notes.each_ref().map(|it| it.read("mark").unwrap().1);
    cluster.kill(COORDINATORS[0]);
    cluster.onecopy("volume create w --size 4MiB").ok();
    kill_all(&mut cluster);
    for (notes, mark) in notes.iter().zip(unsynced) {
        notes.write("mark", &mark).unwrap();
        fs::write(notes.read("boot").expect("it was running").0, "an earlier boot").unwrap();
    }
    COORDINATORS[1..].iter().for_each(|&role| swap_disk(&mut cluster, role));
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    expect_warning(&cluster, "coordinator-recovering", "lost power and cannot tell");
    COORDINATORS[1..].iter().for_each(|&role| restart_on_other_disk(&mut cluster, role));
    supervise(&mut cluster);
    write(&cluster, "w", 2);
    cluster.stop();
    assert!(notes.iter().all(|it| it.read("boot").is_none()), "an orderly stop syncs the note");
}

#[test]
fn a_running_process_keeps_empty_coordinators_from_founding() {
    let mut cluster = filled(TestCluster::start(2));
    COORDINATORS.into_iter().for_each(|role| swap_disk(&mut cluster, role));
    forget_earlier_runs(&cluster);
    cluster.start_all().unwrap();
    expect_warning(&cluster, "coordinator-recovering", "has seen it");
    COORDINATORS.into_iter().for_each(|role| restart_on_other_disk(&mut cluster, role));
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

/// The second cluster is whole before the first true disk returns, and each is refused in its turn.
fn return_one_by_one(cluster: &mut LocalCluster) {
    restart_on_other_disk(cluster, server(0));
    expect_exit(cluster, server(0), "another history");
    expect_warning(cluster, "other-history", "server 0");
    for role in &COORDINATORS[..2] {
        restart_on_other_disk(cluster, *role);
        expect_warning(cluster, "coordinator-recovering", "another history");
    }
    restart_on_other_disk(cluster, COORDINATORS[2]);
    expect_warning(cluster, "other-history", "server 1: it refuses");
    restart_on_other_disk(cluster, server(1));
    supervise(cluster);
}

#[test]
fn two_foundings_never_merge_and_neither_erases_the_other() {
    let mut cluster = filled(TestCluster::start(2));
    kill_all(&mut cluster);
    forget_earlier_runs(&cluster);
    start_on_other_disks(&mut cluster);
    cluster.settle();
    cluster.onecopy("volume create w --size 4MiB").ok();
    write(&cluster, "w", 2);
    for (volume, round) in [("v", 1), ("w", 2)] {
        return_one_by_one(&mut cluster);
        expect(&cluster, volume, round);
    }
}

#[test]
fn a_wrong_history_goes_with_the_directory_that_is_moved_aside() {
    let mut cluster = filled(TestCluster::start(2));
    let role = COORDINATORS[2];
    let [data, wrong, aside] =
        ["", "wrong", "aside"].map(|it| cluster.data_dir(role).with_extension(it));
    kill_all(&mut cluster);
    forget_earlier_runs(&cluster);
    fs::rename(&data, &wrong).unwrap();
    start_on_other_disks(&mut cluster);
    cluster.settle();
    let notes = HostNotes::new(cluster.file(), role);
    for is_rescued in [false, true] {
        cluster.kill(role);
        fs::remove_dir_all(&data).unwrap();
        match is_rescued {
            true => drop(notes.write("map", &fs::read(wrong.join("map.log")).unwrap()).unwrap()),
            false => copy(&wrong, &data),
        }
        cluster.restart(role).unwrap();
        expect_warning(&cluster, "coordinator-recovering", "another history");
        if is_rescued {
            cluster.terminate(role).unwrap();
        }
        fs::rename(&data, &aside).unwrap();
        if !is_rescued {
            expect_exit(&mut cluster, role, "so this coordinator stops");
        }
        assert!(notes.read("map").is_none());
        assert!(aside.join(if is_rescued { "map.rescued" } else { "map.log" }).exists());
        fs::remove_dir_all(&aside).unwrap();
        cluster.restart(role).unwrap();
        eventually("it follows", || {
            let state = status(cluster.file()).coordinators[2].state;
            matches!(state, CoordinatorState::Follower | CoordinatorState::Leader)
        });
        cluster.settle();
    }
}

#[test]
fn the_directories_of_an_earlier_release_are_a_history_of_their_own() {
    let dir = scratch();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.2.0.tar.gz");
    let mut tar = Command::new("tar");
    tar.current_dir(dir.path()).args(["--extract", "--no-same-owner", "--file", archive]);
    assert!(tar.status().unwrap().success());
    let cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &Spec::default());
    let mut cluster = cluster.unwrap();
    // Every copy of the archive has the same id, so another's notes may be in the user's home.
    cluster.set_env("XDG_STATE_HOME", dir.path());
    start_on_other_disks(&mut cluster);
    supervise(&mut cluster);
    Control::new(cluster.file()).create_volume("new", 1).unwrap();
    return_one_by_one(&mut cluster);
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    assert_holds(&client.volume("db").unwrap(), 0..400, 0);
}

#[test]
fn a_second_tier_of_another_history_is_refused() {
    let spec = Spec {
        servers: Some(2),
        ram: Some(1 << 20),
        flash_cache: Some(1 << 20),
        ..Spec::default()
    };
    let mut cluster = filled(TestCluster::with(&spec));
    kill_all(&mut cluster);
    forget_earlier_runs(&cluster);
    start_on_other_disks(&mut cluster);
    cluster.settle();
    // Only the slow disk is mounted, under a flash directory of the second founding.
    cluster.kill(server(0));
    let [slow, true_slow] =
        ["", "spare"].map(|it| cluster.data_dir(server(0)).with_extension(it).join("disk"));
    fs::remove_dir_all(&slow).unwrap();
    fs::rename(&true_slow, &slow).unwrap();
    let before = fs::read(slow.join("blocks")).unwrap();
    cluster.restart(server(0)).unwrap();
    expect_exit(&mut cluster, server(0), "two histories");
    assert!(fs::read(slow.join("blocks")).unwrap() == before);
}
