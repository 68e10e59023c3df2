//! Shards that move while one of their disks is damaged, or one of their servers dead.

use crate::common::{eventually, logs, pattern, server};
use crate::{BLOCKS, add, assert_whole, filled, rot, start};

#[test]
fn draining_the_healthy_server_loses_nothing_that_the_other_has_damaged() {
    let mut cluster = filled(3);
    assert!(rot(&cluster, 0, BLOCKS) > 100);
    cluster.onecopy("drain 1 --wait").fails("the disk of server 0 is suspect");
    cluster.clear_and_settle();
    cluster.onecopy("drain 1 --wait").ok();
    cluster.kill(server(1));
    cluster.settle();
    cluster.kill(server(0));
    assert_whole(&cluster);
}

#[test]
fn adding_a_server_loses_nothing_that_another_has_damaged() {
    let mut cluster = filled(2);
    assert_eq!(rot(&cluster, 0, BLOCKS), BLOCKS.count());
    let (id, _port) = add(&cluster, "");
    let _added = start(&cluster, id);
    cluster.clear_and_settle();
    assert_whole(&cluster);
}

#[test]
fn a_server_that_was_replaced_while_away_returns_the_blocks_that_only_it_has() {
    let mut cluster = filled(2);
    cluster.kill(server(1));
    rot(&cluster, 0, BLOCKS.step_by(3));
    let (id, _port) = add(&cluster, "--replaces 1");
    let _added = start(&cluster, id);
    eventually("it is replaced", || {
        cluster.onecopy("status").json()["shards"]["unprotected"][0].is_null()
    });
    cluster.restart(server(1)).unwrap();
    cluster.clear_and_settle();
    let freed = |line: &&str| line.starts_with("server-1") && line.contains("freed the space");
    eventually("it is empty", || logs(cluster.dir()).lines().filter(freed).count() >= 16);
    cluster.kill(server(1));
    cluster.kill(server(0));
    assert_whole(&cluster);
}

#[test]
fn a_block_that_is_lost_on_both_disks_holds_up_no_drain() {
    let cluster = filled(2);
    assert_eq!([0, 1].map(|id| rot(&cluster, id, [7])), [1, 1]);
    let (id, _port) = add(&cluster, "--replaces 1");
    let _added = start(&cluster, id);
    cluster.onecopy("drain 1 --wait").fails("may be needed for lost blocks");
    let volume = cluster.client(0).volume("db").unwrap();
    assert_eq!(Vec::from_iter(BLOCKS.filter(|&block| volume.read(block).is_err())), [7]);
    volume.write(7, &pattern(7, 0)).unwrap();
    let is_drained = || cluster.onecopy("drain 1 --wait").output().status.success();
    eventually("it is needed no more", is_drained);
}

#[test]
fn replacing_a_server_that_died_in_a_move_mirrors_its_shards_at_once() {
    let mut cluster = filled(3);
    // Its moves last until it starts.
    let (first, _port) = add(&cluster, "");
    cluster.kill(server(0));
    eventually("it has failed over", || cluster.onecopy("status").json()["verdict"] == "degraded");
    let (second, _port) = add(&cluster, "--replaces 0");
    let _added = [first, second].map(|id| start(&cluster, id));
    cluster.settle();
    cluster.kill(server(1));
    assert_whole(&cluster);
}
