//! When no current disk is left, a read must fail and say why, rather than give an old value.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::callers::{block, bytes_of, decode};
use crate::judge::Outcome;
use crate::rig::Process::{Coordinator, Server};
use crate::rig::{Rig, within_a_minute};

/// Enough stripes for each server to lead some.
pub const BLOCKS: [u64; 6] = [0, 16, 32, 48, 64, 80];

pub fn write_all(rig: &Rig, value: u64) {
    for number in BLOCKS {
        let mut command = rig.cli.command(&format!("write v {number}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(&bytes_of(block(number), value)).unwrap();
        assert!(child.wait().unwrap().success());
    }
}

pub fn read_all(rig: &Rig) -> [Result<Outcome, String>; 6] {
    let read = |number| Ok(decode(block(number), &rig.cli.run(&format!("read v {number}"))?));
    std::thread::scope(|scope| {
        BLOCKS.map(|number| scope.spawn(move || read(number))).map(|it| it.join().unwrap())
    })
}

/// Two dead servers. Both disks and both saved copies hold 1, and then server 0 alone took 2.
fn after_a_degraded_write() -> Rig {
    let mut rig = Rig::start(2);
    rig.cli.ok("volume create v --size 1MiB");
    write_all(&rig, 1);
    rig.kill(&[Server(0)]);
    rig.save_disk(Server(0));
    rig.spawn(Server(0));
    rig.cli.settle().unwrap();
    rig.kill(&[Server(1)]);
    write_all(&rig, 2);
    // A loss goes unseen until the coordinators have heard of the write.
    sleep(Duration::from_secs(3));
    rig.kill(&[Server(0)]);
    rig
}

fn assert_refuses(rig: &Rig, warning: &str) {
    for answer in read_all(rig) {
        let message = answer.expect_err("no disk has the latest write");
        assert!(message.contains("onecopy "), "it names no next step: {message}");
    }
    let warnings = rig.cli.json("status")["warnings"].to_string();
    assert!(warnings.contains(warning), "{warnings}");
}

#[test]
fn a_stale_mirror_waits_for_the_survivor() {
    let mut rig = after_a_degraded_write();
    rig.spawn(Server(1));
    assert_refuses(&rig, "server-down");
    rig.spawn(Server(0));
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(2))));
}

#[test]
fn a_survivor_with_an_old_disk_refuses_until_the_loss_is_accepted() {
    let mut rig = after_a_degraded_write();
    rig.set_disk_back(Server(0));
    rig.spawn(Server(0));
    rig.spawn(Server(1));
    assert_refuses(&rig, "disk-behind");
    // The command refuses while the partner is still starting.
    assert!(within_a_minute(|| rig.cli.json("status")["servers"][1]["state"] == "waiting"));
    rig.cli.ok("accept-loss 0 --yes");
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}

#[test]
fn a_survivor_with_an_empty_disk_refuses_until_it_is_declared_lost() {
    let mut rig = after_a_degraded_write();
    rig.empty_disk(Server(0));
    rig.spawn(Server(0));
    rig.spawn(Server(1));
    assert_refuses(&rig, "disk-behind");
    rig.kill(&[Server(0)]);
    let said = String::from_utf8(rig.cli.run("declare-lost 0 --yes").unwrap()).unwrap();
    assert!(said.contains("stay unavailable") && said.contains("--accept-data-loss"), "{said}");
    assert_refuses(&rig, "server-down");
    rig.cli.ok("declare-lost 0 --accept-data-loss --yes");
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}

/// Both servers stop in sync, and return on disks that lack the last write.
fn assert_both_refuse(change_disk: fn(&Rig, crate::rig::Process)) {
    let (mut rig, servers) = (Rig::start(2), [Server(0), Server(1)]);
    rig.cli.ok("volume create v --size 1MiB");
    write_all(&rig, 1);
    rig.kill(&servers);
    servers.iter().for_each(|&server| rig.save_disk(server));
    rig.restart_cluster();
    write_all(&rig, 2);
    sleep(Duration::from_secs(3));
    rig.kill(&servers);
    for server in servers {
        change_disk(&rig, server);
        rig.spawn(server);
    }
    assert_refuses(&rig, "disk-behind");
}

#[test]
fn two_empty_disks_refuse() {
    assert_both_refuse(Rig::empty_disk);
}

#[test]
fn two_old_disks_refuse() {
    assert_both_refuse(Rig::set_disk_back);
}

/// As when their disks were not mounted. The new map gives out the old volume's id again.
#[test]
fn coordinators_that_lost_the_map_erase_nothing() {
    let (mut rig, coordinators) = (Rig::start(2), [0, 1, 2].map(Coordinator));
    let everyone = [&coordinators[..], &[Server(0), Server(1)]].concat();
    rig.cli.ok("volume create v --size 1MiB");
    write_all(&rig, 1);
    rig.kill(&everyone);
    for coordinator in coordinators {
        rig.save_disk(coordinator);
        rig.empty_disk(coordinator);
    }
    everyone.iter().for_each(|&process| rig.spawn(process));
    let refusal = rig.cli.run("volume create trial --size 1MiB").unwrap_err();
    assert!(refusal.contains("no coordinator has a readable map"), "{refusal}");

    // They found a second cluster only if no host and no running process remembers the first.
    rig.kill(&everyone);
    fs::remove_dir_all(rig.path(Server(0), "data").with_file_name("credentials/state")).unwrap();
    coordinators.iter().for_each(|&process| rig.spawn(process));
    rig.cli.ok("volume create trial --size 1MiB");
    [Server(0), Server(1)].into_iter().for_each(|process| rig.spawn(process));
    sleep(Duration::from_secs(2));
    rig.cli.ok("volume delete trial --yes");
    sleep(Duration::from_secs(2));

    // The servers may have refused by stopping.
    rig.stopped_by_themselves();
    rig.kill(&everyone);
    coordinators.iter().for_each(|&coordinator| rig.set_disk_back(coordinator));
    rig.restart_cluster();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}

/// The backup is of the same terms, and the map's next volume gets the id of the one it lacks.
#[test]
fn a_restored_map_shows_no_lost_volume_through_a_new_one() {
    let (mut rig, coordinators) = (Rig::start(2), [0, 1, 2].map(Coordinator));
    let servers = [Server(0), Server(1)];
    for coordinator in coordinators {
        rig.pause(coordinator);
        rig.save_disk(coordinator);
        rig.signal(coordinator, Signal::CONT);
    }
    rig.cli.ok("volume create v --size 1MiB");
    write_all(&rig, 1);
    rig.kill(&[&coordinators[..], &servers].concat());
    for coordinator in coordinators {
        let [data, latest] = ["data", "latest"].map(|it| rig.path(coordinator, it));
        fs::rename(&data, latest).unwrap();
        fs::rename(rig.path(coordinator, "saved"), data).unwrap();
        rig.spawn(coordinator);
    }
    rig.cli.ok("volume create fresh --size 1MiB");
    servers.iter().for_each(|&server| rig.spawn(server));
    let mut refusals = 0;
    assert!(within_a_minute(|| {
        assert_ne!(rig.cli.json("status")["healthy"], true, "the servers took the old map");
        refusals += rig.stopped_by_themselves().len();
        refusals == servers.len()
    }));
    assert!(rig.log(Server(0)).contains("put back their latest"));

    rig.kill(&coordinators);
    for coordinator in coordinators {
        fs::rename(rig.path(coordinator, "latest"), rig.path(coordinator, "saved")).unwrap();
        rig.set_disk_back(coordinator);
    }
    rig.restart_cluster();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}
