//! Connections across `fork`.

use std::process::Command;

use crate::common::TestCluster;
use crate::read_only::run_as_reader;
use crate::shell::library;

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_connections_exits_quietly_and_can_open_its_own() {
    let (cluster, mut python) = (TestCluster::start(2), Command::new("/usr/bin/python3"));
    cluster.onecopy("volume create db --size 1GiB").ok();
    python.args(["-c", include_str!("forks.py"), &library()]);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
#[ignore = "needs python3"]
fn a_child_gets_the_pages_that_it_inherits_as_from_a_file_and_no_call_to_the_volume() {
    run_as_reader(include_str!("as_stock.py"), &["fork"]);
}
