//! A node that floods a server, and reads nothing.

use std::io::ErrorKind;
use std::time::Duration;

use onecopy_cluster::Control;
use onecopy_wire::frame::framed;
use onecopy_wire::session::{Action, Reply, Request, ToNode, ToServer};
use onecopy_wire::{BlockAddr, frame};

use crate::assert_serves;
use crate::common::process::peak_memory_kib;
use crate::common::{TestCluster, pattern};
use crate::wire::{Wire, node};

/// Answered in full, these would take 16 GB.
const MOST_REQUESTS: u64 = 2_000_000;

#[test]
fn a_node_that_floods_and_stalls_is_pushed_back_while_others_are_served() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create flooded --size 1MiB").ok();
    cluster.client(0).volume("flooded").unwrap().write(0, &pattern(0, 0)).unwrap();
    let map = Control::new(cluster.file()).map().unwrap();
    let addr = BlockAddr::new(map.volumes.named("flooded").unwrap().id, 0);
    let (term, volumes_revision) = (map.locate(addr).term, map.volumes.revision);
    let scan = ToServer::Request(Request {
        id: 1,
        addr,
        term,
        volumes_revision,
        generation: None,
        action: Action::Scan,
    });
    let primary = map.locate(addr).primary.unwrap().server;
    let pid = cluster.pid(crate::common::server(primary.0)).unwrap();
    let before = peak_memory_kib(pid);

    let mut flooder = Wire::open_for(cluster.file(), primary, map.locate(addr).shard, node(1, 1));
    flooder.stream.socket().set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let thousand = framed(&scan).repeat(1000);
    let pushed_back = (0..MOST_REQUESTS / 1000).find_map(|_| flooder.stream.send(&thousand).err());
    assert_eq!(pushed_back.map(|error| error.kind()), Some(ErrorKind::WouldBlock));

    assert_serves(&cluster, "during");
    let grown = peak_memory_kib(pid) - before;
    assert!(grown < 96 << 10, "the server grew by {grown} KiB");

    let (mut blocks, mut busy) = (0, 0);
    while blocks + busy < 10_000 {
        match frame::decode(&flooder.next_body().unwrap()).unwrap() {
            ToNode::Reply { reply: Reply::Block { content, .. }, .. } => {
                assert!(content.bytes.0[..] == pattern(0, 0));
                blocks += 1;
            }
            ToNode::Reply { reply: Reply::Busy, .. } => busy += 1,
            ToNode::Resume(shard, _) if busy > 0 && shard == map.locate(addr).shard => {}
            ToNode::Credit(..) => {}
            ToNode::Time(_) | ToNode::Saturated | ToNode::Echo(..) | ToNode::Hot(..) => {}
            other => panic!("{other:?}"),
        }
    }
    assert!(blocks > 0);
}
