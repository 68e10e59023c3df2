//! The recipes of docs/staging.md for a copy of a running instance, and a rollback.

use rustix::process::Signal;

use crate::instance::{AGENT, FIRST, Instance};
use crate::rebuilds::{QUIET, ROWS, SUM};
use crate::site::{Site, fails, ok};

const SECOND: u16 = FIRST + 1;
const IDENTIFIER: &str = "SELECT system_identifier FROM pg_control_system()";
const ARCHIVE: &str = "archive_mode = on\narchive_command = 'cp %p ../archive/%f'";

/// A running instance that archives and has a slot, with the snapshot `pg@now` of a table and of
/// an open transaction.
fn original() -> (Site, Instance) {
    let site = Site::new("4GiB");
    site.sh("mkdir archive");
    let postgres = site.set_up(&format!("{QUIET}\n{ARCHIVE}\nmax_prepared_transactions = 1"));
    site.sql("SELECT pg_create_physical_replication_slot('reports', true)");
    site.sql(&format!(
        "CREATE TABLE t AS {ROWS}; BEGIN; INSERT INTO t VALUES (7); PREPARE TRANSACTION 'p'"
    ));
    site.cluster.onecopy("snapshot create pg@now").ok();
    site.sql("COMMIT PREPARED 'p'; INSERT INTO t VALUES (1)");
    (site, postgres)
}

fn import(site: &Site) {
    let image = site.cluster.dir().join("image");
    site.cluster.onecopy("volume export pg@now").arg(&image).ok();
    site.cluster.onecopy("volume import restored").arg(&image).ok();
}

fn start_copy(site: &Site, options: &str) -> Instance {
    site.rebuild(SECOND, &format!("restored {options}"));
    Instance::start(site, SECOND)
}

fn ask_copy(site: &Site, statements: &str) -> String {
    ok(&mut site.psql(SECOND, "db", statements))
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_clone_becomes_a_separate_instance_with_a_new_identity() {
    let (site, _original) = original();
    site.cluster.onecopy("volume clone pg@now restored").ok();
    let copy = start_copy(&site, "");
    let identifier = ask_copy(&site, IDENTIFIER);
    assert_ne!(identifier, site.sql(IDENTIFIER));
    let state =
        "SELECT sum(n) FROM t; SHOW archive_mode; SELECT count(*) FROM pg_replication_slots";
    assert_eq!(ask_copy(&site, state), format!("{SUM}\noff\n0"));
    ask_copy(&site, "COMMIT PREPARED 'p'; INSERT INTO t VALUES (2); SELECT pg_switch_wal()");

    // From now on it is an instance like any other.
    copy.end(Signal::KILL);
    let again =
        format!("{AGENT} rebuild --cluster cluster.toml --volume restored --separate other");
    fails(&mut site.command(&again), &["no fresh copy"]);
    let _copy = start_copy(&site, "");
    assert_eq!(ask_copy(&site, state), "50005009\noff\n0");
    assert_eq!(ask_copy(&site, IDENTIFIER), identifier);
    assert_eq!(site.sh(&format!("pg_amcheck -p {SECOND} --install-missing db")), "");
    assert_eq!(site.sql("SELECT sum(n) FROM t"), "50005008");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_separate_instance_drops_its_subscription_and_leaves_the_originals_slot() {
    const PUBLISHER: u16 = FIRST + 2;
    let site = Site::new("4GiB");
    site.initdb(PUBLISHER, "shared_preload_libraries = ''\nwal_level = logical");
    site.initdb(FIRST, "");
    let [_publisher, original] = [PUBLISHER, FIRST].map(|port| Instance::start(&site, port));
    let publish = |statements: &str| ok(&mut site.psql(PUBLISHER, "postgres", statements));
    publish("CREATE PUBLICATION feed");
    site.sh("createdb db");
    site.sql(&format!(
        "CREATE SUBSCRIPTION feed CONNECTION 'port={PUBLISHER} dbname=postgres' PUBLICATION feed"
    ));
    site.cluster.onecopy("snapshot create pg@now").ok();
    // A slot that is in use would be dropped only at the original's next stop.
    original.end(Signal::INT);
    site.cluster.onecopy("volume clone pg@now restored").ok();
    let _copy = start_copy(&site, "--separate");
    ask_copy(&site, "DROP SUBSCRIPTION feed");
    assert_eq!(publish("SELECT slot_name FROM pg_replication_slots"), "feed");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_clone_becomes_a_standby_of_the_original() {
    let (site, _original) = original();
    site.cluster.onecopy("volume clone pg@now restored").ok();
    let _standby = start_copy(&site, &format!("--standby-of port={FIRST} --slot reports"));
    site.await_standby(SECOND, FIRST);
    let state = "SELECT sum(n) FROM t; SELECT count(*) FROM pg_replication_slots";
    assert_eq!(ask_copy(&site, state), "50005008\n0");
    assert_eq!(site.sql("SELECT active FROM pg_replication_slots"), "t");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_import_beside_its_original_does_not_archive_unless_it_is_to_replace_that() {
    let (site, _original) = original();
    import(&site);
    site.rebuild(SECOND, "restored --as-original");
    assert_eq!(site.sh(&format!("postgres -D data-{SECOND} -C archive_mode")), "on");
    let _copy = start_copy(&site, "");
    assert_eq!(ask_copy(&site, "SELECT sum(n) FROM t; SHOW archive_mode"), format!("{SUM}\noff"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn after_a_rollback_the_old_directory_is_refused_as_its_wal_would_bring_all_back() {
    let (site, original) = original();
    original.end(Signal::QUIT);
    site.detach();
    site.cluster.onecopy("snapshot rollback pg@now --yes").ok();
    site.assert_refused(FIRST, &["was rolled back", "rebuild"]);
    site.rebuild(FIRST, "pg");
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql("SELECT sum(n) FROM t; SHOW archive_mode"), format!("{SUM}\non"));
}
