//! Placement on disks that really are small.

use onecopy_client::{BLOCK_SIZE, Placement, Request, Volume};
use onecopy_inspect::{Status, status};

use crate::common::{TestCluster, assert_holds, eventually, pattern, server};
use crate::small_disk::SmallDisk;

/// A store keeps about this much of its file system free.
const RESERVED_MIB: u64 = 22;
const BLOCKS_PER_MIB: u64 = (1 << 20) / BLOCK_SIZE as u64;

/// Servers whose stores can hold about so many MiB each. `None` if this user may make no such disks.
fn on_disks(capacities: &[u64]) -> Option<(Vec<SmallDisk>, TestCluster, Volume)> {
    let disks =
        Option::<Vec<_>>::from_iter(capacities.iter().map(|it| SmallDisk::new(it + RESERVED_MIB)))?;
    let mut cluster = TestCluster::start(disks.len() as u32);
    cluster.stop();
    (0..).zip(&disks).for_each(|(id, disk)| disk.take(cluster.data_dir(server(id))));
    cluster.start_all().unwrap();
    cluster.settle();
    cluster.onecopy("volume create db --size 1GiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    Some((disks, cluster, volume))
}

fn write_all(volume: &Volume, blocks: u64, round: u32) {
    for chunk in Vec::from_iter(0..blocks).chunks(64) {
        let bytes = Vec::from_iter(chunk.iter().map(|&block| pattern(block, round)));
        let writes = chunk
            .iter()
            .zip(&bytes)
            .map(|(&block, it)| Request::Write(block, it, Placement::Uncached.into()));
        volume.batch(writes).into_iter().for_each(|result| drop(result.unwrap()));
    }
}

fn warns(status: &Status, code: &str) -> bool {
    status.warnings.iter().any(|it| it.code == code)
}

#[test]
fn healing_after_a_dead_server_leaves_room_for_writes_and_status_tells_of_it_beforehand() {
    let Some((_disks, mut cluster, volume)) = on_disks(&[60; 3]) else { return };
    let blocks = 63 * BLOCKS_PER_MIB;
    write_all(&volume, blocks, 0);
    eventually("it foretells the lack of room", || warns(&status(cluster.file()), "no-spare-room"));
    eventually("every primary counts", || {
        cluster.onecopy("volume list").json()[0]["used"] == blocks * BLOCK_SIZE as u64
    });

    cluster.kill(server(0));
    cluster.onecopy("drain 0").ok();
    eventually("all that fits has been copied", || {
        let status = status(cluster.file());
        warns(&status, "no-room") && warns(&status, "disk-filling") && status.resyncs.is_empty()
    });
    write_all(&volume, blocks, 1);
    assert_holds(&volume, 0..256, 1);
}

#[test]
fn disks_of_unlike_sizes_hold_far_more_than_equal_shares_would_let_them() {
    let Some((_disks, cluster, volume)) = on_disks(&[30, 90, 90, 90]) else { return };
    eventually("the small disk has a small share", || {
        let status = status(cluster.file());
        let stored: usize = status.servers[0].lanes.iter().map(|it| it.shards).sum();
        status.settled && 4 * stored < status.shards.total
    });
    write_all(&volume, 84 * BLOCKS_PER_MIB, 0);
}
