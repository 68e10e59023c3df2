//! A server's RAM goes to the lanes that can use it.

use onecopy_client::{Placement, Volume};
use onecopy_cluster::Control;
use onecopy_wire::{BlockAddr, ServerId};

use crate::common::{TestCluster, eventually, fill, pattern, server};
use crate::{cluster_of, report};

const SLOTS: u64 = 2048;

/// Without compression, blocks measure RAM exactly.
fn plain_cluster_of(threads: u32) -> TestCluster {
    let cluster = cluster_of(threads);
    cluster.onecopy("volume compression db off").ok();
    cluster
}

/// So many blocks of one shard that server 0 leads, and so of one lane.
fn of_one_shard(cluster: &TestCluster, volume: &Volume, count: u64) -> Vec<u64> {
    let map = Control::new(cluster.file()).map().unwrap();
    let entry = map.shards.iter().find(|it| it.home[0] == ServerId(0)).unwrap();
    let is_in = |&block: &u64| map.locate(BlockAddr::new(volume.id(), block)).shard == entry.shard;
    (0..).filter(is_in).take(count as usize).collect()
}

fn evict(volume: &Volume, blocks: &[u64]) {
    let contents = Vec::from_iter(blocks.iter().map(|&block| pattern(block, 0)));
    let writes = blocks.iter().copied().zip(contents.iter().map(Vec::as_slice));
    volume.write_many(writes, Placement::Evict).unwrap();
}

#[test]
fn lanes_that_lead_nothing_keep_next_to_nothing_until_a_failover() {
    let mut cluster = plain_cluster_of(16);
    let volume = cluster.client(0).volume("db").unwrap();
    eventually("RAM is full", || {
        fill(&volume, 0..3 * SLOTS, 0, Placement::Evict);
        report(&cluster, 0).ram_blocks >= SLOTS * 97 / 100
    });
    cluster.kill(server(1));
    eventually("all lanes have and use their share", || {
        fill(&volume, 0..3 * SLOTS, 1, Placement::Evict);
        report(&cluster, 0).lanes.iter().filter(|it| it.ram_blocks == SLOTS / 16).count() == 16
    });
    crate::common::assert_holds(&volume, 0..3 * SLOTS, 1);
    cluster.restart(server(1)).unwrap();
    cluster.settle();
    cluster.assert_audit_is_clean();
}

#[test]
fn one_lane_borrows_what_the_others_leave_vacant_and_gives_it_back() {
    let cluster = plain_cluster_of(4);
    let volume = cluster.client(0).volume("db").unwrap();
    let blocks = of_one_shard(&cluster, &volume, SLOTS * 3 / 4);
    eventually("one lane holds them all", || {
        evict(&volume, &blocks);
        report(&cluster, 0).ram_blocks == blocks.len() as u64
    });
    eventually("all are full, and equal again", || {
        fill(&volume, 0..4 * SLOTS, 0, Placement::Evict);
        report(&cluster, 0).lanes.iter().filter(|it| it.ram_blocks == SLOTS / 4).count() == 4
    });
    for (&block, page) in blocks.iter().zip(volume.read_many(blocks.clone()).unwrap()) {
        assert!(page[..] == pattern(block, 0), "block {block} was moved wrongly");
    }
    cluster.assert_audit_is_clean();
}

#[test]
fn a_volumes_limit_is_the_servers_wherever_its_blocks_lie() {
    let cluster = plain_cluster_of(4);
    cluster.onecopy("volume ram-limit db 25%").ok();
    let (volume, limit) = (cluster.client(0).volume("db").unwrap(), SLOTS / 4);
    let blocks = of_one_shard(&cluster, &volume, 2 * limit);
    eventually("one lane has nearly all of the limit", || {
        evict(&volume, &blocks);
        (limit * 95 / 100..=limit).contains(&report(&cluster, 0).ram_blocks)
    });
    eventually("four lanes share it", || {
        fill(&volume, 0..2 * SLOTS, 0, Placement::Evict);
        report(&cluster, 0).lanes.iter().filter(|it| it.ram_blocks == limit / 4).count() == 4
    });
}
