//! C programs, built as `docs/c.md` says and run against real clusters. Needs cc and pkg-config.

#[path = "../common/mod.rs"]
mod common;
#[path = "../common/detour.rs"]
mod detour;

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, fs};

use common::TestCluster;
use detour::{BLOCKS, Detour, DoomedWriter};
use onecopy_launch::{Process, Role};

/// Installs the header and one library. The command builds `source` against them and runs it.
fn program(source: &str, library: &str) -> (TestCluster, Command) {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create data --size 1MiB").ok();
    let (root, prefix) = (Path::new(env!("CARGO_MANIFEST_DIR")), cluster.dir().join("prefix"));
    fs::create_dir_all(prefix.join("lib/pkgconfig")).unwrap();
    symlink(root.join("crates/capi/include"), prefix.join("include")).unwrap();
    fs::copy(root.join("crates/capi/onecopy.pc"), prefix.join("lib/pkgconfig/onecopy.pc")).unwrap();
    let built = env::current_exe().unwrap().with_file_name(library);
    symlink(built, prefix.join("lib").join(library)).unwrap();

    let script = r#"cc -std=c11 -Wall -Wextra -Werror "$0" -o program \
        $(pkg-config --static --cflags --libs onecopy) && exec $RUNNER ./program "$1" data $2"#;
    let mut command = Command::new("sh");
    command.args(["-c", script]).arg(root.join(source)).arg(cluster.file_path());
    command.env("PKG_CONFIG_PATH", "lib/pkgconfig").env("LD_LIBRARY_PATH", "lib");
    command.current_dir(&prefix);
    (cluster, command)
}

/// Tells what the program prints.
fn build_and_run(source: &str, library: &str) -> String {
    let (_cluster, mut command) = program(source, library);
    run(&mut command)
}

fn run(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.is_empty(), "{}: {said}", output.status);
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_tour_runs_with_either_library() {
    for library in ["libonecopy.so", "libonecopy.a"] {
        let printed = build_and_run("crates/capi/examples/tour.c", library);
        assert_eq!(printed, "the pool read hello\nthe engine took hello from storage RAM\n");
    }
}

#[test]
fn every_call_works_and_refuses_bad_input() {
    assert_eq!(build_and_run("tests/c/calls.c", "libonecopy.so"), "");
}

#[test]
fn a_standby_can_trust_what_it_reads_once_it_has_settled() {
    DoomedWriter::play_if_asked();
    for mode in ["pool", "engine"] {
        let (cluster, mut command) = program("tests/c/standby.c", "libonecopy.so");
        command.arg(mode).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut standby = Process(command.spawn().unwrap());
        let mut go = standby.0.stdin.take().unwrap();
        let mut said = BufReader::new(standby.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert_eq!(said.next().as_deref(), Some("ready"));

        let detour = Detour::new(&cluster);
        DoomedWriter::start(&detour.file).die_on(&detour);
        writeln!(go).unwrap();
        assert_eq!(said.next().as_deref(), Some("ready"));
        detour.deliver();
        writeln!(go).unwrap();
        assert!(standby.0.wait().unwrap().success());
        assert_eq!(cluster.total("dropped_writes"), BLOCKS.end);
    }
}

#[test]
fn every_forked_child_that_connects_has_its_write_stored() {
    assert_eq!(build_and_run("tests/c/children.c", "libonecopy.so"), "");
}

#[test]
fn a_child_is_refused_its_parents_handles_and_harms_nobody_by_freeing_them() {
    assert_eq!(build_and_run("tests/c/inherited.c", "libonecopy.so"), "");
}

#[test]
fn the_library_takes_no_signal_and_survives_a_limit_on_threads() {
    let (cluster, mut command) = program("tests/c/host.c", "libonecopy.so");
    let pids = [0, 1, 2].map(|id| cluster.pid(Role::Coordinator(id)).unwrap().to_string());
    assert_eq!(run(command.arg(pids.join(" "))), "");
}

#[test]
fn a_thread_can_call_from_its_destructors() {
    assert_eq!(run(program("tests/c/threads.c", "libonecopy.so").1.arg("ending")), "");
}

#[test]
fn a_thread_is_cancelled_only_between_calls() {
    assert_eq!(run(program("tests/c/threads.c", "libonecopy.so").1.arg("cancelled")), "");
}

#[test]
fn a_child_that_was_forked_during_the_first_connect_can_connect() {
    assert_eq!(build_and_run("tests/c/first_connect.c", "libonecopy.so"), "");
}

#[test]
fn a_programs_fork_handlers_can_connect_and_wait_for_a_thread_that_does() {
    assert_eq!(build_and_run("tests/c/fork_handlers.c", "libonecopy.so"), "");
}

#[test]
fn the_library_stays_loaded_for_the_threads_that_it_leaves() {
    assert_eq!(build_and_run("tests/c/unload.c", "libonecopy.so"), "");
}

#[test]
#[ignore = "needs valgrind"]
fn a_host_runs_under_valgrind() {
    let (_cluster, mut command) = program("tests/c/threads.c", "libonecopy.so");
    assert_eq!(
        run(command.arg("ending").env("RUNNER", "valgrind -q --tool=none --fair-sched=yes")),
        ""
    );
}
