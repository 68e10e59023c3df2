//! A limited credential, or a caller with none, leaves every process running and every tool working.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use onecopy_cluster::messages::{Answer, Call, FromLink, Reply, ToLink};
use onecopy_cluster::{ClusterFile, Control, Interest, MapLink, Role};
use onecopy_launch::Process;
use onecopy_map_rules::runs::Run;
use onecopy_map_rules::{Action, NewServer, VolumeEdit, VolumeRef};
use onecopy_net::admin::ServerClient;
use onecopy_wire::frame::{Caller, decode, framed};
use onecopy_wire::inspect::{FRAME_PAGE, FramePage, FrameRow, Query, Scope};
use onecopy_wire::session::{self, Request, ToNode, ToServer};
use onecopy_wire::{
    BlockAddr, Incarnation, Member, NodeId, ServerId, ShardId, Token, Version, VolumeId,
    ZERO_BLOCK, checksum,
};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::budgets::{link, reader};
use crate::common::{PATIENCE, TestCluster, eventually};
use crate::raw_node::RawNode;
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, file_for, issue};

/// The grants that a limited credential gets in one shard.
pub const ALLOWANCE: usize = 1 << 17;

#[test]
fn a_coordinator_keeps_nothing_that_a_node_may_not_send() {
    let cluster = cluster_with_volumes();
    let file = reader(&cluster, "reports");
    let refusal = |message: FromLink| {
        let mut wire = link(&file, &file.client_credential().unwrap()).unwrap();
        wire.send(&message);
        let mut replies = std::iter::repeat_with(|| wire.receive()).take(60);
        let why = replies.find_map(|reply| match reply {
            Reply::Rejected(why) | Reply::Message(ToLink::Answer(_, Answer::TryAgain(why))) => {
                Some(why)
            }
            Reply::Message(ToLink::Answer(_, answer)) => panic!("{answer:?}"),
            _ => None,
        });
        why.is_some_and(|why| why.contains("does not allow") && why.len() < 200)
    };
    let basis = |action| FromLink::Call(1, Call::Basis(action));
    let empty = NewServer { address: String::new(), ..NewServer::from(&file.servers[0]) };
    assert!(refusal(basis(Action::Relocate(vec![empty; 10_000]))));
    let (long, node) = ("x".repeat(60_000), NodeId(1));
    let volume = VolumeRef { id: VolumeId(1), name: long.clone() };
    assert!(refusal(basis(Action::Volume {
        volume,
        edit: VolumeEdit::Attach { node, replacing: None }
    })));
    let member = Member { server: ServerId(0), incarnation: Incarnation(1) };
    assert!(refusal(FromLink::Introduce(Run::starting(member, long))));
}

#[test]
fn long_labels_leave_a_servers_status_readable() {
    let cluster = cluster_with_volumes();
    let file = reader(&cluster, "reports");
    let connect = |id: u64| {
        let (node, label, route) = (NodeId(id), "€".repeat(1300), Default::default());
        let caller = Caller::Node { node, dial: 1, label, route };
        Wire::open_for(&file, ServerId(0), ShardId(id as u32 % 16), caller)
    };
    let _crowd = Vec::from_iter((0..300).map(connect));
    eventually("status counts them", || {
        onecopy_inspect::status(cluster.file()).database_nodes == 300
    });
    let (first, admin) = (&file.servers[0], cluster.file().client_credential().unwrap());
    let tool = ServerClient::connect(first.address.as_str(), first.id, &admin, PATIENCE);
    let status = tool.unwrap().ask(&Query::Status).unwrap();
    assert!(framed(&status).len() < 128 << 10);
}

#[test]
fn silent_connections_that_never_asked_for_a_block_leave_an_audit_clean() {
    let cluster = cluster_with_volumes();
    let file = reader(&cluster, "reports");
    let _silent = Wire::open(&file, ServerId(0), node(1, 1));
    cluster.onecopy("audit").ok();
    let mut holder = RawNode::connect(&file, "db");
    holder.ask(session::Action::Read).unwrap();
    assert_eq!(onecopy_inspect::audit(cluster.file()).unreachable.len(), 1);
}

#[test]
fn an_audit_ends_and_names_the_nodes_whose_pages_never_do() {
    let cluster = cluster_with_volumes();
    let file = reader(&cluster, "reports");
    for step in [0, 1] {
        let mut node = RawNode::connect(&file, "db");
        node.ask(session::Action::Scan).unwrap();
        thread::spawn(move || {
            let mut cursor = 0;
            while let Ok(body) = node.wire.next_body() {
                if let Ok(ToNode::Inspect(number, _)) = decode(&body) {
                    cursor += step;
                    thread::sleep(Duration::from_millis(10));
                    let page = FramePage { next: Some(cursor), ..FramePage::default() };
                    let _ = node.wire.stream.send(&framed(&ToServer::Inspected(number, page)));
                }
            }
        });
    }
    assert_audit_names_two_nodes(&cluster);
}

/// Has a node answer audits with `count` copies that it was never granted, `spread` blocks apart.
fn invent_copies(file: &ClusterFile, spread: u64, count: u64) {
    let mut node = RawNode::connect(file, "db");
    node.ask(session::Action::Scan).unwrap();
    let row = move |number| FrameRow {
        addr: BlockAddr::new(node.addr.volume(), number * spread),
        token: Token(number),
        version: Version::ZERO,
        readable: true,
        intact: true,
    };
    thread::spawn(move || {
        while let Ok(body) = node.wire.next_body() {
            let Ok(ToNode::Inspect(number, scope)) = decode(&body) else { continue };
            let mut page = FramePage::default();
            match scope {
                Scope::Page(from) => {
                    let to = count.min(from + FRAME_PAGE as u64);
                    (page.rows, page.next) =
                        ((from..to).map(row).collect(), (to < count).then_some(to));
                }
                _ if count == 1 => page.rows = vec![row(0)],
                _ => {}
            }
            let _ = node.wire.stream.send(&framed(&ToServer::Inspected(number, page)));
        }
    });
}

#[test]
fn an_audit_ends_and_names_the_nodes_that_invent_copies() {
    let cluster = cluster_with_volumes();
    let file = reader(&cluster, "reports");
    // One shows a new block in each row, and the other new copies of one block.
    for spread in [1, 0] {
        invent_copies(&file, spread, u64::MAX);
    }
    assert_audit_names_two_nodes(&cluster);
}

// A known issue: a node whose cache is broken would say the very same.
#[test]
#[should_panic(expected = "a reader failed the audit")]
fn a_reader_cannot_fail_an_audit_by_inventing_a_copy() {
    let cluster = cluster_with_volumes();
    invent_copies(&reader(&cluster, "reports"), 1, 1);
    let output = cluster.onecopy("audit").output();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "a reader failed the audit: {said}");
}

fn assert_audit_names_two_nodes(cluster: &TestCluster) {
    let mut audit = Process(cluster.onecopy("audit").spawn());
    eventually("the audit ends", || audit.0.try_wait().unwrap().is_some());
    let (stdout, stderr) = (audit.0.stdout.take().unwrap(), audit.0.stderr.take().unwrap());
    let said = std::io::read_to_string(stdout.chain(stderr)).unwrap();
    assert!(said.contains("2 unreachable") && said.contains("database node"), "{said}");
}

/// Asks for grants of 1,024 more unwritten blocks in the shard of the node's own, and counts them.
fn hoard(node: &mut RawNode, next_block: &mut u64) -> usize {
    let (map, entry) = (&node.map, node.map.locate(node.addr));
    let (term, volumes_revision) = (entry.term, map.volumes.revision);
    let action =
        session::Action::Reclaim { version: Version::ZERO, checksum: checksum(&ZERO_BLOCK) };
    let request = |addr| Request { id: 1, addr, term, volumes_revision, generation: None, action };
    let all = (*next_block..).inspect(|block| *next_block = block + 1);
    let blocks = all.map(|block| BlockAddr::new(node.addr.volume(), block));
    let blocks = blocks.filter(|&it| map.locate(it).shard == entry.shard).take(1024);
    let frames = Vec::from_iter(blocks.map(|it| framed(&ToServer::Request(request(it)))));
    node.wire.send_bytes(&frames.concat());
    let replies = std::iter::repeat_with(|| match decode(&node.wire.next_body().unwrap()) {
        Ok(ToNode::Reply { grant, .. }) => Some(grant.is_some()),
        _ => None,
    });
    replies.flatten().take(1024).filter(|&is_granted| is_granted).count()
}

#[test]
fn a_credentials_nodes_share_a_bounded_number_of_grants() {
    let cluster = cluster_with_volumes();
    cluster.onecopy("volume create thin --size 16TiB").ok();
    let file_of = |name: &str| {
        file_for(&cluster, &issue(&cluster, &format!("node {name} --volumes thin --read-only")).0)
    };
    let (mut next_block, mut goes) = (0, 0);
    // On a slow host a session may lapse or a shard fail over, which frees grants. So each go has a
    // new credential and a new map.
    eventually("two nodes get the allowance and no more, and another credential gets some", || {
        goes += 1;
        let (greedy, other) = (file_of(&format!("greedy{goes}")), file_of(&format!("other{goes}")));
        let mut nodes = [&greedy, &greedy, &other].map(|file| RawNode::connect(file, "thin"));
        let (mut total, mut last) = (0, 0);
        for round in 0..ALLOWANCE / 1024 + 32 {
            last = hoard(&mut nodes[round % 2], &mut next_block);
            total += last;
        }
        last == 0 && total == ALLOWANCE && hoard(&mut nodes[2], &mut next_block) > 0
    });
}

#[test]
fn coordinators_outlast_a_lack_of_descriptors_while_a_snapshot_is_due() {
    let cluster = cluster_with_volumes();
    let file = cluster.file();
    let credential = file.client_credential().unwrap();
    let link = MapLink::start(file, credential, Interest::Everything, drop);
    let volume = link.first_map(PATIENCE).unwrap().volumes.named("db").unwrap().clone();
    let control = link.control().with_timeout(PATIENCE);
    let change = |control: &Control| control.set_victim_cache(&volume, true);
    // A snapshot is due after 1,024 entries.
    (0..900).for_each(|_| _ = change(&control).unwrap());
    let limit_files = |current| {
        for id in 0..3 {
            let pid = Pid::from_raw(cluster.pid(Role::Coordinator(id)).unwrap() as i32);
            let limit = Rlimit { current, ..getrlimit(Resource::Nofile) };
            prlimit(pid, Resource::Nofile, limit).unwrap();
        }
    };
    limit_files(Some(0));
    let impatient = control.clone().with_timeout(Duration::from_secs(2));
    let changes = (0..300).take_while(|_| change(&impatient).is_ok()).count();
    println!("{changes} changes went through without a free descriptor");
    limit_files(getrlimit(Resource::Nofile).maximum);
    change(&control).unwrap();
}

#[test]
fn silent_connections_keep_no_probe_from_a_metrics_port() {
    let cluster = cluster_with_volumes();
    let address = cluster.file().coordinators[0].metrics.as_ref().unwrap();
    let _silent = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    let (mut probe, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    probe.write_all(b"GET /livez HTTP/1.1\r\n\r\n").unwrap();
    probe.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}
