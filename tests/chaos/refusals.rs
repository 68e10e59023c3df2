//! When no current disk is left, a read must fail and say why, rather than give an old value.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use onecopy_chaos::Party::{self, Coordinator, Server};
use onecopy_chaos::mixed::{block, bytes_of, decode};
use onecopy_chaos::{Stage, within_a_minute};
use onecopy_check::values::Outcome;

use crate::rig::Rig;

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
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);
    rig.kill(&[Server(0)]).unwrap();
    rig.save_disk(Server(0)).unwrap();
    rig.revive(&[Server(0)]).unwrap();
    rig.cli.settle().unwrap();
    crate::common::let_disks_note_their_commits();
    rig.kill(&[Server(1)]).unwrap();
    write_all(&rig, 2);
    // A loss goes unseen until the coordinators have heard of the write.
    sleep(Duration::from_secs(3));
    rig.kill(&[Server(0)]).unwrap();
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
    rig.revive(&[Server(1)]).unwrap();
    assert_refuses(&rig, "server-down");
    rig.revive(&[Server(0)]).unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(2))));
}

#[test]
fn a_survivor_with_an_old_disk_refuses_until_the_loss_is_accepted() {
    let mut rig = after_a_degraded_write();
    rig.set_disk_back(Server(0)).unwrap();
    rig.revive(&[Server(0)]).unwrap();
    rig.revive(&[Server(1)]).unwrap();
    assert_refuses(&rig, "disk-behind");
    // The command refuses while the partner is still starting.
    assert!(within_a_minute(|| rig.cli.json("status")["servers"][1]["state"] == "waiting"));
    rig.cli.ok("accept-loss 0 --yes").unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}

#[test]
fn a_survivor_with_an_empty_disk_refuses_until_it_is_declared_lost() {
    let mut rig = after_a_degraded_write();
    rig.empty_disk(Server(0)).unwrap();
    rig.revive(&[Server(0)]).unwrap();
    rig.revive(&[Server(1)]).unwrap();
    assert_refuses(&rig, "disk-behind");
    rig.kill(&[Server(0)]).unwrap();
    let said = String::from_utf8(rig.cli.run("declare-lost 0 --yes").unwrap()).unwrap();
    assert!(said.contains("stay unavailable") && said.contains("--accept-data-loss"), "{said}");
    assert_refuses(&rig, "server-down");
    rig.cli.ok("declare-lost 0 --accept-data-loss --yes").unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}

/// Both servers stop in sync, and return on disks that lack the last write.
fn assert_both_refuse(change_disk: fn(&Stage, Party) -> anyhow::Result<()>) {
    let (mut rig, servers) = (Rig::start(2), [Server(0), Server(1)]);
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);
    rig.kill(&servers).unwrap();
    servers.iter().for_each(|&server| rig.save_disk(server).unwrap());
    rig.restart_cluster().unwrap();
    write_all(&rig, 2);
    sleep(Duration::from_secs(3));
    rig.kill(&servers).unwrap();
    for server in servers {
        change_disk(&rig, server).unwrap();
        rig.revive(&[server]).unwrap();
    }
    assert_refuses(&rig, "disk-behind");
}

#[test]
fn two_empty_disks_refuse() {
    assert_both_refuse(Stage::empty_disk);
}

#[test]
fn two_old_disks_refuse() {
    assert_both_refuse(Stage::set_disk_back);
}

/// As when their disks were not mounted. The new map gives out the old volume's id again.
#[test]
fn coordinators_that_lost_the_map_erase_nothing() {
    let (mut rig, coordinators) = (Rig::start(2), [0, 1, 2].map(Coordinator));
    let everyone = [&coordinators[..], &[Server(0), Server(1)]].concat();
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);
    rig.kill(&everyone).unwrap();
    for coordinator in coordinators {
        rig.save_disk(coordinator).unwrap();
        rig.empty_disk(coordinator).unwrap();
    }
    rig.revive(&everyone).unwrap();
    let refusal = rig.cli.run("volume create trial --size 1MiB").unwrap_err();
    assert!(refusal.contains("no coordinator has a readable map"), "{refusal}");

    // They found a second cluster only if no host and no running process remembers the first.
    rig.kill(&everyone).unwrap();
    fs::remove_dir_all(rig.disk(Server(0)).with_file_name("credentials/state")).unwrap();
    rig.revive(&coordinators).unwrap();
    rig.cli.ok("volume create trial --size 1MiB").unwrap();
    rig.revive(&[Server(0), Server(1)]).unwrap();
    sleep(Duration::from_secs(2));
    rig.cli.ok("volume delete trial --yes").unwrap();
    sleep(Duration::from_secs(2));

    // The servers may have refused by stopping.
    rig.take_ended();
    rig.kill(&everyone).unwrap();
    coordinators.iter().for_each(|&coordinator| rig.set_disk_back(coordinator).unwrap());
    rig.restart_cluster().unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}

/// The backup is of the same terms, and the map's next volume gets the id of the one it lacks.
#[test]
fn a_restored_map_shows_no_lost_volume_through_a_new_one() {
    let (mut rig, coordinators) = (Rig::start(2), [0, 1, 2].map(Coordinator));
    let servers = [Server(0), Server(1)];
    for coordinator in coordinators {
        rig.freeze(&[coordinator]).unwrap();
        rig.save_disk(coordinator).unwrap();
        rig.thaw(&[coordinator]).unwrap();
    }
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);
    rig.kill(&[&coordinators[..], &servers].concat()).unwrap();
    for coordinator in coordinators {
        let [data, latest] =
            [rig.disk(coordinator), rig.disk(coordinator).with_extension("latest")];
        fs::rename(&data, latest).unwrap();
        fs::rename(rig.saved_disk(coordinator), data).unwrap();
        rig.revive(&[coordinator]).unwrap();
    }
    rig.cli.ok("volume create fresh --size 1MiB").unwrap();
    rig.revive(&servers).unwrap();
    let mut refusals = 0;
    assert!(within_a_minute(|| {
        assert_ne!(rig.cli.json("status")["healthy"], true, "the servers took the old map");
        refusals += rig.take_ended().len();
        refusals == servers.len()
    }));
    assert!(rig.log(Server(0)).unwrap().contains("put back their latest"));

    rig.kill(&coordinators).unwrap();
    for coordinator in coordinators {
        fs::rename(rig.disk(coordinator).with_extension("latest"), rig.saved_disk(coordinator))
            .unwrap();
        rig.set_disk_back(coordinator).unwrap();
    }
    rig.restart_cluster().unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}
