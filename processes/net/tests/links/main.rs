//! Links, driven by hand against plain sockets and against each other.

mod bursts;
mod crowds;
mod harness;
mod light;

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use onecopy_auth::{AuthError, Encryption};
use onecopy_net::{NetError, Poller};
use onecopy_os::clock;
use onecopy_wire::frame::{Caller, MAX_FRAME, PartnerHello, framed};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, Time};
use socket2::{SockFilter, SockRef};

use crate::harness::{Event, Loop, PATIENCE, SERVER};

/// Writes as much of `bytes` as the socket takes now, and keeps the rest.
fn offer(mut socket: &TcpStream, bytes: &mut &[u8]) {
    socket.set_nonblocking(true).unwrap();
    match socket.write(bytes) {
        Ok(count) => *bytes = &bytes[count..],
        Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock),
    }
}

#[test]
fn frames_arrive_whole_and_in_order_however_the_stream_is_cut() {
    let sizes = [0, 1, 8192, 3, 300_000, 0, MAX_FRAME - 4, 17];
    let messages = sizes.map(|size| (0..size).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    for (piece, messages) in [(1, &messages[..4]), (4099, &messages), (1 << 22, &messages)] {
        let mut server = Loop::new();
        let (socket, _) = server.caller();
        let stream: Vec<u8> = messages.iter().flat_map(|bytes| framed(&Some(bytes))).collect();
        for mut piece in stream.chunks(piece) {
            while !piece.is_empty() {
                offer(&socket, &mut piece);
                server.round();
            }
        }
        server.run_until(|this| this.seen.len() == messages.len());
        assert!(server.frames() == messages, "in pieces of {piece}");
    }
}

#[test]
fn the_kernel_ends_a_silent_link_only_if_nobody_is_there() {
    let mut server = Loop::new();
    let [(_silent, kept), (gone, ended)] = [server.caller(), server.caller()];
    // This filter takes no packet, as if the machine had lost its power.
    let take_nothing = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    SockRef::from(&gone).attach_filter(&[take_nothing]).unwrap();
    [kept, ended].into_iter().for_each(|link| server.links.end_when_dead(link));
    assert!(matches!(server.next(), (link, Event::Closed(_)) if link == ended));
    let later = clock::now() + Duration::from_secs(2);
    server.run_until(|_| clock::now() > later);
    assert!(server.seen.is_empty(), "{:?}", server.seen);
}

#[test]
fn a_hang_up_is_noticed_behind_bytes_that_arrived_with_it() {
    for count in [1, 40] {
        let mut server = Loop::new();
        let (socket, _) = server.caller();
        let stream = framed(&Some(vec![7u8; 8192])).repeat(count);
        let mut rest = &stream[..];
        offer(&socket, &mut rest);
        while !rest.is_empty() {
            server.round();
            offer(&socket, &mut rest);
        }
        drop(socket);
        server.run_until(|this| this.seen.len() > count);
        assert!(matches!(server.seen.pop(), Some((_, Event::Closed(NetError::HungUp)))));
        assert_eq!(server.frames().len(), count);
    }
}

#[test]
fn held_messages_keep_their_place_and_leave_with_the_least_patient() {
    let mut both = Loop::new();
    let [dialled, _] = both.open_pair();
    both.links.send_within(dialled, &Some(vec![1u8]), Duration::from_secs(3600));
    both.links.send(dialled, &Some(vec![2u8]));
    both.links.flush(Time::ZERO);
    both.links.send_within(dialled, &Some(vec![3u8]), Duration::from_secs(3600));
    both.links.send_within(dialled, &Some(vec![4u8]), Duration::from_millis(2));
    both.run_until(|this| this.seen.len() == 4);
    both.links.send_within(dialled, &Some(vec![5u8]), Duration::from_secs(3600));
    both.links.send_held(dialled);
    both.run_until(|this| this.seen.len() == 5);
    assert_eq!(both.frames(), [[1], [2], [3], [4], [5]]);
}

#[test]
fn a_flood_takes_turns_with_a_quiet_caller() {
    let mut server = Loop::new();
    let ((mut loud, _), (mut quiet, quiet_link)) = (server.caller(), server.caller());
    loud.write_all(&framed(&Some(vec![0u8])).repeat(5000)).unwrap();
    quiet.write_all(&framed(&Some(vec![1u8]))).unwrap();
    server.run_until(|this| this.seen.len() == 5001);
    let place = server.seen.iter().position(|(link, _)| *link == quiet_link).unwrap();
    assert!(place < 1000, "it waited for {place} frames");
}

#[test]
fn a_caller_that_does_not_read_is_paused_and_later_gets_every_answer() {
    const REQUESTS: usize = 10_000;
    let mut server = Loop::new();
    server.answer = Some(vec![9; 8192]);
    let (mut socket, link) = server.caller();
    let requests = framed(&Some(vec![0u8])).repeat(REQUESTS);
    let mut unsent = &requests[..];
    for _ in 0..300 {
        offer(&socket, &mut unsent);
        server.round();
        assert!(server.links.backlog(link) < 300 << 10);
    }
    assert!(server.seen.len() < REQUESTS / 2 && server.links.backlog(link) > 0);

    let (mut owed, mut buffer) = (REQUESTS * framed(&server.answer).len(), vec![0; 1 << 20]);
    server.run_until(|_| {
        offer(&socket, &mut unsent);
        owed -= socket.read(&mut buffer).unwrap_or(0);
        owed == 0
    });
    assert_eq!(server.frames().len(), REQUESTS);
}

#[test]
fn late_answers_stop_for_a_caller_that_does_not_read_and_go_on_for_one_that_does() {
    let mut server = Loop::new();
    let ((_deaf_socket, deaf), (mut socket, reader)) = (server.caller(), server.caller());
    let block = Some(vec![9u8; 8192]);
    for _ in 0..10_000 {
        if !server.links.is_behind(deaf) {
            server.links.send(deaf, &block);
        }
        assert!(!server.links.is_behind(reader));
        server.links.send(reader, &block);
        server.links.flush(Time::NEVER);
        socket.read_exact(&mut framed(&block)).unwrap();
    }
    assert!((1..5 << 20).contains(&server.links.backlog(deaf)));
}

#[test]
fn a_paused_caller_that_dies_is_noticed() {
    let mut server = Loop::new();
    let (socket, link) = server.caller();
    server.run_until(|this| {
        this.links.send(link, &Some(vec![0u8; 100_000]));
        this.links.backlog(link) > 1 << 20
    });
    drop(socket);
    assert!(matches!(server.next_error(), NetError::Io(_) | NetError::HungUp));
}

#[test]
fn a_caller_that_is_owed_too_much_is_cut_off() {
    let mut server = Loop::new();
    let (_socket, link) = server.caller();
    let megabyte = Some(vec![0u8; 1_000_000]);
    (0..64).for_each(|_| server.links.send(link, &megabyte));
    assert!(matches!(server.next_error(), NetError::OverBudget(_)));
}

/// Lets `time` pass for the checks of stalled callers.
fn pass(server: &mut Loop, now: &mut Time, time: Duration) {
    let end = *now + time;
    while *now < end {
        *now = *now + Duration::from_millis(250);
        server.links.check_credentials(*now);
    }
}

#[test]
fn a_slow_caller_goes_on_and_one_that_trickles_a_single_frame_does_not() {
    let (mut server, mut now) = (Loop::new(), Time::ZERO);
    let (mut socket, _) = server.caller();
    let frame = framed(&Some(vec![7u8; 100]));
    let (start, rest) = frame.split_at(10);
    // Each write ends inside a frame, so the link is never between two.
    socket.write_all(start).unwrap();
    for _ in 0..5 {
        pass(&mut server, &mut now, Duration::from_secs(8));
        socket.write_all(&[rest, start].concat()).unwrap();
        assert!(matches!(server.next(), (_, Event::Frame(_))));
    }
    for byte in rest[..3].chunks(1) {
        socket.write_all(byte).unwrap();
        server.round();
        pass(&mut server, &mut now, Duration::from_secs(4));
    }
    assert!(matches!(server.next_error(), NetError::UnfinishedFrame));
}

#[test]
fn a_slow_reader_goes_on_and_one_that_reads_nothing_does_not() {
    let (mut server, mut now) = (Loop::new(), Time::ZERO);
    let (mut socket, link) = server.caller();
    socket.set_nonblocking(true).unwrap();
    (0..6).for_each(|_| server.links.send(link, &Some(vec![0u8; 1_000_000])));
    server.run_until(|this| this.links.backlog(link) > 0);
    for _ in 0..5 {
        pass(&mut server, &mut now, Duration::from_secs(25));
        let before = server.links.backlog(link);
        server.run_until(|this| {
            let _ = socket.read(&mut [0; 16 << 10]);
            this.links.backlog(link) < before
        });
        assert!(server.seen.is_empty());
    }
    pass(&mut server, &mut now, Duration::from_secs(31));
    assert!(matches!(server.next_error(), NetError::Stalled(_)));
}

#[test]
fn a_closed_link_reports_nothing_more_and_its_id_is_not_reused() {
    let mut server = Loop::new();
    let (mut socket, closed) = server.caller();
    socket.write_all(&framed(&Some(vec![1u8]))).unwrap();
    server.links.close(closed);
    let (socket, later) = server.caller();
    assert!(later > closed);
    server.links.close(closed);
    drop(socket);
    assert!(matches!(server.next(), (link, Event::Closed(NetError::HungUp)) if link == later));
}

#[test]
fn a_dial_to_a_closed_port_fails_without_a_timeout() {
    let mut node = Loop::new();
    let address = node.listener.local_addr().unwrap();
    node.listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let _closed = onecopy_net::socket::ClosedPort::claim(address).unwrap();
    node.links.dial(&address.to_string(), SERVER.server, Caller::Admin, ());
    let error = node.next_error();
    assert!(matches!(&error, NetError::Io(io) if io.kind() == ErrorKind::ConnectionRefused));
}

#[test]
fn a_dial_that_gets_no_greeting_times_out() {
    let mut node = Loop::new();
    let address = node.listener.local_addr().unwrap().to_string();
    node.links.dial(&address, SERVER.server, Caller::Admin, ());
    assert!(matches!(node.next_error(), NetError::TimedOut));
}

#[test]
fn both_ends_learn_of_another_cluster() {
    let (mut node, mut server) = (Loop::new(), Loop::new());
    let address = server.listener.local_addr().unwrap().to_string();
    node.links.dial(&address, SERVER.server, Caller::Server(PartnerHello::of(SERVER)), ());
    server.accept();
    node.run_until(|node| {
        server.round();
        !node.seen.is_empty()
    });
    assert!(matches!(node.next_error(), NetError::Auth(AuthError::Foreign)));
    assert!(matches!(server.next_error(), NetError::Auth(AuthError::Foreign)));
}

#[test]
fn an_encrypted_link_carries_frames_of_every_size_both_ways() {
    let mut both = Loop::with(Encryption::Always);
    let sizes = [0, 1, 8192, 16_380, 300_000, MAX_FRAME - 4].repeat(8);
    let messages = Vec::from_iter(sizes.iter().map(|&size| vec![size as u8; size]));
    for link in both.open_pair() {
        messages.iter().for_each(|bytes| both.links.send(link, &Some(bytes)));
        both.run_until(|this| this.seen.len() == messages.len());
        assert!(both.frames() == messages);
        both.seen.clear();
    }
}

#[test]
fn a_link_goes_on_in_another_threads_loop_with_its_keys_and_what_followed_its_hello() {
    for encryption in [Encryption::Always, Encryption::Remote] {
        let mut first = Loop::with(encryption);
        first.holds_hellos = true;
        let [dialled, accepted] = first.dial_self("127.0.0.1", SERVER.server);
        first.links.send(dialled, &Some(vec![1u8]));
        assert!(matches!(first.next(), (_, Event::Hello)));
        let released = first.links.release(accepted).unwrap();
        let second = std::thread::spawn(move || {
            let mut second = Loop::new();
            second.answer = Some(vec![9; 20_000]);
            let link = second.links.adopt(released, ());
            second.links.welcome(link, SERVER, ());
            second.run_until(|this| this.seen.len() == 2);
            assert_eq!(second.frames(), [[1], [2]]);
            second
        });
        assert!(matches!(first.next(), (_, Event::Open)));
        first.links.send(dialled, &Some(vec![2u8]));
        first.run_until(|this| this.seen.len() == 2);
        assert_eq!(first.frames(), [[9; 20_000]; 2]);
        assert_eq!(first.links.tag(accepted), None);
        second.join().unwrap();
    }
}

#[test]
fn an_open_link_ends_when_the_other_end_is_revoked() {
    let mut server = Loop::new();
    let (_socket, link) = server.caller();
    server.credential.note_revoked(&[server.links.peer(link).unwrap().serial].into());
    server.links.check_credentials(clock::now());
    assert!(matches!(server.next_error(), NetError::Auth(AuthError::Revoked { .. })));
}

#[test]
fn a_dialler_notices_another_server() {
    let mut both = Loop::new();
    both.dial_self("127.0.0.1", ServerId(5));
    let wrong = "server 1 answers at the address of server 5";
    assert!(both.next_error().to_string().contains(wrong));
}

#[test]
fn an_open_link_is_told_why_it_is_closed() {
    let mut both = Loop::new();
    let [_, accepted] = both.open_pair();
    both.links.refuse(accepted, "for a reason");
    assert!(matches!(both.next_error(), NetError::Dismissed(why) if why == "for a reason"));
}

#[test]
fn a_waker_ends_a_wait_that_has_no_deadline() {
    let mut poller = Poller::new(Duration::ZERO).unwrap();
    let waker = poller.waker();
    let (woken, wakes) = std::sync::mpsc::channel();
    std::thread::spawn(move || while poller.wait(Time::NEVER).is_ok() && woken.send(()).is_ok() {});
    for _ in 0..5000 {
        waker.wake();
        wakes.recv_timeout(PATIENCE).expect("no wake is lost");
    }
}

#[test]
fn a_deferred_link_delivers_nothing_until_it_is_taken_up_again() {
    let mut server = Loop::new();
    let (mut socket, link) = server.caller();
    server.links.set_deferred(link, true);
    socket.write_all(&framed(&Some(vec![1u8])).repeat(3)).unwrap();
    (0..20).for_each(|_| server.round());
    assert!(server.seen.is_empty());
    server.links.set_deferred(link, false);
    server.run_until(|this| this.seen.len() == 3);
}

#[test]
fn a_later_version_ends_the_links_of_older_servers_and_spares_those_of_nodes() {
    let mut server = Loop::new();
    let ((_socket, node), _) = (server.caller(), server.open_pair());
    server.credential.note_version(ClusterVersion(ClusterVersion::NEWEST.0 + 1));
    server.links.dismiss_outdated();
    let mut errors = vec![server.next_error(), server.next_error()];
    server.dial_self("localhost", SERVER.server);
    errors.extend([server.next_error(), server.next_error()]);
    assert!(errors.iter().all(|it| it.to_string().contains("is too old")), "{errors:?}");
    assert!(server.links.peer(node).is_some());
}

#[test]
fn a_probe_comes_back_from_a_host_whose_name_must_first_be_looked_up() {
    let mut server = Loop::with(Encryption::Always);
    server.holds_hellos = true;
    let mut node = server.other_end();
    let address = format!("localhost:{}", server.listener.local_addr().unwrap().port());
    let probe = node.links.probe(&address, (SERVER.server, Default::default()), ());
    node.run_until(|this| this.links.remote_address(probe).is_some());
    server.accept();
    node.run_until(|this| {
        server.round();
        if let Some((link, Event::Hello)) = server.seen.pop() {
            server.links.echo(link, SERVER);
        }
        !this.seen.is_empty()
    });
    assert!(matches!(node.seen[..], [(_, Event::Open)]), "{:?}", node.seen);
}
