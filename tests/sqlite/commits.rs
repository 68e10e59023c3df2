//! What COMMIT says is what happened, and it happens to one database at most.

use std::io::Read;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use onecopy_client::Options;
use onecopy_launch::Process;
use rustix::process::{Pid, Signal, WaitOptions, waitpid};

use crate::common::{TestCluster, server};
use crate::shell::{Shell, library, signal};
use crate::{assert_sound, bank};

/// Deletes every account in a process that stops `moment` its journal is deleted.
fn stopped_committer(cluster: &TestCluster, moment: &str) -> Process {
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("commits.py"), &library(), moment]).stdout(Stdio::piped());
    let python = Process(python.env("ONECOPY_CLUSTER", cluster.file_path()).spawn().unwrap());
    let status = waitpid(Some(Pid::from_child(&python.0)), WaitOptions::UNTRACED);
    assert!(status.unwrap().unwrap().1.stopped());
    python
}

fn wake(committer: &Process) {
    signal(committer.0.id() as i32, Signal::CONT);
}

fn assert_committed(mut committer: Process, shell: &mut Shell) {
    let mut said = String::new();
    committer.0.stdout.take().unwrap().read_to_string(&mut said).unwrap();
    assert_eq!(shell.run("SELECT count(*) FROM accounts; PRAGMA integrity_check;"), "0\nok");
    assert_eq!(said, "committed\n");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_stands_if_the_lock_is_lost_before_the_file_has_shrunk() {
    let (cluster, mut other) = bank("PRAGMA auto_vacuum = FULL;");
    let committer = stopped_committer(&cluster, "after");
    assert_eq!(other.run("SELECT count(*) FROM accounts;"), "0");
    wake(&committer);
    assert_committed(committer, &mut other);
    assert_eq!(other.run("INSERT INTO accounts VALUES (1, 2, 3); PRAGMA integrity_check;"), "ok");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn an_outage_at_the_moment_of_a_commit_does_not_make_it_look_failed() {
    thread::scope(|scope| {
        for moment in ["before", "after"] {
            scope.spawn(move || {
                let (cluster, mut other) = bank("");
                let committer = stopped_committer(&cluster, moment);
                cluster.freeze_together((0..3).map(server)).unwrap();
                wake(&committer);
                thread::sleep(Options::default().timeout + Duration::from_secs(2));
                (0..3).for_each(|id| cluster.thaw(server(id)).unwrap());
                assert_committed(committer, &mut other);
            });
        }
    });
}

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
