//! Failures that SQLite itself, or its shell, passes over.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Stdio};

use onecopy_launch::Process;
use rustix::process::Signal;

use crate::common::TestCluster;
use crate::read_only::{read_only_file, run_as_reader};
use crate::shell::{Shell, library, signal};
use crate::snapshots::{lap_the_ring, small_bank};
use crate::{assert_sound, bank};

fn serialize(case: &str) {
    run_as_reader(include_str!("serialize.py"), &[case]);
}

fn after_a_failed_commit(cases: &[&str]) {
    cases.iter().for_each(|case| drop(run_as_reader(include_str!("failed_commit.py"), &[case])));
}

/// A shell that runs `lines` on `uri` and exits, as a nightly job's does.
fn job(cluster_file: &Path, uri: &str, lines: &[&str]) -> Command {
    let mut shell = Command::new("sqlite3");
    shell.args(["-bail", ":memory:", &format!(".load {}", library()), &format!(".open {uri}")]);
    shell.args(lines).env("ONECOPY_CLUSTER", cluster_file).stdout(Stdio::piped());
    shell.current_dir(cluster_file.parent().unwrap());
    shell
}

const URI: &str = "file:db?vfs=onecopy";

/// Gives all that it prints. It is frozen for `meanwhile` once it has printed `bytes`.
fn paused(mut job: Command, bytes: usize, meanwhile: impl FnOnce()) -> Vec<u8> {
    let (mut job, mut printed) = (Process(job.spawn().unwrap()), vec![0; bytes]);
    let mut output = job.0.stdout.take().unwrap();
    output.read_exact(&mut printed).unwrap();
    signal(job.0.id() as i32, Signal::STOP);
    meanwhile();
    signal(job.0.id() as i32, Signal::CONT);
    output.read_to_end(&mut printed).unwrap();
    assert!(job.0.wait().unwrap().success());
    printed
}

fn assert_restores(cluster: &TestCluster, dump: &[u8]) {
    let (path, mut shell) = (cluster.dir().join("dump.sql"), Shell::start(cluster.file_path()));
    fs::write(&path, dump).unwrap();
    assert_eq!(shell.run(&format!(".read {}", path.display())), "");
    assert_sound(&mut shell);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_dump_has_every_row_though_the_ring_comes_round_while_it_is_frozen() {
    let in_a_transaction = ["BEGIN; SELECT * FROM transfers", ".dump"];
    for (is_read_only, lines) in
        [(true, &[".dump"][..]), (false, &[".dump"]), (false, &in_a_transaction)]
    {
        let (cluster, mut writer) = small_bank();
        let file = if is_read_only { read_only_file(&cluster) } else { cluster.file_path().into() };
        assert_restores(
            &cluster,
            &paused(job(&file, URI, lines), 1 << 20, || lap_the_ring(&mut writer)),
        );
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn so_has_a_clone() {
    let (cluster, mut writer) = small_bank();
    let clone = job(&read_only_file(&cluster), URI, &[".clone copy.db"]);
    paused(clone, 1, || lap_the_ring(&mut writer));
    assert_eq!(writer.run(&format!(".open {}/copy.db", cluster.dir().display())), "");
    assert_sound(&mut writer);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_dump_with_no_busy_timeout_has_every_row_beside_a_writer_at_work() {
    let (cluster, mut writer) = bank("");
    assert_eq!(writer.run("PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0;"), "");
    assert_restores(&cluster, &job(cluster.file_path(), URI, &[".dump"]).output().unwrap().stdout);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_dump_with_no_room_for_its_copy_takes_a_lock() {
    let (cluster, _shell) = bank("CREATE TABLE ballast AS SELECT zeroblob(20000000);");
    let mut dump = job(cluster.file_path(), URI, &[".dump accounts"]);
    let output = dump.env("TMPDIR", cluster.dir().join("missing")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("TMPDIR"));
    assert_restores(&cluster, &output.stdout);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_transaction_that_looks_like_a_dump_writes_only_if_nobody_has_since() {
    let (cluster, mut other) = bank("");
    let mut shell = Shell::open(cluster.file_path());
    let begin = "BEGIN; PRAGMA writable_schema = ON; SELECT count(*) FROM transfers;";
    assert_eq!(shell.run(&format!("{begin} INSERT INTO transfers VALUES (1); COMMIT;")), "0");
    assert_eq!(shell.run(begin), "1");
    assert_eq!(other.run("INSERT INTO transfers VALUES (2);"), "");
    assert!(shell.run("INSERT INTO transfers VALUES (3);").contains("locked"));
    assert_eq!(shell.run("SELECT count(*) FROM transfers; COMMIT;"), "1");
    assert_eq!(shell.run("INSERT INTO transfers VALUES (4); SELECT sum(id) FROM transfers;"), "7");
}

#[test]
#[ignore = "needs sqlite3"]
fn with_the_cluster_down_the_shell_does_not_go_on_in_memory_and_a_dump_waits() {
    let (mut cluster, shell) = bank("");
    drop(shell);
    let file = cluster.file_path().to_owned();
    assert!(job(&file, URI, &[".backup nightly.db"]).status().unwrap().success());
    cluster.processes().into_iter().for_each(|role| cluster.kill(role));
    let start = |line| Process(job(&file, URI, &[line]).stderr(Stdio::piped()).spawn().unwrap());
    let [mut dump, mut write, mut backup] =
        [".dump", "CREATE TABLE t (x)", ".backup nightly.db"].map(start);
    let (mut early, said) = Shell::try_open(&file, "db");
    assert!(said.contains("coordinators"), "{said}");
    assert!(!write.0.wait().unwrap().success() && !backup.0.wait().unwrap().success());
    let mut log = BufReader::new(dump.0.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("a dump waits")));

    cluster.start_all().unwrap();
    let mut printed = Vec::new();
    dump.0.stdout.take().unwrap().read_to_end(&mut printed).unwrap();
    assert_restores(&cluster, &printed);
    assert_sound(&mut early);
    assert_eq!(early.run(&format!(".open {}/nightly.db", cluster.dir().display())), "");
    assert_sound(&mut early);
}

#[test]
#[ignore = "needs sqlite3"]
fn nor_does_the_shell_go_on_in_memory_after_a_mistake_in_the_uri() {
    let (cluster, _shell) = bank("");
    let mistakes = ["cluster=missing.toml", "pool=much", "immutable=1", "nolock=1"];
    let uris = mistakes.map(|it| format!("{URI}&{it}"));
    for uri in uris.iter().map(String::as_str).chain(["file:misspelt?vfs=onecopy"]) {
        for line in ["CREATE TABLE t (x)", "SELECT * FROM sqlite_master", ".backup nightly.db"] {
            let output = job(cluster.file_path(), uri, &[line]).output().unwrap();
            assert!(
                !output.status.success() && output.stderr.starts_with(b"onecopy: "),
                "{uri} {output:?}"
            );
        }
    }
}

#[test]
#[ignore = "needs python3"]
fn a_serialized_image_is_whole_though_a_writer_comes() {
    serialize("during");
}

#[test]
#[ignore = "needs python3"]
fn a_serialized_image_is_whole_though_the_schema_has_changed() {
    serialize("changed_schema");
}

#[test]
#[ignore = "needs python3"]
fn a_serialized_image_is_whole_though_the_volume_is_deleted_under_it() {
    serialize("deleted");
}

#[test]
#[ignore = "needs python3"]
fn a_transaction_that_has_begun_to_read_is_not_serialized_and_goes_on() {
    serialize("late");
}

#[test]
#[ignore = "needs python3"]
fn a_failed_commit_leaves_no_old_answer() {
    after_a_failed_commit(&["query", "begin", "advised"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_commit_that_fails_as_its_statement_is_reset() {
    after_a_failed_commit(&["reset", "reset_and_begin"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_failed_commit_under_the_programs_own_trace_or_beside_a_cursor() {
    after_a_failed_commit(&["traced", "beside_a_cursor"]);
}
