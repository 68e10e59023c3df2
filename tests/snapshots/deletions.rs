//! Snapshots are deleted in any order, also on a full disk, and leave nothing behind.

use onecopy_client::{Error, Failure, Placement, Volume};
use onecopy_cluster::Control;
use onecopy_map_rules::SnapshotEdit;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::common::{TestCluster, eventually, fill, pattern, server};
use crate::{BLOCKS, expect, filled, listed, ready};

#[test]
fn no_order_of_deletions_changes_another_snapshot() {
    let (cluster, db) = filled(3);
    let contents =
        |it: &Volume| Vec::from_iter(it.read_many(0..512).unwrap().iter().map(|it| it.to_vec()));
    for order in [[1, 2, 3, 0], [3, 2, 1, 0], [2, 0, 3, 1]] {
        let mut kept = Vec::from_iter((0..4).map(|turn: u64| {
            let name = format!("db@{turn}");
            cluster.onecopy(&format!("snapshot create {name}")).ok();
            let before = contents(&db);
            fill(&db, 90 * turn..90 * turn + 150, turn as u32 + order[0], Placement::Evict);
            db.discard_range(60 * turn..60 * turn + 20).unwrap();
            Some((name, before))
        }));
        for turn in order {
            let (name, _) = kept[turn as usize].take().unwrap();
            cluster.onecopy(&format!("snapshot delete {name} --yes")).ok();
            for (name, before) in kept.iter().flatten() {
                assert!(
                    contents(&db.client().volume(name).unwrap()) == *before,
                    "{name} in {order:?}"
                );
            }
        }
        assert_eq!(listed(&cluster), []);
    }
}

#[test]
fn snapshots_that_come_and_go_after_an_old_one_leave_no_chain_and_no_space() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@old").ok();
    for round in 1..=16 {
        cluster.onecopy("snapshot create db@hourly").ok();
        fill(&db, 0..16 * round, round as u32, Placement::Uncached);
        cluster.onecopy("snapshot delete db@hourly --yes").ok();
    }
    assert_eq!(listed(&cluster), [ready("db@old", 256)]);
    expect(&cluster, "db@old", BLOCKS, 0);
}

#[test]
fn an_interrupted_deletion_shows_what_is_left_and_is_finished_through_a_failover() {
    let (mut cluster, db) = filled(3);
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("snapshot create db@b").ok();
    fill(&db, BLOCKS, 1, Placement::Uncached);
    let (control, id) = (Control::new(cluster.file()), db.client().volume("db@b").unwrap().id());
    control.edit_snapshots(&control.volume("db").unwrap(), SnapshotEdit::Delete(id)).unwrap();
    assert_eq!(listed(&cluster), [ready("db@a", 0), ("db@b".into(), "deleted".into(), Some(256))]);
    expect(&cluster, "db@a", BLOCKS, 0);
    cluster.kill(server(0));
    cluster.onecopy("snapshot delete db@b").ok();
    assert_eq!(listed(&cluster), [ready("db@a", 256)]);
    expect(&cluster, "db@a", BLOCKS, 0);
}

/// Writes new blocks of another volume until not one more fits.
pub fn fill_disks(cluster: &TestCluster) {
    cluster.onecopy("volume create filler --size 1GiB").ok();
    for id in 0..2 {
        let pid = Pid::from_raw(cluster.pid(server(id)).unwrap() as i32);
        prlimit(pid, Resource::Fsize, Rlimit { current: Some(64 << 20), maximum: None }).unwrap();
    }
    let (filler, bytes) = (cluster.client(0).volume("filler").unwrap(), pattern(0, 0));
    let (mut next, mut refusals) = (0, 0);
    // A disk is full for a moment while it waits for a commit to free some space.
    eventually("the disks stay full", || {
        let burst = if refusals == 0 { 128 } else { 1 };
        while filler
            .write_many((next..next + burst).map(|it| (it, &bytes[..])), Placement::Uncached)
            .is_ok()
        {
            (next, refusals) = (next + burst, 0);
        }
        refusals += 1;
        refusals > 20
    });
}

#[test]
fn a_full_disk_refuses_what_would_need_a_keep_and_a_deletion_makes_room() {
    let (mut cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    fill(&db, 0..200, 1, Placement::Uncached);
    cluster.onecopy("snapshot create db@b").ok();
    fill(&db, 0..250, 2, Placement::Uncached);
    cluster.onecopy("snapshot create db@c").ok();
    fill_disks(&cluster);

    let refused = db.write(255, &pattern(255, 3));
    assert!(matches!(refused, Err(Error::Failed { cause: Failure::DiskFull, .. })), "{refused:?}");
    let refused = db.discard(255).unwrap_err().to_string();
    assert!(refused.contains("`onecopy snapshot delete db@a`"), "{refused}");

    // The oldest needs 50 of its blocks, for which only the other 200 can make room.
    cluster.onecopy("snapshot delete db@b --yes").ok();
    assert_eq!(listed(&cluster), [ready("db@a", 250), ready("db@c", 0)]);
    eventually("there is room", || db.discard(255).is_ok());
    expect(&cluster, "db@a", BLOCKS, 0);
    expect(&cluster, "db@c", 250..256, 0);
    cluster.onecopy("volume delete filler --yes").ok();
    cluster.settle();
}

#[test]
fn a_deletion_that_can_free_nothing_on_a_full_disk_ends_and_is_finished_later() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("snapshot create db@b").ok();
    fill(&db, BLOCKS, 1, Placement::Uncached);
    fill_disks(&cluster);
    cluster.onecopy("snapshot delete db@b --yes").ok();
    cluster.onecopy("read db@b 0").fails("there is no snapshot");
    expect(&cluster, "db@a", BLOCKS, 0);
    cluster.onecopy("snapshot delete db@a --yes").ok();
    assert_eq!(listed(&cluster), []);
    eventually("there is room", || db.write(0, &pattern(0, 2)).is_ok());
}
