//! A transaction changes one database at most.

use std::process::Command;
use std::thread;

use rustix::process::Signal;

use crate::common::TestCluster;
use crate::shell::{Shell, library, signal};
use crate::{ACCOUNTS, assert_sound, bank};

/// More than a cache of 8 pages holds.
const MANY_ROWS: &str = "SELECT randomblob(900) FROM generate_series(1, 500)";

#[test]
#[ignore = "needs sqlite3"]
fn a_transaction_over_two_databases_is_refused_in_any_mode_and_changes_neither() {
    let (cluster, mut shell) = bank("");
    cluster.onecopy("volume create other --size 1GiB").ok();
    let dir = cluster.dir().display();
    let said = shell.run(&format!(
        "ATTACH 'file:{dir}/wal.db?vfs=unix' AS wal; PRAGMA wal.journal_mode = WAL;
         ATTACH 'file:{dir}/file.db?vfs=unix' AS file; ATTACH 'other' AS other;
         PRAGMA file.synchronous = OFF; PRAGMA other.synchronous = OFF;
         PRAGMA main.cache_size = 8; PRAGMA other.cache_size = 8;"
    ));
    assert_eq!(said, "wal");
    let names = ["main", "wal", "file", "other"];
    for name in names {
        assert_eq!(shell.run(&format!("CREATE TABLE {name}.t (x);")), "");
    }
    // Many rows are written to the database before the commit.
    for (volume, rows) in [("main", 1), ("main", 500), ("other", 1), ("other", 500)] {
        for second in names.into_iter().filter(|&it| it != volume) {
            let both = format!(
                "BEGIN; INSERT INTO {volume}.t SELECT randomblob(900) FROM generate_series(1, {rows}); \
                 INSERT INTO {second}.t VALUES (1); COMMIT;"
            );
            let said = shell.run(&both);
            assert!(said.contains("together with another"), "{both} {said}");
            shell.run("ROLLBACK;");
            for name in names {
                assert_eq!(shell.run(&format!("SELECT count(*) FROM {name}.t;")), "0", "{both}");
            }
        }
    }
    assert_sound(&mut shell);
}

#[test]
#[ignore = "needs sqlite3"]
fn temporary_databases_and_ones_that_are_only_locked_do_not_count() {
    let (cluster, mut shell) = bank("");
    cluster.onecopy("volume create other --size 1GiB").ok();
    let said = shell.run(
        "ATTACH 'other' AS other; ATTACH ':memory:' AS memory; PRAGMA synchronous = OFF;
         CREATE TABLE other.t (x); BEGIN IMMEDIATE; CREATE TEMP TABLE a (x); CREATE TABLE memory.b (x);
         INSERT INTO transfers VALUES (7); COMMIT; SELECT id FROM transfers;",
    );
    assert_eq!(said, "7");
}

/// The bank, then a local file in `journal_mode`, then the volume `other`. Those have a table `t`.
fn volume_behind_a_file(journal_mode: &str) -> (TestCluster, Shell) {
    let (cluster, mut shell) = bank("");
    cluster.onecopy("volume create other --size 1GiB").ok();
    let said = shell.run(&format!(
        "ATTACH 'file:{}/file.db?vfs=unix' AS file; PRAGMA file.journal_mode = {journal_mode};
         ATTACH 'other' AS other; CREATE TABLE file.t (x); CREATE TABLE other.t (x);",
        cluster.dir().display()
    ));
    assert_eq!(said, journal_mode);
    (cluster, shell)
}

#[test]
#[ignore = "needs sqlite3"]
fn the_refusal_comes_before_a_file_without_a_journal_is_written() {
    let (_cluster, mut shell) = volume_behind_a_file("off");
    let said =
        shell.run("BEGIN; INSERT INTO file.t VALUES (1); INSERT INTO other.t VALUES (1); COMMIT;");
    assert!(said.contains("together with another"), "{said}");
    assert_eq!(shell.run("SELECT count(*) FROM file.t; SELECT count(*) FROM other.t;"), "0\n0");
}

#[test]
#[ignore = "needs sqlite3"]
fn so_it_does_if_the_volume_has_spilt_pages() {
    let (_cluster, mut shell) = volume_behind_a_file("off");
    let said = shell.run(&format!(
        "PRAGMA other.cache_size = 8; BEGIN; INSERT INTO file.t VALUES (1);
         INSERT INTO other.t {MANY_ROWS}; COMMIT;"
    ));
    assert!(said.contains("together with another"), "{said}");
    assert_eq!(shell.run("SELECT count(*) FROM file.t; SELECT count(*) FROM other.t;"), "0\n0");
}

#[test]
#[ignore = "needs sqlite3"]
fn a_dead_writer_is_rolled_back_by_a_reader_beside_a_file_in_wal_mode() {
    let (cluster, mut shell) = volume_behind_a_file("wal");
    let (mut doomed, _) = Shell::try_open(cluster.file_path(), "other");
    let spill = "INSERT INTO t SELECT randomblob(900) FROM generate_series(1, 500);";
    assert_eq!(doomed.run(&format!("PRAGMA cache_size = 8; BEGIN; {spill}")), "");
    signal(doomed.pid(), Signal::KILL);
    assert_eq!(shell.run("BEGIN; SELECT count(*) FROM other.t; COMMIT;"), "0");
}

#[test]
#[ignore = "needs sqlite3"]
fn a_rollback_of_two_databases_is_not_refused() {
    let (_cluster, mut shell) = volume_behind_a_file("delete");
    let said = shell.run(
        "PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0;
         INSERT INTO other.t VALUES (1); ROLLBACK; SELECT sum(balance) FROM accounts;",
    );
    assert_eq!(said, (ACCOUNTS * 100).to_string());
}

/// Runs `older.py`, and gives its output and its errors.
fn run_as_older(arguments: &[&str]) -> (Vec<u8>, String) {
    let (cluster, _shell) = volume_behind_a_file("delete");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("older.py"), &format!("{}.so", library())]).args(arguments);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{}: {said}", output.status);
    (output.stdout, said.into())
}

#[test]
#[ignore = "needs python3"]
fn on_an_older_sqlite_two_databases_are_refused_and_no_sql_is_run_to_find_them() {
    let (printed, said) = run_as_older(&[]);
    assert_eq!(said.matches("together with another").count(), 3, "{said}");
    assert_eq!(printed, b"database is locked\n");
}

#[test]
#[ignore = "needs python3"]
fn an_older_sqlite_whose_databases_cannot_be_listed_commits_nothing() {
    let (_, said) = run_as_older(&["patched"]);
    assert_eq!(said.matches("use an unpatched SQLite").count(), 3, "{said}");
}

/// A transaction reads `main` and runs `before`. It is frozen until a writer has taken its lock.
/// Gives what `after` says then, and the rows that `other` and `local` have in the end.
fn wake_without_the_read_lock(mode: &str, before: &str, after: &str) -> (String, String) {
    let (cluster, mut frozen) = bank("");
    cluster.onecopy("volume create other --size 1GiB").ok();
    let dir = cluster.dir().display().to_string();
    let said = frozen.run(&format!(
        "ATTACH 'other' AS other; ATTACH 'file:{dir}/local.db?vfs=unix' AS local;
         PRAGMA local.journal_mode = {mode}; PRAGMA local.cache_size = 8;
         CREATE TABLE other.t (x); CREATE TABLE local.t (x);
         BEGIN; SELECT count(*) FROM transfers; {}",
        before.replace("DIR", &dir)
    ));
    assert_eq!(said, format!("{mode}\n0"));
    signal(frozen.pid(), Signal::STOP);
    assert_eq!(Shell::open(cluster.file_path()).run("INSERT INTO transfers VALUES (1);"), "");
    signal(frozen.pid(), Signal::CONT);
    let said = frozen.run(&after.replace("DIR", &dir));
    frozen.run("ROLLBACK;");
    (said, frozen.run("SELECT * FROM other.t UNION SELECT * FROM local.t;"))
}

/// Each case is the local file's journal mode, and what runs before and after the freeze.
fn assert_stopped(cases: &[[&str; 3]]) {
    thread::scope(|scope| {
        for &[mode, before, after] in cases {
            scope.spawn(move || {
                let (said, rows) = wake_without_the_read_lock(mode, before, after);
                assert!(said.contains("another took its lock"), "{mode} {before} {after} {said}");
                assert_eq!(rows, "");
            });
        }
    });
}

#[test]
#[ignore = "needs sqlite3"]
fn a_transaction_that_has_lost_one_lock_takes_no_other_and_does_not_commit() {
    assert_stopped(&[
        ["delete", "INSERT INTO other.t VALUES (1);", "COMMIT;"],
        ["delete", "INSERT INTO local.t VALUES (1);", "COMMIT;"],
        ["delete", "", "SELECT count(*) FROM other.t;"],
    ]);
}

#[test]
#[ignore = "needs sqlite3"]
fn nor_does_it_commit_to_a_wal_or_after_it_has_spilt_pages() {
    let spill = format!("INSERT INTO local.t {MANY_ROWS};");
    assert_stopped(&[
        ["wal", "INSERT INTO local.t VALUES (1);", "COMMIT;"],
        ["wal", &spill, "COMMIT;"],
        ["delete", &spill, "COMMIT;"],
        ["memory", &spill, "COMMIT;"],
    ]);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_transaction_that_has_lost_its_lock_reads_no_local_file() {
    assert_stopped(&[
        ["delete", "", "SELECT count(*) FROM local.t;"],
        ["wal", "", "SELECT count(*) FROM local.t;"],
        ["delete", "", "ATTACH 'file:DIR/late.db?vfs=unix-excl' AS late;"],
    ]);
}

/// Attaches `uri` with `pragmas`, and `turns` times inserts `rows`, loses its lock and commits.
/// Gives what each commit says, and then the count of rows and a check of the database.
fn commit_without_the_read_lock(
    uri: &str,
    pragmas: &[&str],
    rows: &str,
    turns: u32,
) -> Vec<String> {
    let (cluster, mut frozen) = bank("");
    let uri = uri.replace("DIR", &cluster.dir().display().to_string());
    let pragmas = String::from_iter(pragmas.iter().map(|it| format!("PRAGMA local.{it}; ")));
    frozen.run(&format!("ATTACH '{uri}' AS local; {pragmas} PRAGMA local.cache_size = 8;"));
    assert_eq!(frozen.run("CREATE TABLE local.t (x);"), "");
    let mut said = Vec::from_iter((0..turns).map(|turn| {
        let begin = format!("BEGIN; SELECT count(*) FROM transfers; INSERT INTO t {rows};");
        assert_eq!(frozen.run(&begin), turn.to_string());
        signal(frozen.pid(), Signal::STOP);
        let write = "INSERT INTO transfers VALUES (NULL);";
        assert_eq!(Shell::open(cluster.file_path()).run(write), "");
        signal(frozen.pid(), Signal::CONT);
        frozen.run("COMMIT;")
    }));
    said.push(frozen.run("SELECT count(*) FROM t; PRAGMA local.integrity_check;"));
    said
}

/// Each case is a URI, its pragmas and the rows.
fn assert_refused(cases: &[(&str, &[&str], &str)], turns: u32, error: &str) {
    thread::scope(|scope| {
        for &(uri, pragmas, rows) in cases {
            scope.spawn(move || {
                let mut said = commit_without_the_read_lock(uri, pragmas, rows, turns);
                assert_eq!(said.pop().unwrap(), "0\nok", "{uri} {pragmas:?}");
                let is_refusal = |it: &String| it.contains("took its lock") && it.contains(error);
                assert!(said.iter().all(is_refusal), "{uri} {pragmas:?} {said:?}");
            });
        }
    });
}

const FILE: &str = "file:DIR/local.db?vfs=unix";
const EXCLUSIVE: &str = "locking_mode = EXCLUSIVE";

#[test]
#[ignore = "needs sqlite3"]
fn a_file_that_is_never_unlocked_refuses_each_commit_after_a_lost_lock() {
    let cases: [(_, &[_], _); _] = [
        (FILE, &[EXCLUSIVE], "VALUES (1)"),
        (FILE, &[EXCLUSIVE, "journal_mode = WAL"], "VALUES (1)"),
        ("file:DIR/local.db?vfs=unix&nolock=1", &[], "VALUES (1)"),
    ];
    assert_refused(&cases, 2, "I/O error");
}

#[test]
#[ignore = "needs sqlite3"]
fn a_commit_hook_stops_what_no_file_can() {
    let cases: [(_, &[_], _); _] = [
        (":memory:", &[], "VALUES (1)"),
        ("file:/local?vfs=memdb", &[], "VALUES (1)"),
        (FILE, &[EXCLUSIVE, "journal_mode = OFF"], "VALUES (1)"),
        ("file:DIR/local.db?vfs=apndvfs", &[], MANY_ROWS),
        ("file:DIR/local.db?vfs=apndvfs", &["journal_mode = WAL"], "VALUES (1)"),
    ];
    assert_refused(&cases, 1, "constraint failed");
}

#[test]
#[ignore = "needs sqlite3"]
fn a_file_that_has_spilt_pages_without_a_journal_commits_rather_than_break() {
    let said = commit_without_the_read_lock(FILE, &["journal_mode = OFF"], MANY_ROWS, 1);
    assert_eq!(said, ["", "500\nok"]);
}

/// A known issue: a rollback would ruin the file.
#[test]
#[ignore = "needs sqlite3"]
#[should_panic(expected = "it committed")]
fn a_lost_lock_commits_to_no_file_without_a_journal() {
    let said = commit_without_the_read_lock(FILE, &["journal_mode = OFF"], MANY_ROWS, 1);
    assert_ne!(said[0], "", "it committed");
}

/// Runs `lost_lock.py` with each case's words.
fn assert_refused_in_python(cases: &[&str]) {
    for case in cases {
        let (cluster, _shell) = bank("");
        let mut python = Command::new("/usr/bin/python3");
        python.args(["-c", include_str!("lost_lock.py"), &library()]).args(case.split(' '));
        python.current_dir(cluster.dir()).env("ONECOPY_CLUSTER", cluster.file_path());
        let output = python.output().unwrap();
        assert!(output.status.success(), "{case}: {output:?}");
        assert_eq!(output.stdout, b"refused\n", "it went on: {case}");
    }
}

#[test]
#[ignore = "needs python3"]
fn a_programs_own_commit_hook_lets_no_lost_lock_commit() {
    assert_refused_in_python(&["private hook commit"]);
}

#[test]
#[ignore = "needs python3"]
fn a_transaction_that_has_lost_its_lock_reads_no_shared_cache() {
    assert_refused_in_python(&["shared", "joined", "memory", "memdb", "table"]);
}

#[test]
#[ignore = "needs python3"]
fn a_transaction_that_was_refused_a_shared_cache_rolls_back_under_an_open_cursor() {
    assert_refused_in_python(&["cursor"]);
}

#[test]
#[ignore = "needs python3"]
fn a_change_of_its_schema_lets_no_lost_lock_read_a_shared_cache() {
    assert_refused_in_python(&["schema"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_blob_handle() {
    assert_refused_in_python(&["blob"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_pragma_beside_a_cursor() {
    assert_refused_in_python(&["pragma cursor"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_an_rtree_beside_a_cursor() {
    assert_refused_in_python(&["rtree cursor"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_freeze_after_the_query_has_started() {
    assert_refused_in_python(&["memdb waiting"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_busy_handler_that_queries_another_connection() {
    assert_refused_in_python(&["memdb waiting second"]);
}

/// A known issue: a write could be reported as stopped after its work stands.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn nor_does_a_write_under_the_programs_own_commit_hook() {
    assert_refused_in_python(&["memory hook write"]);
}

#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn nor_does_a_blob_handle_beside_an_unfinished_write_with_no_journal() {
    assert_refused_in_python(&["blob unfinished"]);
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_plain_query_under_the_programs_own_progress_handler() {
    assert_refused_in_python(&["progress", "progress cursor"]);
}

/// A known issue: nothing else tells of a statement's start.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn a_programs_own_trace_lets_no_lost_lock_read_a_shared_cache() {
    assert_refused_in_python(&["trace"]);
}

/// A known issue, as are the next three: only the progress handler can stop these.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn a_programs_own_progress_handler_lets_no_lost_lock_open_a_blob() {
    assert_refused_in_python(&["progress blob"]);
}

#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn nor_does_that_handler_let_it_run_a_pragma_beside_a_cursor() {
    assert_refused_in_python(&["progress pragma cursor"]);
}

#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn nor_does_that_handler_let_it_read_an_rtree_beside_a_cursor() {
    assert_refused_in_python(&["progress rtree cursor"]);
}

#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn nor_does_that_handler_let_it_read_after_a_change_of_schema() {
    assert_refused_in_python(&["progress schema"]);
}

/// A known issue: SQLite does not trace the query's second start.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn a_freeze_while_a_query_is_prepared_anew_lets_it_read_no_shared_cache() {
    assert_refused_in_python(&["schema prepared"]);
}

/// A known issue: such a commit makes no other call.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "it went on")]
fn a_programs_own_commit_hook_lets_no_lost_lock_commit_to_memory() {
    assert_refused_in_python(&["memory hook commit"]);
}

/// Perl's binding would take that argument for a value of its own, and die.
#[test]
#[ignore = "needs python3"]
fn a_programs_first_commit_hook_displaces_no_argument() {
    let (cluster, _shell) = bank("");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("commit_hook.py"), &format!("{}.so", library())]);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(output.stdout, b"None\n", "it displaced an argument");
}

#[test]
#[ignore = "needs python3"]
fn a_commit_hook_that_an_earlier_extension_sets_is_not_displaced() {
    let (cluster, _shell) = bank("");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("commit_hook.py"), &format!("{}.so", library()), "7"]);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    assert_eq!(output.stdout, b"7\n", "{output:?}");
}
