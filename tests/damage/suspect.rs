//! A disk that has failed eight reads is no copy until it is replaced or cleared.

use std::fs;

use onecopy_cluster::Control;
use onecopy_inspect::status;
use onecopy_wire::ServerId;

use crate::common::{TestCluster, assert_holds, eventually, server};
use crate::{BLOCKS, add, assert_whole, filled, rot, start};

/// Returns once server 0 has been read, and repaired.
fn with_suspect(servers: u32) -> TestCluster {
    let cluster = filled(servers);
    rot(&cluster, 0, BLOCKS.step_by(2));
    assert_whole(&cluster);
    await_suspect(&cluster);
    cluster
}

fn await_suspect(cluster: &TestCluster) {
    eventually("it is suspect, and has been read", || {
        let status = status(cluster.file());
        let is_whole = status.damage.rereading.is_empty() && status.damage.damaged_copies == 0;
        status.damage.suspect_disks == [ServerId(0)]
            && is_whole
            && status.shards.unprotected.is_empty()
    });
}

#[test]
fn a_disk_stays_suspect_through_restarts_until_it_is_cleared() {
    let mut cluster = with_suspect(2);
    cluster.restart(server(0)).unwrap();
    await_suspect(&cluster);
    cluster.terminate(server(0)).unwrap();
    cluster.onecopy("clear-suspect 0").fails("cannot clear server 0");
    cluster.restart(server(0)).unwrap();
    await_suspect(&cluster);
    let shown = cluster.onecopy("status --wait 0").fails("not healthy");
    assert!(shown.starts_with("DEGRADED: the disk of server 0 is suspect"), "{shown}");
    assert!(shown.contains("disk-suspect: server 0") && shown.contains("clear-suspect"), "{shown}");
    cluster.onecopy("ok-to-stop 1").fails("do not stop");

    assert_eq!(cluster.onecopy("clear-suspect 1").json()["cleared"], false);
    assert_eq!(cluster.onecopy("clear-suspect 0").json()["cleared"], true);
    cluster.terminate(server(0)).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    cluster.onecopy("ok-to-stop 1").ok();
}

#[test]
fn declare_lost_calls_no_shard_whole_that_would_rest_on_a_suspect_disk() {
    let cluster = with_suspect(2);
    let unproven =
        |id| cluster.onecopy(&format!("declare-lost {id} --dry-run")).json()["unproven"].take();
    assert_eq!([0, 1].map(|id| unproven(id).as_array().unwrap().len()), [0, 16]);
    let said = cluster.onecopy("declare-lost 1 --dry-run").ok();
    assert!(said.starts_with("0 shards go on") && said.contains("suspect disk"), "{said}");
}

#[test]
fn nor_one_whose_suspect_mirror_was_dropped_and_missed_no_write() {
    let mut cluster = with_suspect(2);
    let control = Control::new(cluster.file());
    cluster.kill(server(0));
    eventually("it is dropped", || {
        control.map().unwrap().shards.iter().all(|it| it.mirror.is_none())
    });
    cluster.kill(server(1));
    cluster.restart(server(0)).unwrap();
    eventually("it answers", || status(cluster.file()).damage.suspect_disks == [ServerId(0)]);
    let report = cluster.onecopy("declare-lost 1 --dry-run").json();
    assert!(
        !report["survived"][0].is_null() && report["unproven"] == report["survived"],
        "{report}"
    );
}

#[test]
fn failed_reads_add_up_across_restarts() {
    let mut cluster = filled(2);
    rot(&cluster, 0, 0..7);
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    assert_holds(&cluster.client(0).volume("db").unwrap(), 0..7, 0);
    rot(&cluster, 0, [7]);
    cluster.restart(server(0)).unwrap();
    await_suspect(&cluster);
}

#[test]
fn one_of_two_servers_is_sound_again_on_a_new_disk() {
    let mut cluster = with_suspect(2);
    cluster.onecopy("ok-to-stop 0").ok();
    cluster.terminate(server(0)).unwrap();
    fs::remove_dir_all(cluster.data_dir(server(0))).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    cluster.kill(server(1));
    assert_whole(&cluster);
}

#[test]
fn a_suspect_disk_is_drained_and_gets_shards_again_once_it_is_cleared() {
    let mut cluster = with_suspect(3);
    let control = Control::new(cluster.file());
    let is_used = || control.map().unwrap().shards.iter().any(|it| it.may_be_on(ServerId(0)));
    eventually("it is empty", || !is_used());
    cluster.settle();
    assert!(cluster.onecopy("status").ok().contains("disk-suspect: server 0"));
    cluster.onecopy("ok-to-stop 0 1").ok();
    cluster.onecopy("clear-suspect 0").ok();
    eventually("it is given shards", is_used);
    cluster.settle();
    cluster.kill(server(1));
    assert_whole(&cluster);
}

#[test]
fn the_drain_of_a_suspect_disks_partner_does_not_end_until_that_is_replaced_too() {
    let mut cluster = with_suspect(2);
    let (first, _port) = add(&cluster, "--replaces 1");
    let _first = start(&cluster, first);
    cluster.onecopy("drain 1 --wait").fails("the disk of server 0 is suspect");
    let (second, _port) = add(&cluster, "");
    let _second = start(&cluster, second);
    cluster.onecopy("drain 1 --wait").ok();
    [0, 1].into_iter().for_each(|id| cluster.kill(server(id)));
    assert_whole(&cluster);
}

#[test]
fn declare_lost_names_a_shard_whose_only_good_block_is_on_the_outdated_mirror() {
    let mut cluster = filled(2);
    let control = Control::new(cluster.file());
    cluster.kill(server(1));
    eventually("it is dropped", || {
        control.map().unwrap().shards.iter().all(|it| it.mirror.is_none())
    });
    let said = || cluster.onecopy("declare-lost 1 --dry-run").ok();
    assert!(said().contains("no acknowledged write is at risk"));
    assert_eq!(rot(&cluster, 0, [3]), 1);
    assert!(cluster.client(0).volume("db").unwrap().read(3).is_err());
    eventually("the disk has been read", || status(cluster.file()).damage.rereading.is_empty());
    assert!(said().contains("NOT PROVEN") && !said().contains("no acknowledged write"));
}
