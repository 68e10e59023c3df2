//! Servers that keep their data on a slow disk, with a flash cache in front.

mod common;

use std::fs;
use std::ops::Range;
use std::time::Duration;

use common::{TestCluster, assert_holds, eventually, fill, server};
use onecopy_client::{Placement, Volume};
use onecopy_launch::Spec;
use onecopy_store::{Target, offsets_of};
use onecopy_wire::BlockAddr;

/// Four times what flash holds.
const ALL: Range<u64> = 0..2048;
const HOT: Range<u64> = 0..128;

/// Two servers, so that each stores every block, and a node that caches nothing.
fn tiered_pair() -> (TestCluster, Volume) {
    let mut cluster = TestCluster::with(&Spec {
        servers: Some(2),
        ram: Some(1 << 20),
        flash_latency: Some(Duration::from_micros(250)),
        flash_cache: Some(4 << 20),
        disk_latency: Some(Duration::from_millis(5)),
        ..Spec::default()
    });
    cluster.onecopy("volume create db --size 16MiB --compression").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, ALL, 0, Placement::Uncached);
    cluster.settle();
    (cluster, volume)
}

fn counter(cluster: &TestCluster, id: usize, name: &str) -> u64 {
    cluster.onecopy("status").json()["servers"][id][name].as_u64().unwrap()
}

#[test]
fn hot_blocks_come_up_to_flash_on_the_primary_and_on_its_mirror() {
    let (mut cluster, volume) = tiered_pair();
    let is_off_flash = |id, block| {
        let target = Target::Block(BlockAddr::new(volume.id(), block));
        !offsets_of(cluster.data_dir(server(id)), target).is_ok_and(|found| !found.is_empty())
    };
    // A write that commits late misses its round, and a block that never left flash gives no hint.
    eventually("the hot blocks have all left flash", || {
        let have_left = HOT.into_iter().all(|it| is_off_flash(0, it) && is_off_flash(1, it));
        if !have_left {
            fill(&volume, HOT.end..ALL.end, 0, Placement::Uncached);
        }
        have_left
    });
    let mut disk_reads = 0;
    eventually("the hot blocks are all on flash", || {
        assert_holds(&volume, HOT, 0);
        let now = counter(&cluster, 0, "disk_reads") + counter(&cluster, 1, "disk_reads");
        std::mem::replace(&mut disk_reads, now) == now
    });
    assert!(disk_reads >= HOT.end, "they began on the disk");

    let is_cold = |&block: &u64| is_off_flash(1, block);
    eventually("the hints are followed", || (HOT.filter(is_cold).count() as u64) < HOT.end / 16);
    cluster.settle();
    let before = counter(&cluster, 1, "disk_reads");
    cluster.kill(server(0));
    assert_holds(&volume, HOT, 0);
    let cold = counter(&cluster, 1, "disk_reads") - before;
    assert!(cold < HOT.end / 16, "{cold} were cold; without hints, half would be");
    assert_holds(&volume, ALL, 0);
}

#[test]
fn a_lost_or_stale_flash_device_gives_no_old_block() {
    let (mut cluster, volume) = tiered_pair();
    let flash = cluster.data_dir(server(0)).join("blocks");
    cluster.kill(server(0));
    let stale = fs::read(&flash).unwrap();
    cluster.restart(server(0)).unwrap();

    for (round, contents) in [(1, Some(stale)), (2, None)] {
        cluster.settle();
        fill(&volume, ALL, round, Placement::Uncached);
        cluster.settle();
        cluster.kill(server(0));
        contents.map_or_else(|| fs::remove_file(&flash), |it| fs::write(&flash, it)).unwrap();
        cluster.restart(server(0)).unwrap();
        cluster.settle();
        cluster.kill(server(1));
        assert_holds(&volume, ALL, round);
        cluster.restart(server(1)).unwrap();
    }
    cluster.settle();
    cluster.onecopy("audit").ok();
}

#[test]
fn a_server_whose_disk_has_lost_its_last_rounds_starts_and_gives_no_old_block() {
    let (mut cluster, volume) = tiered_pair();
    let disk = cluster.data_dir(server(0)).join("disk/blocks");
    cluster.kill(server(0));
    let older = fs::read(&disk).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    fill(&volume, ALL, 1, Placement::Uncached);
    cluster.kill(server(0));
    fs::write(&disk, older).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    cluster.kill(server(1));
    assert_holds(&volume, ALL, 1);
}
