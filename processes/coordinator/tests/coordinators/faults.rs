//! Proposals and orders from many callers, while coordinators are killed, frozen and set back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, fs, thread};

use onecopy_cluster::{Control, Interest};
use onecopy_wire::ShardId;
use onecopy_wire::map::{ShardEntry, Volume};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Watcher, eventually, takeover};

/// `FAULT_ROUNDS=500` makes it a long run.
fn rounds() -> u32 {
    env::var("FAULT_ROUNDS").map_or(12, |text| text.parse().unwrap())
}

/// Hits any number of coordinators at once, but takes the disk of one at most.
fn one_round(cluster: &mut Cluster, random: &mut StdRng) {
    let mut victims = cluster.settle();
    if random.random() {
        victims.shuffle(random);
    }
    victims.truncate(random.random_range(1..=victims.len()));
    let old = fs::read(cluster.log(victims[0])).unwrap();
    thread::sleep(Duration::from_millis(random.random_range(50..200)));
    let (killed, frozen): (Vec<u32>, Vec<u32>) = victims.iter().partition(|_| random.random());
    frozen.iter().for_each(|&id| cluster.freeze(id));
    killed.iter().for_each(|&id| cluster.kill(id));
    match random.random_range(0..3) {
        0 if killed.contains(&victims[0]) => cluster.wipe(victims[0]),
        1 if killed.contains(&victims[0]) => fs::write(cluster.log(victims[0]), old).unwrap(),
        _ => {}
    }
    victims.shuffle(random);
    for id in victims {
        thread::sleep(Duration::from_millis(random.random_range(0..800)));
        if killed.contains(&id) { cluster.start(id) } else { cluster.thaw(id) }
    }
}

/// Competes with another server for every revision of one shard.
fn compete(watcher: &Watcher, run: u64, stop: &AtomicBool) {
    let mut entry = watcher.first_entry(ShardId(run as u32 / 2));
    while !stop.load(Ordering::Relaxed) {
        entry = watcher.swap(takeover(&entry, run));
    }
}

/// Every order must succeed, and be seen by the next read.
fn operate(control: &Control, name: &str, stop: &AtomicBool) -> Vec<Volume> {
    let mut created = Vec::new();
    while !stop.load(Ordering::Relaxed) {
        let volume = control.create_volume(name, 1).unwrap();
        assert_eq!(control.volume(name).unwrap(), volume);
        assert_eq!(control.delete_volume(&volume).unwrap(), volume);
        created.push(volume);
        thread::sleep(Duration::from_millis(10));
    }
    created
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn history_stays_single(coordinators: usize) {
    let mut cluster = Cluster::running(coordinators, 2);
    let shards = cluster.file.initial_map().unwrap().shards;
    let watcher =
        |run: usize| Watcher::of(shards[run / 2].home[0], &cluster.file, Interest::Everything);
    let watchers: Vec<_> = (0..6).map(watcher).collect();
    let (control, stop) = (&cluster.control.clone(), &AtomicBool::new(false));
    let created = thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        for (watcher, run) in watchers.iter().zip(0..) {
            scope.spawn(move || compete(watcher, run, stop));
        }
        let operators = ["a", "b"].map(|name| scope.spawn(move || operate(control, name, stop)));
        let mut random = StdRng::seed_from_u64(coordinators as u64);
        (0..rounds()).for_each(|_| one_round(&mut cluster, &mut random));
        drop(stopper);
        operators.map(|operator| operator.join().unwrap()).concat()
    });

    // An order that was lost or applied twice would show in the ids given out.
    let mut ids: Vec<_> = created.iter().map(|volume| volume.id.0).collect();
    ids.sort_unstable();
    assert!(ids.iter().copied().eq(1..=control.volumes().unwrap().last_id.0));

    let map = control.map().unwrap();
    let mut seen = BTreeMap::<_, ShardEntry>::new();
    for watcher in &watchers {
        eventually("every link to reach the last map", || (watcher.map() == map).then_some(()));
        for entry in watcher.updates().into_iter().flat_map(|update| update.shards) {
            assert_eq!(*seen.entry((entry.shard, entry.revision)).or_insert(entry), entry);
        }
    }
    assert!(!seen.is_empty() && !ids.is_empty());
    println!("{} revisions and {} volumes in {} rounds", seen.len(), ids.len(), rounds());
}

#[test]
fn three_coordinators_keep_one_history() {
    history_stays_single(3);
}

#[test]
fn five_coordinators_keep_one_history() {
    history_stays_single(5);
}

#[test]
fn the_leader_tells_how_far_a_follower_lags_that_does_not_answer() {
    let cluster = Cluster::running(3, 2);
    let follower = cluster.settle()[1];
    let lag = || cluster.control.coordinators()[follower as usize].lag;
    eventually("it has caught up", || lag().filter(|&it| it == 0));
    cluster.freeze(follower);
    ["a", "b", "c"].into_iter().for_each(|it| drop(cluster.control.create_volume(it, 1).unwrap()));
    eventually("it lags", || lag().filter(|&it| it >= 3));
    cluster.thaw(follower);
    eventually("it has caught up again", || lag().filter(|&it| it == 0));
}
