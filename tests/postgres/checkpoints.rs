//! A checkpoint waits for its pages, even when all else that it writes gets through.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use onecopy_cluster::Control;
use onecopy_inspect::Lister;
use onecopy_wire::BlockAddr;

use crate::common::{eventually, server};
use crate::instance::{AGENT, FIRST};
use crate::rebuilds::QUIET;
use crate::site::{Site, run};

/// The pairs of servers whose blocks these statements write.
fn pairs_written_by(site: &Site, statements: &str) -> BTreeSet<[u32; 2]> {
    let control = Control::new(site.cluster.file());
    let (volume, shards) = (control.volume("pg").unwrap(), control.map().unwrap().shards);
    let mut lister = Lister::new(site.cluster.file(), Duration::from_mins(1)).unwrap();
    let before = lister.list(volume.id, 0..volume.blocks).unwrap();
    site.sql(statements);
    let after = lister.list(volume.id, 0..volume.blocks).unwrap();
    let blocks = after.with_data.iter().map(|block| BlockAddr::new(volume.id, block));
    let written = blocks.filter(|&it| before.newest_beside(it) != after.newest_beside(it));
    let homes = written.map(|it| shards[it.shard(shards.len()).0 as usize].home.map(|it| it.0));
    homes.map(|[one, other]| [one.min(other), one.max(other)]).collect()
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_checkpoint_waits_for_writes_that_a_frozen_server_holds_up() {
    let site = Site::with_servers(6, "4GiB");
    let settings = "shared_buffers = 128MB\nbgwriter_lru_maxpages = 0\nfull_page_writes = off";
    let mut postgres = site.set_up(&format!("{QUIET}\n{settings}"));
    site.sql("CHECKPOINT");
    let table = "CREATE TABLE t WITH (fillfactor = 10) AS
        SELECT n, repeat('x', 900) FROM generate_series(0, 1599) AS n; CHECKPOINT";
    let of_table = pairs_written_by(&site, table);
    // It changes a page of each stripe, with less than a stripe of WAL.
    let update = "UPDATE t SET n = n + 1600 WHERE n % 16 = 0";
    let waits = "SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
    site.sql(&format!("{waits}; {update}; CHECKPOINT"));
    let filler = "SELECT pg_logical_emit_message(true, '', ''); CHECKPOINT;";
    let of_the_rest = pairs_written_by(&site, &format!("{} {update}", filler.repeat(8)));
    let pair = of_table.difference(&of_the_rest).next().unwrap().map(server);

    site.freeze_pair(pair);
    let mut checkpoint = site.psql(FIRST, "db", "CHECKPOINT");
    let checkpoint = thread::spawn(move || run(&mut checkpoint));
    eventually("it waits", || checkpoint.is_finished() || site.sql(waits).starts_with("Onecopy"));
    // If this is too short, the test only proves less.
    thread::sleep(Duration::from_secs(2));
    assert!(!checkpoint.is_finished(), "the checkpoint has ended without its pages");

    pair.into_iter().for_each(|it| site.cluster.thaw(it).unwrap());
    checkpoint.join().unwrap().unwrap();
    postgres.crash(&site, AGENT);
    assert_eq!(site.sql("SELECT count(*) FROM t WHERE n >= 3200"), "100");
}
