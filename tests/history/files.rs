//! Files that go away under a running process.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use onecopy_client::Placement;
use onecopy_inspect::status;
use onecopy_launch::{Process, Spec, spawn_tied};

use crate::common::{BINARY, StopOnDrop, TestCluster, assert_holds, eventually, fill, server};
use crate::{
    BLOCKS, COORDINATORS, copy, expect, expect_exit, expect_warning, filled, supervise, write,
};

/// The process may make a file there meanwhile, and then this goes on, as an operator would.
fn delete(dir: &Path) {
    while let Err(error) = fs::remove_dir_all(dir) {
        assert_eq!(error.kind(), ErrorKind::DirectoryNotEmpty, "{error}");
    }
}

#[test]
fn a_server_leaves_under_load_however_its_files_go_and_no_write_is_lost() {
    let accidents: [fn(&Path); 6] = [
        delete,
        |dir| fs::rename(dir, dir.with_extension("moved")).unwrap(),
        |dir| fs::remove_file(dir.join("map.seen")).unwrap(),
        |dir| fs::remove_dir_all(dir.join("disk")).unwrap(),
        |dir| {
            fs::write(dir.join("other"), "").unwrap();
            fs::rename(dir.join("other"), dir.join("blocks")).unwrap();
        },
        // What a restore over the directory does first, keeping every inode.
        |dir| fs::write(dir.join("lock"), "an earlier run's").unwrap(),
    ];
    let size = Some(1 << 20);
    let spec = Spec { servers: Some(2), ram: size, flash_cache: size, ..Spec::default() };
    let mut cluster = filled(TestCluster::with(&spec));
    let (client, stop) = (cluster.client(0), AtomicBool::new(false));
    let volume = client.volume("v").unwrap();
    let last = thread::scope(|scope| {
        let guard = StopOnDrop(&stop);
        let writer = scope.spawn(|| {
            let rounds = (2..).take_while(|_| !stop.load(Ordering::SeqCst));
            rounds.fold(1, |before, round| {
                assert_holds(&volume, BLOCKS, before);
                fill(&volume, BLOCKS, round, Placement::Uncached);
                round
            })
        });
        for (accident, id) in accidents.into_iter().zip([0, 1].into_iter().cycle()) {
            let dir = cluster.data_dir(server(id)).to_owned();
            accident(&dir);
            expect_exit(&mut cluster, server(id), "so this server has stopped");
            cluster.onecopy(&format!("ok-to-stop {}", 1 - id)).fails("do not stop");
            let _ = fs::remove_dir_all(dir);
            supervise(&mut cluster);
        }
        drop(guard);
        writer.join().unwrap()
    });
    expect(&cluster, "v", last);
}

#[test]
fn a_server_leaves_when_its_store_is_cut_short_or_a_backup_is_copied_over_it() {
    let mut cluster = filled(TestCluster::start(2));
    for (round, is_cut) in [(2, false), (3, true)] {
        let path = cluster.data_dir(server(0)).join("blocks");
        let backup = fs::read(&path).unwrap();
        cluster.kill(server(0));
        supervise(&mut cluster);
        write(&cluster, "v", round);
        let mut file = fs::File::options().write(true).truncate(is_cut).open(&path).unwrap();
        file.write_all(if is_cut { &[] } else { &backup }).unwrap();
        expect_exit(&mut cluster, server(0), "was overwritten");
        cluster.onecopy("ok-to-stop 1").fails("do not stop");
        expect(&cluster, "v", round);
        fs::remove_dir_all(cluster.data_dir(server(0))).unwrap();
        supervise(&mut cluster);
    }
}

#[test]
fn a_last_copy_that_was_deleted_is_given_to_the_partner_before_its_server_stops() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    [0, 1].into_iter().for_each(|id| delete(cluster.data_dir(server(id))));
    expect_warning(&cluster, "files-gone", "was deleted");
    cluster.onecopy("ok-to-stop 0").fails("do not stop");
    expect(&cluster, "v", 2);

    cluster.restart(server(1)).unwrap();
    expect_exit(&mut cluster, server(0), "was deleted");
    expect(&cluster, "v", 2);
    supervise(&mut cluster);
}

#[test]
fn two_partners_that_both_lose_their_files_are_replaced_in_turn() {
    let mut cluster = filled(TestCluster::start(2));
    // Neither may get its shards to the other first.
    cluster.freeze_together(COORDINATORS).unwrap();
    [0, 1].into_iter().for_each(|id| delete(cluster.data_dir(server(id))));
    expect_warning(&cluster, "files-gone", "servers 0");
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    assert!(!status(cluster.file()).healthy);
    cluster.onecopy("ok-to-stop 1").fails("do not stop");
    expect(&cluster, "v", 1);

    cluster.restart(server(1)).unwrap();
    expect_exit(&mut cluster, server(0), "was deleted");
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn status_says_when_one_of_two_partners_without_files_holds_no_last_copy() {
    let mut cluster = filled(TestCluster::start(3));
    cluster.kill(server(2));
    write(&cluster, "v", 2);
    eventually("the others lead every shard", || {
        status(cluster.file()).shards.not_serving.is_empty()
    });
    // Neither may get its shards to the other first.
    cluster.freeze_together(COORDINATORS).unwrap();
    [0, 1].into_iter().for_each(|id| delete(cluster.data_dir(server(id))));
    expect_warning(&cluster, "partners-files-gone", "not yet known");
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    expect_warning(&cluster, "partners-files-gone", "each holds a last copy");

    cluster.restart(server(2)).unwrap();
    expect_warning(&cluster, "partners-files-gone", "server 0 holds no last copy");
    cluster.restart(server(0)).unwrap();
    expect_exit(&mut cluster, server(1), "was deleted");
    supervise(&mut cluster);
    expect(&cluster, "v", 2);
}

#[test]
fn the_map_outlives_the_deletion_of_every_coordinators_directory() {
    let mut cluster = filled(TestCluster::start(2));
    COORDINATORS.iter().for_each(|&role| delete(cluster.data_dir(role)));
    COORDINATORS.iter().for_each(|&role| expect_exit(&mut cluster, role, "its map is saved"));
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn the_map_outlives_a_backup_that_is_copied_over_every_running_coordinators_log() {
    let mut cluster = TestCluster::start(2);
    let logs = COORDINATORS.map(|role| cluster.data_dir(role).join("map.log"));
    let backups = logs.each_ref().map(|log| fs::read(log).unwrap());
    cluster = filled(cluster);
    // A follower may lag, and a log that is still its backup would not be overwritten.
    eventually("every log has changed", || {
        logs.iter().zip(&backups).all(|(log, backup)| fs::read(log).unwrap() != *backup)
    });
    logs.iter().zip(backups).for_each(|(log, backup)| fs::write(log, backup).unwrap());
    COORDINATORS.iter().for_each(|&role| expect_exit(&mut cluster, role, "was overwritten"));
    supervise(&mut cluster);
    assert!(cluster.onecopy("volume list").json().to_string().contains("\"v\""));
    expect(&cluster, "v", 1);
}

#[test]
fn a_coordinator_writes_nothing_into_a_directory_that_takes_the_place_of_its_own() {
    let mut cluster = filled(TestCluster::start(2));
    let [data, other, moved] =
        ["", "other", "moved"].map(|it| cluster.data_dir(COORDINATORS[0]).with_extension(it));
    copy(&data, &other);
    let before = fs::read(other.join("map.log")).unwrap();
    fs::rename(&data, moved).unwrap();
    fs::rename(other, &data).unwrap();
    cluster.onecopy("volume create w --size 1MiB").ok();
    expect_exit(&mut cluster, COORDINATORS[0], "so this coordinator stops");
    assert_eq!(fs::read(data.join("map.log")).unwrap(), before);
    supervise(&mut cluster);
}

#[test]
fn a_server_stops_when_its_disk_is_unmounted_lazily_or_mounted_over() {
    if !in_namespace("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this user may not make a mount namespace");
    }
    let mut cluster = filled(TestCluster::start(2));
    fs::create_dir(cluster.dir().join("mount")).unwrap();
    for accident in ["umount --lazy mount", "mount -t tmpfs none mount"] {
        cluster.kill(server(0));
        let mut command = in_namespace(&format!(
            "mount --bind server-0 mount; exec 3<&0; (read _ <&3 || {accident}) & \
             exec \"$0\" server --id 0 --data mount --cluster cluster.toml 2>by-hand.log"
        ));
        command.arg(BINARY).current_dir(cluster.dir()).stdin(Stdio::piped());
        let mut process = Process(spawn_tied(command).unwrap());
        cluster.settle();
        drop(process.0.stdin.take());
        eventually("it stops", || process.0.try_wait().unwrap().is_some());
        let log = fs::read_to_string(cluster.dir().join("by-hand.log")).unwrap();
        assert!(log.contains("unmounted or mounted over, so this server has stopped"), "{log}");
        expect(&cluster, "v", 1);
    }
}

pub fn in_namespace(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", script]);
    command
}
