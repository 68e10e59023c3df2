//! Copies of a server or a node never pass for the original, and no counter runs out.

#[path = "../common/mod.rs"]
mod common;
mod contenders;
mod last_term;
mod nodes;
mod servers;
#[path = "../server/wire.rs"]
#[allow(dead_code, reason = "these tests use a part of it")]
mod wire;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use common::{StopOnDrop, TestCluster, assert_holds, fill};
use onecopy_client::Placement;
use onecopy_cluster::Control;
use onecopy_wire::map::ClusterMap;

/// Enough to reach every shard.
const BLOCKS: u64 = 512;

fn map(cluster: &TestCluster) -> ClusterMap {
    Control::new(cluster.file()).map().unwrap()
}

/// Each shard's revision, which any failover raises.
fn revisions(cluster: &TestCluster) -> Vec<u64> {
    map(cluster).shards.iter().map(|entry| entry.revision).collect()
}

fn with_volume(servers: u32) -> TestCluster {
    let cluster = TestCluster::start(servers);
    cluster.onecopy("volume create v --size 64MiB").ok();
    cluster
}

/// Runs `events` while a node writes and reads back. No call may fail.
fn under_load(cluster: &mut TestCluster, events: impl FnOnce(&mut TestCluster)) {
    let (volume, stop) = (cluster.client(1 << 20).volume("v").unwrap(), AtomicBool::new(false));
    let round = |round| {
        fill(&volume, 0..BLOCKS, round, Placement::Keep);
        assert_holds(&volume, 0..BLOCKS, round);
    };
    round(0);
    thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !stop.load(Ordering::SeqCst)).for_each(round));
        let _stop = StopOnDrop(&stop);
        events(cluster);
    });
    round(0);
}
