//! A limited credential, or a caller with none, leaves every process running and every tool working.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use onecopy_cluster::messages::{Answer, Call, FromLink, Reply, ToLink};
use onecopy_cluster::{Control, Interest, MapLink, Role};
use onecopy_net::admin::ServerClient;
use onecopy_protocol::map_rules::{Action, NewServer, VolumeEdit, VolumeRef};
use onecopy_protocol::runs::Run;
use onecopy_wire::frame::{Caller, framed};
use onecopy_wire::inspect::Query;
use onecopy_wire::{Incarnation, Member, NodeId, ServerId, ShardId, VolumeId};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::budgets::{link, reader};
use crate::cluster_with_volumes;
use crate::common::{PATIENCE, eventually};
use crate::wire::Wire;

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
