//! A rollback gives the whole snapshot, and nobody sees a part of it.

use std::process::Child;

use onecopy_client::{Access, EngineOptions, EngineVolume, Error, Failure, Placement};
use onecopy_cluster::Control;
use onecopy_inspect::Lister;
use onecopy_map_rules::{CloseFor, RewriteEdit, Seen};
use onecopy_store::damage_block;
use onecopy_wire::{BlockAddr, NodeId};

use crate::common::{
    PATIENCE, TestCluster, assert_holds, eventually, fill, let_disks_note_their_commits, pattern,
    server,
};
use crate::detour::Detour;
use crate::{BLOCKS, expect, filled, raw};

/// Kills a command once it has changed some of `db`'s 256 blocks. It reaches `cluster` by a link
/// on which all of them would take 20 s.
pub fn kill_half_way(cluster: &TestCluster, start: impl FnOnce(&Detour) -> Child) {
    let id = Control::new(cluster.file()).volume("db").unwrap().id;
    let list = || Lister::new(cluster.file(), PATIENCE).unwrap().list(id, BLOCKS).unwrap();
    let (before, detour) = (list(), Detour::new(cluster));
    detour.narrow(100_000);
    let mut command = start(&detour);
    eventually("it has written a block", || !before.is_same_as(&list()));
    command.kill().and_then(|()| command.wait()).unwrap();
    // What it has sent may yet arrive, and must then be refused.
    detour.narrow(u32::MAX);
}

#[test]
fn it_brings_back_the_size_and_the_holes_and_leaves_later_snapshots_and_increments_right() {
    let (cluster, db) = filled(2);
    let file = |name: &str| cluster.dir().join(name);
    cluster.onecopy("snapshot create db@a").ok();
    let first = raw(&cluster, "db");
    cluster.onecopy("volume resize db --size 1MiB --yes").ok();
    cluster.onecopy("snapshot create db@small").ok();
    cluster.onecopy("volume resize db --size 8MiB").ok();
    fill(&db, 100..600, 1, Placement::Keep);
    cluster.onecopy("snapshot create db@large").ok();
    let (small, large) = (raw(&cluster, "db@small"), raw(&cluster, "db"));
    cluster.onecopy("volume export db").arg(file("full")).ok();

    cluster.onecopy("snapshot rollback db@a").fails("--yes");
    for (name, image) in [("a", &first), ("small", &small), ("large", &large), ("a", &first)] {
        cluster.onecopy(&format!("snapshot rollback db@{name} --yes")).ok();
        assert!(raw(&cluster, "db") == *image, "{name}");
    }
    // It had these in its cache.
    assert_holds(&db.client().volume("db").unwrap(), BLOCKS, 0);
    cluster.onecopy("volume export db").arg(file("next")).arg("--since").arg(file("full")).ok();
    cluster.onecopy("volume import copy").arg(file("full")).arg(file("next")).ok();
    assert!(raw(&cluster, "copy") == first);
    cluster.assert_audit_is_clean();
}

#[test]
fn one_that_is_killed_bars_everyone_through_a_restart_until_it_is_run_again() {
    let (mut cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    fill(&db, BLOCKS, 1, Placement::Keep);
    let engine = EngineVolume::open(cluster.file(), "db", EngineOptions::default()).unwrap();
    let rollback = |cluster: &TestCluster| cluster.onecopy("snapshot rollback db@a --yes");
    rollback(&cluster).fails("attached");
    engine.detach().unwrap();

    kill_half_way(&cluster, |detour| rollback(&cluster).cluster(&detour.file).spawn());
    cluster.processes().into_iter().for_each(|role| cluster.kill(role));
    cluster.start_all().unwrap();
    cluster.settle();
    let db = db.client().volume("db").unwrap();
    for refused in [db.read(0).map(drop), db.write(0, &pattern(0, 2)).map(drop)] {
        assert!(
            matches!(refused, Err(Error::Failed { cause: Failure::Attached, .. })),
            "{refused:?}"
        );
    }
    let options = EngineOptions { access: Access::TakeOver, ..EngineOptions::default() };
    assert!(matches!(EngineVolume::open(cluster.file(), "db", options), Err(Error::Attached(_))));
    for line in [
        "volume detach db --take-over",
        "volume resize db --size 8MiB",
        "volume export db - --fuzzy",
        "snapshot create db@b",
        "snapshot delete db@a --yes",
    ] {
        cluster.onecopy(line).fails("closed until its rollback");
    }
    assert!(cluster.onecopy("status").ok().contains("rollback-unfinished"));
    rollback(&cluster).ok();
    assert_holds(&db.client().volume("db").unwrap(), BLOCKS, 0);
}

#[test]
fn a_block_that_the_snapshot_has_lost_is_lost_afterwards_too() {
    let (mut cluster, db) = filled(2);
    cluster.allow_error("");
    let id = cluster.onecopy("snapshot create db@a").json()[0]["id"].as_u64().unwrap();
    fill(&db, 0..8, 1, Placement::Uncached);
    let_disks_note_their_commits();
    let kept = BlockAddr::new(onecopy_wire::VolumeId(id as u32), 5);
    (0..2).for_each(|id| assert!(damage_block(cluster.data_dir(server(id)), kept).unwrap()));
    cluster.onecopy("snapshot rollback db@a --yes").fails("lost block 5");
    cluster.onecopy("read db 5").fails("checksum");
    expect(&cluster, "db", 6..256, 0);
}

#[test]
fn one_that_lacks_room_is_refused_while_the_volume_is_open() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    db.discard_range(BLOCKS).unwrap();
    crate::deletions::fill_disks(&cluster);
    cluster.onecopy("snapshot rollback db@a --yes").fails("too full for this");
    assert!(db.read(0).unwrap().iter().all(|&it| it == 0));
    cluster.onecopy("volume delete filler --yes").ok();
    let rollback = || cluster.onecopy("snapshot rollback db@a --yes").output();
    eventually("there is room", || rollback().status.success());
    expect(&cluster, "db", BLOCKS, 0);
}

#[test]
fn one_that_is_killed_before_it_has_a_goal_is_warned_of_and_a_detach_opens_the_volume() {
    let (cluster, _) = filled(2);
    let control = Control::new(cluster.file());
    let (volumes, record) = (control.volumes().unwrap(), control.volume("db").unwrap());
    let close = RewriteEdit::Close(CloseFor::Holding, Seen::of(&volumes, record.id));
    control.rewrite(&record, NodeId(1), close).unwrap();
    assert!(cluster.onecopy("status").ok().contains("rollback-unfinished"));
    cluster.onecopy("volume detach db").ok();
    expect(&cluster, "db", BLOCKS, 0);
}

#[test]
fn it_names_a_lost_block_that_it_has_not_written() {
    let (mut cluster, db) = filled(2);
    cluster.allow_error("");
    fill(&db, 300..301, 0, Placement::Uncached);
    cluster.onecopy("snapshot create db@b").ok();
    let_disks_note_their_commits();
    let addr = BlockAddr::new(db.id(), 300);
    (0..2).for_each(|id| assert!(damage_block(cluster.data_dir(server(id)), addr).unwrap()));
    cluster.onecopy("read db 300").fails("checksum");
    let lost = || onecopy_inspect::lost_blocks(cluster.file()).by_volume.remove(&addr.volume());
    eventually("it is listed", || lost().is_some());
    cluster.onecopy("snapshot rollback db@b --yes").fails("lost block 300");
}
