//! A tablespace's directory that is away, foreign or old costs no page.

use std::fs;

use rustix::process::{Signal, kill_process};

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, fails, ok};

const WRONG: &str = "is not from this data directory's last checkpoint";
const MISSING: &str = "is missing or empty";
/// What a mount point that PostgreSQL may write looks like.
const UNMOUNT: &str = "mv tablespace away; mkdir tablespace";
const MOUNT: &str = "rm -r tablespace; mv away tablespace";

fn sql(site: &Site, statements: &str) -> String {
    ok(&mut site.psql(FIRST, "postgres", statements))
}

fn create_tablespace(site: &Site, name: &str, directory: &str) {
    site.sh(&format!("mkdir -p {directory}; touch {directory}/use_onecopy"));
    sql(site, &format!("CREATE TABLESPACE {name} LOCATION '{}'", site.path(directory).display()));
}

/// Makes a table that only the volume has whole, and a copy `older` of its directory.
fn set_up(site: &Site) -> Instance {
    site.initdb(FIRST, "autovacuum = off");
    let postgres = Instance::start(site, FIRST);
    create_tablespace(site, "volume", "tablespace");
    sql(site, "CREATE TABLE t TABLESPACE volume AS SELECT 1 AS n; CHECKPOINT");
    site.sh("cp -a tablespace older");
    sql(site, "INSERT INTO t SELECT generate_series(2, 10000); VACUUM t; CHECKPOINT");
    postgres
}

/// After this, recovery looks at the table's size.
fn change_a_row(site: &Site) {
    sql(site, "UPDATE t SET n = 0 WHERE n = 10000");
}

#[track_caller]
fn assert_starts_whole(site: &Site) {
    let _postgres = Instance::start(site, FIRST);
    assert_eq!(sql(site, "SELECT count(*) FROM t"), "10000");
}

#[test]
#[ignore = "builds PostgreSQL"]
fn an_unmounted_directory_fails_checkpoints_and_the_restart_after_a_crash() {
    let site = Site::new("1GiB");
    let mut postgres = set_up(&site);
    site.sh(UNMOUNT);
    fails(&mut site.psql(FIRST, "postgres", "CHECKPOINT"), &["checkpoint request failed"]);
    site.sh(MOUNT);
    sql(&site, "CHECKPOINT");

    change_a_row(&site);
    site.sh(UNMOUNT);
    kill_process(postgres.child("checkpointer"), Signal::KILL).unwrap();
    eventually("PostgreSQL has ended", || postgres.has_ended());
    assert!(postgres.log().split_once("reinitializing").unwrap().1.contains(MISSING));
    site.sh(MOUNT);
    assert_starts_whole(&site);
}

#[test]
#[ignore = "builds PostgreSQL"]
fn a_directory_that_is_unmounted_during_recovery_costs_no_page() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    change_a_row(&site);
    postgres.end(Signal::QUIT);
    // Recovery runs this after the start's checks, and before its first record.
    site.set(FIRST, &format!("restore_command = 'cd ..; [ -e away ] || ({UNMOUNT}); false'"));
    site.set(FIRST, "hot_standby = off");
    site.sh(&format!("touch data-{FIRST}/recovery.signal"));
    site.assert_refused(FIRST, &["redo starts", WRONG]);
    site.sh(&format!("{MOUNT}; rm data-{FIRST}/recovery.signal"));
    assert_starts_whole(&site);
}

#[test]
#[ignore = "builds PostgreSQL"]
fn an_older_directory_under_a_running_instance_is_not_stamped_and_costs_no_page() {
    let site = Site::new("1GiB");
    // PostgreSQL would itself notice pages in its buffers that lie past a file's end.
    set_up(&site).end(Signal::INT);
    let postgres = Instance::start(&site, FIRST);
    site.sh("mv tablespace away; mv older tablespace");
    fails(&mut site.psql(FIRST, "postgres", "CHECKPOINT"), &["checkpoint request failed"]);
    let grow = "INSERT INTO t SELECT generate_series(1, 1000)";
    fails(&mut site.psql(FIRST, "postgres", grow), &[WRONG]);
    postgres.end(Signal::QUIT);
    site.assert_refused(FIRST, &[WRONG]);
    site.sh(MOUNT);
    assert_starts_whole(&site);
}

#[test]
#[ignore = "builds PostgreSQL"]
fn two_directories_that_were_swapped_are_refused() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    create_tablespace(&site, "other", "other");
    sql(&site, "CHECKPOINT");
    change_a_row(&site);
    postgres.end(Signal::QUIT);
    let swap = "mv tablespace x; mv other tablespace; mv x other";
    site.sh(swap);
    site.assert_refused(FIRST, &[WRONG]);
    site.sh(swap);
    assert_starts_whole(&site);
}

#[test]
#[ignore = "builds PostgreSQL"]
fn a_directory_that_cannot_be_stamped_fails_the_checkpoint_and_an_older_one_is_refused() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    // As on a full disk, the stamp's draft cannot be made.
    site.sh("mkdir tablespace/onecopy_checkpoint.new");
    fails(&mut site.psql(FIRST, "postgres", "CHECKPOINT"), &["checkpoint request failed"]);
    postgres.end(Signal::INT);
    site.sh("rmdir tablespace/onecopy_checkpoint.new; mv tablespace away; mv older tablespace");
    site.assert_refused(FIRST, &[WRONG]);
    site.sh(MOUNT);
    assert_starts_whole(&site);
}

/// Redo makes the first one's link again, and cannot drop it, as the second has files there.
#[test]
#[ignore = "builds PostgreSQL"]
fn a_directory_that_two_tablespaces_had_in_turn_is_accepted() {
    let site = Site::new("1GiB");
    let mut postgres = set_up(&site);
    create_tablespace(&site, "first", "other");
    sql(&site, "DROP TABLESPACE first");
    create_tablespace(&site, "second", "other");
    sql(&site, "ALTER TABLE t SET TABLESPACE second");
    postgres.crash(&site, "checkpointer");
    postgres.end(Signal::INT);
    assert_starts_whole(&site);
}

#[test]
#[ignore = "builds PostgreSQL"]
fn a_stamp_that_names_no_tablespace_still_opens() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    change_a_row(&site);
    postgres.end(Signal::QUIT);
    let files = ["tablespace/onecopy_checkpoint".into(), format!("data-{FIRST}/onecopy_stamp")];
    let files = files.map(|name: String| site.path(&name));
    let stamp = fs::read_to_string(&files[0]).unwrap();
    let (earlier_form, _) = stamp.split_once(' ').unwrap();
    for file in files {
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(&stamp, earlier_form)).unwrap();
    }
    assert_starts_whole(&site);
}
