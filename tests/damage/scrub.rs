//! The scrub keeps its place.

use std::time::Duration;

use onecopy_inspect::status;

use crate::common::{TestCluster, eventually, server};
use crate::{BLOCKS, filled, rot};

fn scrubbed(cluster: &TestCluster) -> u64 {
    status(cluster.file()).servers.iter().map(|it| it.counters.scrubbed).min().unwrap()
}

#[test]
fn four_runs_that_each_read_a_quarter_find_all_the_rot() {
    let mut cluster = filled(2);
    let mut file = cluster.file().clone();
    file.scrub_period = Duration::from_secs(16);
    cluster.set_file(file).unwrap();
    // Seven a disk are too few to have it reread.
    for id in 0..2 {
        assert_eq!(rot(&cluster, id, (0..7).map(|at| at * 64 + u64::from(id) * 32)), 7);
    }
    for _ in 0..4 {
        cluster.stop();
        cluster.start_all().unwrap();
        cluster.settle();
        eventually("a quarter is read", || scrubbed(&cluster) > BLOCKS.end / 4);
    }
    cluster.settle();
    cluster.stop();
    for id in 0..2 {
        assert_eq!(onecopy_store::find_damage(cluster.data_dir(server(id))).unwrap().blocks, []);
    }
}
