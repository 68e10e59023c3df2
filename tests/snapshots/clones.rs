//! Thin clones: what they read as, what they take, and the ways in which they end.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use onecopy_client::{
    Client, EngineOptions, EngineVolume, Error, Failure, Options, Placement, Version, Volume,
    WriteOptions,
};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::Lister;
use onecopy_wire::inspect::PAGE;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ZERO_BLOCK};
use serde_json::Value;

use crate::common::{
    PATIENCE, StopOnDrop, TestCluster, assert_holds, eventually, fill, image,
    let_disks_note_their_commits, pattern, server,
};
use crate::deletions::fill_disks;
use crate::upkeep::{replace_every_disk, rot};
use crate::{BLOCKS, expect, filled};

/// [`filled`], and `copy` as a clone of `db@a`.
fn cloned(servers: u32) -> (TestCluster, Volume, Volume) {
    let (cluster, db) = filled(servers);
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("volume clone db@a copy").ok();
    let copy = db.client().volume("copy").unwrap();
    (cluster, db, copy)
}

fn row(cluster: &TestCluster, name: &str) -> Value {
    let rows = cluster.onecopy("volume list").json();
    rows.as_array().unwrap().iter().find(|it| it["name"] == name).unwrap().clone()
}

#[track_caller]
fn await_space(cluster: &TestCluster, name: &str, blocks: usize) {
    eventually("it takes that space", || row(cluster, name)["used"] == blocks * BLOCK_SIZE);
}

fn exported(cluster: &TestCluster, name: &str) -> Vec<u8> {
    cluster.onecopy(&format!("volume export --raw {name} -")).bytes()
}

fn zeros(blocks: usize) -> Vec<u8> {
    vec![0; blocks * BLOCK_SIZE]
}

#[test]
fn a_clone_and_its_parents_volume_share_no_write_and_it_takes_space_only_for_its_own() {
    let (cluster, db, copy) = cloned(3);
    assert_eq!(row(&cluster, "copy")["parent"], "db@a");
    assert_eq!(cluster.onecopy("snapshot list").json()[0]["clones"][0], "copy");
    fill(&db, 100..300, 1, Placement::Keep);
    db.discard_range(0..20).unwrap();
    fill(&copy, 200..220, 2, Placement::Evict);
    copy.discard_range(240..512).unwrap();
    await_space(&cluster, "copy", 20);

    let whole = [image(0..200, 0), image(200..220, 2), image(220..240, 0), zeros(272)].concat();
    assert!(copy.read_many(0..512).unwrap().iter().flat_map(|it| it.iter()).eq(&whole));
    assert!(exported(&cluster, "copy") == whole);
    let listed = Lister::new(cluster.file(), PATIENCE).unwrap().with_data(copy.id(), 0..512);
    assert!(listed.unwrap().iter().eq(0..240));
    assert_holds(&db, 100..300, 1);
    expect(&cluster, "db@a", BLOCKS, 0);

    let [inherited, hole] = [5, 300].map(|it| cluster.onecopy(&format!("where copy {it}")).json());
    assert_eq!((&inherited["version"], &hole["version"]), (&1.into(), &0.into()));
    assert_eq!(inherited["shard"], cluster.onecopy("where db 5").json()["shard"]);
    cluster.onecopy("write copy 5 --if-version 0").stdin(&ZERO_BLOCK).fails("version");
    cluster.onecopy("write copy 5 --if-version 1").stdin(&ZERO_BLOCK).ok();
    cluster.assert_audit_is_clean();

    cluster.onecopy("volume clone db copy2").fails("as in db@monday");
    cluster.onecopy("volume clone db@b copy2").fails("there is no snapshot 'db@b'");
    cluster.onecopy("volume clone db@a db").fails("already exists");
}

#[test]
fn a_snapshot_lists_what_it_has_though_that_was_discarded_later_and_nothing_discarded_earlier() {
    let (cluster, db, copy) = cloned(2);
    for (name, volume) in [("db", &db), ("copy", &copy)] {
        volume.discard_range(0..50).unwrap();
        cluster.onecopy(&format!("snapshot create {name}@old")).ok();
        for later in 1..4 {
            volume.discard_range(50 * later..50 * later + 50).unwrap();
            cluster.onecopy(&format!("snapshot create {name}@later{later}")).ok();
        }
        let old = db.client().volume(&format!("{name}@old")).unwrap().id();
        let mut lister = Lister::new(cluster.file(), PATIENCE).unwrap();
        assert!(lister.with_data(old, 0..512).unwrap().iter().eq(50..BLOCKS.end));
        assert!(lister.with_data(old, 90..110).unwrap().iter().eq(90..110));
    }
}

#[test]
fn a_thin_clone_of_a_large_volume_is_listed_whole_a_few_regions_at_a_time() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1TiB").ok();
    let db = cluster.client(0).volume("db").unwrap();
    let blocks = || (0..500).map(|it| it * 250_007);
    blocks().for_each(|it| fill(&db, it..it + 1, 0, Placement::Uncached));
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("volume clone db@a copy").ok();
    fill(&db, 0..100, 1, Placement::Uncached);
    let copy = db.client().volume("copy").unwrap();
    let listed = Lister::new(cluster.file(), PATIENCE).unwrap().with_data(copy.id(), 0..u64::MAX);
    assert!(listed.unwrap().iter().eq(blocks()));
}

#[test]
fn the_manuals_commands_leave_a_flat_clone_and_no_snapshot() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create ledger --size 2MiB").ok();
    fill(&cluster.client(0).volume("ledger").unwrap(), BLOCKS, 0, Placement::Uncached);
    // `tests/postgres` has that section's.
    let sections = include_str!("../../docs/staging.md").split("\n## ");
    let lines = sections.filter(|it| !it.starts_with("PostgreSQL")).flat_map(str::lines);
    lines.filter_map(|it| it.strip_prefix("onecopy ")).for_each(|it| _ = cluster.onecopy(it).ok());
    assert_eq!(crate::listed(&cluster), []);
    expect(&cluster, "staging", BLOCKS, 0);
}

#[test]
fn a_shrink_leaves_holes_in_a_clone_and_its_snapshots_keep_what_it_inherited() {
    let (cluster, db, _) = cloned(2);
    cluster.onecopy("volume resize db --size 512KiB --yes").ok();
    cluster.onecopy("snapshot create copy@large").ok();
    cluster.onecopy("volume resize copy --size 1MiB --yes").ok();
    cluster.onecopy("snapshot create copy@small").ok();
    cluster.onecopy("volume resize copy --size 4MiB").ok();
    cluster.onecopy("volume clone copy@small small").ok();
    cluster.onecopy("volume resize small --size 4MiB").ok();
    fill(&db.client().volume("copy").unwrap(), 0..8, 1, Placement::Uncached);
    let check = || {
        assert!(exported(&cluster, "copy@large") == [image(BLOCKS, 0), zeros(256)].concat());
        assert!(exported(&cluster, "small") == [image(0..128, 0), zeros(384)].concat());
        let whole = [image(0..8, 1), image(8..128, 0), zeros(384)].concat();
        assert!(exported(&cluster, "copy") == whole);
    };
    check();
    cluster.onecopy("volume flatten copy").ok();
    cluster.onecopy("snapshot delete db@a --yes").ok();
    cluster.onecopy("volume delete db --yes").ok();
    check();
}

#[test]
fn increments_and_rollbacks_of_a_clone_have_its_holes_and_nothing_of_a_flatten() {
    let (cluster, db, copy) = cloned(2);
    let export = |name: &str, earlier: Option<&str>| {
        let since = earlier.map(|it| format!("--since {}", cluster.dir().join(it).display()));
        let line = format!("volume export copy {}", since.unwrap_or_default());
        cluster.onecopy(&line).arg(cluster.dir().join(name)).json()["data_blocks"].clone()
    };
    assert_eq!(export("0", None), 256);
    cluster.onecopy("snapshot create copy@fresh").ok();
    fill(&db, BLOCKS, 1, Placement::Uncached);
    cluster.onecopy("snapshot rollback db@a --yes").ok();
    fill(&copy, 0..8, 2, Placement::Keep);
    copy.discard_range(8..16).unwrap();
    cluster.onecopy("volume resize copy --size 1MiB --yes").ok();
    cluster.onecopy("volume resize copy --size 4MiB").ok();
    cluster.onecopy("volume flatten copy").ok();
    cluster.onecopy("snapshot delete db@a --yes").ok();
    assert_eq!(export("1", Some("0")), 8);
    let import = |name, files: &[&str]| {
        let call = cluster.onecopy(&format!("volume import {name}"));
        files.iter().fold(call, |call, it| call.arg(cluster.dir().join(it))).ok();
        exported(&cluster, name)
    };
    assert!(
        import("one", &["0", "1"])
            == [image(0..8, 2), zeros(8), image(16..128, 0), zeros(384)].concat()
    );

    cluster.onecopy("snapshot rollback copy@fresh --yes").ok();
    let fresh = [image(BLOCKS, 0), zeros(256)].concat();
    assert!(exported(&cluster, "copy") == fresh);
    assert_eq!(export("2", Some("1")), 16 + 128);
    assert!(import("two", &["0", "1", "2"]) == fresh);
}

#[test]
fn cloning_flattening_and_deleting_the_parent_over_and_over_leaves_no_chain_and_no_space() {
    let (cluster, db) = filled(2);
    let mut parent = "db".to_owned();
    for round in 1..=10 {
        let name = format!("db-{round}");
        cluster.onecopy(&format!("snapshot create {parent}@s")).ok();
        cluster.onecopy(&format!("volume clone {parent}@s {name}")).ok();
        fill(&db.client().volume(&name).unwrap(), 0..8, round, Placement::Uncached);
        let [volume, snapshot] =
            [format!("volume delete {parent} --yes"), format!("snapshot delete {parent}@s --yes")];
        cluster.onecopy(&volume).fails(&format!("`onecopy snapshot delete {parent}@s`"));
        cluster.onecopy(&snapshot).fails(&format!("`onecopy volume flatten {name}`"));
        cluster.onecopy(&format!("volume flatten {name}")).ok();
        cluster.onecopy(&snapshot).ok();
        cluster.onecopy(&volume).ok();
        parent = name;
    }
    expect(&cluster, &parent, 0..8, 10);
    expect(&cluster, &parent, 8..256, 0);
    assert_eq!(row(&cluster, &parent)["parent"], Value::Null);
    fill(&db.client().volume(&parent).unwrap(), 0..200, 11, Placement::Uncached);
    await_space(&cluster, &parent, 256);
}

#[test]
fn no_deletion_of_another_snapshot_frees_what_a_clone_needs() {
    let (cluster, db) = filled(2);
    for (round, name) in (1..).zip(["old", "parent", "b", "c"]) {
        cluster.onecopy(&format!("snapshot create db@{name}")).ok();
        fill(&db, 0..64 * round, round as u32, Placement::Uncached);
    }
    cluster.onecopy("volume clone db@parent copy").ok();
    for name in ["b", "old", "c"] {
        cluster.onecopy(&format!("snapshot delete db@{name} --yes")).ok();
        assert!(
            exported(&cluster, "copy") == [image(0..64, 1), image(64..256, 0), zeros(256)].concat()
        );
    }
}

#[test]
fn a_flatten_that_is_killed_goes_on_and_changes_no_version_under_an_engine() {
    let (mut cluster, db, _) = cloned(3);
    fill(&db, 0..128, 1, Placement::Uncached);
    let engine = EngineVolume::open(cluster.file(), "copy", EngineOptions::default()).unwrap();
    let stop = AtomicBool::new(false);
    let last_round = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let rounds = (2..).take_while(|&round| round == 2 || !stop.load(SeqCst));
            let write =
                |block, round| engine.write(block, &pattern(block, round), Placement::Evict);
            rounds.inspect(|&round| (96..160).for_each(|it| _ = write(it, round).unwrap())).last()
        });
        let stop = StopOnDrop(&stop);
        let mut flatten = cluster.onecopy("volume flatten copy").spawn();
        eventually("it has begun", || row(&cluster, "copy")["used"].as_u64() > Some(64 * 8192));
        flatten.kill().unwrap();
        flatten.wait().unwrap();
        cluster.kill(server(0));
        cluster.restart(server(0)).unwrap();
        cluster.settle();
        cluster.onecopy("volume flatten copy").ok();
        cluster.onecopy("snapshot delete db@a --yes").ok();
        drop(stop);
        writer.join().unwrap().unwrap()
    });
    engine.detach().unwrap();
    let whole = [image(0..96, 0), image(96..160, last_round), image(160..256, 0), zeros(256)];
    assert!(exported(&cluster, "copy") == whole.concat());
    let options = WriteOptions { placement: Placement::Keep, if_version: Some(Version::INHERITED) };
    cluster.client(0).volume("copy").unwrap().write_with(0, &ZERO_BLOCK, options).unwrap();
}

#[test]
fn clones_outlast_every_disk_that_they_were_made_on() {
    let (mut cluster, db, copy) = cloned(3);
    cluster.onecopy("volume clone db@a flat").ok();
    cluster.onecopy("volume flatten flat").ok();
    fill(&db, 0..128, 1, Placement::Uncached);
    replace_every_disk(&mut cluster, |id| fill(&copy, 192..256, 2 + id, Placement::Uncached));
    expect(&cluster, "flat", BLOCKS, 0);
    expect(&cluster, "copy", 0..192, 0);
    expect(&cluster, "copy", 192..256, 3);
}

#[test]
fn a_node_hears_that_its_clone_is_deleted_from_servers_that_never_knew_it() {
    let (mut cluster, _, copy) = cloned(3);
    cluster.onecopy("volume delete copy --yes").ok();
    (0..3).for_each(|id| cluster.kill(server(id)));
    cluster.start_all().unwrap();
    cluster.settle();
    for result in (0..32).map(|it| copy.scan(16 * it)) {
        assert!(
            matches!(result, Err(Error::Failed { cause: Failure::UnknownVolume, .. })),
            "{result:?}"
        );
    }
}

#[test]
fn a_lost_block_of_the_parent_fails_a_read_and_a_flatten_until_the_clone_overwrites_it() {
    let (mut cluster, db, copy) = cloned(3);
    cluster.allow_error("");
    fill(&db, 0..8, 1, Placement::Uncached);
    let_disks_note_their_commits();
    (0..3).for_each(|id| rot(&cluster, id, 5));
    let lost = copy.read(5);
    assert!(matches!(lost, Err(Error::Failed { cause: Failure::Corrupt, .. })), "{lost:?}");
    let shown = || cluster.onecopy("recover db@a --json").output().stdout;
    eventually("it is listed", || String::from_utf8_lossy(&shown()).contains("\"silent_servers\""));
    assert_eq!(cluster.onecopy("recover db@a").json()["blocks"][0]["block"], 5);
    cluster.onecopy("recover db@a --zeros --yes").fails("can only be read");
    assert!(copy.discard(5).is_err(), "zeros would pass for its bytes");
    cluster.onecopy("volume flatten copy").fails("overwrite in copy");
    copy.write(5, &pattern(5, 0)).unwrap();
    cluster.onecopy("volume flatten copy").ok();
    cluster.onecopy("snapshot delete db@a --yes").ok();
    expect(&cluster, "copy", BLOCKS, 0);

    let_disks_note_their_commits();
    (0..3).for_each(|id| rot(&cluster, id, 6));
    assert!(cluster.client(0).volume("copy").unwrap().read(6).is_err());
    let listed = || String::from_utf8(cluster.onecopy("lost-blocks").output().stdout).unwrap();
    eventually("it is listed", || listed().contains("copy has lost 1 block: 6"));
    assert_eq!(cluster.onecopy("recover copy").json()["blocks"][0]["block"], 6);
    copy.write(6, &pattern(6, 0)).unwrap();
    eventually("it is gone", || listed().contains("no block is known to be lost"));
}

#[test]
fn on_a_full_disk_a_clone_is_made_and_read_and_its_flatten_says_what_it_lacks() {
    let (cluster, _, _) = cloned(2);
    fill_disks(&cluster);
    cluster.onecopy("volume clone db@a late").ok();
    cluster.onecopy("volume flatten late").fails("a disk is full");
    expect(&cluster, "late", BLOCKS, 0);
    cluster.onecopy("volume delete filler --yes").ok();
    eventually("there is room", || {
        cluster.onecopy("volume flatten late").output().status.success()
    });
    expect(&cluster, "late", BLOCKS, 0);
}

#[test]
fn a_clones_credential_reads_what_it_inherits_and_nothing_else_of_its_parents_volume() {
    let (cluster, _, _) = cloned(2);
    let issued = cluster.onecopy("credential issue node staging --volumes copy").json();
    let path = issued["file"].as_str().unwrap();
    let file = ClusterFile { credential: Some(path.into()), ..cluster.file().clone() };
    let client = Client::connect(&file, Options::default()).unwrap();
    let copy = client.volume("copy").unwrap();
    assert_holds(&copy, BLOCKS, 0);
    fill(&copy, 0..8, 1, Placement::Keep);
    assert!(client.volume("db").is_err() && client.volume("db@a").is_err());
    let listed = Lister::new(&file, PATIENCE).unwrap().with_data(copy.id(), 0..512);
    assert!(listed.unwrap().iter().eq(BLOCKS));
    for line in ["volume flatten copy", "volume clone db@a mine"] {
        let mut call = cluster.onecopy(line);
        call.command.env("ONECOPY_CREDENTIAL", path);
        call.fails("use an administrator's");
    }
}

#[test]
fn a_clones_credential_lists_more_inherited_blocks_of_a_shard_than_a_page_holds() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create origin --size 1TiB").ok();
    let origin = cluster.client(0).volume("origin").unwrap();
    let map = onecopy_cluster::Control::new(cluster.file()).map().unwrap();
    let is_in_first = |&it: &u64| map.locate(BlockAddr::new(origin.id(), it)).shard.0 == 0;
    let (blocks, bytes) = ((0..).filter(is_in_first).take(PAGE + 1), pattern(0, 0));
    origin.write_many(blocks.map(|it| (it, &bytes[..])), Placement::Uncached).unwrap();
    cluster.onecopy("snapshot create origin@a").ok();
    cluster.onecopy("volume clone origin@a db").ok();
    let export = cluster.as_reader("volume export db").arg(cluster.dir().join("backup"));
    assert_eq!(export.json()["data_blocks"], PAGE + 1);
}
