//! Failures that SQLite itself, or its shell, passes over.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use onecopy_launch::Process;
use rustix::process::Signal;

use crate::common::TestCluster;
use crate::read_only::{read_only_file, run_as_reader};
use crate::shell::{Shell, library, signal};
use crate::snapshots::{lap_the_ring, small_bank};
use crate::{ACCOUNTS, assert_sound, bank};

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

fn assert_incomplete(Output { status, stdout, stderr }: &Output) {
    let said = String::from_utf8_lossy(stderr);
    assert!(status.code() == Some(1) && said.contains("is incomplete"), "{status}: {said}");
    assert!(!stdout.ends_with(b"COMMIT;\n"));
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
fn such_a_dump_waits_for_a_writer() {
    let (cluster, mut writer) = bank("CREATE TABLE ballast AS SELECT zeroblob(20000000);");
    assert_eq!(writer.run("BEGIN EXCLUSIVE;"), "");
    let mut dump = job(cluster.file_path(), URI, &[".dump accounts"]);
    dump.env("TMPDIR", cluster.dir().join("missing")).stderr(Stdio::piped());
    let (mut dump, mut printed) = (Process(dump.spawn().unwrap()), Vec::new());
    let mut log = BufReader::new(dump.0.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("waits for a writer")));
    assert_eq!(writer.run("COMMIT;"), "");
    dump.0.stdout.take().unwrap().read_to_end(&mut printed).unwrap();
    assert!(dump.0.wait().unwrap().success());
    assert_restores(&cluster, &printed);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_dump_or_clone_in_a_transaction_that_can_read_no_more_fails() {
    let (read, spill) =
        ("SELECT * FROM transfers", "PRAGMA cache_size = 8; UPDATE accounts SET balance = 7");
    for (start, copy) in [(read, ".dump"), (read, ".clone copy.db"), (spill, ".dump")] {
        let (cluster, mut writer) = small_bank();
        let lines = ["BEGIN", start, ".shell kill -STOP $PPID && echo", copy];
        let mut job = job(cluster.file_path(), URI, &lines).stderr(Stdio::piped()).spawn().unwrap();
        job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        lap_the_ring(&mut writer);
        signal(job.id() as i32, Signal::CONT);
        assert_incomplete(&job.wait_with_output().unwrap());
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn so_does_a_dump_that_is_refused_and_a_later_one_is_not_blamed() {
    let (cluster, _shell) = bank("");
    let run = |uri, lines: &[&str]| job(cluster.file_path(), uri, lines).output().unwrap();
    assert_incomplete(&run("file:misspelt?vfs=onecopy", &[".dump"]));
    assert_incomplete(&run(URI, &["SELECT * FROM transfers; ATTACH ':memory:' AS other", ".dump"]));
    let mut shell = Shell::open(cluster.file_path());
    assert!(
        shell.run("ATTACH ':memory:' AS other; SELECT * FROM transfers;").contains("only database")
    );
    assert!(shell.run("DETACH other;\n.dump transfers").ends_with("COMMIT;"));
}

#[test]
#[ignore = "needs sqlite3"]
fn so_does_one_in_a_shell_of_another_name() {
    let (cluster, _shell) = bank("");
    let job = job(cluster.file_path(), "file:misspelt?vfs=onecopy", &[".dump"]);
    let mut renamed = Command::new("sh");
    renamed.args(["-c", r#"cp "$(command -v sqlite3)" nightly && exec ./nightly "$@""#, "sh"]);
    renamed.args(job.get_args()).env("ONECOPY_CLUSTER", cluster.file_path());
    assert_incomplete(&renamed.current_dir(cluster.dir()).output().unwrap());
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
fn no_image_is_made_with_the_page_size_that_a_failed_open_has_guessed() {
    serialize("opened_early");
}

#[test]
#[ignore = "needs python3"]
fn the_first_image_after_another_has_changed_the_page_size_is_cut_as_a_files_is() {
    serialize("resized");
}

#[test]
#[ignore = "needs python3"]
fn an_overtaken_transaction_serializes_its_snapshot() {
    serialize("late");
}

#[test]
#[ignore = "needs python3"]
fn a_serialized_image_has_the_transactions_own_changes() {
    serialize("uncommitted");
}

#[test]
#[ignore = "needs python3"]
fn pages_are_counted_inside_a_transaction_and_beside_a_cursor() {
    serialize("counted");
}

#[test]
#[ignore = "needs python3"]
fn a_transaction_that_can_read_no_more_is_not_serialized() {
    serialize("lost");
}

#[test]
#[ignore = "needs python3"]
fn a_spill_that_fails_spoils_no_image_and_keeps_no_writer_out() {
    serialize("spilling");
}

#[test]
#[ignore = "needs python3"]
fn a_transaction_is_serialized_though_the_ring_comes_round_or_its_blocks_are_lost() {
    serialize("lapped");
    serialize("deleted_in_a_transaction");
    serialize("older_deleted_in_a_transaction");
}

#[test]
#[ignore = "needs python3"]
fn a_transaction_that_is_serialized_waits_out_an_outage() {
    serialize("outage");
}

#[test]
#[ignore = "needs python3"]
fn a_failed_commit_leaves_no_old_answer() {
    after_a_failed_commit(&["query", "begin", "ignored"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_commit_that_fails_as_its_statement_is_reset() {
    after_a_failed_commit(&["reset", "reset_and_begin", "reset_and_ping", "reset_and_new_table"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_failed_commit_under_the_programs_own_trace_or_beside_a_cursor() {
    after_a_failed_commit(&["traced", "beside_a_cursor"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_one_that_had_spilt_pages() {
    after_a_failed_commit(&["spilt_traced", "spilt_begin", "spilt_query"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_freeze_after_a_full_text_write_that_broke_a_constraint() {
    after_a_failed_commit(&["refused", "refused_rows_first", "refused_and_not_frozen"]);
}

#[test]
#[ignore = "needs python3"]
fn a_new_table_is_not_denied_after_a_spilt_commit_has_failed() {
    after_a_failed_commit(&["spilt_new_table"]);
}

#[test]
#[ignore = "needs python3"]
fn a_new_table_is_listed_after_a_refused_full_text_write_and_a_freeze() {
    after_a_failed_commit(&["refused_and_tables", "refused_and_begin"]);
    after_a_failed_commit(&["refused_with_its_transaction"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_is_it_denied_after_a_commit_has_found_no_room_or_been_interrupted() {
    after_a_failed_commit(&["full", "full_and_serialized", "interrupted"]);
}

#[test]
#[ignore = "needs python3"]
fn such_a_write_spoils_no_prepared_statement_and_no_blob_handle() {
    after_a_failed_commit(&["refused_and_retried", "refused_under_a_blob"]);
}

#[test]
#[ignore = "needs python3"]
fn an_ended_connection_does_not_call_the_schema_malformed() {
    after_a_failed_commit(&["spilt_reloaded"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_it_answer_once_the_program_has_reset_its_limits_and_hooks() {
    after_a_failed_commit(&["spilt_unlimited", "spilt_unhooked"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_is_it_backed_up_or_serialized() {
    after_a_failed_commit(&["spilt_backed_up"]);
}

#[test]
#[ignore = "needs python3"]
fn a_release_that_has_failed_to_commit_does_not_succeed_at_the_next_try() {
    after_a_failed_commit(&["released"]);
}

#[test]
#[ignore = "needs sqlite3"]
fn the_shell_loses_no_output_to_the_status_that_a_failed_dump_gives_it() {
    let (cluster, _shell) = bank("");
    let rows = "SELECT id FROM accounts";
    for output in [".output", ".output rows", ".output '|cat > rows'"] {
        let lines =
            [".open file:misspelt?vfs=onecopy", ".dump", &format!(".open {URI}"), output, rows];
        let done = job(cluster.file_path(), URI, &lines).output().unwrap();
        assert_incomplete(&done);
        let (file, all) = (cluster.dir().join("rows"), (1..=ACCOUNTS).map(|it| format!("{it}\n")));
        let printed = if output == ".output" { done.stdout } else { fs::read(&file).unwrap() };
        assert!(printed.ends_with(String::from_iter(all).as_bytes()), "{output}");
        drop(fs::remove_file(file));
    }
}
