//! The operator's commands, when they are interrupted, overtaken by others, or meet damage.

#[path = "../common/mod.rs"]
mod common;

mod answers;
mod damage;
mod export;
mod import;
mod members;
mod names;
mod streams;

use std::ops::Range;
use std::process::Output;

use common::{TestCluster, eventually, fill, pattern};
use onecopy_client::{Placement, Volume};

/// Several times what a command holds in its buffers, so that a pipe stops it halfway.
const WRITTEN: Range<u64> = 0..2048;

/// Makes the volume `db`, of twice the blocks that are [`WRITTEN`].
fn filled(cluster: &TestCluster) -> Volume {
    cluster.onecopy("volume create db --size 32MiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, WRITTEN, 0, Placement::Uncached);
    eventually("both copies are in sync", || onecopy_inspect::status(cluster.file()).settled);
    volume
}

fn image(blocks: Range<u64>, round: u32) -> Vec<u8> {
    blocks.flat_map(|block| pattern(block, round)).collect()
}

#[track_caller]
fn assert_fails(output: &Output, cause: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(cause), "{}: {said}", output.status);
}
