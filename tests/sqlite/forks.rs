//! Connections across `fork`.

use std::process::Command;

use tempfile::TempDir;

use crate::common::TestCluster;
use crate::shell::library;

fn cluster() -> TestCluster {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1GiB").ok();
    cluster
}

/// Gives what the script prints. It must succeed, with nothing on standard error but `complaint`.
fn run(cluster: &TestCluster, script: &str, arguments: &[&str], complaint: &str) -> String {
    let (mut python, dir) = (Command::new("/usr/bin/python3"), TempDir::new().unwrap());
    python.args(["-c", script, &library()]).args(arguments).current_dir(&dir);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said == complaint, "{arguments:?} {said}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_connections_exits_quietly_and_can_open_its_own() {
    run(&cluster(), include_str!("forks.py"), &[], "");
}

/// Another thread holds SQLite's static `mutexes` at the fork.
fn assert_blob_is_refused(cluster: &TestCluster, statements: &str, mutexes: &[&str]) {
    let refusal = "onecopy: a transaction cannot write this database together with another\n";
    let complaint = if statements.contains("local.db") { refusal } else { "" };
    for handle in ["read", "write"] {
        let arguments = [&[handle, statements], mutexes].concat();
        let read = run(cluster, include_str!("inherited_blob.py"), &arguments, complaint);
        assert!(read.is_empty(), "the child read {read}: {arguments:?}");
    }
}

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_blob_handle() {
    let cluster = cluster();
    assert_blob_is_refused(&cluster, "", &[]);
    assert_blob_is_refused(&cluster, "BEGIN; INSERT INTO notes VALUES (randomblob(5000000))", &[]);
}

/// The row is too large for SQLite's cache, so the parent has begun to write each file.
#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_the_blob_handle_of_a_parent_that_writes_a_local_file() {
    let cluster = cluster();
    let write = |schema: &str| {
        format!(
            "CREATE TABLE {schema}.scratch (body); \
             BEGIN; INSERT INTO scratch VALUES (randomblob(5000000))"
        )
    };
    assert_blob_is_refused(&cluster, "BEGIN; CREATE TEMP TABLE empty (body)", &[]);
    assert_blob_is_refused(&cluster, &write("temp"), &[]);
    assert_blob_is_refused(&cluster, &format!("ATTACH ':memory:' AS m; {}", write("m")), &[]);
    let modes = ["DELETE", "PERSIST", "MEMORY", "OFF", "WAL"].map(|mode| ("unix", mode));
    for (vfs, mode) in modes.into_iter().chain([("shim", "WAL")]) {
        let attach =
            format!("ATTACH 'file:local.db?vfs={vfs}' AS l; PRAGMA l.journal_mode = {mode}");
        assert_blob_is_refused(&cluster, &format!("{attach}; {}", write("l")), &[]);
    }
}

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_blob_handle_though_another_thread_was_inside_sqlite() {
    assert_blob_is_refused(&cluster(), "", &["2", "3", "4", "5", "7", "11"]);
}

/// A known issue. Only a build with `SQLITE_ENABLE_MEMORY_MANAGEMENT` takes that mutex itself.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the child read uncommitted")]
fn a_child_is_refused_its_parents_blob_handle_though_another_thread_was_in_the_page_cache() {
    assert_blob_is_refused(&cluster(), "", &["6"]);
}

/// A known issue: a rollback would change the WAL's index, which only that VFS can find.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the child read uncommitted")]
fn a_child_is_refused_the_blob_handle_of_a_parent_that_writes_a_wal_through_its_own_vfs() {
    let statements = "ATTACH 'file:local.db?vfs=own' AS l; PRAGMA l.journal_mode = WAL; \
        CREATE TABLE l.scratch (body); BEGIN; INSERT INTO scratch VALUES (randomblob(5000000))";
    assert_blob_is_refused(&cluster(), statements, &[]);
}

fn assert_row_is_refused(case: &str) {
    let (cluster, mut python) = (cluster(), Command::new("/usr/bin/python3"));
    python.args(["-c", include_str!("inherited_row.py"), &library(), case]);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    let [read, said] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{said}");
    assert!(read.is_empty(), "the child read {read}");
    assert!(said.contains("forked this one"), "{said}");
}

#[test]
#[ignore = "needs python3"]
fn a_child_is_refused_its_parents_row_under_a_progress_handler_of_its_own() {
    assert_row_is_refused("progress");
}

#[test]
#[ignore = "needs python3"]
fn a_fork_handler_from_before_the_load_is_refused_its_parents_row() {
    assert_row_is_refused("handler");
}

/// A known issue: it has replaced both of the calls that could stop it.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the child read uncommitted")]
fn a_child_is_refused_its_parents_row_under_a_trace_of_its_own_too() {
    assert_row_is_refused("both");
}

/// A known issue: it runs before the extension's, and the handle makes no call.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the child read uncommitted")]
fn a_fork_handler_from_before_the_load_is_refused_its_parents_blob_handle() {
    assert_row_is_refused("blob");
}
