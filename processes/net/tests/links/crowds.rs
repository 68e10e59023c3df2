//! More handshakes than a round serves.

use std::io::Write;
use std::net::TcpStream;

use onecopy_auth::{Channel, Holder};

use crate::harness::{Loop, SERVER};

#[test]
fn a_servers_handshake_passes_a_crowd_of_nodes_which_keep_a_share() {
    let mut server = Loop::new();
    let address = server.listener.local_addr().unwrap();
    let callers = Vec::from_iter((0..40).map(|at| {
        let dial = if at < 30 { Channel::dial_as_node } else { Channel::dial };
        let (mut socket, mut hello) = (TcpStream::connect(address).unwrap(), Vec::new());
        dial(&server.credential, address.ip(), Holder::Server(SERVER.server)).seal(&[], &mut hello);
        socket.write_all(&hello).unwrap();
        let accepted = server.listener.accept().unwrap().0;
        accepted.peek(&mut [0]).unwrap();
        (socket, server.links.accept(accepted, ()))
    }));

    // With no flush, none times out.
    server.links.begin_round(server.poller.glance().unwrap());
    assert!(server.links.next_event(&mut server.inbox).is_none());
    assert_eq!([0, 29, 30].map(|at| server.links.was_served(callers[at].1)), [true, false, true]);
}
