//! The volume alone has the whole instance, whatever becomes of its directory.

use std::fs;
use std::thread;
use std::time::Duration;

use onecopy_client::{BLOCK_SIZE, EngineOptions, EngineVolume};
use onecopy_launch::freeze;
use rustix::process::{Signal, kill_process};

use crate::common::{eventually, server};
use crate::instance::{AGENT, FIRST, Instance};
use crate::outages::{NO_ERROR, WITHOUT_LEASE, session};
use crate::site::{Site, fails, ok, run};

pub const ROWS: &str = "SELECT n, repeat('x', 100) AS filler FROM generate_series(1, 10000) AS n";
pub const SUM: &str = "50005000";
/// With no checkpoint but those that a test asks for, recovery has to make all the rest.
pub const QUIET: &str = "autovacuum = off\ncheckpoint_timeout = 1d\nshared_buffers = 4MB";

/// With [`QUIET`], the reserve for full disks takes the first four chunks of WAL that are removed.
pub fn fill_reserve(site: &Site) {
    let segment = "SELECT pg_current_xact_id(); SELECT pg_switch_wal(); CHECKPOINT;";
    ok(&mut site.psql(FIRST, "postgres", &segment.repeat(4)));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn databases_tablespaces_and_unlogged_tables_come_back() {
    let site = Site::new("8GiB");
    let postgres = site.set_up(QUIET);
    let sql = |database, statements: &str| ok(&mut site.psql(FIRST, database, statements));
    site.sql(&format!(
        "CREATE TABLE t AS {ROWS}; CREATE INDEX ON t (n) TABLESPACE pg_default;
         CREATE UNLOGGED TABLE u AS TABLE t; CREATE INDEX ON u (n); CREATE TABLE empty ()"
    ));
    sql(
        "postgres",
        "CREATE DATABASE copied TEMPLATE db STRATEGY file_copy; CREATE DATABASE moved;
         ALTER DATABASE moved SET TABLESPACE volume; CREATE DATABASE gone; DROP DATABASE gone;
         CREATE DATABASE logged TEMPLATE db STRATEGY wal_log; VACUUM FULL pg_database",
    );
    sql("moved", &format!("CREATE TABLE t AS {ROWS}; VACUUM FULL pg_class"));
    assert_eq!(sql("copied", "SELECT sum(n) FROM u"), SUM);

    let postgres = site.lose_host(postgres, Signal::KILL);
    for database in ["db", "copied", "logged", "moved"] {
        assert_eq!(sql(database, "SELECT sum(n) FROM t"), SUM);
    }
    assert_eq!(site.sql("SELECT count(*) FROM u; SELECT count(*) FROM empty"), "0\n0");
    site.sql("INSERT INTO u TABLE t");

    let _postgres = site.lose_host(postgres, Signal::INT);
    assert_eq!(site.sql("SELECT sum(n) FROM u"), SUM);
    assert_eq!(site.sql("SELECT pg_stat_get_tuples_inserted('u'::regclass)"), "10000");
    assert_eq!(site.sh("pg_amcheck --install-missing --heapallindexed --all"), "");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn prepared_transactions_slots_settings_and_unarchived_wal_come_back() {
    let site = Site::new("4GiB");
    let mut postgres = site.set_up(&format!(
        "{QUIET}\nwal_level = logical\nmax_prepared_transactions = 4\ntrack_commit_timestamp = on
         archive_mode = on\narchive_command = 'test ! -e ../archive/%f && cp %p ../archive/%f'"
    ));
    let prepare = |n| {
        format!(
            "BEGIN; INSERT INTO t VALUES ({n}); SELECT FROM t WHERE n = 0 FOR SHARE;
             PREPARE TRANSACTION '{n}'; SELECT pg_switch_wal()"
        )
    };
    site.sql(&format!(
        "CREATE TABLE t AS SELECT 0 AS n; SELECT pg_create_physical_replication_slot('dropped');
         SELECT pg_create_logical_replication_slot('feed', 'test_decoding');
         {}; CHECKPOINT; CHECKPOINT; {}; ALTER SYSTEM SET work_mem = '5MB';
         SELECT pg_drop_replication_slot('dropped');
         SELECT pg_create_physical_replication_slot('late', true); {}",
        prepare(1),
        prepare(2),
        prepare(3),
    ));
    let state = "SELECT string_agg(slot_name, ',' ORDER BY slot_name) FROM pg_replication_slots;
        SELECT count(*) FROM pg_prepared_xacts; SELECT pg_xact_commit_timestamp(xmin) FROM t;
        SELECT count(*) FROM t, pg_get_multixact_members(t.xmax)";
    let before = site.sql(state);
    assert!(before.starts_with("feed,late\n3\n") && before.ends_with("\n3"), "{before}");
    for _ in 0..2 {
        postgres = site.lose_host(postgres, Signal::KILL);
        assert_eq!(site.sql(state), before);
    }
    assert_eq!(site.sql("SHOW work_mem"), "5MB");
    site.sql("COMMIT PREPARED '1'; ROLLBACK PREPARED '2'; COMMIT PREPARED '3'");

    // The command fails for a segment that is offered twice, and holds up all later ones.
    let archive_all = || {
        let last =
            site.sql("SELECT pg_current_xact_id() > '0'; SELECT pg_walfile_name(pg_switch_wal())");
        let count = usize::from_str_radix(&last[last.len() - 8..], 16).unwrap();
        let archived = format!("SELECT last_archived_wal = '{}' FROM pg_stat_archiver", &last[2..]);
        eventually("all WAL is archived", || site.sql(&archived) == "t");
        assert_eq!(fs::read_dir(site.path("archive")).unwrap().count(), count);
    };
    site.sh("mkdir archive");
    archive_all();
    let _postgres = site.lose_host(postgres, Signal::KILL);
    archive_all();
    let changes = "SELECT string_agg(right(data, 1), '') FROM
        pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE '%INSERT%'";
    assert_eq!(site.sql(&format!("SELECT sum(n) FROM t; {changes}")), "4\n13");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_old_copy_of_the_directory_gets_every_commit_and_keeps_its_own_edits() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    let data = format!("data-{FIRST}");
    site.sql("CREATE TABLE t (n int, filler text); CREATE TABLE gone AS SELECT 1");
    site.sh(&format!("cp -a {data} older; rm older/postmaster.pid"));
    site.sql(&format!(
        "INSERT INTO t {ROWS}; DROP TABLE gone; SELECT pg_switch_wal(); CHECKPOINT;
         ALTER SYSTEM SET shared_buffers = '5MB'; INSERT INTO t VALUES (0)"
    ));
    postgres.end(Signal::KILL);

    // It is of the latest run at first, and then of an earlier one.
    for rows in [10_001, 10_002] {
        site.sh(&format!("rm -r {data}; cp -a older {data}"));
        site.sh(&format!("echo 'work_mem = 3MB' >>{data}/postgresql.conf"));
        let postgres = Instance::start(&site, FIRST);
        let found = site.sql("SELECT count(*) FROM t; SHOW shared_buffers; SHOW work_mem");
        assert_eq!(found, format!("{rows}\n5MB\n3MB"));
        site.sql("INSERT INTO t VALUES (0)");
        site.assert_amcheck_is_clean();
        postgres.end(Signal::QUIT);
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn half_a_prepared_transactions_file_does_not_reach_the_volume() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(&format!("{QUIET}\nmax_prepared_transactions = 1"));
    site.sql(&format!("BEGIN; CREATE TABLE t AS {ROWS}; CHECKPOINT; PREPARE TRANSACTION 'p'"));
    let id: u32 = site.sql("SELECT transaction FROM pg_prepared_xacts").parse().unwrap();
    // A checkpoint has just made the file, when something else stores a skeleton.
    site.sh(&format!("touch data-{FIRST}/pg_twophase/{id:016X}"));
    site.sql("ALTER SYSTEM SET work_mem = '5MB'");
    let _postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(site.sql("COMMIT PREPARED 'p'; SELECT sum(n) FROM t"), SUM);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_rebuild_that_cannot_read_the_settings_drops_no_library() {
    let site = Site::new("4GiB");
    site.sh("touch host.conf");
    let libraries = "pg_stat_statements, onecopy";
    let settings = format!("include '../host.conf'\nshared_preload_libraries = '{libraries}'");
    site.set_up(&settings).end(Signal::KILL);
    site.sh("rm host.conf");
    site.rebuild(FIRST, "pg");
    let ask = format!("touch host.conf; postgres -D data-{FIRST} -C shared_preload_libraries");
    assert_eq!(site.sh(&ask), libraries);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn large_slrus_are_stored_once_and_old_wal_gives_its_room_to_new() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, QUIET);
    let members = format!("data-{FIRST}/pg_multixact/members/1");
    site.sh(&format!("seq 8000000 | split -b 256k -d -a 3 - {members}"));
    let checksum = || site.sh(&format!("cat {members}* | cksum"));
    let before = checksum();
    let postgres = Instance::start(&site, FIRST);
    let sql = |statements: &str| ok(&mut site.psql(FIRST, "postgres", statements));
    sql("CREATE EXTENSION onecopy");
    fill_reserve(&site);
    let at_first = site.stat("wal_bytes");
    sql(&"SELECT pg_switch_wal(); CHECKPOINT;".repeat(6));
    assert!(site.stat("wal_bytes") < at_first + (50 << 20));
    let _postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(checksum(), before);
}

/// The agent is frozen, so each commit gets only as far as the local WAL.
#[test]
#[ignore = "needs PostgreSQL"]
fn wal_that_the_volume_lacks_is_seen_by_nobody_and_comes_back_only_with_its_directory() {
    let site = Site::new("4GiB");
    site.sh("mkdir archive streamed");
    let archive = "archive_mode = on\narchive_command = 'cp %p ../archive/%f'";
    let postgres = site.set_up(&format!("{QUIET}\nshared_buffers = 32MB\n{archive}"));
    let mut receiver = site.command("pg_receivewal -n -D streamed").spawn().unwrap();
    let streaming = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'";
    eventually("WAL is streamed", || site.sql(streaming) == "1");
    site.sql("CREATE TABLE t AS SELECT 'stored'::text AS word");
    let [mut writer, mut switcher] =
        ["INSERT INTO t VALUES ('stored');", "SELECT pg_switch_wal();"]
            .map(|rehearsal| session(&site, WITHOUT_LEASE, rehearsal));

    freeze(&[postgres.child(AGENT)]).unwrap();
    let commit = thread::spawn(move || writer("INSERT INTO t VALUES ('only' || 'local');"));
    let has_it = |path: &str| run(&mut site.command(&format!("grep -rq onlylocal {path}"))).is_ok();
    eventually("it is in the local WAL", || has_it(&format!("data-{FIRST}/pg_wal")));
    thread::spawn(move || switcher("SELECT pg_switch_wal();"));
    kill_process(postgres.child("INSERT"), Signal::INT).unwrap();
    thread::sleep(Duration::from_secs(2));
    assert!(!commit.is_finished() && !has_it("archive") && !has_it("streamed"));
    postgres.end(Signal::KILL);
    receiver.wait().unwrap();

    let postgres = Instance::start(&site, FIRST);
    let _postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(site.sql("SELECT count(*) FROM t WHERE word = 'onlylocal'"), "1");
}

/// The servers that are left keep the lease alive, while the WAL's next write hangs.
#[test]
#[ignore = "needs PostgreSQL"]
fn only_local_commits_are_seen_while_the_wal_has_no_server() {
    let site = Site::new("4GiB");
    let _postgres = site.set_up(&format!(
        "{QUIET}\nshared_buffers = 32MB\nbgwriter_lru_maxpages = 0\nmax_prepared_transactions = 2"
    ));
    site.sql(
        "CREATE TABLE t AS SELECT 0 AS n; BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'p'",
    );
    let check = |sum| format!("SELECT 1 / (sum(n) = {sum})::int FROM t;");
    // This much WAL has a part on every pair.
    let long = "SELECT pg_logical_emit_message(true, '', repeat('x', 8000000));";
    let rehearsal = format!("INSERT INTO t VALUES (0); {long} {}", check(0));
    let [mut local, mut first, mut second] = [(); 3].map(|()| session(&site, "db", &rehearsal));

    let servers = [0, 1].map(server);
    site.freeze_pair(servers);
    assert_eq!(local(&format!("SET synchronous_commit = local; {long}")), NO_ERROR);
    for _ in 0..20 {
        assert_eq!(local("INSERT INTO t VALUES (10);"), NO_ERROR);
    }
    let waiting = [
        thread::spawn(move || first("COMMIT PREPARED 'p';")),
        thread::spawn(move || second("INSERT INTO t VALUES (2);")),
    ];
    thread::sleep(Duration::from_secs(1));
    assert_eq!(local(&check(200)), NO_ERROR);
    assert!(waiting.iter().all(|it| !it.is_finished()));
    servers.into_iter().for_each(|it| site.cluster.thaw(it).unwrap());
    assert_eq!(waiting.map(|it| it.join().unwrap()), [NO_ERROR; 2]);
    assert_eq!(local(&check(203)), NO_ERROR);
}

/// As if one shard had missed its part of the last groups, while the others took theirs.
#[test]
#[ignore = "needs PostgreSQL"]
fn wal_beyond_a_gap_never_comes_back() {
    let site = Site::new("4GiB");
    let postgres =
        site.set_up(&format!("{QUIET}\nshared_buffers = 32MB\nbgwriter_lru_maxpages = 0"));
    let insert = |word, rows| {
        format!("INSERT INTO t SELECT repeat('{word}', 100) FROM generate_series(1, {rows})")
    };
    let inserts = [insert("kept", 50), insert("torn", 500), insert("late", 50), insert("late", 50)];
    site.sql(&format!("CREATE TABLE t (word text); {}", inserts.join(";")));
    postgres.end(Signal::KILL);

    let volume = site.attach();
    let id = onecopy_cluster::Control::new(site.cluster.file()).volume("pg").unwrap().id;
    let mut lister =
        onecopy_inspect::Lister::new(site.cluster.file(), Duration::from_mins(1)).unwrap();
    let blocks = lister.with_data(id, 0..volume.blocks()).unwrap().into_iter().map(|block| {
        let mut bytes = [0; BLOCK_SIZE];
        volume.read_uncached(block, &mut bytes).unwrap();
        (block, bytes)
    });
    let blocks = Vec::from_iter(blocks);
    let mut torn = blocks.iter().filter(|it| it.1.windows(12).any(|it| it == b"torntorntorn"));
    let &(gap, lost) = torn.nth(5).unwrap();
    volume.discard_range(gap..gap + 1).unwrap();
    drop(volume);
    site.rebuild(FIRST, "pg");
    site.assert_refused(FIRST, &["of its WAL is missing"]);

    // Had the block never arrived, no other of its run would say in its last word that it has.
    let volume = site.attach();
    let word = |bytes: &[u8], at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().unwrap());
    for (block, mut bytes) in blocks {
        let is_padded = (word(&bytes, 24) >> 32) as usize <= BLOCK_SIZE - 40;
        if block != gap && word(&bytes, 0) == word(&lost, 0) && is_padded {
            let stored = word(&bytes, BLOCK_SIZE - 8).min(word(&lost, 8));
            bytes[BLOCK_SIZE - 8..].copy_from_slice(&stored.to_le_bytes());
            volume.write(block, &bytes, onecopy_client::Placement::Uncached).unwrap();
        }
    }
    drop(volume);
    site.rebuild(FIRST, "pg");
    let postgres = Instance::start(&site, FIRST);
    site.sql(&insert("anew", 100));
    let _postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(
        site.sql("SELECT left(word, 4), count(*) FROM t GROUP BY 1 ORDER BY 1"),
        "anew|100\nkept|50"
    );
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_image_of_the_volume_is_a_whole_backup() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(QUIET);
    site.sql(&format!("CREATE TABLE t AS {ROWS}"));
    postgres.end(Signal::QUIT);
    let image = site.cluster.dir().join("image");
    site.detach();
    site.cluster.onecopy("volume export pg").arg(&image).ok();
    site.cluster.onecopy("volume import restored").arg(&image).ok();

    let postgres = Instance::start(&site, FIRST);
    site.sql("DROP TABLE t");
    let rebuild = |rest| site.command(&format!("{AGENT} rebuild --cluster cluster.toml {rest}"));
    fails(&mut rebuild("--volume restored install"), &["is not empty"]);
    site.cluster.onecopy("volume create used --size 1GiB").ok();
    fails(&mut rebuild("--volume used new"), &["holds no whole instance"]);
    postgres.end(Signal::QUIT);
    site.set(FIRST, "onecopy.volume = restored");
    site.assert_refused(FIRST, &["has used another volume", "rebuild"]);

    site.rebuild(FIRST, "restored");
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql("SELECT sum(n) FROM t"), SUM);
}

impl Site {
    /// Returns once only the shards that are on both have no server.
    pub fn freeze_pair(&self, servers: [onecopy_launch::Role; 2]) {
        self.cluster.freeze_together(servers).unwrap();
        let control = onecopy_cluster::Control::new(self.cluster.file());
        eventually("the shards that can have failed over", || {
            let is_frozen = |it: onecopy_wire::Member| servers.contains(&server(it.server.0));
            let mut shards = control.map().unwrap().shards.into_iter();
            shards.all(|it| {
                it.primary.zip(it.mirror).is_none_or(|it| is_frozen(it.0) == is_frozen(it.1))
            })
        });
    }

    /// Takes the volume, once PostgreSQL has let go of it.
    pub fn attach(&self) -> EngineVolume {
        let mut volume = None;
        eventually("the volume is free", || {
            volume = EngineVolume::open(self.cluster.file(), "pg", EngineOptions::default()).ok();
            volume.is_some()
        });
        volume.unwrap()
    }

    pub fn detach(&self) {
        eventually("it is detached", || {
            self.cluster.onecopy("volume detach pg").output().status.success()
        });
    }
}
