//! The operator's commands, when they are interrupted, overtaken by others, or meet damage.

#[path = "../common/mod.rs"]
mod common;

mod answers;
mod backups;
mod damage;
mod export;
mod import;
mod members;
mod names;
mod streams;

use std::ops::Range;

use common::{TestCluster, assert_fails, eventually, fill, image};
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
