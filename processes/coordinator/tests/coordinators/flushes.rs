//! A coordinator whose disk can work on several flushes at once.

use std::time::Duration;
use std::{fs, thread};

use onecopy_cluster::messages::{FromWitness, MapMark, Purpose, ToWitness};
use onecopy_cluster::{Interest, Role};
use onecopy_net::Connection;
use onecopy_os::clock::now;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::notes::{Note, ShardNote};
use onecopy_wire::{ShardId, Version};

use crate::harness::{Cluster, Watcher, receive, takeover};

struct Primary {
    entry: ShardEntry,
    seen: MapMark,
    line: Connection,
}

impl Primary {
    fn beside_flushes_of(flush: Duration) -> (Cluster, Self) {
        let mut cluster = Cluster::new(1, 2);
        cluster.flush = flush;
        cluster.start(0);
        cluster.settle();
        let watcher = Watcher::new(&cluster.file, Interest::Everything);
        let entry = watcher.swap(takeover(&watcher.first_entry(ShardId(0)), 1));
        let credential = cluster.file.credential_of(Role::Server(entry.primary.unwrap().server));
        let line = cluster.connect(&credential.unwrap(), Purpose::Notes);
        (cluster, Self { entry, seen: watcher.link.mark(), line })
    }

    fn send(&self, step: u64) {
        let ShardEntry { shard, term, start, primary, .. } = self.entry;
        let shards = vec![ShardNote { shard, term, position: Some(Version(start.0 + step)) }];
        let note = Note { author: primary.unwrap(), epoch: self.seen.epoch, asked: now(), shards };
        self.line.send(&ToWitness::Note(self.seen, note)).unwrap();
    }

    /// The steps that the next answer witnesses.
    fn witnessed(&self) -> Vec<u64> {
        let promises = receive::<FromWitness>(&self.line).into_iter();
        promises.map(|it| it.shards[0].taken.position.unwrap().0 - self.entry.start.0).collect()
    }
}

/// With one flush at a time, all notes but the first would share the second.
#[test]
fn a_note_does_not_wait_for_the_flush_before() {
    let (_cluster, primary) = Primary::beside_flushes_of(Duration::from_millis(400));
    primary.send(1);
    assert_eq!(primary.witnessed(), [1]);
    for step in 2..=4 {
        primary.send(step);
        thread::sleep(Duration::from_millis(130));
    }
    assert_eq!([(); 3].map(|()| primary.witnessed().len()), [1; 3]);
}

/// The file turns many times meanwhile, each time with a flush that must be alone.
#[test]
fn every_note_is_witnessed_in_full_and_is_in_the_file_after_a_kill() {
    const NOTES: u64 = 2000;
    let (mut cluster, primary) = Primary::beside_flushes_of(Duration::from_millis(1));
    let mut witnessed = Vec::new();
    for step in 1..=NOTES {
        primary.send(step);
        thread::sleep(Duration::from_micros(200));
    }
    while witnessed.len() < NOTES as usize {
        witnessed.extend(primary.witnessed());
    }
    cluster.kill(0);
    witnessed.sort_unstable();
    assert_eq!(witnessed, Vec::from_iter(1..=NOTES));
    fs::remove_dir_all(cluster.file.credentials.join("state")).unwrap();
    cluster.start(0);
    let floor = cluster.control.witnessed_map().unwrap().shards[0].floor;
    assert_eq!(floor.0 - primary.entry.start.0, NOTES);
}
