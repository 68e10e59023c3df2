//! Data that an earlier version stored still opens, whole.
//!
//! Each archive in `tests/stored` is the directory of a stopped or killed cluster, without its
//! credentials, or a volume's exports. At a release, add some with `tests/stored/make.py`.

mod common;

use std::fs;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;

use common::{
    BINARY, Onecopy, TestCluster, assert_holds, eventually, files, fill, restore_coordinators,
    scratch, server,
};
use onecopy_client::{Client, Options, Placement, Volume};
use onecopy_cluster::Control;
use onecopy_launch::{LocalCluster, Role, Spec};
use onecopy_store::{Target, offsets_of};
use onecopy_wire::crc32c;
use tempfile::TempDir;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");
/// Of a build between 317d1f6 and 0.3.0, whose rules for the map were neither's.
const UNRELEASED: &str = "01ee0fc-killed";
/// Coordinator 0 alone has logged an order to delete `db`.
const DEPOSED: &str = "5184592-deposed";
/// The tests of these are in `damage/upgrade.rs`.
const DEGRADED: &str = "5184592-degraded";
const OUTRUN: &str = "5184592-outrun";
const UNSEALED: &str = "0.4.0-unsealed";
const INCREMENTS: &str = "0.6.0-increments";
/// Where an archive has its hosts' notes, which belong among the credentials.
const NOTES: &str = "host-notes";
/// More than flash holds, so that both tiers have some.
const WRITTEN: Range<u64> = 0..400;
const REWRITTEN: Range<u64> = 400..450;
const DISCARDED: Range<u64> = 450..500;
const FAR: Range<u64> = 1 << 32..(1 << 32) + 20;

/// Runs of blocks in a volume of 1 MiB, each with the round that wrote it. The rest are zeros.
type Rounds = &'static [(Range<u64>, u32)];
const EXPORTED: Rounds = &[(0..10, 0), (100..110, 0)];
const AFTER_SNAPSHOTS: Rounds = &[(0..15, 3), (15..20, 1), (20..45, 2)];

macro_rules! archives {
    (
        clusters { $($cluster:ident: $cluster_file:literal, $check:ident;)* }
        exports { $($exports:ident: $exports_file:literal;)* }
    ) => {
        const TESTED: &[&str] = &[
            $($cluster_file,)* $($exports_file,)*
            UNRELEASED, DEPOSED, DEGRADED, OUTRUN, UNSEALED, INCREMENTS,
        ];

        $(mod $cluster {
            #[test]
            fn reads_back_from_either_server() {
                super::check_cluster($cluster_file, |_| {}, super::$check);
            }

            #[test]
            fn reads_back_after_a_restore() {
                super::check_cluster($cluster_file, super::restore, super::$check);
            }
        })*

        $(#[test]
        fn $exports() {
            check_exports($exports_file);
        })*
    };
}

archives! {
    clusters {
        stopped_0_1_0: "0.1.0", assert_whole_of_0_1_0;
        stopped_0_2_0: "0.2.0", assert_whole;
        killed_0_2_0: "0.2.0-killed", assert_whole;
        stopped_5184592: "5184592", assert_whole;
        killed_5184592: "5184592-killed", assert_whole;
        stopped_317d1f6: "317d1f6", assert_whole;
        killed_317d1f6: "317d1f6-killed", assert_whole;
        stopped_53984cc: "53984cc", assert_whole;
        killed_53984cc: "53984cc-killed", assert_whole;
        stopped_0_3_0: "0.3.0", assert_whole;
        killed_0_3_0: "0.3.0-killed", assert_whole;
        stopped_7c9d4db: "7c9d4db", assert_whole_after_events;
        killed_7c9d4db: "7c9d4db-killed", assert_whole_after_events;
        outage_7c9d4db: "7c9d4db-outage", assert_whole_after_outage;
        stopped_0_4_0: "0.4.0", assert_whole_after_events;
        killed_0_4_0: "0.4.0-killed", assert_whole_after_events;
        stopped_0_5_0: "0.5.0", assert_whole_after_events;
        killed_0_5_0: "0.5.0-killed", assert_whole_after_events;
        stopped_5f34b55b: "5f34b55b", assert_whole_after_events;
        killed_5f34b55b: "5f34b55b-killed", assert_whole_after_events;
        degraded_5f34b55b: "5f34b55b-degraded", assert_whole_after_lone_writes;
        stopped_0_6_0: "0.6.0", assert_whole_after_events;
        killed_0_6_0: "0.6.0-killed", assert_whole_after_events;
        snapshots_0_6_0: "0.6.0-snapshots", assert_whole_with_snapshots;
    }
    exports {
        exports_of_5184592_import: "5184592-exports";
        exports_of_317d1f6_import: "317d1f6-exports";
        exports_of_7c9d4db_import: "7c9d4db-exports";
        exports_of_0_4_0_import: "0.4.0-exports";
        exports_of_0_5_0_import: "0.5.0-exports";
        exports_of_5f34b55b_import: "5f34b55b-exports";
        exports_of_0_6_0_import: "0.6.0-exports";
    }
}

#[test]
fn every_archive_has_its_tests() {
    for path in files(Path::new(ARCHIVES)) {
        let name = path.file_name().unwrap().to_str().unwrap().strip_suffix(".tar.gz");
        assert!(name.is_none_or(|name| TESTED.contains(&name)), "{path:?}");
    }
}

#[test]
fn a_volume_stays_attached() {
    let is_attached = |cluster: &LocalCluster| {
        assert!(Control::new(cluster.file()).volume("attached").unwrap().attachment.is_some());
    };
    check_cluster("7c9d4db-killed", |_| {}, is_attached);
}

#[test]
fn coordinators_convert_logs_of_different_lengths() {
    let cut_logs = |dir: &Path| {
        for id in [1, 2] {
            let path = dir.join(format!("coordinator-{id}/map.log"));
            let log = fs::read(&path).unwrap();
            fs::write(&path, &log[..log.len() * id / 3]).unwrap();
            // As a crash during an earlier conversion leaves it.
            fs::write(path.with_added_extension("new"), b"onecopyC\x04").unwrap();
        }
    };
    check_cluster("7c9d4db-killed", cut_logs, assert_whole_after_events);
}

#[test]
fn a_restore_drops_an_order_that_a_leader_of_0_2_0_never_committed() {
    check_cluster(DEPOSED, restore, assert_whole);
}

#[test]
fn the_log_of_a_build_between_releases_is_refused_unchanged() {
    let dir = unpack(UNRELEASED);
    let cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &Spec::default()).unwrap();
    for id in 0..3 {
        let data = cluster.data_dir(Role::Coordinator(id));
        let log = fs::read(data.join("map.log")).unwrap();
        let start = Onecopy::new(&format!("coordinator --id {id} --data")).arg(data);
        start.cluster(cluster.file_path()).fails("export its volumes");
        assert!(fs::read(data.join("map.log")).unwrap() == log);
    }
}

#[test]
fn a_running_store_takes_its_new_format_only_when_the_upgrade_is_finalized() {
    let dir = unpack("5f34b55b");
    put_back_host_notes(dir.path());
    let cluster = LocalCluster::start(Path::new(BINARY), dir.path(), &common::in_lanes()).unwrap();
    let formats_after_writes = || {
        fill(&open(&cluster, "db"), WRITTEN, 0, Placement::Uncached);
        let format = |id| {
            let data = cluster.data_dir(server(id));
            let head = offsets_of(data, Target::Head(0)).unwrap()[0];
            fs::read(data.join("blocks")).unwrap()[head as usize + 12]
        };
        [0, 1].map(format)
    };
    assert_eq!(formats_after_writes(), [4, 4]);
    let finalize = || Onecopy::new("upgrade finalize").cluster(cluster.file_path()).output();
    eventually("nothing holds it back", || finalize().status.success());
    eventually("both write short heads", || formats_after_writes() == [5, 5]);
    assert_whole(&cluster);
}

#[test]
fn status_names_the_finalize_for_which_a_snapshot_is_refused() {
    let dir = unpack("5f34b55b");
    put_back_host_notes(dir.path());
    let cluster = TestCluster::in_dir(dir, &Spec::default());
    cluster.onecopy("snapshot create db@early").fails("see `onecopy status`");
    let status = || cluster.onecopy("status").ok();
    eventually("it names the step", || status().contains("next: `onecopy upgrade finalize`"));
    eventually("it is finalized", || cluster.onecopy("upgrade finalize").output().status.success());
    eventually("it names no version", || !status().contains("cluster version"));
}

#[test]
fn increments_of_0_6_0_import() {
    let (dir, cluster) = (unpack(INCREMENTS), TestCluster::start(2));
    let chain = ["full", "first", "second"].map(|it| dir.path().join(it));
    chain.iter().fold(cluster.onecopy("volume import db"), Onecopy::arg).ok();
    assert_rounds(&cluster, "db", EXPORTED);
}

#[test]
fn a_chain_of_backups_that_0_6_0_began_goes_on() {
    let dir = unpack("0.6.0-snapshots");
    put_back_host_notes(dir.path());
    let cluster = TestCluster::in_dir(dir, &Spec::default());
    let [first, later] = ["first.backup", "later.backup"].map(|it| cluster.dir().join(it));
    cluster.onecopy("volume export db --since").arg(&first).arg(&later).ok();
    cluster.onecopy("volume import copy").arg(&first).arg(&later).ok();
    assert_rounds(&cluster, "copy", AFTER_SNAPSHOTS);
}

/// Coordinators of 0.6.0 cannot decode an order for a group.
#[test]
fn before_the_finalize_each_snapshot_of_a_group_has_its_own_orders() {
    let dir = unpack("0.6.0-snapshots");
    put_back_host_notes(dir.path());
    let cluster = TestCluster::in_dir(dir, &Spec::default());
    cluster.onecopy("snapshot create db@both thin@both").ok();
    assert_rounds(&cluster, "db@both", AFTER_SNAPSHOTS);
    for action in ["\"begin-snapshot\"", "\"finish-snapshot\""] {
        let is_last = |line: &str| line.contains(action) && line.contains("\"thin\"");
        eventually(action, || common::logs(cluster.dir()).lines().any(is_last));
    }
    cluster.onecopy("snapshot create flat@both thin@both").fails("already exists");
    assert!(!cluster.onecopy("snapshot list flat").ok().contains("both"));
}

fn unpack(archive: &str) -> TempDir {
    let (dir, archive) = (scratch(), format!("{ARCHIVES}/{archive}.tar.gz"));
    let mut tar = Command::new("tar");
    tar.current_dir(&dir).args(["--extract", "--no-same-owner", "--file", &archive]);
    assert!(tar.status().unwrap().success());
    dir
}

/// Starts an archive's cluster after `prepare`, and runs `check` with each server alone.
fn check_cluster(archive: &str, prepare: fn(&Path), check: fn(&LocalCluster)) {
    let dir = unpack(archive);
    put_back_host_notes(dir.path());
    prepare(dir.path());
    let mut cluster =
        LocalCluster::start(Path::new(BINARY), dir.path(), &common::in_lanes()).unwrap();
    for id in [0, 1] {
        cluster.kill(server(id));
        check(&cluster);
        cluster.restart(server(id)).unwrap();
        cluster.wait_until_settled(common::PATIENCE).unwrap();
    }
}

fn check_exports(archive: &str) {
    let (dir, cluster) = (unpack(archive), TestCluster::start(2));
    let stream = fs::read(dir.path().join("stream")).unwrap();
    // Only a raw image needs to be told its size.
    let size = if stream.len() == 1 << 20 { " --size 1MiB" } else { "" };
    cluster.onecopy(&format!("volume import file{size}")).arg(dir.path().join("file")).ok();
    cluster.onecopy(&format!("volume import saved{size}")).arg(dir.path().join("stream")).ok();
    cluster.onecopy(&format!("volume import piped -{size}")).stdin(&stream).ok();
    for name in ["file", "saved", "piped"] {
        assert_rounds(&cluster, name, EXPORTED);
    }
}

fn open(cluster: &LocalCluster, name: &str) -> Volume {
    Client::connect(cluster.file(), Options::default()).unwrap().volume(name).unwrap()
}

#[track_caller]
fn assert_zeros(volume: &Volume, blocks: Range<u64>) {
    let pages = volume.read_many(blocks).unwrap();
    assert!(pages.iter().all(|page| page.iter().all(|&byte| byte == 0)));
}

#[track_caller]
fn assert_rounds(cluster: &LocalCluster, name: &str, rounds: Rounds) {
    let (volume, mut checked) = (open(cluster, name), 0);
    assert_eq!(volume.blocks(), 128);
    for (blocks, round) in rounds {
        assert_zeros(&volume, checked..blocks.start);
        assert_holds(&volume, blocks.clone(), *round);
        checked = blocks.end;
    }
    assert_zeros(&volume, checked..128);
}

fn assert_whole(cluster: &LocalCluster) {
    assert_whole_as(cluster, "db");
}

/// Its servers did not note how far they had seen the map, so a restore can trust no logged name.
fn assert_whole_of_0_1_0(cluster: &LocalCluster) {
    let is_restored = cluster.file_path().with_file_name("plan").exists();
    assert_whole_as(cluster, if is_restored { "recovered-2" } else { "db" });
}

fn assert_whole_as(cluster: &LocalCluster, name: &str) {
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    let volume = client.volume(name).unwrap();
    assert_holds(&volume, WRITTEN, 0);
    assert_holds(&volume, REWRITTEN, 1);
    assert_holds(&volume, FAR, 0);
    assert_zeros(&volume, DISCARDED);
    assert!(client.volume("deleted").is_err());
}

/// Server 0 alone had the second round, whose later pages end in their own CRC.
fn assert_whole_after_lone_writes(cluster: &LocalCluster) {
    let volume = open(cluster, "db");
    assert_holds(&volume, 0..4, 1);
    for block in 4..8 {
        let page = volume.read(block).unwrap();
        let (body, sum) = page.split_last_chunk().unwrap();
        assert!(body.starts_with(format!("<block {block} round 1>").as_bytes()));
        assert_eq!(crc32c(body), u32::from_le_bytes(*sum));
    }
}

fn assert_whole_after_outage(cluster: &LocalCluster) {
    assert_whole(cluster);
    let volume = open(cluster, "unwitnessed");
    (0..1024).step_by(16).for_each(|block| assert_holds(&volume, block..block + 1, 1));
}

fn assert_whole_after_events(cluster: &LocalCluster) {
    assert_whole(cluster);
    assert_holds(&open(cluster, "detached"), 0..20, 0);
    for (name, round) in [("lost", 1), ("resized", 0)] {
        let volume = open(cluster, name);
        assert_holds(&volume, 0..10, round);
        assert_zeros(&volume, 10..20);
    }
    let resized = Control::new(cluster.file()).volume("resized").unwrap();
    assert_eq!((resized.blocks, resized.compression, resized.victim_cache), (256, true, false));
    assert!(resized.ram_limit.is_some());
}

fn assert_whole_with_snapshots(cluster: &LocalCluster) {
    assert_rounds(cluster, "db", AFTER_SNAPSHOTS);
    assert_rounds(cluster, "db@first", &[(0..40, 0)]);
    assert_rounds(cluster, "db@last", &[(0..10, 0), (10..20, 1), (20..50, 2)]);
    assert_rounds(cluster, "flat", &[(0..5, 7), (5..40, 0)]);
    for name in ["thin", "thin@now"] {
        assert_rounds(cluster, name, &[(0..5, 4), (5..10, 0), (10..20, 1), (20..50, 2)]);
    }
    for name in ["thinner", "thinner@now"] {
        assert_rounds(cluster, name, &[(0..3, 4), (3..8, 5), (8..10, 0), (10..20, 1), (20..50, 2)]);
    }
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    assert!(client.volume("db@gone").is_err());
}

fn put_back_host_notes(dir: &Path) {
    if !dir.join(NOTES).exists() {
        return;
    }
    // Some are named after the path of their process's directory, which has changed.
    for note in files(&dir.join(NOTES)) {
        let name = Vec::from_iter(note.file_name().unwrap().to_str().unwrap().split('.'));
        if let [process, _, kind] = name[..] {
            let data = dir.join(process.split_once('-').unwrap().1).canonicalize().unwrap();
            let sum = crc32c(data.as_os_str().as_bytes());
            fs::rename(&note, note.with_file_name(format!("{process}.{sum:08x}.{kind}"))).unwrap();
        }
    }
    let prepared = LocalCluster::prepare(Path::new(BINARY), dir, &Spec::default()).unwrap();
    fs::rename(dir.join(NOTES), prepared.file().credentials.join("state")).unwrap();
}

fn restore(dir: &Path) {
    assert_eq!(restore_coordinators(dir), 0, "shards are behind");
}
