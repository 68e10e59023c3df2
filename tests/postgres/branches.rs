//! An instance whose volume has gone back begins a new timeline, so nobody takes it for the old history.

use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{AGENT, FIRST, Instance};
use crate::site::{Site, fails, ok, run};

const SECOND: u16 = FIRST + 1;
const THIRD: u16 = FIRST + 2;
/// It is the example in PostgreSQL's manual, which never replaces a file.
const ARCHIVE: &str =
    "archive_mode = on\narchive_command = 'test ! -f ../archive/%f && cp %p ../archive/%f'";
const RESTORE: &str = "restore_command = 'cp ../archive/%f %p'";
const ON_FILES: &str = "shared_preload_libraries = ''\narchive_mode = off";
const WORDS: &str = "SELECT string_agg(word, ' ' ORDER BY word) FROM t";
const TIMELINE: &str = "SELECT ltrim(left(pg_walfile_name(pg_current_wal_lsn()), 8), '0')";
const SLOT: &str = "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')";
const IS_SLOT_VALID: &str = "SELECT invalidation_reason IS NULL FROM pg_replication_slots";

/// An instance that archives, with one word in a table.
fn archiving(settings: &str) -> (Site, Instance) {
    let site = Site::new("4GiB");
    site.sh("mkdir archive");
    site.initdb(FIRST, &format!("wal_level = logical\nautovacuum = off\n{ARCHIVE}\n{settings}"));
    let postgres = Instance::start(&site, FIRST);
    site.sh("createdb db");
    site.sql("CREATE TABLE t (word text); INSERT INTO t VALUES ('early')");
    (site, postgres)
}

fn roll_back(site: &Site, postgres: Instance) {
    postgres.end(Signal::QUIT);
    site.detach();
    site.cluster.onecopy("snapshot rollback pg@before --yes").ok();
    site.rebuild(FIRST, "pg");
}

fn archive_all(site: &Site) {
    site.sql("SELECT pg_logical_emit_message(true, '', '')");
    let last = site.sql("SELECT pg_walfile_name(pg_switch_wal())");
    let done = site.path(&format!("data-{FIRST}/pg_wal/archive_status/{last}.done"));
    eventually("the archive has all", || done.exists());
}

/// What a copy of the backup `base` has after a recovery from the archive.
fn recovered_words(site: &Site) -> String {
    site.sh(&format!("rm -rf data-{THIRD}; cp -a base data-{THIRD}"));
    site.sh(&format!("touch data-{THIRD}/recovery.signal"));
    site.set(THIRD, &format!("{ON_FILES}\n{RESTORE}\nhot_standby = off"));
    let recovered = Instance::start(site, THIRD);
    let words = ok(&mut site.psql(THIRD, "db", WORDS));
    recovered.end(Signal::QUIT);
    words
}

fn assert_goes_back_twice(settings: &str) {
    let (site, mut postgres) = archiving(&format!("summarize_wal = on\n{settings}"));
    site.sql(SLOT);
    site.sh("pg_basebackup -cfast -N -D base");
    site.cluster.onecopy("snapshot create pg@before").ok();
    site.sql("INSERT INTO t VALUES ('undone')");
    for (word, timeline) in [("again", "2"), ("at last", "3")] {
        site.sh(&format!("rm -rf data-{SECOND} undone; pg_basebackup -cfast -N -R -D undone"));
        site.sh(&format!("cp -a undone data-{SECOND}"));
        site.set(SECOND, &format!("{ON_FILES}\nrestore_command = ''"));
        site.set(SECOND, "wal_retrieve_retry_interval = 100ms");
        let standby = Instance::start(&site, SECOND);
        archive_all(&site);
        site.await_standby(SECOND, FIRST);

        roll_back(&site, postgres);
        let refusals = || standby.log().matches(&format!("new timeline {timeline} ")).count();
        postgres = Instance::start(&site, FIRST);
        assert_eq!(site.sql(&format!("{TIMELINE}; {WORDS}")), format!("{timeline}\nearly"));
        assert_eq!(site.sql(IS_SLOT_VALID), "f");
        site.sql(&format!("INSERT INTO t VALUES ('{word}')"));
        // The new timeline outlasts its host, and no further one begins.
        postgres = site.lose_host(postgres, Signal::KILL);
        assert_eq!(site.sql(TIMELINE), timeline);

        // It passes the LSNs at which the standby and the backup were.
        for _ in 0..6 {
            site.sql("SELECT pg_logical_emit_message(true, '', ''); SELECT pg_switch_wal()");
        }
        let earlier = refusals();
        eventually("the old standby is turned away", || refusals() > earlier);
        let confirming = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'";
        assert_eq!(site.sql(confirming), "0");
        standby.end(Signal::QUIT);
        let increment = "pg_basebackup -cfast -N -D next --incremental undone/backup_manifest";
        fails(&mut site.command(increment), &["manifest"]);
        archive_all(&site);
        assert_eq!(recovered_words(&site), format!("{word} early"));
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn two_rollbacks_to_one_snapshot_mislead_no_archive_standby_slot_or_backup() {
    assert_goes_back_twice("");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn nor_does_a_restore_command_bring_back_what_they_have_undone() {
    assert_goes_back_twice(RESTORE);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_archive_leads_past_a_timeline_that_never_began() {
    let (site, postgres) = archiving("");
    site.sh("pg_basebackup -cfast -N -D base");
    site.cluster.onecopy("snapshot create pg@before").ok();
    site.sql("INSERT INTO t VALUES ('undone')");
    archive_all(&site);
    roll_back(&site, postgres);
    site.detach();
    site.cluster.onecopy("snapshot rollback pg@before --yes").ok();
    site.rebuild(FIRST, "pg");
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql(&format!("INSERT INTO t VALUES ('later'); {TIMELINE}")), "3");
    archive_all(&site);
    assert_eq!(recovered_words(&site), "early later");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn segments_that_were_due_neither_stop_the_archive_nor_are_lost_to_its_outage() {
    let refuse = "test ! -f ../down && test ! -f ../down-%f && test ! -f ../archive/%f";
    let (site, postgres) =
        archiving(&format!("archive_command = '{refuse} && cp %p ../archive/%f'"));
    site.sh("pg_basebackup -cfast -N -D base; touch down");
    let end_segment = |word| {
        site.sql(&format!(
            "INSERT INTO t VALUES ('{word}'); SELECT pg_walfile_name(pg_switch_wal())"
        ))
    };
    let (taken, missed) = (end_segment("taken"), end_segment("missed"));
    site.cluster.onecopy("snapshot create pg@before").ok();
    site.sh(&format!("touch down-{missed}; rm down"));
    end_segment("undone");
    eventually("the first is archived", || {
        site.sql(&format!("SELECT last_archived_wal = '{taken}' FROM pg_stat_archiver")) == "t"
    });

    roll_back(&site, postgres);
    let postgres = Instance::start(&site, FIRST);
    eventually("both are put off", || postgres.log().contains(&format!("may have \"{missed}\"")));
    site.sh(&format!("rm down-{missed}"));
    let is_due = || {
        archive_all(&site);
        site.path(&format!("data-{FIRST}/pg_wal/archive_status/{taken}.ready")).exists()
    };
    assert!((0..10).all(|_| is_due()), "nothing shows that the archive's copy is whole");
    site.set(FIRST, RESTORE);
    site.sql("SELECT pg_reload_conf()");
    eventually("the first is given up", || !is_due());
    assert_eq!(recovered_words(&site), "early missed taken");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_subscriber_that_went_back_applies_nothing_until_it_is_told_to() {
    let (site, postgres) = archiving("wal_retrieve_retry_interval = 100ms");
    site.initdb(SECOND, &format!("{ON_FILES}\nwal_level = logical"));
    let _publisher = Instance::start(&site, SECOND);
    let publish = |statements: &str| ok(&mut site.psql(SECOND, "postgres", statements));
    publish("CREATE TABLE t (word text); CREATE PUBLICATION feed FOR TABLE t");
    let subscribe = format!(
        "CREATE SUBSCRIPTION feed CONNECTION 'port={SECOND} dbname=postgres' PUBLICATION feed"
    );
    site.sql(&subscribe);
    site.cluster.onecopy("snapshot create pg@before").ok();
    publish("INSERT INTO t VALUES ('skipped')");
    eventually("it has the row", || site.sql(WORDS) == "early skipped");

    roll_back(&site, postgres);
    publish("INSERT INTO t VALUES ('later')");
    let mut postgres = Instance::start(&site, FIRST);
    assert!(postgres.log().contains("subscriptions are off"), "{}", postgres.log());
    for _ in 0..2 {
        // The launcher is started before the first connection is taken.
        eventually("no launcher runs", || postgres.find_child("logical replication").is_none());
        assert_eq!(site.sql("SELECT count(pid) FROM pg_stat_subscription"), "0");
        postgres = site.lose_host(postgres, Signal::KILL);
    }

    site.sql("DROP SUBSCRIPTION feed; TRUNCATE t");
    site.sql("ALTER SYSTEM RESET max_logical_replication_workers");
    let _postgres = site.lose_host(postgres, Signal::INT);
    site.sql(&subscribe);
    eventually("it has all rows", || site.sql(WORDS) == "later skipped");
}

/// Patroni starts every instance so.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_start_as_a_standby_and_a_promotion_do_not_hide_that_it_went_back() {
    let (site, mut postgres) = archiving("");
    site.sql(SLOT);
    site.cluster.onecopy("snapshot create pg@before").ok();
    for timeline in ["2", "3"] {
        roll_back(&site, postgres);
        site.sh(&format!("touch data-{FIRST}/standby.signal"));
        postgres = Instance::start(&site, FIRST);
        let state = site.sql(&format!("SELECT pg_promote(); {TIMELINE}; {IS_SLOT_VALID}"));
        assert_eq!(state, format!("t\n{timeline}\nf"));
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_import_that_may_archive_needs_a_role_and_keeps_the_unlogged_rows_of_a_clean_stop() {
    let (site, postgres) = archiving("");
    site.sql("CREATE UNLOGGED TABLE cache AS SELECT 7 AS n");
    postgres.end(Signal::INT);
    site.detach();
    let image = site.cluster.dir().join("image");
    site.cluster.onecopy("volume export pg").arg(&image).ok();
    site.cluster.onecopy("volume import restored").arg(&image).ok();

    let rebuild = format!("{AGENT} rebuild --cluster cluster.toml --volume restored data-{SECOND}");
    fails(&mut site.command(&rebuild), &["--separate", "--as-original"]);
    site.sh(&format!("{rebuild} --as-original"));
    let _restored = Instance::start(&site, SECOND);
    let state = format!("{TIMELINE}; TABLE cache; SHOW max_logical_replication_workers");
    assert_eq!(ok(&mut site.psql(SECOND, "db", &state)), "2\n7\n4");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_former_clone_keeps_its_identity_and_its_archive_on_the_way_back() {
    let ((site, postgres), second) = (archiving(""), Site::new("8KiB"));
    second.sh("mkdir archive");
    second.cluster.onecopy("volume delete pg --yes").ok();
    let state = "SELECT system_identifier FROM pg_control_system(); SHOW archive_mode";
    let before = site.sql(state);
    postgres.end(Signal::INT);
    site.cluster.onecopy("snapshot create pg@before").ok();
    site.cluster.onecopy("volume clone pg@before restored").ok();
    site.rebuild(FIRST, "restored --as-original");
    let mut postgres = Instance::start(&site, FIRST);

    for (from, to) in [(&site, &second), (&second, &site)] {
        postgres.end(Signal::INT);
        let replicate = || from.cluster.onecopy("volume replicate restored --to");
        // The old site's holder counts as running until it has been silent for a while.
        eventually("a round is done", || {
            replicate().arg(to.cluster.file_path()).output().status.success()
        });
        to.cluster.onecopy("volume promote restored").ok();
        to.rebuild(FIRST, "restored");
        postgres = Instance::start(to, FIRST);
        assert_eq!(run(&mut to.psql(FIRST, "db", state)), Ok(before.clone()));
    }
}
