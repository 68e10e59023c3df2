//! Whatever a caller sends wrongly, it is told why, and nobody else notices.

use std::io::{Read, Write};

use onecopy_server::{MAX_STRANGERS, MAX_TOOLS};
use onecopy_wire::frame::{Caller, Greeting, Hello, MAX_FRAME, PartnerHello, framed};
use onecopy_wire::inspect::{Answer, PAGE, Query, Scope};
use onecopy_wire::session::{Action, Request, ToServer};
use onecopy_wire::version::{Build, ClusterVersion};
use onecopy_wire::{
    BLOCK_SIZE, BlockAddr, Bytes, ClusterId, Incarnation, Member, NodeId, ServerId, SessionId,
    ShardId, Term, Time, Token, UNREAD, Version, VolumeId, ZERO_BLOCK,
};

use crate::common::{TestCluster, eventually};
use crate::wire::{Wire, node};
use crate::{FIRST, SECOND, assert_serves, status};

#[test]
fn a_later_release_may_add_to_its_hello() {
    let cluster = TestCluster::start(2);
    let file = cluster.file();
    let build = Build { newest: ClusterVersion(99), ..Build::THIS };
    let mut wire = Wire::dial(file, FIRST, &file.client_credential().unwrap());
    wire.send(&(Hello { build, cluster: file.id, epoch: None, caller: Caller::Admin }, "more"));
    assert!(matches!(wire.receive(), Greeting::Welcome(_, Build::THIS)));
}

#[test]
fn a_wrong_hello_is_refused_by_its_cause() {
    let cluster = TestCluster::start(2);
    let file = cluster.file();
    let hello =
        |cluster, caller| framed(&Hello { build: Build::THIS, cluster, epoch: None, caller });
    let server =
        |id| Caller::Server(PartnerHello::of(Member { server: id, incarnation: Incarnation(1) }));
    let cases = [
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "is over the limit"),
        (framed(&()), "malformed frame"),
        (framed(&(Build::THIS, file.id, 9u8)), "malformed frame"),
        (framed(&(4u16, "anything")), "one end speaks version 4"),
        (framed(&(99u16, 98u16, 98u16, [9u16; 3], "anything")), "one end speaks version 99"),
        (hello(ClusterId(!file.id.0), Caller::Admin), "the caller wants cluster"),
        (hello(file.id, server(SECOND)), "does not allow being server 1"),
    ];
    for (bytes, cause) in cases {
        let mut wire = Wire::dial(file, FIRST, &file.client_credential().unwrap());
        wire.send_bytes(&bytes);
        wire.expect_refusal(cause);
    }

    file.authority().unwrap().issue(onecopy_auth::Holder::Server(ServerId(99)), None).unwrap();
    for id in [SECOND, ServerId(99)] {
        let cause = format!("expects no dial from server {id}");
        Wire::greet(file, FIRST, server(id)).expect_refusal(&cause);
    }

    let _newer = Wire::open(file, FIRST, node(1, 2));
    Wire::open(file, FIRST, node(1, 1)).expect_dismissal("has dialled again");
    let mut silent = Wire::dial(file, FIRST, &file.client_credential().unwrap());
    assert_eq!(Wire::knock(file, FIRST).read(&mut [0]).unwrap(), 0, "silence ends a connection");
    assert_eq!(silent.last_body(), None);

    let (mut without_tls, mut answer) = (Wire::knock(file, FIRST), Vec::new());
    without_tls.write_all(&hello(file.id, Caller::Admin)).unwrap();
    without_tls.read_to_end(&mut answer).unwrap();
    assert!(matches!(answer[..], [21, _, _, 0, 2, _, _]), "not just a TLS alert: {answer:?}");
    assert_serves(&cluster, "after");
}

#[test]
fn a_wrong_frame_ends_its_connection_by_its_cause() {
    let cluster = TestCluster::start(2);
    let file = cluster.file();
    let lend = |length| framed(&(2u8, BlockAddr(0), Token(0), 0u8, Some(vec![0u8; length])));
    let whole = ToServer::Lend {
        addr: BlockAddr(0),
        token: Token(0),
        hits: 0,
        bytes: Some(Bytes(&ZERO_BLOCK)),
    };
    assert_eq!(lend(BLOCK_SIZE), framed(&whole), "only its length may be wrong");
    let cases = [
        ((MAX_FRAME as u32 + 1).to_le_bytes().to_vec(), "is over the limit"),
        (framed(&()), "malformed frame"),
        (framed(&99u8), "malformed frame"),
        (
            framed(&(ToServer::Renew { asked: Time(1), volumes_revision: 0 }, "left over")),
            "malformed frame",
        ),
        (lend(BLOCK_SIZE - 1), "malformed frame"),
        (lend(BLOCK_SIZE + 1), "malformed frame"),
        (framed(&(4u8, u64::MAX)), "malformed frame"),
    ];
    for (dial, (bytes, cause)) in (1..).zip(cases) {
        for caller in [node(1, dial), Caller::Admin] {
            let mut wire = Wire::open(file, FIRST, caller);
            wire.send_bytes(&bytes);
            wire.expect_dismissal(cause);
        }
    }
    assert!(status(file, FIRST).unwrap().nodes.iter().all(|node| !node.connected));
    assert_serves(&cluster, "after");
}

#[test]
fn well_formed_nonsense_is_answered_or_ignored() {
    let cluster = TestCluster::start(2);
    let (shard, addr, version) = (ShardId(u32::MAX), BlockAddr(u64::MAX), Version(u64::MAX));

    let mut tool = Wire::open(cluster.file(), FIRST, Caller::Admin);
    let queries = [
        Query::Ram(Scope::Page(u64::MAX)),
        Query::Ram(Scope::Blocks(vec![addr])),
        Query::Directory(Scope::Page(u64::MAX)),
        Query::Versions(vec![addr]),
        Query::Digests(shard),
        Query::Checksums(shard, (u16::MAX, addr)),
        Query::Checksums(shard, (0, addr)),
        Query::PastEnd { shard, volume: VolumeId(1), volumes_revision: 0, after: None },
        Query::PastEnd {
            shard: ShardId(0),
            volume: VolumeId(u32::MAX),
            volumes_revision: 0,
            after: Some(addr),
        },
    ];
    for query in queries {
        tool.send(&query);
        tool.receive::<Answer>();
    }
    let many = vec![addr; PAGE + 1];
    for query in [Query::Versions(many.clone()), Query::Frames(NodeId(1), Scope::Blocks(many))] {
        tool.send(&query);
        assert!(matches!(tool.receive(), Answer::Unavailable(why) if why.contains("at most")));
    }

    for mut wire in Wire::open_all(cluster.file(), FIRST, &node(1, 1)) {
        wire.send(&ToServer::Left(shard, SessionId(u64::MAX)));
        wire.send(&ToServer::Report { shard, term: Term(u64::MAX), seen: version, proof: None });
        wire.send(&ToServer::WhoLeads(vec![shard]));
        wire.send(&ToServer::Relayed(ServerId(u32::MAX)));
        wire.send(&ToServer::NoWay(onecopy_wire::lanes::ServerLane::first_of(ServerId(u32::MAX))));
        wire.send(&ToServer::Inspected(u64::MAX, Default::default()));
        let (term, action) = (Term(u64::MAX), Action::Reclaim { version, checksum: UNREAD });
        wire.send(&ToServer::Request(Request {
            id: 1,
            addr,
            term,
            volumes_revision: 0,
            generation: None,
            action,
        }));
        wire.next_body().unwrap();
    }
    assert_serves(&cluster, "after");
}

#[test]
fn a_crowd_of_one_kind_keeps_no_other_kind_out() {
    onecopy_net::socket::raise_open_files_limit().unwrap();
    let cluster = TestCluster::start(2);
    let file = cluster.file();

    let strangers: Vec<_> = (0..MAX_STRANGERS + 50).map(|_| Wire::knock(file, FIRST)).collect();
    let tools: Vec<_> = (0..MAX_TOOLS).map(|_| Wire::open(file, FIRST, Caller::Admin)).collect();
    Wire::greet(file, FIRST, Caller::Admin).expect_refusal("limit of 128 connections from tools");
    assert_serves(&cluster, "during");

    drop((strangers, tools));
    eventually("a tool has room again", || {
        matches!(Wire::greet(file, FIRST, Caller::Admin).receive(), Greeting::Welcome(..))
    });
}
