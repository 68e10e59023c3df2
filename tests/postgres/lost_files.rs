//! Single files that are deleted or cut under a running instance cost no row.

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::rebuilds::{QUIET, ROWS, SUM};
use crate::site::{Site, run};

#[track_caller]
fn assert_costs_a_restart(site: &Site, postgres: &Instance, damage: &str, statement: &str) {
    let restarts = postgres.log().matches("ready to accept").count();
    site.sh(&format!("cd data-{FIRST}; {damage}"));
    run(&mut site.psql(FIRST, "db", statement)).expect_err(damage);
    eventually("it is back", || postgres.log().matches("ready to accept").count() > restarts);
    assert_eq!(site.sql("SELECT sum(n) FROM t; CHECKPOINT"), SUM, "{damage}");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_table_comes_back_even_if_no_checkpoint_has_seen_it() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    let file = site.sql(&format!("CREATE TABLE t AS {ROWS}; SELECT pg_relation_filepath('t')"));
    for _ in 0..2 {
        assert_costs_a_restart(&site, &postgres, &format!("rm {file}"), "CHECKPOINT");
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn wal_comes_back_even_if_no_checkpoint_has_seen_it() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    site.sql(&format!("SELECT pg_switch_wal(); CREATE TABLE t AS {ROWS}"));
    let segment = site.sql("SELECT pg_walfile_name(pg_switch_wal()); INSERT INTO t VALUES (0)");
    let damage = format!("rm pg_wal/{segment}");
    assert_costs_a_restart(&site, &postgres, &damage, "ALTER SYSTEM SET work_mem = '5MB'");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_commit_log_comes_back_even_if_postgresql_has_begun_it_anew() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    site.sql(&format!("CREATE TABLE t AS {ROWS}; CHECKPOINT"));
    for statement in ["CHECKPOINT", "INSERT INTO t VALUES (0); CHECKPOINT"] {
        assert_costs_a_restart(&site, &postgres, "rm pg_xact/0000", statement);
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_table_whose_file_is_short_is_read_and_copied_whole() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    site.sql(&format!("CREATE TABLE t AS {ROWS}; CHECKPOINT"));
    let cut = || format!("truncate -s 8192 {}", site.sql("SELECT pg_relation_filepath('t')"));
    for statement in ["VACUUM t", "VACUUM FULL t", "ALTER TABLE t SET TABLESPACE pg_default"] {
        site.sh(&format!("cd data-{FIRST}; {}", cut()));
        assert_eq!(site.sql(&format!("{statement}; SELECT sum(n) FROM t")), SUM, "{statement}");
    }
    let grow = format!("BEGIN; INSERT INTO t {ROWS}; ROLLBACK");
    assert_costs_a_restart(&site, &postgres, &cut(), &grow);
}
