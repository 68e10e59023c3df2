//! The ways to make SQLite read without asking for a lock. None may give an old answer.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use rustix::process::Signal;

use crate::shell::{Shell, library, signal};
use crate::{assert_sound, bank};

const COUNT: &str = "SELECT count(*) FROM transfers;";

/// Runs `setup` and a query in a shell that then sleeps through another's write. Returns what the
/// shell said to `setup`, and then to `wake` and the same query.
fn across_a_freeze(setup: &str, wake: &str) -> (String, String) {
    let (cluster, mut other) = bank("");
    let mut frozen = Shell::start(cluster.file_path());
    let said = frozen.run(&format!(".load {}\n{setup}", library()));
    frozen.run(COUNT);
    signal(frozen.pid(), Signal::STOP);
    assert_eq!(other.run("INSERT INTO transfers VALUES (1);"), "");
    signal(frozen.pid(), Signal::CONT);
    let answer = frozen.run(&format!("{wake}\n{COUNT}"));
    assert_ne!(answer, "0", "an old answer after {setup}");
    assert_sound(&mut other);
    (said, answer)
}

/// SQLite shows a pragma that names no schema only to the main database's VFS.
#[test]
#[ignore = "needs sqlite3"]
fn a_volume_cannot_be_attached_where_its_pragmas_would_go_unseen() {
    let attach = "ATTACH 'file:db?vfs=onecopy' AS db;";
    let exclusive = "PRAGMA locking_mode = EXCLUSIVE;";
    for setup in [
        format!("{exclusive}\n{attach}"),
        format!("{attach}\nBEGIN;\n{COUNT}\n{exclusive}\nCOMMIT;"),
        format!(".open file::memory:?vfs=onecopy\n{attach}\n{exclusive}"),
    ] {
        let (said, _) = across_a_freeze(&setup, "");
        assert!(said.contains("only database"), "{said}");
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn an_immutable_file_can_be_attached_to_a_volume() {
    let (cluster, mut shell) = bank("");
    let path = cluster.dir().join("local.db").display().to_string();
    let make = format!(".open {path}\nCREATE TABLE t AS SELECT 7;");
    assert_eq!(Shell::start(cluster.file_path()).run(&make), "");
    let said = shell.run(&format!(
        "ATTACH 'file:{path}?vfs=unix&immutable=1' AS local;
         INSERT INTO transfers SELECT * FROM t; SELECT id FROM transfers;"
    ));
    assert!(shell.run("DELETE FROM t;").contains("readonly"));
    assert_eq!(said, "7");
    assert!(shell.run("PRAGMA locking_mode = EXCLUSIVE;").contains("NORMAL"));
    for mode in ["MEMORY", "OFF", "WAL"] {
        let said = shell.run(&format!("PRAGMA journal_mode = {mode};"));
        assert!(said.contains("DELETE or TRUNCATE"), "{mode}: {said}");
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn a_uri_that_turns_locks_off_is_refused() {
    for parameter in ["immutable", "nolock"] {
        let (said, _) = across_a_freeze(&format!(".open file:db?vfs=onecopy&{parameter}=1"), "");
        assert!(said.contains(&format!("`{parameter}`")), "{said}");
    }
}

/// The bindings' package has it.
fn sqlite_source() -> PathBuf {
    let usual = || env::home_dir().unwrap().join(".cargo");
    let cargo = env::var_os("CARGO_HOME").map_or_else(usual, PathBuf::from);
    let list = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    let packages = list(cargo.join("registry/src")).flat_map(list);
    packages.map(|it| it.join("sqlite3/sqlite3.c")).find(|it| it.exists()).unwrap()
}

/// What `never_unlocks.py` printed, and then what it and the extension complained of.
fn never_unlocks(cluster_file: &Path, case: &str) -> String {
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("never_unlocks.py"), &library(), case]);
    python.env("LD_LIBRARY_PATH", cluster_file.parent().unwrap());
    let output = python.env("ONECOPY_CLUSTER", cluster_file).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
#[ignore = "needs sqlite3, python3 and cc"]
fn an_sqlite_that_is_built_to_keep_its_locks_is_refused() {
    let (cluster, mut other) = bank("");
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-DSQLITE_DEFAULT_LOCKING_MODE=(1)"]).arg(sqlite_source());
    assert!(cc.arg("-o").arg(cluster.dir().join("libsqlite3.so.0")).status().unwrap().success());
    let said = never_unlocks(cluster.file_path(), "built");
    assert!(said.contains("`SQLITE_DEFAULT_LOCKING_MODE=1`"), "{said}");
    assert_eq!(other.run(COUNT), "0");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_connection_whose_pragma_went_unseen_cannot_write_under_a_shared_lock() {
    let (cluster, mut other) = bank("");
    let said = never_unlocks(cluster.file_path(), "unseen");
    assert!(said.contains("locking_mode must be NORMAL"), "{said}");
    assert_eq!(other.run(COUNT), said.matches("committed").count().to_string());
    assert_sound(&mut other);
}

/// In a shared cache, a transaction begins under whatever lock another connection has.
#[test]
#[ignore = "needs sqlite3"]
fn connections_share_no_cache_even_if_they_ask_to() {
    let open = ".open file:db?vfs=onecopy&cache=shared\nPRAGMA mmap_size = 0;";
    let setup = format!("{open}\n.connection 1\n{open}\nBEGIN;");
    assert_eq!(across_a_freeze(&setup, ".connection 0").1, "1");
}

#[test]
#[ignore = "needs sqlite3"]
fn a_connection_does_not_borrow_the_credential_of_another() {
    let (cluster, mut shell) = bank("");
    cluster.onecopy("volume create other --size 1GiB").ok();
    assert_eq!(shell.run(".open file:other?vfs=onecopy\nCREATE TABLE t (x);"), "");
    let issued = cluster.onecopy("credential issue node narrow --volumes db").json();
    let (file, text) = (cluster.dir().join("narrow.toml"), fs::read_to_string(cluster.file_path()));
    fs::write(&file, format!("credential = {}\n{}", issued["file"], text.unwrap())).unwrap();
    let open = format!(".open file:other?vfs=onecopy&cluster={}", file.display());
    let said = shell.run(&format!(".connection 1\n{open}\nSELECT * FROM t;"));
    assert!(said.contains("credential") && said.contains("I/O error"), "{said}");
}
