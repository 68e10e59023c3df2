//! A volume is its connection's only database that others can change.

use std::process::Command;

use crate::read_only::run_as_reader;
use crate::shell::{Shell, library};
use crate::{assert_sound, bank};

#[test]
#[ignore = "needs python3"]
fn a_volume_is_refused_while_another_database_is_attached() {
    let said = run_as_reader(include_str!("attached.py"), &["attached_first"]);
    assert!(said.contains("through a temporary table"), "{said}");
}

#[test]
#[ignore = "needs python3"]
fn nothing_can_be_attached_while_a_volume_is_locked() {
    run_as_reader(include_str!("attached.py"), &["locked_first"]);
}

#[test]
#[ignore = "needs python3"]
fn an_overtaken_reader_copies_its_snapshot_to_temporary_tables() {
    run_as_reader(include_str!("attached.py"), &["temporary"]);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_second_volume_cannot_be_attached_but_a_vacuum_can_fill_one() {
    let (cluster, mut shell) = bank("");
    cluster.onecopy("volume create other --size 1GiB").ok();
    assert!(shell.run("ATTACH 'other' AS other;").contains("only database"));
    assert_eq!(shell.run("/* nightly */ vacuum INTO 'other';"), "");
    assert_sound(&mut Shell::try_open(cluster.file_path(), "other").0);
}

/// Runs `older.py`, and gives its output and its errors.
fn run_as_older(arguments: &[&str]) -> (Vec<u8>, String) {
    let (cluster, _shell) = bank("");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("older.py"), &format!("{}.so", library())]).args(arguments);
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sqlite"));
    python.env("PYTHONDONTWRITEBYTECODE", "1");
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{}: {said}", output.status);
    (output.stdout, said.into())
}

#[test]
#[ignore = "needs python3"]
fn on_an_older_sqlite_two_databases_are_refused_and_no_sql_is_run_to_find_them() {
    let (printed, said) = run_as_older(&[]);
    assert_eq!(said.matches("only database").count(), 3, "{said}");
    assert_eq!(printed, b"database is locked\n");
}

#[test]
#[ignore = "needs python3"]
fn an_older_sqlite_whose_databases_cannot_be_listed_commits_nothing() {
    let (_, said) = run_as_older(&["patched"]);
    assert_eq!(said.matches("use an unpatched SQLite").count(), 3, "{said}");
}
