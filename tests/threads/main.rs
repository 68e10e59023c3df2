//! Servers with several lanes, as real processes.

#[path = "../common/mod.rs"]
mod common;
mod compression;
mod hung;
mod load;
mod ram;
mod restarts;

use onecopy_client::Placement;
use onecopy_inspect::{ServerReport, Tier};
use onecopy_launch::{Spec, Threads};
use onecopy_wire::BlockAddr;

use crate::common::{Onecopy, TestCluster, assert_holds, eventually, fill, scratch};

/// Two servers with `threads` lanes and 16 MiB each, and a volume `db`.
fn cluster_of(threads: u32) -> TestCluster {
    let threads = Some(Threads::Each(threads));
    let spec = Spec { servers: Some(2), ram: Some(16 << 20), threads, ..Spec::default() };
    let cluster = TestCluster::with(&spec);
    cluster.onecopy("volume create db --size 256MiB --compression").ok();
    cluster
}

fn report(cluster: &TestCluster, server: usize) -> ServerReport {
    onecopy_inspect::status(cluster.file()).servers.swap_remove(server)
}

#[test]
fn every_lane_serves_on_its_own_thread_and_the_tools_see_one_server() {
    let cluster = cluster_of(4);
    let volume = cluster.client(1 << 20).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Evict);
    assert_eq!(cluster.onecopy("audit").json()["ram_copies"], 1024);
    for block in (0..1024).step_by(64) {
        cluster.expect_copies(BlockAddr::new(volume.id(), block), &[Tier::Ram]);
    }
    assert_holds(&volume, 0..1024, 0);
    assert_eq!([cluster.total("ram_hits"), cluster.total("writes")], [1024, 1024]);
    eventually("every copy is in one place", || cluster.onecopy("audit").json()["copies"] == 1024);

    let status = cluster.onecopy("status").json();
    assert_eq!(status["database_nodes"], 1);
    for server in status["servers"].as_array().unwrap() {
        let lanes = server["lanes"].as_array().unwrap();
        let each = |field| Vec::from_iter(lanes.iter().map(|it| it[field].as_u64().unwrap()));
        assert_eq!([each("shards"), each("leads")], [[4; 4], [2; 4]]);
        assert!(each("reads").iter().all(|&reads| reads > 0), "{server}");
        assert_eq!(each("reads").iter().sum::<u64>(), server["ram_hits"]);
        assert_eq!(server["ram_capacity"], 2048);
        let pid = server["pid"].as_u64().unwrap() as u32;
        assert!((0..4).all(|lane| hung::thread_of(pid, lane).is_some()));
        assert_eq!(hung::thread_of(pid, 4), None);
    }
    assert!(cluster.onecopy("status").ok().contains("lanes"));
}

#[test]
fn a_wrong_number_of_threads_is_refused_with_the_range() {
    let dir = scratch();
    for (threads, cause) in [("0", "1..=64"), ("65", "1..=64"), ("many", "--threads")] {
        Onecopy::new(&format!("up --threads {threads} --dir")).arg(dir.path()).fails(cause);
    }
}
