//! A copy of an instance, or of its volume, is used only on purpose, and only if it is current.

use std::fs;

use onecopy_launch::freeze;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, fails, ok};

const COPY: u16 = FIRST + 1;
const STRANGER: u16 = FIRST + 2;
const OLDER: &str = "one of the two is an older copy";

/// Copies a running instance as a snapshot would. Its agent is left frozen.
fn snapshot(site: &Site, postgres: &Instance, name: &str) -> Pid {
    let agent = postgres.child("onecopy-postgres-agent");
    freeze(&[agent]).unwrap();
    site.sh(&format!("cp -a data-{FIRST} {name}; rm {name}/postmaster.pid"));
    agent
}

/// Exchanges what two directories hold.
fn swap(site: &Site, one: &str, other: &str) {
    site.sh(&format!("mkdir x; mv {one}/* x; mv {other}/* {one}; mv x/* {other}; rmdir x"));
}

/// Waits until the volume has had a stamp that the directory did not list at the call.
fn await_new_stamp(site: &Site) {
    let stamp = || fs::read(site.path(&format!("data-{FIRST}/onecopy_stamp"))).unwrap();
    for _ in 0..2 {
        let before = stamp();
        eventually("the stamp changes", || stamp() != before);
    }
}

/// Waits until the servers take a frozen agent for gone, so that anyone could attach.
fn await_silence() {
    std::thread::sleep(onecopy_protocol::timing::LEASE * 3);
}

fn export(site: &Site, image: &str) {
    eventually("it is detached", || {
        site.cluster.onecopy("volume detach pg").output().status.success()
    });
    site.cluster.onecopy("volume export pg").arg(site.cluster.dir().join(image)).ok();
}

fn import(site: &Site, image: &str, volume: &str) {
    let image = site.cluster.dir().join(image);
    site.cluster.onecopy(&format!("volume import {volume}")).arg(image).ok();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_stranger_is_refused_and_the_frozen_instance_goes_on() {
    let site = Site::new("1GiB");
    let mut production = site.set_up("autovacuum = off");
    site.sql("CREATE TABLE t AS SELECT 1 AS n");
    site.initdb(STRANGER, "");
    site.initdb(STRANGER + 1, "onecopy.volume = used");
    site.cluster.onecopy("volume create used --size 1GiB").ok();
    Instance::start(&site, STRANGER + 1).end(Signal::INT);
    site.set(STRANGER + 1, "onecopy.volume = pg");

    let agent = production.child("onecopy-postgres-agent");
    freeze(&[agent]).unwrap();
    await_silence();
    site.assert_refused(STRANGER, &["belongs to another data directory"]);
    site.assert_refused(STRANGER + 1, &["has used another volume"]);
    site.adopt(STRANGER + 1);
    site.assert_refused(STRANGER + 1, &["does not go with this data directory"]);
    kill_process(agent, Signal::CONT).unwrap();
    assert_eq!(site.sql("UPDATE t SET n = 2; CHECKPOINT; TABLE t"), "2");
    assert!(!production.has_ended() && !production.log().contains("reinitializing"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_copy_of_a_running_instance_is_refused_and_the_frozen_instance_goes_on() {
    let site = Site::new("1GiB");
    let mut production = site.set_up("autovacuum = off");
    site.sql("CREATE TABLE t AS SELECT 1 AS n");
    let agent = snapshot(&site, &production, &format!("data-{COPY}"));
    await_silence();
    site.assert_refused(COPY, &["is a copy", "onecopy-postgres-agent adopt"]);
    kill_process(agent, Signal::CONT).unwrap();
    assert_eq!(site.sql("UPDATE t SET n = 2; TABLE t"), "2");

    // Now it is like a cloned machine that nothing tells from the original, but for its age.
    site.adopt(COPY);
    await_new_stamp(&site);
    freeze(&[agent]).unwrap();
    await_silence();
    site.assert_refused(COPY, &[OLDER]);
    kill_process(agent, Signal::CONT).unwrap();
    assert_eq!(site.sql("UPDATE t SET n = 3; CHECKPOINT; TABLE t"), "3");
    assert!(!production.has_ended() && !production.log().contains("reinitializing"));
    let adopt = format!("onecopy-postgres-agent adopt data-{FIRST}");
    fails(&mut site.command(&adopt), &["another instance is running"]);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_copy_of_a_stopped_instance_starts_once_it_is_adopted_and_then_the_original_does_not() {
    let site = Site::new("1GiB");
    let postgres = site.set_up("");
    site.sql("CREATE TABLE t AS SELECT 1 AS n");
    postgres.end(Signal::INT);
    site.sh(&format!("cp -a data-{FIRST} data-{COPY}"));
    site.assert_refused(COPY, &["is a copy", "it last ran at"]);
    // As on another host with the same paths.
    site.sh(&format!("mv data-{FIRST} original; cp -a original data-{FIRST}"));
    site.assert_refused(FIRST, &["is a copy", "another directory of this name"]);
    site.sh(&format!("rm -r data-{FIRST}; mv original data-{FIRST}"));

    site.adopt(COPY);
    let moved = Instance::start(&site, COPY);
    assert_eq!(ok(&mut site.psql(COPY, "db", "TABLE t")), "1");
    moved.end(Signal::INT);
    site.assert_refused(FIRST, &[OLDER]);
    let _moved = Instance::start(&site, COPY);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_directory_that_was_set_back_in_place_is_refused() {
    let site = Site::new("1GiB");
    let postgres = site.set_up("autovacuum = off");
    site.sql("CREATE TABLE t AS SELECT 1 AS n; CHECKPOINT");
    site.sh("cp -a tablespace older-tablespace");
    site.sql("INSERT INTO t SELECT generate_series(2, 10000); CHECKPOINT");
    kill_process(snapshot(&site, &postgres, "older-data"), Signal::CONT).unwrap();
    site.sql("INSERT INTO t VALUES (0)");
    await_new_stamp(&site);
    postgres.end(Signal::QUIT);

    for (directory, older, cause) in [
        (&*format!("data-{FIRST}"), "older-data", OLDER),
        ("tablespace", "older-tablespace", "not from this data directory's last checkpoint"),
    ] {
        swap(&site, directory, older);
        site.assert_refused(FIRST, &[cause]);
        swap(&site, directory, older);
    }
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql("SELECT count(*) FROM t"), "10001");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_image_is_restored_with_the_directories_of_its_moment_and_with_no_others() {
    let site = Site::new("2GiB");
    site.initdb(FIRST, "autovacuum = off");
    let postgres = Instance::start(&site, FIRST);
    let sql = |statements: &str| ok(&mut site.psql(FIRST, "postgres", statements));
    sql(&format!("CREATE TABLESPACE volume LOCATION '{}'", site.path("tablespace").display()));
    // These take the first 512 extents, whose list is then all zeros and missing from the image.
    let make = (0..520).map(|n| format!("CREATE TABLE a{n} TABLESPACE volume AS SELECT 1;"));
    let names = Vec::from_iter((0..520).map(|n| format!("a{n}")));
    sql(&format!("{}CREATE TABLE t TABLESPACE volume AS SELECT 1 AS n", make.collect::<String>()));
    sql(&format!("DROP TABLE {}; CREATE EXTENSION onecopy", names.join(",")));
    eventually("their space is free", || site.stat("used_bytes") <= 1 << 20);
    postgres.end(Signal::INT);
    export(&site, "monday");
    site.sh(&format!("tar cSf monday.tar data-{FIRST} tablespace"));

    let postgres = Instance::start(&site, FIRST);
    sql("UPDATE t SET n = 2");
    postgres.end(Signal::QUIT);
    import(&site, "monday", "restored");
    site.set(FIRST, "onecopy.volume = restored");
    site.assert_refused(FIRST, &["has used another volume", "adopt"]);
    site.adopt(FIRST);
    site.assert_refused(FIRST, &[OLDER]);

    site.sh(&format!("rm -r data-{FIRST} tablespace; tar xf monday.tar"));
    site.adopt(FIRST);
    site.assert_refused(FIRST, &[OLDER]);
    site.set(FIRST, "onecopy.volume = restored");
    let mut postgres = Instance::start(&site, FIRST);
    assert_eq!(sql("TABLE t"), "1");
    postgres.crash(&site, "onecopy-postgres-agent");
    assert_eq!(sql("TABLE t"), "1");
}

/// Crashes just after `change`. The whole directory from just before must then be refused.
fn assert_outdates_the_directory(site: &Site, postgres: Instance, change: &str) {
    let directory = format!("data-{FIRST}");
    kill_process(snapshot(site, &postgres, "older"), Signal::CONT).unwrap();
    // The copy took long enough to be outdated by time alone, so it gets the latest stamp.
    await_new_stamp(site);
    site.sh(&format!("cp {directory}/onecopy_stamp older"));
    site.sql(change);
    postgres.end(Signal::QUIT);
    swap(site, &directory, "older");
    site.assert_refused(FIRST, &[OLDER]);
    swap(site, &directory, "older");
    site.sh("rm -r older");
}

/// Its WAL would end before the volume's pages, with no checkpoint and hardly any time between.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_directory_from_just_before_the_volume_changed_is_refused() {
    let site = Site::new("1GiB");
    let mut postgres = site.set_up("autovacuum = off\nshared_buffers = 1MB");
    site.sql("CREATE TABLE t AS SELECT generate_series(1, 30000) AS n; CREATE TABLE u AS SELECT 1");
    // The table outgrows the buffers, so the query reads pages that the update has written.
    for change in [
        "BEGIN; UPDATE t SET n = 0; SELECT sum(n) FROM t",
        "UPDATE t SET n = n + 1; SELECT sum(n) FROM t",
        "DROP TABLE u",
    ] {
        assert_outdates_the_directory(&site, postgres, change);
        postgres = Instance::start(&site, FIRST);
    }
    assert_eq!(site.sql("SELECT sum(n) FROM t"), "450045000");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_snapshot_from_before_a_commit_that_wrote_no_page_is_refused() {
    let site = Site::new("1GiB");
    let settings = "autovacuum = off\nbgwriter_lru_maxpages = 0\nmax_prepared_transactions = 1";
    let mut postgres = site.set_up(settings);
    site.sql("CREATE TABLE t AS SELECT 1 AS n; CHECKPOINT");
    for commit in [
        "INSERT INTO t VALUES (2)",
        "BEGIN; INSERT INTO t VALUES (3); PREPARE TRANSACTION 'it'",
        "COMMIT PREPARED 'it'",
    ] {
        assert_outdates_the_directory(&site, postgres, commit);
        postgres = Instance::start(&site, FIRST);
    }
    assert_eq!(site.sql("SELECT sum(n) FROM t"), "6");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_commit_is_not_acknowledged_while_the_stamp_cannot_change() {
    let site = Site::new("1GiB");
    let _postgres = site.set_up("autovacuum = off\nbgwriter_lru_maxpages = 0");
    site.sql("CREATE TABLE t AS SELECT 1 AS n; CHECKPOINT");
    let draft = site.path(&format!("data-{FIRST}/onecopy_stamp.new"));
    eventually("no draft is in the way", || fs::create_dir(&draft).is_ok());
    fails(&mut site.psql(FIRST, "db", "INSERT INTO t VALUES (2)"), &["connection"]);
}

/// Only the table's file has its size, so the copy would show it empty.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_tablespace_from_before_a_table_that_skipped_the_wal_is_refused() {
    let site = Site::new("1GiB");
    let postgres = site.set_up("autovacuum = off\nwal_level = minimal\nmax_wal_senders = 0");
    site.sql("CHECKPOINT");
    site.sh("cp -a tablespace older");
    site.sql("CREATE TABLE t AS SELECT generate_series(1, 200000)");
    postgres.end(Signal::QUIT);
    site.sh("mv tablespace newer; mv older tablespace");
    site.assert_refused(FIRST, &["not from this data directory's last checkpoint"]);
    site.sh("rm -r tablespace; mv newer tablespace");
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql("SELECT count(*) FROM t"), "200000");
}
