//! What slots only keep costs a start and a skeleton nothing, and is there when it is read.

use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::rebuilds::{QUIET, fill_reserve};
use crate::site::{Site, ok};

const SETTINGS: &str = "wal_level = logical\nmin_wal_size = 32MB\nmax_wal_size = 32MB";
const SLOT: &str = "SELECT FROM pg_create_logical_replication_slot('feed', 'test_decoding')";
const MIB: u64 = 1 << 20;

fn sql(site: &Site, statements: &str) -> String {
    ok(&mut site.psql(FIRST, "postgres", statements))
}

fn inserts(site: &Site, function: &str) -> String {
    let changes = format!("pg_logical_slot_{function}_changes('feed', NULL, NULL)");
    let values = "string_agg(substring(data FROM '\\d+$'), ',')";
    sql(site, &format!("SELECT {values} FROM {changes} WHERE data ~ 'INSERT'"))
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_start_leaves_kept_wal_on_the_volume_until_it_is_read_and_a_drop_frees_it() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, &format!("{QUIET}\n{SETTINGS}"));
    let postgres = Instance::start(&site, FIRST);
    fill_reserve(&site);
    let switch = "SELECT pg_walfile_name(pg_switch_wal())";
    sql(&site, &format!("CREATE EXTENSION onecopy; CREATE TABLE t (n int); {switch}; CHECKPOINT"));
    sql(&site, &format!("SELECT pg_create_physical_replication_slot('raw', true); {SLOT}"));
    let names = Vec::from_iter(
        (1..=6).map(|n| sql(&site, &format!("INSERT INTO t VALUES ({n}); {switch}"))),
    );
    let end = sql(&site, "SELECT pg_current_wal_lsn(); CHECKPOINT");
    let first = format!("data-{FIRST}/pg_wal/{}", names[0]);
    site.sh(&format!("cp -r data-{FIRST}/pg_wal right"));

    let postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(site.sh(&format!("stat -c %b {first}")), "0", "the start has read it");
    site.sh(&format!("mkdir sent; pg_receivewal --no-sync -n -S raw -D sent -E {end}"));
    names.iter().for_each(|name| _ = site.sh(&format!("cmp right/{name} sent/{name}")));

    postgres.end(Signal::INT);
    site.sh(&format!("dd if=/dev/zero of={first} bs=8K count=4 conv=notrunc"));
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(inserts(&site, "peek"), "1,2,3,4,5,6");

    let kept = site.stat("wal_bytes");
    sql(&site, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots; CHECKPOINT");
    eventually("one checkpoint has freed it", || site.stat("wal_bytes") <= kept - 48 * MIB);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn of_a_logical_slots_snapshots_only_the_one_that_it_starts_from_is_stored() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, &format!("{QUIET}\n{SETTINGS}\nmax_prepared_transactions = 1"));
    let postgres = Instance::start(&site, FIRST);
    sql(&site, &format!("CREATE TABLE t (n int); {SLOT}"));
    sql(&site, &SLOT.replace("feed", "forgotten"));
    let mark = "SELECT pg_log_standby_snapshot();";
    sql(&site, &format!("{} SELECT", format!("INSERT INTO t VALUES (0); {mark}").repeat(50)));
    // It is open at the slot's new start, so decoding from there needs the snapshot's file.
    sql(&site, &format!("BEGIN; INSERT INTO t VALUES (1); {mark} PREPARE TRANSACTION 'open'"));
    sql(&site, &format!("{mark} INSERT INTO t VALUES (2)"));
    (0..2).for_each(|_| _ = inserts(&site, "get"));
    sql(&site, "CHECKPOINT");
    let count = || site.sh(&format!("ls data-{FIRST}/pg_logical/snapshots")).lines().count();
    assert!(count() >= 50);

    let _postgres = site.lose_host(postgres, Signal::KILL);
    // The forgotten slot has no snapshot at its start, and keeps those up to its confirmed position.
    assert!(count() <= 2, "{}", count());
    sql(&site, "INSERT INTO t VALUES (3); COMMIT PREPARED 'open'");
    assert_eq!(inserts(&site, "get"), "3,1");
}
