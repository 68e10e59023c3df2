//! What one credential can make a server or a coordinator hold, while others want to be served.

use std::net::TcpStream;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;
use std::{io, thread};

use onecopy_auth::{Credential, Holder, Stream};
use onecopy_cluster::messages::{self, Purpose};
use onecopy_cluster::{ClusterFile, Control, Role};
use onecopy_net::socket::raise_open_files_limit;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::frame::{self, Caller, Greeting, MAX_FRAME, framed};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::sequence::LONGEST_TURN;
use onecopy_wire::session::{Action, Placement, Reply, Request, ToNode, ToServer, Write};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Content, ServerId, ShardId, ZERO_BLOCK};

use crate::common::process::peak_memory_kib;
use crate::common::{PATIENCE, TestCluster, eventually, pattern, server};
use crate::raw_node::RawNode;
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, file_for, issue};

const FIRST: ServerId = ServerId(0);

/// Tests that hold thousands of connections take turns, as they share one limit on open files.
fn take_descriptors() -> MutexGuard<'static, ()> {
    static DESCRIPTORS: Mutex<()> = Mutex::new(());
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn reader(cluster: &TestCluster, name: &str) -> ClusterFile {
    raise_open_files_limit().unwrap();
    file_for(cluster, &issue(cluster, &format!("node {name} --volumes db --read-only")).0)
}

/// All but the last byte of a frame.
fn unfinished(length: usize) -> Vec<u8> {
    [&(length as u32).to_le_bytes()[..], &vec![0; length - 1]].concat()
}

#[track_caller]
fn assert_serves(cluster: &TestCluster, round: u32) {
    let volume = cluster.client(0).volume("other").unwrap();
    for block in (0..1024).step_by(16) {
        volume.write(block, &pattern(block, round)).unwrap();
        assert!(volume.read(block).unwrap()[..] == pattern(block, round));
    }
}

/// Writes block 0 of `db`. Returns its shard's entry, and a request that reads it.
fn scan_of_a_block(cluster: &TestCluster) -> (ShardEntry, Vec<u8>) {
    let client = cluster.client(0);
    client
        .volume("db")
        .unwrap()
        .write_with(0, &pattern(0, 0), onecopy_client::Placement::Evict)
        .unwrap();
    let map = Control::new(cluster.file()).map().unwrap();
    let addr = BlockAddr::new(map.volumes.named("db").unwrap().id, 0);
    let (entry, volumes_revision) = (map.locate(addr), map.volumes.revision);
    let (term, action) = (entry.term, Action::Scan);
    let scan = Request { id: 1, addr, term, volumes_revision, generation: None, action };
    (*entry, framed(&ToServer::Request(scan)))
}

/// Returns once a node's requests are answered with blocks.
fn await_block(wire: &mut Wire, scan: &[u8]) {
    let give_up = Instant::now() + PATIENCE;
    wire.send_bytes(scan);
    while !next_is_block(wire) {
        assert!(Instant::now() < give_up, "it is refused for good; has the shard failed over?");
        wire.send_bytes(scan);
    }
}

/// Whether the next reply is the block, and not a refusal for now.
fn next_is_block(wire: &mut Wire) -> bool {
    loop {
        match ClusterVersion::NEWEST.decode(&wire.next_body().unwrap()).unwrap() {
            ToNode::Reply { reply: Reply::Block { content, .. }, .. } => {
                assert!(content.bytes.0[..] == pattern(0, 0));
                return true;
            }
            ToNode::Reply { .. } => return false,
            _ => {}
        }
    }
}

/// Opens `count` nodes' connections, of which each has then had a block.
fn crowd(file: &ClusterFile, entry: ShardEntry, scan: &[u8], count: u64) -> Vec<Wire> {
    let primary = entry.primary.unwrap().server;
    let open = |id| Wire::open_for(file, primary, entry.shard, node(id, 1));
    let mut wires = Vec::from_iter((0..count).map(open));
    wires.iter_mut().for_each(|wire| await_block(wire, scan));
    wires
}

#[test]
fn unfinished_frames_pin_bounded_memory_at_a_server_and_time_out() {
    let _turn = take_descriptors();
    let cluster = cluster_with_volumes();
    let (file, pid) = (reader(&cluster, "reports"), cluster.pid(server(0)).unwrap());
    let before = peak_memory_kib(pid);
    let stall = |id, length| {
        // They are spread over the lanes, which share one budget.
        let wire = Wire::open_for(&file, FIRST, ShardId(id as u32 % 16), node(id, 1));
        // It may be closed at any byte.
        let _ = wire.stream.send(&unfinished(length));
        wire
    };
    let _longest = Vec::from_iter((0..400).map(|id| stall(id, MAX_FRAME)));
    let _many = Vec::from_iter((400..3900).map(|id| stall(id, 64 << 10)));
    assert_serves(&cluster, 1);
    let grown = peak_memory_kib(pid) - before;
    println!("the server grew by {grown} KiB");
    assert!(grown < 192 << 10);
    stall(3900, 100).expect_dismissal("left unfinished");
}

#[test]
fn unread_replies_pin_bounded_memory_at_a_server() {
    let _turn = take_descriptors();
    let cluster = cluster_with_volumes();
    let (file, (entry, scan)) = (reader(&cluster, "reports"), scan_of_a_block(&cluster));
    let pid = cluster.pid(server(entry.primary.unwrap().server.0)).unwrap();
    let (wires, requests) = (crowd(&file, entry, &scan, 1000), scan.repeat(2000));
    let before = peak_memory_kib(pid);
    // Some may be closed.
    wires.iter().for_each(|wire| _ = wire.stream.send_at_once(&requests));
    assert_serves(&cluster, 1);
    let grown = peak_memory_kib(pid) - before;
    println!("the server grew by {grown} KiB");
    assert!(grown < 192 << 10);
}

#[test]
fn nodes_that_share_a_credential_and_fall_behind_get_every_answer() {
    const DEPTH: usize = 256;
    let cluster = cluster_with_volumes();
    let (file, (entry, scan)) = (reader(&cluster, "reports"), scan_of_a_block(&cluster));
    let mut wires = crowd(&file, entry, &scan, 250);
    // The answers come to 500 MiB.
    wires.iter_mut().for_each(|wire| wire.send_bytes(&scan.repeat(DEPTH)));
    assert_serves(&cluster, 1);
    thread::scope(|scope| {
        for wires in wires.chunks_mut(10) {
            scope.spawn(|| {
                for wire in wires {
                    (0..DEPTH).for_each(|_| _ = next_is_block(wire));
                    await_block(wire, &scan);
                }
            });
        }
    });
}

#[test]
fn a_credential_that_has_every_place_at_a_server_gives_way_to_others() {
    let _turn = take_descriptors();
    let cluster = cluster_with_volumes();
    let (greedy, other) = (reader(&cluster, "greedy"), reader(&cluster, "other"));
    let callers: [fn(u64) -> Caller; 2] = [|id| node(id, 1), |_| Caller::Admin];
    for caller in callers {
        let admitted = |id| {
            let mut wire = Wire::greet(&greedy, FIRST, caller(id));
            matches!(wire.receive(), Greeting::Welcome(..)).then_some(wire)
        };
        let mut places = Vec::from_iter((0..).map_while(admitted));
        let _other = Wire::open(&other, FIRST, caller(0));
        places.pop().unwrap().expect_dismissal("this credential has the most");
        assert!(admitted(1 << 20).is_none());
        assert_serves(&cluster, 1);
    }
}

/// A link to coordinator 0, if it lets one in.
pub fn link(file: &ClusterFile, credential: &Credential) -> Option<Wire> {
    let socket = TcpStream::connect(&file.coordinators[0].address).unwrap();
    let deadline = Instant::now() + PATIENCE;
    let mut wire =
        Wire::new(Stream::dial(socket, credential, Holder::Coordinator(0), deadline).unwrap());
    let caller = messages::Caller { coordinator: 0, purpose: Purpose::Link };
    wire.send(&onecopy_net::handshake::plain_hello(credential, caller));
    let greeting = wire.next_body().unwrap();
    let is_refusal = matches!(frame::decode(&greeting), Ok(messages::Reply::<()>::Rejected(_)));
    (!is_refusal).then_some(wire)
}

#[test]
fn a_coordinator_bounds_a_credentials_memory_and_places_and_ends_a_stalled_frame() {
    let _turn = take_descriptors();
    let cluster = cluster_with_volumes();
    let (file, pid) = (reader(&cluster, "greedy"), cluster.pid(Role::Coordinator(0)).unwrap());
    let greedy = file.client_credential().unwrap();
    let mut places = Vec::from_iter(std::iter::from_fn(|| link(&file, &greedy)));
    let other = cluster.file().client_credential().unwrap();
    assert!(link(&file, &other).is_some(), "it has no place for another credential");

    let before = peak_memory_kib(pid);
    // Some may be closed.
    places.iter().for_each(|wire| _ = wire.stream.send(&unfinished(messages::MAX_REQUEST)));
    let deadline = Instant::now() + PATIENCE;
    for wire in &mut places {
        let ended = std::iter::repeat_with(|| wire.stream.receive(&mut Vec::new(), deadline));
        assert_ne!(ended.filter_map(Result::err).next().unwrap().kind(), io::ErrorKind::TimedOut);
    }
    let grown = peak_memory_kib(pid) - before;
    println!("the coordinator grew by {grown} KiB for {} callers", places.len());
    assert!(grown < 128 << 10);
    assert_serves(&cluster, 1);
}

/// Sends a write of `addr` that is older than whatever its primary has seen of other nodes.
fn send_late_write(node: &mut RawNode, id: u64, addr: BlockAddr) {
    let write = Write {
        number: id,
        confirmed_below: 0,
        moment: 0,
        retry_after: None,
        keeps_frame: Default::default(),
        heard: Default::default(),
        if_version: None,
        sequence: Default::default(),
        placement: Placement::Uncached,
        content: Some(Content::of(&ZERO_BLOCK)),
    };
    let (term, volumes_revision) = (node.map.locate(addr).term, node.map.volumes.revision);
    let action = Action::Write(write);
    let request = Request { id, addr, term, volumes_revision, generation: None, action };
    node.wire.send(&ToServer::Request(request));
}

/// Whether write `id` is held. If not, it is turned away.
fn is_challenged(node: &mut RawNode, id: u64) -> bool {
    loop {
        match ClusterVersion::NEWEST.decode(&node.wire.next_body().unwrap()).unwrap() {
            ToNode::Challenge { id: of, .. } if of == id => return true,
            ToNode::Reply { id: of, reply, .. } if of == id => {
                assert_eq!(reply, Reply::Busy);
                return false;
            }
            _ => {}
        }
    }
}

#[test]
fn a_credential_that_answers_no_challenge_leaves_others_a_place_for_their_writes() {
    const PLACES: u64 = 512;
    let cluster = cluster_with_volumes();
    let connect = |name| {
        let credential = issue(&cluster, &format!("node {name} --volumes db")).0;
        let mut node = RawNode::connect(&file_for(&cluster, &credential), "db");
        node.ask(Action::Settle).unwrap();
        node
    };
    // A later connection makes the writes of the earlier ones suspect.
    let [mut mute, mut other, _newest] = ["mute", "other", "newest"].map(connect);
    let (first, second) = (mute.addr, BlockAddr::new(mute.addr.volume(), 1));
    let mut ids = 2..;
    // A held write is dropped after a second, so on a slow host the places may not fill at once.
    eventually("every place stays taken", || {
        let mut is_held = |node: &mut RawNode, addr, count| {
            let sent = ids.by_ref().take(count).inspect(|&id| send_late_write(node, id, addr));
            let last = sent.last().unwrap();
            is_challenged(node, last)
        };
        let began = Instant::now();
        let was_full = !is_held(&mut mute, first, PLACES as usize + 1);
        let has_place = is_held(&mut other, second, 1);
        let is_full = !is_held(&mut mute, first, 1);
        let counts = was_full && is_full && began.elapsed() < LONGEST_TURN;
        assert!(has_place || !counts, "the other's write was turned away");
        if !counts {
            // The next attempt begins with every place free.
            thread::sleep(2 * LEASE);
        }
        counts
    });
}
