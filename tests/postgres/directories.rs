//! A tablespace's directory that is away, foreign or old costs no page.

use std::fs::{self, File};
use std::path::Path;

use onecopy_launch::spawn_tied;
use rustix::process::{Signal, kill_process};

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, fails, ok};

const WRONG: &str = "is not from this data directory's last checkpoint";
const EXCHANGED: &str = "was exchanged while PostgreSQL ran";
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
#[ignore = "needs PostgreSQL"]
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
#[ignore = "needs PostgreSQL"]
fn a_directory_that_is_unmounted_during_recovery_costs_no_page() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    sql(&site, "SELECT pg_switch_wal()");
    change_a_row(&site);
    let segment = sql(&site, "SELECT pg_walfile_name(pg_current_wal_lsn())");
    postgres.end(Signal::QUIT);
    // Recovery fetches this segment once redo has begun, and finds the table's record in it.
    site.sh(&format!("mv data-{FIRST}/pg_wal/{segment} ."));
    let restore = format!("cp ../%f %p && cd .. && ([ -e away ] || ({UNMOUNT}))");
    site.set(FIRST, &format!("restore_command = '{restore}'"));
    // Reading ahead would meet the mount point before redo does.
    site.set(FIRST, "recovery_prefetch = off");
    site.set(FIRST, "hot_standby = off");
    site.sh(&format!("touch data-{FIRST}/recovery.signal"));
    site.assert_refused(FIRST, &["redo starts", WRONG]);
    site.sh(&format!("{MOUNT}; rm data-{FIRST}/recovery.signal"));
    assert_starts_whole(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn nor_does_one_that_is_unmounted_before_the_first_record() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    change_a_row(&site);
    postgres.end(Signal::QUIT);
    // Recovery runs this after the start's checks.
    site.set(FIRST, &format!("restore_command = 'cd ..; [ -e away ] || ({UNMOUNT}); false'"));
    site.set(FIRST, "hot_standby = off");
    site.sh(&format!("touch data-{FIRST}/recovery.signal"));
    site.assert_refused(FIRST, &[MISSING]);
    site.sh(&format!("{MOUNT}; rm data-{FIRST}/recovery.signal"));
    assert_starts_whole(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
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

/// Each would take the older file's one page for the whole table, and free the rest.
#[test]
#[ignore = "needs PostgreSQL"]
fn an_older_directory_is_not_vacuumed_copied_or_read() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    sql(&site, "DELETE FROM t WHERE n <= 1000; VACUUM t");
    postgres.end(Signal::INT);
    let _postgres = Instance::start(&site, FIRST);
    site.sh("mv tablespace away; mv older tablespace");
    for statement in ["VACUUM t", "ALTER TABLE t SET TABLESPACE pg_default", "TABLE t"] {
        fails(&mut site.psql(FIRST, "postgres", statement), &[WRONG]);
    }
    site.sh(MOUNT);
    assert_eq!(sql(&site, "CHECKPOINT; SELECT count(*) FROM t"), "9000");
}

/// One session tries to read while `older` is in place, and adds 1,000 rows once that has passed.
fn meet_the_older_directory(site: &Site, before: &str, meanwhile: &str) {
    let (exchange, mount) = ("\\! mv tablespace away; mv older tablespace", format!("\\! {MOUNT}"));
    let grow = "INSERT INTO t SELECT generate_series(1, 1000)";
    let steps = [before, exchange, meanwhile, "SELECT count(*) FROM t", &mount, grow];
    let mut session = site.command(&format!("psql -Xq -p {FIRST} postgres"));
    ok(session.args(steps.iter().flat_map(|step| ["-c", step])));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_session_that_met_an_older_directory_does_not_keep_its_files() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::INT);
    let postgres = Instance::start(&site, FIRST);
    meet_the_older_directory(&site, "SELECT", "SELECT");
    postgres.end(Signal::INT);
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql(&site, "SELECT count(*) FROM t"), "11000");
}

/// The older file is as long as the session last saw the true one.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_file_that_a_session_opens_again_is_checked_again() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::INT);
    site.set(FIRST, "max_files_per_process = 100");
    let _postgres = Instance::start(&site, FIRST);
    sql(&site, "CREATE EXTENSION pg_prewarm");
    let use_up_descriptors = "DO $$ BEGIN FOR i IN 1..100 LOOP \
        EXECUTE format('CREATE TABLE t%s AS SELECT 1', i); END LOOP; END $$";
    for (reopen, rows) in [(use_up_descriptors, "11000"), ("SELECT pg_prewarm('t')", "12000")] {
        site.sh("rm -rf older; cp -a tablespace older");
        sql(&site, "CHECKPOINT");
        meet_the_older_directory(&site, "SELECT count(*) FROM t", reopen);
        assert_eq!(sql(&site, "SELECT count(*) FROM t"), rows);
    }
}

/// A hash index doubles without asking for its size first.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_hash_index_does_not_grow_from_an_older_files_size() {
    /// One row short of what 32 buckets take.
    const ROWS: u32 = 307 * 32 - 1;
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    sql(&site, "CREATE TABLE h (n int) TABLESPACE volume");
    sql(&site, "CREATE INDEX ON h USING hash (n) TABLESPACE volume; CHECKPOINT");
    site.sh("rm -r older; cp -a tablespace older");
    sql(&site, &format!("INSERT INTO h SELECT generate_series(1, {ROWS}); VACUUM h; CHECKPOINT"));
    let (exchange, mount) = ("\\! mv tablespace away; mv older tablespace", format!("\\! {MOUNT}"));
    let insert = "INSERT INTO h VALUES (0)";
    let mut session = site.command(&format!("psql -Xq -p {FIRST} postgres"));
    ok(session.args([insert, exchange, insert, &mount, insert].iter().flat_map(|it| ["-c", it])));
    postgres.end(Signal::INT);
    let _postgres = Instance::start(&site, FIRST);
    let look_up_all = format!(
        "SET enable_seqscan = off; \
         SELECT count((SELECT n FROM h WHERE n = g)) FROM generate_series(1, {ROWS}) g"
    );
    assert_eq!(sql(&site, &look_up_all), ROWS.to_string());
}

/// It has the right stamp. Only a recovery can give it what it lacks.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_copy_since_the_last_checkpoint_costs_no_row() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::INT);
    site.set(FIRST, "checkpoint_timeout = 1d");
    site.set(FIRST, "max_wal_size = 1GB");
    let postgres = Instance::start(&site, FIRST);
    create_tablespace(&site, "unstamped", "other");
    sql(&site, "CREATE TABLE u (n int) TABLESPACE unstamped");
    site.sh("cp -a tablespace tablespace-copy; cp -a other other-copy");
    sql(&site, "INSERT INTO t SELECT generate_series(1, 1000); INSERT INTO u VALUES (1)");
    let exchange = "for d in tablespace other; do mv $d x; mv $d-copy $d; mv x $d-copy; done";
    let counts = "SELECT count(*) FROM t; SELECT count(*) FROM u";

    site.sh(exchange);
    for statement in ["ALTER TABLE t SET TABLESPACE pg_default", "VACUUM t", "TABLE u"] {
        fails(&mut site.psql(FIRST, "postgres", statement), &[EXCHANGED]);
    }
    fails(&mut site.psql(FIRST, "postgres", "CHECKPOINT"), &["checkpoint request failed"]);
    site.sh(exchange);
    assert_eq!(sql(&site, counts), "11000\n1");

    site.sh(exchange);
    postgres.end(Signal::INT);
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql(&site, counts), "11000\n1");
}

/// None of these reads a size.
#[test]
#[ignore = "needs PostgreSQL"]
fn nothing_is_made_missed_or_dropped_in_another_directory() {
    let site = Site::new("1GiB");
    let _postgres = set_up(&site);
    sql(&site, "CREATE EXTENSION pg_visibility; CREATE TABLE u TABLESPACE volume AS SELECT 1");
    site.sh("mv tablespace away; mv older tablespace");
    // Its files go after the commit, where an error would crash PostgreSQL.
    sql(&site, "DROP TABLE u");
    let assert_refused = |statement, cause| {
        fails(&mut site.psql(FIRST, "postgres", statement), &[cause]);
    };
    assert_refused("CREATE TABLE made (n int) TABLESPACE volume", WRONG);
    // The older directory has no visibility map.
    assert_refused("SELECT pg_visibility_map('t', 0)", WRONG);
    assert_refused("SELECT pg_relation_size('t')", WRONG);
    site.sh("rm -r tablespace/*");
    assert_refused("DROP TABLESPACE volume", MISSING);
    site.sh(MOUNT);
    assert_eq!(sql(&site, "CHECKPOINT; SELECT count(*) FROM t"), "10000");
}

/// How many descriptors of a file all processes have.
fn times_open(file: &Path) -> usize {
    let processes = fs::read_dir("/proc").unwrap().flatten().filter(|it| !it.path().is_symlink());
    let lists = processes.filter_map(|process| fs::read_dir(process.path().join("fd")).ok());
    let descriptors = lists.flatten().flatten();
    descriptors.filter(|it| fs::read_link(it.path()).is_ok_and(|path| path == file)).count()
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_disk_that_hangs_holds_up_no_other_tablespace() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    create_tablespace(&site, "other", "other");
    sql(&site, "CREATE TABLE u (n int) TABLESPACE other; CHECKPOINT");
    // Whoever reads this stamp waits for ever.
    site.sh("rm other/onecopy_checkpoint; mkfifo other/onecopy_checkpoint");
    let stamp = site.path("other/onecopy_checkpoint").canonicalize().unwrap();
    let _writer = File::options().read(true).write(true).open(&stamp).unwrap();
    let start = |statements| spawn_tied(site.psql(FIRST, "postgres", statements)).unwrap();
    let stuck = ["TABLE u", "CHECKPOINT"].map(start);
    eventually("both wait for the disk", || times_open(&stamp) == 3);

    let mut session = start("INSERT INTO t SELECT generate_series(1, 100000)");
    eventually("a commit is made", || session.try_wait().unwrap().is_some());
    assert_eq!(sql(&site, "SELECT count(*) FROM t"), "110000");
    postgres.end(Signal::QUIT);
    stuck.into_iter().for_each(|mut session| drop(session.wait()));
}

/// Redo meets the CREATE TABLESPACE, with the path that it had then.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_link_that_was_corrected_after_a_crash_stays() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    create_tablespace(&site, "other", "other");
    let oid = sql(&site, "SELECT oid FROM pg_tablespace WHERE spcname = 'other'");
    sql(&site, "ALTER TABLE t SET TABLESPACE other");
    postgres.end(Signal::QUIT);
    site.sh(&format!("cp -a other moved; ln -sfn $PWD/moved data-{FIRST}/pg_tblspc/{oid}"));
    let _postgres = Instance::start(&site, FIRST);
    site.sh("rm -r other");
    assert_eq!(sql(&site, "CHECKPOINT; SELECT count(*) FROM t"), "10000");

    // Its disk can be unmounted once it is dropped.
    let contents = site.path(&site.sh("echo moved/PG_17_*")).canonicalize().unwrap();
    assert!(times_open(&contents) > 0);
    sql(&site, "DROP TABLE t; DROP TABLESPACE other");
    let removed = format!("{} (deleted)", contents.display());
    eventually("it is closed", || times_open(removed.as_ref()) == 0);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn redo_leaves_no_link_to_the_path_that_a_dropped_tablespace_had() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    create_tablespace(&site, "dropped", "other");
    sql(&site, "DROP TABLESPACE dropped");
    create_tablespace(&site, "other", "other");
    let oid = sql(&site, "SELECT oid FROM pg_tablespace WHERE spcname = 'other'");
    sql(&site, "ALTER TABLE t SET TABLESPACE other");
    postgres.end(Signal::QUIT);
    site.sh(&format!("cp -a other moved; ln -sfn $PWD/moved data-{FIRST}/pg_tblspc/{oid}"));
    Instance::start(&site, FIRST).end(Signal::INT);
    let postgres = Instance::start(&site, FIRST);
    site.sh("rm -r other");
    sql(&site, "CHECKPOINT");
    postgres.end(Signal::INT);
    assert_starts_whole(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn there_can_be_more_tablespaces_than_the_soft_limit_on_open_files() {
    const LIMIT: usize = 100;
    let site = Site::new("1GiB");
    site.initdb(FIRST, "");
    let mut limited = site.command("sh -ec");
    limited.arg(format!("ulimit -Sn {LIMIT}; exec postgres -D data-{FIRST} -p {FIRST}"));
    let _postgres = Instance::spawn(&site, FIRST, limited).unwrap();
    for name in (0..LIMIT).map(|number| format!("space{number}")) {
        create_tablespace(&site, &name, &name);
    }
    sql(&site, "CHECKPOINT; CREATE TABLE t TABLESPACE space0 AS SELECT 1 AS n");
    assert_eq!(sql(&site, "TABLE t"), "1");
}

#[test]
#[ignore = "needs PostgreSQL"]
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
#[ignore = "needs PostgreSQL"]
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

#[test]
#[ignore = "needs PostgreSQL"]
fn a_directory_that_only_the_start_makes_room_in_does_not_stop_it() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    change_a_row(&site);
    postgres.end(Signal::QUIT);
    // It stands for temporary files that fill the disk, and go once the agent has started.
    let obstacle = "tablespace/onecopy_checkpoint.new";
    site.sh(&format!("mkdir {obstacle}; touch data-{FIRST}/recovery.signal"));
    site.set(FIRST, &format!("restore_command = 'rmdir ../{obstacle}; false'"));
    site.set(FIRST, "hot_standby = off");
    assert_starts_whole(&site);
    assert!(!site.path(obstacle).exists());
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_start_that_cannot_write_its_stamp_removes_temporary_files_and_nothing_else() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::QUIT);
    let data = format!("data-{FIRST}");
    let in_each_tablespace = |line: &str| {
        site.sh(&format!("for it in {data}/base tablespace/PG_17_*; do (cd $it; {line}); done"))
    };
    in_each_tablespace("mkdir -p pgsql_tmp; touch pgsql_tmp/notes 5/t_1 5/t1 5/t1_x");
    let list = || in_each_tablespace("find . | sort");
    let others = list();
    in_each_tablespace(
        "touch 5/t3_16400 5/t3_16400.1 5/t3_16400_fsm; cd pgsql_tmp; touch pgsql_tmp7.0
         mkdir pgsql_tmp7.1.fileset; touch pgsql_tmp7.1.fileset/0.0",
    );
    let all = list();

    // A refused start may be beside an instance that uses them.
    site.set(FIRST, "onecopy.volume = missing");
    site.assert_refused(FIRST, &["missing"]);
    assert_eq!(list(), all);
    site.set(FIRST, "onecopy.volume = pg");

    // As on a full disk, the stamp's draft cannot be made.
    site.sh(&format!("cd {data}; rm -f onecopy_stamp.new; mkdir onecopy_stamp.new"));
    site.assert_refused(FIRST, &["onecopy_stamp"]);
    assert_eq!(list(), others);
    site.sh(&format!("rmdir {data}/onecopy_stamp.new"));
    assert_starts_whole(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
#[should_panic(expected = "the stamp needs a new file")]
fn a_start_needs_no_new_file_for_its_stamp() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::INT);
    // As on a disk that a local table has filled, the stamp's draft cannot be made.
    site.sh(&format!("cd data-{FIRST}; rm -f onecopy_stamp.new; mkdir onecopy_stamp.new"));
    assert!(Instance::try_start(&site, FIRST, &[]).is_some(), "the stamp needs a new file");
}

/// Makes, drops and makes a tablespace in the directory `other`. Returns the first one's OID.
fn use_a_directory_twice(site: &Site) -> String {
    create_tablespace(site, "first", "other");
    let first = sql(site, "SELECT oid FROM pg_tablespace WHERE spcname = 'first'");
    sql(site, "DROP TABLESPACE first");
    create_tablespace(site, "second", "other");
    sql(site, "ALTER TABLE t SET TABLESPACE second");
    first
}

#[track_caller]
fn assert_the_second_can_be_dropped(site: &Site) {
    let postgres = Instance::start(site, FIRST);
    assert_eq!(sql(site, "SELECT count(*) FROM t"), "10000");
    sql(site, "ALTER TABLE t SET TABLESPACE volume; DROP TABLESPACE second; CHECKPOINT");
    site.sh("rm -r other");
    sql(site, "CHECKPOINT");
    postgres.end(Signal::INT);
    assert_starts_whole(site);
}

/// Redo makes the first one's link again, and finds the second's files there.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_directory_that_two_tablespaces_had_in_turn_is_accepted() {
    let site = Site::new("1GiB");
    let mut postgres = set_up(&site);
    let first = use_a_directory_twice(&site);
    postgres.crash(&site, "checkpointer");
    let link = site.path(&format!("data-{FIRST}/pg_tblspc/{first}"));
    let is_link_left = link.is_symlink();
    postgres.end(Signal::INT);
    assert_the_second_can_be_dropped(&site);
    assert!(!is_link_left);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_link_that_an_earlier_release_left_goes_with_the_directory() {
    let site = Site::new("1GiB");
    let postgres = set_up(&site);
    let first = use_a_directory_twice(&site);
    postgres.end(Signal::INT);
    site.sh(&format!("ln -s $PWD/other data-{FIRST}/pg_tblspc/{first}"));
    assert_the_second_can_be_dropped(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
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

/// Leaves what a crash before the commit of `CREATE TABLESPACE` does, in the directory `other`.
/// Returns its OID, which is also the next to be given out.
fn leave_an_orphan(site: &Site) -> u32 {
    let control = site.sh(&format!("pg_controldata data-{FIRST} | sed -n 's/.*NextOID: *//p'"));
    let oid = control.parse().unwrap();
    site.sh("mkdir other other/$(basename tablespace/PG_17_*); touch other/use_onecopy");
    site.sh(&format!("ln -s $PWD/other data-{FIRST}/pg_tblspc/{oid}"));
    site.sh(&format!("touch data-{FIRST}/onecopy_tablespaces/{oid}.volume"));
    oid
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_tablespace_that_was_never_committed_is_forgotten_at_the_retry() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::INT);
    leave_an_orphan(&site);
    let postgres = Instance::start(&site, FIRST);
    sql(&site, "CHECKPOINT");
    site.sh("rm -r other");
    create_tablespace(&site, "other", "elsewhere");
    sql(&site, "ALTER TABLE t SET TABLESPACE other; CHECKPOINT");
    postgres.end(Signal::INT);
    assert_starts_whole(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_start_that_misses_such_a_tablespace_names_what_to_remove() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::INT);
    let oid = leave_an_orphan(&site);
    site.sh("rm -r other");
    let (link, record) = (format!("pg_tblspc/{oid}"), format!("onecopy_tablespaces/{oid}.volume"));
    site.assert_refused(FIRST, &[&format!("remove \"{link}\" and \"{record}\"")]);
    site.sh(&format!("cd data-{FIRST}; rm {link} {record}"));
    assert_starts_whole(&site);
}

/// A known issue: a start cannot read the catalog, so this looks like a link that was lost.
#[test]
#[ignore = "needs PostgreSQL"]
#[should_panic(expected = "the start is refused")]
fn removing_the_link_of_a_tablespace_that_was_never_committed_is_enough() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::INT);
    let oid = leave_an_orphan(&site);
    site.sh(&format!("rm -r other data-{FIRST}/pg_tblspc/{oid}"));
    assert!(Instance::try_start(&site, FIRST, &[]).is_some(), "the start is refused");
}

/// Moves a new tablespace on the volume into `pg_tblspc`, and returns its path there.
fn start_with_one_in_place(site: &Site) -> (Instance, String) {
    let postgres = set_up(site);
    create_tablespace(site, "other", "other");
    let oid = sql(site, "SELECT oid FROM pg_tablespace WHERE spcname = 'other'");
    postgres.end(Signal::INT);
    let path = format!("data-{FIRST}/pg_tblspc/{oid}");
    site.sh(&format!("rm {path}; mv other {path}"));
    site.set(FIRST, "allow_in_place_tablespaces = on");
    (Instance::start(site, FIRST), path)
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_in_place_tablespace_can_be_dropped() {
    let site = Site::new("1GiB");
    let (postgres, path) = start_with_one_in_place(&site);
    sql(&site, "DROP TABLESPACE other");
    assert!(!site.path(&path).exists());
    postgres.end(Signal::QUIT);
    assert_starts_whole(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn redo_passes_the_drop_of_an_in_place_tablespace_that_has_a_stray_file() {
    let site = Site::new("1GiB");
    let (postgres, path) = start_with_one_in_place(&site);
    site.sh(&format!("cp -a {path} kept; touch $(echo kept/PG_17_*)/stray"));
    sql(&site, "DROP TABLESPACE other");
    postgres.end(Signal::QUIT);
    // As a standby has it, before it replays the drop.
    site.sh(&format!("mv kept {path}"));
    assert_starts_whole(&site);
}
