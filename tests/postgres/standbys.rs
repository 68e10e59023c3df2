//! A base backup goes onto a volume of its own, and recovers there.

use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, ok, run};

const SECOND: u16 = FIRST + 1;
const TABLE: &str = "CREATE TABLE t AS SELECT generate_series(1, 100000) AS n";

impl Site {
    /// Makes the second instance's directory from a backup of the first, for the volume `restored`.
    pub fn back_up_for_a_volume(&self, options: &str) {
        self.cluster.onecopy("volume create restored --size 8GiB").ok();
        self.sh(&format!("pg_basebackup --checkpoint=fast --no-sync -D data-{SECOND} {options}"));
        self.set(SECOND, "onecopy.volume = restored");
    }

    pub fn await_standby(&self, standby: u16, primary: u16) {
        let end = ok(&mut self.psql(primary, "db", "SELECT pg_current_wal_flush_lsn()"));
        let has_all = format!("SELECT pg_last_wal_replay_lsn() >= '{end}'");
        eventually("the standby has caught up", || {
            run(&mut self.psql(standby, "db", &has_all)).is_ok_and(|it| it == "t")
        });
    }
}

fn lose_second_host(site: &Site, second: Instance) -> Instance {
    second.end(Signal::KILL);
    site.rebuild(SECOND, "restored");
    Instance::start(site, SECOND)
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_standby_is_rebuilt_and_promoted_and_the_old_primary_follows_its_timeline() {
    let site = Site::new("8GiB");
    let primary = site.set_up("shared_buffers = 2MB\nwal_keep_size = 128MB");
    site.back_up_for_a_volume("-R");
    let standby = Instance::start(&site, SECOND);
    let sql = |port, database, statements: &str| ok(&mut site.psql(port, database, statements));
    site.sql(TABLE);
    sql(
        FIRST,
        "postgres",
        "CREATE DATABASE copied TEMPLATE db STRATEGY file_copy; CREATE DATABASE moved TEMPLATE db;
         CREATE TABLESPACE other LOCATION '/tmp'; ALTER DATABASE moved SET TABLESPACE other",
    );
    let standby = lose_second_host(&site, standby);
    site.sql("UPDATE t SET n = 1");
    site.await_standby(SECOND, FIRST);
    primary.end(Signal::INT);

    sql(SECOND, "db", "SELECT pg_promote(); UPDATE t SET n = 2");
    let _promoted = lose_second_host(&site, standby);
    assert_eq!(sql(SECOND, "db", "INSERT INTO t VALUES (1); SELECT sum(n) FROM t"), "200001");
    for database in ["copied", "moved"] {
        assert_eq!(sql(SECOND, database, "SELECT sum(n) FROM t"), "5000050000");
    }

    site.set(FIRST, &format!("primary_conninfo = 'port={SECOND}'"));
    site.sh(&format!("touch data-{FIRST}/standby.signal"));
    let follower = Instance::start(&site, FIRST);
    site.await_standby(FIRST, SECOND);
    // From here on it has only the WAL on its own volume.
    site.sql("ALTER SYSTEM SET primary_conninfo = ''");
    let _follower = site.lose_host(follower, Signal::KILL);
    assert_eq!(site.sql("SELECT pg_promote(); SELECT sum(n) FROM t"), "t\n200001");
    site.assert_amcheck_is_clean();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_recovery_to_a_point_in_time_outlasts_its_host_and_stays_at_that_point() {
    let site = Site::new("4GiB");
    site.sh("mkdir archive");
    let primary = site.set_up("archive_mode = on\narchive_command = 'cp %p ../archive/%f'");
    site.sql(TABLE);
    site.back_up_for_a_volume("--wal-method=none");
    site.sql("UPDATE t SET n = 1; SELECT pg_create_restore_point('good'); DROP TABLE t");
    primary.end(Signal::INT);

    site.set(SECOND, "restore_command = 'cp ../archive/%f %p'\nrecovery_target_name = good");
    site.sh(&format!("touch data-{SECOND}/recovery.signal"));
    let sql = |statements| run(&mut site.psql(SECOND, "db", statements));
    let await_target = || {
        let state = || sql("SELECT pg_get_wal_replay_pause_state()");
        eventually("it is at its target", || state() == Ok("paused".into()));
    };
    let restored = Instance::start(&site, SECOND);
    await_target();
    let restored = lose_second_host(&site, restored);
    await_target();
    sql("SELECT pg_wal_replay_resume()").unwrap();
    eventually("recovery has ended", || sql("INSERT INTO t VALUES (5)").is_ok());

    let _restored = lose_second_host(&site, restored);
    assert_eq!(sql("SELECT sum(n) FROM t; SELECT pg_is_in_recovery()").unwrap(), "100005\nf");
}
