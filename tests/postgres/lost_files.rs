//! Files that are deleted, cut or overwritten under a running instance cost no row.

use std::io::Read;
use std::process::Stdio;
use std::thread;

use onecopy_launch::freeze;
use rustix::process::{Signal, kill_process};

use crate::backups::BACKUP;
use crate::common::eventually;
use crate::instance::{AGENT, FIRST, Instance};
use crate::outages::{NO_ERROR, WITHOUT_LEASE, session};
use crate::rebuilds::{QUIET, ROWS, SUM};
use crate::site::{Site, ok, run};

const SECOND: u16 = FIRST + 1;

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

#[test]
#[ignore = "needs PostgreSQL"]
fn small_files_come_back_even_if_no_checkpoint_has_seen_them() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    site.sql(&format!("CREATE TABLE t AS {ROWS}; CREATE TABLE empty ()"));
    let damage = format!("rm {}", site.sql("SELECT pg_relation_filepath('empty')"));
    assert_costs_a_restart(&site, &postgres, &damage, "CHECKPOINT");
    site.sql("TABLE empty; CREATE DATABASE new OID 77777");
    assert_costs_a_restart(&site, &postgres, "rm base/77777/pg_filenode.map", "CHECKPOINT");
    ok(&mut site.psql(FIRST, "new", "SELECT"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn files_that_someone_else_has_written_do_not_reach_the_volume() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    site.sh(&format!("mkdir old; cd data-{FIRST}; cp pg_xact/0000 global/pg_filenode.map ../old"));
    site.sql(&format!(
        "CREATE TABLE t AS {ROWS}; VACUUM FULL pg_shdescription;
         SELECT pg_create_physical_replication_slot('feed'); CHECKPOINT"
    ));
    for (damage, statement) in [
        ("cp ../old/0000 pg_xact", "CHECKPOINT"),
        ("cp ../old/pg_filenode.map global", "SELECT"),
        ("echo spoilt >pg_replslot/feed/state", "ALTER SYSTEM SET work_mem = '5MB'"),
        ("echo stray >backup_label", "CHECKPOINT"),
    ] {
        assert_costs_a_restart(&site, &postgres, damage, statement);
    }
    let _postgres = site.lose_host(postgres, Signal::KILL);
    let state = "SELECT sum(n) FROM t; SELECT slot_name FROM pg_replication_slots";
    assert_eq!(site.sql(state), format!("{SUM}\nfeed"));
}

/// PostgreSQL would take the rows for aborted, and mark them so in their pages.
#[test]
#[ignore = "needs PostgreSQL"]
fn an_overwritten_commit_log_is_not_believed() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    // Each subtransaction takes a number, so the rows' page of the log is read for them alone.
    let next_page = "DO $$BEGIN FOR n IN 1..33000 LOOP
        BEGIN PERFORM pg_logical_emit_message(true, '', ''); EXCEPTION WHEN OTHERS THEN END;
        END LOOP; END$$;";
    let table = "CREATE TABLE t (n int, filler text);";
    drop(session(&site, "db", &format!("{table} {next_page} INSERT INTO t {ROWS}; {next_page}")));
    postgres.end(Signal::INT);
    let postgres = Instance::start(&site, FIRST);
    let damage = "dd if=/dev/zero of=pg_xact/0000 bs=8k seek=1 count=1 conv=notrunc";
    assert_costs_a_restart(&site, &postgres, damage, "SELECT sum(n) FROM t");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn wal_that_is_overwritten_on_its_way_to_the_volume_is_not_acknowledged() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(&format!("{QUIET}\nshared_buffers = 32MB"));
    let first =
        "SELECT pg_switch_wal(); CREATE TABLE t (word text); INSERT INTO t VALUES ('kept');";
    let mut writer = session(&site, WITHOUT_LEASE, first);
    assert_eq!(writer("INSERT INTO t VALUES ('ke' || 'pt');"), NO_ERROR);
    let segment = site.sql("SELECT pg_walfile_name(pg_current_wal_lsn())");
    let segment = format!("data-{FIRST}/pg_wal/{segment}");

    let agent = postgres.child(AGENT);
    freeze(&[agent]).unwrap();
    let commit = thread::spawn(move || writer("INSERT INTO t VALUES ('spoil' || 'me');"));
    let find = || run(&mut site.command(&format!("grep -abo -m1 spoilme {segment}")));
    eventually("it is in the local WAL", || find().is_ok());
    let offset = find().unwrap().replace(":spoilme", "");
    site.sh(&format!("echo | dd of={segment} bs=1 seek={offset} conv=notrunc"));
    kill_process(agent, Signal::CONT).unwrap();
    assert!(commit.join().is_err(), "its session ends with no answer");
    let words = || run(&mut site.psql(FIRST, "db", "TABLE t"));
    eventually("it is back", || words().is_ok());
    assert_eq!(words().unwrap(), "kept\nkept");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_backup_is_whole_beside_a_cut_file_and_fails_beside_a_lost_one() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, &format!("{QUIET}\nsummarize_wal = on"));
    let _postgres = Instance::start(&site, FIRST);
    site.sh("createdb db");
    site.sql(&format!("CREATE TABLE t AS {ROWS}; CHECKPOINT"));
    let file = site.sql("SELECT pg_relation_filepath('t')");
    site.sh(&format!(
        "truncate -s 8192 data-{FIRST}/{file}
        {BACKUP} -D full; {BACKUP} -D later -i full/backup_manifest
        pg_combinebackup -N full later -o data-{SECOND}"
    ));
    let _restored = site.start_stock(SECOND);
    assert_eq!(ok(&mut site.psql(SECOND, "db", "SELECT sum(n) FROM t")), SUM);

    // Its checkpoint is over by its first byte, and it cannot end until the rest is read.
    let mut backup = site.command(&format!("{BACKUP} -D - -F tar -X none"));
    let mut backup = backup.stdout(Stdio::piped()).spawn().unwrap();
    backup.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    site.sh(&format!("rm data-{FIRST}/{file}"));
    assert!(!backup.wait_with_output().unwrap().status.success());
}
