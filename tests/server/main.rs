//! A storage server's process, seen through its socket.

#[path = "../common/allocator.rs"]
mod allocator;
mod bad_input;
#[path = "../common/mod.rs"]
mod common;
mod full_disks;
mod lifecycle;
mod partners;
mod pressure;
mod relay;
mod shrink;
mod small_disk;
mod space;
mod thrift;
mod trial;
mod wire;

use onecopy_cluster::ClusterFile;
use onecopy_net::NetError;
use onecopy_net::admin::ServerClient;
use onecopy_wire::ServerId;
use onecopy_wire::inspect::{Answer, Query, ServerStatus};

const FIRST: ServerId = ServerId(0);
const SECOND: ServerId = ServerId(1);

fn status(file: &ClusterFile, server: ServerId) -> Result<ServerStatus, NetError> {
    let address = file.server(server).unwrap().address.as_str();
    match ServerClient::connect(address, server, &file.client_credential()?, common::PATIENCE)?
        .ask(&Query::Status)?
    {
        Answer::Status(status) => Ok(*status),
        other => panic!("{other:?}"),
    }
}

/// Writes and reads enough blocks of a new volume to reach every server.
fn assert_serves(cluster: &common::TestCluster, volume: &str) {
    cluster.onecopy(&format!("volume create {volume} --size 64MiB --compression")).ok();
    let volume = cluster.client(0).volume(volume).unwrap();
    for block in (0..512).step_by(16) {
        volume.write(block, &common::pattern(block, 0)).unwrap();
        assert!(volume.read(block).unwrap()[..] == common::pattern(block, 0));
    }
}
