//! Connections across `fork`.

use std::process::Command;

use crate::common::TestCluster;
use crate::shell::library;

/// Gives what the script prints. It must succeed, with nothing on standard error.
fn run(script: &str) -> String {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", script, &library()]);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.is_empty(), "{said}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_connections_exits_quietly_and_can_open_its_own() {
    run(include_str!("forks.py"));
}

fn assert_blob_is_refused(statements: &str) {
    let read = run(&include_str!("inherited_blob.py").replace("STATEMENTS", statements));
    assert!(read.is_empty(), "the child read {read}");
}

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_blob_handle() {
    assert_blob_is_refused("");
    assert_blob_is_refused("BEGIN; INSERT INTO notes VALUES (randomblob(5000000))");
}

/// A known issue: the child cannot roll back, as that would undo the parent's local file too.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the child read uncommitted")]
fn a_child_is_refused_the_blob_handle_of_a_parent_that_writes_a_local_file() {
    assert_blob_is_refused("BEGIN; CREATE TEMP TABLE scratch (body)");
}
