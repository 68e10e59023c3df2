//! Damaged disks under real servers: no move, resync or restart costs a block's good copy.

#[path = "../common/mod.rs"]
mod common;
#[path = "../common/detour.rs"]
mod detour;
#[cfg(debug_assertions)]
mod failing_reads;
mod moves;
mod recover;
mod replaced;
mod rereading;
mod scrub;
mod suspect;
#[cfg(debug_assertions)]
mod undone;
mod unsealed;
mod upgrade;

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use common::{TestCluster, pattern, server};
use onecopy_client::Placement;
use onecopy_launch::{Port, Process, Role};
use onecopy_wire::BLOCK_SIZE;

const BLOCKS: Range<u64> = 0..512;

/// A cluster with a volume `db`, written in round 0.
fn filled(servers: u32) -> TestCluster {
    let mut cluster = TestCluster::start(servers);
    cluster.onecopy("volume create db --size 8MiB --compression").ok();
    common::fill(&cluster.client(0).volume("db").unwrap(), BLOCKS, 0, Placement::Uncached);
    cluster.settle();
    cluster
}

#[track_caller]
fn assert_whole(cluster: &TestCluster) {
    common::assert_holds(&cluster.client(0).volume("db").unwrap(), BLOCKS, 0);
}

/// Repeats a set-up that a stall of the host can spoil, each time on a new cluster.
fn staged<T>(attempt: impl FnMut() -> Option<T>) -> T {
    std::iter::repeat_with(attempt).take(5).flatten().next().expect("every set-up was spoilt")
}

/// So that no server can go on alone. A primary still orders writes, until its lease ends.
fn freeze_coordinators(cluster: &mut TestCluster) -> Vec<Role> {
    let mut coordinators = cluster.processes();
    coordinators.retain(|it| !matches!(it, Role::Server(_)));
    cluster.settle();
    cluster.freeze_together(coordinators.clone()).unwrap();
    coordinators
}

/// Changes a bit in each of these blocks that a server stores. Returns how many that is.
fn rot(cluster: &TestCluster, id: u32, blocks: impl IntoIterator<Item = u64>) -> usize {
    let path = cluster.data_dir(server(id)).join("blocks");
    let (file, disk) = (File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
    let pages = Vec::from_iter(blocks.into_iter().map(|block| pattern(block, 0)));
    let slots = disk.chunks(BLOCK_SIZE).enumerate();
    let hit = Vec::from_iter(slots.filter(|(_, slot)| pages.iter().any(|page| page == slot)));
    for &(at, slot) in &hit {
        file.write_all_at(&[slot[0] ^ 1], (at * BLOCK_SIZE) as u64).unwrap();
    }
    file.sync_all().unwrap();
    hit.len()
}

/// Adds a server to the map, and returns its id.
fn add(cluster: &TestCluster, flags: &str) -> (u32, Port) {
    let port = Port::claim_any(1).unwrap().remove(0);
    let added = cluster.onecopy(&format!("add-server {} {flags}", port.address())).json();
    (added["id"].as_u64().unwrap() as u32, port)
}

fn start(cluster: &TestCluster, id: u32) -> Process {
    cluster.start_by_hand("server", id, cluster.file_path())
}
