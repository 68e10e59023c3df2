//! Clusters that release 0.2.0 left at term 1,048,575, after a copy of server 0 had fought it.
//!
//! Server 1 was down meanwhile. The copy was last to lead half of the shards, so the original's disk
//! is behind for those. In `past-last-term`, 0.2.0's `accept-loss` was then run, to no avail.

use std::path::Path;
use std::process::Command;

use onecopy_client::{Client, Options};
use onecopy_inspect::ServerState;
use onecopy_launch::{LocalCluster, Spec};
use onecopy_wire::{BLOCK_SIZE, Version};

use crate::common::{BINARY, Onecopy, PATIENCE, pattern, scratch, server};

const LAST_TERMS_FIRST_WRITE: Version = Version((1_048_575 << 44) + 1);
/// Written in that term. Every 16th block was written before the fight.
const LATE_BLOCK: u64 = 1;

fn stored(block: u64) -> Vec<u8> {
    format!("block {block}\n").bytes().cycle().take(BLOCK_SIZE).collect()
}

fn recovers(archive: &str, needs_accept_loss: bool) {
    let dir = scratch();
    let mut tar = Command::new("tar");
    let archive = format!("{}/tests/identity/{archive}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    tar.current_dir(&dir).args(["--extract", "--no-same-owner", "--file", &archive]);
    assert!(tar.status().unwrap().success());
    let mut cluster =
        LocalCluster::prepare(Path::new(BINARY), dir.path(), &Spec::default()).unwrap();
    cluster.start_all().unwrap();
    if needs_accept_loss {
        cluster.wait_until(PATIENCE, |it| it.servers[0].state == ServerState::Behind).unwrap();
        Onecopy::new("accept-loss 0 --yes").cluster(cluster.file_path()).ok();
    }
    cluster.wait_until_settled(PATIENCE).unwrap();

    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("v").unwrap();
    assert_eq!(volume.read(LATE_BLOCK).unwrap().version(), LAST_TERMS_FIRST_WRITE);
    let early = || (0..512).step_by(16);
    let mut versions = Vec::from_iter(early().map(|_| LAST_TERMS_FIRST_WRITE));
    for round in 0..4 {
        cluster.kill(server(round % 2));
        for (block, last) in early().zip(&mut versions) {
            let version = volume.write(block + 2, &pattern(block, round)).unwrap();
            assert!(version > std::mem::replace(last, version));
        }
        for block in early().chain([LATE_BLOCK]) {
            assert!(volume.read(block).unwrap()[..] == stored(block), "block {block}");
        }
        cluster.restart(server(round % 2)).unwrap();
        cluster.wait_until_settled(PATIENCE).unwrap();
    }
}

#[test]
fn a_cluster_in_the_last_term_recovers_and_goes_on_failing_over() {
    recovers("last-term", true);
}

#[test]
fn so_does_one_whose_loss_was_accepted_in_vain() {
    recovers("past-last-term", false);
}
