//! The examples of docs/postgresql-monitoring.md.

use std::process::Stdio;
use std::thread;
use std::time::Duration;

use onecopy_launch::spawn_tied;

use crate::common::{eventually, server};
use crate::instance::FIRST;
use crate::outages::{NO_ERROR, session};
use crate::site::{Site, fails, ok, run};

const WATCHER: &str = "-c onecopy.wait_for_lease=off";
const WAITS: &str = "SELECT string_agg(wait_event, ' ' ORDER BY wait_event) FROM pg_stat_activity
    WHERE wait_event ~ '^Onecopy|^advisory' AND backend_type = 'client backend'";
const TABLE: &str =
    "CREATE TABLE t AS SELECT n, repeat('x', 1000) FROM generate_series(1, 7000) AS n";
const EVICT: &str = "CREATE EXTENSION pg_buffercache; CHECKPOINT;
    SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('t')";

#[test]
#[ignore = "needs PostgreSQL"]
fn in_an_outage_waits_are_named_and_end_with_a_cancel_or_with_their_clients() {
    let mut site = Site::new("2GiB");
    let _postgres = site.set_up("autovacuum = off");
    let watch = |query: &str| ok(site.psql(FIRST, "db", query).env("PGOPTIONS", WATCHER));
    let cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'OnecopyRead'";
    let scan = "SELECT sum(n) FROM t WHERE pg_advisory_xact_lock_shared(1) IS NOT NULL;";
    let unlock =
        "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND granted";
    // After a rehearsal, their catalogs are in shared_buffers.
    site.sql(&format!("{TABLE}; {scan} {WAITS}; {cancel}; {unlock}; {EVICT}"));
    let _holder = session(&site, "db", "SELECT pg_advisory_lock(1);");
    let mut reader = session(&site, "db", "");
    let reading = thread::spawn(move || (reader(scan), reader));
    eventually("the scan is at its first row", || watch(WAITS) == "advisory");

    site.cluster.freeze_together((0..3).map(server)).unwrap();
    eventually("the lease has lapsed", || {
        let mut probe = site.psql(FIRST, "db", "SELECT");
        run(probe.env("PGOPTIONS", "-c statement_timeout=300ms")).is_err()
    });
    let mut login = site.psql(FIRST, "db", "SELECT");
    login.stdout(Stdio::null());
    let mut login = spawn_tied(login).unwrap();
    watch(unlock);
    eventually("both wait", || watch(WAITS) == "OnecopyLease OnecopyRead");
    login.kill().and_then(|()| login.wait()).unwrap();
    eventually("the session has gone with its client", || watch(WAITS) == "OnecopyRead");
    // The name must outlast the checks of its client.
    thread::sleep(Duration::from_millis(300));
    assert_eq!(watch(cancel), "t");
    let (error, mut reader) = reading.join().unwrap();
    assert!(error.contains("canceling statement"), "{error}");

    (0..3).for_each(|id| site.cluster.thaw(server(id)).unwrap());
    assert_eq!(reader("DO $$BEGIN ASSERT sum(n) = 24503500 FROM t; END$$;"), NO_ERROR);
    let habit = "ALTER SYSTEM SET onecopy.wait_for_lease = off";
    fails(&mut site.psql(FIRST, "db", habit), &["onecopy.wait_for_lease"]);
    site.cluster.settle();
    site.assert_audit_is_clean();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_scan_is_read_ahead_and_its_trace_can_be_planned_with() {
    let site = Site::new("2GiB");
    let _postgres = site.set_up("autovacuum = off\nshared_buffers = 2MB");
    let trace = site.path("trace.csv");
    let record =
        |path: &str| site.psql(FIRST, "postgres", &format!("SELECT onecopy_record({path})"));
    // A rewrite goes past shared_buffers, so none of its pages is in storage RAM.
    site.sql(&format!("{TABLE}; VACUUM FULL t; CHECKPOINT"));
    ok(&mut record(&format!("'{}'", trace.display())));
    fails(&mut record(&format!("'{}'", trace.display())), &["cannot start a trace", "exists"]);
    site.sql("UPDATE t SET n = 0 WHERE n = 1; CHECKPOINT");
    ok(&mut record("NULL"));

    assert!(site.stat("read_ahead_hits") > 0 && site.stat("write_time_ns") > 0);
    let lines = std::fs::read_to_string(&trace).unwrap();
    assert!(lines.matches(",R,").count() >= 1000 && lines.contains(",W,"));
    site.cluster.onecopy(&format!("plan --trace {} --cache 2MiB", trace.display())).ok();
    site.assert_audit_is_clean();
}
