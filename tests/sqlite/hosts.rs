//! The extension does no harm to a program's own use of local files.

use std::process::Command;

use crate::bank;
use crate::shell::library;

fn assert_works(case: &str) {
    let (cluster, _shell) = bank("");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("hosts.py"), &library(), case]).current_dir(cluster.dir());
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
#[ignore = "needs python3"]
fn a_vfs_on_top_of_unix_may_copy_a_wals_name() {
    assert_works("name");
}

#[test]
#[ignore = "needs python3"]
fn a_vfs_on_top_of_unix_may_copy_a_files_methods() {
    assert_works("methods");
}

#[test]
#[ignore = "needs python3"]
fn the_default_vfs_may_be_a_shim_with_state_of_its_own() {
    assert_works("default");
}

#[test]
#[ignore = "needs python3"]
fn each_copy_of_sqlite_in_a_process_can_load_the_extension() {
    assert_works("sqlites");
}

#[test]
#[ignore = "needs python3"]
fn a_programs_fork_handlers_can_use_a_local_file() {
    assert_works("fork");
}

#[test]
#[ignore = "needs python3"]
fn fork_handlers_from_before_the_load_can_use_volumes_and_wait_for_threads_that_do() {
    assert_works("volumes");
}

#[test]
#[ignore = "needs python3"]
fn it_sets_no_hook_but_the_profiler_and_changes_no_other_vfs() {
    assert_works("plain");
}
