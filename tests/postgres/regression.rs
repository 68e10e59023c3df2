//! PostgreSQL's own suites, on an instance that lives on a volume.

use std::fs;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::instance::{FIRST, Instance};
use crate::site::{BUILD, Site, ok, run};

/// What marks the lines of a log that explain a crash.
pub const CAUSES: [&str; 4] = ["onecopy", "PANIC", "TRAP", "terminated by signal"];

/// Runs a driver in its directory of `src/test`, and returns its last line.
fn run_suite(site: &Site, suite: &str, driver: &str) -> String {
    site.copy(&BUILD.join("source/src/test").join(suite), suite);
    let line = format!("{driver} --bindir= --dlpath=../regress");
    let output = run(site.command(&line).current_dir(site.path(suite))).unwrap_or_else(|output| {
        let kept = TempDir::with_prefix_in("failed-", &*BUILD).unwrap().keep();
        let [diffs, log] =
            [format!("{suite}/regression.diffs"), format!("log-{FIRST}")].map(|name| {
                let bytes = fs::read(site.path(&name)).unwrap_or_default();
                fs::write(kept.join(name.replace('/', "-")), &bytes).unwrap();
                String::from_utf8_lossy(&bytes).into_owned()
            });
        let is_cause = |line: &&str| CAUSES.iter().any(|it| line.contains(it));
        let failures = output
            .lines()
            .filter(|line| !line.starts_with("ok") && !line.contains("parallel group"));
        let causes = Vec::from_iter(log.lines().filter(is_cause).take(10).chain(failures.take(10)));
        panic!("{diffs:.4000}\n{}\nthe whole diffs and log are in {kept:?}", causes.join("\n"))
    });
    output.lines().last().unwrap().into()
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_regression_suite_passes_with_evictions_and_ram_hits() {
    let site = Site::new("1TiB");
    // With so few buffers a scan of `tenk1` may join another halfway, and the suite expects its rows
    // in order. PostgreSQL's own 027_stream_regress.pl turns that off for the same reason.
    site.initdb(
        FIRST,
        "shared_buffers = 8MB\nsynchronize_seqscans = off\nmax_prepared_transactions = 2",
    );
    let postgres = Instance::start(&site, FIRST);
    ok(&mut site.psql(FIRST, "postgres", "CREATE EXTENSION onecopy"));

    let outcome = run_suite(&site, "regress", "./pg_regress --schedule=parallel_schedule");
    let [evictions, ram_hits] = ["evictions", "ram_hits"].map(|name| site.stat(name));
    println!("{outcome}: {evictions} evictions, {ram_hits} RAM hits");
    assert!(evictions > 0 && ram_hits > 0);
    site.assert_audit_is_clean();

    // A crash may move a sequence on, and empties unlogged tables.
    let dump = "pg_dump --no-unlogged-table-data --restrict-key=k -f dump regression
        grep -av 'catalog.setval' dump | sort | cksum";
    let before = site.sh(dump);
    let _postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(site.sh(dump), before);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_isolation_suite_passes() {
    let site = Site::new("1TiB");
    site.initdb(FIRST, "shared_buffers = 8MB\nmax_prepared_transactions = 10");
    let _postgres = Instance::start(&site, FIRST);
    site.copy(&BUILD.join("source/src/test/regress"), "regress");
    let driver = "./pg_isolation_regress --schedule=isolation_schedule";
    println!("{}", run_suite(&site, "isolation", driver));
}
