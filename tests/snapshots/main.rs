//! Snapshots on real clusters. `tests/history` has those of losses and restores.

#[path = "../common/mod.rs"]
mod common;
#[path = "../common/detour.rs"]
mod detour;

mod clones;
mod commands;
mod deletions;
mod handles;
mod increments;
mod moments;
mod promotions;
mod proofs;
mod replicas;
mod rollbacks;
mod timings;
mod upkeep;
mod woken;

use std::ops::Range;

use common::{TestCluster, assert_holds, fill};
use onecopy_client::{Placement, Volume};

const BLOCKS: Range<u64> = 0..256;

/// A cluster with a volume `db` of twice as many blocks, of which the first are written in round 0.
fn filled(servers: u32) -> (TestCluster, Volume) {
    let cluster = TestCluster::start(servers);
    cluster.onecopy("volume create db --size 4MiB").ok();
    let db = cluster.client(1 << 20).volume("db").unwrap();
    fill(&db, BLOCKS, 0, Placement::Keep);
    (cluster, db)
}

/// Through a new node.
#[track_caller]
fn expect(cluster: &TestCluster, name: &str, blocks: Range<u64>, round: u32) {
    assert_holds(&cluster.client(0).volume(name).unwrap(), blocks, round);
}

/// The bytes of a volume or a snapshot.
fn raw(cluster: &TestCluster, name: &str) -> Vec<u8> {
    cluster.onecopy(&format!("volume export --raw {name} -")).bytes()
}

/// Each snapshot's name, state, and space in blocks.
fn listed(cluster: &TestCluster) -> Vec<(String, String, Option<u64>)> {
    let rows = cluster.onecopy("snapshot list").json();
    let rows = rows.as_array().unwrap().iter().map(|row| {
        let text = |key: &str| row[key].as_str().unwrap().to_owned();
        (text("name"), text("state"), row["used"].as_u64().map(|it| it / 8192))
    });
    rows.collect()
}

fn ready(name: &str, blocks: u64) -> (String, String, Option<u64>) {
    (name.into(), "ready".into(), Some(blocks))
}
