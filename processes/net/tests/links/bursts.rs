//! A connection whose sends never wait.

use std::io::{Read, Write};
use std::thread;
use std::time::Instant;

use onecopy_auth::{Channel, Holder};
use onecopy_net::{Connection, Framer};

use crate::harness::{Loop, PATIENCE, SERVER};

#[test]
fn a_burst_that_the_socket_has_no_room_for_arrives_whole_and_in_order() {
    let Loop { listener, credential, admin, .. } = Loop::new();
    let (address, deadline) = (listener.local_addr().unwrap(), Instant::now() + PATIENCE);
    let whom = (address, Holder::Server(SERVER.server));
    let receiver = thread::spawn(move || Connection::dial(whom, &admin, PATIENCE, deadline));
    let (mut socket, _) = listener.accept().unwrap();
    let (mut framer, mut wire) =
        (Framer::new(Channel::accept(&credential, address.ip())), [0; 4096]);
    while framer.channel().peer().is_none() {
        let count = socket.read(&mut wire).unwrap();
        framer.feed(&wire[..count]).unwrap();
        socket.write_all(&framer.pending()).unwrap();
    }
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, 16 << 10).unwrap();
    let (sender, receiver) = (Connection::of(socket, framer), receiver.join().unwrap().unwrap());
    let burst = Vec::from_iter((0..100).map(|it| vec![it; 10_000]));
    burst.iter().for_each(|message| sender.send_or_hang_up(message));
    let mut arrived = Vec::<Vec<u8>>::new();
    while arrived.len() < burst.len() && Instant::now() < deadline {
        sender.receive_now(0).unwrap();
        let bodies = receiver.receive_now(1 << 20).unwrap();
        arrived.extend(bodies.iter().map(|it| receiver.version().decode::<Vec<u8>>(it).unwrap()));
    }
    assert!(arrived == burst);
}
