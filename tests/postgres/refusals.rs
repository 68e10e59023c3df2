//! What would miss the volume's pages, or cannot work, is refused with the way that works.

use onecopy_client::{BLOCK_SIZE, Placement};
use rustix::process::Signal;
use serde_json::json;

use crate::common::pattern;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, fails, ok};

#[test]
#[ignore = "needs PostgreSQL"]
fn tools_that_copy_files_are_refused_and_their_alternatives_work() {
    let site = Site::new("4GiB");
    let postgres = site.set_up("wal_keep_size = 1GB");
    site.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n");
    let sql = |statement| site.psql(FIRST, "postgres", statement);

    fails(&mut sql("SELECT pg_backup_start('x')"), &["would lack the pages", "pg_basebackup"]);
    // A stock pg_rewind reads these.
    for path in ["'global/pg_control'", "pg_relation_filepath('t')", "'./global/1262'"] {
        let read = format!("SELECT pg_read_binary_file({path})");
        fails(&mut site.psql(FIRST, "db", &read), &["would lack the pages", "pg_basebackup"]);
    }

    ok(&mut sql("CREATE DATABASE moved TEMPLATE db TABLESPACE pg_default; CREATE DATABASE dumped"));
    ok(&mut site.command("pg_dump --format=custom --file=dump db"));
    ok(&mut site.command("pg_restore --dbname=dumped dump"));
    for database in ["moved", "dumped"] {
        assert_eq!(ok(&mut site.psql(FIRST, database, "SELECT sum(n) FROM t")), "500500");
    }
    site.sh(&format!("pg_basebackup --checkpoint=fast --no-sync -R -D data-{}", FIRST + 1));
    postgres.end(Signal::INT);

    let data = format!("data-{FIRST}");
    fails(&mut site.command(&format!("pg_checksums {data}")), &["onecopy volume", "pg_amcheck"]);
    fails(&mut site.command(&format!("pg_resetwal {data}")), &["onecopy volume"]);
    site.set(FIRST + 1, "shared_preload_libraries = ''\nallow_in_place_tablespaces = on");
    let standby = Instance::start(&site, FIRST + 1);
    ok(&mut site.psql(FIRST + 1, "postgres", "SELECT pg_promote()"));
    standby.end(Signal::INT);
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
    let site = Site::new("4GiB");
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
    let minimal = ["-c", "wal_level=minimal", "-c", "max_wal_senders=0"];
    fails(site.postgres(FIRST).args(minimal), &["set wal_level"]);
    assert_eq!(site.cluster.onecopy("read used 0").bytes(), pattern(0, 0));
    site.cluster.onecopy("volume delete used --yes").ok();
    site.cluster.onecopy("volume create used --size 1GiB").ok();
    site.cluster.onecopy("write used 70000").stdin(&pattern(0, 0)).ok();
    fails(site.postgres(FIRST).args(["-c", "onecopy.volume=used"]), &["holds other data"]);
    assert_eq!(site.cluster.onecopy("read used 70000").bytes(), pattern(0, 0));
    Instance::start(&site, FIRST).end(Signal::INT);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_imported_volume_of_an_earlier_release_is_not_refused_after_a_failed_start() {
    let site = Site::new("32MiB");
    site.initdb(FIRST, "");
    // An import keeps the stamp, but neither the volume's id nor its blocks' versions.
    let label = format!("{:BLOCK_SIZE$}", "onecopy for PostgreSQL, format 1, stamp last");
    let version = site.attach().write(1, label.as_bytes(), Placement::Uncached).unwrap().version;
    let fill_table =
        |byte| site.attach().write(0, &[byte; BLOCK_SIZE], Placement::Uncached).unwrap();
    fill_table(0xff);
    site.detach();
    let stamp = json!({
        "stamps": ["last"], "witness": [3, version], "volume": [site.cluster.file().id, 999],
        "blocks": 0, "tablespaces": {},
    });
    site.sh(&format!("echo '{stamp}' >data-{FIRST}/onecopy_stamp"));
    // One start fails as soon as it has attached, and one during the copy.
    site.assert_refused(FIRST, &["its table of extents is damaged"]);
    fill_table(0);
    site.assert_refused(FIRST, &["the volume is full"]);
    site.cluster.onecopy("volume resize pg --size 4GiB").ok();
    let _postgres = Instance::start(&site, FIRST);
}
