//! After a checkpoint, a power cut can undo nothing that the extension or its agent has written.

use std::fs;

use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, ok};
use crate::trace::{STRACE_OPTIONS, Unsynced};

/// A file that is made once the checkpoint has ended.
const END: &str = "end-of-the-test";

#[test]
#[ignore = "needs PostgreSQL"]
fn a_checkpoint_syncs_every_segment_of_a_copied_database_and_every_record() {
    let site = Site::new("2GiB");
    site.initdb(FIRST, "autovacuum = off\nwal_compression = pglz");
    let mut strace = site.command("strace -D -o trace");
    strace.args(STRACE_OPTIONS).args(["postgres", "-D", &format!("data-{FIRST}")]);
    let postgres = Instance::spawn(&site, FIRST, strace).expect("it starts under strace");
    let sql = |database, statements: &str| ok(&mut site.psql(FIRST, database, statements));

    // Pages of zeros make a table of two segments cheaply.
    let file = sql("template1", "CREATE TABLE t (n int); SELECT pg_relation_filepath('t')");
    site.sh(&format!("cd data-{FIRST}; truncate -s 1G {file}; truncate -s 1M {file}.1"));
    let location = site.path("tablespace");
    sql("postgres", &format!("CREATE TABLESPACE volume LOCATION '{}'", location.display()));
    sql("postgres", "CREATE DATABASE db TABLESPACE volume");
    let bulk = "CREATE TABLE u AS SELECT generate_series(1, 100000) n; CREATE INDEX ON u (n)";
    sql("db", &format!("{bulk}; DELETE FROM u WHERE n > 10; VACUUM u; CHECKPOINT"));
    let root = site.path("").canonicalize().unwrap();
    sql("db", &format!("COPY (SELECT) TO '{}'", root.join(END).display()));
    let mut trace = String::new();
    eventually("all is traced", || {
        trace = fs::read_to_string(site.path("trace")).unwrap();
        trace.contains(END)
    });
    postgres.end(Signal::INT);

    let data = root.join(format!("data-{FIRST}"));
    let unsynced = Unsynced::after(trace.split_once(END).unwrap().0, |path| {
        let path = data.join(path);
        let parent = path.parent().and_then(|parent| parent.canonicalize().ok());
        parent.map_or(path.clone(), |parent| parent.join(path.file_name().unwrap()))
    });
    let is_segment = |path: &&std::path::PathBuf| {
        let is_relation = |name: &str| name.starts_with(|c: char| c.is_ascii_digit());
        path.starts_with(root.join("tablespace"))
            && is_relation(&path.file_name().unwrap().to_string_lossy())
    };
    let mut segments = unsynced.touched.iter().filter(is_segment);
    assert!(segments.any(|path| path.extension().is_some_and(|it| it == "1")));
    // The stamp is left out, as its next change may be under way.
    let is_ours = |path: &&std::path::PathBuf| {
        let name = path.strip_prefix(&root).unwrap_or(&root).to_string_lossy();
        (name.contains("onecopy_") || name.ends_with("recovery.conf"))
            && !name.contains("onecopy_stamp")
    };
    let lost = unsynced.contents().filter(is_segment).chain(unsynced.all().filter(is_ours));
    let lost = Vec::from_iter(lost);
    assert!(lost.is_empty(), "a power cut could undo {lost:?}");
}
