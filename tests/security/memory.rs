//! A server's memory, with what its sockets hold, stays within the manual's bound whatever its nodes do.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_auth::Encryption;
use onecopy_client::Placement;
use onecopy_cluster::{ClusterFile, Control};
use onecopy_launch::{Spec, Threads};
use onecopy_net::socket::raise_open_files_limit;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::session::{self, Action, Request, ToServer, Write};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Bytes, Content, LogicalTime, ServerId, ZERO_BLOCK};

use crate::common::process::{own_memory_kib, own_peak_memory_kib};
use crate::common::{TestCluster, assert_holds, fill, server};
use crate::wire::{Wire, node};

const FIRST: ServerId = ServerId(0);
const RAM_KIB: u64 = 16 << 10;
const BLOCKS: u64 = 8192;
/// What the kernel takes for an empty socket and its place in the poller, rounded up.
const SOCKET_KIB: u64 = 5;

/// The figures of docs/load.md, for one lane.
fn bound_kib(nodes: u64) -> u64 {
    RAM_KIB * 1012 / 1000 + (64 << 10) + nodes.saturating_sub(320) * 192
}

fn framed(message: &ToServer<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    ClusterVersion::NEWEST.encode(message, &mut bytes);
    bytes
}

/// Nodes that only send, to the one lane of a server.
struct Crowd {
    cluster: TestCluster,
    file: ClusterFile,
    map: ClusterMap,
    /// The written blocks that this server leads. Few of them are in its RAM.
    blocks: Vec<BlockAddr>,
    wires: Vec<Wire>,
    dials: u64,
    most_kernel_kib: u64,
}

impl Crowd {
    fn new(encryption: Encryption) -> Self {
        raise_open_files_limit().unwrap();
        let (ram, threads) = (Some(RAM_KIB << 10), Some(Threads::Each(1)));
        let cluster =
            TestCluster::with(&Spec { servers: Some(2), ram, threads, ..Spec::default() });
        for name in ["db", "other"] {
            cluster.onecopy(&format!("volume create {name} --size 64MiB")).ok();
        }
        fill(&cluster.client(0).volume("db").unwrap(), 0..BLOCKS, 0, Placement::Evict);
        let map = Control::new(cluster.file()).map().unwrap();
        let volume = map.volumes.named("db").unwrap().id;
        let blocks = (0..BLOCKS).map(|block| BlockAddr::new(volume, block));
        let blocks = blocks.filter(|&it| map.locate(it).primary.unwrap().server == FIRST).collect();
        let file = ClusterFile { encryption, ..cluster.file().clone() };
        Self { cluster, file, map, blocks, wires: Vec::new(), dials: 0, most_kernel_kib: 0 }
    }

    fn pid(&self) -> u32 {
        self.cluster.pid(server(0)).unwrap()
    }

    /// Each node hangs up, if it is connected, and dials.
    fn connect(&mut self, nodes: u64) {
        self.wires.clear();
        self.dials += 1;
        self.wires.extend((0..nodes).map(|id| Wire::open(&self.file, FIRST, node(id, self.dials))));
    }

    /// Each sends `count` requests, as far as its socket takes them, and reads nothing.
    fn burst(&mut self, count: usize, action: impl Fn(u64) -> Action<'static>) {
        let mut blocks = self.blocks.iter().cycle().step_by(17);
        let mut numbers = self.dials << 32..;
        for wire in &self.wires {
            let requests = blocks.by_ref().zip(&mut numbers).take(count).map(|(&addr, id)| {
                let (term, volumes_revision) =
                    (self.map.locate(addr).term, self.map.volumes.revision);
                let action = action(id);
                let request =
                    Request { id, addr, term, volumes_revision, generation: None, action };
                framed(&ToServer::Request(request))
            });
            wire.stream.send_at_once(&Vec::from_iter(requests).concat());
        }
        for _ in 0..20 {
            self.most_kernel_kib = self.most_kernel_kib.max(self.kernel_kib());
            thread::sleep(Duration::from_millis(100));
        }
    }

    /// A few send so much that they are lent room. Then none reads, and those few go on sending.
    fn fill_the_loan(&mut self) {
        let block = framed(&ToServer::Echo(Duration::ZERO, Duration::ZERO, Bytes(&ZERO_BLOCK)));
        let (blocks, began) = (block.repeat(16), Instant::now());
        while began.elapsed() < Duration::from_secs(2) {
            self.wires[..2].iter().for_each(|it| it.stream.send(&blocks).unwrap());
        }
        self.burst(1024, |_| Action::Scan);
        for wire in &self.wires[..2] {
            (0..1024).all(|_| wire.stream.send_at_once(&block));
        }
        let fullest = self.each_sockets_kib().into_iter().max().unwrap();
        println!("the fullest socket holds {fullest} KiB");
        assert!(fullest > 128, "no socket was lent room");
    }

    fn kernel_kib(&self) -> u64 {
        self.each_sockets_kib().iter().sum()
    }

    fn each_sockets_kib(&self) -> Vec<u64> {
        let address = self.file.servers[0].address.as_str();
        let sockets = Command::new("ss").args(["-tmnH", "src", address]).output().unwrap();
        let sockets = String::from_utf8(sockets.stdout).unwrap();
        let kib = |line: &str| {
            let fields = line.split_once("skmem:(")?.1.split([',', ')']);
            // What is received, reserved, and queued to be sent.
            let held =
                fields.filter_map(|it| it.strip_prefix(['r', 'f', 'w'])?.parse::<u64>().ok());
            Some(held.sum::<u64>() / 1024 + SOCKET_KIB)
        };
        sockets.lines().filter_map(kib).collect()
    }

    #[track_caller]
    fn assert_within_bound(&mut self, what: &str) {
        let (own, kernel) =
            (own_peak_memory_kib(self.pid()), std::mem::take(&mut self.most_kernel_kib));
        let (nodes, other) =
            (self.wires.len() as u64, self.cluster.client(0).volume("other").unwrap());
        println!(
            "{nodes} nodes that {what}: {own} KiB and {kernel} in sockets, of {}",
            bound_kib(nodes)
        );
        assert!(kernel >= nodes * SOCKET_KIB / 2, "most of them have been closed");
        assert!(own + kernel <= bound_kib(nodes));
        fill(&other, 0..64, self.dials as u32, Placement::Evict);
        assert_holds(&other, 0..64, self.dials as u32);
    }
}

/// One that has `heard` nothing is challenged, and then held as its node does not answer.
fn write(number: u64, heard: LogicalTime) -> Action<'static> {
    Action::Write(Write {
        number,
        confirmed_below: 0,
        moment: 0,
        retry_after: None,
        keeps_frame: Default::default(),
        heard,
        if_version: None,
        sequence: Default::default(),
        placement: session::Placement::Uncached,
        content: Some(Content::of(&ZERO_BLOCK)),
    })
}

fn holds_whatever_they_do(nodes: u64, encryption: Encryption) {
    let mut crowd = Crowd::new(encryption);
    crowd.connect(nodes);
    crowd.burst(32, |number| write(number, LogicalTime(u64::MAX)));
    crowd.assert_within_bound("write at once");
    crowd.connect(nodes);
    crowd.burst(32, |number| write(number, LogicalTime::default()));
    crowd.assert_within_bound("answer no challenge");
    crowd.connect(nodes);
    crowd.burst(1024, |_| Action::Scan);
    crowd.burst(32, |number| write(number, LogicalTime(u64::MAX)));
    crowd.assert_within_bound("read no answer");
    crowd.connect(nodes);
    crowd.fill_the_loan();
    crowd.burst(32, |number| write(number, LogicalTime(u64::MAX)));
    crowd.assert_within_bound("read no answer, after some have filled what the lane lends");
}

#[test]
#[ignore = "needs ss"]
fn a_lanes_allowance_holds_its_first_nodes() {
    holds_whatever_they_do(320, Encryption::Remote);
}

#[test]
#[ignore = "needs ss"]
fn the_bound_holds_with_a_thousand_nodes() {
    holds_whatever_they_do(1000, Encryption::Always);
}

#[test]
#[ignore = "needs ss"]
fn an_idle_node_costs_under_32_kib_however_often_it_has_dialled() {
    const NODES: u64 = 1000;
    let mut crowd = Crowd::new(Encryption::Always);
    let before = own_memory_kib(crowd.pid()) + crowd.kernel_kib();
    for _ in 0..4 {
        crowd.connect(NODES);
    }
    let each = (own_memory_kib(crowd.pid()) + crowd.kernel_kib()).saturating_sub(before) / NODES;
    println!("an idle node costs {each} KiB");
    assert!(each < 32);
}
