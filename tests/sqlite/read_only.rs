//! Readers that cannot write their lock.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use onecopy_cluster::Control;
use onecopy_wire::{BLOCK_SIZE, BlockAddr};
use rustix::process::Signal;

use crate::common::{BINARY, TestCluster, eventually, server};
use crate::shell::{Shell, library, signal};
use crate::{assert_sound, bank};

const SPILL: &str = "PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0;";
/// The block that the journal begins in.
const JOURNAL: u64 = 32;

pub fn read_only(cluster: &TestCluster) -> Shell {
    Shell::open(&read_only_file(cluster))
}

pub fn read_only_file(cluster: &TestCluster) -> PathBuf {
    let issued = cluster.onecopy("credential issue node reader --volumes db --read-only").json();
    let (file, text) = (cluster.dir().join("reader.toml"), fs::read_to_string(cluster.file_path()));
    fs::write(&file, format!("credential = {}\n{}", issued["file"], text.unwrap())).unwrap();
    file
}

fn fill_disks(cluster: &TestCluster) {
    cluster.onecopy("volume create probe --size 1GiB").ok();
    (0..3).for_each(|id| fs::write(cluster.data_dir(server(id)).join("fault"), "full").unwrap());
    let volume = cluster.client(0).volume("probe").unwrap();
    eventually("the disks are full", || {
        (0..64).all(|stripe| volume.write(stripe * 16, &[1; BLOCK_SIZE]).is_err())
    });
}

fn make_room(cluster: &TestCluster, shell: &mut Shell) {
    (0..3).for_each(|id| drop(fs::remove_file(cluster.data_dir(server(id)).join("fault"))));
    eventually("it writes again", || shell.run("INSERT INTO transfers VALUES (1);").is_empty());
}

#[test]
#[ignore = "needs sqlite3"]
fn a_read_only_credential_reads_each_commit_and_never_a_mixture() {
    let (cluster, mut writer) = bank("");
    let mut reader = read_only(&cluster);
    assert_sound(&mut reader);
    assert!(reader.run("INSERT INTO transfers VALUES (1);").contains("readonly database"));
    for change in [&format!("{SPILL} ROLLBACK;"), "INSERT INTO transfers VALUES (1);"] {
        assert_eq!(reader.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
        assert_eq!(writer.run("SELECT count(*) FROM transfers;"), "0");
        assert_sound(&mut reader);
        assert_eq!(writer.run(change), "");
        assert_sound(&mut reader);
        assert_eq!(reader.run("SELECT count(*) FROM transfers; COMMIT;"), "0");
    }
    assert_eq!(reader.run("SELECT id FROM transfers;"), "1");
    assert_eq!(writer.run(SPILL), "");
    assert_eq!(reader.run(".timeout 0\nBEGIN; SELECT id FROM transfers;"), "1");
    assert_eq!(writer.run("COMMIT;"), "");
    assert_sound(&mut reader);
    assert_eq!(reader.run("COMMIT; SELECT sum(balance) FROM accounts;"), "0");
}

#[test]
#[ignore = "needs sqlite3"]
fn it_reads_past_a_silent_writer_though_that_goes_on_or_is_rolled_back() {
    let (cluster, mut writer) = bank("");
    let mut reader = read_only(&cluster);
    assert_eq!(writer.run("BEGIN IMMEDIATE;"), "");
    signal(writer.pid(), Signal::STOP);
    assert_eq!(reader.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
    signal(writer.pid(), Signal::CONT);
    assert_eq!(writer.run(&format!("COMMIT; {SPILL}")), "");
    assert_sound(&mut reader);
    reader.run("ROLLBACK;");

    signal(writer.pid(), Signal::KILL);
    assert_sound(&mut reader);
    assert_eq!(reader.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
    assert_sound(&mut Shell::open(cluster.file_path()));
    assert_sound(&mut reader);
    reader.run("ROLLBACK;");
    assert_sound(&mut reader);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_journal_that_it_cannot_make_out_must_be_rolled_back_first() {
    let (cluster, mut writer) = bank("");
    let mut reader = read_only(&cluster);
    assert_eq!(writer.run(&SPILL.replace("= 0;", "= 0 WHERE id < 200;")), "");
    signal(writer.pid(), Signal::KILL);
    let volume = cluster.client(0).volume("db").unwrap();
    // The last byte of the magic number, and one that the first record's checksum samples.
    for (block, at, cause) in [
        (JOURNAL, 7, "must be rolled back"),
        (JOURNAL + 1, 4 + BLOCK_SIZE - 200, "lacks blocks of the journal"),
    ] {
        let mut bytes = *volume.read(block).unwrap();
        let mut flip = || {
            bytes[at] ^= 1;
            volume.write(block, &bytes).unwrap();
        };
        flip();
        let said = reader.run("SELECT sum(balance) FROM accounts;");
        assert!(said.contains(cause) && said.contains("I/O error"), "{said}");
        flip();
    }
    assert_sound(&mut Shell::open(cluster.file_path()));
    assert_sound(&mut reader);
}

/// Gives what the script has printed as errors.
pub fn run_as_reader(script: &str, arguments: &[&str]) -> String {
    let (cluster, _shell) = bank("");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", script, &library()]).arg(read_only_file(&cluster)).args(arguments);
    python.current_dir(cluster.dir()).env("ONECOPY_CLUSTER", cluster.file_path());
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sqlite"));
    python.env("PYTHONDONTWRITEBYTECODE", "1").env("ONECOPY_BINARY", BINARY);
    let output = python.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8_lossy(&output.stderr).into()
}

#[test]
#[ignore = "needs sqlite3"]
fn full_disks_fail_writes_and_no_reads() {
    let (cluster, mut shell) = bank("");
    fill_disks(&cluster);
    assert!(shell.run("INSERT INTO transfers VALUES (1);").contains("full"));
    assert_sound(&mut shell);
    assert_sound(&mut Shell::open(cluster.file_path()));
    make_room(&cluster, &mut shell);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_reader_goes_on_though_full_disks_keep_it_from_renewing_its_lock() {
    let (cluster, mut shell) = bank("");
    assert_eq!(shell.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
    fill_disks(&cluster);
    // Longer than a lock is trusted without a renewal.
    thread::sleep(Duration::from_secs(3));
    assert_sound(&mut shell);
    assert_eq!(shell.run("COMMIT;"), "");
    make_room(&cluster, &mut shell);
}

#[test]
#[ignore = "needs sqlite3"]
fn disks_that_fill_in_a_transaction_fail_no_reads() {
    for setup in ["", "PRAGMA page_size = 1024;", "PRAGMA page_size = 65536;"] {
        let (cluster, mut shell) = bank(setup);
        let grow = "INSERT INTO transfers SELECT value + 1 FROM generate_series(1, 50000);";
        assert_eq!(shell.run(&format!("{SPILL} {grow}")), "");
        fill_disks(&cluster);
        assert!(shell.run("COMMIT;").contains("full"));
        assert_only_reads(&cluster, &mut shell);
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn nor_does_one_full_disk_that_the_lock_is_not_on() {
    let (cluster, mut shell) = fail_on_a_disk_that_the_lock_is_not_on();
    assert_only_reads(&cluster, &mut shell);
}

#[test]
#[ignore = "needs sqlite3"]
fn two_read_at_once_beside_a_journal_that_cannot_be_rolled_back() {
    let (cluster, mut first) = fail_on_a_disk_that_the_lock_is_not_on();
    let mut second = Shell::open(cluster.file_path());
    first.run("ROLLBACK;");
    assert_eq!(first.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
    let said = second.run(".timeout 0\nSELECT count(*) FROM transfers;");
    assert!(!said.contains("database is locked"), "the second reader was locked out");
    assert_eq!(said, "0");
}

/// Gives its server.
pub fn fill_a_disk_that_the_lock_is_not_on(cluster: &TestCluster) -> u32 {
    cluster.onecopy("volume create probe --size 1GiB").ok();
    let map = Control::new(cluster.file()).map().unwrap();
    let lock = map.locate(BlockAddr::new(map.volumes.named("db").unwrap().id, 0));
    let holders = [lock.primary, lock.mirror].map(|it| it.unwrap().server.0);
    let other = (0..3).find(|id| !holders.contains(id)).unwrap();
    fs::write(cluster.data_dir(server(other)).join("fault"), "full").unwrap();
    let volume = cluster.client(0).volume("probe").unwrap();
    eventually("the disk is full", || {
        (0..64).any(|stripe| volume.write(stripe * 16, &[1; BLOCK_SIZE]).is_err())
    });
    other
}

/// The lock can be written, so SQLite begins the rollback.
fn fail_on_a_disk_that_the_lock_is_not_on() -> (TestCluster, Shell) {
    let (cluster, mut shell) = bank("");
    assert_eq!(shell.run(SPILL), "");
    fill_a_disk_that_the_lock_is_not_on(&cluster);
    let said = shell.run("UPDATE accounts SET balance = 1;");
    assert!(said.contains("full") && said.contains("Close this connection"), "{said}");
    // The failure inside a transaction has ended the connection, which neither commits nor answers.
    assert!(shell.run("COMMIT;").contains("rror"));
    assert!(shell.run("SELECT sum(balance) FROM accounts;").contains("not authorized"));
    shell.reopen();
    (cluster, shell)
}

fn assert_only_reads(cluster: &TestCluster, shell: &mut Shell) {
    shell.run("ROLLBACK;");
    assert_sound(shell);
    assert!(shell.run("INSERT INTO transfers VALUES (1);").contains("full"));
    let mut other = Shell::open(cluster.file_path());
    assert_sound(&mut other);
    assert_eq!(other.run("SELECT count(*) FROM transfers;"), "0");
    make_room(cluster, shell);
    assert_sound(&mut other);
    assert_eq!(other.run("SELECT * FROM transfers;"), "1");
}
