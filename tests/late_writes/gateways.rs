//! NBD clients that hang up.

use std::fs;
use std::net::Shutdown;

use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};
use rustix::process::Signal;

use crate::common::gateway::{FLUSH, Gateway, NbdClient, TRIM, WRITE};
use crate::common::process::send_signal;
use crate::common::{eventually, pattern};
use crate::detour::Detour;
use crate::start;

const LARGE: usize = 32 << 20;

/// To close it is not enough, as a child that another test is starting may have it open too.
fn hang_up(client: NbdClient) {
    client.0.shutdown(Shutdown::Both).unwrap();
}

/// Waits until the gateway serves only so many connections, and so is done with the others.
fn await_connections(gateway: &Gateway, count: usize) {
    eventually("the connection has ended", || {
        let tasks = fs::read_dir(format!("/proc/{}/task", gateway.process.0.id())).unwrap();
        let names = tasks.flatten().flat_map(|task| fs::read_to_string(task.path().join("comm")));
        names.filter(|name| name == "nbd\n").count() == count
    });
}

#[test]
fn a_large_write_of_a_client_that_hung_up_never_undoes_its_successors() {
    let cluster = start();
    let gateways = [(); 2].map(|()| Gateway::start(&cluster, "data --shared"));
    for round in 0..6 {
        let mut successor = gateways[round % 2].connect();
        let (last, bytes) = ((LARGE - BLOCK_SIZE) as u64, pattern(0, round as u32));
        let mut client = gateways[0].connect();
        client.send(WRITE, 0, 0, LARGE, &vec![7; LARGE]);
        hang_up(client);
        successor.write(last, &bytes);
        assert_eq!(successor.call(FLUSH, 0, 0, &[]), 0);
        await_connections(&gateways[0], usize::from(round % 2 == 0));
        assert!(gateways[1].connect().read(last, BLOCK_SIZE) == bytes, "round {round}");
    }
}

#[test]
fn a_gateway_that_wakes_sends_nothing_for_a_client_that_has_gone() {
    let cluster = start();
    let [frozen, other] = [(); 2].map(|()| Gateway::start(&cluster, "data --shared"));
    let mut client = frozen.connect();
    send_signal(&frozen.process.0, Signal::STOP);
    client.send(WRITE, 0, 0, BLOCK_SIZE, &pattern(0, 0));
    client.send(WRITE, 0, BLOCK_SIZE as u64, 4, b"late");
    hang_up(client);
    let mut successor = other.connect();
    let bytes = [pattern(0, 1), pattern(1, 1)].concat();
    successor.write(0, &bytes);
    send_signal(&frozen.process.0, Signal::CONT);
    await_connections(&frozen, 0);
    assert!(frozen.connect().read(0, bytes.len()) == bytes);
}

/// A client hangs up while its write of block 0 is between its gateway and the server. `act` gets
/// another gateway and an old connection to it, and says what the block must hold for good.
fn with_a_write_on_its_way(act: impl FnOnce(&Gateway, &mut NbdClient) -> Vec<u8>) {
    let cluster = start();
    let other = Gateway::start(&cluster, "data --shared");
    let mut old = other.connect();
    old.read(0, LARGE / 8);
    let detour = Detour::new(&cluster);
    let gateway = Gateway::start_with(&detour.file, "data --shared");
    let mut client = gateway.connect();
    assert_eq!(client.call(TRIM, 0, LARGE / 8, &[]), 0);
    detour.hold();
    client.send(WRITE, 0, 0, BLOCK_SIZE, &pattern(0, 0));
    detour.await_blocks(1);
    hang_up(client);
    let expected = act(&other, &mut old);
    detour.release();
    eventually("the write is dropped", || cluster.total("dropped_writes") == 1);
    await_connections(&gateway, 0);
    assert!(gateway.connect().read(0, BLOCK_SIZE) == expected);
}

#[test]
fn a_gateway_does_not_vouch_for_a_client_that_has_gone() {
    with_a_write_on_its_way(|_, old| {
        old.write(0, &pattern(0, 1));
        pattern(0, 1)
    });
}

#[test]
fn a_trim_that_finds_only_zeros_is_not_undone() {
    for length in [BLOCK_SIZE, 2 * LARGE] {
        with_a_write_on_its_way(|_, old| {
            assert_eq!(old.call(TRIM, 0, length, &[]), 0);
            ZERO_BLOCK.into()
        });
    }
}

#[test]
fn a_new_connection_to_an_old_gateway_can_trust_what_it_reads() {
    with_a_write_on_its_way(|other, _| other.connect().read(0, BLOCK_SIZE));
}

#[test]
fn a_client_that_has_only_stopped_sending_gets_its_writes() {
    let cluster = start();
    let gateway = Gateway::start(&cluster, "data --shared");
    let mut client = gateway.connect();
    client.send(WRITE, 0, 0, LARGE / 8, &vec![7; LARGE / 8]);
    client.0.shutdown(Shutdown::Write).unwrap();
    assert_eq!(client.reply(), (0, 0));
    assert!(gateway.connect().read(0, LARGE / 8) == vec![7; LARGE / 8]);
}
