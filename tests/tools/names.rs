//! A command that stalls never acts on the next volume of the same name.

use std::fs::File;
use std::io::{Read, Write};

use onecopy_launch::spawn_tied;
use rustix::process::Signal;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::common::process::send_signal;
use crate::common::{TestCluster, assert_holds, eventually, server};
use crate::import::{piped_import, stalled_import};
use crate::{WRITTEN, assert_fails, filled, image};

const SUCCESSOR: std::ops::Range<u64> = 0..5000;

fn import_successor(cluster: &TestCluster, name: &str) {
    piped_import(cluster, name, SUCCESSOR.end).stdin(&image(SUCCESSOR, 1)).ok();
}

#[track_caller]
fn assert_successor_is_whole(cluster: &TestCluster, name: &str) {
    let volume = cluster.client(0).volume(name).unwrap();
    assert_eq!(volume.blocks(), SUCCESSOR.end);
    assert_holds(&volume, SUCCESSOR, 1);
}

#[test]
fn an_import_that_hung_in_its_pipe() {
    let cluster = TestCluster::start(2);
    for (name, is_deleted_first, more) in [("a", true, 0), ("b", false, 0), ("c", true, 100)] {
        let (import, mut pipe) = stalled_import(&cluster, name, WRITTEN.end + more);
        if is_deleted_first {
            cluster.onecopy(&format!("volume delete {name} --yes")).ok();
        }
        import_successor(&cluster, name);
        // It may have met the deletion already, and ended.
        let _ = pipe.write_all(&image(0..more, 0));
        drop(pipe);
        assert_fails(&import.wait_with_output().unwrap(), "volume list");
        assert_successor_is_whole(&cluster, name);
    }
}

#[test]
fn a_command_that_waited_for_a_yes() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1GiB").ok();
    for line in ["volume delete db", "volume resize db --size 1MiB"] {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut keyboard = File::from(openpt(flags).unwrap());
        unlockpt(&keyboard).unwrap();
        let terminal = || ioctl_tiocgptpeer(&keyboard, flags).unwrap();
        let mut command = cluster.onecopy(line).command;
        command.stdin(terminal()).stderr(terminal());
        let mut asking = spawn_tied(command).unwrap();
        keyboard.read_exact(&mut [0]).unwrap();

        cluster.onecopy("volume delete db --yes").ok();
        import_successor(&cluster, "db");
        keyboard.write_all(b"y\n").unwrap();
        assert_eq!(asking.wait().unwrap().code(), Some(1));
        assert_successor_is_whole(&cluster, "db");
    }
}

#[test]
fn a_shrink_that_slept() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    cluster.freeze_together((0..2).map(server)).unwrap();
    let shrink = cluster.onecopy("volume resize db --size 1MiB --yes").spawn();
    let control = onecopy_cluster::Control::new(cluster.file());
    eventually("it has begun", || control.volume("db").unwrap().shrinking);
    send_signal(&shrink, Signal::STOP);
    (0..2).for_each(|id| cluster.thaw(server(id)).unwrap());
    cluster.onecopy("volume delete db --yes").ok();
    import_successor(&cluster, "db");
    control.resize_volume(&control.volume("db").unwrap(), WRITTEN.end).unwrap();

    send_signal(&shrink, Signal::CONT);
    assert_fails(&shrink.wait_with_output().unwrap(), "deleted meanwhile");
    assert!(control.volume("db").unwrap().shrinking, "it finished the other's shrink");
    assert_holds(&cluster.client(0).volume("db").unwrap(), WRITTEN, 1);
}

#[test]
fn a_benchmark_that_cleans_up() {
    let cluster = TestCluster::start(2);
    // Its node runs on while it is stopped, and must still be running when the deletion has synced.
    let bench = cluster
        .onecopy("bench --workload ram-hits --size 8MiB --nodes 1 --cache 1MiB --duration 30s")
        .spawn();
    let first = || cluster.onecopy("volume list").json()[0]["name"].as_str().map(str::to_owned);
    eventually("it has begun", || first().is_some());
    send_signal(&bench, Signal::STOP);
    let name = first().unwrap();
    cluster.onecopy(&format!("volume delete {name} --yes")).ok();
    import_successor(&cluster, &name);
    send_signal(&bench, Signal::CONT);
    assert!(!bench.wait_with_output().unwrap().status.success());
    assert_successor_is_whole(&cluster, &name);
}
