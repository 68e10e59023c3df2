//! The link between two servers, with the test in the place of one.

use std::net::TcpListener;
use std::thread;

use onecopy_auth::{Credential, Stream};
use onecopy_wire::frame::{self, Caller, Greeting, Hello, PartnerHello};
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::version::{Build, ClusterVersion};
use onecopy_wire::{Incarnation, Member};

use crate::common::{TestCluster, eventually, server};
use crate::wire::Wire;
use crate::{FIRST, SECOND};

/// Waits for a dial from the first server, and lets it in.
fn answer(listener: &TcpListener, credential: &Credential) -> Wire {
    let mut accepted = None;
    eventually("the partner dials", || {
        accepted = listener.accept().ok();
        accepted.is_some()
    });
    let mut wire = Wire::new(Stream::accept(accepted.unwrap().0, credential).unwrap());
    let hello: Hello = wire.receive();
    assert!(matches!(hello.caller, Caller::Server(it) if it.member.server == FIRST));
    wire.send(&Greeting::Welcome(
        Member { server: SECOND, incarnation: Incarnation(1) },
        Build::THIS,
    ));
    expect_heartbeat(&mut wire);
    wire
}

/// A link opens with the sender's mark, a block of ballast, and then a heartbeat.
#[track_caller]
fn expect_heartbeat(wire: &mut Wire) {
    let body = wire.next_body().unwrap();
    assert!(matches!(frame::decode(&body).unwrap(), PeerMessage::Seen(_)));
    let body = wire.next_body().unwrap();
    assert!(matches!(frame::decode(&body).unwrap(), PeerMessage::Ballast(_)));
    let body = wire.next_body().unwrap();
    assert!(matches!(ClusterVersion::NEWEST.decode(&body).unwrap(), PeerMessage::Beat(_)));
}

/// These tests play a partner with one lane, and follow its one link.
fn of_one_lane_each() -> TestCluster {
    let threads = Some(onecopy_launch::Threads::Each(1));
    TestCluster::with(&onecopy_launch::Spec { servers: Some(2), threads, ..Default::default() })
}

#[test]
fn the_lower_id_dials_again_after_an_end_a_bad_frame_or_silence() {
    let mut cluster = of_one_lane_each();
    cluster.kill(server(1));
    let listener = TcpListener::bind(&cluster.file().server(SECOND).unwrap().address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let credential = cluster.file().credential_of(server(1)).unwrap();

    drop(answer(&listener, &credential));
    let mut wire = answer(&listener, &credential);
    wire.send(&99u8);
    wire.expect_dismissal("malformed frame");
    let _silent = answer(&listener, &credential);
    answer(&listener, &credential);

    drop(listener);
    cluster.restart(server(1)).unwrap();
    cluster.settle();
}

#[test]
fn a_partner_of_two_releases_ago_is_refused_and_told_the_way_on() {
    let (cluster, first) = (of_one_lane_each(), ClusterVersion::FIRST);
    let build = Build { newest: first, oldest: first, oldest_client: first, release: [0, 4, 0] };
    let (file, member) = (cluster.file(), Member { server: FIRST, incarnation: Incarnation(1) });
    let mut old = Wire::dial(file, SECOND, &file.credential_of(server(0)).unwrap());
    let caller = Caller::Server(PartnerHello::of(member));
    old.send(&Hello { build, cluster: file.id, epoch: None, caller });
    old.expect_refusal("upgrade the older of the two, one release at a time");
}

#[test]
fn a_new_link_replaces_the_old_but_a_late_hello_does_not() {
    let mut cluster = of_one_lane_each();
    cluster.kill(server(0));
    let caller =
        || Caller::Server(PartnerHello::of(Member { server: FIRST, incarnation: Incarnation(1) }));
    let file = cluster.file();

    let mut late = Wire::dial(file, SECOND, &file.credential_of(server(0)).unwrap());
    let mut old = Wire::open(file, SECOND, caller());
    late.send(&Hello { build: Build::THIS, cluster: file.id, epoch: None, caller: caller() });
    late.expect_refusal("has replaced this one");

    let mut new = Wire::open(file, SECOND, caller());
    old.last_body();
    expect_heartbeat(&mut new);
}

#[test]
fn a_server_of_another_release_is_not_taken_for_stopped() {
    let mut cluster = TestCluster::start(2);
    cluster.kill(server(1));
    let (mut file, listener) = (cluster.file().clone(), TcpListener::bind("127.0.0.1:0").unwrap());
    file.servers[1].address = listener.local_addr().unwrap().into();
    let (path, key) = (cluster.dir().join("other.toml"), file.credential_of(server(1)).unwrap());
    file.save(&path).unwrap();
    let refusal = frame::framed(&Greeting::Refused("the caller speaks wire version 9".into()));
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut wire = Wire::new(Stream::accept(socket, &key).unwrap());
            let _ = wire.next_body().and_then(|_| wire.stream.send(&refusal));
        }
    });
    let declare = cluster.onecopy("declare-lost 1 --yes --cluster").arg(&path);
    declare.fails("is running, and refuses this command (the caller speaks wire version 9)");
}
