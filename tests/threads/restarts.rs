//! The number of lanes changes from one start to the next.

use std::time::Instant;

use onecopy_client::Placement;
use onecopy_protocol::timing::SUSPECT;

use crate::common::{TestCluster, assert_holds, eventually, fill, server};
use crate::load::under_load;
use crate::{cluster_of, report};

fn restart_with(cluster: &mut TestCluster, id: u32, threads: u32) {
    let mut file = cluster.file().clone();
    file.servers[id as usize].threads = Some(threads);
    cluster.set_file(file).unwrap();
    cluster.restart(server(id)).unwrap();
    cluster.settle();
    eventually("it has the new lanes", || {
        report(cluster, id as usize).lanes.len() == threads as usize
    });
}

#[test]
fn one_server_at_a_time_changes_its_lanes_under_load_after_a_stop_or_a_kill() {
    let mut cluster = cluster_of(1);
    under_load(&mut cluster, |cluster, progress| {
        for (id, threads, is_killed) in [(0, 5, false), (1, 2, true), (0, 3, true), (1, 1, false)] {
            match is_killed {
                true => cluster.kill(server(id)),
                false => cluster.terminate(server(id)).unwrap(),
            }
            progress.expect_more();
            restart_with(cluster, id, threads);
        }
    });
}

#[test]
fn what_some_lanes_stored_is_read_by_another_number_with_no_partner_to_help() {
    let mut cluster = cluster_of(7);
    cluster.kill(server(1));
    let volume = cluster.client(0).volume("db").unwrap();
    for (round, threads) in [(0, 2), (1, 20), (2, 1)] {
        fill(&volume, 0..1024, round, Placement::Uncached);
        let mut file = cluster.file().clone();
        file.threads = Some(threads);
        cluster.set_file(file).unwrap();
        cluster.restart(server(0)).unwrap();
        eventually("it leads all", || report(&cluster, 0).leads == 16);
        assert_holds(&volume, 0..1024, round);
    }
}

#[test]
fn a_stop_hands_over_every_lanes_shards_with_their_cached_blocks() {
    let mut cluster = cluster_of(4);
    let volume = cluster.client(0).volume("db").unwrap();
    // A stop waits only 2 s for its partner, so on a host that stalls it may end as a failover.
    eventually("a stop has needed no failover, and has left the partner's RAM warm", || {
        fill(&volume, 0..1024, 0, Placement::Evict);
        let began = Instant::now();
        cluster.settle();
        let before = report(&cluster, 1).counters;
        cluster.terminate(server(0)).unwrap();
        let may_have_stalled = began.elapsed() > SUSPECT / 2;
        eventually("the partner leads all", || report(&cluster, 1).leads == 16);
        eventually("it has reloaded", || report(&cluster, 1).activity.queued == 0);
        assert_holds(&volume, 0..1024, 0);
        let after = report(&cluster, 1).counters;
        assert!(after.failovers == before.failovers || may_have_stalled, "it left a shard behind");
        cluster.restart(server(0)).unwrap();
        cluster.settle();
        (after.failovers, after.ram_hits) == (before.failovers, before.ram_hits + 1024)
    });
}

#[test]
fn ram_is_warm_again_after_both_servers_are_killed_and_the_lanes_change() {
    let mut cluster = cluster_of(4);
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Evict);
    let listed = |id| -> u64 {
        let files = std::fs::read_dir(cluster.data_dir(server(id))).unwrap().map(Result::unwrap);
        let lists = files.filter(|it| it.file_name().to_string_lossy().starts_with("ram-list."));
        lists.map(|it| it.metadata().unwrap().len() / 9).sum()
    };
    eventually("the lists are saved", || listed(0) + listed(1) >= 1024);
    [0, 1].into_iter().for_each(|id| cluster.kill(server(id)));
    let mut file = cluster.file().clone();
    file.threads = Some(3);
    cluster.set_file(file).unwrap();
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    cluster.settle();
    let counters = || [0, 1].map(|id| report(&cluster, id).counters).into_iter();
    eventually("they are loaded", || counters().map(|it| it.populations).sum::<u64>() >= 1024);
    assert_holds(&volume, 0..1024, 0);
    cluster.assert_audit_is_clean();
}
