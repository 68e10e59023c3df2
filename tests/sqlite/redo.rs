//! A lone writer's small commits, whose blocks go in place after `COMMIT` has been decided.

use std::process::Command;
use std::time::Instant;
use std::{fs, thread};

use onecopy_launch::Spec;

use crate::commits::{FIRST_BEAT, answer_of, lone_committer, number_in, once_stopped, wake};
use crate::common::{PATIENCE, TestCluster, eventually, scratch, server};
use crate::detour::Detour;
use crate::read_only::{fill_a_disk_that_the_lock_is_not_on, read_only, run_as_reader};
use crate::shell::Shell;
use crate::{bank, small_accounts};

const COUNT: &str = "SELECT count(*) FROM accounts; PRAGMA integrity_check;";

fn layout(cluster: &TestCluster) -> u8 {
    cluster.client(0).volume("db").unwrap().scan(0).unwrap()[b"onecopy sqlite\n".len()]
}

/// Renewals add some, and so does a pause between two commits.
#[test]
#[ignore = "needs sqlite3"]
fn a_lone_writers_run_of_commits_writes_the_control_block_once_for_each() {
    const COMMITS: u64 = 50;
    let (cluster, mut shell) = bank("");
    let volume = cluster.client(0).volume("db").unwrap();
    let beat = |shell: &mut Shell| {
        assert_eq!(shell.run("BEGIN; SELECT 1 FROM transfers WHERE 0;"), "");
        let beat = number_in(&volume.scan(0).unwrap()[..], FIRST_BEAT);
        assert_eq!(shell.run("COMMIT;"), "");
        beat
    };
    let began = Instant::now();
    loop {
        let before = beat(&mut shell);
        let inserts = "INSERT INTO transfers VALUES (NULL);".repeat(COMMITS as usize);
        assert_eq!(shell.run(&inserts), "");
        if beat(&mut shell) - before < COMMITS * 3 / 2 {
            return;
        }
        assert!(began.elapsed() < PATIENCE);
    }
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn one_stands_if_its_writer_dies_at_once_and_not_if_it_dies_just_before() {
    thread::scope(|scope| {
        for (moment, expected) in [("before", "400\nok"), ("after", "0\nok")] {
            scope.spawn(move || {
                let (cluster, mut other) = small_accounts();
                drop(once_stopped(lone_committer(cluster.file_path(), moment)));
                let mut reader = read_only(&cluster);
                assert_eq!(reader.run(&format!("BEGIN; {COUNT}")), expected);
                assert_eq!(other.run(COUNT), expected);
                assert_eq!(other.run("INSERT INTO accounts VALUES (9999, 1, 2);"), "");
                assert_eq!(reader.run(COUNT), expected);
            });
        }
    });
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn an_ousted_writer_puts_nothing_over_a_later_commit() {
    let (cluster, mut other) = small_accounts();
    let detour = Detour::new(&cluster);
    let committer = once_stopped(lone_committer(&detour.file, "long after"));
    detour.hold();
    wake(&committer);
    detour.await_blocks(1);
    let refill =
        "INSERT INTO accounts SELECT value, 1, randomblob(900) FROM generate_series(1, 9);";
    assert_eq!(other.run(refill), "");
    detour.release();
    assert_eq!(answer_of(committer), "committed\n");
    assert_eq!(Shell::open(cluster.file_path()).run(COUNT), "9\nok");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn one_that_finds_no_room_in_place_is_read_all_the_same() {
    let (cluster, mut other) = small_accounts();
    let committer = once_stopped(lone_committer(cluster.file_path(), "long after"));
    let full = fill_a_disk_that_the_lock_is_not_on(&cluster);
    wake(&committer);
    assert_eq!(answer_of(committer), "committed\n");
    assert_eq!(other.run(COUNT), "0\nok");
    assert_eq!(Shell::open(cluster.file_path()).run(COUNT), "0\nok");
    fs::remove_file(cluster.data_dir(server(full)).join("fault")).unwrap();
    eventually("it writes again", || {
        other.run("INSERT INTO accounts VALUES (1, 2, 3);").is_empty()
    });
    assert_eq!(Shell::open(cluster.file_path()).run(COUNT), "1\nok");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_run_of_them_loses_nothing_and_shows_no_mixture_wherever_its_writer_stops() {
    thread::scope(|scope| {
        for page_size in ["8192", "1024", "65536"] {
            scope.spawn(move || run_as_reader(include_str!("redo.py"), &[page_size]));
        }
    });
}

#[test]
#[ignore = "needs sqlite3"]
fn the_layout_stays_as_0_5_0_knows_it_until_the_upgrade_is_finalized() {
    let (dir, mut tar) = (scratch(), Command::new("tar"));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.5.0.tar.gz");
    assert!(
        tar.current_dir(&dir).args(["--no-same-owner", "-xf", archive]).status().unwrap().success()
    );
    let cluster = TestCluster::in_dir(dir, &Spec::default());
    cluster.onecopy("volume delete db --yes").ok();
    cluster.onecopy("volume create db --size 1GiB").ok();
    let mut shell = Shell::open(cluster.file_path());
    assert_eq!(shell.run("CREATE TABLE accounts (id);"), "");
    let mut layout_in_a_commit = || {
        assert_eq!(shell.run("INSERT INTO accounts VALUES (1);"), "");
        let committer = once_stopped(lone_committer(cluster.file_path(), "long after"));
        let found = layout(&cluster);
        wake(&committer);
        assert_eq!(answer_of(committer), "committed\n");
        assert_eq!(shell.run(COUNT), "0\nok");
        assert_eq!(layout(&cluster), 2);
        found
    };
    assert_eq!(layout_in_a_commit(), 2);
    eventually("it is finalized", || cluster.onecopy("upgrade finalize").output().status.success());
    eventually("the new layout is used", || layout_in_a_commit() == 4);
}

/// Its writer has died with it out of place.
fn unfinished_commit() -> TestCluster {
    let (cluster, _) = small_accounts();
    drop(once_stopped(lone_committer(cluster.file_path(), "after")));
    assert_eq!(layout(&cluster), 4);
    cluster
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn one_outlasts_a_shrink_that_spares_the_database() {
    let cluster = unfinished_commit();
    cluster.onecopy("volume resize db --size 3MiB --yes").ok();
    assert_eq!(read_only(&cluster).run(COUNT), "0\nok");
    assert_eq!(Shell::open(cluster.file_path()).run(COUNT), "0\nok");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn one_that_lacks_a_block_is_an_error_until_that_is_back() {
    let cluster = unfinished_commit();
    let (volume, slots) = (cluster.client(0).volume("db").unwrap(), [33, 34]);
    let pages = volume.read_many(slots).unwrap();
    volume.discard_range(33..35).unwrap();
    let (mut shell, said) = Shell::try_open(cluster.file_path(), "db");
    assert!((said + &shell.run(COUNT)).contains("lacks blocks of the database's last commit"));
    drop(shell);
    let blocks = slots.into_iter().zip(pages.iter().map(|it| &it[..]));
    volume.write_many(blocks, Default::default()).unwrap();
    assert_eq!(Shell::open(cluster.file_path()).run(COUNT), "0\nok");
}
