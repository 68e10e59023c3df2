//! PostgreSQL's own regression suite, in a database whose tables and catalogs are on the volume.

use std::fs;

use crate::instance::FIRST;
use crate::site::{BUILD, Site, ok, run};

/// This test alone expects its database to be in `pg_default`, and makes its own tablespaces.
const LAST: &str = "test: tablespace\n";

fn pg_regress(site: &Site, tests: &str) -> String {
    let mut command = site.command(&format!("./pg_regress --bindir= --dlpath=. {tests}"));
    run(command.current_dir(site.path("regress"))).unwrap_or_else(|output| {
        let diffs = fs::read_to_string(site.path("regress/regression.diffs")).unwrap_or_default();
        panic!("{output}\n{diffs:.20000}")
    })
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_regression_suite_passes_with_evictions_and_ram_hits() {
    let site = Site::new("1TiB");
    let _postgres = site.set_up("shared_buffers = 8MB\nmax_prepared_transactions = 2");
    site.copy(&BUILD.join("source/src/test/regress"), "regress");
    let schedule = fs::read_to_string(site.path("regress/parallel_schedule")).unwrap();
    let others = schedule.strip_suffix(LAST).expect("it comes last");
    fs::write(site.path("regress/parallel_schedule"), others).unwrap();

    ok(&mut site.psql(FIRST, "postgres", "ALTER DATABASE db RENAME TO regression"));
    let output = pg_regress(&site, "--use-existing --schedule=parallel_schedule");
    let [evictions, ram_hits] = ["evictions", "ram_hits"].map(|name| site.stat(name));
    println!("{}: {evictions} evictions, {ram_hits} RAM hits", output.lines().last().unwrap());
    assert!(evictions > 0 && ram_hits > 0);
    site.assert_audit_is_clean();

    ok(&mut site.psql(FIRST, "postgres", "DROP DATABASE regression; CREATE DATABASE regression"));
    ok(&mut site.psql(FIRST, "regression", "GRANT ALL ON SCHEMA public TO public"));
    pg_regress(&site, "--use-existing tablespace");
}
