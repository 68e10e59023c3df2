//! What would miss the volume's pages, or cannot work, is refused with the way that works.

use std::fs;

use rustix::process::Signal;

use crate::common::pattern;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, fails, ok};

/// Makes a data directory whose timeline has forked from the first's, without the extension.
fn promote_a_copy(site: &Site, port: u16) {
    site.copy(&site.path(&format!("data-{FIRST}")), &format!("data-{port}"));
    unload_extension(site, port);
    site.sh(&format!("rm -r data-{port}/pg_tblspc/* data-{port}/onecopy_tablespaces"));
    ok(&mut site.command(&format!("touch data-{port}/standby.signal")));
    let standby = Instance::start(site, port);
    ok(&mut site.psql(port, "postgres", "SELECT pg_promote()"));
    standby.end(Signal::INT);
}

fn unload_extension(site: &Site, port: u16) {
    let settings = site.path(&format!("data-{port}/postgresql.auto.conf"));
    let without = fs::read_to_string(&settings).unwrap().replace("shared_preload", "#");
    fs::write(settings, without).unwrap();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn tools_that_copy_files_are_refused_and_their_alternatives_work() {
    let site = Site::new("2GiB");
    let postgres = site.set_up("");
    site.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n");
    let sql = |statement| site.psql(FIRST, "postgres", statement);

    fails(&mut sql("SELECT pg_backup_start('x')"), &["would lack the pages", "pg_basebackup"]);
    for copy in ["TEMPLATE db", "TABLESPACE volume"] {
        let statement = format!("CREATE DATABASE copy {copy} STRATEGY file_copy");
        fails(&mut site.psql(FIRST, "postgres", &statement), &["cannot copy files", "WAL_LOG"]);
    }
    fails(&mut sql("ALTER DATABASE db SET TABLESPACE pg_default"), &["cannot move", "TEMPLATE"]);
    fails(&mut sql("ALTER DATABASE template1 SET TABLESPACE volume"), &["cannot move"]);

    ok(&mut sql("CREATE DATABASE moved TEMPLATE db TABLESPACE pg_default; CREATE DATABASE dumped"));
    ok(&mut site.command("pg_dump --format=custom --file=dump db"));
    ok(&mut site.command("pg_restore --dbname=dumped dump"));
    for database in ["moved", "dumped"] {
        assert_eq!(ok(&mut site.psql(FIRST, database, "SELECT sum(n) FROM t")), "500500");
    }
    postgres.end(Signal::INT);

    let data = format!("data-{FIRST}");
    fails(&mut site.command(&format!("pg_checksums {data}")), &["onecopy volume", "pg_amcheck"]);
    promote_a_copy(&site, FIRST + 1);
    Instance::start(&site, FIRST).end(Signal::INT);
    let rewind = format!("pg_rewind --target-pgdata={data} --source-pgdata=data-{}", FIRST + 1);
    fails(&mut site.command(&rewind), &["cannot rewind", "pg_basebackup"]);

    ok(&mut site.command("initdb --data-checksums --no-sync -U postgres new"));
    let bin = site.path("install/bin");
    let upgrade = format!("pg_upgrade -U postgres -b {} -d {data} -D new", bin.display());
    fails(&mut site.command(&upgrade), &["Failure"]);
    ok(&mut site.command("grep -r pg_upgrade.would.miss.the.pages new/pg_upgrade_output.d"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn mistakes_in_the_set_up_are_named() {
    let site = Site::new("1GiB");
    site.initdb(FIRST, "");
    site.cluster.onecopy("volume create used --size 1GiB").ok();
    site.cluster.onecopy("write used 0").stdin(&pattern(0, 0)).ok();
    for (setting, cause) in [
        ("onecopy.cluster=", "set onecopy.cluster"),
        ("onecopy.cluster=nowhere.toml", "nowhere.toml"),
        ("onecopy.volume=", "set onecopy.volume"),
        ("onecopy.volume=missing", "no volume \"missing\""),
        ("onecopy.volume=used", "holds other data"),
    ] {
        fails(site.postgres(FIRST).args(["-c", setting]), &[cause]);
    }
    assert_eq!(site.cluster.onecopy("read used 0").bytes(), pattern(0, 0));
    site.cluster.onecopy("volume delete used --yes").ok();
    site.cluster.onecopy("volume create used --size 1GiB").ok();
    site.cluster.onecopy("write used 70000").stdin(&pattern(0, 0)).ok();
    fails(site.postgres(FIRST).args(["-c", "onecopy.volume=used"]), &["holds other data"]);
    assert_eq!(site.cluster.onecopy("read used 70000").bytes(), pattern(0, 0));
    Instance::start(&site, FIRST).end(Signal::INT);
}

/// A moved marker no longer gets this far: see `homes`. A relation's file still can.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_file_that_was_copied_to_the_other_kind_of_tablespace_gives_an_error_and_no_rows() {
    let site = Site::new("1GiB");
    site.initdb(FIRST, "autovacuum = off");
    let postgres = Instance::start(&site, FIRST);
    let sql = |statements: &str| site.psql(FIRST, "postgres", statements);
    let file_of = |table: &str| {
        let path = ok(&mut sql(&format!("SELECT pg_relation_filepath('{table}')")));
        format!("data-{FIRST}/{path}")
    };
    for name in ["files", "tablespace"] {
        site.sh(&format!("mkdir -p {name}"));
        ok(&mut sql(&format!(
            "CREATE TABLESPACE \"{name}\" LOCATION '{}';
             CREATE TABLE in_{name} TABLESPACE \"{name}\" AS SELECT 1 AS n;
             CREATE TABLE into_{name} (n int) TABLESPACE \"{name}\"",
            site.path(name).display()
        )));
    }
    let copies = [("in_tablespace", "into_files"), ("in_files", "into_tablespace")]
        .map(|(from, to)| format!("cp {} {}", file_of(from), file_of(to)));
    postgres.end(Signal::INT);

    site.sh(&copies.join(" && "));
    let _postgres = Instance::start(&site, FIRST);
    fails(&mut sql("TABLE into_files"), &["invalid page"]);
    fails(&mut sql("TABLE into_tablespace"), &["no place on the volume", "SET TABLESPACE"]);
    assert_eq!(ok(&mut sql("TABLE in_files; TABLE in_tablespace")), "1\n1");
}

/// The instance that wrote the WAL has the tablespace in local files, and so allows these.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_copy_of_files_is_not_replayed_onto_the_volume() {
    const REPLAYER: u16 = FIRST + 1;
    for (place, copy) in [
        ("fast", "CREATE DATABASE b TEMPLATE a STRATEGY file_copy"),
        ("pg_default", "ALTER DATABASE a SET TABLESPACE fast"),
    ] {
        let site = Site::new("1GiB");
        site.initdb(FIRST, "wal_keep_size = 1GB");
        site.sh(&format!("mkdir files; cp -a data-{FIRST} data-{REPLAYER}"));
        unload_extension(&site, FIRST);
        let primary = Instance::start(&site, FIRST);
        let sql = |database, statements: &str| ok(&mut site.psql(FIRST, database, statements));
        let files = site.path("files").display().to_string();
        sql("postgres", &format!("CREATE DATABASE a; CREATE TABLESPACE fast LOCATION '{files}'"));
        sql("a", &format!("CREATE TABLE t TABLESPACE {place} AS SELECT 1"));
        sql("postgres", copy);
        primary.end(Signal::INT);

        // As on another host, the same path leads to a directory that is marked for the volume.
        site.sh("rm -r files; mv tablespace files");
        site.sh(&format!(
            "cd data-{REPLAYER}; cp -a ../data-{FIRST}/pg_wal .; touch recovery.signal"
        ));
        site.set(REPLAYER, "restore_command = false\nhot_standby = off");
        site.assert_refused(REPLAYER, &["cannot replay a copy of files", "recovery_target_lsn"]);
    }
}
