//! The recipes of docs/postgresql-backups.md, with a PostgreSQL that has no patch at the other end.

use std::process::{Child, Stdio};

use onecopy_launch::spawn_tied;
use rustix::process::Signal;

use crate::common::eventually;
use crate::faults::{ACCOUNTS_UNLIKE_THEIR_HISTORY, BALANCES};
use crate::instance::{FIRST, Instance};
use crate::site::{BUILD, Site, ok, run};

const SECOND: u16 = FIRST + 1;
pub const BACKUP: &str = "pg_basebackup --checkpoint=fast --no-sync";
/// Each round cuts a table short in three ways, and gives its extents to another.
const CHURN: &str =
    "INSERT INTO cut SELECT n, repeat('x', 1000) FROM generate_series(1, 3000) AS n;
    CREATE TABLE dropped AS TABLE cut; INSERT INTO emptied TABLE cut;
    DELETE FROM cut WHERE n > 0; VACUUM cut; TRUNCATE emptied; DROP TABLE dropped;";

impl Site {
    /// Starts a backup, or any other directory, on the PostgreSQL that has no patch.
    pub fn start_stock(&self, port: u16) -> Instance {
        self.copy(&BUILD.join("stock-postgres"), "install/bin/stock-postgres");
        self.set(port, "shared_preload_libraries = ''\nallow_in_place_tablespaces = on");
        let postgres = self.command(&format!("stock-postgres -D data-{port} -p {port}"));
        Instance::spawn(self, port, postgres)
            .unwrap_or_else(|| panic!("{}", self.sh(&format!("cat log-{port}"))))
    }

    #[track_caller]
    fn ask(&self, port: u16, statements: &str) -> String {
        ok(&mut self.psql(port, "db", statements))
    }

    fn in_background(&self, line: &str) -> Child {
        let mut command = self.command(line);
        command.stdout(Stdio::null());
        spawn_tied(command).unwrap()
    }

    /// The table comes first, and has 35 MB. A backup that gets too far unseen is begun again.
    fn backup_frozen_in_the_table(&self, data: &str) -> Child {
        let progress = "SELECT coalesce(max(backup_streamed), 0) FROM pg_stat_progress_basebackup";
        let sent = || self.sql(progress).parse::<u64>().unwrap();
        for _ in 0..20 {
            let mut backup = self.in_background(&format!("{BACKUP} -D {data} -r 16M"));
            eventually("the backup has reached the table", || {
                sent() > 100_000 || self.path(data).join("backup_manifest").exists()
            });
            crate::common::process::send_signal(&backup, Signal::STOP);
            if (100_000..20_000_000).contains(&sent()) {
                return backup;
            }
            crate::common::process::send_signal(&backup, Signal::CONT);
            assert!(backup.wait().unwrap().success());
            self.sh(&format!("rm -r {data}"));
        }
        panic!("no backup was caught in the table");
    }

    /// Waits for the standby, which must then have pgbench's tables as the primary has them.
    #[track_caller]
    fn assert_follows(&self, standby: u16, primary: u16) {
        let end = self.ask(primary, "SELECT pg_current_wal_flush_lsn()");
        let has_all = format!("SELECT pg_last_wal_replay_lsn() >= '{end}'");
        eventually("the standby has caught up", || self.ask(standby, &has_all) == "t");
        assert_eq!(self.ask(standby, BALANCES), self.ask(primary, BALANCES));
    }

    #[track_caller]
    fn assert_is_whole(&self, port: u16) {
        assert_eq!(self.ask(port, ACCOUNTS_UNLIKE_THEIR_HISTORY), "0");
        let amcheck = format!("pg_amcheck -p {port} --install-missing --heapallindexed db");
        assert_eq!(self.sh(&amcheck), "");
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn full_and_incremental_backups_under_load_make_a_standby_that_can_be_promoted() {
    let site = Site::new("4GiB");
    let _postgres = site.set_up("shared_buffers = 4MB\nsummarize_wal = on");
    site.sh("pgbench --initialize --quiet db");
    site.sql("CREATE TABLE cut (n int, filler text); CREATE TABLE emptied (LIKE cut)");
    site.sql("INSERT INTO cut VALUES (0, 'stays')");
    std::fs::write(site.path("churn"), CHURN).unwrap();
    let loads = ["-c 4", "-f churn"]
        .map(|what| site.in_background(&format!("pgbench -n -T 3600 {what} db")));

    site.sh(&format!("{BACKUP} -D full; pg_verifybackup full"));
    site.sh(&format!(
        "{BACKUP} -D later -R -i full/backup_manifest
        pg_verifybackup later
        test -n \"$(find later/pg_tblspc -name 'INCREMENTAL.*' -size +8k)\"
        pg_combinebackup -N full later -o data-{SECOND}
        pg_verifybackup data-{SECOND}"
    ));
    let _standby = site.start_stock(SECOND);
    for mut load in loads {
        assert!(load.try_wait().unwrap().is_none(), "the load has failed");
        load.kill().and_then(|()| load.wait()).unwrap();
    }
    let loading = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'";
    eventually("the load has ended", || site.sql(loading) == "0");
    site.assert_follows(SECOND, FIRST);

    site.sh(&format!("pg_ctl -D data-{SECOND} promote; pgbench -n -p {SECOND} -t 20 db"));
    let rows = "SELECT count(*), min(filler) FROM cut; SELECT count(*) FROM emptied";
    assert_eq!(site.ask(SECOND, rows), site.sql(rows));
    site.assert_is_whole(SECOND);
}

/// The backup crawls through the one large table, which loses its pages meanwhile.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_backup_outlasts_the_table_that_it_is_reading() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, "autovacuum = off");
    let _postgres = Instance::start(&site, FIRST);
    site.sh("createdb db; psql -c \"CREATE TABLESPACE volume LOCATION '$PWD/tablespace'\" db");
    site.sql("CREATE TABLE t (n int, filler text) TABLESPACE volume");
    for (change, check, expected) in [
        ("DELETE FROM t WHERE n > 5; VACUUM t", "SELECT count(*) FROM t", "5"),
        ("DROP TABLE t", "SELECT to_regclass('t')", ""),
    ] {
        site.sql("INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 30000) AS n");
        let data = format!("data-{SECOND}");
        let mut backup = site.backup_frozen_in_the_table(&data);
        site.sql(change);
        crate::common::process::send_signal(&backup, Signal::CONT);
        assert!(backup.wait().unwrap().success());

        site.sh(&format!("pg_verifybackup {data}"));
        let restored = site.start_stock(SECOND);
        assert_eq!(site.ask(SECOND, check), expected);
        restored.end(Signal::QUIT);
        site.sh(&format!("rm -r {data}"));
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_backup_and_the_archive_recover_to_a_point_in_time() {
    let site = Site::new("4GiB");
    site.sh("mkdir archive");
    let _postgres = site.set_up("archive_mode = on\narchive_command = 'cp %p ../archive/%f'");
    site.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n");
    site.sh(&format!("{BACKUP} -D data-{SECOND}"));
    let moment = site.sql("UPDATE t SET n = 1; SELECT clock_timestamp()");
    let last = site.sql("DROP TABLE t; SELECT pg_walfile_name(pg_switch_wal())");
    let is_archived = format!("SELECT last_archived_wal >= '{last}' FROM pg_stat_archiver");
    eventually("the WAL is archived", || site.sql(&is_archived) == "t");

    // With the settings that it came with, it names the original's volume.
    site.assert_refused(SECOND, &["volume \"pg\""]);
    site.set(SECOND, "archive_mode = off\nrestore_command = 'cp ../archive/%f %p'");
    site.set(
        SECOND,
        &format!("recovery_target_time = '{moment}'\nrecovery_target_action = promote"),
    );
    site.sh(&format!("touch data-{SECOND}/recovery.signal"));
    let _restored = site.start_stock(SECOND);
    eventually("recovery has ended", || {
        run(&mut site.psql(SECOND, "db", "SELECT pg_is_in_recovery()")) == Ok("f".into())
    });
    assert_eq!(site.ask(SECOND, "SELECT sum(n) FROM t"), "1000");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_stock_instance_moves_to_a_volume_and_gets_a_standby_on_another() {
    let site = Site::new("4GiB");
    site.cluster.onecopy("volume create restored --size 4GiB").ok();
    let move_to = "ONECOPY_CLUSTER=cluster.toml onecopy-postgres-agent move --volume";
    site.sh(&format!("initdb --data-checksums --no-sync -U postgres data-{FIRST}"));
    site.set(FIRST, "listen_addresses = ''\nunix_socket_directories = '..'\nshared_buffers = 4MB");
    let stock = site.start_stock(FIRST);
    site.sh("createdb db; pgbench --initialize --quiet db; pgbench -n -t 100 db");
    stock.end(Signal::INT);
    site.sh(&format!("{move_to} pg data-{FIRST}"));
    let primary = Instance::start(&site, FIRST);

    site.sh(&format!("{BACKUP} -D data-{SECOND} -R; {move_to} restored data-{SECOND}"));
    let mut standby = Instance::start(&site, SECOND);
    site.sh("pgbench -n -c 4 -t 100 db");
    standby.crash(&site, "onecopy-postgres-agent");
    site.sh("pgbench -n -c 4 -t 100 db");
    site.assert_follows(SECOND, FIRST);

    primary.end(Signal::QUIT);
    site.sh(&format!("pg_ctl -D data-{SECOND} promote; pgbench -n -p {SECOND} -t 100 db"));
    assert_eq!(site.ask(SECOND, "SELECT count(*) FROM pgbench_history"), "1000");
    site.assert_is_whole(SECOND);
    site.assert_audit_is_clean();
}
