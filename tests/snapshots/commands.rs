//! What reads a snapshot, and what is refused.

use std::fs;

use onecopy_client::{
    Client, EngineOptions, EngineVolume, Error, Failure, Options, Placement, Source,
};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::Lister;
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};

use crate::common::gateway::{Gateway, WRITE};
use crate::common::{PATIENCE, assert_holds, eventually, fill, image, pattern};
use crate::{BLOCKS, expect, filled, listed, ready};

#[test]
fn every_way_in_reads_a_snapshot_and_none_changes_it() {
    let (cluster, db) = filled(2);
    assert_eq!(cluster.onecopy("snapshot create db@a").ok().trim(), "created db@a: 4.0 MiB");
    fill(&db, 100..300, 1, Placement::Keep);
    db.discard_range(0..10).unwrap();
    assert_eq!(listed(&cluster), [ready("db@a", 166)]);

    // The node has the volume's newer blocks in its cache, and keeps them.
    let snapshot = db.client().volume("db@a").unwrap();
    eventually("the block is cached", || db.read(299).unwrap().source() == Source::Local);
    assert_holds(&snapshot, BLOCKS, 0);
    assert!(*snapshot.read(299).unwrap() == ZERO_BLOCK && snapshot.cached(299).is_none());
    assert_holds(&db, 100..300, 1);
    let refusals = [snapshot.write(0, &ZERO_BLOCK).err(), snapshot.discard_range(0..9).err()];
    assert!(refusals.iter().all(|it| matches!(it, Some(Error::Snapshot(_)))), "{refusals:?}");
    let attached = EngineVolume::open(cluster.file(), "db@a", EngineOptions::default());
    assert!(matches!(attached, Err(Error::Snapshot(_))));

    assert!(cluster.onecopy("read db@a 100").bytes() == pattern(100, 0));
    cluster.onecopy("read db@a 512").fails("has 512 blocks");
    let [then, now] = ["db@a", "db"].map(|it| cluster.onecopy(&format!("where {it} 100")).json());
    assert_eq!(then["version"], snapshot.read(100).unwrap().version().0);
    assert_eq!((&then["shard"], &then["copies"]), (&now["shard"], &serde_json::json!([])));
    cluster.onecopy("write db@a 0").stdin(&ZERO_BLOCK).fails("can only be read");

    let whole = [image(BLOCKS, 0), vec![0; 256 * BLOCK_SIZE]].concat();
    let gateway = Gateway::start(&cluster, "db@a");
    let mut nbd = gateway.connect();
    assert!(nbd.read(0, whole.len()) == whole);
    assert_eq!(nbd.call(WRITE, 0, BLOCK_SIZE, &ZERO_BLOCK), 1, "EPERM");

    let [raw, backup] = ["raw", "backup"].map(|it| cluster.dir().join(it));
    cluster.onecopy("volume export --raw db@a").arg(&raw).ok();
    assert!(fs::read(raw).unwrap() == whole);
    cluster.onecopy("volume export db@a").arg(&backup).ok();
    cluster.onecopy("volume import copy").arg(&backup).ok();
    expect(&cluster, "copy", BLOCKS, 0);

    cluster.onecopy("snapshot delete db@a --yes").ok();
    let is_gone = |it| matches!(it, Err(Error::Failed { cause: Failure::UnknownVolume, .. }));
    eventually("the handle fails", || is_gone(snapshot.read(0)));
    cluster.assert_audit_is_clean();
}

#[test]
fn a_volume_that_an_engine_has_attached_is_exported_from_a_snapshot() {
    let (cluster, _) = filled(2);
    let engine = EngineVolume::open(cluster.file(), "db", EngineOptions::default()).unwrap();
    cluster.onecopy("snapshot create db@a").ok();
    engine.write(7, &pattern(7, 1), Placement::Uncached).unwrap();
    cluster.as_reader("volume export --raw db -").fails("attached");
    let exported = cluster.onecopy("volume export --raw db@a -").bytes();
    assert!(exported[..256 * BLOCK_SIZE] == image(BLOCKS, 0));
}

#[test]
fn a_snapshot_keeps_its_size_its_blocks_and_its_holes_through_a_shrink_and_a_growth() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@large").ok();
    cluster.onecopy("volume resize db --size 512KiB --yes").ok();
    cluster.onecopy("snapshot create db@small").ok();
    expect(&cluster, "db@large", BLOCKS, 0);
    cluster.onecopy("volume resize db --size 8MiB").ok();
    cluster.onecopy("snapshot create db@regrown").ok();
    fill(&db, 0..1024, 1, Placement::Uncached);
    let export = |name| cluster.onecopy(&format!("volume export --raw db@{name} -")).bytes();
    let padded = |written, blocks: usize| {
        [image(0..written, 0), vec![0; (blocks - written as usize) * BLOCK_SIZE]].concat()
    };
    assert!(export("small") == padded(64, 64));
    assert!(export("regrown") == padded(64, 1024));
    for name in ["small", "regrown"] {
        cluster.onecopy(&format!("snapshot delete db@{name} --yes")).ok();
        assert!(export("large") == padded(256, 512));
    }
}

#[test]
fn bad_commands_name_their_cause_and_change_nothing() {
    let (cluster, _) = filled(2);
    cluster.onecopy("volume create huge --size 8PiB").ok();
    cluster.onecopy("snapshot create db@a").ok();
    for (line, cause) in [
        ("snapshot create db@a", "already exists"),
        ("snapshot create db@", "cannot name a snapshot"),
        ("snapshot create db@b@c", "cannot name a snapshot"),
        ("snapshot create none@a", "there is no volume 'none'"),
        ("snapshot create db@b db@c", "named twice"),
        ("snapshot create db@b huge@b", "too large for snapshots"),
        ("snapshot delete db@a", "--yes"),
        ("snapshot delete db@b --yes", "there is no snapshot 'db@b'"),
        ("snapshot list none", "there is no volume 'none'"),
        ("read db@b 0", "there is no snapshot 'db@b'"),
        ("volume delete db --yes", "`onecopy snapshot delete db@a`"),
    ] {
        cluster.onecopy(line).fails(cause);
    }
    assert!(!cluster.onecopy("snapshot create db").output().status.success());
    assert_eq!(listed(&cluster), [ready("db@a", 0)]);
    cluster.onecopy("snapshot delete db@a --yes").ok();
    cluster.onecopy("volume delete db --yes").ok();
}

#[test]
fn a_credential_reads_only_its_own_volumes_snapshots_and_takes_or_deletes_none() {
    let (cluster, db) = filled(2);
    cluster.onecopy("volume create other --size 1MiB").ok();
    cluster.onecopy("snapshot create db@a other@a").ok();
    fill(&db, BLOCKS, 1, Placement::Uncached);
    let file_for = |what: &str| {
        let issued = cluster.onecopy(&format!("credential issue node {what}")).json();
        ClusterFile {
            credential: Some(issued["file"].as_str().unwrap().into()),
            ..cluster.file().clone()
        }
    };
    let (reader, stranger) =
        (file_for("reports --volumes db --read-only"), file_for("app --volumes other"));
    let open = |file| Client::connect(file, Options::default()).unwrap().volume("db@a");
    let snapshot = open(&reader).unwrap();
    assert_holds(&snapshot, BLOCKS, 0);
    assert!(matches!(open(&stranger), Err(Error::Forbidden(_))));
    let list =
        |file| Lister::new(file, PATIENCE / 100).unwrap().list(snapshot.id(), BLOCKS).is_ok();
    assert_eq!([list(&reader), list(&stranger)], [true, false]);
    for line in ["snapshot create other@b", "snapshot delete other@a --yes"] {
        let mut call = cluster.onecopy(line);
        call.command.env("ONECOPY_CREDENTIAL", stranger.credential.as_ref().unwrap());
        call.fails("use an administrator's");
    }
}
