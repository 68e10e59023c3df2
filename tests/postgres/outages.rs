//! Storage that stalls or refuses writes.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use onecopy_client::{EngineOptions, EngineVolume};
use onecopy_launch::freeze;
use rustix::process::{Signal, kill_process};

use crate::common::{eventually, server};
use crate::instance::{FIRST, Instance};
use crate::site::{Site, ok, run};

const TABLE: &str = "CREATE TABLE t AS SELECT generate_series(1, 100000) AS n";
const SUM: &str = "5000050000";

#[test]
#[ignore = "needs PostgreSQL"]
fn with_no_server_queries_wait_and_an_immediate_shutdown_does_not() {
    let mut site = Site::new("4GiB");
    let postgres = site.set_up("autovacuum = off");
    let sql = |site: &Site, statements: &str| run(&mut site.psql(FIRST, "postgres", statements));
    sql(&site, &format!("SET default_tablespace = volume; {TABLE}")).unwrap();
    let query = "BEGIN; SET statement_timeout = '1s'; SELECT sum(n) FROM t";
    let outage = |site: &mut Site, meanwhile: &mut dyn FnMut()| {
        assert_eq!(sql(site, "SELECT sum(n) FROM t").unwrap(), SUM);
        site.cluster.freeze_together((0..3).map(server)).unwrap();
        eventually("the query waits", || sql(site, query).is_err_and(|it| it.contains("timeout")));
        meanwhile();
        (0..3).for_each(|id| site.cluster.thaw(server(id)).unwrap());
        site.cluster.settle();
    };

    outage(&mut site, &mut || {});
    assert_eq!(sql(&site, "SELECT sum(n) FROM t").unwrap(), SUM);
    assert!(!postgres.log().contains("reinitializing"), "the outage crashed PostgreSQL");

    let mut postgres = Some(postgres);
    outage(&mut site, &mut || postgres.take().unwrap().end(Signal::QUIT));
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql(&site, "SELECT sum(n) FROM t").unwrap(), SUM);
}

/// Starts a program, and gives a function that sends it lines and awaits one that has `wanted`.
fn converse(command: &mut Command) -> (Child, impl FnMut(&str, &str) -> String + use<>) {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    let mut output = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    let ask = move |lines: &str, wanted: &str| {
        writeln!(input, "{lines}").unwrap();
        output.find(|it| it.contains(wanted)).unwrap_or_else(|| panic!("it ended at `{lines}`"))
    };
    (child, ask)
}

/// What a transaction in `db` does first, and a read that it then makes with the lease and without.
const READS: [(&str, &str); 7] = [
    ("", r"\lo_export 4242 /dev/null"),
    ("", "CALL p(NULL);"),
    ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;", "CALL p(NULL);"),
    ("", "DO $$BEGIN ASSERT lo_get(4242) = 'old'; END$$;"),
    ("", "DO $$BEGIN ASSERT nextval('s') > 0; END$$;"),
    ("DECLARE c CURSOR FOR SELECT nextval('s') FROM t;", "FETCH c;"),
    ("", "COPY t TO STDOUT;"),
];
/// Each is a session's first use of the volume.
const FIRST_READS: [&str; 2] =
    ["COPY part TO STDOUT;", "INSERT INTO whole VALUES (1) ON CONFLICT DO NOTHING;"];
/// In place of `db`, for a session whose statements go on beside a frozen agent.
pub const WITHOUT_LEASE: &str = "'dbname=db options=--onecopy.wait_for_lease=off'";
pub const NO_ERROR: &str = "ERROR: none";

/// Opens a session and runs `first`. The function runs more, and gives the first error.
pub fn session(site: &Site, database: &str, first: &str) -> impl FnMut(&str) -> String + use<> {
    let psql = format!("exec psql -XqAt {database} 2>&1");
    let (_, mut talk) = converse(site.command("sh -c").arg(psql));
    let mut ask = move |lines: &str| {
        let error = talk(&format!("{lines}\n\\echo {NO_ERROR}"), "ERROR");
        if error != NO_ERROR {
            talk("", NO_ERROR);
        }
        error
    };
    assert_eq!(ask(first), NO_ERROR, "{first}");
    ask
}

#[test]
#[ignore = "needs PostgreSQL"]
fn without_a_lease_every_way_to_read_waits_and_a_rollback_does_not() {
    let site = Site::new("4GiB");
    let postgres = site.set_up("autovacuum = off");
    let objects = "CREATE TABLE t AS VALUES (1), (2); CREATE SEQUENCE s;
        SELECT lo_from_bytea(4242, 'old');
        CREATE PROCEDURE p(INOUT r bytea) LANGUAGE plpgsql AS 'BEGIN r := lo_get(4242); END';";
    let mut writer = session(&site, "db", objects);
    let partitions = "CREATE TABLE whole (n int UNIQUE) PARTITION BY LIST (n);
        SET default_tablespace = volume; CREATE TABLE part PARTITION OF whole DEFAULT;
        INSERT INTO whole VALUES (1); CHECKPOINT";
    ok(&mut site.psql(FIRST, "postgres", partitions));
    assert_eq!(writer("BEGIN; INSERT INTO t VALUES (3); SAVEPOINT s;"), NO_ERROR);
    let readers =
        READS.map(|(first, read)| (read, session(&site, "db", &format!("BEGIN; {first}\n{read}"))));
    let newcomers = FIRST_READS.map(|read| (read, session(&site, "postgres", "BEGIN;")));

    let agent = postgres.child("onecopy-postgres-agent");
    freeze(&[agent]).unwrap();
    // A lease ends by the clock, however slow the host is.
    thread::sleep(Duration::from_secs(3));
    let mut answered = Vec::new();
    for (read, mut ask) in readers.into_iter().chain(newcomers) {
        if !ask(&format!("SET statement_timeout = '1s';\n{read}")).contains("statement timeout") {
            answered.push(read);
        }
        assert_eq!(ask("ROLLBACK;"), NO_ERROR);
    }
    assert_eq!(writer("ROLLBACK TO s; ROLLBACK;"), NO_ERROR);

    kill_process(agent, Signal::CONT).unwrap();
    assert!(answered.is_empty(), "these did not wait: {answered:#?}");
    assert_eq!(writer("CALL p(NULL);"), NO_ERROR);
    postgres.end(Signal::INT);
}

/// PostgreSQL cuts only those of a relation's files that are still open since it read their size.
#[test]
#[ignore = "needs PostgreSQL"]
fn an_outage_and_a_request_to_close_all_files_do_not_spoil_a_truncation() {
    let site = Site::new("4GiB");
    let _postgres = site.set_up("autovacuum = off");
    let sql = |site: &Site, statements: &str| run(&mut site.psql(FIRST, "postgres", statements));
    let set_up = format!(
        "CREATE DATABASE other TEMPLATE template0; SET default_tablespace = volume; {TABLE};
         CREATE TABLE probe (); VACUUM t; DELETE FROM t WHERE n > 10"
    );
    sql(&site, &set_up).unwrap();
    let psql = format!("psql -XqAt -v ON_ERROR_STOP=1 -p {FIRST} postgres");
    let (mut psql, mut session) = converse(&mut site.command(&psql));
    let backend = session("SELECT pg_backend_pid();", "");
    let (mut gdb, mut debug) = converse(Command::new("gdb").args(["-q", "-nx", "-p", &backend]));
    debug("handle SIGUSR1 nostop noprint\ntbreak RelationTruncate", "Temporary breakpoint 1 at");
    session("\\echo begun\nVACUUM t;", "begun");
    debug("continue\ntbreak smgrexists\ncontinue", "Temporary breakpoint 2, ");

    let mut dropping = site.psql(FIRST, "postgres", "DROP DATABASE other").spawn().unwrap();
    let asked = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ProcSignalBarrier'";
    eventually("all are asked to close their files", || sql(&site, asked).unwrap() == "1");
    site.cluster.freeze_together((0..3).map(server)).unwrap();
    let query = "BEGIN; SET statement_timeout = '1s'; SELECT * FROM probe";
    eventually("the lease has lapsed", || {
        sql(&site, query).is_err_and(|it| it.contains("timeout"))
    });
    debug("detach", "detached");
    // Nothing shows that it has come to a wait. If this is too short, the test only proves less.
    thread::sleep(Duration::from_secs(1));
    (0..3).for_each(|id| site.cluster.thaw(server(id)).unwrap());

    assert_eq!(session("SELECT pg_relation_size('t');", ""), "8192");
    assert_eq!(session("SELECT sum(n) FROM t;", ""), "55");
    drop((session, debug));
    assert!([&mut psql, &mut gdb, &mut dropping].iter_mut().all(|it| it.wait().unwrap().success()));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn full_disks_fail_a_checkpoint_and_nothing_is_lost() {
    let site = Site::new("4GiB");
    let postgres = site.set_up("autovacuum = off");
    site.sql(TABLE);
    let switches = [0, 1, 2].map(|id| site.cluster.data_dir(server(id)).join("fault"));
    switches.iter().for_each(|switch| fs::write(switch, "full").unwrap());
    // A write of WAL in the background may fail first. A login then waits for the restart, and so for room.
    let checkpoint = || run(site.psql(FIRST, "db", "CHECKPOINT").env("PGCONNECT_TIMEOUT", "10"));
    eventually("a checkpoint fails", || checkpoint().is_err());
    eventually("PostgreSQL restarts", || postgres.log().contains("reinitializing"));

    switches.iter().for_each(|switch| fs::remove_file(switch).unwrap());
    let sum = || run(&mut site.psql(FIRST, "db", "SELECT sum(n) FROM t"));
    eventually("PostgreSQL has recovered", || sum().is_ok());
    assert_eq!(sum().unwrap(), SUM);
}

/// Crashes PostgreSQL while every disk is full, and waits until a restart has failed.
fn crash_on_full_disks(site: &Site, postgres: &mut Instance) -> [PathBuf; 3] {
    let switches = [0, 1, 2].map(|id| site.cluster.data_dir(server(id)).join("fault"));
    switches.iter().for_each(|switch| fs::write(switch, "full").unwrap());
    let volume = site.cluster.client(0).volume("used").unwrap();
    eventually("the disks are full", || {
        (0..64).all(|stripe| volume.write(stripe * 16, &[1; 8192]).is_err())
    });
    let tries = postgres.log().matches("trying again").count();
    // A write of WAL in the background may have ended it already.
    if let Some(agent) = postgres.find_child("onecopy-postgres-agent") {
        let _ = kill_process(agent, Signal::KILL);
    }
    eventually("a restart fails", || {
        postgres.has_ended() || postgres.log().matches("trying again").count() > tries
    });
    assert!(!postgres.has_ended(), "PostgreSQL gave up");
    switches
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_restart_is_tried_until_storage_is_back_or_postgresql_is_stopped() {
    let site = Site::new("4GiB");
    site.cluster.onecopy("volume create used --size 1GiB").ok();
    let mut postgres = site.set_up("autovacuum = off");
    site.sql(TABLE);
    crash_on_full_disks(&site, &mut postgres).iter().for_each(|it| fs::remove_file(it).unwrap());
    let sum = || run(&mut site.psql(FIRST, "db", "SELECT sum(n) FROM t"));
    eventually("PostgreSQL has recovered", || sum().is_ok());
    assert_eq!(sum().unwrap(), SUM);

    crash_on_full_disks(&site, &mut postgres);
    postgres.end(Signal::INT);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_stop_between_a_crash_and_a_failing_restart_ends_postgresql() {
    let site = Site::new("4GiB");
    let mut postgres = site.set_up("autovacuum = off");
    // No agent can start while this is in the way.
    site.sh(&format!("cd data-{FIRST}; rm onecopy_run.new; mkdir onecopy_run.new"));
    // The postmaster is held just before it starts the agent.
    let postmaster = postgres.postmaster().as_raw_nonzero().to_string();
    let (mut gdb, mut debug) = converse(Command::new("gdb").args(["-q", "-nx", "-p", &postmaster]));
    debug("handle SIGUSR1 nostop noprint\ntbreak VolumeStart", "Temporary breakpoint 1 at");
    kill_process(postgres.child("onecopy-postgres-agent"), Signal::KILL).unwrap();
    debug("continue", "Temporary breakpoint 1, ");

    postgres.signal(Signal::INT);
    debug("detach", "detached");
    drop(debug);
    gdb.wait().unwrap();
    eventually("PostgreSQL has ended", || postgres.has_ended());
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_recovery_that_loses_its_agent_begins_again() {
    let site = Site::new("4GiB");
    let mut postgres = site.set_up("autovacuum = off");
    site.sql(TABLE);
    // Recovery then waits, with its agent running, until this file is gone.
    site.sh(&format!("touch data-{FIRST}/recovery.signal held"));
    site.set(
        FIRST,
        "restore_command = 'touch ../waits; while [ -e ../held ]; do sleep 0.1; done; false'",
    );
    ok(&mut site.psql(FIRST, "db", "SELECT pg_reload_conf()"));
    kill_process(postgres.child("onecopy-postgres-agent"), Signal::KILL).unwrap();
    eventually("recovery has begun", || site.path("waits").exists());
    kill_process(postgres.child("onecopy-postgres-agent"), Signal::KILL).unwrap();
    site.sh("rm held");
    let sum = || run(&mut site.psql(FIRST, "db", "SELECT sum(n) FROM t"));
    eventually("PostgreSQL has recovered", || postgres.has_ended() || sum().is_ok());
    assert_eq!(sum().unwrap(), SUM);
}

/// If the network lost a dead agent's goodbye, the servers take it for alive for some seconds.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_restart_waits_until_the_servers_take_the_last_holder_for_gone() {
    let site = Site::new("4GiB");
    let mut postgres = site.set_up("autovacuum = off");
    site.sql(TABLE);
    let agent = postgres.child("onecopy-postgres-agent");
    freeze(&[postgres.postmaster()]).unwrap();
    kill_process(agent, Signal::KILL).unwrap();
    let mut holder = None;
    eventually("a stand-in has the volume", || {
        holder = EngineVolume::open(site.cluster.file(), "pg", EngineOptions::default()).ok();
        holder.is_some()
    });
    postgres.signal(Signal::CONT);
    eventually("a restart fails", || postgres.log().contains("another instance is running"));

    drop(holder);
    let sum = || run(&mut site.psql(FIRST, "db", "SELECT sum(n) FROM t"));
    eventually("PostgreSQL has recovered", || postgres.has_ended() || sum().is_ok());
    assert_eq!(sum().unwrap(), SUM);
}
