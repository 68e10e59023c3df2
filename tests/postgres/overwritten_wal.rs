//! What someone writes over WAL, `pg_control` or a mapping is passed on to nobody.

use std::io::Read;
use std::process::Stdio;

use rustix::process::Signal;

use crate::backups::BACKUP;
use crate::common::eventually;
use crate::instance::{AGENT, FIRST, Instance};
use crate::rebuilds::QUIET;
use crate::site::{Site, ok, run};

/// Ends a segment, keeps a copy of it in `right`, and gives its name.
fn finish_segment(site: &Site) -> String {
    let switch = "CREATE TABLE t AS SELECT 'spoilme'; DROP TABLE t;
                  SELECT pg_walfile_name(pg_switch_wal())";
    let segment = ok(&mut site.psql(FIRST, "postgres", switch));
    site.sh(&format!("cp data-{FIRST}/pg_wal/{segment} right"));
    segment
}

fn spoil(site: &Site, segment: &str) {
    site.sh(&format!(
        "cd data-{FIRST}/pg_wal; at=$(grep -abo spoilme {segment} | sed 's/:.*//;q')
         echo | dd of={segment} bs=1 seek=$at conv=notrunc"
    ));
}

fn await_restart(site: &Site, postgres: &Instance, restarts: usize) {
    eventually("it is back", || {
        postgres.log().matches("reinitializing").count() == restarts
            && run(&mut site.psql(FIRST, "postgres", "SELECT")).is_ok()
    });
}

#[test]
#[ignore = "needs PostgreSQL"]
fn wal_that_is_overwritten_after_it_was_stored_is_not_archived() {
    let site = Site::new("4GiB");
    let command = "touch ../%f; until [ -e ../archive ]; do sleep 0.1; done; cp %p ../archive/%f";
    site.initdb(FIRST, &format!("{QUIET}\narchive_mode = on\narchive_command = '{command}'"));
    let _postgres = Instance::start(&site, FIRST);
    let segment = finish_segment(&site);
    eventually("the command runs", || site.path(&segment).exists());
    spoil(&site, &segment);
    site.sh("mkdir archive");
    let archived = "SELECT 1 / count(*) FROM pg_stat_archiver WHERE last_archived_wal";
    let archived = &format!("{archived} >= '{segment}'");
    eventually("it is archived", || run(&mut site.psql(FIRST, "postgres", archived)).is_ok());
    let is_right = run(&mut site.command(&format!("cmp right archive/{segment}"))).is_ok();
    assert!(is_right, "the archive has spoilt WAL");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn overwritten_wal_is_not_streamed_even_if_it_is_from_before_the_move() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, &format!("{QUIET}\nwal_keep_size = 1GB\nshared_preload_libraries = ''"));
    let mut postgres = Instance::start(&site, FIRST);
    for (round, slot) in ["moved", "logged"].into_iter().enumerate() {
        let reserve =
            format!("CHECKPOINT; SELECT pg_create_physical_replication_slot('{slot}', true)");
        ok(&mut site.psql(FIRST, "postgres", &reserve));
        let segment = finish_segment(&site);
        let end = ok(&mut site.psql(FIRST, "postgres", "SELECT pg_current_wal_lsn()"));
        // The stop also empties the WAL's buffers.
        postgres.end(Signal::INT);
        if slot == "moved" {
            site.sh(&format!("{AGENT} move --cluster cluster.toml --volume pg data-{FIRST}"));
        }
        postgres = Instance::start(&site, FIRST);
        spoil(&site, &segment);
        let receive = format!("mkdir -p {slot}; pg_receivewal -n -D {slot} -S {slot} -E {end}");
        run(site.command("sh -c").arg(&receive)).expect_err("it has been given spoilt WAL");
        await_restart(&site, &postgres, round + 1);
        site.sh(&format!("{receive}; cmp right {slot}/{segment}"));
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_backup_takes_neither_an_old_control_file_nor_overwritten_wal() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, QUIET);
    let postgres = Instance::start(&site, FIRST);
    let control = format!("data-{FIRST}/global/pg_control");
    site.sh(&format!("cp {control} old"));
    // Its checkpoint is over by its first byte, and it cannot end until the rest is read.
    let back_up_beside = |damage: &dyn Fn()| {
        let mut backup = site.command(&format!("{BACKUP} -D - -F tar -X fetch"));
        let (mut backup, mut first) = (backup.stdout(Stdio::piped()).spawn().unwrap(), [0]);
        backup.stdout.as_mut().unwrap().read_exact(&mut first).unwrap();
        damage();
        let output = backup.wait_with_output().unwrap();
        std::fs::write(site.path("backup"), [&first, &output.stdout[..]].concat()).unwrap();
        output.status.success()
    };
    assert!(back_up_beside(&|| drop(site.sh(&format!("cp {control} new; cp old {control}")))));
    site.sh("tar -xOf backup global/pg_control | cmp - new");
    assert!(!back_up_beside(&|| spoil(&site, &finish_segment(&site))));
    await_restart(&site, &postgres, 1);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_overwritten_mapping_is_neither_decoded_with_nor_stored() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(&format!("{QUIET}\nwal_level = logical"));
    let columns = Vec::from_iter((0..1200).map(|it| format!("c{it} int"))).join(", ");
    // The last transaction looks at rows of the catalog that the rewrite has moved.
    site.sql(&format!(
        "SELECT pg_create_logical_replication_slot('feed', 'test_decoding');
         CREATE TABLE t (n int); CREATE TABLE wide ({columns}); CHECKPOINT;
         BEGIN; INSERT INTO t VALUES (1); ALTER TABLE t ADD m int; INSERT INTO t VALUES (2, 3);
         ALTER TABLE t RENAME m TO k; INSERT INTO t VALUES (4, 5); COMMIT; VACUUM FULL pg_attribute"
    ));
    let decode = "SELECT data FROM pg_logical_slot_peek_changes('feed', NULL, NULL)";
    let right = site.sql(decode);
    assert!(right.contains("m[integer]:3") && right.contains("k[integer]:5"), "{right}");
    let zero = "for it in *; do size=$(stat -c %s $it); : >$it; truncate -s $size $it; done";
    // The first restart replays the rewrite, and the others take its files from the volume.
    for (round, statement) in [decode, "CHECKPOINT", decode].into_iter().enumerate() {
        site.sh(&format!("cd data-{FIRST}/pg_logical/mappings; {zero}"));
        run(&mut site.psql(FIRST, "db", statement)).expect_err(statement);
        await_restart(&site, &postgres, round + 1);
        assert_eq!(site.sql(decode), right);
    }
}
