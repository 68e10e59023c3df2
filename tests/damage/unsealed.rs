//! Both servers stop at once under writes, and one disk has spoiled what it last wrote.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Options, Placement};
use onecopy_launch::Spec;

use crate::common::{TestCluster, eventually, pattern, server};

/// Each has a block. Fewer than make a disk suspect.
const WRITERS: usize = 6;

/// The last round of each block that was acknowledged. No node is left that has seen it.
fn kill_under_writes(cluster: &mut TestCluster) -> [u32; WRITERS] {
    let options = Options { cache: 0, timeout: Duration::from_secs(3), ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
    let saved = <[AtomicU32; WRITERS]>::default();
    let write =
        |block, round| volume.write_with(block, &pattern(block, round), Placement::Uncached);
    thread::scope(|scope| {
        for (block, saved) in (0..).zip(&saved) {
            let rounds = (1..).take_while(move |&round| write(block, round).is_ok());
            scope.spawn(move || rounds.for_each(|round| saved.store(round, Relaxed)));
        }
        eventually("all write", || saved.iter().all(|it| it.load(Relaxed) > 20));
        cluster.freeze_together([server(0), server(1)]).unwrap();
        (0..2).for_each(|id| cluster.kill(server(id)));
    });
    saved.map(AtomicU32::into_inner)
}

#[test]
fn a_disk_that_drops_its_last_commit_costs_no_acknowledged_write() {
    for (spoiled, flash_cache) in [(0, None), (1, Some(1 << 20))] {
        let spec = Spec { servers: Some(2), ram: Some(16 << 20), flash_cache, ..Spec::default() };
        let mut cluster = TestCluster::with(&spec);
        cluster.onecopy("volume create db --size 8MiB").ok();
        let saved = kill_under_writes(&mut cluster);
        onecopy_store::damage_blocks(cluster.data_dir(server(spoiled)), |_| true).unwrap();
        (0..2).for_each(|id| cluster.restart(server(id)).unwrap());
        let volume = cluster.client(0).volume("db").unwrap();
        for (block, round) in (0..).zip(saved) {
            let page = volume.read(block).unwrap();
            assert!((round..=round + 1).any(|it| page[..] == pattern(block, it)), "block {block}");
        }
    }
}
