//! No instance that has gone back begins a timeline that another has used in its cluster, though no archive tells.

use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{AGENT, FIRST, Instance};
use crate::site::{Site, ok};

const SECOND: u16 = FIRST + 1;
const TIMELINE: &str = "SELECT ltrim(left(pg_walfile_name(pg_current_wal_lsn()), 8), '0')";

/// A primary with the snapshot `pg@before`.
fn primary() -> (Site, Instance) {
    let site = Site::new("4GiB");
    site.initdb(FIRST, "wal_keep_size = 1GB\nwal_retrieve_retry_interval = 100ms");
    let postgres = Instance::start(&site, FIRST);
    site.sh("createdb db");
    site.cluster.onecopy("snapshot create pg@before").ok();
    (site, postgres)
}

fn standby(site: &Site, is_on_volume: bool) -> Instance {
    site.sh(&format!("pg_basebackup -cfast -N -R -D data-{SECOND}"));
    if is_on_volume {
        site.cluster.onecopy("volume create used --size 4GiB").ok();
        site.set(SECOND, "onecopy.volume = used");
    } else {
        site.set(SECOND, "shared_preload_libraries = ''");
    }
    Instance::start(site, SECOND)
}

/// The standby would otherwise fetch a rollback's history.
fn leave_primary(site: &Site) {
    ok(&mut site.psql(
        SECOND,
        "db",
        "ALTER SYSTEM RESET primary_conninfo; SELECT pg_reload_conf()",
    ));
    let receivers = "SELECT count(*) FROM pg_stat_replication";
    eventually("it has stopped following", || site.sql(receivers) == "0");
}

fn promote(site: &Site) -> String {
    assert_eq!(ok(&mut site.psql(SECOND, "db", "SELECT pg_promote()")), "t");
    ok(&mut site.psql(SECOND, "db", TIMELINE))
}

fn roll_back(site: &Site, postgres: Instance) -> Instance {
    postgres.end(Signal::QUIT);
    site.detach();
    site.cluster.onecopy("snapshot rollback pg@before --yes").ok();
    site.rebuild(FIRST, "pg");
    Instance::start(site, FIRST)
}

#[test]
#[ignore = "needs PostgreSQL"]
fn each_import_of_one_backup_has_its_own_though_all_earlier_volumes_are_deleted() {
    let (site, postgres) = primary();
    let image = site.cluster.dir().join("image");
    site.cluster.onecopy("volume export pg@before").arg(&image).ok();
    let mut postgres = roll_back(&site, postgres);
    assert_eq!(site.sql(TIMELINE), "2");
    site.cluster.onecopy("snapshot delete pg@before --yes").ok();
    for timeline in ["3", "4"] {
        postgres.end(Signal::QUIT);
        site.detach();
        site.cluster.onecopy("volume delete pg --yes").ok();
        site.cluster.onecopy("volume import pg").arg(&image).ok();
        site.rebuild(FIRST, "pg --as-original");
        postgres = Instance::start(&site, FIRST);
        assert_eq!(site.sql(TIMELINE), timeline);
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_rollback_passes_that_of_a_failover_and_a_separate_copy_uses_none_up() {
    let (site, postgres) = primary();
    let standby = standby(&site, true);
    assert_eq!(promote(&site), "2");
    standby.end(Signal::QUIT);
    site.cluster.onecopy("volume clone pg@before restored").ok();
    site.sh(&format!("{AGENT} rebuild --cluster cluster.toml --volume restored copy --separate"));
    let _postgres = roll_back(&site, postgres);
    assert_eq!(site.sql(TIMELINE), "3");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_rollback_passes_one_that_the_instance_has_only_followed() {
    let (site, postgres) = primary();
    let _standby = standby(&site, false);
    // A clean stop sends its last checkpoint only to a standby that has connected.
    let streaming = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'";
    eventually("the standby streams", || site.sql(streaming) == "1");
    postgres.end(Signal::INT);
    assert_eq!(promote(&site), "2");
    ok(&mut site.psql(SECOND, "db", "CHECKPOINT"));
    site.sh(&format!("touch data-{FIRST}/standby.signal"));
    site.set(FIRST, &format!("primary_conninfo = 'port={SECOND}'"));
    let postgres = Instance::start(&site, FIRST);
    let followed = "CHECKPOINT; SELECT timeline_id FROM pg_control_checkpoint()";
    eventually("it has followed", || site.sql(followed) == "2");
    let _postgres = roll_back(&site, postgres);
    assert_eq!(site.sql(TIMELINE), "3");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_standby_that_has_not_gone_back_passes_no_number_and_its_own_standby_follows() {
    const THIRD: u16 = FIRST + 2;
    let (site, postgres) = primary();
    site.sql("CREATE TABLE undone ()");
    let _standby = standby(&site, true);
    site.sh(&format!("pg_basebackup -p {SECOND} -cfast -N -R -D data-{THIRD}"));
    site.set(THIRD, "shared_preload_libraries = ''");
    let _follower = Instance::start(&site, THIRD);
    leave_primary(&site);
    let _postgres = roll_back(&site, postgres);
    assert_eq!(site.sql(TIMELINE), "2");

    // pg_receivewal would fetch no history for a number that is passed.
    assert_eq!(promote(&site), "2");
    ok(&mut site.psql(SECOND, "db", "INSERT INTO undone DEFAULT VALUES"));
    let rows = || ok(&mut site.psql(THIRD, "db", "SELECT count(*) FROM undone"));
    eventually("its standby has the row", || rows() == "1");
}

/// Known issue 4106.
#[test]
#[ignore = "needs PostgreSQL"]
#[should_panic = "both have begun timeline 2"]
fn a_standby_of_the_undone_history_takes_another_number_than_the_rollback() {
    let (site, postgres) = primary();
    let _standby = standby(&site, true);
    leave_primary(&site);
    let _postgres = roll_back(&site, postgres);
    let timeline = site.sql(TIMELINE);
    assert_ne!(promote(&site), timeline, "both have begun timeline {timeline}");
}
