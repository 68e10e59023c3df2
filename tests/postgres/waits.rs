//! Where a session may wait for the lease, and where it must not.

use std::thread;
use std::time::Duration;

use onecopy_launch::freeze;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::outages::{NO_ERROR, session};
use crate::site::{Site, ok};

/// Nothing in the background may hold a buffer while it waits for the agent.
const QUIET: &str = "autovacuum = off\nbgwriter_lru_maxpages = 0\ncheckpoint_timeout = 1d";
/// Lets a statement come to its wait. If this is too short, a test only proves less.
const HEAD_START: Duration = Duration::from_secs(2);

/// It needs no lease.
fn sql(site: &Site, statements: &str) -> String {
    ok(site.psql(FIRST, "postgres", statements).env("PGOPTIONS", "-c onecopy.wait_for_lease=off"))
}

fn without_a_lease<T>(postgres: &Instance, meanwhile: impl FnOnce() -> T) -> T {
    let agent = postgres.child("onecopy-postgres-agent");
    freeze(&[agent]).unwrap();
    // A lease ends by the clock, however slow the host is.
    thread::sleep(Duration::from_secs(3));
    let outcome = meanwhile();
    kill_process(agent, Signal::CONT).unwrap();
    outcome
}

/// What a writer does first, and a statement that then takes a snapshot or opens a table under an LWLock.
const UNDER_LOCKS: [(&str, &str); 3] = [
    ("UPDATE read SET n = n;", "SELECT count(*) FROM read WHERE n > 0 AND"),
    ("SELECT count(*) FROM changed; COMMIT;", "UPDATE changed SET n = n WHERE"),
    ("", "DELETE FROM toasted WHERE"),
];

#[test]
#[ignore = "needs PostgreSQL"]
fn a_statement_that_loses_the_lease_midway_can_be_cancelled() {
    let site = Site::new("4GiB");
    let plans = "enable_seqscan = off\nenable_bitmapscan = off";
    let postgres = site.set_up(&format!("{QUIET}\n{plans}\nwal_level = logical"));
    let tables = "SET default_tablespace = volume;
        CREATE TABLE read AS SELECT generate_series(1, 5) AS n; CREATE INDEX ON read (n);
        CREATE TABLE changed AS TABLE read;
        CREATE TABLE toasted (x text STORAGE EXTERNAL); ALTER TABLE toasted REPLICA IDENTITY FULL;
        INSERT INTO toasted SELECT repeat('x', 3000) FROM read; CHECKPOINT;
        SELECT pg_cancel_backend(0)";
    sql(&site, tables);
    let begin = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1;";
    for (first, statement) in UNDER_LOCKS {
        let statement = format!("{statement} pg_advisory_xact_lock_shared(1) IS NOT NULL;");
        // After a rehearsal, it needs no page and no file from the agent.
        let mut runner =
            session(&site, "postgres", &format!("BEGIN; {statement} ROLLBACK; {begin}"));
        let mut writer = session(&site, "postgres", &format!("{begin} {first}"));
        let holder = session(&site, "postgres", "SELECT pg_advisory_lock(1);");
        let running = thread::spawn(move || runner(&statement));
        let mut backend = String::new();
        eventually("the statement is at its first row", || {
            backend = sql(&site, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'advisory'");
            !backend.is_empty()
        });
        without_a_lease(&postgres, || {
            drop(holder);
            thread::sleep(HEAD_START);
            sql(&site, &format!("SELECT pg_cancel_backend({backend})"));
            eventually("the statement ends", || running.is_finished());
            assert_eq!(writer("ROLLBACK;"), NO_ERROR);
        });
        let error = running.join().unwrap();
        assert!(error == NO_ERROR || error.contains("canceling statement"), "{error}");
    }
    postgres.end(Signal::INT);
}

/// A B-tree compares keys while it has a buffer locked.
const PEEKING_INDEX: &str = "CREATE TABLE t TABLESPACE volume AS SELECT 1 AS n;
    CREATE FUNCTION compare(int, int) RETURNS int STABLE LANGUAGE sql
        AS 'SELECT btint4cmp($1, $2) FROM public.t';
    CREATE OPERATOR CLASS peeking FOR TYPE int USING btree
        AS OPERATOR 3 =, FUNCTION 1 compare(int, int);
    CREATE TABLE local AS TABLE t; CREATE INDEX ON local (n peeking)";

#[test]
#[ignore = "needs PostgreSQL"]
fn a_first_use_of_the_volume_waits_even_under_a_lock() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(&format!("{QUIET}\nenable_seqscan = off"));
    sql(&site, PEEKING_INDEX);
    let mut reader = session(&site, "postgres", "BEGIN;");
    let reading = without_a_lease(&postgres, || {
        let reading = thread::spawn(move || reader("SELECT FROM local WHERE n = 1;"));
        thread::sleep(HEAD_START);
        assert!(!reading.is_finished(), "it did not wait");
        reading
    });
    assert_eq!(reading.join().unwrap(), NO_ERROR);
    postgres.end(Signal::INT);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_statement_cannot_catch_the_cancel_of_its_first_wait_and_read_on() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(&format!("{QUIET}\nenable_seqscan = off"));
    sql(&site, PEEKING_INDEX);
    sql(&site, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'rehearsal'");
    let function = "CREATE FUNCTION catch() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN
        PERFORM FROM t; RETURN 1;
        EXCEPTION WHEN query_canceled THEN RETURN 1; END';";
    let mut reader = session(&site, "postgres", &format!("{function} BEGIN;"));
    let reading = without_a_lease(&postgres, || {
        let reading =
            thread::spawn(move || reader("SELECT FROM local WHERE n = (SELECT catch());"));
        let mut backend = String::new();
        eventually("it waits", || {
            backend =
                sql(&site, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'OnecopyLease'");
            !backend.is_empty()
        });
        // `pg_cancel_backend` signals twice, and only one cancel is caught.
        kill_process(Pid::from_raw(backend.parse().unwrap()).unwrap(), Signal::INT).unwrap();
        reading.join().unwrap()
    });
    assert!(reading.contains("canceling statement"), "{reading}");
    postgres.end(Signal::INT);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_new_table_is_rolled_back_without_a_lease() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    let mut ask = session(&site, "db", "BEGIN; CREATE TABLE t AS SELECT 1;");
    let (has_ended, rollback) = without_a_lease(&postgres, || {
        let rollback = thread::spawn(move || ask("ROLLBACK;"));
        thread::sleep(HEAD_START);
        (rollback.is_finished(), rollback)
    });
    assert_eq!(rollback.join().unwrap(), NO_ERROR);
    assert!(has_ended, "the rollback waits");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_session_with_a_temporary_table_is_terminated_without_a_lease() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    let _session = session(&site, "db", "SET application_name = doomed; CREATE TEMP TABLE t ();");
    let terminate = "SELECT pg_terminate_backend(pid, 3000) FROM pg_stat_activity
        WHERE application_name = 'doomed'";
    // After a rehearsal, it needs no page from the agent.
    sql(&site, &terminate.replace("doomed", "nobody"));
    assert!(without_a_lease(&postgres, || sql(&site, terminate)) == "t", "the session stays");
}
