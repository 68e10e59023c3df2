//! A promotion when the replica's own cluster is in trouble too.

use onecopy_client::Placement;
use onecopy_cluster::Control;
use onecopy_inspect::{Lister, status};
use onecopy_store::damage_block;
use onecopy_wire::{BlockAddr, VolumeId};

use crate::common::{
    PATIENCE, TestCluster, eventually, fill, let_disks_note_their_commits, pattern, server,
};
use crate::deletions::fill_disks;
use crate::replicas::{replicate, sent};
use crate::rollbacks::kill_half_way;
use crate::{BLOCKS, expect, filled, listed, raw};

/// The replica's last whole moment has round 0. Gives the source, the replica's cluster, and that moment.
fn replicated() -> (TestCluster, TestCluster, Vec<u8>) {
    let ((a, _), b) = (filled(2), TestCluster::start(2));
    replicate(&a, &b).ok();
    let whole = raw(&a, "db");
    (a, b, whole)
}

/// Overwrites the source, and kills the round that sends that.
fn cut_a_round_off(a: &TestCluster, b: &TestCluster) {
    fill(&a.client(0).volume("db").unwrap(), BLOCKS, 1, Placement::Uncached);
    kill_half_way(b, |detour| a.onecopy("volume replicate db --to").arg(&detour.file).spawn());
}

fn id_of(cluster: &TestCluster) -> VolumeId {
    Control::new(cluster.file()).volume("db").unwrap().id
}

/// A block that the moment has had to keep.
fn kept_block(cluster: &TestCluster) -> BlockAddr {
    let volumes = Control::new(cluster.file()).volumes().unwrap();
    let moment = volumes.closure(id_of(cluster)).unwrap().snapshot.unwrap();
    let kept = Lister::new(cluster.file(), PATIENCE).unwrap().list(moment, BLOCKS).unwrap();
    BlockAddr::new(moment, kept.with_data.min().unwrap())
}

/// Server 0 is gone for good, and server 1 comes back with what it had when it was killed.
fn accept_loss(cluster: &mut TestCluster) {
    cluster.kill(server(0));
    cluster.restart(server(1)).unwrap();
    let declare = || cluster.onecopy("declare-lost 0 --accept-data-loss --yes").output();
    eventually("the loss is accepted", || declare().status.success());
    eventually("it serves", || status(cluster.file()).shards.not_serving.is_empty());
}

#[test]
fn a_round_that_shrinks_beside_a_dead_server_bars_no_promotion() {
    let (a, mut b, whole) = replicated();
    b.kill(server(1));
    a.onecopy("volume resize db --size 1MiB --yes").ok();
    replicate(&a, &b).ok();
    a.onecopy("volume resize db --size 4MiB").ok();
    replicate(&a, &b).fails("cannot grow until");
    b.onecopy("volume promote db").ok();
    assert!(raw(&b, "db") == whole[..1 << 20]);
    b.restart(server(1)).unwrap();
    b.settle();
    b.onecopy("volume resize db --size 4MiB").ok();
    assert!(raw(&b, "db") == raw(&a, "db"));
}

#[test]
fn it_gives_up_no_block_that_an_absent_server_has() {
    let (a, mut b, whole) = replicated();
    b.allow_error("");
    cut_a_round_off(&a, &b);
    let kept = kept_block(&b);
    let_disks_note_their_commits();
    b.kill(server(1));
    assert!(damage_block(b.data_dir(server(0)), kept).unwrap());
    let refused = b.onecopy("volume promote db").output();
    b.restart(server(1)).unwrap();
    b.clear_and_settle();
    crate::common::assert_fails(&refused, "declare-lost");
    b.onecopy("volume promote db").ok();
    assert!(raw(&b, "db") == whole);
}

#[test]
fn a_salvage_gives_such_a_block_up_but_keeps_the_moment_that_has_it() {
    let (a, mut b, whole) = replicated();
    b.allow_error("");
    cut_a_round_off(&a, &b);
    let kept = kept_block(&b);
    let_disks_note_their_commits();
    b.kill(server(1));
    assert!(damage_block(b.data_dir(server(0)), kept).unwrap());
    b.onecopy("volume promote db --salvage").fails(&format!("lost block {}", kept.block()));
    b.restart(server(1)).unwrap();
    let export = || b.onecopy(&format!("volume export --raw {} -", listed(&b)[0].0)).output();
    eventually("the moment is whole", || export().stdout == whole);
}

#[test]
fn it_opens_without_a_block_that_is_lost_for_good_and_keeps_the_moment() {
    let (a, mut b, _) = replicated();
    b.allow_error("");
    cut_a_round_off(&a, &b);
    let kept = kept_block(&b);
    let_disks_note_their_commits();
    (0..2).for_each(|id| assert!(damage_block(b.data_dir(server(id)), kept).unwrap()));
    b.onecopy("volume promote db").fails(&format!("lost block {}", kept.block()));
    assert!(listed(&b)[0].0.starts_with("db@promoted-"));
    b.onecopy(&format!("read db {}", kept.block())).fails("checksum");
    expect(&b, "db", 0..kept.block(), 0);
    expect(&b, "db", kept.block() + 1..BLOCKS.end, 0);
}

#[test]
fn a_round_mends_what_the_replica_has_lost_and_a_promotion_names_what_none_has_mended() {
    let (a, mut b, _) = replicated();
    b.allow_error("");
    let lose = |block| {
        let_disks_note_their_commits();
        let addr = BlockAddr::new(id_of(&b), block);
        (0..2).for_each(|id| assert!(damage_block(b.data_dir(server(id)), addr).unwrap()));
        b.onecopy(&format!("read {} {block}", listed(&b)[0].0)).fails("checksum");
        let lost = || onecopy_inspect::lost_blocks(b.file()).by_volume.remove(&addr.volume());
        eventually("it is listed", || lost().is_some_and(|it| it.contains(block)));
    };
    lose(5);
    assert_eq!(sent(&a, &b), 1);
    lose(255);
    b.onecopy("volume promote db").fails("lost block 255");
    expect(&b, "db", 0..255, 0);
}

#[test]
fn after_a_loss_only_a_salvage_opens_it_and_the_way_back_keeps_what_the_source_had() {
    let (a, mut b, whole) = replicated();
    cut_a_round_off(&a, &b);
    let_disks_note_their_commits();
    b.kill(server(1));
    b.onecopy("volume create other --size 4MiB").ok();
    fill(&b.client(0).volume("other").unwrap(), 0..512, 0, Placement::Uncached);
    accept_loss(&mut b);
    b.onecopy("volume promote db").fails("--salvage");
    b.onecopy("volume promote db --salvage").fails("is open, but");
    assert!(raw(&b, "db") == whole);

    let diverged = raw(&a, "db");
    replicate(&b, &a).fails("any amount of writes");
    replicate(&b, &a).arg("--yes").ok();
    a.onecopy("volume promote db").ok();
    assert!(raw(&a, "db") == whole && raw(&a, &listed(&a)[0].0) == diverged);
}

#[test]
fn a_round_makes_up_for_a_loss_that_took_the_replicas_last_moment() {
    let (a, mut b, _) = replicated();
    let_disks_note_their_commits();
    b.kill(server(1));
    let db = a.client(0).volume("db").unwrap();
    fill(&db, 128..512, 1, Placement::Uncached);
    db.discard_range(0..128).unwrap();
    replicate(&a, &b).ok();
    accept_loss(&mut b);
    b.onecopy("volume promote db").fails("--salvage");
    replicate(&a, &b).ok();
    b.onecopy("volume promote db").ok();
    assert!(raw(&b, "db") == raw(&a, "db"));
}

#[test]
fn it_frees_the_room_that_a_round_has_filled() {
    let ((a, db), b) = (filled(2), TestCluster::start(2));
    a.onecopy("volume resize db --size 32MiB").ok();
    replicate(&a, &b).ok();
    let whole = raw(&a, "db");
    fill_disks(&b);
    let filler = b.client(0).volume("filler").unwrap();
    filler.discard_range(0..2048).unwrap();
    eventually("there is room", || filler.write(0, &pattern(0, 0)).is_ok());
    fill(&db, 0..4096, 1, Placement::Uncached);
    (0..2).for_each(|_| _ = replicate(&a, &b).fails("full"));
    b.onecopy("volume promote db").ok();
    assert!(raw(&b, "db") == whole);
}
