//! Wrong callers, wrong frames and wrong directories.

use std::fs;
use std::net::TcpStream;
use std::time::Instant;

use onecopy_auth::{Holder, Stream};
use onecopy_cluster::messages::{Caller, FromLink, Hello, MAX_REPLY, Purpose, Reply};
use onecopy_cluster::{ClusterFile, Control, ControlError, Interest, Role};
use onecopy_wire::frame::framed;
use onecopy_wire::version::Build;
use onecopy_wire::{ClusterId, ServerId, ShardId, frame};

use crate::harness::{Cluster, EVENTUALLY, Watcher, eventually, start_link, takeover};

/// Sends `bytes` to coordinator 0, and returns the reason in its last frame.
fn rejection(cluster: &Cluster, bytes: &[u8]) -> String {
    let socket = TcpStream::connect(&cluster.file.coordinators[0].address).unwrap();
    let credential = cluster.file.credential_of(Role::Coordinator(0)).unwrap();
    let (mut received, deadline) = (Vec::new(), Instant::now() + EVENTUALLY);
    let stream = Stream::dial(socket, &credential, Holder::Coordinator(0), deadline).unwrap();
    stream.send(bytes).unwrap();
    while stream.receive(&mut received, deadline).is_ok() {}
    assert!(Instant::now() < deadline, "it did not hang up");
    let (mut rest, mut last) = (&received[..], &[][..]);
    while let Some(body) = frame::body(rest, MAX_REPLY).unwrap() {
        (rest, last) = (&rest[frame::PREFIX + body.len()..], body);
    }
    let Ok(Reply::<()>::Rejected(reason)) = frame::decode(last) else { panic!("{received:?}") };
    reason
}

#[test]
fn bad_frames_are_told_why_and_harm_nothing() {
    let cluster = Cluster::running(1, 2);
    let caller = Caller { coordinator: 0, purpose: Purpose::Call };
    let hello = Hello { build: Build::THIS, cluster: cluster.file.id, epoch: None, caller };
    let hello_of = |caller| framed(&Hello { caller, ..hello });
    let after_hello =
        |purpose, bytes: &[u8]| [&hello_of(Caller { purpose, ..caller }), bytes].concat();
    let proposal = takeover(&cluster.control.map().unwrap().shards[0], 1);
    let cases = [
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "over the limit"),
        (framed(&()), "malformed"),
        (framed(&(4u16, "an earlier release's hello")), "upgrade the older of the two"),
        (hello_of(Caller { coordinator: 4, ..caller }), "coordinator 0 answers there"),
        (framed(&Hello { cluster: ClusterId(7), ..hello }), "wants cluster"),
        (after_hello(Purpose::Call, &framed(&[200u8; 9])), "malformed"),
        (after_hello(Purpose::Call, &framed(&vec![0u8; 100_000])), "over the limit"),
        (after_hello(Purpose::Link, &framed(&FromLink::Propose(vec![proposal; 513]))), "at most"),
        (after_hello(Purpose::Peer, &[255; 4]), "over the limit"),
        (after_hello(Purpose::Peer, &framed(&[200u8; 9])), "malformed"),
    ];
    for (bytes, words) in cases {
        let reason = rejection(&cluster, &bytes);
        assert!(reason.contains(words), "{reason}");
    }
    assert_eq!(cluster.control.map().unwrap(), cluster.file.initial_map().unwrap());
}

#[test]
fn a_caller_of_another_cluster_is_told_so_without_a_wait() {
    let cluster = Cluster::running(3, 2);
    let credentials = cluster.file.credentials.join("other");
    let other =
        ClusterFile { id: ClusterId(!cluster.file.id.0), credentials, ..cluster.file.clone() };
    other.create_credentials().unwrap();
    let forever = std::time::Duration::MAX;
    let call = Control::new(&other).with_timeout(forever).create_volume("v", 1).unwrap_err();
    let link = start_link(&other, Interest::Everything, drop).first_map(forever).unwrap_err();
    for error in [call, link] {
        let ControlError::Rejected(reason) = error else { panic!("{error}") };
        assert!(reason.contains("credentials of different clusters"), "{reason}");
    }
}

#[test]
fn a_coordinator_refuses_a_directory_that_it_must_not_use() {
    let mut cluster = Cluster::running(3, 2);
    let (file, data) = (cluster.file.clone(), cluster.data(0));
    let refuses = |file: &ClusterFile, id, words: &str| {
        let error = onecopy_coordinator::run(file, id, &data).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    };
    refuses(&file, 0, "already in use");
    cluster.kill(0);
    refuses(&file, 1, "belongs to coordinator 0");
    refuses(&file, 9, "no coordinator 9");
    refuses(&ClusterFile { id: ClusterId(!file.id.0), ..file.clone() }, 0, "another cluster");

    let mut shrunk = file.clone();
    shrunk.coordinators.truncate(1);
    refuses(&shrunk, 0, "formed with coordinators {0, 1, 2}");

    let mut log = fs::read(cluster.log(0)).unwrap();
    log[8] = 7;
    let sum = onecopy_wire::crc32c(&log[..12]);
    log[12..16].copy_from_slice(&sum.to_le_bytes());
    fs::write(cluster.log(0), &log).unwrap();
    refuses(&file, 0, "format 7");
    assert_eq!(fs::read(cluster.log(0)).unwrap(), log);
}

#[test]
fn a_failed_write_ends_the_coordinator_and_names_the_file() {
    let cluster = Cluster::new(1, 2);
    fs::create_dir_all(cluster.log(0).with_added_extension("new")).unwrap();
    let error = onecopy_coordinator::run(&cluster.file, 0, &cluster.data(0)).unwrap_err();
    assert!(error.to_string().contains("map.log"), "{error}");
}

#[test]
fn a_crowd_is_turned_away_and_the_coordinators_still_reach_each_other() {
    let mut cluster = Cluster::new(3, 2);
    // That leaves room for 16 callers.
    cluster.open_files = Some(208);
    cluster.ids().for_each(|id| cluster.start(id));
    let leader = cluster.settle()[0];
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let link = |_| start_link(&cluster.file, Interest::Everything, drop);
    let crowd: Vec<_> = (0..24).map(link).collect();
    let credential = cluster.file.credential_of(Role::Server(ServerId(0))).unwrap();
    let one_more = Control::with_credential(&cluster.file, credential);
    let full = || {
        let mut problems = one_more.coordinators().into_iter().map(|it| it.problem);
        problems.all(|it| it.is_some_and(|it| it.contains("16 callers already"))).then_some(())
    };
    eventually("every coordinator to be full", full);
    eventually("another credential to get in", || cluster.control.volumes().ok());

    // An election takes new connections.
    cluster.kill(leader);
    assert_eq!(server.swap(takeover(&server.first_entry(ShardId(0)), 1)).membership(), 1);
    drop(crowd);
    eventually("room for a call", || one_more.volumes().ok());
}
