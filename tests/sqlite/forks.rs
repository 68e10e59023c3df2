//! Connections across `fork`.

use std::process::Command;

use crate::common::TestCluster;
use crate::shell::library;

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_connections_exits_quietly_and_can_open_its_own() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("forks.py"), &library()]);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.is_empty(), "{said}");
}
