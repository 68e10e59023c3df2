//! Data that an earlier version stored still opens, whole.
//!
//! Each archive in `tests/stored` is the directory of a stopped or killed cluster, without its credentials.
//! When a format changes, add one with `cargo test --test stored_data -- --ignored`, and keep the rest.

mod common;

use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use common::{BINARY, Onecopy, TestCluster, assert_holds, files, fill, pattern, scratch, server};
use onecopy_client::{Client, Options, Placement};
use onecopy_launch::{LocalCluster, Role, Spec};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");
/// Where an archive has its hosts' notes, which belong among the credentials.
const NOTES: &str = "host-notes";
/// More than flash holds, so that both tiers have some.
const WRITTEN: Range<u64> = 0..400;
const REWRITTEN: Range<u64> = 400..450;
const DISCARDED: Range<u64> = 450..500;
const FAR: Range<u64> = 1 << 32..(1 << 32) + 20;

fn tar(dir: &Path, arguments: &[&str]) {
    assert!(Command::new("tar").current_dir(dir).args(arguments).status().unwrap().success());
}

fn assert_whole(cluster: &LocalCluster) {
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    let volume = client.volume("db").unwrap();
    assert_holds(&volume, WRITTEN, 0);
    assert_holds(&volume, REWRITTEN, 1);
    assert_holds(&volume, FAR, 0);
    let discarded = volume.read_many(DISCARDED).unwrap();
    assert!(discarded.iter().all(|page| page.iter().all(|&byte| byte == 0)));
    assert!(client.volume("deleted").is_err());
}

fn put_back_host_notes(dir: &Path) {
    if dir.join(NOTES).exists() {
        let prepared = LocalCluster::prepare(Path::new(BINARY), dir, &Spec::default()).unwrap();
        fs::rename(dir.join(NOTES), prepared.file().credentials.join("state")).unwrap();
    }
}

/// Starts each archive's cluster after `prepare`, and reads every block from each server alone.
fn check_archives(prepare: impl Fn(&Path)) {
    let archives = files(Path::new(ARCHIVES));
    assert!(!archives.is_empty());
    for archive in archives {
        let dir = scratch();
        tar(dir.path(), &["--extract", "--no-same-owner", "--file", archive.to_str().unwrap()]);
        put_back_host_notes(dir.path());
        prepare(dir.path());
        let mut cluster =
            LocalCluster::start(Path::new(BINARY), dir.path(), &common::in_lanes()).unwrap();
        for id in [0, 1] {
            cluster.kill(server(id));
            assert_whole(&cluster);
            cluster.restart(server(id)).unwrap();
            cluster.wait_until_settled(common::PATIENCE).unwrap();
        }
    }
}

#[test]
fn every_block_of_every_archive_reads_back_from_either_server() {
    check_archives(|_| {});
}

/// Plans from coordinator 0's directory, and gives every coordinator an empty one.
fn restore(dir: &Path) {
    let cluster = LocalCluster::prepare(Path::new(BINARY), dir, &common::in_lanes()).unwrap();
    let onecopy = |line: &str| Onecopy::new(line).cluster(cluster.file_path());
    let (path, backup) = (dir.join("plan"), cluster.data_dir(Role::Coordinator(0)));
    let mut plan = onecopy("restore plan --accept-data-loss --coordinator 0 --backup");
    plan = plan.arg(backup).arg("--out").arg(&path);
    for id in [0, 1] {
        let out = dir.join(format!("{id}.survey"));
        let survey = onecopy(&format!("restore survey --server {id} --data"));
        survey.arg(cluster.data_dir(server(id))).arg("--out").arg(&out).ok();
        plan = plan.arg(out);
    }
    let findings = plan.json();
    assert!(findings["behind"].as_array().unwrap().is_empty(), "{findings}");
    for role in cluster.processes() {
        let data = cluster.data_dir(role);
        if matches!(role, Role::Coordinator(_)) {
            fs::remove_dir_all(data).unwrap();
        }
        onecopy(&format!("restore apply --{role} --data")).arg(data).arg(&path).ok();
    }
}

#[test]
fn every_block_of_every_archive_reads_back_after_a_restore() {
    check_archives(restore);
}

#[test]
#[ignore = "writes new archives"]
fn archive_this_version() {
    let version = env!("CARGO_PKG_VERSION");
    let mut stopped = filled();
    stopped.stop();
    archive(&stopped, version);

    let mut killed = filled();
    killed.onecopy("volume create busy --size 8MiB").ok();
    let options = Options { cache: 0, timeout: Duration::from_secs(2), ..Options::default() };
    let busy = Client::connect(killed.file(), options).unwrap().volume("busy").unwrap();
    fill(&busy, 0..64, 0, Placement::Uncached);
    thread::scope(|scope| {
        scope.spawn(|| (0..64).cycle().find(|&it| busy.write(it, &pattern(it, 1)).is_err()));
        thread::sleep(Duration::from_millis(100));
        killed.processes().into_iter().rev().for_each(|role| killed.kill(role));
    });
    archive(&killed, &format!("{version}-killed"));
}

fn filled() -> TestCluster {
    let (servers, ram) = (Some(2), Some(1 << 20));
    let cluster = TestCluster::with(&Spec { servers, ram, flash_cache: ram, ..Spec::default() });
    cluster.onecopy("volume create deleted --size 1MiB").ok();
    cluster.onecopy("volume create db --size 64TiB").ok();
    let client = cluster.client(0);
    fill(&client.volume("deleted").unwrap(), 0..20, 0, Placement::Uncached);
    cluster.onecopy("volume delete deleted --yes").ok();
    let volume = client.volume("db").unwrap();
    for (blocks, round) in [(WRITTEN.start..DISCARDED.end, 0), (REWRITTEN, 1), (FAR, 0)] {
        fill(&volume, blocks, round, Placement::Uncached);
    }
    volume.discard_range(DISCARDED).unwrap();
    assert_whole(&cluster);
    cluster
}

fn archive(cluster: &TestCluster, name: &str) {
    // Saving it takes this machine's path out of it.
    cluster.file().save(cluster.file_path()).unwrap();
    fs::rename(cluster.file().credentials.join("state"), cluster.dir().join(NOTES)).unwrap();
    let archive = format!("{ARCHIVES}/{name}.tar.gz");
    assert!(!Path::new(&archive).exists(), "raise the version, and keep the old archive");
    let servers = ["cluster.toml", NOTES, "server-0", "server-1"];
    let coordinators = ["coordinator-0", "coordinator-1", "coordinator-2"];
    let options = ["--create", "--gzip", "--sparse", "--numeric-owner", "--file", &archive];
    tar(cluster.dir(), &[&options[..], &servers[..], &coordinators[..]].concat());
}
