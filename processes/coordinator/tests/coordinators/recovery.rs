//! Coordinators that come back with an old, empty or damaged disk.

use std::fs;
use std::process::Command;
use std::time::Duration;

use onecopy_cluster::{ControlError, CoordinatorState, Interest};
use onecopy_wire::ShardId;
use rustix::process::Signal;

use crate::harness::{Cluster, Watcher, eventually, takeover};

#[derive(Clone, Copy)]
enum Disk {
    Old,
    Empty,
}

/// Two coordinators hold a volume. One dies and the other forgets, while the third never knew.
/// Returns the cluster with those two running, and the id of the dead one.
fn majority_without_the_volume(disk: Disk, trust_disk: bool) -> (Cluster, u32) {
    let mut cluster = Cluster::running(3, 2);
    cluster.trust_disk = trust_disk;
    let [holder, forgetful, ignorant] = cluster.settle()[..] else { unreachable!() };
    let old = fs::read(cluster.log(forgetful)).unwrap();
    cluster.kill(ignorant);
    cluster.control.create_volume("acknowledged", 1).unwrap();
    cluster.kill(holder);
    cluster.kill(forgetful);
    match disk {
        Disk::Old => fs::write(cluster.log(forgetful), old).unwrap(),
        Disk::Empty => cluster.wipe(forgetful),
    }
    cluster.start(forgetful);
    cluster.start(ignorant);
    (cluster, holder)
}

fn assert_unavailable(cluster: &Cluster) {
    // Longer than an election takes.
    let answer = cluster.control.clone().with_timeout(Duration::from_secs(3)).volumes();
    assert!(matches!(answer, Err(ControlError::Unavailable(_))), "{answer:?}");
}

fn await_problem(cluster: &Cluster, id: u32, words: &str) {
    eventually(words, || {
        let status = cluster.control.coordinators().remove(id as usize);
        (status.state == CoordinatorState::Recovering && status.problem?.contains(words))
            .then_some(())
    });
}

fn forgetful_majority_waits(disk: Disk) {
    let (mut cluster, holder) = majority_without_the_volume(disk, false);
    await_problem(&cluster, (holder + 1) % 3, &format!("coordinator {holder} at"));
    assert_unavailable(&cluster);
    cluster.start(holder);
    assert_eq!(cluster.volume_names(), ["acknowledged"]);
}

#[test]
fn an_old_disk_cannot_outvote_an_acknowledged_change() {
    forgetful_majority_waits(Disk::Old);
}

#[test]
fn an_empty_disk_cannot_outvote_an_acknowledged_change() {
    forgetful_majority_waits(Disk::Empty);
}

#[test]
#[cfg(debug_assertions)]
fn without_the_guard_an_acknowledged_change_is_lost() {
    for disk in [Disk::Old, Disk::Empty] {
        let (cluster, _) = majority_without_the_volume(disk, true);
        assert_eq!(cluster.volume_names(), [""; 0]);
    }
}

#[test]
fn a_coordinator_that_restarts_on_an_old_disk_gives_a_lone_leader_no_majority() {
    let mut cluster = Cluster::running(3, 2);
    let [_, restarted, frozen] = cluster.settle()[..] else { unreachable!() };
    cluster.freeze(frozen);
    let old = fs::read(cluster.log(restarted)).unwrap();
    cluster.control.create_volume("acknowledged", 1).unwrap();
    cluster.kill(restarted);
    fs::write(cluster.log(restarted), old).unwrap();
    cluster.start(restarted);
    assert_unavailable(&cluster);
    cluster.thaw(frozen);
    cluster.settle();
    assert_eq!(cluster.volume_names(), ["acknowledged"]);
}

#[test]
fn one_that_stops_in_good_order_gives_a_lone_leader_its_majority_back() {
    let mut cluster = Cluster::running(3, 2);
    let [_, restarted, dead] = cluster.settle()[..] else { unreachable!() };
    cluster.kill(dead);
    cluster.control.create_volume("before", 1).unwrap();
    assert!(cluster.stop(restarted, Signal::TERM).success());
    cluster.wipe(restarted);
    cluster.start(restarted);
    cluster.control.create_volume("since", 1).unwrap();
    assert_eq!(cluster.volume_names(), ["before", "since"]);
}

#[test]
fn so_does_one_that_is_killed_however_often() {
    let mut cluster = Cluster::running(3, 2);
    let [leader, follower, dead] = cluster.settle()[..] else { unreachable!() };
    cluster.kill(dead);
    cluster.control.create_volume("v0", 1).unwrap();
    for (id, name) in [(follower, "v1"), (leader, "v2"), (follower, "v3")] {
        cluster.kill(id);
        cluster.start(id);
        cluster.control.create_volume(name, 1).unwrap();
    }
    assert_eq!(cluster.volume_names(), ["v0", "v1", "v2", "v3"]);
}

#[test]
fn of_two_copies_of_a_killed_ones_directory_only_the_first_to_run_is_vouched_for() {
    let mut cluster = Cluster::running(3, 2);
    let [leader, id, dead] = cluster.settle()[..] else { unreachable!() };
    cluster.kill(dead);
    cluster.control.create_volume("before", 1).unwrap();
    cluster.kill(id);
    let dir = cluster.log(id).parent().unwrap().to_owned();
    let original = dir.with_extension("original");
    fs::rename(&dir, &original).unwrap();
    assert!(Command::new("cp").arg("-a").args([&original, &dir]).status().unwrap().success());
    cluster.start(id);
    cluster.control.create_volume("since", 1).unwrap();

    cluster.kill(id);
    cluster.wipe(id);
    fs::rename(&original, &dir).unwrap();
    cluster.start(id);
    await_problem(&cluster, id, &format!("coordinator {dead} at"));
    assert_unavailable(&cluster);
    cluster.kill(leader);
    [leader, dead].into_iter().for_each(|id| cluster.start(id));
    assert_eq!(cluster.volume_names(), ["before", "since"]);
}

#[test]
fn every_disk_can_be_lost_in_turn() {
    let mut cluster = Cluster::running(3, 2);
    for id in cluster.ids() {
        cluster.kill(id);
        cluster.wipe(id);
        cluster.control.create_volume(&format!("v{id}"), 1).unwrap();
        cluster.start(id);
        cluster.settle();
    }
    assert_eq!(cluster.volume_names(), ["v0", "v1", "v2"]);
}

#[test]
fn of_five_one_recovers_while_another_is_dead() {
    let mut cluster = Cluster::running(5, 2);
    let [leader, wiped, dead, ..] = cluster.settle()[..] else { unreachable!() };
    cluster.kill(dead);
    cluster.kill(wiped);
    cluster.wipe(wiped);
    cluster.control.create_volume("kept", 1).unwrap();
    cluster.start(wiped);
    eventually("it to vote", || {
        let state = cluster.control.coordinators()[wiped as usize].state;
        (state == CoordinatorState::Follower).then_some(())
    });
    cluster.kill(leader);
    assert_eq!(cluster.volume_names(), ["kept"]);
}

#[test]
fn after_a_stop_of_all_one_good_disk_is_enough() {
    let mut cluster = Cluster::running(3, 2);
    cluster.control.create_volume("kept", 1).unwrap();
    for good in cluster.ids() {
        // A restart makes a coordinator's log whole, wherever it stood.
        cluster.kill(good);
        cluster.start(good);
        cluster.settle();
        cluster.ids().for_each(|id| cluster.kill(id));
        cluster.wipe((good + 1) % 3);
        corrupt(&cluster, (good + 2) % 3, |_| 20);
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.settle();
        assert_eq!(cluster.volume_names(), ["kept"]);
    }
}

fn corrupt(cluster: &Cluster, id: u32, place: impl Fn(usize) -> usize) {
    let mut bytes = fs::read(cluster.log(id)).unwrap();
    let at = place(bytes.len());
    bytes[at] ^= 1;
    fs::write(cluster.log(id), bytes).unwrap();
}

#[test]
fn a_torn_record_is_dropped_and_a_damaged_snapshot_never_starts_a_new_cluster() {
    let mut cluster = Cluster::running(1, 2);
    cluster.control.create_volume("whole", 1).unwrap();
    cluster.control.create_volume("torn", 1).unwrap();
    cluster.kill(0);
    let bytes = fs::read(cluster.log(0)).unwrap();
    corrupt(&cluster, 0, |_| bytes.windows(4).position(|it| it == b"torn").unwrap());
    cluster.start(0);
    assert_eq!(cluster.volume_names(), ["whole"]);

    cluster.kill(0);
    corrupt(&cluster, 0, |_| 20);
    let damaged = fs::read(cluster.log(0)).unwrap();
    cluster.start(0);
    await_problem(&cluster, 0, "no coordinator has a readable map");
    assert_eq!(fs::read(cluster.log(0)).unwrap(), damaged);
}

#[test]
fn the_log_stays_bounded_and_a_laggard_gets_a_snapshot() {
    let mut cluster = Cluster::running(3, 2);
    let [leader, _, laggard] = cluster.settle()[..] else { unreachable!() };
    let watcher = Watcher::new(&cluster.file, Interest::Everything);
    let mut entry = watcher.first_entry(ShardId(0));
    cluster.freeze(laggard);
    let size = || fs::metadata(cluster.log(leader)).unwrap().len();
    let (mut before, mut shrunk) = (size(), 0);
    while shrunk < 2 {
        entry = watcher.swap(takeover(&entry, 1));
        assert!(entry.membership() < 4000, "the log only grows");
        shrunk += u32::from(size() < before);
        before = size();
    }
    // Only the laggard can make a majority now, and what it lacks is gone from the logs.
    let other = 3 - leader - laggard;
    cluster.kill(other);
    cluster.thaw(laggard);
    cluster.control.create_volume("after", 1).unwrap();

    cluster.kill(leader);
    cluster.kill(laggard);
    for id in [leader, other] {
        cluster.wipe(id);
    }
    cluster.ids().for_each(|id| cluster.start(id));
    assert_eq!(cluster.control.map().unwrap().shards[0], entry);
}
