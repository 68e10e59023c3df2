//! Writes that are still on their way when their node dies, or their caller gives up or leaves.

#[path = "../common/mod.rs"]
mod common;
#[path = "../common/detour.rs"]
mod detour;
mod gateways;
mod kept_frames;
mod nodes;

use common::TestCluster;

/// Two servers, and the volume `data`.
fn start() -> TestCluster {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create data --size 64MiB --compression").ok();
    cluster
}
