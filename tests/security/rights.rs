//! Servers and coordinators hold each caller to its role, even one that does not use the library.

use std::path::Path;
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, EngineOptions, EngineVolume, Placement, Source};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_wire::frame::{self, Caller};
use onecopy_wire::inspect::{Answer, Query, Scope};
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::session::{
    Action, Failure, Grant, Notice, Reason, Reply, Request, ToNode, ToServer, Write,
};
use onecopy_wire::{
    BLOCK_SIZE, BlockAddr, Bytes, Content, Incarnation, Member, NodeId, ServerId, ShardId, Term,
    Time, Version, ZERO_BLOCK,
};

use crate::common::{PATIENCE, TestCluster, assert_holds, eventually, fill, pattern, server};
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, command_for, file_for, issue};

/// A node that speaks the wire format by hand, about block 0 of one volume.
struct RawNode {
    wire: Wire,
    map: ClusterMap,
    addr: BlockAddr,
}

impl RawNode {
    fn connect(file: &ClusterFile, volume: &str) -> Self {
        let map = Control::new(file).map().unwrap();
        let addr = BlockAddr::new(map.volumes.named(volume).unwrap().id, 0);
        let primary = map.locate(addr).primary.unwrap().server;
        Self { wire: Wire::open(file, primary, node(rand::random(), 1)), map, addr }
    }

    /// Repeats a request until it is answered, and gives the grant or the failure.
    fn ask(&mut self, action: Action<'_>) -> Result<Option<Grant>, Failure> {
        let (addr, term) = (self.addr, self.map.locate(self.addr).term);
        let volumes_revision = self.map.volumes.revision;
        let request = Request { id: 1, addr, term, volumes_revision, generation: None, action };
        let mut answer = None;
        eventually("an answer", || {
            self.wire.send(&ToServer::Request(request));
            loop {
                let body = self.wire.next_body().unwrap();
                let ToNode::Reply { grant, reply, .. } = frame::decode(&body).unwrap() else {
                    continue;
                };
                answer = match reply {
                    Reply::Busy => return false,
                    Reply::Failed(failure) => Some(Err(failure)),
                    _ => Some(Ok(grant)),
                };
                return true;
            }
        });
        answer.unwrap()
    }

    /// Returns once the server has handled all that was sent.
    fn sync(&mut self) {
        self.wire.send(&ToServer::Renew { asked: Time(1) });
        while !matches!(frame::decode(&self.wire.next_body().unwrap()), Ok(ToNode::Renewed { .. }))
        {
        }
    }
}

fn write_zeros() -> Action<'static> {
    Action::Write(Write {
        number: 1,
        confirmed_below: 0,
        retry_after: None,
        if_version: None,
        placement: Placement::Uncached,
        content: Some(Content::of(&ZERO_BLOCK)),
    })
}

#[test]
fn a_node_reaches_only_its_volumes_and_a_reader_changes_nothing() {
    let cluster = cluster_with_volumes();
    let (writer, _) = issue(&cluster, "node app --volumes db,later");
    let (reader, _) = issue(&cluster, "node reports --volumes db --read-only");
    let run = |credential: &Path, line| command_for(&cluster, credential, line);
    run(&writer, "write db 0").stdin(&pattern(0, 0)).ok();
    run(&reader, "write db 0").stdin(&pattern(0, 1)).fails("credential is read-only");
    run(&writer, "read other 0").fails("does not allow using volume \"other\"");
    cluster.onecopy("volume create later --size 1MiB").ok();
    run(&writer, "write later 0").stdin(&pattern(0, 0)).ok();

    let [writer_file, reader_file] = [&writer, &reader].map(|it| file_for(&cluster, it));
    let reclaim = Action::Reclaim { version: Version::ZERO, checksum: 0 };
    for action in [Action::Read, Action::Scan, Action::Check, Action::Claim, reclaim, write_zeros()]
    {
        assert_eq!(RawNode::connect(&writer_file, "other").ask(action), Err(Failure::Forbidden));
    }
    for action in [Action::Claim, write_zeros()] {
        assert_eq!(RawNode::connect(&reader_file, "db").ask(action), Err(Failure::ReadOnly));
    }
    assert_eq!(run(&reader, "read db 0").bytes(), pattern(0, 0));
}

#[test]
fn only_an_administrator_changes_or_inspects_the_cluster() {
    let cluster = cluster_with_volumes();
    let (writer, serial) = issue(&cluster, "node app --volumes db");
    let revoke = format!("credential revoke {serial}");
    for line in ["volume create new --size 1MiB", "volume delete db --yes", "drain 0", &revoke] {
        command_for(&cluster, &writer, line).fails("does not allow changing the cluster");
    }
    command_for(&cluster, &writer, "status").fails("does not allow inspecting servers");
    let file = file_for(&cluster, &writer);
    let as_server = Control::with_credential(&file, file.credential_of(server(0)).unwrap());
    assert!(as_server.delete_volume("db").unwrap_err().to_string().contains("does not allow"));

    // Server 1's credential cannot take the place of server 0.
    let mut wire = Wire::dial(&file, ServerId(1), &file.credential_of(server(1)).unwrap());
    let caller = Caller::Server(Member { server: ServerId(0), incarnation: Incarnation(1) });
    wire.send(&frame::Hello { version: frame::WIRE_VERSION, cluster: file.id, caller });
    wire.expect_refusal("does not allow being server 0");

    // Nor can server 0's inspect server 1.
    let mut wire = Wire::dial(&file, ServerId(1), &file.credential_of(server(0)).unwrap());
    let caller = Caller::Admin;
    wire.send(&frame::Hello { version: frame::WIRE_VERSION, cluster: file.id, caller });
    wire.expect_refusal("does not allow inspecting");
}

#[test]
fn a_node_may_only_list_its_own_volumes_and_keeps_no_administrator_out() {
    let cluster = cluster_with_volumes();
    cluster.onecopy("write db 3").stdin(&pattern(3, 0)).ok();
    let (reader, _) = issue(&cluster, "node backup --volumes db --read-only");
    let file = file_for(&cluster, &reader);
    let id_of = |name| Control::new(&file).volumes().unwrap().named(name).unwrap().id;
    let (shard, blocks) = (ShardId(0), 0..8);
    let writer_file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let open = |at| Wire::open([&file, &writer_file][at % 2], ServerId(1), Caller::Admin);
    let mut wires = Vec::from_iter((0..onecopy_server::MAX_LISTERS).map(open));
    for query in [
        Query::Status,
        Query::Digests(shard),
        Query::Ram(Scope::Page(0)),
        Query::Directory(Scope::Page(0)),
        Query::Frames(NodeId(1), Scope::Page(0)),
        Query::Versions(Vec::new()),
        Query::PastEnd { shard, volume: id_of("db"), volumes_revision: 0 },
        Query::Stored { shard, volume: id_of("other"), blocks, after: None },
    ] {
        for wire in &mut wires[..2] {
            wire.send(&query);
            let answer = wire.receive();
            let is_refused =
                matches!(&answer, Answer::Unavailable(why) if why.contains("not allow"));
            assert!(is_refused, "{query:?} got {answer:?}");
        }
    }
    Wire::greet(&file, ServerId(1), Caller::Admin).expect_refusal("limit of 64");
    cluster.onecopy("audit").ok();

    drop(wires);
    let image = command_for(&cluster, &reader, "volume export db -").bytes();
    assert_eq!(image.chunks(BLOCK_SIZE).nth(3).unwrap(), pattern(3, 0));
}

#[test]
fn a_node_attaches_only_what_it_may_write() {
    let cluster = cluster_with_volumes();
    let writer = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let reader = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    for (file, volume) in [(&reader, "db"), (&writer, "other")] {
        let refusal = Control::new(file).attach(volume, NodeId(1), None).unwrap_err();
        assert!(refusal.to_string().contains("does not allow writing to volume"), "{refusal}");
    }
    EngineVolume::open(&writer, "db", EngineOptions::default()).unwrap().close();
}

#[test]
fn a_node_cannot_take_the_id_of_another() {
    let cluster = cluster_with_volumes();
    let reader = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    let mut victim = Wire::open(cluster.file(), ServerId(0), node(7, 1));
    let mut other = Wire::open(&reader, ServerId(0), node(7, u64::MAX));
    for wire in [&mut other, &mut victim] {
        wire.send(&ToServer::Renew { asked: Time(1) });
        wire.next_body().expect("both stay connected");
    }
}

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
    let mut readers = Vec::from_iter((0..4).map(|id| Wire::open(&file, ServerId(0), node(id, 1))));
    for _ in 0..20 {
        readers.iter_mut().for_each(|wire| wire.send(&ToServer::CannotReach(ServerId(1))));
        thread::sleep(Duration::from_millis(100));
    }
    let terms = |shards: &[ShardEntry]| Vec::from_iter(shards.iter().map(|it| it.term));
    assert_eq!(terms(&Control::new(&file).map().unwrap().shards), terms(&before));

    for (shard, entry) in (0..).map(ShardId).zip(&before) {
        let seen = Version(Version::start_of(entry.term).0 + 1_000_000);
        readers[0].send(&ToServer::Witness { shard, term: Term(entry.term.0 + 1), seen });
    }
    readers[0].send(&ToServer::Renew { asked: Time(1) });
    readers[0].next_body().unwrap();
    cluster.kill(server(1));
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Uncached);
    cluster.restart(server(1)).unwrap();
    cluster.wait_until(PATIENCE, |status| status.healthy).unwrap();
}

#[test]
fn a_writer_is_believed_about_a_disk_that_nobody_vouches_for() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let shards = || Control::new(&file).map().unwrap().shards;
    cluster.kill(server(1));
    eventually("server 0 is alone", || shards().iter().all(|entry| entry.mirror.is_none()));
    fill(&cluster.client(0).volume("db").unwrap(), 0..1024, 0, Placement::Uncached);
    let before = shards();
    cluster.restart(server(0)).unwrap();
    let reader = cluster.client(0).volume("db").unwrap();
    assert_holds(&reader, 0..1, 0);

    let mut witness = RawNode::connect(&file, "db");
    let ShardEntry { shard, term, .. } = *witness.map.locate(witness.addr);
    let seen = Version(Version::start_of(before[shard.0 as usize].term).0 + 1_000_000);
    witness.wire.send(&ToServer::Witness { shard, term, seen });
    witness.sync();
    assert!(reader.read(0).unwrap_err().to_string().contains("missing acknowledged writes"));
}
