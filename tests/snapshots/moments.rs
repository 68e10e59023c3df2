//! Snapshots are of one moment, across shards and volumes, whatever happens meanwhile.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use onecopy_chaos::Cli;
use onecopy_chaos::mixed::Chain;
use onecopy_cluster::Control;

use crate::common::{StopOnDrop, TestCluster, eventually, server};
use crate::{BLOCKS, expect, filled, listed, ready};

/// Takes a pair of snapshots after each call of `before`, under writes, and then reads them all.
fn take_under_writes(count: u64, mut before: impl FnMut(&mut TestCluster, u64)) {
    let mut cluster = TestCluster::like_init(3);
    let cli = Cli { binary: cluster.binary().into(), file: cluster.file_path().into() };
    let (chain, stop) = (Chain::new(&cli).unwrap(), AtomicBool::new(false));
    let bounds = thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(SeqCst) {
                chain.write().unwrap()
            }
        });
        Vec::from_iter((0..count).map(|turn| {
            let earlier = chain.written();
            eventually("the writer goes on", || chain.written() > earlier + 20);
            before(&mut cluster, turn);
            let least = chain.written();
            cluster.onecopy(&format!("snapshot create chain-a@{turn} chain-b@{turn}")).ok();
            least..=chain.written() + 1
        }))
    });
    for (turn, bounds) in bounds.iter().enumerate() {
        let last = Chain::moment_of(chain.client(), &turn.to_string()).unwrap().unwrap();
        assert!(bounds.contains(&last), "{last} is not in {bounds:?}");
    }
    assert!(listed(&cluster).iter().all(|it| it.1 == "ready"), "{:?}", listed(&cluster));
}

#[test]
fn snapshots_of_two_volumes_under_writes_have_exactly_the_writes_up_to_one_moment() {
    take_under_writes(20, |_, _| {});
}

#[test]
fn so_have_those_that_are_begun_as_a_server_dies_or_hangs() {
    take_under_writes(4, |cluster, turn| match turn {
        0 => cluster.kill(server(0)),
        1 => cluster.restart(server(0)).unwrap(),
        2 => {
            cluster.settle();
            cluster.freeze(server(1)).unwrap();
        }
        _ => cluster.thaw(server(1)).unwrap(),
    });
}

#[test]
fn commands_for_one_volume_take_turns() {
    let (cluster, _) = filled(2);
    let commands = (0..6).map(|it| cluster.onecopy(&format!("snapshot create db@{it}")));
    thread::scope(|scope| commands.for_each(|it| drop(scope.spawn(move || it.ok()))));
    (0..6).for_each(|it| expect(&cluster, &format!("db@{it}"), BLOCKS, 0));
    assert_eq!(listed(&cluster).len(), 6);
}

#[test]
fn a_snapshot_whose_command_was_killed_is_never_read_and_gives_way_to_the_next() {
    let (cluster, _) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    let control = Control::new(cluster.file());
    control.begin_snapshots(&[(control.volume("db").unwrap(), "b".into())]).unwrap();
    assert_eq!(listed(&cluster)[1].1, "unfinished");
    cluster.onecopy("read db@b 0").fails("there is no snapshot");
    cluster.onecopy("snapshot create db@b").ok();
    assert_eq!(listed(&cluster), [ready("db@a", 0), ready("db@b", 0)]);
}
