//! Strangers who keep dialling and never finish a handshake, while others want to be served.
//!
//! With `--nocapture` it prints how long those others waited.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_auth::{Channel, Holder, Stream};
use onecopy_cluster::{Control, Role};
use onecopy_net::admin::ServerClient;
use onecopy_net::socket;
use onecopy_wire::ServerId;
use onecopy_wire::inspect::Query;
use rustix::net::{self, AddressFamily, SocketType, sockopt};

use crate::common::process::peak_memory_kib;
use crate::common::{PATIENCE, TestCluster, eventually, server};

/// How many connections a pest keeps open.
const HELD: usize = 3000;
const FIRST: ServerId = ServerId(0);

/// What each kind of pest sends on a new connection.
fn openings(cluster: &TestCluster) -> [(&'static str, Vec<u8>); 5] {
    let (credential, mut hello) = (cluster.file().client_credential().unwrap(), Vec::new());
    Channel::dial(&credential, [127, 0, 0, 1].into(), Holder::Server(FIRST)).seal(&[], &mut hello);
    let endless = [&[1, 0, 0xff, 0xff], &[0; 60_000][..]].concat();
    let records = |bytes: &[u8], size| {
        let record =
            |part: &[u8]| [&[22, 3, 1], &(part.len() as u16).to_be_bytes()[..], part].concat();
        bytes.chunks(size).flat_map(record).collect()
    };
    [
        ("nothing", Vec::new()),
        ("a hello", hello),
        ("20 KB of a hello", records(&endless[..20_000], 16_000)),
        ("60 KB of a hello", records(&endless, 16_000)),
        ("a byte to a record", records(&endless[..10_000], 1)),
    ]
}

/// Connects from another loopback address than everyone else.
fn dial_from_elsewhere(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::from(net::socket(AddressFamily::INET, SocketType::STREAM, None)?);
    // Or the closed ones would use up the ports.
    sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
    socket.set_write_timeout(Some(Duration::from_millis(100)))?;
    net::bind(&socket, &SocketAddr::from(([127, 0, 0, 2], 0)))?;
    net::connect(&socket, &address)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Runs `others` once a pest has made [`HELD`] connections to `address`, and while it makes more.
fn beside_pest<T: Send>(address: &str, opening: &[u8], others: impl FnOnce() -> T + Send) -> T {
    let address: SocketAddr = socket::resolve(address).unwrap();
    let (made, done) = (AtomicUsize::new(0), AtomicBool::new(false));
    let pest = || {
        let mut held = VecDeque::new();
        while !done.load(Relaxed) {
            let Ok(mut socket) = dial_from_elsewhere(address) else { continue };
            let _ = socket.write(opening);
            held.push_back(socket);
            if made.fetch_add(1, Relaxed) >= HELD {
                held.pop_front();
            }
        }
    };
    thread::scope(|scope| {
        scope.spawn(pest);
        let others = scope.spawn(|| {
            eventually("the pest has its connections", || made.load(Relaxed) >= HELD);
            others()
        });
        let outcome = others.join();
        done.store(true, Relaxed);
        outcome.unwrap()
    })
}

/// The median and the longest time of `call`.
fn timed(count: usize, mut call: impl FnMut()) -> String {
    let mut once = |_| {
        let start = Instant::now();
        call();
        start.elapsed()
    };
    let mut waits = Vec::from_iter((0..count).map(&mut once));
    waits.sort();
    format!("{:.1?}, at most {:.1?}", waits[count / 2], waits[count - 1])
}

#[test]
fn a_server_serves_and_lets_in_others() {
    socket::raise_open_files_limit().unwrap();
    let cluster = TestCluster::start(2);
    let (file, pid) = (cluster.file(), cluster.pid(server(0)).unwrap());
    let (address, credential) =
        (file.servers[0].address.as_str(), file.client_credential().unwrap());
    let dial = || ServerClient::connect(address, FIRST, &credential, PATIENCE);
    let (mut tool, before) = (dial().unwrap(), peak_memory_kib(pid));
    for (name, opening) in openings(&cluster) {
        let (asks, dials) = beside_pest(address, &opening, || {
            let asks = timed(200, || drop(tool.ask(&Query::Versions(Vec::new())).unwrap()));
            (asks, timed(5, || drop(dial().unwrap())))
        });
        let grown = peak_memory_kib(pid) - before;
        println!("server, {name}: a question takes {asks}; a dial {dials}; {grown} KiB more");
        assert!(grown < 48 << 10);
    }
}

#[test]
fn a_coordinator_lets_in_others() {
    socket::raise_open_files_limit().unwrap();
    let cluster = TestCluster::start(2);
    let (file, pid) = (cluster.file(), cluster.pid(Role::Coordinator(0)).unwrap());
    let (address, credential) =
        (file.coordinators[0].address.as_str(), file.client_credential().unwrap());
    let dial = || {
        let socket = TcpStream::connect(address)?;
        Stream::dial(socket, &credential, Holder::Coordinator(0), Instant::now() + PATIENCE)
    };
    let before = peak_memory_kib(pid);
    for (name, opening) in openings(&cluster) {
        let dials = beside_pest(address, &opening, || timed(5, || drop(dial().unwrap())));
        let grown = peak_memory_kib(pid) - before;
        println!("coordinator, {name}: a dial takes {dials}; {grown} KiB more");
        assert!(grown < 128 << 10);
    }
    Control::new(file).map().unwrap();
}
