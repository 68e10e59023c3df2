//! Both servers stop at once under writes, and disks have spoiled what they last wrote.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use onecopy_client::{Client, Error, Failure, Options, Placement};
use onecopy_launch::Spec;
use onecopy_store::{Store, Target, damage_blocks, offsets_of};
use onecopy_wire::BlockAddr;

use crate::common::{TestCluster, assert_holds, eventually, pattern, scratch, server};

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
        damage_blocks(cluster.data_dir(server(spoiled)), |_| true).unwrap();
        (0..2).for_each(|id| cluster.restart(server(id)).unwrap());
        let volume = cluster.client(0).volume("db").unwrap();
        for (block, round) in (0..).zip(saved) {
            let page = volume.read(block).unwrap();
            assert!((round..=round + 1).any(|it| page[..] == pattern(block, it)), "block {block}");
        }
    }
}

/// Writes a block, and returns what each disk held between its flush and its seal, with that block
/// spoiled. `None` if the moment was missed.
fn spoil_between_flush_and_seal(cluster: &TestCluster, block: u64) -> Option<[Vec<u8>; 2]> {
    let volume = cluster.client(0).volume("db").unwrap();
    let (addr, servers) = (BlockAddr::new(volume.id(), block), [server(0), server(1)]);
    let has_block = |role| {
        offsets_of(cluster.data_dir(role), Target::Block(addr)).is_ok_and(|it| !it.is_empty())
    };
    let disks = thread::scope(|scope| {
        scope.spawn(|| volume.write_with(block, &pattern(block, 0), Placement::Uncached).unwrap());
        eventually("both disks have it", || servers.into_iter().all(has_block));
        cluster.freeze_together(servers).unwrap();
        let disks = servers.map(|it| fs::read(cluster.data_dir(it).join("blocks")).unwrap());
        servers.into_iter().for_each(|it| cluster.thaw(it).unwrap());
        disks
    });
    let [first, second] = disks.map(|disk| {
        let dir = scratch();
        fs::write(dir.path().join("blocks"), disk).unwrap();
        damage_blocks(dir.path(), |it| it == addr).unwrap();
        let looks_torn = !Store::commits_in_doubt(dir.path()).unwrap().is_empty();
        looks_torn.then(|| fs::read(dir.path().join("blocks")).unwrap())
    });
    Some([first?, second?])
}

/// Without that commit both disks would be behind the floor, and the whole shard would stop.
#[test]
fn a_witnessed_commit_that_looks_torn_on_both_disks_costs_only_its_block_even_after_a_survey() {
    let sync_latency = Some(Duration::from_millis(60));
    let spec = Spec { servers: Some(2), ram: Some(16 << 20), sync_latency, ..Spec::default() };
    let mut cluster = TestCluster::with(&spec);
    cluster.onecopy("volume create db --size 8MiB").ok();
    cluster.client(0).volume("db").unwrap().write(0, &pattern(0, 0)).unwrap();
    let mut tries = (1..16).map(|it| Some((it, spoil_between_flush_and_seal(&cluster, it)?)));
    let (spoiled, disks) = tries.find_map(|it| it).expect("no copy was taken before its seal");
    cluster.freeze_together([server(0), server(1)]).unwrap();
    for (id, disk) in (0..).zip(disks) {
        cluster.kill(server(id));
        let data = cluster.data_dir(server(id));
        fs::write(data.join("blocks"), disk).unwrap();
        let survey = cluster.onecopy(&format!("restore survey --server {id} --data")).arg(data);
        survey.arg("--out").arg(data.with_extension("survey")).ok();
    }
    (0..2).for_each(|id| cluster.restart(server(id)).unwrap());
    let volume = cluster.client(0).volume("db").unwrap();
    assert_holds(&volume, 0..spoiled, 0);
    let read = volume.read(spoiled).map(drop);
    assert!(matches!(read, Err(Error::Failed { cause: Failure::Corrupt, .. })), "{read:?}");
    volume.write(spoiled, &pattern(spoiled, 1)).unwrap();
    assert_holds(&volume, spoiled..spoiled + 1, 1);
}
