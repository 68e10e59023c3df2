//! Freezes each command after each of its orders, lets another run to its end, and wakes the first.
//!
//! Until it wakes, that is also a kill: the other must finish, and open the volume as one moment.
//! Afterwards the volume must keep what a user has written meanwhile, and stay open.

use std::process::Child;
use std::thread;
use std::time::Duration;

use onecopy_client::Placement;
use onecopy_cluster::Control;
use rustix::process::Signal;

use crate::common::process::send_signal;
use crate::common::{Onecopy, TestCluster, fill, image};
use crate::raw;

const SMALL: u64 = 32;
const LARGE: u64 = 64;
/// How long a command runs between two looks at the map.
const SLICE: Duration = Duration::from_millis(1);

/// Leaves it stopped once its volume has changed so often. False if it ends before that.
fn freeze_after(changes: usize, command: Onecopy, at: &TestCluster, name: &str) -> (Child, bool) {
    let control = Control::new(at.file());
    let look = || {
        let volumes = control.volumes().unwrap();
        let volume = volumes.named(name).unwrap().clone();
        (volumes.closure(volume.id), volumes.snapshots_of(volume.id).to_vec(), volume)
    };
    let (mut seen, mut child) = (vec![look()], command.spawn());
    while child.try_wait().unwrap().is_none() {
        send_signal(&child, Signal::STOP);
        seen.push(look());
        seen.dedup();
        if seen.len() > changes {
            return (child, true);
        }
        send_signal(&child, Signal::CONT);
        thread::sleep(SLICE);
    }
    (child, false)
}

/// `prepare` makes a volume of that name, and gives the command. `rival` gives any that it takes to
/// open that in `at`, with one of `moments`.
fn at_each_order(
    (at, orders): (&TestCluster, usize),
    prepare: impl Fn(&str) -> Onecopy + Sync,
    rival: impl Fn(&str) -> Option<Onecopy> + Sync,
    moments: &[Vec<u8>],
) {
    let play = |changes| {
        let name = &format!("v{changes}");
        let (mut first, is_frozen) = freeze_after(changes, prepare(name), at, name);
        // The frozen command may have one order on its way, which the first try then meets.
        if rival(name).is_some_and(|it| !it.output().status.success()) {
            rival(name).map(Onecopy::ok);
        }
        assert!(moments.contains(&raw(at, name)), "{name} is of no single moment");
        write(at, name, SMALL, 9);
        let written = raw(at, name);
        if is_frozen {
            send_signal(&first, Signal::CONT);
        }
        first.wait().unwrap();
        assert_eq!(Control::new(at.file()).volume(name).unwrap().attachment, None, "{name}");
        assert!(raw(at, name) == written, "the woken command has changed {name}");
        is_frozen
    };
    thread::scope(|scope| {
        let plays = Vec::from_iter((1..=orders).map(|it| scope.spawn(move || play(it))));
        let frozen = plays.into_iter().map(|it| it.join().unwrap());
        assert!(frozen.filter(|&it| it).count() > 0, "no command was met at its work");
    });
}

fn write(cluster: &TestCluster, name: &str, blocks: u64, round: u32) {
    fill(&cluster.client(0).volume(name).unwrap(), 0..blocks, round, Placement::Uncached);
}

/// Makes or resizes a volume, and writes all of it.
fn set(cluster: &TestCluster, verb: &str, name: &str, blocks: u64, round: u32) {
    cluster.onecopy(&format!("volume {verb} {name} --size {}KiB", 8 * blocks)).ok();
    write(cluster, name, blocks, round);
}

fn replicate(from: &TestCluster, to: &TestCluster, name: &str) -> Onecopy {
    from.onecopy(&format!("volume replicate {name} --to")).arg(to.file_path())
}

/// Whichever command opens it as the map is.
fn open(cluster: &TestCluster, name: &str) -> Option<Onecopy> {
    let volumes = Control::new(cluster.file()).volumes().unwrap();
    Some(match volumes.closure(volumes.named(name).unwrap().id)?.snapshot {
        Some(_) => cluster.onecopy(&format!("volume promote {name} --yes")),
        None => cluster.onecopy(&format!("volume detach {name} --take-over")),
    })
}

#[test]
fn a_rollback_that_shrinks_leaves_the_volume_to_one_that_grows() {
    let cluster = &TestCluster::start(2);
    let rollback =
        |name: &str, to| cluster.onecopy(&format!("snapshot rollback {name}@{to} --yes"));
    let prepare = |name: &str| {
        set(cluster, "create", name, SMALL, 1);
        cluster.onecopy(&format!("snapshot create {name}@small")).ok();
        set(cluster, "resize", name, LARGE, 2);
        cluster.onecopy(&format!("snapshot create {name}@large")).ok();
        write(cluster, name, LARGE, 3);
        rollback(name, "small")
    };
    at_each_order((cluster, 3), prepare, |it| Some(rollback(it, "large")), &[image(0..LARGE, 2)]);
}

#[test]
fn a_round_that_shrinks_leaves_the_replica_to_its_promotion() {
    let (a, b) = (&TestCluster::start(2), &TestCluster::start(2));
    let prepare = |name: &str| {
        set(a, "create", name, LARGE, 1);
        replicate(a, b, name).ok();
        set(a, "resize --yes", name, SMALL, 2);
        replicate(a, b, name)
    };
    at_each_order((b, 5), prepare, |it| open(b, it), &[image(0..LARGE, 1), image(0..SMALL, 2)]);
}

#[test]
fn a_promotion_leaves_the_volume_to_the_next() {
    let (a, b) = (&TestCluster::start(2), &TestCluster::start(2));
    let prepare = |name: &str| {
        set(a, "create", name, LARGE, 1);
        replicate(a, b, name).ok();
        b.onecopy(&format!("volume promote {name} --yes"))
    };
    at_each_order((b, 2), prepare, |it| open(b, it), &[image(0..LARGE, 1)]);
}

#[test]
fn the_way_back_leaves_the_volume_to_whoever_opens_it() {
    let (a, b) = (&TestCluster::start(2), &TestCluster::start(2));
    let prepare = |name: &str| {
        set(a, "create", name, SMALL, 1);
        replicate(a, b, name).ok();
        open(b, name).unwrap().ok();
        set(b, "resize", name, LARGE, 2);
        replicate(b, a, name)
    };
    at_each_order((a, 8), prepare, |it| open(a, it), &[image(0..SMALL, 1), image(0..LARGE, 2)]);
}
