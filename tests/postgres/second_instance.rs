//! One instance at a time has a volume, and only the one whose WAL fits it.

use std::fs;

use onecopy_launch::freeze;
use rustix::process::{Signal, kill_process};

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, fails, ok};

const SECOND: u16 = FIRST + 1;

fn copy_data_directory(site: &Site) {
    site.copy(&site.path(&format!("data-{FIRST}")), &format!("data-{SECOND}"));
    fs::remove_file(site.path(&format!("data-{SECOND}/postmaster.pid"))).unwrap();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn another_instance_is_refused_while_the_first_runs_and_after_it_has_stopped() {
    let site = Site::new("1GiB");
    let first = site.set_up("autovacuum = off");
    site.sql("CHECKPOINT");
    // With its draft's name taken the stamp cannot change, so the copy stays current.
    let draft = site.path(&format!("data-{FIRST}/onecopy_stamp.new"));
    eventually("the stamp is held", || fs::create_dir(&draft).is_ok());
    copy_data_directory(&site);
    fs::remove_dir(site.path(&format!("data-{SECOND}/onecopy_stamp.new"))).unwrap();
    fails(&mut site.postgres(SECOND), &["is a copy"]);
    site.adopt(SECOND);
    fails(&mut site.postgres(SECOND), &["another instance is running"]);
    fs::remove_dir(draft).unwrap();
    site.sql("CREATE TABLE t AS SELECT 1 AS n");
    first.end(Signal::INT);

    fails(&mut site.postgres(SECOND), &["does not go with this data directory"]);
    site.initdb(SECOND + 1, "");
    fails(&mut site.postgres(SECOND + 1), &["belongs to another data directory"]);
    let _first = Instance::start(&site, FIRST);
    assert_eq!(site.sql("TABLE t"), "1");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_superseded_instance_answers_nothing_from_its_buffers_and_stops() {
    let site = Site::new("1GiB");
    let mut first = site.set_up("autovacuum = off");
    let sql = |port, statements| site.psql(port, "postgres", statements);
    ok(&mut sql(FIRST, "CREATE TABLE t TABLESPACE volume AS SELECT 1 AS n; TABLE t; CHECKPOINT"));
    let agent = first.child("onecopy-postgres-agent");
    freeze(&[agent]).unwrap();
    copy_data_directory(&site);
    site.adopt(SECOND);

    let mut second = None;
    eventually("the first instance has been silent for long enough", || {
        second = Instance::try_start(&site, SECOND, &[]);
        second.is_some()
    });
    ok(&mut sql(SECOND, "UPDATE t SET n = 2; CHECKPOINT"));
    for read in ["TABLE t", "COPY t TO STDOUT"] {
        let statements = format!("BEGIN; SET statement_timeout = '1s'; {read}");
        fails(&mut site.psql(FIRST, "postgres", &statements), &["statement timeout"]);
    }
    assert_eq!(ok(&mut sql(FIRST, "SELECT count(*) > 0 FROM pg_stat_activity")), "t");

    kill_process(agent, Signal::CONT).unwrap();
    eventually("the first instance has stopped", || first.has_ended());
    assert!(first.log().contains("another engine has taken the volume over"));
    assert_eq!(ok(&mut sql(SECOND, "TABLE t")), "2");
    fails(&mut site.postgres(FIRST), &["does not go with this data directory"]);
}
