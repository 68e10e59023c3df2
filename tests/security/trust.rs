//! A server believes the bytes and the reports of a node that may write, and not those of a reader.

use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Placement, Source};
use onecopy_cluster::Control;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::session::{Action, Notice, Reason, ToNode, ToServer};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Bytes, Content, ServerId, ShardId, Term, Time, Version, ZERO_BLOCK};

use crate::common::{PATIENCE, TestCluster, assert_holds, eventually, fill, pattern, server};
use crate::raw_node::RawNode;
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, file_for, issue};

/// Reclaims block 0 with the checksum of zeros, gives zeros back as its bytes, and returns what
/// another node then reads. Any node could make other bytes fit the true checksum just as well.
fn read_after_planting(cluster: &TestCluster, credential: &str, reason: Reason) -> Vec<u8> {
    let file = file_for(cluster, &issue(cluster, credential).0);
    let volume = cluster.client(0).volume("db").unwrap();
    let version = volume.write_with(0, &pattern(0, 0), Placement::Uncached).unwrap();
    let mut planter = RawNode::connect(&file, "db");
    let reclaim = Action::Reclaim { version, checksum: Content::of(&ZERO_BLOCK).checksum };
    let token = planter.ask(reclaim).unwrap().expect("the block has no other copy").token;
    let (addr, bytes) = (planter.addr, Some(Bytes(&ZERO_BLOCK)));
    planter.wire.send(&ToServer::Notice(Notice { addr, token, reason, hits: 9, bytes }));
    planter.sync();
    volume.scan(0).unwrap().to_vec()
}

#[test]
fn a_reader_cannot_plant_bytes_by_an_eviction_or_a_surrender() {
    let cluster = cluster_with_volumes();
    for reason in [Reason::Evicted, Reason::Recalled, Reason::Scanned] {
        let read = read_after_planting(&cluster, "node reports --volumes db --read-only", reason);
        assert!(read == pattern(0, 0), "planted by {reason:?}");
    }
    let read = read_after_planting(&cluster, "node app --volumes db", Reason::Evicted);
    assert!(read == ZERO_BLOCK, "the same steps work for a writer, so they test something");
}

#[test]
fn a_reader_cannot_plant_bytes_by_a_lend() {
    // Flash is so slow that the holder answers first.
    let flash_latency = Some(Duration::from_millis(500));
    let cluster = TestCluster::with(&onecopy_launch::Spec { flash_latency, ..Default::default() });
    cluster.onecopy("volume create db --size 1MiB").ok();
    let file = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    let volume = cluster.client(0).volume("db").unwrap();
    let version = volume.write_with(0, &pattern(0, 0), Placement::Uncached).unwrap();
    let mut planter = RawNode::connect(&file, "db");
    let reclaim = Action::Reclaim { version, checksum: Content::of(&ZERO_BLOCK).checksum };
    let token = planter.ask(reclaim).unwrap().expect("the block has no other copy").token;

    let reading = thread::spawn(move || volume.scan(0).unwrap().to_vec());
    let (addr, bytes) = (planter.addr, Some(Bytes(&ZERO_BLOCK)));
    while !reading.is_finished() {
        planter.wire.send(&ToServer::Lend { addr, token, hits: 0, bytes });
        planter.sync();
    }
    assert!(reading.join().unwrap() == pattern(0, 0));
}

#[test]
fn a_readers_evictions_still_reach_storage_ram() {
    let cluster = cluster_with_volumes();
    fill(&cluster.client(0).volume("db").unwrap(), 0..1, 0, Placement::Uncached);
    let file = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    let volume = Client::connect(&file, Default::default()).unwrap().volume("db");
    let volume = volume.unwrap();
    assert_eq!(volume.read(0).unwrap().source(), Source::Flash);
    eventually("it is reloaded", || {
        volume.read(0).unwrap();
        volume.evict(0);
        cluster.onecopy("where db 0").ok().contains("in the RAM of server")
    });
    assert_eq!(volume.read(0).unwrap().source(), Source::Ram);
    assert_holds(&volume, 0..1, 0);
}

#[test]
fn a_readers_claims_neither_depose_a_server_nor_discredit_a_disk() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    let before = Control::new(&file).map().unwrap().shards;
    let mut readers =
        Vec::from_iter((0..4).flat_map(|id| Wire::open_all(&file, ServerId(0), &node(id, 1))));
    let complaint = ToServer::NoWay(onecopy_wire::lanes::ServerLane::first_of(ServerId(1)));
    for _ in 0..20 {
        for wire in &mut readers {
            wire.send(&complaint);
            // A complaint counts only from a node that echoes blocks.
            wire.send(&ToServer::Echo(Duration::ZERO, Duration::ZERO, Bytes(&ZERO_BLOCK)));
        }
        thread::sleep(Duration::from_millis(100));
    }
    let terms = |shards: &[ShardEntry]| Vec::from_iter(shards.iter().map(|it| it.term));
    assert_eq!(terms(&Control::new(&file).map().unwrap().shards), terms(&before));

    for reader in &mut readers {
        for (shard, entry) in (0..).map(ShardId).zip(&before) {
            let seen = Version(entry.start.0 + 1_000_000);
            reader.send(&ToServer::Report {
                shard,
                term: Term(entry.term.0 + 1),
                seen,
                proof: None,
            });
        }
        reader.send(&ToServer::Renew { asked: Time(1), volumes_revision: 0 });
        reader.next_body().unwrap();
    }
    cluster.kill(server(1));
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Uncached);
    cluster.restart(server(1)).unwrap();
    cluster.wait_until(PATIENCE, |status| status.healthy).unwrap();
}

#[test]
fn a_reader_that_cannot_reach_a_server_is_told_what_its_partner_leads() {
    let cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    let entry = Control::new(&file).map().unwrap().shards[0];
    let mut reader = Wire::open_for(&file, entry.primary.unwrap().server, entry.shard, node(1, 1));
    reader.send(&ToServer::WhoLeads(vec![entry.shard]));
    reader.send(&ToServer::Renew { asked: Time(1), volumes_revision: 0 });
    loop {
        match ClusterVersion::NEWEST.decode(&reader.next_body().unwrap()).unwrap() {
            ToNode::Entries(told) => break assert_eq!(told[0].primary, entry.primary),
            ToNode::Renewed { .. } => panic!("the complaint had no answer"),
            _ => {}
        }
    }
}
