//! The NBD gateway, as a client on its socket sees it.

mod common;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::time::Duration;
use std::{fs, thread};

use common::gateway::{
    DISCONNECT, FLUSH, Gateway, NbdClient, READ, STATUS, TRIM, WRITE, WRITE_ZEROES,
};
use common::process::{peak_memory_kib, send_signal};
use common::{TestCluster, server};
use onecopy_client::Placement;
use onecopy_inspect::Tier;
use onecopy_launch::{Port, Role};
use onecopy_store::damage_block;
use onecopy_wire::{BLOCK_SIZE, BlockAddr};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

const MIB: usize = 1 << 20;
const SIZE: u64 = 64 << 20;
const EPERM: u64 = 1;
const EIO: u64 = 5;
const EINVAL: u64 = 22;
const ENOSPC: u64 = 28;
const ALLOCATION: &[u8] = b"\0\0\0\0\0\0\0\x01\0\0\0\x0fbase:allocation";

fn start() -> (TestCluster, Gateway) {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create disk --size 64MiB --compression").ok();
    let gateway = Gateway::start(&cluster, "disk --shared");
    (cluster, gateway)
}

#[test]
fn the_handshake_offers_the_volume_and_survives_bad_options() {
    let (_cluster, gateway) = start();
    let mut client = gateway.greet();
    assert_eq!(client.option(3, &[]), [(2, b"\0\0\0\x04disk".to_vec()), (1, vec![])]);
    for (option, data, error) in [
        (5, &b""[..], 1),
        (8, b"data", 3),
        (10, ALLOCATION, 3),
        (3, b"data", 3),
        (7, b"\xff\xff\xff\xffdisk\0\0", 3),
        (7, b"\0\0\0\x04risk\0\0", 6),
        (7, &vec![0; MIB], 9),
    ] {
        assert_eq!(client.option(option, data)[0].0, 1 << 31 | error);
    }
    let export = [&[0, 0][..], &SIZE.to_be_bytes(), &[0x09, 0x6d]].concat();
    for info_then_go in [6, 7] {
        assert_eq!(client.option(info_then_go, b"\0\0\0\x04disk\0\0")[0], (3, export.clone()));
    }
    assert_eq!(client.read(0, 3), [0; 3]);

    let mut old_client = gateway.greet();
    old_client.send_option(1, b"disk");
    assert_eq!(old_client.take(10), export[2..]);
    assert_eq!(old_client.read(SIZE - 1, 1), [0]);
    let mut mistaken = gateway.greet();
    mistaken.send_option(1, b"risk");
    assert!(mistaken.is_closed());
}

#[test]
fn random_requests_through_two_gateways_act_as_on_one_array() {
    let (mut cluster, first) = start();
    let second = Gateway::start(&cluster, "disk --shared");
    let mut clients = [first.connect(), first.connect(), second.connect()];
    let (mut rng, mut model) = (StdRng::seed_from_u64(1), vec![0u8; 8 * MIB]);
    for round in 0..400 {
        if round == 300 {
            cluster.kill(server(0));
        }
        let length = rng.random_range(0..if round % 40 == 0 { 5 * MIB } else { 40_000 });
        let offset = rng.random_range(0..if length > MIB { 3 * MIB } else { 200_000 });
        let (client, part) = (&mut clients[rng.random_range(0..3)], &mut model[offset..][..length]);
        match [READ, READ, WRITE, WRITE, TRIM, WRITE_ZEROES][rng.random_range(0..6)] {
            READ => assert!(client.read(offset as u64, length) == part, "round {round}"),
            WRITE => {
                rng.fill(part);
                client.write(offset as u64, part);
            }
            clearing => {
                part.fill(0);
                assert_eq!(client.call(clearing, offset as u64, length, &[]), 0);
            }
        }
    }
    assert!(clients[2].read(0, model.len()) == model);
}

#[test]
fn a_run_longer_than_the_cache_leaves_its_blocks_in_storage_ram() {
    const LENGTH: usize = 14 * MIB;
    let (cluster, gateway) = start();
    let volume = cluster.client(0).volume("disk").unwrap();
    let last = BlockAddr::new(volume.id(), (LENGTH / BLOCK_SIZE - 1) as u64);
    let (mut client, mut bytes) = (gateway.connect(), vec![0; LENGTH]);
    StdRng::seed_from_u64(1).fill(&mut bytes[..]);
    let parts = || (0..).step_by(MIB).zip(bytes.chunks(MIB));
    parts().for_each(|(offset, part)| client.write(offset, part));
    cluster.expect_copies(last, &[Tier::Ram]);
    assert!(parts().all(|(offset, part)| client.read(offset, MIB) == part));
    cluster.expect_copies(last, &[Tier::Ram]);

    // Blocks from flash still pass through the cache.
    volume.write_many((0..).zip(bytes.chunks(BLOCK_SIZE)), Placement::Uncached).unwrap();
    assert!(parts().all(|(offset, part)| client.read(offset, MIB) == part));
    cluster.expect_copies(last, &[Tier::Database]);
}

#[test]
fn pipelined_writes_to_parts_of_one_block_never_undo_each_other() {
    const WRITERS: usize = 4;
    const BYTES: usize = 2000;
    const ACROSS_TWO_BLOCKS: usize = 8192 - BYTES / 2;
    let (cluster, first) = start();
    let gateways = [first, Gateway::start(&cluster, "disk --shared")];
    let value = |index: usize| (index % 255 + 1) as u8;
    thread::scope(|scope| {
        for writer in 0..WRITERS {
            let mut client = gateways[writer % 2].connect();
            let indexes = Vec::from_iter((writer..BYTES).step_by(WRITERS));
            scope.spawn(move || {
                for batch in indexes.chunks(10) {
                    for &index in batch {
                        let (fua, offset) = (1, (ACROSS_TWO_BLOCKS + index) as u64);
                        client.send(WRITE, fua, offset, 1, &[value(index)]);
                    }
                    batch.iter().for_each(|_| assert_eq!(client.reply().0, 0));
                }
            });
        }
    });
    let written = gateways[0].connect().read(ACROSS_TWO_BLOCKS as u64, BYTES);
    assert_eq!(written, Vec::from_iter((0..BYTES).map(value)));
}

#[test]
fn bad_requests_get_an_error_and_change_nothing() {
    let (cluster, gateway) = start();
    let mut client = gateway.connect();
    assert_eq!(client.call(READ, SIZE - 1, 2, &[]), EINVAL);
    assert_eq!(client.call(READ, u64::MAX, 2, &[]), EINVAL);
    assert_eq!(client.call(READ, 0, u32::MAX as usize, &[]), EINVAL);
    assert_eq!(client.call(TRIM, SIZE, 1, &[]), EINVAL);
    assert_eq!(client.call(STATUS, 0, 1, &[]), EINVAL);
    assert_eq!(client.call(99, 0, 1, &[]), EINVAL);
    assert_eq!(client.call(WRITE, SIZE - 1, 2, b"no"), ENOSPC);
    assert_eq!(client.call(WRITE, 0, 33 * MIB, &vec![1; 33 * MIB]), EINVAL);
    client.send(WRITE, 1 << 9, 0, 2, b"no");
    assert_eq!(client.reply(), (EINVAL, 0));
    assert_eq!(client.call(FLUSH, 0, 0, &[]), 0);
    assert_eq!([client.read(0, 2), client.read(SIZE - 2, 2)], [[0; 2]; 2]);

    let mut garbled = gateway.connect();
    garbled.0.write_all(&[7; 28]).unwrap();
    assert!(garbled.is_closed());

    assert_eq!(client.call(WRITE_ZEROES, 0, MIB, &[]), 0);
    assert_eq!(cluster.onecopy("where disk 5").json()["version"], 0, "the volume stays thin");

    let mut leaving = gateway.connect();
    leaving.send(WRITE, 0, 9, 4, b"last");
    leaving.send(DISCONNECT, 0, 0, 0, &[]);
    assert_eq!((leaving.reply(), leaving.is_closed()), ((0, 9), true));
    assert_eq!(client.read(9, 4), b"last");

    cluster.onecopy("volume delete disk --yes").ok();
    common::eventually("writes fail", || client.call(WRITE, 0, 2, b"no") == EIO);
}

#[test]
fn a_block_that_is_damaged_on_both_disks_can_be_cleared() {
    let (cluster, gateway) = start();
    cluster.onecopy("volume victim-cache disk off").ok();
    let volume = cluster.client(0).volume("disk").unwrap();
    volume.write(0, &common::pattern(0, 0)).unwrap();
    for id in 0..2 {
        let addr = BlockAddr::new(volume.id(), 0);
        assert!(damage_block(cluster.data_dir(server(id)), addr).unwrap());
    }
    let mut client = gateway.connect();
    assert_eq!(client.call(READ, 0, 1, &[]), EIO);
    // A trim goes on past it, and leaves it lost.
    volume.write(1, &common::pattern(1, 0)).unwrap();
    assert_eq!(client.call(TRIM, 0, 2 * BLOCK_SIZE, &[]), 0);
    assert_eq!(client.read(BLOCK_SIZE as u64, BLOCK_SIZE), [0; BLOCK_SIZE]);
    assert_eq!(client.call(READ, 0, 1, &[]), EIO);
    assert_eq!(client.call(WRITE_ZEROES, 0, BLOCK_SIZE, &[]), 0);
    assert_eq!(client.read(0, BLOCK_SIZE), [0; BLOCK_SIZE]);
}

#[test]
fn long_trims_skip_empty_blocks_after_each_move_of_a_server() {
    let (mut cluster, gateway) = start();
    let ports = Port::claim_any(2).unwrap();
    for port in &ports {
        cluster.terminate(server(1)).unwrap();
        let mut file = cluster.file().clone();
        let old = std::mem::replace(&mut file.servers[1].address, port.address().into());
        cluster.set_file(file).unwrap();
        cluster.onecopy("update-servers --yes").ok();
        cluster.restart(server(1)).unwrap();
        cluster.settle();
        // These reach every shard, so the gateway's own node has followed once they end.
        let mut client = gateway.connect();
        client.write(0, &vec![7; 16 * MIB]);
        let stranger = TcpListener::bind(&old).unwrap();
        stranger.set_nonblocking(true).unwrap();
        assert_eq!(client.call(TRIM, 0, SIZE as usize, &[]), 0);
        assert!(stranger.accept().is_err(), "the first trim asked at the old address");
        assert!(client.read(0, 16 * MIB) == vec![0; 16 * MIB]);
        let reads = || cluster.total("ram_hits") + cluster.total("flash_reads");
        // A listing that is slow is given up too.
        common::eventually("a trim visits few blocks", || {
            let before = reads();
            assert_eq!(gateway.connect().call(TRIM, 0, SIZE as usize, &[]), 0);
            reads() - before < 100
        });
        assert!(stranger.accept().is_err(), "a later trim asked at the old address");
    }
}

#[test]
fn a_client_that_takes_no_replies_holds_little_memory_and_stalls_nobody() {
    let (_cluster, gateway) = start();
    let mut greedy = gateway.connect();
    (0..200).for_each(|_| greedy.send(READ, 0, 0, 16 * MIB, &[]));
    assert_eq!(greedy.reply(), (0, 0));
    assert_eq!(gateway.connect().read(0, 32 * MIB).len(), 32 * MIB);
    let kib = peak_memory_kib(gateway.process.0.id());
    assert!(kib < 160 << 10, "{kib} KiB");
}

#[test]
fn a_gateway_that_is_stopped_fails_no_write() {
    let (cluster, mut gateway) = start();
    let mut client = gateway.connect();
    client.write(0, &[1; BLOCK_SIZE]);
    cluster.freeze_together([0, 1].map(server)).unwrap();
    for block in 0..200 {
        client.send(WRITE, 0, block * BLOCK_SIZE as u64, BLOCK_SIZE, &[2; BLOCK_SIZE]);
    }
    // Its answer shows that the writes have been taken in.
    assert_eq!(client.call(FLUSH, 0, 0, &[]), 0);
    assert!(gateway.end(Signal::TERM));
    let mut replies = Vec::new();
    client.0.read_to_end(&mut replies).unwrap();
    assert_eq!(replies.len() / 16, 0, "writes were failed");
}

#[test]
fn a_read_only_export_refuses_to_clear_even_empty_blocks() {
    let (cluster, _) = start();
    let issued = cluster.onecopy("credential issue node reader --volumes disk --read-only").json();
    let (file, text) = (cluster.dir().join("reader.toml"), fs::read_to_string(cluster.file_path()));
    fs::write(&file, format!("credential = {}\n{}", issued["file"], text.unwrap())).unwrap();
    let gateway = Gateway::start_with(&file, "disk");
    let mut client = gateway.connect();
    for clearing in [TRIM, WRITE_ZEROES] {
        assert_eq!(client.call(clearing, 0, BLOCK_SIZE, &[]), EPERM);
    }
    assert_eq!(client.read(0, 1), [0]);
}

#[test]
fn the_socket_is_private_and_only_a_dead_one_is_replaced() {
    let (cluster, mut gateway) = start();
    assert_eq!(fs::metadata(&gateway.socket).unwrap().permissions().mode() & 0o777, 0o600);
    cluster.onecopy("nbd disk --socket").arg(&gateway.socket).fails("a running process listens");
    cluster.onecopy("nbd disk --socket").arg(cluster.file_path()).fails("is not a socket");
    cluster.onecopy("nbd risk --socket").arg(&gateway.socket).fails("no volume");
    gateway.connect().write(5, b"kept");

    gateway.end(Signal::KILL);
    assert!(gateway.socket.exists());
    gateway.restart(&cluster);
    assert_eq!(gateway.connect().read(5, 4), b"kept");
    assert!(gateway.end(Signal::TERM) && !gateway.socket.exists());
}

#[test]
fn map_takes_no_path_for_a_volume_and_a_volume_may_be_called_map() {
    let (cluster, gateway) = start();
    cluster.onecopy("nbd map ../disk").fails("is no name of a volume");
    cluster.onecopy("volume create map --size 1MiB").ok();
    let serve = cluster.onecopy("nbd --socket").arg(&gateway.socket).arg("map");
    serve.fails("a running process listens");
}

#[test]
fn block_status_calls_nothing_a_hole_that_another_gateway_has_written() {
    let (cluster, gateway) = start();
    let other = Gateway::start(&cluster, "disk --shared");
    let mut client = gateway.greet();
    assert_eq!(client.option(8, &[]), [(1, vec![])]);
    assert_eq!(client.option(10, ALLOCATION)[0].0, 4);
    client.option(7, &[0; 6]);
    let run = |length: usize, state| (5, [1, length as u32, state].map(u32::to_be_bytes).concat());
    let (data, hole, mib) = (0, 3, MIB as u64);
    assert_eq!(client.chunk(STATUS, 0, 64 * MIB), run(64 * MIB, hole));
    other.connect().write(21 * mib, b"new");
    assert_eq!(client.chunk(STATUS, 1, 63 * MIB), run(20 * MIB - 1, hole));
    assert_eq!(client.chunk(STATUS, 20 * mib, 44 * MIB), run(4 * MIB, data));
    other.connect().write(SIZE - 1, b"!");
    assert_eq!(client.chunk(STATUS, 24 * mib, 40 * MIB), run(36 * MIB, hole));
    assert_eq!(
        client.chunk(READ, 21 * mib, 3),
        (1, [&(21 * mib).to_be_bytes()[..], b"new"].concat())
    );
    assert_eq!(client.chunk(READ, SIZE, 1), (1 << 15 | 1, vec![0, 0, 0, EINVAL as u8, 0, 0]));
    assert_eq!(client.call(TRIM, 20 * mib, 4 * MIB, &[]), 0);
    assert_eq!(client.chunk(STATUS, 0, 64 * MIB), run(60 * MIB, hole));
    cluster.onecopy("volume resize disk --size 8MiB --yes").ok();
    assert_eq!(client.chunk(STATUS, 0, 16 * MIB), run(16 * MIB, data));
}

#[test]
fn an_exclusive_gateway_keeps_a_second_out_and_is_fenced_once_it_has_frozen() {
    let (cluster, first) = start_exclusive();
    let mut old = first.connect();
    old.write(0, &vec![1; 8 * MIB]);
    assert!(old.read(0, 8 * MIB) == vec![1; 8 * MIB]);
    old.write(0, b"old");
    let refused =
        cluster.onecopy("nbd disk --exclusive --socket").arg(first.socket.with_extension("2"));
    refused.fails("attached");

    send_signal(&first.process.0, Signal::STOP);
    thread::sleep(Duration::from_secs(3));
    let mut second = Gateway::start(&cluster, "disk --exclusive");
    second.connect().write(0, b"new");
    send_signal(&first.process.0, Signal::CONT);
    assert_eq!(
        (old.call(READ, 0, 3, &[]), old.call(WRITE, 0, BLOCK_SIZE, &[2; BLOCK_SIZE])),
        (EIO, EIO)
    );
    assert!(second.end(Signal::TERM));
    assert_eq!(Gateway::start(&cluster, "disk --shared").connect().read(0, 4), b"new\x01");
}

#[test]
fn a_second_gateway_that_may_write_is_refused_unless_each_is_shared() {
    let (cluster, mut first) = start();
    let dir = tempfile::tempdir().unwrap();
    let second =
        |flags| cluster.onecopy(&format!("nbd disk{flags} --socket")).arg(dir.path().join("2"));
    first.connect().write(0, b"one");
    second("").fails("serves volume \"disk\" with --shared");
    second(" --exclusive").fails("serves volume \"disk\" with --shared");
    second(" --exclusive --shared").fails("cannot be used with");
    assert_eq!(first.connect().read(0, 3), b"one");
    assert!(first.end(Signal::TERM));

    let first = Gateway::start(&cluster, "disk");
    for flags in ["", " --exclusive", " --shared"] {
        second(flags).fails("only if each has --shared");
    }
    assert_eq!(first.connect().read(0, 3), b"one");
}

fn start_exclusive() -> (TestCluster, Gateway) {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create disk --size 64MiB").ok();
    let gateway = Gateway::start(&cluster, "disk --exclusive");
    (cluster, gateway)
}

/// As many as a socket holds for a gateway that is frozen.
const PARTING_BLOCKS: usize = 8;

fn write_and_leave(mut client: NbdClient, byte: u8) {
    for block in 0..PARTING_BLOCKS {
        client.send(WRITE, 0, (block * BLOCK_SIZE) as u64, BLOCK_SIZE, &[byte; BLOCK_SIZE]);
    }
    client.send(DISCONNECT, 0, 0, 0, &[]);
    // A close alone is no hang-up while a child that another test has just forked shares the socket.
    client.0.shutdown(Shutdown::Both).unwrap();
}

#[test]
fn an_exclusive_gateway_carries_out_writes_before_disc_ahead_of_later_requests() {
    let (_cluster, gateway) = start_exclusive();
    let mut later = gateway.connect();
    for round in 1..=10 {
        let [first, second] = [gateway.connect(), gateway.connect()];
        send_signal(&gateway.process.0, Signal::STOP);
        write_and_leave(first, 100);
        write_and_leave(second, round);
        later.send(WRITE, 0, 0, BLOCK_SIZE, &[200; BLOCK_SIZE]);
        send_signal(&gateway.process.0, Signal::CONT);
        assert_eq!(later.reply(), (0, 0));
        let mut expected = vec![round; PARTING_BLOCKS * BLOCK_SIZE];
        expected[..BLOCK_SIZE].fill(200);
        assert!(later.read(0, expected.len()) == expected, "round {round}");
    }
}

#[test]
fn so_it_does_before_it_stops_but_not_once_it_has_been_replaced() {
    let (cluster, mut first) = start_exclusive();
    let client = first.connect();
    send_signal(&first.process.0, Signal::STOP);
    write_and_leave(client, 1);
    send_signal(&first.process.0, Signal::TERM);
    assert!(first.end(Signal::CONT));

    first.restart(&cluster);
    let client = first.connect();
    send_signal(&first.process.0, Signal::STOP);
    write_and_leave(client, 2);
    thread::sleep(Duration::from_secs(3));
    let second = Gateway::start(&cluster, "disk --exclusive");
    send_signal(&first.process.0, Signal::TERM);
    first.end(Signal::CONT);
    let length = PARTING_BLOCKS * BLOCK_SIZE;
    assert!(second.connect().read(0, length) == vec![1; length]);
}

/// Returns a gateway that `signal` ended under a client, after another volume's start and stop.
fn ended_under_a_client(signal: Signal) -> (TestCluster, Gateway) {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create disk --size 64MiB").ok();
    cluster.onecopy("volume create other --size 64MiB").ok();
    let mut gateway = Gateway::start(&cluster, "disk --exclusive");
    let mut client = gateway.connect();
    client.write(0, b"old");
    assert_eq!(gateway.end(signal), signal == Signal::TERM);
    assert!(Gateway::start(&cluster, "other --exclusive").end(Signal::TERM));
    (cluster, gateway)
}

fn visit_from_another_host(cluster: &TestCluster) {
    let mut other = Gateway::start(cluster, "disk --exclusive");
    other.connect().write(0, b"new");
    assert!(other.end(Signal::TERM));
}

#[test]
fn a_gateway_whose_client_may_remain_goes_on_only_if_no_other_host_came_between() {
    for signal in [Signal::KILL, Signal::TERM] {
        let (cluster, mut gateway) = ended_under_a_client(signal);
        gateway.restart(&cluster);
        // A probe is not the client for which the host waits.
        assert_eq!(gateway.connect().read(0, 3), b"old");
        gateway.end(signal);
        visit_from_another_host(&cluster);
        gateway.command(&cluster).fails("another host may have had");
        gateway.command(&cluster).fails("nbd.sock.attached");

        let note = gateway.socket.with_added_extension("attached");
        let text = fs::read_to_string(&note).unwrap();
        fs::write(&note, format!("an earlier boot{text}")).unwrap();
        gateway.restart(&cluster);
        expect_a_wait_for_the_operator(&cluster, &gateway);
    }
}

/// This process is older than the gateway, as a client that was cut off would be.
fn expect_a_wait_for_the_operator(cluster: &TestCluster, gateway: &Gateway) {
    assert!(NbdClient(UnixStream::connect(&gateway.socket).unwrap()).is_closed());
    cluster.onecopy("volume forget-clients disk").fails("--yes");
    cluster.onecopy("volume forget-clients disk --yes").ok();
    assert_eq!(gateway.connect().read(0, 3), b"new");
}

#[test]
fn a_gateway_with_no_note_serves_no_old_client_once_another_host_came_between() {
    for signal in [Signal::KILL, Signal::TERM] {
        let (mut cluster, _) = ended_under_a_client(signal);
        visit_from_another_host(&cluster);
        let coordinators = cluster.file().coordinators.iter().map(|it| Role::Coordinator(it.id));
        let all = Vec::from_iter(coordinators.chain([0, 1].map(server)));
        all.iter().for_each(|&it| cluster.kill(it));
        all.iter().for_each(|&it| cluster.restart(it).unwrap());
        cluster.settle();
        expect_a_wait_for_the_operator(&cluster, &Gateway::start(&cluster, "disk --exclusive"));
    }
}

#[test]
fn it_serves_any_client_if_nobody_came_between_and_so_do_its_successors() {
    let (cluster, _) = ended_under_a_client(Signal::KILL);
    let mut gateway = Gateway::start(&cluster, "disk --exclusive");
    for signal in [Signal::KILL, Signal::TERM] {
        let mut client = gateway.connect();
        client.write(3, b"er");
        gateway.end(signal);
        gateway.restart(&cluster);
    }
    assert_eq!(gateway.connect().read(0, 5), b"older");
}

#[test]
fn so_it_is_though_the_sockets_directory_has_been_emptied() {
    let (cluster, mut gateway) = ended_under_a_client(Signal::KILL);
    fs::remove_file(gateway.socket.with_added_extension("attached")).unwrap();
    visit_from_another_host(&cluster);
    gateway.command(&cluster).fails("another host may have had");

    let refusal = String::from_utf8(gateway.command(&cluster).output().stderr).unwrap();
    let (_, notes) = refusal.trim().rsplit_once(" remove ").unwrap();
    notes.split(" and ").for_each(|note| fs::remove_file(note).unwrap());
    gateway.restart(&cluster);
    expect_a_wait_for_the_operator(&cluster, &gateway);
}

#[test]
fn a_refused_gateway_leaves_the_volume_to_the_host_that_has_it() {
    let (cluster, old) = ended_under_a_client(Signal::KILL);
    let mut new = Gateway::start(&cluster, "disk --exclusive");
    new.end(Signal::KILL);
    old.command(&cluster).fails("another host may have had");
    new.restart(&cluster);
}

#[test]
fn a_volume_comes_back_to_a_host_whose_client_had_left() {
    let (cluster, mut gateway) = ended_under_a_client(Signal::TERM);
    gateway.restart(&cluster);
    let mut client = gateway.connect();
    client.write(0, b"end");
    client.send(DISCONNECT, 0, 0, 0, &[]);
    assert!(client.is_closed() && gateway.end(Signal::TERM));
    visit_from_another_host(&cluster);
    gateway.restart(&cluster);
    assert_eq!(gateway.connect().read(0, 3), b"new");
}

#[test]
fn an_outage_is_a_wait_unless_the_gateway_has_a_timeout() {
    let (mut cluster, patient) = start();
    let hasty = Gateway::start(&cluster, "disk --shared --timeout 1s");
    let mut waiting = patient.connect();
    [0, 1].into_iter().for_each(|id| cluster.kill(server(id)));
    waiting.send(WRITE, 0, 0, 4, b"kept");
    assert_eq!(hasty.connect().call(READ, 0, 4, &[]), EIO);
    thread::sleep(onecopy_client::Options::default().timeout);
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    assert_eq!(waiting.reply(), (0, 0));
    assert_eq!(waiting.read(0, 4), b"kept");
}

#[test]
fn a_new_connection_gets_the_size_of_a_resize_that_its_gateway_has_missed() {
    let (mut cluster, gateway) = start();
    send_signal(&gateway.process.0, Signal::STOP);
    // News of the first may wait in the gateway's socket.
    cluster.onecopy("volume resize disk --size 96MiB").ok();
    cluster.onecopy("volume resize disk --size 128MiB").ok();
    let coordinators =
        Vec::from_iter(cluster.file().coordinators.iter().map(|it| Role::Coordinator(it.id)));
    coordinators.iter().for_each(|&it| cluster.kill(it));
    let mut client = NbdClient(UnixStream::connect(&gateway.socket).unwrap());
    client.0.write_all(&3u32.to_be_bytes()).unwrap();
    client.send_option(1, b"disk");
    send_signal(&gateway.process.0, Signal::CONT);
    client.0.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    let (mut greeting_and_size, size) = ([0; 26], (2 * SIZE).to_be_bytes());
    if client.0.read_exact(&mut greeting_and_size).is_ok() {
        assert_eq!(greeting_and_size[18..], size);
    }

    coordinators.iter().for_each(|&it| cluster.restart(it).unwrap());
    cluster.settle();
    let mut client = gateway.greet();
    assert_eq!(client.option(7, &[0; 6])[0].1[2..10], size);
    client.write(2 * SIZE - 3, b"end");
}

/// Not a whole number of blocks, so that neighbours share one.
const LONG: usize = MIB + 1000;

/// Sends long writes side by side, which other threads than the connection's carry out.
fn send_long_writes(client: &mut NbdClient, bytes: &[u8]) {
    for (offset, part) in (0..).step_by(LONG).zip(bytes.chunks(LONG)) {
        client.send(WRITE, 0, offset, part.len(), part);
    }
}

#[test]
fn long_requests_in_flight_together_outlast_a_failover() {
    let (mut cluster, gateway) = start();
    let (mut client, mut bytes) = (gateway.connect(), vec![0; 12 * LONG]);
    for round in 0..3 {
        StdRng::seed_from_u64(round).fill(&mut bytes[..]);
        send_long_writes(&mut client, &bytes);
        if round == 1 {
            cluster.kill(server(0));
        }
        bytes.chunks(LONG).for_each(|_| assert_eq!(client.reply().0, 0));
        (0..bytes.len()).step_by(LONG).for_each(|at| client.send(READ, 0, at as u64, LONG, &[]));
        for _ in bytes.chunks(LONG) {
            let (error, offset) = client.reply();
            assert_eq!(error, 0);
            assert!(client.take(LONG) == bytes[offset as usize..][..LONG], "round {round}");
        }
    }
}

#[test]
fn long_writes_before_disc_are_carried_out_though_their_client_has_gone() {
    let (cluster, gateway) = start_exclusive();
    let [mut leaving, mut later] = [gateway.connect(), gateway.connect()];
    let bytes = vec![1; 12 * LONG];
    cluster.freeze_together([0, 1].map(server)).unwrap();
    (0..8).for_each(|_| leaving.send(READ, 0, 16 * MIB as u64, LONG, &[]));
    send_long_writes(&mut leaving, &bytes);
    leaving.send(DISCONNECT, 0, 0, 0, &[]);
    drop(leaving);
    later.send(READ, 0, 0, bytes.len(), &[]);
    [0, 1].into_iter().for_each(|id| cluster.thaw(server(id)).unwrap());
    assert_eq!(later.reply(), (0, 0));
    assert!(later.take(bytes.len()) == bytes);
}

#[test]
fn long_writes_of_a_client_that_has_hung_up_never_overwrite_later_ones() {
    let (cluster, gateway) = start();
    let [mut leaving, mut later] = [gateway.connect(), gateway.connect()];
    let [old, new] = [1, 2].map(|byte| vec![byte; 24 * LONG]);
    cluster.freeze_together([0, 1].map(server)).unwrap();
    send_long_writes(&mut leaving, &old);
    drop(leaving);
    // Backwards, so that they meet the writes that had yet to start.
    for at in (0..new.len()).step_by(LONG).rev() {
        later.send(WRITE, 0, at as u64, LONG, &new[..LONG]);
    }
    [0, 1].into_iter().for_each(|id| cluster.thaw(server(id)).unwrap());
    new.chunks(LONG).for_each(|_| assert_eq!(later.reply().0, 0));
    assert!(gateway.connect().read(0, new.len()) == new);
}
