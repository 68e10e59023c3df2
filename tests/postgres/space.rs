//! Relations' sizes and places on the volume, through truncation, drops and crashes.

use std::fs::File;

use onecopy_client::{BLOCK_SIZE, Placement};
use onecopy_wire::ZERO_BLOCK;
use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::releases::site_of;
use crate::site::{Site, fails, ok, run};

const MIB: u64 = 1 << 20;
const CELL: u64 = 32 << 10;
const NEXT_SEGMENT: &str = "SELECT pg_current_xact_id(); SELECT pg_switch_wal();";

/// A table of about 10 MiB.
fn fill(table: &str) -> String {
    format!("INSERT INTO {table} SELECT n, repeat('x', 1000) FROM generate_series(1, 9000) AS n")
}

/// By relations.
fn used(site: &Site) -> u64 {
    let query =
        "SELECT max(value) - min(value) FROM onecopy_stats WHERE name ~ '^(used|wal)_bytes'";
    ok(&mut site.psql(FIRST, "postgres", query)).parse().unwrap()
}

fn await_used(site: &Site, what: &str, most: u64) {
    eventually(&format!("{what} has given space back"), || used(site) <= most);
}

/// COPY extends `t` by more pages than it fills, and those are never written.
fn assert_grows_over_zeros(site: &Site, postgres: Instance) -> Instance {
    site.sql("COPY t (filler) FROM PROGRAM 'seq 10000'");
    postgres.end(Signal::INT);
    let postgres = Instance::start(site, FIRST);
    let unused_are_zero =
        "SELECT bool_and(get_raw_page('t', n) = decode(repeat('00', 8192), 'hex'))
        FROM generate_series((SELECT (max(ctid)::text::point)[0]::int + 1 FROM t WHERE n IS NULL),
                             pg_relation_size('t') / 8192 - 1) AS n";
    assert_eq!(site.sql(unused_are_zero), "t");
    postgres
}

#[test]
#[ignore = "needs PostgreSQL"]
fn vacuum_truncate_and_drops_give_space_back_and_it_reads_as_zeros() {
    let site = Site::new("4GiB");
    let postgres = site.set_up("autovacuum = off");
    site.sql("CREATE EXTENSION pageinspect; CREATE TABLE t (n int, filler text)");
    let empty = used(&site);

    site.sql(&fill("t"));
    assert!(used(&site) >= empty + 10 * MIB);
    site.sql("CHECKPOINT; DELETE FROM t WHERE n > 70; VACUUM t");
    await_used(&site, "VACUUM", empty + 3 * MIB);
    let postgres = assert_grows_over_zeros(&site, postgres);

    site.sql(&format!("{}; CHECKPOINT; TRUNCATE t", fill("t")));
    await_used(&site, "TRUNCATE", empty);
    let _postgres = assert_grows_over_zeros(&site, postgres);

    site.sql("DROP TABLE t");
    await_used(&site, "DROP TABLE", empty);
    let forks =
        site.sh(&format!("find data-{FIRST}/pg_tblspc -type f -name '[0-9]*' -printf '%s '"));
    // Each has whole cells at least, and whole extents past its first MiB.
    let units = |bytes: u64| bytes.next_multiple_of(if bytes > MIB { MIB } else { CELL });
    let size: u64 = forks.split(' ').map(|it| units(it.parse().unwrap())).sum();
    ok(&mut site.psql(FIRST, "postgres", "DROP DATABASE db; DROP TABLESPACE volume"));
    await_used(&site, "DROP DATABASE", empty - size);
}

/// Fills a volume with sequences, and drops so many of them. Each takes an extent, since the cluster
/// may still go back to a release that knows no cells.
fn start_with_room_for(extents: u32) -> (Site, Instance) {
    let site = site_of("5f34b55b");
    site.initdb(FIRST, "autovacuum = off");
    let postgres = Instance::start(&site, FIRST);
    // The WAL then has chunks to use again, and takes none of that room.
    let switch = NEXT_SEGMENT.repeat(4);
    let make = Vec::from_iter((0..1024).map(|n| format!("CREATE SEQUENCE s{n}"))).join(";");
    fails(&mut site.psql(FIRST, "postgres", &(switch + &make)), &["the volume is full"]);
    let names = Vec::from_iter((0..extents).map(|n| format!("s{n}"))).join(",");
    ok(&mut site.psql(FIRST, "postgres", &format!("DROP SEQUENCE {names}; CHECKPOINT")));
    (site, postgres)
}

/// A table with a page for each row, so that it takes little WAL.
fn sparse_table(name: &str, mebibytes: u32) -> String {
    format!(
        "CREATE TABLE {name} (filler text) WITH (fillfactor = 10);
         INSERT INTO {name} SELECT repeat('x', 500) FROM generate_series(1, 128 * {mebibytes})"
    )
}

/// The same where forks start in cells. A table takes the extents, and sequences the last cells.
fn start_in_cells_with_room_for(extents: u32) -> (Site, Instance) {
    let site = Site::new("512MiB");
    site.initdb(FIRST, "autovacuum = off");
    let postgres = Instance::start(&site, FIRST);
    let sql = |statements: &str| site.psql(FIRST, "postgres", statements);
    ok(&mut sql(&format!("CREATE EXTENSION onecopy; {}", sparse_table("room", extents))));
    // These give `pg_attribute` a second MiB, which it could not get on a full volume.
    let columns = Vec::from_iter((0..1600).map(|n| format!("c{n} int"))).join(",");
    (0..3).for_each(|n| _ = ok(&mut sql(&format!("CREATE TABLE wide{n} ({columns})"))));
    fails(&mut sql(&sparse_table("ballast", 512)), &["the volume is full"]);
    let before = used(&site);
    ok(&mut sql("CREATE SEQUENCE in_a_cell"));
    assert!(used(&site) < before + MIB);
    let make = Vec::from_iter((0..1024).map(|n| format!("CREATE SEQUENCE s{n}"))).join(";");
    fails(&mut sql(&make), &["the volume is full"]);
    ok(&mut sql("DROP TABLE room; CHECKPOINT"));
    (site, postgres)
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_full_volume_fails_the_statement_and_can_be_grown() {
    let (site, _postgres) = start_with_room_for(8);
    assert_statement_fails_until_grown(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_full_volume_with_cells_fails_the_statement_and_can_be_grown() {
    let (site, _postgres) = start_in_cells_with_room_for(8);
    assert_statement_fails_until_grown(&site);
}

fn assert_statement_fails_until_grown(site: &Site) {
    let sql = |statements: &str| site.psql(FIRST, "postgres", statements);
    ok(&mut sql(&format!(
        "CREATE TABLESPACE volume LOCATION '{}'; CREATE TABLE t (n int, filler text) TABLESPACE volume",
        site.path("tablespace").display()
    )));
    fails(&mut sql(&fill("t")), &["the volume is full", "onecopy volume resize"]);
    site.cluster.onecopy("volume resize pg --size 2GiB").ok();
    eventually("the agent hears of the new size", || run(&mut sql(&fill("t"))).is_ok());
    let moved = "ALTER TABLE t SET TABLESPACE pg_default; SELECT count(*) FROM t;
        ALTER TABLE t SET TABLESPACE volume; SELECT count(*) FROM t";
    assert_eq!(ok(&mut sql(moved)), "9000\n9000");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_recovery_that_finds_the_volume_full_says_so_and_ends_once_it_is_grown() {
    let (site, postgres) = start_with_room_for(16);
    let make = format!("CREATE TABLE t (n int, filler text) TABLESPACE volume; {}", fill("t"));
    assert_recovery_fails_until_grown(&site, postgres, &make, |n| format!("CREATE SEQUENCE p{n}"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_recovery_that_finds_a_volume_with_cells_full_says_so_and_ends_once_it_is_grown() {
    let (site, postgres) = start_in_cells_with_room_for(64);
    // It is larger than the stock of spare cells and the probes, whose room a start gets back.
    let make = sparse_table("t", 32);
    assert_recovery_fails_until_grown(&site, postgres, &make, |n| {
        sparse_table(&format!("p{n}"), 2)
    });
}

/// Redo needs the dropped table again, whose room the WAL has taken. A `probe` needs an extent.
fn assert_recovery_fails_until_grown(
    site: &Site,
    postgres: Instance,
    make: &str,
    probe: fn(u32) -> String,
) {
    let sql = |statements: &str| ok(&mut site.psql(FIRST, "postgres", statements));
    sql(&format!("CREATE TABLESPACE volume LOCATION '{}'", site.path("tablespace").display()));
    sql(&format!("{make}; CHECKPOINT; DROP TABLE t; CREATE TABLE kept ()"));
    let probes = Vec::from_iter((0..40).map(|n| format!("{NEXT_SEGMENT} {}", probe(n))));
    fails(&mut site.psql(FIRST, "postgres", &probes.join(";")), &["the volume is full"]);
    postgres.end(Signal::QUIT);
    site.assert_refused(FIRST, &["the volume is full", "onecopy volume resize"]);
    site.cluster.onecopy("volume resize pg --size 2GiB").ok();
    let _postgres = Instance::start(site, FIRST);
    assert_eq!(sql("SELECT count(*), to_regclass('t') FROM kept"), "0|");
}

/// Only small forks may take the cells at the volume's end, and a start makes the dropped one at once.
#[test]
#[ignore = "needs PostgreSQL"]
fn free_cells_at_the_volumes_end_do_not_hide_the_room_before_them() {
    let (site, postgres) = start_in_cells_with_room_for(1);
    let sql = |statements: &str| ok(&mut site.psql(FIRST, "postgres", statements));
    let count: u32 = sql("SELECT count(*) FROM pg_sequences").parse().unwrap();
    let late = (count - 350..count).filter(|n| n % 16 > 0).map(|n| format!("s{n}"));
    sql(&format!("DROP SEQUENCE IF EXISTS {}", Vec::from_iter(late).join(",")));
    let full = used(&site);
    sql("DROP TABLE ballast; CHECKPOINT");
    await_used(&site, "DROP TABLE", full / 3);
    for name in ["a", "b", "c", "t"] {
        sql(&sparse_table(name, 2));
    }
    let before = used(&site);
    sql("CHECKPOINT; DROP TABLE t");
    await_used(&site, "DROP TABLE", before - 2 * MIB);
    postgres.end(Signal::QUIT);
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql("SELECT count(*), to_regclass('t') FROM c"), "256|");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn relations_without_wal_survive_a_crash_as_they_do_in_files() {
    let site = Site::new("4GiB");
    let mut postgres = site.set_up("shared_buffers = 1MB");
    site.sql(
        "CREATE UNLOGGED TABLE u (n int PRIMARY KEY, filler text); CREATE UNLOGGED SEQUENCE s",
    );
    site.sql(&format!("{}; SELECT setval('s', 50); CHECKPOINT", fill("u")));
    site.sql(&format!(
        "BEGIN; CREATE TABLE t (n int PRIMARY KEY, filler text); {}; COMMIT",
        fill("t")
    ));
    postgres.crash(&site, "onecopy-postgres-agent");

    let counts = "SELECT count(*) FROM t; SELECT count(*) FROM u; SELECT nextval('s')";
    assert_eq!(site.sql(counts), "9000\n0\n1");
    site.sql(&fill("u"));
    postgres.end(Signal::INT);
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql(counts), "9000\n9000\n2");
    site.assert_amcheck_is_clean();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn recovery_repairs_files_whose_sizes_a_power_cut_has_set_back() {
    let site = Site::new("4GiB");
    let postgres = site.set_up("shared_buffers = 1MB\nautovacuum = off");
    site.sql("CREATE TABLE grew (n int, filler text); CREATE TABLE shrank (LIKE grew)");
    site.sql(&format!("{}; {}; CHECKPOINT", fill("grew"), fill("shrank")));
    let files = ["grew", "shrank"].map(|table| {
        let path = site.sql(&format!("SELECT pg_relation_filepath('{table}')"));
        let file = File::options().write(true).open(site.path(&format!("data-{FIRST}/{path}")));
        file.and_then(|file| Ok((file.metadata()?.len(), file))).unwrap()
    });
    site.sql(&format!("{}; DELETE FROM shrank WHERE n > 10; VACUUM shrank", fill("grew")));
    postgres.end(Signal::QUIT);
    for (length, file) in files {
        assert_ne!(file.metadata().unwrap().len(), length);
        file.set_len(length).unwrap();
    }

    let _postgres = Instance::start(&site, FIRST);
    site.sql(&fill("shrank"));
    assert_eq!(site.sql("SELECT count(*) FROM grew; SELECT count(*) FROM shrank"), "18000\n9010");
    site.assert_amcheck_is_clean();
}

/// Runs a statement for each of the tables, whose number is its `%s`.
fn on_small_tables(site: &Site, statement: &str) -> String {
    let each = (1..=200).map(|n| statement.replace("%s", &n.to_string()));
    ok(&mut site.psql(FIRST, "postgres", &Vec::from_iter(each).join(";")))
}

#[test]
#[ignore = "needs PostgreSQL"]
fn small_tables_share_extents_and_give_them_back_and_a_lost_list_of_those_is_noticed() {
    let site = Site::new("256MiB");
    site.initdb(FIRST, "autovacuum = off\nsynchronous_commit = off\nshared_buffers = 1MB");
    let postgres = Instance::start(&site, FIRST);
    let sql = |statements: &str| ok(&mut site.psql(FIRST, "postgres", statements));
    sql("CREATE EXTENSION onecopy");
    on_small_tables(&site, "CREATE TABLE t%s AS SELECT %s AS n");
    sql("SET synchronous_commit = on; CREATE TABLE t (n int, filler text)");
    let postgres = site.lose_host(postgres, Signal::KILL);
    let rows = on_small_tables(&site, "TABLE t%s");
    assert!(rows.lines().map(|it| it.parse::<u32>().unwrap()).eq(1..=200), "{rows}");

    let before = used(&site);
    on_small_tables(&site, "DROP TABLE t%s");
    await_used(&site, "DROP TABLE", before - 5 * MIB);
    assert_eq!(sql(&format!("{}; SELECT count(*) FROM t", fill("t"))), "9000");
    postgres.end(Signal::INT);

    // The first list of cells has the catalogs'.
    let (volume, mut list) = (site.attach(), [0; BLOCK_SIZE]);
    let block =
        (64..96).find(|&it| volume.read_uncached(it, &mut list).is_ok() && list != ZERO_BLOCK);
    let block = block.unwrap();
    let lost = format!("it has lost block {block}");
    volume.close();
    let write = |list| site.attach().write(block, list, Placement::Uncached).unwrap();
    write(&ZERO_BLOCK);
    site.assert_refused(FIRST, &[&lost]);
    // The count of its writes is in its last entry that names no fork.
    let mut older = list;
    let entry = older.chunks_mut(16).rfind(|entry| entry[15] >> 4 < 4).unwrap();
    entry[..8].copy_from_slice(&1_u64.to_le_bytes());
    write(&older);
    site.assert_refused(FIRST, &[&lost, "has an older one"]);
    write(&list);
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql("SELECT count(*) FROM t"), "9000");
}
