//! Holders of a lock that die or freeze.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::common::BINARY;
use crate::detour::Detour;
use crate::read_only::run_as_reader;
use crate::shell::{Shell, library, signal};
use crate::{assert_sound, bank};

/// As dead readers of an earlier release have left it, with no room for another entry.
#[test]
#[ignore = "needs sqlite3"]
fn a_control_block_that_dead_readers_have_filled_lets_others_in() {
    const HEADER: usize = b"onecopy sqlite\n\x01".len();
    let (cluster, mut shell) = bank("");
    let volume = cluster.client(0).volume("db").unwrap();
    let mut block = volume.read(0).unwrap().to_vec();
    block[HEADER - 1] = 1;
    // The two lengths come first, and each ends with a byte below 128.
    let mut ends = (HEADER..).filter(|&at| block[at] < 128);
    block.truncate(ends.nth(1).unwrap() + 1);
    let readers = (8192 - block.len() - 2) / 12;
    let two_bytes = |number: usize| [128 | number as u8, (number >> 7) as u8];
    block.extend(two_bytes(readers));
    for reader in 128..128 + readers {
        block.extend([&[255; 7][..], &two_bytes(reader), &[1, 0, 0]].concat());
    }
    block.resize(8192, 0);
    volume.write(0, &block).unwrap();

    assert_eq!(shell.run(".timeout 0\nSELECT count(*) FROM transfers;"), "0");
    assert_eq!(shell.run("INSERT INTO transfers VALUES (1);"), "");
    assert_sound(&mut shell);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_woken_holder_is_told_that_its_lock_is_gone_and_not_to_wait() {
    for (before, after) in [
        ("BEGIN IMMEDIATE; INSERT INTO transfers VALUES (1);", "COMMIT;"),
        ("BEGIN; SELECT count(*) FROM transfers;", "INSERT INTO transfers VALUES (1);"),
    ] {
        let (cluster, mut frozen) = bank("");
        frozen.run(&format!(".timeout 0\n{before}"));
        signal(frozen.pid(), Signal::STOP);
        assert_eq!(Shell::open(cluster.file_path()).run("INSERT INTO transfers VALUES (2);"), "");
        signal(frozen.pid(), Signal::CONT);
        let said = frozen.run(after);
        assert!(said.contains("another took its lock"), "{before} {said}");
        frozen.reopen();
        assert_eq!(frozen.run("SELECT id FROM transfers;"), "2");
    }
}

/// SQLite asks again for each page that it would spill, and at each step of a busy timeout.
#[test]
#[ignore = "needs sqlite3"]
fn a_lock_that_was_refused_is_refused_again_without_a_wait_for_the_holders_next_beat() {
    const TRIES: usize = 200;
    let (cluster, mut reader) = bank("");
    let mut writer = Shell::open(cluster.file_path());
    assert_eq!(reader.run("BEGIN; SELECT count(*) FROM transfers;"), "0");
    assert_eq!(writer.run(".timeout 0\nBEGIN; INSERT INTO transfers VALUES (1);"), "");
    let volume = cluster.client(0).volume("db").unwrap();
    let beats = || volume.scan(0).unwrap().version().0 as usize;
    let before = beats();
    (0..TRIES).for_each(|_| assert!(writer.run("COMMIT;").contains("locked")));
    assert!(beats() - before < TRIES, "{} beats", beats() - before);
    assert_eq!(reader.run("COMMIT;"), "");
    assert_eq!(writer.run("COMMIT;"), "");
    assert_eq!(reader.run("SELECT id FROM transfers;"), "1");
}

/// The journal's length is what makes an append all or nothing, so none may lie beyond it.
#[test]
#[ignore = "needs python3"]
fn a_journal_that_stayed_open_under_a_cursor_keeps_nothing_of_a_dead_writers() {
    let (cluster, _shell) = bank("");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("open_journal.py"), &library(), BINARY]);
    let output = python.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
#[ignore = "needs sqlite3"]
fn a_writer_gives_way_to_one_that_it_has_passed_over_but_not_for_ever() {
    const TURN: Duration = Duration::from_millis(240);
    let (cluster, mut busy) = bank("");
    let mut newcomer = Shell::open(cluster.file_path());
    let begin = "BEGIN EXCLUSIVE;\nINSERT INTO transfers VALUES (NULL);";
    for _ in 0..2 {
        assert_eq!(busy.run(begin), "");
        assert!(newcomer.run(".timeout 0\nBEGIN IMMEDIATE;").contains("locked"));
        thread::sleep(TURN);
        assert_eq!(busy.run("COMMIT;"), "");
    }
    let began = Instant::now();
    assert_eq!(busy.run(begin), "");
    assert!(began.elapsed() >= TURN, "it did not wait for the newcomer");
    assert_eq!(busy.run("COMMIT; SELECT count(*) FROM transfers;"), "3");
}

/// Such a statement asks for the reserved lock at once, under which no journal looks hot.
#[test]
#[ignore = "needs sqlite3"]
fn a_repeated_write_first_rolls_back_what_a_dead_writer_has_left() {
    let (cluster, mut shell) = bank("");
    let insert = "INSERT INTO transfers VALUES (NULL);";
    assert_eq!(shell.run(insert), "");
    let mut dying = Shell::open(cluster.file_path());
    assert_eq!(dying.run("PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0;"), "");
    signal(dying.pid(), Signal::KILL);
    assert_eq!(shell.run(insert), "");
    assert_sound(&mut shell);
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_reader_that_would_roll_a_journal_back_is_joined_by_no_other() {
    run_as_reader(include_str!("recovery.py"), &[""]);
}

/// Its journal and the ring's blocks take over 6 s to send, and a silent holder is ousted after 3 s.
#[test]
#[ignore = "needs sqlite3"]
fn a_writer_on_a_slow_link_does_not_lose_its_lock_behind_its_own_writes() {
    let (cluster, mut reader) = bank("");
    let detour = Detour::new(&cluster);
    let mut writer = Shell::open(&detour.file);
    detour.narrow(300_000);
    let raise = "UPDATE accounts SET balance = balance + 1 WHERE id <= 1000;";
    thread::scope(|scope| {
        let update = scope.spawn(|| writer.run(raise));
        while !update.is_finished() {
            assert_eq!(reader.run("SELECT count(*) FROM transfers;"), "0");
            thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(update.join().unwrap(), "");
    });
    assert_eq!(reader.run("SELECT count(*) FROM accounts WHERE balance = 101;"), "1000");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_process_renews_its_many_readers_together_and_they_keep_their_locks() {
    let (cluster, _shell) = bank("");
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("many_readers.py"), &library()]);
    python.env("ONECOPY_CLUSTER", cluster.file_path());
    let mut readers = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(readers.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "reading");

    let volume = cluster.client(0).volume("db").unwrap();
    let writes = || volume.scan(0).unwrap().version().0;
    let (before, began) = (writes(), Instant::now());
    thread::sleep(Duration::from_secs(2));
    let each_second = (writes() - before) as f64 / began.elapsed().as_secs_f64();
    // The 64 would make 256 on their own.
    assert!(each_second < 100.0, "{each_second} renewals a second");

    // It watches them for longer than a silent holder is given.
    let mut writer = Shell::open(cluster.file_path());
    let said = writer.run(".timeout 4000\nINSERT INTO transfers VALUES (1);");
    assert!(said.contains("locked"), "{said}");
    drop(readers.stdin.take());
    assert_eq!(lines.next().unwrap().unwrap(), "each has kept its lock");
    assert!(readers.wait().unwrap().success());
}
