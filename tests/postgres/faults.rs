//! pgbench, on data ten times shared_buffers, while things fail.

use std::process::{Child, Stdio};
use std::{env, thread};

use onecopy_launch::spawn_tied;
use rustix::process::Signal;

use crate::common::{eventually, server};
use crate::instance::{FIRST, Instance};
use crate::site::{Site, ok};

/// With little WAL there are many checkpoints, so recovery depends on what the volume has.
pub const SETTINGS: &str = "shared_buffers = 6MB\nmin_wal_size = 32MB\nmax_wal_size = 32MB";
const UNRULY: &[(&str, &str)] = &[("ONECOPY_UNRULY_NOTICES", "1")];
const CLIENTS: u64 = 8;
/// Transactions that must commit before the next thing happens.
const STEP: u64 = 1000;
pub const BALANCES: &str = "SELECT sum(abalance) FROM pgbench_accounts;
    SELECT sum(tbalance) FROM pgbench_tellers;
    SELECT sum(bbalance) FROM pgbench_branches;
    SELECT sum(delta) FROM pgbench_history";
pub const ACCOUNTS_UNLIKE_THEIR_HISTORY: &str = "SELECT count(*) FROM pgbench_accounts FULL JOIN
    (SELECT aid, sum(delta) FROM pgbench_history GROUP BY aid) AS history USING (aid)
    WHERE abalance IS DISTINCT FROM coalesce(sum, 0)";

fn committed(site: &Site) -> u64 {
    site.sql("SELECT count(*) FROM pgbench_history").parse().unwrap()
}

/// Runs until PostgreSQL crashes.
pub struct Load {
    pgbench: Child,
    committed_before: u64,
}

impl Load {
    pub fn start(site: &Site) -> Self {
        let mut pgbench = site.command(&format!("pgbench -n -c {CLIENTS} -T 3600 db"));
        pgbench.stdout(Stdio::piped()).stderr(Stdio::piped());
        Self { committed_before: committed(site), pgbench: spawn_tied(pgbench).unwrap() }
    }

    pub fn advance(&self, site: &Site) {
        let goal = committed(site) + STEP;
        eventually("pgbench makes progress", || committed(site) >= goal);
    }

    /// Every transaction that was acknowledged is there, whole, and at most one more a client.
    pub fn check_after_crash(self, site: &Site) {
        let report = String::from_utf8(self.pgbench.wait_with_output().unwrap().stdout).unwrap();
        let (_, rest) = report.split_once("actually processed: ").expect(&report);
        let acknowledged: u64 = rest.lines().next().unwrap().parse().unwrap();
        let found = committed(site) - self.committed_before;
        println!("{acknowledged} transactions were acknowledged, and {found} are there");
        assert!((acknowledged..=acknowledged + CLIENTS).contains(&found));

        let balances = site.sql(BALANCES);
        assert!(balances.lines().all(|it| Some(it) == balances.lines().next()), "{balances}");
        assert_eq!(site.sql(ACCOUNTS_UNLIKE_THEIR_HISTORY), "0");
        site.assert_amcheck_is_clean();
    }
}

/// `POSTGRES_FREEZE=60s` lengthens the freeze.
#[test]
#[ignore = "needs PostgreSQL"]
fn pgbench_stays_right_through_a_kill_a_freeze_unruly_notices_and_crashes() {
    let freeze = env::var("POSTGRES_FREEZE").unwrap_or("5s".into());
    let mut site = Site::new("4GiB");
    let postgres = site.set_up(SETTINGS);
    ok(&mut site.command("pgbench --initialize --scale 4 db"));
    postgres.end(Signal::INT);
    let mut postgres = Instance::start_with(&site, FIRST, UNRULY);
    assert!(postgres.log().contains("ONECOPY_UNRULY_NOTICES is set"));

    let load = Load::start(&site);
    load.advance(&site);
    site.cluster.kill(server(0));
    load.advance(&site);
    site.cluster.restart(server(0)).unwrap();
    site.cluster.settle();
    load.advance(&site);

    site.cluster.freeze(server(1)).unwrap();
    load.advance(&site);
    thread::sleep(onecopy_cluster::parse_time(&freeze).unwrap());
    site.cluster.thaw(server(1)).unwrap();
    site.cluster.settle();
    load.advance(&site);
    assert!(site.stat("evictions") > 0 && site.stat("ram_hits") > 0);
    site.assert_audit_is_clean();
    assert!(!postgres.log().contains("reinitializing"), "storage's faults crashed PostgreSQL");

    postgres.crash(&site, "checkpointer");
    load.check_after_crash(&site);

    let load = Load::start(&site);
    load.advance(&site);
    postgres.crash(&site, "onecopy-postgres-agent");
    load.check_after_crash(&site);

    // The postmaster dies while writes wait for a server, and recovery goes without that server.
    let load = Load::start(&site);
    load.advance(&site);
    site.cluster.freeze(server(2)).unwrap();
    postgres.end(Signal::KILL);
    let postgres = Instance::start_with(&site, FIRST, UNRULY);
    load.check_after_crash(&site);
    site.cluster.thaw(server(2)).unwrap();
    site.cluster.settle();

    site.assert_audit_is_clean();
    let log = postgres.log();
    let is_bad = |line: &&str| ["ERROR:", "PANIC:", "WARNING:"].iter().any(|it| line.contains(it));
    assert_eq!(log.lines().find(is_bad), None);
}
