//! SQLite's stock shell and Python on a real cluster. They need Debian's `sqlite3` and `python3`:
//!
//! ```sh
//! cargo build -p onecopy-sqlite && cargo test --test sqlite -- --ignored
//! ```
//!
//! `SQLITE_FREEZE_SECONDS` sets how long a server stays frozen.

mod attached;
mod bypasses;
mod commits;
#[path = "../common/mod.rs"]
mod common;
#[path = "../common/detour.rs"]
mod detour;
mod forks;
mod holders;
mod hosts;
mod lossy;
mod manual;
#[path = "../security/raw_node.rs"]
#[allow(dead_code, reason = "these tests use a part of it")]
mod raw_node;
mod read_only;
mod redo;
mod releases;
mod shell;
mod snapshots;
mod swallowed;
mod sweep;
mod transfers;
#[path = "../server/wire.rs"]
#[allow(dead_code, reason = "these tests use a part of it")]
mod wire;

use std::thread;
use std::time::Duration;

use common::TestCluster;
use rustix::process::Signal;
use shell::{Shell, signal};

const ACCOUNTS: u64 = 5000;

/// Accounts of 100 each, on several times as many pages as a pool holds.
fn bank(setup: &str) -> (TestCluster, Shell) {
    bank_of("1TiB", setup)
}

fn bank_of(size: &str, setup: &str) -> (TestCluster, Shell) {
    let cluster = TestCluster::start(3);
    cluster.onecopy(&format!("volume create db --size {size} --compression")).ok();
    let mut shell = Shell::open(cluster.file_path());
    let said = shell.run(&format!(
        "{setup} CREATE TABLE transfers (id INTEGER PRIMARY KEY);
         CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, padding);
         INSERT INTO accounts SELECT value, 100, randomblob(900) FROM generate_series(1, {ACCOUNTS});"
    ));
    assert_eq!(said, "");
    (cluster, shell)
}

/// So few accounts that deleting them all stores no journal. They lie in several shards, and
/// another table makes the database long enough for such a commit.
fn small_accounts() -> (TestCluster, Shell) {
    let (cluster, mut shell) = bank("");
    let padding = "CREATE TABLE padding AS SELECT zeroblob(1000000);";
    assert_eq!(shell.run(&format!("DELETE FROM accounts WHERE id > 400; VACUUM; {padding}")), "");
    (cluster, shell)
}

fn assert_sound(shell: &mut Shell) {
    assert_eq!(shell.run("PRAGMA integrity_check;"), "ok");
    assert_eq!(shell.run("SELECT sum(balance) FROM accounts;"), (ACCOUNTS * 100).to_string());
}

#[test]
#[ignore = "needs sqlite3"]
fn a_writer_that_froze_is_rolled_back_by_another_node_and_cannot_commit() {
    for setup in ["", "PRAGMA page_size = 1024;", "PRAGMA page_size = 65536;"] {
        let (cluster, mut frozen) = bank(setup);
        // The small cache makes it write most of these pages to the database before any commit.
        let begin = "PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0;";
        assert_eq!(frozen.run(begin), "");
        signal(frozen.pid(), Signal::STOP);

        let mut other = Shell::open(cluster.file_path());
        assert_eq!(other.run(".timeout 0\nINSERT INTO transfers VALUES (1);"), "");
        signal(frozen.pid(), Signal::CONT);
        assert!(frozen.run("COMMIT;").contains("another took its lock"));
        assert_sound(&mut other);
        assert_sound(&mut frozen);
        assert_eq!(frozen.run("SELECT id FROM transfers;"), "1");
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn a_reader_that_froze_is_not_given_zeros_for_pages_that_have_gone() {
    let (cluster, mut frozen) = bank("");
    assert_eq!(frozen.run("CREATE TABLE notes AS SELECT 'kept' AS body;"), "");
    assert_eq!(frozen.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
    signal(frozen.pid(), Signal::STOP);
    assert_eq!(Shell::open(cluster.file_path()).run("DROP TABLE accounts; VACUUM;"), "");
    signal(frozen.pid(), Signal::CONT);
    // Long enough for its own thread to find the lock gone, and the file shorter.
    thread::sleep(Duration::from_millis(500));
    assert_eq!(frozen.run("SELECT body FROM notes;"), "kept");
    assert_sound(&mut frozen);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_database_in_wal_mode_can_be_restored() {
    let (cluster, mut shell) = bank("");
    let path = cluster.dir().join("wal.db").display().to_string();
    let make = format!(".open {path}\nPRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 7;");
    assert_eq!(Shell::start(cluster.file_path()).run(&make), "wal");
    assert_eq!(shell.run(&format!(".restore {path}\nSELECT * FROM t;")), "7");
    cluster.onecopy("volume create copy --size 1GiB").ok();
    let copy = "VACUUM INTO 'copy';\n.open file:copy?vfs=onecopy\nSELECT * FROM t;";
    assert_eq!(Shell::open(cluster.file_path()).run(copy), "7");
}

#[test]
#[ignore = "needs sqlite3"]
fn a_persistent_journal_loses_nothing_even_without_syncs() {
    let (cluster, mut other) = bank("");
    let insert = "PRAGMA synchronous = OFF; PRAGMA journal_mode = PERSIST;
                  INSERT INTO transfers VALUES (1);";
    assert_eq!(Shell::open(cluster.file_path()).run(insert), "persist");
    assert_eq!(other.run("SELECT id FROM transfers;"), "1");
    assert_sound(&mut other);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_live_holder_keeps_its_lock_however_long_it_takes() {
    let (cluster, mut reader) = bank("");
    let mut writer = Shell::open(cluster.file_path());
    assert_eq!(reader.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
    assert!(writer.run(".timeout 5000\nINSERT INTO transfers VALUES (1);").contains("locked"));
    assert_eq!(reader.run("SELECT count(*) FROM transfers; COMMIT;"), "0");
    assert_eq!(writer.run("INSERT INTO transfers VALUES (1);"), "");
    assert_eq!(reader.run("SELECT count(*) FROM transfers;"), "1");
}

#[test]
#[ignore = "needs sqlite3"]
fn pages_are_read_in_place_and_no_private_copy_answers_a_later_transaction() {
    let (cluster, mut shell) = bank("");
    let mut private_hits_and_loads = |before: &str| {
        shell.run(&format!("{before}\n.stats on\nSELECT 1;"));
        let said = shell.run("SELECT sum(balance) FROM accounts WHERE id < 400;\n.stats off");
        ["Page cache hits:", "Page cache misses:"].map(|name| {
            let line = said.lines().find_map(|line| line.strip_prefix(name));
            line.unwrap().trim().parse::<u64>().unwrap()
        })
    };
    let change = "UPDATE accounts SET padding = randomblob(900) WHERE id < 400;";
    // Only the first page is never read in place.
    assert_eq!(private_hits_and_loads(change), [0, 1]);
    let [hits, loads] = private_hits_and_loads(&format!("PRAGMA mmap_size = 0; {change}"));
    assert!(hits == 0 && loads > 40, "{hits} hits, {loads} loads");

    assert_sound(&mut shell);
    let status = cluster.onecopy("status").json();
    let servers = status["servers"].as_array().unwrap();
    assert!(servers.iter().all(|it| it["evictions"] != 0 && it["ram_hits"] != 0), "{status}");
}

#[test]
#[ignore = "needs sqlite3"]
fn what_cannot_work_is_refused_and_loses_nothing() {
    let (cluster, mut shell) = bank("");
    assert!(shell.run("PRAGMA journal_mode = WAL;").contains("DELETE or TRUNCATE"));
    assert!(shell.run("PRAGMA locking_mode = Exclusive;").contains("NORMAL"));
    cluster.onecopy("volume create small --size 1MiB").ok();
    let mut small = Shell::try_open(cluster.file_path(), "small").0;
    let fill =
        "CREATE TABLE t (x); INSERT INTO t SELECT randomblob(900) FROM generate_series(1, 5000);";
    assert!(small.run(fill).contains("full"));
    assert_eq!(small.run("VACUUM; SELECT count(*) FROM t;"), "0");
    assert_sound(&mut shell);

    assert!(Shell::try_open(cluster.file_path(), "nope").1.contains("no volume \"nope\""));
    cluster.onecopy("volume create other --size 1MiB").ok();
    common::fill(&cluster.client(0).volume("other").unwrap(), 0..1, 0, Default::default());
    assert!(Shell::try_open(cluster.file_path(), "other").1.contains("other than an SQLite"));
}

#[test]
#[ignore = "needs sqlite3"]
fn a_volume_with_other_data_is_left_alone_though_its_first_block_is_empty() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create disk --size 1TiB").ok();
    let (volume, blocks) = (cluster.client(0).volume("disk").unwrap(), 100_000..100_001);
    common::fill(&volume, blocks.clone(), 0, Default::default());
    assert!(Shell::try_open(cluster.file_path(), "disk").1.contains("other than an SQLite"));
    assert_eq!(volume.read(0).unwrap().version(), onecopy_wire::Version::ZERO);
    volume.discard_range(blocks).unwrap();
    assert_eq!(Shell::try_open(cluster.file_path(), "disk").1, "");
}
