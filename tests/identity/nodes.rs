//! Two processes have one node's id, as when a machine is cloned with its memory.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::{io, thread};

use onecopy_client::{Client, Error, Options};
use onecopy_wire::ServerId;
use onecopy_wire::frame::{self, Greeting};
use onecopy_wire::session::{ToNode, ToServer};

use crate::common::{eventually, pattern};
use crate::wire::{Wire, node};
use crate::with_volume;

#[test]
fn a_copy_is_refused_whatever_its_dial_number_and_the_original_keeps_its_frames() {
    let cluster = with_volume(2);
    let client = cluster.client(1 << 20);
    let volume = client.volume("v").unwrap();
    let blocks = || (0..crate::BLOCKS).step_by(16);
    blocks().for_each(|block| _ = volume.write(block, &pattern(block, 0)).unwrap());
    for (server, dial) in [(0, 0), (0, u64::MAX), (1, u64::MAX)] {
        let mut copy = Wire::greet(cluster.file(), ServerId(server), node(client.id().0, dial));
        assert_eq!(copy.receive::<Greeting>(), Greeting::Copy);
    }
    assert_eq!(client.counters().disconnections, 0);
    assert_eq!(client.cached_blocks(), blocks().count());
    assert!(blocks().all(|block| volume.read(block).unwrap()[..] == pattern(block, 0)));
}

#[test]
fn a_dial_replaces_a_connection_that_stays_silent() {
    let cluster = with_volume(2);
    let mut silent = Wire::open(cluster.file(), ServerId(0), node(7, 1));
    Wire::open(cluster.file(), ServerId(0), node(7, 2));
    silent.last_body();
}

#[test]
fn the_copys_calls_fail_with_the_cause() {
    let cluster = with_volume(2);
    // The client's dials to server 0 wait here until the other process has got there.
    let detour = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut file = cluster.file().clone();
    file.servers[0].address = detour.local_addr().unwrap().to_string().parse().unwrap();
    let client = Client::connect(&file, Options::default()).unwrap();
    let volume = client.volume("v").unwrap();
    answer_roll_calls(Wire::open(cluster.file(), ServerId(0), node(client.id().0, 1)));
    forward(detour, cluster.file().servers[0].address.to_string());

    eventually("the client closes", || matches!(volume.read(0), Err(Error::Cloned)));
    assert!(matches!(volume.write(1, &pattern(1, 0)), Err(Error::Cloned)));
    let fresh = cluster.client(0);
    assert_ne!(fresh.id(), client.id());
    fresh.volume("v").unwrap().write(1, &pattern(1, 0)).unwrap();
}

fn answer_roll_calls(mut original: Wire) {
    thread::spawn(move || {
        while let Ok(body) = original.next_body() {
            if let Ok(ToNode::RollCall(call)) = frame::decode(&body) {
                original.send(&ToServer::Present(call));
            }
        }
    });
}

fn forward(listener: TcpListener, to: String) {
    let pump = |mut from: TcpStream, mut to: TcpStream| {
        thread::spawn(move || {
            let _ = io::copy(&mut from, &mut to);
            to.shutdown(Shutdown::Write)
        });
    };
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (near, far) = (listener.accept()?.0, TcpStream::connect(&to)?);
            pump(near.try_clone()?, far.try_clone()?);
            pump(far, near);
        }
    });
}
