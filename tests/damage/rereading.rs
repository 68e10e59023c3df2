//! A disk that has shown some damage is searched for the rest.

use onecopy_inspect::{Status, status};
use onecopy_launch::clear_mended_disks;
use onecopy_wire::ServerId;
use onecopy_wire::block::REGIONS;

use crate::common::{self, TestCluster, eventually, logs, server};
use crate::{BLOCKS, assert_whole, filled, rot};

#[test]
fn damage_that_no_caller_met_is_repaired_before_the_partner_may_stop() {
    let mut cluster = filled(2);
    let rotted = rot(&cluster, 0, BLOCKS.filter(|block| block % 2 == 1));
    assert_eq!(rotted as u64, BLOCKS.end / 2);
    common::assert_holds(&cluster.client(0).volume("db").unwrap(), 0..BLOCKS.end / 2, 0);
    eventually("the partner may stop", || {
        clear_mended_disks(cluster.file(), &status(cluster.file()));
        cluster.onecopy("ok-to-stop 1").output().status.success()
    });
    cluster.kill(server(1));
    assert_whole(&cluster);
}

fn set_rate(cluster: &mut TestCluster, resync_rate: u64) {
    let mut file = cluster.file().clone();
    file.resync_rate = resync_rate;
    cluster.set_file(file).unwrap();
}

fn restart_at_rate(cluster: &mut TestCluster, resync_rate: u64) {
    set_rate(cluster, resync_rate);
    cluster.terminate(server(0)).unwrap();
    cluster.restart(server(0)).unwrap();
}

/// Settled, but for the disk's being suspect.
fn await_rest(cluster: &mut TestCluster) {
    let rests = |Status { damage, shards, .. }: &Status| {
        let is_whole = damage.rereading.is_empty() && damage.damaged_copies == 0;
        is_whole && shards.unprotected.len() + shards.not_serving.len() + shards.displaced == 0
    };
    cluster.wait_until(common::PATIENCE, rests).unwrap();
}

#[test]
fn an_audit_during_the_search_after_a_crash_is_incomplete_and_claims_no_damage() {
    let mut cluster = filled(2);
    set_rate(&mut cluster, 8 << 10);
    cluster.kill(server(0));
    cluster.restart(server(0)).unwrap();
    eventually("it rereads", || status(cluster.file()).damage.rereading == [ServerId(0)]);
    let report = cluster.onecopy("audit").fails("then audit again");
    assert!(report.starts_with("incomplete") && report.contains("searching server 0"), "{report}");
}

#[test]
fn a_restart_does_not_end_the_search() {
    const SLOW: u64 = 64 << 10;
    let mut cluster = filled(2);
    let usual = cluster.file().resync_rate;
    let searched = |cluster: &TestCluster| status(cluster.file()).damage.rereading;
    restart_at_rate(&mut cluster, SLOW);
    cluster.settle();
    rot(&cluster, 0, BLOCKS.filter(|block| block % 2 == 1));
    common::assert_holds(&cluster.client(0).volume("db").unwrap(), 0..BLOCKS.end / 4, 0);
    eventually("the search has begun", || logs(cluster.dir()).contains("reading every block"));

    restart_at_rate(&mut cluster, SLOW);
    eventually("it is back", || cluster.onecopy("status").json()["servers"][0]["pid"].is_u64());
    assert_eq!(searched(&cluster), [ServerId(0)]);
    cluster.onecopy("ok-to-stop 1").fails("do not stop");

    restart_at_rate(&mut cluster, usual);
    await_rest(&mut cluster);
    let passes = |cluster: &TestCluster| {
        logs(cluster.dir()).matches("every block of the disk has been read").count()
    };
    assert_eq!(passes(&cluster), 1);
    restart_at_rate(&mut cluster, SLOW);
    await_rest(&mut cluster);
    assert_eq!(passes(&cluster), 1);
    cluster.kill(server(1));
    assert_whole(&cluster);
}

#[test]
fn a_pass_reads_only_the_rest_after_an_orderly_stop_and_all_after_a_crash() {
    let mut cluster = filled(2);
    let regions = |cluster: &TestCluster, least_done: u64| {
        let mut pass = None;
        eventually("a pass is under way", || {
            let work = status(cluster.file()).background;
            pass = work.iter().find(|it| it.task == "reread").map(|it| it.progress);
            pass.is_some_and(|it| it.done >= least_done)
        });
        pass.map(|it| it.done + it.left).unwrap()
    };
    set_rate(&mut cluster, 16 << 10);
    cluster.kill(server(0));
    cluster.restart(server(0)).unwrap();
    let all = (status(cluster.file()).shards.total * REGIONS) as u64;
    eventually("every lane reads", || regions(&cluster, 0) == all);
    eventually("a stop has left some regions out", || {
        regions(&cluster, 1);
        restart_at_rate(&mut cluster, 16 << 10);
        cluster.wait_until(common::PATIENCE, |it| it.shards.unprotected.is_empty()).unwrap();
        regions(&cluster, 0) < all
    });
    cluster.kill(server(0));
    cluster.restart(server(0)).unwrap();
    eventually("it reads all again", || regions(&cluster, 0) == all);
}

/// Gaps in a backup look like rot. One from a running server has no note of a stop, or a stale one.
#[test]
fn a_store_that_is_not_as_its_server_closed_it_is_read_before_the_partner_may_stop() {
    for was_closed in [false, true] {
        let mut cluster = filled(2);
        match was_closed {
            true => cluster.terminate(server(0)).map(drop).unwrap(),
            false => cluster.kill(server(0)),
        }
        rot(&cluster, 0, BLOCKS.filter(|block| block % 100 == 1));
        cluster.restart(server(0)).unwrap();
        eventually("the partner may stop", || {
            cluster.onecopy("ok-to-stop 1").output().status.success()
        });
        cluster.kill(server(1));
        assert_whole(&cluster);
    }
}
