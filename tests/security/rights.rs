//! Servers and coordinators hold each caller to its role, even one that does not use the library.

use std::path::Path;

use onecopy_client::{EngineOptions, EngineVolume, Placement};
use onecopy_cluster::Control;
use onecopy_wire::frame::{self, Caller, PartnerHello};
use onecopy_wire::inspect::{Answer, Query, Scope};
use onecopy_wire::session::{Action, Failure, ToServer, Write};
use onecopy_wire::version::Build;
use onecopy_wire::{
    BLOCK_SIZE, Content, Incarnation, LogicalTime, Member, NodeId, ServerId, ShardId, Time, UNREAD,
    Version, ZERO_BLOCK,
};

use crate::common::{pattern, server};
use crate::raw_node::RawNode;
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, command_for, file_for, issue};

fn write_zeros() -> Action<'static> {
    Action::Write(Write {
        number: 1,
        confirmed_below: 0,
        moment: 0,
        retry_after: None,
        keeps_frame: Default::default(),
        heard: LogicalTime::default(),
        if_version: None,
        sequence: Default::default(),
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
    let reclaim = Action::Reclaim { version: Version::ZERO, checksum: UNREAD };
    for action in [
        Action::Read,
        Action::Scan,
        Action::Check,
        Action::Glance,
        Action::Claim,
        reclaim,
        write_zeros(),
    ] {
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
    assert!(
        as_server
            .delete_volume(&as_server.volume("db").unwrap())
            .unwrap_err()
            .to_string()
            .contains("does not allow")
    );

    // Server 1's credential cannot take the place of server 0.
    let mut wire = Wire::dial(&file, ServerId(1), &file.credential_of(server(1)).unwrap());
    let caller = Caller::Server(PartnerHello::of(Member {
        server: ServerId(0),
        incarnation: Incarnation(1),
    }));
    wire.send(&frame::Hello { build: Build::THIS, cluster: file.id, epoch: None, caller });
    wire.expect_refusal("does not allow being server 0");

    // Nor can server 0's inspect server 1.
    let mut wire = Wire::dial(&file, ServerId(1), &file.credential_of(server(0)).unwrap());
    let caller = Caller::Admin;
    wire.send(&frame::Hello { build: Build::THIS, cluster: file.id, epoch: None, caller });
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
        Query::Checksums(shard, Default::default()),
        Query::Ram(Scope::Page(0)),
        Query::Directory(Scope::Page(0)),
        Query::Frames(NodeId(1), Scope::Page(0)),
        Query::Versions(Vec::new()),
        Query::PastEnd { shard, volume: id_of("db"), volumes_revision: 0, after: None },
        Query::Stored {
            shard,
            volume: id_of("db"),
            blocks: 0..1,
            after: Some(onecopy_wire::BlockAddr::new(id_of("other"), 0)),
        },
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
    let image = command_for(&cluster, &reader, "volume export db - --raw").bytes();
    assert_eq!(image.chunks(BLOCK_SIZE).nth(3).unwrap(), pattern(3, 0));
}

#[test]
fn a_node_attaches_only_what_it_may_write() {
    let cluster = cluster_with_volumes();
    let writer = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let reader = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    for (file, volume) in [(&reader, "db"), (&writer, "other")] {
        let control = Control::new(file);
        let refusal =
            control.attach(&control.volume(volume).unwrap(), NodeId(1), None).unwrap_err();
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
        wire.send(&ToServer::Renew { asked: Time(1), volumes_revision: 0 });
        wire.next_body().expect("both stay connected");
    }
}
