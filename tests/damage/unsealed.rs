//! Both servers stop at once under writes, and disks have spoiled what they last wrote.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Error, Failure, Options, Placement};
use onecopy_launch::Spec;
use onecopy_store::{Store, Target, damage_blocks, offsets_of};
use onecopy_wire::{BLOCK_SIZE, BlockAddr};

use crate::common::{TestCluster, assert_holds, eventually, fill, pattern, server};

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

/// Spoils a block, and gives the heads after its commit back what they held `before` it.
fn spoil_and_unseal(data: &Path, addr: BlockAddr, before: &[u8]) {
    assert_eq!(damage_blocks(data, |it| it == addr).unwrap(), 1);
    let file = File::options().write(true).open(data.join("blocks")).unwrap();
    eventually("its commit looks torn", || {
        let looks_torn = !Store::commits_in_doubt(data).unwrap().is_empty();
        for at in offsets_of(data, Target::Head(0)).unwrap().into_iter().filter(|_| !looks_torn) {
            file.write_all_at(&before[at as usize..][..BLOCK_SIZE], at).unwrap();
        }
        looks_torn
    });
}

/// Without that commit both disks would be behind the floor, and the whole shard would stop.
#[test]
fn a_witnessed_commit_that_looks_torn_on_both_disks_costs_only_its_block_even_after_a_survey() {
    let (mut cluster, servers) = (TestCluster::start(2), [server(0), server(1)]);
    cluster.onecopy("volume create db --size 8MiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1, 0, Placement::Uncached);
    let before = servers.map(|it| fs::read(cluster.data_dir(it).join("blocks")).unwrap());
    fill(&volume, 1..2, 0, Placement::Uncached);
    cluster.freeze_together(servers).unwrap();
    for (id, before) in (0..).zip(before) {
        cluster.kill(server(id));
        let data = cluster.data_dir(server(id));
        spoil_and_unseal(data, BlockAddr::new(volume.id(), 1), &before);
        let survey = cluster.onecopy(&format!("restore survey --server {id} --data")).arg(data);
        survey.arg("--out").arg(data.with_extension("survey")).ok();
    }
    servers.into_iter().for_each(|it| cluster.restart(it).unwrap());
    assert_holds(&volume, 0..1, 0);
    let read = volume.read(1).map(drop);
    assert!(matches!(read, Err(Error::Failed { cause: Failure::Corrupt, .. })), "{read:?}");
    fill(&volume, 1..2, 1, Placement::Uncached);
    assert_holds(&volume, 1..2, 1);
}
