//! A reader that writers overtake keeps its snapshot.

use rustix::process::Signal;

use crate::common::TestCluster;
use crate::read_only::{read_only, run_as_reader};
use crate::shell::{Shell, signal};
use crate::{assert_sound, bank, bank_of};

const BEGIN: &str = "BEGIN; SELECT count(*) FROM transfers;";
const BALANCES: &str = "SELECT DISTINCT balance FROM accounts;";

/// Its ring has 32 MiB.
pub fn small_bank() -> (TestCluster, Shell) {
    bank_of("256MiB", "")
}

/// Rewrites three times what the ring of a [`small_bank`] holds, a quarter of the accounts at a time.
pub fn lap_the_ring(writer: &mut Shell) {
    for quarter in 0..4 {
        let raise =
            format!("UPDATE accounts SET balance = balance + 1 WHERE (id - 1) / 1250 = {quarter};");
        assert_eq!(writer.run(&raise.repeat(20)), "");
    }
}

fn frozen_during(reader: &Shell, work: impl FnOnce()) {
    signal(reader.pid(), Signal::STOP);
    work();
    signal(reader.pid(), Signal::CONT);
}

#[test]
#[ignore = "needs sqlite3"]
fn an_idle_reader_keeps_it_though_far_more_than_the_ring_is_rewritten() {
    let (cluster, mut writer) = small_bank();
    let mut readers = [read_only(&cluster), Shell::open(cluster.file_path())];
    readers.iter_mut().for_each(|reader| assert_eq!(reader.run(BEGIN), "0"));
    frozen_during(&readers[1], || assert_eq!(writer.run("INSERT INTO transfers VALUES (1);"), ""));
    lap_the_ring(&mut writer);
    for reader in &mut readers {
        assert_sound(reader);
        assert_eq!(reader.run(&format!("SELECT * FROM transfers; COMMIT; {BALANCES}")), "120");
    }
}

/// SQLite journals neither the freeing of a page nor its next use.
#[test]
#[ignore = "needs sqlite3"]
fn a_frozen_reader_keeps_pages_that_were_freed_or_cut_off_and_used_again() {
    for shrink in ["", "VACUUM;"] {
        let (cluster, mut writer) = bank("");
        let mut reader = read_only(&cluster);
        assert_eq!(reader.run(BEGIN), "0");
        let reuse = format!(
            "PRAGMA secure_delete = OFF; DROP TABLE accounts; {shrink}
             CREATE TABLE other AS SELECT randomblob(6000000);"
        );
        frozen_during(&reader, || assert_eq!(writer.run(&reuse), "0"));
        assert_sound(&mut reader);
        let copy = cluster.dir().join("copy.db").display().to_string();
        assert_eq!(reader.run(&format!(".backup {copy}\n.open {copy}")), "");
        assert_sound(&mut reader);
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn a_reader_keeps_it_though_the_ring_moves_with_the_volumes_end() {
    let (cluster, _shell) = small_bank();
    let mut reader = read_only(&cluster);
    assert_eq!(reader.run(BEGIN), "0");
    cluster.onecopy("volume resize db --size 1GiB").ok();
    assert_eq!(Shell::open(cluster.file_path()).run("UPDATE accounts SET balance = 0;"), "");
    assert_sound(&mut reader);
}

#[test]
#[ignore = "needs sqlite3"]
fn one_that_is_frozen_while_the_ring_comes_round_fails_and_reports_no_damage() {
    let (cluster, mut writer) = small_bank();
    let backup = format!(".backup {}/copy.db", cluster.dir().display());
    let mut readers = [
        (BALANCES, "I/O error"),
        (&backup, "I/O error"),
        ("PRAGMA integrity_check;", "interrupted"),
        ("pragma main.QUICK_CHECK(1);", "interrupted"),
        ("SELECT * FROM pragma_integrity_check;", "interrupted"),
        ("PRAGMA mmap_size = 0; PRAGMA integrity_check;", "interrupted"),
    ]
    .map(|case| (Shell::open(cluster.file_path()), case));
    for (reader, _) in &mut readers {
        assert_eq!(reader.run(BEGIN), "0");
        signal(reader.pid(), Signal::STOP);
    }
    lap_the_ring(&mut writer);
    for (reader, (line, error)) in &mut readers {
        signal(reader.pid(), Signal::CONT);
        let said = reader.run(line);
        assert!(said.contains("before it could copy") && said.contains(*error), "{said}");
        assert!(!said.contains("in database main") && !said.contains("120"), "{said}");
        reader.reopen();
        assert_eq!(reader.run(BALANCES), "120");
    }
}

#[test]
#[ignore = "needs python3"]
fn each_snapshot_is_one_commit_while_writers_roll_back_vacuum_and_die() {
    for page_size in ["8192", "1024", "65536"] {
        run_as_reader(include_str!("churn.py"), &[page_size]);
    }
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn beside_an_open_cursor_it_answers_as_a_file_in_wal_mode_does() {
    run_as_reader(include_str!("as_stock.py"), &["cursor"]);
}
