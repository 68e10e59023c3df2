//! Whatever rebuilds, moves or checks a volume's blocks does the same for its snapshots'.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use onecopy_client::{Error, Failure, Placement};
use onecopy_cluster::ClusterFile;
use onecopy_launch::Spec;
use onecopy_store::{Target, offsets_of};
use onecopy_wire::{BLOCK_SIZE, BlockAddr};

use crate::common::{TestCluster, eventually, fill, let_disks_note_their_commits, pattern, server};
use crate::{BLOCKS, expect, filled, listed, ready};

/// The slots in which a server has the block's bytes of round 0.
fn slots(cluster: &TestCluster, id: u32, block: u64) -> Vec<u64> {
    let (disk, page) =
        (fs::read(cluster.data_dir(server(id)).join("blocks")).unwrap(), pattern(block, 0));
    let found = (0..).step_by(BLOCK_SIZE).zip(disk.chunks(BLOCK_SIZE)).filter(|it| it.1 == page);
    found.map(|it| it.0).collect()
}

pub fn rot(cluster: &TestCluster, id: u32, block: u64) {
    let file =
        File::options().write(true).open(cluster.data_dir(server(id)).join("blocks")).unwrap();
    slots(cluster, id, block).into_iter().for_each(|at| file.write_all_at(b"?", at).unwrap());
    file.sync_all().unwrap();
}

/// Drains the third server, empties the others in turn, and restarts everything.
pub fn replace_every_disk(cluster: &mut TestCluster, while_away: impl Fn(u32)) {
    cluster.onecopy("drain 2").ok();
    cluster.settle();
    for id in 0..2 {
        cluster.kill(server(id));
        while_away(id);
        fs::remove_dir_all(cluster.data_dir(server(id))).unwrap();
        cluster.restart(server(id)).unwrap();
        cluster.settle();
    }
    cluster.assert_audit_is_clean();
    cluster.processes().into_iter().for_each(|role| cluster.kill(role));
    cluster.start_all().unwrap();
    cluster.settle();
}

#[test]
fn a_snapshot_outlasts_every_disk_that_it_was_taken_on() {
    let (mut cluster, db) = filled(3);
    cluster.onecopy("snapshot create db@a").ok();
    fill(&db, 0..128, 1, Placement::Uncached);
    replace_every_disk(&mut cluster, |id| {
        fill(&db, 128 + 32 * u64::from(id)..192, 2, Placement::Uncached)
    });
    expect(&cluster, "db@a", BLOCKS, 0);
    assert_eq!(listed(&cluster), [ready("db@a", 192)]);
}

#[test]
fn the_scrub_mends_a_kept_block_on_either_disk() {
    let mut cluster = TestCluster::start(2);
    let file = ClusterFile { scrub_period: Duration::from_secs(1), ..cluster.file().clone() };
    cluster.stop();
    cluster.set_file(file).unwrap();
    cluster.start_all().unwrap();
    cluster.settle();
    cluster.onecopy("volume create db --size 1MiB").ok();
    let db = cluster.client(0).volume("db").unwrap();
    fill(&db, 0..2, 0, Placement::Uncached);
    cluster.onecopy("snapshot create db@a").ok();
    fill(&db, 0..2, 1, Placement::Uncached);
    let_disks_note_their_commits();
    for id in 0..2 {
        rot(&cluster, id, id.into());
        eventually("the block is whole again", || !slots(&cluster, id, id.into()).is_empty());
    }
    expect(&cluster, "db@a", 0..2, 0);
}

#[test]
fn a_lost_block_can_be_overwritten_and_stays_lost_in_its_snapshot() {
    let (mut cluster, db) = filled(2);
    cluster.allow_error("");
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("snapshot create db@b").ok();
    let_disks_note_their_commits();
    (0..2).for_each(|id| rot(&cluster, id, 5));
    fill(&db, 0..8, 1, Placement::Uncached);
    cluster.onecopy("snapshot delete db@b --yes").ok();
    assert_eq!(listed(&cluster)[1].1, "deleted");
    expect(&cluster, "db@a", 6..256, 0);
    let lost = db.client().volume("db@a").unwrap().read(5);
    assert!(matches!(lost, Err(Error::Failed { cause: Failure::Corrupt, .. })), "{lost:?}");
    let says = |words| {
        String::from_utf8_lossy(&cluster.onecopy("lost-blocks").output().stdout).contains(words)
    };
    eventually("it is listed", || says("db@b has lost 1 block: 5"));
    cluster.onecopy("volume export --raw db@a -").fails("block 5 is damaged");
    cluster.onecopy("snapshot delete db@a --yes").ok();
    eventually("it is gone", || says("no block is known to be lost"));
    expect(&cluster, "db", 0..8, 1);
}

#[test]
fn kept_blocks_go_down_to_a_disk_tier_and_are_read_and_folded_there() {
    let spec = Spec {
        servers: Some(2),
        ram: Some(1 << 20),
        flash_cache: Some(1 << 20),
        ..Spec::default()
    };
    let cluster = TestCluster::with(&spec);
    cluster.onecopy("volume create db --size 8MiB").ok();
    let db = cluster.client(0).volume("db").unwrap();
    fill(&db, 0..1024, 0, Placement::Uncached);
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("snapshot create db@b").ok();
    fill(&db, 0..1024, 1, Placement::Uncached);
    let kept = db.client().volume("db@b").unwrap().id();
    let is_off_flash = |block| {
        let target = Target::Block(BlockAddr::new(kept, block));
        !offsets_of(cluster.data_dir(server(0)), target).is_ok_and(|found| !found.is_empty())
    };
    eventually("some have left flash", || (0..1024).step_by(64).any(is_off_flash));
    expect(&cluster, "db@b", 0..1024, 0);
    cluster.onecopy("snapshot delete db@b --yes").ok();
    expect(&cluster, "db@a", 0..1024, 0);
    assert_eq!(listed(&cluster), [ready("db@a", 1024)]);
}
