//! Two processes of one server ask the leading coordinator for its name.

use std::net::{Shutdown, TcpStream};
use std::time::Instant;

use onecopy_auth::{Holder, Stream};
use onecopy_cluster::messages::{Caller, FromLink, Purpose, Reply, ToLink};
use onecopy_cluster::{ClusterFile, Interest, Role};
use onecopy_map_rules::runs::Run;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Incarnation, Member, ServerId};

use crate::common::{PATIENCE, TestCluster, server};
use crate::wire::Wire;

/// A new process of server 0, which has asked for the map.
fn introduce(file: &ClusterFile, incarnation: u64) -> (Wire, TcpStream) {
    let status = onecopy_inspect::status(file);
    let coordinator = status.coordinators.iter().find(|it| it.leader).unwrap().id;
    let socket = TcpStream::connect(&file.coordinators[coordinator as usize].address).unwrap();
    let credential = file.credential_of(Role::Server(ServerId(0))).unwrap();
    let (holder, deadline) = (Holder::Coordinator(coordinator), Instant::now() + PATIENCE);
    let stream = Stream::dial(socket.try_clone().unwrap(), &credential, holder, deadline);
    let (mut wire, caller) =
        (Wire::new(stream.unwrap()), Caller { coordinator, purpose: Purpose::Link });
    wire.send(&onecopy_net::handshake::plain_hello(&credential, caller));
    wire.next_body().unwrap();
    let member = Member { server: ServerId(0), incarnation: Incarnation(incarnation) };
    wire.send(&FromLink::Introduce(Run::starting(member, file.servers[0].address.to_string())));
    let interest = Interest::Everything;
    wire.send(&FromLink::Watch { interest, seen: None, told: None, has_map: false });
    (wire, socket)
}

/// Whether such a message comes before the connection ends.
fn hears(wire: &mut Wire, is_meant: fn(&ToLink) -> bool) -> bool {
    std::iter::from_fn(|| wire.next_body().ok()).any(|body| {
        matches!(ClusterVersion::NEWEST.decode(&body), Ok(Reply::Message(it)) if is_meant(&it))
    })
}

#[test]
fn a_process_that_dies_while_it_contends_takes_nobodys_place() {
    let mut cluster = TestCluster::start(2);
    cluster.kill(server(0));
    let is_map = |it: &ToLink| matches!(it, ToLink::Update(..));
    let (mut holder, _) = introduce(cluster.file(), 1);
    assert!(hears(&mut holder, is_map));
    let (mut dead, socket) = introduce(cluster.file(), 2);
    socket.shutdown(Shutdown::Write).unwrap();
    assert!(!hears(&mut dead, is_map), "it has become the server");
    holder.send(&FromLink::Ping);
    assert!(hears(&mut holder, |it| matches!(it, ToLink::StillHere)));
}
