//! `restore apply`, where it cannot reach all that it has to change.

use std::fs;

use onecopy_cluster::{CoordinatorState, HostNotes};
use onecopy_launch::{Role, Spec};

use crate::backups::{Planning, apply, backup, lose_coordinators, plan, servers};
use crate::common::{BINARY, TestCluster, eventually, server};
use crate::files::in_namespace;
use crate::restored::back_up;
use crate::{COORDINATORS, expect, filled, supervise};

fn planned(spec: &Spec) -> TestCluster {
    let mut cluster = filled(TestCluster::with(spec));
    back_up(&cluster);
    lose_coordinators(&mut cluster);
    plan(&cluster, &backup(&cluster), &servers(&cluster)).names_no_risk();
    cluster
}

fn apply_all(cluster: &TestCluster) {
    cluster.processes().into_iter().for_each(|role| drop(apply(cluster, role).ok()));
}

#[test]
fn a_rescued_map_that_the_restore_did_not_find_is_not_taken_up_after_it() {
    let mut cluster = planned(&Spec { servers: Some(2), ..Spec::default() });
    apply_all(&cluster);
    let (role, rescued) = (COORDINATORS[0], fs::read(backup(&cluster).join("map.log")).unwrap());
    HostNotes::new(cluster.file(), role).write("map", &rescued).unwrap();
    start_with_first_coordinator(&mut cluster);
    assert_follows_from_an_empty_directory(&mut cluster, role);
}

#[test]
fn a_rescued_map_that_the_first_start_could_not_set_aside_is_set_aside_by_the_next() {
    let mut cluster = planned(&Spec { servers: Some(2), ..Spec::default() });
    apply_all(&cluster);
    let (role, rescued) = (COORDINATORS[0], fs::read(backup(&cluster).join("map.log")).unwrap());
    let note = HostNotes::new(cluster.file(), role).write("map", &rescued).unwrap();
    let obstacle = note.with_extension("parted");
    fs::create_dir(&obstacle).unwrap();
    start_with_first_coordinator(&mut cluster);
    cluster.kill(role);
    fs::remove_dir(obstacle).unwrap();
    start_with_first_coordinator(&mut cluster);
    assert!(!note.exists() && !cluster.data_dir(role).join("restored").exists());
    assert_follows_from_an_empty_directory(&mut cluster, role);
}

fn assert_follows_from_an_empty_directory(cluster: &mut TestCluster, role: Role) {
    cluster.kill(role);
    fs::remove_dir_all(cluster.data_dir(role)).unwrap();
    cluster.restart(role).unwrap();
    await_first_coordinator(cluster);
}

/// The cluster can settle before that one has started.
fn start_with_first_coordinator(cluster: &mut TestCluster) {
    supervise(cluster);
    await_first_coordinator(cluster);
}

fn await_first_coordinator(cluster: &TestCluster) {
    eventually("it follows", || {
        let state = onecopy_inspect::status(cluster.file()).coordinators[0].state;
        matches!(state, CoordinatorState::Follower | CoordinatorState::Leader)
    });
}

#[test]
fn a_restore_fails_on_a_full_disk_tier_and_is_finished_once_that_has_room() {
    if !in_namespace("true").status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: this user may not make a mount namespace");
    }
    let mut cluster =
        planned(&Spec { servers: Some(2), flash_cache: Some(1 << 20), ..Spec::default() });
    // The blocks' file stays the real one, as an open store may move blocks down from flash.
    let mut command = in_namespace(
        "cp -al server-0/disk saved; mount -t tmpfs -o nr_inodes=32 none server-0/disk
         cp -a saved/. server-0/disk; for n in $(seq 32); do touch server-0/disk/$n || break; done
         mount --bind saved/blocks server-0/disk/blocks
         exec \"$0\" restore apply --server 0 --data server-0 plan --cluster cluster.toml",
    );
    let output = command.arg(BINARY).current_dir(cluster.dir()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("identity.toml"), "{said}");
    apply_all(&cluster);
    supervise(&mut cluster);
    cluster.kill(server(1));
    expect(&cluster, "v", 1);
}
