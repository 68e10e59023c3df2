//! Storage RAM holds more blocks than its size, if they shrink.

use onecopy_client::{Placement, Volume};
use onecopy_inspect::Tier;
use onecopy_wire::block::mix;
use onecopy_wire::{BLOCK_SIZE, BlockAddr};

use crate::common::{TestCluster, eventually, server};
use crate::{cluster_of, report};

/// One and a half times both servers' RAM.
const BLOCKS: u64 = 6144;

/// About a third of it is random.
fn page(block: u64, round: u64) -> Vec<u8> {
    let words = (0..280 + block % 120).map(|at| mix(round << 40 | block << 10 | at));
    let mut page = Vec::from_iter(words.flat_map(u64::to_le_bytes));
    page.resize(BLOCK_SIZE, 0);
    page
}

fn evict_all(volume: &Volume, round: u64) {
    for batch in Vec::from_iter(0..BLOCKS).chunks(256) {
        let pages = Vec::from_iter(batch.iter().map(|&block| page(block, round)));
        let writes = batch.iter().copied().zip(pages.iter().map(Vec::as_slice));
        volume.write_many(writes, Placement::Evict).unwrap();
    }
}

fn assert_holds(volume: &Volume, round: u64) {
    for (block, read) in (0..).zip(volume.read_many(0..BLOCKS).unwrap()) {
        assert!(read[..] == page(block, round), "block {block} is not as written");
    }
}

fn fit_all(cluster: &TestCluster, volume: &Volume) {
    eventually("RAM holds every block", || {
        cluster.total("ram_blocks") == BLOCKS || {
            evict_all(volume, 0);
            false
        }
    });
}

#[test]
fn compressed_blocks_are_hits_that_the_tools_see_and_that_a_failover_voids() {
    let mut cluster = cluster_of(2);
    let volume = cluster.client(0).volume("db").unwrap();
    fit_all(&cluster, &volume);
    assert!(cluster.total("ram_used") <= 4096);
    assert_eq!(cluster.onecopy("audit").json()["ram_copies"], BLOCKS);
    for block in (0..BLOCKS).step_by(512) {
        cluster.expect_copies(BlockAddr::new(volume.id(), block), &[Tier::Ram]);
    }
    assert!(cluster.onecopy("status").ok().contains("ratio"));
    assert_holds(&volume, 0);
    assert_eq!([cluster.total("ram_hits"), cluster.total("flash_reads")], [BLOCKS, 0]);
    assert!(cluster.total("expansions") >= BLOCKS - 4096);

    cluster.kill(server(1));
    evict_all(&volume, 1);
    cluster.restart(server(1)).unwrap();
    cluster.settle();
    assert_holds(&volume, 1);
    cluster.assert_audit_is_clean();
}

#[test]
fn a_volume_is_compressed_only_while_that_is_asked_for() {
    let cluster = cluster_of(2);
    let volume = cluster.client(0).volume("db").unwrap();
    fit_all(&cluster, &volume);
    assert!(cluster.onecopy("volume list").ok().contains("on, compressed"));
    assert_eq!(cluster.onecopy("volume compression db off").json()["compression"], false);
    eventually("no block is compressed", || {
        (0..2).map(|server| report(&cluster, server)).all(|it| it.ram_blocks == it.ram_used)
    });
    assert_holds(&volume, 0);

    let expansions = cluster.total("expansions");
    let made = cluster.onecopy("volume create secret --size 256MiB").json();
    assert_eq!(made["compression"], false);
    let imported = cluster.onecopy("volume import copy - --size 8KiB").stdin(&page(0, 0));
    imported.ok();
    cluster.onecopy("volume create plain --size 8KiB --no-compression").ok();
    assert!(!cluster.onecopy("volume list").ok().contains("compressed"));
    let secret = cluster.client(0).volume("secret").unwrap();
    evict_all(&secret, 0);
    assert_holds(&secret, 0);
    assert_eq!(cluster.total("expansions"), expansions);

    cluster.onecopy("volume victim-cache db off").ok();
    cluster.onecopy("volume compression db on").ok();
    assert!(cluster.onecopy("volume list").ok().contains("off, compressed if on"));
}
