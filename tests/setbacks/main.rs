//! No user of a volume goes on unaware once that has gone back, whichever way it went.
//!
//! A test has three users on volumes of their own: one idle, one busy and one frozen.

#[path = "../common/mod.rs"]
mod common;
mod gateway;
#[path = "../sqlite/shell.rs"]
#[allow(dead_code, reason = "these tests use a part of it")]
mod shell;
mod sqlite;
mod ways;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use common::{TestCluster, eventually};
use rustix::process::Signal;
use ways::{VOLUMES, Way};

/// A program that keeps what it has read of a volume. It stores marks, which are small numbers.
trait User: Send + Sized {
    fn start(cluster: &TestCluster, volume: &str) -> Self;
    /// Says whether that was confirmed.
    fn store(&mut self, mark: u8) -> bool;
    /// `None` if it is told of an error.
    fn load(&mut self) -> Option<u8>;
    fn pid(&self) -> i32;
    /// Call it once it has failed. It must say why, and stay out.
    fn assert_ended(self, cluster: &TestCluster, way: Way);
}

const KEPT: u8 = 1;
const UNDONE: u8 = 2;
const NEW: u8 = 3;
const OUTDATED: u8 = 4;

fn check<U: User>(way: Way) {
    let mut cluster = TestCluster::start(2);
    cluster.allow_error("");
    for name in VOLUMES {
        cluster.onecopy(&format!("volume create {name} --size 4MiB")).ok();
    }
    let mut users = VOLUMES.map(|name| U::start(&cluster, name));
    users.iter_mut().for_each(|it| assert!(it.store(KEPT)));
    let moment = way.keep_moment(&mut cluster);
    users.iter_mut().for_each(|it| assert!(it.store(UNDONE) && it.load() == Some(UNDONE)));

    let ([_, busy, frozen], is_back, is_busy) =
        (&mut users, AtomicBool::new(false), AtomicBool::new(false));
    shell::signal(frozen.pid(), Signal::STOP);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_back.load(SeqCst) {
                is_busy.fetch_or(busy.store(UNDONE), SeqCst);
            }
        });
        // A failure below must not leave that thread running.
        let _end = SetOnDrop(&is_back);
        eventually("it is busy", || is_busy.load(SeqCst));
        moment.go_back(&mut cluster);
    });

    let mut successors = VOLUMES.map(|name| U::start(&cluster, name));
    successors.iter_mut().for_each(|it| assert!(it.load() == Some(KEPT) && it.store(NEW)));
    shell::signal(frozen.pid(), Signal::CONT);
    for (mut old, mut new) in users.into_iter().zip(successors) {
        assert!(!old.store(OUTDATED) && old.load().is_none());
        assert_eq!(new.load(), Some(NEW));
        old.assert_ended(&cluster, way);
    }
}

/// No server lets a node of the coordinators' earlier history in, so each call waits until its time
/// is up, whatever its user was doing. One user shows that.
fn check_restore<U: User>() {
    let (mut cluster, name) = (TestCluster::start(2), VOLUMES[0]);
    cluster.allow_error("");
    cluster.onecopy(&format!("volume create {name} --size 4MiB")).ok();
    let mut old = U::start(&cluster, name);
    assert!(old.store(KEPT));
    let moment = Way::Restore.keep_moment(&mut cluster);
    assert!(old.store(UNDONE));
    moment.go_back(&mut cluster);
    let mut new = U::start(&cluster, name);
    assert!(new.load() == Some(KEPT) && new.store(NEW));
    assert!(!old.store(OUTDATED));
    assert_eq!(new.load(), Some(NEW));
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
