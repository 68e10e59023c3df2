//! PostgreSQL's own suites, on an instance that lives on a volume.

use std::fs;

use rustix::process::Signal;

use crate::instance::{FIRST, Instance};
use crate::site::{BUILD, Site, ok, run};

/// Runs a driver in its directory of `src/test`, and returns its last line.
fn run_suite(site: &Site, suite: &str, driver: &str) -> String {
    site.copy(&BUILD.join("source/src/test").join(suite), suite);
    let line = format!("{driver} --bindir= --dlpath=../regress");
    let output = run(site.command(&line).current_dir(site.path(suite))).unwrap_or_else(|output| {
        let diffs = fs::read_to_string(site.path(suite).join("regression.diffs"));
        panic!("{output}\n{:.20000}", diffs.unwrap_or_default())
    });
    output.lines().last().unwrap().into()
}

/// `POSTGRES_ISOLATION=1` adds the isolation suite.
#[test]
#[ignore = "needs PostgreSQL"]
fn the_regression_suite_passes_with_evictions_and_ram_hits() {
    let site = Site::new("1TiB");
    site.initdb(FIRST, "shared_buffers = 8MB\nmax_prepared_transactions = 2");
    let postgres = Instance::start(&site, FIRST);
    ok(&mut site.psql(FIRST, "postgres", "CREATE EXTENSION onecopy"));

    let outcome = run_suite(&site, "regress", "./pg_regress --schedule=parallel_schedule");
    let [evictions, ram_hits] = ["evictions", "ram_hits"].map(|name| site.stat(name));
    println!("{outcome}: {evictions} evictions, {ram_hits} RAM hits");
    assert!(evictions > 0 && ram_hits > 0);
    site.assert_audit_is_clean();
    if std::env::var_os("POSTGRES_ISOLATION").is_some() {
        let driver = "./pg_isolation_regress --schedule=isolation_schedule";
        println!("{}", run_suite(&site, "isolation", driver));
    }

    // A crash may move a sequence on, and empties unlogged tables.
    let dump = "pg_dump --no-unlogged-table-data --restrict-key=k -f dump regression
        grep -av 'catalog.setval' dump | sort | cksum";
    let before = site.sh(dump);
    let _postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(site.sh(dump), before);
}
