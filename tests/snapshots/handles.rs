//! A handle belongs to one history of its volume.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use onecopy_client::{
    Access, Block, Change, EngineOptions, EngineVolume, Error, Placement, Request, Result, Volume,
};

use crate::common::{assert_holds, eventually, fill, pattern};
use crate::{BLOCKS, expect, filled};

#[track_caller]
fn assert_rolled_back<T>(result: Result<T>) {
    let error = result.map(drop).unwrap_err();
    assert!(matches!(&error, Error::RolledBack(name) if name == "db"), "{error:?}");
}

fn overwrite(bytes: &mut Block) -> Change {
    bytes.fill(1);
    Change::Write(())
}

fn shared_engine(cluster: &crate::TestCluster, name: &str) -> EngineVolume {
    let options = EngineOptions { access: Access::Shared, ..EngineOptions::default() };
    EngineVolume::open(cluster.file(), name, options).unwrap()
}

#[test]
fn every_call_of_an_idle_handle_fails_after_a_rollback_and_no_other_handle_does() {
    let (cluster, db) = filled(2);
    cluster.onecopy("volume create other --size 4MiB").ok();
    cluster.onecopy("snapshot create db@a").ok();
    fill(&db, 0..8, 1, Placement::Keep);
    let open = |name| db.client().volume(name).unwrap();
    let (other, snapshot, engine) = (open("other"), open("db@a"), shared_engine(&cluster, "db"));
    let grant = engine.claim(300).unwrap().grant;
    cluster.onecopy("snapshot rollback db@a --yes").ok();

    let bytes = pattern(0, 2);
    assert_rolled_back(db.write(0, &bytes));
    // The node has the block in its cache again, for a handle of the new history.
    assert_holds(&open("db"), 0..8, 0);
    assert!(db.cached(7).is_none() && db.blocks() == 0);
    assert_rolled_back(db.read(7));
    assert_rolled_back(db.scan(100));
    assert_rolled_back(db.discard_range(0..8));
    assert_rolled_back(db.update(0, |_| Change::Write(())));
    assert_rolled_back(db.settle());
    let long = (0..3000).map(|it| Request::Write(it % 256, &bytes, Placement::Keep.into()));
    db.batch(long).into_iter().for_each(assert_rolled_back);
    assert_rolled_back(engine.write(0, &bytes, Placement::Keep));
    assert!(grant.is_none_or(|it| !engine.holds(it)));

    expect(&cluster, "db", BLOCKS, 0);
    assert_holds(&snapshot, BLOCKS, 0);
    fill(&other, 0..8, 1, Placement::Keep);
}

#[test]
fn writers_that_try_again_through_a_rollback_leave_nothing_after_it() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    let write = |db: &Volume, block| db.write(block, &pattern(block, 1)).map(drop);
    let update = |db: &Volume, _| db.update(0, overwrite).map(drop);
    let has_failed = AtomicBool::new(false);
    thread::scope(|scope| {
        for call in [write, write, update, update] {
            let db = &db;
            let blocks = BLOCKS.cycle().take_while(|_| !has_failed.load(Ordering::Relaxed));
            let mut results = blocks.map(move |block| call(db, block));
            scope.spawn(move || results.find(|it| matches!(it, Err(Error::RolledBack(_)))));
        }
        let before = db.client().counters().writes;
        let rolled_back = catch_unwind(AssertUnwindSafe(|| {
            eventually("they write", || db.client().counters().writes > before + 8);
            cluster.onecopy("snapshot rollback db@a --yes").ok();
        }));
        // Otherwise only a rollback stops the writers.
        has_failed.store(rolled_back.is_err(), Ordering::Relaxed);
        rolled_back.unwrap();
    });
    expect(&cluster, "db", BLOCKS, 0);
}

#[test]
fn an_update_whose_function_outlasts_a_rollback_writes_nothing() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    assert_rolled_back(db.update(0, |bytes| {
        cluster.onecopy("snapshot rollback db@a --yes").ok();
        overwrite(bytes)
    }));
    expect(&cluster, "db", BLOCKS, 0);
}

#[test]
fn a_snapshots_block_cannot_be_claimed() {
    let (cluster, _db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    assert!(matches!(shared_engine(&cluster, "db@a").claim(0), Err(Error::Snapshot(_))));
}
